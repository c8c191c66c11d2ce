"""The independent check accepts exactly one value of a counter's flag and arms for each session."""

import pytest

from benchmarks.independent_check import wire
from benchmarks.independent_check.counter_checks import list_counter_suffixes
from benchmarks.independent_check.history import HeldState, Training

MODEL = wire.Model(weights=b"first", feature_space=b"tag", reset_version=1)
MODELS = {
    1: MODEL,
    2: MODEL,
    3: MODEL._replace(weights=b"other"),
    4: MODEL._replace(feature_space=b"other"),
    5: MODEL._replace(reset_version=5),
}
RULES = wire.FeedRules(counters=wire.CounterRules(fraction=0.5, arm_codes=b"aaaabbbb"))
RULES_BY_KEY = {
    ("phone", "base"): RULES,
    ("phone", "frozen"): RULES._replace(frozen_model=MODEL),
    ("phone", "other arm"): RULES._replace(counters=RULES.counters._replace(arm_codes=b"bbbbcccc")),
    ("phone", "no counters"): wire.FeedRules(),
    ("phone", "no counters in another arm"): wire.FeedRules(arms=(wire.ArmAssignment("test", "other"),)),
}


@pytest.mark.parametrize(
    ("version", "rules_name", "is_reranking_enabled", "flags", "arm_codes"),
    [
        (2, "base", True, 2, b"aaaabbbb"),
        (3, "base", True, 0, b"aaaabbbb"),
        (4, "base", True, 0, b"aaaabbbb"),
        (5, "base", True, 0, b"aaaabbbb"),
        (1, "base", False, 0, b"aaaabbbb"),
        (1, "frozen", True, 0, b"aaaabbbb"),
        (1, "other arm", True, 2, b"bbbb"),
        (1, "no counters", True, 2, b"aaaabbbb"),
        (1, "no counters in another arm", True, 2, b""),
    ],
)
def test_suffix_follows_from_all_states_of_the_session(
    version, rules_name, is_reranking_enabled, flags, arm_codes
):
    base_state = HeldState(1, ("base",), True)
    states = base_state, HeldState(version, (rules_name,), is_reranking_enabled), base_state
    training = Training("phone", 0, b"", 1, b"", states)
    assert list_counter_suffixes(training, RULES_BY_KEY, MODELS) == [bytes([flags, 0, 0, 0, 0]) + arm_codes]
