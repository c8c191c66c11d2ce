import asyncio

import pytest

from fixtures.aggregation import InterceptedStore
from splitrank.versions.clock import CLOCK_KEY
from splitrank.versions.precedence import RELEASE_LEASE_KEY
from splitrank.versions.publisher import run_publisher
from splitrank.versions.releases import publish_now, roll_back

pytestmark = pytest.mark.slow


async def test_command_that_is_slower_than_the_clock_still_publishes(start_harness):
    async def delay_commit(name, keywords, call):
        await asyncio.sleep(0.4 * (name == "commit"))
        return await call()

    harness = await start_harness(min_publish_interval_seconds=0.5)
    harness.start_task(run_publisher(harness.config, harness.stores))
    slow_stores = harness.stores.replace_control(InterceptedStore(harness.stores.control, delay_commit))
    async with asyncio.timeout(60):
        assert (await publish_now(harness.config, slow_stores)).model.version == 2
        assert (await roll_back(harness.config, slow_stores, 1)).model.version == 3


async def test_clock_resumes_after_the_lease_of_a_killed_command(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.store.leases.LEASE_TIMEOUT_SECONDS", 0.2)
    harness = await start_harness(min_publish_interval_seconds=0.5)
    store = harness.stores.control
    await store.commit(expected={}, puts={RELEASE_LEASE_KEY: bytes(8)})
    clock_value = await store.get_value(CLOCK_KEY)
    harness.start_task(run_publisher(harness.config, harness.stores))
    assert await store.wait_for_change(CLOCK_KEY, clock_value, 60) != clock_value
    assert not await store.get_value(RELEASE_LEASE_KEY)
