import asyncio
import tempfile
import threading
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fixtures.catalog import create_item, create_items, open_catalog, pause_build
from splitrank.catalog.grouping import get_display_fields
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.writer import CatalogWriter
from splitrank.protocol.messages import NO_CATALOG_CHANGES


def list_evicted(changes):
    return np.frombuffer(changes.evicted_item_numbers, "<u4").tolist()


async def test_changes_list_evictions_and_latest_prices_since_a_revision(tmp_path):
    async with open_catalog(tmp_path, create_items(50)) as catalog:
        upserts = [
            create_item(1, price="1.00"),
            create_item(2, title="Renamed"),
            create_item(3, sales_rank=99),
        ]
        await catalog.writer.apply_changes(
            [*upserts, create_item(5, price="5.00"), create_item(60)], ["item-4"]
        )
        result = await catalog.writer.apply_changes([create_item(1, price="2.00")], ["item-5", "unknown"])
        _, index = await catalog.wait_for_index()
    assert result.revision == index.revision == 3
    assert [list_evicted(index.get_changes(since)) for since in (1, 2)] == [[2, 4, 5], [5]]
    assert [(change.item_number, change.price) for change in index.get_changes(1).price_changes] == [
        (1, "2.00")
    ]
    assert index.get_changes(3) == NO_CATALOG_CHANGES
    assert index.get_changes(0).replace_pool


async def test_older_price_changes_become_evictions_before_pools_are_replaced(tmp_path):
    async with open_catalog(tmp_path, create_items(1200)) as catalog:
        for start in range(0, 1200, 100):
            await catalog.writer.apply_changes([create_item(start + i, price="1.00") for i in range(100)], [])
        _, index = await catalog.wait_for_index()
    changes = index.get_changes(6)
    assert list_evicted(changes) == list(range(500, 1100))
    assert sorted(change.item_number for change in changes.price_changes) == list(range(1100, 1200))
    assert index.get_changes(1).replace_pool


async def test_removing_most_best_sellers_replaces_pools_and_keeps_slates_full(tmp_path):
    async with open_catalog(tmp_path, create_items(4000)) as catalog:
        await catalog.writer.apply_changes([], [f"item-{index}" for index in range(3000)])
        _, index = await catalog.wait_for_index()
        assert index.get_changes(1).replace_pool and not index.get_changes(2).replace_pool
        for slate in await catalog.get_slates(20, orders=["item-1"]):
            assert len(slate) >= 300 and min(item.item_number for item in slate.values()) >= 3000


async def test_repeated_import_applies_differences_and_keeps_the_feature_space(tmp_path):
    async with open_catalog(tmp_path, create_items(100)) as catalog:
        before = await catalog.writer.get_summary()
        assert (await catalog.writer.import_items(create_items(100)[::-1])).unchanged_count == 100
        await catalog.writer.import_items(create_items(102)[1:])
        after = await catalog.writer.get_summary()
        served = await catalog.get_served_items(1)
    assert (after.feature_spaces, after.revision, after.item_count) == (before.feature_spaces, 2, 101)
    assert sorted(item.item_number for item in served.values()) == list(range(1, 102))


async def test_item_number_is_never_reused(tmp_path):
    async with open_catalog(tmp_path, create_items(3)) as catalog:
        await catalog.writer.apply_changes([], ["item-0", "item-1", "item-2"])
        assert await catalog.get_slates() == [{}]
        await catalog.writer.compact()
        await catalog.writer.reencode()
        await catalog.writer.apply_changes([create_item(2)], [])
        assert (await catalog.get_served_items(1))["item-2"].item_number == 3


async def test_reencoding_changes_tag_and_vectors_and_both_spaces_follow_changes(tmp_path):
    async with open_catalog(tmp_path, create_items(100)) as catalog:
        old_space, _ = await catalog.wait_for_index()
        new_space = await catalog.writer.reencode()
        await catalog.writer.apply_changes([create_item(100)], ["item-0"])
        old, new = [await catalog.get_served_items(1, feature_space=tag) for tag in (old_space, new_space)]
    assert old_space != new_space
    assert old.keys() == new.keys() == {f"item-{index}" for index in range(1, 101)}
    assert all(
        old[key].item_number == new[key].item_number and old[key].vector != new[key].vector for key in old
    )


async def test_changes_during_reencoding_reach_the_new_space(tmp_path):
    async with open_catalog(tmp_path, create_items(100)) as catalog:
        await catalog.writer.apply_changes([create_item(1, price="1.00")], [])
        async with pause_build(CatalogWriter(catalog.store, tmp_path / "other").reencode):
            await catalog.writer.apply_changes([create_item(100)], ["item-0", "item-2"])
            await catalog.writer.apply_changes([create_item(2), create_item(3, price="3.00")], [])
        assert len((await catalog.writer.get_summary()).feature_spaces) == 2
        served = await catalog.get_served_items(1)
    assert len(served) == 100 and "item-0" not in served
    assert [served[f"item-{index}"].item_number for index in (100, 2)] == [100, 101]
    assert [served[f"item-{index}"].display.price for index in (1, 3)] == ["1.00", "3.00"]


async def test_large_import_overrides_earlier_changes_and_keeps_later_ones(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.writer.MAX_DELTA_IMPORT_COUNT", 10)
    async with open_catalog(tmp_path, create_items(100)) as catalog:
        await catalog.writer.apply_changes([create_item(50, price="1.00")], [])
        importer = CatalogWriter(catalog.store, tmp_path / "other")
        async with pause_build(partial(importer.import_items, create_items(130)[20:])):
            result = await catalog.writer.apply_changes(
                [create_item(200), create_item(120, price="2.00")], ["item-21"]
            )
            assert "item-0" in await catalog.get_served_items(1)
        for _ in ("after the import", "in a space built from the stored items"):
            served = await catalog.get_served_items(1)
            assert served.keys() == {f"item-{index}" for index in [20, *range(22, 130), 200]}
            assert [served[f"item-{index}"].display.price for index in (50, 120)] == ["60.00", "2.00"]
            assert served["item-200"].item_number > served["item-129"].item_number == 129
            await catalog.writer.reencode()
        assert (await catalog.writer.get_summary()).item_count == len(served)
        assert (await catalog.wait_for_index())[1].get_changes(result.revision).replace_pool


@pytest.mark.parametrize("max_delta_count", [0, 1000])
async def test_patch_during_an_import_keeps_the_fields_of_both(tmp_path, monkeypatch, max_delta_count):
    monkeypatch.setattr("splitrank.catalog.writer.MAX_DELTA_IMPORT_COUNT", max_delta_count)
    async with open_catalog(tmp_path, create_items(4)) as catalog:
        loop = asyncio.get_running_loop()

        class InterruptingItems(list):
            """Commits a change when the import, which has read its base, converts the items."""

            is_armed = False

            def __iter__(self):
                if self.is_armed and threading.current_thread() is not threading.main_thread():
                    change = catalog.writer.apply_changes(
                        [ItemPatch("item-0", {"price": "1.00"})], ["item-1"]
                    )
                    asyncio.run_coroutine_threadsafe(change, loop).result()
                yield from super().__iter__()

        items = InterruptingItems(create_item(index, title="Imported") for index in range(4))
        await CatalogWriter(catalog.store, tmp_path).import_items(
            items, check_replacement=lambda _: setattr(items, "is_armed", True)
        )
        served = await catalog.get_served_items(1)
    assert served.keys() == {"item-0", "item-2", "item-3"}
    assert (served["item-0"].display.title, served["item-0"].display.price) == ("Imported", "1.00")


async def test_concurrent_writers_lose_no_change(tmp_path):
    async with open_catalog(tmp_path, create_items(100)) as catalog:
        writers = [CatalogWriter(catalog.store, tmp_path / "shared") for _ in range(6)]
        changes = [
            writer.apply_changes([create_item(100 + i)], [f"item-{i}"]) for i, writer in enumerate(writers)
        ]
        _, *results = await asyncio.gather(catalog.writer.compact(), *changes)
        served = await catalog.get_served_items(1)
    assert sorted(result.revision for result in results) == list(range(2, 8))
    assert served.keys() == {f"item-{index}" for index in range(6, 106)}


async def test_concurrent_first_imports_leave_one_of_the_catalogs(tmp_path):
    catalogs = create_items(30), create_items(80)[40:]
    async with open_catalog(tmp_path) as catalog:
        await asyncio.gather(
            *(CatalogWriter(catalog.store, tmp_path).import_items(items) for items in catalogs)
        )
        served = await catalog.get_served_items(1)
    assert served.keys() in [{item.item_id for item in items} for items in catalogs]


@pytest.mark.parametrize(
    ("items", "message"),
    [
        ([], "at least 1 item"),
        ([create_item(1), create_item(1)], "'item-1' occurs 2 times"),
        ([create_item(1, title="two\nlines")], "'item-1'.*line feed"),
        ([create_item(1, image="é" * 2000)], "'item-1'.*at most 3000 bytes"),
        ([create_item(1, vector=bytes(12))], "'item-1'.*2 coordinates"),
        ([create_item(index, regions=(f"R{index}",)) for index in range(257)], "at most 256 regions"),
    ],
)
async def test_bad_import_names_the_cause_and_changes_nothing(tmp_path, items, message):
    async with open_catalog(tmp_path, [CatalogItem("kept", vector=bytes(8))]) as catalog:
        before = await catalog.writer.get_summary()
        with pytest.raises(CatalogError, match=message):
            await catalog.writer.import_items(items)
        assert await catalog.writer.get_summary() == before


async def test_change_needs_a_catalog_and_one_meaning_for_each_item(tmp_path):
    async with open_catalog(tmp_path) as catalog:
        with pytest.raises(CatalogError, match="splitrank catalog import"):
            await catalog.writer.apply_changes([create_item(1)], [])
        with pytest.raises(CatalogError, match="both changed and removed"):
            await catalog.writer.apply_changes([create_item(1)], ["item-1"])


async def test_new_epoch_raises_the_revision_and_replaces_pools(tmp_path):
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        await catalog.writer.start_epoch(1)
        _, index = await catalog.wait_for_index()
    lost_revision = 1000
    assert index.revision > lost_revision
    assert index.get_changes(lost_revision).replace_pool and index.get_changes(1).replace_pool


ITEM_INDEXES = st.integers(0, 30) | st.integers(330, 380)
UPSERTS = st.builds(
    create_item,
    ITEM_INDEXES,
    price=st.sampled_from(["", "1.00", "2.00"]),
    title=st.sampled_from(["Classic Heritage", "sport-Active É"]),
    category=st.sampled_from(["Shop > Category 1", "Other"]),
    regions=st.sampled_from([(), ("US",), ("DE",)]),
)
CHANGES = st.tuples(st.lists(UPSERTS, max_size=12), st.sets(ITEM_INDEXES, max_size=25))


async def check_operations(directory, operations):
    """Compare slates, and a pool that is kept current by `get_changes` alone, with a dictionary."""
    expected = {item.item_id: item for item in create_items(340)}
    async with open_catalog(directory, list(expected.values())) as catalog:
        pool = {item.item_number: item.display for item in (await catalog.get_served_items(2)).values()}
        pool_revision = 1
        for operation in operations:
            if isinstance(operation, str):
                await getattr(catalog.writer, operation)()
            else:
                upserts = {item.item_id: item for item in operation[0]}
                removed = {f"item-{index}" for index in operation[1]} - upserts.keys()
                await catalog.writer.apply_changes(list(upserts.values()), removed)
                expected = {key: item for key, item in (expected | upserts).items() if key not in removed}
            visible = {
                key: get_display_fields(item) for key, item in expected.items() if item.regions != ("DE",)
            }
            summary = await catalog.writer.get_summary()
            assert summary.item_count == len(expected)
            for tag in summary.feature_spaces:
                for slate in await catalog.get_slates(4, tag, region="US", orders=["item-1", "item-350"]):
                    assert len(slate) >= min(300, len(visible))
                    assert all(visible[key] == item.display for key, item in slate.items())
            changes = (await catalog.wait_for_index())[1].get_changes(pool_revision)
            pool_revision = summary.revision
            pool = {
                number: display for number, display in pool.items() if number not in list_evicted(changes)
            }
            for change in changes.price_changes:
                if change.item_number in pool:
                    pool[change.item_number] = pool[change.item_number]._replace(price=change.price)
            assert not changes.replace_pool
            assert all(visible[display.item_id] == display for display in pool.values())
            pool |= {item.item_number: item.display for item in slate.values()}


@settings(max_examples=15)
@given(
    st.lists(
        st.one_of(CHANGES, CHANGES, CHANGES, st.sampled_from(["compact", "reencode"])), min_size=3, max_size=8
    )
)
def test_any_sequence_of_operations_serves_exactly_the_listed_items(operations):
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(check_operations(Path(directory), operations))
