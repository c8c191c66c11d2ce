"""The contract that every store implementation meets."""

from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import Self

from splitrank.config.store import DEFAULT_QUOTA_BYTES
from splitrank.errors import SplitRankError

MAX_COMMIT_BYTES = 1 << 20
MAX_COMMIT_OPERATIONS = 100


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

    @abstractmethod
    async def close(self) -> None: ...

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


def get_prefix_range(prefix: str) -> tuple[str, str]:
    """Return the key range that holds exactly the keys starting with `prefix`."""
    return prefix, prefix[:-1] + chr(ord(prefix[-1]) + 1)
