"""Appended orders and views add to the stored ones, once."""

import asyncio
from collections import Counter
from itertools import permutations
from random import Random

import numpy as np
import pytest

from fixtures.catalog import create_item, open_catalog
from fixtures.seeds import list_seeds
from splitrank.catalog.head import read_head
from splitrank.catalog.view import HELD_OUT, PAIR_DTYPE, PAIRS, SINGLE_KEY
from splitrank.catalog.writer import CatalogWriter
from splitrank.tables.events import EventOptions, read_views
from splitrank.tables.orders import OrderOptions, read_purchases

ITEMS = [create_item(index, title="", sales_rank=None) for index in range(12)]


def draw_orders(random, day, count=8):
    """Each order has two items."""
    orders = ((f"order {day}-{index}", random.sample(range(12), 2)) for index in range(count))
    return [(name, f"item-{index}") for name, indexes in orders for index in indexes]


async def read_counts(writer, source="orders"):
    """Return the number of sequences of each item and of each pair, for a catalog numbered like ITEMS."""
    _, view = await writer.load_view()
    rows = view.get_chain(PAIRS + source).get_rows(np.arange(12), PAIR_DTYPE)
    counts = Counter({f"item-{index}": count for index, count in enumerate(rows["sequence_count"].tolist())})
    for index, column in zip(*np.nonzero(rows["references"]), strict=True):
        counts[f"item-{index}", f"item-{rows['references'][index, column] - 1}"] = (
            rows["weights"][index, column] / 8
        )
    return +counts


def count_orders(rows):
    pairs = (
        pair
        for index in range(0, len(rows), 2)
        for pair in permutations(each for _, each in rows[index:][:2])
    )
    return Counter(item_id for _, item_id in rows) + Counter(pairs)


@pytest.mark.virtual_time
@pytest.mark.parametrize("seed", list_seeds(5))
async def test_each_file_counts_once_in_any_order(tmp_path, seed):
    random = Random(seed)
    days = [draw_orders(random, day) for day in range(4)]
    async with open_catalog(tmp_path, ITEMS) as catalog:
        writers = [catalog.writer, CatalogWriter(catalog.store, tmp_path / "other")]
        await catalog.writer.import_sequences("orders", days[0])
        for rows in random.sample(2 * days, 8):
            appends = (
                each.import_sequences("orders", random.sample(rows, len(rows)), is_append=True)
                for each in writers
            )
            assert any(each.is_repeated for each in await asyncio.gather(*appends))
            if random.random() < 0.3:
                await catalog.writer.compact()
        assert await read_counts(catalog.writer) == count_orders([row for rows in days for row in rows])
        head = await read_head(catalog.store)
        await catalog.writer.import_sequences("orders", days[1], is_append=True)
        assert await read_head(catalog.store) == head

        await catalog.writer.import_sequences("orders", days[0])
        await catalog.writer.import_sequences("orders", days[1], is_append=True)
        assert await read_counts(catalog.writer) == count_orders(days[0] + days[1])


async def test_equal_orders_of_other_buyers_count(tmp_path):
    async with open_catalog(tmp_path, ITEMS) as catalog:
        for buyer in "ab":
            await catalog.writer.import_sequences("orders", [(buyer, "item-1")], is_append=True)
        assert await read_counts(catalog.writer) == {"item-1": 2}


async def test_append_keeps_the_held_out_sequences_once_there_are_some(tmp_path):
    random, held_out = Random(1), []
    async with open_catalog(tmp_path, ITEMS) as catalog:
        for day, count in enumerate((10, 600, 600)):
            await catalog.writer.import_sequences("views", draw_orders(random, day, count), is_append=True)
            chain = (await catalog.writer.load_view())[1].get_chain(HELD_OUT + "views")
            held_out += chain.get_contents(SINGLE_KEY)
        counts = await read_counts(catalog.writer, "views")
    assert not held_out[0] and held_out[1] == held_out[2] != b""
    assert sum(counts[item.item_id] for item in ITEMS) == 2 * (1210 - 120)


async def test_item_that_returns_has_the_orders_from_before_an_append(tmp_path):
    async with open_catalog(tmp_path, ITEMS) as catalog:
        await catalog.writer.import_sequences("orders", [("a", "item-1"), ("a", "item-2")])
        await catalog.writer.apply_changes([], ["item-1"])
        await catalog.writer.import_sequences("orders", [("b", "item-3")], is_append=True)
        await catalog.writer.apply_changes([ITEMS[1]], [])
        await catalog.writer.import_sequences("orders", [("c", "item-1")], is_append=True)
        _, view = await catalog.writer.load_view()
    (row,) = view.get_chain(PAIRS + "orders").get_rows(np.array([12]), PAIR_DTYPE)
    assert (row["sequence_count"], row["references"][0]) == (2, 3)


@pytest.mark.parametrize(
    ("source", "header", "first", "repetition", "other"),
    [
        ("views", "session_id,timestamp", "1,2026-12-01", "2,2026-12-01T00:00Z", "1,2026-12-02"),
        ("views", "session_id,timestamp", "s1,2026-12-01", "s1,2026-12-01", "s2,2026-12-01"),
        ("views", "session_id,note", "1,x", "1,y", "2,x"),
        ("orders", "user_id,order_id,note", "ann,1,x", "ann,1,y", "ann,2,x"),
        ("orders", "user_id,order_date", "ann,2026-12-01", "ann,2026-12-01", "ann,2026-12-02"),
    ],
)
async def test_file_of_other_sessions_or_orders_counts(tmp_path, source, header, first, repetition, other):
    def read_rows(cells):
        (path := tmp_path / "rows.csv").write_text(f"item_id,{header}\nitem-0,{cells}\nitem-1,{cells}\n")
        return read_views(path, EventOptions()) if source == "views" else read_purchases(path, OrderOptions())

    async with open_catalog(tmp_path, ITEMS) as catalog:
        for cells in (first, repetition, other, first):
            await catalog.writer.import_sequences(source, read_rows(cells), is_append=True)
        assert (await read_counts(catalog.writer, source))["item-0"] == 2


async def test_file_that_was_counted_without_its_orders_is_still_a_repetition(tmp_path):
    (path := tmp_path / "rows.csv").write_text("user_id,order_id,item_id\nann,1,item-0\nann,1,item-1\n")
    rows = read_purchases(path, OrderOptions())
    async with open_catalog(tmp_path, ITEMS) as catalog:
        await catalog.writer.import_sequences("orders", list(rows))  # It stores the digest of release 0.5.0.
        assert (await catalog.writer.import_sequences("orders", rows, is_append=True)).is_repeated
