"""Uploads from before a restore or a recovery leave the store without any new upload."""

import pytest

from fixtures.aggregation import DAY_SECONDS, create_device_id, create_upload
from fixtures.waiting import wait_until
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.version_records import LATEST_KEY
from splitrank.store.fencing import start_incarnation
from splitrank.store.interface import get_prefix_range
from splitrank.versions.lineage import read_parent
from splitrank.versions.releases import publish_restore


@pytest.mark.parametrize("group_count", [1, 2])
async def test_uploads_of_an_earlier_epoch_expire_on_an_idle_shard(start_harness, group_count):
    harness = await start_harness(shard_count=2, group_count=group_count)
    device_ids = [create_device_id(index % 2) for index in range(8)]
    await harness.submit_all([create_upload(device_id=each) for each in device_ids[:4]])
    await harness.publish()
    await harness.submit_all([create_upload(device_id=each) for each in device_ids[4:]])
    parent = await read_parent(harness.config.aggregation, harness.stores.control)
    stores = await start_incarnation(harness.stores, {}, None, LATEST_KEY)
    heads = [await ShardLog(stores, shard).start_epoch(100, parent.record) for shard in range(2)]
    await publish_restore(harness.config, stores, parent, heads)

    async def has_stored_count(expected_count):
        entries = await harness.stores.groups[-1].get_range(*get_prefix_range("shards/"), 1000)
        content = b"".join(value for _, value in entries)
        return sum(each in content for each in device_ids) == expected_count

    assert await has_stored_count(8)
    for _ in range(2):
        await harness.advance_cluster_time(DAY_SECONDS + 1)
        await harness.publish()
    await harness.restart_aggregator()
    await wait_until(lambda: has_stored_count(0))
