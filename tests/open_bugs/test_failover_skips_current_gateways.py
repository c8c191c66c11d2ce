"""A failover counts a gateway as tried although the device can reach it, so an isolated one answers."""

from random import Random

import pytest

from fixtures.scripted_gateway import VirtualClock
from splitrank.device.networks import NetworkHistory
from splitrank.device.scheduler import Scheduler
from splitrank.protocol.messages import Failover

_GATEWAY_COUNT = 3


def find_answered_attempt(handle_current_attempt):
    """Gateway 0 is isolated. Return its answered attempt, or None if it answers none in ten minutes."""
    clock = VirtualClock()
    (scheduler := Scheduler(clock, Random(0), NetworkHistory(clock))).start_session()
    while clock.now < 600:
        if not (attempt := scheduler.poll(has_ticket=False, has_slate=True)):
            clock.now = scheduler.get_due_time()
        elif attempt.gateway_index % _GATEWAY_COUNT:
            handle_current_attempt(scheduler, attempt)
        elif attempt.failover is Failover.COMPLETE:
            return attempt
        else:
            scheduler.record_isolation(attempt, _GATEWAY_COUNT)
    return None


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a deferral does not say who can read the store"
)
def test_isolated_gateway_answers_no_sync_that_current_gateways_defer():
    assert not find_answered_attempt(lambda scheduler, attempt: scheduler.record_failure(attempt, 5.0))
