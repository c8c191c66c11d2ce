"""Seeds that show an open bug. See journal/bug-override-in-seed-751.md."""

import subprocess
import sys

import pytest


@pytest.mark.slow
@pytest.mark.xfail(raises=AssertionError, reason="a race of faults makes the store ask for an override")
def test_seed_751_needs_no_override() -> None:
    command = [sys.executable, "-m", "splitrank", "simulate-seeds", "751", "751"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout
