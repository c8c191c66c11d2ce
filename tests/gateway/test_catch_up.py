"""A worker that is behind a device adopts its catalog revision, without waiting for the interval."""

import asyncio
import contextlib

import pytest

from fixtures.virtual_shop import open_shop
from splitrank.candidates.catch_up import CATCH_UP_TIMEOUT_SECONDS
from splitrank.candidates.replica import CatalogReplica
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.writer import CatalogWriter
from splitrank.environment import get_monotonic_time
from splitrank.protocol.refusals import RefusalCode
from splitrank.store.interface import StoreUnavailableError

pytestmark = pytest.mark.virtual_time


@contextlib.asynccontextmanager
async def open_lagging_shop(directory, monkeypatch, change_count=3):
    """Yield the shop, the revision that its workers serve, and the later ones that await an adoption."""
    monkeypatch.setattr("splitrank.candidates.replica.ADOPTION_INTERVAL_SECONDS", 1e9)
    monkeypatch.setattr("splitrank.candidates.replica._ADOPTION_BURST_COUNT", 0)
    async with open_shop(directory, node_count=1) as shop:
        writer, revisions = CatalogWriter(shop.operator.stores.control, directory / "writer"), []
        served_revision = await shop.sync(shop.nodes[0])
        for index in range(change_count):
            result = await writer.apply_changes([ItemPatch("item-1", {"price": f"{index + 1}.00"})], [])
            revisions.append(result.revision)
            await asyncio.sleep(0.5)
        assert await shop.sync(shop.nodes[0]) == served_revision < revisions[0]
        yield shop, served_revision, revisions


async def measure_sync(shop, catalog_revision):
    start_time = get_monotonic_time()
    result = await shop.sync(shop.nodes[0], catalog_revision=catalog_revision)
    return result, get_monotonic_time() - start_time


async def test_worker_adopts_the_revision_of_a_device_and_no_later_one(tmp_path, monkeypatch):
    """With the latest one, this worker would be ahead of the others, and all would adopt every commit."""
    async with open_lagging_shop(tmp_path, monkeypatch) as (shop, _, revisions):
        results = await asyncio.gather(*(measure_sync(shop, revisions[1]) for _ in range(100)))
        assert {result for result, _ in results} == {revisions[1]}
        assert max(seconds for _, seconds in results) < 0.2
        await asyncio.sleep(3)
        assert await shop.sync(shop.nodes[0]) == revisions[1]


async def test_revision_that_the_store_lacks_is_refused_at_once(tmp_path, monkeypatch):
    async with open_lagging_shop(tmp_path, monkeypatch) as (shop, served_revision, revisions):
        result, seconds = await measure_sync(shop, revisions[-1] + 1)
        assert result == RefusalCode.RETRY_ELSEWHERE and seconds < 0.05
        await asyncio.sleep(3)
        assert await shop.sync(shop.nodes[0]) == served_revision


async def test_devices_cause_at_most_one_adoption_a_second(tmp_path, monkeypatch):
    async with open_lagging_shop(tmp_path, monkeypatch, 5) as (shop, _, revisions):
        results = [await measure_sync(shop, revision) for revision in revisions]
        assert [result for result, _ in results] == revisions
        assert sum(seconds for _, seconds in results) >= len(revisions) - 1


async def test_slow_adoption_delays_only_the_first_syncs(tmp_path, monkeypatch):
    async with open_lagging_shop(tmp_path, monkeypatch) as (shop, served_revision, revisions):
        adopt_view = CatalogReplica._adopt_view

        async def adopt_view_slowly(replica, head, *arguments):
            await asyncio.sleep(5)
            await adopt_view(replica, head, *arguments)

        monkeypatch.setattr(CatalogReplica, "_adopt_view", adopt_view_slowly)
        for expected_seconds in (CATCH_UP_TIMEOUT_SECONDS, 0):
            expected = RefusalCode.RETRY_ELSEWHERE, pytest.approx(expected_seconds, abs=0.05)
            assert await measure_sync(shop, revisions[0]) == expected
        assert await shop.sync(shop.nodes[0]) == served_revision
        await asyncio.sleep(5)
        assert await shop.sync(shop.nodes[0], catalog_revision=revisions[0]) == revisions[0]


async def test_head_that_fails_to_load_is_replaced_by_the_next(tmp_path, monkeypatch):
    async with open_lagging_shop(tmp_path, monkeypatch) as (shop, _, revisions):
        adopt_view = CatalogReplica._adopt_view

        async def adopt_later_view(replica, head, *arguments):
            if head.revision == revisions[0]:
                raise StoreUnavailableError("a blob of this head is deleted")
            await adopt_view(replica, head, *arguments)

        monkeypatch.setattr(CatalogReplica, "_adopt_view", adopt_later_view)
        assert await shop.sync(shop.nodes[0], catalog_revision=revisions[0]) == revisions[1]
