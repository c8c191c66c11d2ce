"""The journal: the changes that were accepted while an import ran, which the import replays on its items.

Stored items cannot replace it: the removal of an absent item, or a write of the stored value, changes none.
The order of commits decides whether a change follows the registration of an import, and no clock does.
"""

import asyncio
import dataclasses
import zlib
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from contextvars import ContextVar
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from splitrank.catalog.committer import Committer
from splitrank.catalog.differences import Change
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


class Operation(NamedTuple):
    upsert: Upsert | None  # None removes the item.
    unix_time: float | None  # When it was accepted.


class _Record(msgspec.Struct, array_like=True):
    items: list[CatalogItem]
    patches: list[ItemPatch]
    removed_item_ids: list[str]
    unix_time: float | None = None  # Release 0.3.0 neither writes nor reads it.


def _encode_change(change: Change, unix_time: float) -> bytes:
    items = [upsert for upsert in change.upserts if isinstance(upsert, CatalogItem)]
    patches = [upsert for upsert in change.upserts if isinstance(upsert, ItemPatch)]
    return zlib.compress(
        msgspec.msgpack.encode(_Record(items, patches, [*change.removed_item_ids], unix_time)), 1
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


def _keep_imports(head: CatalogHead, imports: Iterable[RunningImport]) -> CatalogHead:
    """The journal ends with the last running import."""
    head = replace(head, imports=tuple(imports))
    return head if head.imports else replace(head, journal=(), journal_length=0)


class Journal:
    def __init__(self, builder: RevisionBuilder, committer: Committer) -> None:
        self._builder = builder
        self._committer = committer

    @asynccontextmanager
    async def register_import(self) -> AsyncIterator[None]:
        """Keep the changes from now on for `read_operations`. A nested call has no effect."""
        if _import_id.get():
            yield
            return
        import_id = get_random().randbytes(8)

        async def add_import(head: CatalogHead) -> CatalogHead:
            running = RunningImport(
                import_id=import_id, start_time=get_unix_time(), journal_start=head.journal_length
            )
            return replace(head, imports=(*head.imports, running))

        async def remove_import(head: CatalogHead) -> CatalogHead:
            return _keep_imports(head, (each for each in head.imports if each.import_id != import_id))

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
        min_start_time = get_unix_time() - IMPORT_TIMEOUT_SECONDS
        imports = head.imports if sum(blob.size for blob in head.journal) < MAX_JOURNAL_BYTES else ()
        head = _keep_imports(head, (each for each in imports if each.start_time > min_start_time))
        changes = [change for change in changes if change.upserts or change.removed_item_ids]
        if not (changes and head.imports):
            return head
        content = await asyncio.to_thread(
            lambda: msgspec.msgpack.encode([_encode_change(each, unix_time) for each in changes])
        )
        return replace(
            raise_format(head, _find_record_format([each for change in changes for each in change.upserts])),
            journal=await self._builder.append_delta(
                head.journal, content, lambda blobs: msgspec.msgpack.encode(_list_records(blobs))
            ),
            journal_length=head.journal_length + len(changes),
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
    return replace(head, imports=head.imports[_find_import_index(head) :])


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
