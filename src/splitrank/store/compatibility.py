"""Keeps a format out of the store while a registered node runs a release that cannot read it.

A store node stays registered while it is stopped, because it can return with its earlier release.
"""

from enum import IntEnum

import msgspec

from splitrank.store.fencing import RECOVERY_PLAN_KEY
from splitrank.store.interface import StoreReader, StoreUnavailableError, get_prefix_range

LATEST_VERSION_KEY = "versions/latest"  # Absent until the first import or a restore.
HEARTBEAT_PREFIX = "membership/heartbeats/"
MAX_NODE_COUNT = 4096


class ProtocolVersion(IntEnum):
    """A heartbeat's `protocol_version`. A node reads every format up to that of its release."""

    RELEASE_0_3 = 3
    RELEASE_0_4 = 4
    UPLOAD_TAGS = 5  # Also release 0.4.0, whose first builds lack them.
    RELEASE_0_5 = 6


class OutdatedNodeError(StoreUnavailableError):
    """A write was refused before it began. It can be repeated once every node is upgraded."""


class _HeartbeatPrefix(msgspec.Struct, array_like=True):
    sent_at: object
    is_ready: object
    address: object = None
    load: object = None
    protocol_version: int = 1


async def list_outdated_nodes(store: StoreReader, version: ProtocolVersion) -> list[str]:
    return [
        key.removeprefix(HEARTBEAT_PREFIX)
        for key, value in await store.get_range(*get_prefix_range(HEARTBEAT_PREFIX), MAX_NODE_COUNT)
        if msgspec.msgpack.decode(value, type=_HeartbeatPrefix).protocol_version < version
    ]


async def require_upgraded_nodes(store: StoreReader, version: ProtocolVersion, subject: str) -> None:
    """Call this before committing `subject` in a format that was introduced with `version`.

    A recovery is exempt: until its epoch starts, an outdated node could issue receipts that were used before.
    """
    names = await list_outdated_nodes(store, version)
    if names and await store.get_value(RECOVERY_PLAN_KEY) is None:
        raise OutdatedNodeError(
            f"{subject} needs a format that the earlier release on {', '.join(names)} cannot read; "
            "repeat it once every node runs this release or has been removed"
        )
