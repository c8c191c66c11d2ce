"""Sessions that wait for a later upload, training weights, and comparisons of a candidate."""

import numpy as np
import pytest

from fixtures.scripted_gateway import VirtualPhone, create_refusal
from splitrank.device import MemoryStorage, trainers
from splitrank.device.storage import BUDGET_KEY
from splitrank.device.uploads import UPLOADS_KEY
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.refusals import RefusalCode

OTHER_WEIGHTS = (-create_initial_weights()).astype("<f2").tobytes()


def upload_empty_session_later(phone):
    """Return whether its delta holds anything."""
    upload_count = len(phone.observer.trained)
    for _ in range(2):
        phone.run_for(2 * 86400)
        phone.device.request_sync()
        phone.run_for(1)
    phone.open_feed()
    phone.device.end_session()
    assert len(phone.observer.trained) == upload_count + 1
    return bool(np.any(phone.observer.trained[-1][1]))


@pytest.fixture
def phone():
    """A phone whose third session found the budget spent."""
    phone = VirtualPhone()
    for _ in range(3):
        phone.run_session()
    assert len(phone.observer.trained) == 2
    return phone


def test_session_over_the_budget_enters_exactly_one_later_delta_across_restarts(phone):
    for has_delta in (True, False):
        phone.restart()
        assert upload_empty_session_later(phone) == has_delta


@pytest.mark.parametrize("cause", ["restore", "reset", "withdrawal", "start without consent"])
def test_waiting_sessions_are_dropped(phone, cause):
    if cause == "restore":
        phone.storage = MemoryStorage(
            {key: value for key, value in phone.storage.load().items() if key != BUDGET_KEY}
        )
    elif cause == "reset":
        phone.device.reset()
    elif cause == "withdrawal":
        phone.device.set_consent(False)
    else:
        phone.restart(has_consent=False)
        phone.run_session()
    phone.restart()
    assert not upload_empty_session_later(phone)


def test_crash_after_queueing_does_not_add_a_second_delta_from_the_same_events(phone):
    snapshots = []
    record_training = phone.observer.on_train

    def take_snapshot(*arguments):
        snapshots.append(dict(phone.storage.load()))
        record_training(*arguments)

    phone.observer.on_train = take_snapshot
    assert upload_empty_session_later(phone)
    phone.storage = MemoryStorage(snapshots[0])
    phone.restart()
    assert not upload_empty_session_later(phone)


def test_device_ranks_with_the_validated_weights_and_trains_from_the_training_weights():
    orders, uploads = [], []
    for training_weights in (b"", OTHER_WEIGHTS):
        phone = VirtualPhone()
        phone.gateway.publish(training_weights=training_weights)
        phone.run_session()
        orders.append([ranking.selected_rows for ranking in phone.observer.rankings])
        uploads += phone.observer.trained
    assert orders[0] == orders[1] and not np.allclose(uploads[0][1], uploads[1][1])
    assert [upload.kind for upload, _ in uploads] == [UploadKind.DELTA, UploadKind.TRAINING_DELTA]


def test_device_compares_once_for_each_cohort_and_each_event_once_across_restarts(phone, monkeypatch):
    label_sums = []

    def record_examples(candidate, weights, examples):
        label_sums.append(sum(batch.labels.sum() for batch in examples))
        return 0.0

    monkeypatch.setattr(trainers, "compare_rankings", record_examples)
    assert upload_empty_session_later(phone)
    for cohort_seed in (b"first", b"first", b"second"):
        phone.gateway.publish(candidate_weights=OTHER_WEIGHTS, cohort_seed=cohort_seed)
        phone.restart()
        assert not upload_empty_session_later(phone)
    kinds = [upload.kind for upload, _ in phone.observer.trained[-3:]]
    assert kinds == [UploadKind.COMPARISON, UploadKind.DELTA, UploadKind.COMPARISON]
    assert label_sums[0] > 0 == label_sums[1]


def test_corrupt_queue_causes_no_second_comparison(phone):
    phone.gateway.publish(candidate_weights=OTHER_WEIGHTS, cohort_seed=b"first")
    upload_empty_session_later(phone)
    phone.storage.commit({UPLOADS_KEY: b"corrupt"})
    for _ in range(2):
        phone.restart()
        upload_empty_session_later(phone)
    kinds = [upload.kind for upload, _ in phone.observer.trained[-3:]]
    assert kinds == [UploadKind.COMPARISON, UploadKind.DELTA, UploadKind.DELTA]


def test_rate_limited_comparison_does_not_block_later_uploads():
    """A device that has lost its whole storage cannot know that it has already compared."""
    phone = VirtualPhone()
    phone.gateway.publish(candidate_weights=OTHER_WEIGHTS, cohort_seed=b"first")
    phone.run_session()
    (comparison,) = phone.device.client.uploader.queue.queued
    assert comparison.kind == UploadKind.COMPARISON
    phone.answer = lambda path, body: (
        create_refusal(RefusalCode.RATE_LIMITED)
        if comparison.upload_id in body
        else phone.gateway.answer(path, body)
    )
    phone.run_session()
    phone.upload_in_background()
    queue = phone.device.client.uploader.queue
    assert (queue.queued, len(queue.receipts)) == ((comparison,), 1)
