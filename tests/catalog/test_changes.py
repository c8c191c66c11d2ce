import asyncio
import os
import tempfile
import threading
from contextlib import nullcontext
from functools import partial
from itertools import product
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog, pause_build, start_epoch
from fixtures.seeds import get_seed_count
from splitrank.catalog.indexing import get_display_fields
from splitrank.catalog.item import CatalogBusyError, CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.writer import CatalogWriter
from splitrank.model.weights import create_initial_weights


@pytest.mark.slow
async def test_sale_of_the_whole_catalog_is_applied_in_place(tmp_path):
    async with open_catalog(tmp_path, create_items(4000)) as catalog:
        await catalog.sync_client(client := IndexClient())
        await catalog.writer.apply_changes(
            [ItemPatch(f"item-{i}", {"price": "1.00"}) for i in range(4000)], []
        )
        assert (await catalog.sync_client(client)).response.kept_block_count == 16
    assert client.response_size < 5700  # An offer takes about 9 bits, and a resent item over 80.
    assert [item.offer.price for item in client.get_items().values()] == ["1.00"] * 4000


async def test_concurrent_requests_share_commits_and_fail_alone(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.change_queue.MAX_QUEUED_REQUEST_COUNT", 200)
    values = [{"price": str(index)} for index in range(201)]
    values[5], values[150] = {"sale_start": 9, "sale_end": 1}, {"vector": bytes(12)}
    async with open_catalog(tmp_path, [create_item(index, vector=bytes(8)) for index in range(2)]) as catalog:
        requests = [catalog.writer.apply_changes([ItemPatch("item-0", each)], []) for each in values]
        results = await asyncio.gather(
            *requests, catalog.writer.apply_changes([], ["item-1"]), return_exceptions=True
        )
        served = await catalog.get_served_items()
    errors = {index: type(result) for index, result in enumerate(results) if isinstance(result, Exception)}
    assert errors == {5: CatalogError, 150: CatalogError, 200: CatalogBusyError}
    assert results[-1].revision < 12
    assert {item_id: item.offer.price for item_id, item in served.items()} == {"item-0": "199"}


async def test_repeated_import_applies_differences_and_keeps_the_feature_space(tmp_path):
    async with open_catalog(tmp_path, create_items(100)) as catalog:
        before = await catalog.writer.get_summary()
        assert (await catalog.writer.import_items(create_items(100)[::-1])).unchanged_count == 100
        await catalog.writer.import_items(create_items(102)[1:])
        after = await catalog.writer.get_summary()
        served = await catalog.get_served_items()
    assert (after.feature_spaces, after.revision, after.item_count) == (before.feature_spaces, 3, 101)
    assert sorted(item.item_number for item in served.values()) == list(range(1, 102))


async def test_item_number_is_never_reused(tmp_path):
    async with open_catalog(tmp_path, create_items(3)) as catalog:
        await catalog.writer.apply_changes([], ["item-0", "item-1", "item-2"])
        assert not await catalog.get_served_items()
        await catalog.writer.compact()
        await catalog.writer.apply_model(await catalog.writer.reencode(), create_initial_weights())
        await catalog.writer.plan_libraries(1)
        await catalog.writer.improve_dictionary()
        assert not await catalog.get_served_items(orders=["item-1"])
        await catalog.writer.apply_changes([create_item(2)], [])
        assert (await catalog.get_served_items())["item-2"].item_number == 3


async def test_reencoding_changes_tag_and_vectors_and_both_spaces_follow_changes(tmp_path):
    async with open_catalog(tmp_path, create_items(100)) as catalog:
        old_space = (await catalog.wait_for_index()).feature_space
        new_space = await catalog.writer.reencode()
        await catalog.writer.apply_changes([create_item(100)], ["item-0"])
        old, new = [await catalog.get_served_items(feature_space=tag) for tag in (old_space, new_space)]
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
        served = await catalog.get_served_items()
    assert len(served) == 100 and "item-0" not in served
    assert [served[f"item-{index}"].item_number for index in (100, 2)] == [100, 101]
    assert [served[f"item-{index}"].offer.price for index in (1, 3)] == ["1.00", "3.00"]


async def test_import_overrides_earlier_changes_and_keeps_later_ones(tmp_path):
    async with open_catalog(tmp_path, create_items(100)) as catalog:
        await catalog.writer.apply_changes([create_item(50, price="1.00")], [])
        importer = CatalogWriter(catalog.store, tmp_path / "other")
        async with pause_build(partial(importer.import_items, create_items(130)[20:])):
            await catalog.writer.apply_changes(
                [create_item(200), create_item(120, price="2.00")], ["item-21"]
            )
            assert "item-0" in await catalog.get_served_items()
        for _ in ("after the import", "in a space built from the stored items"):
            served = await catalog.get_served_items()
            assert served.keys() == {f"item-{index}" for index in [20, *range(22, 130), 200]}
            assert [served[f"item-{index}"].offer.price for index in (50, 120)] == ["60.00", "2.00"]
            assert served["item-200"].item_number > served["item-129"].item_number == 129
            await catalog.writer.reencode()
        assert (await catalog.writer.get_summary()).item_count == len(served)


@pytest.mark.virtual_time
@pytest.mark.parametrize("has_catalog", [True, False])
@pytest.mark.parametrize("newer_count", [3, 4], ids=["unchanged", "changed"])
async def test_import_fails_once_a_later_one_has_finished(tmp_path, has_catalog, newer_count):
    async with open_catalog(tmp_path, create_items(4) if has_catalog else None) as catalog:
        has_started, may_continue = asyncio.Event(), asyncio.Event()

        async def import_older_file():
            importer = CatalogWriter(catalog.store, tmp_path)
            async with importer.start_import():
                has_started.set()
                await may_continue.wait()
                await importer.import_items(create_items(4))

        older_import = asyncio.create_task(import_older_file())
        await has_started.wait()
        if has_catalog:
            await catalog.writer.apply_changes([], ["item-0"])
        await catalog.writer.import_items(create_items(newer_count + 1)[1:])
        may_continue.set()
        with pytest.raises(CatalogError, match="repeat"):
            await older_import
        assert "item-0" not in await catalog.get_served_items()


async def test_patch_during_an_import_keeps_the_fields_of_both(tmp_path):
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
        served = await catalog.get_served_items()
    assert served.keys() == {"item-0", "item-2", "item-3"}
    assert (served["item-0"].display.title, served["item-0"].offer.price) == ("Imported", "1.00")


async def test_concurrent_writers_lose_no_change(tmp_path):
    async with open_catalog(tmp_path, create_items(100)) as catalog:
        writers = [CatalogWriter(catalog.store, tmp_path / "shared") for _ in range(6)]
        changes = [
            writer.apply_changes([create_item(100 + i)], [f"item-{i}"]) for i, writer in enumerate(writers)
        ]
        _, *results = await asyncio.gather(catalog.writer.compact(), *changes)
        served = await catalog.get_served_items()
    assert sorted(result.revision for result in results) == list(range(2, 8))
    assert served.keys() == {f"item-{index}" for index in range(6, 106)}


async def test_concurrent_first_imports_leave_one_of_the_catalogs(tmp_path):
    catalogs = create_items(30), create_items(80)[40:]
    async with open_catalog(tmp_path) as catalog:
        await asyncio.gather(
            *(CatalogWriter(catalog.store, tmp_path).import_items(items) for items in catalogs)
        )
        served = await catalog.get_served_items()
    assert served.keys() in [{item.item_id for item in items} for items in catalogs]


@pytest.mark.parametrize(
    ("items", "message"),
    [
        ([], "at least 1 item"),
        ([create_item(1), create_item(1)], "'item-1' occurs 2 times"),
        ([create_item(1, title="two\nlines")], "'item-1'.*line feed"),
        ([create_item(1, image="é" * 2000)], "'item-1'.*at most 3000 bytes"),
        ([create_item(1, vector=bytes(12))], "'item-1'.*2 coordinates"),
        (
            [create_item(index, vector=bytes(12 if index == 1 else 8)) for index in range(3)],
            "'item-1'.*2 coordinates",
        ),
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


async def test_new_epoch_raises_the_revision_and_refills_libraries(tmp_path):
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        await catalog.sync_client(client := IndexClient())
        await start_epoch(catalog.store, catalog.writer, 1)
        response = (await catalog.sync_client(client)).response
    assert (
        response.catalog_revision > 1000 and response.kept_block_count == 0 and len(client.get_items()) == 10
    )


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
    """Compare a device that follows every step, and a new one, with the stored items."""
    expected = {item.item_id: item for item in create_items(340)}
    async with open_catalog(directory, list(expected.values())) as catalog:
        following_client, other_writer = IndexClient(region="US"), CatalogWriter(catalog.store, directory)
        for name, (upserts, removed_indexes), imported_items in operations:
            upserts = {item.item_id: item for item in upserts}
            removed = {f"item-{index}" for index in removed_indexes} - upserts.keys()
            imported = {item.item_id: item for item in [*create_items(340)[3:], *imported_items]}
            imported["marker"] = create_item(0, item_id="marker", title=os.urandom(8).hex())
            rebuilds = {
                "import": partial(other_writer.import_items, [*imported.values()]),
                "reencode": other_writer.reencode,
            }
            async with pause_build(rebuilds[name]) if name in rebuilds else nullcontext():
                await catalog.writer.apply_changes(list(upserts.values()), removed)
            if name == "compact":
                await catalog.writer.compact()
            stored = await catalog.writer.find_items(["marker", *(f"item-{index}" for index in range(381))])
            expected = {key: item for key, item in (expected | upserts).items() if key not in removed}
            if name == "import":  # Its conflicts with the change are merged by field.
                assert all(
                    stored.get(key) == imported.get(key)
                    for key in (stored | imported).keys() - upserts.keys() - removed
                )
                expected = stored
            summary = await catalog.writer.get_summary()
            assert stored == expected and summary.item_count == len(expected)
            visible = {
                key: (get_display_fields(item), item.price)
                for key, item in expected.items()
                if item.regions != ("DE",)
            }
            for client, tag in product([following_client, IndexClient(region="US")], summary.feature_spaces):
                await catalog.sync_client(client, tag)
                held = client.get_items()
                assert {key: (item.display, item.offer.price) for key, item in held.items()} == visible
                assert all(any(item.vector) for item in held.values())
                assert len(client.get_slate()) >= min(300, len(visible))


OPERATIONS = st.tuples(
    st.sampled_from(["change", "compact", "reencode", "import"]),
    CHANGES,
    st.lists(UPSERTS, min_size=15, max_size=40),
)


@pytest.mark.slow
@settings(max_examples=get_seed_count(15))
@given(st.lists(OPERATIONS, min_size=3, max_size=6))
def test_any_sequence_of_operations_serves_exactly_the_listed_items(operations):
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(check_operations(Path(directory), operations))
