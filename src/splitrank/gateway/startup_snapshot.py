"""What a worker serves, saved so that another can start without the store. See journal/startup-snapshots.md.

The workers' side is here. `cluster/snapshot_sharing.py` decides which snapshot a worker may start from.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, NoReturn, Protocol

import msgspec

from splitrank.catalog.blobs import BlobReference
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.errors import SplitRankError
from splitrank.runtime.files import write_atomically
from splitrank.runtime.ticks import sleep_until_tick
from splitrank.store.compatibility import OWN_FORMAT
from splitrank.store.follower import DECODING_ERRORS
from splitrank.store.records import decode_record, encode_record

_FILE_NAME = "startup-snapshot"
_RECORD_KEY = f"{_FILE_NAME}/{OWN_FORMAT}"  # The checksum covers it, so each release reads only its own.
_CHECK_INTERVAL_SECONDS = 1.0
_REFRESH_SECONDS = 30.0  # Without a change, only `confirmed_at` and the heartbeats grow old.

logger = logging.getLogger(__name__)


class Revisions(msgspec.Struct, frozen=True, order=True):
    """Within one history, each only increases."""

    catalog: int = 0
    version: int = 0
    settings: int = 0
    switches: int = 1
    revocations: tuple[tuple[str, int], ...] = ()  # Sorted by the bucket's name.
    catalog_id: bytes = b""
    withdrawal: int = 0

    def has_withdrawals_of(self, other: "Revisions") -> bool:
        """Return whether these include every removal, recall and revocation of `other`."""
        revocations = dict(self.revocations)
        return self.catalog >= other.withdrawal and all(
            revocations.get(name, 0) >= revision for name, revision in other.revocations
        )


class StartupSnapshot(msgspec.Struct, frozen=True, kw_only=True):
    revisions: Revisions
    confirmed_at: float  # Monotonic, so it means nothing on a disk. The store had nothing later before then.
    large_blobs: tuple[BlobReference, ...]  # A worker maps them from its node's cache.
    nodes: tuple[NodeAddress, ...]
    states: dict[str, Any]  # By the follower's name.


def encode_snapshot(snapshot: StartupSnapshot) -> bytes:
    return encode_record(_RECORD_KEY, msgspec.msgpack.encode(snapshot))


def decode_snapshot(encoded: bytes) -> StartupSnapshot | None:
    """Return None if it is damaged, or of another release."""
    try:
        return msgspec.msgpack.decode(decode_record(_RECORD_KEY, encoded), type=StartupSnapshot)
    except (SplitRankError, msgspec.DecodeError):
        return None


def get_disk_path(config: NodeConfig) -> Path:
    return config.data_directory / _FILE_NAME


def read_snapshot(path: Path) -> StartupSnapshot | None:
    try:
        return decode_snapshot(path.read_bytes())
    except OSError:
        return None


async def preload_saved_blobs(
    config: NodeConfig, preload_blobs: Callable[[Iterable[BlobReference]], Awaitable[None]]
) -> None:
    """The store's head probably still names them, so they are verified while the store elects a leader."""
    if snapshot := await asyncio.to_thread(read_snapshot, get_disk_path(config)):
        await preload_blobs(snapshot.large_blobs)


class RestorableFollower(Protocol):
    @property
    def has_polled(self) -> bool: ...

    async def run(self) -> None: ...

    def export_state(self) -> object:
        """Return values that MessagePack encodes, and that the follower no longer changes."""

    async def import_state(self, state: Any, confirmed_at: float) -> None:
        """`state` was decoded without a type. Call it only before `has_polled`, and not during `run`."""


async def run_with_snapshot(
    name: str, follower: RestorableFollower, fetch_snapshot: Callable[[], Awaitable[bytes | None]]
) -> None:
    """Run `follower`. If a snapshot arrives before its first read of the store, it starts from that."""
    async with asyncio.TaskGroup() as group:
        task = group.create_task(follower.run())
        while not follower.has_polled:
            try:
                snapshot = decode_snapshot(await fetch_snapshot() or b"")
                if snapshot and name in snapshot.states and not follower.has_polled:
                    task.cancel()
                    await asyncio.wait([task])
                    await follower.import_state(snapshot.states[name], snapshot.confirmed_at)
            except (SplitRankError, *DECODING_ERRORS) as error:
                logger.debug("cannot start the %s from a snapshot: %s", name, error)
            if task.cancelled():
                task = group.create_task(follower.run())
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS / 2)


class SnapshotSaver:
    """`memory_path` is deleted with the node's run. The disk may later be replaced by an old one."""

    def __init__(
        self, memory_path: Path, disk_path: Path, followers: Mapping[str, RestorableFollower]
    ) -> None:
        self._memory_path = memory_path
        self._disk_path = disk_path
        self._followers = followers
        self._disk_write: asyncio.Future[None] | None = None

    async def run(self, describe_state: Callable[[], StartupSnapshot | None]) -> NoReturn:
        """`describe_state` returns a snapshot without `states`, or None while the worker serves nothing."""
        saved, encoded, disk_content = None, b"", b""
        while True:
            await sleep_until_tick(_CHECK_INTERVAL_SECONDS)
            if (snapshot := describe_state()) and (saved is None or _is_save_due(saved, snapshot)):
                states = {name: each.export_state() for name, each in self._followers.items()}
                saved = msgspec.structs.replace(snapshot, states=states)
                encoded = await asyncio.to_thread(encode_snapshot, saved)
                await asyncio.to_thread(_write_file, self._memory_path, encoded)
            # A disk that hangs must not keep the copy in memory from following the worker.
            if encoded is not disk_content and (self._disk_write is None or self._disk_write.done()):
                disk_content = encoded
                self._disk_write = asyncio.ensure_future(
                    asyncio.to_thread(_write_file, self._disk_path, encoded)
                )


def _is_save_due(saved: StartupSnapshot, current: StartupSnapshot) -> bool:
    return (
        saved.revisions != current.revisions
        or [node.name for node in saved.nodes] != [node.name for node in current.nodes]
        or current.confirmed_at > saved.confirmed_at + _REFRESH_SECONDS
    )


def _write_file(path: Path, content: bytes) -> None:
    try:
        for temporary_path in path.parent.glob(f".{path.name}.*"):  # A killed worker leaves one.
            temporary_path.unlink()
        write_atomically(path, content)
    except OSError as error:
        logger.debug("cannot write %s: %s", path, error)
