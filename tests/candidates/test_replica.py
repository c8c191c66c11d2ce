import asyncio
import threading
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fixtures.catalog import IndexClient, create_item, open_catalog, start_epoch
from fixtures.clocks import override_clock
from fixtures.waiting import wait_until
from splitrank.candidates import replica as replica_module
from splitrank.candidates.encoding_budget import EncodingPendingError
from splitrank.candidates.replica import ADOPTION_INTERVAL_SECONDS, CatalogReplica
from splitrank.catalog.head import HEAD_KEY, decode_head
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.view import PRICES
from splitrank.catalog.writer import CatalogWriter
from splitrank.environment import get_monotonic_time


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


async def test_replica_keeps_its_prices_if_the_disk_corrupts_a_loaded_blob(tmp_path):
    """A write in place has the effect of a disk that returns other bytes for an evicted page."""
    items = [create_item(index, price="123.45") for index in range(1000)]
    async with open_catalog(tmp_path, items) as catalog:
        replica = CatalogReplica(catalog.store, tmp_path / "worker")
        await replica.refresh()
        for path in (tmp_path / "worker").glob("*.blob"):
            content = path.read_bytes()
            with path.open("r+b") as file:
                file.write(content.replace(b"123.45", b"023.45"))
        await replica.refresh()
        (prices,) = replica.get_index(replica.newest_space).state.view.get_chain(PRICES).tables
        assert set(prices.columns["price"].tolist()) == {b"123.45"}


@pytest.mark.virtual_time
async def test_replica_follows_a_restore_that_lacks_the_longer_plan_of_a_region(tmp_path):
    items = [create_item(index, available=index < 50) for index in range(90)]
    async with open_catalog(tmp_path, items) as catalog:
        backup, replica = (
            await catalog.store.get_range("a", "z", 10_000),
            CatalogReplica(catalog.store, tmp_path),
        )
        await catalog.writer.apply_changes(
            [create_item(index, regions=("DE",)) for index in range(50, 90)], []
        )
        await replica.refresh()
        (feature_space,) = (await catalog.writer.get_summary()).feature_spaces
        assert len(replica.get_index(feature_space).get_region("DE").library.encoder.plan.item_numbers) == 90

        await catalog.store.commit(expected={}, puts={}, deleted_ranges=[("a", "z")])
        await catalog.store.commit(expected={}, puts=dict(backup))
        await start_epoch(catalog.store, writer := CatalogWriter(catalog.store, tmp_path / "restored"), 100)
        await writer.apply_changes([ItemPatch("item-89", {"price": "9.00"})], [])
        await replica.refresh()
        assert len(replica.get_index(feature_space).get_region("DE").library.encoder.plan.item_numbers) == 50


@pytest.mark.virtual_time
async def test_stream_of_changes_is_read_at_multiples_of_the_interval(tmp_path):
    async with open_catalog(tmp_path, list(map(create_item, range(50)))) as catalog:
        replica = CatalogReplica(catalog.store, tmp_path)
        for _ in range(20):
            await replica.refresh()
        await catalog.writer.apply_changes([ItemPatch("item-1", {"available": False})], [])
        start_time = get_monotonic_time()
        with override_clock(get_unix_time=lambda: 100 * ADOPTION_INTERVAL_SECONDS - 1):
            await replica._wait_until_read_due()
        assert get_monotonic_time() - start_time == pytest.approx(1, abs=0.01)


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


async def test_withdrawal_does_not_wait_for_a_starved_thread(tmp_path, monkeypatch):
    async with open_catalog(tmp_path, list(map(create_item, range(50)))) as catalog:
        replica, list_checkpoints = CatalogReplica(catalog.store, tmp_path), replica_module.list_checkpoints
        await replica.refresh()
        has_started, may_continue = threading.Event(), threading.Event()

        def block_first_call(view):
            if not has_started.is_set():
                has_started.set()
                may_continue.wait()
            return list_checkpoints(view)

        monkeypatch.setattr(replica_module, "list_checkpoints", block_first_call)
        revision = (await catalog.writer.apply_changes([ItemPatch("item-2", {"price": "9.00"})], [])).revision
        refresh = asyncio.create_task(replica.refresh())
        try:
            await wait_until(has_started.is_set)
            await catalog.writer.apply_changes([], [create_item(1).item_id])
            await replica.check_withdrawals()
            await wait_until(lambda: replica.revision == revision)
        finally:
            may_continue.set()
            await refresh


async def test_small_withdrawal_needs_no_thread(tmp_path, monkeypatch):
    items = [create_item(index, regions=("DE", "FR")[: index % 3]) for index in range(50)]
    async with open_catalog(tmp_path, items) as catalog:
        replica, loop = CatalogReplica(catalog.store, tmp_path), asyncio.get_running_loop()
        await replica.refresh()
        regions = [replica.get_index(replica.newest_space).get_region(name) for name in ("", "DE", "FR")]
        revision = (await catalog.writer.apply_changes([], ["item-2"])).revision
        await replica.check_withdrawals()
        blocked_executors, run_in_executor = (None, replica._budget.executor), loop.run_in_executor

        def run_unless_blocked(executor, *call):
            return loop.create_future() if executor in blocked_executors else run_in_executor(executor, *call)

        with monkeypatch.context() as patch:
            patch.setattr(loop, "run_in_executor", run_unless_blocked)
            refresh = asyncio.create_task(replica.refresh())
            try:
                await wait_until(lambda: replica.revision == revision)
            finally:
                refresh.cancel()
        assert [region.library.encoder.revision for region in regions] == [revision] * 3


async def test_withdrawal_does_not_wait_for_the_release_of_an_earlier_revision(tmp_path, monkeypatch):
    async with open_catalog(tmp_path, list(map(create_item, range(50)))) as catalog:
        replica, to_thread = CatalogReplica(catalog.store, tmp_path), asyncio.to_thread
        await replica.refresh()
        revision = (await catalog.writer.apply_changes([ItemPatch("item-2", {"price": "9.00"})], [])).revision

        async def block_after_adoption(function, *arguments):
            await (asyncio.Future() if replica.revision == revision else asyncio.sleep(0))
            return await to_thread(function, *arguments)

        with monkeypatch.context() as patch:
            patch.setattr(replica_module, "asyncio", SimpleNamespace(**vars(asyncio)))
            replica_module.asyncio.to_thread = block_after_adoption
            refresh = asyncio.create_task(replica.refresh())
            try:
                await wait_until(lambda: replica.revision == revision)
                await catalog.writer.apply_changes([], ["item-1"])
                await replica.check_withdrawals()
                await wait_until(refresh.done)
            finally:
                refresh.cancel()


@pytest.mark.virtual_time
async def test_small_deltas_are_read_concurrently(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.blobs._MAX_INLINE_BYTES", 0)
    async with open_catalog(tmp_path, list(map(create_item, range(300)))) as catalog:
        builder = RevisionBuilder(catalog.store, tmp_path / "worker")
        await builder.load_view(decode_head(await catalog.store.get_value(HEAD_KEY)))
        for count in (200, 1):
            await catalog.writer.apply_changes([create_item(300 + count + each) for each in range(count)], [])
        head, get_blob = decode_head(await catalog.store.get_value(HEAD_KEY)), builder.blobs.get_blob
        start_times = []

        async def get_blob_slowly(blob):
            start_times.append(get_monotonic_time())
            await asyncio.sleep(1)
            return await get_blob(blob)

        monkeypatch.setattr(builder.blobs, "get_blob", get_blob_slowly)
        assert len((await builder.load_view(head)).segments) == len(head.index)
        assert len(start_times) > 1
        assert max(start_times) - min(start_times) < 1
