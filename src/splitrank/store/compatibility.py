"""The cluster format: the latest that every registered node reads. No writer commits a later one.

A store node stays registered while it is stopped, because it can return with its earlier release.
"""

from collections.abc import Collection
from enum import IntEnum

import msgspec

from splitrank.store.fencing import RECOVERY_PLAN_KEY
from splitrank.store.interface import StoreReader, StoreUnavailableError, get_prefix_range

LATEST_VERSION_KEY = "versions/latest"  # Absent until the first import or a restore.
HEARTBEAT_PREFIX = "membership/heartbeats/"
MAX_NODE_COUNT = 4096


class ClusterFormat(IntEnum):
    """A heartbeat's `protocol_version`. A node reads every format up to that of its release."""

    EARLIER = 0
    RELEASE_0_3 = 3
    RELEASE_0_4 = 5
    RELEASE_0_5 = 6


OWN_FORMAT = max(ClusterFormat)
FILES_FORMAT = ClusterFormat.RELEASE_0_5  # From here on, a group may list files.


class OutdatedNodeError(StoreUnavailableError):
    """A write was refused before it began. It can be repeated once every node is upgraded."""


class _HeartbeatPrefix(msgspec.Struct, array_like=True):
    sent_at: object
    is_ready: object
    address: object = None
    load: object = None
    protocol_version: int = 1


async def _read_node_formats(store: StoreReader) -> dict[str, int]:
    return {
        key.removeprefix(HEARTBEAT_PREFIX): msgspec.msgpack.decode(
            value, type=_HeartbeatPrefix
        ).protocol_version
        for key, value in await store.get_range(*get_prefix_range(HEARTBEAT_PREFIX), MAX_NODE_COUNT)
    }


async def read_cluster_format(store: StoreReader, ignored_names: Collection[str] = ()) -> ClusterFormat:
    """For a writer that can fall back to an earlier format."""
    formats = await _read_node_formats(store)
    min_version = min((formats[name] for name in formats if name not in ignored_names), default=OWN_FORMAT)
    return max(each for each in ClusterFormat if each <= max(min_version, 0))


async def require_cluster_format(store: StoreReader, min_format: ClusterFormat, subject: str) -> None:
    """Call this before committing `subject`, which exists only in `min_format` and later ones.

    A recovery is exempt: until its epoch starts, an outdated node could issue receipts that were used before.
    """
    names = [name for name, version in (await _read_node_formats(store)).items() if version < min_format]
    if names and await store.get_value(RECOVERY_PLAN_KEY) is None:
        raise OutdatedNodeError(
            f"{subject} needs a format that the earlier release on {', '.join(names)} cannot read; "
            "repeat it once every node runs this release or has been removed"
        )
