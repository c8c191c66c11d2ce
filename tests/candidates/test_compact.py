import dataclasses
import random
import tracemalloc
import weakref
from functools import partial

import msgspec
import numpy as np
import pytest

from fixtures.catalog import (
    DATAGRAM_LIMIT,
    CompactClient,
    create_claims,
    create_item,
    create_items,
    create_model,
)
from fixtures.clocks import override_clock
from fixtures.libraries import REGIONS, check_client, draw_values, read_expected_library
from fixtures.seeds import list_seeds
from splitrank.candidates import offers
from splitrank.candidates.categories import CATEGORY_SCORE
from splitrank.candidates.encoding_budget import EncodingBudget
from splitrank.candidates.item_groups import RELATED_SCORE
from splitrank.candidates.local import LocalCatalog
from splitrank.candidates.packs import RETENTION_SECONDS, PackStore, list_checkpoints
from splitrank.candidates.samples import SAMPLE_SCORE
from splitrank.candidates.steps import generate_steps, read_library
from splitrank.catalog.indexing import get_display_fields
from splitrank.catalog.pages import PAGE_SIZE, PageSets
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.view import PAGES, CatalogView, compact_segments
from splitrank.device.cache import apply_sync_response
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.datagrams import get_message_limit
from splitrank.protocol.messages import MAX_BLOCK_COUNT, GatewayAddress, SyncRequest
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.protocol.sync_body import decode_sync_body


def list_displays(catalog):
    return {get_display_fields(entry.item) for entry in catalog.entries.values()}


def check_offers(catalog, client, past_displays):
    """Prices and stock are current after every sync, while text may lag."""
    region = client.claims.region.decode()
    for item_id, item in client.get_items().items():
        entry = catalog.entries[item_id]
        assert (item.item_number, item.offer) == (entry.item_number, entry.item.resolve_offer(region))
        assert item.display in past_displays


def check_equals_new_library(catalog, client):
    check_client(catalog, client)
    space, region = client.cache.feature_space, client.claims.region.decode()
    expected = read_expected_library(catalog.get_index(space).state, space, region)
    expected = expected.resize_blocks(min(expected.block_count, client.max_block_count))
    is_available = expected.columns["availability"] == 1
    for name, column in expected.columns.items():
        if not name.startswith("sale_"):  # A period outlasts its sale price.
            assert np.array_equal(client.cache.library.columns[name][is_available], column[is_available]), (
                name
            )


@pytest.fixture
def catalog():
    return LocalCatalog(create_items(7000))


@pytest.fixture
def client(catalog):
    client = CompactClient()
    client.catch_up(catalog)
    return client


def change_items(catalog, count, create_values):
    rng = random.Random(catalog.revision)
    catalog.apply_changes(
        [ItemPatch(item_id, create_values(rng)) for item_id in rng.sample(list(catalog.entries), count)]
    )


def draw_price(rng):
    return {"price": f"{rng.randrange(100, 10**6) / 100:.2f}"}


def draw_image(rng):
    return {"image": f"https://images.example/{rng.randbytes(16).hex()}.jpg"}


def test_new_device_gets_a_slate_at_once_and_the_library_at_its_second_sync(catalog):
    client = CompactClient()
    response = client.sync_catalog(catalog, max_bytes=4 << 20)
    assert (response.block_count, len(response.packs), len(client.get_slate()) >= 300) == (4, 2, True)
    assert client.sync_catalog(catalog).block_count == 28 and client.response_size < 1000
    check_equals_new_library(catalog, client)


def test_sync_in_mid_session_fits_one_datagram_and_repeats_no_directory(catalog, client):
    model, gateway_counts = create_model(catalog.feature_space), []
    for names in ("abcd", "abcd", "abce"):
        change_items(catalog, 20, draw_price)
        change_items(catalog, 2, draw_image)
        gateways = tuple(GatewayAddress(f"https://{name}.example") for name in names)
        request = client.cache.create_request(b"")
        content = catalog.answer_sync(request, client.claims, model, gateways=gateways)
        client.cache = apply_sync_response(client.cache, body := decode_sync_body(content), 0.0)
        gateway_counts.append(len(body.response.gateways))
        assert len(content) <= get_message_limit(1, 1) and len(client.get_slate()) >= 300
    assert gateway_counts == [4, 0, 4]
    check_equals_new_library(catalog, client)


def test_new_version_has_weights_only_for_a_device_that_lacks_them(catalog, client):
    first_cache, sizes = client.cache, []
    for version, offset, cache in ((2, 0, None), (3, 1, None), (4, 1, None), (4, 1, first_cache)):
        model = create_model(catalog.feature_space, create_initial_weights() + offset)
        model, cache = msgspec.structs.replace(model, version=version), cache or client.cache
        request = cache.create_request(b"")
        body = decode_sync_body(catalog.answer_sync(request, client.claims, model))
        client.cache = apply_sync_response(cache, body, 0.0)
        assert client.cache.model == model
        sizes.append(len(body.response.model.weights))
    assert sizes == [0, len(model.weights)] * 2


def test_packs_and_rows_give_names_of_any_script_the_buckets_of_the_catalog():
    names = ["Straße > İÇ GİYİM", "ΟΔΟΣ", "Home > > KITCHEN", "a > b > C", ""]
    items = [
        create_item(index, category=names[index % 5], brand=names[index % 4 + 1]) for index in range(1400)
    ]
    catalog, client = LocalCatalog(items[:1350]), CompactClient()
    assert client.catch_up(catalog)[-1].applied_pack_count
    catalog.apply_changes(items[1350:])
    assert client.sync_catalog(catalog).rows
    check_equals_new_library(catalog, client)


def test_server_scores_are_those_of_the_planned_page_and_the_groups(catalog, client):
    client.claims = create_claims(orders=["item-5", "item-700", "item-3000"])
    response, slate = client.sync_catalog(catalog), client.cache.slate
    content = catalog.view.get_chain(PAGES).tables[-1].get_contents(slice(1))[0]
    pages = msgspec.msgpack.decode(content, type=PageSets)[MAX_BLOCK_COUNT]
    entries = list(zip(slate.slots.tolist(), slate.server_scores.tolist(), strict=True))
    assert entries[:PAGE_SIZE] in [
        sorted(zip(np.frombuffer(page.slots, "<u2").tolist(), page.scores, strict=True)) for page in pages
    ]
    popularities = client.cache.library.columns["popularity"].tolist()
    group_scores = {score - popularities[slot] for slot, score in entries[PAGE_SIZE:]}
    assert group_scores == {each.score for each in response.groups[1:]}
    assert group_scores == {SAMPLE_SCORE, CATEGORY_SCORE, RELATED_SCORE}


def test_plain_sync_is_refused_with_the_remedy(catalog):
    request = SyncRequest(token=b"", protocol_level=0)
    with pytest.raises(RefusalError, match="upgrade this app's SplitRank SDK") as error:
        catalog.answer_sync(request, create_claims(), create_model(catalog.feature_space))
    assert error.value.refusal.code == RefusalCode.MALFORMED


def test_sale_hides_the_blocks_whose_prices_do_not_fit_and_needs_no_pack(catalog, client):
    change_items(catalog, 7000, draw_price)
    displays = list_displays(catalog)
    response = client.sync_catalog(catalog)
    assert 0 < response.hidden_block_count < 20 and response.next_sync_ms == 1000 and not response.packs
    assert DATAGRAM_LIMIT - 3000 < client.response_size <= DATAGRAM_LIMIT and len(client.get_slate()) >= 300
    check_offers(catalog, client, displays)
    assert len(client.catch_up(catalog)) <= 2
    check_equals_new_library(catalog, client)


@pytest.mark.parametrize("last_change", [{"price": "1.23"}, {"available": False}])
def test_hidden_block_gets_the_offer_of_a_slot_that_was_assigned_just_before_the_cursor(
    catalog, client, last_change, monkeypatch
):
    """Only the second sale rounds the cursor to before the assignment."""
    change_items(catalog, 300, draw_price)
    catalog.apply_changes([create_item(8000)], ["item-6900"])
    catalog.plan_libraries()
    change_items(catalog, 100, draw_price)
    client.catch_up(catalog)
    displays, rng = list_displays(catalog), random.Random(0)
    catalog.apply_changes([ItemPatch("item-8000", last_change)], plans_libraries=False)
    catalog.apply_changes([ItemPatch(f"item-{index}", draw_price(rng)) for index in range(6900)])
    assert client.sync_catalog(catalog).hidden_block_count
    catalog.apply_changes([ItemPatch(f"item-{index}", {"price": "1.00"}) for index in range(1500)])
    catalog.pack_lister.is_overloaded = True  # The slot's row would otherwise correct the offer at once.
    monkeypatch.setattr("splitrank.candidates.pack_listing._OVERLOAD_ROW_BYTES", 0)
    while client.cache.state.hidden_block_count:
        client.sync_catalog(catalog)
        check_offers(catalog, client, displays)
    catalog.pack_lister.is_overloaded = False
    client.catch_up(catalog)
    check_equals_new_library(catalog, client)


def test_stockouts_that_ended_during_an_absence_cost_no_bytes(catalog, client):
    for is_available, count in ((False, 3000), (True, 2990)):
        patches = [ItemPatch(f"item-{2 * index}", {"available": is_available}) for index in range(count)]
        catalog.apply_changes(patches, plans_libraries=False)
    response = client.sync_catalog(catalog)
    assert sum(len(each.available_slots + each.unavailable_slots) for each in response.offers) < 30
    check_equals_new_library(catalog, client)


@pytest.mark.parametrize(("image_count", "pack_count"), [(1000, 0), (7000, 1)])
def test_prices_precede_a_backlog_of_images(catalog, client, image_count, pack_count):
    displays = list_displays(catalog)
    change_items(catalog, image_count, draw_image)
    change_items(catalog, 1000, draw_price)
    displays |= list_displays(catalog)
    response = client.sync_catalog(catalog)
    assert response.detail_lag and not response.hidden_block_count and len(response.packs) == pack_count
    assert client.response_size <= DATAGRAM_LIMIT and len(client.get_items()) == 7000
    check_offers(catalog, client, displays)
    assert len(client.catch_up(catalog)) <= 5
    check_equals_new_library(catalog, client)


def test_each_sync_after_a_release_refills_blocks_while_their_items_change(catalog, client):
    catalog.pack_lister.early_requests_per_second = 0
    catalog.reencode()
    other, responses = CompactClient(device="other"), []
    other.cache = client.cache
    other.catch_up(catalog)  # The gateway now has the frames of the items that are replaced below.
    catalog.apply_changes(
        [create_item(index, title="Other words", category="Other") for index in range(0, 7000, 500)],
        [f"item-{index}" for index in range(1, 7000, 700)],
    )
    catalog.apply_changes(create_items(7010)[7000:])
    for _ in range(6):
        responses.append(client.sync_catalog(catalog))
        assert client.response_size <= DATAGRAM_LIMIT
    assert not any(each.packs for each in responses) and client.is_current()
    check_equals_new_library(catalog, client)


@pytest.mark.parametrize("cause", ["overload", "no budget"])
def test_refill_in_syncs_waits_like_a_pack(catalog, client, cause):
    catalog.pack_lister.early_requests_per_second, catalog.pack_lister.is_overloaded = 0, cause == "overload"
    client.max_pack_bytes = 20_000 if cause == "no budget" else client.max_pack_bytes
    catalog.reencode()
    assert max(client.sync_catalog(catalog).vector_block_count for _ in range(4)) == 4


def test_nearly_full_gateway_refills_one_block_in_each_sync(catalog, client):
    catalog.pack_lister.early_requests_per_second, catalog.pack_lister.is_busy = 0, True
    catalog.reencode()
    assert [client.sync_catalog(catalog).vector_block_count for _ in range(4)] == [3, 5, 6, 7]


def test_release_spreads_one_pack_of_vectors_over_18_syncs(catalog, client):
    catalog.pack_lister.early_requests_per_second = catalog.pack_lister.refill_block_count = 0
    catalog.reencode()
    sync_counts = []
    for index in range(24):
        other = CompactClient(device=f"device-{index}")
        other.cache = client.cache
        other.sync_catalog(catalog)
        assert other.response_size <= DATAGRAM_LIMIT
        slate = other.get_slate()
        responses = other.catch_up(catalog)
        assert sum(each.applied_pack_count for each in responses) == 1
        sync_counts.append(len(responses))
    assert len(slate) >= 300 and all(any(item.vector) for item in slate.values())
    assert max(sync_counts) <= 18 and len(set(sync_counts)) > 9
    check_equals_new_library(catalog, other)


def test_device_keeps_its_turn_for_a_pack_while_blocks_are_hidden(catalog, client):
    catalog.pack_lister.early_requests_per_second = catalog.pack_lister.refill_block_count = 0
    catalog.reencode()
    change_items(catalog, 7000, draw_price)
    cache, listing_count = client.cache, 0
    for counter in range(18):
        state = msgspec.structs.replace(cache.state, slate_counter=counter)
        client.cache, client.packs = dataclasses.replace(cache, state=state), ()
        while client.sync_catalog(catalog).hidden_block_count:
            pass
        listing_count += len(client.packs)
    assert listing_count == client.cache.state.slate_counter - counter > 1


def test_busy_gateway_postpones_a_refill_until_the_next_sync(catalog, client):
    catalog.pack_lister.early_requests_per_second, catalog.pack_lister.is_busy = 0, True
    catalog.pack_lister.refill_block_count = 0
    catalog.reencode()
    assert not any(client.sync_catalog(catalog).packs for _ in range(20))
    catalog.pack_lister.is_busy = False
    assert client.sync_catalog(catalog).packs


def test_release_that_enlarges_the_library_still_spreads_its_packs():
    catalog, client = LocalCatalog(create_items(3000)), CompactClient()
    block_count = client.catch_up(catalog)[-1].block_count
    catalog.pack_lister.early_requests_per_second = catalog.pack_lister.refill_block_count = 0
    catalog.apply_changes(create_items(4500)[3000:])
    catalog.plan_libraries()
    catalog.reencode()
    responses = []
    for index in range(54):
        other = CompactClient(device=f"device-{index}")
        other.cache = client.cache
        responses.append(other.sync_catalog(catalog))
    assert responses[0].total_block_count > block_count
    assert 0 < sum(bool(each.packs) for each in responses) < 27
    other.catch_up(catalog)
    check_equals_new_library(catalog, other)
    assert CompactClient().sync_catalog(catalog, max_bytes=4 << 20).packs


def test_backlog_of_all_devices_shortens_the_interval_of_a_limited_number(catalog, client, monkeypatch):
    monkeypatch.setattr("splitrank.candidates.assembler.get_monotonic_time", lambda: 1e9)
    change_items(catalog, 1000, draw_image)
    request = client.cache.create_request(b"", max_block_count=client.max_block_count)
    inputs = request, client.claims, create_model(catalog.feature_space)
    bodies = (catalog.answer_sync(*inputs, max_bytes=DATAGRAM_LIMIT) for _ in range(300))
    intervals = [decode_sync_body(body).response.next_sync_ms for body in bodies]
    assert intervals.count(15_000) == pytest.approx(100, abs=1)


def test_gateways_at_other_revisions_serve_a_pack_until_its_retention_ends(catalog, monkeypatch):
    change_items(catalog, 7000, draw_price)
    change_items(catalog, 1000, draw_image)
    client, other_store = CompactClient(), PackStore(EncodingBudget())
    path = client.sync_catalog(catalog, max_bytes=4 << 20).packs[0].path
    for _ in range(20):
        change_items(catalog, 30, draw_price)
    other_store.adopt_view(b"", catalog.view)
    assert other_store.read_pack(path) == client.packs[0]
    assert other_store.read_pack(path[:-1] + "01"[path[-1] == "0"]) is None

    is_served = []
    for delay_seconds in (RETENTION_SECONDS - 1, RETENTION_SECONDS + 1):
        store, views = PackStore(EncodingBudget()), (catalog.view, *[compact_view(catalog)] * 2)
        for view, now in zip(views, (0, 0, delay_seconds), strict=True):
            monkeypatch.setattr("splitrank.candidates.packs.get_monotonic_time", lambda now=now: now)
            store.adopt_view(b"", view)
            content = store.read_pack(path)
        is_served.append(content == client.packs[0])
    assert is_served == [True, False]


def test_pack_outlives_many_later_checkpoints_within_its_retention(catalog):
    store, client, revisions = PackStore(EncodingBudget()), CompactClient(), set()
    path = client.sync_catalog(catalog, max_bytes=4 << 20).packs[0].path
    while len(revisions) < 20:
        store.adopt_view(b"", catalog.view)
        revisions.add(store.revision)
        change_items(catalog, 1100, draw_image)
    assert store.read_pack(path) == client.packs[0]


def test_pack_outlives_compactions_within_its_retention(catalog):
    store, client = PackStore(EncodingBudget()), CompactClient()
    path = client.sync_catalog(catalog, max_bytes=4 << 20).packs[0].path
    store.adopt_view(b"", catalog.view)
    for _ in range(18):
        change_items(catalog, 1, draw_price)
        catalog.view = compact_view(catalog)
        store.adopt_view(b"", catalog.view)
    assert store.read_pack(path) == client.packs[0]


def test_retained_checkpoints_are_released_without_another_change(catalog):
    store, references = PackStore(EncodingBudget()), []
    for now in range(0, 3000, 200):
        change_items(catalog, 1, draw_price)
        view = compact_view(catalog)
        references.append(weakref.ref(view.segments[0]["items"]))
        with override_clock(get_monotonic_time=partial(float, now)):
            store.adopt_view(b"", view)
        assert sum(each() is not None for each in references) <= 4
    with override_clock(get_monotonic_time=partial(float, now + 600)):
        store.release_expired_checkpoints()
    assert sum(each() is not None for each in references) == 1


def compact_view(catalog):
    return CatalogView([compact_segments(catalog.view.segments, [catalog.feature_space])])


def test_forged_continuation_gets_a_valid_response(catalog, client):
    rng, model = random.Random(1), create_model(catalog.feature_space)
    for create_values in (draw_price, draw_image) * 3:
        change_items(catalog, 300, create_values)
    for _ in range(400):
        values = [rng.choice([0, 0, 1, 2, 3, 5, 27, 255, 2**40]) for _ in range(rng.randrange(11))]
        request = msgspec.structs.replace(
            client.cache.create_request(b""),
            continuation=msgspec.msgpack.encode(values)[: rng.choice([64, 64, 64, 3])],
            catalog_revision=rng.randrange(catalog.revision + 1),
            block_count=rng.choice([1, 5, 28, 255]),
            vector_block_count=rng.choice([0, 5, 255]),
            downloaded_pack_count=rng.choice([0, 1, 32]),
            max_pack_bytes=rng.choice([0, 1000, 2**32 - 1]),
        )
        content = catalog.answer_sync(request, client.claims, model, max_bytes=DATAGRAM_LIMIT)
        response = decode_sync_body(content, [b""] * request.downloaded_pack_count).response
        assert len(content) <= DATAGRAM_LIMIT or response.kept_block_count < 4


@pytest.mark.parametrize("syncs_while_partial", [False, True])
def test_removed_relative_in_a_missing_block_leaves_the_related_slots(syncs_while_partial):
    catalog = LocalCatalog(create_items(7000), related_items={"item-1": ["item-6000", "item-2"]})
    client = CompactClient(max_block_count=4)
    client.catch_up(catalog)
    catalog.apply_changes([create_item(8000)], ["item-6000"])
    catalog.plan_libraries()
    for count, create_values in ((7000, draw_price), (1100, draw_image)):
        change_items(catalog, count, create_values)
    if syncs_while_partial:
        client.catch_up(catalog)
    client.max_block_count = 255
    client.catch_up(catalog)
    assert catalog.entries["item-8000"].item_number in catalog.view.get_plan("")[0][:7000]
    check_equals_new_library(catalog, client)


def test_library_that_becomes_whole_while_details_lag_gets_every_related_row():
    item_ids = [f"item-{index}" for index in range(7000)]
    catalog = LocalCatalog(create_items(7000), related_items={"item-1": ["item-6000", "item-6999"]})
    catalog.apply_changes([create_item(8000), ItemPatch("item-6999", {"regions": ("JP",)})])
    catalog.plan_libraries()
    client = CompactClient(max_block_count=4)
    client.catch_up(catalog)
    catalog.apply_changes([ItemPatch("item-6999", {"regions": ()})])
    catalog.plan_libraries()  # item-1 gains a related slot.
    catalog.apply_changes([ItemPatch(item_id, {"price": "1.00"}) for item_id in item_ids])
    change_items(catalog, 1100, draw_image)  # The checkpoint of the packs follows that change.
    catalog.view = compact_view(catalog)
    catalog.apply_changes([ItemPatch(each, draw_image(random.Random(each))) for each in item_ids[2:600]])
    catalog.apply_changes([create_item(8001)], ["item-6000"])
    catalog.plan_libraries()  # item-1 loses a related slot.
    client.max_block_count = 255
    for download_count in (0, None):
        assert client.sync_catalog(catalog, download_count=download_count).detail_lag
    client.catch_up(catalog)
    check_equals_new_library(catalog, client)


def test_regions_that_differ_in_one_price_share_their_memory_and_their_encodings(catalog, monkeypatch):
    regions = [f"R{index}" for index in range(40)]
    catalog.apply_changes(
        [ItemPatch("item-0", {"offers": {region: {"price": "9.00"} for region in regions}})]
    )
    client, encodings, encode_offers = CompactClient(), [], offers._encode_tables
    client.catch_up(catalog)
    catalog.apply_changes([ItemPatch(f"item-{index}", {"sale_price": "0.01"}) for index in range(1, 50)])
    monkeypatch.setattr(
        offers, "_encode_tables", lambda *inputs: encodings.append(1) or encode_offers(*inputs)
    )
    request, model = (
        client.cache.create_request(b""),
        create_model(catalog.feature_space),
    )
    catalog.answer_sync(request, create_claims(), model)  # This creates the snapshot, whose size is fixed.
    encodings.clear()
    tracemalloc.start()
    for region in regions:
        regional_request = msgspec.structs.replace(request, library_id=request.library_id + region.encode())
        catalog.answer_sync(regional_request, create_claims(region=region), model)
    byte_count = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert len(encodings) == 1 and byte_count / len(regions) < 250_000


def test_step_that_a_region_shares_equals_its_own_reading_of_the_catalog():
    rng, catalog, shared_count = random.Random(0), LocalCatalog(create_items(40)), 0
    steps = [read_library(catalog.view, 1, region, catalog.feature_space) for region in REGIONS]
    for index in range(200):
        patch = ItemPatch(f"item-{rng.randrange(12)}", draw_values(rng))
        catalog.apply_changes([patch if index else create_item(40)], plans_libraries=not index)
        steps = list(generate_steps(steps, catalog.view, catalog.revision))
        for step in steps[1:]:
            expected = read_library(catalog.view, catalog.revision, step.encoder.region, b"")
            assert np.array_equal(step.slot_revisions, expected.slot_revisions)
            shared_count += any(step.summary is each.summary for each in steps[0].shared_steps.values())
    assert 100 < shared_count < 590


@pytest.mark.parametrize("later_change", [{}, {"title": "Another title"}])
def test_lagging_details_leave_a_full_slate_and_the_vector_of_a_returned_item(catalog, later_change):
    client = CompactClient(max_block_count=4)
    client.catch_up(catalog)
    catalog.apply_changes([ItemPatch("item-1", {"regions": ("JP",)})], plans_libraries=False)
    catalog.reencode()
    client.catch_up(catalog)
    change_items(catalog, 7000, draw_image)
    catalog.apply_changes([ItemPatch("item-1", {"regions": ()})], plans_libraries=False)
    catalog.apply_changes([ItemPatch("item-1", later_change)], plans_libraries=False)
    removed_ids = [f"item-{index}" for index in range(2, 1000, 4)]
    catalog.apply_changes(
        [create_item(8000 + index, sales_rank=index + 1) for index in range(250)], removed_ids
    )
    response = client.sync_catalog(catalog, download_count=0)
    assert response.kept_block_count and response.detail_lag and len(client.get_items()) < 900
    assert len(client.get_slate()) >= 300 and any(client.get_items()["item-1"].vector)


def test_new_space_has_vectors_for_a_full_slate_while_reassigned_slots_are_empty(catalog, client):
    added_items = [create_item(8000 + index, sales_rank=index + 1) for index in range(400)]
    removed_numbers = catalog.view.get_plan("")[0][:800:2].tolist()
    catalog.apply_changes(added_items, [f"item-{number}" for number in removed_numbers])
    change_items(catalog, 5000, draw_image)
    catalog.reencode()
    response = client.sync_catalog(catalog)
    assert response.kept_block_count and not response.rows and client.response_size <= DATAGRAM_LIMIT
    assert sum(any(item.vector) for item in client.get_slate().values()) >= 300


def test_offers_after_the_checkpoint_empty_no_slot_that_was_assigned_before_it(catalog, client):
    """Only the checkpoint's pack would refill it, and the same offers follow that pack."""
    catalog.apply_changes([create_item(8000, sales_rank=1)], ["item-0"])
    change_items(catalog, 7000, draw_image)
    client.catch_up(catalog)
    change_items(catalog, 300, draw_price)
    assert next(iter(list_checkpoints(catalog.view))) == client.cache.state.catalog_revision
    catalog.pack_lister.lists_packs = False
    response = client.sync_catalog(catalog)
    assert response.offers and not any(each.emptied_slots for each in response.offers)
    check_equals_new_library(catalog, client)


def test_swaps_and_new_pages_leave_the_checkpoint_as_it_is(catalog):
    weights = create_initial_weights()
    for index in range(4):
        catalog.apply_changes([create_item(8000 + index)], [f"item-{5000 + index}"])
        catalog.plan_libraries()
        catalog.apply_model(create_model(catalog.feature_space, weights + index / 10))
        assert next(iter(list_checkpoints(catalog.view))) == 1


@pytest.mark.parametrize("region", ["QUÉBEC", "日本", "A/B %-?", "😀"])
def test_region_of_any_name_gets_its_packs(catalog, region):
    catalog.apply_changes([ItemPatch("item-0", {"offers": {region: {"price": "9.00"}}})])
    client = CompactClient(region=region)
    path = client.sync_catalog(catalog, max_bytes=4 << 20).packs[0].path
    assert all(client.packs) and catalog.read_pack(path.replace(region.encode().hex(), "c3")) is None
    client.catch_up(catalog)
    assert len(client.get_items()) == 7000


@pytest.mark.parametrize(
    ("max_pack_bytes", "download_count", "lists_packs"),
    [(0, None, True), (1000, None, True), (4 << 20, 0, True), (4 << 20, None, False)],
    ids=["no budget", "small budget", "failing downloads", "no capacity"],
)
def test_details_arrive_as_rows_if_no_pack_does(catalog, client, max_pack_bytes, download_count, lists_packs):
    catalog.pack_lister.early_requests_per_second, catalog.pack_lister.lists_packs = 0, lists_packs
    client.max_pack_bytes = max_pack_bytes
    change_items(catalog, 7000, draw_image)
    added_items = [create_item(8000 + index, sales_rank=index + 1) for index in range(800)]
    catalog.apply_changes(added_items, [f"item-{index}" for index in range(800)])
    for _ in range(40):
        if not client.sync_catalog(catalog, download_count=download_count).detail_lag:
            break
    check_equals_new_library(catalog, client)


@pytest.mark.slow
def test_first_response_fits_although_its_slate_lies_behind_many_large_items():
    rng, catalog, client = random.Random(1), LocalCatalog(create_items(2600)), CompactClient()
    images = ("".join(map(chr, rng.choices(range(33, 127), k=2800))) for _ in range(2600))
    items = [create_item(index, image=image, available=index >= 2200) for index, image in enumerate(images)]
    catalog.apply_changes(items, plans_libraries=False)
    assert client.sync_catalog(catalog).block_count == 2 and client.response_size < 4 << 20
    catalog.plan_libraries()
    client.catch_up(catalog)
    assert len(client.get_slate()) >= 300


@pytest.mark.parametrize("max_block_count", [4, 6, 255])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_slate_is_full_after_most_best_sellers_have_gone(max_block_count, is_replaced):
    catalog, client = LocalCatalog(create_items(4000)), CompactClient(max_block_count=max_block_count)
    client.catch_up(catalog)
    new_items = [create_item(4000 + index, sales_rank=index + 1) for index in range(1000 * is_replaced)]
    catalog.apply_changes(new_items, [f"item-{index}" for index in range(1000)])
    catalog.pack_lister.early_requests_per_second, refill_count = 0, 0
    for _ in range(5):
        refill_count += not client.sync_catalog(catalog).kept_block_count
        assert len(client.get_slate()) >= 300
    assert client.is_current() and refill_count == (max_block_count < 8)


def test_new_device_gets_a_full_slate_just_after_most_best_sellers_have_gone(monkeypatch):
    catalog = LocalCatalog(create_items(4000))
    monkeypatch.setattr(EncodingBudget, "yield_to_event_loop", lambda _: None)
    monkeypatch.setattr("splitrank.candidates.overlays._MAX_INLINE_TABLE_COUNT", 1 << 16)
    catalog.get_index().budget.start_enforcing()  # As in a gateway, which keeps cached blocks for seconds.
    with override_clock(get_monotonic_time=lambda: 100.0):
        CompactClient().sync_catalog(catalog, download_count=0)
        catalog.apply_changes([], [f"item-{index}" for index in range(1000)])
        (client := CompactClient()).sync_catalog(catalog, download_count=0)
    assert len(client.get_slate()) >= 300


def list_slate_sizes_of_a_fill_from_an_older_checkpoint():
    """The checkpoint has 260 available items, and the rows of the 60 later ones exceed a response."""
    rng, client, sizes = random.Random(1), CompactClient(), []
    catalog = LocalCatalog(create_items(3000))
    catalog.apply_changes([ItemPatch(f"item-{index}", {"available": False}) for index in range(260, 3000)])
    catalog.view = CatalogView([compact_segments(catalog.view.segments, [catalog.feature_space])])
    images = (f"https://images.example/{rng.randbytes(200).hex()}" for _ in range(60))
    catalog.apply_changes([create_item(3000 + index, image=each) for index, each in enumerate(images)])
    while len(sizes) < 20 and not (sizes and client.is_current()):
        client.sync_catalog(catalog)
        sizes.append(len(client.get_slate()))
    return sizes


def test_fill_ends_although_its_packs_lack_a_slate():
    assert len(list_slate_sizes_of_a_fill_from_an_older_checkpoint()) < 20


def test_slate_stays_full_while_a_device_applies_older_packs():
    assert min(list_slate_sizes_of_a_fill_from_an_older_checkpoint()) >= 300


def sync_after_a_changeover_in_two_steps(new_count, image_bytes, is_overloaded=False):
    """New items replace 600 of 1,000, a device syncs once, and the other 400 sell out."""
    rng, client, catalog = random.Random(1), CompactClient(), LocalCatalog(create_items(1000))
    client.catch_up(catalog)
    client.max_pack_bytes, catalog.pack_lister.is_overloaded = 0, is_overloaded
    items = [
        create_item(1000 + each, image=f"/{rng.randbytes(image_bytes).hex()}") for each in range(new_count)
    ]
    catalog.apply_changes(items, [f"item-{index}" for index in range(400, 1000)])
    client.sync_catalog(catalog)
    catalog.apply_changes([ItemPatch(f"item-{index}", {"available": False}) for index in range(400)])
    client.sync_catalog(catalog)
    return client


def test_slate_stays_full_if_the_held_items_sell_out_before_the_new_ones_arrive():
    assert len(sync_after_a_changeover_in_two_steps(600, 64).get_slate()) >= 300


def test_slate_stays_full_if_the_missing_items_have_very_long_urls():
    assert len(sync_after_a_changeover_in_two_steps(600, 900).get_slate()) >= 300


def test_overloaded_gateway_sends_only_the_rows_that_a_slate_lacks():
    client = sync_after_a_changeover_in_two_steps(600, 64, is_overloaded=True)
    assert len(client.get_slate()) == len(client.get_items()) == 300


@pytest.mark.parametrize("seed", list_seeds(3, regression_seeds=(16, 30, 57)))
def test_slate_is_full_after_every_sync_while_new_items_replace_the_available_ones(seed, monkeypatch):
    monkeypatch.setattr(
        "splitrank.candidates.pack_listing._MAX_BACKLOG_BYTES", 10_000 if seed % 2 else 128_000
    )
    rng, catalog = random.Random(seed), LocalCatalog(create_items(item_count := 2200))
    clients = [CompactClient(max_block_count=count) for count in (4, 6, 255, 255)]
    for client in clients:
        client.catch_up(catalog)
    for _ in range(8):
        available_ids = [key for key, entry in catalog.entries.items() if entry.item.available]
        if (draw := rng.random()) < 0.4 or len(available_ids) < 400:
            indexes = range(item_count, item_count := item_count + rng.choice([320, 600]))
            upserts = [create_item(each, image=f"/{rng.randbytes(60).hex()}") for each in indexes]
        elif draw < 0.8:
            kept_count = rng.randrange(310, min(len(available_ids), 700))
            upserts = [ItemPatch(key, {"available": False}) for key in available_ids[:-kept_count]]
        else:
            create_values = rng.choice([draw_price, draw_image, lambda _: {"brand": "Another brand"}])
            upserts = [ItemPatch(key, create_values(rng)) for key in catalog.entries]
        catalog.apply_changes(upserts)
        for client in rng.choices(clients, k=4):
            catalog.pack_lister.is_overloaded = rng.random() < 0.5
            client.sync_catalog(
                catalog, max_bytes=rng.choice([2500, DATAGRAM_LIMIT]), download_count=rng.choice([0, None])
            )
            assert len(client.get_slate()) >= 300


@pytest.mark.parametrize("seed", list_seeds(8))
def test_device_refills_at_most_once_and_converges_after_any_change_of_stock(seed):
    rng, item_count = random.Random(seed), 2000
    catalog = LocalCatalog(create_items(item_count))
    clients = [CompactClient(max_block_count=count) for count in (4, 4, 6, 255)]
    clients[0].max_pack_bytes = 0  # Without packs, a device holds only its first blocks.
    for _ in range(3):
        available_ids = set(rng.sample(sorted(catalog.entries), rng.choice([20, 260, 310, 1200])))
        catalog.apply_changes(
            [ItemPatch(key, {"available": key in available_ids}) for key in catalog.entries]
        )
        if rng.random() < 0.7:
            catalog.view = CatalogView([compact_segments(catalog.view.segments, [catalog.feature_space])])
        indexes = range(item_count, item_count := item_count + rng.choice([10, 60, 290]))
        catalog.apply_changes([create_item(each, image=f"/{rng.randbytes(150).hex()}") for each in indexes])
        for client in rng.sample(clients, 3):
            assert all(response.kept_block_count for response in client.catch_up(catalog)[1:])
            check_offers(catalog, client, list_displays(catalog))
            assert len(client.get_slate()) >= min(300, len(client.get_items()))
