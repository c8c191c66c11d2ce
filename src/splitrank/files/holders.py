"""How a process reaches the nodes that hold a group's files."""

import asyncio
import math
from abc import ABC, abstractmethod
from collections.abc import Sequence
from enum import IntEnum

from msgspec.structs import replace

from splitrank.environment import get_monotonic_time, get_random
from splitrank.files.entries import SHARD_KEY_PREFIX, FileEntry
from splitrank.files.format import Content
from splitrank.store.interface import FileAccess, StoreUnavailableError
from splitrank.store.quota import StoreFullError

PART_BYTES = 1 << 20  # The unit of transfers.
_SUSPICION_SECONDS = 30.0
_SPACE_PROBE_TIMEOUT_SECONDS = 5.0


class SpacePriority(IntEnum):
    """A higher one may leave less of a holder's disk free."""

    LOW = 0  # Data that can wait in the store, such as upload segments.
    NORMAL = 1
    URGENT = 2  # The replacement of a file or of a damaged copy, which frees as much.


def get_space_priority(key: str) -> SpacePriority:
    """Return the priority of a new copy of the file under `key`."""
    return SpacePriority.LOW if key.startswith(SHARD_KEY_PREFIX) else SpacePriority.NORMAL


class FileUnavailableError(StoreUnavailableError):
    """No reachable node has a valid copy."""


class FileLostError(FileUnavailableError):
    """Every active holder has answered that it has no valid copy. The file may have just been deleted."""


class HolderStoppedError(StoreUnavailableError):
    """No connection to a holder could be made."""


class CopySource(ABC):
    name: str
    _suspected_until = -math.inf

    @property
    def is_suspected(self) -> bool:
        """Whether a recent call was late. Such a source is read last, and a majority does not wait for it."""
        return get_monotonic_time() < self._suspected_until

    def set_suspected(self, is_suspected: bool) -> None:
        self._suspected_until = get_monotonic_time() + _SUSPICION_SECONDS if is_suspected else -math.inf

    @abstractmethod
    async def read_range(self, entry: FileEntry, offset: int, length: int) -> bytes:
        """Return verified bytes, at most PART_BYTES. Raise DamagedFileError or StoreUnavailableError."""


class Holder(CopySource):
    @abstractmethod
    async def store_copy(self, entry: FileEntry, content: Content, priority: SpacePriority) -> None:
        """Return once the copy is durable. Raise StoreFullError or StoreUnavailableError."""

    async def is_known_full(self, entry: FileEntry, priority: SpacePriority) -> bool:
        """Return whether it answers that it has no space for a new file like `entry`.

        Every release checks the space first, and then refuses a name without a record, so nothing is stored.
        """
        unlisted_entry = replace(entry, nonce=get_random().randbytes(8).hex())
        try:
            async with asyncio.timeout(_SPACE_PROBE_TIMEOUT_SECONDS):
                await self.store_copy(unlisted_entry, b"", priority)
        except (StoreFullError, StoreUnavailableError, TimeoutError) as error:
            return isinstance(error, StoreFullError)
        return False

    @abstractmethod
    async def purge_copies(self) -> bool:
        """Delete the copies of the files that had no entry before this call. False if a backup holds some."""


class HolderSet(FileAccess, ABC):
    """The holders of one group."""

    local_disk: CopySource | None = None  # Read before any holder.

    @abstractmethod
    async def is_writable(self) -> bool:
        """Return whether every registered node reads files."""

    @abstractmethod
    async def read_active_holders(self) -> Sequence[Holder]:
        """The result reflects every change of the nodes that was committed before this call."""

    @abstractmethod
    def list_known_holders(self, *, includes_leaving: bool) -> Sequence[Holder]:
        """Return them by this node's topology, which may be outdated. This node's own is first."""
