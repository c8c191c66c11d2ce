import asyncio
import dataclasses
import io
import os
import struct
import subprocess
import sys
from random import Random

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace
from PIL import Image

from fixtures.cluster import create_items
from fixtures.image_host import LOOPBACK_LIMITS, draw_photo, serve_images
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.previews.downloads import create_image_session, download_image
from splitrank.previews.encoding import MAX_PREVIEW_BYTES, ImageError, encode_preview
from splitrank.previews.limits import DEFAULT_LIMITS
from splitrank.previews.packs import arrange_packs, build_previews
from splitrank.previews.publishing import publish_previews
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.previews import compute_image_key, decode_index, decode_pack, encode_pack


def read_pack_names(directory, report):
    return [name for name, _ in decode_index((directory / report.index_name).read_bytes()).packs]


def convert_image(image, image_format, **options):
    image.save(output := io.BytesIO(), image_format, **options)
    preview = encode_preview(output.getvalue(), 10**6)
    assert len(preview) <= MAX_PREVIEW_BYTES
    return Image.open(io.BytesIO(preview), formats=["WEBP"])


@pytest.mark.parametrize(
    ("mode", "image_format"), [("CMYK", "JPEG"), ("P", "GIF"), ("LA", "PNG"), ("RGB", "WEBP")]
)
def test_preview_keeps_the_aspect_ratio(mode, image_format):
    assert convert_image(Image.new(mode, (200, 400)), image_format).size == (48, 96)


@pytest.mark.parametrize(("size", "expected"), [((1200, 6), (96, 1)), ((1, 5000), (1, 96)), ((1, 1), (1, 1))])
def test_thin_image_keeps_one_pixel_on_each_side(size, expected):
    assert convert_image(Image.new("RGB", size), "PNG").size == expected


def test_preview_is_upright_on_white_and_small_even_for_noise():
    exif = Image.Exif()
    exif[0x0112] = 6  # Rotated by 90 degrees.
    assert convert_image(Image.new("RGB", (400, 200)), "JPEG", exif=exif).size == (48, 96)
    assert min(convert_image(Image.new("RGBA", (50, 50)), "PNG").getpixel((9, 9))) > 250
    assert convert_image(Image.frombytes("RGB", (96, 96), Random(0).randbytes(3 * 96**2)), "PNG").width < 96


@pytest.mark.parametrize(("options", "expected"), [({}, 64), ({"transparency": 16384}, 255)])
def test_preview_of_a_16_bit_grey_image_has_its_brightness(options, expected):
    preview = convert_image(Image.new("I;16", (50, 50), 16384), "PNG", **options)
    assert preview.getpixel((9, 9)) == pytest.approx((expected,) * 3, abs=4)


def test_mistyped_exif_field_does_not_affect_the_preview():
    entries = struct.pack("<HHII", 0x0112, 3, 1, 6) + struct.pack("<HHI4s", 0x011A, 2, 3, b"72")
    exif = b"Exif\0\0II*\0" + struct.pack("<IH", 8, 2) + entries + bytes(4)
    assert convert_image(Image.new("RGB", (400, 200)), "JPEG", exif=exif).size == (48, 96)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("image_format", ["JPEG", "PNG", "WEBP", "GIF", "AVIF"])
def test_corrupt_image_gives_a_preview_or_an_image_error(image_format):
    rng, exif, error_count = Random(0), Image.Exif(), 0
    exif.update({0x0112: 6, 0x011A: 72.0, 0x010F: "Camera"})
    Image.frombytes("RGB", (16, 8), rng.randbytes(384)).save(output := io.BytesIO(), image_format, exif=exif)
    for _ in range(300):
        content = bytearray(output.getvalue())
        content[rng.randrange(len(content))] = rng.randrange(256)
        try:
            assert len(encode_preview(bytes(content), 10**5)) <= MAX_PREVIEW_BYTES
        except ImageError:
            error_count += 1
    assert 0 < error_count < 300


@pytest.mark.slow
def test_concurrent_large_images_take_the_memory_of_one(tmp_path):
    Image.new("RGB", (4000, 4000)).save(path := tmp_path / "large.png")
    program = """if True:
        import concurrent.futures, pathlib, re, sys
        from splitrank.previews.encoding import encode_preview
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(encode_preview, [pathlib.Path(sys.argv[1]).read_bytes()] * 8, [10**8] * 8))
        print(re.search(r"VmHWM:\\s*(\\d+)", pathlib.Path("/proc/self/status").read_text())[1])
    """
    assert int(subprocess.check_output([sys.executable, "-c", program, path])) < 600_000  # In KiB.


@given(st.dictionaries(st.integers(0, 2**32 - 1), st.binary()), st.integers(1, 50))
def test_pack_round_trips_and_refuses_truncation(previews, missing_count):
    pack = encode_pack(previews)
    assert decode_pack(pack) == previews
    with pytest.raises(ProtocolError):
        decode_pack(pack[:-missing_count])


def test_daily_changes_rebuild_few_packs_and_keep_the_first_items_first():
    random, keys, packs, new_count = Random(0), list(range(20_000)), [], 0
    for day in range(31):
        previews = dict.fromkeys(keys, b"image")
        old_packs, packs = packs, arrange_packs(previews, packs)
        new_count += sum(len(pack) for pack in packs if day and pack not in old_packs)
        assert previews.keys() <= {key for pack in packs for key in pack}
        assert len(set(keys[:1000]) & {key for pack in packs[:13] for key in pack}) > 700
        for index in random.sample(range(len(keys)), 200):
            keys[index] = random.randrange(2**32)
    assert new_count < 4 * 30 * 200 and len(packs) < 110


async def test_build_downloads_only_new_images_and_repairs_damaged_packs(tmp_path):
    async with serve_images() as host:
        urls = [f"{host.url}/photos/{index}" for index in range(260)]
        first_names = read_pack_names(tmp_path, await build_previews(urls, tmp_path, LOOPBACK_LIMITS))
        assert list(decode_pack((tmp_path / first_names[0]).read_bytes())) == list(
            map(compute_image_key, urls[:256])
        )
        (tmp_path / first_names[1]).write_bytes(b"damaged")
        (tmp_path / "logo.json").touch()
        for path in tmp_path.iterdir():
            os.utime(path, (0, 0))
        report = await build_previews([*urls, f"{host.url}/photos/new"], tmp_path, LOOPBACK_LIMITS)
    assert (report.preview_count, report.downloaded_count, len(host.paths)) == (261, 5, 265)
    names = read_pack_names(tmp_path, report)
    assert names[0] == first_names[0]
    assert {path.name for path in tmp_path.iterdir()} == {
        *names,
        report.index_name,
        "latest.json",
        "logo.json",
    }


async def test_an_interrupted_build_resumes_from_its_last_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.previews.packs._CHECKPOINT_INTERVAL", 10)
    limits = dataclasses.replace(LOOPBACK_LIMITS, connection_count=1)
    async with serve_images() as host:
        urls = [f"{host.url}/photos/{index}" for index in range(30)]
        task = asyncio.create_task(
            build_previews(urls, tmp_path, limits, lambda done: done > 0.8 and task.cancel())
        )
        await asyncio.wait([task])
        report = await build_previews(urls, tmp_path, limits)
    assert (report.preview_count, report.downloaded_count) == (30, 10)


@pytest.mark.parametrize("is_interrupted", [False, True])
async def test_published_files_outlive_the_next_build(tmp_path, monkeypatch, is_interrupted):
    monkeypatch.setattr("splitrank.previews.packs._CHECKPOINT_INTERVAL", 10)
    directory = tmp_path / "previews"
    options = {"output_directory": directory, "base_url": "https://img.example", "limits": LOOPBACK_LIMITS}
    async with (
        serve_images() as host,
        open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator,
    ):
        items = [replace(item, image=f"{host.url}/photos/{item.item_id}") for item in create_items(60)]
        await operator.import_catalog(items[:20])
        report = await publish_previews(operator, **options)
        published_names = {report.index_name, *read_pack_names(directory, report)}
        for path in directory.iterdir():
            os.utime(path, (0, 0))
        await operator.import_catalog(items)
        task = asyncio.create_task(
            publish_previews(
                operator,
                **options,
                report_fraction=lambda done: is_interrupted and done > 0.6 and task.cancel(),
            )
        )
        await asyncio.wait([task])
    assert task.cancelled() if is_interrupted else task.result().preview_count == 60
    assert published_names <= {path.name for path in directory.iterdir()}


async def test_damaged_checkpoint_is_built_again(tmp_path):
    (tmp_path / "latest.json").write_bytes(b"{")
    async with serve_images() as host:
        assert (await build_previews([f"{host.url}/photos/1"], tmp_path, LOOPBACK_LIMITS)).preview_count == 1


async def test_each_limit_fails_only_its_image(tmp_path):
    bodies = {
        "large": bytes(200_000),
        "wide": draw_photo(0, (1000, 1000)),
        "page": b"<html>",
        "cut": draw_photo(0)[:900],
    }

    async def get_file(request):
        if request.match_info["name"] == "redirect":
            raise web.HTTPFound(f"http://localhost:{host.port}/photos/redirected")
        return web.Response(body=bodies[request.match_info["name"]])

    async with serve_images(web.get("/files/{name}", get_file)) as host:
        expected_causes = {
            f"{host.url}/files/large": "more than 100000 bytes",
            f"{host.url}/files/wide": "more than 500000 pixels",
            f"{host.url}/files/page": "not an intact image",
            f"{host.url}/files/cut": "not an intact image",
            f"{host.url}/files/redirect": "no --host",
            f"{host.url}/absent": "status 404",
            "/relative.jpg": "not a whole",
        }
        limits = dataclasses.replace(LOOPBACK_LIMITS, max_image_bytes=100_000, max_pixel_count=500_000)
        report = await build_previews([f"{host.url}/photos/1", *expected_causes], tmp_path, limits)
    causes = {url: cause for cause, urls in report.failed_urls.items() for url in urls}
    assert [url for url, expected in expected_causes.items() if expected not in causes[url]] == []
    assert report.preview_count == 1 and "/photos/redirected" not in host.paths


@pytest.mark.parametrize("name", ["127.0.0.1", "localhost"])
async def test_private_address_is_not_contacted_by_default(tmp_path, name):
    async with serve_images() as host:
        with pytest.raises(SplitRankError, match="private address; allow it with --host"):
            await build_previews([f"http://{name}:{host.port}/photos/1"], tmp_path, DEFAULT_LIMITS)
    assert not host.paths


async def test_url_is_requested_with_its_own_percent_encoding():
    async def answer_request(request):
        if request.path == "/redirect":
            return web.Response(status=302, headers={"Location": "/b c?s=%2F"})
        return web.Response(text=request.raw_path)

    paths = {
        "/a%3Ab?auto=format%2Ccompress&s=%2f+%3D#part": "/a%3Ab?auto=format%2Ccompress&s=%2f+%3D",
        "/ä b.png?q=c d": "/%C3%A4%20b.png?q=c%20d",
        "/a/../50%.png": "/50%25.png",
        "/redirect": "/b%20c?s=%2F",
    }
    async with RawTestServer(answer_request) as server, create_image_session(LOOPBACK_LIMITS) as session:
        for path, expected in paths.items():
            assert (
                await download_image(session, f"http://127.0.0.1:{server.port}{path}", 99)
                == expected.encode()
            )
