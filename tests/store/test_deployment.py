"""Group placement, an external etcd, access control and silent members."""

import contextlib
import shutil
import ssl
from collections import Counter

import aiohttp
import psutil
import pytest
from msgspec.structs import replace

from fixtures.etcd import EtcdCluster
from fixtures.processes import suspend_process
from fixtures.waiting import wait_until
from splitrank.cluster.etcd.decision_table import Override
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.store_node import run_store_services
from splitrank.config.store import StoreConfig
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores
from splitrank.membership.placement import (
    get_client_url,
    get_group_nodes,
    get_peer_url,
    get_supervised_groups,
)
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.etcd import EtcdStore
from splitrank.store.etcd_client import EtcdClient, MemberConnection, has_read_defect
from splitrank.store.fencing import fence_store
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.sqlite import SqliteStore


def create_config(directory, node_count, **store_settings):
    return LocalCluster.create(directory, node_count=node_count, settings={"store": store_settings}).config


@pytest.mark.parametrize(("node_count", "expected_size"), [(3, 3), (4, 3), (5, 5), (16, 5)])
@pytest.mark.slow
def test_groups_spread_evenly_over_the_nodes(tmp_path, node_count, expected_size):
    config = create_config(tmp_path, node_count, log_group_count=4)
    groups = [get_group_nodes(config, index) for index in range(5)]
    assert {len(set(nodes)) for nodes in groups} == {expected_size}
    member_counts = Counter(node for nodes in groups for node in nodes)
    assert max(member_counts.values()) - min(member_counts[node] for node in config.nodes) <= 1


async def test_missing_etcd_names_the_remedy(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", "")
    with pytest.raises(SplitRankError, match="apt install etcd-server"):
        await run_store_services(create_config(tmp_path, 3))


@pytest.mark.parametrize("output", ["etcd Version: 3.3.25", "etcd Version: 3.40.0", "unknown flag"])
def test_etcd_with_an_unverified_log_format_is_refused(tmp_path, monkeypatch, output):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho {output}")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(SplitRankError, match=r"log format is unverified; install etcd 3\.4 or 3\.5"):
        create_config(tmp_path / "cluster", 3)


async def test_sqlite_files_are_private_whether_new_or_existing(tmp_path):
    for _ in range(2):
        async with SqliteStore(tmp_path / "store.sqlite3") as store:
            await store.commit(expected={}, puts={"key": b"device identifier"})
            paths = [path for path in tmp_path.iterdir() if path.stat().st_size]
            assert [path.stat().st_mode & 0o777 for path in paths] == [0o600] * 3
        (tmp_path / "store.sqlite3").chmod(0o644)


@pytest.mark.slow
async def test_log_groups_are_separate_from_the_control_group(tmp_path):
    async with EtcdCluster(tmp_path, node_count=1, settings={"store": {"log_group_count": 2}}) as cluster:
        for shard in range(4):
            await cluster.stores.get_shard_store(shard).commit(expected={}, puts={str(shard): b""})
        keys = [[key for key, _ in await store.get_range("0", "9", 9)] for store in cluster.stores.groups]
        assert keys == [[], ["0", "2"], ["1", "3"]]


@pytest.mark.slow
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
        assert await report_client.fetch_reports(0, overrides={"node-1": Override("", 0, frozenset())}) == {
            "node-1": None
        }
        await report_client.close()


@pytest.mark.slow
async def test_client_follows_each_of_its_tls_files(tmp_path):
    async def is_connected():
        with contextlib.suppress(StoreUnavailableError):
            return await store.client.call_any_member(MemberConnection.get_status, timeout=1)

    async with EtcdCluster(tmp_path / "external", node_count=1) as external:
        valid_directory = external.configs[0].secrets_directory
        other_directory = create_config(tmp_path, 3).secrets_directory
        for name in ("node.crt", "node.key", "ca.crt"):
            directory = shutil.copytree(valid_directory, tmp_path / name)
            shutil.copy(other_directory / name, directory)
            url = get_client_url(external.configs[0].address, 0)
            async with EtcdStore(EtcdClient([url], SecretFiles(directory))) as store:
                assert not await is_connected()
                shutil.copy(valid_directory / name, directory)
                await wait_until(is_connected)


@pytest.mark.slow
async def test_client_leaves_a_silent_member_and_reports_a_missing_quorum(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.store.etcd_client._FAILBACK_INTERVAL_SECONDS", 3600)
    async with EtcdCluster(tmp_path) as cluster:
        store = cluster.stores.control
        assert await store.commit(expected={"head": None}, puts={"head": b"1"})
        # After a slow answer, the client may already have moved from the first member.
        (process,) = cluster.list_processes(store.client.members.index(store.client.get_responsive_member()))
        suspend_process(process)
        # Its threads answer requests until one of them has been scheduled to take the signal.
        await wait_until(
            lambda: all(
                psutil.Process(each.id).status() == psutil.STATUS_STOPPED for each in process.threads()
            )
        )
        with pytest.raises(StoreUnavailableError, match="outcome of a commit is unknown"):
            await store.commit(expected={"head": b"1"}, puts={"head": b"lost"})

        async def commit_once():
            with contextlib.suppress(StoreUnavailableError):
                return await store.commit(expected={}, puts={"head": b"2"})

        await wait_until(commit_once)
        process.resume()  # It now forwards the commit that it had received.
        await cluster.wait_until_healthy()
        assert await store.get_value("head") == b"2"
        await cluster.kill(1, 2)
        with pytest.raises(StoreUnavailableError, match="splitrank store status"):
            await store.get_value("head")


@pytest.mark.parametrize("has_written", [False, True])
async def test_paused_process_confirms_no_commit_to_an_erased_sqlite_file(tmp_path, has_written):
    path = tmp_path / "data" / "store.sqlite3"
    async with SqliteStore(path) as earlier, SqliteStore(path) as paused, SqliteStore(path) as restored:
        await fence_store(paused if has_written else earlier)
        writer = await fence_store(paused)
        shutil.rmtree(path.parent)
        await restored.commit(expected={}, puts={"key": b"restored"})
        with pytest.raises(StoreUnavailableError, match="erased"):
            await writer.commit(expected={}, puts={"key": b"outdated"})
        async with SqliteStore(path) as later:
            assert await later.get_value("key") == b"restored"


@pytest.mark.parametrize(
    ("version", "expected"),
    [
        *[(version, True) for version in ("3.4.41", "3.5.27", "3.6.8", "3.6.9-rc.0", "")],
        *[(version, False) for version in ("3.4.42", "3.5.28", "3.6.9", "3.6.10")],
    ],
)
def test_reads_need_a_probe_before_the_fix_of_each_series(version, expected):
    assert has_read_defect(version) is expected


@pytest.mark.slow
async def test_member_accepts_a_peer_behind_nat_but_none_without_a_certificate(tmp_path):
    async def fetch_version(context):
        connector = aiohttp.TCPConnector(ssl=context, local_addr=("127.0.0.9", 0))  # In no certificate.
        async with (
            aiohttp.ClientSession(connector=connector) as session,
            session.get(f"{get_peer_url(config.address, 0)}/version") as response,
        ):
            return await response.json()

    async with EtcdCluster(tmp_path) as cluster:
        files = SecretFiles((config := cluster.configs[0]).secrets_directory)
        assert "etcdserver" in await fetch_version(create_mutual_tls_context(files, is_server=False))
        with pytest.raises(aiohttp.ClientError):
            await fetch_version(ssl.create_default_context(cafile=files.ca_certificate))
