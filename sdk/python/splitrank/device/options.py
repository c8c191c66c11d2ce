"""The settings that an app passes to the SDK."""

from dataclasses import dataclass
from random import Random

import msgspec

from splitrank.device.cache import Cache
from splitrank.device.clock import Clock
from splitrank.device.observer import Observer
from splitrank.model.weights import FEATURE_SCHEMA
from splitrank.privacy.budget import DEFAULT_LIMITS, PrivacyLimits
from splitrank.privacy.sampling import OS_RANDOM
from splitrank.protocol.messages import BLOCK_SIZE, MIN_BLOCK_COUNT
from splitrank.protocol.tables import MAX_SLOT_COUNT

_MIN_LIBRARY_BYTES = 250_000


def validate_count(name: str, value: object, minimum: int = 0) -> None:
    if not isinstance(value, int) or value < minimum:
        raise ValueError(f"{name} must be an integer of at least {minimum}, got {value!r}")


class ImagePolicy(msgspec.Struct, frozen=True, kw_only=True):
    metered_daily_bytes: int = 2_000_000
    unmetered_daily_bytes: int = 50_000_000
    cache_bytes: int = 100_000_000
    preview_bytes: int = 16_000_000  # Kept in storage and in memory.
    max_image_bytes: int = 64_000  # Reserved for each listed image until the app reports its size.
    # Lets every tile show its image. It is off because a request on display reveals what the device chose.
    # Turn it on if images load through a relay such as Oblivious HTTP. See journal/device-library.md.
    has_anonymous_path: bool = False

    def __post_init__(self) -> None:
        for name in ("metered_daily_bytes", "unmetered_daily_bytes", "cache_bytes", "preview_bytes"):
            validate_count(name, getattr(self, name))
        validate_count("max_image_bytes", self.max_image_bytes, 1)
        if not isinstance(self.has_anonymous_path, bool):
            raise TypeError(f"has_anonymous_path must be True or False, got {self.has_anonymous_path!r}")


@dataclass(frozen=True, slots=True, kw_only=True)
class DeviceOptions:
    privacy_limits: PrivacyLimits = DEFAULT_LIMITS
    image_policy: ImagePolicy = ImagePolicy()  # noqa: RUF009
    max_library_item_count: int = MAX_SLOT_COUNT
    # The first 1,024 items are stored even if they exceed it, because every sync needs them.
    max_library_bytes: int = 4_200_000  # Of records. With SQLite's overhead, the file stays under 5 MB.
    uses_datagrams: bool = True  # False sends every request over HTTPS.
    metered_daily_pack_bytes: int = 4_000_000  # The default allows two whole libraries.
    observer: Observer = Observer()  # noqa: RUF009
    clock: Clock = Clock()  # noqa: RUF009
    random_source: Random = OS_RANDOM  # For jitter and the kind of upload; never for noise or identifiers.
    # For simulators and offline evaluation:
    secret_random_source: Random = OS_RANDOM  # For noise, identifiers and nonces. Any other voids privacy.
    max_feature_schema: int = FEATURE_SCHEMA  # Act as an older app, which cannot run later models.
    keeps_items: bool = True  # False follows the protocol with only a cursor, and has no tiles.
    stores_items: bool = True  # False keeps them only in memory, which halves the time of an install.
    initial_cache: Cache | None = None  # Share another device's cache instead of loading one from storage.

    def __post_init__(self) -> None:
        validate_count("max_library_item_count", self.max_library_item_count, MIN_BLOCK_COUNT * BLOCK_SIZE)
        validate_count("max_library_bytes", self.max_library_bytes, _MIN_LIBRARY_BYTES)
        validate_count("metered_daily_pack_bytes", self.metered_daily_pack_bytes)


DEFAULT_OPTIONS = DeviceOptions()
