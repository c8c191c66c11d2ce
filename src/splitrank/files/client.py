"""A store group's files: a map from keys to immutable contents, which are too large for its records."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path

from splitrank.environment import get_monotonic_time, get_random
from splitrank.errors import SplitRankError
from splitrank.files.entries import (
    CHANGE_KEY,
    ENTRY_PREFIX,
    HOLD_PREFIX,
    KEY_PATTERN,
    MAX_METADATA_BYTES,
    STORE_ID_KEY,
    FileEntry,
    compute_content_digest,
    decode_entry,
    get_entry_range,
    get_key_range,
    get_name_prefix,
    parse_name,
    scan_prefix,
)
from splitrank.files.format import Content
from splitrank.files.holders import (
    CopySource,
    FileLostError,
    FileUnavailableError,
    Holder,
    HolderSet,
    HolderStoppedError,
    SpacePriority,
)
from splitrank.files.reading import CopyReader
from splitrank.runtime.events import discard_future
from splitrank.store.holds import find_abandoned_holds, renew_hold
from splitrank.store.interface import Store, StoreUnavailableError
from splitrank.store.quota import StoreFullError

_MIN_STRAGGLER_SECONDS = 1.0
_TRANSFER_TIMEOUT_SECONDS = 15.0  # Plus the file's size at the next rate.
_MIN_BYTES_PER_SECOND = 4 << 20
_MAX_ATTEMPT_COUNT = 5
_PURGE_RETRY_SECONDS = 5.0
_RETRY_DELAY_SECONDS = 0.2

logger = logging.getLogger(__name__)


def get_transfer_timeout(entry: FileEntry) -> float:
    return _TRANSFER_TIMEOUT_SECONDS + entry.size / _MIN_BYTES_PER_SECOND


async def _send_copies(
    holders: Sequence[Holder],
    min_count: int,
    entry: FileEntry,
    content: Content,
    priority: SpacePriority,
    rejects_stragglers: bool,
) -> None:
    """Return once `min_count` holders have a durable copy, and the others have had as long again.

    With `rejects_stragglers`, raise if one of those others has no copy by then.
    """
    start_time = get_monotonic_time()
    deadline, stored_count = start_time + get_transfer_timeout(entry), 0
    transfers = {asyncio.create_task(each.store_copy(entry, content, priority)): each for each in holders}
    errors: dict[str, SplitRankError] = {}
    try:
        while transfers and len(holders) - len(errors) >= min_count:
            if stored_count >= min_count and all(holder.is_suspected for holder in transfers.values()):
                break
            timeout = deadline - get_monotonic_time()
            await asyncio.wait(transfers, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            if not (finished := [transfer for transfer in transfers if transfer.done()]):
                for holder in transfers.values():
                    holder.set_suspected(True)
                    errors[holder.name] = StoreUnavailableError("no answer")
                break
            for transfer in finished:
                holder = transfers.pop(transfer)
                try:
                    transfer.result()
                except (StoreFullError, StoreUnavailableError) as error:
                    errors[holder.name] = error
                else:
                    holder.set_suspected(False)
                    if (stored_count := stored_count + 1) == min_count:
                        now = get_monotonic_time()
                        deadline = now + max(now - start_time, _MIN_STRAGGLER_SECONDS)
    finally:
        for transfer in transfers:
            discard_future(transfer)
    if stored_count < (min_count := len(holders) if rejects_stragglers else min_count):
        errors |= {
            each.name: StoreUnavailableError("no answer") for each in transfers.values() if each.is_suspected
        }
        is_full = all(isinstance(error, StoreFullError) for error in errors.values())
        causes = "; ".join(f"{name}: {error}" for name, error in errors.items())
        raise (StoreFullError if is_full else StoreUnavailableError)(
            f"the file {entry.key} needs copies on {min_count} of {len(holders)} nodes ({causes})"
        )


class FileStore:
    """Its commits go through `store`, so they are fenced if that is. An instance has no state of its own.

    To delete files, add `get_entry_range` to the `deleted_ranges` of any commit.
    """

    def __init__(self, store: Store) -> None:
        self._store = store

    @property
    def _holders(self) -> HolderSet:
        if not isinstance(self._store.file_holders, HolderSet):
            raise FileUnavailableError("this process has no access to the store's files")
        return self._store.file_holders

    @property
    def is_readable(self) -> bool:
        return isinstance(self._store.file_holders, HolderSet)

    async def is_writable(self) -> bool:
        """False for an external etcd, and while a registered node runs a release that reads no files."""
        return self.is_readable and await self._holders.is_writable()

    async def get_entry(self, key: str) -> FileEntry | None:
        value = await self._store.get_value(ENTRY_PREFIX + key)
        return None if value is None else decode_entry(value)

    async def list_entries(self, start_key: str, end_key: str, limit: int) -> list[FileEntry]:
        records = await self._store.get_range(*get_entry_range(start_key, end_key), limit)
        return [decode_entry(value) for _, value in records]

    async def put_file(
        self,
        key: str,
        content: Content,
        *,
        metadata: bytes = b"",
        replaces: FileEntry | None = None,
        expected: Mapping[str, bytes | None] = {},
        puts: Mapping[str, bytes] = {},
        deleted_ranges: Sequence[tuple[str, str]] = (),
        priority: SpacePriority = SpacePriority.NORMAL,
        requires_all_holders: bool = False,
        rejects_stragglers: bool = False,
        digest: str = "",
    ) -> FileEntry | None:
        """List `content` under `key` once a majority of the holders has it, together with the other writes.

        Return None if `key` does not have the file `replaces`, a comparison of `expected` fails or the
        pending record is deleted. `expected` is also compared before any holder gets the content.
        After a StoreUnavailableError, the file may or may not be listed. Call `is_writable` first.
        `rejects_stragglers` requires all holders too, but waits for the slow ones no longer than without it.
        A known `digest` is not computed again. Each holder refuses a content that does not match it.
        """
        if not KEY_PATTERN.fullmatch(key):
            raise ValueError(f"key must match {KEY_PATTERN.pattern}, got {key!r}")
        if len(metadata) > MAX_METADATA_BYTES:
            raise ValueError(f"metadata must have at most {MAX_METADATA_BYTES} bytes, got {len(metadata)}")
        content, store, rng = memoryview(content).cast("B"), self._store, get_random()
        digest = digest or await asyncio.to_thread(compute_content_digest, content)
        while (store_id := await store.get_value(STORE_ID_KEY)) is None:
            await store.commit(expected={STORE_ID_KEY: None}, puts={STORE_ID_KEY: rng.randbytes(8)})
        entry = FileEntry(key, digest, len(content), store_id.hex(), rng.randbytes(8).hex(), metadata)
        replaced_value = replaces.encode() if replaces else None
        expected = {**expected, STORE_ID_KEY: store_id, entry.store_key: replaced_value}
        pending_range, attempt_id = get_key_range(entry.pending_key), rng.randbytes(8)
        try:
            # This commit is never repeated: a late copy of it could recreate the record of a deleted name.
            if not await store.commit(expected=expected, puts={entry.pending_key: attempt_id}):
                return None
            for _ in range(_MAX_ATTEMPT_COUNT):
                # A holder replaces `attempt_id` when it starts and when the nodes change. So the holders
                # and their answers, which are obtained after that value, are current if the commit succeeds.
                holders = await self._holders.read_active_holders()
                min_count = len(holders) if requires_all_holders else len(holders) // 2 + 1
                try:
                    await _send_copies(holders, min_count, entry, content, priority, rejects_stragglers)
                except StoreUnavailableError:
                    if await store.get_value(entry.pending_key) is None:  # Holders refuse such a file.
                        return None
                    raise
                if await store.commit(
                    expected={**expected, entry.pending_key: attempt_id},
                    puts={**puts, entry.store_key: entry.encode(), CHANGE_KEY: rng.randbytes(8)},
                    deleted_ranges=[*deleted_ranges, pending_range],
                ):
                    return entry
                if (stored_id := await store.get_value(entry.pending_key)) is None or stored_id == attempt_id:
                    await self._abandon_file(entry)
                    return None
                attempt_id = stored_id
            raise StoreUnavailableError(f"holders kept restarting while the file {key} was being sent")
        except SplitRankError:
            await self._abandon_file(entry)
            raise

    async def _abandon_file(self, entry: FileEntry) -> None:
        with contextlib.suppress(SplitRankError):  # Holders delete the record after a timeout.
            await self._store.commit(expected={}, puts={}, deleted_ranges=[get_key_range(entry.pending_key)])

    def _create_reader(self) -> CopyReader:
        """This node's holder follows its disk, so that it learns of any damage and repairs it."""
        holders = self._holders
        sources: list[CopySource] = [*holders.list_known_holders(includes_leaving=True)]
        return CopyReader(
            [holders.local_disk, *sources] if holders.local_disk else sources,
            holders.list_known_holders(includes_leaving=False),
        )

    def get_local_path(self, entry: FileEntry) -> Path | None:
        """Return the path of this node's copy. It starts with the content, which the caller must verify."""
        return self._store.file_holders.local_path / entry.name if self._store.file_holders else None

    def list_local_paths(self, key: str) -> list[Path]:
        """Like `get_local_path`, for the copies of any file that is or was under `key`. It blocks."""
        if self._store.file_holders is None:
            return []
        paths = self._store.file_holders.local_path.glob(f"{get_name_prefix(key)}.*")
        return sorted(path for path in paths if parse_name(path.name))

    async def read_range(self, entry: FileEntry, offset: int, length: int) -> bytes:
        """Raise FileUnavailableError, also if the file was replaced or deleted after `entry` was read."""
        return await self._create_reader().read_range(entry, offset, length)

    def read_parts(self, entry: FileEntry) -> AsyncIterator[bytes]:
        return self._create_reader().read_parts(entry)

    async def read_file(self, entry: FileEntry) -> bytes:
        return b"".join([part async for part in self.read_parts(entry)])

    async def is_file_lost(self, entry: FileEntry) -> bool:
        """Return whether every holder has answered that it lacks some page, or that the file is deleted."""
        try:
            async for _ in self._create_reader().read_parts(entry, checks_digest=False):
                pass
        except FileUnavailableError as error:
            return isinstance(error, FileLostError)
        return False

    async def purge_files(self) -> bool:
        """Return True once no working holder has a copy of a deleted file, or False if a backup holds one.

        A minority may be stopped or failing. Such a holder is incomplete until it has deleted its copies.
        """

        async def purge_holder(holder: Holder) -> bool | None:
            while True:
                try:
                    return await holder.purge_copies()
                except StoreUnavailableError as error:
                    if isinstance(error, HolderStoppedError) or get_monotonic_time() > deadline:
                        logger.warning("%s will delete its copies of files later: %s", holder.name, error)
                        return None
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

        if self._store.file_holders is None or await self._store.get_value(STORE_ID_KEY) is None:
            return True
        holders = self._holders.list_known_holders(includes_leaving=True)
        deadline = get_monotonic_time() + _PURGE_RETRY_SECONDS
        results = [each for each in await asyncio.gather(*map(purge_holder, holders)) if each is not None]
        if 2 * len(results) <= len(self._holders.list_known_holders(includes_leaving=False)):
            raise StoreUnavailableError(
                "most nodes could not delete their files; run `splitrank store status`"
            )
        if len(results) < len(holders):  # One that was only paused or cut off then reads the list at once.
            await self._store.commit(expected={}, puts={CHANGE_KEY: get_random().randbytes(8)})
        return all(results)

    async def release_abandoned_holds(self) -> None:
        """End each `hold_files` whose process has stopped. Establishing that takes about 15 s."""

        async def read_holds() -> dict[str, bytes]:
            return {key: value async for key, value in scan_prefix(self._store, HOLD_PREFIX)}

        for key in await find_abandoned_holds(read_holds):
            await self._store.commit(expected={}, puts={}, deleted_ranges=[get_key_range(key)])

    @contextlib.asynccontextmanager
    async def hold_files(self) -> AsyncIterator[None]:
        """Keep the copies of every file that is listed in this context, unless the process is suspended."""
        key = HOLD_PREFIX + get_random().randbytes(8).hex()

        async def write_hold() -> None:
            await self._store.commit(expected={}, puts={key: get_random().randbytes(8)})

        if self._store.file_holders is None:
            yield
            return
        # Under the write barrier this fails, but then no holder deletes a copy either.
        with contextlib.suppress(StoreUnavailableError):
            await write_hold()
        try:
            async with renew_hold(write_hold):
                yield
        finally:
            with contextlib.suppress(SplitRankError):
                await self._store.commit(expected={}, puts={}, deleted_ranges=[get_key_range(key)])
