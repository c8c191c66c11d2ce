"""What an app does with a native host, against real clusters."""

import asyncio
import base64
import contextlib
import itertools
import re
import socketserver
import threading

import pytest
from aiohttp import test_utils, web
from msgspec.structs import replace

from fixtures.admin import serve_api
from fixtures.cluster import count_uploads, create_items, run_cluster
from fixtures.conformance import VECTORS, approximate
from fixtures.image_host import LOOPBACK_LIMITS, create_pictured_items, draw_photo, serve_images
from fixtures.native_app import HostError, count_answered_datagrams
from fixtures.scripted_gateway import create_token
from fixtures.seeds import get_seed_count
from fixtures.waiting import wait_until
from splitrank.previews.publishing import publish_previews

pytestmark = pytest.mark.slow

FAST_SYNCS = {"gateway": {"sync_interval_seconds": 1, "hedge_delay_ms": 2000}}
UNUSED_GATEWAY = "http://127.0.0.1:1"
ROW_HEIGHT = 300
SNEAKERS, JACKETS = "Shop > Category 0", "Shop > Category 1"


async def test_engine_matches_the_conformance_vectors(start_app):
    async with start_app(script_name="conformance") as app:
        await app.open_device([UNUSED_GATEWAY], create_token())
        for section, cases in VECTORS.items():
            results = await app.call("callScript", function="evaluateVectors", text=section)
            assert results == approximate([case["expected"] for case in cases]), section


async def test_kernels_and_interpreter_give_equal_tiles_and_scores(start_app):
    async with start_app(script_name="conformance") as app:
        await app.open_device([UNUSED_GATEWAY], create_token())
        for seed in range(1, 1 + get_seed_count(6)):
            interpreted, compiled = await app.call("callScript", function="evaluateVectors", text=str(seed))
            assert compiled == interpreted
            assert len(set(compiled)) == 120 and any("Sponsored" in each for each in compiled)


async def play_scene(app):
    """Skip three sneakers, linger on a jacket, and return the categories of the next tiles."""
    tiles = await app.call("getNextTiles", count=100)
    for tile in [tile for tile in tiles if tile["category"] == SNEAKERS][:3]:
        await app.call("recordSkip", tile=tile["index"])
    jacket = next(tile for tile in tiles if tile["category"] == JACKETS)
    await app.call("recordDwell", tile=jacket["index"], count=9000)
    tiles = await app.call("getNextTiles", count=12)
    assert all(tile["isReranked"] for tile in tiles)
    return [tile["category"] for tile in tiles]


async def test_scene_over_tls_and_udp_on_three_nodes_and_then_offline(start_app, tmp_path):
    settings = {"gateway": FAST_SYNCS["gateway"] | {"tls_enabled": True}}
    cluster_context = run_cluster(tmp_path / "cluster", create_items(2000), node_count=3, settings=settings)
    async with cluster_context as (cluster, operator):
        gateway_urls, token = cluster.gateway_urls, operator.issue_token("phone")
        async with start_app() as app:
            await app.open_device(gateway_urls, token)
            await app.call("enableSessions")
            await app.wait_for_next_event("failure")
            assert await app.get_status("modelVersion") == 0, "the app trusted an unknown authority"
        async with start_app(ca_path=cluster.secret_files.ca_certificate) as app:
            await app.open_device(gateway_urls, token)
            await app.fill_library()
            await wait_until(lambda: count_answered_datagrams(cluster))
            await app.wait_for_next_event("install")
            online_categories = await play_scene(app)
            await app.set_state(is_in_foreground=False)
            await wait_until(lambda: app.count_events("uploadAcknowledged"))
            assert await count_uploads(operator) == 1
            await app.set_state(is_in_foreground=True)
            await wait_until(lambda: app.count_events("uploadOutcome"))
            assert "counted" in dict(app.events)["uploadoutcome"]
            await app.call("reset")
            await app.call("close")
    async with start_app() as app:
        await app.open_device(gateway_urls, token)
        await app.call("enableSessions")
        offline_categories = await play_scene(app)
    for categories in (online_categories, offline_categories):
        assert categories.count(JACKETS) >= 3 and SNEAKERS not in categories


def list_cells(tiles, first_row_index):
    return [
        {"key": tile["key"], "top": (index // 2 - first_row_index) * ROW_HEIGHT, "height": ROW_HEIGHT}
        for index, tile in enumerate(tiles)
    ]


async def test_refused_udp_port_is_reported(start_app, tmp_path):
    async with run_cluster(tmp_path / "cluster", create_items(40), settings=FAST_SYNCS) as (
        cluster,
        operator,
    ):
        gateway_urls, token = cluster.gateway_urls, operator.issue_token("phone")
        async with start_app() as app:
            await app.open_device(gateway_urls, token)
            await app.fill_library()
            await wait_until(lambda: count_answered_datagrams(cluster))
            await app.call("close")
    async with start_app() as app:
        await app.open_device(gateway_urls, token)
        await app.call("enableSessions")
        # Neither HTTP client's message starts like this.
        pattern = re.compile("Error: (Connection refused|java.net.PortUnreachableException)")
        await wait_until(lambda: any(pattern.search(fields) for _, fields in app.events))


async def test_feed_follows_the_catalog_and_turns_a_rest_into_a_dwell(start_app, tmp_path):
    items = [
        replace(item, title=f"{item.title} ☂️ 雨 😀", attributes=(("Größe", "M"),)) for item in create_items()
    ]
    async with (
        run_cluster(tmp_path / "cluster", items, settings=FAST_SYNCS) as (cluster, operator),
        start_app() as app,
    ):
        await app.open_device(cluster.gateway_urls, operator.issue_token("phone"))
        await app.call("openFeed", count=2)
        await wait_until(lambda: len(app.feed_tiles) == 4)
        await app.wait_for_status("libraryFraction", 1)
        first, repriced, removed, hidden = app.feed_tiles
        assert first["title"] in {item.title for item in items} and first["attributes"] == {"Größe": "M"}

        # The first row fills the screen. Its repeated layout must not restart the rest.
        for _ in range(4):
            await app.call("recordLayout", cells=list_cells(app.feed_tiles, 0), count=ROW_HEIGHT)
            await asyncio.sleep(0.5)
        assert len(app.feed_tiles) == 4
        for row_index in (1, 2, 3):
            await app.call("recordLayout", cells=list_cells(app.feed_tiles, row_index), count=ROW_HEIGHT)
            await wait_until(lambda expected=4 + 2 * row_index: len(app.feed_tiles) == expected)
        await app.call("setFocused", flag=False)
        reasons = [await app.call("explainTile", tile=tile["index"]) for tile in app.feed_tiles[4:]]
        assert "the dwell on" in str(reasons)

        keys = [tile["key"] for tile in app.feed_tiles if tile["key"] not in (removed["key"], hidden["key"])]
        await app.call("hideTile", tile=hidden["index"])
        (item,) = [item for item in items if item.item_id == repriced["itemId"]]
        await operator.apply_catalog_changes([replace(item, price="7.50")], [removed["itemId"]])
        await wait_until(lambda: [tile["key"] for tile in app.feed_tiles] == keys)
        await wait_until(lambda: app.feed_tiles[1]["price"] == "7.50")
        assert await app.call("refreshTile", tile=removed["index"]) == []

        await app.call("recordFeedTap", tile=app.feed_tiles[1]["index"])
        await app.call("restart")
        await wait_until(lambda: len(app.feed_tiles) == 4)
        reasons = [await app.call("explainTile", tile=tile["index"]) for tile in app.feed_tiles]
        assert f'the tap on "{repriced["title"]}"' in str(reasons)
        await app.call("closeFeed")
        assert not app.count_events("failure"), app.events


async def test_events_outside_the_feed_change_its_tiles(start_app, tmp_path):
    async with (
        run_cluster(tmp_path / "cluster", settings=FAST_SYNCS) as (cluster, operator),
        start_app() as app,
    ):
        await app.open_device(cluster.gateway_urls, operator.issue_token("phone"))
        await app.fill_library()
        await app.call("recordView", items=[{"itemId": "not-in-the-catalog", "category": JACKETS}])
        assert JACKETS in [tile["category"] for tile in await app.call("getNextTiles", count=2)]
        await app.call("setRelatedItems", text='["item-399"]')
        shown_ids = [tile["itemId"] for tile in await app.call("getNextTiles", count=2)]
        assert "item-399" in shown_ids
        names = [
            "recordOrder",
            "hideItem",
            "hideItem",
            "unhideItem",
            "recordSearchClick",
            "recordCartAddition",
        ]
        for name, number in zip(names, [302, 303, 304, 304, 305, 306], strict=True):
            await app.call(name, text=f"item-{number}", items=[{"itemId": f"item-{number}"}])
        item_ids = {tile["itemId"] for tile in await app.call("getNextTiles", count=400)}
        assert "item-304" in item_ids and not item_ids & {"item-302", "item-303"}


async def test_surfaces_share_the_history(start_app, tmp_path):
    items = [replace(item, price=f"{10 + index % 3}.00") for index, item in enumerate(create_items())]
    async with (
        run_cluster(tmp_path / "cluster", items, settings=FAST_SYNCS) as (cluster, operator),
        start_app() as app,
    ):
        await operator.import_related_items({"item-0": ["item-7"]})
        await app.open_device(cluster.gateway_urls, operator.issue_token("phone"))
        await app.fill_library()
        await app.call(
            "openFeed", count=2, surface={"name": "jackets", "categories": [JACKETS], "maxPrice": "10"}
        )
        await wait_until(lambda: len(app.feed_tiles) == 4)
        assert {(tile["category"], tile["price"]) for tile in app.feed_tiles} == {(JACKETS, "10.00")}
        await app.call("recordFeedTap", tile=app.feed_tiles[0]["index"])

        results = [{"itemId": "sneaker", "category": SNEAKERS}, {"itemId": "jacket", "category": JACKETS}]
        assert await app.call("rankItems", items=results) == ["jacket", "sneaker"]
        similar_tiles = await app.call("getSimilarTiles", items=[{"itemId": "item-0"}], count=3)
        assert [tile["category"] for tile in similar_tiles] == [SNEAKERS] * 3

        async def has_complement():
            tiles = await app.call("getComplementaryTiles", items=[{"itemId": "item-0"}], count=3)
            return "item-7" in [tile["itemId"] for tile in tiles]

        await wait_until(has_complement)


async def test_personal_slate_ranks_until_consent_is_withdrawn(start_app, tmp_path):
    async with (
        run_cluster(tmp_path / "cluster", settings=FAST_SYNCS) as (cluster, operator),
        serve_api(operator) as client,
        start_app() as app,
    ):
        await app.open_device(cluster.gateway_urls, operator.issue_token("phone"))
        await app.fill_library()
        status = await app.call("getPersonalSlateStatus")
        assert (status["itemCount"], status["needsRenewal"]) == (0, True)
        body = {"candidates": [{"item_id": "item-77", "score": 1}], "cursor": status["cursor"]}
        slate = (await (await client.post("/v1/catalog/personal-slate", json=body)).json())["slate"]
        with pytest.raises(HostError, match="slate must be the unchanged text"):
            await app.call("setPersonalSlate", text=slate[:-5])
        assert await app.call("setPersonalSlate", text=slate) is True
        assert (await app.call("getNextTiles", count=1))[0]["itemId"] == "item-77"
        await app.call("setConsent", flag=False)
        assert await app.call("setPersonalSlate", text=slate) is False
        assert await app.call("getPersonalSlateStatus") == {
            "cursor": "",
            "itemCount": 0,
            "needsRenewal": False,
        }


async def test_pictures_are_prefetched_and_read_offline_without_a_request(start_app, tmp_path):
    async def read_pictures():
        tiles = await app.call("getNextTiles", count=8)
        pictures = [await app.call("readPicture", tile=tile["index"]) for tile in tiles]
        return [
            (tile, picture and base64.b64decode(picture))
            for tile, picture in zip(tiles, pictures, strict=True)
        ]

    def count_photo_requests():
        return sum(path.startswith("/photos/") for path in host.paths)

    async with serve_images() as host:
        items = create_pictured_items(host, 40)
        async with run_cluster(tmp_path / "cluster", items, settings=FAST_SYNCS) as (cluster, operator):
            await publish_previews(operator, limits=LOOPBACK_LIMITS)
            token = operator.issue_token("phone")
            host.paths.clear()
            async with start_app() as app:
                await app.open_device(cluster.gateway_urls, token, imagePolicy={"cacheBytes": 0})
                await app.fill_library()
                await wait_until(lambda: app.count_events("previewsArrived"))
                await app.wait_for_next_event("install")
                assert all(picture[8:12] == b"WEBP" for _, picture in await read_pictures())
                await app.call("close")
            async with start_app() as app:
                await app.open_device(cluster.gateway_urls, token)
                await app.fill_library()
                await wait_until(lambda: count_photo_requests() >= 40)
                for _ in range(2):
                    await app.wait_for_next_event("install")
                await app.call("close")
        async with start_app() as app:
            await app.open_device([UNUSED_GATEWAY], token)
            for tile, picture in await read_pictures():
                assert picture == draw_photo(tile["image"].removeprefix(host.url))
        assert count_photo_requests() == 40


@pytest.mark.usefixtures("each_http_client")
async def test_gateway_can_set_no_cookie_redirect_nothing_and_cannot_stream_without_end(start_app):
    requests, is_stream_closed = [], asyncio.Event()

    async def answer_request(request):
        requests.append(request)
        if len(requests) <= 2:
            return web.Response(
                status=307, headers={"Location": "/elsewhere", "Set-Cookie": "shopper=1; Path=/"}
            )
        response = web.StreamResponse()
        await response.prepare(request)
        try:
            while True:
                await response.write(bytes(1 << 16))
                await asyncio.sleep(0.001)
        finally:
            is_stream_closed.set()

    application = web.Application()
    application.add_routes([web.route("*", "/{path:.*}", answer_request)])
    async with test_utils.TestServer(application) as server, start_app() as app:
        await app.open_device([str(server.make_url(""))], create_token())
        await app.call("enableSessions")
        await wait_until(is_stream_closed.is_set)
        await wait_until(lambda: any("exceeds" in fields for _, fields in app.events))
    assert all("Cookie" not in request.headers and request.path != "/elsewhere" for request in requests)


async def test_fast_response_is_not_read_far_beyond_the_size_limit(start_app):
    sent_megabytes = asyncio.Queue()

    async def answer_request(request):
        response, count = web.StreamResponse(), 0
        await response.prepare(request)
        try:
            while count < 64:
                await response.write(bytes(1 << 20))
                count += 1
        finally:
            sent_megabytes.put_nowait(count)
        return response

    application = web.Application()
    application.add_routes([web.route("*", "/{path:.*}", answer_request)])
    async with test_utils.TestServer(application) as server, start_app() as app:
        await app.open_device([str(server.make_url(""))], create_token())
        await app.call("enableSessions")
        await wait_until(lambda: sent_megabytes.qsize() >= 2)
    # The limit of 4 MiB, and the socket buffers of both sides.
    assert max(sent_megabytes.get_nowait() for _ in range(2)) <= 24


async def test_app_survives_oversized_responses_that_end_during_their_cancellation(start_app):
    """With Linux's URLSession, about one such cancellation in a hundred ends the process."""
    body = memoryview(bytes(64 << 20))
    sizes = itertools.cycle(megabytes << 20 for megabytes in (8, 16, 32, 64))

    class Handler(socketserver.BaseRequestHandler):
        """A thread sends faster than the app reads, so the socket has data until the response ends."""

        def handle(self):
            with contextlib.suppress(ConnectionError):
                self.request.recv(1 << 16)
                size = next(sizes)
                self.request.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n" % size)
                self.request.sendall(body[:size])
                self.request.sendall(b"\r\n0\r\n\r\n")
                while self.request.recv(1 << 16):
                    pass

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            async with start_app() as app:
                for _ in range(20):
                    await app.open_device([f"http://127.0.0.1:{server.server_address[1]}"], create_token())
                    await app.call("enableSessions")
                    await app.wait_for_next_event("failure")
                    await app.call("close")
        finally:
            await asyncio.to_thread(server.shutdown)


async def test_bad_calls_get_errors_that_name_the_cause(start_app):
    async with start_app() as app:
        with pytest.raises(HostError, match="maxImageBytes must be an integer of at least 1, got 0"):
            await app.open_device([UNUSED_GATEWAY], create_token(), imagePolicy={"maxImageBytes": 0})
        await app.open_device([UNUSED_GATEWAY], create_token())
        assert await app.call("waitForSlate", count=10) is False
        with pytest.raises(HostError, match="count must be an integer of at least 0, got -1"):
            await app.call("getNextTiles", count=-1)
        await app.call("recordOrder", text=" ")
        await wait_until(
            lambda: any("itemId must be a non-empty string" in fields for _, fields in app.events)
        )

        with pytest.raises(HostError, match="another Device has"):
            await app.open_device([UNUSED_GATEWAY], create_token())
        async with start_app() as second_app:
            with pytest.raises(HostError, match="another Device has"):
                await second_app.open_device([UNUSED_GATEWAY], create_token())

        for _ in range(2):
            await app.call("close")
        with pytest.raises(HostError, match="the device is closed"):
            await app.call("getNextTiles", count=1)
        await app.open_device([UNUSED_GATEWAY], create_token())
