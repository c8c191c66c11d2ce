"""Gateway nodes join, serve, follow changes of the store nodes and their secrets, and leave."""

import asyncio
import contextlib
import datetime
import os
import ssl
import sys

import aiohttp
import pytest
from cryptography import x509

from fixtures.cluster import run_cluster
from fixtures.devices import RecordingObserver, add_uploading_devices, wait_for_new_acknowledgments
from fixtures.etcd import EtcdCluster
from fixtures.waiting import wait_until
from splitrank.admin.operator import Operator
from splitrank.cluster import certificates, key_rotation
from splitrank.cluster.certificates import generate_cluster_secrets, renew_certificates, write_node_secrets
from splitrank.cluster.deployment import add_authority
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.etcd.status import is_node_voting
from splitrank.cluster.joining import follow_store_nodes, format_join_credential, join_cluster
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.ports import reserve_port_block
from splitrank.config.node import MIN_WEIGHT, NodeAddress, load_node_config
from splitrank.device.transport import Transport
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.membership.placement import get_client_url, get_group_nodes
from splitrank.membership.probes import is_gateway_ready
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.etcd import EtcdStore
from splitrank.store.etcd_client import EtcdClient
from splitrank.store.stores import Stores

pytestmark = pytest.mark.slow


async def get_node_states(operator):
    return {node.name: node.state for node in (await operator.get_status()).nodes}


async def join(config, directory, *, name="gateway", credential=None, public_host="", **options):
    credential = credential or format_join_credential(SecretFiles(config.secrets_directory))
    address = NodeAddress(name, public_host=public_host)
    return load_node_config(
        await join_cluster(
            directory, [config.address], credential, address, core_count=1, settings={}, **options
        )
    )


async def test_node_joins_from_the_environment_and_drains_without_a_failed_request(tmp_path, monkeypatch):
    run_attempt, served_urls, failures = Transport.send, [], []
    last_url_by_transport = {}

    async def record_attempt(transport, request, on_progress):
        last_url_by_transport[transport] = request.gateways[0].url
        try:
            response = await run_attempt(transport, request, on_progress)
        except Exception as error:
            failures.append(error)
            raise
        served_urls.append(request.gateways[0].url)
        return response

    monkeypatch.setattr(Transport, "send", record_attempt)
    base_port, reservation = reserve_port_block()
    name, observer = f"gateway-127.0.0.1-{base_port}", RecordingObserver()
    async with (
        run_cluster(tmp_path / "store", settings={"store": {"backend": "etcd"}}) as (cluster, operator),
        contextlib.AsyncExitStack() as stack,
    ):
        stack.enter_context(reservation)
        environment = {
            "SPLITRANK_STORE": f"localhost:{cluster.config.address.base_port}",
            "SPLITRANK_JOIN_CREDENTIAL": format_join_credential(cluster.secret_files),
            "SPLITRANK_BASE_PORT": str(base_port),
        }
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "splitrank", "gateway", "--set", "gateway.worker_count=1"),
            env=os.environ | environment,
            cwd=tmp_path,
        )
        stack.callback(lambda: process.returncode is None and process.kill())

        async def wait_for_state(expected):
            async def has_state():
                return (await get_node_states(operator)).get(name) == expected

            await wait_until(has_state)

        await wait_for_state("ready")
        config = load_node_config(tmp_path / "splitrank-gateway" / "node.toml")
        files = SecretFiles(config.secrets_directory)
        assert not files.authority.exists()
        for step in (key_rotation.add_key, key_rotation.activate_key):
            key_rotation.update_key_files(tmp_path / "store", step)
        await wait_until(
            lambda: files.token_keys.read_bytes() == cluster.secret_files.token_keys.read_bytes()
        )
        gateways = [config.get_gateway_address(config.address)]
        traffic = asyncio.create_task(add_uploading_devices(stack, gateways, operator, observer))
        stack.callback(traffic.cancel)
        await wait_for_new_acknowledgments(observer)

        process.terminate()
        await wait_for_state("draining")
        assert not await is_gateway_ready(config)
        await wait_for_new_acknowledgments(observer)  # These devices know no other gateway at first.
        traffic.cancel()
        served_urls.clear()
        await wait_until(lambda: served_urls[-100:] == cluster.gateway_urls * 100)
        await wait_until(lambda: set(last_url_by_transport.values()) == set(cluster.gateway_urls))
        process.terminate()  # Ends the drain before its timeout.
        assert await process.wait() == 0
        assert failures == []
        assert await get_node_states(operator) == {"node-1": "ready"}


async def test_uploads_survive_the_replacement_of_every_store_node(tmp_path):
    observer = RecordingObserver()
    async with run_cluster(tmp_path, node_count=3, settings={"drain_seconds": 1}) as (cluster, operator):
        await (gateway_node := await cluster.add_gateway_node()).start()
        await cluster.wait_until_ready()
        # Only the gateway node's topology stays current throughout.
        client = EtcdClient(
            lambda: [get_client_url(node, 0) for node in get_group_nodes(gateway_node.config, 0)],
            cluster.secret_files,
        )
        stores = Stores((EtcdStore(client),))
        operator = Operator(gateway_node.config, stores)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(stores.close)
            traffic = asyncio.create_task(
                add_uploading_devices(stack, cluster.gateways[-1:], operator, observer, 1)
            )
            for index, node in enumerate(cluster.store_nodes):
                if index == 1:
                    await node.kill()
                await (await cluster.add_store_node(replaced_node=node)).start()
                await cluster.remove_node(node)
                await wait_until(lambda node=node: not node.is_running)
            await wait_for_new_acknowledgments(observer)
            traffic.cancel()
            await wait_until(lambda: observer.acknowledged_ids == observer.trained_ids)
            await operator.publish()
            status = await operator.get_status()
        assert sum(version.counted_upload_count for version in status.recent_versions) == len(
            observer.trained_ids
        )
        assert [node.name for node in status.nodes if node.role == "store"] == ["node-4", "node-5", "node-6"]
        await node.start()
        assert await node.process.wait() == 1
        assert "was removed from the cluster; disable" in node.log_path.read_text()


async def test_store_node_leaves_its_devices_to_two_gateway_nodes(tmp_path):
    settings, observer = {"store": {"backend": "etcd"}, "time_scale": 10}, RecordingObserver()
    async with (
        run_cluster(tmp_path, settings=settings | {"gateway": {"worker_count": 2}}) as (cluster, operator),
        contextlib.AsyncExitStack() as stack,
    ):
        membership = MembershipFollower(cluster.config, operator.stores.control)

        async def has_weights(*expected_weights):
            await membership.poll_store()
            return sorted(node.weight for node in membership.list_nodes()) == list(expected_weights)

        for _ in range(2):
            await (await cluster.add_gateway_node()).start()
        await wait_until(lambda: has_weights(MIN_WEIGHT, 1, 1))
        await cluster.nodes[-1].stop()
        await wait_until(lambda: has_weights(1, 1))
        uploading = add_uploading_devices(stack, cluster.gateways[1:2], operator, observer)
        stack.callback(asyncio.create_task(uploading).cancel)
        await wait_for_new_acknowledgments(observer)  # Through a forwarder.


async def test_join_needs_the_credential_and_gives_a_fitting_certificate(tmp_path):
    async with EtcdCluster(tmp_path / "store", node_count=1) as cluster:
        config, directory = cluster.configs[0], tmp_path / "gateway"
        files, other_files = SecretFiles(config.secrets_directory), SecretFiles(tmp_path / "other")
        write_node_secrets(
            generate_cluster_secrets(), NodeAddress("shop", "*.shop.test"), other_files.directory
        )
        for options, message in (
            ({"credential": "secret"}, "malformed"),
            ({"credential": format_join_credential(files) + "x"}, "not this cluster's current one"),
            ({"credential": format_join_credential(other_files)}, "not of the join credential's cluster"),
            ({"name": "node-1"}, "name of a store node"),
        ):
            with pytest.raises(SplitRankError, match=message):
                await join(config, directory, **options)
            assert not (directory / "secrets" / "receipt.key").exists()
        with pytest.raises(SplitRankError, match="holds a store node"):
            await join(config, files.directory.parent)

        context = ssl.create_default_context(cafile=files.ca_certificate)
        async with aiohttp.ClientSession(f"https://127.0.0.1:{config.address.store_report_port}") as session:
            for path in ("/v1/store-groups/0", "/v1/topology"):
                assert (await session.post(path, ssl=context)).status == 403

        for path in (other_files.gateway_certificate, other_files.gateway_key):
            (files.directory / path.name).write_bytes(path.read_bytes())
        for options, is_shared in (
            ({"public_host": "feed7.shop.test"}, True),
            ({"public_host": "feed7.other.test"}, False),
            ({"tls_directory": other_files.directory}, True),
        ):
            key_path = SecretFiles((await join(config, directory, **options)).secrets_directory).gateway_key
            assert (key_path.read_bytes() == other_files.gateway_key.read_bytes()) == is_shared


async def test_running_clients_and_servers_outlive_their_first_certificates(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path / "store", node_count=1) as cluster, contextlib.AsyncExitStack() as stack:
        config = cluster.configs[0]
        files = SecretFiles(config.secrets_directory)
        await cluster.kill(0)
        with monkeypatch.context() as patch:
            patch.setattr(certificates, "_SERVER_VALIDITY", datetime.timedelta(days=30, seconds=15))
            files.node_certificate.unlink()
            renew_certificates(files, config.address)
            cluster.start(0)
            gateway_config = await join(config, tmp_path / "gateway")
        stores, report_client = await open_stores(config), ReportClient(config)
        stack.push_async_callback(stores.close)
        stack.push_async_callback(report_client.close)
        assert stores.control.client.members
        first = x509.load_pem_x509_certificate((tmp_path / "gateway/secrets/node.crt").read_bytes())
        assert renew_certificates(files, config.address) == [files.node_certificate]
        stack.callback(asyncio.create_task(follow_store_nodes(gateway_config)).cancel)
        await asyncio.sleep(
            2 + (first.not_valid_after_utc - datetime.datetime.now(datetime.UTC)).total_seconds()
        )
        await cluster.wait_until_healthy()
        assert await stores.control.commit(expected={}, puts={"key": b""})
        assert (await report_client.fetch_reports(0))["node-1"].has_leader
        assert x509.load_pem_x509_certificate((tmp_path / "gateway/secrets/node.crt").read_bytes()) != first


async def test_cluster_without_an_authority_key_is_upgraded_in_a_rolling_restart(tmp_path):
    async with EtcdCluster(tmp_path / "store") as cluster:
        for config in cluster.configs:
            files = SecretFiles(config.secrets_directory)
            files.authority.unlink()
            files.join_secret.unlink()
        with pytest.raises(SplitRankError, match="splitrank cluster upgrade"):
            format_join_credential(files)
        add_authority(tmp_path / "store")
        credential = format_join_credential(files)
        add_authority(tmp_path / "store")
        for index, config in enumerate(cluster.configs):
            await cluster.kill(index)
            assert renew_certificates(SecretFiles(config.secrets_directory), config.address) == []
            cluster.start(index)
            await cluster.wait_until_healthy()
        stores = await open_stores(
            await join(cluster.configs[0], tmp_path / "gateway", credential=credential)
        )
        assert await stores.control.get_value("versions/latest") is None
        await stores.close()
        cluster.start(await cluster.add_node())
        await wait_until(lambda: is_node_voting(cluster.configs[3]))


async def test_gateway_node_does_not_inherit_a_reduced_weight(tmp_path):
    cluster = LocalCluster.create(tmp_path, settings={"store": {"backend": "etcd"}})
    path = cluster.nodes[0].config_path
    path.write_text(path.read_text().replace("base_port =", "weight = 0.001, base_port ="))
    assert load_node_config(path).address.weight == 0.001
    async with cluster:
        assert (await cluster.add_gateway_node()).config.address.weight == 1
