"""records-0.1.0.msgpack holds what release 0.1.0 stored and served after a re-encoding and two changes."""

import asyncio
import zlib
from pathlib import Path
from random import Random

import msgspec
import pytest

from fixtures.catalog import open_catalog
from fixtures.catalog_files import StoredCatalog
from fixtures.seeds import list_seeds
from splitrank.catalog.differences import create_change, list_operations
from splitrank.catalog.head import HEAD_KEY
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.maintenance import GarbageCollector
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.products.skus import create_sku_patch
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.writer import CatalogWriter


async def test_catalog_of_0_1_0_keeps_its_revision_numbers_tags_and_vectors(tmp_path):
    released = msgspec.msgpack.decode(Path(__file__).with_name("records-0.1.0.msgpack").read_bytes())
    async with open_catalog(tmp_path) as catalog:
        await catalog.store.commit(expected={}, puts=released["records"])
        await GarbageCollector(catalog.store, 0, 0).collect_garbage()
        unchanged = catalog.writer.apply_changes([ItemPatch("item-1", {"price": "1.00"})], [])
        result, head = await asyncio.gather(unchanged, CatalogWriter(catalog.store, tmp_path).migrate())
        assert (result.unchanged_count, result.revision, head.revision, head.item_count) == (1, 3, 3, 39)
        await GarbageCollector(catalog.store, 0, 0).collect_garbage()
        for feature_space, expected in released["served"].items():
            served = await catalog.get_served_items(feature_space, region="US")
            assert {item_id: [item.item_number, item.vector] for item_id, item in served.items()} == expected
        assert len(released["served"]) == 2 and "item-2" not in await catalog.get_served_items()


@pytest.mark.parametrize(
    ("values", "expected_format"),
    [
        ({"expiration_date": 1}, 5),
        ({"skus": ("a",), "available": False, "offers": None}, 5),
        ({"skus": ("a",), "available": False}, 6),
        (None, 6),
    ],
)
async def test_catalog_of_0_2_0_keeps_its_format_until_it_needs_the_next(tmp_path, values, expected_format):
    """records-0.2.0.msgpack holds 12 items with German offers, after the removal of item-0."""
    records = msgspec.msgpack.decode(Path(__file__).with_name("records-0.2.0.msgpack").read_bytes())
    async with open_catalog(tmp_path) as catalog:
        await catalog.store.commit(expected={}, puts=records)
        await catalog.writer.apply_changes([ItemPatch("item-1", {"offers": None})], [])
        assert (await catalog.store.get_value(HEAD_KEY))[0] == 4
        if values:
            await catalog.writer.apply_changes([ItemPatch("item-2", values)], [])
        else:
            await catalog.writer.set_recalls(["item-2"], is_recalled=True)
        assert (await catalog.store.get_value(HEAD_KEY))[0] == expected_format
        served = await catalog.get_served_items(region="DE")
    expected = {"item-1": "11.00"} | {f"item-{index}": "9.00" for index in range(3, 12)}
    assert {item_id: item.offer.price for item_id, item in served.items()} == expected


async def test_catalog_of_0_4_0_keeps_its_format_until_it_gets_a_source_version(tmp_path):
    """records-0.4.0.msgpack holds 6 products with two variants, a removal, a recall, and a journal."""
    records = msgspec.msgpack.decode(Path(__file__).with_name("records-0.4.0.msgpack").read_bytes())

    async def change_price(sku, price, source_version):
        operations = list_operations([ItemPatch(sku, {"price": price})], [], source_version)
        await catalog.writer.submit_change(create_change(operations, allows_skus=True))
        return (await catalog.store.get_value(HEAD_KEY))[0]

    async with open_catalog(tmp_path) as catalog:
        await catalog.store.commit(expected={}, puts=records)
        await catalog.writer.index_skus()
        assert await change_price("3-S", "3.00", None) == 6
        assert [await change_price("4-S", f"{version}.00", version) for version in (4, 1)] == [7, 7]
        await catalog.writer.compact()
        served = await catalog.get_served_items(region="DE")
    expected = {"item-1": "9.00", "item-3": "3.00", "item-4": "4.00", "item-5": "10.00"}
    assert {item_id: item.offer.price for item_id, item in served.items()} == expected


def read_products_of_0_4_0():
    """Return the products that release 0.4.0 stored during random histories, and their prices.

    The prices are those by default and in DE, each at the time of the histories and 100 s later.
    """
    content = zlib.decompress(Path(__file__).with_name("products-0.4.0.msgpack.zlib").read_bytes())
    return msgspec.msgpack.decode(content, type=list[tuple[CatalogItem, list[str | None]]])


def list_prices(catalog, item):
    catalog.entries = {"a": SourceEntry("a", 0, item)} if item else {}
    times = (catalog.unix_time, catalog.unix_time + 100)
    return [catalog.list_prices(region, unix_time).get("a") for region in ("", "DE") for unix_time in times]


def test_products_of_0_4_0_keep_their_tiles_in_either_format(tmp_path):
    catalog = StoredCatalog(tmp_path)
    for item, expected in read_products_of_0_4_0():
        assert list_prices(catalog, item) == expected, item
        for has_format_7 in (False, True):
            rules = ChangeRules(
                requires_description=True, unix_time=catalog.unix_time, has_format_7=has_format_7
            )
            changed = rules.apply_upsert(item, ItemPatch("a", {"title": "New"}))
            assert (list_prices(catalog, changed), changed.needs_format_7) == (expected, has_format_7), item


def test_changes_during_a_rolling_upgrade_give_the_tiles_of_format_7(tmp_path):
    catalog, products = StoredCatalog(tmp_path), read_products_of_0_4_0()
    choices = [{"available": False}, {"available": True}, {"price": "45"}, {"sale_price": "9"}]
    for seed in list_seeds(100):
        random = Random(seed)
        items = dict.fromkeys((False, True), random.choice(products)[0])
        for _ in range(6):
            values = random.choice([each := random.choice(choices), {"offers": {"DE": each}}])
            patch = random.choice(
                [ItemPatch("a", values), create_sku_patch("a", random.choice("SML"), values)]
            )
            for has_format_7, item in items.items():
                rules = ChangeRules(
                    requires_description=True, unix_time=catalog.unix_time, has_format_7=has_format_7
                )
                items[has_format_7] = rules.apply_upsert(item, patch)
            assert not items[False].needs_format_7
            assert list_prices(catalog, items[False]) == list_prices(catalog, items[True]), seed


async def test_hiding_a_product_with_a_sku_and_offers_needs_format_6(tmp_path):
    records = msgspec.msgpack.decode(Path(__file__).with_name("records-0.2.0.msgpack").read_bytes())
    async with open_catalog(tmp_path) as catalog:
        await catalog.store.commit(expected={}, puts=records)
        await catalog.writer.apply_changes([ItemPatch("item-2", {"skus": ("a",), "available": False})], [])
        assert (await catalog.store.get_value(HEAD_KEY))[0] == 6
        assert "item-2" not in await catalog.get_served_items(region="DE")
