"""Several aggregators and publishers on one store, whose calls are delayed, lost or answered late."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from random import Random

import pytest
from msgspec.structs import replace

from fixtures.aggregation import (
    cancel_task,
    create_aggregator,
    create_table,
    create_upload,
    intercept_stores,
    is_writing,
    start_scripted_aggregator,
    use_tiny_files,
)
from fixtures.seeds import list_seeds
from fixtures.waiting import wait_until
from splitrank.aggregation import log as log_module
from splitrank.aggregation import shard as shard_module
from splitrank.aggregation.transport import AppendReply, create_failure_reply
from splitrank.aggregation.verdicts import UploadStatus
from splitrank.protocol.messages import OutcomeStatus, UploadKind, UploadRequest
from splitrank.protocol.receipts import LogPosition
from splitrank.protocol.refusals import RefusalCode
from splitrank.store.interface import StoreUnavailableError
from splitrank.versions.audit import audit_version
from splitrank.versions.follower import VersionFollower
from splitrank.versions.releases import publish_now, roll_back

pytestmark = pytest.mark.virtual_time


def create_unreliable_network(random, late_calls):
    async def call_later(call, delay):
        await asyncio.sleep(delay)
        return await call()

    async def intercept(name, keywords, call):
        delivery_outcome = random.choices(["delivered", "lost", "unanswered", "late"], [92, 2, 3, 3])[0]
        if delivery_outcome == "late" and name == "commit":
            late_calls.append(asyncio.create_task(call_later(call, random.uniform(0, 0.15))))
        elif delivery_outcome != "lost":
            result = await call_later(call, random.expovariate(1000))
            await asyncio.sleep(random.choices([0, 0.03], [95, 5])[0])
            if delivery_outcome != "unanswered":
                return result
        raise StoreUnavailableError("injected")

    return intercept


@pytest.mark.parametrize("has_files", [False, True])
@pytest.mark.parametrize("seed", list_seeds(12, regression_seeds=(236, 438, 489)))
async def test_every_acknowledged_upload_has_one_position_and_one_outcome(
    start_harness, monkeypatch, seed, has_files
):
    for module in (log_module, shard_module):  # Seals would otherwise take a thousand batches.
        monkeypatch.setattr(module, "MAX_SEGMENT_BATCH_COUNT", 5)
    harness = await start_harness(
        with_aggregator=False,
        shard_count=1,
        max_pending_uploads_per_device=2,
        **(use_tiny_files(monkeypatch) if has_files else {}),
    )
    random, late_calls = Random(seed), []
    stores = intercept_stores(harness.stores, create_unreliable_network(random, late_calls))
    followers = [VersionFollower(stores) for _ in range(3)]
    aggregators = [create_aggregator(harness.config, stores, versions=each) for each in followers]
    tasks = [harness.start_task(runner.run()) for runner in (*followers, *aggregators)]
    device_ids = [random.randbytes(16) for _ in range(40)]
    sent, answers = [], defaultdict(set)

    def choose_upload():
        if sent and random.random() < 0.5:
            device_id, request = random.choice(sent[-30:])
            return device_id, replace(request, payload=b"\x0f") if random.random() < 0.2 else request
        base_version = max(followers[0].latest_version - random.randrange(3), 1)
        request = UploadRequest(b"", random.randbytes(16), base_version, UploadKind.DELTA, b"\x01")
        sent.append((random.choice(device_ids), request))
        return sent[-1]

    def count_acknowledged_uploads():
        return sum(any(isinstance(answer, LogPosition) for answer in each) for each in answers.values())

    def needs_more_uploads():
        """Frequent rollbacks can make nearly all of the first uploads stale."""
        return count_acknowledged_uploads() <= 10 or (has_files and not harness.list_file_copies())

    async def run_gateway():
        answer_count = 0
        while answer_count < 20 or (answer_count < 200 and needs_more_uploads()):
            uploads = [choose_upload() for _ in range(random.randint(1, 6))]
            reply = await random.choice(aggregators).submit_uploads(create_table(uploads))
            answer_count += not reply.error
            await asyncio.sleep(0.01 * bool(reply.error))
            for index, upload in enumerate(uploads):
                verdict = None if reply.error else UploadStatus(reply.verdicts[index])
                if verdict in (UploadStatus.ACCEPTED, UploadStatus.DUPLICATE):
                    answers[upload].add(LogPosition(0, 0, reply.sequences[index], upload[1].base_version))
                else:
                    answers[upload].add(verdict)

    async def run_operator():
        while True:
            await asyncio.sleep(random.uniform(0, 0.1))
            with contextlib.suppress(StoreUnavailableError):
                is_rollback = random.random() < 0.1
                await (
                    roll_back(harness.config, stores, 1)
                    if is_rollback
                    else publish_now(harness.config, stores)
                )

    tasks += [harness.start_task(run_operator()) for _ in range(2)]
    await asyncio.gather(*(run_gateway() for _ in range(4)))
    for task in tasks:
        await cancel_task(task)
    await asyncio.gather(*late_calls)
    await harness.stores.control.commit(expected={}, puts={"barrier": b""})  # Follows any cancelled commit.
    latest_version = (await harness.publish()).model.version

    logged_ids = await harness.read_logged_ids()
    assert len(set(logged_ids)) == len(logged_ids)
    positions, indeterminate_ids = {}, set()
    for (_, request), upload_answers in answers.items():
        if None in upload_answers:
            indeterminate_ids.add(request.upload_id)
        for position in (answer for answer in upload_answers if isinstance(answer, LogPosition)):
            assert request.upload_id not in positions, "two positions or two payloads under one identifier"
            assert upload_answers.isdisjoint({UploadStatus.STALE, UploadStatus.CONFLICT})
            positions[request.upload_id] = position
    assert len(positions) > 10
    assert bool(harness.list_file_copies()) == has_files
    assert set(positions) <= set(logged_ids) <= set(positions) | indeterminate_ids
    outcomes = await harness.fetch_outcomes(positions.values())
    assert {outcome.status for outcome in outcomes} <= {OutcomeStatus.COUNTED, OutcomeStatus.STALE}
    outcome_counts = Counter((outcome.status, outcome.version) for outcome in outcomes)
    reports = [await audit_version(harness.stores, version) for version in range(1, latest_version + 1)]
    for report in reports:
        assert report.is_match
        assert report.max_uploads_per_device <= 2
        assert report.counted_upload_count >= outcome_counts[OutcomeStatus.COUNTED, report.version]
        assert report.stale_upload_count >= outcome_counts[OutcomeStatus.STALE, report.version]
    assert sum(report.counted_upload_count + report.stale_upload_count for report in reports) == len(
        logged_ids
    )


async def test_gateway_uses_a_cold_node_and_returns_to_the_preferred_one(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=3, shard_count=1)
    appending_nodes = []

    def start_recording_aggregator(index):
        async def record_append(name, keywords, call):
            if is_writing(keywords, "/segments/"):
                appending_nodes.append(index)
            return await call()

        harness.start_aggregator(index, intercept_stores(harness.stores, record_append))

    start_recording_aggregator(2)
    positions = await harness.submit_all([create_upload()])
    assert appending_nodes == [2]
    start_recording_aggregator(0)

    async def is_served_by_first_node():
        positions.append(await harness.submit(create_upload()))
        return appending_nodes[-1] == 0

    await wait_until(is_served_by_first_node)
    await harness.assert_counted_once(positions)


async def test_append_that_finishes_late_is_reported_as_indeterminate(start_harness):
    harness = await start_harness(with_aggregator=False, node_count=3, shard_count=1)
    may_append = asyncio.Event()
    may_append.set()

    async def hold_append(name, keywords, call):
        if is_writing(keywords, "/segments/"):
            await may_append.wait()
        return await call()

    async def report_full_store(name, keywords, call):
        return 1.0 if name == "get_usage_fraction" else await call()

    async def is_acknowledged(upload):
        return isinstance(await harness.submit_once(upload, harness.create_client()), LogPosition)

    harness.start_aggregator(0, intercept_stores(harness.stores, hold_append))
    harness.start_aggregator(1, intercept_stores(harness.stores, report_full_store))
    first_upload, upload = create_upload(), create_upload()
    await wait_until(lambda: is_acknowledged(first_upload))
    may_append.clear()
    assert await harness.submit_once(upload, harness.create_client()) is RefusalCode.UNAVAILABLE
    may_append.set()
    await asyncio.sleep(1)
    assert await harness.read_logged_ids() == [first_upload[1].upload_id, upload[1].upload_id]


async def test_temporary_refusal_after_an_unanswered_attempt_is_reported_as_indeterminate(start_harness):
    harness = await start_harness(with_aggregator=False, shard_count=1)
    replies = iter([create_failure_reply("no verdict")])

    async def refuse_upload(request):
        return next(replies, AppendReply(verdicts=bytes([UploadStatus.STORE_FULL]), sequences=[0]))

    await start_scripted_aggregator(harness, 0, refuse_upload)
    assert await harness.submit_once(create_upload()) is RefusalCode.UNAVAILABLE
    assert await harness.submit_once(create_upload()) is RefusalCode.OVERLOADED
