"""Suspensions and changes of the device's clock."""

import sys
import time
from contextlib import nullcontext
from dataclasses import replace
from types import SimpleNamespace

import pytest

from fixtures.scripted_gateway import GATEWAYS, START_TIME, VirtualPhone
from splitrank.device import Device, clock
from splitrank.device.clock import Clock
from splitrank.device.exchange import Response
from splitrank.device.scheduler import QUIET_PERIOD_SECONDS


def get_sale_tile(phone, *, start, end):
    phone.gateway.schedule_sale(7, "1.00", START_TIME + start, START_TIME + end)
    phone.open_feed()
    return next(tile for tile in phone.device.get_next_tiles(1000) if tile.item_id == "item-7")


def test_ended_sale_does_not_return_when_the_clock_is_set_back():
    phone = VirtualPhone()
    tile = get_sale_tile(phone, start=-86400, end=100)
    phone.go_offline()
    phone.clock.unix_offset -= 3 * 3600
    assert phone.device.refresh_tile(tile).sale_price == "1.00"
    phone.run_for(200)
    assert phone.device.refresh_tile(tile).sale_price == ""


def test_sale_does_not_start_early_when_the_clock_is_set_forward():
    phone = VirtualPhone()
    phone.clock.get_uptime = phone.clock.get_monotonic_time
    tile = get_sale_tile(phone, start=3600, end=86400)
    phone.clock.unix_offset += 3 * 3600
    assert phone.device.refresh_tile(tile).sale_price == ""
    phone.clock.get_uptime = lambda: phone.clock.now + 3600  # The device has slept.
    assert phone.device.refresh_tile(tile).sale_price == "1.00"


@pytest.mark.parametrize(
    ("uptime_hours", "shift_hours", "boot_id"),
    [(24, 3, ""), (1, -3, ""), (1, 3, "a")],  # Without an identifier, the last has the readings of a reboot.
)
def test_sale_keeps_its_start_when_the_clock_is_changed_between_runs(uptime_hours, shift_hours, boot_id):
    phone = VirtualPhone()
    phone.clock.get_boot_id = lambda: boot_id
    phone.clock.get_uptime = lambda: phone.clock.now + 3600 * uptime_hours
    tile = get_sale_tile(phone, start=3600, end=86400)
    phone.clock.unix_offset += 3600 * shift_hours
    for expected in ("", "1.00"):
        phone.restart()
        assert phone.device.refresh_tile(tile).sale_price == expected
        phone.clock.now += 3600


@pytest.mark.parametrize(
    ("uptime_hours", "is_restored"),
    [(0.5, False), (1.5, False), (1000, True)],
    ids=["reboot", "early", "restore"],
)
def test_sale_follows_the_calendar_after_a_reboot_or_a_restore(uptime_hours, is_restored):
    phone = VirtualPhone()
    phone.clock.get_uptime = lambda: 3600
    tile = get_sale_tile(phone, start=3600, end=86400)
    phone.clock.now += 2 * 3600
    phone.clock.get_uptime = lambda: 3600 * uptime_hours
    if is_restored:
        phone.storage.records = phone.storage.create_backup()
    for _ in range(2):
        phone.restart()
        assert phone.device.refresh_tile(tile).sale_price == "1.00"
        phone.device.client.save_state({})


@pytest.mark.parametrize(("boot_id", "uptime_hours", "shift_hours"), [("a", 1, 3), ("b", 4, 0)])
def test_boot_id_tells_a_changed_clock_from_another_host(boot_id, uptime_hours, shift_hours):
    phone = VirtualPhone()
    phone.clock.get_uptime, phone.clock.get_boot_id = lambda: 3600, lambda: "a"
    tile = get_sale_tile(phone, start=3600, end=86400)
    phone.clock.get_uptime, phone.clock.get_boot_id = lambda: 3600 * uptime_hours, lambda: boot_id
    phone.clock.unix_offset += 3600 * shift_hours
    phone.restart()
    assert phone.device.refresh_tile(tile).sale_price == ""


@pytest.mark.parametrize("has_uptime", [False, True])
@pytest.mark.parametrize("save", [Device.end_session, Device.allow_background_upload])
def test_ended_sale_does_not_return_after_a_changed_clock_and_a_reboot(has_uptime, save):
    phone = VirtualPhone()
    phone.clock.get_boot_id = lambda: "a"
    phone.clock.get_uptime = phone.clock.get_monotonic_time if has_uptime else lambda: None
    tile = get_sale_tile(phone, start=-86400, end=100)
    phone.go_offline()
    phone.clock.unix_offset -= 3 * 3600
    for boot_id in "bc":  # The sale ends during the second run.
        phone.run_for(60)
        assert phone.device.refresh_tile(tile).sale_price == ("1.00" if boot_id == "b" else "")
        save(phone.device)
        phone.clock.get_boot_id = lambda boot_id=boot_id: boot_id
        phone.restart()
    assert phone.device.refresh_tile(tile).sale_price == ""


def test_clock_that_was_ahead_in_an_earlier_run_ends_no_sale():
    phone = VirtualPhone()
    tile = get_sale_tile(phone, start=-86400, end=3600)
    phone.go_offline()
    for shift_hours in (3, -3):
        phone.device.end_session()
        phone.clock.unix_offset += 3600 * shift_hours
        phone.restart()
    assert phone.device.refresh_tile(tile).sale_price == "1.00"


def test_sync_replaces_the_time_that_an_earlier_run_stored():
    phone = VirtualPhone()
    phone.clock.unix_offset += 3 * 3600
    tile = get_sale_tile(phone, start=-86400, end=3600)
    phone.device.allow_background_upload()
    phone.clock.unix_offset -= 3 * 3600
    phone.sync_again()
    phone.restart()
    assert phone.device.refresh_tile(tile).sale_price == "1.00"


def test_record_without_a_boot_id_keeps_the_sale_start_after_an_upgrade():
    phone = VirtualPhone()
    phone.clock.get_uptime, phone.clock.get_boot_id = lambda: 86400, lambda: ""
    tile = get_sale_tile(phone, start=3600, end=86400)
    phone.clock.get_boot_id = lambda: "a"
    phone.clock.unix_offset += 3 * 3600
    phone.restart()
    assert phone.device.refresh_tile(tile).sale_price == ""


@pytest.mark.parametrize("platform", ["win32", "darwin", "ios"])
def test_boot_id_is_read_on_each_platform(monkeypatch, platform):
    def read_sysctl(name, value, *_):
        value.value = {b"kern.bootsessionuuid": b"7"}[name]

    winreg = SimpleNamespace(
        HKEY_LOCAL_MACHINE=0,
        OpenKey=lambda *_: nullcontext({"BootId": (7, 4)}),
        QueryValueEx=dict.__getitem__,
    )
    monkeypatch.setitem(sys.modules, "winreg", winreg)
    monkeypatch.setattr(clock.ctypes, "CDLL", lambda _: SimpleNamespace(sysctlbyname=read_sysctl))
    monkeypatch.setattr(clock, "sys", SimpleNamespace(platform=platform))
    monkeypatch.setattr(clock, "_read_boot_id", clock._read_boot_id.__wrapped__)
    assert Clock().get_boot_id() == "7"


def test_uptime_on_windows_is_the_monotonic_time(monkeypatch):
    monkeypatch.setattr("splitrank.device.clock.sys", SimpleNamespace(platform="win32"))
    monkeypatch.setattr("splitrank.device.clock._UPTIME_CLOCK_ID", None)
    assert time.monotonic() <= Clock().get_uptime() <= time.monotonic()


def test_sale_follows_a_clock_that_is_corrected_after_an_offline_start():
    phone = VirtualPhone()
    phone.clock.get_uptime = phone.clock.get_monotonic_time
    tile = get_sale_tile(phone, start=-100, end=3600)
    phone.restart()
    phone.clock.unix_offset += 3 * 3600
    assert phone.device.refresh_tile(tile).sale_price == ""


def test_uptime_of_the_system_clock_includes_its_monotonic_time():
    assert Clock().get_monotonic_time() <= Clock().get_uptime()


def test_ended_sale_of_a_related_item_does_not_return_when_the_clock_is_set_back():
    phone = VirtualPhone()
    phone.open_feed()
    phone.clock.unix_offset -= 3 * 3600
    prices = {"regular_price": "30", "sale_price": "25", "sale_end": START_TIME - 100}
    phone.device.set_related_items([{"item_id": "lamp", "item_number": 900_000} | prices])
    assert phone.device.get_next_tiles(1)[0].price == "30"


def test_response_that_is_handled_after_a_sleep_does_not_prolong_a_sale():
    phone = VirtualPhone()

    def answer_and_sleep(path, body):
        answer = phone.gateway.answer(path, body)
        phone.clock.unix_offset += 3600
        return answer

    phone.answer = answer_and_sleep
    assert get_sale_tile(phone, start=-100, end=100).sale_price == ""


def test_tile_whose_item_is_not_held_expires_offline():
    phone = VirtualPhone()
    phone.open_feed()
    tile = next(each for each in phone.device.get_next_tiles(1000) if not each.is_in_library)
    phone.sync_again()
    phone.go_offline()
    assert phone.device.refresh_tile(tile) is tile
    assert phone.device.refresh_tile(replace(tile, label="Sponsored")).label == ""
    phone.run_for(300)
    assert phone.device.refresh_tile(tile) is None


@pytest.mark.parametrize("suspended_seconds", [17, 300, 9000])
def test_suspension_during_an_install_delays_requests_by_at_most_16_seconds(suspended_seconds):
    phone = VirtualPhone()
    client = phone.device.client
    client.hides_durations = True
    phone.observer.on_install = lambda cache: setattr(phone.clock, "now", phone.clock.now + suspended_seconds)
    client.request_sync()
    request = client.poll_request()
    client.handle_response(request, Response(*phone.answer(request.path, request.body), request.gateways[0]))
    assert 0 <= client.scheduler.quiet_until - phone.clock.now <= 16


def test_training_takes_its_fixed_time_without_a_runner():
    phone = VirtualPhone()
    phone.open_feed()
    device = Device(gateways=GATEWAYS, token=phone.token, storage=phone.storage, has_consent=True)
    device.start_session()
    start_time = time.monotonic()
    device.end_session()
    assert time.monotonic() - start_time >= QUIET_PERIOD_SECONDS and device.client.uploader.queue.queued


def test_sale_does_not_start_early_when_the_clock_is_set_forward_during_a_sync():
    phone = VirtualPhone()
    phone.clock.get_uptime = phone.clock.get_monotonic_time

    def answer_and_set_clock(path, body):
        phone.clock.unix_offset += 3 * 3600
        return phone.gateway.answer(path, body)

    phone.answer = answer_and_set_clock
    assert get_sale_tile(phone, start=3600, end=86400).sale_price == ""
