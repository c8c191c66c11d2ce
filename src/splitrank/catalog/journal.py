"""The journal: the changes that were accepted while an import ran, which the import replays on its items.

Stored items cannot replace it: the removal of an absent item, or a write of the stored value, changes none.
"""

import asyncio
import zlib
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from contextvars import ContextVar

import msgspec
from msgspec.structs import replace

from splitrank.catalog.committer import Committer
from splitrank.catalog.differences import Change
from splitrank.catalog.head import RELEASE_0_3_FORMAT_VERSION, CatalogHead, RunningImport, raise_format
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

Operation = Upsert | None  # None removes the item.

_import_id: ContextVar[bytes] = ContextVar("import_id", default=b"")


class _Record(msgspec.Struct, array_like=True):
    items: list[CatalogItem]
    patches: list[ItemPatch]
    removed_item_ids: list[str]


def _encode_change(change: Change) -> bytes:
    items = [upsert for upsert in change.upserts if isinstance(upsert, CatalogItem)]
    patches = [upsert for upsert in change.upserts if isinstance(upsert, ItemPatch)]
    return zlib.compress(msgspec.msgpack.encode(_Record(items, patches, [*change.removed_item_ids])), 1)


def _decode_operations(encoded: bytes) -> dict[str, Operation]:
    record = msgspec.msgpack.decode(zlib.decompress(encoded), type=_Record)
    operations: dict[str, Operation] = dict.fromkeys(record.removed_item_ids)
    operations.update((item.item_id, item) for item in record.items)
    for patch in record.patches:
        values = {
            name: tuple(each) if isinstance(each, list) else each for name, each in patch.values.items()
        }
        operations[patch.item_id] = replace(patch, values=values)
    return operations


def _list_records(blobs: Sequence[bytes | memoryview]) -> list[bytes]:
    return [record for blob in blobs for record in msgspec.msgpack.decode(blob, type=list[bytes])]


def _keep_imports(head: CatalogHead, imports: Sequence[RunningImport]) -> CatalogHead:
    return (
        replace(head, imports=tuple(imports))
        if imports
        else replace(head, imports=(), journal=(), journal_length=0)
    )


class Journal:
    def __init__(self, builder: RevisionBuilder, committer: Committer) -> None:
        self._builder = builder
        self._committer = committer

    @asynccontextmanager
    async def register_import(self) -> AsyncIterator[None]:
        """Have every writer journal its changes for `read_operations`. A nested call has no effect."""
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
            return _keep_imports(head, [each for each in head.imports if each.import_id != import_id])

        await self._committer.update_head(add_import)
        token = _import_id.set(import_id)
        try:
            yield
        finally:
            _import_id.reset(token)
            with suppress(SplitRankError):  # The registration then times out.
                await self._committer.commit_next_head(remove_import)

    async def append_changes(self, head: CatalogHead, changes: Sequence[Change]) -> CatalogHead:
        has_space = sum(blob.size for blob in head.journal) < MAX_JOURNAL_BYTES
        min_start_time = get_unix_time() - IMPORT_TIMEOUT_SECONDS
        head = _keep_imports(
            head, [each for each in head.imports if has_space and each.start_time > min_start_time]
        )
        if not head.imports:
            return head
        content = await asyncio.to_thread(lambda: msgspec.msgpack.encode([*map(_encode_change, changes)]))
        journal = await self._builder.append_delta(
            head.journal, content, lambda blobs: msgspec.msgpack.encode(_list_records(blobs))
        )
        return replace(
            raise_format(head, RELEASE_0_3_FORMAT_VERSION),
            journal=journal,
            journal_length=head.journal_length + len(changes),
        )

    async def read_operations(self, head: CatalogHead) -> dict[str, list[Operation]]:
        """Return each item's operations since `register_import`, in order."""
        start = next(
            (each.journal_start for each in head.imports if each.import_id == _import_id.get()), None
        )
        if start is None:
            raise CatalogBusyError("the changes made during this import are no longer recorded; repeat it")
        blobs = [await self._builder.blobs.get_blob(blob) for blob in head.journal]

        def group_operations() -> dict[str, list[Operation]]:
            operations = defaultdict(list)
            for record in _list_records(blobs)[start:]:
                for item_id, operation in _decode_operations(record).items():
                    operations[item_id].append(operation)
            return operations

        return await asyncio.to_thread(group_operations)


def supersede_operations(head: CatalogHead) -> CatalogHead:
    """Keep waiting imports from replaying the changes that the current import overrides."""
    start = next((each.journal_start for each in head.imports if each.import_id == _import_id.get()), 0)
    imports = (replace(each, journal_start=max(each.journal_start, start)) for each in head.imports)
    return replace(head, imports=tuple(imports))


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
        for operation in operations:
            item = None if operation is None else rules.apply_upsert(item, operation)
        return item and (check_item(item) if imported else current)
    except CatalogError:
        return current
