"""The time from an event to the new order, in a browser that is as slow as a phone."""

import asyncio

import numpy as np
import pytest

from benchmarks.device_scenario import Shop, create_parser
from benchmarks.device_typescript import ENGINES, record_scenario, run_in_chromium

pytestmark = pytest.mark.slow


@pytest.mark.xfail(raises=AssertionError, reason="the p99 is 8 to 18 ms, depending on the machine")
def test_reranking_takes_at_most_10_ms():
    scenario = record_scenario(Shop(create_parser(None).parse_args([])), is_largest=False)
    scenario["sessions"] = [scenario["sessions"][0][:2]]
    _, session = asyncio.run(run_in_chromium(scenario, ENGINES["chromium-4x"]))
    assert np.percentile(session["durations"]["event to new order"], 99) <= 10
