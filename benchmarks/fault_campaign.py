"""Random server faults under an upload-heavy fleet, judged by the checker. It needs root on Linux.

Usage: python -m benchmarks.fault_campaign --seeds 1 2 3 --directory OUTPUT

Seeds that already have a report in OUTPUT are only summarized, so a campaign can be split across machines.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitrank.simulation.fleet.plan import compute_arrival_rate
from splitrank.simulation.scenarios.workloads import DISK_LOSS_FAULTS, PROCESS_FAULTS, draw_faults
from splitrank.simulation.workload import TimelineEvent, Workload, load_workload

WORKLOAD_PATH = Path(__file__).parent.parent / "workloads" / "fault-campaign.toml"
FAULTS = [*PROCESS_FAULTS, *DISK_LOSS_FAULTS * 2, ("process_kill", "busiest")]
FAULTS += [(kind, "random") for kind in ("disk_full", "disk_slow", "gateway_join")]
RELEASE_INTERVAL_SECONDS = 3


def draw_timeline(seed: int, duration_seconds: float, gap_seconds: float) -> list[TimelineEvent]:
    """Return faults that sometimes overlap, and releases in between."""
    rng = random.Random(seed)
    events = draw_faults(rng, FAULTS, duration_seconds, gap_seconds)
    for kind, fraction in [("release_incompatible", 0.3), ("release_defective", 0.55), ("rollback", 0.7)]:
        events.append(TimelineEvent(duration_seconds * (fraction + rng.uniform(0, 0.05)), kind))
    return events


def create_workload(seed: int, arguments: argparse.Namespace) -> Workload:
    workload, seconds, time_scale = load_workload(WORKLOAD_PATH), arguments.seconds, arguments.time_scale
    workload = replace(
        workload,
        run=replace(workload.run, seed=seed, duration_s=seconds, time_scale=time_scale),
        server=replace(workload.server, machine_count=arguments.machines),
        population=replace(workload.population, bulk_uploads_per_s=arguments.bulk_uploads),
        releases=replace(workload.releases, interval_sim_s=RELEASE_INTERVAL_SECONDS * time_scale),
        misbehaviour=replace(workload.misbehaviour, replay_delay_sim_s=seconds * time_scale / 5),
    )
    burst = TimelineEvent(
        0, "upload_burst", seconds, factor=arguments.uploads / compute_arrival_rate(workload)
    )
    return replace(workload, timeline=(burst, *draw_timeline(seed, seconds, arguments.gap)))


def run_workload(workload: Workload, directory: Path, report_path: Path, process_count: int) -> None:
    """Keep the workload and the nodes' logs in `directory`, but not their data."""
    directory.mkdir(parents=True)
    workload_path = directory / "workload.toml"
    workload_path.write_bytes(msgspec.toml.encode(workload))
    command = [sys.executable, "-m", "splitrank", "simulate", workload_path, "--report", report_path]
    command += ["--directory", directory, "--processes", str(process_count)]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    if not report_path.stat().st_size:
        sys.exit(f"the simulation in {directory} ended without a report")
    for data_directory in directory.glob("*/data"):
        shutil.rmtree(data_directory)


def summarize_reports(reports: dict[int, dict]) -> bool:
    """Print a table, and return whether every run passed."""
    totals, kinds = Counter(), Counter()
    for seed, report in reports.items():
        details, metrics = report["details"], report["metrics"]
        row = {
            "faults": len(details["server_faults"]),
            "acknowledged": details["acknowledged_upload_count"],
            "versions": details["version_count"],
            "violations": int(metrics["safety_violation_count"]),
            "unresolved": int(metrics["unresolved_upload_count"]),
        }
        totals.update(row)
        kinds.update(fault["kind"] for fault in details["server_faults"])
        print(f"seed {seed}: {row}")
        for name, check in report["checks"].items():
            for example in check["examples"]:
                print(f"  {name}: {example}")
        for name, reason in report["not_exercised_reasons"].items():
            if name.startswith("timeline"):
                print(f"  not exercised: {name}: {reason}")
    print(f"total of {len(reports)} seeds: {dict(totals)}\nfaults by kind: {dict(sorted(kinds.items()))}")
    return not any(report["failed_bounds"] for report in reports.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 11))
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--uploads", type=float, default=50, help="offered uploads a second, from SDKs")
    parser.add_argument("--bulk-uploads", type=float, default=6000, help="the same, without an SDK")
    parser.add_argument("--gap", type=float, default=10, help="mean seconds between the starts of faults")
    parser.add_argument("--time-scale", type=float, default=60, help="at 720, uploads expire during a run")
    parser.add_argument("--machines", type=int, default=3)
    parser.add_argument("--processes", type=int, default=2, help="of the simulator")
    arguments = parser.parse_args()
    reports = {}
    for seed in arguments.seeds:
        report_path, cluster_directory = (arguments.directory / name for name in (f"{seed}.json", str(seed)))
        if not report_path.exists() or not report_path.stat().st_size:
            shutil.rmtree(cluster_directory, ignore_errors=True)
            workload = create_workload(seed, arguments)
            run_workload(workload, cluster_directory, report_path, arguments.processes)
        reports[seed] = json.loads(report_path.read_bytes())
    sys.exit(0 if summarize_reports(reports) else 1)


if __name__ == "__main__":
    main()
