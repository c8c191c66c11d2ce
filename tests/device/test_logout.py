"""Nothing that followed from one shopper's token reaches the next shopper."""

import itertools

import pytest

from fixtures.scripted_gateway import FIRST_INLINE_NUMBER, QuotaStorage, VirtualPhone, create_token
from splitrank.device import PrivacyLimits, SqliteStorage, StorageError
from splitrank.device.exchange import Response
from splitrank.device.storage import PENDING_LOGOUT_KEY
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.messages import SYNC_PATH, UploadKind
from splitrank.protocol.rules import ArmAssignment, CampaignRule, FeedRules, RuleAction
from splitrank.protocol.steps import run_steps

ORDERED_NUMBER = 5
PIN = CampaignRule(
    campaign_id=1, action=RuleAction.PIN, item_numbers=b"\7\0\0\0", positions=(1,), label="VIP"
)
GUEST_TOKENS = pytest.mark.parametrize(
    "guest_token", [create_token(nonce_byte=9), create_token(2)], ids=["same device", "other device"]
)


def log_in(storage=None):
    phone = VirtualPhone(storage)
    phone.gateway.response_overrides = {
        "rules": FeedRules(digest=b"vip", campaigns=(PIN,), arms=(ArmAssignment("prices", "low"),)),
        "ordered_item_numbers": ORDERED_NUMBER.to_bytes(4, "little"),
    }
    phone.open_feed()
    assert all(find_personalization(phone).values())
    return phone


def find_personalization(phone):
    tiles = phone.device.get_next_tiles(1000)
    return {
        "slate": any(tile.item_number >= FIRST_INLINE_NUMBER for tile in tiles),
        "campaign": any(tile.label for tile in tiles),
        "orders": bool(tiles) and all(tile.item_number != ORDERED_NUMBER for tile in tiles),
        "arms": bool(phone.device.experiment_arms),
    }


def assert_guest_feed(phone):
    for _ in range(2):
        phone.observer.rankings.clear()
        assert not any(find_personalization(phone).values()) and phone.observer.rankings[-1].is_reranked
        phone.restart()


def test_reset_removes_the_personalization_without_the_network():
    phone = log_in()
    phone.device.reset()
    assert_guest_feed(phone)


@GUEST_TOKENS
@pytest.mark.parametrize("is_restart", [False, True])
def test_next_token_removes_what_the_previous_one_brought_back_and_syncs_at_once(guest_token, is_restart):
    phone = log_in()
    phone.device.reset()
    phone.sync_again()
    phone.token = guest_token
    phone.restart() if is_restart else phone.device.set_token(guest_token)
    assert not any(find_personalization(phone).values())
    phone.open_feed()
    assert len(phone.get_requests(SYNC_PATH)) == 3 and find_personalization(phone)["slate"]


def test_next_token_invalidates_the_tiles_that_the_previous_one_brought_back():
    phone = log_in()
    phone.device.reset()
    phone.sync_again()
    (tile,) = phone.device.get_next_tiles(1)
    phone.device.set_token(create_token(nonce_byte=9))
    assert (tile.label, phone.device.refresh_tile(tile)) == ("VIP", None)


def test_start_with_another_identity_removes_the_personalization():
    phone = log_in()
    phone.token = create_token(2)
    phone.restart()
    assert_guest_feed(phone)


def test_renewed_token_keeps_the_personalization():
    phone = log_in()
    phone.device.set_token(create_token(nonce_byte=9))
    phone.restart()
    assert all(find_personalization(phone).values())


@pytest.mark.parametrize("is_network_thread_behind", [False, True])
def test_response_that_was_in_flight_at_the_reset_personalizes_nothing(is_network_thread_behind):
    phone, dispatched = log_in(), []
    client = phone.device.client
    client.request_sync()
    request = client.poll_request()
    if is_network_thread_behind:
        phone.device.dispatch = dispatched.append
    phone.device.reset()
    client.handle_response(request, Response(*phone.answer(request.path, request.body), request.gateways[0]))
    assert not any(find_personalization(phone).values())
    for function in dispatched:
        function()
    phone.restart()
    assert_guest_feed(phone)


def test_reset_on_a_full_disk_gives_up_the_stored_items():
    phone = log_in(QuotaStorage(1 << 30))
    commit = phone.storage.commit

    def commit_without_a_slate(changes):
        phone.storage.quota_bytes = 0 if changes.get("slate") else 1 << 30
        commit(changes)

    phone.storage.commit = commit_without_a_slate
    phone.device.reset()
    phone.restart()
    assert not any(find_personalization(phone).values()) and phone.device.model_version == 1


def test_reset_after_any_step_of_an_install_personalizes_nothing():
    for step_count in itertools.count(1):
        phone = log_in()
        client = phone.device.client
        client.request_sync()
        request = client.poll_request()
        response = Response(*phone.answer(request.path, request.body), request.gateways[0])
        steps = client.handle_response_in_steps(request, response)
        if len(list(itertools.islice(steps, step_count))) < step_count:
            break
        phone.device.reset()
        run_steps(steps)
        assert not any(find_personalization(phone).values())
        phone.restart()
        assert_guest_feed(phone)
    assert step_count > 1


@pytest.mark.parametrize("commit_count", range(1, 5))
def test_logout_is_finished_at_the_next_start_after_any_of_its_commits(commit_count):
    phone, snapshots = log_in(), []
    phone.run_session()
    commit = phone.storage.commit
    phone.storage.commit = lambda changes: (commit(changes), snapshots.append(dict(phone.storage.records)))
    phone.device.reset()
    phone.storage.records = snapshots[:commit_count][-1]
    phone.restart()
    assert not any(find_personalization(phone).values())
    assert len(phone.observer.rankings[-1].history.interests) == 0
    assert phone.device.client.uploader.queue.queued == ()


@pytest.mark.parametrize("is_disabled_by_arm", [False, True])
def test_reset_ends_the_reranking_switch_of_an_arm_but_not_of_the_operator(is_disabled_by_arm):
    phone = log_in()
    phone.gateway.response_overrides |= {
        "is_reranking_enabled": False,
        "is_reranking_disabled_by_arm": is_disabled_by_arm,
    }
    phone.sync_again()
    phone.restart()
    assert not phone.device.get_next_tiles(1)[0].is_reranked
    phone.device.reset()
    assert phone.device.get_next_tiles(1)[0].is_reranked == is_disabled_by_arm


def test_account_switch_leads_to_no_unrequested_or_second_comparison():
    phone = VirtualPhone(privacy_limits=PrivacyLimits(daily_epsilon=16))
    candidate_weights = create_initial_weights().astype("<f2").tobytes()
    phone.gateway.publish(candidate_weights=candidate_weights, cohort_seed=b"first")
    phone.run_session()
    phone.device.set_token(create_token(2))
    assert not phone.device.client.cache.model.candidate_weights
    phone.device.set_token(create_token(1))
    phone.gateway.publish(candidate_weights=candidate_weights, cohort_seed=b"first")
    phone.run_session()
    assert [upload.kind for upload, _ in phone.observer.trained] == [UploadKind.COMPARISON, UploadKind.DELTA]


def test_start_without_consent_erases_the_stored_training_log():
    phone = VirtualPhone()
    phone.run_session()
    phone.restart(has_consent=False)
    phone.restart()
    assert len(phone.device._learning.log.events) == 0


def test_second_logout_keeps_its_marker_while_the_first_is_finished(tmp_path):
    phone, tasks = log_in(SqliteStorage(tmp_path / "feed.db")), []
    phone.device.dispatch = tasks.append
    phone.device.reset()
    phone.device.reset()
    tasks[0]()
    assert PENDING_LOGOUT_KEY in phone.storage.load()
    tasks[1]()
    assert PENDING_LOGOUT_KEY not in phone.storage.load()


def test_corrupt_file_leaves_no_copy_of_the_history(tmp_path):
    (tmp_path / "feed.db").write_bytes(b"history" * 1000)
    (tmp_path / "feed.db.corrupt").write_bytes(b"history")
    SqliteStorage(tmp_path / "feed.db").load()
    assert not any(b"history" in path.read_bytes() for path in tmp_path.iterdir())


def test_tile_loses_the_label_of_a_withdrawn_campaign():
    phone = log_in()
    phone.device.end_session()
    phone.open_feed()
    (tile,) = phone.device.get_next_tiles(1)
    assert phone.device.refresh_tile(tile).label == "VIP"
    phone.gateway.response_overrides["rules"] = FeedRules(digest=b"none", revision=1)
    phone.sync_again()
    assert phone.device.refresh_tile(tile).label == ""


def test_no_upload_is_queued_that_a_repeated_logout_would_delete(monkeypatch):
    def commit_without_history(changes):
        if "history" in changes:
            raise StorageError("the disk is full")
        commit(changes)

    phone = log_in()
    commit = phone.storage.commit
    with monkeypatch.context() as patch:
        patch.setattr(phone.storage, "commit", commit_without_history)
        phone.device.reset()
        phone.run_session()
    assert PENDING_LOGOUT_KEY in phone.storage.records and not phone.observer.trained
    phone.run_session()
    phone.restart()
    assert len(phone.device.client.uploader.queue.queued) == len(phone.observer.trained) == 1
