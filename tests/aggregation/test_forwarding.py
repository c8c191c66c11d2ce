"""A node's forwarder merges the batches of its workers."""

import asyncio

import pytest

from fixtures.aggregation import acknowledge_uploads, cancel_task, create_upload, start_scripted_aggregator
from fixtures.waiting import wait_until
from splitrank.aggregation import forwarding, routing
from splitrank.aggregation.forwarding import run_forwarder
from splitrank.protocol.refusals import RefusalCode


@pytest.fixture
def socket_path(tmp_path, monkeypatch):
    """A relative path, because a socket's path must be short."""
    monkeypatch.chdir(tmp_path)
    return (tmp_path / "uploads.sock").relative_to(tmp_path)


def start_forwarder(harness, socket_path):
    return harness.start_task(run_forwarder(harness.config, harness.membership, socket_path))


async def test_batches_of_all_workers_reach_the_aggregator_in_one_request(
    start_harness, socket_path, monkeypatch
):
    monkeypatch.setattr(forwarding, "_FORWARDER_TIMEOUT_SECONDS", 600)
    for name in ("_SILENCE_TIMEOUT_SECONDS", "MAX_LIVE_SILENCE_SECONDS"):
        monkeypatch.setattr(routing, name, 600)
    harness = await start_harness(with_aggregator=False, shard_count=1)
    submit_uploads, tables, upload_counts = forwarding._ShardForwarder.submit_uploads, [], []
    monkeypatch.setattr(
        forwarding._ShardForwarder,
        "submit_uploads",
        lambda forwarder, uploads: tables.append(uploads) or submit_uploads(forwarder, uploads),
    )

    async def reply_once_all_workers_have_sent(request):
        upload_counts.append(len(request.uploads))
        await wait_until(lambda: len(tables) >= 12)
        return acknowledge_uploads(request)

    await start_scripted_aggregator(harness, 0, reply_once_all_workers_have_sent)
    start_forwarder(harness, socket_path)
    await asyncio.gather(
        *(harness.submit(create_upload(), harness.create_client(socket_path)) for _ in range(12))
    )
    assert sum(upload_counts) == 12
    assert len(upload_counts) <= 2


@pytest.mark.slow
async def test_each_worker_gets_its_own_verdicts_across_a_forwarder_restart(start_harness, socket_path):
    harness = await start_harness(shard_count=1)
    clients, positions = [harness.create_client(socket_path) for _ in range(5)], []
    for _ in range(2):
        forwarder = start_forwarder(harness, socket_path)
        # Together, these exceed MAX_TABLE_BYTES. Base version 2 is unknown.
        batches = [[create_upload(1 + (row % period == 0)) for row in range(900)] for period in range(2, 7)]
        results = await asyncio.gather(*map(harness.submit_all, batches, clients))
        for batch, answers in zip(batches, results, strict=True):
            refused_flags = [answer is RefusalCode.UNKNOWN_VERSION for answer in answers]
            assert refused_flags == [request.base_version == 2 for _, request in batch]
            positions += [answer for answer in answers if answer is not RefusalCode.UNKNOWN_VERSION]
        await cancel_task(forwarder)
    await harness.assert_counted_once(positions)
