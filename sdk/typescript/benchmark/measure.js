// Device costs on recorded responses. benchmarks/device_typescript.py runs it in Hermes and in Chromium.

const SESSION_COUNT = 10;
const EVENTS_PER_SESSION = 200;
const EVENTS_PER_SYNC = 100;
const TILES_PER_ORDER = 2;

/** `engine` has `sdk`, `createStorage`, `waitForFrame`, and `measureMs`, which times a function. */
export function createBenchmark(engine, { token, fillBodies, overlayBodies }) {
  const durations = {};
  const addDuration = (name, durationMs) => (durations[name] ??= []).push(durationMs);
  let body, settleInstall;

  const openDevice = (storage) =>
    engine.sdk.Device.open({
      gateways: ["https://a.test"],
      token,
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

  async function fillLibrary() {
    const storage = engine.createStorage();
    const device = await openDevice(storage);
    for (const hex of fillBodies) await installResponse(device, hex, "install blocks");
    await device.close();
    const storedBytes = Object.values(await storage.load()).reduce((sum, value) => sum + value.length, 0);
    return { durations, storedBytes, libraryFraction: device.libraryFraction };
  }

  async function runSessions() {
    let [device, seed] = [undefined, 1];
    for (let session = 0; session < SESSION_COUNT; session++) {
      const storage = engine.createStorage();
      const startTime = performance.now();
      device = await openDevice(storage);
      let tiles = device.getNextTiles(TILES_PER_ORDER);
      addDuration("start to first tile", performance.now() - startTime);
      for (const tile of session === 0 ? device.getNextTiles(64) : [])
        (device.recordTap(tile), device.recordSkip(tile));
      for (const url of device.getPrefetchUrls({ isMetered: false })) device.recordCachedImage(url, 20_000);
      device.hideItem(tiles[1].itemId);
      for (let index = 0; index < EVENTS_PER_SESSION; index++) {
        if (index % EVENTS_PER_SYNC === 0)
          await installResponse(device, overlayBodies.shift(), "install an overlay");
        await engine.waitForFrame();
        const dwellMs = (seed = (seed * 48271) % 2147483647) % 3000;
        const rank = () => (
          device.recordDwell(tiles[0], dwellMs),
          (tiles = device.getNextTiles(TILES_PER_ORDER))
        );
        addDuration("event to new order", engine.measureMs(rank));
        if (!tiles[1].isReranked) throw new Error("the device fell back to server order");
      }
      await device.close();
    }
    return { durations, heapBytes: engine.countHeapBytes?.(device) };
  }

  return { fillLibrary, runSessions };
}
