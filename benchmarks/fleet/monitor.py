"""Print one JSON line a second: the time of this machine's cores and processes, and its node's progress.

Start it on each machine of a run, together with the node.
"""

import argparse
import asyncio
import contextlib
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

import msgspec
import psutil
from prometheus_client.multiprocess import MultiProcessCollector

from splitrank.cluster.children import get_metrics_directory
from splitrank.config.node import load_node_config
from splitrank.simulation.harness.resources import get_process_role

# The fields of /proc/stat. The kernel sends and receives packets in `system` and `softirq`.
CORE_STATES = {
    "user": ("user", "nice"),
    "system": ("system",),
    "softirq": ("softirq", "irq"),
    "disk": ("iowait",),
    "steal": ("steal",),
    "idle": ("idle",),
}


class Sample(msgspec.Struct):
    machine: str
    time: float
    is_server: bool
    # Increments since the previous sample, named core.STATE, process.ROLE.STATE, network.INTERFACE.DIRECTION
    # and like the node's counters, with their label values. Times are in seconds.
    counts: dict[str, float]
    gauges: dict[str, float]


def read_samples(paths: Iterable[Path]) -> list[Sample]:
    decoder = msgspec.json.Decoder(Sample)
    return [sample for path in paths for sample in decoder.decode_lines(path.read_bytes())]


def _get_role(process: psutil.Process) -> str:
    """`splitrank node` and `splitrank gateway` have the same process name as an operator's commands."""
    role = get_process_role(process).partition("/")[0]  # Kernel threads end in their core.
    if role == "splitrank":
        return "supervisor" if process.cmdline()[2:3] in (["node"], ["gateway"]) else "command"
    return role


def _read_process_seconds(process: psutil.Process) -> Iterator[tuple[str, object, float]]:
    """Yield a state, the thread or process that is its source, and the seconds in it."""
    times = process.cpu_times()
    yield "user", process, times.user
    yield "system", process, times.system
    for path in Path(f"/proc/{process.pid}/task").iterdir():
        # A worker's other threads have a low priority, so their wait for a core delays no request.
        state = "runnable" if path.name == str(process.pid) else "threads_runnable"
        yield state, path.name, int((path / "schedstat").read_text().split()[1]) / 1e9


class Monitor:
    """Samples `cores`, by default all, the processes of `list_processes`, and the node of `config_path`."""

    def __init__(
        self,
        name: str,
        list_processes: Callable[[], Iterable[psutil.Process]],
        config_path: Path | None = None,
        cores: Sequence[int] = (),
        *,
        includes_network: bool = True,
    ) -> None:
        self._name, self._list_processes, self._config_path = name, list_processes, config_path
        self._cores, self._includes_network = cores, includes_network
        self._metrics_directory: Path | None = None
        self._totals: dict[tuple[str, object], float] = {}
        self.take_sample()

    def _read_system_totals(self) -> Iterator[tuple[str, object, float]]:
        for core, times in enumerate(psutil.cpu_times(percpu=True)):
            for state, fields in CORE_STATES.items() if core in (self._cores or [core]) else ():
                yield f"core.{state}", core, sum(getattr(times, field) for field in fields)
        for process in self._list_processes():
            with contextlib.suppress(psutil.Error, OSError):
                role = _get_role(process)
                for state, source, seconds in _read_process_seconds(process):
                    yield f"process.{role}.{state}", source, seconds
        for name, each in psutil.net_io_counters(pernic=True).items() if self._includes_network else ():
            for field in "packets_sent", "packets_recv", "bytes_sent", "bytes_recv", "dropin", "dropout":
                yield f"network.{name}.{field}", None, getattr(each, field)

    def _read_metrics(self) -> Iterator[tuple[str, bool, float]]:
        """Yield each series' name, whether it is a gauge, and its value. The node does no work for this."""
        with contextlib.suppress(OSError):  # A process may remove its file meanwhile.
            if self._config_path and self._config_path.exists():  # A gateway node writes it when it joins.
                self._metrics_directory = self._metrics_directory or get_metrics_directory(
                    load_node_config(self._config_path)
                )
                paths = [str(path) for path in self._metrics_directory.glob("*.db") if path.stat().st_size]
                for metric in MultiProcessCollector.merge(paths, accumulate=False):
                    for each in metric.samples:
                        name = ".".join([each.name.removeprefix("splitrank_"), *each.labels.values()])
                        yield name, metric.type == "gauge", each.value

    def take_sample(self) -> Sample:
        sample_time, metrics, counts = time.time(), list(self._read_metrics()), Counter[str]()
        counters = ((name, None, value) for name, is_gauge, value in metrics if not is_gauge)
        for name, source, total in (*self._read_system_totals(), *counters):
            counts[name] += max(total - self._totals.get((name, source), 0), 0)
            self._totals[name, source] = total
        gauges = {name: value for name, is_gauge, value in metrics if is_gauge and value}
        gauges["used_memory_mib"] = psutil.virtual_memory().used >> 20
        rounded_counts = {name: rounded for name, count in counts.items() if (rounded := round(count, 3))}
        return Sample(self._name, round(sample_time, 2), bool(self._config_path), rounded_counts, gauges)


async def write_samples(monitors: Sequence[Monitor], file: BinaryIO) -> None:
    while True:
        await asyncio.sleep(1 - time.time() % 1)
        file.write(msgspec.json.Encoder().encode_lines([each.take_sample() for each in monitors]))
        file.flush()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="of this machine")
    parser.add_argument("--config", type=Path, help="the node's node.toml; none on a generator machine")
    arguments = parser.parse_args()
    monitor = Monitor(arguments.name, psutil.process_iter, arguments.config)
    asyncio.run(write_samples([monitor], sys.stdout.buffer))


if __name__ == "__main__":
    main()
