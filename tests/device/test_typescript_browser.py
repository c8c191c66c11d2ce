"""The TypeScript SDK in Chromium: tabs that share IndexedDB, and the pause of training."""

import asyncio
import math

import pytest
import pytest_asyncio

from fixtures.browser import get_launch_options, launch_chromium
from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.demo.storefront.server import serve_storefront
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]

OPEN_DEVICE = """async ({ isNotified, ...options }) => {
  const { Device, IndexedDbStorage } = await import("/splitrank.js");
  window.storage = new IndexedDbStorage();
  window.events = [];
  const onEvent = ({ type }) => events.push(type);
  window.device = await Device.open({ ...options, storage, minSessionMs: 0, onEvent });
  if (!isNotified) storage.onChange = undefined;  // As in a frozen tab.
  device.startSession();
}"""
# With a connection of its own, it acts as another tab that starts no session.
OPEN_OTHER_DEVICE = """async (options) => {
  const { Device, IndexedDbStorage } = await import("/splitrank.js");
  const storage = new IndexedDbStorage();
  await (await Device.open({ ...device.client.runner.options, ...options, storage, onEvent() {} })).close();
  storage.close();
}"""
MAX_TRIAL_COUNT = 30
GO_OFFLINE = "fetch = () => Promise.reject(new TypeError('offline')); WebSocket = undefined"
LIST_KEYS = """new Promise((resolve) => {
  const request = storage.database.transaction("records").objectStore("records").getAllKeys();
  request.onsuccess = () => resolve(request.result);
})"""
# Like a tab of release 0.3.0, it holds the storage's lock once, and writes the history unconditionally.
OPEN_OLDER_STORAGE = """async () => {
  await new Promise((resolve) =>
    navigator.locks.request("splitrank", { mode: "shared" }, () => new Promise(() => resolve())));
  const awaitRequest = (request) =>
    new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  window.database = await awaitRequest(indexedDB.open("splitrank"));
  const getStore = () => database.transaction("records", "readwrite").objectStore("records");
  window.loadHistory = async () => void (window.loaded = await awaitRequest(getStore().get("history")));
  window.saveHistory = () => awaitRequest(getStore().put(loaded, "history"));
}"""
# As in a frozen tab, the transaction does not end while `isHeld` is true.
HOLD_TRANSACTION = """() => {
  const connection = window.database ?? storage.database;
  const store = connection.transaction(["records", "commits"]).objectStore("commits");
  const readAgain = () => isHeld && (store.count().onsuccess = readAgain);
  window.isHeld = true;
  readAgain();
}"""
PAUSE_COMMITS = """new Promise((markPaused) =>
  device.client.runner.enqueue(() => new Promise((resume) => markPaused(void (resumeCommits = resume)))))"""
# Intervals run only when the test calls `advanceSeconds`, so the machine's load causes no timeout.
MOCK_INTERVALS = """const callbacks = new Set();
  setInterval = (callback) => (callbacks.add(callback), callback);
  clearInterval = (callback) => callbacks.delete(callback);
  window.advanceSeconds = (count) => {
    while (count--) callbacks.forEach((callback) => callback());
    return callbacks.size;
  };"""
COUNT_CHANGES = """() => {
  const { hiddenItems, history } = device.client.feed.behaviour;
  return [hiddenItems.size, history.interests.length];
}"""
RUN_SESSIONS = """async (count) => {
  for (let index = 0; index < count; index++) await (device.startSession(), device.endSession());
  return events.filter((type) => type === "queued").length;
}"""
# Each reading advances the clock, so a pause's length follows from its work and not from the machine's speed.
LIST_PAUSES = """async (tapCount) => {
  device.startSession();
  device.getNextTiles(tapCount).forEach((tile) => device.recordTap(tile));
  const pausesMs = [];
  let [time, pauseMs] = [performance.now(), 0];
  performance.now = () => {
    if (pauseMs === 0) queueMicrotask(() => (pausesMs.push(Math.round(pauseMs)), (pauseMs = 0)));
    pauseMs += 1 / 16;
    return (time += 1 / 16);
  };
  await device.endSession();
  delete performance.now;
  return pausesMs.filter((each) => each > 10);
}"""
# The real time from the first reading of the clock in each task to the end of that task's synchronous work.
MEASURE_PAUSES = """async (tapCount) => {
  device.startSession();
  device.getNextTiles(tapCount).forEach((tile) => device.recordTap(tile));
  const [pausesMs, getTime] = [[], performance.now.bind(performance)];
  let startTime;
  performance.now = () => {
    if (startTime === undefined)
      queueMicrotask(() => (pausesMs.push(getTime() - startTime), (startTime = undefined)));
    startTime ??= getTime();
    return getTime();
  };
  await device.endSession();
  delete performance.now;
  return pausesMs.filter((each) => each > 10);
}"""


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def site(tmp_path_factory):
    async with (
        launch_chromium() as browser,
        run_cluster(tmp_path_factory.mktemp("cluster"), settings={"gateway": {"hedge_delay_ms": 2000}}) as (
            cluster,
            operator,
        ),
        serve_storefront(operator, cluster.gateways) as url,
    ):
        identity = {"gateways": cluster.gateway_urls, "token": operator.issue_token("browser")}
        yield browser, url, identity, operator


@pytest_asyncio.fixture(loop_scope="module")
async def open_tab(site):
    browser, url, identity, _ = site

    async def open_tab(script="", **options):
        def record_frame(payload):
            tab.sent_urls.append(f"ws:{(SYNC_PATH, UPLOADS_PATH)[payload[0]]}")

        tab = await context.new_page()
        tab.sent_urls, tab.sockets = [], []
        tab.on("request", lambda request: tab.sent_urls.append(request.url))
        tab.on("websocket", lambda socket: (tab.sockets.append(socket), socket.on("framesent", record_frame)))
        tab.set_default_timeout(120_000)
        await tab.goto(url + "storefront.css")  # Any document of the origin that runs no script.
        await tab.evaluate(f"() => {{ {script} }}")
        await tab.evaluate(OPEN_DEVICE, {"isNotified": True, "hasConsent": True, **identity, **options})
        await tab.wait_for_function("device.modelVersion > 0")
        return tab

    async with await browser.new_context() as context:
        yield open_tab


@pytest.fixture
def uploader_token(site, request):
    """The server accepts four uploads of a device a day, and other tests may have sent those of "browser"."""
    return site[3].issue_token(request.node.name)


@pytest.mark.parametrize("is_notified", [True, False])
async def test_tabs_each_get_a_feed_and_share_one_budget(open_tab, is_notified):
    tabs = await asyncio.gather(*(open_tab(isNotified=is_notified) for _ in range(3)))
    for tab in tabs:
        assert await tab.evaluate("device.getNextTiles(8).filter((tile) => tile.isReranked).length") == 8
    assert sum(await asyncio.gather(*(tab.evaluate(RUN_SESSIONS, 3) for tab in tabs))) == 2


@pytest.mark.parametrize("is_notified", [True, False])
async def test_withdrawal_in_one_tab_stops_the_uploads_of_another(open_tab, is_notified):
    tab = await open_tab(isNotified=is_notified)
    assert await tab.evaluate(RUN_SESSIONS, 1) == 1
    await open_tab(hasConsent=False)
    await tab.evaluate("device.allowBackgroundUpload()")
    await tab.wait_for_function("events.includes('consent')")
    assert await tab.evaluate(RUN_SESSIONS, 1) == 1
    await tab.evaluate("events.length = 0, device.allowBackgroundUpload(), device.requestSync()")
    await tab.wait_for_function("events.includes('install')")
    assert not any(url.endswith("/uploads") for url in tab.sent_urls)


async def test_hidden_items_reach_an_idle_tab_and_survive_every_sync(open_tab):
    tab, idle_tab = await open_tab(), await open_tab()
    item_ids = await tab.evaluate("device.getNextTiles(10).map((tile) => tile.itemId)")
    for item_id in item_ids:
        await tab.evaluate("(id) => (events.length = 0, device.hideItem(id), device.requestSync())", item_id)
        await tab.wait_for_function("events.includes('install')")
    await tab.evaluate("device.setConsent(false)")
    await idle_tab.wait_for_function("events.includes('consent')")
    shown_ids = await idle_tab.evaluate("device.getNextTiles(1000).map((tile) => tile.itemId)")
    assert len(shown_ids) == 390 and not set(shown_ids) & set(item_ids)


@pytest.mark.parametrize("is_evicted", [False, True])
async def test_storage_is_erased_and_written_after_the_browser_closed_its_connection(open_tab, is_evicted):
    tab = await open_tab()
    item_ids = await tab.evaluate("device.getNextTiles(2).map((tile) => tile.itemId)")
    await tab.evaluate("(id) => (device.hideItem(id), device.setConsent(true))", item_ids[0])
    if is_evicted:
        parameters = {"origin": await tab.evaluate("origin"), "storageTypes": "indexeddb"}
        await (await tab.context.new_cdp_session(tab)).send("Storage.clearDataForOrigin", parameters)
    else:
        await tab.evaluate("storage.database.close()")
    await tab.evaluate("device.reset()")
    await tab.evaluate("(id) => (device.hideItem(id), device.close())", item_ids[1])
    next_tab = await open_tab()
    await next_tab.wait_for_function("events.includes('install')")
    shown_ids = await next_tab.evaluate("device.getNextTiles(1000).map((tile) => tile.itemId)")
    assert [item_id in shown_ids for item_id in item_ids] == [True, False]


@pytest.mark.parametrize(
    ("script", "expected_scheme"),
    [
        ("", "ws"),
        ("WebSocket = class extends WebSocket { constructor(url) { super(url + '-missing') } }", "http"),
    ],
)
async def test_session_uses_one_websocket_or_else_post(open_tab, uploader_token, script, expected_scheme):
    tab = await open_tab(script, token=uploader_token, allowsWebSocket=True)
    tab.sent_urls.clear()
    for _ in range(2):
        await tab.evaluate("events.length = 0, device.requestSync()")
        await tab.wait_for_function("events.includes('install')")
    await tab.evaluate("device.endSession(), device.allowBackgroundUpload()")
    await tab.wait_for_function("events.includes('acknowledged')")
    assert {url.partition(":")[0] for url in tab.sent_urls if "/v2/" in url} == {expected_scheme}
    [socket] = tab.sockets
    await wait_until(socket.is_closed)


async def test_closing_a_tab_stores_the_upload_of_its_session(open_tab, uploader_token):
    tab = await open_tab(token=uploader_token)
    await tab.evaluate("device.setConsent(true)")  # It resolves after the commits of the install.
    await tab.evaluate("addEventListener('pagehide', () => device.endSession())")
    await tab.reload()
    tab = await open_tab(token=uploader_token)
    await tab.wait_for_function("events.includes('acknowledged')")


@pytest.mark.parametrize(("visibility", "expected_ms"), [("visible", [40] * 10), ("hidden", [200])])
async def test_training_has_the_same_pauses_with_and_without_taps(open_tab, visibility, expected_ms):
    tab = await open_tab(privacyLimits={"dailyEpsilon": 1000})
    await tab.evaluate(
        "(value) => void Object.defineProperty(document, 'visibilityState', { value })", visibility
    )
    for tap_count in (0, 33):
        assert await tab.evaluate(LIST_PAUSES, tap_count) == pytest.approx(expected_ms, abs=1)
        # Other processes can only lengthen a pause, so the minimum over the trials converges from above.
        min_pauses_ms = [math.inf] * len(expected_ms)
        for _ in range(MAX_TRIAL_COUNT):
            if len(pauses_ms := await tab.evaluate(MEASURE_PAUSES, tap_count)) == len(expected_ms):
                min_pauses_ms = list(map(min, min_pauses_ms, pauses_ms))
            if max(min_pauses_ms) < expected_ms[0] + 2:
                break
        assert min_pauses_ms == pytest.approx(expected_ms, abs=2)


async def test_library_is_stored_again_after_an_eviction(open_tab):
    tab = await open_tab()
    parameters = {"origin": await tab.evaluate("origin"), "storageTypes": "indexeddb"}
    await (await tab.context.new_cdp_session(tab)).send("Storage.clearDataForOrigin", parameters)
    await tab.evaluate("events.length = 0, device.requestSync()")
    await tab.wait_for_function("events.includes('install')")
    await tab.evaluate("device.close()")
    offline_tab = await open_tab(GO_OFFLINE)
    assert await offline_tab.evaluate("device.getNextTiles(8).length") == 8


async def test_eviction_before_another_tab_opens_keeps_the_budget_and_the_library(open_tab):
    tab = await open_tab()
    assert await tab.evaluate(RUN_SESSIONS, 2) == 2
    parameters = {"origin": await tab.evaluate("origin"), "storageTypes": "indexeddb"}
    await (await tab.context.new_cdp_session(tab)).send("Storage.clearDataForOrigin", parameters)
    other_tab = await tab.context.new_page()
    await other_tab.goto(tab.url)
    options = await tab.evaluate("({ ...device.client.runner.options, storage: 0, onEvent: 0 })")
    await other_tab.evaluate(OPEN_DEVICE.replace("device.startSession()", "await device.close()"), options)
    await tab.evaluate("device.setConsent(true)")
    assert await tab.evaluate(RUN_SESSIONS, 2) == 2
    offline_tab = await open_tab(GO_OFFLINE)
    assert await offline_tab.evaluate("device.getNextTiles(8).length") == 8


async def test_connection_of_an_older_tab_stays_open(open_tab):
    script = """const opening = indexedDB.open("splitrank", 2);
      opening.onupgradeneeded = () =>
        ["records", "commits"].map((name) => opening.result.createObjectStore(name));
      opening.onsuccess = () => (window.olderConnection = opening.result);"""
    tab = await open_tab(script)  # That connection ignores `versionchange`, like a frozen tab's.
    assert await tab.evaluate("[storage.database.version, olderConnection.version]") == [2, 2]


async def test_record_whose_file_is_lost_does_not_prevent_loading(site, tmp_path):
    browser, url, *_ = site

    async def call_storage(expression):
        async with await browser.browser_type.launch_persistent_context(
            tmp_path, **get_launch_options()
        ) as context:
            tab = await context.new_page()
            await tab.goto(url + "storefront.css")
            await tab.evaluate(
                "import('/splitrank.js').then((sdk) => void (storage = new sdk.IndexedDbStorage()))"
            )
            return await tab.evaluate(f"storage.load().then((records) => {expression})")

    # Chromium keeps a value of over 64 KB in a file of its own.
    large_value = "Uint8Array.from({ length: 200_000 }, () => 256 * Math.random())"
    await call_storage(f"storage.commit({{ large: {large_value}, small: Uint8Array.of(1) }})")
    blob_paths = [path for path in tmp_path.glob("**/*.indexeddb.blob/**/*") if path.is_file()]
    if not blob_paths:
        pytest.skip("this Chromium keeps large values inside its database")
    blob_paths[0].unlink()
    assert await call_storage("[records.large.length, records.small.length]") == [0, 1]


@pytest.mark.parametrize("save_call", ["client.runner.saveHistory()", "endSession()", "close()"])
async def test_tabs_that_save_at_once_keep_each_others_hidden_items(open_tab, save_call):
    tabs = [await open_tab(isNotified=False) for _ in range(2)]
    item_ids = await tabs[0].evaluate("device.getNextTiles(2).map((tile) => tile.itemId)")
    for tab, item_id in zip(tabs, item_ids, strict=True):
        await tab.evaluate(f"(id) => (device.hideItem(id), device.{save_call})", item_id)
    next_tab = await open_tab()
    assert not {*item_ids} & {
        *await next_tab.evaluate("device.getNextTiles(1000).map((tile) => tile.itemId)")
    }


@pytest.mark.parametrize("is_notified", [True, False])
async def test_concurrent_sessions_store_each_event_once(open_tab, is_notified):
    tabs = [await open_tab(isNotified=is_notified) for _ in range(3)]
    script = """async () => {
      for (let index = 0; index < 5; index++) {
        device.startSession();
        device.recordTap(device.getNextTiles(1)[0]);
        await device.endSession();
      }
    }"""
    await asyncio.gather(*(tab.evaluate(script) for tab in tabs))
    next_tab = await open_tab()
    assert await next_tab.evaluate("device.client.feed.behaviour.history.interests.length") == 15


async def test_frozen_tab_reads_the_storage_only_after_it_resumes(open_tab):
    frozen_tab, tab = await open_tab(), await open_tab()
    await frozen_tab.evaluate("""() => {
      window.callCount = window.messageCount = 0;
      storage.onChange = () => callCount++;
      storage.channel.addEventListener("message", () => messageCount++);
      document.dispatchEvent(new Event("freeze"));
    }""")
    await tab.evaluate("device.setConsent(false)")
    await frozen_tab.wait_for_function("messageCount > 0")
    script = "[callCount, (document.dispatchEvent(new Event('resume')), callCount)]"
    assert await frozen_tab.evaluate(script) == [0, 1]


async def open_older_tab(open_tab):
    tab = await open_tab()
    await tab.evaluate("device.close().then(() => storage.close())")
    await tab.evaluate(OPEN_OLDER_STORAGE)
    return tab


@pytest.mark.parametrize(
    "expected",
    [
        'the storage "splitrank" is blocked; close the other tabs of this site',
        pytest.param(
            "opened",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="opening waits for another tab's transaction"
            ),
        ),
    ],
)
async def test_opening_ends_while_an_older_tab_holds_a_transaction(open_tab, expected):
    """A frozen tab of release 0.3.0 starts a transaction for each notification, and never ends it."""
    tab = await open_older_tab(open_tab)
    await tab.evaluate(HOLD_TRANSACTION)
    await tab.evaluate(f"""() => {{
      {MOCK_INTERVALS}
      database.transaction(["records", "commits"], "readwrite");  // A live tab's next commit.
      ({OPEN_OTHER_DEVICE})().then(() => "opened", (error) => error.message).then((text) => (result = text));
    }}""")
    await tab.wait_for_function("advanceSeconds(1), window.result")
    assert await tab.evaluate("result") == expected


async def test_write_that_succeeds_after_its_timeout_does_not_undo_a_withdrawal(open_tab):
    tab = await open_tab(MOCK_INTERVALS)
    await tab.evaluate("device.hideItem('lamp'), device.endSession()")
    await tab.evaluate(HOLD_TRANSACTION)
    await tab.evaluate("void device.client.runner.enqueue(() => device.client.state.update(() => ({})))")
    await tab.wait_for_function("advanceSeconds(1), storage.isBlocked")
    assert "is blocked" in await tab.evaluate("device.setConsent(false).catch((error) => error.message)")
    await tab.evaluate("events.length = 0, device.requestSync()")
    await tab.wait_for_function("events.includes('install')")
    await tab.wait_for_function("isHeld = false, !storage.isBlocked")
    await tab.evaluate("device.close()")
    next_tab = await open_tab(GO_OFFLINE)
    assert await next_tab.evaluate("device.getStatus().queuedUploadCount") == 0
    assert await next_tab.evaluate(COUNT_CHANGES) == [1, 0]


@pytest.mark.parametrize(("visibility", "max_bytes"), [("visible", 100_000), ("hidden", 1_100_000)])
async def test_history_that_is_stored_after_its_timeout_has_each_event_once(open_tab, visibility, max_bytes):
    tab = await open_tab(MOCK_INTERVALS)
    await tab.evaluate("device.setConsent(false).then(() => device.endSession())")
    await tab.evaluate(HOLD_TRANSACTION)
    await tab.evaluate("device.recordView('lamp'), device.allowBackgroundUpload()")
    await tab.wait_for_function("advanceSeconds(1), storage.isBlocked")
    save_repeatedly = """async (value) => {
      Object.defineProperty(document, "visibilityState", { value, configurable: true });
      for (let index = 0; index < 30; index++) await device.client.runner.saveHistory();
      return storage.getRecords().history.length;
    }"""
    assert await tab.evaluate(save_repeatedly, visibility) < max_bytes
    await tab.wait_for_function("isHeld = false, !storage.isBlocked")
    await tab.evaluate("device.recordView('sofa'), device.close()")
    assert await (await open_tab()).evaluate(COUNT_CHANGES) == [0, 2]


async def test_reset_that_timed_out_is_stored_once_the_storage_answers(open_tab):
    tab, other_tab = await open_tab(MOCK_INTERVALS), await open_tab(GO_OFFLINE)
    await tab.evaluate("device.hideItem('lamp'), device.setConsent(false).then(() => device.endSession())")
    await tab.evaluate(HOLD_TRANSACTION)
    await tab.evaluate("device.allowBackgroundUpload()")
    await tab.wait_for_function("advanceSeconds(1), storage.isBlocked")
    assert "is blocked" in await tab.evaluate("device.reset().catch((error) => error.message)")
    await tab.evaluate("isHeld = false")
    await other_tab.wait_for_function("events.includes('tokenRefused')")
    assert await (await open_tab()).evaluate(COUNT_CHANGES) == [0, 0]


async def test_next_page_completes_a_reset_that_was_not_committed(open_tab):
    tab = await open_tab()
    await tab.evaluate(GO_OFFLINE)
    await tab.evaluate("device.hideItem('lamp')")
    assert await tab.evaluate("device.endSession().then(() => device.getStatus().queuedUploadCount)") == 1
    await tab.evaluate(HOLD_TRANSACTION)
    await tab.evaluate("void device.reset()")
    await tab.reload()
    next_tab = await open_tab(GO_OFFLINE)
    assert await next_tab.evaluate(COUNT_CHANGES) == [0, 0]
    assert await next_tab.evaluate("device.getStatus().queuedUploadCount") == 0
    await next_tab.evaluate("device.hideItem('sofa'), device.close()")
    assert await (await open_tab(GO_OFFLINE)).evaluate(COUNT_CHANGES) == [1, 0]


async def test_open_tab_completes_a_reset_that_was_not_committed(open_tab, site):
    tab, other_tab = await open_tab(), await open_tab(GO_OFFLINE)
    await other_tab.evaluate("device.hideItem('lamp'), device.setConsent(true)")
    await tab.evaluate(HOLD_TRANSACTION)
    await tab.evaluate("void device.reset()")
    await tab.reload()
    await other_tab.wait_for_function("device.requestSync(), events.includes('tokenRefused')")
    await other_tab.evaluate("(token) => device.setToken(token)", site[2]["token"])
    assert await other_tab.evaluate(COUNT_CHANGES) == [0, 0]


async def test_older_tab_that_missed_a_commit_does_not_overwrite_it(open_tab):
    older_tab = await open_older_tab(open_tab)
    tab = await open_tab()
    await tab.evaluate("device.waitForSlate(1000).then(() => device.endSession())")
    await older_tab.evaluate("loadHistory()")
    for item_id in ("lamp", "sofa"):
        await tab.evaluate("storage.onChange()")
        await tab.evaluate(
            "(id) => (device.hideItem(id), device.recordView(id), device.setConsent(true))", item_id
        )
        await older_tab.evaluate("saveHistory()")
    await tab.close()
    assert await (await open_tab()).evaluate(COUNT_CHANGES) == [2, 2]


async def test_tab_does_not_overwrite_an_unread_history_of_an_older_tab(open_tab):
    older_tab = await open_tab()
    await older_tab.evaluate("device.hideItem('lamp'), device.setConsent(true)")
    await older_tab.evaluate(OPEN_OLDER_STORAGE)
    await older_tab.evaluate("loadHistory().then(() => (device.unhideItem('lamp'), device.close()))")
    tab = await open_tab(GO_OFFLINE)
    await tab.evaluate("device.setConsent(true)")
    await older_tab.evaluate("saveHistory()")
    await tab.evaluate("device.hideItem('sofa'), device.close()")
    assert await (await open_tab()).evaluate(COUNT_CHANGES) == [2, 0]


async def test_closing_tabs_keep_their_changes_after_an_unread_commit(open_tab):
    other_tab = await open_tab()
    unhidden_id, *item_ids = await other_tab.evaluate("device.getNextTiles(4).map((tile) => tile.itemId)")
    await other_tab.evaluate("(id) => (device.hideItem(id), device.setConsent(true))", unhidden_id)
    tabs = [await open_tab(isNotified=False) for _ in range(2)]
    for tab, item_id in zip([*tabs, other_tab], item_ids, strict=True):
        await tab.evaluate("device.waitForSlate(1000).then(() => device.setConsent(true))")
        await tab.evaluate("(id) => (device.hideItem(id), device.recordView(id))", item_id)
    await other_tab.evaluate("device.close()")
    close_later = """(id) => addEventListener("pagehide", () => {
      storage.loadChanges = () => new Promise(() => {});  // The page is gone before it can retry.
      device.unhideItem(id);
      device.endSession();
    })"""
    for tab in tabs:
        await tab.evaluate(close_later, unhidden_id)
        await tab.reload()
    next_tab = await open_tab()
    shown_ids = await next_tab.evaluate("device.getNextTiles(1000).map((tile) => tile.itemId)")
    assert {unhidden_id, *item_ids}.intersection(shown_ids) == {unhidden_id}
    assert await next_tab.evaluate("device.client.feed.behaviour.history.interests.length") == 3
    await next_tab.evaluate("device.close()")
    assert [key for key in await next_tab.evaluate(LIST_KEYS) if "history" in key] == ["history"]


@pytest.mark.parametrize("method_name", ["endSession", "allowBackgroundUpload", "close"])
async def test_tab_that_closes_during_a_read_keeps_its_changes(open_tab, method_name):
    tab = await open_tab()
    if method_name != "endSession":
        await tab.evaluate("device.endSession()")
    await tab.evaluate("""async () => {
      await device.setConsent(true);
      await new Promise((resolve) => {
        storage.loadChanges = () => new Promise(() => resolve());
        storage.onChange();
      });
      device.hideItem("lamp");
      device.recordView("lamp");
    }""")
    await tab.evaluate(f"addEventListener('pagehide', () => device.{method_name}())")
    await tab.reload()
    next_tab = await open_tab()
    assert await next_tab.evaluate(COUNT_CHANGES) == [1, 1]


async def test_pages_that_close_before_any_commit_keep_hidden_items_and_training_events(open_tab, site):
    tab = await open_tab()
    await tab.evaluate("device.close()")
    visit_page = f"""async ({{ itemId, ...options }}) => {{
      await ({OPEN_DEVICE})(options);
      storage.runTransaction = () => new Promise(() => {{}});  // The browser drops the page's transactions.
      device.client.runner.options.minSessionMs = 1e9;
      device.hideItem(itemId);
      device.recordView(itemId);
      addEventListener("pagehide", () => device.endSession());
    }}"""
    for index in range(10):
        await tab.reload()
        await tab.evaluate(visit_page, {"itemId": f"{index}", "hasConsent": True, **site[2]})
    await tab.reload()
    next_tab = await open_tab()
    assert await next_tab.evaluate(COUNT_CHANGES) == [10, 10]
    assert await next_tab.evaluate("device.client.feed.behaviour.log.length") == 10


async def test_edits_without_changes_leave_room_for_the_edit_of_a_closing_tab(open_tab):
    tab = await open_tab()
    await tab.evaluate("""async () => {
      await device.setConsent(true);
      storage.runTransaction = () => new Promise(() => {});
      for (let index = 0; index < 8; index++) device.client.state.saveEdit(true);  // As in 8 idle tabs.
      device.hideItem("lamp");
      addEventListener("pagehide", () => device.endSession());
    }""")
    await tab.reload()
    assert await (await open_tab()).evaluate(COUNT_CHANGES) == [1, 0]


async def close_during_transaction(tab):
    """Leave a hidden item and an event that only `localStorage` holds."""
    await tab.evaluate("device.setConsent(true)")
    await tab.evaluate(HOLD_TRANSACTION)
    await tab.evaluate("device.hideItem('lamp'), device.recordView('lamp')")
    await tab.evaluate("addEventListener('pagehide', () => device.endSession())")
    await tab.reload()


async def test_tab_that_closes_during_another_transaction_keeps_its_hidden_item(open_tab):
    tab = await open_tab()
    await close_during_transaction(tab)
    entries = await tab.evaluate("Object.entries(localStorage)")
    next_tab = await open_tab()
    assert await next_tab.evaluate(COUNT_CHANGES) == [1, 1]
    await next_tab.evaluate("device.close()")
    assert entries and await next_tab.evaluate("localStorage.length") == 0


async def test_pending_edit_that_was_not_deleted_is_applied_once(open_tab):
    await close_during_transaction(await open_tab())
    tab = await open_tab("Storage.prototype.removeItem = () => {}")
    await tab.evaluate("device.unhideItem('lamp'), device.close()")
    assert await (await open_tab()).evaluate(COUNT_CHANGES) == [0, 1]


@pytest.mark.parametrize("is_cleared", [False, True])
async def test_pending_edit_does_not_outlast_a_reset_or_a_cleared_database(open_tab, is_cleared):
    tab, other_tab = await open_tab(), await open_tab(GO_OFFLINE)
    await other_tab.evaluate("device.close()" if is_cleared else "device.setConsent(true)")
    await close_during_transaction(tab)
    await other_tab.wait_for_function("localStorage.length > 0")
    if is_cleared:
        parameters = {"origin": await tab.evaluate("origin"), "storageTypes": "indexeddb"}
        await (await tab.context.new_cdp_session(tab)).send("Storage.clearDataForOrigin", parameters)
        await (await open_tab()).evaluate("device.close()")
    else:
        await other_tab.evaluate("device.reset()")
    await other_tab.wait_for_function("localStorage.length === 0")
    assert await (await open_tab()).evaluate(COUNT_CHANGES) == [0, 0]


async def test_tab_that_closes_after_an_unread_withdrawal_leaves_no_training_events(open_tab):
    tab = await open_tab(isNotified=False)
    await tab.evaluate("device.setConsent(true)")
    await tab.evaluate(OPEN_OTHER_DEVICE, {"hasConsent": False})
    await tab.evaluate("device.recordView('lamp'), addEventListener('pagehide', () => device.endSession())")
    await tab.reload()
    await (await open_tab(hasConsent=False)).evaluate("device.close()")
    next_tab = await open_tab(hasConsent=False)
    assert await next_tab.evaluate(COUNT_CHANGES) == [0, 1]
    assert await next_tab.evaluate("device.client.feed.behaviour.log.length") == 0


@pytest.mark.parametrize("script", ["", "Object.defineProperty(window, 'localStorage', { get: () => null })"])
async def test_hidden_tabs_that_save_during_their_own_tasks_store_each_change_once(open_tab, script):
    tabs = [await open_tab(script) for _ in range(3)]
    run_sessions = """async (tabIndex) => {
      Object.defineProperty(document, "visibilityState", { value: "hidden" });
      for (let index = 0; index < 10; index++) {
        device.startSession();
        device.hideItem(`${10 * tabIndex + index}`);
        device.recordView(`${10 * tabIndex + index}`);
        void device.endSession();
        await new Promise((resolve) => setTimeout(resolve, 3 * index));
      }
      await device.close();
    }"""
    await asyncio.gather(*(tab.evaluate(run_sessions, index) for index, tab in enumerate(tabs)))
    assert await (await open_tab()).evaluate(COUNT_CHANGES) == [30, 30]


async def test_two_tabs_do_not_train_on_the_same_logged_event(open_tab):
    tab = await open_tab()
    await tab.evaluate("""async () => {
      device.client.runner.options.minSessionMs = 1e9;
      device.recordView("lamp");
      await device.endSession();
      device.client.runner.options.minSessionMs = 0;
    }""")
    other_tab = await open_tab(GO_OFFLINE, isNotified=False)
    await other_tab.evaluate("""async () => {
      await device.setConsent(true);
      const { uploader } = device.client;
      const queueUpload = uploader.queueUpload.bind(uploader);
      window.logLengths = [];
      uploader.queueUpload = (...values) => (logLengths.push(values[1]?.length ?? 0), queueUpload(...values));
    }""")
    assert [await each.evaluate(RUN_SESSIONS, 1) for each in (tab, other_tab)] == [1, 1]
    assert await other_tab.evaluate("logLengths") == [1, 0]


@pytest.mark.parametrize("is_same_tab", [True, False])
async def test_item_that_another_page_viewed_is_left_out_until_a_session_ends(open_tab, is_same_tab):
    product_tab = await open_tab()
    feed_tab = None if is_same_tab else await open_tab()
    [item_id] = await product_tab.evaluate("device.getNextTiles(1).map((tile) => tile.itemId)")
    await product_tab.evaluate("(id) => device.endSession().then(() => device.recordView(id))", item_id)
    await product_tab.evaluate("addEventListener('pagehide', () => device.allowBackgroundUpload())")
    await product_tab.reload()
    feed_tab = feed_tab or await open_tab()
    await feed_tab.wait_for_function(f"storage.onChange(), ({COUNT_CHANGES})()[1] === 1")
    is_shown = "(id) => device.getNextTiles(1000).some((tile) => tile.itemId === id)"
    assert not await feed_tab.evaluate(is_shown, item_id)
    await feed_tab.evaluate("device.close()")
    assert await (await open_tab()).evaluate(is_shown, item_id)


async def test_tabs_that_switch_to_one_identity_at_once_both_sync(open_tab, site):
    tabs, token = [await open_tab(isNotified=False) for _ in range(2)], site[3].issue_token("next shopper")
    await tabs[0].evaluate("device.hideItem('lamp'), device.setConsent(true)")
    await tabs[1].evaluate(PAUSE_COMMITS)  # The commit of a sync would read the first tab's switch.
    for tab, item_id in zip(tabs, ["sofa", "desk"], strict=True):
        await tab.evaluate(
            "(token) => Promise.all([device.setToken(token), window.resumeCommits?.()])", token
        )
        await tab.evaluate("(id) => (device.hideItem(id), device.setConsent(true))", item_id)
    await tabs[0].evaluate("(token) => device.setToken(token)", token)
    for tab in tabs:
        assert not await tab.evaluate(
            "events.includes('tokenRefused') || device.client.state.isTokenOutdated"
        )
    assert await (await open_tab(token=token)).evaluate(COUNT_CHANGES) == [2, 0]


async def test_older_tab_syncs_with_the_token_of_the_newest(open_tab, site):
    older_tab, tab = await open_tab(), await open_tab(token=site[3].issue_token("browser", region="DE"))
    has_region = "String.fromCharCode(...device.client.state.cache.cursor.libraryId).endsWith('DE')"
    await older_tab.wait_for_function(has_region)
    await tab.evaluate("device.close()")
    await older_tab.evaluate("device.setConsent(true).then(() => (events.length = 0, device.requestSync()))")
    await older_tab.wait_for_function("events.includes('install')")
    assert await older_tab.evaluate(has_region)
    await older_tab.evaluate("(token) => (device.setToken(token), device.requestSync())", site[2]["token"])
    await older_tab.wait_for_function(f"!{has_region}")
    await older_tab.evaluate("device.reset()")
    assert await older_tab.evaluate("storage.getRecords().token.length") == 0


async def test_tab_returns_to_its_own_token_if_the_shared_one_is_refused(open_tab, site):
    tab, token = await open_tab(), site[2]["token"]
    await tab.evaluate(OPEN_OTHER_DEVICE, {"token": token[:-8] + "A" * 8})
    await tab.wait_for_function("device.client.state.sharedToken")
    await tab.evaluate("events.length = 0, device.requestSync()")
    await tab.wait_for_function("events.includes('install') || events.includes('tokenRefused')")
    assert "tokenRefused" not in await tab.evaluate("events")


async def test_requested_sync_is_repeated_after_another_tab_sets_a_token(open_tab, site):
    tab = await open_tab("""const send = fetch;
      fetch = async (...values) => (await window.onFetch?.(), send(...values));
      WebSocket = undefined;""")
    await tab.evaluate("device.setConsent(false).then(() => device.endSession())")
    script = f"""(options) => {{
      window.onFetch = () => (delete window.onFetch, ({OPEN_OTHER_DEVICE})(options));
      events.length = 0;
      device.requestSync();
    }}"""
    await tab.evaluate(script, {"token": site[3].issue_token("browser")})
    await tab.wait_for_function("events.includes('install')")


@pytest.mark.parametrize(
    ("erase_call", "is_reopened"), [("setConsent(false)", False), ("reset()", False), ("reset()", True)]
)
async def test_frozen_tab_does_not_undo_an_erasure_in_a_cleared_storage(open_tab, erase_call, is_reopened):
    frozen_tab = await open_tab()
    await frozen_tab.evaluate("device.hideItem('lamp'), device.endSession()")
    assert await frozen_tab.evaluate("device.getStatus().queuedUploadCount") == 1
    await frozen_tab.evaluate("device.hideItem('unsaved'), document.dispatchEvent(new Event('freeze'))")
    tab = await open_tab(GO_OFFLINE)
    await tab.evaluate(f"device.{erase_call}.then(() => device.close()).then(() => storage.close())")
    parameters = {"origin": await tab.evaluate("origin"), "storageTypes": "indexeddb"}
    await (await tab.context.new_cdp_session(tab)).send("Storage.clearDataForOrigin", parameters)
    if is_reopened:
        await tab.evaluate(OPEN_OTHER_DEVICE, {"hasConsent": False})
    await frozen_tab.evaluate("document.dispatchEvent(new Event('resume')), device.allowBackgroundUpload()")
    await frozen_tab.wait_for_function("device.getStatus().queuedUploadCount === 0")
    assert not any(url.endswith("/uploads") for url in frozen_tab.sent_urls)
    assert await frozen_tab.evaluate("device.getStatus().uploadBlocker") == "noConsent"
    await frozen_tab.evaluate("device.close()")
    assert "tokenRefused" in await frozen_tab.evaluate("events")
    next_tab = await open_tab(GO_OFFLINE)
    assert await next_tab.evaluate("device.client.feed.behaviour.hiddenItems.size") == 0
    assert await next_tab.evaluate("device.client.state.cache.slate.references.length") == 0


async def test_daily_cap_covers_the_unsaved_impressions_of_other_tabs(site, open_tab):
    operator, tile_counts = site[3], []
    fields = {"item_ids": ["item-207"], "action": "pin", "positions": [1], "segments": ["capped"]}
    await operator.set_campaign("capped", **fields, label="Sponsored", daily_cap=2)
    token = operator.issue_token("capped", segment="capped")
    tabs = [await open_tab(token=token)]
    await tabs[0].wait_for_function(
        "device.client.feed.pool.campaigns.length > 0 || void device.requestSync()", polling=500
    )
    tabs.append(await open_tab(token=token))
    for index in range(4):
        tab = tabs[index] if index < 2 else await open_tab(token=token)
        await tab.wait_for_function(f"[...storage.sharedCounts.counts.values(), 0][0] === {min(index, 2)}")
        await tab.evaluate("dispatchEvent(new Event('focus'))")
        await tab.wait_for_function("storage.sharedCounts.hasLock")
        tile_counts.append(await tab.evaluate("device.getNextTiles(4).filter((tile) => tile.label).length"))
    assert tile_counts == [1, 1, 0, 0]


async def test_tabs_that_rank_at_the_same_moment_keep_the_daily_cap(site, open_tab):
    """Each device has its own connection, channels and locks, like a tab."""
    operator = site[3]
    fields = {"item_ids": ["item-207"], "action": "pin", "positions": [1], "segments": ["simultaneous"]}
    await operator.set_campaign("simultaneous", **fields, label="Sponsored", daily_cap=1)
    tab = await open_tab(token=operator.issue_token("simultaneous", segment="simultaneous"))
    await tab.evaluate("""async () => {
      const { Device, IndexedDbStorage } = await import("/splitrank.js");
      const options = { ...device.client.runner.options, storage: new IndexedDbStorage() };
      window.devices = [device, await Device.open(options)];
      window.storages = [storage, options.storage];
    }""")
    await tab.wait_for_function(
        "devices.every((each) => each.client.feed.pool.campaigns.length > 0) || void device.requestSync()",
        polling=500,
    )
    await tab.wait_for_function("storages.some((each) => each.sharedCounts.hasLock)")
    tiles = "devices.flatMap((each) => each.getNextTiles(4))"
    assert await tab.evaluate(f"{tiles}.filter((tile) => tile.label).length") == 1
