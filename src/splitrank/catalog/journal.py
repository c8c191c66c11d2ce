"""The journal: the changes that were accepted while an import ran, which the import replays on its items.

Stored items cannot replace it: the removal of an absent item, or a write of the stored value, changes none.
The order of commits decides whether a change follows the registration of an import, and no clock does.
"""

import asyncio
import dataclasses
import zlib
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from contextvars import ContextVar
from itertools import dropwhile, repeat
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitrank.catalog.committer import Committer
from splitrank.catalog.differences import list_operations
from splitrank.catalog.head import (
    FORMAT_VERSION,
    RELEASE_0_3_FORMAT_VERSION,
    RELEASE_0_4_FORMAT_VERSION,
    CatalogHead,
    RunningImport,
    raise_format,
)
from splitrank.catalog.item import CatalogBusyError, CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch, Upsert
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.source_versions import Operation, mark_new_prices, restore_tuples
from splitrank.catalog.validation import check_item
from splitrank.environment import get_random, get_unix_time
from splitrank.errors import SplitRankError

# Past either limit, the journal is discarded, so that a killed import cannot fill the store.
IMPORT_TIMEOUT_SECONDS = 6 * 3600.0
MAX_JOURNAL_BYTES = 32 << 20
_OUTDATED_IMPORT = (
    "a later import has finished, or the changes made during this import are no longer recorded;"
    " repeat it with a current file"
)

_import_id: ContextVar[bytes] = ContextVar("import_id", default=b"")


class JournalEntry(NamedTuple):
    operation: Operation
    unix_time: float | None  # When it was accepted.
    is_redirected: bool = False  # Only the import makes its name reach this item.


class _Record(msgspec.Struct, array_like=True):
    items: list[CatalogItem]
    patches: list[ItemPatch]
    removed_item_ids: list[str]
    unix_time: float | None = None  # Release 0.3.0 neither writes nor reads it.
    commit_time: float = 0.0  # Only release 0.4.0 uses it.
    possible_skus: list[str] = []  # The identifiers that may be SKUs of the import's products.
    patch_names: list[str] = []  # For each of `patches`, its `Operation.name`. Release 0.5.0 ignores them.


def _encode_record(operations: Sequence[Operation], unix_time: float) -> bytes:
    removed_ids = {each.item_id for each in operations if each.upsert is None}
    # A record has its removals first. Only a change by SKU can have preceded one.
    operations = [each for each in operations if not (each.upsert and each.item_id in removed_ids)]
    record = _Record(
        items=[each.upsert for each in operations if isinstance(each.upsert, CatalogItem)],
        patches=[each.upsert for each in operations if isinstance(each.upsert, ItemPatch)],
        removed_item_ids=[each.item_id for each in operations if each.upsert is None],
        unix_time=unix_time,
        possible_skus=[each.name for each in operations if each.name == each.item_id],
        patch_names=[each.name for each in operations if isinstance(each.upsert, ItemPatch)],
    )
    return zlib.compress(msgspec.msgpack.encode(record), 1)


def _find_record_format(upserts: Sequence[Upsert]) -> int:
    if any(each.needs_format_7 for each in upserts):
        return FORMAT_VERSION
    needs_format_6 = any(each.needs_format_6 for each in upserts)
    return RELEASE_0_4_FORMAT_VERSION if needs_format_6 else RELEASE_0_3_FORMAT_VERSION


def _decode_record(encoded: bytes) -> list[JournalEntry]:
    record = msgspec.msgpack.decode(zlib.decompress(encoded), type=_Record)
    names = {name: name for name in record.possible_skus}
    operations = [
        *list_operations(record.items, record.removed_item_ids),
        *(
            Operation(patch.item_id, mark_new_prices(restore_tuples(patch)), name=name)
            for patch, name in zip(record.patches, record.patch_names or repeat(""), strict=False)
        ),
    ]
    return [
        JournalEntry(each._replace(name=each.name or names.get(each.item_id, "")), record.unix_time)
        for each in operations
    ]


def _list_records(blobs: Sequence[bytes | memoryview]) -> list[bytes]:
    return [record for blob in blobs for record in msgspec.msgpack.decode(blob, type=list[bytes])]


def keep_imports(head: CatalogHead, imports: Iterable[RunningImport]) -> CatalogHead:
    """The journal ends with the last running import."""
    head = replace(head, imports=tuple(imports))
    return head if head.imports else replace(head, journal=(), journal_length=0)


class Journal:
    def __init__(self, builder: RevisionBuilder, committer: Committer) -> None:
        self._builder = builder
        self._committer = committer

    @asynccontextmanager
    async def register_import(self) -> AsyncIterator[None]:
        """Keep the changes from now on for `read_entries`. A nested call has no effect."""
        if _import_id.get():
            yield
            return
        import_id = get_random().randbytes(8)

        async def add_import(head: CatalogHead) -> CatalogHead:
            running = RunningImport(
                import_id=import_id,
                start_time=get_unix_time(),
                journal_start=head.journal_length,
                number=head.import_count + 1,
            )
            return replace(head, imports=(*head.imports, running), import_count=running.number)

        async def remove_import(head: CatalogHead) -> CatalogHead:
            return keep_imports(head, (each for each in head.imports if each.import_id != import_id))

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
        self, head: CatalogHead, changes: Sequence[Sequence[Operation]], unix_time: float
    ) -> CatalogHead:
        """`unix_time` is that of the rules by which `changes` were applied."""
        min_start_time = get_unix_time() - IMPORT_TIMEOUT_SECONDS
        imports = head.imports if sum(blob.size for blob in head.journal) < MAX_JOURNAL_BYTES else ()
        head = keep_imports(head, (each for each in imports if each.start_time > min_start_time))
        # A change with a source version is in its item's history instead.
        records = [[each for each in change if each.source_version is None] for change in changes]
        if not ((records := [*filter(None, records)]) and head.imports):
            return head
        content = await asyncio.to_thread(
            lambda: msgspec.msgpack.encode([_encode_record(each, unix_time) for each in records])
        )
        return replace(
            raise_format(
                head,
                _find_record_format([each.upsert for change in changes for each in change if each.upsert]),
            ),
            journal=await self._builder.append_delta(
                head.journal, content, lambda blobs: msgspec.msgpack.encode(_list_records(blobs))
            ),
            journal_length=head.journal_length + len(records),
        )

    async def read_entries(self, head: CatalogHead) -> list[JournalEntry]:
        """Return the operations since `register_import`, in order."""
        start = head.imports[_find_import_index(head)].journal_start
        blobs = [await self._builder.blobs.get_blob(blob) for blob in head.journal]
        return await asyncio.to_thread(
            lambda: [entry for record in _list_records(blobs)[start:] for entry in _decode_record(record)]
        )


def get_import_number(head: CatalogHead) -> int:
    return head.imports[_find_import_index(head)].number


def _find_import_index(head: CatalogHead) -> int:
    for index, running in enumerate(head.imports):
        if running.import_id == _import_id.get():
            return index
    raise CatalogBusyError(_OUTDATED_IMPORT)


def cancel_earlier_imports(head: CatalogHead) -> CatalogHead:
    """Make the imports that began before the current one fail, because their files are older."""
    return replace(head, imports=head.imports[_find_import_index(head) :])


def replay_operations(
    imported: CatalogItem | None,
    operations: Sequence[JournalEntry],
    current: CatalogItem | None,
    rules: ChangeRules,
) -> CatalogItem | None:
    """Return `imported` after `operations`.

    `current`, their result without the import, is kept whole if they add an item that the import lacks, or
    if their fields and the import's are invalid together. In the first case, it gets those that it missed.
    """
    item = imported and rules.restrict_item(imported)
    try:
        for operation, unix_time, _ in operations:
            upsert = operation.upsert
            original_rules = dataclasses.replace(rules, unix_time=unix_time or rules.unix_time)
            item = None if upsert is None else original_rules.apply_upsert(item, upsert)
        if imported or not item:
            return item and check_item(rules.restrict_item(item))
        missed = [*dropwhile(lambda each: not each.is_redirected, operations)]
        return replay_operations(current, missed, current, rules) if current and missed else current
    except CatalogError:
        return current
