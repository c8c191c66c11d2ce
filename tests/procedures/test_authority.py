"""docs/operator/maintenance.md § Replace the certificate authority, step by step and under traffic."""

import asyncio
import contextlib
import shutil
import ssl
import subprocess

import aiohttp
import pytest

from fixtures.waiting import wait_until
from splitrank.cluster.certificates import renew_certificates
from splitrank.cluster.joining import format_join_credential, join_cluster
from splitrank.config.node import NodeAddress
from splitrank.device import BackgroundRunner, Device, MemoryStorage, create_tls_context
from splitrank.errors import SplitRankError
from splitrank.membership.probes import is_gateway_ready
from splitrank.membership.proxied_store import STORE_PROXY_PATH
from splitrank.runtime.secrets import SecretFiles
from tests.procedures.machines import deploy_cluster, run_command

pytestmark = pytest.mark.slow


def get_files(node):
    return SecretFiles(node.config.secrets_directory)


async def is_key_accepted(certificate_path, key_path, trusted_path, port):
    """In TLS 1.3, a client learns only after its handshake that its certificate was refused."""
    context = ssl.create_default_context(cafile=trusted_path)
    with contextlib.suppress(OSError):
        context.load_cert_chain(certificate_path, key_path)
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
        with contextlib.closing(writer):
            writer.write(b"GET /version HTTP/1.0\r\n\r\n")
            return bool(await reader.read(1))
    return False


async def restart_each_store_node(machines):
    for node in machines.store_nodes:
        assert all(each.is_running for each in machines.store_nodes)
        await node.drain()
        await node.start()
        await machines.wait_for_store()
        await wait_until(lambda node=node: is_gateway_ready(node.config))


async def rejoin_gateway_node(machines):
    await machines.destroy_nodes(machines.gateway_nodes)
    await machines.start_gateway_node()
    await machines.wait_until_ready()


async def publish_to_device(machines, device):
    async with machines.open_operator() as operator:
        version = (await operator.publish()).model.version
    await wait_until(lambda: device.request_sync() or device.model_version >= version)


async def test_replacement_keeps_devices_served_and_invalidates_every_old_key(tmp_path):
    async with deploy_cluster(tmp_path, has_tls=True) as machines:
        await rejoin_gateway_node(machines)
        *old_store_files, old_gateway_files = [
            SecretFiles(shutil.copytree(get_files(node).directory, tmp_path / "old" / node.config.name))
            for node in machines.nodes
        ]
        saved_files = [
            SecretFiles(machines.saved_directory / node.config.name / "secrets")
            for node in machines.store_nodes
        ]
        async with machines.open_operator() as operator:
            token = operator.issue_token("phone")

        for files in saved_files:
            files.authority.unlink()
        await run_command("cluster", "upgrade", "--directory", machines.saved_directory)
        gateways = [node.config.get_gateway_address(node.config.address) for node in machines.store_nodes]
        device = Device(gateways=gateways, token=token, storage=MemoryStorage())
        with BackgroundRunner(device, create_tls_context(saved_files[0].ca_certificate)):
            device.start_session()
            await publish_to_device(machines, device)
            for node, files in zip(machines.store_nodes, saved_files, strict=True):
                for path in (files.ca_certificate, files.authority, files.join_secret):
                    shutil.copy(path, node.config.secrets_directory)
            await restart_each_store_node(machines)
            await rejoin_gateway_node(machines)
            await publish_to_device(machines, device)

            for files in map(get_files, machines.store_nodes):
                files.node_certificate.unlink()
                files.gateway_certificate.unlink()
            await asyncio.sleep(3)  # Each process checks its certificate once a second.
            await publish_to_device(machines, device)
            await restart_each_store_node(machines)

            for files in map(get_files, machines.store_nodes):
                command = ["openssl", "x509", "-in", "authority.pem", "-out", "ca.crt"]
                subprocess.run(command, cwd=files.directory, check=True)
            await restart_each_store_node(machines)
            await rejoin_gateway_node(machines)
            await publish_to_device(machines, device)

        new_files = [get_files(node) for node in machines.nodes]
        old_keys = [
            path for files in (*old_store_files, old_gateway_files) for path in files.directory.glob("*.key")
        ]
        old_keys = [path for path in old_keys if path.name != "receipt.key"]
        assert len(old_keys) == 8
        forged_files = SecretFiles(shutil.copytree(old_store_files[0].directory, tmp_path / "forged"))
        forged_files.node_certificate.unlink()
        renew_certificates(forged_files, machines.store_nodes[0].config.address)  # With the old authority.
        pairs = [(forged_files.node_certificate, forged_files.node_key)]
        pairs += [(path.with_suffix(".crt"), path) for path in old_keys]
        # Any TLS client receives the new certificates.
        new_certificates = [
            path for files in new_files for path in (files.node_certificate, files.gateway_certificate)
        ]
        for certificate_path in new_certificates:
            for key_path in old_keys:
                with pytest.raises(ssl.SSLError, match="KEY_VALUES_MISMATCH"):
                    ssl.create_default_context().load_cert_chain(certificate_path, key_path)
        trusted_path = new_files[0].ca_certificate
        for address in (node.config.address for node in machines.store_nodes):
            for port in (
                address.get_etcd_client_port(0),
                address.get_etcd_peer_port(0),
                address.store_report_port,
            ):
                assert await is_key_accepted(
                    new_files[0].node_certificate, new_files[0].node_key, trusted_path, port
                )
                for pair in pairs:
                    assert not await is_key_accepted(*pair, trusted_path, port), (pair, port)
            async with aiohttp.request(
                "POST",
                f"https://127.0.0.1:{address.store_report_port}{STORE_PROXY_PATH}",
                headers={"Authorization": f"Node {old_gateway_files.node_credential.read_text()}"},
                connector=(
                    connector := aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=trusted_path))
                ),
            ) as response:
                assert response.status == 401
            await connector.close()

        trusted_certificates = format_join_credential(new_files[0]).partition(".")[0]
        with pytest.raises(SplitRankError, match="not this cluster's current one"):
            await join_cluster(
                tmp_path / "intruder",
                [node.config.address for node in machines.store_nodes],
                f"{trusted_certificates}.{old_store_files[0].join_secret.read_text()}",
                NodeAddress("intruder", "127.0.0.1", machines.reserve_port()),
                core_count=1,
                settings={},
            )
