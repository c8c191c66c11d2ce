"""The headers that Chromium sends for the TypeScript SDK, on a host that has the shop's cookies."""

import json

import pytest
import pytest_asyncio
from aiohttp import web
from msgspec.structs import replace

from fixtures.browser import launch_chromium
from fixtures.cluster import create_items, run_cluster
from fixtures.image_host import draw_photo, serve_images
from splitrank.demo.storefront.pictures import ShopPictures
from splitrank.demo.storefront.server import serve_storefront

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]

ITEM_COUNT = 4000  # More than a first sync carries, so the device downloads packs.
RUN_SESSION = """async (options) => {
  const { BrowserPhotoStore, Device, IndexedDbStorage, PhotoCache } = await import("/splitrank.js");
  const waitForEvent = (expectedType) =>
    new Promise((resolve) => device.subscribe(({ type }) => type === expectedType && resolve()));
  const storage = new IndexedDbStorage();
  const device = await Device.open({ ...options, storage, hasConsent: true, minSessionMs: 0 });
  const photos = await PhotoCache.open(device, new BrowserPhotoStore());
  device.setMetered(false);
  device.startSession();
  await waitForEvent("previews");
  photos.loadPagePhotos([`${origin}/redirect`]);
  await photos.readDataUrl(`${origin}/redirect`);
  while (device.libraryFraction < 1) await (device.requestSync(), waitForEvent("install"));
  await (device.requestSync(), waitForEvent("install"));
  window.finishSession = async () => {
    await device.endSession();
    await (device.allowBackgroundUpload(), waitForEvent("acknowledged"));
  };
}"""


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def site(tmp_path_factory):
    async def get_photo(request):
        headers = {"Access-Control-Allow-Origin": "*"}
        return web.Response(body=draw_photo(0), content_type="image/jpeg", headers=headers)

    async def redirect_to_photo(request):
        raise web.HTTPFound("/redirected")

    async with serve_images(web.get("/images/{name}", get_photo)) as host:
        items = create_items(ITEM_COUNT)
        items[:4] = [replace(item, image=f"{host.url}/images/{item.item_id}") for item in items[:4]]
        pictures = ShopPictures(items, tmp_path_factory.mktemp("previews"))
        routes = [
            *pictures.routes,
            web.get("/redirect", redirect_to_photo),
            web.get("/redirected", get_photo),
        ]
        async with (
            run_cluster(tmp_path_factory.mktemp("cluster"), items) as (cluster, operator),
            serve_storefront(operator, cluster.gateways, picture_routes=routes) as url,
        ):
            await pictures.publish_previews(operator, url)
            yield url, cluster, operator


@pytest.mark.parametrize(
    ("options", "expected_paths"),
    [
        ({}, set()),
        ({"allowsWebSocket": True}, {"/v2/session"}),
        pytest.param(
            {"allowsWebSocket": True},
            set(),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a handshake always has cookies"
            ),
        ),
    ],
    ids=["default", "websocket", "private websocket"],
)
async def test_only_an_allowed_websocket_carries_cookies(site, tmp_path, options, expected_paths):
    url, cluster, operator = site
    log_path = tmp_path / "net-log.json"  # The developer tools omit the cookies of a WebSocket.
    arguments = [f"--log-net-log={log_path}", "--net-log-capture-mode=IncludeSensitive"]
    async with launch_chromium(extra_arguments=arguments) as browser:
        page = await browser.new_page()
        # Cookies ignore the port, so this one matches the storefront, the gateway and the image host.
        await page.context.add_cookies([{"name": "shopper", "value": "1", "url": url, "httpOnly": True}])
        await page.goto(url + "storefront.css")  # Any document of the origin that runs no script.
        identity = {"gateways": cluster.gateway_urls, "token": operator.issue_token(tmp_path.name)}
        async with page.expect_response("**/images/*", timeout=120_000):
            await page.evaluate(RUN_SESSION, identity | options)
        await page.evaluate("finishSession()")
    requests = [
        (parameters["line"].split()[1], "Cookie: shopper=1" in parameters["headers"])
        for event in json.loads(log_path.read_text())["events"]
        if "line" in (parameters := event.get("params", {})) and "headers" in parameters
    ]
    # The page's own requests show that the cookie is set.
    cookie_paths = {path for path, has_cookie in requests if has_cookie} - {"/favicon.ico"}
    assert cookie_paths == {"/storefront.css", "/splitrank.js", *expected_paths}
    upload_path = "/v2/session" if options else "/v2/uploads"
    for prefix in ("/v2/sync", upload_path, "/v2/packs/", "/previews/", "/images/", "/redirected"):
        assert any(path.startswith(prefix) for path, _ in requests), prefix
