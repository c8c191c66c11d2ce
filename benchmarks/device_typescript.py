"""The TypeScript SDK's costs with a full library, in Hermes and in Chromium.

Run `npm ci` in sdk/typescript, and then: python -m benchmarks.device_typescript
"""

import asyncio
import json
import subprocess
import tempfile
from pathlib import Path
from random import Random

import numpy as np
from msgspec.structs import replace

from fixtures.browser import launch_chromium
from fixtures.catalog import create_claims, create_grown_model
from fixtures.scripted_gateway import create_token
from splitrank.candidates.local import LocalCatalog
from splitrank.demo.storefront.server import STATIC_DIRECTORY
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT, SyncRequest, SyncResponse
from splitrank.protocol.wire import decode_response
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig

SDK_DIRECTORY = Path(__file__).parents[1] / "sdk" / "typescript"
ITEM_COUNT = 80_000
OVERLAY_COUNT = 20
CHANGES_PER_OVERLAY = 200
CURSOR_FIELDS = ("model_version", "library_id", "catalog_revision", "block_count", "vector_block_count")
RUN_IN_PAGE = """async ([step, input]) => {
  const [sdk, { createBenchmark }] = [await import("/splitrank.js"), await import("/measure.js")];
  const engine = {
    sdk,
    createStorage: () => (window.storage?.close(), (window.storage = new sdk.IndexedDbStorage())),
    waitForFrame: () => new Promise(requestAnimationFrame),
    measureMs: (work) => -performance.now() + (work(), performance.now()),
  };
  return createBenchmark(engine, input)[step]();
}"""


def record_responses():
    """Return the responses that fill a library, and then ones with price changes."""
    items = SyntheticCatalog(CatalogConfig(item_count=ITEM_COUNT, category_count=300), 1).create_items()
    random = Random(0)
    related_items = {item.item_id: [each.item_id for each in random.sample(items, 8)] for item in items[::4]}
    catalog = LocalCatalog(items, related_items=related_items)
    model = create_grown_model(catalog.feature_space)
    bodies, cursor = [], {}

    def sync():
        request = SyncRequest(token=b"", slate_counter=len(bodies), max_block_count=MAX_BLOCK_COUNT, **cursor)
        body = catalog.answer_sync(request, create_claims(), model)
        response = decode_response(body, SyncResponse)
        cursor.update(
            {name: getattr(response, name) for name in CURSOR_FIELDS}, feature_space=model.feature_space
        )
        bodies.append(body.hex())
        return response

    while (response := sync()).block_count < response.total_block_count:
        pass
    for _ in range(OVERLAY_COUNT):
        changed_items = random.sample(items, CHANGES_PER_OVERLAY)
        catalog.apply_changes(
            [replace(item, price=f"{random.randrange(9, 99)}.99") for item in changed_items]
        )
        sync()
    print(f"{response.block_count * BLOCK_SIZE:,} slots, filled in {len(bodies) - OVERLAY_COUNT} syncs")
    return {
        "token": create_token(),
        "fillBodies": bodies[:-OVERLAY_COUNT],
        "overlayBodies": bodies[-OVERLAY_COUNT:],
    }


def run_in_hermes(responses):
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(responses, file)
        file.flush()
        command = ["node", "hermes/run.mjs", "benchmark/hermes.js", file.name]
        return json.loads(subprocess.check_output(command, cwd=SDK_DIRECTORY))


async def run_in_chromium(responses, throttling_rate):
    async with launch_chromium() as browser:
        page = await browser.new_page()
        await page.route("**", lambda route: route.fulfill(body="", content_type="text/html"))
        await page.route(
            "**/splitrank.js", lambda route: route.fulfill(path=STATIC_DIRECTORY / "splitrank.js")
        )
        await page.route(
            "**/measure.js", lambda route: route.fulfill(path=SDK_DIRECTORY / "benchmark/measure.js")
        )
        session, results = await page.context.new_cdp_session(page), []
        for step in ("fillLibrary", "runSessions"):
            await page.goto("https://benchmark.test/")
            await session.send("Emulation.setCPUThrottlingRate", {"rate": throttling_rate})
            results.append(await page.evaluate(RUN_IN_PAGE, [step, responses]))
        return results


def print_results(engine, fill, sessions):
    memory = f", {sessions['heapBytes'] / 1e6:.1f} MB in memory" if sessions.get("heapBytes") else ""
    print(f"{engine}: {fill['libraryFraction']:.0%} held, {fill['storedBytes'] / 1e6:.2f} MB stored{memory}")
    for name, durations_ms in (fill["durations"] | sessions["durations"]).items():
        median, p99, maximum = np.percentile(durations_ms, [50, 99, 100])
        print(
            f"  {name:<34} median {median:6.2f}  p99 {p99:6.2f}  max {maximum:6.2f} ms  n={len(durations_ms)}"
        )


if __name__ == "__main__":
    recorded_responses = record_responses()
    print_results("Hermes", *run_in_hermes(recorded_responses))
    for rate in (1, 4):
        print_results(
            f"Chromium, {rate}x CPU throttling", *asyncio.run(run_in_chromium(recorded_responses, rate))
        )
