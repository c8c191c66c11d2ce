"""The items that a device holds, by slot and by column, and how item tables change them."""

import struct
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from splitrank.device.terms import compute_term_check, compute_term_code, encode_term_codes
from splitrank.protocol.displays import DisplayFields, decode_display, decode_item_id
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.items import (
    ITEM_DTYPE,
    MAX_ITEM_ID_LENGTH,
    NO_ITEM_NUMBER,
    compute_bucket,
    compute_department,
    compute_identifier_code,
    compute_price_bucket,
)
from splitrank.protocol.messages import BLOCK_SIZE
from splitrank.protocol.previews import compute_image_key
from splitrank.protocol.price_schedules import Prices, list_schedule_times
from splitrank.protocol.sku_lists import decode_sku_codes
from splitrank.protocol.steps import Steps, run_steps
from splitrank.protocol.tables import DERIVED_BUCKETS, MAX_RELATED_COUNT, NO_SLOT, ItemTable, move_unused_last

# Every numeric column, with its value in an empty slot. `price_bucket` is that of the regular price.
EMPTY_SLOT = np.zeros(
    1,
    [
        *ITEM_DTYPE.descr,
        ("image_key", "<u4"),
        ("related_slots", "<u2", (MAX_RELATED_COUNT,)),
        ("availability", "u1"),
        ("sale_price_bucket", "u1"),
        ("sale_start", "<u4"),
        ("sale_end", "<u4"),
    ],
)
EMPTY_SLOT["item_number"], EMPTY_SLOT["related_slots"] = NO_ITEM_NUMBER, NO_SLOT
COLUMN_NAMES = EMPTY_SLOT.dtype.names or ()
# These texts are little-endian u32, and follow from `display`.
CODE_NAMES = ("sku_codes", "term_codes", "term_checks")
TEXT_NAMES = ("display", *CODE_NAMES, "price", "sale_price", "currency", "price_schedule", "offer_end")

_DISPLAYS_PER_STEP = 8
_TEXT_LENGTHS = struct.Struct(f"<{BLOCK_SIZE}H")
EMPTY_TEXTS = bytes(_TEXT_LENGTHS.size)
UNDERIVED_TEXTS = b""  # The codes of a block that an earlier SDK stored, until the next install.

_derived_libraries: WeakKeyDictionary["Library", "Library"] = WeakKeyDictionary()


@dataclass(frozen=True, slots=True, eq=False, weakref_slot=True)
class Library:
    """Immutable. It shares every unchanged column, and block of text, with the library it was made from."""

    columns: Mapping[str, NDArray[Any]]
    # For each block, the lengths of its texts and then the texts. Separate objects would take more memory.
    texts: Mapping[str, tuple[bytes, ...]]
    dictionary: bytes = b""

    @property
    def block_count(self) -> int:
        return len(self.texts["display"])

    @property
    def slot_count(self) -> int:
        return self.block_count * BLOCK_SIZE

    def get_text(self, name: str, slot: int) -> bytes:
        block, index = self.texts[name][slot // BLOCK_SIZE], slot % BLOCK_SIZE
        lengths = memoryview(block)[: _TEXT_LENGTHS.size].cast("H")
        start = _TEXT_LENGTHS.size + sum(lengths[:index])
        return block[start : start + lengths[index]]

    def get_display(self, slot: int) -> DisplayFields:
        """`slot` must hold an item. Its display fields were verified when it was installed."""
        return decode_display(self.get_text("display", slot), self.dictionary)

    def get_item_id(self, slot: int) -> str:
        """Like `get_display(slot).item_id`, but several times as fast."""
        return decode_item_id(self.get_text("display", slot), self.dictionary)

    def find_sku_slots(self, sku_codes: Sequence[int]) -> tuple[NDArray[np.intp], NDArray[np.uint32]]:
        """Return the slot and the code of each SKU that has one of `sku_codes`."""
        blocks = self._get_code_texts()["sku_codes"]
        indexes = np.flatnonzero(np.isin(codes := _join_codes(blocks), np.array(sku_codes, np.uint32)))
        return _locate_codes(blocks, indexes), codes[indexes]

    def match_terms(self, clauses: Sequence[Iterable[str]]) -> NDArray[np.bool_]:
        """Return which slots have a term from each of `clauses`."""
        texts, is_match = self._get_code_texts(), np.ones(self.slot_count, np.bool_)
        codes = _join_codes(texts["term_codes"])
        checks = None if UNDERIVED_TEXTS in texts["term_checks"] else _join_codes(texts["term_checks"])
        for terms in clauses:
            pairs = np.array([(compute_term_code(each), compute_term_check(each)) for each in terms], "<u4")
            indexes = np.flatnonzero(np.isin(codes, pairs[:, 0]))
            if checks is not None:
                found_pairs = np.stack([codes[indexes], checks[indexes]], 1)
                indexes = indexes[np.isin(found_pairs.view("<u8")[:, 0], pairs.view("<u8"))]
            is_match &= np.bincount(_locate_codes(texts["term_codes"], indexes), minlength=len(is_match)) > 0
        return is_match

    def _get_code_texts(self) -> Mapping[str, tuple[bytes, ...]]:
        """Return `texts`, with the codes of SKUs and terms that releases up to 0.4.0 did not store."""
        if UNDERIVED_TEXTS not in self.texts["term_codes"]:
            return self.texts
        if self not in _derived_libraries:
            _derived_libraries[self] = run_steps(self.apply_updates([]))
        return _derived_libraries[self].texts

    def is_on_sale(self, slots: int | NDArray[np.intp], server_time: float) -> NDArray[np.bool_]:
        """`slots` must have a sale price."""
        start, end = self.columns["sale_start"][slots], self.columns["sale_end"][slots]
        return np.asarray(((start == 0) | (start <= server_time)) & ((end == 0) | (server_time < end)))

    def compute_price_buckets(self, server_time: float) -> NDArray[np.uint8]:
        """They follow sales, but not price schedules."""
        buckets: NDArray[np.uint8] = self.columns["price_bucket"].copy()
        slots = np.flatnonzero(self.columns["sale_price_bucket"] != 0)
        slots = slots[self.is_on_sale(slots, server_time)]
        buckets[slots] = self.columns["sale_price_bucket"][slots]
        return buckets

    def list_scheduled_slots(self) -> list[int]:
        return list(np.flatnonzero(_join_lengths(self.texts["price_schedule"])).tolist())

    def list_price_change_times(self) -> list[int]:
        """Return every Unix time at which a price may change without a sync."""
        times = np.union1d(self.columns["sale_start"], self.columns["sale_end"]).tolist()
        for slot in self.list_scheduled_slots():
            times += list_schedule_times(self.get_text("price_schedule", slot).decode())
        return list(times)

    def list_offer_ends(self) -> tuple[NDArray[np.intp], NDArray[np.uint32]]:
        """Return the slots that expire, and their Unix times."""
        times = _join_codes(self.texts["offer_end"])
        return _locate_codes(self.texts["offer_end"], np.arange(len(times))), times

    def get_prices(self, slot: int) -> tuple[Prices, str]:
        """Return the prices, and the schedule that replaces them."""
        prices = Prices(self.get_text("price", slot).decode(), self.get_text("currency", slot).decode())
        if self.columns["sale_price_bucket"][slot]:
            start, end = (int(self.columns[name][slot]) for name in ("sale_start", "sale_end"))
            prices = Prices(*prices[:2], self.get_text("sale_price", slot).decode(), start, end)
        return prices, self.get_text("price_schedule", slot).decode()

    def resize_blocks(self, block_count: int) -> "Library":
        """Return the leading `block_count` blocks, with empty ones added as needed."""
        if block_count == self.block_count:
            return self
        added_count = max(block_count - self.block_count, 0)
        columns = {
            name: np.concatenate(
                [column[: block_count * BLOCK_SIZE], EMPTY_SLOT[name].repeat(added_count * BLOCK_SIZE, 0)]
            )
            for name, column in self.columns.items()
        }
        texts = {name: each[:block_count] + (EMPTY_TEXTS,) * added_count for name, each in self.texts.items()}
        return Library(columns, texts, self.dictionary)

    def drop_vectors(self) -> "Library":
        columns = {**self.columns, "vector": np.zeros_like(self.columns["vector"])}
        return Library(columns, self.texts, self.dictionary)

    def apply_updates(self, updates: Iterable[ItemTable]) -> Steps["Library"]:
        editor = _Editor(self)
        yield from editor.derive_missing_codes()
        for update in updates:
            yield from editor.apply_update(update)
        return (yield from editor.build_library())


def create_library(dictionary: bytes = b"") -> Library:
    columns = {name: EMPTY_SLOT[name][:0] for name in COLUMN_NAMES}
    return Library(columns, dict.fromkeys(TEXT_NAMES, ()), dictionary)


def _join_lengths(blocks: Sequence[bytes]) -> NDArray[np.uint16]:
    return np.frombuffer(b"".join([block[: _TEXT_LENGTHS.size] for block in blocks]), "<u2")


def _join_codes(blocks: Sequence[bytes]) -> NDArray[np.uint32]:
    return np.frombuffer(b"".join([block[_TEXT_LENGTHS.size :] for block in blocks]), "<u4")


def _locate_codes(blocks: Sequence[bytes], indexes: NDArray[np.intp]) -> NDArray[np.intp]:
    """Return the slot of each index into `_join_codes(blocks)`."""
    return (
        _join_lengths(blocks).cumsum(dtype=np.intp).searchsorted(4 * indexes, "right")
        if len(indexes)
        else indexes
    )


def _replace_texts(block: bytes, changes: Mapping[int, bytes]) -> bytes:
    block = block or EMPTY_TEXTS
    lengths = list(_TEXT_LENGTHS.unpack_from(block))
    offsets = list(accumulate(lengths, initial=_TEXT_LENGTHS.size))
    parts, start = [], offsets[0]
    for index, text in sorted(changes.items()):
        parts += [block[start : offsets[index]], text]
        start, lengths[index] = offsets[index + 1], len(text)
    return b"".join([_TEXT_LENGTHS.pack(*lengths), *parts, block[start:]])


class _Editor:
    """Copies a column at its first change, and encodes each changed block of text once."""

    def __init__(self, library: Library) -> None:
        self._library = library
        self._columns = dict(library.columns)
        self._texts: dict[str, dict[int, bytes]] = {name: {} for name in TEXT_NAMES}
        self._emptied_slots: list[NDArray[np.uint16]] = []

    def derive_missing_codes(self) -> Steps[None]:
        for block_index, block in enumerate(self._library.texts["term_checks"]):
            first_slot = block_index * BLOCK_SIZE
            for slot in range(first_slot, first_slot + BLOCK_SIZE) if block == UNDERIVED_TEXTS else ():
                if slot % _DISPLAYS_PER_STEP == 0:
                    yield
                _, codes = self._derive_fields(self._library.get_text("display", slot))
                for name, text in zip(CODE_NAMES, codes, strict=True):
                    self._texts[name][slot] = text

    def apply_update(self, table: ItemTable) -> Steps[None]:
        yield
        assert table.slots is not None
        rows = np.flatnonzero(table.slots < self._library.slot_count)
        values: dict[str, NDArray[Any]] = {}
        texts: dict[str, list[bytes]] = {}
        if table.empties_slots:
            self._empty_slots(table.slots[rows])
            self._emptied_slots.append(table.slots)
            return
        if table.related_slots is not None:
            self._delete_related_slots()
        if table.attributes is None:
            rows = rows[self._columns["item_number"][table.slots[rows]] != NO_ITEM_NUMBER]
        else:
            values = {name: EMPTY_SLOT[name] for name in COLUMN_NAMES} | {"availability": np.ones(1, "u1")}
            texts = dict.fromkeys(TEXT_NAMES, [b""] * len(rows))
        if not len(rows):
            return
        if table.displays is not None:
            texts["display"] = [table.displays[row] for row in rows.tolist()]
        if table.kept_lengths is not None:
            values["item_number"] = self._columns["item_number"][table.slots[rows]]
            for index, (row, slot) in enumerate(zip(rows.tolist(), table.slots[rows].tolist(), strict=True)):
                held = self._texts["display"].get(slot) or self._library.get_text("display", slot)
                texts["display"][index] = held[: table.kept_lengths[row]] + texts["display"][index]
        for prefix, records in (("", table.attributes), ("", table.priors), ("sale_", table.sale_periods)):
            if records is not None:
                values.update((prefix + name, records[name][rows]) for name in records.dtype.names or ())
        arrays = {
            "vector": table.vectors,
            "availability": table.availabilities,
            "related_slots": table.related_slots,
        }
        values.update((name, array[rows]) for name, array in arrays.items() if array is not None)
        for name, lines in (
            ("price", table.prices),
            ("sale_price", table.sale_prices),
            ("currency", table.currencies),
        ):
            if lines is not None:
                texts[name] = [lines[row].encode() for row in rows.tolist()]
                if name != "currency":
                    buckets = {price: compute_price_bucket(price.decode()) for price in set(texts[name])}
                    values[f"{name}_bucket"] = np.array([buckets[price] for price in texts[name]])
        if table.prices is not None or table.attributes is not None:
            schedules = table.price_schedules
            texts["price_schedule"] = [schedules[row].encode() if schedules else b"" for row in rows.tolist()]
            ends = [0] * len(rows) if table.offer_ends is None else table.offer_ends[rows].tolist()
            texts["offer_end"] = [end.to_bytes(4, "little") if end else b"" for end in ends]
        if table.displays is not None:
            derived = []
            texts.update({name: [] for name in CODE_NAMES})
            for index, display in enumerate(texts["display"]):
                if index % _DISPLAYS_PER_STEP == 0:
                    yield
                numbers, codes = self._derive_fields(display)
                derived.append(numbers)
                for name, text in zip(CODE_NAMES, codes, strict=True):
                    texts[name].append(text)
            is_valid, values["identifier_code"], values["image_key"], *bucket_columns = np.array(derived).T
            if table.attributes is not None:
                is_derived = (values["category"] == 0) & (values["department"] == DERIVED_BUCKETS[1])
                for name, column in zip(("category", "department", "brand"), bucket_columns, strict=True):
                    values[name] = np.where(is_derived, column, values[name])
            values["item_number"][is_valid == 0] = NO_ITEM_NUMBER
            for index in np.flatnonzero(is_valid == 0).tolist():
                texts["display"][index] = b""
        self._set_rows(table.slots[rows], values, texts)

    def build_library(self) -> Steps[Library]:
        self._delete_related_slots()
        library, texts = self._library, {}
        for name, changes in self._texts.items():
            changes_by_block: defaultdict[int, dict[int, bytes]] = defaultdict(dict)
            for slot, text in changes.items():
                changes_by_block[slot // BLOCK_SIZE][slot % BLOCK_SIZE] = text
            blocks = list(library.texts[name])
            for block_index, block_changes in changes_by_block.items():
                if (encoded := _replace_texts(blocks[block_index], block_changes)) != blocks[block_index]:
                    blocks[block_index] = encoded
                if len(block_changes) > _DISPLAYS_PER_STEP:
                    yield
            texts[name] = tuple(blocks)
        if texts == library.texts and all(
            self._columns[name] is library.columns[name] for name in COLUMN_NAMES
        ):
            return library
        return Library(self._columns, texts, library.dictionary)

    def _empty_slots(self, slots: NDArray[np.uint16]) -> None:
        values = {name: EMPTY_SLOT[name] for name in COLUMN_NAMES}
        self._set_rows(slots, values, dict.fromkeys(TEXT_NAMES, [b""] * len(slots)))

    def _delete_related_slots(self) -> None:
        """One pass over the column serves consecutive tables that empty slots."""
        if self._emptied_slots:
            is_emptied = np.zeros(NO_SLOT + 1, np.bool_)
            is_emptied[np.concatenate(self._emptied_slots)], self._emptied_slots = True, []
            related = self._columns["related_slots"]
            slots = np.unique(np.flatnonzero(is_emptied.take(related)) // MAX_RELATED_COUNT)
            rows = np.where(is_emptied[related[slots]], NO_SLOT, related[slots])
            self._set_rows(slots.astype(np.uint16), {"related_slots": move_unused_last(rows)}, {})

    def _derive_fields(self, display: bytes) -> tuple[tuple[int, ...], list[bytes]]:
        """Return the validity of `display` with the numeric columns that follow from it, and its codes."""
        try:
            item_id, _, category, brand, image, _, attributes, sku_list = decode_display(
                display, self._library.dictionary
            )
        except ProtocolError:
            return (0,) * 6, [b""] * len(CODE_NAMES)
        if not 0 < len(item_id) <= MAX_ITEM_ID_LENGTH:
            return (0,) * 6, [b""] * len(CODE_NAMES)
        codes = decode_sku_codes(item_id, sku_list)
        buckets = compute_bucket(category), compute_department(category), compute_bucket(brand)
        numbers = True, compute_identifier_code(item_id), compute_image_key(image), *buckets
        return numbers, [
            struct.pack(f"<{len(codes)}I", *codes),
            *encode_term_codes(category, brand, attributes),
        ]

    def _set_rows(
        self, slots: NDArray[np.uint16], values: Mapping[str, NDArray[Any]], texts: Mapping[str, list[bytes]]
    ) -> None:
        for name, value in values.items():
            if (self._columns[name][slots] != value).any():
                if self._columns[name] is self._library.columns[name]:
                    self._columns[name] = self._columns[name].copy()
                self._columns[name][slots] = value
        for name, lines in texts.items():
            self._texts[name].update(zip(slots.tolist(), lines, strict=True))
