from pathlib import Path

import pytest

_DATA_DIRECTORY = Path(__file__).parents[3] / "shared" / "data"


def get_dataset_path(relative_path):
    """Return a third-party file kept beside the repository, or skip the test if it is absent."""
    path = _DATA_DIRECTORY / relative_path
    if not path.exists():
        pytest.skip(f"third-party data file {relative_path} is not in ../shared/data")
    return path
