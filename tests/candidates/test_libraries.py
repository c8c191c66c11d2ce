import random

import numpy as np
import pytest
from msgspec.structs import replace

from fixtures.catalog import CompactClient, IndexClient, create_item, create_items
from fixtures.libraries import REGIONS, change_catalog_and_client, check_client
from fixtures.seeds import list_seeds
from splitrank.candidates import offers
from splitrank.candidates.encoding_budget import EncodingBudget
from splitrank.candidates.frames import FrameEncoder
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.plan_candidates import MAX_LIBRARY_BYTES
from splitrank.protocol.tables import NO_SLOT


@pytest.mark.slow
@pytest.mark.parametrize("seed", list_seeds(4))
def test_device_of_any_age_catches_up_to_exactly_the_current_items(seed, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr(EncodingBudget, "is_exhausted", property(lambda _: rng.random() < 0.2))
    monkeypatch.setattr("splitrank.candidates.library._VECTOR_PRECISION_BITS", 1 + seed % 3)
    monkeypatch.setattr("splitrank.candidates.library._OFFER_PRECISION_BITS", (1 + seed % 3, 0))
    monkeypatch.setattr("splitrank.candidates.pack_listing._MAX_BACKLOG_BYTES", 12_000)
    catalog = LocalCatalog(create_items(1900), slot_count=1700)
    spaces = [catalog.feature_space]
    clients = [IndexClient(rng.choice([5, 255, 255]), region=region) for region in REGIONS * 3]
    for _ in range(120):
        client = change_catalog_and_client(rng, catalog, spaces, clients)
        client.sync(catalog.get_index(spaces[-1]))
        check_client(catalog, client)


@pytest.mark.slow
def test_repricing_and_stockouts_behind_the_first_slots_resend_no_item():
    catalog, client = LocalCatalog(create_items(3000)), IndexClient()
    client.sync(catalog.get_index())
    for count, values, max_bytes in [
        (120, {"price": "1.00"}, 1000),
        (3000, {"sale_price": "0.50"}, 5300),
        (2000, {"available": False}, 1150),
        (2000, {"available": True}, 1000),
    ]:
        catalog.apply_changes([ItemPatch(f"item-{index}", values) for index in range(3000 - count, 3000)])
        body = client.sync_once(catalog.get_index())
        assert body.response.kept_block_count == 12 and client.is_current()
        assert body.updates and all(table.attributes is None for table in body.updates)
        assert client.response_size < max_bytes
        check_client(catalog, client)


@pytest.mark.slow
def test_library_is_bounded_in_bytes_and_fills_with_the_second_sync():
    rng = random.Random(1)
    catalog = LocalCatalog([create_item(index, image=rng.randbytes(200).hex()) for index in range(11_000)])
    client, byte_count = IndexClient(), 0
    for _ in range(2):
        assert client.sync_once(catalog.get_index()).response.block_count >= 4
        byte_count += client.response_size + sum(map(len, client.packs))
    assert client.is_current() and 0.4 < byte_count / MAX_LIBRARY_BYTES < 0.5  # It is nearly all text.


@pytest.mark.slow
def test_cursors_just_before_a_sale_share_its_overlay(monkeypatch):
    catalog, clients = LocalCatalog(create_items(3000)), [IndexClient() for _ in range(6)]
    for index, client in enumerate(clients):
        catalog.apply_changes([ItemPatch(f"item-{2990 + index}", {"price": "1.25"})])
        client.sync(catalog.get_index())
    catalog.apply_changes([ItemPatch(f"item-{index}", {"sale_price": "0.50"}) for index in range(2500)])
    row_counts, encode_offers = [], offers._encode_tables

    def record_overlay(step, slots, *arguments):
        row_counts.append(len(slots))
        return encode_offers(step, slots, *arguments)

    monkeypatch.setattr(offers, "_encode_tables", record_overlay)
    for index, client in enumerate(clients):
        catalog.apply_changes([ItemPatch(f"item-{index}", {"price": "2.25"})])
        client.sync(catalog.get_index())
        check_client(catalog, client)
    assert sum(row_count > 100 for row_count in row_counts) == 1


@pytest.mark.slow
def test_warm_index_encodes_no_block_even_for_a_new_feature_space(monkeypatch):
    catalog, returning_client = LocalCatalog(create_items(3000)), IndexClient()
    returning_client.sync(catalog.get_index())
    catalog.apply_changes([ItemPatch(f"item-{index}", {"title": f"Jacket {index}"}) for index in range(50)])
    catalog.apply_changes([ItemPatch(f"item-{index}", {"price": "1.25"}) for index in range(1500)])
    old_space, new_space = catalog.feature_space, catalog.reencode()
    catalog.get_index(old_space).warm_caches(max_cpu_seconds=60)
    for method_name in ("encode_block", "encode_vectors"):
        monkeypatch.setattr(FrameEncoder, method_name, None)
    for feature_space in (new_space, old_space):
        for client in (returning_client, returning_client, IndexClient()):
            client.max_pack_bytes = 0  # Packs are encoded outside the event loop.
            client.sync_once(catalog.get_index(feature_space))
            assert client.cache.state.feature_space == feature_space
            check_client(catalog, client)


@pytest.mark.slow
def test_new_feature_space_keeps_the_items_and_paces_their_vectors():
    catalog, client = LocalCatalog(create_items(9000)), IndexClient(orders=["item-5"])
    client.sync(catalog.get_index())
    catalog.reencode()
    response = client.sync_once(catalog.get_index()).response
    assert response.kept_block_count == 36 and 0 < response.vector_block_count <= 4
    assert client.response_size < 16_000 and len(client.get_slate()) >= 300
    assert all(any(item.vector) for item in client.get_slate().values())
    response = client.sync_once(catalog.get_index()).response
    assert (response.applied_pack_count, response.vector_block_count) == (1, 36)


def test_slots_change_only_by_the_allowed_swaps_unless_the_ranking_is_replaced():
    items = [create_item(index, title="") for index in range(6000)]
    catalog, client = LocalCatalog(items, slot_count=3072), IndexClient()
    client.sync(catalog.get_index())
    # Every rank moves a little, 40 items rise into the library's range, and one of them to the top.
    catalog.apply_changes(
        [replace(item, sales_rank=item.sales_rank * 9 // 8) for item in items[:-40]]
        + [replace(item, sales_rank=3 if item is items[-1] else 2500) for item in items[-40:]]
    )
    catalog.plan_libraries(swap_count=10)
    updates = client.sync_once(catalog.get_index()).updates
    assert [table.row_count for table in updates if table.attributes is not None] == [11]
    item_numbers = client.cache.library.columns["item_number"]
    assert np.count_nonzero(item_numbers >= 5960) == 10 and 5999 in item_numbers[:1024]
    catalog.apply_changes([replace(item, sales_rank=6001 - item.sales_rank) for item in items])
    catalog.plan_libraries()
    assert client.sync_once(catalog.get_index()).response.kept_block_count == 0
    assert client.cache.library.columns["item_number"][:1024].min() > 4500


def test_related_slots_follow_the_table_the_orders_and_reassigned_slots():
    orders = [(buyer, f"item-{index}") for buyer in "abc" for index in (1, 2, 3)]
    items = [create_item(index, title="") for index in range(400)]
    catalog = LocalCatalog(items, orders=orders, related_items={"item-1": ["item-9", "unknown"]})
    client = IndexClient()

    def list_related_ids(item_number):
        client.sync(catalog.get_index())
        library = client.cache.library
        (slots,) = library.columns["related_slots"][library.columns["item_number"] == item_number]
        return [library.get_display(slot).item_id for slot in slots.tolist() if slot != NO_SLOT]

    assert [list_related_ids(1), list_related_ids(2)] == [["item-9"], ["item-1", "item-3"]]
    catalog.apply_changes([create_item(500)], ["item-3"])
    assert list_related_ids(2) == ["item-1"]


@pytest.mark.slow
def test_largest_items_fit_in_responses_even_if_all_of_them_change():
    rng = random.Random(1)
    catalog, client = LocalCatalog([CatalogItem(f"{index:04}") for index in range(2000)]), IndexClient()
    client.sync(catalog.get_index())
    for _ in range(2):
        images = ("".join(map(chr, rng.choices(range(33, 127), k=2996))) for _ in range(2000))
        catalog.apply_changes([CatalogItem(f"{index:04}", image=image) for index, image in enumerate(images)])
        client.sync_once(catalog.get_index())
        assert len(client.get_slate()) >= 300
        for _ in range(150):  # Neither one pack nor one response holds the changes.
            client.sync_once(catalog.get_index())
        check_client(catalog, client)


def test_displaced_item_leaves_its_slot_although_the_successor_was_removed_before_the_sync():
    catalog = LocalCatalog(
        [create_item(index, sales_rank=index + 1) for index in range(3000)], slot_count=1024
    )
    client, successor = IndexClient(), create_item(2999, sales_rank=600)
    client.sync(catalog.get_index())
    previous_plan = catalog.view.get_plan("")[0]
    catalog.apply_changes([successor])
    catalog.plan_libraries(1)
    (slot,) = np.flatnonzero(previous_plan != catalog.view.get_plan("")[0]).tolist()
    catalog.apply_changes([], [successor.item_id], plans_libraries=False)
    client.sync(catalog.get_index())
    assert previous_plan[slot] not in client.cache.library.columns["item_number"]
    check_client(catalog, client)

    catalog.apply_changes([successor])
    catalog.plan_libraries(1)
    client.sync(catalog.get_index())
    assert successor.item_id in client.get_items()
    check_client(catalog, client)


def test_only_a_lasting_stockout_costs_an_item_its_slot():
    catalog = LocalCatalog(create_items(6000), slot_count=3072)
    plan, earlier_revision = catalog.view.get_plan("")[0], catalog.revision
    catalog.apply_changes([ItemPatch(f"item-{index}", {"available": False}) for index in range(2700, 3000)])
    swap_counts = []
    for stock_revision in (earlier_revision, catalog.revision):
        catalog.plan_libraries(10, stock_revision)
        swap_counts.append(np.count_nonzero(catalog.view.get_plan("")[0] != plan))
    assert swap_counts == [0, 10]


def test_first_sync_has_1024_items_with_long_signed_urls():
    rng = random.Random(1)
    images = (f"https://images.example/{rng.randbytes(1000).hex()}" for _ in range(1100))
    catalog = LocalCatalog([create_item(index, image=image) for index, image in enumerate(images)])
    client = CompactClient()
    client.sync_catalog(catalog)
    assert len(client.get_items()) >= 1024
