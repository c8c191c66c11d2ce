"""The short form of `python -m benchmarks.independent_check`."""

import pytest

from benchmarks.independent_check.__main__ import record_history, report_verdict

pytestmark = pytest.mark.slow


async def test_promises_hold_under_faults_and_every_planted_violation_is_detected(tmp_path):
    history = await record_history(tmp_path, 3, 1, "^old disk$|suspend publications", client_count=52)
    assert report_verdict(history)
    assert len(history.faults) == 2
