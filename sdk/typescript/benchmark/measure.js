// Device costs on recorded responses. benchmarks/device_typescript.py runs it in Hermes and in Chromium.

const TILES_PER_ORDER = 2;

function recordEvent(device, tile, kind, dwellMs) {
  if (kind === "dwell") device.recordDwell(tile, dwellMs);
  else if (kind === "tap") device.recordTap(tile);
  else if (kind === "view") device.recordView(tile.itemId);
  else device.hideItem(tile.itemId);
}

/** `engine` has `sdk`, `createStorage`, `waitForFrame`, and `measureMs`, which times a function. */
export function createBenchmark(engine, options) {
  const durations = {};
  const addDuration = (name, durationMs) => (durations[name] ??= []).push(durationMs);
  let body, settleInstall;

  const openDevice = (storage) =>
    engine.sdk.Device.open({
      gateways: ["https://a.test"],
      ...options,
      storage,
      hasConsent: true,
      fetch: async (url) =>
        url.endsWith("/sync")
          ? { status: 200, headers: new Map(), arrayBuffer: async () => body.buffer }
          : {
              status: 410,
              headers: new Map(),
              arrayBuffer: async () =>
                Uint8Array.from('{"code":"stale"}', (each) => each.charCodeAt(0)).buffer,
            },
      onEvent: (event) => ["install", "error"].includes(event.type) && settleInstall(event.error),
    });

  async function installResponse(device, hex, name) {
    body = Uint8Array.from(hex.match(/../g), (pair) => parseInt(pair, 16));
    let [timer, time, maxPauseMs] = [undefined, performance.now(), 0];
    const measurePause = () => {
      maxPauseMs = Math.max(maxPauseMs, -time + (time = performance.now()));
      timer = setTimeout(measurePause);
    };
    measurePause();
    const error = await new Promise(
      (resolve) => ((settleInstall = resolve), device.startSession(), device.requestSync()),
    );
    clearTimeout(timer);
    if (error) throw error;
    addDuration(`${name}: longest pause`, Math.max(maxPauseMs, performance.now() - time));
  }

  async function fillLibrary(fillBodies) {
    const storage = engine.createStorage();
    const device = await openDevice(storage);
    for (const hex of fillBodies) await installResponse(device, hex, "install blocks");
    const imageSizes = {};
    for (let urls; (urls = device.getPrefetchUrls({ isMetered: false })).length > 0;)
      for (const url of urls) device.recordCachedImage(url, (imageSizes[url] = 15_000));
    for (const tile of device.getNextTiles(64))
      // Fills both sequences of the history.
      (device.recordTap(tile), device.recordSkip(tile), device.hideItem(tile.itemId));
    await device.close();
    const storedBytes = Object.values(await storage.load()).reduce((sum, value) => sum + value.length, 0);
    return { durations, imageSizes, storedBytes, libraryFraction: device.libraryFraction };
  }

  async function runSession({ intervals, imageSizes }) {
    const storage = engine.createStorage();
    const startTime = performance.now();
    const device = await openDevice(storage);
    device.setCachedImages(imageSizes);
    let tiles = device.getNextTiles(TILES_PER_ORDER);
    addDuration("start to first tile", performance.now() - startTime);
    for (const { body, events } of intervals) {
      await installResponse(device, body, "install an overlay");
      for (const [index, [kind, dwellMs]] of events.entries()) {
        await engine.waitForFrame();
        const durationMs = engine.measureMs(() => {
          recordEvent(device, tiles[0], kind, dwellMs);
          tiles = device.getNextTiles(TILES_PER_ORDER);
        });
        addDuration("event to new order", durationMs);
        if (index === 0) addDuration("the same, first after an install", durationMs);
        if (!tiles[1].isReranked) throw new Error("the device fell back to server order");
      }
    }
    await device.close();
    return { durations, heapBytes: engine.countHeapBytes?.(device) };
  }

  return { fillLibrary, runSession };
}
