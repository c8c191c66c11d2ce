// Device costs on recorded responses. benchmarks/device_typescript.py runs it in Hermes and in Chromium.

const TILES_PER_ORDER = 2;
const EVENTS_PER_SURFACE_CALL = 20;
const GATEWAY_URL = "https://a.test";

/** It allocates no string, because collecting those would count as a pause of the SDK. */
function parseHex(hex) {
  const bytes = new Uint8Array(hex.length / 2);
  for (let index = 0; index < hex.length; index++) {
    const code = hex.charCodeAt(index);
    bytes[index >> 1] = 16 * bytes[index >> 1] + (code & 15) + 9 * (code >> 6);
  }
  return bytes;
}

function recordEvent(device, tile, kind, dwellMs) {
  if (kind === "dwell") device.recordDwell(tile, dwellMs);
  else if (kind === "tap") device.recordTap(tile);
  else if (kind === "view") device.recordView(tile.itemId);
  else device.hideItem(tile.itemId);
}

/** Return the other surfaces' calls, by name. Each is timed after an event, like the home feed's. */
function listSurfaceCalls(device, tiles, listedItems) {
  const [{ itemId, category, brand, price }, other] = tiles;
  const filters = {
    category: { category },
    department: { category: category.split(" > ")[0] },
    "brand and price": { brand, maxPrice: price },
    price: { minPrice: 0.9 * price, maxPrice: price },
  };
  const calls = {};
  for (const [name, filter] of Object.entries(filters)) {
    let surface;
    calls[`open a surface: ${name}`] = () => (surface = device.openSurface(name, filter));
    calls[`its next tiles: ${name}`] = () => surface.getNextTiles(TILES_PER_ORDER);
  }
  const absentItems = listedItems.map((each) => ({ ...each, itemId: `absent-${each.itemId}` }));
  return Object.assign(calls, {
    "10 similar tiles": () => device.getSimilarTiles(other.itemId),
    "10 complementary tiles": () =>
      device.getComplementaryTiles([itemId, other.itemId, ...listedItems.slice(0, 3)]),
    "rank 500 held items": () => device.rankItems(listedItems),
    "rank 500 absent items": () => device.rankItems(absentItems),
  });
}

/** `engine` has `sdk`, `createStorage`, `waitForFrame`, `setUrgentTimer` and `measureMs`, which times a function. */
export function createBenchmark(engine, options) {
  const durations = {};
  const addDuration = (name, durationMs) => (durations[name] ??= []).push(durationMs);
  const packsByUrl = {};
  let body, settleInstall, settlePreviews;
  const previewsLoaded = new Promise((resolve) => (settlePreviews = resolve));

  const openDevice = (storage) =>
    engine.sdk.Device.open({
      gateways: [GATEWAY_URL],
      ...options,
      storage,
      hasConsent: true,
      minSessionMs: 0,
      isInForeground: () => true,
      privacyLimits: { dailyEpsilon: 1e6 },
      getRandomValues: (array) => array.map(() => Math.random() * 2 ** 32),
      fetch: async (url) =>
        !url.endsWith("/uploads")
          ? { status: 200, headers: new Map(), arrayBuffer: async () => (packsByUrl[url] ?? body).buffer }
          : {
              status: 410,
              headers: new Map(),
              arrayBuffer: async () =>
                Uint8Array.from('{"code":"stale"}', (each) => each.charCodeAt(0)).buffer,
            },
      onEvent({ type, error }) {
        if (type === "previews") settlePreviews();
        if (type === "install" || type === "error") settleInstall(error);
      },
    });

  /** Record the longest time without a timer until the promise of `work` resolves. */
  async function measurePauses(name, work) {
    let [isDone, time, maxPauseMs] = [false, performance.now(), 0];
    const measurePause = () => {
      maxPauseMs = Math.max(maxPauseMs, -time + (time = performance.now()));
      if (!isDone) engine.setUrgentTimer(measurePause);
    };
    measurePause();
    await work().finally(() => (isDone = true));
    addDuration(`${name}: longest pause`, Math.max(maxPauseMs, performance.now() - time));
  }

  /** After downloading packs, the device syncs by itself. */
  function installResponse(device, hex, name, followsPacks = false) {
    body = parseHex(hex);
    return measurePauses(name, async () => {
      const error = await new Promise(
        (resolve) => ((settleInstall = resolve), device.startSession(), followsPacks || device.requestSync()),
      );
      if (error) throw error;
    });
  }

  async function fillLibrary({ responses, packs, previewPacks }) {
    const storage = engine.createStorage();
    const records = {};
    previewPacks.forEach(([name, head, size]) => (records[name] = new Uint8Array(size)).set(parseHex(head)));
    await storage.getPreviewStorage().load();
    await storage.getPreviewStorage().commit(records);
    for (const path in packs) packsByUrl[GATEWAY_URL + path] = parseHex(packs[path]);
    const device = await openDevice(storage);
    device.setMetered(false);
    for (const [index, { body }] of responses.entries())
      await installResponse(device, body, "fill the library", responses[index - 1]?.hasNewPacks);
    const imageSizes = {};
    for (let urls; (urls = device.getPrefetchUrls({ isMetered: false })).length > 0;)
      for (const url of urls) device.recordCachedImage(url, (imageSizes[url] = 15_000));
    const photoStore = engine.createPhotoStore?.();
    for (const url in imageSizes)
      await photoStore?.writePhoto(url, { mediaType: "image/png", content: new Uint8Array(1) });
    for (const tile of device.getNextTiles(64))
      // Fills both sequences of the history.
      (device.recordTap(tile), device.recordSkip(tile), device.hideItem(tile.itemId));
    await device.close();
    const storedBytes = Object.values(await storage.load()).reduce((sum, value) => sum + value.length, 0);
    return { durations, imageSizes, storedBytes, libraryFraction: device.libraryFraction };
  }

  async function runSession({ intervals, imageSizes }) {
    const storage = engine.createStorage();
    let device, tiles;
    await measurePauses("start", async () => {
      const startTime = performance.now();
      device = await openDevice(storage);
      device.setCachedImages(imageSizes);
      tiles = device.getNextTiles(TILES_PER_ORDER);
      addDuration("start to first tile", performance.now() - startTime);
    });
    if (Object.keys(imageSizes).length > 0) await measurePauses("load previews", () => previewsLoaded);
    if (engine.createPhotoStore) {
      const startTime = performance.now();
      await measurePauses("list the photos", () => engine.createPhotoStore().listByteCounts());
      addDuration("list the photos", performance.now() - startTime);
    }
    let listedItems;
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
        if (index % EVENTS_PER_SURFACE_CALL !== EVENTS_PER_SURFACE_CALL - 1) continue;
        listedItems ??= device
          .openSurface("all")
          .getNextTiles(500)
          .map(({ itemId, category, brand, price }) => ({ itemId, category, brand, price }));
        for (const [name, call] of Object.entries(listSurfaceCalls(device, tiles, listedItems)))
          addDuration(name, engine.measureMs(call));
      }
    }
    if (device.getStatus().uploadBlocker) throw new Error(`no training: ${device.getStatus().uploadBlocker}`);
    await measurePauses("train", () => device.endSession());
    await device.close();
    return { durations, heapBytes: engine.countHeapBytes?.(device) };
  }

  return { fillLibrary, runSession };
}
