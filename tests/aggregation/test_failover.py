"""A gateway's choice of aggregator, and its batching, when a node falls silent."""

import asyncio

import pytest

from fixtures.aggregation import (
    acknowledge_uploads,
    create_device_id,
    create_upload,
    intercept_stores,
    is_writing,
    start_scripted_aggregator,
)
from fixtures.waiting import wait_until
from splitrank.aggregation.transport import REPLY_DEADLINE_SECONDS
from splitrank.membership.heartbeats import MAX_MISSED_HEARTBEATS, send_heartbeat
from splitrank.protocol.refusals import RefusalError
from splitrank.store.fencing import INCARNATION_KEY
from splitrank.store.interface import StoreUnavailableError, get_prefix_range

pytestmark = pytest.mark.virtual_time


async def start_silent_aggregator(harness, index):
    """Return a list that receives the upload count of each request. No request is answered."""
    upload_counts = []

    async def record_request(request):
        upload_counts.append(len(request.uploads))
        await asyncio.Future()

    await start_scripted_aggregator(harness, index, record_request)
    return upload_counts


async def stop_heartbeats(harness, index):
    await send_heartbeat(harness.stores.control, harness.configs[index].name, is_ready=True)
    for _ in range(MAX_MISSED_HEARTBEATS):
        await harness.membership.poll_store()


async def test_store_error_sends_no_upload_to_a_silent_standby(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=3, shard_count=1)
    upload_counts = await start_silent_aggregator(harness, 1)

    async def fail_until_standby_is_asked(name, keywords, call):
        if is_writing(keywords, "/segments/") and not upload_counts:
            raise StoreUnavailableError("the leader changed")
        return await call()

    harness.start_aggregator(0, intercept_stores(harness.stores, fail_until_standby_is_asked))
    await asyncio.sleep(1)
    position = await harness.submit(create_upload())
    assert set(upload_counts) == {0}
    await harness.assert_counted_once([position])


async def test_lasting_store_error_moves_uploads_to_a_ready_standby(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=3, shard_count=1)

    async def fail_append(name, keywords, call):
        if is_writing(keywords, "/segments/"):
            raise StoreUnavailableError("no etcd member answered")
        return await call()

    harness.start_aggregator(0, intercept_stores(harness.stores, fail_append))
    harness.start_aggregator(1)
    await asyncio.sleep(1)
    await harness.assert_counted_once([await harness.submit(create_upload())])


async def start_heartbeats(harness):
    async def repeat_heartbeats():
        while True:
            for config in harness.configs:
                await send_heartbeat(harness.stores.control, config.name, is_ready=True)
            await harness.membership.poll_store()
            await asyncio.sleep(0.05)

    harness.start_task(repeat_heartbeats())
    await wait_until(lambda: harness.membership.has_polled)


async def test_busy_aggregator_sheds_uploads_and_its_standby_is_not_asked(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=3, shard_count=1)
    store_is_fast = asyncio.Event()

    async def delay_append(name, keywords, call):
        if is_writing(keywords, "/segments/"):
            await store_is_fast.wait()
        return await call()

    harness.start_aggregator(0, intercept_stores(harness.stores, delay_append))
    await start_heartbeats(harness)
    await asyncio.sleep(1)
    store_is_fast.set()
    position = await harness.submit(create_upload(), first_client := harness.create_client())
    await first_client.close()
    store_is_fast.clear()
    standby_upload_counts = await start_silent_aggregator(harness, 1)
    with pytest.raises(RefusalError) as raised:
        await harness.client.submit_upload(*(upload := create_upload()))
    assert standby_upload_counts == []
    assert raised.value.refusal.retry_after_ms > 1000
    store_is_fast.set()
    await harness.assert_counted_once([position, await harness.submit(upload)])


async def test_late_aggregator_of_a_live_node_is_waited_for(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=3, shard_count=1)

    async def reply_late(request):
        await asyncio.sleep(REPLY_DEADLINE_SECONDS + 1)
        return acknowledge_uploads(request)

    await start_scripted_aggregator(harness, 0, reply_late)
    standby_upload_counts = await start_silent_aggregator(harness, 1)
    await start_heartbeats(harness)
    assert await harness.client.submit_upload(*create_upload())
    assert standby_upload_counts == []


async def test_node_whose_heartbeats_stopped_gets_no_upload(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=3, shard_count=1)
    upload_counts = await start_silent_aggregator(harness, 0)
    harness.start_aggregator(1)
    await asyncio.sleep(1)
    await stop_heartbeats(harness, 0)
    await harness.assert_counted_once([await harness.submit(create_upload())])
    assert not any(upload_counts)


async def test_loss_is_recent_for_a_limited_time(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=3, time_scale=20)
    assert not harness.membership.has_recent_loss()
    await stop_heartbeats(harness, 2)
    assert harness.membership.has_recent_loss()
    await wait_until(lambda: not harness.membership.has_recent_loss())


async def test_no_node_is_suspected_while_most_heartbeats_are_late(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=3)
    names = [config.name for config in harness.configs]
    for sending_names, expected_names in ((names, None), (names[1:], names[:1]), (names[2:], [])):
        for name in sending_names:
            await send_heartbeat(harness.stores.control, name, is_ready=True)
        await harness.membership.poll_store()
        assert expected_names in (None, list(filter(harness.membership.is_suspected, names)))


async def test_loss_of_few_nodes_of_many_does_not_change_batching(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=11)
    await stop_heartbeats(harness, 0)
    assert not harness.membership.has_recent_loss()
    await stop_heartbeats(harness, 1)
    assert harness.membership.has_recent_loss()


async def test_timeouts_on_live_nodes_load_the_shard_on_no_other_node(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=3, shard_count=1)
    upload_counts = [await start_silent_aggregator(harness, index) for index in range(3)]
    for config in harness.configs:
        await send_heartbeat(harness.stores.control, config.name, is_ready=True)
    await harness.membership.poll_store()
    harness.start_task(harness.submit(create_upload()))
    await wait_until(lambda: sum(map(sum, upload_counts)) >= 3)
    assert [sum(counts) for counts in upload_counts] == [2, 1, 0]


async def test_aggregator_forgets_the_batches_that_a_recovery_lost(start_harness):
    harness = await start_harness()
    store, (kept, lost) = harness.stores.control, (create_upload(device_id=create_device_id(0)) for _ in "ab")
    position = await harness.submit(kept)
    surviving_records = dict(await store.get_range(*get_prefix_range("shards/"), 100))
    await harness.submit(lost)
    later_records = dict(await store.get_range(*get_prefix_range("shards/"), 100))
    deleted_keys = {INCARNATION_KEY, *later_records} - surviving_records.keys()
    await store.commit(
        expected={}, puts=surviving_records, deleted_ranges=[*map(get_prefix_range, deleted_keys)]
    )
    await harness.assert_counted_once([position, await asyncio.wait_for(harness.submit(lost), 30)])
