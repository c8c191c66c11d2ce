import pytest

from fixtures.recorded_run import record_run


@pytest.fixture(scope="session")
def correct_run(tmp_path_factory):
    return record_run(tmp_path_factory.mktemp("history") / "history.bin")


@pytest.fixture
def run(correct_run):
    return correct_run.copy()
