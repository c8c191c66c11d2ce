"""What the app decides, whatever the server sends: limits, consent, logout and who uses the storage."""

import math
import shutil
import subprocess
import sys

import msgspec
import numpy as np
import pytest

from fixtures.scripted_gateway import GATEWAYS, QuotaStorage, VirtualPhone, create_refusal, create_token
from splitrank.device import Device, MemoryStorage, Observer, PrivacyLimits, SqliteStorage
from splitrank.device.storage import StorageError
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, randomize_delta
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.versions import Mechanism


def count_uploads(limits, **privacy_fields):
    phone = VirtualPhone(privacy_limits=limits)
    phone.gateway.publish(privacy=msgspec.structs.replace(DEFAULT_PRIVACY, **privacy_fields))
    for _ in range(6):
        phone.run_session()
    assert phone.observer.rankings[-1].is_reranked
    phone.upload_in_background()
    return len(phone.gateway.uploads)


def count_history_events(phone):
    phone.device.get_next_tiles(1)
    history = phone.observer.rankings[-1].history
    return len(history.interests) + len(history.skips)


@pytest.mark.parametrize(
    ("limit_fields", "privacy_fields", "expected_count"),
    [
        ({}, {"epsilon": 0.1}, 2),
        ({}, {"mechanism": Mechanism.GAUSSIAN}, 0),
        ({}, {"clip_norm": 5e-324}, 0),
        ({}, {"clip_norm": 1e300}, 0),
        ({"min_clip_norm": 0}, {"clip_norm": 5e-324}, 0),
        ({"mechanisms": ("gaussian",)}, {"mechanism": Mechanism.GAUSSIAN}, 2),
        ({"daily_epsilon": 16}, {"epsilon": 1.0}, 4),
        ({"daily_upload_count": 5}, {"epsilon": 1.0}, 5),
        ({"daily_upload_count": 5}, {}, 2),
        ({"daily_upload_count": 0}, {}, 0),
        ({"min_upload_epsilon": 2}, {"epsilon": 1.0}, 0),
    ],
)
@pytest.mark.slow
def test_limits_decide_mechanism_parameters_and_upload_count(limit_fields, privacy_fields, expected_count):
    assert count_uploads(PrivacyLimits(**limit_fields), **privacy_fields) == expected_count


@pytest.mark.parametrize(
    "fields",
    [{"daily_epsilon": math.nan}, {"daily_upload_count": -1}, {"mechanisms": "codebook"}],
)
def test_invalid_limits_are_refused(fields):
    with pytest.raises(ValueError, match=next(iter(fields))):
        PrivacyLimits(**fields)


def test_randomizer_refuses_a_subnormal_clip_norm():
    with pytest.raises(ProtocolError, match="clip_norm"):
        randomize_delta(np.ones(4), msgspec.structs.replace(DEFAULT_PRIVACY, clip_norm=5e-324), bytes(16), 1)


@pytest.mark.parametrize("value", ["false", "", 1, None])
def test_consent_must_be_a_boolean(value):
    phone = VirtualPhone()
    for set_consent in (phone.restart, phone.device.set_consent, phone.device.client.set_consent):
        with pytest.raises(TypeError, match="has_consent"):
            set_consent(value)


def test_reset_erases_behaviour_and_queued_uploads_but_keeps_the_debits():
    phone = VirtualPhone()
    phone.run_session()
    phone.open_feed()
    [visible_tile] = phone.device.get_next_tiles(1)
    phone.device.record_tap(visible_tile)
    phone.device.reset()
    phone.device.record_dwell(visible_tile, 9000)
    assert count_history_events(phone) == 0
    restarted = VirtualPhone(MemoryStorage(phone.storage.records))
    assert count_history_events(restarted) == 0 and restarted.device.model_version == 1
    phone.device.end_session()
    phone.run_session()
    phone.upload_in_background()
    _, (upload, delta) = phone.observer.trained
    assert list(phone.gateway.uploads) == [upload.upload_id] and not delta.any()


def test_only_a_token_of_another_identity_erases_behaviour():
    phone = VirtualPhone()
    phone.run_session()
    phone.device.set_token(create_token(nonce_byte=9))
    assert count_history_events(phone) == 6
    phone.device.set_token(create_token(device_byte=2))
    assert count_history_events(phone) == 0
    phone.restart()
    assert count_history_events(phone) == 0


def test_start_with_another_identity_erases_behaviour():
    phone = VirtualPhone()
    phone.run_session()
    for device_byte in (2, 1):
        token = create_token(device_byte)
        phone.device = Device(gateways=GATEWAYS, token=token, storage=phone.storage, options=phone.options)
        assert count_history_events(phone) == 0


@pytest.mark.parametrize("is_sqlite", [False, True])
def test_newer_device_takes_over_the_budget_version_and_consent(tmp_path, is_sqlite):
    first = VirtualPhone(SqliteStorage(tmp_path / "feed.db") if is_sqlite else None)
    first.run_session()
    second = VirtualPhone(SqliteStorage(tmp_path / "other/../feed.db") if is_sqlite else first.storage)
    second.gateway.publish()
    second.device.set_consent(False)
    second.device.set_consent(True)
    for phone in (second, first) * 3:
        phone.run_session(100)
        phone.upload_in_background()
    assert (len(first.gateway.uploads), len(second.gateway.uploads)) == (0, 1)
    assert "newer Device" in first.device.client.last_error
    second.restart()
    assert second.device.model_version == 2


@pytest.mark.slow
@pytest.mark.parametrize("deletes_locks", [False, True])
def test_second_process_is_refused_until_the_storage_is_closed(tmp_path, deletes_locks):
    program = "import sys; from splitrank.device import SqliteStorage; SqliteStorage(sys.argv[1]).load()"
    command = [sys.executable, "-c", program, tmp_path / "feed.db"]
    phone = VirtualPhone(SqliteStorage(tmp_path / "feed.db"))
    if deletes_locks:
        for path in tmp_path.glob("*.lock"):
            path.unlink()
    phone.run_session()
    assert b"in use by another process" in subprocess.run(command, capture_output=True, check=False).stderr
    phone.storage.close()
    subprocess.run(command, check=True)
    with pytest.raises(StorageError, match="closed"):
        phone.storage.commit({"key": b""})


@pytest.mark.parametrize("has_exited", [False, True])
def test_process_that_opens_a_deleted_directory_takes_the_storage_over(tmp_path, has_exited):
    path = tmp_path / "feed" / "feed.db"
    phone = VirtualPhone(SqliteStorage(path))
    phone.run_session()
    shutil.rmtree(path.parent)
    program = f"""from splitrank.device import Device, SqliteStorage
device = Device(gateways=["https://a.test"], token={phone.token!r}, storage=SqliteStorage({str(path)!r}))
device.reset()
input("ready")"""
    with subprocess.Popen(
        [sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        assert process.stdout.read(5) == b"ready"
        if not has_exited:
            phone.upload_in_background()
        process.communicate(b"\n")
    phone.upload_in_background()
    (tile,) = phone.device.get_next_tiles(1)
    phone.gateway.set_availability([tile.item_number], 0)
    phone.device.request_sync()
    phone.run_for(1)
    assert phone.device.refresh_tile(tile) is None and not phone.gateway.uploads
    phone.restart()
    phone.open_feed()
    assert not phone.device.client.can_train()
    assert len(phone.device._feed.behaviour.history.interests) == 0


@pytest.mark.parametrize(
    "callback_name", [name for name in vars(Observer) if name.startswith("on_") and name != "on_previews"]
)
def test_observer_exception_stops_nothing(callback_name, caplog):
    phone = VirtualPhone(QuotaStorage(1 << 30))
    setattr(phone.observer, callback_name, lambda *arguments: 1 / 0)
    phone.run_session()
    for code in (RefusalCode.INVALID_TOKEN, RefusalCode.STALE):
        phone.answer = lambda path, body, code=code: create_refusal(code)
        phone.upload_in_background()
    phone.go_online()
    for _ in range(3):
        phone.restart()
        phone.gateway.publish()
        phone.run_session(100)
    assert phone.device.model_version == 4 and len(phone.gateway.uploads) == 1
    assert phone.device.client.uploader.queue.receipts == ()
    phone.storage.quota_bytes = 0
    phone.device.reset()
    assert f"Observer.{callback_name}" in caplog.text


def test_event_needs_a_tile():
    with pytest.raises(TypeError, match="tile must be a Tile"):
        VirtualPhone().device.record_tap({"item_id": "item-1"})
