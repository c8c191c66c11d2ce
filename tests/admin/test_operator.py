import asyncio
import signal

import msgspec
import pytest

from fixtures.admin import read_metric
from fixtures.cluster import create_items, run_cluster
from fixtures.waiting import wait_until
from splitrank.admin import operator as operator_module
from splitrank.admin.operator import open_operator
from splitrank.admin.preloading import wait_for_preloading
from splitrank.admin.reports import NodeReport, read_reports, write_report
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.membership.heartbeats import send_heartbeat
from splitrank.membership.probes import is_gateway_ready

pytestmark = pytest.mark.slow


async def test_rollback_keeps_its_feature_space_from_delayed_maintenance(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items())
        await operator.reencode_catalog()
        await operator.catalog.record_served_space()
        await operator.reencode_catalog()
        rollback = await operator.roll_back(1)
        # Maintenance read the served model before the rollback, and commits after it.
        await operator.catalog.record_served_space()
        assert rollback.model.feature_space in (await operator.catalog.get_summary()).feature_spaces


@pytest.mark.parametrize("is_rollback", [True, False])
async def test_space_that_is_dropped_while_nodes_load_it_is_not_published(tmp_path, monkeypatch, is_rollback):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items())
        await operator.reencode_catalog()

        async def release_twice(*_):
            monkeypatch.undo()
            for _ in range(2):
                await operator.reencode_catalog()
                await operator.catalog.record_served_space()

        monkeypatch.setattr(operator_module, "wait_for_preloading", release_twice)
        with pytest.raises(SplitRankError, match="feature space"):
            await (operator.roll_back(1) if is_rollback else operator.reencode_catalog())


async def test_reencoding_is_published_only_after_every_worker_has_loaded_it(tmp_path, monkeypatch):
    monkeypatch.setattr(operator_module, "_PRELOAD_TIMEOUT_SECONDS", 600)
    async with run_cluster(tmp_path, settings={"gateway": {"worker_count": 2}}) as (cluster, operator):
        node = cluster.nodes[0]

        async def get_loaded_spaces():
            report = (await read_reports(operator.stores.control)).get(node.config.name, NodeReport())
            return report.loaded_feature_spaces

        async def has_stored_new_space():
            return len((await operator.catalog.get_summary()).feature_spaces) == 2

        await wait_until(lambda: read_metric(node.config, "splitrank_catalog_loaded_replicas") == 2)
        await wait_until(get_loaded_spaces)
        worker = next(process for process in node.list_processes() if "gateway" in process.cmdline())
        # A probe that reaches the paused worker would fail, and the node would not be waited for.
        monkeypatch.setattr("splitrank.membership.heartbeats.MembershipFollower.is_ready", lambda *_: True)
        worker.send_signal(signal.SIGSTOP)
        try:
            release = asyncio.create_task(operator.reencode_catalog())
            await wait_until(has_stored_new_space)
            await asyncio.sleep(4)
            assert await operator.get_latest_version() == 1
        finally:
            worker.send_signal(signal.SIGCONT)
        assert (await release).model.feature_space.hex() in await get_loaded_spaces()


async def test_slow_dead_or_older_node_does_not_block_a_release(tmp_path, caplog):
    config = LocalCluster.create(tmp_path).config
    async with open_operator(config) as operator:
        store = operator.stores.control
        await send_heartbeat(store, config.name, is_ready=True)
        older_report = msgspec.msgpack.encode({"model_version": 1})
        await store.commit(expected={}, puts={f"reports/{config.name}": older_report})
        await wait_for_preloading(config, store, b"new", timeout_seconds=600)
        await write_report(store, config.name, NodeReport(loaded_feature_spaces=[]))
        await wait_for_preloading(config, store, b"new", timeout_seconds=600)  # The heartbeats have stopped.
        assert not caplog.text
        await wait_for_preloading(config, store, b"new", timeout_seconds=1.5)
        assert f"{config.name} did not report loading it" in caplog.text


async def test_failed_readiness_probes_are_not_counted_as_refusals(tmp_path):
    settings = {"gateway": {"worker_count": 1}}
    async with (
        LocalCluster.create(tmp_path, settings=settings) as cluster,
        open_operator(cluster.config) as operator,
    ):
        config = cluster.config
        await wait_until(lambda: read_metric(config, "splitrank_catalog_replicas"))
        assert not await is_gateway_ready(config)
        await operator.import_catalog(create_items())
        await wait_until(lambda: read_metric(config, "splitrank_gateway_model_version"))
        assert read_metric(config, "splitrank_gateway_connection_events_total") > 0
        assert read_metric(config, "splitrank_gateway_refusals_total") == 0
