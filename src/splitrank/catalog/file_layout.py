"""What an imported file has shown about the shop's files. An update's file may be too small to show it."""

from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from splitrank.protocol.digests import compute_item_key

MAX_DRAFT_COUNT = 256  # The head stores a key for each.

StatusColumns = tuple[
    tuple[str, str], ...
]  # The fields and names of the columns that can unpublish a product.


class FileTail(msgspec.Struct, frozen=True, array_like=True):
    """The last rows of a table. See readers/file_tail.py."""

    columns_hash: int = 0  # Of the columns that identify a row.
    row_keys: bytes = b""


class FileLayout(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    # Normalized names that can stand for `price`, but were not the selling price.
    other_price_columns: tuple[str, ...] = ()
    format: str = ""  # The later fields say nothing about files of another one.
    id_column: str = ""  # The normalized name of `item_id`. Releases up to 0.5.0 did not record it.
    has_sku_column: bool = False  # Beside `id_column`.
    has_distinct_skus: bool = (
        False  # Whether most products had SKUs there, and none equal to their `item_id`.
    )
    group_column: str | None = None  # A table that has this normalized name counts as one of `format`.
    has_parent_rows: bool = False  # Whether most values of `item_group_id` named a row of the file.
    has_parent_prices: bool = False  # Whether any such row had a price or a sale.
    parent_fields: tuple[str, ...] = ()  # The descriptive fields that every group took from such a row.
    status_columns: StatusColumns = ()
    # The products that updates have unpublished since, and by which columns. None stands for too many.
    draft_keys: tuple[bytes, ...] | None = ()
    draft_columns: StatusColumns = ()
    lacks_prices: bool = False  # Whether most products had none.
    # The fields from JSON keys or Parquet maps, in the last import with titles. Its successor may omit them.
    sparse_fields: tuple[str, ...] = ()
    tail: FileTail = FileTail()  # Of the last import, even one without prices and groups.

    def add_drafts(self, item_ids: Collection[str], columns: StatusColumns) -> "FileLayout":
        keys = {*(self.draft_keys or ()), *map(compute_item_key, item_ids)}
        is_exact = self.draft_keys is not None and len(keys) <= MAX_DRAFT_COUNT
        return replace(
            self,
            draft_keys=tuple(sorted(keys)) if is_exact else None,
            draft_columns=tuple(sorted((dict(self.draft_columns) | dict(columns)).items())),
        )

    def may_be_draft(self, item_id: str) -> bool:
        return self.draft_keys is None or compute_item_key(item_id) in self.draft_keys
