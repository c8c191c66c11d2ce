"""Answers after a change of the feature space that was prepared while the previous one was served."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from fixtures.catalog import create_item
from fixtures.feed_settings import LocalShop
from splitrank.candidates import space_warming
from splitrank.candidates.layout import Fragment
from splitrank.candidates.space_warming import SpaceWarmer
from splitrank.gateway.sync import read_span
from splitrank.gateway.variants import VariantSelector


def list_items(phone):
    tiles = phone.device.get_next_tiles(2000)
    return {
        tile.item_id: (tile.title, tile.price, tile.label, tile.item["vector"].tobytes()) for tile in tiles
    }


def assert_items_are_current(shop, phone, changed_items, removed_ids=frozenset()):
    """A new device gets the same cached fragments, so `phone` is also compared with the catalog's changes."""
    phone.sync_again()
    items, expected = list_items(phone), list_items(shop.open_phone())
    assert items.keys().isdisjoint(removed_ids)
    held_items = [item for item in changed_items if item.item_id in items]
    assert held_items and all(items[item.item_id][:2] == (item.title, item.price) for item in held_items)
    assert len(common_ids := items.keys() & expected.keys()) > 100
    assert all(items[item_id] == expected[item_id] for item_id in common_ids)


def start_warming(shop, monkeypatch):
    """Re-encode the catalog, and repeat every sync in the new space. Return the function that releases it."""
    catalog, (settings, controls, *_) = shop.catalog, shop.selector.inputs
    space, run_kernel = catalog.reencode(), catalog.assembler.run_kernel
    index = catalog.get_index(space)
    selector = VariantSelector(settings, controls, space, previous=shop.selector)
    index.copies_regions, warmer = True, SpaceWarmer(catalog.pack_lister, index, shop.model, selector)

    def run_and_repeat(entry_point, sync):
        status, fields = run_kernel(entry_point, sync), sync.fields
        catalog.get_index(space)
        warmer.repeat_sync(
            catalog.assembler.work, read_span(fields["message"]), fields["claims"], fields["max_bytes"]
        )
        return status

    def release_space():
        monkeypatch.setattr(catalog.assembler, "run_kernel", run_kernel)
        shop.model, shop.selector = replace(shop.model, version=2, feature_space=space), selector

    monkeypatch.setattr(catalog.assembler, "run_kernel", run_and_repeat)
    return release_space


@pytest.fixture
def shop(caplog):
    shop = LocalShop()
    shop.set_campaign("a", "boost", range(1400, 1420), interval=1, label="Ad")
    yield shop
    assert not caplog.get_records("call")


async def test_first_sync_in_a_warm_space_encodes_no_vectors(shop, monkeypatch):
    monkeypatch.setattr(space_warming, "_SLICE_SECONDS", math.inf)
    sampled_phone, other_phone = shop.open_phone(), shop.open_phone()
    shop.catalog.apply_changes(
        lamps := [create_item(index, brand="Other", title="Lamp") for index in range(10)]
    )
    release_space = start_warming(shop, monkeypatch)
    sampled_phone.sync_again()
    release_space()
    missed_kinds, add_fragment = set(), shop.catalog.assembler._add_fragment
    monkeypatch.setattr(
        shop.catalog.assembler, "_add_fragment", lambda key: (missed_kinds.add(key[0]), add_fragment(key))
    )
    other_phone.sync_again()
    assert shop.responses[-1].model.feature_space == shop.model.feature_space
    assert {Fragment.REGION} <= missed_kinds <= {Fragment.REGION, Fragment.PACK_LIST, Fragment.PAGE}
    assert_items_are_current(shop, other_phone, lamps)


@pytest.mark.parametrize("seed", range(4))
async def test_both_spaces_follow_changes_during_warming(shop, monkeypatch, seed):
    monkeypatch.setattr(space_warming, "_SLICE_SECONDS", math.inf if seed % 2 else -1)
    rng, phones, changed_indexes = Random(seed), [shop.open_phone() for _ in range(4)], set()
    changed_items, removed_ids = [], []

    def change_items_and_sync():
        indexes = rng.sample(sorted({*range(200), *range(1400, 1420)} - changed_indexes), 12)
        changed_indexes.update(indexes)
        changed_items.extend(create_item(index, title=f"Desk {index}") for index in indexes[:4])
        changed_items.extend(create_item(index, price=f"{index + 1}.00") for index in indexes[4:8])
        removed_ids.extend(f"item-{index}" for index in indexes[8:])
        shop.catalog.apply_changes(changed_items[-8:], removed_ids[-4:])
        rng.choice(phones[1:]).sync_again()

    release_space = start_warming(shop, monkeypatch)
    for _ in range(4):
        change_items_and_sync()
    assert_items_are_current(shop, phones.pop(), changed_items, removed_ids)
    change_items_and_sync()
    release_space()
    for phone in phones:
        phone.sync_again()
        assert_items_are_current(shop, phone, changed_items, removed_ids)
