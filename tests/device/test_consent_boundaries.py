"""Nothing from before a grant of consent or a logout reaches a later request."""

import math
from random import Random

import pytest

from fixtures.scripted_gateway import VirtualPhone, create_token
from fixtures.seeds import get_seed_count
from splitrank.device import PrivacyLimits, SqliteStorage, StorageError
from splitrank.device.records import FORMAT_KEY, _FormatRecord, read_record
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.rules import CounterRules, FeedRules

NEXT_TOKEN = create_token(nonce_byte=9)
BOUNDARIES = ["grant", "grant at start", "withdrawal", "start without consent", "logout", "other identity"]


def record_random_events(phone, random, tiles):
    device = phone.device
    for _ in range(random.randrange(1, 60)):
        tile, choice = random.choice(tiles), random.randrange(8)
        if choice < 3:
            device.record_view(tile.item_id)
        elif choice == 3:
            device.record_cart_addition(tile.item_id)
        else:
            current = device._feed.create_tile(tile.item_number)
            device.record_dwell(current, random.choice([0, 700, 9000]))


def cross_boundary(phone, boundary):
    if boundary == "withdrawal":
        phone.device.set_consent(False)
    elif boundary == "start without consent":
        phone.restart(has_consent=False)
    elif boundary == "logout":
        phone.device.reset()
    if boundary in ("logout", "other identity"):
        phone.token = NEXT_TOKEN if boundary == "logout" else create_token(2)
        phone.device.set_token(phone.token)
    elif "start" in boundary:
        phone.restart()
    else:
        phone.device.set_consent(True)


def list_later_requests(seed, boundary, earlier_seed):
    """Only the events before the boundary follow `earlier_seed`."""
    random, noise = Random(seed), Random()
    phone = VirtualPhone(
        seed=seed, secret_random_source=noise, privacy_limits=PrivacyLimits(daily_epsilon=math.inf)
    )
    if seed % 3 == 1:
        candidate_weights = (create_initial_weights()[::-1]).astype("<f2").tobytes()
        phone.gateway.publish(candidate_weights=candidate_weights, cohort_seed=b"seed")
    elif seed % 3 == 2:
        rules = FeedRules(digest=b"1234567", counters=CounterRules(fraction=0.5))
        phone.gateway.response_overrides["rules"] = rules
    phone.restart(has_consent="grant" not in boundary)
    phone.open_feed()
    tiles = [phone.device._feed.create_tile(row) for row in range(200)]
    if earlier_seed is not None:
        earlier = Random(earlier_seed)
        record_random_events(phone, earlier, tiles)
        for tile in phone.device.get_next_tiles(earlier.randrange(20)):
            phone.device.record_tap(tile)
        phone.device.hide_item(earlier.choice(tiles).item_id)
    phone.sync_again()
    if random.random() < 0.5:
        phone.device.end_session()
    cross_boundary(phone, boundary)
    noise.seed(seed)
    phone.sent.clear()
    phone.observer.trained.clear()
    for _ in range(3):
        phone.open_feed()
        record_random_events(phone, random, tiles)
        phone.device.end_session()
        phone.upload_in_background()
        if random.random() < 0.5:
            phone.restart()
    assert len(phone.observer.trained) == 3
    deltas = [None if delta is None else delta.tolist() for _, delta in phone.observer.trained]
    return [(time, request.path, request.body) for time, request in phone.sent], deltas


@pytest.mark.parametrize("boundary", BOUNDARIES)
@pytest.mark.parametrize("seed", range(get_seed_count(3)))
def test_same_later_events_and_noise_give_the_same_requests(seed, boundary):
    assert list_later_requests(seed, boundary, seed + 1000) == list_later_requests(seed, boundary, None)


def test_history_since_the_grant_enters_uploads_across_a_restart():
    deltas = []
    for item_ids in ([], ["item-3", "item-13"]):
        phone = VirtualPhone()
        phone.open_feed()
        phone.device.end_session()
        for item_id in item_ids:
            phone.device.record_view(item_id)
        phone.upload_in_background()
        phone.restart()
        phone.open_feed()
        phone.device.record_view("item-4")
        phone.device.end_session()
        deltas.append(phone.observer.trained[-1][1])
    assert [delta.any() for delta in deltas] == [False, True]


@pytest.mark.parametrize("storage_kind", ["marker file", "marker record"])
@pytest.mark.parametrize("is_next_token", [False, True])
def test_repeated_logout_applies_to_the_token_that_was_logged_out(
    tmp_path, monkeypatch, storage_kind, is_next_token
):
    phone = VirtualPhone(SqliteStorage(tmp_path / "feed[1].db") if "file" in storage_kind else None)
    phone.run_session()
    commit, commit_counts = phone.storage.commit, [0] * ("record" in storage_kind)

    def commit_on_full_disk(changes):
        if not commit_counts:
            raise StorageError("the disk is full")
        commit_counts.pop()
        commit(changes)

    with monkeypatch.context() as patch:
        patch.setattr(phone.storage, "commit", commit_on_full_disk)
        phone.device.reset()
    phone.token = NEXT_TOKEN if is_next_token else phone.token
    for _ in range(2):
        phone.restart()
        assert phone.device.get_personal_slate_status().needs_renewal == is_next_token
        assert not len(phone.device._feed.behaviour.history.interests)
    assert not list(tmp_path.glob("*pending*"))


def test_no_two_devices_have_the_same_cursor():
    phone = VirtualPhone()
    cursor = phone.device.get_personal_slate_status().cursor
    phone.device.reset()
    phone.token = NEXT_TOKEN
    phone.restart()
    assert phone.device.get_personal_slate_status().cursor not in ("", cursor)


def test_storage_has_a_format_that_releases_without_its_fields_refuse():
    phone = VirtualPhone()
    phone.run_session()
    assert read_record(phone.storage.records, FORMAT_KEY, _FormatRecord).version > 3
