"""Sessions that wait for a later upload, item reports and personal weights."""

import numpy as np
import pytest

from fixtures.scripted_gateway import VirtualPhone
from splitrank.device import MemoryStorage, PrivacyLimits
from splitrank.device.storage import BUDGET_KEY
from splitrank.model.personal_weights import PersonalWeights
from splitrank.model.shapes import GROWN_SHAPE, get_layout

DELTA_DEVICE_BYTE, REPORT_DEVICE_BYTE = 4, 5


def create_phone(device_byte=DELTA_DEVICE_BYTE, **options):
    phone = VirtualPhone(device_byte=device_byte, **options)
    phone.gateway.publish(weights=get_layout(GROWN_SHAPE).priors.tobytes(), dimensions=GROWN_SHAPE.dimensions)
    phone.reports = []
    phone.observer.on_item_report = phone.reports.append
    return phone


def upload_empty_session_later(phone):
    """Return whether its delta and its item report hold anything."""
    upload_count = len(phone.observer.trained)
    for _ in range(2):
        phone.run_for(2 * 86400)
        phone.device.request_sync()
        phone.run_for(1)
    phone.open_feed()
    phone.device.end_session()
    assert len(phone.observer.trained) == upload_count + 1
    return bool(phone.observer.trained[-1][1].any()), bool(phone.reports[-1])


@pytest.fixture
def phone(request):
    """A phone whose third session found the budget spent."""
    phone = create_phone(getattr(request, "param", DELTA_DEVICE_BYTE))
    for _ in range(3):
        phone.run_session()
    assert len(phone.observer.trained) == 2
    return phone


def test_session_over_the_budget_enters_exactly_five_later_deltas_across_restarts(phone):
    for has_delta in [True] * 5 + [False]:
        phone.restart()
        assert upload_empty_session_later(phone) == (has_delta, False)


@pytest.mark.parametrize("phone", [REPORT_DEVICE_BYTE], indirect=True)
def test_item_reporter_sends_a_third_of_its_clipped_delta(phone):
    assert upload_empty_session_later(phone) == (True, True)
    assert np.linalg.norm(phone.observer.trained[-1][1]) == pytest.approx(0.25 / 3)


@pytest.mark.parametrize("phone", [DELTA_DEVICE_BYTE, REPORT_DEVICE_BYTE], indirect=True)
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
    assert upload_empty_session_later(phone) == (False, False)


def test_crash_after_queueing_does_not_add_a_sixth_delta_from_the_same_events(phone):
    snapshots = []
    phone.observer.on_item_report = lambda _: snapshots.append(dict(phone.storage.load()))
    upload_empty_session_later(phone)
    phone.storage = MemoryStorage(snapshots[0])
    phone.restart()
    assert [upload_empty_session_later(phone)[0] for _ in range(5)] == [True] * 4 + [False]


def has_personal_weights(phone):
    phone.device.get_next_tiles(1)
    return phone.observer.rankings[-1].personal_offsets.any()


@pytest.mark.parametrize("cause", ["rollback", "reset"])
def test_personal_weights_survive_a_restart_and_a_fold_until_dropped(phone, cause):
    phone.gateway.publish()
    phone.restart()
    phone.open_feed()
    assert phone.device.model_version == 3 and has_personal_weights(phone)
    if cause == "reset":
        phone.device.reset()
    else:
        phone.gateway.publish(reset_version=4)
        phone.sync_again()
    assert not has_personal_weights(phone)
    phone.restart()
    assert not has_personal_weights(phone)


def test_personal_weights_change_the_order_but_not_the_delta_of_the_same_events():
    deltas, orders = [], []
    for offset in (0, -1):
        phone = create_phone(privacy_limits=PrivacyLimits(daily_epsilon=100))
        phone.open_feed()
        tiles = phone.device.get_next_tiles(8)
        personal_weights = PersonalWeights(0, PersonalWeights().offsets + offset)
        phone.device._set_learning(phone.device._learning._replace(personal_weights=personal_weights))
        for index, tile in enumerate(tiles):
            phone.device.record_dwell(tile, 1000 * index)
        orders.append([tile.item_id for tile in phone.device.get_next_tiles(8)])
        phone.device.end_session()
        deltas.append(phone.observer.trained[0][1])
    assert orders[0] != orders[1] and deltas[0].any() and np.array_equal(*deltas)
