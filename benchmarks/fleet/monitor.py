"""Print one JSON line a second: this machine's CPU use by process role, memory, connections and traffic.

Run it on each server during a run on many machines: python -m benchmarks.fleet.monitor > usage.jsonl
"""

import contextlib
import json
import time
from collections import Counter
from pathlib import Path

import psutil

from splitrank.simulation.harness.resources import get_process_role


def count_tcp_connections() -> int:
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line
    )
    return int(values[names.index("CurrEstab")])


def main() -> None:
    previous_seconds: dict[psutil.Process, float] = {}
    roles: dict[psutil.Process, str] = {}
    while True:
        role_seconds: Counter[str] = Counter()
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                total_seconds = sum(process.cpu_times()[:2])
                if used_seconds := total_seconds - previous_seconds.get(process, total_seconds):
                    roles[process] = roles.get(process) or get_process_role(process)
                    role_seconds[roles[process]] += round(used_seconds, 2)
                previous_seconds[process] = total_seconds
        sample = {
            "time": round(time.time(), 2),
            "busy_cores": round(psutil.cpu_percent() * psutil.cpu_count() / 100, 2),
            "stolen_cores": round(psutil.cpu_times_percent().steal * psutil.cpu_count() / 100, 2),
            "cpu_seconds": role_seconds,
            "used_memory_mib": psutil.virtual_memory().used >> 20,
            "connection_count": count_tcp_connections(),
            "interfaces": {
                name: each._asdict() for name, each in psutil.net_io_counters(pernic=True).items()
            },
        }
        print(json.dumps(sample), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
