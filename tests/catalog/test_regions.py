import pytest

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.compaction import merge_chains
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch

REGIONS = tuple(f"R{index}" for index in range(256))


async def test_only_regions_in_use_count_toward_the_limit(tmp_path):
    async with open_catalog(tmp_path, create_items(3)) as catalog:

        def set_offers(item_id, regions):
            offers = {region: {"price": "5.00", "available": False} for region in regions} or None
            return catalog.writer.apply_changes([ItemPatch(item_id, {"offers": offers})], [])

        await set_offers("item-0", REGIONS)
        with pytest.raises(CatalogError, match="at most 256 regions, got 257"):
            await set_offers("item-1", ["DE"])
        await set_offers("item-0", [])
        await set_offers("item-1", [f"S{index}" for index in range(256)])
        await catalog.writer.apply_changes([], ["item-1"])
        await set_offers("item-2", ["DE"])
        assert (await catalog.get_served_items(region="DE")).keys() == {"item-0"}


@pytest.mark.slow
def test_many_regions_shrink_no_library():
    catalog = LocalCatalog(
        [*(CatalogItem(str(index)) for index in range(17_000)), CatalogItem("a", regions=REGIONS)]
    )
    assert [len(catalog.view.get_plan(region)[0]) for region in ("", "R0")] == [17_000, 17_001]


async def test_device_follows_its_region_to_the_default_plan_and_back(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.plans._MAX_PLAN_COUNT", 10)
    async with open_catalog(tmp_path, create_items(20)) as catalog:
        clients, expected_ids = [IndexClient(region="R0") for _ in range(3)], {f"item-{i}" for i in range(20)}
        for step in range(7):
            regional = [create_item(100 + index, regions=REGIONS[:10]) for index in range(7 - step // 2 * 2)]
            regional_ids = {item.item_id for item in regional}
            await catalog.writer.apply_changes(*(([], regional_ids) if step % 2 else (regional, [])))
            await catalog.writer.apply_changes([create_item(20 + step)], [f"item-{step}"])
            await catalog.writer.plan_libraries()
            if step == 3:
                await catalog.writer.compact()
            expected_ids ^= {*regional_ids, f"item-{20 + step}", f"item-{step}"}
            assert len((await catalog.writer.load_view())[1].planned_regions) == (1 if step % 2 else 11)
            for period, client in enumerate(clients, 1):
                if step % period == 0:
                    await catalog.sync_client(client)
                    assert client.get_items().keys() == expected_ids


@pytest.mark.parametrize("resumed_count", [2, 9])
async def test_plan_that_resumes_during_a_compaction_is_complete(tmp_path, monkeypatch, resumed_count):
    regional = [create_item(100 + index, regions=REGIONS[:10]) for index in range(9)]

    async def resume_after_merging(*arguments):
        chains = await merge_chains(*arguments)
        await catalog.writer.apply_changes(regional[:resumed_count], [])
        await catalog.writer.plan_libraries()
        await catalog.sync_client(clients[0])
        return chains

    monkeypatch.setattr("splitrank.catalog.plans._MAX_PLAN_COUNT", 10)
    monkeypatch.setattr("splitrank.catalog.rebuilds.merge_chains", resume_after_merging)
    async with open_catalog(tmp_path, create_items(20) + regional[:7]) as catalog:
        clients = [IndexClient(region="R0") for _ in range(4)]
        await catalog.sync_client(clients[1])
        await catalog.writer.apply_changes([], [item.item_id for item in regional])
        await catalog.writer.plan_libraries()
        assert len((await catalog.writer.load_view())[1].planned_regions) == 1
        await catalog.sync_client(clients[2])
        await catalog.writer.compact()
        for client in clients:
            await catalog.sync_client(client)
            assert client.get_items().keys() == {
                each.item_id for each in create_items(20) + regional[:resumed_count]
            }
