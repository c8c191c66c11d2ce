"""The settings that place the upload logs cannot change in an existing cluster."""

import contextlib
from pathlib import Path

import pytest
from msgspec.structs import replace

from fixtures.aggregation import FEATURE_SPACE, create_device_id, create_table, create_upload, open_harness
from fixtures.cluster import create_items
from fixtures.etcd import EtcdCluster
from fixtures.waiting import wait_until
from splitrank.admin.backup import create_backup
from splitrank.admin.operator import Operator
from splitrank.aggregation.log import EMPTY_HEAD, ShardLog
from splitrank.cluster.etcd.recovery import (
    check_recovery_finished,
    confirm_fixed_settings,
    has_lost_log,
    recover_groups,
)
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.supervisor import run_node
from splitrank.config.node import ConfigError, NodeConfig
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores
from splitrank.membership.fixed_settings import has_saved_settings
from splitrank.membership.topology import get_topology, save_topology
from splitrank.store.fencing import fence_store, register_log_incarnation
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.sqlite import SqliteStore
from splitrank.store.stores import Stores
from splitrank.versions.releases import publish_initial_version, publish_now


def change_store_settings(config: NodeConfig, **settings: int) -> NodeConfig:
    return replace(config, store=replace(config.store, **settings))


async def publish_first_version(config: NodeConfig, stores: Stores) -> object:
    with contextlib.suppress(StoreUnavailableError):
        return await publish_initial_version(config, stores, FEATURE_SPACE) or True
    return None


@pytest.mark.slow
async def test_node_and_commands_refuse_another_placement(tmp_path: Path) -> None:
    settings = {"store": {"backend": "etcd", "log_group_count": 1}}
    async with LocalCluster.create(tmp_path, settings=settings) as cluster:
        async with await open_stores(cluster.config) as stores:
            await wait_until(lambda: publish_first_version(cluster.config, stores))
        await wait_until(lambda: has_saved_settings(cluster.config))
        await (node := cluster.nodes[0]).kill()
        for settings, message in [
            ({"log_group_count": 0}, "log_group_count is 0, but this node has run with 1"),
            ({"log_group_count": 2}, "log_group_count is 2, but this node has run with 1"),
            ({"member_count": 5}, "member_count is 5, but this node has run with unset"),
        ]:
            config = change_store_settings(node.config, **settings)
            with pytest.raises(ConfigError, match=message):
                await open_stores(config)
            with pytest.raises(ConfigError, match=message):
                await run_node(config, node.config_path)
        await (await open_stores(node.config)).close()


async def test_empty_node_refuses_more_log_groups_than_its_topology_has(tmp_path: Path) -> None:
    config = LocalCluster.create(tmp_path, node_count=3).config
    save_topology(config, replace(get_topology(config), revision=1))
    with pytest.raises(ConfigError, match="is 1, but this cluster was created with 0"):
        await open_stores(change_store_settings(config, log_group_count=1))


async def test_records_that_a_changed_log_group_count_left_are_ignored(tmp_path: Path) -> None:
    config = LocalCluster.create(tmp_path / "cluster").config
    async with SqliteStore(tmp_path / "control") as control, SqliteStore(tmp_path / "log") as log_store:
        await (operator := Operator(config, Stores((control, log_store)))).import_catalog(create_items())
        await register_log_incarnation(control, await fence_store(log_store), 0)
        assert not await has_lost_log(Stores((control,)))
        for store in (control, log_store):
            await store.commit(expected={}, puts={"shards/0000/barrier": b"barrier"})
        assert (await create_backup(operator, tmp_path / "backup", lambda *_: None)).version == 1


async def test_erasure_refuses_another_shard_count(tmp_path: Path) -> None:
    async with open_harness(tmp_path) as harness:
        config = replace(harness.config, aggregation=replace(harness.config.aggregation, shard_count=1))
        with pytest.raises(SplitRankError, match="shard_count is 1"):
            await Operator(config, harness.stores).erase_devices(["device"])


@pytest.mark.slow
@pytest.mark.parametrize(("created_count", "changed_count"), [(0, 1), (1, 0), (1, 2)])
async def test_count_that_changed_before_it_was_saved_is_neither_saved_nor_recovered(
    tmp_path: Path, created_count: int, changed_count: int
) -> None:
    """This is the state after a change together with the upgrade from release 0.3.0."""
    async with EtcdCluster(tmp_path, node_count=1, settings={"store": {"log_group_count": 2}}) as cluster:
        created, changed = (
            change_store_settings(cluster.configs[0], log_group_count=count)
            for count in (created_count, changed_count)
        )
        async with await open_stores(created) as stores, await open_stores(changed) as changed_stores:
            await publish_initial_version(created, stores, FEATURE_SPACE)
            uploads = create_table([create_upload(device_id=create_device_id(1))])
            await ShardLog(stores, 1).append_batch(EMPTY_HEAD, EMPTY_HEAD, uploads)
            await publish_now(created, stores)
            with pytest.raises(ConfigError, match="set it back"):
                await check_recovery_finished(changed)
            with pytest.raises(ConfigError, match="set it back"):
                await recover_groups(changed, timeout=120)
            await confirm_fixed_settings(changed, changed_stores)
            await check_recovery_finished(created)
            await confirm_fixed_settings(created, stores)
        with pytest.raises(ConfigError, match="this node has run with"):
            await open_stores(changed)


async def test_store_status_refuses_another_shard_count(tmp_path: Path) -> None:
    """A rolling restart then stops at its first node."""
    config = LocalCluster.create(tmp_path).config
    async with await open_stores(config) as stores:
        await publish_initial_version(config, stores, FEATURE_SPACE)
    await check_recovery_finished(config)
    with pytest.raises(SplitRankError, match="shard_count is 1"):
        await check_recovery_finished(replace(config, aggregation=replace(config.aggregation, shard_count=1)))
