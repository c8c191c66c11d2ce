"""A large table with its rows sorted by their product's key. Each range of keys reads like a whole file."""

import copy
import math
import struct
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, islice, pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers import flat
from splitrank.catalog.readers.context import PARENT_COLUMNS
from splitrank.catalog.readers.files import CatalogFile, TablePlan, name_errors, open_catalog_table
from splitrank.catalog.readers.folding import is_price
from splitrank.catalog.readers.listings import MAX_ROW_COUNT
from splitrank.catalog.readers.options import SHOP_FORMATS, CatalogOptions
from splitrank.catalog.readers.pricing import PriceEvidence
from splitrank.catalog.source import KeyRange, compute_item_keys
from splitrank.runtime.workers import Workers
from splitrank.tables.delimited import Table, normalize_name

PART_BYTES = 1 << 22  # A worker needs 20 to 50 times as much memory.
BLOCK_BYTES = 1 << 23  # A smaller table is not split, because the workers take seconds to start.
_CHUNK_ROW_COUNT = 64
_ARRAY_HEADER = struct.Struct(">BI")  # Of MessagePack, with the marker 0xDD.

_NumberedRow = tuple[int, list[str]]
_ROWS_DECODER = msgspec.msgpack.Decoder(list[_NumberedRow])
_RAW_ROWS_DECODER = msgspec.msgpack.Decoder(list[msgspec.Raw])


class _Block(NamedTuple):
    """Consecutive rows of the file, sorted by key. Those of one product keep their order."""

    keys: NDArray[np.uint64]
    offsets: NDArray[np.uint32]  # In `content`; one more than `keys`.
    content: memoryview
    unpriced_keys: NDArray[np.uint64]  # Of the rows without a price that name a parent.


def _join_rows(count: int, contents: Iterable[bytes | memoryview | msgspec.Raw]) -> memoryview:
    return memoryview(b"".join([_ARRAY_HEADER.pack(0xDD, count), *contents]))


def _list_unpriced_children(plan: TablePlan, chunks: list[bytes]) -> Iterator[str]:
    name = normalize_name(plan.columns.get("item_group_id", ""))
    if "price" not in plan.indexes or name not in map(normalize_name, PARENT_COLUMNS):
        return
    id_index, price_index = plan.indexes["item_id"], plan.indexes["price"]
    for _, cells in chain.from_iterable(map(_ROWS_DECODER.decode, chunks)):
        if not is_price(cells[price_index]) and flat.find_product_id(cells, plan.indexes) != cells[id_index]:
            yield cells[id_index]


def _sort_block(plan: TablePlan, chunks: list[bytes]) -> _Block:
    rows = (cells for chunk in chunks for _, cells in _ROWS_DECODER.decode(chunk))
    keys = compute_item_keys(flat.find_product_id(cells, plan.indexes) for cells in rows)
    encoded_rows = [row for chunk in chunks for row in _RAW_ROWS_DECODER.decode(chunk)]
    order = keys.argsort(kind="stable")
    encoded_rows = [encoded_rows[index] for index in order.tolist()]
    offsets = np.cumsum([0, *map(len, encoded_rows)], dtype=np.uint32)
    unpriced_keys = compute_item_keys(_list_unpriced_children(plan, chunks))
    return _Block(keys[order], offsets, memoryview(b"".join(encoded_rows)), unpriced_keys)


def _read_blocks(table: Table) -> Iterator[list[bytes]]:
    rows, chunks, size, row_count = iter(table), list[bytes](), 0, 0
    while chunk := list(islice(rows, _CHUNK_ROW_COUNT)):
        if (row_count := row_count + len(chunk)) > MAX_ROW_COUNT:
            raise CatalogError(f"line {chunk[-1][0]}: a file has at most {MAX_ROW_COUNT} rows")
        if size >= BLOCK_BYTES:
            yield chunks
            chunks, size = [], 0
        chunks.append(msgspec.msgpack.encode(chunk))
        size += len(chunks[-1])
    yield chunks


@dataclass(frozen=True, slots=True)
class PartReader:
    plan: TablePlan
    last_line: int
    unterminated_cell: str | None

    def read_part(self, content: memoryview, evidence: PriceEvidence) -> CatalogFile:
        """It adds to `evidence`, also if it raises."""
        rows = _ROWS_DECODER.decode(content)
        table = Table(self.plan.header, iter(rows))
        if any(line_number == self.last_line for line_number, _ in rows):
            table.unterminated_cell = self.unterminated_cell
        with name_errors(self.plan.path):
            return self.plan.read_rows(table, evidence)


@dataclass(frozen=True, slots=True)
class SplitTable:
    reader: PartReader
    blocks: Sequence[_Block]

    @property
    def row_count(self) -> int:
        return sum(len(block.keys) for block in self.blocks)

    def list_key_ranges(self) -> list[KeyRange]:
        count = math.ceil(sum(len(block.content) for block in self.blocks) / PART_BYTES)
        return [KeyRange(a, b - 1) for a, b in pairwise((index << 64) // count for index in range(count + 1))]

    def select_rows(self, key_range: KeyRange) -> memoryview:
        ranges = [(block, key_range.locate_keys(block.keys)) for block in self.blocks]
        contents = (
            block.content[block.offsets[rows.start] : block.offsets[rows.stop]] for block, rows in ranges
        )
        return _join_rows(sum(rows.stop - rows.start for _, rows in ranges), contents)

    def read_products(self, item_ids: Collection[str], evidence: PriceEvidence) -> CatalogFile:
        keys = compute_item_keys(item_ids)
        contents = [
            block.content[block.offsets[index] : block.offsets[index + 1]]
            for block in self.blocks
            for index in np.flatnonzero(np.isin(block.keys, keys)).tolist()
        ]
        return self.reader.read_part(_join_rows(len(contents), contents), copy.deepcopy(evidence))


def split_table(path: Path, options: CatalogOptions, workers: Workers) -> SplitTable | None:
    """Return None for a small file, and for one whose rows depend on those of other products."""
    with open_catalog_table(path, options) as opened:
        if opened is None or opened[1].format in SHOP_FORMATS:
            return None
        table, plan = opened
        blocks = _read_blocks(table)
        if sum(map(len, first_block := next(blocks))) < BLOCK_BYTES:
            return None
        last_chunk = b""

        def record_blocks() -> Iterator[list[bytes]]:
            nonlocal last_chunk
            for chunks in chain([first_block], blocks):
                last_chunk = chunks[-1]
                yield chunks

        sorted_blocks = [*workers.map_tasks(_sort_block, plan, record_blocks())]
        unpriced_keys = np.concatenate([block.unpriced_keys for block in sorted_blocks])
        if any(np.isin(block.keys, unpriced_keys).any() for block in sorted_blocks):  # It has three levels.
            return None
        last_line = _ROWS_DECODER.decode(last_chunk)[-1][0]
        return SplitTable(PartReader(plan, last_line, table.unterminated_cell), sorted_blocks)
