import msgspec
import numpy as np
import pytest

from fixtures.scripted_gateway import VirtualPhone, create_refusal, create_token
from splitrank.device import PrivacyLimits
from splitrank.model.weights import create_initial_weights, encode_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.messages import (
    SYNC_PATH,
    UPLOADS_PATH,
    Outcome,
    OutcomeStatus,
    UploadKind,
    UploadResponse,
)
from splitrank.protocol.refusals import PERMANENT_UPLOAD_REFUSALS, RefusalCode
from splitrank.protocol.wire import encode_message

DAY_SECONDS = 86400


@pytest.fixture
def phone():
    """A phone with one queued upload."""
    phone = VirtualPhone()
    phone.run_session()
    return phone


def get_queued(phone):
    return phone.device.client.uploader.queue.queued


def test_upload_waits_for_a_later_sync_and_its_outcome_survives_a_restart(phone):
    phone.run_for(1000)
    assert phone.gateway.uploads == {}
    phone.open_feed()
    [(upload, delta)] = phone.observer.trained
    assert [request.path for _, request in phone.sent] == [SYNC_PATH, SYNC_PATH, UPLOADS_PATH]
    assert 0 < np.linalg.norm(delta) <= DEFAULT_PRIVACY.clip_norm * (1 + 1e-9)
    phone.sync_again()
    assert phone.observer.outcomes == {}
    phone.gateway.publish()
    phone.restart()
    phone.device.request_sync()
    phone.run_for(1)
    assert phone.observer.outcomes == {upload.upload_id: Outcome(OutcomeStatus.COUNTED, 2)}
    assert phone.device.client.uploader.queue.receipts == ()


def test_session_without_a_displayed_tile_uploads_too():
    phone = VirtualPhone()
    phone.open_feed()
    phone.device.end_session()
    phone.upload_in_background()
    assert len(phone.gateway.uploads) == 1


def test_retries_carry_identical_bytes_across_restarts_and_releases(phone):
    phone.go_offline()
    phone.upload_in_background()
    phone.gateway.publish()
    phone.go_online()
    phone.restart()
    phone.open_feed()
    requests = phone.get_requests(UPLOADS_PATH)
    assert len(requests) == 12 and len({request.body for request in requests}) == 1
    assert [upload.base_version for upload in phone.gateway.uploads.values()] == [1]


@pytest.mark.parametrize("code", RefusalCode)
def test_only_a_permanent_refusal_deletes_an_upload(phone, code):
    phone.answer = lambda path, body: create_refusal(code)
    phone.upload_in_background()
    phone.restart()
    is_permanent = code in PERMANENT_UPLOAD_REFUSALS
    assert len(get_queued(phone)) == (0 if is_permanent else 1)
    assert list(phone.observer.refusals.values()) == ([code] if is_permanent else [])


@pytest.mark.parametrize(
    "answer",
    [
        (200, b""),
        (200, b"<html>Sign in to this network</html>"),
        (200, encode_message(UploadResponse(bytes(16), b"receipt"))),
        (204, b""),
        (400, b"<html>Bad Request</html>"),
        (502, create_refusal(RefusalCode.STALE)[1]),
    ],
)
def test_other_responses_are_neither_acknowledgment_nor_refusal(phone, answer):
    phone.answer = lambda path, body: answer
    phone.upload_in_background()
    assert len(get_queued(phone)) == 1


def test_refused_upload_does_not_block_the_next(phone):
    phone.run_session()
    answers = iter([lambda path, body: create_refusal(RefusalCode.MALFORMED), phone.gateway.answer])
    phone.answer = lambda path, body: next(answers)(path, body)
    phone.upload_in_background()
    assert list(phone.gateway.uploads) == [phone.observer.trained[1][0].upload_id]


def test_upload_is_delivered_under_a_renewed_token(phone):
    phone.answer = lambda path, body: create_refusal(RefusalCode.INVALID_TOKEN)
    phone.upload_in_background()
    assert phone.observer.token_refusal_count > 0
    phone.go_online()
    phone.device.set_token(create_token(nonce_byte=7))
    phone.upload_in_background()
    assert [upload.token[-1] for upload in phone.gateway.uploads.values()] == [7]


def test_upload_is_never_sent_under_another_identity(phone):
    phone.device.set_token(create_token(device_byte=2))
    phone.upload_in_background()
    assert phone.get_requests(UPLOADS_PATH) == []


def test_withdrawal_deletes_queued_uploads_and_keeps_the_feed(phone):
    phone.device.set_consent(False)
    phone.run_for(100)
    phone.run_session()
    assert phone.device.get_next_tiles(1)[0].is_reranked
    phone.restart(has_consent=True)
    phone.upload_in_background()
    assert phone.get_requests(UPLOADS_PATH) == [] and len(phone.observer.trained) == 1


def test_start_without_consent_deletes_queued_uploads(phone):
    phone.restart(has_consent=False)
    phone.restart(has_consent=True)
    assert get_queued(phone) == ()


def test_events_from_before_consent_are_not_trained_on():
    phone = VirtualPhone()
    phone.restart(has_consent=False)
    phone.open_feed()
    first, second = phone.device.get_next_tiles(2)
    phone.device.record_tap(first)
    phone.device.record_skip(second)
    phone.device.set_consent(True)
    phone.device.end_session()
    assert not phone.observer.trained[0][1].any()


def test_paused_training_creates_and_sends_nothing(phone):
    phone.gateway.response_overrides["is_training_enabled"] = False
    phone.run_for(100)
    phone.run_session()
    phone.upload_in_background()
    assert len(get_queued(phone)) == 1 and phone.gateway.uploads == {}


def test_app_can_pause_uploads(phone):
    phone.device.client.set_uploads_paused(True)
    phone.upload_in_background()
    assert phone.gateway.uploads == {}
    phone.device.client.set_uploads_paused(False)
    phone.run_for(1)
    assert len(phone.gateway.uploads) == 1


def test_budget_holds_across_restarts_and_refills_after_a_day(phone):
    for _ in range(4):
        phone.restart()
        phone.run_session()
    assert len(phone.observer.trained) == 2
    phone.run_for(DAY_SECONDS + 100)
    phone.run_session()
    assert len(phone.observer.trained) == 3


def test_neither_clock_alone_refills_the_budget(phone):
    phone.run_session(100)
    for offset_days in (5, -9, 30):
        phone.clock.unix_offset += offset_days * DAY_SECONDS
        phone.run_session(100)
    assert len(phone.observer.trained) == 2
    other_phone = VirtualPhone()
    for day in range(6):
        other_phone.gateway.response_overrides["server_time"] = 1_800_000_000 + 2 * day * DAY_SECONDS
        other_phone.run_session(100)
    assert len(other_phone.observer.trained) == 2


@pytest.mark.parametrize(
    "privacy_fields",
    [
        {"mechanism": 7},
        {"epsilon": 4.5},
        {"epsilon": 0.0},
        {"epsilon": float("nan")},
        {"clip_norm": float("inf")},
    ],
)
def test_server_cannot_loosen_privacy(privacy_fields):
    phone = VirtualPhone()
    phone.gateway.publish(privacy=msgspec.structs.replace(DEFAULT_PRIVACY, **privacy_fields))
    phone.run_session()
    assert phone.observer.trained == [] and phone.observer.rankings[-1].is_reranked


def test_comparison_report_spends_the_same_budget():
    phone = VirtualPhone(privacy_limits=PrivacyLimits(daily_epsilon=4.0))
    reference_weights = encode_weights(create_initial_weights() / 2)
    phone.gateway.publish(reference_version=1, reference_weights=reference_weights, comparison_fraction=1.0)
    phone.run_session()
    phone.run_session()
    assert [upload.kind for upload, _ in phone.observer.trained] == [UploadKind.COMPARISON]


def test_receipt_that_an_outdated_gateway_calls_invalid_waits_for_a_current_one(phone):
    """A gateway of release 0.3.0 that is cut off from the store knows no upload tags."""
    phone.upload_in_background()
    outcome = Outcome(OutcomeStatus.INVALID_RECEIPT, 0)
    for age_seconds, expected in [(86_400, []), (5, [outcome])]:
        phone.gateway.response_overrides = {"outcomes": (outcome,), "catalog_age_seconds": age_seconds}
        phone.device.request_sync()
        phone.run_for(5)
        assert list(phone.observer.outcomes.values()) == expected
        assert len(phone.device.client.uploader.queue.receipts) == 1 - len(expected)


def test_unknown_outcome_status_means_pending(phone):
    phone.upload_in_background()
    phone.gateway.response_overrides["outcomes"] = (Outcome(77, 1),)
    phone.open_feed()
    assert len(phone.device.client.uploader.queue.receipts) == 1 and phone.observer.installed_versions == [
        1,
        1,
    ]
