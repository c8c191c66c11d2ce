"""A browser's `fetch` does not say why a connection failed, so a router's late error counts as shedding."""

import pytest

from fixtures.scripted_gateway import VirtualPhone


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only EHOSTUNREACH tells it from a reset")
def test_session_leaves_two_lost_hosts_soon_without_the_cause_of_their_failures():
    phone = VirtualPhone()
    phone.device.request_sync()
    phone.run_for(600)
    client, start_time, requests = phone.device.client, phone.clock.now, []
    phone.device.start_session()
    for index in range(3):
        phone.clock.now = start_time + index
        requests += iter(client.poll_request, None)
    for request in requests:
        client.handle_failure(request)
    assert client.get_due_time() < start_time + 10
