import numpy as np

from fixtures.catalog import IndexClient, create_item, open_catalog
from splitrank.catalog.segments import assign_revision, create_table
from splitrank.catalog.view import OFFSET_DTYPE, POPULARITY_OFFSETS


async def test_devices_lose_the_offsets_that_item_reports_left(tmp_path):
    items, client = [create_item(index, sales_rank=None) for index in range(50)], IndexClient()
    offsets = {POPULARITY_OFFSETS: create_table(np.uint32([7]), np.array([(30,)], OFFSET_DTYPE))}
    async with open_catalog(tmp_path, items) as catalog:
        planner = catalog.writer.clear_popularity_offsets.__self__
        await planner._append_plans(lambda _, revision: assign_revision(offsets, revision))
        revisions = []
        for expected in ([7], [], []):
            await catalog.sync_client(client)
            columns = client.cache.library.columns
            assert columns["item_number"][columns["popularity"] > 128].tolist() == expected
            revisions.append(client.cache.state.catalog_revision)
            await catalog.writer.clear_popularity_offsets()
        assert revisions[0] < revisions[1] == revisions[2]
