"""Plot slate latency and throughput through a run, from its report. It needs matplotlib.

python benchmarks/scale/plot.py report.json scale-run.svg
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

LABELS = {"release_incompatible": "re-encoding starts", "machine_loss": "machine lost"}


def main(report_path: str, image_path: str) -> None:
    details = json.loads(Path(report_path).read_text())["details"]
    windows = details["windows"]
    times = [window["time_s"] for window in windows]
    plt.rcParams.update({"svg.fonttype": "none", "axes.spines.top": False, "axes.spines.right": False})
    figure, (latency, rate) = plt.subplots(2, sharex=True, figsize=(9, 5), height_ratios=(2, 1))
    for name in ("p99", "p50"):
        latency.plot(times, [window[f"slate_{name}_ms"] for window in windows], label=name, linewidth=1)
    latency.axhline(100, color="grey", linewidth=0.8, label="bound on the run's p99")
    latency.set(ylabel="Slate latency (ms)", ylim=(0, None))
    latency.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=3, frameon=False)
    rate.plot(times, [window["slate_count"] for window in windows], linewidth=1)
    rate.set(xlabel="Seconds", ylabel="Slates per second", ylim=(0, None))
    marks = [(event["start_s"], LABELS.get(event["kind"], event["kind"])) for event in details["events"]]
    marks += [(event["end_s"], "new space published") for event in details["events"] if "version" in event]
    for offset, label in marks:
        for axes in (latency, rate):
            axes.axvline(offset, color="black", linestyle=":", linewidth=0.8)
        rate.annotate(label, (offset, 0), (3, 3), textcoords="offset points", rotation=90, fontsize=7)
    figure.savefig(image_path, bbox_inches="tight")


if __name__ == "__main__":
    main(*sys.argv[1:])
