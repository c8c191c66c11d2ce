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
CANCEL_RELOADS = """() => {
  Object.assign(window, { reloadCount: 0, changedKeys: [] });
  navigation.addEventListener("navigate", (event) => (reloadCount++, event.preventDefault()));
  addEventListener("storage", ({ key }) => changedKeys.push(key));
}"""
# A replacement lists the caches after it has the new token, and before it stores that.
PAUSE_REPLACEMENT = """() => {
  const resumed = new Promise((resolve) => (window.resumeReplacement = resolve));
  const listCaches = caches.keys.bind(caches);
  window.isPaused = false;
  caches.keys = () => ((isPaused = true), resumed.then(listCaches));
}"""
# Each process has a copy of `localStorage`. With `isStale`, the erasure ends before that copy is updated.
PAUSE_ERASURE = """async () => {
  const { Device } = await import("/splitrank.js");
  const [{ getItem }, send] = [Storage.prototype, fetch];
  window.fetchedUrls = [];
  window.fetch = (url, options) => (fetchedUrls.push(url), send(url, options));
  Device.prototype.reset = () => new Promise((resolve) => {
    const entries = { ...localStorage };
    window.resumeErasure = async (isStale) => {
      if (isStale) Storage.prototype.getItem = (key) => entries[key] ?? null;
      resolve();
      await new Promise((resolve) => setTimeout(resolve));
      Storage.prototype.getItem = getItem;
    };
  });
}"""
EXPOSE_DEVICE = """async () => {
  const { prototype } = (await import("/splitrank.js")).Device;
  const { getStatus } = prototype;
  prototype.getStatus = function () { return getStatus.call((window.device = this)) };
  dispatchEvent(new Event("change"));
}"""
IS_REQUEST_SENT = "device.client.runner.options.fetch('/storefront.css', {}).then(() => true, () => false)"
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


async def open_tab_without_reloads(context):
    """The tab counts and cancels its reloads, so it stays in the state in which a slow reload leaves it."""
    page = await open_tab(context)
    await page.evaluate(CANCEL_RELOADS)
    return page


async def wait_for_reloads(pages):
    """Return the reload count of each page, after it has handled every earlier `storage` event."""
    for page in pages:
        await page.wait_for_function("() => reloadCount > 0")
    other_page = await pages[0].context.new_page()
    await other_page.goto("/storefront.css")
    await other_page.evaluate("localStorage.marker = 1")
    for page in pages:
        await page.wait_for_function("() => changedKeys.includes('marker')")
    return [await page.evaluate("reloadCount") for page in pages]


async def test_new_device_reloads_each_tab_once(context):
    pages = [await open_tab_without_reloads(context) for _ in range(2)]
    await pages[0].click("#reset")
    assert await wait_for_reloads(pages) == [1, 1]


async def test_tabs_that_reach_the_server_at_once_replace_the_identity_once(context):
    pages = [await open_tab_without_reloads(context) for _ in range(2)]
    for page in pages:
        await page.evaluate(PAUSE_REPLACEMENT)
    await pages[0].click("#reset")

    async def is_every_tab_waiting():
        paused_count = sum([await page.evaluate("isPaused") for page in pages])
        locks = (await pages[0].evaluate("navigator.locks.query()"))["pending"]
        return paused_count + sum(not each["name"].startswith("splitrank-counts/") for each in locks) == 2

    await wait_until(is_every_tab_waiting)
    for page in pages:
        await page.evaluate("resumeReplacement()")
    await wait_for_reloads(pages)
    assert sum([await page.evaluate("changedKeys.includes('identity')") for page in pages]) == 1


@pytest.mark.parametrize("is_storage_stale", [False, True])
async def test_tab_that_erases_after_the_replacement_starts_no_second_one(context, is_storage_stale):
    page, slow_page = [await open_tab_without_reloads(context) for _ in range(2)]
    await slow_page.evaluate(PAUSE_ERASURE)
    await page.evaluate(PAUSE_REPLACEMENT)
    await page.click("#reset")
    await slow_page.wait_for_function("() => 'resumeErasure' in window")
    await page.evaluate("resumeReplacement()")
    await wait_for_reloads([page, slow_page])
    entries = await slow_page.evaluate("({ ...localStorage })")
    await slow_page.evaluate("(isStale) => resumeErasure(isStale)", is_storage_stale)
    assert await slow_page.evaluate("({ ...localStorage })") == entries
    assert "identity" not in await slow_page.evaluate("fetchedUrls")


async def test_tab_sends_no_request_with_a_replaced_token(context):
    page = await open_tab_without_reloads(context)
    await page.evaluate(EXPOSE_DEVICE)
    assert await page.evaluate(IS_REQUEST_SENT)
    await page.click("#reset")
    await wait_for_reloads([page])
    assert not await page.evaluate(IS_REQUEST_SENT)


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
