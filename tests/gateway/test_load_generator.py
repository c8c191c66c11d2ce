"""The benchmarks' load generator against a real node. Each of its parameters must have an effect."""

import asyncio
import time
from collections import Counter
from random import Random

import pytest
import pytest_asyncio

from benchmarks.serving.history import CursorHistory, record_history
from benchmarks.serving.load import Fleet, LoadPlan
from fixtures.cluster import run_cluster
from splitrank.device.scheduler import Scheduler
from splitrank.protocol.messages import SyncRequest

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def run_plan(tmp_path_factory):
    settings = {"gateway": {"tls_enabled": True, "sync_interval_seconds": 1, "hedge_delay_ms": 2000}}
    async with run_cluster(tmp_path_factory.mktemp("cluster"), settings=settings) as (cluster, _):
        history = await record_history(cluster.config)

        async def run(**options):
            plan = LoadPlan(
                config=cluster.config,
                history=history,
                item_count=1,
                seed=1,
                start_time=time.time(),
                end=4,
                **options,
            )
            result = await Fleet(plan).run()
            assert not result.wrong_answers
            return sum((Counter({event: count}) for (event, _), count in result.counts.items()), Counter())

        yield run


async def test_reconnecting_devices_pay_a_handshake_for_each_sync(run_plan):
    kept, reconnecting = await asyncio.gather(
        *(run_plan(device_count=8, reconnect_fraction=each) for each in (0, 1))
    )
    assert kept["handshake"] < kept["slate"] and reconnecting["handshake"] >= reconnecting["slate"] > 8


async def test_surges_add_syncs_and_acknowledged_uploads(run_plan):
    counts = await run_plan(surge_rate=20, upload_surge_rate=20, surge_end=1)
    assert counts["slate"] > 5 and counts["upload"] > 5


async def test_scheduler_of_the_sdk_decides_when_a_device_sends(run_plan, monkeypatch):
    monkeypatch.setattr(Scheduler, "get_due_time", lambda _: 1000.0)
    assert (await run_plan(device_count=8))["slate"] == 16  # The two that the generator plans for a device.


async def test_one_session_in_a_hundred_starts_a_fill():
    cursors = [SyncRequest(token=b"", model_version=1, block_count=count) for count in range(1, 48)]
    history, rng = CursorHistory(cursors, list(range(100, 0, -1))), Random(0)
    drawn = [history.draw_cursor(rng, b"") for _ in range(20_000)]
    assert sum(each.block_count == 0 for each in drawn) == pytest.approx(200, rel=0.2)
    assert sum(each.block_count < 47 for each in drawn) == pytest.approx(
        2000, rel=0.1
    )  # Ten sessions a fill.
    assert len({each.catalog_revision for each in drawn}) > 90
