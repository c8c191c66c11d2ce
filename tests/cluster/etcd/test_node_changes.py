"""Store nodes are added, removed and replaced while real members run."""

import asyncio
import shutil

import pytest
from cryptography import x509
from msgspec.structs import replace

from fixtures.etcd import EtcdCluster, write_value
from fixtures.waiting import wait_until
from splitrank.cluster import node_changes
from splitrank.cluster.certificates import generate_cluster_secrets
from splitrank.cluster.etcd.recovery import override_waiting_members
from splitrank.cluster.node_changes import add_store_node, remove_store_node, wait_for_departure
from splitrank.config.node import ConfigError, load_node_config
from splitrank.membership import topology
from splitrank.membership.connections import open_stores
from splitrank.membership.topology import get_topology
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.fencing import FencedError, fence_store
from splitrank.store.interface import StoreUnavailableError

pytestmark = pytest.mark.slow


async def wait_for_voters(cluster, *indexes):
    expected = {(cluster.configs[index].name, True) for index in indexes}

    async def has_voters():
        reports = [
            report
            for index in range(len(cluster.stores.groups))
            for report in await cluster.fetch_reports(index)
        ]
        return all(
            report
            and report.has_leader
            and {(each.name, each.is_voter) for each in report.members} == expected
            for report in reports
        )

    await wait_until(has_voters)
    for index in indexes:
        stores = await open_stores(cluster.configs[index])
        assert await stores.control.get_value("key") == b"acknowledged"
        await stores.close()


async def test_cluster_grows_to_five_and_shrinks_to_three_without_its_leader(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await write_value(cluster, "key")
        cluster.start(await cluster.add_node(), await cluster.add_node())
        await wait_for_voters(cluster, *range(5))
        while (leader := await cluster.find_leader()) == 0:  # The fixture needs the first node.
            await cluster.kill(0)
            cluster.start(0)
            await wait_for_voters(cluster, *range(5))
        lost, *kept = (index for index in reversed(range(5)) if index != leader)
        for index in (leader, lost):
            await remove_store_node(cluster.configs[0], cluster.configs[index].name)
            if index == lost:
                await cluster.kill(lost)
            await wait_for_departure(cluster.configs[0], cluster.configs[index].name, 120)
        await cluster.kill(leader, *kept)
        cluster.start(*kept)
        await wait_for_voters(cluster, *kept)


async def test_replacement_covers_every_group_and_reaches_a_node_with_its_original_files(tmp_path):
    async with EtcdCluster(tmp_path, settings={"store": {"log_group_count": 1}}) as cluster:
        await cluster.kill(2)
        await write_value(cluster, "key")
        cluster.start(await cluster.add_node(replaced_index=2))
        await wait_for_voters(cluster, 0, 1, 3)
        await cluster.kill(0, 1, 3)
        cluster.erase_disk(1)
        SecretFiles(cluster.configs[1].secrets_directory).topology.unlink()
        cluster.start(*range(4))  # The replaced node returns too, and knows nothing of its removal.
        await wait_for_voters(cluster, 0, 1, 3)
        await wait_until(lambda: get_topology(cluster.configs[2]).revision and not cluster.list_processes(2))


async def test_lost_majority_is_replaced_at_new_addresses(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await write_value(cluster, "key")
        await wait_for_voters(cluster, 0, 1, 2)
        paused_writer = await fence_store(cluster.stores.control)
        await cluster.kill(1, 2)
        await override_waiting_members(cluster.configs[0])
        cluster.start(await cluster.add_node(replaced_index=1), await cluster.add_node(replaced_index=2))
        await wait_for_voters(cluster, 0, 3, 4)
        await write_value(cluster, "later")
        with pytest.raises(FencedError):
            await paused_writer.commit(expected={}, puts={"key": b"outdated"})


async def test_paused_removal_is_checked_again_against_a_later_one(tmp_path, monkeypatch):
    read_topology, paused, resumed = topology.read_topology, asyncio.Event(), asyncio.Event()

    async def pause_after_read(*arguments):
        monkeypatch.undo()
        result = await read_topology(*arguments)
        paused.set()
        await resumed.wait()
        return result

    async with EtcdCluster(tmp_path, node_count=4) as cluster:
        monkeypatch.setattr(topology, "read_topology", pause_after_read)
        removal = asyncio.create_task(remove_store_node(cluster.configs[0], "node-3"))
        await paused.wait()
        await remove_store_node(cluster.configs[1], "node-4")
        resumed.set()
        with pytest.raises(ConfigError, match="at least 3 store nodes"):
            await removal


async def test_old_disk_that_lists_a_replaced_node_does_not_make_the_store_wait_for_it(tmp_path):
    async with EtcdCluster(tmp_path / "cluster") as cluster:
        await cluster.kill(1)
        shutil.copytree(cluster.get_store_directory(1), tmp_path / "old-disk")
        cluster.start(1)
        await write_value(cluster, "key")
        cluster.start(await cluster.add_node(replaced_index=2))
        await wait_for_voters(cluster, 0, 1, 3)
        await cluster.kill(0, 1, 2, 3)
        cluster.erase_disk(1)
        (tmp_path / "old-disk").rename(cluster.get_store_directory(1))
        cluster.start(0, 1, 3)
        await wait_for_voters(cluster, 0, 1, 3)


async def test_survivor_restarts_during_the_replacement_of_a_lost_node(tmp_path):
    async def has_two_members():
        return all(report and len(report.members) == 2 for report in (await cluster.fetch_reports())[:2])

    async with EtcdCluster(tmp_path) as cluster:
        await write_value(cluster, "key")
        await cluster.kill(2)
        new_index = await cluster.add_node(replaced_index=2)
        await wait_until(has_two_members)
        await cluster.kill(1)
        cluster.start(1, new_index)
        await wait_for_voters(cluster, 0, 1, new_index)


async def test_removal_waits_for_a_store_that_is_restarting(tmp_path):
    async with EtcdCluster(tmp_path, node_count=4) as cluster:
        await cluster.kill(0, 1, 2)
        removal = asyncio.create_task(remove_store_node(cluster.configs[0], "node-4"))
        with pytest.raises(StoreUnavailableError):  # So the removal's first attempt fails too.
            await cluster.stores.control.get_value("key")
        cluster.start(0, 1, 2)
        await removal
        await wait_for_departure(cluster.configs[0], "node-4")


async def test_repeated_change_takes_a_new_public_host(tmp_path):
    async with EtcdCluster(tmp_path / "cluster") as cluster:
        config, old_address = cluster.configs[0], cluster.configs[2].address
        for public_host, expected in (
            ("a.example", "a.example"),
            ("b.example", "b.example"),
            ("", "b.example"),
        ):
            address = replace(old_address, public_host=public_host)
            path = await add_store_node(
                config, address, tmp_path / "new", data_directory=tmp_path, replaced_name=address.name
            )
            assert load_node_config(path).address == replace(address, public_host=expected)
            certificate = x509.load_pem_x509_certificate((path.parent / "secrets/gateway.crt").read_bytes())
            names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
            assert x509.DNSName(expected) in names


async def test_repeated_change_takes_rotated_token_keys(tmp_path):
    async with EtcdCluster(tmp_path / "cluster") as cluster:
        config, address = cluster.configs[0], cluster.configs[2].address
        for _ in range(2):
            keys_path = config.secrets_directory / "token-keys.json"
            keys_path.write_bytes(generate_cluster_secrets().token_keys)
            path = await add_store_node(
                config, address, tmp_path / "new", data_directory=tmp_path, replaced_name=address.name
            )
            assert (path.parent / "secrets/token-keys.json").read_bytes() == keys_path.read_bytes()


async def test_change_takes_token_keys_that_were_rotated_while_it_waited(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path / "cluster") as cluster:
        config, address = cluster.configs[0], cluster.configs[2].address
        keys_path = config.secrets_directory / "token-keys.json"

        async def rotate_and_update(*arguments):
            keys_path.write_bytes(generate_cluster_secrets().token_keys)
            return await topology.update_topology(*arguments)

        monkeypatch.setattr(node_changes, "update_topology", rotate_and_update)
        path = await add_store_node(
            config, address, tmp_path / "new", data_directory=tmp_path, replaced_name=address.name
        )
        assert (path.parent / "secrets/token-keys.json").read_bytes() == keys_path.read_bytes()


async def test_three_survivors_of_five_restart_after_the_lost_nodes_were_removed(tmp_path):
    async with EtcdCluster(tmp_path, node_count=5) as cluster:
        await cluster.kill(*range(5))
        cluster.start(0, 1, 2)
        await override_waiting_members(config := cluster.configs[0])
        for name in ("node-4", "node-5"):
            await remove_store_node(config, name)
        await wait_for_departure(config, "node-4")
        await write_value(cluster, "key")
        await cluster.kill(0, 1, 2)
        cluster.start(0, 1, 2)
        await cluster.wait_until_healthy()
        assert await cluster.stores.control.get_value("key") == b"acknowledged"
