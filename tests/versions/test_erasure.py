import asyncio
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from fixtures.aggregation import (
    create_aggregator,
    create_table,
    create_upload,
    erase_stores,
    intercept_stores,
    use_tiny_files,
)
from fixtures.cluster import create_items
from fixtures.seeds import list_seeds
from fixtures.waiting import wait_until
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import Operator
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.uploads import compute_device_keys
from splitrank.aggregation.verdicts import UploadStatus
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.refusals import RefusalCode
from splitrank.versions.audit import audit_version
from splitrank.versions.erasure import erase_uploads
from splitrank.versions.manifests import read_manifests
from splitrank.versions.quality import read_quality_signal

pytestmark = pytest.mark.slow


def list_identifiers(uploads):
    device_keys = compute_device_keys(create_table(uploads).rows)
    return [
        *(device_id for device_id, _ in uploads),
        *(request.upload_id for _, request in uploads),
        *(key.tobytes() for key in device_keys),
    ]


@pytest.fixture(autouse=True)
def accept_all_comparisons(monkeypatch):
    monkeypatch.setattr("splitrank.aggregation.verdicts.is_in_cohort", lambda *_: True)


async def assert_erased(stores, uploads):
    identifiers = list_identifiers(uploads)
    for store in stores.groups:
        for key, value in await store.get_range(
            "b", "~", 100_000
        ):  # The list of revoked devices is before it.
            length = 4 if key.startswith("versions/reports/") else 16
            assert not any(identifier[:length] in value for identifier in identifiers), key


@pytest.mark.parametrize("has_files", [False, True])
@pytest.mark.parametrize("seed", list_seeds(6))
async def test_erasure_under_traffic_changes_no_version_receipt_or_count(
    start_harness, monkeypatch, seed, has_files
):
    monkeypatch.setattr("splitrank.aggregation.shard.MAX_SEGMENT_BATCH_COUNT", 2 + seed)
    monkeypatch.setattr("splitrank.aggregation.shard._REWRITES_INTERVAL_SECONDS", 600 * (seed % 2))
    harness = await start_harness(
        shard_count=2,
        group_count=1 + seed % 3,
        max_pending_uploads_per_device=99,
        max_daily_uploads_per_device=99,
        **(use_tiny_files(monkeypatch) if has_files else {}),
    )
    rng = Random(seed)
    device_ids = [rng.randbytes(16) for _ in range(16)]
    uploads, positions, manifests, erased_ids = [], [], [], []

    async def submit_uploads(count):
        for _ in range(count):
            kind = rng.choice([UploadKind.DELTA, UploadKind.COMPARISON])
            base_version = rng.randint(1, manifests[-1].model.version if manifests else 1)
            batch = [
                create_upload(base_version, device_id=each, payload=b"\1", kind=kind)
                for each in rng.sample(device_ids, 4)
            ]
            uploads.extend(batch)
            positions.extend(await harness.submit_all(batch))

    for _ in range(4):
        await submit_uploads(6)
        manifests.append(await harness.publish())
        await submit_uploads(rng.randrange(4))
        selected_ids = [device_ids.pop() for _ in range(2)]
        *counts, _ = await asyncio.gather(
            *(erase_uploads(harness.config, harness.stores, [each]) for each in selected_ids),
            submit_uploads(3),
        )
        assert counts == [
            Counter(upload[0] for upload in uploads if upload[0] == each) for each in selected_ids
        ]
        erased_ids += selected_ids
        if rng.random() < 0.5:
            await harness.restart_aggregator()
        assert await harness.submit_all(uploads) == positions
    await submit_uploads(10)  # Seals the batches that the aggregator read before the erasure.
    erased = [upload for upload in uploads if upload[0] in erased_ids]
    assert await harness.submit((erased[0][0], replace(erased[0][1], payload=b"\0"))) is RefusalCode.CONFLICT
    await harness.assert_counted_once(positions)
    await assert_erased(harness.stores, erased)
    contents = [path.read_bytes() for path in harness.list_file_copies()]
    assert bool(contents) == has_files
    assert not any(identifier in content for identifier in list_identifiers(erased) for content in contents)
    positions.append(await harness.submit((device_ids[0], erased[0][1])))  # Another device's equal upload_id.
    await harness.assert_counted_once(positions)
    published = await read_manifests(harness.stores.control, 1, 100)
    assert set(manifests) <= set(published)
    signal = await read_quality_signal(harness.stores.control, published)
    await erase_uploads(harness.config, harness.stores, device_ids)
    assert await read_quality_signal(harness.stores.control, published) == signal


async def test_erasure_finishes_although_an_append_precedes_each_of_its_store_calls(start_harness):
    harness = await start_harness(shard_count=1)
    erased = [create_upload() for _ in range(5)]
    positions = [await harness.submit(upload) for upload in erased]

    async def append_before_call(name, keywords, call):
        positions.append(await harness.submit(create_upload()))
        assert len(positions) < 100, "the erasure is starved"
        return await call()

    stores = intercept_stores(harness.stores, append_before_call)
    assert (await erase_uploads(harness.config, stores, [upload[0] for upload in erased])).total() == len(
        erased
    )
    await assert_erased(harness.stores, erased)
    await harness.assert_counted_once(positions)


async def test_segment_is_split_if_its_totals_exceed_a_commit(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.aggregation.shard.MAX_SEGMENT_BATCH_COUNT", 16)
    harness = await start_harness(shard_count=1)
    uploads = [create_upload() for _ in range(20)]
    positions = [await harness.submit(upload) for upload in uploads]
    await erase_uploads(harness.config, harness.stores, [uploads[0][0]])
    log = ShardLog(harness.stores, 0)
    segment = await log.read_next_segment(0)
    monkeypatch.setattr(
        "splitrank.aggregation.erasure._MAX_SEGMENT_BYTES", 2 * segment.uploads.compute_byte_count()
    )
    assert (
        await erase_uploads(harness.config, harness.stores, [upload[0] for upload in uploads])
    ).total() == 19
    assert (await log.read_next_segment(0)).last_sequence < segment.last_sequence == 16
    await harness.restart_aggregator()
    assert await harness.submit_all(uploads) == positions
    await harness.assert_counted_once(positions)


@pytest.mark.parametrize("retained_range_count", [1, 1024])
async def test_running_aggregator_drops_the_identity_from_its_index(
    start_harness, monkeypatch, retained_range_count
):
    monkeypatch.setattr("splitrank.aggregation.log._MAX_ERASURE_RANGE_COUNT", retained_range_count)
    monkeypatch.setattr("splitrank.aggregation.index.tail._MIN_CAPACITY", 16)
    harness = await start_harness(shard_count=1, with_aggregator=False)
    aggregator = create_aggregator(harness.config, harness.stores)
    harness.start_task(aggregator.run())
    await wait_until(lambda: aggregator.is_loaded)
    uploads = [create_upload() for _ in range(64)]
    for start in range(0, 64, 8):
        await aggregator.submit_uploads(create_table(uploads[start : start + 8]))

    def count_indexed_identifiers():
        memory = b"".join(
            each._entries[1 : each.entry_count + 1].tobytes() for each in aggregator._index.tail._tables
        )
        return sum(identifier in memory for identifier in list_identifiers(uploads[::2]))

    assert count_indexed_identifiers() == 64
    await erase_uploads(harness.config, harness.stores, [upload[0] for upload in uploads[::2]])
    monkeypatch.setattr("splitrank.aggregation.shard._REWRITES_INTERVAL_SECONDS", 0)
    await wait_until(lambda: count_indexed_identifiers() == 0 and aggregator.is_loaded)
    reply = await aggregator.submit_uploads(create_table(uploads))
    assert set(reply.verdicts) == {UploadStatus.DUPLICATE}
    assert reply.sequences == [1 + index // 8 for index in range(64)]


async def test_restore_of_an_earlier_backup_erases_again(start_harness, tmp_path):
    harness = await start_harness(group_count=2, with_aggregator=False)
    await erase_stores(harness.stores)
    operator = Operator(harness.config, harness.stores)
    await operator.import_catalog(create_items(20))
    harness.start_aggregator()
    uploads = [
        create_upload(device_id=compute_digest(b"phone"), payload=b"\1", kind=kind)
        for kind in (UploadKind.COMPARISON, UploadKind.DELTA, UploadKind.DELTA)
    ]
    await harness.submit_all(uploads[:2])
    await harness.publish()
    await harness.submit(uploads[2])
    await create_backup(operator, tmp_path / "backup", lambda *_: None)
    assert (await operator.erase_devices(["phone"])).upload_count == 3
    await operator.get_access_records(harness.stores).reconcile_copies()
    await erase_stores(harness.stores)
    await restore_backup(operator, tmp_path / "backup", lambda *_: None)
    await assert_erased(harness.stores, uploads)
    report = await audit_version(harness.stores, await operator.get_latest_version())
    assert (report.is_match, report.counted_upload_count) == (True, 1)


async def test_restore_applies_an_erasure_that_the_empty_store_confirmed(start_harness, tmp_path):
    harness = await start_harness(shard_count=1, with_aggregator=False)
    await erase_stores(harness.stores)
    operator = Operator(harness.config, harness.stores)
    await operator.import_catalog(create_items(20))
    harness.start_aggregator()
    await harness.submit(upload := create_upload(device_id=compute_digest(b"phone")))
    await create_backup(operator, tmp_path / "backup", lambda *_: None)
    await erase_stores(harness.stores)
    assert (await operator.erase_devices(["phone"])).upload_count == 0
    await restore_backup(operator, tmp_path / "backup", lambda *_: None)
    await assert_erased(harness.stores, [upload])


@pytest.mark.parametrize("earlier_upload_count", [0, 1])
async def test_aggregator_refuses_an_upload_that_a_gateway_held_across_the_erasure(
    start_harness, monkeypatch, earlier_upload_count
):
    monkeypatch.setattr("splitrank.aggregation.shard._FOLLOW_INTERVAL_SECONDS", 600)
    harness = await start_harness(shard_count=1, group_count=2)
    operator = Operator(harness.config, harness.stores)
    *earlier, held = (
        create_upload(device_id=compute_digest(b"phone")) for _ in range(earlier_upload_count + 1)
    )
    positions = await harness.submit_all([create_upload(), *earlier])
    assert (await operator.erase_devices(["phone"])).upload_count == earlier_upload_count

    assert await harness.submit(held) is RefusalCode.RATE_LIMITED
    await harness.restart_aggregator()
    assert await harness.submit(held) is RefusalCode.RATE_LIMITED
    assert await harness.submit_all(earlier) == positions[1:]
    positions.append(await harness.submit(create_upload()))
    await assert_erased(harness.stores, [*earlier, held])

    await operator.reinstate_devices(["phone"])
    await harness.assert_counted_once([*positions, await harness.submit(held)])
