"""Runs and the tail against a model that rereads the whole log for each upload."""

import asyncio
import shutil
from collections import Counter
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fixtures.aggregation import create_table, create_upload
from fixtures.filed_logs import LogWriter
from fixtures.seeds import list_seeds
from splitrank.aggregation import segment_files
from splitrank.aggregation.index import fingerprints, planning, reading, tail
from splitrank.aggregation.index.runs import RunDirectory
from splitrank.aggregation.index.shard_index import ShardIndex
from splitrank.aggregation.log_files import SegmentFile
from splitrank.aggregation.segment_files import FileLayout, SegmentFileReader
from splitrank.aggregation.uploads import ROW_DTYPE, UploadTable
from splitrank.aggregation.verdicts import Policy, Quota, UploadStatus, classify_uploads
from splitrank.environment.disk import Disk
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.messages import UploadKind, UploadRequest
from splitrank.store.interface import StoreUnavailableError

pytestmark = pytest.mark.virtual_time

QUOTAS = (Quota(0, 4),)
RECORD = SimpleNamespace(
    privacy=DEFAULT_PRIVACY,
    weight_count=10,
    cohort_seed=b"seed",
    cohort_fraction=1,
    round_version=1,
    has_gate=True,
)


def classify_by_model(upload, entries, policy):
    """`entries` has a sequence, an upload and whether it is erased. An accepted upload is added."""
    head, (device_id, request) = policy.head, upload
    own_entries = [each for each in entries if each[1][0] == device_id and each[0] > head.deleted_sequence]
    for sequence, (_, logged), _ in own_entries:
        if logged.upload_id == request.upload_id:
            return (UploadStatus.DUPLICATE, sequence) if logged == request else (UploadStatus.CONFLICT, None)
    counted = [(sequence, logged.kind) for sequence, (_, logged), is_erased in own_entries if not is_erased]
    if any(sum(sequence > after for sequence, _ in counted) >= limit for after, limit in policy.quotas):
        return UploadStatus.RATE_LIMITED, None
    if request.kind == UploadKind.COMPARISON and any(kind == request.kind for _, kind in counted):
        return UploadStatus.RATE_LIMITED, None
    entries.append((head.sequence + 1, upload, False))
    return UploadStatus.ACCEPTED, head.sequence + 1


class IndexedLog(LogWriter):
    def __init__(self, harness):
        super().__init__(harness.stores)
        self.data_directory = harness.config.data_directory
        self.index = None

    def list_runs(self):
        return sorted(self.data_directory.glob("index/0/*"))

    async def update_runs(self):
        head = await self.log.read_head()
        await self.index.update_runs(head.deleted_sequence, head.sequence)
        return head

    async def load_index(self):
        self.index = ShardIndex(self.log, RunDirectory(self.data_directory))
        head = await self.log.read_head()
        await self.index.extend_runs(head.deleted_sequence, head.sequence)
        async for segment in self.log.read_segments(self.index.covered_sequence, head.sequence):
            self.index.tail.add_segment(segment)

    async def classify_table(self, table, quotas=QUOTAS):
        policy = Policy(await self.log.read_head(), {1: RECORD}, quotas, is_store_full=False)
        return classify_uploads(table, await self.index.find_matches(table, policy), policy)


@pytest.fixture
async def indexed_log(start_harness):
    return IndexedLog(await start_harness(shard_count=1, with_aggregator=False))


def damage_run(rng, path, earlier_contents):
    content = bytearray(path.read_bytes())
    match rng.randrange(4):
        case 0:
            content[rng.randrange(len(content))] ^= 1 << rng.randrange(8)
        case 1:
            del content[rng.randrange(len(content)) :]
        case 2:
            content = rng.choice(earlier_contents)
        case _:
            return path.unlink()
    return path.write_bytes(content) if content else path.unlink()


@pytest.mark.parametrize("seed", list_seeds(12, regression_seeds=(162,)))
async def test_verdicts_equal_those_of_the_model(indexed_log, monkeypatch, seed):
    rng, log = Random(seed), indexed_log
    monkeypatch.setattr(fingerprints, "FINGERPRINT_MASK", rng.choice([0, 0x1002, 0x700E, 0xFFFFFF]))
    monkeypatch.setattr(planning, "_MIN_RUN_COUNT", rng.choice([1, 3, 12]))
    monkeypatch.setattr(tail, "_MIN_CAPACITY", 8)
    # A mask of 0 makes every row a candidate. All reads must finish, so only damage excuses a verdict.
    monkeypatch.setattr(reading, "_READ_TIMEOUT_SECONDS", 60)
    device_ids = [rng.randbytes(16) for _ in range(rng.choice([12, 60]))]
    entries, run_contents, counts, may_be_damaged = [], [], Counter(), False
    await log.load_index()

    def choose_upload():
        kind = rng.choice([UploadKind.DELTA] * 4 + [UploadKind.COMPARISON])
        request = UploadRequest(b"", rng.randbytes(16), 1, kind, bytes([rng.randrange(2)]))
        if not entries or rng.random() < 0.7:
            return rng.choice(device_ids), request
        device_id, logged = rng.choice(entries)[1]
        return device_id, logged if rng.random() < 0.7 else replace(request, upload_id=logged.upload_id)

    for _ in range(80):
        head = await log.log.read_head()
        quotas = tuple(
            Quota(max(head.sequence - rng.randrange(age), 0), limit) for age, limit in ((6, 2), (40, 4))
        )
        uploads = list(
            {(each[0], each[1].upload_id): each for each in (choose_upload() for _ in range(9))}.values()
        )
        verdicts, sequences = await log.classify_table(table := create_table(uploads), quotas)
        policy = Policy(head, {}, quotas, is_store_full=False)
        for upload, verdict, sequence in zip(uploads, verdicts.tolist(), sequences.tolist(), strict=True):
            counts[verdict] += 1
            if verdict == UploadStatus.UNREADABLE:
                assert may_be_damaged and log.index.has_damaged_run
            else:
                has_receipt = verdict in (UploadStatus.ACCEPTED, UploadStatus.DUPLICATE)
                assert (verdict, sequence if has_receipt else None) == classify_by_model(
                    upload, entries, policy
                )
        if accepted := table.select_rows(verdicts == UploadStatus.ACCEPTED):
            log.index.tail.add_segment(await log.append_table(accepted))
        if rng.random() < 0.5:
            await log.file_all_segments(rng.choice([1, 400, 900]))
        if rng.random() < 0.1:
            await log.erase_devices([device_id := rng.choice(device_ids)])
            entries = [(sequence, upload, was or upload[0] == device_id) for sequence, upload, was in entries]
            for segment in await log.read_batches():
                log.index.tail.apply_erasure(segment)
        if rng.random() < 0.1:
            await log.expire_batches(deleted_sequence := max(head.sequence - 30, head.deleted_sequence))
            log.index.tail.drop_through(deleted_sequence)
        run_contents += [path.read_bytes() for path in log.list_runs()]
        if rng.random() < 0.1 and log.list_runs():
            damage_run(rng, rng.choice(log.list_runs()), run_contents)
            may_be_damaged = True
        if rng.random() < 0.1:
            await log.load_index()
        elif rng.random() < 0.5:
            await log.update_runs()
    assert run_contents and len(counts) >= 4 and counts[UploadStatus.UNREADABLE] < counts.total() / 3


async def fill_log(log, batch_count=40, batch_size=300):
    """Each device has one upload."""
    rows = np.frombuffer(Random(1).randbytes(batch_count * batch_size * ROW_DTYPE.itemsize), ROW_DTYPE).copy()
    rows["base_version"], rows["kind"] = 1, UploadKind.DELTA
    table = UploadTable(rows.tobytes(), [bytes([index % 16]) for index in range(len(rows))])
    for start in range(0, len(rows), batch_size):
        await log.append_table(table.slice_rows(start, start + batch_size))
    await log.file_all_segments()
    await log.load_index()
    return table


@pytest.fixture
def row_reads(monkeypatch):
    """The layout of the file of each read of rows."""
    layouts, read_rows, request_upload = [], SegmentFileReader.read_rows, segment_files._request_upload

    def record_read(layout, result):
        layouts.append(layout)
        return result

    monkeypatch.setattr(
        SegmentFileReader, "read_rows", lambda reader: record_read(reader.layout, read_rows(reader))
    )
    monkeypatch.setattr(
        segment_files,
        "_request_upload",
        lambda layout, *rest: record_read(layout, request_upload(layout, *rest)),
    )
    return layouts


async def test_restart_and_new_uploads_of_known_devices_read_nearly_no_row(indexed_log, row_reads):
    table = await fill_log(indexed_log)
    row_reads.clear()
    await indexed_log.load_index()
    assert not row_reads and not len(indexed_log.index.tail) and len(indexed_log.index) == len(table)
    rows = table.rows[::12].copy()
    rows["upload_id"][:, 0] += 1
    verdicts, _ = await indexed_log.classify_table(UploadTable(rows.tobytes(), table.payloads[::12]))
    assert set(verdicts) == {UploadStatus.ACCEPTED} and len(row_reads) < 5


async def test_damaged_run_fails_only_the_uploads_that_need_it_until_it_is_rebuilt(indexed_log):
    table = await fill_log(indexed_log)
    probes = table.select_rows(np.arange(len(table)) % 300 == 299)
    (path,) = indexed_log.data_directory.glob("index/0/1-*")
    path.write_bytes(bytes(path.stat().st_size))
    verdicts, _ = await indexed_log.classify_table(probes)
    assert verdicts[0] == UploadStatus.UNREADABLE and set(verdicts[4:]) == {UploadStatus.DUPLICATE}
    await indexed_log.update_runs()
    verdicts, sequences = await indexed_log.classify_table(probes)
    assert set(verdicts) == {UploadStatus.DUPLICATE} and sequences.tolist() == list(range(1, 41))


@pytest.mark.parametrize("fault", ["lost", "slow"])
async def test_retry_whose_original_is_unreadable_is_not_accepted(indexed_log, monkeypatch, fault):
    uploads = [create_upload() for _ in range(2)]
    await indexed_log.append_batches([uploads[:1]])
    await indexed_log.file_all_segments()
    await indexed_log.load_index()
    shutil.rmtree(indexed_log.log.store.file_holders.local_path)
    if fault == "slow":
        monkeypatch.setattr(SegmentFileReader, "read_upload", lambda *_: asyncio.Event().wait())
    verdicts, _ = await indexed_log.classify_table(create_table([*uploads, uploads[0]]))
    assert verdicts.tolist() == [UploadStatus.UNREADABLE, UploadStatus.ACCEPTED, UploadStatus.UNREADABLE]


async def test_load_that_an_erasure_interrupts_keeps_its_progress(indexed_log, row_reads, monkeypatch):
    table = await fill_log(indexed_log, 6, 10)
    shutil.rmtree(indexed_log.data_directory / "index")
    index = indexed_log.index = ShardIndex(indexed_log.log, RunDirectory(indexed_log.data_directory))
    build_run = RunDirectory.build_run

    async def erase_and_build_run(directory, shard, files, log_files):
        if files[0].layout.first_sequence == 4:
            await indexed_log.erase_devices([row.tobytes() for row in table.rows["device_id"][::10]])
        return await build_run(directory, shard, files, log_files)

    with monkeypatch.context() as patch, pytest.raises(StoreUnavailableError):
        patch.setattr(RunDirectory, "build_run", erase_and_build_run)
        await index.extend_runs(0, 6)
    row_reads.clear()
    await index.extend_runs(0, 6)
    assert [layout.first_sequence for layout in row_reads] == [4, 5, 6]
    assert set((await indexed_log.classify_table(table)).verdicts) == {UploadStatus.DUPLICATE}


async def test_runs_of_another_history_with_the_same_batch_numbers_are_not_used(indexed_log, start_harness):
    await fill_log(indexed_log, 4, 10)
    other_log = IndexedLog(await start_harness("other", shard_count=1, with_aggregator=False))
    uploads = [create_upload() for _ in range(40)]
    await other_log.append_batches(uploads[start : start + 10] for start in range(0, 40, 10))
    await other_log.file_all_segments()
    shutil.copytree(indexed_log.data_directory / "index", other_log.data_directory / "index")
    await other_log.load_index()
    assert set((await other_log.classify_table(create_table(uploads))).verdicts) == {UploadStatus.DUPLICATE}


async def test_run_stays_in_memory_on_a_full_disk(indexed_log, monkeypatch):
    table = await fill_log(indexed_log, 4, 10)
    shutil.rmtree(indexed_log.data_directory / "index")

    def raise_no_space(*_):
        raise OSError(28, "No space left on device")

    monkeypatch.setattr(Disk, "append_bytes", raise_no_space)
    await indexed_log.load_index()
    assert not indexed_log.list_runs()
    assert set((await indexed_log.classify_table(table)).verdicts) == {UploadStatus.DUPLICATE}


async def test_no_run_keeps_the_fingerprint_of_an_erased_or_expired_upload(indexed_log):
    table = await fill_log(indexed_log, 48, 10)
    await indexed_log.expire_batches(1)
    await indexed_log.erase_devices([table.packed_rows[-37:-21]])
    await indexed_log.update_runs()
    updated_runs = {path.name: path.read_bytes() for path in indexed_log.list_runs()}
    prober = indexed_log.index._run_set._prober
    assert not len(prober.find_hits(table.rows[[0, -1]])) and len(prober.find_hits(table.rows[[10, -2]])) == 2
    assert updated_runs.keys() == {run.path.name for run in indexed_log.index._run_set.runs}


def test_two_sale_days_need_few_runs_and_index_each_row_a_few_times():
    files = [SegmentFile(None, FileLayout(index, index, 210_000, 0, 0, 0)) for index in range(1, 1201)]
    ends, built_count = [], 0
    for end in range(1, len(files) + 1):
        retained = files[max(end - 380, 0) : end]
        groups = planning.merge_groups(planning.group_by_ends(retained, ends), 210_000 * len(retained))
        ends = [group.files[-1].layout.last_sequence for group in groups]
        built_count += len(groups[-1].files)
        assert len(groups) <= 30
    assert built_count < 4 * len(files)


def test_devices_that_collide_in_one_run_rarely_collide_in_another():
    rows = np.zeros(300_000, ROW_DTYPE)
    rows["device_id"] = np.random.default_rng(1).integers(2**63, size=(len(rows), 2))
    collisions = []
    for first_sequence in (1, 24_001):
        hashes = fingerprints.compute_row_hashes(rows, fingerprints.compute_salt(first_sequence))
        keys = hashes.bucket_hashes >> 16 << 12 | hashes.fingerprints >> 12
        _, indices, counts = np.unique(keys, return_inverse=True, return_counts=True)
        collisions.append(counts[indices] > 1)
    assert collisions[0].sum() > 200 and (collisions[0] & collisions[1]).sum() < 10
