"""The device SDK: on-device re-ranking, private uploads and offline storage. See docs/device-sdk.md."""

from splitrank.device.client import DeviceOptions
from splitrank.device.device import Device
from splitrank.device.feed import Tile
from splitrank.device.observer import Observer
from splitrank.device.runner import BackgroundRunner
from splitrank.device.storage import MemoryStorage, SqliteStorage, StorageError
from splitrank.device.transport import create_tls_context
from splitrank.privacy.budget import PrivacyLimits

__all__ = [
    "BackgroundRunner",
    "Device",
    "DeviceOptions",
    "MemoryStorage",
    "Observer",
    "PrivacyLimits",
    "SqliteStorage",
    "StorageError",
    "Tile",
    "create_tls_context",
]
