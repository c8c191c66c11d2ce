"""The device SDK: on-device re-ranking, private uploads and offline storage. See docs/app/python-sdk.md."""

from splitrank.device.device import Device
from splitrank.device.observer import Observer
from splitrank.device.options import DeviceOptions, ImagePolicy
from splitrank.device.personal_slate import PersonalSlateStatus
from splitrank.device.runner import BackgroundRunner
from splitrank.device.storage import MemoryStorage, SqliteStorage, StorageError
from splitrank.device.surfaces import Surface
from splitrank.device.tiles import Tile
from splitrank.device.transport import create_tls_context
from splitrank.privacy.budget import PrivacyLimits

__all__ = [
    "BackgroundRunner",
    "Device",
    "DeviceOptions",
    "ImagePolicy",
    "MemoryStorage",
    "Observer",
    "PersonalSlateStatus",
    "PrivacyLimits",
    "SqliteStorage",
    "StorageError",
    "Surface",
    "Tile",
    "create_tls_context",
]
