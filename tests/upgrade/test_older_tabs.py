"""A browser tab with the real bundle of release 0.3.0, beside tabs with this checkout's."""

import hashlib
import os
import struct
import zlib

import msgspec
import numpy as np
import pytest
import pytest_asyncio

from fixtures.browser import launch_chromium
from fixtures.cluster import run_cluster
from fixtures.releases import Release
from splitrank.demo.storefront.server import serve_storefront

pytestmark = [
    pytest.mark.asyncio(loop_scope="module"),
    pytest.mark.slow,
    pytest.mark.skipif("RELEASES_DIRECTORY" not in os.environ, reason="run `make test-upgrade`"),
]

OLDER_BUNDLE_PATH = Release("0.3.0").directory / "source/src/splitrank/demo/storefront/static/splitrank.js"
LOG_LENGTH_INDEX = 4  # In a history's words.
HIDDEN_WORDS = slice(48, 304)
IMPRESSION_WORDS = slice(320, 416)
OPEN_DEVICE = """async ({ bundleUrl, ...options }) => {
  const { Device, IndexedDbStorage } = await import(bundleUrl);
  window.storage = new IndexedDbStorage();
  window.device = await Device.open({ ...options, storage, hasConsent: true });
  device.startSession();
  await device.waitForSlate(60_000);
  await device.setConsent(true);
}"""
READ_HISTORY_RECORDS = """new Promise((resolve) => {
  const store = storage.database.transaction("records").objectStore("records");
  const request = store.getAll(IDBKeyRange.bound("history", "history/~"));
  const copies = Object.values(localStorage).map((text) => Array.from(text, (each) => each.charCodeAt(0)));
  request.onsuccess = () => resolve([...request.result, ...copies].map((each) => each.join()));
})"""


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def site(tmp_path_factory):
    async with (
        launch_chromium() as browser,
        run_cluster(tmp_path_factory.mktemp("cluster")) as (cluster, operator),
        serve_storefront(operator, cluster.gateways) as url,
    ):
        yield browser, url, {"gateways": cluster.gateway_urls, "token": operator.issue_token("browser")}


@pytest_asyncio.fixture(loop_scope="module")
async def open_tab(site):
    browser, url, identity = site

    async def open_tab(bundle_url="/splitrank.js"):
        tab = await context.new_page()
        await tab.goto(url + "storefront.css")
        await tab.evaluate(OPEN_DEVICE, {"bundleUrl": bundle_url, **identity})
        return tab

    async with await browser.new_context() as context:
        await context.route("**/older.js", lambda route: route.fulfill(path=OLDER_BUNDLE_PATH))
        yield open_tab


def remove_mask(seed, content):
    state, stream = int.from_bytes(seed[-4:]) | 1, []
    for _ in range(len(content) // 4):
        state ^= state << 13 & 0xFFFFFFFF
        state ^= state >> 17
        state ^= state << 5 & 0xFFFFFFFF
        stream.append(state)
    return np.frombuffer(content, "<u4") ^ np.array(stream, "<u4")


def decrypt_words(seed, content, key):
    stream = hashlib.shake_128(np.array([*key, *seed[-8:]], "<u4").tobytes()).digest(len(content))
    return np.frombuffer(content, "<u4") ^ np.frombuffer(stream, "<u4")


async def read_histories(tab):
    """Return the words of each stored history and edit that the storage's own content can decode."""
    texts = await tab.evaluate(READ_HISTORY_RECORDS)
    content, frames = bytes(int(byte) for text in texts if text for byte in text.split(",")), []
    while content:
        end = 8 + struct.unpack_from("<I", content)[0]
        frames.append(msgspec.msgpack.decode(content[8:end])[1:])
        content = content[end:]

    def select_valid(candidates):
        return [words for words in candidates if words[2] < 2**16 or words[2] == 2**32 - 1]

    histories = select_valid(remove_mask(*frame) for frame in frames)
    keys = {tuple(key) for words in histories for key in words[IMPRESSION_WORDS].reshape(-1, 3)}
    return histories + select_valid(decrypt_words(*frame, key) for frame in frames for key in keys)


async def record_and_close(tab, item_id):
    await tab.evaluate("(id) => (device.hideItem(id), device.recordView(id))", item_id)
    await tab.evaluate("device.client.runner.options.minSessionMs = 1e9, device.endSession()")
    await tab.evaluate("(id) => (device.startSession(), device.hideItem(`${id}-2`))", item_id)
    await tab.evaluate("addEventListener('pagehide', () => device.endSession())")
    await tab.reload()


async def test_reset_in_an_older_tab_leaves_no_readable_history_of_a_closed_tab(open_tab):
    async def count_copies(item_id):
        histories = await read_histories(older_tab)
        return sum(zlib.crc32(item_id.encode()) in words[HIDDEN_WORDS] for words in histories)

    older_tab = await open_tab("/older.js")
    await record_and_close(await open_tab(), "lamp")
    await older_tab.wait_for_function("localStorage.length > 0")
    assert await count_copies("lamp") > 1 and await count_copies("lamp-2") > 0
    await older_tab.evaluate("device.reset()")
    assert (await count_copies("lamp"), await count_copies("lamp-2")) == (0, 0)


async def test_first_newer_page_that_closes_at_once_leaves_no_readable_history(open_tab, site):
    older_tab = await open_tab("/older.js")
    tab = await older_tab.context.new_page()
    await tab.goto(older_tab.url)
    open_briefly = """async (options) => {
      const { Device, IndexedDbStorage } = await import("/splitrank.js");
      const storage = new IndexedDbStorage();
      const device = await Device.open({ ...options, storage, hasConsent: true });
      storage.runTransaction = () => new Promise(() => {});  // The browser drops the page's transactions.
      device.hideItem("lamp");
      addEventListener("pagehide", () => device.close());
    }"""
    await tab.evaluate(open_briefly, site[2])
    await tab.reload()
    await older_tab.wait_for_function("localStorage.length > 0")
    await older_tab.evaluate("device.reset()")
    assert not any(zlib.crc32(b"lamp") in words[HIDDEN_WORDS] for words in await read_histories(older_tab))


async def test_withdrawal_in_an_older_tab_leaves_no_training_events_of_a_closed_tab(open_tab):
    older_tab = await open_tab("/older.js")
    await record_and_close(await open_tab(), "lamp")
    assert any(words[LOG_LENGTH_INDEX] for words in await read_histories(older_tab))
    await older_tab.evaluate("device.setConsent(false)")
    assert not any(words[LOG_LENGTH_INDEX] for words in await read_histories(older_tab))


async def test_changes_of_closed_tabs_survive_the_saves_of_an_older_tab(open_tab):
    older_tab = await open_tab("/older.js")
    for item_id in ("lamp", "sofa"):
        await record_and_close(await open_tab(), item_id)
        await older_tab.wait_for_function("localStorage.length > 0")
        await older_tab.evaluate("(id) => (device.hideItem(`${id}-3`), device.setConsent(true))", item_id)
    assert await (await open_tab()).evaluate("device.client.feed.behaviour.hiddenItems.size") == 6
