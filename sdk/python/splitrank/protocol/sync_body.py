"""The whole answer to a sync: the response, the library's updates and the slate's groups."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import chain, islice
from typing import NamedTuple

import msgspec
import numpy as np

from splitrank.protocol.framing import ProtocolError, read_frame
from splitrank.protocol.integers import decode_rice_list, decode_slot_list
from splitrank.protocol.messages import BLOCK_SIZE, Offers, SlateGroup, SyncResponse
from splitrank.protocol.rows import decode_items, decode_rows, format_price
from splitrank.protocol.rules import MAX_PROMOTED_ITEM_COUNT
from splitrank.protocol.tables import (
    SALE_PERIOD_DTYPE,
    ItemTable,
    append_sku_codes,
    decode_planes,
    decode_table,
)
from splitrank.protocol.wire import decode_content

MAX_UPDATE_COUNT = 2048
MAX_UPDATE_ROW_COUNT = 1 << 19
MAX_SLATE_GROUP_COUNT = 64
MAX_SLATE_ITEM_COUNT = 2048
MAX_PROMOTED_UPDATE_COUNT = 8
ZERO_OFFSET = 128  # In `score_offsets`.


class SyncBody(NamedTuple):
    response: SyncResponse
    updates: Sequence[ItemTable]  # With those of the applied packs, the offers and the rows.
    groups: Sequence[ItemTable]


def _iterate_frames(frames: bytes) -> Iterator[bytes]:
    offset = 0
    while offset < len(frames):
        content, offset = read_frame(frames, offset)
        yield content


def _limit_tables(
    tables: Iterable[ItemTable], name: str, max_count: int, max_row_count: int
) -> list[ItemTable]:
    """Stop decoding at the first table that exceeds a limit."""
    result, row_count = list[ItemTable](), 0
    for table in tables:
        row_count += table.row_count
        if len(result) == max_count or row_count > max_row_count:
            raise ProtocolError(f"a response has at most {max_count} {name} with {max_row_count} rows in all")
        result.append(table)
    return result


def decode_promoted_updates(frames: bytes) -> list[ItemTable]:
    contents = islice(_iterate_frames(frames), MAX_PROMOTED_UPDATE_COUNT + 1)
    tables = [decode_table(content, MAX_PROMOTED_ITEM_COUNT) for content in contents]
    if len(tables) > MAX_PROMOTED_UPDATE_COUNT or any(table.slots is None for table in tables):
        raise ProtocolError(f"promoted_updates has at most {MAX_PROMOTED_UPDATE_COUNT} tables, with slots")
    return tables


def _decode_slot_table(slot_list: bytes, first_slot: int = 0) -> ItemTable:
    slots = decode_slot_list(slot_list, first_slot)
    return ItemTable(row_count=len(slots), slots=slots)


def _decode_offers(offers: Offers) -> Iterator[ItemTable]:
    first_slot = offers.first_block * BLOCK_SIZE
    slots = np.arange(first_slot, offers.restocked_end_block * BLOCK_SIZE)
    if count := len(slots):
        yield ItemTable(row_count=count, slots=slots.astype(np.uint16), availabilities=np.ones(count, "u1"))
    for availability, slot_list in enumerate((offers.unavailable_slots, offers.available_slots)):
        if slot_list:
            table = _decode_slot_table(slot_list, first_slot)
            yield replace(table, availabilities=np.full(table.row_count, availability, np.uint8))
    if offers.emptied_slots:
        yield replace(_decode_slot_table(offers.emptied_slots, first_slot), empties_slots=True)
    if offers.priced_slots:
        table, units = (
            _decode_slot_table(offers.priced_slots, first_slot),
            decode_rice_list(offers.prices).tolist(),
        )
        if len(units) != table.row_count:
            raise ProtocolError(f"{table.row_count} priced_slots have {len(units)} prices")
        prices = [format_price(each, offers.decimal_digits) for each in units]
        yield replace(
            table,
            prices=prices,
            currencies=[offers.currency] * len(units),
            sale_prices=[""] * len(units),
            sale_periods=np.zeros(len(units), SALE_PERIOD_DTYPE),
        )
    if offers.table:
        yield decode_table(offers.table)


def _decode_group(group: SlateGroup) -> ItemTable:
    if bool(group.slots) == bool(group.items):
        raise ProtocolError("a slate group must have either slots or items")
    table = (
        _decode_slot_table(group.slots) if group.slots else decode_items(group.items, MAX_SLATE_ITEM_COUNT)
    )
    offsets = np.full(table.row_count, group.score, np.int64)
    if group.score_offsets and table.row_count:
        offsets += decode_planes(group.score_offsets, table.row_count, "u1").astype(np.int64) - ZERO_OFFSET
    return replace(table, score_offsets=offsets)


def add_schedules(table: ItemTable, schedules: Mapping[int, str], ends: Mapping[int, int]) -> ItemTable:
    """`table` was decoded from rows, which have no field for these. Both are by item number."""
    if not (schedules or ends) or table.attributes is None:
        return table
    item_numbers = table.attributes["item_number"].tolist()
    return replace(
        table,
        price_schedules=[schedules.get(number, "") for number in item_numbers],
        offer_ends=np.array([ends.get(number, 0) for number in item_numbers], np.uint32),
    )


def _split_body(body: bytes) -> tuple[SyncResponse, list[bytes]]:
    """Return the response, with its model's weights restored, and the contents of the frames after it."""
    content, offset = read_frame(body)
    response = decode_content(content, SyncResponse)
    if response.update_count > MAX_UPDATE_COUNT:
        raise ProtocolError(f"a response has at most {MAX_UPDATE_COUNT} updates, got {response.update_count}")
    contents = []
    for _ in range(response.update_count):
        content, offset = read_frame(body, offset)
        contents.append(content)
    if response.model and (half_weights := response.half_weights):
        weights = np.frombuffer(half_weights, "<f2", len(half_weights) // 2).astype("<f4").tobytes()
        response = msgspec.structs.replace(
            response, model=msgspec.structs.replace(response.model, weights=weights)
        )
    return response, contents


def decode_sync_head(body: bytes, packs: Sequence[bytes] = ()) -> SyncBody:
    """Verify every checksum of `body`, but decode no table and none of `packs`."""
    return SyncBody(_split_body(body)[0], (), ())


def decode_sync_body(body: bytes, packs: Sequence[bytes] = ()) -> SyncBody:
    """Verify every checksum and limit that needs no device state. Frames after the updates are ignored.

    `packs` are the contents of those that the request reported as downloaded.
    """
    response, contents = _split_body(body)
    counts = response.kept_block_count, response.vector_block_count, response.hidden_block_count
    if max(counts) > response.block_count:
        raise ProtocolError(
            f"kept_block_count, vector_block_count and hidden_block_count are {counts}, "
            f"and one exceeds block_count {response.block_count}"
        )
    if response.applied_pack_count > len(packs) or response.detail_lag > response.catalog_revision:
        raise ProtocolError(
            f"applied_pack_count {response.applied_pack_count} exceeds the {len(packs)} downloaded packs, "
            f"or detail_lag {response.detail_lag} exceeds catalog_revision"
        )
    for content in response.moved_offers:
        decode_table(content, BLOCK_SIZE)
    frames = chain(*map(_iterate_frames, packs[: response.applied_pack_count]), contents)
    offers = chain.from_iterable(map(_decode_offers, response.offers))
    schedules = {each.item_number: each.schedule for each in response.price_schedules}
    ends = {each.item_number: each.time for each in response.offer_ends}
    rows = (add_schedules(table, schedules, ends) for table in decode_rows(response.rows))
    rows = (append_sku_codes(table, response.sku_codes) for table in rows)
    tables = chain(map(decode_table, frames), offers, rows)
    updates = _limit_tables(tables, "updates", MAX_UPDATE_COUNT, MAX_UPDATE_ROW_COUNT)
    if any(update.slots is None for update in updates):
        raise ProtocolError("a library update must have slots")
    slate_tables = (add_schedules(_decode_group(group), schedules, ends) for group in response.groups)
    groups = _limit_tables(slate_tables, "groups", MAX_SLATE_GROUP_COUNT, MAX_SLATE_ITEM_COUNT)
    return SyncBody(response, updates, groups)
