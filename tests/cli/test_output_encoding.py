"""A command prints every text, whatever the encoding of its output."""

import os
import subprocess
import sys


def test_check_escapes_a_title_that_the_output_encoding_lacks(tmp_path):
    (path := tmp_path / "catalog.csv").write_text("id,title,price\na,Café,5\n", encoding="utf-8")
    command = [sys.executable, "-m", "splitrank", "catalog", "check", path]
    assert rb"Caf\xe9" in subprocess.check_output(command, env=os.environ | {"PYTHONIOENCODING": "ascii"})
