import subprocess
import sys
from pathlib import Path

from splitrank.runtime.staging import create_staging_directory

WRITE_AND_DIE = """
import os, pathlib, sys
from splitrank.runtime.staging import create_staging_directory
with create_staging_directory(pathlib.Path(sys.argv[1])) as directory:
    (directory / "copy").touch()
    os.kill(os.getpid(), 9)
"""


def test_only_the_directory_of_a_killed_command_is_deleted(tmp_path: Path) -> None:
    with create_staging_directory(tmp_path) as running_directory:
        (running_directory / "copy").touch()
        subprocess.run([sys.executable, "-c", WRITE_AND_DIE, tmp_path])
        assert len(list(tmp_path.glob("*/copy"))) == 2
        with create_staging_directory(tmp_path):
            assert list(tmp_path.glob("*/copy")) == [running_directory / "copy"]
    assert not list(tmp_path.iterdir())
