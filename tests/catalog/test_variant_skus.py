"""Wherever the server is given an item, a variant's SKU names its product."""

from functools import partial
from random import Random

import msgspec
import pytest

from fixtures.catalog import create_item, create_items, open_catalog, pause_build
from fixtures.seeds import list_seeds
from splitrank.admin.catalog_api import CatalogChangesBody
from splitrank.candidates.ordered_items import OrderIndex
from splitrank.catalog.head import HEAD_KEY, encode_head, read_head
from splitrank.catalog.item import CatalogError, Variant
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.sku_index import find_item_number
from splitrank.catalog.writer import CatalogWriter
from splitrank.protocol.digests import compute_item_key

ITEM_IDS = [f"item-{index}" for index in range(8)]


def create_product(index):
    skus = (f"{index}-M", f"{index}-S")
    variants = tuple(Variant((sku,), price) for sku, price in zip(skus, ("20", "10"), strict=True))
    return create_item(index, price="10", skus=skus, variant_rows=variants)


async def send_change(writer, **body):
    return await writer.submit_change(msgspec.convert(body, CatalogChangesBody).create_change())


async def list_prices(catalog, region=""):
    return {key: each.offer.price for key, each in (await catalog.get_served_items(region=region)).items()}


async def find_products(writer, names):
    """Return the product of each name, on which writers, tokens and product pages must agree."""
    _, view = await writer.load_view()
    orders, items = OrderIndex(view), await writer.find_items(names)
    for name, item in items.items():
        (expected,) = orders.find_items(compute_item_key(item.item_id))
        assert orders.find_items(compute_item_key(name) + compute_item_key(item.item_id)) == [expected]
        assert orders.find_items(compute_item_key(name)) == [expected]
        assert find_item_number(view, name) == expected
    for name in {*names} - items.keys() - {*ITEM_IDS}:  # A removed item keeps its key until a compaction.
        assert not orders.find_items(compute_item_key(name)) and find_item_number(view, name) is None
    return {name: item.item_id for name, item in items.items()}


@pytest.mark.virtual_time
@pytest.mark.parametrize("seed", list_seeds(6))
async def test_names_match_a_model_through_random_writes(tmp_path, seed):
    random, names = Random(seed), [*ITEM_IDS, *"ABCDEFGH"]

    def draw_items(count):
        indexes = random.sample(range(8), count)
        items = (
            create_item(each, skus=tuple(sorted(random.sample(names, random.randrange(3)))))
            for each in indexes
        )
        return {item.item_id: item for item in items}

    async with open_catalog(tmp_path, [*(items := draw_items(5)).values()]) as catalog:
        for _ in range(25):
            match random.choice(["upsert", "upsert", "remove", "import", "compact"]):
                case "upsert":
                    await catalog.writer.apply_changes([*(changed := draw_items(2)).values()], [])
                    items |= changed
                case "remove":
                    await catalog.writer.apply_changes([], [item_id := random.choice(ITEM_IDS)])
                    items.pop(item_id, None)
                case "import":
                    await catalog.writer.import_items([*(items := draw_items(6)).values()])
                case "compact":
                    await catalog.writer.compact()
            owners = {name: [key for key, item in items.items() if name in item.skus] for name in names}
            expected = {name: keys[0] for name, keys in owners.items() if len(keys) == 1}
            assert await find_products(catalog.writer, names) == expected | {key: key for key in items}


async def test_product_page_of_a_sku_has_the_related_items_of_its_product(tmp_path):
    async with open_catalog(tmp_path, [*create_items(3), create_item(3, skus=("42",))]) as catalog:
        await catalog.writer.import_related_items({"42": ["item-1", "item-0"]})
        _, view = await catalog.writer.load_view()
    for name in ("item-3", "42", "'42"):
        assert [each.item_id for each in describe_related_items(view, name)] == ["item-1", "item-0"]


@pytest.mark.parametrize("max_small_count", [100, 0], ids=["small", "large"])
async def test_change_by_sku_prices_and_removes_the_variant(tmp_path, monkeypatch, max_small_count):
    monkeypatch.setattr("splitrank.catalog.changes.MAX_SMALL_CHANGE_ITEM_COUNT", max_small_count)
    async with open_catalog(tmp_path, [*map(create_product, range(3))]) as catalog:
        upserts = [
            {"item_id": "0-S", "available": False},
            {"item_id": "0-M", "price": "25", "offers": {"DE": {"price": "30"}}, "brand": "New"},
            {"item_id": "2-M", "title": "Another item", "price": "5"},
        ]
        result = await send_change(catalog.writer, upserts=upserts, removed_item_ids=["1-S", "1-L"])
        assert result.item_ids_by_sku == {"0-S": "item-0", "0-M": "item-0", "1-S": "item-1"}
        assert (result.unknown_item_ids, result.updated_count, result.removed_count) == (["1-L"], 2, 0)
        await send_change(catalog.writer, removed_item_ids=["1-S"])
        assert await list_prices(catalog, "DE") == {
            "item-0": "30",
            "item-1": "20",
            "item-2": "10",
            "2-M": "5",
        }
        assert (await send_change(catalog.writer, removed_item_ids=["1-M"])).removed_count == 1
        await send_change(catalog.writer, upserts=[{"item_id": "0-M", "offers": None}])
        assert (await list_prices(catalog, "DE"))["item-0"] == "25"
        assert (await catalog.writer.find_items(["0-S"]))["0-S"].brand == "New"
        with pytest.raises(CatalogError, match="'item-0' is both changed and removed"):
            await send_change(catalog.writer, upserts=upserts[:1], removed_item_ids=["item-0"])


async def test_product_without_variants_is_withdrawn_until_one_returns(tmp_path):
    async with open_catalog(tmp_path, [*map(create_product, range(2))]) as catalog:
        result = await send_change(catalog.writer, removed_item_ids=["0-S", "0-M"])
        head, view = await catalog.writer.load_view()
        assert (result.removed_count, head.item_count, head.withdrawal_revision) == (1, 1, result.revision)
        assert find_item_number(view, "0-S") is None
        await send_change(catalog.writer, upserts=[{"item_id": "item-0", "title": "New"}])
        await catalog.writer.compact()
        assert await list_prices(catalog) == {"item-1": "10"}
        result = await send_change(catalog.writer, upserts=[{"item_id": "0-M", "price": "20"}])
        item = (await catalog.get_served_items())["item-0"]
        assert (result.added_count, item.display.title, item.offer.price) == (1, "New", "20")
        assert await find_products(catalog.writer, ["0-S"]) == {"0-S": "item-0"}


@pytest.mark.parametrize("removed_skus", [["0-M"], ["0-S", "0-M"]])
async def test_removed_sku_names_the_product_that_takes_it_over(tmp_path, removed_skus):
    async with open_catalog(tmp_path, [create_product(0), create_item(1)]) as catalog:
        await send_change(catalog.writer, removed_item_ids=removed_skus)
        await send_change(catalog.writer, upserts=[{"item_id": "item-1", "skus": ["0-M"]}])
        result = await send_change(catalog.writer, upserts=[{"item_id": "0-M", "price": "8"}])
        assert result.item_ids_by_sku == {"0-M": "item-1"}


@pytest.mark.parametrize("source_version", [None, 5])
async def test_repeated_removal_spares_the_product_that_has_the_name_as_a_sku(tmp_path, source_version):
    async with open_catalog(tmp_path, [create_item(0), create_item(1, skus=("item-0",))]) as catalog:
        for _ in range(2):
            await send_change(catalog.writer, removed_item_ids=["item-0"], source_version=source_version)
        assert (await list_prices(catalog)).keys() == {"item-1"}


async def test_older_removal_spares_the_product_that_gets_its_sku_later(tmp_path):
    async with open_catalog(tmp_path, [create_product(0), create_item(1)]) as catalog:
        for _ in range(2):
            await send_change(catalog.writer, removed_item_ids=["0-M", "0-S", "unknown"], source_version=1)
            await send_change(
                catalog.writer, upserts=[{"item_id": "item-1", "skus": ["0-M", "unknown"]}], source_version=2
            )
        assert await list_prices(catalog) == {"item-1": "11.00"}


@pytest.mark.parametrize("is_one_request", [False, True])
async def test_change_by_sku_applies_if_it_overtakes_its_product(tmp_path, is_one_request):
    upserts = [
        {"item_id": "A", "price": "2", "source_version": 2},
        {"item_id": "item-1", "title": "New", "price": "1", "skus": ["A"], "source_version": 1},
    ]
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        for part in [upserts[::-1]] if is_one_request else [upserts[:1], upserts[1:]]:
            await send_change(catalog.writer, upserts=part)
        assert (await list_prices(catalog))["item-1"] == "2"


@pytest.mark.parametrize("source_version", [None, 5])
async def test_change_by_sku_applies_to_the_product_that_a_running_import_adds(tmp_path, source_version):
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        importer = CatalogWriter(catalog.store, tmp_path)
        async with pause_build(partial(importer.import_items, [*map(create_product, range(3))])):
            body = {"upserts": [{"item_id": "1-S", "price": "7"}], "removed_item_ids": ["2-S"]}
            result = await send_change(catalog.writer, **body, source_version=source_version)
            assert sorted(result.pending_item_ids) == ["1-S", "2-S"]
        assert await list_prices(catalog) == {"item-0": "10", "item-1": "7", "item-2": "20"}


async def test_skus_that_an_earlier_release_wrote_are_indexed(tmp_path, monkeypatch):
    async with open_catalog(tmp_path, [*map(create_product, range(2)), create_item(2)]) as catalog:
        with monkeypatch.context() as patch:
            patch.setattr("splitrank.catalog.indexing.index_sku_changes", lambda _: {})
            await catalog.writer.apply_changes([ItemPatch("item-2", {"skus": ("0-M", "2-M")})], ["item-0"])
        head = msgspec.structs.replace(await read_head(catalog.store), has_sku_index=False)
        await catalog.store.commit(expected={}, puts={HEAD_KEY: encode_head(head)})
        await catalog.writer.index_skus()
        products = await find_products(catalog.writer, ["0-M", "0-S", "1-M", "2-M"])
    assert products == {"0-M": "item-2", "1-M": "item-1", "2-M": "item-2"}
