"""A device uses a gateway's retry URL only while it has reason to believe that it reaches that URL."""

import contextlib

import pytest

from fixtures.cluster import run_cluster
from fixtures.scripted_gateway import GATEWAYS, VirtualPhone
from fixtures.waiting import wait_until
from splitrank.device import Device, DeviceOptions, MemoryStorage
from splitrank.device.clock import Clock
from splitrank.device.networks import UdpStatus
from splitrank.device.runner import ClientRunner
from splitrank.device.scheduler import Route
from splitrank.device.transport import Transport
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, GatewayAddress

RETRY_URL = "https://retry.test"
DAY_SECONDS = 86400


class FilteredPhone(VirtualPhone):
    """`retry_port` is "open", "silent" or "rejecting". With `is_silent`, no other request is answered."""

    def __init__(self, retry_port="open", **options):
        super().__init__(**options)
        self.retry_port, self.is_silent, self.blocks_udp = retry_port, False, False
        listed = tuple(GatewayAddress(each.url, retry_url=RETRY_URL) for each in GATEWAYS)
        self.gateway.response_overrides["gateways"] = listed

    @property
    def is_verified(self):
        return self.device.client.scheduler.networks.record.is_retry_url_verified

    def list_retry_url_requests(self):
        return [each for _, each in self.sent if each.get_url(each.gateways[0]) == RETRY_URL]

    def run_sessions(self, session_count):
        """Five a day, each in a new process."""
        for _ in range(session_count):
            self.restart()
            self.run_session()
            self.run_for(DAY_SECONDS / 5)

    def _post(self, client, request):
        if request.get_url(request.gateways[0]) != RETRY_URL:
            if not self.is_silent:
                super()._post(client, request)
        elif self.retry_port == "open":
            super()._post(client, request)
        elif self.retry_port == "rejecting":
            client.handle_failure(request)

    def _send_datagram(self, client, request):
        if not (self.is_silent or self.blocks_udp):
            super()._send_datagram(client, request)


def create_verified_phone(**options):
    phone = FilteredPhone(**options)
    phone.run_sessions(2)
    assert phone.is_verified
    phone.sent.clear()
    return phone


@pytest.mark.parametrize("uses_datagrams", [False, True])
def test_installation_checks_an_open_retry_url_once_with_an_upload(uses_datagrams):
    phone = FilteredPhone(uses_datagrams=uses_datagrams)
    phone.run_sessions(12)
    assert [each.path for each in phone.list_retry_url_requests()] == [UPLOADS_PATH] and phone.is_verified


def test_device_without_uploads_checks_with_a_sync_while_it_scrolls():
    phone = FilteredPhone()
    phone.restart(has_consent=False)
    phone.run_session(100)
    phone.run_for(2 * DAY_SECONDS)
    phone.open_feed()
    assert not phone.list_retry_url_requests()
    phone.run_for(300)
    assert [each.path for each in phone.list_retry_url_requests()] == [SYNC_PATH] and phone.is_verified


@pytest.mark.parametrize("retry_port", ["silent", "rejecting"])
def test_blocked_retry_url_delays_one_upload_a_day_and_no_sync(retry_port):
    phone = FilteredPhone(retry_port)
    phone.run_sessions(12)
    checks = phone.list_retry_url_requests()
    assert [each.path for each in checks] == [UPLOADS_PATH] * 2
    assert len(phone.gateway.uploads) >= len(phone.observer.trained) - 1
    for check in checks:
        start_time, retry_time = (time for time, each in phone.sent if each.body == check.body)
        assert retry_time - start_time < 2
    phone.is_silent = True
    phone.run_session(600)
    assert phone.list_retry_url_requests() == checks


def test_scrolling_device_uses_a_verified_retry_url_only_in_its_fourth_and_fifth_rounds():
    phone = create_verified_phone(seed=1)
    phone.open_feed()
    phone.is_silent, phone.retry_port = True, "silent"
    phone.run_for(600)
    assert [each.attempt.failure_count for each in phone.list_retry_url_requests()] == [3, 4]


@pytest.mark.parametrize(("retry_port", "expected_round_count"), [("silent", 1), ("rejecting", 1)])
def test_device_forgets_a_retry_url_that_has_become_blocked(retry_port, expected_round_count):
    phone = create_verified_phone()
    phone.is_silent, phone.retry_port = True, retry_port
    phone.open_feed()
    phone.run_for(1)
    phone.is_silent, slate_counter = False, phone.device.client.cache.state.slate_counter
    phone.run_for(15)
    assert phone.device.client.cache.state.slate_counter > slate_counter and not phone.is_verified
    assert len(phone.list_retry_url_requests()) == expected_round_count


def test_run_after_an_unanswered_session_finds_at_once_that_udp_has_become_blocked():
    phone = FilteredPhone("silent", uses_datagrams=True)
    phone.restart(has_consent=False)  # No upload is queued, whose commit would save the UDP status.
    phone.run_session(100)
    phone.blocks_udp = True
    phone.restart(has_consent=False)
    phone.run_session(120)
    phone.restart(has_consent=False)
    phone.open_feed()
    phone.run_for(1)
    assert phone.device.client.scheduler.networks.get_status() is UdpStatus.BLOCKED


def test_session_that_ends_without_an_answer_leaves_the_retry_url_unverified():
    phone = create_verified_phone()
    phone.is_silent, phone.retry_port = True, "silent"
    phone.run_session(30)
    assert phone.list_retry_url_requests()
    phone.restart()
    assert not phone.is_verified


def test_answered_probe_of_the_retry_url_makes_the_next_sync_test_udp_at_once():
    phone = create_verified_phone(uses_datagrams=True)
    phone.open_feed()
    phone.sync_again()
    phone.blocks_udp, networks = True, phone.device.client.scheduler.networks
    for _ in range(100):
        phone.sync_again()
        if phone.list_retry_url_requests():
            break
    assert phone.sent[-1][1].attempt.route is Route.PROBE and networks.get_status() is UdpStatus.UNKNOWN
    phone.sync_again()
    phone.run_for(1)
    assert networks.get_status() is UdpStatus.BLOCKED and phone.is_verified


class OffsetClock(Clock):
    offset_seconds = 0

    def get_unix_time(self):
        return super().get_unix_time() + self.offset_seconds


@pytest.mark.slow
async def test_device_verifies_the_retry_port_of_a_default_node(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator):
        clock = OffsetClock()
        device = Device(
            gateways=[cluster.gateways[0].url],
            token=operator.issue_token("phone"),
            storage=MemoryStorage(),
            has_consent=False,
            options=DeviceOptions(clock=clock),
        )

        def is_verified():
            """On a busy machine, a check's early retry may be answered first, so each call starts another."""
            if not device.client.scheduler.is_sync_pending():
                clock.offset_seconds += 2 * DAY_SECONDS
                device.request_sync()
            return device.client.scheduler.networks.record.is_retry_url_verified

        with contextlib.closing(ClientRunner(device.client, Transport())):
            device.start_session()
            await wait_until(is_verified)
