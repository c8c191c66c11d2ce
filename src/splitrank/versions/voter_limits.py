"""The share of the devices that the feed's settings let vote. Attackers ignore those settings.

A device in an arm with a fixed model never compares. Any other may have one session in a round, whose upload
is a counter with the probability `fraction`. See journal/bug-settings-weaken-trials.md.
"""

import math
import zlib

import msgspec

from splitrank.aggregation.version_records import MAX_VERSION, read_latest_record
from splitrank.store.interface import StoreReader

SETTINGS_KEY = "settings/feed"  # The following types are the parts of its `FeedSettings` that matter here.
_MAX_REPLACED_COUNT = 4096


class _Arm(msgspec.Struct):
    fraction: float
    frozen_version: int = 0


class _Experiment(msgspec.Struct):
    arms: tuple[_Arm, ...]
    stopped_at: int | None = None


class _Metrics(msgspec.Struct):
    fraction: float


class _Settings(msgspec.Struct):
    experiments: dict[str, _Experiment] = {}
    metrics: _Metrics | None = None


def compute_voter_limit(encoded_settings: bytes | None) -> float:
    if not encoded_settings:
        return 1.0
    try:
        settings = msgspec.msgpack.decode(zlib.decompress(encoded_settings[1:]), type=_Settings)
    except (zlib.error, msgspec.DecodeError):
        return 0.0  # Gateways report such a record. Versions are still published, but no trial is accepted.
    training_share = math.prod(
        sum(arm.fraction for arm in each.arms if not arm.frozen_version)
        for each in settings.experiments.values()
        if each.stopped_at is None and any(arm.frozen_version for arm in each.arms)
    )
    return training_share * (1 - settings.metrics.fraction if settings.metrics else 1.0)


def _get_version_prefix(version: int) -> str:
    return f"versions/voter-limits/{version:010}/"


async def encode_replaced_limit(
    store: StoreReader, previous: bytes | None, current: bytes
) -> dict[str, bytes]:
    """Return the write for a change of the settings. A trial's earlier votes had the earlier limit."""
    limit = compute_voter_limit(previous)
    if limit in (1.0, compute_voter_limit(current)) or not (latest := await read_latest_record(store)):
        return {}
    return {f"{_get_version_prefix(latest.version)}{limit!r}": b"1"}


async def read_lowest_limit(store: StoreReader, first_version: int) -> float:
    """Return the lowest limit that has applied since the publication of `first_version`."""
    limit = compute_voter_limit(await store.get_value(SETTINGS_KEY))  # First, so that no change is missed.
    entries = await store.get_range(
        _get_version_prefix(first_version), _get_version_prefix(MAX_VERSION + 1), _MAX_REPLACED_COUNT
    )
    return min([limit, *(float(key.rpartition("/")[2]) for key, _ in entries)])


def _get_applied_key(version: int) -> str:
    return f"versions/applied-voter-limits/{version:010}"


def encode_applied_limit(version: int, limit: float) -> dict[str, bytes]:
    """Return the write with which an audit repeats the decision of `version`, whatever the later settings."""
    return {} if limit == 1.0 else {_get_applied_key(version): repr(limit).encode()}


async def read_applied_limit(store: StoreReader, version: int) -> float:
    """It is 1 for every version of release 0.5.0 or older."""
    return float(await store.get_value(_get_applied_key(version)) or 1.0)
