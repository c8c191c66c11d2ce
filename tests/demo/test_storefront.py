"""The storefront in a real browser, against a real node."""

import asyncio
import contextlib
import re
import signal
import sys
from collections import Counter
from pathlib import Path

import psutil
import pytest
import pytest_asyncio
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace
from playwright.async_api import expect

from fixtures.browser import launch_chromium
from fixtures.cluster import run_cluster
from fixtures.image_host import draw_photo, serve_images
from fixtures.waiting import wait_until
from splitrank.catalog.item import CatalogItem
from splitrank.demo.storefront.pictures import ShopPictures
from splitrank.demo.storefront.server import serve_storefront
from splitrank.errors import SplitRankError

pytestmark = [pytest.mark.slow, pytest.mark.asyncio(loop_scope="module")]

MARKUP = "<img src=/markup onerror=alert(1)>"
PHOTO = draw_photo(0, size=(120, 240))
ITEM_COUNT = 120
SCROLL_ROWS = """async (rowCount) => {
  const targetCount = tiles.children.length + 2 * rowCount;
  for (let step = 0; step < 4 * rowCount && tiles.children.length < targetCount; step++) {
    feed.scrollTop += 100;
    await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
  }
}"""
FIND_MIDDLE_TITLE = """() => {
  const getMiddle = (element) => element.getBoundingClientRect().top + element.offsetHeight / 2;
  const getDistance = (tile) => Math.abs(getMiddle(tile) - getMiddle(feed));
  return [...tiles.children].sort((first, second) => getDistance(first) - getDistance(second))[0].title;
}"""

expect.set_options(timeout=120_000)


class Shop:
    def __init__(self):
        self.image_requests = []
        self.image_status, self.has_cors = 200, True

    async def serve_image(self, request):
        self.image_requests.append(request.path)
        headers = {"Cache-Control": "no-store"}
        if self.has_cors:
            headers["Access-Control-Allow-Origin"] = "*"
        return web.Response(body=PHOTO, status=self.image_status, content_type="image/jpeg", headers=headers)

    async def open_page(self, **options):
        page = await self.browser.new_page(**{"viewport": {"width": 1160, "height": 880}} | options)
        page.set_default_timeout(120_000)
        await page.goto(self.url)
        await page.wait_for_selector(".tile")
        return page


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def shop(tmp_path_factory):
    shop = Shop()
    async with launch_chromium() as shop.browser, RawTestServer(shop.serve_image, host="127.0.0.1") as images:
        shop.items = items = [
            CatalogItem(
                f"{index}",
                f"{MARKUP} Silk camisole {index}",
                f"Category {index % 12}",
                price="19.5",
                currency="EUR",
                image=str(images.make_url(f"/{index}")),
            )
            for index in range(ITEM_COUNT)
        ]
        pictures = ShopPictures(items, tmp_path_factory.mktemp("previews"))
        async with (
            run_cluster(tmp_path_factory.mktemp("cluster"), items) as (shop.cluster, shop.operator),
            serve_storefront(
                shop.operator, shop.cluster.gateways, picture_routes=pictures.routes
            ) as shop.url,
        ):
            await pictures.publish_previews(shop.operator, shop.url)
            yield shop


@pytest_asyncio.fixture(loop_scope="module")
async def page(shop):
    page = await shop.open_page()
    await expect(page.locator("#image-count")).to_have_text(str(ITEM_COUNT))
    yield page
    await page.context.close()


async def list_tiles(page):
    return await page.eval_on_selector_all(".tile", "(tiles) => tiles.map((tile) => ({...tile.dataset}))")


async def finish_long_session(page):
    await expect(page.locator("#session-state")).to_contain_text("Finish the current session")
    await page.dblclick("#finish-session", delay=300)


async def check_reaction(page, attend):
    """After `attend` on one tile, its category leads the next rows, and no earlier tile moves."""
    earlier_tiles = await list_tiles(page)
    index = len(earlier_tiles) - 3
    await attend(page.locator(".tile").nth(index))
    await page.mouse.move(0, 0)
    await page.evaluate(SCROLL_ROWS, 4)
    tiles = await list_tiles(page)
    assert tiles[: len(earlier_tiles)] == earlier_tiles
    assert len({tile["itemId"] for tile in tiles}) == len(tiles)
    assert {tile["isReranked"] for tile in tiles} == {"true"}
    [(category, count)] = Counter(tile["category"] for tile in tiles[len(earlier_tiles) :]).most_common(1)
    assert category == tiles[index]["category"] and count >= 3


async def test_lingering_changes_the_next_tiles_in_the_tunnel_and_sends_nothing(page):
    async def linger(tile):
        await tile.hover()
        await page.wait_for_timeout(5000)

    await page.check("#tunnel")
    requests = []
    page.on("request", requests.append)
    await check_reaction(page, linger)
    await expect(page.locator("#events")).to_contain_text("Lingered")
    await expect(page.locator("#events")).to_contain_text("Skipped")
    assert all(request.url.startswith("data:") for request in requests)


async def test_feed_reranks_after_a_reload_without_a_network(page):
    await page.evaluate("navigator.serviceWorker.ready")
    await page.context.set_offline(True)
    await page.context.route("**/v2/*", lambda route: route.abort())
    await page.goto(page.url + "?utm_source=mail")
    await page.wait_for_selector(".tile")
    await check_reaction(page, lambda tile: tile.click())


async def test_image_requests_do_not_depend_on_scrolling_and_titles_stay_text(shop, page):
    shop.image_requests.clear()
    await page.locator(".tile").first.click()
    await page.evaluate(SCROLL_ROWS, 10)
    await expect(page.locator(".photo").nth(19)).to_be_attached()
    assert shop.image_requests == []
    await expect(page.locator(".name").first).to_contain_text(MARKUP)
    assert await page.locator("img[onerror]").count() == 0


async def test_stored_images_are_shown_after_a_reload_without_a_download(shop, page):
    shop.image_requests.clear()
    await page.reload()
    await expect(page.locator("#image-count")).to_have_text(str(ITEM_COUNT))
    await expect(page.locator(".photo").first).to_be_visible()
    await expect(page.locator("#library-fraction")).to_have_text("100%")
    assert shop.image_requests == []


async def test_panel_shows_every_request_body_and_the_outcome(shop, page):
    bodies = []
    page.on(
        "request", lambda request: "/v2/" in request.url and bodies.append(request.post_data_buffer.hex())
    )
    await page.check("#consent")
    await page.locator(".tile").first.click()
    await finish_long_session(page)
    await expect(page.locator("#upload-state")).to_contain_text("saved the upload")
    version = (await shop.operator.publish()).model.version
    await expect(page.locator("#upload-state")).to_contain_text(
        f"The upload was counted in version {version}."
    )
    await expect(page.locator("#model-version")).to_have_text(str(version))
    await page.check("#tunnel")

    async def is_every_body_shown():
        return (await page.locator(".bytes").all_text_contents())[: len(bodies)] == bodies[::-1]

    await wait_until(is_every_body_shown)
    assert len(bodies) >= 2
    await page.uncheck("#consent")
    await page.click("#finish-session")
    await expect(page.locator("#upload-state")).to_be_empty(timeout=20_000)


async def test_second_tab_gets_a_feed_and_shares_consent(shop):
    async with await shop.browser.new_context() as context:
        pages = [await context.new_page() for _ in range(2)]
        for page in pages:
            await page.goto(shop.url)
            await expect(page.locator(".tile").first).to_be_visible()
        await pages[0].check("#consent")
        await expect(pages[1].locator("#consent")).to_be_checked()
        await pages[1].uncheck("#consent")
        await expect(pages[0].locator("#consent")).not_to_be_checked()


async def list_event_kinds_after_pause(page, title):
    await page.evaluate(
        "new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))"
    )
    await page.wait_for_timeout(4000)
    await page.evaluate(SCROLL_ROWS, 8)
    events = await page.locator("#events li").all_text_contents()
    assert any(event.startswith("Skipped") for event in events)
    return {event.split()[0] for event in events if event.endswith(title)}


@pytest.mark.parametrize("row_count", [0, 3])
async def test_stop_on_a_touch_screen_is_a_dwell_on_the_first_or_the_middle_row(shop, row_count):
    page = await shop.open_page(viewport={"width": 390, "height": 844}, has_touch=True, is_mobile=True)
    async with page.context:
        await page.evaluate(SCROLL_ROWS, row_count)
        title = await page.evaluate(FIND_MIDDLE_TITLE if row_count else "tiles.children[0].title")
        assert await list_event_kinds_after_pause(page, title) == {"Lingered"}


async def test_stop_on_a_touch_screen_is_also_a_dwell_on_a_whole_top_row(shop):
    page = await shop.open_page(viewport={"width": 390, "height": 1200}, has_touch=True, is_mobile=True)
    async with page.context:
        await page.evaluate(SCROLL_ROWS, 6)
        await page.evaluate("tiles.children[6].scrollIntoView()")
        title = await page.evaluate("tiles.children[6].title")
        assert title != await page.evaluate(FIND_MIDDLE_TITLE)
        assert "Lingered" in await list_event_kinds_after_pause(page, title)


async def test_first_tiles_have_photos_whole_titles_and_a_currency(page):
    await expect(page.locator(".tile:not(:has(.photo))")).to_have_count(0)
    await expect(page.locator(".photo").first).to_have_css("object-fit", "contain")
    await expect(page.locator(".price").first).to_have_text("€19.50")
    assert await page.locator(".name").first.evaluate(
        "(name) => name.scrollWidth <= name.clientWidth && name.scrollHeight <= name.clientHeight + 1"
    )


async def test_symbol_matches_whole_words(shop):
    async with await shop.browser.new_context() as context:
        await context.route(re.compile(r"/\d+$|/photo\?|/previews/"), lambda route: route.abort())
        page = await context.new_page()
        await page.goto(shop.url)
        await expect(page.locator(".picture").first).to_have_text("🛍️")


async def test_page_reports_an_unreachable_server_and_its_return(page):
    await expect(page.locator("#network-state")).to_contain_text("Synced at")
    await page.context.route("**/v2/*", lambda route: route.abort())
    await page.reload()
    await expect(page.locator("#network-state")).to_have_text("Server unreachable")
    await page.context.unroute("**/v2/*")
    await expect(page.locator("#network-state")).to_contain_text("Synced at")


async def test_short_sessions_spend_no_budget_and_the_text_follows_consent_and_training(shop, page):
    upload_state, session_state = page.locator("#upload-state"), page.locator("#session-state")
    await page.check("#tunnel")
    await page.reload()  # The first session has lasted as long as the images took.
    await page.check("#consent")
    for _ in range(2):
        await page.reload()
        await expect(session_state).to_contain_text("not yet 10 s old")
    await finish_long_session(page)
    await expect(upload_state).to_have_text("Randomized uploads queued: 1.")
    await page.uncheck("#consent")
    await expect(session_state).to_contain_text("training needs your consent")
    await expect(upload_state).to_be_empty()
    await page.check("#consent")
    await page.uncheck("#tunnel")

    async def is_switch_reported():
        await page.reload()
        await expect(page.locator("#network-state")).to_contain_text("Synced at")
        return "the shop has switched training off" in await session_state.text_content()

    await shop.operator.set_controls(is_training_enabled=False)
    try:
        await wait_until(is_switch_reported)
    finally:
        await shop.operator.set_controls(is_training_enabled=True)


async def test_tile_that_scrolls_under_a_still_pointer_gets_a_dwell(page):
    await page.locator(".tile").nth(2).hover()
    for offset in (60, 120, 180, 240):  # One row.
        await page.wait_for_function("(end) => feed.scrollHeight - feed.clientHeight >= end", arg=offset)
        await page.mouse.wheel(0, 60)
        await expect(page.locator("#feed")).to_have_js_property("scrollTop", offset)
    title = await page.locator(".tile").nth(4).get_attribute("title")
    assert await list_event_kinds_after_pause(page, title) == {"Lingered"}


async def test_photos_without_cors_headers_are_stored_once(shop, monkeypatch):
    monkeypatch.setattr(shop, "has_cors", False)
    page = await shop.open_page()
    async with page.context:
        await expect(page.locator("#image-count")).to_have_text(str(ITEM_COUNT))
        shop.image_requests.clear()
        for _ in range(4):
            await page.reload()
            await expect(page.locator(".photo").nth(3)).to_be_visible()
        assert shop.image_requests == []


async def test_previews_stand_in_until_the_image_host_recovers(shop, monkeypatch):
    monkeypatch.setattr(shop, "image_status", 503)
    shop.image_requests.clear()
    page = await shop.open_page()
    async with page.context:
        await expect(page.locator(".tile:not(:has(.preview))")).to_have_count(0)
        await wait_until(lambda: shop.image_requests)
        shop.image_status = 200
        await expect(page.locator(".tile:not(:has(.photo))")).to_have_count(0)


async def test_tiles_on_screen_follow_the_catalog(shop):
    async with await shop.browser.new_context() as context:
        await context.clock.install()
        page = await context.new_page()
        await page.goto(shop.url)
        await expect(page.locator(".tile").nth(1)).to_be_visible()
        repriced, sold_out = [shop.items[int(tile["itemId"])] for tile in (await list_tiles(page))[:2]]
        changes = {
            repriced.item_id: replace(repriced, price="7"),
            sold_out.item_id: replace(sold_out, available=False),
        }

        async def has_new_price():
            await context.clock.fast_forward(5000)
            return await page.locator(".price").first.inner_text() == "€7.00"

        await shop.operator.import_catalog([changes.get(item.item_id, item) for item in shop.items])
        try:
            await wait_until(has_new_price)
            await expect(page.locator(f'[data-item-id="{sold_out.item_id}"]')).to_have_count(0)
            await expect(page.locator("#events")).to_be_empty()
        finally:
            await shop.operator.import_catalog(shop.items)


async def test_offline_new_device_keeps_the_feed_and_later_replaces_the_device_in_every_tab(shop):
    async with await shop.browser.new_context() as context:
        page, other_page = [await context.new_page() for _ in range(2)]
        for each in (page, other_page):
            await each.goto(shop.url)
            await expect(each.locator(".tile").first).to_be_visible()
        await page.check("#consent")
        await page.check("#tunnel")
        await page.click("#reset")
        await expect(page.locator("#reset-error")).to_contain_text("needs the shop's server")
        await page.reload()
        await expect(page.locator(".tile").first).to_be_visible()
        await expect(other_page.locator("#consent")).not_to_be_checked()
        old_identity = await page.evaluate("localStorage.identity")
        async with page.expect_navigation(), other_page.expect_navigation():
            await page.evaluate("tunnel.click()")
        assert await page.evaluate("localStorage.identity") != old_identity
        for each in (page, other_page):
            await expect(each.locator("#consent")).not_to_be_checked()
            await expect(each.locator("#session-state")).to_contain_text("needs your consent")
            await expect(each.locator(".tile").first).to_be_visible()


async def test_error_of_an_offline_new_device_ends_with_the_outage(page):
    await page.context.set_offline(True)
    await page.click("#reset")
    await expect(page.locator("#reset-error")).to_contain_text("needs the shop's server")
    await page.context.set_offline(False)
    await expect(page.locator("#reset-error")).to_be_empty(timeout=20_000)


async def test_layout_fits_every_width(page):
    for width in (320, 375, 861, 900, 1400):
        await page.set_viewport_size({"width": width, "height": 800})
        for selector in ("html", "aside"):
            assert await page.eval_on_selector(selector, "(each) => each.scrollWidth <= each.clientWidth")


async def test_visitor_has_a_personal_slate_only_with_consent(shop, tmp_path):
    async with (
        run_cluster(tmp_path) as (cluster, operator),
        serve_storefront(operator, cluster.gateways, recent_orders=["item-5"]) as url,
        await shop.browser.new_context() as context,
    ):
        await operator.import_related_items({"item-5": ["item-6", "item-7"]})
        page = await context.new_page()
        page.set_default_timeout(120_000)
        await page.goto(url)
        await page.wait_for_selector(".tile")
        item_count = page.locator("#personal-item-count")
        assert await item_count.text_content() == "0"
        await page.check("#consent")
        await expect(item_count).to_have_text("2", timeout=100_000)
        await page.uncheck("#consent")
        await expect(item_count).to_have_text("0", timeout=120_000)


async def test_taken_port_is_a_clear_error(shop):
    with pytest.raises(SplitRankError, match="choose another with --port"):
        async with serve_storefront(
            shop.operator, shop.cluster.gateways, shop.cluster.config.address.gateway_port
        ):
            pass


@contextlib.asynccontextmanager
async def run_demo(browser, *arguments):
    process = await asyncio.create_subprocess_exec(
        Path(sys.executable).with_name("splitrank"),
        "demo",
        "--web",
        *arguments,
        stdout=asyncio.subprocess.PIPE,
    )
    try:
        while "http://" not in (line := (await process.stdout.readuntil()).decode()):
            pass
        async with await browser.new_context() as context:
            page = await context.new_page()
            await page.goto(line.split()[-1])
            yield process, page
    finally:
        process.send_signal(signal.SIGCONT)
        process.send_signal(signal.SIGINT)
    assert await process.wait() == 0


@pytest.mark.parametrize("is_host_reachable", [True, False])
async def test_demo_builds_previews_and_shows_every_product_while_suspended(
    shop, tmp_path, is_host_reachable
):
    async with serve_images() as images:
        rows = [
            f"{index},Product {index},Category {index % 2},{images.url}/photos/{index}" for index in range(40)
        ]
        (path := tmp_path / "products.csv").write_text("\n".join(["item_id,title,category,image", *rows]))
        if not is_host_reachable:
            await images.close()
        async with run_demo(shop.browser, "--catalog", path) as (process, page):
            await process.stdout.readuntil(b"40 of 40 photos" if is_host_reachable else b"without previews")
            await expect(page.locator(".photo" if is_host_reachable else ".tile").first).to_be_visible()
            await page.evaluate("navigator.serviceWorker.ready")
            process.send_signal(signal.SIGSTOP)
            new_page = await page.context.new_page()
            await new_page.goto(page.url)
            await expect(new_page.locator(".tile").first).to_be_visible()
            await new_page.evaluate(SCROLL_ROWS, 21)
            await expect(new_page.locator(".tile")).to_have_count(40)
            await expect(new_page.locator("#feed-end")).to_have_text("You have seen every product.")


async def test_demo_command_serves_the_feed_and_stops_cleanly(shop):
    async with run_demo(shop.browser) as (process, page):
        children = psutil.Process(process.pid).children(recursive=True)
        await process.stdout.readuntil(b"4 invented orders")
        await page.locator(".tile").nth(5).wait_for()
        await page.evaluate(SCROLL_ROWS, 3)
        categories = {tile["category"].rpartition(" > ")[2] for tile in (await list_tiles(page))[:10]}
        assert {"Sneakers", "Rain Jackets"} <= categories
    assert children
    for child in children:
        with contextlib.suppress(psutil.NoSuchProcess):
            assert child.status() == psutil.STATUS_ZOMBIE  # It has exited, and init has yet to reap it.


async def test_category_page_and_lists_work_in_a_tunnel(page):
    await page.check("#tunnel")
    category = (await list_tiles(page))[0]["category"]
    await page.select_option("#surface", category)
    await page.wait_for_function(
        "(category) => tiles.children.length > 2"
        "&& [...tiles.children].every((each) => each.dataset.category === category)",
        arg=category,
    )
    await page.click(".tile")
    for selector in ("#similar", "#ranked"):
        await expect(page.locator(selector)).to_contain_text("Silk camisole")
