"""A cluster that began with one node keeps its data when an old or empty disk could form a group."""

import shutil
from pathlib import Path

import pytest
from aetcd import rpc

from fixtures.aggregation import FEATURE_SPACE, create_table, create_upload, intercept_stores, is_writing
from fixtures.cluster import create_items
from fixtures.etcd import EtcdCluster, back_up_first_version, write_value
from fixtures.processes import suspend_process
from fixtures.waiting import wait_until
from splitrank.admin.epoch_numbers import save_epoch
from splitrank.admin.operator import Operator
from splitrank.aggregation.log import EMPTY_HEAD, ShardLog
from splitrank.cluster.etcd.group import EtcdGroup
from splitrank.cluster.etcd.process import EtcdProcess
from splitrank.cluster.etcd.recovery import override_waiting_members
from splitrank.membership.connections import open_stores
from splitrank.model.shapes import DEFAULT_SHAPE, get_layout
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.etcd_client import RpcError
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.records import encode_record
from splitrank.versions.manifests import get_manifest_key, read_manifest, require_manifest
from splitrank.versions.releases import publish_initial_version

pytestmark = pytest.mark.slow


async def assert_value_survives(cluster):
    await cluster.wait_until_healthy()
    async with await open_stores(cluster.configs[1]) as stores:
        assert await stores.control.get_value("key") == b"acknowledged"


async def test_replacement_of_the_only_node_waits_for_that_node(tmp_path):
    async def get_decision():
        report = (await cluster.fetch_reports())[-1]
        return report and (report.has_leader or "no answer" in report.state) and report.state

    async with EtcdCluster(tmp_path, node_count=1) as cluster:
        await write_value(cluster, "key")
        new_index = await cluster.add_node(replaced_index=0)
        await cluster.kill(0)
        cluster.start(new_index)
        assert "no answer from node-1" in await wait_until(get_decision)
        cluster.start(0)
        await assert_value_survives(cluster)


@pytest.mark.parametrize("is_disk_empty", [False, True])
async def test_node_that_ran_alone_on_files_from_before_a_growth_is_rebuilt(tmp_path, is_disk_empty):
    async with EtcdCluster(tmp_path / "cluster", node_count=1) as cluster:
        await cluster.kill(0)
        shutil.copytree(cluster.get_store_directory(0), tmp_path / "image")
        cluster.start(0)
        cluster.start(await cluster.add_node(), await cluster.add_node())
        await cluster.wait_until_healthy()
        await write_value(cluster, "key")
        await cluster.kill(0, 1, 2)
        cluster.erase_disk(0)
        if not is_disk_empty:
            (tmp_path / "image").rename(cluster.get_store_directory(0))
        SecretFiles(cluster.configs[0].secrets_directory).topology.unlink()
        cluster.start(0)
        await cluster.find_leader()
        cluster.start(1, 2)
        await wait_until(SecretFiles(cluster.configs[0].secrets_directory).topology.exists)
        await assert_value_survives(cluster)


async def test_node_that_missed_a_restore_names_the_cause(tmp_path):
    async def get_cause():
        report = (await cluster.fetch_reports())[2]
        return report and "waiting" in report.state and "no answer from" not in report.state and report.state

    async with EtcdCluster(tmp_path) as cluster:
        await wait_until((cluster.get_store_directory(2) / "group-0/member/voter").exists)
        await cluster.kill(0, 1, 2)
        for index in (0, 1):
            cluster.erase_disk(index)
        cluster.start(0, 1)
        await override_waiting_members(cluster.configs[0])
        await cluster.wait_until_healthy()
        cluster.start(2)
        assert "lacks writes that node-3 holds" in await wait_until(get_cause)


async def kill_marked_voters(cluster, epoch=0):
    for config in cluster.configs:
        save_epoch(config, epoch)
    processes = [EtcdProcess(config, 0) for config in cluster.configs]
    await wait_until(
        lambda: all((mark := each.load_voter_mark()) and mark.epoch == epoch for each in processes)
    )
    await cluster.kill(0, 1, 2)


async def test_disks_survive_a_start_of_every_node_without_its_data_volume(tmp_path):
    def mount_volume(index):
        cluster.erase_disk(index)
        (tmp_path / f"volume-{index}").rename(cluster.get_store_directory(index))

    async def get_decision():
        report = (await cluster.fetch_reports())[0]
        return report and (report.has_leader or "lacks writes" in report.state) and report.state

    async with EtcdCluster(tmp_path / "cluster") as cluster:
        await write_value(cluster, "key")
        await kill_marked_voters(cluster)
        for index in range(3):
            cluster.get_store_directory(index).rename(tmp_path / f"volume-{index}")
        cluster.start(0, 1, 2)
        await cluster.wait_until_healthy()
        await cluster.stop(0)
        mount_volume(0)
        cluster.start(0)
        assert "lacks writes that node-1 holds" in await wait_until(get_decision)
        for index in (1, 2):
            await cluster.kill(index)
            mount_volume(index)
            cluster.start(index)
        await assert_value_survives(cluster)


async def test_volumes_that_are_mounted_under_running_nodes_replace_the_empty_store(tmp_path):
    def swap_directory(index):
        directory, other_directory = cluster.get_store_directory(index), tmp_path / f"other-{index}"
        directory.rename(tmp_path / "swapped")
        other_directory.mkdir(exist_ok=True)
        other_directory.rename(directory)
        (tmp_path / "swapped").rename(other_directory)

    async def wait_for_marks(expected):
        async def has_marks():
            marks = [report and report.voter_mark for report in await cluster.fetch_reports()]
            return all(mark and mark.may_have_versions == expected for mark in marks)

        await wait_until(has_marks)

    async with EtcdCluster(tmp_path / "cluster") as cluster:
        await back_up_first_version(cluster, tmp_path / "backup")
        await write_value(cluster, "key")
        await wait_for_marks(True)
        await cluster.kill(0, 1, 2)
        for index in range(3):
            swap_directory(index)
        cluster.start(0, 1, 2)
        await wait_for_marks(False)
        await cluster.wait_until_healthy()
        for index in range(3):
            swap_directory(index)
        await wait_for_marks(True)
        await assert_value_survives(cluster)
        await cluster.kill(2)
        swap_directory(2)  # This node loses its volume, and finds the empty store again.
        cluster.start(2)
        await assert_value_survives(cluster)


async def test_leftover_empty_log_group_is_rebuilt_and_never_replaces_the_real_one(tmp_path):
    def swap_directory(index):
        directory, other_directory = (
            cluster.get_store_directory(index) / "group-1",
            tmp_path / f"other-{index}",
        )
        directory.rename(tmp_path / "swapped")
        other_directory.mkdir(exist_ok=True)
        other_directory.rename(directory)
        (tmp_path / "swapped").rename(other_directory)

    async def restart_on_other_directories(*indexes):
        await wait_until(lambda: all(EtcdProcess(each, 1).load_voter_mark() for each in cluster.configs))
        await cluster.kill(*indexes)
        for index in indexes:
            swap_directory(index)
        cluster.start(*indexes)

    async def get_decision():
        report = (await cluster.fetch_reports(1))[2]
        return report and (report.has_leader or "lacks writes" in report.state) and report.state

    async with EtcdCluster(tmp_path / "cluster", settings={"store": {"log_group_count": 1}}) as cluster:
        await publish_initial_version(cluster.configs[0], cluster.stores, FEATURE_SPACE)
        await (log := ShardLog(cluster.stores, 0)).renew_fence()
        await log.register_fence()
        empty_mark = await wait_until((process := EtcdProcess(cluster.configs[2], 1)).load_voter_mark)
        head = await log.append_batch(EMPTY_HEAD, EMPTY_HEAD, create_table([create_upload()]))
        await cluster.kill(2)
        process.save_voter_mark(empty_mark)  # As if the node had stopped just after the first upload.
        await cluster.kill(0, 1)
        for index in range(3):
            swap_directory(index)
        cluster.start(0, 1, 2)
        await cluster.wait_until_healthy()
        await restart_on_other_directories(2)
        assert "lacks writes that node-3 holds" in await wait_until(get_decision)
        await restart_on_other_directories(0, 1)
        await cluster.wait_until_healthy()
        await restart_on_other_directories(2)
        assert "lacks writes" not in await wait_until(get_decision)
        await cluster.wait_until_healthy()
        assert await log.read_head() == head


async def test_group_restarts_although_one_disk_predates_its_restore(tmp_path):
    async with EtcdCluster(tmp_path / "cluster") as cluster:
        restore_backup = await back_up_first_version(cluster, tmp_path / "backup")
        await kill_marked_voters(cluster)
        cluster.get_store_directory(0).rename(tmp_path / "image")
        for index in (1, 2):
            cluster.erase_disk(index)
        cluster.start(0, 1, 2)
        await write_value(cluster, "key")
        await cluster.wait_until_healthy()
        await restore_backup()
        await kill_marked_voters(cluster, epoch=101)
        cluster.erase_disk(0)
        (tmp_path / "image").rename(cluster.get_store_directory(0))
        cluster.start(0, 1, 2)
        await assert_value_survives(cluster)


async def test_group_restarts_although_no_disk_records_a_removal_and_two_predate_a_growth(tmp_path):
    async with EtcdCluster(
        tmp_path / "cluster", settings={"store": {"absent_member_timeout_seconds": 3600}}
    ) as cluster:
        await cluster.kill(0, 1, 2)
        for index in (0, 1):
            shutil.copytree(cluster.get_store_directory(index), tmp_path / f"image-{index}")
        cluster.start(0, 1, 2)
        await cluster.wait_until_healthy()
        await cluster.kill(2)
        cluster.start(await cluster.add_node(), await cluster.add_node())
        await cluster.wait_until_healthy()
        await write_value(cluster, "key")
        processes = [EtcdProcess(config, 0) for config in cluster.configs]
        await wait_until(lambda: sum(member.is_voter for member in processes[3].load_members()) == 5)
        members = processes[3].load_members()
        request = rpc.MemberRemoveRequest(ID=(await processes[2].read_log()).member_id)
        await cluster.stores.control.client.members[0].cluster.MemberRemove(request)
        await wait_until(lambda: all(len(processes[index].load_members()) == 4 for index in (3, 4)))
        await cluster.kill(0, 1, 3, 4)
        for index in (0, 1):
            processes[index + 3].save_members(members)  # As if the power failed just after the removal.
            cluster.erase_disk(index)
            (tmp_path / f"image-{index}").rename(cluster.get_store_directory(index))
        cluster.start(*range(5))
        await assert_value_survives(cluster)


async def test_recovery_with_one_lost_and_one_old_disk_keeps_no_replaced_version(tmp_path):
    """The leader is isolated with the last commit of version 2, and the others then publish their own."""
    priors, requests = get_layout(DEFAULT_SHAPE).priors, []

    async def isolate_leader(name, keywords, call):
        if not requests and is_writing(keywords, get_manifest_key(2)):
            puts = [
                {"request_put": {"key": f"splitrank/{key}".encode(), "value": encode_record(key, value)}}
                for key, value in keywords["puts"].items()
            ]
            requests.append(rpc.TxnRequest(success=puts))
            followers = [*cluster.list_processes(old), *cluster.list_processes(lost)]
            for process in followers:
                suspend_process(process)
            with pytest.raises(RpcError):
                await stores.control.client.members[0].kv.Txn(requests[0], timeout=0.3)
            await cluster.kill(leader)
            for process in followers:
                process.kill()  # Their supervisors restart them, without the entry in their sockets.
        if requests:
            raise StoreUnavailableError("the leader is isolated")
        return await call()

    async with EtcdCluster(tmp_path / "cluster") as cluster:
        await Operator(cluster.configs[0], cluster.stores).import_catalog(create_items())
        leader = await cluster.find_leader()
        old, lost = (leader + 1) % 3, (leader + 2) % 3
        await cluster.kill(old)
        shutil.copytree(cluster.get_store_directory(old), tmp_path / "image")
        cluster.start(old)
        await cluster.wait_until_healthy()
        async with await open_stores(cluster.configs[leader]) as stores:
            operator = Operator(cluster.configs[leader], intercept_stores(stores, isolate_leader))
            with pytest.raises(StoreUnavailableError):
                await operator.publish_weights(2 * priors)
        await write_value(cluster, "key")
        await Operator(cluster.configs[old], cluster.stores).publish_weights(3 * priors)
        published = await require_manifest(cluster.stores.control, 2)
        await cluster.kill(old, lost)
        cluster.erase_disk(old)
        (tmp_path / "image").rename(cluster.get_store_directory(old))
        cluster.start(leader, old)
        await override_waiting_members(cluster.configs[leader])
        await cluster.wait_until_healthy()
        assert await cluster.stores.control.get_value("key") is None
        assert await read_manifest(cluster.stores.control, 2) in (None, published)


async def test_member_saves_no_record_to_a_volume_that_hides_its_directory(tmp_path, monkeypatch):
    fetch_position, save_members = EtcdGroup.fetch_members_position, EtcdProcess.save_members
    hidden_position, saved_positions = (1, 2**40), []

    async def mount_volume(group, members):
        monkeypatch.setattr(EtcdGroup, "fetch_members_position", fetch_position)
        directory = Path(group._config.data_directory, "store", "group-0")
        directory.rename(tmp_path / "hidden")
        directory.mkdir()
        return hidden_position

    def record_position(process, members, position=(0, 0), **options):
        saved_positions.append(position)
        save_members(process, members, position, **options)

    monkeypatch.setattr(EtcdGroup, "fetch_members_position", mount_volume)
    monkeypatch.setattr(EtcdProcess, "save_members", record_position)
    async with EtcdCluster(tmp_path / "cluster") as cluster:
        await wait_until((tmp_path / "hidden").exists)
        await wait_until(lambda: sum(map(any, saved_positions)) >= len(cluster.configs))
    assert hidden_position not in saved_positions


async def test_volume_that_is_mounted_while_a_record_is_saved_does_not_get_it(tmp_path, monkeypatch):
    save_members, mounted_names = EtcdProcess.save_members, []

    def mount_volume_and_save(process, members, position=(0, 0), **options):
        if not (any(position) and process.directory == directory and not mounted_names):
            return save_members(process, members, position, **options)
        directory.rename(tmp_path / "hidden")
        directory.mkdir()
        try:
            return save_members(process, members, position, **options)
        finally:
            mounted_names.append([each.name for each in directory.iterdir()])

    monkeypatch.setattr(EtcdProcess, "save_members", mount_volume_and_save)
    cluster = EtcdCluster(tmp_path / "cluster")
    directory = cluster.get_store_directory(0) / "group-0"
    async with cluster:
        [names] = await wait_until(lambda: mounted_names)
    assert "members.json" not in names
