import math

import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitrank.privacy.budget import DAY_SECONDS, DEFAULT_LIMITS, PrivacyBudget, create_exhausted_budget
from splitrank.protocol.framing import decode_frame, encode_frame


def can_upload(budget):
    return budget.can_spend(4.0, DEFAULT_LIMITS)


def create_spent_budget(device_time=0.0):
    return (
        PrivacyBudget().add_debit(4.0, device_time).add_debit(4.0, device_time).expire_debits(device_time, 0)
    )


def test_budget_refills_only_after_a_day_on_both_clocks():
    budget = create_spent_budget()
    assert not can_upload(budget.expire_debits(10 * DAY_SECONDS, DAY_SECONDS - 1))
    assert not can_upload(budget.expire_debits(DAY_SECONDS - 1, 10 * DAY_SECONDS))
    assert can_upload(budget.expire_debits(DAY_SECONDS, DAY_SECONDS))


def test_a_corrected_clock_blocks_uploads_for_one_day_only():
    budget = create_spent_budget(device_time=1e9).expire_debits(100, 100)
    assert not can_upload(budget)
    assert can_upload(budget.expire_debits(100 + DAY_SECONDS, 100 + DAY_SECONDS))


@pytest.mark.parametrize("epsilon", [4.01, 0.0, -4.0, math.nan, math.inf])
def test_the_server_cannot_loosen_the_limit_per_upload(epsilon):
    assert not PrivacyBudget().can_spend(epsilon, DEFAULT_LIMITS)


def test_a_restored_device_waits_a_day():
    budget = create_exhausted_budget(DEFAULT_LIMITS, 0).expire_debits(0, 0)
    assert not budget.can_spend(0.1, DEFAULT_LIMITS)
    assert can_upload(budget.expire_debits(DAY_SECONDS, DAY_SECONDS))


steps = st.tuples(
    st.integers(0, 50_000), st.integers(0, 10**7), st.booleans(), st.sampled_from([1.0, 2.5, 4.0])
)


@given(st.lists(steps, max_size=60), st.booleans())
def test_no_day_exceeds_the_limit_while_one_clock_is_right(steps, is_server_wrong):
    budget, true_time, debits = PrivacyBudget(), 0, []
    for elapsed_seconds, wrong_time, is_online, epsilon in steps:
        true_time += elapsed_seconds
        device_time, server_time = (true_time, wrong_time) if is_server_wrong else (wrong_time, true_time)
        if is_online:
            budget = budget.expire_debits(device_time, server_time)
        if budget.can_spend(epsilon, DEFAULT_LIMITS):
            budget = budget.add_debit(epsilon, device_time)
            debits.append((true_time, epsilon))
        budget = decode_frame(encode_frame(budget), PrivacyBudget)  # A restart.
        assert (
            sum(each for time, each in debits if time > true_time - DAY_SECONDS)
            <= DEFAULT_LIMITS.daily_epsilon
        )
