"""Verdicts, through the client, mutual TLS, the aggregator and the store."""

import asyncio
import contextlib
import os
import ssl

import numpy as np
import pytest
from msgspec.structs import replace

from fixtures.aggregation import DAY_SECONDS, create_table, create_upload
from fixtures.waiting import wait_until
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.transport import AppendReply, AppendRequest, read_message, write_message
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.privacy.randomizer import randomize_delta
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.receipts import LogPosition
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.versions.releases import roll_back


async def test_retries_get_the_original_receipt_across_versions_and_restarts(start_harness):
    harness = await start_harness()
    upload = create_upload()
    position, *concurrent_positions = await harness.submit_all([upload] * 3)
    assert concurrent_positions == [position] * 2
    await harness.publish()
    await harness.restart_aggregator()
    assert await harness.submit(upload) == position
    await harness.assert_counted_once([position])


@pytest.mark.parametrize(
    "change", [{"payload": b"\x00"}, {"base_version": 2}, {"kind": UploadKind.COMPARISON}], ids=str
)
async def test_other_content_under_one_identifier_is_a_conflict(start_harness, change):
    harness = await start_harness()
    await harness.publish()
    device_id, request = create_upload(payload=b"\x01")
    conflicting = (device_id, replace(request, **change))
    position, answer = await harness.submit_all([(device_id, request), conflicting])
    assert answer is RefusalCode.CONFLICT
    assert await harness.submit(conflicting) is RefusalCode.CONFLICT
    await harness.assert_counted_once([position])


async def test_devices_that_share_an_upload_id_are_each_counted(start_harness):
    harness = await start_harness(shard_count=1)
    _, request = create_upload()
    positions = [await harness.submit((index.to_bytes(16, "big"), request)) for index in range(5)]
    await harness.assert_counted_once(positions)


async def test_invalid_uploads_are_refused_without_affecting_their_batch(start_harness):
    harness = await start_harness(shard_count=1)
    cases = [
        (create_upload(payload=b""), RefusalCode.MALFORMED),
        (create_upload(payload=b"\x10"), RefusalCode.MALFORMED),
        (create_upload(payload=bytes(5000)), RefusalCode.MALFORMED),
        (create_upload(payload=b"\x02", kind=UploadKind.COMPARISON), RefusalCode.MALFORMED),
        (create_upload(payload=bytes(10_000)), RefusalCode.TOO_LARGE),
        (create_upload(0), RefusalCode.UNKNOWN_VERSION),
        (create_upload(2), RefusalCode.UNKNOWN_VERSION),
        (create_upload(2**32 - 1), RefusalCode.UNKNOWN_VERSION),
    ]
    *answers, position = await harness.submit_all([*(upload for upload, _ in cases), create_upload()])
    assert answers == [expected for _, expected in cases]
    await harness.assert_counted_once([position])


async def test_payloads_are_judged_by_the_mechanism_of_their_base_version(start_harness):
    harness = await start_harness(shard_count=1)
    harness.config = replace(
        harness.config, aggregation=replace(harness.config.aggregation, mechanism="gaussian")
    )
    privacy = (await harness.publish()).model.privacy
    dense_payload = randomize_delta(np.ones(WEIGHT_COUNT), privacy, bytes(16), 2)
    answers = await harness.submit_all(
        [
            create_upload(1),
            create_upload(2, payload=dense_payload),
            create_upload(1, payload=dense_payload),
            create_upload(2),
            create_upload(2, payload=b"\x7f" * WEIGHT_COUNT),
        ]
    )
    assert answers[2:] == [RefusalCode.MALFORMED] * 3
    await harness.assert_counted_once(answers[:2])


async def test_quota_bounds_a_device_in_each_version_and_day_and_is_released(start_harness):
    harness = await start_harness(max_pending_uploads_per_device=2, max_daily_uploads_per_device=5)
    device_id = os.urandom(16)
    queue = [create_upload(device_id=device_id) for _ in range(5)]
    for expected_count in (2, 2, 1):
        answers = await harness.submit_all(queue)
        queue = [upload for upload, answer in zip(queue, answers, strict=True) if answer == "rate_limited"]
        assert len(answers) - len(queue) == expected_count
        assert sum(tally.delta_count for tally in (await harness.publish()).tallies) == expected_count
        await harness.restart_aggregator()
    upload = create_upload(4, device_id=device_id)
    assert await harness.submit(upload) is RefusalCode.RATE_LIMITED
    await harness.advance_cluster_time(DAY_SECONDS)
    await harness.publish()
    await harness.restart_aggregator()
    assert isinstance(await harness.submit(upload), LogPosition)


async def test_replay_of_a_counted_upload_is_acknowledged_then_expired_and_never_stale(start_harness):
    harness = await start_harness()
    counted, unsent = create_upload(1), create_upload(1)
    position = await harness.submit(counted)
    await harness.publish()

    async def pass_time(seconds):
        await harness.advance_cluster_time(seconds)
        await harness.publish()
        await harness.restart_aggregator()

    await pass_time(DAY_SECONDS - 1)
    assert isinstance(await harness.submit(create_upload(1)), LogPosition)
    await pass_time(1)
    assert await harness.submit_all([counted, unsent]) == [position, RefusalCode.STALE]
    assert isinstance(await harness.submit(create_upload(2)), LogPosition)
    await pass_time(DAY_SECONDS)
    assert await harness.submit_all([counted, unsent]) == [RefusalCode.EXPIRED] * 2
    assert counted[1].upload_id not in await harness.read_logged_ids()
    assert (await harness.fetch_outcomes([position]))[0].version == 2


async def test_stale_refusal_is_given_only_after_its_floor_is_in_the_log(start_harness):
    harness = await start_harness(shard_count=1)
    await roll_back(harness.config, harness.stores, 1)
    await harness.restart_aggregator()
    assert await harness.submit(create_upload(1)) is RefusalCode.STALE
    assert (await ShardLog(harness.stores, 0).read_head()).staleness_floor == 2


async def test_full_store_refuses_new_uploads_but_answers_retries_and_publishes(start_harness):
    harness = await start_harness(quota_bytes=1 << 20)
    upload = create_upload()
    position = await harness.submit(upload)
    await harness.stores.control.commit(expected={}, puts={"filler": bytes(750 << 10)})
    await harness.restart_aggregator()
    assert await harness.submit(create_upload()) is RefusalCode.OVERLOADED
    assert await harness.submit(upload) == position
    await harness.assert_counted_once([position])
    await harness.stores.control.commit(expected={}, puts={}, deleted_ranges=[("filler", "fillers")])

    async def is_accepted():
        return isinstance(await harness.submit(create_upload()), LogPosition)

    await wait_until(is_accepted)


@pytest.mark.virtual_time
async def test_queue_is_bounded_and_every_upload_is_answered_without_an_aggregator(start_harness):
    harness = await start_harness(with_aggregator=False, shard_count=1)
    receipts = []
    with pytest.raises(RefusalError, match="queue is full"):
        for _ in range(10_000):
            receipts.append(harness.client.submit_upload(*create_upload()))
    errors = await asyncio.gather(*receipts, return_exceptions=True)
    assert {error.refusal.code for error in errors} == {RefusalCode.UNAVAILABLE, RefusalCode.OVERLOADED}


@pytest.mark.virtual_time
async def test_long_outage_refuses_at_once_with_a_longer_delay_until_a_probe_succeeds(start_harness):
    harness = await start_harness(with_aggregator=False, shard_count=1)
    receipts = []

    def find_immediate_refusal():
        try:
            receipts.append(harness.client.submit_upload(*create_upload()))
        except RefusalError as error:
            return error.refusal

    refusal = await wait_until(find_immediate_refusal)
    assert refusal.code is RefusalCode.UNAVAILABLE and refusal.retry_after_ms >= 2500
    await asyncio.gather(*receipts, return_exceptions=True)
    harness.start_aggregator()
    assert isinstance(await harness.submit(create_upload()), LogPosition)
    receipts = [harness.client.submit_upload(*create_upload()) for _ in range(3)]
    assert len(set(await asyncio.gather(*receipts))) == 3


async def test_cancelled_upload_does_not_disturb_its_batch(start_harness):
    harness = await start_harness(shard_count=1)
    harness.client.submit_upload(*create_upload()).cancel()
    assert isinstance(await harness.submit(create_upload()), LogPosition)


async def test_listener_requires_a_node_certificate_and_survives_bad_messages(start_harness):
    harness = await start_harness()
    position = await harness.submit(create_upload())
    secret_files, address = SecretFiles(harness.config.secrets_directory), harness.config.address
    node_context = create_mutual_tls_context(secret_files, is_server=False)

    async def exchange(context, message):
        reader, writer = await asyncio.open_connection(address.host, address.aggregator_port, ssl=context)
        try:
            writer.write(message) if isinstance(message, bytes) else write_message(writer, message)
            return await read_message(reader, AppendReply)
        finally:
            writer.transport.abort()

    request = AppendRequest(0, 4, create_table([create_upload()]))
    with pytest.raises((OSError, EOFError)):
        await exchange(ssl.create_default_context(cafile=secret_files.ca_certificate), request)
    for garbage in (b"\xff\xff\xff\x7f", b"\x03\x00\x00\x00abc"):
        with pytest.raises((OSError, EOFError)):
            await exchange(node_context, garbage)
    assert "shard_count is 4" in (await exchange(node_context, replace(request, shard_count=8))).error.message
    await harness.assert_counted_once([position, await harness.submit(create_upload())])


async def test_handshake_that_ends_after_the_aggregator_has_stopped_logs_no_traceback(start_harness, caplog):
    harness = await start_harness()
    await harness.submit(create_upload())
    address = harness.config.address
    reader, writer = await asyncio.open_connection(address.host, address.aggregator_port)
    await harness.submit(create_upload())  # Meanwhile the aggregator accepts the connection.
    await harness.stop_aggregator()
    await writer.start_tls(
        create_mutual_tls_context(SecretFiles(harness.config.secrets_directory), is_server=False),
        server_hostname=address.host,
    )
    with contextlib.suppress(ConnectionResetError):
        assert await reader.read() == b""
    writer.close()
    assert not [record for record in caplog.records if record.exc_info]
