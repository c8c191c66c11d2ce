"""What a gateway node's files allow, and how that ends."""

import asyncio
import contextlib
import shutil
import signal
import ssl

import msgspec
import pytest
from aiohttp import test_utils, web
from cryptography.hazmat.primitives.serialization import Encoding

from fixtures.admin import fetch_status_code
from fixtures.aggregation import create_table
from fixtures.cluster import run_cluster
from fixtures.etcd import EtcdCluster, write_value
from fixtures.waiting import wait_until
from splitrank.access.credentials import Scope
from splitrank.access.gateway_nodes import GatewayAuthenticator
from splitrank.admin.operator import open_operator
from splitrank.aggregation.transport import CONNECTION_ERRORS, AggregatorConnector, AppendRequest, Channel
from splitrank.cluster.certificates import create_certificate_request, load_authority, renew_certificates
from splitrank.cluster.deployment import add_authority
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.joining import JOIN_PATH, create_join_route, format_join_credential, join_cluster
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.peers import PeerClient
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores
from splitrank.membership.heartbeats import Heartbeat, NodeLoad, get_heartbeat_key, send_heartbeat
from splitrank.membership.probes import probe_gateway
from splitrank.membership.proxied_store import NodeRevokedError
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import StoreUnavailableError

pytestmark = pytest.mark.slow
SETTINGS = {"store": {"backend": "etcd"}}


async def is_certificate_accepted(files, trusted_path, port):
    """In TLS 1.3, a client learns only after its handshake that its certificate was refused."""
    context = ssl.create_default_context(cafile=trusted_path)
    context.load_cert_chain(files.node_certificate, files.node_key)
    reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
    with contextlib.closing(writer), contextlib.suppress(OSError):
        writer.write(b"GET /version HTTP/1.0\r\n\r\n")
        return bool(await reader.read(1))
    return False


async def test_files_of_a_gateway_node_allow_only_its_own_work(tmp_path):
    async with run_cluster(tmp_path, settings=SETTINGS) as (cluster, operator):
        node, address = await cluster.add_gateway_node(), cluster.config.address
        files, store_files = SecretFiles(node.config.secrets_directory), cluster.secret_files
        for secret_path in (store_files.admin_credential, store_files.join_secret):
            assert not any(
                secret_path.read_bytes() in path.read_bytes() for path in files.directory.iterdir()
            )
        for port in (
            address.get_etcd_client_port(0),
            address.get_etcd_peer_port(0),
            address.store_report_port,
        ):
            assert await is_certificate_accepted(store_files, files.ca_certificate, port)
            assert not await is_certificate_accepted(files, files.ca_certificate, port)

        own_key, encode = get_heartbeat_key(node.config.name), msgspec.msgpack.encode
        async with open_operator(node.config) as gateway_operator:
            store = gateway_operator.stores.control
            await send_heartbeat(store, node.config.name, is_ready=False)
            refused_puts = [
                *(
                    {key: b"1"}
                    for key in ("versions/latest", "catalog/head", "access/gateways", "token-arms/a")
                ),
                {get_heartbeat_key("node-1"): encode(Heartbeat(0, False))},
                {own_key: b"malformed"},
                {own_key: encode(Heartbeat(0, True, address))},
                {own_key: encode(Heartbeat(0, True, load=NodeLoad(float("nan"))))},
            ]
            for call in (
                *(store.commit(expected={}, puts=puts) for puts in refused_puts),
                store.commit(expected={}, puts={}, deleted_ranges=[(own_key, "~")]),
                store.commit(expected={"shards/0000/head": None}, puts={}),
                store.get_range("membership/", "~", 10),
                store.get_value("versions/reports/0000000001"),
                store.wait_for_change("shards/0000/head", b"", 1),
                gateway_operator.create_credential("extra", list(Scope)),
            ):
                with pytest.raises(SplitRankError) as raised:
                    await call
                assert not isinstance(raised.value, StoreUnavailableError)

        secret = (await operator.create_credential("all", list(Scope))).secret
        await node.start()
        await cluster.wait_until_ready()
        assert await wait_until(lambda: fetch_status_code(node, "/metrics", secret)) == 200
        assert await fetch_status_code(node, "/v1/credentials", secret) == 404
        client = PeerClient(node.config)
        assert await client.send_request(address, "/v1/store-groups/0", b"") is None
        body = msgspec.json.encode(["access/credentials", "access/credentialt", 1])
        assert await client.send_request(node.config.address, "/v1/gateways/catalog-chunks", body) is None
        await client.close()


@pytest.mark.parametrize("method", ["command", "join secret"])
async def test_revocation_ends_open_connections_and_spares_other_nodes(tmp_path, method):
    async with (
        run_cluster(tmp_path, settings=SETTINGS) as (cluster, operator),
        contextlib.AsyncExitStack() as stack,
    ):
        config, join_secret = (await cluster.add_gateway_node()).config, cluster.secret_files.join_secret
        join_secret.write_text("replacement\n" + join_secret.read_text())
        store, other_store = [
            await stack.enter_async_context((await open_stores(each)).control)
            for each in (config, (await cluster.add_gateway_node()).config)
        ]
        channel = Channel(lambda: AggregatorConnector(config).open_streams(cluster.config.address))
        stack.callback(channel.close)

        async def has_access(expected):
            can_upload = can_read = False
            with contextlib.suppress(*CONNECTION_ERRORS):
                await channel.exchange_messages(
                    AppendRequest(0, config.aggregation.shard_count, create_table([]))
                )
                can_upload = True
            with contextlib.suppress(StoreUnavailableError):
                can_read = bool(await store.get_value("versions/latest"))
            return can_upload == can_read == expected

        await wait_until(lambda: has_access(True))
        if method == "command":
            await operator.revoke_gateway_node(config.name)
        else:
            join_secret.write_text("replacement\n")
        await wait_until(lambda: has_access(False))
        assert await other_store.get_value("versions/latest")

        directory, credential = config.secrets_directory.parent, format_join_credential(cluster.secret_files)
        await join_cluster(
            directory, cluster.config.nodes, credential, config.address, core_count=1, settings={}
        )
        async with (await open_stores(config)).control as rejoined_store:
            assert await rejoined_store.get_value("versions/latest")
        with pytest.raises(StoreUnavailableError, match="revoked"):
            await store.get_value("versions/latest")


async def test_node_from_the_image_of_another_cluster_brings_no_credential(tmp_path):
    other_cluster = LocalCluster.create(tmp_path / "other")
    async with open_operator(other_cluster.config) as other:
        secret = (await other.create_credential("tester", [Scope.METRICS])).secret
        await other.get_access_records(other.stores).reconcile_copies()
    async with run_cluster(tmp_path / "cluster", settings=SETTINGS) as (cluster, operator):
        node = await cluster.add_gateway_node()
        directory = SecretFiles(node.config.secrets_directory).access_directory
        shutil.copytree(other_cluster.secret_files.access_directory, directory)
        await node.start()
        await cluster.wait_until_ready()
        assert await wait_until(lambda: fetch_status_code(node, "/metrics", secret)) == 401
        assert [credential.name for credential in await operator.list_credentials()] == ["admin"]


async def test_replacement_of_the_authority_invalidates_earlier_client_certificates(tmp_path):
    async with EtcdCluster(tmp_path / "store") as cluster:
        all_files = [SecretFiles(config.secrets_directory) for config in cluster.configs]
        old_files = SecretFiles(shutil.copytree(all_files[0].directory, tmp_path / "old"))

        async def restart_in_turn(change_files):
            for index, files in enumerate(all_files):
                await cluster.kill(index)
                change_files(files)
                renew_certificates(files, cluster.configs[index].address)
                cluster.start(index)
                await cluster.wait_until_healthy()

        def remove_old_authority(files):
            files.ca_certificate.write_bytes(load_authority(files).certificate.public_bytes(Encoding.PEM))

        for files in all_files:
            files.authority.unlink()
        add_authority(tmp_path / "store")
        await cluster._report_client.close()  # It trusts only the old authority.
        cluster._report_client = ReportClient(cluster.configs[0])
        await restart_in_turn(lambda _: None)
        await restart_in_turn(lambda files: files.node_certificate.unlink())
        await restart_in_turn(remove_old_authority)
        for config, files in zip(cluster.configs, all_files, strict=True):
            port = config.address.get_etcd_client_port(0)
            assert await is_certificate_accepted(files, files.ca_certificate, port)
            assert not await is_certificate_accepted(old_files, files.ca_certificate, port)
        shutil.copy(all_files[0].node_certificate, old_files.node_certificate)  # Any TLS client receives it.
        with pytest.raises(ssl.SSLError, match="KEY_VALUES_MISMATCH"):
            await is_certificate_accepted(old_files, files.ca_certificate, port)


async def test_revoked_gateway_node_does_not_keep_serving_as_in_an_outage(tmp_path):
    async with run_cluster(tmp_path, settings=SETTINGS) as (cluster, operator):
        await (node := await cluster.add_gateway_node()).start()
        await cluster.wait_until_ready()
        await operator.revoke_gateway_node(node.config.name)

        async def is_unready():
            health = await probe_gateway(node.config, node.config.address)
            return health and "stopped following the store" in health.detail

        await wait_until(is_unready)


async def test_running_node_replaces_a_deleted_certificate_and_its_key(tmp_path):
    async with run_cluster(tmp_path, settings=SETTINGS) as (cluster, operator):
        files = cluster.secret_files
        for _ in range(3):
            old_key = files.node_key.read_bytes()
            files.node_certificate.unlink()

            async def is_replaced():
                return await operator.get_latest_version() and files.node_certificate.exists()

            await wait_until(is_replaced)
            assert files.node_key.read_bytes() != old_key
        port = cluster.config.address.get_etcd_client_port(0)
        assert await is_certificate_accepted(files, files.ca_certificate, port)
        assert cluster.nodes[0].is_running


async def test_store_client_keeps_its_connections_while_the_certificate_is_absent(tmp_path):
    async with EtcdCluster(tmp_path, node_count=1) as cluster:
        await write_value(cluster, "key")
        SecretFiles(cluster.configs[0].secrets_directory).node_certificate.unlink()
        await asyncio.sleep(1.1)  # Exceeds the interval at which the client checks the file.
        assert await cluster.stores.control.get_value("key") == b"acknowledged"


async def test_refusal_of_a_majority_does_not_wait_for_a_silent_store_node(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.membership.proxied_store._TIMEOUT_SECONDS", 600)
    async with run_cluster(tmp_path, node_count=3) as (cluster, _):
        config = (await cluster.add_gateway_node()).config
        for node in cluster.store_nodes:
            SecretFiles(node.config.secrets_directory).join_secret.write_text("replacement\n")
        cluster.store_nodes[2].send_signal(signal.SIGSTOP)
        async with (await open_stores(config)).control as store:
            with pytest.raises(NodeRevokedError):
                await asyncio.wait_for(store.get_value("versions/latest"), 30)


async def test_store_node_that_has_not_read_the_revocations_sends_no_keys(tmp_path):
    async with run_cluster(tmp_path, settings=SETTINGS) as (cluster, operator):
        config, files = (await cluster.add_gateway_node()).config, cluster.secret_files
        await operator.revoke_gateway_node(config.name)
        ignore = shutil.ignore_patterns("access", ".*")
        new_files = SecretFiles(shutil.copytree(files.directory, tmp_path / "new", ignore=ignore))
        application = web.Application()
        authenticator = GatewayAuthenticator(operator.stores.control, new_files)
        application.add_routes([create_join_route(cluster.config, operator.stores.control, authenticator)])
        own_files = SecretFiles(config.secrets_directory)
        certificate = create_certificate_request(own_files.node_certificate, own_files.node_key)
        body = {"address": config.address, "node_certificate": certificate, "gateway_certificate": None}
        headers = {"Authorization": f"Node {own_files.node_credential.read_text()}"}
        async with test_utils.TestClient(test_utils.TestServer(application)) as client:
            response = await client.post(JOIN_PATH, data=msgspec.json.encode(body), headers=headers)
            assert response.status == 403
