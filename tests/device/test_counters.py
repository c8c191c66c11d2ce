"""Counters on a device: what they report, what they cost, and what a server can see of them."""

import math
import zlib
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from fixtures.scripted_gateway import START_TIME, VirtualPhone
from splitrank.device.counters import SessionTiles
from splitrank.model.weights import create_initial_weights, encode_weights
from splitrank.privacy.budget import PrivacyLimits
from splitrank.privacy.counters import CounterSubject, TileOutcome, decode_counter
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, SyncRequest, UploadKind, UploadRequest
from splitrank.protocol.rules import ArmAssignment, CampaignRule, CounterRules, FeedRules, RuleAction
from splitrank.protocol.versions import PrivacyParameters
from splitrank.protocol.wire import decode_request

UNLIMITED = PrivacyLimits(upload_epsilon=16, daily_epsilon=math.inf)


def set_counters(phone, *, campaigns=(), frozen_model=None, **fields):
    counters = CounterRules(**{"fraction": 1.0} | fields)
    rules = FeedRules(digest=b"1234567", campaigns=campaigns, frozen_model=frozen_model, counters=counters)
    phone.gateway.response_overrides["rules"] = rules


def create_exact_phone(**fields):
    """At epsilon 16 and with these seeds, no outcome is replaced."""
    phone = VirtualPhone(privacy_limits=UNLIMITED, secret_random_source=Random(0))
    phone.gateway.publish(privacy=PrivacyParameters(0, 16.0, 0.25))
    set_counters(phone, **fields)
    phone.open_feed()
    return phone


def list_uploads(phone):
    phone.upload_in_background()
    return [decode_request(request.body, UploadRequest) for request in phone.get_requests(UPLOADS_PATH)]


def finish_counter(phone):
    phone.device.end_session()
    (upload,) = list_uploads(phone)
    assert upload.kind == UploadKind.COUNTER
    return decode_counter(upload.payload)


@pytest.mark.parametrize(
    ("calls", "expected"),
    [
        ([], TileOutcome.SHOWN),
        (["skip"], TileOutcome.SHOWN),
        (["cart"], TileOutcome.SHOWN),
        (["tap"], TileOutcome.TAPPED),
        (["cart", "tap"], TileOutcome.TAPPED),
        (["tap", "view"], TileOutcome.TAPPED),
        (["tap", "cart"], TileOutcome.CARTED),
        (["tap", "cart", "tap"], TileOutcome.CARTED),
    ],
)
def test_counter_reports_the_outcome_of_a_tile(calls, expected):
    phone = create_exact_phone(arm_codes=b"abcd")
    device = phone.device
    (tile,) = device.get_next_tiles(1)
    actions = {
        "skip": lambda: device.record_skip(tile),
        "tap": lambda: device.record_tap(tile),
        "view": lambda: device.record_view(tile.item_id),
        "cart": lambda: device.record_cart_addition(tile.item_id),
    }
    for name in calls:
        actions[name]()
    assert finish_counter(phone) == (expected, CounterSubject(False, 0, True, b"abcd"))


def test_cart_addition_counts_for_the_surface_of_the_latest_tap():
    phone, tiles = create_exact_phone(), SessionTiles()
    (home_tile,) = phone.device.get_next_tiles(1)
    surface_tiles = phone.device.open_surface("all").get_next_tiles(512)
    (surface_tile,) = [tile for tile in surface_tiles if tile.item_id == home_tile.item_id]
    for tile in (home_tile, surface_tile):
        tiles.add_tiles([tile])
        tiles.record_tap(tile)
    tiles.record_cart_addition(compute_item_key(home_tile.item_id))
    outcomes = [tiles.sample_outcome(source, 0) for source in ("", "all")]
    assert outcomes == [TileOutcome.TAPPED, TileOutcome.CARTED]


def change_ranking(phone, change):
    gateway = phone.gateway
    if change == "arms":
        set_counters(phone, arm_codes=b"efghijkl")
    elif change == "switch":
        gateway.response_overrides["is_reranking_enabled"] = False
        phone.sync_again()
        gateway.response_overrides["is_reranking_enabled"] = True
    else:
        fields = {
            "fold": {},
            "weights": {"weights": encode_weights(2 * create_initial_weights())},
            "rollback": {"reset_version": len(gateway.models) + 1},
            "feature_space": {"feature_space": b"another space"},
        }[change]
        gateway.publish(privacy=gateway.model.privacy, **fields)
    phone.sync_again()


@pytest.mark.parametrize("has_tile", [False, True])
@pytest.mark.parametrize("change", ["fold", "weights", "rollback", "feature_space", "switch", "arms"])
def test_counter_names_only_the_weights_and_arms_of_the_whole_session(change, has_tile):
    phone = create_exact_phone(arm_codes=b"abcdefgh")
    for tile in phone.device.get_next_tiles(int(has_tile)):
        phone.device.record_tap(tile)
    change_ranking(phone, change)
    subject = CounterSubject(
        False, 0, change in ("fold", "arms"), b"efgh" if change == "arms" else b"abcdefgh"
    )
    assert finish_counter(phone) == (TileOutcome.TAPPED if has_tile else TileOutcome.ABSENT, subject)
    phone.sent.clear()
    phone.open_feed()
    subject = CounterSubject(False, 0, True, b"efghijkl" if change == "arms" else b"abcdefgh")
    assert finish_counter(phone) == (TileOutcome.ABSENT, subject)


@pytest.mark.parametrize("has_tile", [False, True])
@pytest.mark.parametrize("change", ["consent", "logout"])
def test_session_with_a_change_of_consent_or_shopper_trains_instead(change, has_tile):
    phone = create_exact_phone()
    for tile in phone.device.get_next_tiles(int(has_tile)):
        phone.device.record_tap(tile)
    if change == "consent":
        phone.device.set_consent(False)
        phone.device.set_consent(True)
    else:
        phone.device.reset()
    phone.sync_again()
    phone.device.end_session()
    phone.run_session()
    (first, delta), (second, _) = phone.observer.trained
    assert (first.kind, delta.any(), second.kind) == (UploadKind.DELTA, False, UploadKind.COUNTER)


def test_share_and_sources_follow_the_rules():
    phone = VirtualPhone(privacy_limits=UNLIMITED)
    pin = CampaignRule(campaign_id=5, action=RuleAction.PIN, item_numbers=b"", positions=(1,))
    others = replace(pin, campaign_id=6, start_time=2 * START_TIME), replace(pin, action=RuleAction.BURY)
    set_counters(phone, fraction=0.75, surfaces=("jackets",), campaigns=(pin, *others))
    for _ in range(400):
        phone.open_feed()
        phone.device.end_session()
        phone.upload_in_background()
        phone.gateway.publish()
    counts = Counter(
        decode_counter(each.payload)[1][:2] if each.kind == UploadKind.COUNTER else "delta"
        for each in list_uploads(phone)
    )
    expected = {"delta": 100, (False, 0): 150, (False, zlib.crc32(b"jackets")): 75, (True, 5): 75}
    assert counts == pytest.approx(expected, abs=30)


@pytest.mark.parametrize("seed", range(3))
def test_behaviour_changes_only_the_first_byte_of_a_counter(seed):
    transcripts = []
    for is_active in (False, True):
        phone = VirtualPhone(seed=seed, privacy_limits=UNLIMITED, secret_random_source=Random(seed))
        pin = CampaignRule(
            campaign_id=5, action=RuleAction.PIN, item_numbers=bytes(4), positions=(1,), daily_cap=1
        )
        set_counters(phone, surfaces=("jackets", "similar"), campaigns=(pin,), arm_codes=b"abcd")
        for _ in range(12):
            phone.open_feed()
            device = phone.device
            feeds = (
                (device, device.open_surface("jackets"), device.open_surface("other")) if is_active else ()
            )
            for tile in [tile for feed in feeds for tile in feed.get_next_tiles(3)]:
                device.record_tap(tile)
                device.record_cart_addition(tile.item_id)
            device.end_session()
            phone.upload_in_background()
        uploads = list_uploads(phone)
        assert len(uploads) == 12
        transcripts.append(
            (
                [(time, request.path, len(request.body)) for time, request in phone.sent],
                [request.body for request in phone.get_requests(SYNC_PATH)],
                [replace(each, payload=each.payload[1:]) for each in uploads],
                [each.payload[0] for each in uploads],
            )
        )
    assert transcripts[0][:3] == transcripts[1][:3]
    assert transcripts[0][3] != transcripts[1][3]


@pytest.mark.parametrize("fraction", [0.5, 1.0, math.inf, math.nan, -1.0])
def test_no_rules_raise_the_budget_or_the_size_of_a_counter(fraction):
    phone = VirtualPhone()
    set_counters(phone, fraction=fraction, arm_codes=bytes(5000), surfaces=("x" * 5000,) * 100)
    for _ in range(6):
        phone.run_session()
    uploads = list_uploads(phone)
    assert len(uploads) == 2
    assert max(len(each.payload) for each in uploads) <= 22


@pytest.mark.parametrize("cause", ["consent", "epsilon", "switch"])
def test_no_counter_is_sent_where_no_delta_would_be(cause):
    phone = VirtualPhone()
    set_counters(phone)
    phone.restart(has_consent=cause != "consent")
    phone.gateway.publish(privacy=PrivacyParameters(0, 5.0 if cause == "epsilon" else 4.0, 0.25))
    phone.gateway.response_overrides["is_training_enabled"] = cause != "switch"
    phone.run_session()
    assert list_uploads(phone) == []


def test_counter_uses_up_its_events_and_postpones_a_comparison():
    phone = VirtualPhone(privacy_limits=UNLIMITED)
    phone.gateway.publish(candidate_weights=bytes(len(phone.gateway.model.weights) // 2), cohort_seed=b"seed")
    set_counters(phone)
    phone.run_session()
    assert phone.device._learning.log.ages.tolist() == [1] * 6
    set_counters(phone, fraction=0.0)
    phone.run_session(100)
    assert [each.kind for each in list_uploads(phone)] == [UploadKind.COUNTER, UploadKind.COMPARISON]


@pytest.mark.parametrize(("fraction", "expected_count"), [(1.0, 2), (1e-9, 0)])
def test_frozen_arm_sends_only_counters_of_the_sessions_within_the_budget(fraction, expected_count):
    phone = VirtualPhone()
    set_counters(phone, fraction=fraction, frozen_model=replace(phone.gateway.model, version=0))
    phone.gateway.response_overrides["is_training_enabled"] = False
    for _ in range(3):
        phone.run_session()
    subjects = [decode_counter(each.payload)[1] for each in list_uploads(phone)]
    assert subjects == [CounterSubject(False, 0, False, b"")] * expected_count
    assert len(phone.device.client.uploader.budget.debits) == 2


@pytest.mark.parametrize(("counters", "expected"), [(None, b"\0"), (CounterRules(fraction=0.1), b"1234567")])
def test_rules_that_an_earlier_sdk_stored_without_counters_are_requested_again(counters, expected):
    phone = VirtualPhone()
    phone.gateway.response_overrides["rules"] = FeedRules(digest=b"1234567", counters=counters)
    phone.open_feed()
    phone.restart()
    phone.open_feed()
    assert decode_request(phone.get_requests(SYNC_PATH)[-1].body, SyncRequest).rules_digest == expected


@pytest.mark.parametrize("change", ["nothing", "weights", "consent"])
def test_tap_after_a_return_from_the_background_counts_with_the_tiles_of_its_call(change):
    phone = create_exact_phone()
    device = phone.device
    tile, *_ = device.get_next_tiles(4)
    if change == "consent":
        device.set_consent(False)
        device.set_consent(True)
    device.end_session()
    if change == "weights":
        phone.gateway.publish(
            privacy=PrivacyParameters(0, 16.0, 0.25), weights=encode_weights(2 * create_initial_weights())
        )
    phone.open_feed()
    phone.run_for(100)
    device.record_tap(tile)
    tiles = device._feed.take_examples().tiles
    outcomes = [tiles.sample_outcome("", index / 4) for index in range(4)]
    expected = [TileOutcome.TAPPED, *3 * [TileOutcome.SHOWN]]
    assert outcomes == (expected if change == "nothing" else 4 * [TileOutcome.ABSENT])


def test_counter_reports_a_tap_on_a_tile_of_an_earlier_session():
    phone = create_exact_phone()
    (tile,) = phone.device.get_next_tiles(1)
    phone.device.end_session()
    phone.open_feed()
    phone.device.record_tap(tile)
    phone.device.end_session()
    outcomes = [decode_counter(upload.payload)[0] for upload in list_uploads(phone)]
    assert outcomes == [TileOutcome.SHOWN, TileOutcome.TAPPED]


@pytest.mark.parametrize(("arms", "expected_codes"), [((), b"abcd"), ((ArmAssignment("test", "old"),), b"")])
def test_session_in_which_counters_start_names_the_arms_that_it_had_throughout(arms, expected_codes):
    phone = VirtualPhone()
    phone.gateway.response_overrides["rules"] = FeedRules(digest=b"12345678", arms=arms)
    phone.open_feed()
    set_counters(phone, arm_codes=b"abcd")
    phone.sync_again()
    assert finish_counter(phone)[1].arm_codes == expected_codes
