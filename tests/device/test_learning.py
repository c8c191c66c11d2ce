"""Sessions that wait for a later upload."""

import pytest

from fixtures.scripted_gateway import VirtualPhone
from splitrank.device import MemoryStorage
from splitrank.device.storage import BUDGET_KEY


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
    return bool(phone.observer.trained[-1][1].any())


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
