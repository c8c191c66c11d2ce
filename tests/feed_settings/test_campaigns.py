"""The gateway's responses, through the Python SDK."""

import base64
from datetime import UTC, datetime
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from fixtures.catalog import IndexClient, create_item
from fixtures.feed_settings import LocalShop, create_experiment
from fixtures.scripted_gateway import START_TIME, VirtualPhone
from splitrank.candidates.frames import FrameEncoder
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.segments import TableChain
from splitrank.device.behaviour import BEHAVIOUR_KEY, BEHAVIOUR_RECORD_SIZE
from splitrank.device.cache import apply_sync_response
from splitrank.feed_settings.campaigns import Campaign, list_conflicts
from splitrank.feed_settings.experiments import Arm
from splitrank.protocol.digests import compute_name_code
from splitrank.protocol.messages import SyncRequest
from splitrank.protocol.refusals import RefusalError
from splitrank.protocol.rules import CampaignRule, FeedRules
from splitrank.protocol.sync_body import decode_sync_head
from splitrank.protocol.wire import decode_request, encode_message


@pytest.fixture
def shop():
    return LocalShop()


def run_session(phone, tile_count=20):
    """Restart the app, and return the items of the labelled tiles by position."""
    phone.device.end_session()
    phone.restart(has_consent=False)
    phone.open_feed()
    tiles = phone.device.get_next_tiles(1) + phone.device.get_next_tiles(tile_count - 1)
    assert len({tile.item_id for tile in tiles}) == tile_count
    return {position: tile.item_id for position, tile in enumerate(tiles, 1) if tile.label}


@pytest.mark.parametrize("is_reranked", [True, False])
def test_campaigns_start_end_and_reach_their_caps_offline(shop, is_reranked):
    start, end = (datetime.fromtimestamp(START_TIME + seconds, UTC) for seconds in (100, 100_000))
    arm = Arm(name="a", fraction=1, is_reranking_enabled=is_reranked)
    shop.settings.experiments["test"] = create_experiment().set_arm(arm, 0)
    shop.set_campaign("a", "pin", [1500, 0], positions=(3, 12), label="Ad", daily_cap=3, start=start, end=end)
    phone = shop.open_phone()
    phone.go_offline()
    assert phone.device.get_next_tiles(1)[0].is_reranked == is_reranked
    for url in phone.device.get_prefetch_urls():
        phone.device.record_cached_image(url, 20_000)
    assert "https://images.example/1500.jpg" in phone.device.get_prefetch_urls()
    both = {3: "item-1500", 12: "item-0"}
    for phone.clock.now, expected in [
        (9, {}),
        (200, both),
        (300, {3: "item-1500"}),
        (400, {}),
        (90_000, both),
        (100_001, {}),
    ]:
        assert run_session(phone) == expected
    phone.device.reset()
    assert phone.device.get_next_tiles(1)[0].is_reranked


def test_boost_follows_the_shopper_and_buried_items_come_last(shop):
    shop.set_campaign("a", "boost", range(1400, 1500), interval=4, label="Sale")
    shop.set_campaign("b", "bury", range(30))
    phone = shop.open_phone()
    phone.device.record_view("item-47")
    items = run_session(phone)
    assert list(items) == [4, 8, 12, 16, 20]
    assert items[4] in {f"item-{index}" for index in range(1407, 1500, 20)}
    assert {tile.item_id for tile in phone.device.get_next_tiles(2000)[-30:]} == {
        f"item-{index}" for index in range(30)
    }


def test_campaign_applies_only_to_its_audience_and_skips_hidden_items(shop):
    shop.settings.experiments["test"] = create_experiment(a=0)
    audience = {"regions": ("de",), "segments": ("VIP",), "arms": ("test/a",)}
    shop.set_campaign("a", "pin", [1500, 1501], positions=(1,), label="Ad", **audience)
    claims = {
        "region": b"DE",
        "segment_code": compute_name_code("vip"),
        "arm_code": compute_name_code("test/a"),
    }
    for change in ({"region": b"FR"}, {"segment_code": 0}, {"arm_code": None}):
        assert run_session(shop.open_phone(**claims | change)) == {}
    phone = shop.open_phone(**claims)
    phone.device.hide_item("item-1500")
    assert run_session(phone) == {1: "item-1501"}
    phone.claims = phone.claims._replace(segment_code=0)
    assert run_session(phone) == {}


@pytest.mark.slow
def test_promoted_items_outside_the_library_follow_the_catalog(shop):
    random, indexes = Random(2), range(1560, 1610)
    shop.set_campaign("a", "boost", indexes, interval=1, label="Ad")
    phones = [shop.open_phone() for _ in range(4)]
    items = {f"item-{index}": create_item(index) for index in range(1560, 1600)}
    for step in range(120):
        item = create_item(random.choice(indexes), price=f"{step + 1}.50", available=random.random() < 0.7)
        if random.random() < 0.1:
            shop.catalog.apply_changes(removed_item_ids=[items.pop(item.item_id, item).item_id])
        else:
            items[item.item_id] = item
            shop.catalog.apply_changes([item])
        if step == 60:
            shop.model = replace(shop.model, version=2, feature_space=shop.catalog.reencode())
            shop.apply_settings()
        [phone] = random.choices(phones, [8, 4, 2, 1])
        phone.sync_again()
        phone.device.end_session()
        phone.device.start_session()
        tiles = [tile for tile in phone.device.get_next_tiles(51) if tile.label]
        assert {tile.item_id: tile.price for tile in tiles} == {
            key: each.price for key, each in items.items() if each.available
        }
        assert all(tile.is_reranked and tile.item["vector"].any() for tile in tiles)


@pytest.mark.parametrize(("protocol_level", "min_bytes", "max_bytes"), [(1, 5000, 20_000), (2, 1000, 1800)])
def test_new_feature_space_replaces_only_the_vectors_of_promoted_items(
    shop, protocol_level, min_bytes, max_bytes
):
    shop.set_campaign("a", "boost", range(1400, 1600), interval=1, label="Ad")
    phone = shop.open_phone()
    answer_sync = phone.answer
    phone.answer = lambda path, body: answer_sync(
        path,
        encode_message(replace(decode_request(body, SyncRequest), protocol_level=protocol_level))
        if body
        else body,
    )
    shop.catalog.apply_changes([create_item(1500, price="1.00")])
    shop.model = replace(shop.model, version=2, feature_space=shop.catalog.reencode())
    shop.apply_settings()
    phone.sync_again()
    assert min_bytes < len(shop.responses[1].promoted_updates) < max_bytes
    tiles, new_tiles = (
        {tile.item_id: (tile.price, tile.item.tobytes()) for tile in each.device.get_next_tiles(200)}
        for each in (phone, shop.open_phone())
    )
    assert tiles == new_tiles and tiles["item-1500"][0] == "1.00"


def test_promoted_items_that_outlast_a_feature_space_get_its_vectors(shop):
    shop.set_campaign("a", "boost", range(1400, 1450), interval=1)
    phone = shop.open_phone()
    for version in (2, 3):
        shop.model = replace(shop.model, version=version, feature_space=shop.catalog.reencode())
        shop.apply_settings()
        phone.sync_again()
        inline_items = [each.device.client.cache.slate.inline_items for each in (phone, shop.open_phone())]
        expected = shop.catalog.get_records(f"item-{index}" for index in range(1400, 1450))["vector"]
        assert all((each.columns["vector"][:50] == expected).all() for each in inline_items)


def test_only_changes_are_sent_and_an_outdated_gateway_refuses(shop):
    outdated_selector = shop.selector
    shop.set_campaign("a", "boost", range(1088, 1600))
    phone = shop.open_phone()
    shop.catalog.apply_changes([create_item(1500, price="1.00")])
    phone.sync_again()
    shop.set_campaign("b", "bury", [1], regions=("FR",))
    shop.catalog.apply_changes([create_item(5, price="1.00")])
    phone.sync_again()
    assert [each.rules is not None for each in shop.responses] == [True, False, False]
    assert 0 < len(shop.responses[1].promoted_updates) < 60 and not shop.responses[2].promoted_updates
    shop.selector = outdated_selector
    with pytest.raises(RefusalError, match="rules revision"):
        phone.sync_again()


def test_impressions_change_no_request_and_fit_the_behaviour_record(shop):
    for index in range(32):
        shop.set_campaign(str(index), "pin", [1500 + index], positions=(index + 1,), daily_cap=1, label="Ad")
    observations = []
    for tile_count in (0, 600):
        phone = shop.open_phone()
        for tile in phone.device.get_next_tiles(tile_count)[32:]:
            phone.device.record_dwell(tile, tile.position % 2 * 9000)
            phone.device.hide_item(tile.item_id)
            phone.device.record_order(tile.item_id)
        phone.run_for(200)
        records = dict(phone.storage.records)
        assert len(records.pop(BEHAVIOUR_KEY)) == BEHAVIOUR_RECORD_SIZE
        observations.append(
            ([(time, each.body) for time, each in phone.sent], records, phone.device.get_prefetch_urls())
        )
    assert observations[0] == observations[1]
    assert run_session(phone, 40) == {}


@pytest.mark.parametrize(
    ("rule_count", "position_count", "expected_version"), [(32, 64, 1), (33, 1, 0), (1, 65, 0)]
)
def test_device_refuses_rules_beyond_the_limits(rule_count, position_count, expected_version):
    phone = VirtualPhone()
    rule = CampaignRule(campaign_id=1, action=3, item_numbers=bytes(4), positions=(1,) * position_count)
    phone.gateway.response_overrides = {"rules": FeedRules(campaigns=(rule,) * rule_count)}
    phone.open_feed()
    assert phone.device.model_version == expected_version


@pytest.mark.slow
def test_every_promoted_item_of_the_largest_size_reaches_the_device(shop):
    random = Random(1)

    def draw_url():
        return "https://cdn.example/" + base64.b85encode(random.randbytes(1120)).decode()

    shop.catalog = LocalCatalog(
        [create_item(i, image=draw_url(), url=draw_url()) for i in range(1600)], slot_count=1024
    )
    shop.model = replace(shop.model, feature_space=shop.catalog.feature_space)
    shop.set_campaign("a", "boost", range(1088, 1600), interval=1, label="Ad")
    assert len(run_session(shop.open_phone(), 512)) == 512


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({}, "'a' also pins position 3; 'a' takes precedence"),
        ({"arms": ("other/a",), "segments": ("vip",)}, "also pins"),
        ({"action": "bury", "positions": ()}, "pin takes precedence"),
        ({"positions": (4,)}, ""),
        ({"regions": ("FR",)}, ""),
        ({"arms": ("test/b",)}, ""),
        ({"start": datetime(2090, 1, 1, tzinfo=UTC)}, ""),
    ],
)
def test_campaigns_conflict_only_for_a_common_audience_and_period(fields, expected_text):
    pin = {"item_ids": ("item-1",), "action": "pin", "positions": (3,)}
    other = Campaign(**pin, regions=("DE",), arms=("test/a",), end=datetime(2090, 1, 1, tzinfo=UTC))
    conflicts = list_conflicts("b", Campaign(**pin | fields), {"a": other}, {})
    assert len(conflicts) == bool(expected_text) and expected_text in "".join(conflicts)


def test_combinations_of_arms_follow_the_catalog_together(monkeypatch):
    shop = LocalShop()
    experiments = {name: create_experiment(name, a=0.25, b=0.25, c=0.25) for name in "xyz"}
    shop.settings = msgspec.structs.replace(shop.settings, experiments=experiments)
    for index, path in enumerate(f"{name}/{arm}" for name in "xyz" for arm in "abc"):
        shop.set_campaign(f"campaign-{index}", "boost", [1500 + index], arms=(path,))
    clients, read_counts, get_rows = (
        [IndexClient(device=str(index)) for index in range(16)],
        [],
        TableChain.get_rows,
    )
    for round_index in range(2):
        shop.catalog.apply_changes([ItemPatch("item-1599", {"price": f"{round_index + 1}.00"})])
        index = shop.catalog.get_index()
        for unit_code, client in enumerate(clients):
            client.max_pack_bytes, claims = 0, client.claims._replace(unit_code=unit_code)
            body = shop.catalog.assembler.answer_sync(
                index,
                client.create_request(),
                claims,
                shop.model,
                is_personalized=False,
                variants=shop.selector,
            )
            client.cache = apply_sync_response(client.cache, decode_sync_head(body), 0, keeps_items=False)
            if round_index:
                monkeypatch.setattr(
                    TableChain, "get_rows", lambda *inputs: read_counts.append(1) or get_rows(*inputs)
                )
    assert len({client.cache.state.rules.campaigns for client in clients}) > 8 and not read_counts


def test_change_of_a_promoted_price_encodes_no_whole_item_again(shop, monkeypatch):
    shop.set_campaign("a", "boost", range(1560, 1580), interval=1, label="Ad")
    shop.open_phone()
    shop.catalog.apply_changes([ItemPatch("item-1565", {"price": "1.00"})])
    slot_counts, read_whole_items = [], FrameEncoder.read_whole_items

    def count_slots(encoder, slots, *arguments):
        slot_counts.append(len(slots) * (len(encoder.plan.item_numbers) == 20))
        return read_whole_items(encoder, slots, *arguments)

    monkeypatch.setattr(FrameEncoder, "read_whole_items", count_slots)
    prices = {tile.item_id: tile.price for tile in shop.open_phone().device.get_next_tiles(20)}
    assert prices["item-1565"] == "1.00" and not any(slot_counts)


@pytest.mark.parametrize("seed", range(2))
def test_inherited_promoted_frames_give_new_and_returning_devices_the_current_offers(shop, seed):
    random, items = Random(seed), {index: create_item(index) for index in range(1560, 1580)}
    shop.set_campaign("a", "boost", items, interval=1, label="Ad")
    phones = [shop.open_phone() for _ in range(4)]
    for step in range(24):
        index = random.choice(list(items))
        changes = [
            {"price": f"{step + 1}.50"},
            {"available": not items[index].available},
            {"title": str(step)},
        ]
        items[index] = replace(items[index], **random.choices(changes, [8, 4, 1])[0])
        shop.catalog.apply_changes([items[index]])
        if step == 12:
            shop.model = replace(shop.model, version=2, feature_space=shop.catalog.reencode())
            shop.apply_settings()
        (phone := random.choice(phones)).sync_again()
        phone.device.end_session()
        phone.device.start_session()
        expected = {each.item_id: (each.title, each.price) for each in items.values() if each.available}
        for device in (phone.device, shop.open_phone().device):
            tiles = [tile for tile in device.get_next_tiles(21) if tile.label]
            assert {tile.item_id: (tile.title, tile.price) for tile in tiles} == expected
            assert all(tile.item["vector"].any() for tile in tiles)
