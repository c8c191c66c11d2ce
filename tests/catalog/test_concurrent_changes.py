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
from splitrank.catalog.change_times import ChangeObserver, read_observations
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


@pytest.fixture
def set_journal_time(monkeypatch):
    return lambda unix_time: monkeypatch.setattr("splitrank.catalog.journal.get_unix_time", lambda: unix_time)


@pytest.mark.parametrize("startup_seconds", [1, 50])
async def test_changes_while_the_process_starts_take_precedence(tmp_path, set_journal_time, startup_seconds):
    start_time = time.time() + 1000
    async with open_catalog(tmp_path, create_items(30)) as catalog:
        for index, offset in enumerate([*range(-200, 0, 20), 0.5, startup_seconds]):
            set_journal_time(start_time + offset)
            await catalog.writer.apply_changes([], [f"item-{index}"])
        assert (await read_head(catalog.store)).journal_length <= 7
        async with catalog.writer.start_import(start_time):
            await catalog.writer.import_items(create_items(30))
        assert {*ITEM_IDS[:30]} - (await catalog.writer.find_items(ITEM_IDS)).keys() == {"item-10", "item-11"}


@pytest.mark.parametrize("skew_seconds", [-30, 30])
@pytest.mark.parametrize(
    "is_observed",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="only the writer's clock dates a change that no observation bounds",
            ),
        ),
    ],
)
async def test_precedence_does_not_depend_on_the_clock_of_the_writer(
    tmp_path, monkeypatch, skew_seconds, is_observed
):
    monkeypatch.setattr("splitrank.catalog.journal._MAX_CLOCK_SKEW_SECONDS", 60)
    directory = tmp_path / ("writer" if is_observed else "other-machine")

    async def wait_for_observation():
        unix_time = time.time()
        await wait_until(
            lambda: any(each.last_time > unix_time + 0.1 for each in read_observations(directory))
        )

    async def remove_item(item_id):
        with monkeypatch.context() as patch:
            patch.setattr("splitrank.catalog.journal.get_unix_time", lambda: time.time() + skew_seconds)
            await CatalogWriter(catalog.store, tmp_path).apply_changes([], [item_id])

    async with open_catalog(tmp_path, create_items(3)) as catalog:
        observer = asyncio.create_task(ChangeObserver(catalog.store, directory).run())
        await remove_item("item-0")
        await wait_for_observation()
        start_time = time.time()
        await wait_for_observation()
        observer.cancel()
        await asyncio.wait([observer])
        await remove_item("item-1")
        async with catalog.writer.start_import(start_time):
            await catalog.writer.import_items(create_items(3))
        assert (await catalog.writer.find_items(ITEM_IDS)).keys() == {"item-0", "item-2"}


@pytest.mark.parametrize("cause", ["import", "changes"])
async def test_import_fails_if_it_registers_too_late(tmp_path, set_journal_time, cause):
    async with open_catalog(tmp_path, create_items(4)) as catalog:
        start_time = time.time()
        for index in range(3):
            set_journal_time(start_time + 1 + 100 * index)
            if cause == "changes":
                await catalog.writer.apply_changes([], [f"item-{index}"])
        if cause == "import":
            await catalog.writer.import_items(create_items(3))
        with pytest.raises(CatalogBusyError, match="repeat it"):
            async with catalog.writer.start_import(start_time):
                pass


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
