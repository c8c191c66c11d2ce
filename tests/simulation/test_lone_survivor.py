"""`store recover` on the one node of three whose member has a commit, but whose disk refused its files."""

import asyncio

import pytest

from fixtures.cluster import create_items
from fixtures.waiting import wait_until
from splitrank.catalog.blobs import BlobStore
from splitrank.catalog.writer import CatalogWriter
from splitrank.cluster.node_changes import wait_for_departure
from splitrank.files.client import FileStore
from splitrank.simulation.scenarios.file_invariants import get_copy_path
from splitrank.simulation.virtual.machines import get_node_host
from tests.simulation.test_resume import start_cluster

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]

ITEMS = create_items(50)


@pytest.fixture(autouse=True)
def file_every_blob(monkeypatch):
    monkeypatch.setattr(BlobStore, "min_file_bytes", 0)


@pytest.fixture
def treat_blobs_as_large(monkeypatch):
    monkeypatch.setattr("splitrank.catalog.blobs._MAX_PREFERRED_CHUNKED_BYTES", 0, raising=False)


async def lose_majority_after_write(faults, write):
    (disk := get_node_host(faults.machines[0].node).disk).free_bytes = 0
    await write()
    await asyncio.sleep(1)
    for machine in (lost_machines := faults.machines[1:]):
        await machine.destroy()
    disk.end_faults()
    await faults.procedures.recover_store()
    return lost_machines


async def check_catalog(faults, operator, cache_directory):
    await faults.procedures.wait_for_store()
    await faults.cluster.wait_until_ready()
    writer = CatalogWriter(operator.stores.control, cache_directory)
    assert len(await writer.find_items(item.item_id for item in ITEMS)) == len(ITEMS)


async def test_survivor_has_the_whole_catalog(tmp_path):
    async with start_cluster(tmp_path / "cluster") as (faults, operator):
        lost_machines = await lose_majority_after_write(faults, lambda: operator.import_catalog(ITEMS))
        await asyncio.wait_for(faults.procedures.replace_machines(lost_machines), 100)
        await check_catalog(faults, operator, tmp_path / "cache")


@pytest.mark.usefixtures("treat_blobs_as_large")
async def test_lost_file_of_an_interrupted_import_delays_no_departure(tmp_path):
    async with start_cluster(tmp_path / "cluster") as (faults, operator):
        blobs = BlobStore(operator.stores.control, tmp_path / "cache")
        lost_machines = await lose_majority_after_write(faults, lambda: blobs.put_blob(bytes(5000)))
        await asyncio.wait_for(faults.procedures.replace_machines(lost_machines), 100)
        await faults.procedures.wait_for_store()


@pytest.mark.usefixtures("treat_blobs_as_large")
async def test_departure_names_the_import_that_replaces_a_lost_catalog(tmp_path):
    async with start_cluster(tmp_path / "cluster") as (faults, operator):
        lost_machines = await lose_majority_after_write(faults, lambda: operator.import_catalog(ITEMS))
        for machine in lost_machines:
            await (await faults.procedures.add_store_machine(machine, is_replacement=True)).start_if_due()
        stages = []
        departure = asyncio.create_task(
            wait_for_departure(operator.config, "node-2", 300, lambda stage, _: stages.append(stage))
        )
        await wait_until(lambda: "catalog import FILE --accept-data-loss" in "".join(stages), 100)
        await operator.import_catalog(ITEMS, accepts_data_loss=True)
        await departure
        for machine in lost_machines:
            await faults.procedures.remove_machine(machine)
        await check_catalog(faults, operator, tmp_path / "cache")


async def test_advised_import_deletes_a_lost_blob_that_the_catalog_does_not_use(tmp_path):
    async with start_cluster(tmp_path / "cluster") as (faults, operator):
        blob = await BlobStore(operator.stores.control, tmp_path / "cache").put_blob(bytes(5000))
        entry = await (files := FileStore(operator.stores.control)).get_entry(f"catalog/{blob.name}")
        for machine in faults.machines:
            get_copy_path(machine, 0, entry).unlink()
        await operator.import_catalog(ITEMS, accepts_data_loss=True)
        assert await files.get_entry(entry.key) is None
