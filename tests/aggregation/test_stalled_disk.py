"""A shard whose first aggregator's reads hang, in real threads."""

import threading

import pytest

from fixtures.aggregation import create_upload, use_tiny_files
from fixtures.waiting import wait_until
from splitrank.aggregation.index import runs
from splitrank.aggregation.status import check_aggregators
from splitrank.errors import SplitRankError


async def test_retry_of_a_filed_upload_gets_its_receipt_from_the_standby(start_harness, monkeypatch):
    def read_range(path, offset, length):
        if path.is_relative_to(harness.config.data_directory):
            is_hanging.set()
            is_released.wait()
        return read_local_range(path, offset, length)

    async def is_retry_read_from_disk():
        await harness.submit_once(uploads[0])
        return is_hanging.is_set()

    async def is_retry_acknowledged():
        return await harness.submit_once(uploads[0]) == positions[0]

    is_hanging, is_released, read_local_range = threading.Event(), threading.Event(), runs.read_local_range
    harness = await start_harness(node_count=3, shard_count=1, **use_tiny_files(monkeypatch))
    harness.start_aggregator(1)
    positions = await harness.submit_all(uploads := [create_upload() for _ in range(8)])
    monkeypatch.setattr(runs, "read_local_range", read_range)
    try:
        await wait_until(is_retry_read_from_disk)
        await wait_until(is_retry_acknowledged)
        positions.append(await harness.submit(create_upload()))
        with pytest.raises(SplitRankError, match=r"on node-1 cannot append: a read .* has hung"):
            await check_aggregators(harness.config, harness.stores)
    finally:
        is_released.set()
    await harness.assert_counted_once(positions)
