"""The journal: the changes that were accepted while an import ran, which the import replays on its items.

Stored items cannot replace it: the removal of an absent item, or a write of the stored value, changes none.
An import registers only after its process has started, so recent changes are kept without one too.
"""

import asyncio
import dataclasses
import zlib
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from splitrank.catalog.change_times import Observation, bound_earlier_count, read_observations
from splitrank.catalog.committer import Committer
from splitrank.catalog.differences import Change
from splitrank.catalog.head import (
    FORMAT_VERSION,
    RELEASE_0_3_FORMAT_VERSION,
    RELEASE_0_4_FORMAT_VERSION,
    CatalogHead,
    JournalWindow,
    RunningImport,
    raise_format,
)
from splitrank.catalog.item import CatalogBusyError, CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch, Upsert
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.validation import check_item
from splitrank.environment import get_random, get_unix_time
from splitrank.errors import SplitRankError

# Past either limit, the journal is discarded, so that a killed import cannot fill the store.
IMPORT_TIMEOUT_SECONDS = 6 * 3600.0
MAX_JOURNAL_BYTES = 32 << 20
# Without an import, each part of the journal ends at one of these limits.
RECENT_SECONDS = 60.0
_MAX_RECENT_BYTES = 1 << 20
_MAX_RECENT_ITEM_COUNT = 25_000
_MAX_CLOCK_SKEW_SECONDS = 5.0  # A time that lies further in the future came from a wrong clock.
_OUTDATED_IMPORT = (
    "a later import has finished, or the changes made during this import are no longer recorded;"
    " repeat it with a current file"
)

_import_id: ContextVar[bytes] = ContextVar("import_id", default=b"")


class Operation(NamedTuple):
    upsert: Upsert | None  # None removes the item.
    unix_time: float | None  # When it was accepted.


class _Record(msgspec.Struct, array_like=True):
    items: list[CatalogItem]
    patches: list[ItemPatch]
    removed_item_ids: list[str]
    unix_time: float | None = None  # Release 0.3.0 neither writes nor reads them.
    commit_time: float = 0.0


class _RecordTime(msgspec.Struct, array_like=True):
    items: msgspec.Raw
    patches: msgspec.Raw
    removed_item_ids: msgspec.Raw
    unix_time: float | None = None
    commit_time: float = 0.0


def _encode_change(change: Change, unix_time: float, commit_time: float) -> bytes:
    items = [upsert for upsert in change.upserts if isinstance(upsert, CatalogItem)]
    patches = [upsert for upsert in change.upserts if isinstance(upsert, ItemPatch)]
    return zlib.compress(
        msgspec.msgpack.encode(_Record(items, patches, [*change.removed_item_ids], unix_time, commit_time)), 1
    )


def _find_record_format(upserts: Sequence[Upsert]) -> int:
    if any(each.needs_format_7 for each in upserts):
        return FORMAT_VERSION
    needs_format_6 = any(each.needs_format_6 for each in upserts)
    return RELEASE_0_4_FORMAT_VERSION if needs_format_6 else RELEASE_0_3_FORMAT_VERSION


def _restore_tuples(patch: ItemPatch) -> ItemPatch:
    def convert_lists(values: Mapping[str, Any]) -> dict[str, Any]:
        return {name: tuple(each) if isinstance(each, list) else each for name, each in values.items()}

    variants = tuple(map(_restore_tuples, patch.variants))
    return replace(
        patch, values=convert_lists(patch.values), fallbacks=convert_lists(patch.fallbacks), variants=variants
    )


def _decode_operations(encoded: bytes) -> dict[str, Operation]:
    record = msgspec.msgpack.decode(zlib.decompress(encoded), type=_Record)
    upserts: dict[str, Upsert | None] = dict.fromkeys(record.removed_item_ids)
    upserts.update((item.item_id, item) for item in record.items)
    upserts.update((patch.item_id, _restore_tuples(patch)) for patch in record.patches)
    return {item_id: Operation(upsert, record.unix_time) for item_id, upsert in upserts.items()}


def _list_records(blobs: Sequence[bytes | memoryview]) -> list[bytes]:
    return [record for blob in blobs for record in msgspec.msgpack.decode(blob, type=list[bytes])]


def _clear_journal(head: CatalogHead) -> CatalogHead:
    window = JournalWindow(start_time=get_unix_time(), split_time=get_unix_time())
    return replace(head, imports=(), journal=(), journal_length=0, journal_window=window)


def _trim_journal(head: CatalogHead) -> CatalogHead:
    """Drop the changes that no running or starting import needs."""
    window, unix_time = head.journal_window, get_unix_time()
    newer_blobs = head.journal[window.older_blob_count :]
    newer_size = sum(blob.size for blob in newer_blobs)
    if head.imports or (
        abs(unix_time - window.split_time) < RECENT_SECONDS and newer_size < _MAX_RECENT_BYTES
    ):
        return head
    if newer_size > 4 * _MAX_RECENT_BYTES:
        return _clear_journal(head)
    length = head.journal_length - window.older_record_count
    start_time = window.split_time if window.older_blob_count else window.start_time
    window = JournalWindow(start_time, unix_time, len(newer_blobs), length)
    return replace(head, journal=newer_blobs, journal_length=length, journal_window=window)


def _is_since(unix_time: float, start_time: float) -> bool:
    return start_time < unix_time < get_unix_time() + _MAX_CLOCK_SKEW_SECONDS


def _find_journal_start(
    blobs: Sequence[bytes | memoryview], start_time: float, observations: Sequence[Observation]
) -> int:
    """Return the index of the first record that was committed after `start_time`.

    The writers' clocks decide only between the bounds that `observations` give.
    """
    records = _list_records(blobs)
    times = [msgspec.msgpack.decode(zlib.decompress(each), type=_RecordTime).commit_time for each in records]
    min_index, max_index = bound_earlier_count(observations, times, start_time)
    return next(
        (each for each in range(min_index, max_index) if _is_since(times[each], start_time)), max_index
    )


class Journal:
    def __init__(self, builder: RevisionBuilder, committer: Committer, cache_directory: Path) -> None:
        self._cache_directory = cache_directory
        self._builder = builder
        self._committer = committer

    @asynccontextmanager
    async def register_import(self, start_time: float | None = None) -> AsyncIterator[None]:
        """Keep the changes since the Unix time `start_time`, or from now on, for `read_operations`.

        A nested call has no effect.
        """
        if _import_id.get():
            yield
            return
        import_id = get_random().randbytes(8)
        observations = [] if start_time is None else read_observations(self._cache_directory)

        async def add_import(head: CatalogHead) -> CatalogHead:
            journal_start = head.journal_length
            if start_time is not None:
                if any(
                    _is_since(each, start_time)
                    for each in (head.journal_window.start_time, head.last_import_time)
                ):
                    raise CatalogBusyError(_OUTDATED_IMPORT)
                blobs = [await self._builder.blobs.get_blob(blob) for blob in head.journal]
                journal_start = await asyncio.to_thread(_find_journal_start, blobs, start_time, observations)
            running = RunningImport(
                import_id=import_id, start_time=start_time or get_unix_time(), journal_start=journal_start
            )
            return replace(head, imports=(*head.imports, running))

        async def remove_import(head: CatalogHead) -> CatalogHead:
            imports = tuple(each for each in head.imports if each.import_id != import_id)
            return _trim_journal(replace(head, imports=imports))

        await self._committer.update_head(add_import)
        token = _import_id.set(import_id)
        try:
            yield
        finally:
            _import_id.reset(token)
            with suppress(SplitRankError):  # The registration then times out.
                await self._committer.commit_next_head(remove_import)

    async def confirm_unchanged_import(self) -> None:
        """An import that changes no item still confirms the catalog, which an older file must not replace."""

        async def cancel_imports(head: CatalogHead) -> CatalogHead:
            return cancel_earlier_imports(head)

        await self._committer.update_head(cancel_imports)

    async def append_changes(
        self, head: CatalogHead, changes: Sequence[Change], unix_time: float
    ) -> CatalogHead:
        """`unix_time` is that of the rules by which `changes` were applied."""
        commit_time = get_unix_time()
        imports = tuple(
            each for each in head.imports if each.start_time > commit_time - IMPORT_TIMEOUT_SECONDS
        )
        head = replace(head, imports=imports)
        if sum(blob.size for blob in head.journal) >= MAX_JOURNAL_BYTES:
            return _clear_journal(head)
        changes = [change for change in changes if change.upserts or change.removed_item_ids]
        if not changes or (not head.imports and head.format_version < RELEASE_0_3_FORMAT_VERSION):
            return head
        if not head.imports and sum(change.item_count for change in changes) > _MAX_RECENT_ITEM_COUNT:
            return _clear_journal(head)
        head = _trim_journal(head)
        content = await asyncio.to_thread(
            lambda: msgspec.msgpack.encode([_encode_change(each, unix_time, commit_time) for each in changes])
        )
        split_index = head.journal_window.older_blob_count
        newer_blobs = await self._builder.append_delta(
            head.journal[split_index:], content, lambda blobs: msgspec.msgpack.encode(_list_records(blobs))
        )
        upserts = [each for change in changes for each in change.upserts] if head.imports else []
        return replace(
            raise_format(head, _find_record_format(upserts)),
            journal=(*head.journal[:split_index], *newer_blobs),
            journal_length=head.journal_length + len(changes),
            last_commit_time=commit_time,
        )

    async def read_operations(self, head: CatalogHead) -> dict[str, list[Operation]]:
        """Return each item's operations since `register_import`, in order."""
        start = head.imports[_find_import_index(head)].journal_start
        blobs = [await self._builder.blobs.get_blob(blob) for blob in head.journal]

        def group_operations() -> dict[str, list[Operation]]:
            operations = defaultdict(list)
            for record in _list_records(blobs)[start:]:
                for item_id, operation in _decode_operations(record).items():
                    operations[item_id].append(operation)
            return operations

        return await asyncio.to_thread(group_operations)


def _find_import_index(head: CatalogHead) -> int:
    for index, running in enumerate(head.imports):
        if running.import_id == _import_id.get():
            return index
    raise CatalogBusyError(_OUTDATED_IMPORT)


def cancel_earlier_imports(head: CatalogHead) -> CatalogHead:
    """Make the imports that began before the current one fail, because their files are older."""
    current, *later = head.imports[_find_import_index(head) :]
    imports = (current, *(each for each in later if each.start_time >= current.start_time))
    return replace(head, imports=imports, last_import_time=current.start_time)


def replay_operations(
    imported: CatalogItem | None,
    operations: Sequence[Operation],
    current: CatalogItem | None,
    rules: ChangeRules,
) -> CatalogItem | None:
    """Return `imported` after `operations`.

    `current`, their result without the import, is kept whole if they add an item that the import lacks, or
    if their fields and the import's are invalid together.
    """
    item = imported and rules.restrict_item(imported)
    try:
        for upsert, unix_time in operations:
            original_rules = dataclasses.replace(rules, unix_time=unix_time or rules.unix_time)
            item = None if upsert is None else original_rules.apply_upsert(item, upsert)
        return item and (check_item(rules.restrict_item(item)) if imported else current)
    except CatalogError:
        return current
