"""Every change of the catalog. Each is one atomic commit, and any number of processes may attempt them."""

from collections.abc import Callable, Collection, Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitrank.catalog.changes import ChangeWriter, load_lookup
from splitrank.catalog.committer import Committer
from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.head import (
    EPOCH_SHIFT,
    FORMAT_VERSION,
    CatalogHead,
    encode_head,
    raise_format,
    read_head,
)
from splitrank.catalog.imports import Importer
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.journal import Journal
from splitrank.catalog.planner import Planner
from splitrank.catalog.rebuilds import (
    Rebuilder,
)
from splitrank.catalog.recall_changes import RecallWriter
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.source import find_entries, find_owner_ids
from splitrank.catalog.spaces import SpaceWriter
from splitrank.catalog.stored_items import find_named_items
from splitrank.catalog.validation import clean_item_id
from splitrank.environment import get_random
from splitrank.store.interface import Store


class CatalogSummary(msgspec.Struct, frozen=True, kw_only=True):
    revision: int
    item_count: int
    feature_spaces: tuple[bytes, ...]  # Newest first.
    stored_bytes: int


class CatalogWriter:
    """Items and patches must be in the normal form that `validate_item` and `validate_patch` return."""

    def __init__(self, store: Store, cache_directory: Path) -> None:
        self._store = store
        self._builder = builder = RevisionBuilder(store, cache_directory)
        self._committer = committer = Committer(store, builder)
        journal = Journal(builder, committer)

        rebuilder = Rebuilder(store, builder, committer)
        self.load_view = rebuilder.load_view
        self.migrate = rebuilder.migrate
        self.compact = rebuilder.compact
        self.improve_dictionary = rebuilder.improve_dictionary
        self.index_skus = rebuilder.index_skus
        self.index_offer_ends = rebuilder.index_offer_ends

        changes = ChangeWriter(store, builder, committer, rebuilder, journal)
        self.apply_changes = changes.apply_changes
        self.submit_change = changes.submit_change
        self.reset_source_versions = changes.reset_source_versions
        self.expire_items = changes.expire_items

        recalls = RecallWriter(store, builder, committer, rebuilder, changes)
        self.list_recalls = recalls.list_recalls
        self.set_recalls = recalls.set_recalls

        planner = Planner(store, builder, committer, rebuilder)
        self.plan_libraries = planner.plan_libraries
        self.repair_libraries = planner.repair_libraries
        self.relate_items = planner.relate_items
        self.apply_model = planner.apply_model
        self.clear_popularity_offsets = planner.clear_popularity_offsets
        self.start_new_item_period = planner.start_new_item_period

        importer = Importer(store, builder, committer, rebuilder, planner, journal)
        self.start_import = importer.start_import
        self.import_items = importer.import_items
        self.import_sequences = importer.import_sequences
        self.import_related_items = importer.import_related_items

        spaces = SpaceWriter(store, builder, committer, rebuilder)
        self.reencode = spaces.reencode
        self.record_served_space = spaces.record_served_space

    async def get_summary(self) -> CatalogSummary | None:
        if (head := await read_head(self._store)) is None:
            return None
        return CatalogSummary(
            revision=head.revision,
            item_count=head.item_count,
            feature_spaces=head.feature_spaces,
            stored_bytes=sum(blob.size for blob in head.list_blobs()),
        )

    async def get_file_layout(self) -> FileLayout:
        return (await self._committer.require_head())[1].file_layout

    async def set_file_layout(self, file_layout: FileLayout) -> None:
        await self.update_file_layout(lambda _: file_layout)

    async def update_file_layout(self, change_layout: Callable[[FileLayout], FileLayout]) -> None:
        async def replace_layout(head: CatalogHead) -> CatalogHead:
            return replace(head, file_layout=change_layout(head.file_layout))

        if change_layout(layout := await self.get_file_layout()) != layout:
            await self._committer.update_head(replace_layout)

    async def find_items(self, names: Iterable[str]) -> dict[str, CatalogItem]:
        """Return the item that each of `names` is the identifier of, or else the SKU."""
        _, head = await self._committer.require_head()
        names = dict.fromkeys(map(clean_item_id, names))
        stored = await load_lookup(self._builder, replace(head, histories=()))
        return find_named_items(stored, names)

    async def find_products(self, item_ids: Collection[str], skus: Collection[str]) -> list[CatalogItem]:
        """Return the items with one of `item_ids`, or that one of `skus` names. Only `skus` need a scan."""
        _, head = await self._committer.require_head()
        tables = await self._builder.load_tables(head.source)
        entries = find_entries(tables, find_owner_ids(tables, frozenset(skus)).union(item_ids))
        return [entry.item for entry in entries.values() if entry.item]

    async def create_epoch_head(self, epoch: int, *, keeps_libraries: bool = False) -> bytes:
        """Return an encoded head above every revision of earlier epochs.

        With it, every device refills. With `keeps_libraries`, only one that has a lost revision does.
        """
        await self.migrate()
        _, head = await self._committer.require_head()
        revision = max(head.revision + 1, epoch << EPOCH_SHIFT)
        if keeps_libraries:
            lost_revisions = (*head.lost_revisions, head.revision + 1, revision)
            head = replace(raise_format(head, FORMAT_VERSION), lost_revisions=lost_revisions)
        else:
            head = replace(head, catalog_id=get_random().randbytes(4), lost_revisions=())
        return encode_head(replace(head, revision=revision, epoch=epoch))
