"""The evidence from which a store node's workers tell a corrupt receipt key from a replaced one."""

import contextlib

import msgspec

from splitrank.admin.epoch_numbers import has_saved_epoch
from splitrank.config.node import NodeConfig
from splitrank.errors import SplitRankError
from splitrank.gateway.receipt_key import DIGESTS_FILE_NAME, IN_USE_FILE_NAME, save_key_digests
from splitrank.membership.connections import get_sqlite_path
from splitrank.membership.heartbeats import Heartbeat, get_heartbeat_key
from splitrank.store.sqlite import SqliteStore


def mark_key_in_use(config: NodeConfig) -> None:
    """Do nothing before the cluster's first version, when a restore may still need another key."""
    if has_saved_epoch(config) and not (path := config.data_directory / IN_USE_FILE_NAME).exists():
        with contextlib.suppress(OSError):
            path.touch()


async def recall_last_key(config: NodeConfig) -> None:
    """Without saved digests, take that of the last heartbeat. Call this before any child starts."""
    path = get_sqlite_path(config)
    if (config.data_directory / DIGESTS_FILE_NAME).exists() or not path.exists():
        return
    with contextlib.suppress(SplitRankError, msgspec.DecodeError):
        async with SqliteStore(path) as store:
            value = await store.get_value(get_heartbeat_key(config.name))
        if value and (digest := msgspec.msgpack.decode(value, type=Heartbeat).receipt_key_digest):
            save_key_digests(config.data_directory, bytes.fromhex(digest))
