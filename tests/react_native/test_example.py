"""The React Native package, as `make test-react-native` installs it in the Expo example."""

import asyncio
import base64
import itertools
import json
import os
import shutil
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from aiohttp import web
from msgspec.structs import replace
from playwright.async_api import expect

from fixtures.browser import launch_chromium
from fixtures.cluster import count_uploads, create_items, run_cluster
from fixtures.image_host import LOOPBACK_LIMITS, create_pictured_items, draw_photo, serve_images
from fixtures.scripted_gateway import create_token
from fixtures.waiting import wait_until
from splitrank.previews.publishing import publish_previews

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif("EXPO_DIRECTORY" not in os.environ, reason="run `make test-react-native`"),
]

EXPO_DIRECTORY = Path(os.environ.get("EXPO_DIRECTORY", "")).resolve()
SDK_DIRECTORY = Path(__file__).parents[2] / "sdk" / "typescript"
TEST_DIRECTORY = SDK_DIRECTORY.parent / "react-native" / "test"
REPLACED_PACKAGES = ["expo", "expo-crypto", "expo-file-system", "expo-network", "expo-sqlite", "react-native"]
TIMEOUT_MS = 90_000
HIDE_PAGE = """() => {
  Object.defineProperty(document, "visibilityState", { value: "hidden" });
  document.dispatchEvent(new Event("visibilitychange"));
}"""


async def run_program(*arguments, **variables):
    variables = {**os.environ, "NODE_PATH": EXPO_DIRECTORY / "node_modules", **variables}
    return await asyncio.to_thread(
        subprocess.check_output, arguments, cwd=EXPO_DIRECTORY, env=variables, timeout=400
    )


async def export_app(output_directory, platform, **variables):
    (output_directory / "metro").mkdir()  # A shared cache would keep the values of an earlier run.
    await run_program(
        *["npx", "expo", "export", "--platform", platform, "--max-workers", "2"],
        *["--output-dir", output_directory / "app"],
        **{
            "CI": "1",
            "EXPO_OFFLINE": "1",
            "EXPO_NO_TELEMETRY": "1",
            "TMPDIR": output_directory / "metro",
            **variables,
        },
    )


async def bundle_script(script_name, phone_directory):
    """Write phone.cjs, with Expo replaced for Node, and create the phone's directories."""
    await run_program(
        *[SDK_DIRECTORY / "node_modules/.bin/esbuild", TEST_DIRECTORY / script_name],
        *["--bundle", "--platform=node", "--external:node-sqlite3-wasm"],
        f"--outfile={phone_directory / 'phone.cjs'}",
        *[f"--alias:{name}={TEST_DIRECTORY / 'expo-in-node.mjs'}" for name in REPLACED_PACKAGES],
    )
    for name in ("cache", "no-backup"):
        (phone_directory / name).mkdir()


def test_feed_takes_at_most_40_lines():
    assert len((EXPO_DIRECTORY / "App.tsx").read_text().splitlines()) <= 40


@pytest.mark.parametrize(("platform", "linked_platform"), [("android", "android"), ("ios", "apple")])
async def test_app_compiles_to_hermes_bytecode_and_autolinking_finds_the_module(
    tmp_path, platform, linked_platform
):
    await export_app(tmp_path, platform)
    (bundle_path,) = (tmp_path / "app").rglob("*.hbc")
    assert b"getNoBackupDirectory" in bundle_path.read_bytes()
    modules = await run_program(
        "npx", "expo-modules-autolinking", "resolve", "--platform", linked_platform, "--json"
    )
    assert b"SplitRankModule" in modules


async def test_second_sync_in_hermes_is_a_datagram():
    output = await run_program(
        "node", SDK_DIRECTORY / "hermes/run.mjs", "../react-native/test/hermes-datagrams.ts"
    )
    assert json.loads(output) == {"httpRequestCount": 1, "socketCount": 1, "listenerCount": 0}


@pytest.mark.parametrize("has_native_module", [False, True])
async def test_phone_replaces_a_corrupt_file_uploads_and_restarts_offline(tmp_path, has_native_module):
    variables = {"PHONE_DIRECTORY": tmp_path}
    if has_native_module:
        if shutil.which("kotlinc") is None:
            pytest.skip("kotlinc is not on PATH")
        variables["BRIDGE_JAR"] = tmp_path / "bridge.jar"
        (socket_source,) = (EXPO_DIRECTORY / "node_modules/@splitrank/react-native").rglob("UdpSockets.kt")
        sources = [
            socket_source,
            socket_source.with_name("AddressOrder.kt"),
            TEST_DIRECTORY / "SocketBridge.kt",
        ]
        await run_program("kotlinc", *sources, "-include-runtime", "-d", variables["BRIDGE_JAR"])
    await bundle_script("phone.mjs", tmp_path)
    # The next test corrupts the records file, whose loss must prevent the upload.
    previews_path = tmp_path / ("no-backup" if has_native_module else "cache") / "splitrank-previews-1.db"
    corrupt_paths = [previews_path, tmp_path / "cache" / "splitrank-photos-1.db"]
    for path in corrupt_paths:
        path.write_bytes(b"corrupt" * 1000)
    async with (
        serve_images() as host,
        run_cluster(
            tmp_path / "cluster",
            create_pictured_items(host, 40),
            settings={"gateway": {"hedge_delay_ms": 2000}},
        ) as (cluster, operator),
    ):
        arguments = [tmp_path / "phone.cjs", operator.issue_token("phone"), *cluster.gateway_urls]
        result = json.loads(await run_program("node", *arguments, **variables))
        assert await count_uploads(operator) == 1
    assert all(path.read_bytes().startswith(b"SQLite") for path in corrupt_paths)
    assert result["sessionStates"] == [True, True, False]
    assert (result["answeredSocketCount"] >= 2) == has_native_module
    assert len(result["photos"]) == 8
    for url, data_url in result["photos"]:
        content = base64.b64decode(data_url.removeprefix("data:image/jpeg;base64,"))
        assert content == draw_photo(url.removeprefix(host.url))


def zero_index_page(path):
    with closing(sqlite3.connect(path)) as connection:
        (page_number,) = connection.execute(
            "SELECT rootpage FROM sqlite_schema WHERE type = 'index'"
        ).fetchone()
        (page_size,) = connection.execute("PRAGMA page_size").fetchone()
    with path.open("r+b") as file:
        file.seek((page_number - 1) * page_size)
        file.write(bytes(page_size))


@pytest.mark.parametrize(
    "damage_file",
    [
        pytest.param(lambda path: path.write_bytes(b"corrupt" * 1000), id="overwritten"),
        pytest.param(lambda path: path.write_bytes(b""), id="truncated"),
        pytest.param(Path.unlink, id="deleted"),
        pytest.param(zero_index_page, id="index"),
    ],
)
async def test_damaged_records_file_is_replaced_and_does_not_refill_the_budget(tmp_path, damage_file):
    await bundle_script("two-sessions.mjs", tmp_path)
    async with run_cluster(tmp_path / "cluster", create_items(40)) as (cluster, operator):
        arguments = ["node", tmp_path / "phone.cjs", operator.issue_token("phone"), *cluster.gateway_urls]
        first_result = json.loads(await run_program(*arguments, PHONE_DIRECTORY=tmp_path))
        damage_file(tmp_path / "cache" / "splitrank-records-1.db")
        second_result = json.loads(await run_program(*arguments, PHONE_DIRECTORY=tmp_path))
    assert first_result == {"createdUploadCount": 2, "offlineTileCount": 8}
    assert second_result == {"createdUploadCount": 0, "offlineTileCount": 8}


async def test_next_start_completes_a_logout_that_a_kill_interrupted(tmp_path):
    await bundle_script("killed-logout.mjs", tmp_path)
    async with run_cluster(tmp_path / "cluster", create_items(40)) as (cluster, operator):
        arguments = ["node", tmp_path / "phone.cjs", operator.issue_token("phone"), *cluster.gateway_urls]
        assert int(await run_program(*arguments, PHONE_DIRECTORY=tmp_path, IS_KILLED="1")) == 1
        assert int(await run_program(*arguments, PHONE_DIRECTORY=tmp_path)) == 0
    assert not list(tmp_path.glob("splitrank-logout-*"))


async def test_records_file_that_is_deleted_while_the_app_runs_is_written_again(tmp_path):
    await bundle_script("two-sessions.mjs", tmp_path)
    path = tmp_path / "cache" / "splitrank-records-1.db"
    async with run_cluster(tmp_path / "cluster", create_items(40)) as (cluster, operator):
        arguments = ["node", tmp_path / "phone.cjs", operator.issue_token("phone"), *cluster.gateway_urls]
        await run_program(*arguments, PHONE_DIRECTORY=tmp_path, DELETED_PATH=path)
    with closing(sqlite3.connect(path)) as connection:
        assert {"budget", "cursor", "weights"} <= {
            key for (key,) in connection.execute("SELECT key FROM records")
        }


async def test_shopper_uses_the_app_in_a_browser(tmp_path):
    async def get_file(request):
        return web.FileResponse(tmp_path / "app" / (request.path[1:] or "index.html"))

    async def scroll_to(tile_count):
        await page.mouse.move(200, 400)
        async with asyncio.timeout(TIMEOUT_MS / 1000):
            for index in itertools.count(1):
                if await tiles.count() >= tile_count:
                    return
                await page.mouse.wheel(0, 200)
                await asyncio.sleep(0.1)
                # FlatList may render its next row in an idle callback, which continuous input postpones.
                if index % 20 == 0:
                    await page.evaluate("new Promise((resolve) => requestIdleCallback(() => resolve()))")

    settings = {"gateway": {"sync_interval_seconds": 2}}
    async with (
        launch_chromium() as browser,
        serve_images(web.get("/{path:.*}", get_file)) as host,
        run_cluster(tmp_path / "cluster", items := create_pictured_items(host, 200), settings=settings) as (
            cluster,
            operator,
        ),
    ):
        identity = {
            "EXPO_PUBLIC_GATEWAY": cluster.gateway_urls[0],
            "EXPO_PUBLIC_TOKEN": operator.issue_token("web"),
        }
        await asyncio.gather(
            export_app(tmp_path, "web", **identity), publish_previews(operator, limits=LOOPBACK_LIMITS)
        )
        page = await browser.new_page(viewport={"width": 400, "height": 800})
        errors, held_routes = [], []
        page.on("pageerror", lambda error: errors.append(error))
        expect.set_options(timeout=TIMEOUT_MS)
        tiles = page.get_by_role("button").filter(has_text="Product")

        # A displayed tile has its preview, and then its photo.
        await page.route("**/photos/*", lambda route: held_routes.append(route))
        host.paths.clear()
        await page.goto(host.url)
        await expect(tiles.first.locator("img[src^='data:image/webp']")).to_be_visible()
        await page.unroute("**/photos/*")
        await expect(tiles.first.locator("img[src^='data:image/jpeg']")).to_be_visible()
        await expect(tiles.nth(5)).to_be_visible()
        assert await tiles.count() <= 10

        # A price changes in its tile, and a removed item disappears.
        titles = [text.splitlines()[0] for text in await tiles.all_inner_texts()]
        first, second = (items[int(title.split()[1])] for title in titles[:2])
        await operator.apply_catalog_changes([replace(first, price="7.50")], [second.item_id])
        await expect(tiles.first).to_contain_text(f"{first.title}7.50")
        await expect(tiles.nth(1)).to_contain_text(f"{titles[2]}10.00")

        # Scrolling requests no photo, and a product page does not end the session.
        await wait_until(lambda: len({path for path in host.paths if "/photos/" in path}) >= len(items) - 1)
        await page.wait_for_function("performance.now() > 15_000")  # A session under 10 s creates no upload.
        host.paths.clear()
        await scroll_to(20)
        await tiles.nth(15).click()
        await expect(page.get_by_text("Similar: Product")).to_be_visible()
        await expect(page.get_by_text("Best of your list: Product")).to_be_visible()
        await expect(page.get_by_test_id("surface-tile").nth(2)).to_be_attached()
        await asyncio.sleep(5)
        assert await count_uploads(operator) == 0
        await page.get_by_role("button", name="Back").click()
        assert host.paths == []

        await page.evaluate(HIDE_PAGE)
        assert await wait_until(lambda: count_uploads(operator)) == 1

        # Without a gateway, a new start has tiles with photos, although its storage fails at first.
        await cluster.nodes[0].kill()
        await page.add_init_script("indexedDB.open = () => { throw (window.openError = new Error('lost')); }")
        await page.reload()
        await page.wait_for_function("window.openError")
        await page.evaluate("delete indexedDB.open")
        await expect(tiles.first).to_be_visible()
        await scroll_to(12)
        await expect(tiles.nth(11).locator("img[src^='data:image/jpeg']")).to_be_attached()
        assert not any("/photos/" in path for path in host.paths)

        # A feed that is mounted in the background repeats no tile.
        await page.add_init_script("delete indexedDB.open")
        await page.add_init_script(
            "Object.defineProperty(document, 'visibilityState', { value: 'hidden', configurable: true })"
        )
        await page.reload()
        await page.wait_for_timeout(1000)
        await page.evaluate(
            "delete document.visibilityState, document.dispatchEvent(new Event('visibilitychange'))"
        )
        await scroll_to(36)
        titles = [text.splitlines()[0] for text in await tiles.all_inner_texts()]
        assert len(set(titles)) == len(titles)
        assert errors == []


async def bundle_provider_page(tmp_path):
    await run_program(
        *[SDK_DIRECTORY / "node_modules/.bin/esbuild", TEST_DIRECTORY / "provider-props.mjs"],
        *["--bundle", "--jsx=automatic", f"--outfile={tmp_path / 'app.js'}"],
        *["--resolve-extensions=.web.ts,.tsx,.ts,.web.js,.js", "--alias:react-native=react-native-web"],
        *["--define:__DEV__=false", "--define:global=globalThis"],
    )
    (tmp_path / "index.html").write_text("<body><script src='app.js'></script>")


@pytest.mark.parametrize("is_opening", [True, False])
async def test_provider_applies_changed_props(tmp_path, is_opening):
    await bundle_provider_page(tmp_path)
    script = """async ([gateways, tokens, isOpening]) => {
      const waitForDevice = async () => { while (!window.device) await new Promise((f) => setTimeout(f)); };
      window.eventCounts = [0, 0];
      for (const [index, token] of tokens.entries()) {
        renderProvider({ gateways, token, hasConsent: index === 0, onEvent: () => eventCounts[index]++ });
        if (index === 1 || !isOpening) await waitForDevice();
      }
      eventCounts.fill(0);
      device.requestSync();  // It fails, because the host is no gateway.
    }"""
    async with launch_chromium() as browser, serve_images(web.static("/app", tmp_path)) as host:
        page = await browser.new_page()
        await page.goto(f"{host.url}/app/index.html")
        async with page.expect_request("**/v2/sync*") as request_info:
            await page.evaluate(script, [[host.url], [create_token(1), create_token(2)], is_opening])
        assert base64.urlsafe_b64decode(create_token(2)) in (await request_info.value).post_data_buffer
        assert await page.evaluate("device.getStatus().uploadBlocker") == "noConsent"
        assert await page.evaluate("firstUploadBlocker") == ("noConsent" if is_opening else "noModel")
        await page.wait_for_function("eventCounts[1] > 0")
        assert await page.evaluate("eventCounts[0]") == 0


async def test_restart_refills_a_surface_that_has_shown_all_its_items(tmp_path):
    await bundle_provider_page(tmp_path)
    items = create_items(40)
    items[:4] = [replace(item, category="Tents") for item in items[:4]]
    async with (
        launch_chromium() as browser,
        serve_images(web.static("/app", tmp_path)) as host,
        run_cluster(tmp_path / "cluster", items) as (cluster, operator),
    ):
        page = await browser.new_page()
        await page.goto(f"{host.url}/app/index.html")
        identity = {"gateways": cluster.gateway_urls, "token": operator.issue_token("browser")}
        options = {"surface": {"name": "tents", "filter": {"category": "Tents"}}}
        await page.evaluate("(values) => renderFeed(...values)", [identity, options])
        await page.wait_for_function("window.feed?.listProps.data.length === 4", timeout=TIMEOUT_MS)
        await page.evaluate("window.firstKey = feed.listProps.data[0].key, feed.restartFeed()")
        await page.wait_for_function("feed.listProps.data[0]?.key !== firstKey", timeout=TIMEOUT_MS)
        assert await page.evaluate("feed.listProps.data.length") == 4


async def test_provider_fetches_the_personal_slate_with_its_latest_prop(tmp_path):
    await bundle_provider_page(tmp_path)
    script = """async (identity) => {
      const render = (fetchPersonalSlate) =>
        renderProvider({ ...identity, hasConsent: true, fetchPersonalSlate });
      const called = new Promise((resolve) => (window.resolveCall = resolve));
      render(async () => resolveCall("first"));
      while (!window.device) await new Promise((f) => setTimeout(f));
      render(async (cursor) => resolveCall(`latest ${cursor}`));
      device.startSession();
      return called;
    }"""
    async with launch_chromium() as browser, serve_images(web.static("/app", tmp_path)) as host:
        page = await browser.new_page()
        await page.goto(f"{host.url}/app/index.html")
        assert await page.evaluate(script, {"gateways": [host.url], "token": create_token()}) == "latest 0."


@pytest.mark.parametrize(
    "change", ["none", "withdrawal", "withdrawal-and-grant", "logout", "logout-and-unmount"]
)
async def test_change_while_the_provider_opens_deletes_the_queued_upload(tmp_path, change):
    await bundle_provider_page(tmp_path)
    script = """async ([identity, change]) => {
      const render = (hasConsent) => renderProvider({ ...identity, hasConsent, minSessionMs: 0 });
      const waitForDevice = async () => { while (!window.device) await new Promise((f) => setTimeout(f)); };
      render(true);
      await waitForDevice();
      device.startSession();
      while (!(await device.waitForSlate(1000)));
      await device.endSession();
      const queuedCount = device.getStatus().queuedUploadCount;
      await device.close();
      unmountProvider();
      window.device = undefined;
      render(true);
      if (change.startsWith("withdrawal")) render(false);
      if (change.endsWith("grant")) render(true);
      if (change === "logout") await resetDevice();
      if (change === "logout-and-unmount") {
        await Promise.all([resetDevice(), unmountProvider()]);
        render(true);
      }
      await waitForDevice();
      const { queuedUploadCount, uploadBlocker } = device.getStatus();
      return [queuedCount, queuedUploadCount, uploadBlocker !== "noConsent"];
    }"""
    async with (
        launch_chromium() as browser,
        serve_images(web.static("/app", tmp_path)) as host,
        run_cluster(tmp_path / "cluster") as (cluster, operator),
    ):
        page = await browser.new_page()
        await page.goto(f"{host.url}/app/index.html")
        identity = {"gateways": cluster.gateway_urls, "token": operator.issue_token("browser")}
        assert await page.evaluate(script, [identity, change]) == [
            1,
            int(change == "none"),
            change != "withdrawal",
        ]
