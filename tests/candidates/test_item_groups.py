"""The kernels' groups equal those that the SDK's encoders make of the catalog's columns."""

from dataclasses import replace
from random import Random

import numpy as np
import pytest

from fixtures.catalog import create_item
from fixtures.seeds import list_seeds
from splitrank.candidates.fields import ResponseField, encode_bytes_field, encode_price_schedule
from splitrank.candidates.frames import FrameEncoder, Plan
from splitrank.candidates.item_groups import (
    MAX_INLINE_GROUP_BYTES,
    MAX_INLINE_RELATED_COUNT,
    MAX_ITEM_COUNT,
    RELATED_SCORE,
    ItemSource,
    write_groups,
    write_related_groups,
)
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.item import Offer
from splitrank.catalog.segments import assign_revision, create_table, decode_segment, encode_segment
from splitrank.catalog.view import (
    DESCRIPTION_DTYPE,
    ITEMS,
    OFFSET_DTYPE,
    OVERRIDE_DTYPE,
    POPULARITY_OFFSETS,
    RELATED,
    RELATED_DTYPE,
    SCHEDULES,
    SUPPLIED,
    VECTOR_DTYPE,
    VECTORS,
    Availability,
    CatalogView,
)
from splitrank.compilation.buffers import WRITER
from splitrank.compilation.memory import SPAN, Record, define_record
from splitrank.protocol.displays import PLAIN_PREFIX
from splitrank.protocol.integers import encode_short_slot_list
from splitrank.protocol.messages import BLOCK_SIZE
from splitrank.protocol.rows import encode_items
from splitrank.protocol.tables import MAX_RELATED_COUNT, VECTOR_SIZE
from splitrank.protocol.wire import MESSAGE_CLASSES

ITEM_COUNT = 700
REGIONS = "", "DE", "JP"
PRICES = "", "0.05", "7", "1.5", "10.00", "1299.99", "9999999.99", "10000000.00", "1.234", "123456789012.345"
NAMES = "", "Boots", "Shop > Hats", "Café", "İstanbul", "靴", "a~b"


def draw_item(rng, index):
    def draw_offer(prices=PRICES[1:]):
        offer = {"price": rng.choice(prices), "currency": rng.choice(("", "EUR", "EUR", "JPY"))}
        if offer["price"] and rng.random() < 0.3:
            start, end = rng.choice((None, 10**9)), rng.choice((None, 2**32 - 1))
            offer |= {"sale_price": "0.01", "sale_start": start, "sale_end": end}
        return offer | {"available": rng.random() < 0.85}

    rare_text = chr(rng.choice((0x23, 0x5E, 0x7C, rng.randrange(0x100, 0x2000)))) * (rng.random() < 0.1)
    return create_item(
        index,
        title=f"{rng.choice(NAMES)} {rare_text} {index}",
        category=rng.choice(NAMES),
        brand=rng.choice(NAMES) + rare_text,
        url=f"https://shop.example/{rng.randbytes(rng.choice((1, 1, 1, 30, 1000))).hex()}",
        offers=tuple(Offer(region, **draw_offer()) for region in REGIONS[1:] if rng.random() < 0.3),
        **draw_offer(PRICES),
    )


def draw_rare_rows(rng, feature_space):
    """Return a segment with rows that few imports write."""

    def create_rows(count, dtype, draw_row, draw_content=None):
        keys = np.uint32(rng.sample(range(ITEM_COUNT), count))
        rows = np.array([draw_row() for _ in keys], dtype)
        return create_table(keys, rows, draw_content and [draw_content() for _ in keys])

    def draw_related():
        references = rng.sample(range(1, ITEM_COUNT + 30), rng.randint(0, MAX_RELATED_COUNT))
        return rng.random() < 0.8, references + [0] * (MAX_RELATED_COUNT - len(references))

    def draw_schedules():
        return create_rows(
            99, OVERRIDE_DTYPE, lambda: (rng.random() < 0.7,), lambda: b"1 " * rng.randrange(99)
        )

    return {
        RELATED: create_rows(500, RELATED_DTYPE, draw_related),
        RELATED + SUPPLIED: create_rows(200, RELATED_DTYPE, draw_related),
        POPULARITY_OFFSETS: create_rows(99, OFFSET_DTYPE, lambda: (rng.randint(-128, 127),)),
        VECTORS + feature_space.hex(): create_rows(
            300,
            VECTOR_DTYPE,
            lambda: (rng.choices((0x33, 0x6C, 0xC9, 0x96, 0x37), (9, 9, 9, 9, 1), k=VECTOR_SIZE),),
        ),
        ITEMS: create_rows(
            50,
            DESCRIPTION_DTYPE,
            lambda: (rng.randrange(2**16), rng.randrange(255), rng.randrange(2**16), 0),
            lambda: PLAIN_PREFIX + "\t".join(rng.choices(NAMES, k=7)).encode(),
        ),
        SCHEDULES: draw_schedules(),
        SCHEDULES + "DE": draw_schedules(),
    }


def draw_encoders(rng):
    catalog = LocalCatalog([draw_item(rng, index) for index in range(ITEM_COUNT)], slot_count=2 * BLOCK_SIZE)
    for count in (60, 10, 2):
        indexes = rng.sample(range(ITEM_COUNT), count)
        catalog.apply_changes([draw_item(rng, index) for index in indexes[1:]], [f"item-{indexes[0]}"])
    segments = [*catalog.view.segments, assign_revision(draw_rare_rows(rng, catalog.feature_space), 9)]
    view = CatalogView(
        [decode_segment(encode_segment(each)) if rng.random() < 0.7 else each for each in segments]
    )
    return [
        FrameEncoder(view, 9, each, catalog.feature_space, Plan(*view.get_plan(each))) for each in REGIONS
    ]


def encode_group(**fields):
    content = MESSAGE_CLASSES["SlateGroup"](**fields).SerializeToString()
    return encode_bytes_field(ResponseField.GROUPS, content)


def encode_expected_groups(encoder, item_numbers, score, max_inline_count, held_count):
    item_numbers = np.uint32(item_numbers)
    slots = encoder.plan.find_slots(item_numbers)
    is_held = slots < held_count * BLOCK_SIZE
    groups = b""
    if is_held.any():
        groups = encode_group(score=score, slots=encode_short_slot_list(sorted(slots[is_held].tolist())))
    is_available = encoder.view.get_availabilities(encoder.region, item_numbers) == Availability.AVAILABLE
    inline = item_numbers[is_available & ~is_held][:max_inline_count]
    while len(inline):
        reader = replace(encoder, plan=Plan(inline, np.zeros(len(inline), np.uint64)), omits_buckets=True)
        table = replace(reader.read_whole_items(np.arange(len(inline))), related_slots=None)
        content = encode_group(score=score, items=b"".join(encode_items(table)))
        content += b"".join(map(encode_price_schedule, inline.tolist(), table.price_schedules or ()))
        if len(content) <= MAX_INLINE_GROUP_BYTES:
            return groups + content
        inline = inline[: len(inline) * MAX_INLINE_GROUP_BYTES // len(content)]
    return groups


@pytest.mark.parametrize("seed", list_seeds(2))
def test_groups_equal_those_of_the_table_encoder(seed):
    rng, buffer = Random(seed), np.zeros(1 << 20, np.uint8)
    for encoder in draw_encoders(rng):
        source = ItemSource(encoder, ITEM_COUNT)
        lists = [[number] for number in range(ITEM_COUNT)]
        lists += [rng.sample(range(ITEM_COUNT), count) for count in (0, 2, 5, 30, MAX_ITEM_COUNT) * 4]
        for numbers in lists:
            score, held_count = rng.choice((0, 24, 255)), rng.choice((0, 0, 1, 255))
            expected = encode_expected_groups(encoder, numbers, score, len(numbers), held_count)
            source.fields.item_numbers[: len(numbers)], writer = numbers, Record(WRITER, buffer=buffer)
            write_groups(writer, source, len(numbers), score, len(numbers), held_count)
            assert buffer[: writer.fields.end].tobytes() == expected


@pytest.mark.parametrize("seed", list_seeds(1))
def test_related_groups_equal_those_of_the_table_encoder(seed):
    rng, buffer = Random(seed), np.zeros(1 << 15, np.uint8)
    for encoder in draw_encoders(rng):
        owner = Record(define_record(items=SPAN), items=ItemSource(encoder, ITEM_COUNT))
        for number in rng.sample(range(ITEM_COUNT + 9), 200):
            writer, held_count = Record(WRITER, buffer=buffer), rng.choice((0, 1, 255))
            write_related_groups(writer.fields, owner.fields["items"], number, held_count)
            related = encoder.view.get_related_items(np.uint32([number]))[0]
            expected = encode_expected_groups(
                encoder, related[related < ITEM_COUNT], RELATED_SCORE, MAX_INLINE_RELATED_COUNT, held_count
            )
            assert buffer[: writer.fields.end].tobytes() == expected
