"""Sessions that a version's row omits, because a counter describes one whole session."""

import math
from random import Random

import pytest

from fixtures.scripted_gateway import VirtualPhone
from splitrank.model.weights import create_initial_weights, encode_weights
from splitrank.privacy.budget import PrivacyLimits
from splitrank.privacy.counters import decode_counter
from splitrank.protocol.rules import CounterRules, FeedRules
from splitrank.protocol.versions import PrivacyParameters

PRIVACY = PrivacyParameters(0, 16.0, 0.25)  # With the seed below, no outcome is replaced.


@pytest.fixture
def phone():
    limits = PrivacyLimits(upload_epsilon=16, daily_epsilon=math.inf)
    phone = VirtualPhone(privacy_limits=limits, secret_random_source=Random(0))
    phone.gateway.publish(privacy=PRIVACY)
    phone.gateway.response_overrides["rules"] = FeedRules(
        digest=b"1234567", counters=CounterRules(fraction=1.0)
    )
    phone.open_feed()
    return phone


def finish_counter(phone):
    phone.device.end_session()
    phone.run_for(100)
    return decode_counter(phone.observer.trained[-1][0].payload)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stored weights count for the session")
def test_session_whose_tiles_all_follow_its_first_sync_enters_the_row_of_that_version(phone):
    finish_counter(phone)
    phone.gateway.publish(privacy=PRIVACY, weights=encode_weights(2 * create_initial_weights()))
    phone.open_feed()
    phone.device.get_next_tiles(1)
    assert finish_counter(phone)[1].is_ranked_by_base
