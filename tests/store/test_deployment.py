"""Group placement, an external etcd, access control and silent members."""

import asyncio
import contextlib
from collections import Counter

import pytest
from msgspec.structs import replace

from fixtures.etcd import EtcdCluster
from fixtures.waiting import wait_until
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.etcd.supervision import run_etcd_members
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.store import StoreConfig
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores
from splitrank.membership.placement import get_client_url, get_group_nodes, get_supervised_groups
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.etcd_client import EtcdClient, MemberConnection
from splitrank.store.interface import StoreUnavailableError


def create_config(directory, node_count, **store_settings):
    return LocalCluster.create(directory, node_count=node_count, settings={"store": store_settings}).config


@pytest.mark.parametrize(("node_count", "expected_size"), [(3, 3), (4, 3), (5, 5), (16, 5)])
def test_groups_spread_evenly_over_the_nodes(tmp_path, node_count, expected_size):
    config = create_config(tmp_path, node_count, log_group_count=4)
    groups = [get_group_nodes(config, index) for index in range(5)]
    assert {len(set(nodes)) for nodes in groups} == {expected_size}
    member_counts = Counter(node for nodes in groups for node in nodes)
    assert max(member_counts.values()) - min(member_counts[node] for node in config.nodes) <= 1


async def test_missing_etcd_names_the_remedy(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", "")
    with pytest.raises(SplitRankError, match="apt install etcd-server"):
        await run_etcd_members(create_config(tmp_path, 3))


async def test_log_groups_are_separate_from_the_control_group(tmp_path):
    async with EtcdCluster(tmp_path, node_count=1, settings={"store": {"log_group_count": 2}}) as cluster:
        for shard in range(4):
            await cluster.stores.get_shard_store(shard).commit(expected={}, puts={str(shard): b""})
        keys = [[key for key, _ in await store.get_range("0", "9", 9)] for store in cluster.stores.groups]
        assert keys == [[], ["0", "2"], ["1", "3"]]


async def test_external_etcd_is_used_and_requires_its_own_certificates(tmp_path):
    async with EtcdCluster(tmp_path / "external", node_count=1) as external:
        url, other_config = get_client_url(external.configs[0].address, 0), create_config(tmp_path, 3)
        tls_directory = external.configs[0].secrets_directory
        settings = StoreConfig(
            backend="etcd", external_endpoints=(url,), external_tls_directory=str(tls_directory)
        )
        config = replace(other_config, store=settings)
        assert get_supervised_groups(config) == []
        stores = await open_stores(config)
        assert await stores.control.commit(expected={}, puts={"key": b"value"})
        await stores.close()
        assert await external.stores.control.get_value("key") == b"value"

        # This client trusts the server, but presents a certificate of another authority.
        untrusted_files = SecretFiles(other_config.secrets_directory)
        untrusted_files.ca_certificate.write_bytes(SecretFiles(tls_directory).ca_certificate.read_bytes())
        client = EtcdClient([url], untrusted_files)
        with pytest.raises(StoreUnavailableError):
            await client.call_any_member(MemberConnection.get_status, timeout=1)
        await client.close()
        report_client = ReportClient(
            replace(external.configs[0], secrets_directory=untrusted_files.directory)
        )
        assert await report_client.fetch_reports(0, accept_data_loss=True) == {"node-1": None}
        await report_client.close()


async def test_client_leaves_a_silent_member_and_reports_a_missing_quorum(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        store = cluster.stores.control
        assert await store.commit(expected={"head": None}, puts={"head": b"1"})
        cluster.list_processes(0)[0].suspend()
        with pytest.raises(StoreUnavailableError, match="outcome of a commit is unknown"):
            await store.commit(expected={"head": b"1"}, puts={"head": b"lost"})

        async def commit_once():
            with contextlib.suppress(StoreUnavailableError):
                return await store.commit(expected={}, puts={"head": b"2"})

        await wait_until(commit_once)
        cluster.list_processes(0)[0].resume()  # It now forwards the commit that it had received.
        await cluster.wait_until_healthy()
        assert await store.get_value("head") == b"2"
        await cluster.kill(1, 2)
        with pytest.raises(StoreUnavailableError, match="splitrank store status"):
            await store.get_value("head")


async def test_group_at_its_quota_refuses_writes_and_still_admits_a_member(tmp_path):
    async with EtcdCluster(tmp_path, settings={"store": {"quota_bytes": 4 << 20}}) as cluster:
        store = cluster.stores.control
        with pytest.raises(StoreUnavailableError, match="space exceeded"):
            for index in range(1000):
                await store.commit(expected={}, puts={f"{index:03}": bytes(1 << 18)})
                await asyncio.sleep(0.02)
        assert await store.get_usage_fraction() > 0.7
        await cluster.kill(2)
        cluster.start(2)
        await cluster.wait_until_healthy()
        assert await store.get_value("000") == bytes(1 << 18)
