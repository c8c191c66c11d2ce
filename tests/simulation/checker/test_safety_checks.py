"""Each test injects one violation in a correct history, and expects the checks that it breaks to fail."""

import inspect

import numpy as np
import pytest
from msgspec.structs import replace

from fixtures.recorded_run import record_run
from fixtures.scripted_gateway import create_refusal
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import read_frame
from splitrank.protocol.messages import (
    SYNC_PATH,
    UPLOADS_PATH,
    Outcome,
    OutcomeStatus,
    SyncRequest,
    SyncResponse,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.rules import CounterRules, FeedRules
from splitrank.protocol.versions import VersionKind
from splitrank.protocol.wire import decode_response, encode_message
from splitrank.simulation.checker.findings import Check
from splitrank.simulation.checker.records import (
    CatalogChange,
    Exchange,
    Install,
    OfferState,
    Origin,
    QueueSnapshot,
    Rank,
    Registration,
    StateChange,
    Train,
    Transition,
)
from splitrank.simulation.checker.verdict import CheckStatus

pytestmark = pytest.mark.slow

LAST_VERSION = 8


def list_failed_checks(run):
    return {name for name, result in run.evaluate().checks.items() if result.status == CheckStatus.FAILED}


def find_index(run, record_type, is_match=lambda record: True, *, is_last=False):
    indexes = [i for i, record in enumerate(run.records) if type(record) is record_type and is_match(record)]
    return indexes[-1 if is_last else 0]


def change_record(run, record_type, is_match=lambda record: True, *, is_last=False, **changes):
    index = find_index(run, record_type, is_match, is_last=is_last)
    run.records[index] = replace(run.records[index], **changes)


def is_acknowledgment(exchange):
    return exchange.path == UPLOADS_PATH and exchange.status == 200


def is_slate(exchange):
    return exchange.path == SYNC_PATH and exchange.status == 200


def has_counted_outcome(exchange):
    outcomes = decode_response(exchange.response, SyncResponse).outcomes if is_slate(exchange) else ()
    return [outcome.status for outcome in outcomes] == [OutcomeStatus.COUNTED]


def get_last_acknowledgment(run):
    return run.records[find_index(run, Exchange, is_acknowledgment, is_last=True)]


def change_request(exchange, **changes):
    request = decode_response(exchange.request, SyncRequest if exchange.path == SYNC_PATH else UploadRequest)
    return replace(exchange, request=encode_message(replace(request, **changes)))


def change_response(exchange, **changes):
    groups = exchange.response[read_frame(exchange.response)[1] :]
    response = decode_response(exchange.response, SyncResponse if is_slate(exchange) else UploadResponse)
    return replace(exchange, response=encode_message(replace(response, **changes)) + groups)


def refuse(exchange, code):
    status, body = create_refusal(code)
    return replace(exchange, status=status, response=body)


def replay_sync(run, is_match, **response_changes):
    exchange = run.records[find_index(run, Exchange, is_match)]
    run.records.append(replace(change_response(exchange, **response_changes), origin=Origin.REPLAY))


def change_last_tally(run, delta_count_change):
    (tally,) = run.manifests[-1].tallies
    tally = replace(tally, delta_count=tally.delta_count + delta_count_change)
    run.manifests[-1] = replace(run.manifests[-1], tallies=(tally,))


def change_last_training(run, **changes):
    last = run.manifests[-1]
    run.manifests[-1] = replace(last, training_state=replace(last.training, **changes))


def change_last_served_weights(run, weights):
    encoded = np.asarray(weights, "<f2").astype("<f4").tobytes()
    model = replace(run.manifests[-1].model, weights=encoded, weights_digest=compute_digest(encoded))
    run.manifests[-1] = replace(run.manifests[-1], model=model)


def change_last_weights(run, weights):
    change_last_training(run, weights=np.asarray(weights, "<f4").tobytes())
    change_last_served_weights(run, weights)


def get_last_weights(run):
    return np.frombuffer(run.manifests[-1].training.weights, "<f4").copy()


def add_rollback(run, optimizer_state=b"", **changes):
    source = run.manifests[4]
    fields = {
        "model": replace(source.model, version=LAST_VERSION + 1),
        "kind": VersionKind.ROLLBACK,
        "parent_version": LAST_VERSION,
        "source_version": source.model.version,
        "min_base_version": LAST_VERSION + 1,
        "tallies": (),
        "training_state": replace(
            source.training, optimizer_state=optimizer_state, weights=source.model.weights
        ),
    }
    run.manifests.append(replace(run.manifests[-1], **fields | changes))


def test_correct_history_passes_and_exercises_the_checks(run):
    verdict = run.evaluate()
    statuses = {name: result.status for name, result in verdict.checks.items()}
    assert statuses == {check.name: CheckStatus.PASSED for check in Check} | dict.fromkeys(
        ("D2", "S5"), CheckStatus.NOT_EXERCISED
    )
    assert "D2" in verdict.not_exercised
    assert verdict.details["recomputed_version_count"] == 5
    assert verdict.details["stale_upload_count"] == 3
    assert [row["lag"] for row in verdict.details["coefficients"]] == [0, 1]


@pytest.mark.parametrize("check", Check, ids=lambda check: check.name)
def test_every_check_has_a_test_that_violates_it(check):
    tests = [test for name, test in globals().items() if name.startswith(f"test_{check.name.lower()}_")]
    assert any(f'"{check.name}"' in inspect.getsource(test) for test in tests)


def test_empty_history_exercises_no_check(run):
    run.records, run.manifests = [], []
    verdict = run.evaluate()
    assert {result.status for result in verdict.checks.values()} == {CheckStatus.NOT_EXERCISED}
    assert verdict.metrics == {"safety_violation_count": 0}


def test_u1_acknowledged_upload_missing_from_its_version(run):
    change_last_tally(run, -1)
    assert list_failed_checks(run) == {"U1"}


def test_counters_must_be_tallied_once_and_not_as_deltas(tmp_path):
    run = record_run(tmp_path / "history", rules=FeedRules(counters=CounterRules(fraction=0.5)))
    assert list_failed_checks(run) == set()
    (tally,) = run.manifests[-1].tallies
    assert tally.counter_count
    for counter_change, delta_change, expected in ((-1, 0, {"U1"}), (1, 0, {"U3"}), (-1, 1, {"U1", "U3"})):
        changed = replace(
            tally,
            counter_count=tally.counter_count + counter_change,
            delta_count=tally.delta_count + delta_change,
        )
        run.manifests[-1] = replace(run.manifests[-1], tallies=(changed,))
        assert list_failed_checks(run) == expected


def test_u1_receipt_forgotten(run):
    replay_sync(run, has_counted_outcome, outcomes=(Outcome(OutcomeStatus.INVALID_RECEIPT, 0),))
    assert list_failed_checks(run) == {"U1"}


def test_u2_buffer_never_published(run):
    run.manifests.pop()
    assert list_failed_checks(run) == {"U2"}
    assert run.evaluate().metrics["unresolved_upload_count"] == 6


def test_u2_two_gateways_disagree(run):
    replay_sync(run, has_counted_outcome, outcomes=(Outcome(OutcomeStatus.STALE, 2),))
    assert list_failed_checks(run) == {"U2"}


def test_u2_log_range_folded_again(run):
    add_rollback(run, log_ends=(1,))
    assert "U2" in list_failed_checks(run)


def test_u3_retry_counted_twice(run):
    change_last_tally(run, +1)
    assert list_failed_checks(run) == {"U3"}


def test_u3_replay_appended_again(run):
    other_receipt = decode_response(
        run.records[find_index(run, Exchange, is_acknowledgment)].response, UploadResponse
    )
    replay = change_response(get_last_acknowledgment(run), receipt=other_receipt.receipt)
    run.records.append(replace(replay, origin=Origin.REPLAY))
    assert list_failed_checks(run) == {"U3"}


def test_u3_second_payload_reported_as_saved(run):
    run.records.append(
        replace(change_request(get_last_acknowledgment(run), payload=b"\xff"), origin=Origin.DEFECT)
    )
    assert list_failed_checks(run) == {"U3"}


def test_u3_counted_upload_answered_as_stale(run):
    replay = refuse(run.records[find_index(run, Exchange, is_acknowledgment)], RefusalCode.STALE)
    run.records.append(replace(replay, origin=Origin.REPLAY, end_time=9999.0))
    assert list_failed_checks(run) == {"U3"}


def test_u3_counted_upload_answered_as_stale_before_a_restore(run):
    last = run.manifests[-1]
    model = replace(last.model, version=50)
    run.manifests.append(
        replace(last, kind=VersionKind.RESTORE, epoch=50, model=model, parent_version=last.model.version)
    )
    run.manifests[-1] = replace(run.manifests[-1], tallies=(), published_at=10_000.0)
    assert "U3" not in list_failed_checks(run)
    replay = refuse(run.records[find_index(run, Exchange, is_acknowledgment)], RefusalCode.STALE)
    run.records.append(replace(replay, origin=Origin.REPLAY, end_time=9999.0))
    assert "U3" in list_failed_checks(run)


def test_u3_new_identifier_for_a_retry(run):
    run.records.append(
        refuse(change_request(get_last_acknowledgment(run), upload_id=bytes(16)), RefusalCode.OVERLOADED)
    )
    assert list_failed_checks(run) == {"U3"}


def test_upload_without_an_answer_may_be_counted_once(run):
    index = find_index(run, Exchange, is_acknowledgment, is_last=True)
    run.records[index] = replace(run.records[index], status=0, response=b"")
    assert list_failed_checks(run) == set()
    assert run.evaluate().details["unverifiable_version_count"] == 1
    change_last_tally(run, +1)
    assert list_failed_checks(run) == {"U3"}


def test_u3_unanswered_repeat_of_a_counted_upload_explains_no_second_count(run):
    run.records.append(replace(get_last_acknowledgment(run), origin=Origin.REPLAY, status=0, response=b""))
    assert list_failed_checks(run) == set()
    change_last_tally(run, +1)
    assert list_failed_checks(run) == {"U3"}


@pytest.mark.parametrize("repeat_count", [0, 1, 2])
def test_unanswered_repeats_of_a_lost_upload_explain_one_count(run, repeat_count):
    last = run.manifests.pop()
    model, log_ends = replace(last.model, version=50), run.manifests[-1].log_ends
    run.manifests.append(
        replace(last, kind=VersionKind.RESTORE, epoch=50, model=model, log_ends=log_ends, tallies=())
    )
    repeat = replace(get_last_acknowledgment(run), origin=Origin.REPLAY, status=0, response=b"")
    run.records += [repeat] * repeat_count
    assert run.evaluate().details["indeterminate_upload_count"] == min(repeat_count, 1)


def test_restore_counts_what_the_backup_holds_and_loses_later_receipts(run):
    last = run.manifests.pop()
    run.manifests.append(
        replace(last, kind=VersionKind.RESTORE, epoch=50, model=replace(last.model, version=50))
    )
    change_last_training(run, validation=replace(last.training.validation, validated_version=50))
    assert list_failed_checks(run) == {"U5"}  # Only a fold may change the validated weights.
    training_weights = np.frombuffer(last.training.weights, "<f4").astype("<f2").tobytes()
    model = replace(run.manifests[-2].model, version=50, training_weights=training_weights)
    run.manifests[-1] = replace(run.manifests[-1], model=model)
    assert list_failed_checks(run) == set()
    backup_ends = run.manifests[-2].log_ends
    run.manifests[-1] = replace(run.manifests[-1], log_ends=backup_ends, tallies=())
    assert run.evaluate().details["lost_in_restore_upload_count"] == 6


def test_u2_counted_in_a_surviving_version_and_then_lost(run):
    replay_sync(run, has_counted_outcome, outcomes=(Outcome(OutcomeStatus.LOST, 0),))
    assert list_failed_checks(run) == {"U2"}


@pytest.mark.parametrize(
    "changes",
    [
        {"gain": 0.0},
        {"accepted_by": "comparisons", "report_count": 1000, "win_count": 577, "set_name": "views"},
    ],
)
def test_u5_gate_accepts_without_its_margin(run, changes):
    change_last_training(run, validation=replace(run.manifests[-1].training.validation, **changes))
    assert list_failed_checks(run) == {"U5"}


def test_u4_identifier_reused(run):
    run.records.append(run.records[find_index(run, Train)])
    assert list_failed_checks(run) == {"U4"}


def test_u4_distinct_upload_refused_as_a_conflict(run):
    attempt = refuse(change_request(get_last_acknowledgment(run), upload_id=bytes(16)), RefusalCode.CONFLICT)
    run.records.append(replace(attempt, origin=Origin.REPLAY))
    assert list_failed_checks(run) == {"U4"}


def test_u5_one_weight_is_off(run):
    weights = get_last_weights(run)
    weights[40] += 1e-5
    change_last_weights(run, weights)
    assert list_failed_checks(run) == {"U5"}


@pytest.mark.parametrize("state", [b"", b"short", np.float64(1.5).tobytes()])
def test_u5_optimizer_state_lost_or_wrong(run, state):
    change_last_training(run, optimizer_state=state)
    assert list_failed_checks(run) == {"U5"}


def test_u5_served_weights_change_without_a_decision(run):
    change_last_training(run, validation=run.manifests[-2].training.validation)
    assert list_failed_checks(run) == {"U5"}


def test_u5_served_weights_were_never_trained(run):
    change_last_served_weights(run, get_last_weights(run) + 0.25)
    assert list_failed_checks(run) == {"U5"}


def test_u5_uploads_tallied_but_not_applied(run):
    change_last_weights(run, np.frombuffer(run.manifests[-2].model.weights, "<f4"))
    assert list_failed_checks(run) == {"U5"}


def test_u6_counting_version_was_visible_before_the_send(run):
    exchange = change_response(run.records[find_index(run, Exchange, is_slate)], model_version=LAST_VERSION)
    run.records.append(replace(exchange, origin=Origin.REPLAY))
    assert list_failed_checks(run) == {"U6"}


def test_u6_trained_on_other_weights_than_claimed(run):
    change_record(run, Train, weights_digest=run.manifests[1].model.weights_digest)
    assert list_failed_checks(run) == {"U6"}


def test_u7_fresh_upload_refused_as_stale(run):
    attempt = refuse(change_request(get_last_acknowledgment(run), upload_id=bytes(16)), RefusalCode.STALE)
    run.records.append(replace(attempt, origin=Origin.REPLAY))
    assert list_failed_checks(run) == {"U7"}


def test_u7_refusal_a_day_after_supersession_is_truthful(run):
    attempt = refuse(change_request(get_last_acknowledgment(run), upload_id=bytes(16)), RefusalCode.STALE)
    run.records.append(
        replace(attempt, origin=Origin.REPLAY, end_time=run.manifests[-1].published_at + 86400)
    )
    assert list_failed_checks(run) == set()


def test_u7_counted_upload_reported_as_stale(run):
    index = find_index(run, Exchange, has_counted_outcome)
    run.records[index] = change_response(run.records[index], outcomes=(Outcome(OutcomeStatus.STALE, 2),))
    assert list_failed_checks(run) == {"U7"}


def test_u7_fold_raises_min_base_version(run):
    run.manifests[-1] = replace(run.manifests[-1], min_base_version=LAST_VERSION)
    assert "U7" in list_failed_checks(run)


def test_u8_refused_upload_is_counted(run):
    index = find_index(run, Exchange, is_acknowledgment, is_last=True)
    run.records[index] = refuse(run.records[index], RefusalCode.MALFORMED)
    assert list_failed_checks(run) == {"U3", "U8"}


def test_u8_definitive_refusal_after_the_commit(run):
    run.records.append(
        replace(refuse(get_last_acknowledgment(run), RefusalCode.MALFORMED), origin=Origin.REPLAY)
    )
    assert list_failed_checks(run) == {"U8"}


def test_u8_queue_lost_in_a_restart(run):
    change_record(run, QueueSnapshot, lambda snapshot: snapshot.upload_ids, upload_ids=())
    assert list_failed_checks(run) == {"U8"}


@pytest.mark.parametrize(
    ("transition", "expected"), [(Transition.RESTART, {"V1"}), (Transition.STORAGE_REPLACED, set())]
)
def test_v1_older_version_installed(run, transition, expected):
    install = run.records[find_index(run, Install)]
    run.records += [StateChange(install.device, 9000.0, transition), install]
    assert list_failed_checks(run) == expected


def test_v2_one_number_with_two_contents(run):
    change_record(run, Install, weights_digest=bytes(16))
    assert list_failed_checks(run) == {"V2"}


def test_v2_two_publishers_use_one_parent(run):
    add_rollback(run, parent_version=LAST_VERSION - 1)
    assert list_failed_checks(run) == {"V2"}


def test_v3_announced_version_disappears(run):
    replay_sync(run, is_slate, model_version=LAST_VERSION + 1)
    assert list_failed_checks(run) == {"V3"}


def test_v3_first_version_garbage_collected(run):
    run.manifests.pop(0)
    assert "V3" in list_failed_checks(run)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, set()),
        ({"source_version": 6}, {"V4"}),
        ({"min_base_version": 7}, {"V4"}),
        ({"optimizer_state": b"momentum"}, {"V4"}),
    ],
)
def test_v4_rollback(run, changes, expected):
    add_rollback(run, **changes)
    assert list_failed_checks(run) == expected


@pytest.mark.parametrize("field", ["slate_feature_space", "history_feature_space"])
def test_d1_tags_differ(run, field):
    change_record(run, Rank, **{field: b"C" * 16})
    assert list_failed_checks(run) == {"D1"}


def test_d1_order_does_not_follow_from_the_model(run):
    sample = run.records[find_index(run, Rank, is_last=True)].sample
    change_record(run, Rank, is_last=True, sample=replace(sample, tiles=sample.tiles[::-1]))
    assert list_failed_checks(run) == {"D1"}


def test_d1_training_examples_of_another_space(run):
    change_record(run, Train, example_feature_space=b"C" * 16)
    assert list_failed_checks(run) == {"D1"}


def test_d1_retrieval_omits_an_item(run):
    sample = run.records[find_index(run, Rank, is_last=True)].sample
    sample = replace(sample, retrieved_item_numbers=sample.retrieved_item_numbers[:-1])
    change_record(run, Rank, is_last=True, sample=sample)
    assert list_failed_checks(run) == {"D1"}


def test_d2_fallback_keeps_the_order_of_the_model(run):
    change_record(run, Rank, is_last=True, is_reranked=False)
    assert list_failed_checks(run) == {"D2"}


@pytest.mark.parametrize("changes", [{"price": "0.01"}, {"item_id": "other"}, {"item_number": 99_999}])
def test_d6_tile_differs_from_the_responses(run, changes):
    sample = run.records[find_index(run, Rank)].sample
    change_record(run, Rank, sample=replace(sample, tiles=(sample.tiles[0]._replace(**changes),)))
    assert list_failed_checks(run) == {"D6"}


@pytest.mark.parametrize(
    ("offer", "expected"), [((True, "12.00"), set()), ((True, "11.00"), {"S5"}), ((False,), {"S5"})]
)
def test_s5_library_differs_from_the_catalog(run, offer, expected):
    run.records.append(CatalogChange(0.0, 0, (OfferState("item-1", *offer),)))
    assert list_failed_checks(run) == expected


def test_d2_old_app_reranks(run):
    change_record(run, Registration, is_old_app=True)
    assert list_failed_checks(run) == {"D2"}


@pytest.mark.parametrize(
    "inject_event",
    [
        lambda exchange: replace(exchange, request=exchange.request + b"item-7"),
        lambda exchange: replace(exchange, path="/v1/telemetry"),
        lambda exchange: change_request(exchange, token=bytes(126) + b"item-7"),
        lambda exchange: replace(
            exchange,
            request_head=b"POST /v1/sync HTTP/1.1\r\nHost: a\r\nContent-Type: application/x-splitrank\r\n"
            b"Content-Length: 9\r\nX-Last-Tap: item-7\r\n\r\n",
        ),
    ],
    ids=["trailer", "endpoint", "padding", "header"],
)
def test_p1_event_in_a_request(run, inject_event):
    exchange = run.records[find_index(run, Exchange, is_slate, is_last=True)]
    run.records.append(inject_event(replace(exchange, status=0, response=b"")))
    assert list_failed_checks(run) == {"P1"}


@pytest.mark.parametrize(
    "changes",
    [
        {"slate_counter": 37},
        {"catalog_revision": 37},
        {"block_count": 1},
        {"vector_block_count": 1},
        {"library_id": b"item-7"},
        {"receipts": (b"item-7",)},
    ],
)
def test_p2_behaviour_encoded_in_a_sync_field(run, changes):
    exchange = run.records[find_index(run, Exchange, is_slate, is_last=True)]
    run.records.append(change_request(replace(exchange, status=0, response=b""), **changes))
    assert list_failed_checks(run) == {"P2"}


def test_p2_retry_changes_a_capability(run):
    exchange = replace(run.records[find_index(run, Exchange, is_slate)], status=0, response=b"")
    run.records[:] = [Registration(exchange.device), exchange, change_request(exchange, max_block_count=37)]
    assert list_failed_checks(run) - {"U3"} == {"P2"}  # The manifests still tally the removed uploads.


def test_p3_delta_not_clipped(run):
    size = len(run.records[find_index(run, Train)].clipped_delta) // 4
    change_record(run, Train, clipped_delta=np.full(size, 3.0, "<f4").tobytes())
    assert list_failed_checks(run) == {"P3"}


def test_p3_fresh_noise_in_a_retry(run):
    exchange = get_last_acknowledgment(run)
    payload = bytes([decode_response(exchange.request, UploadRequest).payload[0] ^ 2])
    run.records.append(refuse(change_request(exchange, payload=payload), RefusalCode.CONFLICT))
    assert list_failed_checks(run) == {"P3"}


def test_p5_queue_flushed_after_withdrawal(run):
    index = find_index(run, Exchange, is_acknowledgment, is_last=True)
    exchange = run.records[index]
    run.records.insert(
        index, StateChange(exchange.device, exchange.intended_time - 1e-3, Transition.CONSENT_WITHDRAWN)
    )
    assert list_failed_checks(run) == {"P5"}


def test_p5_outcome_of_another_device(run):
    exchange = change_request(run.records[find_index(run, Exchange, has_counted_outcome)], token=bytes(126))
    run.records.append(replace(exchange, origin=Origin.PROBE))
    assert list_failed_checks(run) == {"P5"}


def test_l3_weight_is_not_finite(run):
    change_last_weights(run, get_last_weights(run) * np.nan)
    assert list_failed_checks(run) == {"L3", "U5"}


def test_l3_weights_truncated(run):
    change_last_weights(run, get_last_weights(run)[:-1])
    assert list_failed_checks(run) == {"L3"}


def test_l3_invalid_payload_acknowledged(run):
    exchange = change_request(get_last_acknowledgment(run), upload_id=bytes(16), payload=b"\xff")
    run.records.append(replace(change_response(exchange, upload_id=bytes(16)), origin=Origin.DEFECT))
    change_last_tally(run, +1)
    assert "L3" in list_failed_checks(run)


def test_l3_truncated_request_accepted(run):
    exchange = get_last_acknowledgment(run)
    run.records.append(replace(exchange, request=exchange.request[:-1], origin=Origin.DEFECT))
    assert list_failed_checks(run) == {"L3"}


def test_l3_one_device_exceeds_its_share_of_a_version(run):
    run.settings = replace(run.settings, max_uploads_per_device_version=1)  # Late uploaders have two.
    assert list_failed_checks(run) == {"L3"}


@pytest.mark.parametrize(
    "changes", [{"groups": ()}, {"model": None}, {"kept_block_count": 1}, {"update_count": 99}]
)
def test_s4_success_without_a_usable_slate(run, changes):
    replay_sync(run, is_slate, **changes)
    assert list_failed_checks(run) == {"S4"}


@pytest.mark.parametrize(("empty_revision", "expected_checks"), [(7, set()), (8, {"S4"})])
def test_s4_empty_slate_is_correct_only_for_an_empty_catalog(run, empty_revision, expected_checks):
    replay_sync(run, is_slate, groups=(), catalog_revision=7)
    run.records.append(CatalogChange(0.0, empty_revision, (), is_catalog_empty=True))
    assert list_failed_checks(run) == expected_checks
