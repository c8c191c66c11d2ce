import os
import subprocess
import sys
from pathlib import Path

import pytest

TESTS = """
import pytest

@pytest.mark.skipif(True, reason="nginx is not on PATH; `make test` installs it")
def test_missing_program_in_a_mark(): ...

def test_missing_program_in_the_body():
    pytest.skip("node is not on PATH")

@pytest.mark.skipif(True, reason="run `make test-upgrade`")
def test_of_another_target(): ...

@pytest.mark.xfail
def test_open_bug():
    raise AssertionError
"""


@pytest.mark.parametrize(
    ("options", "expected_summary"),
    [([], "3 skipped, 1 xfailed"), (["--forbid-skips"], "1 failed, 1 skipped, 1 xfailed, 1 error")],
)
def test_missing_program_fails_only_with_forbid_skips(tmp_path, options, expected_summary):
    (tmp_path / "test_example.py").write_text(TESTS)
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1]), "PYTEST_ADDOPTS": ""}
    command = [sys.executable, "-m", "pytest", "-p", "fixtures.skips", *options]
    result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert expected_summary in result.stdout
