"""Histories stay bounded, and neither recalls nor a sale's end delay a withdrawal."""

import asyncio
import time
from collections import Counter
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fixtures.catalog import create_item, create_items, open_catalog
from fixtures.catalog_requests import create_request
from fixtures.clocks import override_clock
from splitrank.catalog.blobs import BlobStore
from splitrank.catalog.change_queue import ChangeQueue
from splitrank.catalog.changes import ChangeWriter
from splitrank.catalog.head import HEAD_KEY, encode_head, read_head
from splitrank.catalog.item import CatalogBusyError, CatalogError, Variant
from splitrank.catalog.maintenance import _Indexer
from splitrank.catalog.sku_index import PRODUCT_MASK
from splitrank.catalog.source import compute_item_keys, scan_for_skus
from splitrank.catalog.variants import resolve_item

DAY_SECONDS = 86400


async def send_events(catalog, *events):
    return await catalog.writer.submit_change(create_request(*events))


@pytest.mark.virtual_time
@pytest.mark.parametrize("prefix", ["item", "absent"])
async def test_feed_that_changes_no_item_has_a_bounded_history(tmp_path, monkeypatch, prefix):
    for module in ("revisions", "compaction"):
        monkeypatch.setattr(f"splitrank.catalog.{module}.SMALL_DELTA_BYTES", 1)
    monkeypatch.setattr("splitrank.catalog.source_versions.MAX_RECENT_COUNT", 2)
    async with open_catalog(tmp_path, create_items(20)) as catalog:
        indexer, sizes = _Indexer(catalog.store, catalog.writer, BlobStore(catalog.store, tmp_path), 1.0), []
        for version in range(20):
            events = ({"item_id": f"{prefix}-{index}", "available": True} for index in range(20))
            await send_events(catalog, *(each | {"source_version": version} for each in events))
            await asyncio.sleep(5)
            await indexer.compact_if_needed()
            sizes.append(sum(blob.size for blob in (await read_head(catalog.store)).histories))
    assert max(sizes[10:]) <= 1.5 * max(sizes[:5])


async def test_pending_change_times_out_but_a_removal_does_not(tmp_path):
    async with open_catalog(tmp_path, create_items(2)) as catalog:
        events = [{"item_id": name, "price": "5", "source_version": 5} for name in ("old", "new", "item-0")]
        removals = (
            {"item_id": name, "is_removal": True, "source_version": 5} for name in ("item-1", "absent")
        )
        early = {"item_id": "item-1", "title": "Early", "source_version": 4}
        await send_events(catalog, *events, *removals, early)
        with override_clock(get_unix_time=partial(float, time.time() + 91 * DAY_SECONDS)):
            await send_events(catalog, events[1] | {"source_version": 6})
            await catalog.writer.compact()
        histories = await catalog.writer._builder.load_histories(await read_head(catalog.store))
        assert (await send_events(catalog, early)).outdated_item_ids == ["item-1"]
    assert histories.entries.keys() == {"new", "item-0", "item-1", "absent"}
    removed = histories.get_history("item-1")
    assert ([each.upsert for each in removed.changes], removed.base) == ([None], None)


async def test_concurrent_recalls_share_a_commit_and_a_scan(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.recalls.scan_for_skus", scan := Mock(wraps=scan_for_skus))
    items = [create_item(index, skus=(f"S{index}", f"M{index}")) for index in range(10)]
    async with open_catalog(tmp_path, items) as catalog:
        names = ["item-0", "S1", "M1", "S2", "absent"]
        for is_recalled, count in ((True, 7), (False, 10)):
            scan.reset_mock()
            blob_count = len((await read_head(catalog.store)).source)
            results = await asyncio.gather(
                *(catalog.writer.set_recalls([name], is_recalled=is_recalled) for name in names)
            )
            assert len({each.revision for each in results}) == 1
            assert scan.call_count == blob_count
            assert [each.updated_count for each in results] == [1, 1, 0, 1, 0]
            assert [each.unknown_item_ids for each in results] == [[], [], [], [], ["absent"]]
            assert results[2].recalled_item_ids == ["item-1"] * is_recalled
            assert len(await catalog.get_served_items()) == count


@pytest.mark.parametrize(("owner_count", "has_sku_index"), [(3, True), (30, True), (3, False)])
async def test_recall_of_a_shared_sku_hides_all_its_products(tmp_path, owner_count, has_sku_index):
    items = [create_item(index, skus=("N/A",) * (index > 0)) for index in range(owner_count + 1)]
    async with open_catalog(tmp_path, items) as catalog:
        head = replace(await read_head(catalog.store), has_sku_index=has_sku_index)
        await catalog.store.commit(expected={}, puts={HEAD_KEY: encode_head(head)})
        await catalog.writer.set_recalls(["N/A"], is_recalled=True)
        assert (await catalog.get_served_items()).keys() == {"item-0"}


@pytest.mark.parametrize("is_dropped", [False, True])
async def test_recall_finds_products_that_share_a_row_of_the_sku_index(tmp_path, is_dropped):
    names = [f"product-{index}" for index in range(2000)]
    keys = (compute_item_keys(names) & PRODUCT_MASK).tolist()
    shared_key = Counter(keys).most_common(1)[0][0]
    first_id, second_id = (name for name, key in zip(names, keys, strict=True) if key == shared_key)
    items = [create_item(1, item_id=item_id, skus=("S",)) for item_id in (first_id, second_id)]
    async with open_catalog(tmp_path, [create_item(0), *items]) as catalog:
        if is_dropped:
            await send_events(catalog, {"item_id": first_id, "skus": ["M"]})
        await catalog.writer.set_recalls(["S"], is_recalled=True)
        assert (await catalog.get_served_items()).keys() == {"item-0", *[first_id] * is_dropped}


async def test_recalls_beyond_a_limit_are_refused_alone(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.change_queue.MAX_QUEUED_REQUEST_COUNT", 2)
    monkeypatch.setattr("splitrank.catalog.recall_changes.MAX_RECALL_COUNT", 3)
    async with open_catalog(tmp_path, create_items(5)) as catalog:
        recalls = (catalog.writer.set_recalls([f"item-{index}"], is_recalled=True) for index in range(5))
        results = await asyncio.gather(*recalls, return_exceptions=True)
        assert [*map(type, results[3:])] == [CatalogError, CatalogBusyError]
        assert await catalog.writer.list_recalls() == ["item-0", "item-1", "item-2"]


async def test_removal_skips_the_queued_upserts(monkeypatch):
    monkeypatch.setattr("splitrank.catalog.change_queue._MAX_BATCH_ITEM_COUNT", 2)
    batches = []

    async def commit_changes(changes):
        batches.append([each.operations[0].item_id for each in changes])
        return [None] * len(changes)

    queue = ChangeQueue(None, commit_changes)
    events = [*({"item_id": name, "price": "1"} for name in "abcd"), {"item_id": "e", "is_removal": True}]
    await asyncio.gather(*(queue.submit_change(create_request(each)) for each in events))
    assert batches == [["a", "e"], ["b", "c"], ["d"]]


async def test_expiration_precedes_a_sale_end_of_more_products_than_one_read(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.expirations._MAX_READ_ITEM_COUNT", 2)
    monkeypatch.setattr("splitrank.catalog.changes._MAX_REFRESHED_VARIANT_COUNT", 2)
    date = int(time.time()) + DAY_SECONDS
    variants = (Variant(price="100", sale_price="40", sale_end=date), Variant(price="60"))
    items = [resolve_item(create_item(index, variant_rows=variants), time.time()) for index in range(7)]
    async with open_catalog(tmp_path, items) as catalog:
        await catalog.writer.apply_changes([create_item(7, expiration_date=date)], [])
        commits, commit_changes = [], ChangeWriter._commit_large_changes

        async def record_commit(writer, changes):
            commits.append(changes[0].refreshed_item_ids)
            return await commit_changes(writer, changes)

        monkeypatch.setattr(ChangeWriter, "_commit_large_changes", record_commit)
        with override_clock(get_unix_time=partial(float, date)):
            await catalog.writer.expire_items()
        assert "item-7" in commits[0]
        assert [each.offer.price for each in (await catalog.get_served_items()).values()] == ["60"] * 7
