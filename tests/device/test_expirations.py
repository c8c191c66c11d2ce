"""A device without a sync shows no item after its expiration date, whichever way the item reached it."""

import dataclasses
import itertools
import math
from datetime import UTC, datetime
from functools import partial
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from fixtures.catalog import CompactClient, create_claims, create_item, create_items
from fixtures.catalog_phone import CatalogPhone
from fixtures.clocks import override_clock
from fixtures.scripted_gateway import START_TIME
from fixtures.seeds import list_seeds
from fixtures.shop_model import CURRENCIES
from splitrank.candidates.local import LocalCatalog
from splitrank.candidates.personal_slates import Candidate
from splitrank.catalog.item import Offer
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.readers.files import read_catalog
from splitrank.device.cache import SyncState
from splitrank.device.candidates import build_candidate_set
from splitrank.device.library import EMPTY_TEXTS
from splitrank.protocol.personal_slates import format_personal_slate

DAY = 86_400
END_TIME = START_TIME + DAY


@pytest.fixture(autouse=True)
def _use_start_time():
    with override_clock(get_unix_time=lambda: START_TIME):
        yield


def open_phone(catalog, **options):
    phone = CatalogPhone(catalog, **options)
    phone.open_feed()
    return phone


def list_tiles(phone):
    return {tile.item_id: tile for tile in phone.device.open_surface("all").get_next_tiles(2000)}


def set_date(catalog, index, date):
    catalog.apply_changes([ItemPatch(f"item-{index}", {"expiration_date": date})])


def draw_item(random, index):
    def draw_date():
        return random.choice([None, START_TIME + DAY * random.randint(1, 3)])

    offers = [Offer(region, expiration_date=draw_date()) for region in ("DE", "FR")]
    return replace(
        create_item(index, price=f"{random.randint(1, 2)}.00"),
        available=random.random() < 0.9,
        expiration_date=draw_date(),
        offers=tuple(each for each in offers if each.expiration_date),
    )


@pytest.mark.parametrize("region", ["", "DE"])
@pytest.mark.parametrize("seed", list_seeds(2))
def test_offline_device_shows_exactly_the_unexpired_items(seed, region):
    random = Random(seed)
    items = {index: draw_item(random, index) for index in range(40)}
    catalog = LocalCatalog(list(items.values()))
    phone = open_phone(catalog, claims=create_claims(region=region))
    for _ in range(4):
        changed = {index: draw_item(random, index) for index in random.sample(range(50), 15)}
        catalog.apply_changes(list(changed.values()))
        items |= changed
        phone.sync_again()
    phone.answer = lambda *_: None
    phone.restart()
    tiles = list_tiles(phone).values()
    for _ in range(4):
        expected = {
            item.item_id
            for item in items.values()
            if item.available
            and phone.clock.get_unix_time() < (item.expiration_date or math.inf)
            and phone.clock.get_unix_time() < (item.get_offer(region).expiration_date or math.inf)
        }
        assert {tile.item_id for tile in tiles if phone.device.refresh_tile(tile)} == expected
        assert list_tiles(phone).keys() == expected
        phone.clock.now += DAY
    assert {tile.item_id for tile in phone.device.get_next_tiles(100)} == expected


def test_tiles_outside_the_library_expire_without_a_sync():
    items = create_items(1100)
    items[1024:] = [replace(item, expiration_date=START_TIME + 100) for item in items[1024:]]
    related_items = {"item-1": ["item-1098", "item-1099"], "item-2": ["item-1096"]}
    catalog = LocalCatalog(items, related_items=related_items, slot_count=1024)
    phone = open_phone(catalog, claims=create_claims(orders=["item-2"]))
    cursor = phone.device.get_personal_slate_status().cursor
    slate, _ = catalog.create_slate_catalog().create_slate([Candidate("item-1097", 1)], "", cursor)
    assert phone.device.set_personal_slate(format_personal_slate(slate))
    phone.device.set_related_items(msgspec.to_builtins(describe_related_items(catalog.view, "item-1")))
    tiles = [*phone.device.get_next_tiles(1), *list_tiles(phone).values()]
    tiles = [tile for tile in tiles if not tile.is_in_library]
    # An inline item of the response, one of the personal slate and one of the page.
    assert {"item-1096", "item-1097", "item-1098"} <= {tile.item_id for tile in tiles}
    assert all(map(phone.device.refresh_tile, tiles))
    phone.clock.now += 100
    assert not any(map(phone.device.refresh_tile, tiles))
    assert all(tile.is_in_library for tile in phone.device.get_next_tiles(1100))


@pytest.mark.parametrize(("date", "is_kept"), [(START_TIME + 100, False), (START_TIME + 30 * DAY, True)])
def test_only_a_near_date_withdraws_an_earlier_tile_outside_the_library(date, is_kept):
    catalog = LocalCatalog(create_items(1100), related_items={"item-1": ["item-1099"]}, slot_count=1024)
    phone = open_phone(catalog)
    phone.device.set_related_items(msgspec.to_builtins(describe_related_items(catalog.view, "item-1")))
    (tile,) = phone.device.get_next_tiles(1)
    set_date(catalog, 1099, date)
    phone.sync_again()
    assert bool(phone.device.refresh_tile(tile)) == is_kept


def test_later_sync_overrides_a_date_whose_change_the_device_missed(monkeypatch):
    """A gateway of release 0.5.0 sends no row for it."""
    catalog = LocalCatalog([create_item(0, expiration_date=START_TIME + 100), create_item(1)])
    phone = open_phone(catalog)
    monkeypatch.setattr("splitrank.candidates.frames.read_end_revisions", lambda *_: 0)
    set_date(catalog, 0, START_TIME + DAY)
    phone.sync_again()
    phone.clock.now += 200
    assert list(list_tiles(phone)) == ["item-1"]
    phone.sync_again()
    assert list_tiles(phone).keys() == {"item-0", "item-1"}


@pytest.mark.parametrize("has_first_date", [False, True])
@pytest.mark.parametrize("has_noticed_schedules", [False, True])
def test_library_of_an_earlier_sdk_gets_its_dates_after_the_upgrade(has_first_date, has_noticed_schedules):
    catalog = LocalCatalog(
        [create_item(0, expiration_date=has_first_date * END_TIME or None), create_item(1)]
    )
    sync = partial((client := CompactClient()).catch_up, catalog)
    sync()
    set_date(catalog, 0, END_TIME)
    sync()
    library, state = client.cache.library, client.cache.state
    state = replace(state, first_schedule_revision=int(has_noticed_schedules))
    # Release 0.5.0 stores the fields up to that one.
    field_count = state.__struct_fields__.index("first_schedule_revision") + 1
    state = SyncState(**{name: getattr(state, name) for name in state.__struct_fields__[:field_count]})
    library = dataclasses.replace(library, texts={**library.texts, "offer_end": (EMPTY_TEXTS,)})
    client.cache = dataclasses.replace(client.cache, state=state).replace_library(library)
    sync()
    sync()
    assert client.cache.library.list_offer_ends()[1].tolist() == [END_TIME]
    assert client.create_request().catalog_revision == catalog.revision


def _format_date(day_count):
    return datetime.fromtimestamp(START_TIME + DAY * day_count, UTC).isoformat()


def draw_variant_rows(random):
    """Return a CSV file of one product whose variants have their own dates and stock in each region."""
    lines = ["item_id,variant_id,title,region,price,expiration_date,availability"]
    for index, (region, currency) in itertools.product(range(3), CURRENCIES.items()):
        if not region or random.random() < 0.4:
            date = random.choice(["", *map(_format_date, range(1, 4))])
            stock = random.choice(["in stock", "in stock", "out of stock"])
            lines.append(f"a,S{index},A,{region},{random.randint(1, 99)} {currency},{date},{stock}")
    return "\n".join(lines) + "\n"


@pytest.mark.parametrize("seed", list_seeds(3))
def test_offline_device_agrees_with_a_later_import_of_regional_variants(tmp_path, seed):
    def import_rows(catalog):
        file, stored = read_catalog(path), catalog.entries.get("a")
        items = file.items + file.unavailable_items
        catalog.apply_changes([file.create_import_patch(each, stored and stored.item) for each in items])

    def count_items(client, unix_time):
        return build_candidate_set(client.cache, 0).match_unexpired_rows(unix_time)[0].sum()

    random, path, catalog = Random(seed), tmp_path / "a.csv", LocalCatalog(create_items(1))
    clients = {region: CompactClient(region=region) for region in CURRENCIES}
    for _ in range(6):
        path.write_text(draw_variant_rows(random))
        import_rows(catalog)
        for client in clients.values():
            client.catch_up(catalog)
        for unix_time in range(START_TIME + DAY, START_TIME + 4 * DAY, DAY):
            with override_clock(get_unix_time=partial(float, unix_time)):
                import_rows(later_catalog := LocalCatalog(create_items(1)))
                for region, client in clients.items():
                    (later_client := CompactClient(region=region)).catch_up(later_catalog)
                    assert count_items(client, unix_time) == count_items(later_client, unix_time)
