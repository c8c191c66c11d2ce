import asyncio
from unittest.mock import AsyncMock

from fixtures.catalog import create_item, open_catalog, start_epoch
from fixtures.clocks import override_clock
from splitrank.candidates.replica import ADOPTION_INTERVAL_SECONDS, CatalogReplica
from splitrank.catalog.head import HEAD_KEY, decode_head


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


async def test_stream_of_changes_is_read_at_multiples_of_the_interval(tmp_path, monkeypatch):
    async with open_catalog(tmp_path, list(map(create_item, range(50)))) as catalog:
        replica = CatalogReplica(catalog.store, tmp_path)
        for _ in range(20):
            await replica.refresh()
        unix_time = 100 * ADOPTION_INTERVAL_SECONDS - 1
        with override_clock(get_unix_time=lambda: unix_time), monkeypatch.context() as patch:
            patch.setattr(asyncio, "sleep", sleep := AsyncMock())
            await replica._wait_until_read_due()
        sleep.assert_awaited_once_with(1)
