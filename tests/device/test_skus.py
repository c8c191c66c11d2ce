"""Every call that names an item accepts the SKU of one of its variants, and sends no request for it."""

from random import Random

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.catalog import create_item, create_items, open_catalog
from fixtures.catalog_phone import CatalogPhone
from fixtures.seeds import list_seeds
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog import indexing
from splitrank.catalog.head import HEAD_KEY, encode_head, read_head
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.validation import MAX_SKU_COUNT, clean_skus
from splitrank.device import block_records
from splitrank.device.products import ProductFinder
from splitrank.protocol.displays import MAX_DISPLAY_LENGTH
from splitrank.protocol.sku_lists import compute_sku_code, decode_sku_codes, encode_sku_list, may_have_sku

EXCLUDING_CALLS = ("record_order", "hide_item", "record_view", "record_cart_addition", "record_search_click")


def create_product(index, *skus, **fields):
    return create_item(index, skus=clean_skus(skus or (f"item-{index}-S", f"item-{index}-M")), **fields)


def open_phone(catalog):
    phone = CatalogPhone(catalog)
    phone.open_feed()
    return phone


def list_next_ids(phone, count=2000):
    return [tile.item_id for tile in phone.device.get_next_tiles(count)]


def find_named_row(phone, name):
    product = ProductFinder(phone.device._feed.candidates).find_product(name)
    return product and product.row


def restart_offline(phone):
    phone.device.allow_background_upload()
    phone.answer = lambda *_: (503, b"")
    phone.restart()


@given(st.text("ab ü🧥-", min_size=1), st.lists(st.text("ab0 ü🧥#-", max_size=90)), st.integers(-9, 600))
def test_sku_list_has_every_sku_and_a_filter_if_it_exceeds_its_limit(item_id, names, max_bytes):
    skus = clean_skus(names)
    sku_list, codes = encode_sku_list(item_id, skus, max_bytes), list(map(compute_sku_code, skus))
    assert list(decode_sku_codes(item_id, sku_list)) == codes and not may_have_sku(sku_list, codes)
    if len(sku_list.encode()) > max(max_bytes, 64):
        sku_filter = sku_list[: sku_list.index("#") + 1]
        assert len(sku_filter) <= max(max_bytes, 64) + 2 and not decode_sku_codes(item_id, sku_filter)
        assert all(may_have_sku(sku_filter, [code]) for code in codes)


@pytest.mark.parametrize("call_name", EXCLUDING_CALLS)
@pytest.mark.parametrize(
    "sku", ["item-3-M", "4006381333931", "9b1deb4d-3b7d-4bad-9bdd-2b0d7b3dcb6d", "Größe 38"]
)
@pytest.mark.parametrize("arrives_later", [False, True])
def test_sku_leaves_its_product_out_offline_and_after_a_restart(call_name, sku, arrives_later):
    product, others = create_product(3, sku, "other"), [create_product(index) for index in range(4, 40)]
    catalog = LocalCatalog(others if arrives_later else [product, *others])
    phone = open_phone(catalog)
    request_count = len(phone.sent)
    getattr(phone.device, call_name)(sku)
    phone.run_for(1)
    assert len(phone.sent) == request_count
    catalog.apply_changes([product])
    phone.run_for(80)
    restart_offline(phone)
    assert phone.device._feed.candidates.find_row("item-3") is not None
    assert sorted(list_next_ids(phone)) == sorted(item.item_id for item in others)


def test_view_of_a_sku_ranks_like_a_view_of_its_product():
    catalog, orders = LocalCatalog([create_product(index) for index in range(400)]), []
    for name in ("item-399", "item-399-M", "unknown"):
        restart_offline(phone := open_phone(catalog))
        phone.device.record_cart_addition(name)
        orders.append(list_next_ids(phone, 12))
    assert orders[0] == orders[1] != orders[2]


@pytest.mark.parametrize("hidden_name", ["item-9", "item-9-S"])
@pytest.mark.parametrize("unhidden_name", ["item-9", "item-9-S", "item-9-M"])
@pytest.mark.parametrize("arrives_later", [False, True])
def test_any_name_of_a_product_unhides_it(hidden_name, unhidden_name, arrives_later):
    catalog = LocalCatalog([create_product(index) for index in range(9 if arrives_later else 10)])
    phone = open_phone(catalog)
    phone.device.hide_item(hidden_name)
    catalog.apply_changes([create_product(9)])
    phone.run_for(80)
    phone.device.unhide_item(unhidden_name)
    assert "item-9" in list_next_ids(phone)


def test_order_of_a_new_variant_removes_the_displayed_tile():
    catalog = LocalCatalog([create_product(0)])
    phone = open_phone(catalog)
    (tile,) = phone.device.get_next_tiles(1)
    phone.device.record_order("item-0-XL")
    assert phone.device.refresh_tile(tile)
    catalog.apply_changes([ItemPatch("item-0", {"skus": ("item-0-M", "item-0-XL")})])
    phone.run_for(80)
    assert phone.device.refresh_tile(tile) is None


def test_related_items_are_named_and_recognized_by_sku():
    items = [create_product(index) for index in range(1600)]
    catalog = LocalCatalog(items, related_items={"item-1": ["item-1500", "item-1501"]}, slot_count=1024)
    phone = open_phone(catalog)
    phone.device.record_order("item-1500-S")
    related = msgspec.to_builtins(describe_related_items(catalog.view, "item-1"))
    phone.device.set_related_items(["item-700-M", *related])
    tiles = phone.device.get_next_tiles(2)
    assert [tile.item_id for tile in tiles] == ["item-700", "item-1501"]
    phone.device.record_order("item-1501-M")
    assert phone.device.refresh_tile(tiles[1]) is None


@pytest.mark.parametrize(
    ("name", "excluded_ids"),
    [("shared", set()), ("item-1", {"item-1"}), ("item-9", set()), ("'123.0", {"item-2"})],
)
def test_identifier_precedes_a_sku_and_a_shared_sku_names_nothing(name, excluded_ids):
    items = [
        create_product(0, "shared", "item-1", "item-9"),
        create_product(1, "shared"),
        create_product(2, "123"),
    ]
    phone = open_phone(LocalCatalog([*items, create_product(9, regions=("DE",))]))
    phone.device.record_order(name)
    assert set(list_next_ids(phone)) == {"item-0", "item-1", "item-2"} - excluded_ids


@pytest.mark.parametrize("seed", list_seeds(3))
def test_each_of_500_unrelated_skus_names_its_product(seed):
    random = Random(seed)
    skus = [random.randbytes(random.choice([3, 16, 100])).hex() for _ in range(500)]
    largest = create_product(1, *(f"X{index}" for index in range(MAX_SKU_COUNT)), url="u" * 2000)
    phone = open_phone(LocalCatalog([create_product(0, *skus), largest]))
    candidates = phone.device._feed.candidates
    assert {find_named_row(phone, sku) for sku in skus} == {candidates.find_row("item-0")}
    assert sorted(list_next_ids(phone)) == ["item-0", "item-1"]


def create_large_product(index, sku_count, seed=0, **fields):
    random = Random(f"{index} {seed}")
    return create_product(index, *(random.randbytes(8).hex() for _ in range(sku_count)), **fields)


@pytest.mark.parametrize(("sku_count", "url_length"), [(1000, 9), (2048, 9), (MAX_SKU_COUNT, 9), (30, 2900)])
@pytest.mark.parametrize("arrival", ["first block", "pack", "new row", "edit", "other SKUs"])
def test_each_sku_of_a_long_list_names_its_product(sku_count, url_length, arrival):
    product = create_large_product(1500 if arrival == "pack" else 3, sku_count, url="u" * url_length)
    others = [
        create_large_product(4, 2048),
        *map(create_product, range(5, 1400 if arrival == "pack" else 40)),
    ]
    first_versions = {
        "new row": [],
        "edit": [msgspec.structs.replace(product, skus=product.skus[:3])],
        "other SKUs": [create_large_product(3, sku_count, 1, url=product.url)],
    }
    catalog = LocalCatalog([*others, *first_versions.get(arrival, [product])])
    phone = open_phone(catalog)
    catalog.apply_changes([product])
    phone.run_for(160)
    restart_offline(phone)
    candidates = phone.device._feed.candidates
    assert {find_named_row(phone, sku) for sku in product.skus} == {candidates.find_row(product.item_id)}
    for index in range(200):
        phone.device.hide_item(f"unknown-{index}")
    phone.device.record_order(product.skus[-1])
    assert sorted(list_next_ids(phone)) == sorted(item.item_id for item in others)


def test_related_item_outside_the_library_has_its_whole_list():
    product = create_large_product(1500, MAX_SKU_COUNT)
    items = [*map(create_product, range(1500)), product]
    catalog = LocalCatalog(items, related_items={"item-1": ["item-1500"]}, slot_count=1024)
    (related,) = describe_related_items(catalog.view, "item-1")
    assert list(decode_sku_codes("item-1500", related.sku_list)) == list(map(compute_sku_code, product.skus))


def test_filter_excludes_a_product_whose_codes_exceed_the_response():
    products = [create_large_product(index, MAX_SKU_COUNT) for index in range(150)]
    phone = open_phone(LocalCatalog(products))
    feed = phone.device._feed
    product = next(each for each in products if find_named_row(phone, each.skus[0]) is None)
    tile = feed.create_tile(feed.candidates.find_row(product.item_id))
    assert phone.device.refresh_tile(tile)
    phone.device.record_order(product.skus[-1])
    assert phone.device.refresh_tile(tile) is None
    item_ids = list_next_ids(phone)
    assert product.item_id not in item_ids and len(item_ids) > 135


def test_earlier_sdk_shows_a_product_with_a_long_list(monkeypatch):
    for module in ("tables", "sync_body"):
        monkeypatch.setattr(f"splitrank.protocol.{module}.append_sku_codes", lambda table, _: table)
    catalog = LocalCatalog([create_large_product(0, MAX_SKU_COUNT)])
    phone = open_phone(catalog)
    catalog.apply_changes([create_large_product(index, 2048) for index in range(2)])
    phone.run_for(240)
    library = phone.device._feed.candidates.cache.library
    assert max(len(library.get_text("display", slot)) for slot in range(2)) <= MAX_DISPLAY_LENGTH
    assert sorted(list_next_ids(phone)) == ["item-0", "item-1"]


def test_library_of_an_earlier_sdk_resolves_skus_after_the_upgrade(monkeypatch):
    with monkeypatch.context() as patch:
        items_part, *other_parts = block_records.BLOCK_PARTS
        parts = items_part._replace(text_names=("display",)), *other_parts
        patch.setattr("splitrank.device.cache_records.BLOCK_PARTS", parts)
        phone = open_phone(LocalCatalog([create_product(index) for index in range(300)]))
    answer = phone.answer
    restart_offline(phone)
    assert phone.device._feed.candidates.cache.library.texts["sku_codes"] == (b"", b"")
    phone.device.record_order("item-5-M")
    assert len(item_ids := list_next_ids(phone)) == 299 and "item-5" not in item_ids
    phone.answer = answer
    phone.open_feed()
    restart_offline(phone)
    candidates = phone.device._feed.candidates
    assert candidates.get_display(find_named_row(phone, "item-299-S")).item_id == "item-299"


@pytest.mark.virtual_time
async def test_stored_catalog_gets_current_sku_lists(tmp_path, monkeypatch):
    async def list_codes():
        displays = (item.display for item in (await catalog.get_served_items()).values())
        return [code for each in displays for code in decode_sku_codes(each.item_id, each.sku_list)]

    monkeypatch.setattr(indexing, "encode_sku_list", lambda *_: "")
    async with open_catalog(tmp_path, [*create_items(3), create_product(3, "a", "item-4")]) as catalog:
        monkeypatch.undo()
        head = msgspec.structs.replace(await read_head(catalog.store), has_sku_index=False)
        await catalog.store.commit(expected={}, puts={HEAD_KEY: encode_head(head)})
        assert await list_codes() == []
        await catalog.writer.index_skus()
        assert await list_codes() == [compute_sku_code("a"), compute_sku_code("item-4")]
        await catalog.writer.apply_changes([create_item(4)], [])
        await catalog.writer.index_skus()
        assert await list_codes() == [compute_sku_code("a")]
        head = await read_head(catalog.store)
        await catalog.writer.index_skus()
        assert head.has_sku_index and (await read_head(catalog.store)).revision == head.revision
