"""Decoding the offers, rows and groups of a compact response, written again from splitrank.proto."""

import io
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import replace
from decimal import Decimal

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.compression import inflate
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import BLOCK_SIZE, Offers, SlateGroup
from splitrank.protocol.tables import (
    ATTRIBUTE_DTYPE,
    MAX_RELATED_COUNT,
    NO_SLOT,
    PRIOR_DTYPE,
    SALE_PERIOD_DTYPE,
    ItemTable,
    decode_table,
)


class _Reader(io.BytesIO):
    def has_more(self) -> bool:
        return self.tell() < len(self.getvalue())

    def read_exactly(self, size: int) -> bytes:
        if len(content := self.read(size)) != size:
            raise ProtocolError(f"a compact field ends {size - len(content)} bytes early")
        return content

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_exactly(size), "little")

    def read_varint(self) -> int:
        byte = self.read_integer(1)
        return byte if byte < 128 else byte - 128 + 128 * self.read_varint()

    def read_string(self) -> bytes:
        return self.read_exactly(self.read_varint())

    def read_priors(self) -> NDArray[np.void]:
        return np.frombuffer(self.read_exactly(2), PRIOR_DTYPE)

    def read_related_slots(self, size: int) -> NDArray[np.uint16]:
        content = self.read_exactly(size)
        if len(content) % 2 or len(content) > 2 * MAX_RELATED_COUNT:
            raise ProtocolError(f"a row has {len(content)} bytes of related slots")
        slots = np.frombuffer(content, "<u2").tolist()
        return np.array([slots + [NO_SLOT] * (MAX_RELATED_COUNT - len(slots))], np.uint16)

    def read_short_vector(self) -> bytes:
        bits = self.read_integer(6)
        return sum(3 + 3 * (bits >> 2 * index & 3) << 4 * index for index in range(24)).to_bytes(12, "little")

    def read_item(self, availability: int) -> ItemTable:
        item_number, flags = self.read_varint(), self.read_integer(1)
        attributes = item_number, *(map(self.read_integer, (2, 1, 2)) if flags & 16 else (0, 255, 0))
        priors = self.read_priors()
        vector = self.read_exactly(12) if flags & 32 else self.read_short_vector()
        if flags & 64:
            offer = self.read_string().decode()
        else:
            offer = f"{Decimal(self.read_varint()).scaleb(-2):f} {self.read_exactly(3).decode()}"
        price, _, sale_price, start, end, *_ = offer.split(" ") + [""] * 4
        return ItemTable(
            row_count=1,
            attributes=np.array([attributes], ATTRIBUTE_DTYPE),
            priors=priors,
            vectors=np.frombuffer(vector, np.uint8)[None],
            availabilities=np.array([availability], np.uint8),
            prices=[price],
            sale_prices=[sale_price],
            sale_periods=np.array([(int(start or 0), int(end or 0))], SALE_PERIOD_DTYPE),
            displays=[self.read_string()],
            related_slots=self.read_related_slots(2 * (flags & 15)),
        )


def decode_rice_list(field: bytes) -> list[int]:
    if not field:
        return []
    reader = _Reader(field)
    count, width = divmod(reader.read_varint(), 32)
    bits = "".join(f"{byte:08b}" for byte in reader.read())
    zero_runs = bits[count * width :].split("1")[:-1]
    if len(zero_runs) != count:
        raise ProtocolError(f"a Rice list of {count} integers has {len(zero_runs)}")
    return [
        (len(run) << width) + int("0" + bits[index * width : (index + 1) * width], 2)
        for index, run in enumerate(zero_runs)
    ]


def decode_slot_list(field: bytes, first_block: int = 0) -> NDArray[np.uint16]:
    ends = itertools.accumulate(gap + 1 for gap in decode_rice_list(field))
    return np.array([first_block * BLOCK_SIZE + end - 1 for end in ends], np.uint16)


def decode_offer_tables(offers: Offers) -> Iterator[ItemTable]:
    """Yield every change except `emptied_slots`."""
    start, end = offers.first_block * BLOCK_SIZE, offers.restocked_end_block * BLOCK_SIZE
    for availability, slots in (
        (1, np.arange(start, end, dtype=np.uint16)),
        (0, decode_slot_list(offers.unavailable_slots, offers.first_block)),
        (1, decode_slot_list(offers.available_slots, offers.first_block)),
    ):
        availabilities = np.full(len(slots), availability, np.uint8)
        yield ItemTable(row_count=len(slots), slots=slots, availabilities=availabilities)
    slots = decode_slot_list(offers.priced_slots, offers.first_block)
    prices = [f"{Decimal(each).scaleb(-offers.decimal_digits):f}" for each in decode_rice_list(offers.prices)]
    if len(prices) != len(slots):
        raise ProtocolError(f"{len(slots)} priced_slots have {len(prices)} prices")
    yield ItemTable(row_count=len(slots), slots=slots, prices=prices, sale_prices=[""] * len(slots))
    if offers.table:
        yield decode_table(offers.table)


def decode_rows(field: bytes) -> tuple[list[ItemTable], dict[int, tuple[int, bytes]]]:
    """Return tables of one row in the order of application, and each slot's kept length and suffix."""
    reader, tables, display_edits = _Reader(field), dict[tuple[int, int], ItemTable](), {}
    while reader.has_more():
        (length, kind), slot = divmod(reader.read_integer(1), 8), reader.read_integer(2)
        match kind:
            case 0 | 1:
                tables[0, slot] = reader.read_item(availability=1 - kind)
            case 2:
                display_edits[slot] = (
                    reader.read_varint(),
                    reader.read_exactly(length or reader.read_varint()),
                )
            case 3:
                tables[kind, slot] = ItemTable(row_count=1, priors=reader.read_priors())
            case 4:
                related_slots = reader.read_related_slots(length or reader.read_varint())
                tables[kind, slot] = ItemTable(row_count=1, related_slots=related_slots)
            case _:
                raise ProtocolError(f"a row has the kind {kind}")
    return [replace(tables[key], slots=np.array(key[1:], np.uint16)) for key in sorted(tables)], display_edits


def decode_group(group: SlateGroup) -> tuple[list[ItemTable], Sequence[int]]:
    """Return the group's tables, and each item's server score minus its popularity."""
    reader, slots = _Reader(group.items), decode_slot_list(group.slots)
    tables = [ItemTable(row_count=len(slots), slots=slots)]
    while reader.has_more():
        tables.append(reader.read_item(availability=1))
    item_count = sum(table.row_count for table in tables)
    codes = inflate(group.score_offsets, item_count) if group.score_offsets else b"\x80" * item_count
    if len(codes) != item_count:
        raise ProtocolError(f"a group of {item_count} items has {len(codes)} score_offsets")
    return tables, [group.score + code - 128 for code in codes]
