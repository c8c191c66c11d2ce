"""Segment files: their content, and filing against erasure, retention, readers and the cut of an epoch."""

import asyncio
import itertools
import shutil

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fixtures.aggregation import (
    Suspension,
    create_aggregator,
    create_cohort_ids,
    create_comparison,
    create_table,
    create_upload,
    erase_stores,
    intercept_stores,
)
from fixtures.cluster import create_items
from fixtures.filed_logs import LogWriter
from fixtures.waiting import wait_until
from splitrank.access.revocations import record_erasures
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import Operator
from splitrank.aggregation.encoding import decode_versioned
from splitrank.aggregation.segment_files import SegmentFileReader, encode_segment_file
from splitrank.aggregation.segments import MissingBatchError, Segment
from splitrank.aggregation.uploads import concatenate_tables
from splitrank.aggregation.verdicts import UploadStatus
from splitrank.aggregation.version_records import read_latest_record
from splitrank.files.client import FileStore
from splitrank.files.holders import SpacePriority
from splitrank.files.keeper import CopyKeeper
from splitrank.protocol.framing import Message, ProtocolError
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.store.quota import StoreFullError
from splitrank.versions.audit import audit_version

pytestmark = pytest.mark.virtual_time

TWO_BATCH_BYTES = 2 * 2 * 41


@given(
    st.lists(
        st.lists(st.lists(st.binary(max_size=300), min_size=1, max_size=70), min_size=1, max_size=3),
        min_size=1,
        max_size=3,
    )
)
@pytest.mark.slow
def test_file_returns_its_segments_rows_and_payloads(segment_payloads):
    segments, sequence = [], 7
    for batches in segment_payloads:
        table = create_table([create_upload(payload=payload) for batch in batches for payload in batch])
        segments.append(Segment(sequence, list(map(len, batches)), table))
        sequence += len(batches)
    layout, content = encode_segment_file(segments)
    table = concatenate_tables([segment.uploads for segment in segments])

    async def read_range(offset, length):
        return content[offset : offset + length]

    async def check_reads(reader):
        assert await reader.read_segments() == segments
        assert await reader.read_batch_sizes() == [size for each in segments for size in each.batch_sizes]
        assert (
            concatenate_tables([await reader.read_upload(index, True) for index in range(len(table))])
            == table
        )
        assert (await reader.read_rows()).tobytes() == table.packed_rows

    asyncio.run(check_reads(SegmentFileReader(layout, read_range)))


@pytest.fixture
def start_log(start_harness):
    """Return a function that opens a log of six batches, each with one upload of `erased_id`."""
    numbers = itertools.count()

    async def start(base_versions=(1,) * 6):
        harness = await start_harness(f"log-{next(numbers)}", shard_count=1, with_aggregator=False)
        writer = LogWriter(harness.stores)
        writer.harness, writer.erased_id = harness, b"an erased device"
        writer.batches = await writer.append_batches(
            [create_upload(each, device_id=writer.erased_id), create_upload()] for each in base_versions
        )
        return writer

    return start


async def assert_erased(writer):
    records = await writer.log.store.get_range(*get_prefix_range("shards/"), 100)
    contents = [value for _, value in records] + [
        path.read_bytes() for path in writer.harness.list_file_copies()
    ]
    assert not any(writer.erased_id in content for content in contents)


async def erase_device(writer, erased_id):
    await writer.erase_devices([erased_id])


async def file_all(writer, _):
    await writer.file_all_segments(TWO_BATCH_BYTES)


async def file_and_erase(writer, erased_id):
    await file_all(writer, erased_id)
    await erase_device(writer, erased_id)


async def expire_and_erase(writer, erased_id):
    await writer.expire_batches(6)
    await erase_device(writer, erased_id)


async def erase_another_device(writer, _):
    (batch,) = await writer.read_batches(0, 1)
    await erase_device(writer, batch.uploads.packed_rows[37:53])


async def read_log(writer, _):
    assert [batch.first_sequence for batch in await writer.read_batches()] == [1, 2, 3, 4, 5, 6]


@pytest.mark.parametrize(
    ("operation", "interruption"),
    [
        (file_all, erase_device),
        (file_all, file_and_erase),
        (file_all, expire_and_erase),
        (file_all, file_all),
        (erase_device, file_all),
        (erase_device, erase_another_device),
        (erase_another_device, file_and_erase),
        (read_log, file_and_erase),
    ],
)
async def test_operation_suspended_at_each_store_call_leaves_each_batch_once(
    start_log, operation, interruption
):
    has_erasure = not {operation, interruption}.isdisjoint([erase_device, file_and_erase, expire_and_erase])
    for call_index in itertools.count():
        writer = await start_log()
        if interruption is not expire_and_erase:
            assert await writer.file_segments(TWO_BATCH_BYTES)
        suspension = Suspension(call_index, lambda: interruption(writer, writer.erased_id))  # noqa: B023
        await operation(LogWriter(intercept_stores(writer.harness.stores, suspension)), writer.erased_id)
        if suspension.call_count <= call_index:
            break
        if has_erasure:
            await assert_erased(writer)
        ranges = await writer.list_stored_ranges()
        sequences = [sequence for first, last in ranges for sequence in range(first, last + 1)]
        assert sequences == ([] if interruption is expire_and_erase else [1, 2, 3, 4, 5, 6])
        batches = await writer.read_batches()
        assert [batch.uploads.slice_rows(1, 2) for batch in batches[1:]] == [
            batch.uploads.slice_rows(1, 2) for batch in writer.batches[1 : len(batches)]
        ]
        await writer.harness.exit_stack.aclose()
    assert call_index > 3


@pytest.mark.parametrize("kept_count", [0, 1, 2, 3, 4, 5])
async def test_epoch_cuts_the_log_inside_its_files_although_it_is_interrupted(start_log, kept_count):
    async def raise_error():
        raise StoreUnavailableError("injected")

    writer = await start_log([1] * kept_count + [2] + [1] * (5 - kept_count))  # Version 2 was lost.
    await writer.file_all_segments(TWO_BATCH_BYTES)
    parent = await read_latest_record(writer.log.store)
    for call_index in itertools.count():
        stores = intercept_stores(writer.harness.stores, Suspension(call_index, raise_error))
        try:
            head = await LogWriter(stores).log.start_epoch(100, parent)
            break
        except StoreUnavailableError:
            pass
    assert (head.sequence, head.upload_count) == (kept_count, 2 * kept_count)
    new_batches = await writer.append_batches([create_upload(100), create_upload(100)] for _ in range(7))
    for _ in range(2):
        assert await writer.read_batches(0) == writer.batches[:kept_count] + new_batches
        await writer.file_all_segments(TWO_BATCH_BYTES)
    assert len(await writer.log.files.list_files(0)) == (kept_count + 7) // 2


async def test_unreachable_file_stops_an_epoch_and_a_lost_one_ends_the_log(start_log, monkeypatch):
    writer = await start_log()
    await writer.file_all_segments(TWO_BATCH_BYTES)
    parent = replace(await read_latest_record(writer.log.store), log_ends=(2,), upload_counts=(4,))
    with monkeypatch.context() as patch:
        patch.setattr(writer.log.store, "file_holders", None)
        with pytest.raises(StoreUnavailableError):
            await writer.log.start_epoch(100, parent)
    for path in writer.harness.list_file_copies()[::2]:
        path.unlink()
    with pytest.raises(StoreUnavailableError):
        await writer.read_batches()
    assert (await writer.log.start_epoch(100, parent)).sequence == 4
    assert await writer.list_stored_ranges() == [(3, 4)]
    with pytest.raises(MissingBatchError):
        await writer.read_batches(0)


@pytest.mark.parametrize("lost_index", [None, 0, 1, 2])
async def test_resume_keeps_the_uploads_only_if_no_file_is_lost(start_log, lost_index):
    writer = await start_log()
    await writer.file_all_segments(TWO_BATCH_BYTES)
    parent = replace(await read_latest_record(writer.log.store), log_ends=(6,), upload_counts=(12,))
    if lost_index is not None:
        writer.harness.list_file_copies()[lost_index].unlink()
        await writer.log.delete_lost_files()  # As by an attempt that was then interrupted.
    for epoch in (100, 101):
        head = await writer.log.start_epoch(epoch, parent, keeps_uploads=True)
        is_kept = lost_index is None
        assert (head.sequence, head.deleted_sequence, head.expiry_floor < 100) == (
            6,
            0 if is_kept else 6,
            is_kept,
        )


async def test_erasure_fails_on_a_lost_file_until_its_uploads_have_expired(start_log):
    writer = await start_log()
    await writer.file_all_segments(TWO_BATCH_BYTES)
    path = writer.harness.list_file_copies()[0]
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(StoreUnavailableError, match="valid copy"):
        await writer.erase_devices([writer.erased_id])
    await writer.log.start_epoch(100, replace(await read_latest_record(writer.log.store), log_ends=(6,)))
    assert await writer.erase_devices([writer.erased_id]) == 4
    await assert_erased(writer)


async def test_release_without_files_fails_on_a_log_with_files(start_log):
    class ReleasedErasures(Message, frozen=True):
        count: int = 0
        latest_ranges: tuple[tuple[int, int], ...] = ()

    writer = await start_log()
    store = writer.log.store
    await writer.erase_devices([writer.erased_id])
    assert decode_versioned(await store.get_value("shards/0000/erasures"), ReleasedErasures).count == 6
    await writer.file_segments(TWO_BATCH_BYTES)
    ((_, first_value),) = await store.get_range(*get_prefix_range("shards/0000/segments/"), 1)
    for value, record_type in (
        (first_value, Segment),
        (await store.get_value("shards/0000/erasures"), ReleasedErasures),
    ):
        with pytest.raises(ProtocolError):
            decode_versioned(value, record_type)


@pytest.mark.parametrize(
    ("has_files", "refused_sequences", "file_count"),
    [(True, (), 3), (False, (), 0), (True, (2, 4, 6), 0), (True, (4,), 1), (True, (6,), 2), (True, (2,), 0)],
)
async def test_backup_with_files_is_restored_and_erased_again(
    start_harness, tmp_path, monkeypatch, has_files, refused_sequences, file_count
):
    async def store_copy(keeper, entry, content, priority):
        if priority is SpacePriority.LOW and int(entry.key.rpartition("/")[2]) in refused_sequences:
            raise StoreFullError("the disk has too few free bytes")
        await store_any_copy(keeper, entry, content, priority)

    source, target = [await start_harness(name, shard_count=1, with_aggregator=False) for name in "ab"]
    for harness in (source, target):
        await erase_stores(harness.stores)
    await (operator := Operator(source.config, source.stores)).import_catalog(create_items(20))
    writer, device_id = LogWriter(source.stores), b"an erased device"
    batches = await writer.append_batches(
        [create_upload(device_id=device_id), create_upload()] for _ in range(7)
    )
    await writer.log.store.commit(
        expected={}, puts={}, deleted_ranges=[get_prefix_range("shards/0000/seals/")]
    )
    await writer.file_all_segments(TWO_BATCH_BYTES)
    await record_erasures(operator.get_access_records(source.stores), [device_id], 30)
    await create_backup(operator, path := tmp_path / "backup", lambda *_: None)
    store_any_copy = CopyKeeper.store_copy
    monkeypatch.setattr(CopyKeeper, "store_copy", store_copy)
    if not has_files:
        target.stores.control.file_holders = None
    manifest = await restore_backup(Operator(target.config, target.stores), path, lambda *_: None)
    report = await audit_version(target.stores, manifest.model.version)
    assert report.is_match and report.counted_upload_count == 14
    restored = await LogWriter(target.stores).read_batches(0)
    assert [each.uploads.slice_rows(1, 2) for each in restored] == [
        each.uploads.slice_rows(1, 2) for each in batches
    ]
    assert not any(device_id in each.uploads.packed_rows for each in restored)
    assert len(await (log := LogWriter(target.stores).log).files.list_files(0)) == file_count
    assert (await log.read_rewrites()).filed_sequence == 2 * file_count


async def test_lost_file_with_a_comparison_delays_only_its_shard(start_harness):
    harness = await start_harness(shard_count=2, segment_file_bytes=1)
    model = await harness.publish_override()
    device_ids = {each[0] % 2: each for each in create_cohort_ids(model, 64)}
    uploads = [create_comparison(model.version, device_ids[shard], True) for shard in range(2)]
    positions = await harness.submit_all(uploads)
    await wait_until(lambda: len(harness.list_file_copies()) == 2)
    await asyncio.sleep(1)
    content = (path := harness.list_file_copies()[0]).read_bytes()
    path.unlink()
    assert (await harness.publish()).log_ends == (0, 1)
    path.write_bytes(content)
    await harness.assert_counted_once(positions)


async def test_small_quota_is_filed_before_it_refuses_uploads(start_harness):
    harness = await start_harness(shard_count=1, quota_bytes=4 << 20)
    for _ in range(12):
        batch = create_table([create_upload() for _ in range(4000)])
        await LogWriter(harness.stores).append_table(batch)
    await wait_until(harness.list_file_copies, 60)


async def test_only_a_file_with_unfolded_uploads_needs_every_holder(start_log, monkeypatch):
    writer, requirements, put_file = await start_log(), [], FileStore.put_file

    def record_requirement(*arguments, **keywords):
        requirements.append(keywords["requires_all_holders"])
        return put_file(*arguments, **keywords)

    monkeypatch.setattr(FileStore, "put_file", record_requirement)
    while await writer.file_segments(TWO_BATCH_BYTES, folded_sequence=3):
        pass
    assert requirements == [False, True, True]
    assert [seal.last_sequence async for seal in writer.log.read_seals(0, 6)] == [4, 5, 6]


async def test_idle_aggregator_files_a_backlog_and_restarts_from_its_runs(start_harness):
    harness = await start_harness(shard_count=1, with_aggregator=False, segment_file_bytes=TWO_BATCH_BYTES)
    writer, uploads = LogWriter(harness.stores), [create_upload() for _ in range(42)]
    await writer.append_batches(uploads[start : start + 2] for start in range(0, 42, 2))
    head = await writer.log.read_head()
    await writer.log.append_batch(head, replace(head, deleted_sequence=10), create_table([]))
    for is_index_lost in (False, False, True):
        if is_index_lost:
            shutil.rmtree(harness.config.data_directory / "index")
        task = harness.start_task((aggregator := create_aggregator(harness.config, harness.stores)).run())
        await asyncio.sleep(40)
        assert len(await writer.log.files.list_files(0)) == 10
        assert aggregator._index.covered_sequence == 20
        reply = await aggregator.submit_uploads(create_table(uploads[20:]))
        assert set(reply.verdicts) == {UploadStatus.DUPLICATE}
        assert reply.sequences == [index // 2 + 1 for index in range(20, 42)]
        task.cancel()


async def test_standby_that_is_far_behind_indexes_filed_uploads_in_runs(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.aggregation.shard._MAX_LAG_UPLOAD_COUNT", 10)
    harness = await start_harness(shard_count=1, with_aggregator=False)
    writer, uploads, is_connected = (
        LogWriter(harness.stores),
        [create_upload() for _ in range(21)],
        asyncio.Event(),
    )

    async def wait_for_connection(name, keywords, call):
        await is_connected.wait()
        return await call()

    aggregator = create_aggregator(harness.config, intercept_stores(harness.stores, wait_for_connection))
    harness.start_task(aggregator.run())
    is_connected.set()
    await wait_until(lambda: aggregator.is_loaded)
    is_connected.clear()
    await writer.append_batches([upload] for upload in uploads)
    await writer.file_all_segments(TWO_BATCH_BYTES)
    is_connected.set()
    await wait_until(lambda: aggregator.is_loaded and aggregator.indexed_sequence == 21)
    assert len(aggregator._index.tail) == 1
    assert (await aggregator.submit_uploads(create_table(uploads))).sequences == list(range(1, 22))
