"""The CPU time of an upload's verdict, with one shard's log indexed in runs and wholly in the tail.

python -m benchmarks.upload_index --uploads 40000000

The run needs 48 bytes of disk and 50 of memory for each upload. The two indexes alternate.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

from benchmarks.serving.cluster import describe_machine
from fixtures.aggregation import open_harness
from fixtures.bulk_uploads import BulkLog
from splitrank.aggregation.index.runs import RunDirectory
from splitrank.aggregation.index.shard_index import ShardIndex
from splitrank.aggregation.segments import Segment
from splitrank.aggregation.uploads import concatenate_tables
from splitrank.aggregation.verdicts import Policy, Quota, UploadStatus, classify_uploads
from splitrank.aggregation.version_records import read_latest_record

_BATCH_COUNT = 150  # Of each measurement. With three, the tail has as many uploads as a file.


async def measure_batches(
    bulk_log: BulkLog, index: ShardIndex, policy: Policy, batch_size: int, retry_fraction: float
) -> float:
    rng, cpu_seconds = np.random.default_rng(bulk_log.next_number), 0.0
    for _ in range(_BATCH_COUNT):
        start, bulk_log.next_number = bulk_log.next_number, bulk_log.next_number + batch_size
        new_uploads = bulk_log.create_uploads(np.arange(start, start + batch_size))
        retried = rng.integers(bulk_log.filled_count, size=rng.binomial(batch_size, retry_fraction))
        uploads = concatenate_tables([new_uploads, bulk_log.create_uploads(retried)])
        start_time = time.process_time()
        verdicts, _ = classify_uploads(uploads, await index.find_matches(uploads, policy), policy)
        index.tail.add_segment(Segment(start, [batch_size], new_uploads))
        cpu_seconds += time.process_time() - start_time
        if verdicts.tolist() != [UploadStatus.ACCEPTED] * batch_size + [UploadStatus.DUPLICATE] * len(
            retried
        ):
            raise RuntimeError(f"wrong verdicts: {verdicts}")
    return round(1e6 * cpu_seconds / _BATCH_COUNT / batch_size, 1)


async def measure_indexes(directory: Path, upload_count: int) -> dict[str, Any]:
    async with open_harness(directory, shard_count=1) as harness:
        await (bulk_log := BulkLog(harness.stores, 0, upload_count)).fill_log(writes_files=True)
        head, record = await bulk_log.log.read_head(), await read_latest_record(harness.stores.control)
        policy = Policy(head, {1: record}, (Quota(head.sequence, 4), Quota(0, 4)), is_store_full=False)
        report: dict[str, Any] = {}
        for name in ("build", "load"):
            runs, start_time = ShardIndex(bulk_log.log, RunDirectory(directory)), time.process_time()
            await runs.update_runs(0, head.sequence)
            report[f"{name}_cpu_seconds"] = round(time.process_time() - start_time, 2)
        tables = ShardIndex(bulk_log.log, RunDirectory(directory))
        async for segment in bulk_log.log.read_segments(0, head.sequence):
            tables.tail.add_segment(segment)
        for batch_size, retry_fraction in ((120, 0), (450, 0), (450, 0.01)):
            figures = report[f"us_each_in_batches_of_{batch_size}_with_{retry_fraction:.0%}_retries"] = {}
            for name, index in [("runs", runs), ("tail", tables)] * 3:
                cpu_us = await measure_batches(bulk_log, index, policy, batch_size, retry_fraction)
                figures.setdefault(name, []).append(cpu_us)
        return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--uploads", type=int, default=40_000_000)
    with tempfile.TemporaryDirectory() as directory:
        report = uvloop.run(measure_indexes(Path(directory), parser.parse_args().uploads))
    print(json.dumps({"machine": describe_machine(), **report}))


if __name__ == "__main__":
    main()
