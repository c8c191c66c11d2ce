"""One shard's log on three etcd members, empty and then with two days of uploads.

python -m benchmarks.upload_log --uploads 40000000

At 80 million uploads a day, each of the default four shards holds 40 million. The run needs 8 GB of disk.
"""

import argparse
import asyncio
import contextlib
import json
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.serving.cluster import describe_machine, get_cpu_seconds
from fixtures.aggregation import create_aggregator
from fixtures.etcd import EtcdCluster
from splitrank.aggregation.log import BaseSum, ShardLog
from splitrank.aggregation.segments import Segment
from splitrank.aggregation.shard import ShardAggregator
from splitrank.aggregation.uploads import ROW_DTYPE, UploadTable
from splitrank.aggregation.verdicts import UploadStatus
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.versions.audit import audit_version
from splitrank.versions.erasure import erase_uploads
from splitrank.versions.releases import publish_initial_version, publish_now

UPLOADS_PER_DEVICE = 4  # In two days, at the default privacy budget.
PEAK_BATCH_SIZE = 450  # 12,000 uploads/s over four shards, at the default commit interval.
_PEAK_BATCH_COUNT = 2000  # Five minutes: one shard's part of one version.
_MEAN_BATCH_SIZES = [35] * 180  # One sealed segment at 80 million uploads a day.


def create_uploads(rng: np.random.Generator, upload_count: int, device_count: int) -> UploadTable:
    rows = np.zeros(upload_count, ROW_DTYPE)
    device_numbers = rng.integers(device_count, size=upload_count, dtype=np.uint64)
    rows["device_id"][:, 1] = device_numbers * np.uint64(0x9E3779B97F4A7C15)  # Spreads them like digests.
    rows["upload_id"] = rng.integers(2**63, size=(upload_count, 2))
    rows["base_version"] = 1
    return UploadTable(rows.tobytes(), [b"\x03"] * upload_count)


class LogBenchmark:
    def __init__(self, cluster: EtcdCluster, device_count: int) -> None:
        self.report: dict[str, Any] = {}
        self._config, self._stores = cluster.configs[0], cluster.stores
        self._log = ShardLog(cluster.stores, 0)
        self._rng = np.random.default_rng(1)
        self._device_count = device_count

    @contextlib.contextmanager
    def _measure_step(self, name: str, upload_count: int) -> Iterator[None]:
        """Record the wall time, and the CPU time of this process and of the etcd members."""
        started_at, cpu_seconds = time.monotonic(), get_cpu_seconds([psutil.Process()])
        yield
        cpu_seconds = get_cpu_seconds([psutil.Process()]) - cpu_seconds
        self.report[name] = {
            "upload_count": upload_count,
            "seconds": round(time.monotonic() - started_at, 2),
            "cpu_us_per_upload": round(1e6 * cpu_seconds / upload_count, 2),
        }

    @contextlib.asynccontextmanager
    async def _run_aggregator(self) -> AsyncIterator[ShardAggregator]:
        aggregator = create_aggregator(self._config, self._stores)
        task = asyncio.create_task(aggregator.run())
        try:
            yield aggregator
        finally:
            task.cancel()

    async def _submit_uploads(self, aggregator: ShardAggregator, uploads: UploadTable) -> set[int]:
        while (reply := await aggregator.submit_uploads(uploads)).error:
            pass
        return set(reply.verdicts)

    async def _append_version(self, aggregator: ShardAggregator, name: str) -> UploadTable:
        """Append, seal and fold five minutes of peak traffic, and return its last batch."""
        upload_count = PEAK_BATCH_SIZE * _PEAK_BATCH_COUNT
        with self._measure_step(f"append_to_{name}_log", upload_count):
            for _ in range(_PEAK_BATCH_COUNT):
                uploads = create_uploads(self._rng, PEAK_BATCH_SIZE, self._device_count)
                if not await self._submit_uploads(aggregator, uploads) <= {
                    UploadStatus.ACCEPTED,
                    UploadStatus.DUPLICATE,
                }:
                    raise RuntimeError("a new upload was refused")
        with self._measure_step(f"fold_{name}_log", upload_count):
            manifest = await publish_now(self._config, self._stores)
        with self._measure_step(f"audit_{name}_log", upload_count):
            audit = await audit_version(self._stores, manifest.model.version)
        if not audit.is_match or audit.counted_upload_count != upload_count:
            raise RuntimeError(f"expected {upload_count} counted uploads, got {audit}")
        return uploads

    async def _fill_log(self, upload_count: int) -> None:
        """Write sealed segments directly. Their sums are arbitrary, so their version is not audited."""
        segment_size = sum(_MEAN_BATCH_SIZES)
        base_sums = [BaseSum(1, segment_size, 0, 0, self._rng.integers(-1, 2, WEIGHT_COUNT).tolist())]
        head = await self._log.read_head()
        while head.upload_count < upload_count:
            uploads = create_uploads(self._rng, segment_size, self._device_count)
            segment = Segment(head.sequence + 1, _MEAN_BATCH_SIZES, uploads)
            next_head = replace(
                head, sequence=segment.last_sequence, upload_count=head.upload_count + segment_size
            )
            head = await self._log.append_batch(head, next_head, UploadTable(b"", []))
            head = await self._log.seal_segment(head, segment, base_sums)
        await publish_now(self._config, self._stores)
        await self._log.store.reclaim_space()

    async def _erase_devices(self, aggregator: ShardAggregator, device_count: int) -> None:
        """Erase while peak traffic continues. The time is given for each upload in the log."""
        rows = create_uploads(self._rng, device_count, self._device_count).rows
        device_ids = [each.tobytes() for each in rows["device_id"]]
        name, append_seconds = f"erase_{device_count}_devices", []
        with self._measure_step(name, (await self._log.read_head()).upload_count):
            erasure = asyncio.create_task(erase_uploads(self._config, self._stores, device_ids))
            while not erasure.done():
                started_at = time.monotonic()
                await self._submit_uploads(
                    aggregator, create_uploads(self._rng, PEAK_BATCH_SIZE, self._device_count)
                )
                append_seconds.append(time.monotonic() - started_at)
                await asyncio.wait([erasure], timeout=0.15)
        self.report[name] |= {
            "erased_count": erasure.result(),
            "max_append_seconds": round(max(append_seconds), 2),
        }

    async def run(self, upload_count: int) -> None:
        await publish_initial_version(self._config, self._stores, bytes(16))
        async with self._run_aggregator() as aggregator:
            old_uploads = await self._append_version(aggregator, "empty")
        await self._fill_log(upload_count)
        memory_bytes = psutil.Process().memory_info().rss
        async with self._run_aggregator() as aggregator:
            with self._measure_step("rebuild", upload_count):
                if await self._submit_uploads(aggregator, old_uploads) != {UploadStatus.DUPLICATE}:
                    raise RuntimeError("a replayed upload was not recognized")
            self.report["aggregator_mib"] = (psutil.Process().memory_info().rss - memory_bytes) >> 20
            store_bytes = await self._log.store.get_usage_fraction() * self._config.store.quota_bytes
            self.report["store_mib"] = int(store_bytes) >> 20
            await self._append_version(aggregator, "full")
            for device_count in (1, 2500):  # A shard's part of the largest request.
                await self._erase_devices(aggregator, device_count)


async def measure_log(directory: Path, upload_count: int) -> dict[str, Any]:
    # The quotas are raised because this follower stays at one version, and device activity is Poisson.
    limits = {"max_pending_uploads_per_device": 100, "max_daily_uploads_per_device": 100}
    settings = {"aggregation": {"shard_count": 1, "commit_interval_seconds": 0.001, **limits}}
    async with EtcdCluster(directory, settings=settings) as cluster:
        benchmark = LogBenchmark(cluster, upload_count // UPLOADS_PER_DEVICE)
        await benchmark.run(upload_count)
        return benchmark.report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--uploads", type=int, default=40_000_000)
    with tempfile.TemporaryDirectory() as directory:
        report = uvloop.run(measure_log(Path(directory), parser.parse_args().uploads))
    print(json.dumps({"machine": describe_machine(), **report}, indent=1))


if __name__ == "__main__":
    main()
