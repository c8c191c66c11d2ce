"""The contract that every store implementation meets."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import Generic, NamedTuple, Self, TypeVar

from splitrank.config.store import DEFAULT_QUOTA_BYTES
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.runtime.ticks import get_tick_delay

MAX_COMMIT_BYTES = 1 << 20
MAX_COMMIT_OPERATIONS = 100
MAX_POLLED_RANGE_LENGTH = 4096
VALUE_POLL_SECONDS = 1 / 3
RANGE_POLL_SECONDS = 1.0
_RANGE_POLL_PHASE_SECONDS = 2 / 3  # Heartbeats are sent at whole seconds, and have this long to commit.

Entries = list[tuple[str, bytes]]
_Content = TypeVar("_Content")


class Poll(NamedTuple, Generic[_Content]):
    content: _Content
    start_time: float  # Monotonic. `content` has every change that was committed before it.


def get_range_poll_delay() -> float:
    return get_tick_delay(
        RANGE_POLL_SECONDS, phase_seconds=_RANGE_POLL_PHASE_SECONDS, min_seconds=RANGE_POLL_SECONDS / 2
    )


class StoreUnavailableError(SplitRankError):
    """No answer from a quorum. A commit that raises this may or may not have been applied."""


class CorruptRecordError(SplitRankError):
    """No reachable replica holds the record with a valid checksum."""


class StoreFormatError(SplitRankError):
    """A record has a valid checksum, but this release cannot decode it."""


class StoreReader(ABC):
    """The reads of a linearizable map from keys to values. Every value has passed a checksum."""

    @abstractmethod
    async def get_value(self, key: str) -> bytes | None: ...

    @abstractmethod
    async def get_range(self, start_key: str, end_key: str, limit: int) -> list[tuple[str, bytes]]:
        """Return the first `limit` entries in [start_key, end_key), in key order."""

    @abstractmethod
    async def wait_for_change(self, key: str, known_value: bytes | None, timeout: float) -> bytes | None:
        """Return the value of `key` once it differs from `known_value`, or after `timeout` seconds.

        A `timeout` above 2 s may end up to 2 s early.
        """


class FileAccess:
    """The connections to a group's files, which `splitrank.files` implements and uses.

    This base class has none. It suits a process that only maps this node's copies.
    """

    def __init__(self, local_path: Path) -> None:
        self.local_path = local_path  # The directory of this node's copies. It may not exist.

    async def close(self) -> None:
        return


class Store(StoreReader):
    """Adds durable writes, and the management of space."""

    quota_bytes: int = DEFAULT_QUOTA_BYTES
    file_holders: FileAccess | None = None  # None if the group has no files, or this process no access.

    @abstractmethod
    async def commit(
        self,
        *,
        expected: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        deleted_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        """Atomically apply the writes if each key in `expected` has that value (None: absent).

        Return True once they are durable on a quorum, and False if a comparison failed.
        """

    async def read_together(
        self, keys: Sequence[str], prefixes: Sequence[str] = ()
    ) -> tuple[dict[str, bytes | None], dict[str, Entries]]:
        """Return the value of each key and the entries of each prefix, not necessarily of one moment."""
        return {key: await self.get_value(key) for key in keys}, {
            each: await self.get_range(*get_prefix_range(each), MAX_POLLED_RANGE_LENGTH) for each in prefixes
        }

    async def poll_value(self, key: str) -> Poll[bytes | None]:
        """Wait for the next of the reads that are VALUE_POLL_SECONDS apart, which may have begun already."""
        await asyncio.sleep(get_tick_delay(VALUE_POLL_SECONDS))
        return await self._read_value_now(key)

    async def poll_range(self, prefix: str) -> Poll[Entries]:
        """Like `poll_value`, with RANGE_POLL_SECONDS."""
        await asyncio.sleep(get_range_poll_delay())
        return await self._read_range_now(prefix)

    async def _read_value_now(self, key: str) -> Poll[bytes | None]:
        start_time = get_monotonic_time()
        return Poll(await self.get_value(key), start_time)

    async def _read_range_now(self, prefix: str) -> Poll[Entries]:
        start_time = get_monotonic_time()
        return Poll(await self.get_range(*get_prefix_range(prefix), MAX_POLLED_RANGE_LENGTH), start_time)

    async def get_local_value(self, key: str) -> bytes | None:
        """Return what the nearest replica holds, which needs no quorum and may be old. None without one."""
        return None

    def read_snapshot(self) -> AsyncIterator[list[tuple[str, bytes]]]:
        """Yield every entry as of one moment, in pages, while writers continue."""
        raise NotImplementedError

    @abstractmethod
    async def get_usage_fraction(self) -> float:
        """Return the share of the quota that is unavailable for new values. It limits bulk writers."""

    async def get_file_size_fraction(self) -> float:
        """Return the share of the quota by the backend's own measure, which may include free pages."""
        return await self.get_usage_fraction()

    @abstractmethod
    async def reclaim_space(self) -> bool:
        """Free the space of deleted and overwritten values. Return False if a snapshot holds them."""

    async def release_abandoned_snapshots(self) -> None:
        """End the hold of each snapshot whose reader has stopped. Establishing that takes about 15 s."""

    @abstractmethod
    async def close(self) -> None: ...

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


def get_prefix_range(prefix: str) -> tuple[str, str]:
    """Return the key range that holds exactly the keys starting with `prefix`."""
    return prefix, prefix[:-1] + chr(ord(prefix[-1]) + 1)
