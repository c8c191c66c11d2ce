"""Previews from the command, through a running node or an image host, to the tiles of both SDKs."""

import asyncio
import base64
import contextlib
import io
import json
import shutil
import subprocess
from functools import partial

import pytest
from aiohttp import ClientSession, web
from msgspec.structs import replace
from PIL import Image

from benchmarks.pictures import DayClock, run_typescript_devices
from fixtures.cluster import create_items, run_cluster
from fixtures.image_host import LOOPBACK_LIMITS, serve_images
from fixtures.waiting import wait_until
from splitrank.device import (
    BackgroundRunner,
    Device,
    DeviceOptions,
    ImagePolicy,
    MemoryStorage,
    SqliteStorage,
)
from splitrank.device.exchange import Response
from splitrank.device.previews import PreviewCache
from splitrank.device.runner import ClientRunner
from splitrank.device.transport import Transport
from splitrank.previews.publishing import publish_previews
from splitrank.protocol.previews import compute_file_name, encode_pack

pytestmark = pytest.mark.slow


def create_pictured_items(host):
    return [replace(item, image=f"{host.url}/photos/{item.item_id}") for item in create_items(600)]


async def wait_for_index(cluster, operator):
    device = Device(
        gateways=cluster.gateway_urls, token=operator.issue_token("probe"), storage=MemoryStorage()
    )
    with BackgroundRunner(device):
        while not device.client.cache.state.rules.preview_index_url:
            device.request_sync()
            await asyncio.sleep(0.3)


async def test_single_node_serves_previews_that_both_sdks_show_and_store(tmp_path):
    async with (
        serve_images() as host,
        run_cluster(tmp_path, create_pictured_items(host)) as (cluster, operator),
    ):
        command = ["splitrank", "catalog", "build-previews", "--host", "127.0.0.1", "--json"]
        output = await asyncio.to_thread(
            subprocess.check_output, [*command, "--config", cluster.nodes[0].config_path]
        )
        assert json.loads(output)["preview_count"] == 600
        await wait_for_index(cluster, operator)
        arguments = {"gateways": cluster.gateway_urls, "token": operator.issue_token("phone")}
        device = Device(**arguments, storage=SqliteStorage(tmp_path / "device"))
        with BackgroundRunner(device):
            device.start_session()
            await wait_until(lambda: device.images.preview_count == 600)
        if shutil.which("node"):
            (result,) = await run_typescript_devices(cluster, operator, 1, [], row_count=0, day_count=1)
            assert result["week"] == [1] * 400
    tiles = Device(**arguments, storage=SqliteStorage(tmp_path / "device")).get_next_tiles(600)
    assert len({tile.preview for tile in tiles}) == 600 and not any(tile.can_show_image for tile in tiles)
    content = base64.b64decode(tiles[0].preview.removeprefix("data:image/webp;base64,"))
    assert Image.open(io.BytesIO(content)).format == "WEBP"
    assert len(host.paths) == 600


async def test_requests_keep_to_the_daily_budget_and_ignore_behaviour(tmp_path):
    (directory := tmp_path / "previews").mkdir()
    async with (
        serve_images(web.static("/previews", directory)) as host,
        run_cluster(tmp_path / "cluster", create_pictured_items(host)) as (cluster, operator),
    ):
        await publish_previews(
            operator, output_directory=directory, base_url=f"{host.url}/previews/", limits=LOOPBACK_LIMITS
        )
        await wait_for_index(cluster, operator)

        async def record_requests(record_event):
            host.paths.clear()
            options = DeviceOptions(clock=DayClock(), image_policy=ImagePolicy(metered_daily_bytes=330_000))
            device = Device(
                gateways=cluster.gateway_urls,
                token=operator.issue_token("phone"),
                storage=MemoryStorage(),
                options=options,
            )
            with BackgroundRunner(device):
                device.start_session()
                for tile in await wait_until(lambda: device.get_next_tiles(8)):
                    record_event(device, tile)
                await wait_until(lambda: device.images.preview_count == 512)
                assert await wait_until(lambda: device.images.spending.metered_bytes) <= 330_000
                assert all(tile.preview for tile in device.get_next_tiles(12))
                paths = list(host.paths)
                options.clock.day_count += 1
                device.request_sync()
                await wait_until(lambda: device.images.preview_count == 600)
            return paths, list(host.paths)

        first_day_paths, paths = await record_requests(Device.record_tap)
        assert (len(first_day_paths), len(paths)) == (3, 4)
        assert await record_requests(Device.record_skip) == (first_day_paths, paths)


@contextlib.asynccontextmanager
async def serve_previews(tmp_path):
    """Yield a function that opens a device, and the directory of the preview files."""
    (directory := tmp_path / "previews").mkdir()
    async with (
        serve_images(web.static("/previews", directory)) as host,
        run_cluster(tmp_path / "cluster", create_pictured_items(host)[:20]) as (cluster, operator),
    ):
        await publish_previews(
            operator, output_directory=directory, base_url=f"{host.url}/previews/", limits=LOOPBACK_LIMITS
        )
        await wait_for_index(cluster, operator)
        yield partial(Device, gateways=cluster.gateway_urls, token=operator.issue_token("phone")), directory


def corrupt_images(pack):
    return pack[:-100] + bytes(100)


async def test_corrupt_pack_is_refused_charged_and_downloaded_again(tmp_path, caplog):
    async with serve_previews(tmp_path) as (open_device, directory):
        (pack_path,) = directory.glob("*.pack")
        pack_path.write_bytes(corrupt_images(pack := pack_path.read_bytes()))
        with BackgroundRunner(device := open_device(storage=MemoryStorage())):
            device.start_session()
            await wait_until(lambda: device.images.preview_count or "cannot download previews" in caplog.text)
            assert device.images.preview_count == 0
            assert device.images.spending.metered_bytes >= len(pack)
            pack_path.write_bytes(pack)
            device.request_sync()
            await wait_until(lambda: device.images.preview_count == 20)


def test_pack_that_is_corrupted_in_storage_is_dropped():
    pack = encode_pack({1: bytes(range(200))})
    storage = MemoryStorage({compute_file_name(pack, ".pack"): corrupt_images(pack)})
    assert PreviewCache(storage, 1000).get_preview(1) == ""
    assert not storage.load()


async def test_client_runner_and_own_io_download_previews(tmp_path):
    async with serve_previews(tmp_path) as (open_device, _), ClientSession(raise_for_status=True) as session:
        device = open_device(storage=MemoryStorage())
        with contextlib.closing(ClientRunner(device.client, Transport())):
            device.start_session()
            await wait_until(lambda: device.images.preview_count == 20)

        async def download_file(url):
            async with session.get(url) as response:
                return await response.read()

        device = open_device(storage=MemoryStorage())
        device.start_session()
        request = device.client.poll_request()
        async with session.post(request.gateways[0].url + request.path, data=request.body) as response:
            device.client.handle_response(request, Response(200, await response.read(), request.gateways[0]))
        await device.download_previews(lambda url: download_file(url + "-absent"))
        assert device.images.preview_count == 0
        device.images.set_candidates(device._feed.candidates)  # As the next sync does.
        await asyncio.gather(*(device.download_previews(download_file) for _ in range(2)))
        assert device.images.preview_count == 20
