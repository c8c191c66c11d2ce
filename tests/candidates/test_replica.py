import asyncio
import time

import pytest
from msgspec.structs import replace

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog, start_epoch
from fixtures.clocks import override_clock
from fixtures.waiting import wait_until
from splitrank.candidates.encoding_budget import EncodingPendingError
from splitrank.candidates.pending_withdrawal import PendingWithdrawal
from splitrank.candidates.replica import ADOPTION_INTERVAL_SECONDS, CatalogReplica
from splitrank.catalog.head import HEAD_KEY, decode_head
from splitrank.catalog.patches import ItemPatch
from splitrank.protocol.messages import SyncRequest
from splitrank.protocol.refusals import RefusalError


async def test_replica_skips_the_older_head_that_precedes_a_new_epoch(tmp_path):
    async with open_catalog(tmp_path, list(map(create_item, range(50)))) as catalog:
        old_head, replica = await catalog.store.get_value(HEAD_KEY), CatalogReplica(catalog.store, tmp_path)
        (feature_space,) = decode_head(old_head).feature_spaces
        lost_revision = (await catalog.writer.apply_changes([], [create_item(1).item_id])).revision
        await replica.refresh()
        await catalog.store.commit(expected={}, puts={HEAD_KEY: old_head})
        await replica.refresh()
        assert replica.get_index(feature_space).revision == lost_revision > decode_head(old_head).revision
        await start_epoch(catalog.store, catalog.writer, 100)
        await replica.refresh()
        assert replica.get_index(feature_space).revision > lost_revision


async def test_stream_of_changes_is_read_at_multiples_of_the_interval(tmp_path):
    async with open_catalog(tmp_path, list(map(create_item, range(50)))) as catalog:
        replica = CatalogReplica(catalog.store, tmp_path)
        for _ in range(20):
            await replica.refresh()
        start_time, offset_seconds = time.monotonic(), 100 * ADOPTION_INTERVAL_SECONDS - 1
        await catalog.writer.apply_changes([ItemPatch("item-1", {"available": False})], [])
        with override_clock(get_unix_time=lambda: time.monotonic() - start_time + offset_seconds):
            await replica._wait_until_read_due()
        assert 0.98 < time.monotonic() - start_time < ADOPTION_INTERVAL_SECONDS / 2


@pytest.mark.parametrize("kind", ["recall", "removal", "import", "date"])
async def test_withdrawal_does_not_wait_for_the_interval(tmp_path, monkeypatch, kind):
    monkeypatch.setattr("splitrank.catalog.prepared.SMALL_DELTA_BYTES", 0)
    monkeypatch.setattr("splitrank.candidates.replica.ADOPTION_INTERVAL_SECONDS", 1e9)
    monkeypatch.setattr("splitrank.candidates.replica._ADOPTION_BURST_COUNT", 0)
    date = int(time.time()) + 1000
    items = [replace(create_item(0), expiration_date=date), *map(create_item, range(1, 50))]
    async with open_catalog(tmp_path, items) as catalog:
        writer = catalog.writer
        await catalog.wait_for_index()
        match kind:
            case "recall":
                await writer.set_recalls(["item-0"], is_recalled=True)
            case "removal":
                await writer.apply_changes([], ["item-0"])
            case "import":
                await writer.import_items(items[1:])
            case "date":
                with override_clock(get_unix_time=lambda: date):
                    await writer.expire_items()
        (feature_space,) = (await writer.get_summary()).feature_spaces

        def is_withdrawn():
            try:
                (client := IndexClient()).sync(catalog.replica.get_index(feature_space))
            except EncodingPendingError:
                return False
            return "item-0" not in client.get_items()

        await wait_until(is_withdrawn)


def block_downloads(catalog, monkeypatch):
    """Return the events that a download of the replica has started, and that it may continue."""
    has_started, may_continue, blobs = asyncio.Event(), asyncio.Event(), catalog.replica._builder.blobs
    get_blob = blobs.get_blob

    async def get_blob_later(reference):
        has_started.set()
        await may_continue.wait()
        return await get_blob(reference)

    monkeypatch.setattr(blobs, "get_blob", get_blob_later)
    return has_started, may_continue


async def list_synced_ids(index, max_block_count=255):
    client = IndexClient(max_block_count)
    while True:
        try:
            client.sync(index)
            return list(client.get_items())
        except EncodingPendingError as error:
            await asyncio.wait([error.future])


async def test_syncs_wait_for_a_recall_that_follows_a_slow_download(tmp_path, monkeypatch):
    for name, value in {"GRACE_SECONDS": 0, "TIMEOUT_SECONDS": 1e6, "MAX_DELAYED_SYNC_COUNT": 4}.items():
        monkeypatch.setattr(f"splitrank.candidates.pending_withdrawal.{name}", value)
    async with open_catalog(tmp_path, create_items(50)) as catalog:
        index = await catalog.wait_for_index()
        has_started, may_continue = block_downloads(catalog, monkeypatch)
        await catalog.writer.apply_changes([ItemPatch("item-1", {"price": "1"})], [])
        await has_started.wait()
        assert "item-0" in await list_synced_ids(index) and not catalog.replica._builder.blobs.is_urgent
        await catalog.writer.set_recalls(["item-0"], is_recalled=True)
        await wait_until(lambda: catalog.replica._builder.blobs.is_urgent)
        syncs = asyncio.gather(*(list_synced_ids(index, 4 + each) for each in range(4)))
        await asyncio.sleep(0)
        with pytest.raises(RefusalError, match="removal or recall"):
            await list_synced_ids(index)
        may_continue.set()
        assert [len(item_ids) for item_ids in await syncs] == [49] * 4
        assert not catalog.replica._builder.blobs.is_urgent


async def test_sync_is_refused_while_a_recall_cannot_be_loaded_unless_the_store_is_down(
    tmp_path, monkeypatch
):
    for name, value in {"GRACE_SECONDS": 0, "TIMEOUT_SECONDS": 0.3, "STORE_TIMEOUT_SECONDS": 1e6}.items():
        monkeypatch.setattr(f"splitrank.candidates.pending_withdrawal.{name}", value)
    async with open_catalog(tmp_path, create_items(50)) as catalog:
        index = await catalog.wait_for_index()
        has_started, _ = block_downloads(catalog, monkeypatch)
        await catalog.writer.set_recalls(["item-0"], is_recalled=True)
        await has_started.wait()
        await wait_until(lambda: index.pending_withdrawal)
        with pytest.raises(RefusalError, match="removal or recall"):
            await list_synced_ids(index)
        with override_clock(get_monotonic_time=lambda: time.monotonic() + 2e6):
            assert "item-1" in await list_synced_ids(index)


async def test_delayed_sync_waits_for_earlier_withdrawals_only(monkeypatch):
    for name, value in {"GRACE_SECONDS": 0, "TIMEOUT_SECONDS": 1e6, "STORE_TIMEOUT_SECONDS": 1e6}.items():
        monkeypatch.setattr(f"splitrank.candidates.pending_withdrawal.{name}", value)
    pending, requests = PendingWithdrawal(), [SyncRequest(token=b"1"), SyncRequest(token=b"2")]
    for revision, request in enumerate(requests, 1):
        pending.add_revision(revision)
        with pytest.raises(EncodingPendingError):
            pending.admit_sync(request)
    pending.remove_revisions(1)
    pending.admit_sync(requests[0])
    with pytest.raises(EncodingPendingError):
        pending.admit_sync(requests[1])
