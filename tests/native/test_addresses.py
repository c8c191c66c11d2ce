"""A native host with a gateway whose first address, or whose connection, answers nothing."""

import asyncio
import contextlib
import itertools
import os
import socket
import ssl

import pytest

from fixtures.cluster import create_items, run_cluster
from fixtures.dead_addresses import DEAD_ADDRESSES, drop_packets
from fixtures.native_app import count_answered_datagrams
from fixtures.waiting import wait_until

pytestmark = pytest.mark.slow

SETTINGS = {"gateway": {"sync_interval_seconds": 1}}
BIND_HOSTS_FILE = 'mount --bind "$0" .tools/swift/root/etc/hosts && exec "$@"'


async def test_requests_and_datagrams_reach_the_second_address(start_app, tmp_path):
    hosts_path, is_android = tmp_path / "hosts", os.environ["NATIVE_HOST"] == "android"
    hosts_path.write_text(f"{DEAD_ADDRESSES[0] if is_android else '::1'} localhost\n127.0.0.1 localhost\n")
    prefix = (
        ["env", f"JDK_JAVA_OPTIONS=-Djdk.net.hosts.file={hosts_path}"]
        if is_android
        else ["unshare", "--mount", "sh", "-c", BIND_HOSTS_FILE, hosts_path]
    )
    cluster_context = run_cluster(
        tmp_path / "cluster", create_items(40), hosts=["localhost"], settings=SETTINGS
    )
    async with cluster_context as (cluster, operator), start_app(prefix=prefix) as app:
        port, network_numbers = cluster.config.address.gateway_port, itertools.count()

        async def has_answered_datagram():
            """A network on which a datagram was lost counts as blocking them for minutes."""
            await app.set_state(is_in_foreground=True, network_name=f"wifi-{next(network_numbers)}")
            await app.wait_for_next_event("install")
            return await count_answered_datagrams(cluster)

        with (
            drop_packets(port, is_accepting=True),
            socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as silent,
        ):
            silent.bind(("::1", port))
            await app.open_device(cluster.gateway_urls, operator.issue_token("phone"))
            await app.fill_library()
            await wait_until(has_answered_datagram)


@pytest.mark.usefixtures("each_http_client")
async def test_connection_that_stops_answering_is_replaced(start_app, tmp_path):
    """The server offers HTTP/2, with which a cancelled request leaves its connection open."""
    writers = []
    settings = {"gateway": {"tls_enabled": True}}
    async with run_cluster(tmp_path / "cluster", create_items(40), settings=settings) as (cluster, operator):
        files, token = cluster.secret_files, operator.issue_token("phone")
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(files.gateway_certificate, files.gateway_key)
    context.set_alpn_protocols(["h2", "http/1.1"])
    server = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", ssl=context)
    with contextlib.closing(server):
        async with start_app(ca_path=files.ca_certificate) as app:
            await app.open_device([f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"], token)
            await app.call("enableSessions")
            await wait_until(lambda: writers and app.count_events("failure"))
            connection_count = len(writers)
            await wait_until(lambda: len(writers) > connection_count, timeout=60)
