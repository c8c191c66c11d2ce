"""The storefront on a phone: touch gestures, departments, leaving the page, and a change of shopper."""

import pytest
import pytest_asyncio
from playwright.async_api import expect

from fixtures.browser import launch_chromium
from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.catalog.item import CatalogItem
from splitrank.demo.storefront.server import serve_storefront

pytestmark = [pytest.mark.slow, pytest.mark.asyncio(loop_scope="module")]

DEPARTMENTS = ["Tees", "Waterproof jackets and coats", "tees", "Boots"]
INSTRUMENT_PAGE = """{
  const getTime = performance.now.bind(performance);
  window.clockOffsetMs = 0;
  performance.now = () => window.frozenTime ?? getTime() + clockOffsetMs;
}"""
WAIT_FOR_FRAMES = "new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))"
IS_SCREEN_FILLED = """() =>
  document.getElementById("feed-end").getBoundingClientRect().top >= feed.getBoundingClientRect().bottom"""

expect.set_options(timeout=120_000)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def site(tmp_path_factory):
    items = [
        CatalogItem(f"{index}", f"Lightweight all-season product {index}", DEPARTMENTS[index % 4], price="9")
        for index in range(24)
    ]
    async with (
        launch_chromium() as browser,
        run_cluster(tmp_path_factory.mktemp("cluster"), items) as (cluster, operator),
        serve_storefront(operator, cluster.gateways) as url,
    ):
        yield browser, url, operator


@pytest_asyncio.fixture(loop_scope="module")
async def page(site):
    options = {"viewport": {"width": 390, "height": 844}, "has_touch": True, "is_mobile": True}
    async with await site[0].new_context(base_url=site[1], service_workers="block", **options) as context:
        context.set_default_timeout(120_000)
        await context.add_init_script(INSTRUMENT_PAGE)
        page = await context.new_page()
        await page.goto("/")
        await page.wait_for_selector(".tile")
        await wait_for_layout(page)
        yield page


async def wait_for_layout(page):
    await page.evaluate(WAIT_FOR_FRAMES)
    await wait_until(lambda: page.evaluate(IS_SCREEN_FILLED))
    await page.evaluate(WAIT_FOR_FRAMES)


async def scroll_feed(page, offset):
    await page.evaluate("(offset) => feed.scrollTop = offset", offset)
    await wait_for_layout(page)


async def advance_frozen_clock(page, duration_ms):
    """The page's clock then stands still, so that a slow machine lengthens no gesture."""
    await page.evaluate("(durationMs) => window.frozenTime = performance.now() + durationMs", duration_ms)


async def rest_on_feed(page):
    """A slow page load may already have been a rest, whose outlines are removed."""
    await advance_frozen_clock(page, 4000)
    await page.evaluate("for (const tile of tiles.children) tile.classList.remove('liked')")


async def list_liked_indexes(page):
    return await page.evaluate("[...tiles.children].flatMap((tile, i) => (tile.matches('.liked') ? i : []))")


async def scroll_through_catalog(page):
    async def has_every_tile():
        await page.evaluate("feed.scrollTop += 200")
        return await page.locator(".tile").count() == 24

    await wait_until(has_every_tile)


async def get_touch_point(tile):
    bounds = await tile.bounding_box()
    return {"x": bounds["x"] + 50, "y": bounds["y"] + 20}


async def press_tile(page, tile, press_ms):
    session = await page.context.new_cdp_session(page)
    points = [await get_touch_point(tile)]
    await session.send("Input.dispatchTouchEvent", {"type": "touchStart", "touchPoints": points})
    await page.evaluate(WAIT_FOR_FRAMES)
    await advance_frozen_clock(page, press_ms)
    await session.send("Input.dispatchTouchEvent", {"type": "touchCancel", "touchPoints": []})


async def start_frozen_session(page):
    """Return the titles of the first four tiles, none of which has an event."""
    await advance_frozen_clock(page, 0)
    await page.evaluate("document.getElementById('finish-session').onclick()")
    await wait_for_layout(page)
    await page.evaluate("events.replaceChildren()")
    return (await page.locator(".name").all_text_contents())[:4]


async def list_skipped_titles(page, titles):
    """Scroll past the first screen, and return those of `titles` that were skipped."""
    for offset in (250, 500, 750):
        await scroll_feed(page, offset)
    events = await page.locator("#events li").all_text_contents()
    return [title for title in titles if f"Skipped {title}" in events]


@pytest.mark.parametrize(("index", "press_ms"), [(0, 0), (1, 0), (3, 0), (4, 0), (1, 2000), (4, 2000)])
async def test_tap_or_long_press_after_a_rest_is_interest_in_one_tile(page, index, press_ms):
    await rest_on_feed(page)
    tile = page.locator(".tile").nth(index)
    if press_ms:
        await press_tile(page, tile, press_ms)
    else:
        await page.touchscreen.tap(**await get_touch_point(tile))
    await expect(tile).to_have_class("tile liked")
    assert await list_liked_indexes(page) == [index]


async def test_tile_that_moves_during_a_press_does_not_credit_the_neighbours(page):
    await rest_on_feed(page)
    tile, session = page.locator(".tile").first, await page.context.new_cdp_session(page)
    points = [await get_touch_point(tile)]
    await session.send("Input.dispatchTouchEvent", {"type": "touchStart", "touchPoints": points})
    await page.locator(".tile").nth(4).evaluate("(element) => void (element.style.translate = '0 900px')")
    await wait_for_layout(page)
    await session.send("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})
    await expect(tile).to_have_class("tile liked")
    assert await list_liked_indexes(page) == [0]


@pytest.mark.parametrize(("index", "rest_ms"), [(1, 0), (4, 0), (1, 4000)])
async def test_neighbours_of_a_long_press_are_skips_unless_the_feed_rested(page, index, rest_ms):
    titles = await start_frozen_session(page)
    await advance_frozen_clock(page, rest_ms)
    tile = page.locator(".tile").nth(index)
    await press_tile(page, tile, 2000)
    await expect(tile).to_have_class("tile liked")
    expected = [] if rest_ms else titles[:index] + titles[index + 1 :]
    assert await list_skipped_titles(page, titles) == expected


@pytest.mark.parametrize("has_visit", [False, True])
async def test_unnoticed_home_tiles_are_skips_after_a_department(page, has_visit):
    titles = await start_frozen_session(page)
    await page.evaluate("tiles.firstElementChild.click()")
    for index in (1, 0) if has_visit else ():
        await page.select_option("#surface", index=index)
        await wait_for_layout(page)
    assert "Skipped" not in await page.text_content("#events")
    assert await list_skipped_titles(page, titles) == titles[1:]


@pytest.mark.parametrize("offset", [0, 20])
async def test_rest_near_the_top_counts_for_the_second_row(page, offset):
    await scroll_feed(page, offset)
    await rest_on_feed(page)
    await scroll_feed(page, offset + 5)
    assert await list_liked_indexes(page) == [0, 1, 2, 3]


async def grant_consent_for_long_session(page):
    await page.check("#consent")
    await page.evaluate("clockOffsetMs += 10_000")
    await expect(page.locator("#session-state")).to_contain_text("Finish the current session")


@pytest.mark.parametrize("timer_count", [0, 2])
async def test_upload_survives_a_reload_during_training(page, timer_count):
    await expect(page.locator("#library-fraction")).to_have_text("100%")
    await page.check("#tunnel")
    await grant_consent_for_long_session(page)
    # After `timer_count` pauses, the next one never ends, so the reload always interrupts the training.
    await page.evaluate(
        """(timerCount) => {
          const setTimer = setTimeout;
          window.setTimeout = (callback, delayMs) =>
            [0, 5].includes(delayMs) && timerCount-- <= 0
              ? (window.isPaused = 1)
              : setTimer(callback, delayMs);
          document.getElementById("finish-session").click();
        }""",
        timer_count,
    )
    await wait_until(lambda: page.evaluate("window.isPaused"))
    await page.reload()
    await expect(page.locator("#session-state")).not_to_be_empty()
    assert await page.text_content("#upload-state") == "Randomized uploads queued: 1."


async def test_home_feed_keeps_its_tiles_and_position_across_departments(page):
    await scroll_feed(page, 100)
    titles = await page.locator(".name").all_text_contents()
    for _ in range(5):
        await page.select_option("#surface", index=1)
        await wait_for_layout(page)
        categories = await page.evaluate("[...tiles.children].map((tile) => tile.dataset.category)")
        assert {each.lower() for each in categories} == {(await page.input_value("#surface")).lower()}
        await page.select_option("#surface", index=0)
        await wait_for_layout(page)
        assert await page.locator(".name").all_text_contents() == titles
        assert await page.evaluate("feed.scrollTop") == 100


async def test_new_device_leaves_no_upload_result(site, page):
    await grant_consent_for_long_session(page)
    await page.click("#finish-session")
    await expect(page.locator("#upload-state")).to_contain_text("saved the upload")
    await site[2].publish()
    await expect(page.locator("#upload-state")).to_contain_text("The upload was counted")
    async with page.expect_navigation():
        await page.click("#reset")
    await page.wait_for_selector(".tile")
    assert "counted" not in await page.evaluate("JSON.stringify(localStorage)")


COUNT_REASONS = """async () => {
  const { Device, IndexedDbStorage } = await import("/splitrank.js");
  const device = await Device.open({ ...JSON.parse(localStorage.identity), storage: new IndexedDbStorage() });
  const reasons = device.getNextTiles(24).flatMap((tile) => device.explainTile(tile));
  return reasons.filter((reason) => reason.includes("the tap on")).length;
}"""


@pytest.mark.parametrize("is_erased", [False, True])
async def test_new_device_erases_the_history_offline(page, is_erased):
    await page.locator(".tile").first.tap()
    await page.check("#tunnel")
    await page.evaluate("document.getElementById('finish-session').onclick()")
    if is_erased:
        await page.click("#reset")
        await expect(page.locator("#reset-error")).to_contain_text("needs the shop's server")
        assert await page.text_content("#events") == ""
        assert await page.locator("#lists").is_hidden()
        await expect(page.locator(".tile").first).to_be_visible()
    await page.goto("/storefront.css")
    assert (await page.evaluate(COUNT_REASONS) == 0) == is_erased


async def test_lists_menu_and_outline_are_readable(page, tmp_path):
    await scroll_through_catalog(page)
    departments = await page.locator("#surface option").all_text_contents()
    assert [each.lower() for each in departments[1:]] == ["boots", "tees", "waterproof jackets and coats"]
    await page.select_option("#surface", index=3)
    await page.locator(".tile").first.tap()
    await expect(page.locator("#ranked")).to_contain_text(" · ")
    for width in (320, 390):
        await page.set_viewport_size({"width": width, "height": 844})
        assert await page.evaluate(
            "[...lists.children].every((each) => each.scrollWidth <= each.clientWidth)"
        )
        assert (await page.locator("#surface").bounding_box())["width"] > 250
    picture = page.locator(".liked .picture").first

    async def has_same_outline_with_photo():
        """The page may still scroll after its resize. A photo that covers the outline never passes."""
        await picture.evaluate("(each) => each.querySelector('.photo:not([src])')?.remove()")
        box = await picture.bounding_box()
        outline = await page.screenshot(clip=(clip := box | {"x": box["x"] + 30, "width": 50, "height": 2}))
        await picture.evaluate("(each) => each.append(Object.assign(new Image(), { className: 'photo' }))")
        return await page.screenshot(clip=clip) == outline and await picture.bounding_box() == box

    await wait_until(has_same_outline_with_photo)
    await page.screenshot(path=tmp_path / "phone.png", full_page=True)
