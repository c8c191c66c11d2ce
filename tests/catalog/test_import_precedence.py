"""Which changes take precedence over an import, whatever their versions and names."""

import struct
from contextlib import asynccontextmanager
from functools import partial
from random import Random

import pytest

from fixtures.catalog import create_item, create_items, open_catalog, pause_build
from fixtures.catalog_requests import create_request
from fixtures.seeds import list_seeds
from splitrank.catalog.differences import create_change, list_operations
from splitrank.catalog.head import read_head
from splitrank.catalog.import_sources import ItemList
from splitrank.catalog.item import CatalogError
from splitrank.catalog.patches import describe_item
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.writer import CatalogWriter

HEADER = "item_id,item_group_id,title,price,available,sales_rank\n"
SIZES = {"S": 20, "M": 25, "L": 30}


def format_rows(prices, group="shirt", rank=1):
    rows = "".join(f"{sku},{group},Shirt,{price},true,{rank}\n" for sku, price in prices.items())
    return HEADER + rows + "mug,,Mug,12,true,9\n"


class Shop:
    def __init__(self, catalog, directory):
        self.catalog, self._directory = catalog, directory

    def _read_file(self, content):
        (path := self._directory / "products.csv").write_text(content)
        file = read_catalog(path)
        return ItemList(file.items + file.unavailable_items, file.create_import_patch)

    async def import_file(self, content, source_version=None):
        return await self.catalog.writer.import_items(self._read_file(content), source_version=source_version)

    @asynccontextmanager
    async def run_import(self, content, is_prepared, source_version=None):
        """The body runs after the comparison with the catalog if `is_prepared`, and otherwise before it."""
        importer, source = CatalogWriter(self.catalog.store, self._directory), self._read_file(content)
        if is_prepared:
            async with pause_build(partial(importer.import_items, source, source_version=source_version)):
                yield
        else:
            async with importer.start_import():
                yield
                await importer.import_items(source, source_version=source_version)

    async def send_event(self, item_id, source_version=None, **fields):
        event = {"item_id": item_id, "source_version": source_version, **fields}
        return await self.catalog.writer.submit_change(create_request(event))

    async def list_prices(self):
        return {key: each.offer.price for key, each in (await self.catalog.get_served_items()).items()}


@asynccontextmanager
async def open_shop(directory, content):
    async with open_catalog(directory) as catalog:
        await (shop := Shop(catalog, directory)).import_file(content)
        yield shop


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("is_newer_during", [False, True])
@pytest.mark.parametrize("fields", [{"is_removal": True}, {"price": "4", "available": False}])
async def test_late_withdrawal_wins_over_a_running_import(tmp_path, is_prepared, is_newer_during, fields):
    async with open_shop(tmp_path, format_rows(SIZES)) as shop:
        if not is_newer_during:
            await shop.send_event("mug", 11, price="5")
        async with shop.run_import(format_rows(SIZES, rank=2), is_prepared):
            await shop.send_event("mug", 11, price="5")
            await shop.send_event("mug", 10, **fields)
        assert await shop.list_prices() == {"shirt": "20"}
        if "price" in fields:
            await shop.send_event("mug", 12, available=True)
            assert (await shop.list_prices())["mug"] == ("5" if is_newer_during else "12")


@pytest.mark.parametrize("rank", [1, 2])
async def test_order_stays_exact_across_an_import_with_a_version(tmp_path, rank):
    async with open_shop(tmp_path, format_rows(SIZES)) as shop:
        await shop.send_event("shirt", 1, brand="Brand")
        await shop.send_event("M", 4, price="18")
        await shop.import_file(format_rows(SIZES, rank=rank), 1)
        await shop.send_event("shirt", 2, is_removal=True)
        await shop.send_event("shirt", 3, title="Shirt", price="30", skus=["S", "M"])
        assert await shop.list_prices() == {"shirt": "18", "mug": "12"}


async def test_import_that_changes_no_field_is_newer_than_the_versions_so_far(tmp_path):
    async with open_shop(tmp_path, format_rows(SIZES)) as shop:
        await shop.send_event("mug", 10, brand="Brand")
        await shop.import_file(format_rows(SIZES))
        assert (await shop.send_event("mug", 9, price="1")).outdated_item_ids == ["mug"]
        assert (await shop.list_prices())["mug"] == "12"
        await shop.import_file(format_rows(SIZES))
        histories = (await read_head(shop.catalog.store)).histories
        await shop.import_file(format_rows(SIZES))
        assert (await read_head(shop.catalog.store)).histories == histories


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("source_version", [None, 5])
async def test_item_that_is_sent_back_during_an_import_sets_no_price(tmp_path, is_prepared, source_version):
    async with open_shop(tmp_path, format_rows({"S": 20, "L": 50})) as shop:
        async with shop.run_import(format_rows({"S": 22, "L": 55}), is_prepared):
            item = (await shop.catalog.writer.find_items(["shirt"]))["shirt"]
            await shop.send_event(source_version=source_version, **describe_item(item) | {"title": "Linen"})
        await shop.send_event("S", available=False)
        assert (await shop.list_prices())["shirt"] == "55"


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("source_version", [None, 5])
async def test_price_that_equals_the_imported_lowest_one_reaches_all_variants(
    tmp_path, is_prepared, source_version
):
    async with open_shop(tmp_path, format_rows({"S": 20, "L": 50})) as shop:
        async with shop.run_import(format_rows({"S": 22, "L": 55}), is_prepared):
            await shop.send_event("shirt", source_version, title="Shirt", price="22", skus=["S", "L"])
        await shop.send_event("S", available=False)
        assert (await shop.list_prices())["shirt"] == "22"


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize(("source_version", "import_version"), [(None, None), (5, None), (None, 4), (5, 4)])
@pytest.mark.parametrize(("old_group", "new_group"), [("shirt", "renamed"), ("", "shirt"), ("shirt", "")])
async def test_change_follows_a_variant_that_an_import_regroups(
    tmp_path, is_prepared, source_version, import_version, old_group, new_group
):
    async with open_shop(tmp_path, format_rows(SIZES, old_group)) as shop:
        async with shop.run_import(format_rows(SIZES, new_group), is_prepared, import_version):
            await shop.send_event("S", source_version, is_removal=True)
            await shop.send_event("M", source_version, available=False)
        assert await shop.list_prices() == {new_group or "L": "30", "mug": "12"}


@pytest.mark.parametrize(("old_group", "new_group"), [("shirt", "renamed"), ("", "shirt"), ("shirt", "")])
async def test_higher_version_follows_a_variant_that_a_later_import_regroups(tmp_path, old_group, new_group):
    async with open_shop(tmp_path, format_rows(SIZES, old_group)) as shop:
        await shop.send_event("S", 5, is_removal=True)
        await shop.send_event("M", 6, available=False)
        await shop.import_file(format_rows(SIZES, new_group), 4)
        assert await shop.list_prices() == {new_group or "L": "30", "mug": "12"}


async def test_removal_of_a_sku_that_was_an_item_id(tmp_path):
    async with open_shop(tmp_path, format_rows(SIZES, "")) as shop:
        await shop.import_file(format_rows(SIZES))
        assert (await shop.send_event("S", is_removal=True)).item_ids_by_sku == {"S": "shirt"}
        assert (await shop.list_prices())["shirt"] == "25"


async def test_import_leaves_one_embedding_version(tmp_path):
    def create_embedded(index, version):
        return create_item(index, vector=struct.pack("<2f", 1, index), embedding_version=version)

    async with open_catalog(tmp_path, [create_embedded(0, "old"), *create_items(3)[1:]]) as catalog:
        with pytest.raises(CatalogError, match="one embedding_version"):
            async with pause_build(partial(catalog.writer.import_items, [create_embedded(0, "new")])):
                await catalog.writer.apply_changes([create_embedded(5, "old")], [])
        items = await catalog.writer.find_items(["item-0", "item-5"])
        assert [each.embedding_version for each in items.values()] == ["old", "old"]


@pytest.mark.parametrize("seed", list_seeds(24))
async def test_export_and_shuffled_stream_converge(tmp_path, seed):
    """The model has each variant's price and stock. An export may regroup the variants."""
    random, variants = Random(seed), {sku: (price, True) for sku, price in SIZES.items()}
    events, states = [], [dict(variants)]
    for version in range(1, 13):
        sku, fields = (
            random.choice([*variants]),
            random.choice([{"price": str(version)}, {"available": random.random() < 0.5}]),
        )
        variants[sku] = int(fields.get("price", variants[sku][0])), fields.get("available", variants[sku][1])
        events.append({"item_id": sku, "source_version": version, **fields})
        states.append(dict(variants))
    deliveries = random.sample(events + random.choices(events, k=4), 16)
    async with open_shop(tmp_path, format_rows(SIZES, group := random.choice(["a", ""]))) as shop:
        for import_version in sorted(random.sample(range(9), 2)):
            group = random.choice([group, "a", "b", ""])
            rows = (
                f"{sku},{group},Shirt,{price},{stock},1\n"
                for sku, (price, stock) in states[import_version].items()
            )
            for _ in range(random.randrange(5)):
                await shop.send_event(**deliveries.pop())
            async with shop.run_import(
                HEADER + "".join(rows) + "mug,,Mug,12,true,9\n", random.random() < 0.5, import_version
            ):
                for _ in range(random.randrange(4)):
                    await shop.send_event(**deliveries.pop())
        for event in deliveries:
            await shop.send_event(**event)
        prices = {sku: price for sku, (price, has_stock) in variants.items() if has_stock}
        expected = {group: min(prices.values())} if group and prices else prices
        assert await shop.list_prices() == {
            key: str(price) for key, price in (expected | {"mug": 12}).items()
        }


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("import_version", [None, 4])
@pytest.mark.parametrize("version", [5, 7])
async def test_change_reaches_a_product_whose_skus_overtake_an_import(
    tmp_path, is_prepared, import_version, version
):
    """The import moves S to the vest. Until it ends, both products have S."""
    rows = "M,shirt,Shirt,25,true,1\nV,vest,Vest,40,true,1\n"
    async with open_shop(tmp_path, HEADER + rows + "S,shirt,Shirt,20,true,1\n") as shop:
        async with shop.run_import(HEADER + rows + "S,vest,Vest,21,true,1\n", is_prepared, import_version):
            changes = [("vest", 6, {"skus": ["S", "V"]}), ("S", version, {"price": "9"})]
            for name, source_version, fields in sorted(changes, key=lambda each: each[1]):
                await shop.send_event(name, source_version, **fields)
        assert await shop.list_prices() == {"shirt": "25", "vest": "9"}


async def test_import_gives_the_pending_change_of_a_shared_sku_to_no_product(tmp_path):
    content = "item_id,sku,title,price\nshirt,N/A,Shirt,20\nvest,N/A,Vest,40\n"
    async with open_shop(tmp_path, content) as shop:
        await shop.send_event("vest", 6, skus=["N/A"])
        await shop.send_event("N/A", 7, price="9")
        await shop.import_file(content, 4)
        assert await shop.list_prices() == {"shirt": "20", "vest": "40"}


@pytest.mark.parametrize("removal_version", [None, 3])
async def test_returning_product_does_not_repeat_the_changes_of_its_former_sku(tmp_path, removal_version):
    async with open_shop(tmp_path, format_rows(SIZES)) as shop:
        await shop.send_event("vest", 2, title="Vest", price="40", skus=["V"])
        await shop.send_event("vest", removal_version, is_removal=True)
        await shop.send_event("shirt", skus=["V"], price="30")
        await shop.send_event("V", 4, available=False)
        await shop.import_file(format_rows({"V": 35}, "coat"))
        await shop.send_event("vest", title="Vest", price="41", skus=["W"])
        assert await shop.list_prices() == {"coat": "35", "vest": "41", "mug": "12"}


@pytest.mark.parametrize("is_prepared", [False, True])
async def test_import_does_not_repeat_the_changes_of_an_item_with_versions(tmp_path, is_prepared):
    rows = "S,shirt,Shirt,20,true,1\nM,shirt,Shirt,25,false,1\nmug,,Mug,{},true,9\n"
    async with open_shop(tmp_path, HEADER + rows.format(11)) as shop:
        await shop.send_event("shirt", 1, brand="Brand")
        async with shop.run_import(HEADER + rows.format(12), is_prepared):
            await shop.send_event("shirt", available=True)
            await shop.send_event("S", is_removal=True)
        assert await shop.list_prices() == {"mug": "12"}


@pytest.mark.parametrize("is_prepared", [False, True])
async def test_sku_that_returns_after_an_import_does_not_repeat_its_change(tmp_path, is_prepared):
    content = HEADER + "S,{},Top,20,true,1\nM,shirt,Top,25,true,1\nV,vest,Top,40,true,1\n"
    async with open_shop(tmp_path, content.format("shirt")) as shop:
        async with shop.run_import(content.format("vest"), is_prepared):
            await shop.send_event("S", 1, price="9")
        assert await shop.list_prices() == {"shirt": "25", "vest": "9"}
        await shop.send_event("vest", skus=["V"])
        await shop.send_event("shirt", skus=["M", "S"])
        assert await shop.list_prices() == {"shirt": "25", "vest": "40"}


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("versions", [(1, 2), (None, 2), (1, None)], ids=str)
async def test_import_does_not_repeat_changes_of_which_some_have_versions(tmp_path, is_prepared, versions):
    rows = "S,shirt,Shirt,20,true,1\nM,shirt,Shirt,25,false,1\nmug,,Mug,{},true,9\n"
    async with open_shop(tmp_path, HEADER + rows.format(11)) as shop:
        async with shop.run_import(HEADER + rows.format(12), is_prepared):
            await shop.send_event("shirt", price="30")
            await shop.send_event("shirt", versions[0], available=True)
            await shop.send_event("S", versions[1], is_removal=True)
        assert await shop.list_prices() == {"mug": "12"}
        await shop.send_event("M", available=True)
        assert await shop.list_prices() == {"shirt": "30", "mug": "12"}


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("sku", ["S", "W"])
async def test_change_reaches_a_sku_that_a_request_gave_to_a_new_product(tmp_path, is_prepared, sku):
    content = format_rows({"S": 20, "M": 25}) + "V,vest,Vest,40,true,1\n"
    async with open_shop(tmp_path, format_rows({"M": 25})) as shop:
        async with shop.run_import(content, is_prepared):
            await shop.send_event("shirt", skus=["M"])
            await shop.send_event("vest", skus=["V", sku])
            await shop.send_event(sku, price="9")
        assert await shop.list_prices() == {"shirt": "25", "vest": "9", "mug": "12"}


@pytest.mark.parametrize("is_prepared", [None, False, True])
@pytest.mark.parametrize("other_rows", ["", "V,vest,Vest,40,true,1\n"])
async def test_import_applies_the_later_change_of_a_sku_that_it_stops_sharing(
    tmp_path, is_prepared, other_rows
):
    content = format_rows({"S": 20, "M": 25}) + other_rows
    async with open_shop(tmp_path, content + "S,vest,Vest,45,true,1\n") as shop:
        if is_prepared is None:
            await shop.send_event("S", 5, available=False)
            await shop.import_file(content, 4)
        else:
            async with shop.run_import(content, is_prepared):
                await shop.send_event("S", 5, available=False)
        assert (await shop.list_prices())["shirt"] == "25"


@pytest.mark.parametrize("is_prepared", [False, True])
async def test_change_reaches_a_sku_that_moves_to_a_product_which_the_file_lacks(tmp_path, is_prepared):
    async with open_shop(tmp_path, format_rows(SIZES)) as shop:
        async with shop.run_import(format_rows({"M": 25}), is_prepared):
            await shop.send_event("vest", title="Vest", price="40", skus=["S"])
            await shop.send_event("S", price="9")
        assert await shop.list_prices() == {"shirt": "25", "vest": "9", "mug": "12"}


@pytest.mark.parametrize("is_prepared", [False, True])
async def test_import_gives_no_earlier_change_to_a_product_that_shares_a_sku_later(tmp_path, is_prepared):
    content = format_rows(SIZES) + "V,vest,Vest,{},true,1\n"
    async with open_shop(tmp_path, content.format(41)) as shop:
        async with shop.run_import(content.format(40), is_prepared):
            await shop.send_event("S", 1, price="9")
            await shop.send_event("vest", 2, skus=["V", "S"])
        assert await shop.list_prices() == {"shirt": "9", "vest": "40", "mug": "12"}


@pytest.mark.parametrize("is_prepared", [False, True])
async def test_change_reaches_a_sku_that_a_request_has_stopped_the_file_from_sharing(tmp_path, is_prepared):
    async with open_shop(tmp_path, format_rows(SIZES)) as shop:
        async with shop.run_import(format_rows({"S": 21, "M": 25}) + "S,vest,Vest,40,true,1\n", is_prepared):
            await shop.send_event("shirt", skus=["M"])
            await shop.send_event("S", price="9")
        assert await shop.list_prices() == {"shirt": "25", "vest": "9", "mug": "12"}


@pytest.mark.parametrize("is_prepared", [False, True])
async def test_change_of_a_sku_of_the_file_misses_its_next_product(tmp_path, is_prepared):
    async with open_shop(tmp_path, format_rows({"M": 25})) as shop:
        async with shop.run_import(format_rows(SIZES), is_prepared):
            await shop.send_event("S", 1, sale_price="9")
            await shop.send_event("shirt", 2, skus=["M"])
            await shop.send_event("vest", 3, title="Vest", price="40", skus=["S"])
        assert not (await shop.catalog.writer.find_items(["vest"]))["vest"].sale_price


async def test_variant_of_the_file_inherits_nothing_from_a_later_change(tmp_path):
    content = "item_id,item_group_id,title,price,expiration_date\nS,shirt,Shirt,20,2096-01-01\nmug,,Mug,12,\n"
    async with open_shop(tmp_path, content) as shop:
        async with shop.run_import(format_rows(SIZES), False):
            await shop.send_event("S", 1, expiration_date=1_500_000_000)
        assert await shop.list_prices() == {"shirt": "25", "mug": "12"}


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("source_version", [None, 1])
async def test_change_reaches_the_unchanged_product_of_a_sku_that_the_file_stops_sharing(
    tmp_path, is_prepared, source_version
):
    content = format_rows(SIZES) + "V,vest,Vest,40,true,1\n"
    async with open_shop(tmp_path, content + "S,vest,Vest,45,true,1\n") as shop:
        async with shop.run_import(content, is_prepared):
            await shop.send_event("S", source_version, available=False)
        assert (await shop.list_prices())["shirt"] == "25"


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("versions", [(None, None), (5, 4)])
async def test_change_of_a_shared_sku_survives_a_further_owner(tmp_path, is_prepared, versions):
    vest, cap = "V,vest,Vest,40,true,1\n", "C,cap,Cap,7,true,1\n"
    async with open_shop(tmp_path, format_rows(SIZES) + vest + cap + "S,vest,Vest,45,true,1\n") as shop:
        await shop.send_event("cap", 1, brand="Brand")
        content = format_rows(SIZES, rank=2) + vest + cap.replace("7", "8")
        async with shop.run_import(content, is_prepared, versions[1]):
            await shop.send_event("S", versions[0], available=False)
            await shop.send_event("cap", versions[1], skus=["C", "S"])
        assert (await shop.list_prices())["shirt"] == "25"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/catalog-model-test.md")
async def test_dates_without_a_version_restart_no_sale_that_the_file_ends(tmp_path):
    content = "item_id,title,price,sale_price,sale_end\nmug,Mug,12,9,2020-01-01\n"
    async with open_shop(tmp_path, content) as shop:
        async with shop.run_import("Handle,Title,Variant Price\nmug,Mug,12\n", False):
            await shop.send_event("mug", sale_start=1_500_000_000, sale_end=None)
        assert not (await shop.catalog.writer.find_items(["mug"]))["mug"].sale_price


async def test_update_of_another_variant_leaves_a_change_waiting_for_its_sku(tmp_path):
    async with open_shop(tmp_path, format_rows(SIZES)) as shop:
        await shop.send_event("XS", 1, price="9")
        (path := tmp_path / "update.csv").write_text("item_id,variant_id,price\nshirt,S,21\n")
        operations = list_operations(read_catalog(path).create_patches(), [], 2)
        await shop.catalog.writer.submit_change(create_change(operations))
        await shop.send_event("shirt", 3, skus=[*SIZES, "XS"])
        assert (await shop.list_prices())["shirt"] == "9"
