"""Packs on a running cluster: through a caching proxy, over a slow link, and within the egress limit."""

import asyncio
import contextlib
import random
import re
import shutil
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from fixtures.catalog import create_items
from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.catalog.patches import ItemPatch
from splitrank.cluster.ports import reserve_port_block
from splitrank.device import BackgroundRunner, Device, DeviceOptions, MemoryStorage
from splitrank.device.transport import Transport, TransportError

pytestmark = pytest.mark.slow

REPOSITORY = Path(__file__).parents[2]
ITEM_COUNT, BLOCK_COUNT = 5000, 20


def create_device(gateway_url, operator, name="phone"):
    options = DeviceOptions()
    return Device(
        gateways=[gateway_url], token=operator.issue_token(name), storage=MemoryStorage(), options=options
    )


async def scroll_until(device, is_done):
    with BackgroundRunner(device):
        device.start_session()
        await wait_until(lambda: is_done(device.client.cache))


def has_library(cache):
    return cache.library.block_count == BLOCK_COUNT and not cache.state.detail_lag


async def try_download(url):
    """Return the body, or the error's text."""
    transport = Transport()
    try:
        return await transport.download(url)
    except TransportError as error:
        return str(error)
    finally:
        transport.close_idle_connection()


@pytest.mark.skipif(not shutil.which("nginx"), reason="nginx is not on PATH; `make test` installs it")
async def test_caching_proxy_fetches_each_pack_once_and_gateways_limit_their_egress(tmp_path):
    port, reservation = reserve_port_block()
    settings = {"gateway": {"pack_url": f"http://127.0.0.1:{port}", "download_bytes_per_second": 200_000}}
    items = create_items(ITEM_COUNT)
    async with run_cluster(tmp_path / "cluster", items, node_count=3, settings=settings) as (
        cluster,
        operator,
    ):
        urls, directives = cluster.gateway_urls, (REPOSITORY / "deploy/nginx-packs.conf").read_text()
        directives = re.sub(
            r"10\.0\.0\.(\d):7400", lambda match: urlsplit(urls[int(match[1]) - 1]).netloc, directives
        )
        directives = re.sub(r".*ssl_.*", "", directives.replace("443 ssl", f"127.0.0.1:{port}"))
        directives = directives.replace("https:", "http:").replace("/var/cache/nginx/", "")
        paths = " ".join(
            f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        log = "log_format cache '$upstream_cache_status $uri'; access_log access.log cache;"
        (tmp_path / "nginx.conf").write_text(
            f"daemon off; master_process off; pid pid; events {{}} http {{ {paths} {log}\n{directives}}}"
        )
        with (
            reservation,
            subprocess.Popen(["nginx", "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"]) as nginx,
        ):
            try:
                await wait_until((tmp_path / "pid").exists)
                for index, url in enumerate(urls):
                    await scroll_until(create_device(url, operator, f"phone-{index}"), has_library)
            finally:
                nginx.terminate()
        statuses, pack_paths = zip(
            *map(str.split, (tmp_path / "access.log").read_text().splitlines()), strict=True
        )
        # Maintenance may replace the checkpoint between two devices.
        assert statuses.count("MISS") == len(set(pack_paths)) <= 4 and statuses.count("HIT") >= 2

        contents = {await try_download(url + pack_paths[0]) for url in urls}
        assert len(contents) == 1 and len(contents.pop()) > 50_000
        assert "404" in await try_download(urls[0] + pack_paths[0].replace("/1-", "/4-"))

        async def is_refused():
            return "status 503" in str(await try_download(urls[0] + pack_paths[0]))

        await wait_until(is_refused)


async def test_device_on_a_slow_link_gets_prices_first_and_then_catches_up(tmp_path):
    (port, reservation), link = reserve_port_block(), {"bytes_per_second": 1e9, "byte_count": 0}
    proxy_url, rng = f"http://127.0.0.1:{port}", random.Random(1)

    async def copy_bytes(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while (chunk := await reader.read(4096)) and not writer.is_closing():
                writer.write(chunk)
                link["byte_count"] += len(chunk)
                await asyncio.sleep(len(chunk) / link["bytes_per_second"])

    async def relay_connection(reader, writer):
        upstream = await asyncio.open_connection("127.0.0.1", urlsplit(cluster.gateway_urls[0]).port)
        await asyncio.gather(copy_bytes(reader, upstream[1]), copy_bytes(upstream[0], writer))

    settings = {"gateway": {"load_balancer_url": proxy_url, "datagrams_enabled": False}}
    async with (
        run_cluster(tmp_path, create_items(ITEM_COUNT), settings=settings) as (cluster, operator),
        await asyncio.start_server(relay_connection, "127.0.0.1", port),
    ):
        reservation.close()
        await scroll_until(device := create_device(proxy_url, operator), has_library)
        changes = [
            ItemPatch(
                f"item-{index}",
                {"price": "1.25", "image": f"https://images.example/{rng.randbytes(32).hex()}"},
            )
            for index in range(ITEM_COUNT)
        ]
        revision = (await operator.catalog.apply_changes(changes, [])).revision
        other_device = create_device(proxy_url, operator, "other")
        await scroll_until(
            other_device,
            lambda cache: other_device.request_sync() or cache.state.catalog_revision >= revision,
        )
        link.update(bytes_per_second=50_000, byte_count=0)
        byte_counts = []
        device.client.on_install = lambda cache: byte_counts.append(link["byte_count"])
        device.request_sync()
        await scroll_until(
            device, lambda cache: cache.state.catalog_revision >= revision and has_library(cache)
        )
    assert byte_counts[0] < 20_000 and byte_counts[-1] > 300_000
