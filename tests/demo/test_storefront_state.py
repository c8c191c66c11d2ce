"""The storefront's consent, tunnel and identity across slow starts, tabs and the browser's history."""

import contextlib
import json

import pytest
import pytest_asyncio
from playwright.async_api import Error as PlaywrightError
from playwright.async_api import expect

from fixtures.browser import launch_chromium
from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.demo.storefront.server import serve_storefront
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH

pytestmark = [pytest.mark.slow, pytest.mark.asyncio(loop_scope="module")]

# It lets a test advance the session's clock, and block the database that `sessionStorage.heldDatabase` names.
INSTRUMENT_PAGE = """{
  const getTime = performance.now.bind(performance);
  window.clockOffsetMs = 0;
  performance.now = () => getTime() + clockOffsetMs;
  addEventListener("pageshow", ({ persisted }) => persisted && (sessionStorage.wasRestored = true));
  window.isHeld = location.protocol === "http:" && Boolean(sessionStorage.heldDatabase);
  if (isHeld) indexedDB.open(sessionStorage.heldDatabase).onsuccess = ({ target: { result } }) => {
    const names = result.objectStoreNames;
    const store = result.transaction(names, "readwrite").objectStore(names[0]);
    const readAgain = () => (isHeld ? (store.count().onsuccess = readAgain) : result.close());
    sessionStorage.removeItem("heldDatabase");
    readAgain();
  };
  const openDatabase = indexedDB.open.bind(indexedDB);
  window.openedNames = [];
  indexedDB.open = (name, version) => (openedNames.push(name), openDatabase(name, version));
}"""
DATABASE_NAMES = [
    "splitrank",
    "splitrank/photos",
]  # `Device.open` reads the first, and `PhotoCache.open` the second.

expect.set_options(timeout=120_000)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def site(tmp_path_factory):
    async with (
        launch_chromium(has_back_forward_cache=True) as browser,
        run_cluster(tmp_path_factory.mktemp("cluster")) as (cluster, operator),
        serve_storefront(operator, cluster.gateways) as url,
    ):
        yield browser, url, operator


@pytest_asyncio.fixture(loop_scope="module")
async def context(site):
    async with await site[0].new_context(base_url=site[1], service_workers="block") as context:
        context.request_urls = []
        context.on("request", lambda request: context.request_urls.append(request.url))
        context.set_default_timeout(120_000)
        await context.add_init_script(INSTRUMENT_PAGE)
        yield context


async def open_tab(context):
    page = await context.new_page()
    await page.goto("/")
    await expect(page.locator(".tile").first).to_be_visible()
    return page


async def finish_long_session(page):
    await page.evaluate("clockOffsetMs += 10_000")
    await page.evaluate("document.getElementById('finish-session').onclick()")


async def open_tab_with_queued_upload(context):
    page = await open_tab(context)
    await page.check("#tunnel")
    await page.check("#consent")
    await expect(page.locator("#session-state")).not_to_contain_text("needs your consent")
    await finish_long_session(page)
    await expect(page.locator("#upload-state")).to_have_text("Randomized uploads queued: 1.")
    return page


async def reload_with_held_database(page, database_name):
    await page.evaluate("(name) => (sessionStorage.heldDatabase = name)", database_name)
    await page.reload()
    is_blocked = "(name) => !sessionStorage.heldDatabase && openedNames.includes(name)"
    await wait_until(lambda: page.evaluate(is_blocked, database_name))


async def check_nothing_is_uploaded(page):
    """An upload follows the first sync after the tunnel, and its receipt would then be shown."""
    await page.uncheck("#tunnel")
    await expect(page.locator("#network-state")).to_contain_text("Synced at")
    assert await page.text_content("#upload-state") == ""
    assert not any(UPLOADS_PATH in url for url in page.context.request_urls)


@pytest.mark.parametrize("database_name", DATABASE_NAMES)
@pytest.mark.parametrize("is_granted_again", [False, True])
async def test_withdrawal_while_the_page_opens_prevents_uploads(context, database_name, is_granted_again):
    page = await open_tab_with_queued_upload(context)
    await reload_with_held_database(page, database_name)
    await page.uncheck("#consent")
    await page.set_checked("#consent", is_granted_again)
    assert await page.locator(".tile").count() == 0
    await page.evaluate("isHeld = false")
    await expect(page.locator(".tile").first).to_be_visible()
    assert ("needs your consent" in await page.text_content("#session-state")) != is_granted_again
    if not is_granted_again:
        await finish_long_session(page)
    await check_nothing_is_uploaded(page)


async def test_withdrawal_in_a_tab_that_never_opens_its_device_reaches_the_others(context):
    page = await open_tab_with_queued_upload(context)
    other_page = await context.new_page()
    await other_page.goto("/storefront.css")
    await other_page.evaluate("localStorage.removeItem('consent')")
    await expect(page.locator("#consent")).not_to_be_checked()
    await finish_long_session(page)
    await check_nothing_is_uploaded(page)


async def test_new_device_while_the_page_opens_sends_no_upload_of_the_old_one(context):
    page = await open_tab_with_queued_upload(context)
    old_identity = await page.evaluate("localStorage.identity")
    await reload_with_held_database(page, DATABASE_NAMES[0])
    await page.uncheck("#tunnel")
    async with page.expect_navigation():
        await page.click("#reset")
    await expect(page.locator(".tile").first).to_be_visible()
    await expect(page.locator("#consent")).not_to_be_checked()
    assert await page.evaluate("localStorage.identity") != old_identity
    await finish_long_session(page)
    await check_nothing_is_uploaded(page)


async def navigate_away(page, is_cached):
    """Return a replacement for `page.evaluate`, which loses the context of a restored page."""
    session = await page.context.new_cdp_session(page)

    async def evaluate(expression):
        with contextlib.suppress(PlaywrightError):  # The page is navigating.
            return (await session.send("Runtime.evaluate", {"expression": expression}))["result"].get("value")

    if not is_cached:
        await page.evaluate("addEventListener('unload', () => {})")
    await page.goto("/storefront.css")
    return evaluate


async def navigate_back(evaluate):
    await evaluate("history.back()")
    await wait_until(
        lambda: evaluate("document.readyState === 'complete' && !!document.querySelector('.tile')")
    )


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("is_on", [False, True])
async def test_switches_show_the_stored_state_after_back(context, is_cached, is_on):
    page = await open_tab(context)
    for selector in ("#consent", "#tunnel"):
        await page.set_checked(selector, not is_on)
    evaluate = await navigate_away(page, is_cached)
    other_page = await context.new_page()
    await other_page.goto("/storefront.css")  # A device's commit would evict the first page from the cache.
    await other_page.evaluate("(isOn) => { localStorage.consent = localStorage.tunnel = isOn }", is_on)
    await navigate_back(evaluate)
    assert await evaluate("Boolean(sessionStorage.wasRestored)") == is_cached
    assert await evaluate("[consent.checked, tunnel.checked].join()") == f"{is_on},{is_on}".lower()
    assert await evaluate("document.body.innerText.includes('needs your consent')") is (not is_on)
    assert await evaluate("document.body.innerText.includes('No signal')") == is_on


async def test_page_from_the_back_forward_cache_adopts_a_new_identity(context):
    page = await open_tab(context)
    evaluate = await navigate_away(page, is_cached=True)
    other_page = await context.new_page()
    await other_page.goto("/storefront.css")
    await other_page.evaluate(
        "async () => { localStorage.identity = await (await fetch('/identity', { method: 'POST' })).text() }"
    )
    await navigate_back(evaluate)
    assert await evaluate("Boolean(sessionStorage.wasRestored)")
    await wait_until(lambda: evaluate("performance.getEntriesByType('navigation')[0]?.type === 'reload'"))


async def test_every_tab_shows_the_outcome_of_an_upload(site, context):
    pages = [await open_tab_with_queued_upload(context), await open_tab(context)]
    await pages[1].route(f"**{SYNC_PATH}*", lambda route: route.abort())
    await pages[0].uncheck("#tunnel")
    for page in pages:
        await expect(page.locator("#upload-state")).to_contain_text("saved the upload")
    version = (await site[2].publish()).model.version
    for page in pages:
        await expect(page.locator("#upload-state")).to_have_text(
            f"The upload was counted in version {version}."
        )


@pytest.mark.parametrize(
    "response",
    [
        None,
        {"status": 503, "body": json.dumps({"error": "unavailable"})},
        {"body": "<p>Log in to this network"},
    ],
    ids=["no-connection", "status-503", "html"],
)
async def test_first_identity_request_is_retried(context, response):
    await context.route("**/identity", lambda route: route.fulfill(**response) if response else route.abort())
    page = await context.new_page()
    await page.goto("/")
    await expect(page.locator("#feed-end")).to_contain_text("Retrying")
    await context.unroute("**/identity")
    await expect(page.locator(".tile").first).to_be_visible()


async def test_first_visit_in_the_tunnel_continues_after_it(context):
    await context.add_init_script("localStorage.tunnel = true")
    page = await context.new_page()
    await page.goto("/")
    await expect(page.locator("#feed-end")).to_contain_text("needs the network")
    assert not any(url.endswith("/identity") for url in context.request_urls)
    await page.uncheck("#tunnel")
    await expect(page.locator(".tile").first).to_be_visible()


async def test_tab_key_visits_new_tiles_and_escape_leaves_the_feed(context):
    page = await open_tab(context)
    await page.locator(".tile").first.focus()
    for expected_index in range(1, 30):
        await page.keyboard.press("Tab")
        assert await page.evaluate("[...tiles.children].indexOf(document.activeElement)") == expected_index
    await page.keyboard.press("Escape")
    await expect(page.locator("#tunnel")).to_be_focused()
