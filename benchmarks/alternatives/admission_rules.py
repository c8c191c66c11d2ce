"""Runs benchmarks.overload with an admission rule that the gateway does not use. See journal/overload.md.

Usage: python -m benchmarks.alternatives.admission_rules queue-all|fixed-batch [OPTIONS OF THAT BENCHMARK]

queue-all    Every refused device may enter the background queue at once, as far as memory allows.
fixed-batch  A round with spare time starts 8 background connections, however long it then takes.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

_PATCHES = {
    "queue-all": "listener._INITIAL_WAITING_COUNT = 10**9",
    "fixed-batch": "server.HttpServer._update_spare_batch_size = lambda *_: None",
}


def main() -> None:
    if len(sys.argv) < 2 or sys.argv[1] not in _PATCHES:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        patch = f"from splitrank.gateway.https import listener, server\n{_PATCHES[sys.argv[1]]}\n"
        Path(directory, "sitecustomize.py").write_text(patch)
        command = [sys.executable, "-m", "benchmarks.overload", *sys.argv[2:]]
        subprocess.run(command, env={**os.environ, "PYTHONPATH": directory}, check=True)


if __name__ == "__main__":
    main()
