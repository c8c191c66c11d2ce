"""An offline device shows the price that applies at each time, whichever way the item reached it."""

from dataclasses import replace
from functools import partial
from random import Random

import msgspec
import numpy as np
import pytest

from fixtures.catalog import CompactClient, IndexClient, create_claims, create_items
from fixtures.catalog_phone import CatalogPhone
from fixtures.clocks import override_clock
from fixtures.seeds import list_seeds
from fixtures.shop_model import CURRENCIES, DAY, START_TIME, draw_shop, list_tiles, write_file
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.item import CatalogItem, Variant
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.variants import resolve_item
from splitrank.catalog.view import PRICES, SCHEDULES, CatalogView, compact_segments
from splitrank.device.candidates import build_candidate_set
from splitrank.device.library import EMPTY_TEXTS
from splitrank.device.tiles import read_catalog_fields


def import_file(catalog, path, content):
    path.write_text(content)
    file, stored = read_catalog(path), {key: entry.item for key, entry in catalog.entries.items()}
    items = file.items + file.unavailable_items
    catalog.apply_changes([file.create_import_patch(each, stored.get(each.item_id)) for each in items])


def list_offline_tiles(client, unix_time):
    candidates, device_time = (
        build_candidate_set(client.cache, 0),
        unix_time - client.cache.state.clock_offset_seconds,
    )
    tiles = (
        read_catalog_fields(candidates, row, device_time) for row in np.flatnonzero(candidates.pool.is_listed)
    )
    return {
        each["item_id"]: (
            each["title"],
            each["brand"],
            int(each["price"]) if each["price"] else None,
            each["currency"],
        )
        for each in tiles
        if not each["item_id"].startswith("item-")
    }


def open_phone(catalog, region=""):
    phone = CatalogPhone(catalog, create_claims(region=region))
    return phone, int(phone.clock.get_unix_time())


@pytest.mark.parametrize("seed", list_seeds(6))
def test_offline_prices_are_those_of_the_shop_model(tmp_path, seed):
    random, catalog, shop = Random(seed), LocalCatalog(create_items(3)), {}
    clients = [kind(region=region) for kind in (IndexClient, CompactClient) for region in CURRENCIES]
    for sync_time in range(START_TIME - DAY, START_TIME + 2 * DAY, DAY // 2):
        shop |= draw_shop(random, "csv")
        with override_clock(get_unix_time=partial(float, sync_time)):
            import_file(catalog, tmp_path / "a.csv", write_file(shop, "csv"))
        if random.random() < 0.3:
            catalog.view = CatalogView([compact_segments(catalog.view.segments, [catalog.feature_space])])
        for client in random.sample(clients, 6):
            client.catch_up(catalog) if isinstance(client, CompactClient) else client.sync(
                catalog.get_index()
            )
            for unix_time in range(sync_time, START_TIME + 4 * DAY, DAY):
                expected = list_tiles(shop, client.claims.region.decode(), unix_time)
                assert list_offline_tiles(client, unix_time) == expected


@pytest.mark.parametrize("seed", list_seeds(12))
def test_change_in_one_region_writes_only_its_prices_and_equals_a_first_import(tmp_path, seed):
    random, catalog, regions = Random(seed), LocalCatalog(create_items(3)), ("DE", "FR", "JP")
    clients = [CompactClient(region=region) for region in ("", *regions)]
    header, end = (
        "id,sku,title,price,sale_price,sale_end,offers.DE.price,offers.FR.price\n",
        START_TIME + 2 * DAY,
    )
    rows = f"a,S,A,100,{random.choice([f'40,{end}', ','])},101,102\n" + random.choice(
        ["", "a,M,A,60,,,61,\n"]
    )
    with override_clock(get_unix_time=partial(float, START_TIME)):
        import_file(catalog, tmp_path / "a.csv", header + rows)
        for _ in range(6):
            start = START_TIME + random.randrange(3) * DAY
            sale = {"sale_price": str(random.randrange(10, 59)), "sale_start": start, "sale_end": start + DAY}
            region, values = random.choice(regions), random.choice([sale, sale, {"price": "70"}, None])
            revision = catalog.view.get_max_revision("")
            catalog.apply_changes([ItemPatch("a", {"offers": {region: values}})])
            item = catalog.entries["a"].item
            if item.variant_period and item.variant_period[1]:
                for other in {"", *regions} - {region}:
                    assert catalog.view.get_chain(PRICES + other).max_revision <= revision
            fresh_catalog = LocalCatalog([*create_items(3), item])
            for client in clients:
                client.catch_up(catalog)
                (fresh := CompactClient(region=client.claims.region.decode())).catch_up(fresh_catalog)
                for unix_time in range(START_TIME, START_TIME + 4 * DAY, DAY):
                    assert list_offline_tiles(client, unix_time) == list_offline_tiles(fresh, unix_time)


def test_item_outside_the_library_has_its_schedule(tmp_path):
    catalog, client = LocalCatalog(create_items(1100)), CompactClient(max_block_count=4)
    rows = (f"{index},S,A,100,40,{START_TIME}\n{index},M,A,60,,\n" for index in range(300))
    import_file(
        catalog, tmp_path / "a.csv", "id,variant_id,title,price,sale_price,sale_end\n" + "".join(rows)
    )
    client.sync_catalog(catalog, max_bytes=10**6)
    inline_items = client.cache.slate.inline_items
    assert any(inline_items.get_text("price_schedule", slot) for slot in range(inline_items.slot_count))
    assert {tile[2] for tile in list_offline_tiles(client, START_TIME).values()} == {60}


def test_regional_sale_starts_and_ends_offline_during_the_sale_of_its_item():
    catalog = LocalCatalog(create_items(1))
    phone, now = open_phone(catalog, "DE")
    offer = {"sale_price": "60", "sale_start": now + DAY, "sale_end": now + 2 * DAY}
    values = {"price": "100", "sale_price": "80", "sale_end": now + 3 * DAY, "offers": {"DE": offer}}
    with override_clock(get_unix_time=partial(float, now)):
        catalog.apply_changes([ItemPatch("item-0", values)])
    phone.open_feed()
    phone.answer = lambda *_: (503, b"")
    for expected in ("80", "60", "80", "100"):
        phone.restart()
        (tile,) = phone.device.get_next_tiles(1)
        assert (tile.price, tile.regular_price) == (expected, "100")
        phone.run_for(DAY)


def list_prices_of_daily_sales(tmp_path):
    """Return the offline price on each of 50 days. On day N, another variant is on sale for N."""
    catalog, client = LocalCatalog(create_items(1)), CompactClient()
    times = range(START_TIME, START_TIME + 50 * DAY, DAY)
    rows = (f"a,{index},A,100,{index + 1},{time},{time + DAY}\n" for index, time in enumerate(times))
    import_file(
        catalog, tmp_path / "a.csv", "id,sku,title,price,sale_price,sale_start,sale_end\n" + "".join(rows)
    )
    client.catch_up(catalog)
    return [list_offline_tiles(client, time)["a"][2] for time in times]


def test_offline_device_shows_no_price_after_the_last_change_that_fits(tmp_path):
    assert list_prices_of_daily_sales(tmp_path) == [1, 2, 3, 4, 5, 6, *[None] * 44]


def test_offline_device_shows_no_price_after_more_dates_than_are_examined(tmp_path):
    """The first 20 sales leave the cheapest variant as it is, and the last one undercuts it."""
    catalog, client = LocalCatalog(create_items(1)), CompactClient()
    starts = range(START_TIME, START_TIME + 42 * DAY, 2 * DAY)
    rows = [f"a,{time},A,100,{90 if time < starts[-1] else 5},{time},{time + DAY}\n" for time in starts]
    header = "id,sku,title,price,sale_price,sale_start,sale_end\na,S,A,60,,,\n"
    import_file(catalog, tmp_path / "a.csv", header + "".join(rows))
    client.catch_up(catalog)
    assert [list_offline_tiles(client, time)["a"][2] for time in (starts[10], starts[-1])] == [60, None]


def test_index_without_schedules_gets_regional_prices_at_the_next_date(tmp_path):
    catalog = LocalCatalog(create_items(1))
    content = (
        "id,sku,title,price,sale_price,sale_start,sale_end,offers.DE.available\n"
        f"a,S,A,100,40,{START_TIME},{START_TIME + DAY},no\na,M,A,60,,,,\n"
    )
    import_file(catalog, tmp_path / "a.csv", content)
    catalog.view = CatalogView(
        [{k: v for k, v in each.items() if not k.startswith(SCHEDULES)} for each in catalog.view.segments]
    )
    with override_clock(get_unix_time=partial(float, START_TIME)):
        catalog.apply_changes([ItemPatch("a", {})])
    for region, expected in [("", 40), ("DE", 60)]:
        (client := CompactClient(region=region)).catch_up(catalog)
        assert list_offline_tiles(client, START_TIME)["a"][2] == expected


def test_held_item_without_a_sale_gets_and_loses_a_schedule(tmp_path):
    catalog, client = LocalCatalog(create_items(1)), CompactClient()
    for sale, expected in [(",", 60), (f"40,{START_TIME}", 40), (",", 60)]:
        content = f"id,sku,title,price,sale_price,sale_start\na,S,A,100,{sale}\na,M,A,60,,\n"
        import_file(catalog, tmp_path / "a.csv", content)
        client.catch_up(catalog)
        assert list_offline_tiles(client, START_TIME)["a"][2] == expected


@pytest.mark.parametrize("has_first_item", [False, True])
@pytest.mark.parametrize("is_upgraded", [False, True])
def test_library_of_an_earlier_sdk_gets_its_schedules_after_the_upgrade(has_first_item, is_upgraded):
    variants = Variant(price="100", sale_price="40", sale_end=START_TIME), Variant(price="60")
    item = resolve_item(CatalogItem("a", "A", variant_rows=variants), START_TIME - DAY)
    catalog, client = LocalCatalog(create_items(1100) + [item] * has_first_item), CompactClient()
    sync = partial(client.catch_up, catalog)
    sync()
    catalog.apply_changes([item])
    sync()
    if is_upgraded:
        library = client.cache.library
        texts = {**library.texts, "price_schedule": (EMPTY_TEXTS,) * library.block_count}
        state = msgspec.structs.replace(client.cache.state, first_schedule_revision=0)
        client.cache = replace(client.cache, state=state).replace_library(replace(library, texts=texts))
    responses = sync() + sync()
    assert list_offline_tiles(client, START_TIME)["a"][2] == 60 and len(client.get_items()) == 1101
    refill_count = sum(not each.kept_block_count for each in responses + sync())
    assert refill_count == (is_upgraded and has_first_item)
    assert client.create_request().catalog_revision == catalog.revision


@pytest.mark.parametrize("seed", list_seeds(6))
def test_schedule_that_is_cut_anywhere_gives_the_right_price_or_none(tmp_path, monkeypatch, seed):
    random = Random(seed)
    for max_length in (0, 45, 90):
        monkeypatch.setattr("splitrank.protocol.price_schedules.MAX_SCHEDULE_LENGTH", max_length)
        catalog, shop = LocalCatalog(create_items(1)), draw_shop(random, "csv")
        import_file(catalog, tmp_path / "a.csv", write_file(shop, "csv"))
        for region in CURRENCIES:
            (client := CompactClient(region=region)).catch_up(catalog)
            for unix_time in range(START_TIME - DAY, START_TIME + 4 * DAY, DAY):
                expected = list_tiles(shop, region, unix_time)
                for item_id, tile in list_offline_tiles(client, unix_time).items():
                    assert tile[2:] in (expected[item_id][2:], (None, ""))
