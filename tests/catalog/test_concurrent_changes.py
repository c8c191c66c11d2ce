"""A long write and the changes that commit during it have the result of one serial order."""

import asyncio
import threading
import time
from contextlib import asynccontextmanager
from functools import partial
from random import Random

import pytest

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog, pause_build
from fixtures.seeds import list_seeds
from fixtures.waiting import wait_until
from splitrank.catalog.head import read_head
from splitrank.catalog.item import CatalogBusyError, Offer
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.writer import CatalogWriter

ITEM_IDS = [f"item-{index}" for index in range(300)]
PATCH_VALUES = [
    {"price": "10.00"},
    {"price": "20.00"},
    {"available": False},
    {"available": True},
    {"regions": ("DE",)},
    {"offers": {"DE": {"price": "7.00"}}},
    {"offers": None},
]


def draw_changes(random, indexes):
    """Return arguments of `apply_changes`, of which many write the stored value or name an absent item."""
    changes = []
    for index in random.choices(indexes, k=40):
        patch = ItemPatch(f"item-{index}", random.choice(PATCH_VALUES))
        kinds = ([patch], []), ([], [patch.item_id]), ([create_item(index, title="Changed")], [])
        changes += random.choices(kinds, [4, 1, 1])
    return changes


@asynccontextmanager
async def compare_catalogs(directory, items):
    """Yield two catalogs, which must afterwards store the same items and serve them to earlier devices."""

    async def describe_catalog(catalog, client):
        await catalog.sync_client(client)
        served = {item_id: (item.display, item.offer) for item_id, item in client.get_items().items()}
        return (
            served,
            await catalog.writer.find_items(ITEM_IDS),
            (await catalog.writer.get_summary()).item_count,
        )

    (directory / "serial").mkdir()
    async with (
        open_catalog(directory, items) as concurrent,
        open_catalog(directory / "serial", items) as serial,
    ):
        pairs = [
            [(each, IndexClient(region=region)) for each in (concurrent, serial)] for region in ("", "DE")
        ]
        for catalog, client in pairs[0] + pairs[1]:
            await catalog.sync_client(client)
        yield concurrent, serial
        for actual, expected in pairs:
            assert await describe_catalog(*actual) == await describe_catalog(*expected)


@pytest.mark.parametrize("seed", list_seeds(6))
async def test_changes_during_an_import_apply_as_if_they_followed_it(tmp_path, seed):
    changes = draw_changes(Random(seed), range(16))
    offers = (Offer("DE", "9.00", available=True),)
    stored = [create_item(index, price="10.00") for index in range(12)]
    imported = [*stored[2:5], *(create_item(index, price="20.00", offers=offers) for index in range(5, 15))]
    async with compare_catalogs(tmp_path, stored) as (concurrent, serial):
        importer = CatalogWriter(concurrent.store, tmp_path)
        await serial.writer.import_items(imported)
        async with pause_build(partial(importer.import_items, imported)):
            for change in changes:
                await concurrent.writer.apply_changes(*change)
                await serial.writer.apply_changes(*change)


async def test_changes_while_the_file_is_read_take_precedence_too(tmp_path):
    async with open_catalog(tmp_path, create_items(3)) as catalog:
        async with catalog.writer.start_import():
            await catalog.writer.apply_changes([ItemPatch("item-1", {"price": "1.00"})], ["item-0"])
            await catalog.writer.compact()
            await catalog.writer.import_items(create_items(2))
        served = await catalog.get_served_items()
        assert not (await read_head(catalog.store)).imports
    assert {item_id: item.offer.price for item_id, item in served.items()} == {"item-1": "1.00"}


@pytest.mark.parametrize("skew_seconds", [-3600, -30, 30, 3600])
async def test_precedence_does_not_depend_on_the_clock_of_the_writer(tmp_path, monkeypatch, skew_seconds):
    async def remove_item(item_id):
        with monkeypatch.context() as patch:
            patch.setattr("splitrank.catalog.journal.get_unix_time", lambda: time.time() + skew_seconds)
            await CatalogWriter(catalog.store, tmp_path).apply_changes([], [item_id])

    async with open_catalog(tmp_path, create_items(3)) as catalog:
        await remove_item("item-0")
        assert not (await read_head(catalog.store)).journal
        async with catalog.writer.start_import():
            await remove_item("item-1")
            await catalog.writer.import_items(create_items(3))
        assert (await catalog.writer.find_items(ITEM_IDS)).keys() == {"item-0", "item-2"}


@pytest.mark.parametrize("change_count", [1, 150], ids=["small", "large"])
async def test_result_says_whether_the_change_of_an_absent_item_will_apply(tmp_path, change_count):
    absent_ids = ITEM_IDS[3 : 3 + change_count]

    def change_prices(price):
        return catalog.writer.apply_changes(
            [ItemPatch(each, {"price": price}) for each in absent_ids], ["new"]
        )

    async with open_catalog(tmp_path, create_items(3)) as catalog:
        result = await change_prices("1.00")
        assert (result.unknown_item_ids, result.pending_item_ids) == (["new", *absent_ids], [])
        async with catalog.writer.start_import():
            result = await change_prices("2.00")
            assert (result.unknown_item_ids, result.pending_item_ids) == ([], ["new", *absent_ids])
            await catalog.writer.import_items([*create_items(4), create_item(4, item_id="new")])
        items = await catalog.writer.find_items([*absent_ids, "new"])
        assert {item_id: item.price for item_id, item in items.items()} == {"item-3": "2.00"}


async def test_import_fails_if_its_journal_was_discarded(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.journal.MAX_JOURNAL_BYTES", 1)
    async with open_catalog(tmp_path, create_items(3)) as catalog, catalog.writer.start_import():
        for item_id in ("item-0", "item-1"):
            await catalog.writer.apply_changes([], [item_id])
        assert not (await read_head(catalog.store)).journal
        with pytest.raises(CatalogBusyError, match="repeat it"):
            await catalog.writer.import_items(create_items(3))
        assert (await catalog.get_served_items()).keys() == {"item-2"}


@pytest.mark.parametrize("seed", list_seeds(4))
async def test_single_changes_commit_while_a_large_one_is_prepared(tmp_path, monkeypatch, seed):
    has_started, may_continue = threading.Event(), threading.Event()

    class PausingValues(dict):
        def __iter__(self):  # Makes `dict(values)` call `keys`.
            return iter(self.keys())

        def keys(self):
            has_started.set()
            assert may_continue.wait(60), "the single changes waited for the large one"
            return super().keys()

    if seed % 2:  # The source delta is then uploaded before the commit.
        monkeypatch.setattr("splitrank.catalog.prepared.SMALL_DELTA_BYTES", 0)
    values = {"sale_price": "5.00"}, {"title": "Sale", "offers": {"DE": {"available": False}}}
    sale = (
        [ItemPatch(ITEM_IDS[index], PausingValues(values[index % 2])) for index in range(2, 300)],
        ITEM_IDS[:2],
    )
    async with compare_catalogs(tmp_path, create_items(296)) as (concurrent, serial):
        task = asyncio.create_task(concurrent.writer.apply_changes(*sale))
        await wait_until(has_started.is_set)
        for change in draw_changes(Random(seed), [*range(8), *range(296, 300)]):
            await concurrent.writer.apply_changes(*change)
            await serial.writer.apply_changes(*change)
        may_continue.set()
        await task
        await serial.writer.apply_changes(*sale)
