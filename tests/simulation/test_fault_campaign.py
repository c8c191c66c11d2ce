import json
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.slow
def test_short_campaign_loses_and_repeats_no_upload(tmp_path):
    """Without root, the faults that need namespaces are reported as not exercised, and the rest run."""
    command = [sys.executable, "-m", "benchmarks.fault_campaign", "--directory", tmp_path, "--seeds", "1"]
    command += [
        "--seconds",
        "32",
        "--gap",
        "4",
        "--uploads",
        "40",
        "--bulk-uploads",
        "200",
        "--processes",
        "1",
    ]
    result = subprocess.run(
        command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=False
    )
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "1.json").read_bytes())
    assert len(report["details"]["server_faults"]) >= 2
    assert report["details"]["acknowledged_upload_count"] >= 100
    assert {report["checks"][name]["status"] for name in ("U1", "U2", "U3", "U5", "V1", "V3")} == {"passed"}
