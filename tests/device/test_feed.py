from dataclasses import replace
from random import Random
from unittest.mock import Mock

import numpy as np
import pytest

from fixtures.scripted_gateway import FIRST_INLINE_NUMBER, START_TIME, VirtualPhone, create_items
from fixtures.seeds import list_seeds
from splitrank.device import MemoryStorage, feed
from splitrank.device.behaviour import (
    BEHAVIOUR_RECORD_SIZE,
    Behaviour,
    ExcludedItem,
    ImpressionCount,
    PageState,
    Reservation,
    save_behaviour,
)
from splitrank.device.display_bitmap import DISPLAY_BITMAP_SIZE
from splitrank.device.records import RecordStore
from splitrank.device.trainers import LearningState
from splitrank.model.history import EVENT_DTYPE, MAX_INTEREST_COUNT, MAX_SKIP_COUNT, History
from splitrank.model.training_log import MAX_LOG_LENGTH, TrainingLog
from splitrank.model.weights import WEIGHT_COUNT, create_initial_weights, encode_weights
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.items import compute_bucket
from splitrank.protocol.messages import SYNC_PATH
from splitrank.protocol.rules import MAX_RULE_COUNT, CampaignRule, FeedRules, RuleAction
from splitrank.protocol.sync_body import decode_sync_body

LIBRARY_ITEM_COUNT = 512
ITEM_COUNT = 522


@pytest.fixture
def phone():
    phone = VirtualPhone()
    phone.open_feed()
    return phone


def get_server_order(phone):
    body = decode_sync_body(phone.gateway.answer(SYNC_PATH, phone.sent[-1][1].body)[1])
    scores = {}
    for group in body.groups:
        numbers = group.attributes["item_number"] if group.slots is None else group.slots
        popularities = create_items(b"A" * 16, int(numbers[0]), len(numbers)).priors["popularity"]
        scores.update(zip(numbers.tolist(), popularities + group.score_offsets, strict=True))
    return list(
        dict.fromkeys([*sorted(scores, key=lambda number: -scores[number]), *range(LIBRARY_ITEM_COUNT)])
    )


def get_all_tiles(phone):
    phone.device.end_session()
    phone.device.start_session()
    return {tile.item_number: tile for tile in phone.device.get_next_tiles(2000)}


def count_next_of_category(record_events):
    """Return how many of the next 12 tiles share the first tile's category, after `record_events` on it."""
    phone = VirtualPhone()
    phone.open_feed()
    [tile] = phone.device.get_next_tiles(1)
    record_events(phone.device, tile)
    return sum(each.category == tile.category for each in phone.device.get_next_tiles(12))


def test_dwell_and_tap_raise_and_skips_lower_a_category():
    baseline = count_next_of_category(lambda device, tile: None)
    assert count_next_of_category(lambda device, tile: device.record_dwell(tile, 9000)) > baseline
    assert count_next_of_category(lambda device, tile: device.record_tap(tile)) > baseline
    assert (
        count_next_of_category(lambda device, tile: [device.record_skip(tile) for _ in range(3)]) < baseline
    )


def test_feed_is_empty_before_the_first_slate():
    device = VirtualPhone().device
    assert (device.get_next_tiles(4), device.get_prefetch_urls(), device.model_version) == ([], [], 0)
    assert not device.wait_for_slate(0)


def test_no_tile_repeats_in_a_session_even_if_a_later_slate_holds_it(phone):
    tiles = phone.device.get_next_tiles(1000)
    phone.sync_again()
    item_ids = [tile.item_id for tile in tiles + phone.device.get_next_tiles(1000)]
    assert len(item_ids) == len(set(item_ids)) == ITEM_COUNT + 10
    assert [tile.position for tile in tiles] == list(range(ITEM_COUNT))
    assert phone.device.get_next_tiles(1) == []
    numbers = get_all_tiles(phone).keys()
    assert len(numbers) == ITEM_COUNT and FIRST_INLINE_NUMBER not in numbers


@pytest.mark.parametrize("is_reranking_enabled", [True, False])
def test_first_40_tiles_avoid_the_previous_session_also_offline_and_after_a_restart(
    phone, is_reranking_enabled
):
    phone.gateway.response_overrides["is_reranking_enabled"] = is_reranking_enabled
    phone.sync_again()
    phone.go_offline()
    previous_ids = []
    for tile_count in (300, 40, 4, 100, 400, 40):
        phone.open_feed()
        item_ids = [tile.item_id for _ in range(tile_count // 4) for tile in phone.device.get_next_tiles(4)]
        assert len(item_ids) == tile_count and not set(item_ids[:40]) & set(previous_ids)
        previous_ids = item_ids
        phone.device.end_session()
        if tile_count > 40:
            phone.restart()


@pytest.mark.parametrize(
    "model_fields",
    [
        {"feature_schema": 999},
        {"dimensions": (7,)},
        {"weights": np.full(WEIGHT_COUNT, np.nan, "<f4").tobytes()},
        {"weights": bytes(4 * WEIGHT_COUNT - 4)},
    ],
)
def test_unusable_model_gives_server_order_and_no_upload(phone, model_fields):
    displayed = phone.device.get_next_tiles(3)
    phone.device.record_tap(displayed[0])
    phone.gateway.publish(**model_fields)
    phone.sync_again()
    tiles = phone.device.get_next_tiles(1000)
    server_order = get_server_order(phone)
    displayed_numbers = {tile.item_number for tile in displayed}
    assert [tile.item_number for tile in tiles] == [n for n in server_order if n not in displayed_numbers]
    assert not any(tile.is_reranked for tile in tiles)
    phone.device.end_session()
    assert phone.observer.trained == []


def test_operator_can_switch_reranking_off_and_on(phone):
    for is_enabled in (False, True):
        phone.gateway.response_overrides["is_reranking_enabled"] = is_enabled
        phone.sync_again()
        assert phone.device.get_next_tiles(1)[0].is_reranked is is_enabled


def test_dwell_brings_its_category_even_if_the_previous_session_showed_all_of_it(phone):
    tiles = get_all_tiles(phone)
    phone.gateway.total_block_count = 3
    phone.gateway.set_availability([*range(600, 610), *range(750, 760)], 0)  # The new items of category 1.
    phone.sync_again()
    phone.device.end_session()
    phone.device.start_session()
    repeat_counts = []
    for _ in range(3):
        phone.device.record_dwell(tiles[0], 9000)
        repeat_counts.append(sum(tile.item_number in tiles for tile in phone.device.get_next_tiles(12)))
    assert repeat_counts == [3, 1, 0]


def test_short_sessions_do_not_suppress_tiles_for_ever(phone):
    phone.gateway.total_block_count = 4
    phone.sync_again()
    item_ids = []
    for _ in range(20):
        phone.device.end_session()
        phone.device.start_session()
        item_ids += [tile.item_id for tile in phone.device.get_next_tiles(30)]
    assert 400 < len(set(item_ids)) < len(item_ids)


def test_older_app_falls_back_to_server_order():
    phone = VirtualPhone(max_feature_schema=1)
    phone.open_feed()
    assert [tile.item_number for tile in phone.device.get_next_tiles(50)] == get_server_order(phone)[:50]


def test_tile_has_the_shop_fields_and_the_time_of_its_price(phone):
    phone.gateway.response_overrides["catalog_age_seconds"] = 7
    phone.sync_again()
    price_time = phone.clock.get_unix_time() - 7
    phone.clock.unix_offset += 5000
    phone.restart()
    tile = get_all_tiles(phone)[7]
    assert (tile.title, tile.url, tile.attributes) == (
        "Café item 7",
        "https://shop.test/7",
        {"rating": "4.5"},
    )
    assert (tile.price, tile.regular_price, tile.sale_price, tile.currency) == ("14.00", "14.00", "", "EUR")
    assert tile.price_time == pytest.approx(price_time, abs=0.01)


@pytest.mark.parametrize("clock_error_seconds", [0, -86400, 10**8])
def test_sale_starts_and_ends_offline_by_the_server_clock(phone, clock_error_seconds):
    phone.clock.unix_offset += clock_error_seconds
    phone.gateway.schedule_sale(7, "9.99", START_TIME + 1000, START_TIME + 2000)
    phone.sync_again()
    phone.restart()
    for seconds, sale_price in [(999, ""), (1001, "9.99"), (1999, "9.99"), (2001, "")]:
        phone.clock.now = seconds
        tile = get_all_tiles(phone)[7]
        assert (tile.price, tile.sale_price, tile.regular_price) == (
            sale_price or "14.00",
            sale_price,
            "14.00",
        )
        end_time = pytest.approx(START_TIME + 2000 + clock_error_seconds, abs=1)
        assert tile.sale_end_time == (end_time if sale_price else None)


@pytest.mark.parametrize("method_name", ["record_view", "record_search_click", "record_cart_addition"])
@pytest.mark.parametrize("item_number", [77, FIRST_INLINE_NUMBER])
def test_event_outside_the_feed_brings_its_category(phone, method_name, item_number):
    getattr(phone.device, method_name)(f" item-{item_number} ")
    categories = [tile.category for tile in phone.device.get_next_tiles(12)]
    assert categories.count(f"Category {item_number // 10 % 15 + 1}") >= 3


def test_viewed_item_is_left_out_across_a_restart_until_a_session_ends(phone):
    phone.device.end_session()
    phone.device.record_view("item-77")
    phone.device.allow_background_upload()
    for is_expected in (False, True):
        phone.restart()
        phone.device.start_session()
        assert any(tile.item_id == "item-77" for tile in phone.device.get_next_tiles(2000)) == is_expected
        phone.device.end_session()


def test_view_of_an_item_that_is_not_held_uses_the_fields_from_the_app(phone):
    phone.device.record_view("unknown", category="Coats > Rain", price="12.50")
    phone.device.get_next_tiles(1)
    assert phone.observer.rankings[-1].history.interests["item"]["category"] == [
        compute_bucket("Coats > Rain")
    ]
    for error_type, arguments in [
        (TypeError, {"item_id": 7}),
        (ValueError, {"item_id": "a", "price": "12,50"}),
    ]:
        with pytest.raises(error_type, match=list(arguments)[-1]):
            phone.device.record_view(**arguments)


def test_hidden_and_ordered_items_are_left_out_even_if_they_arrive_later(phone):
    phone.device.hide_item("item-5")
    phone.device.hide_item("item-600")
    phone.device.record_order("item-6")
    phone.gateway.response_overrides["ordered_item_numbers"] = (7).to_bytes(4, "little")
    phone.gateway.total_block_count = 3
    phone.sync_again()
    phone.restart()
    assert set(range(768)) - get_all_tiles(phone).keys() == {5, 6, 7, 600}
    phone.device.unhide_item("item-600")
    assert set(range(768)) - get_all_tiles(phone).keys() == {5, 6, 7}
    phone.device.reset()
    assert set(range(768)) - get_all_tiles(phone).keys() == set()


def test_hidden_item_that_a_server_repeats_in_many_slots_is_ranked_at_most_twice(phone, monkeypatch):
    items = create_items(b"A" * 16, 0, LIBRARY_ITEM_COUNT)
    slots = np.arange(LIBRARY_ITEM_COUNT, dtype=np.uint16)
    phone.gateway.overlays.append(replace(items, slots=slots, displays=items.displays[:1] * len(slots)))
    phone.sync_again()
    phone.device.hide_item("item-0")
    monkeypatch.setattr(feed, "rank_rows", rank_rows := Mock(wraps=feed.rank_rows))
    tiles = [tile for _ in range(20) for tile in phone.device.get_next_tiles(1)]
    assert len(tiles) == ITEM_COUNT - LIBRARY_ITEM_COUNT and rank_rows.call_count <= len(tiles) + 2


def test_most_behaviour_that_is_kept_fits_its_record(phone):
    phone.gateway.publish(feature_space=b"B" * 64)
    phone.sync_again()
    for tile in phone.device.get_next_tiles(300):
        phone.device.record_tap(tile)
        phone.device.record_skip(tile)
        phone.device.hide_item(f"unknown-{tile.position}")
        phone.device.record_order(f"unknown-{tile.position}")
    phone.device.hide_item("item-5")
    phone.device.end_session()
    phone.restart()
    assert 5 not in get_all_tiles(phone)


def test_new_feature_space_strips_history_vectors(phone):
    tapped, still_visible = phone.device.get_next_tiles(2)
    phone.device.record_tap(tapped)
    phone.gateway.publish(feature_space=b"B" * 16)
    phone.sync_again()
    phone.device.record_tap(still_visible)
    tiles = phone.device.get_next_tiles(1000)
    assert {(tile.feature_space, tile.is_reranked) for tile in tiles} == {(b"B" * 16, True)}
    assert len(tiles) == ITEM_COUNT - 2
    interests = phone.observer.rankings[-1].history.interests
    assert interests["item"]["category"].tolist() == [tapped.item["category"], still_visible.item["category"]]
    assert not interests["item"]["vector"].any()
    phone.device.end_session()
    [(_, delta)] = phone.observer.trained
    assert not delta.any()


def test_offline_restart_keeps_the_pair_and_the_history(phone):
    [tile] = phone.device.get_next_tiles(1)
    phone.device.record_tap(tile)
    phone.device.end_session()
    phone.go_offline()
    phone.clock.unix_offset += 400 * 86400
    phone.restart()
    assert phone.device.wait_for_slate(0)
    phone.open_feed()
    [next_tile] = phone.device.get_next_tiles(1)
    assert next_tile.is_reranked and next_tile.category == tile.category
    assert len(phone.observer.rankings[-1].history.interests) == 1


@pytest.mark.parametrize("dwell_ms", [-1, float("nan"), float("inf")])
def test_invalid_dwell_is_refused(phone, dwell_ms):
    with pytest.raises(ValueError, match="dwell_ms"):
        phone.device.record_dwell(phone.device.get_next_tiles(1)[0], dwell_ms)


def create_rule(campaign_id, action, numbers, **fields):
    item_numbers = np.array(numbers, "<u4").tobytes()
    return CampaignRule(
        campaign_id=campaign_id, action=action, item_numbers=item_numbers, label="Ad", **fields
    )


@pytest.mark.parametrize("seed", list_seeds(30))
def test_three_of_12_tiles_follow_a_dwell_with_campaigns_product_pages_and_restarts(seed):
    random, phone = Random(seed), VirtualPhone()
    promoted_numbers = [number for number in range(LIBRARY_ITEM_COUNT) if number // 10 % 15 >= 10]
    positions = tuple(sorted(random.sample(range(5, 17), random.randrange(5))))
    rules = [create_rule(1, RuleAction.PIN, promoted_numbers[:4], positions=positions)] + [
        create_rule(
            2 + index, RuleAction.BOOST, promoted_numbers[4 + index :: 6], interval=random.randint(1, 5)
        )
        for index in range(random.randrange(7))
    ]
    phone.gateway.publish(weights=encode_weights(-create_initial_weights()))  # Interest lowers a score.
    phone.gateway.response_overrides["rules"] = FeedRules(digest=b"ads", campaigns=tuple(rules))
    phone.open_feed()
    phone.device.get_next_tiles(4)
    dwelled = phone.device._feed.create_tile(random.randrange(100))
    phone.device.record_dwell(dwelled, 8000)
    if seed % 3 == 0:
        phone.device.set_related_items([f"item-{number}" for number in promoted_numbers[-4:]])
    if is_restarted := seed % 4 == 0:
        phone.device.end_session()
        phone.restart()
        phone.open_feed()
    batch_size = random.choice([1, 4, 12])
    tiles = [tile for _ in range(12 // batch_size) for tile in phone.device.get_next_tiles(batch_size)]
    assert sum(tile.category == dwelled.category for tile in tiles) >= 3
    assert is_restarted or all(tiles[position - 5].label for position in positions)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_dwell_brings_its_category_after_many_short_sessions(phone, is_restarted):
    (dwelled,) = previous = phone.device.get_next_tiles(1)
    for _ in range(16):
        phone.device.record_dwell(dwelled, 8000)
        phone.device.end_session()
        if is_restarted:
            phone.restart()
        phone.open_feed()
        tiles = [tile for _ in range(3) for tile in phone.device.get_next_tiles(4)]
        assert sum(tile.category == dwelled.category for tile in tiles) >= 3
        assert not {tile.item_id for tile in tiles} & {tile.item_id for tile in previous}
        previous = tiles


def replace_slot(phone, slot, *, item_number, identifier_number):
    attributes = create_items(b"A" * 16, item_number, 1).attributes
    priors = create_items(b"A" * 16, slot, 1).priors  # The server score follows the popularity.
    item = replace(create_items(b"A" * 16, identifier_number, 1), priors=priors)
    phone.gateway.overlays.append(replace(item, slots=np.array([slot], np.uint16), attributes=attributes))
    phone.sync_again()


def test_item_that_is_added_again_with_a_new_number_does_not_repeat(phone):
    phone.device.get_next_tiles(1000)
    replace_slot(phone, 7, item_number=9000, identifier_number=7)
    assert "item-7" not in {tile.item_id for tile in phone.device.get_next_tiles(1000)}


@pytest.mark.parametrize("method_name", ["hide_item", "record_order", "record_view", "get_next_tiles"])
def test_item_that_gets_the_number_of_an_excluded_one_is_shown(phone, method_name):
    getattr(phone.device, method_name)(1000 if method_name == "get_next_tiles" else "item-7")
    phone.gateway.response_overrides["library_id"] = b"restored"
    replace_slot(phone, 7, item_number=7, identifier_number=9000)
    replace_slot(phone, 8, item_number=8, identifier_number=7)
    item_ids = {tile.item_id for tile in phone.device.get_next_tiles(1000)}
    assert item_ids & {"item-7", "item-9000"} == {"item-9000"}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_previous_session_is_avoided_by_identifier(phone, is_restarted):
    phone.gateway.response_overrides["is_reranking_enabled"] = False
    phone.sync_again()
    previous = phone.device.get_next_tiles(40)
    numbers = [tile.item_number for tile in previous if tile.is_in_library]
    for number in numbers[:8]:
        replace_slot(phone, number, item_number=9000 + number, identifier_number=number)
    replace_slot(phone, numbers[8], item_number=numbers[8], identifier_number=8000)
    phone.go_offline()  # The slate stays the same.
    phone.device.end_session()
    if is_restarted:
        phone.restart()
    phone.open_feed()
    item_ids = {tile.item_id for tile in phone.device.get_next_tiles(40)}
    assert not item_ids & {tile.item_id for tile in previous}
    assert "item-8000" in item_ids


@pytest.mark.parametrize("previous_count", [30, 250])
def test_previous_session_is_avoided_after_every_number_has_changed(phone, previous_count):
    previous_ids = {tile.item_id for tile in phone.device.get_next_tiles(previous_count)}
    items = create_items(b"A" * 16, 0, LIBRARY_ITEM_COUNT)
    items.attributes["item_number"] += 9000
    phone.gateway.overlays.append(replace(items, slots=np.arange(LIBRARY_ITEM_COUNT, dtype=np.uint16)))
    phone.sync_again()
    phone.device.end_session()
    phone.open_feed()
    tiles = [tile for _ in range(40) for tile in phone.device.get_next_tiles(1)]
    assert len(tiles) == 40 and not {tile.item_id for tile in tiles} & previous_ids


def test_bitmap_of_release_0_3_is_read_by_item_number(phone):
    bitmap = (b"\xff" * 32).ljust(DISPLAY_BITMAP_SIZE, b"\0")
    phone.device._feed.behaviour = Behaviour(display_bitmap=bitmap)
    phone.device.end_session()
    phone.restart()
    phone.open_feed()
    assert min(tile.item_number for tile in phone.device.get_next_tiles(40)) >= 256


@pytest.mark.parametrize("number_and_code", [(2**32 - 1, 0), (None, 2**32 - 1)])
def test_largest_behaviour_fits_its_record(number_and_code):
    number, storage = 2**32 - 1, MemoryStorage()
    events = np.zeros(MAX_LOG_LENGTH, EVENT_DTYPE)
    excluded = ExcludedItem(compute_item_key("item"), *number_and_code)
    behaviour = Behaviour(
        history=History(events[:MAX_INTEREST_COUNT], events[:MAX_SKIP_COUNT]),
        feature_space=bytes(64),
        hidden_items=(excluded,) * feed.MAX_HIDDEN_COUNT,
        ordered_items=(excluded,) * feed.MAX_ORDERED_COUNT,
        impressions=(ImpressionCount(number, 50_000, 100_000),) * MAX_RULE_COUNT,
        reservation=Reservation(65535, 3, 12),
        short_session_numbers=(number,) * feed.UNREPEATED_TILE_COUNT,
        viewed_items=(excluded,) * feed.MAX_VIEWED_COUNT,
        page=PageState(2e9, number, 32, 4, bytes(100_000)),
    )
    learning = LearningState(bytes(64), TrainingLog(events, np.zeros(len(events), np.uint8)))
    save_behaviour(RecordStore(storage), behaviour, learning, bytes(16), Random(0), must_replace=False)
    assert len(storage.records["history"]) == BEHAVIOUR_RECORD_SIZE
