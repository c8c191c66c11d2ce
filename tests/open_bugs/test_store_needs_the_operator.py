"""journal/bug-restart-needs-every-node.md and journal/bug-lost-files.md say why these remain."""

import asyncio

import pytest

from fixtures.catalog import create_item, create_items, open_catalog
from splitrank.catalog.blob_contents import list_content_ranges
from splitrank.catalog.blobs import MissingBlobError
from splitrank.catalog.head import read_head
from splitrank.catalog.writer import CatalogWriter
from splitrank.cluster.etcd.status import fetch_member_statuses
from tests.simulation.test_resume import lose_machines, start_cluster

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restarted node's disk may be old")
async def test_two_of_three_nodes_restart_without_the_lost_one(tmp_path):
    async with start_cluster(tmp_path) as (faults, operator):
        await lose_machines(faults)
        await asyncio.sleep(30)
        statuses = await fetch_member_statuses(operator.config)
    assert any(status.state == "leader" for status in statuses)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record shows that the stop was clean")
async def test_cleanly_stopped_node_rejoins_a_running_one_without_the_lost_one(tmp_path):
    async with start_cluster(tmp_path) as (faults, operator):
        await (node := faults.machines[1].node).stop()
        await faults.machines[2].destroy()
        await node.start()
        await asyncio.sleep(30)
        statuses = await fetch_member_statuses(operator.config)
    assert any(status.state == "leader" for status in statuses)


@pytest.mark.xfail(strict=True, raises=MissingBlobError, reason="the import keeps the feature spaces")
async def test_import_replaces_a_catalog_whose_encoder_is_lost(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.blobs._MAX_INLINE_BYTES", 0)
    async with open_catalog(tmp_path, items := create_items(300)) as catalog:
        blob = (await read_head(catalog.store)).spaces[0].encoder
        await catalog.store.commit(expected={}, puts={}, deleted_ranges=list_content_ranges(blob.name))
        items.append(create_item(300))
        await CatalogWriter(catalog.store, tmp_path / "empty cache").import_items(
            items, accepts_data_loss=True
        )
