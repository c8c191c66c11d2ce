import msgspec
import numpy as np
import pytest
from splitrank.device.pool import MAX_SLATE_COUNT, decode_sync_response

from fixtures import scripted_gateway
from fixtures.scripted_gateway import VirtualPhone
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.protocol.groups import compute_server_scores

SLATE_SIZE = 300


@pytest.fixture
def phone():
    phone = VirtualPhone()
    phone.open_feed()
    return phone


def get_server_order(slate):
    response, groups = decode_sync_response(slate.body)
    scores = compute_server_scores(groups, response.group_scores).tolist()
    numbers = groups.items["item_number"].tolist()
    return [numbers[index] for index in sorted(range(len(numbers)), key=lambda index: -scores[index])]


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
    first_tiles = phone.device.get_next_tiles(100)
    build = phone.gateway.build_sync_response
    phone.gateway.build_sync_response = lambda request: build(
        msgspec.structs.replace(request, slate_counter=0)
    )
    phone.sync_again()
    item_ids = [tile.item_id for tile in first_tiles + phone.device.get_next_tiles(1000)]
    assert len(item_ids) == len(set(item_ids)) == SLATE_SIZE
    assert phone.device.get_next_tiles(1) == []
    phone.device.end_session()
    phone.device.start_session()
    assert len(phone.device.get_next_tiles(1000)) == SLATE_SIZE


def test_pool_keeps_only_the_latest_slates(phone):
    for _ in range(5):
        phone.sync_again()
    numbers = {tile.item_number for tile in phone.device.get_next_tiles(5000)}
    assert numbers == set(range((6 - MAX_SLATE_COUNT) * SLATE_SIZE, 6 * SLATE_SIZE))
    assert len([key for key in phone.storage.records if key.startswith("slate/")]) == MAX_SLATE_COUNT


@pytest.mark.parametrize(
    "model_fields",
    [
        {"feature_schema": 999},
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
    server_order = [
        number for slate in phone.device.client.cache.slates for number in get_server_order(slate)
    ]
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


def test_removals_and_prices_reach_pooled_items_and_survive_a_restart(phone):
    phone.gateway.removed_item_numbers += [5, 17]
    phone.gateway.change_price(6, "7.50")
    phone.sync_again()
    for _ in range(2):
        tiles = {tile.item_number: tile for tile in phone.device.get_next_tiles(1000)}
        assert len(tiles) == 2 * SLATE_SIZE - 2 and not tiles.keys() & {5, 17}
        assert (tiles[6].price, tiles[6].item["price_bucket"], tiles[7].price) == ("7.50", 99, "10.00")
        phone.restart()


def test_new_feature_space_replaces_the_pool_and_strips_history_vectors(phone):
    tapped, still_visible = phone.device.get_next_tiles(2)
    phone.device.record_tap(tapped)
    phone.gateway.publish(feature_space=b"B" * 16)
    phone.sync_again()
    phone.device.record_tap(still_visible)
    tiles = phone.device.get_next_tiles(1000)
    assert {(tile.feature_space, tile.is_reranked) for tile in tiles} == {(b"B" * 16, True)}
    assert len(tiles) == SLATE_SIZE
    interests = phone.observer.rankings[-1].history.interests
    assert interests["item"]["category"].tolist() == [tapped.item["category"], still_visible.item["category"]]
    assert not interests["has_vector"].any() and not interests["item"]["vector"].any()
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


def test_prefetch_list_is_in_server_order_whatever_was_displayed(phone):
    for tile in phone.device.get_next_tiles(20):
        phone.device.record_tap(tile)
    server_order = get_server_order(phone.device.client.cache.slates[0])
    assert phone.device.get_prefetch_urls() == [f"https://images.test/{n}.jpg" for n in server_order]


def test_group_with_an_invalid_display_block_is_skipped():
    phone = VirtualPhone()
    phone.gateway.response_overrides["display_dictionary"] = scripted_gateway.DICTIONARY[:3]
    phone.open_feed()
    del phone.gateway.response_overrides["display_dictionary"]
    phone.sync_again()
    assert {tile.item_number for tile in phone.device.get_next_tiles(1000)} == set(range(300, 600))


def test_decompression_bomb_is_not_kept(monkeypatch):
    create_fields = scripted_gateway.DisplayFields
    monkeypatch.setattr(
        scripted_gateway,
        "DisplayFields",
        lambda *fields: create_fields(*fields)._replace(brand="x" * 100_000),
    )
    phone = VirtualPhone()
    phone.open_feed()
    assert sum(len(tile.brand) for tile in phone.device.get_next_tiles(1000)) <= 4 << 20


@pytest.mark.parametrize("dwell_ms", [-1, float("nan"), float("inf")])
def test_invalid_dwell_is_refused(phone, dwell_ms):
    with pytest.raises(ValueError, match="dwell_ms"):
        phone.device.record_dwell(phone.device.get_next_tiles(1)[0], dwell_ms)
