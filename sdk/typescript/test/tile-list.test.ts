/** What an app's feed is built from: the list of displayed tiles, the photo cache and explanations. */

import { expect, test, vi } from "vitest";
import { type Photo, PhotoCache, TileList } from "../src/index.js";
import { readFrame } from "../src/protocol/framing.js";
import { ItemTable } from "../src/protocol/messages.js";
import { encodeMessage } from "../src/protocol/wire.js";
import { createItems, createSlate, encodeLines, encodePlanes, selectSlots } from "./gateway.js";
import { Phone, phone, restartClock, runFor } from "./phone.js";
import { TOKEN } from "./support.js";

const PHOTO_BYTES = 20_000;
const servePhoto = () =>
  new Response(new Uint8Array(PHOTO_BYTES).fill(7), { headers: { "content-type": "image/png" } });

async function openPhotos({ device }: Phone, answer: (url: string) => Response = servePhoto) {
  const stored = new Map<string, Photo>();
  const requests: { time: number; url: string }[] = [];
  const store = {
    listByteCounts: async () => new Map<string, number>(),
    readPhoto: async (url: string) => stored.get(url),
    writePhoto: async (url: string, photo: Photo) => void stored.set(url, photo),
    deletePhoto: async (url: string) => void stored.delete(url),
  };
  const cache = await PhotoCache.open(device, store, async (url) => {
    requests.push({ time: performance.now(), url: String(url) });
    return answer(String(url));
  });
  return { cache, store, stored, requests };
}

test("a list fills after the first sync, and follows prices, removals and a logout", async () => {
  const list = new TileList(phone.device, () => {});
  phone.device.startSession();
  list.appendTiles(256);
  await runFor(2);
  const before = list.tiles;
  expect(before).toHaveLength(256);
  const overlay = {
    ...selectSlots([3, 4]),
    availabilities: encodePlanes([1, [0, 1]]),
    prices: encodeLines(["1", "1.23"]),
  };
  phone.slate = createSlate({ keptBlockCount: 1, updates: [overlay] });
  await runFor(90);
  expect(list.tiles.map(({ key }) => key)).toEqual(
    before.flatMap((tile) => (tile.itemId === "3" ? [] : tile.key)),
  );
  expect(list.tiles.filter((tile) => !before.includes(tile))).toMatchObject([{ itemId: "4", price: "1.23" }]);
  await phone.device.reset();
  expect(list.tiles.filter(({ historyId }) => historyId === before[0].historyId)).toEqual([]);
  list.close();
});

test("a list removes the tiles of hidden and ordered items after the next sync, but not of viewed ones", async () => {
  const list = new TileList(phone.device, () => {});
  phone.device.startSession();
  list.appendTiles(4);
  await runFor(2);
  const [hiddenId, orderedId, ...otherIds] = list.tiles.map(({ itemId }) => itemId);
  phone.device.hideItem(hiddenId);
  phone.device.recordOrder(orderedId);
  phone.device.recordView(otherIds[0]);
  await runFor(90);
  expect(list.tiles.map(({ itemId }) => itemId)).toEqual(otherIds);
  list.close();
});

test("an offline list follows a price schedule, also after a restart", async () => {
  const [start, end] = [20, 30].map((seconds) => Math.floor(Date.now() / 1000) + seconds);
  const priceSchedules = encodeLines([`${start} 20.00 EUR 12.00 ${start} ${end};${end} 18.00 EUR   ;`]);
  const items = { ...createItems([0]), salePrices: encodeLines(["16.00"]), priceSchedules };
  phone.slate = createSlate({ updates: [items] });
  await phone.runSession(2, 0);
  phone.slate = new Uint8Array();
  await phone.restart();
  const list = new TileList(phone.device, () => {});
  list.appendTiles(1);
  for (const [time, price, regularPrice] of [
    [start - 2, "16.00", "20.00"],
    [start + 2, "12.00", "20.00"],
    [end + 2, "18.00", "18.00"],
  ] as const) {
    await runFor(time - Date.now() / 1000);
    expect(list.tiles).toMatchObject([{ price, regularPrice }]);
  }
  list.close();
});

test("a tile follows its item's price while the item changes its slot", async () => {
  await phone.runSession(2, 0);
  const tile = phone.device.getNextTiles(256).find(({ itemId }) => itemId === "9")!;
  const table = { rowCount: 1, itemNumbers: encodePlanes([4, [9]]), prices: encodeLines(["1.50"]) };
  const movedOffers = [readFrame(encodeMessage(ItemTable, table))[0]];
  phone.slate = createSlate({ updates: [createItems([0])], movedOffers });
  await phone.runSession(90, 0);
  await phone.restart();
  expect(phone.device.refreshTile(tile)?.price).toBe("1.50");
  const withdrawal = { catalogRevision: 99, withdrawnItemNumbers: Uint8Array.of(9, 0, 0, 0) };
  phone.slate = createSlate({ updates: [createItems([0])], ...withdrawal });
  await phone.runSession(90, 0);
  expect(phone.device.refreshTile(tile)).toBeUndefined();
});

test("a list whose tiles all become unavailable gets new ones", async () => {
  const list = new TileList(phone.device, () => {});
  phone.device.startSession();
  list.appendTiles(2);
  await runFor(2);
  const slots = list.tiles.map(({ itemId }) => Number(itemId)).sort((first, second) => first - second);
  const overlay = { ...selectSlots(slots), availabilities: encodePlanes([1, [0, 0]]) };
  phone.slate = createSlate({ keptBlockCount: 1, updates: [overlay] });
  await runFor(90);
  expect(list.tiles.map(({ itemId }) => slots.includes(Number(itemId)))).toEqual([false, false]);
  list.close();
});

test("a tile whose item the device does not hold expires with its sale, or when the clock is set back", async () => {
  await phone.runSession(2, 0);
  const [tile] = phone.device.getNextTiles(1);
  const time = Date.now() / 1000 + phone.device["client"].state.cache.clockOffset;
  const changes = [
    { saleEndTime: time + 9 },
    { saleEndTime: time - 9 },
    { priceTime: tile.priceTime + 9999 },
    { isInLibrary: true }, // Its item has left the library.
  ];
  const tiles = changes.map((change) =>
    phone.device.refreshTile({ ...tile, itemId: "absent", isInLibrary: false, ...change }),
  );
  expect(tiles.map(Boolean)).toEqual([true, false, false, true]);
});

test("displayed tiles get their photos, within the budget and the size of the cache", async () => {
  await phone.restart(true, { imagePolicy: { cacheBytes: 50 * PHOTO_BYTES } });
  const { cache, stored, requests } = await openPhotos(phone);
  const list = new TileList(phone.device, () => {});
  phone.device.startSession();
  list.appendTiles(256);
  await runFor(30);
  const pictured = list.tiles.filter(({ canShowImage }) => canShowImage).map(({ image }) => image);
  expect(pictured.toSorted()).toEqual([...stored.keys()].sort());
  expect(await cache.readDataUrl(pictured[0])).toBe(
    `data:image/png;base64,${Buffer.alloc(PHOTO_BYTES, 7).toString("base64")}`,
  );
  expect(await cache.readDataUrl("https://i.test/255")).toBeUndefined();
  expect([stored.size, requests.length]).toEqual([50, 50]);
  list.close();
});

test("photo requests are the same whatever the shopper does, and end with the session", async () => {
  vi.spyOn(Math, "random").mockReturnValue(0.5);
  const runs = [];
  for (const tapCount of [0, 20]) {
    restartClock();
    const other = await new Phone().restart();
    const { cache, requests } = await openPhotos(other);
    other.device.startSession();
    await runFor(0.3);
    for (const tile of other.device.getNextTiles(10 * tapCount).slice(-tapCount)) {
      other.device.recordTap(tile);
      await cache.readDataUrl(tile.image);
    }
    await runFor(0.7);
    await other.device.endSession();
    const requestCount = requests.length;
    await runFor(100);
    expect(requests).toHaveLength(requestCount);
    runs.push(requests);
  }
  expect(runs[0].length).toBeGreaterThan(40);
  expect(runs[1]).toEqual(runs[0]);
});

test("a short failure of the host delays the first photos by seconds, and a missing photo is not retried", async () => {
  const endTime = performance.now() + 2000;
  const { stored, requests } = await openPhotos(phone, (url) => {
    if (url.endsWith("/9")) return new Response("", { status: 404 });
    if (performance.now() < endTime) throw new TypeError("Failed to fetch");
    return servePhoto();
  });
  phone.device.startSession();
  await runFor(12);
  expect(requests.filter(({ url }) => !stored.has(url))).toMatchObject([{ url: "https://i.test/9" }]);
});

test("a full store stops the downloads", async () => {
  const logError = vi.spyOn(console, "error").mockImplementation(() => {});
  const { store, requests } = await openPhotos(phone);
  store.writePhoto = () => Promise.reject(new Error("the storage is full"));
  await phone.runSession(20);
  expect(requests.length).toBeLessThanOrEqual(4);
  expect(logError).toHaveBeenCalledOnce();
});

test("an explanation names the event that favours a tile, and changes no order", async () => {
  const orders = [];
  for (const isExplained of [false, true]) {
    const { device } = await new Phone().restart();
    device.startSession();
    await runFor(2);
    const tapped = device.getNextTiles(8)[7];
    device.recordTap(tapped);
    const tiles = device.getNextTiles(8);
    expect(tiles.map(({ category }) => category)).toContain(tapped.category);
    for (const tile of isExplained ? tiles : [])
      expect(device.explainTile(tile).includes('Same category as the tap on "Café"')).toBe(
        tile.category === tapped.category,
      );
    orders.push(device.getNextTiles(20).map(({ itemId }) => itemId));
  }
  expect(orders[1]).toEqual(orders[0]);
});

test("the photos of a product page are readable, and stay out of the store", async () => {
  const { cache, stored, requests } = await openPhotos(phone);
  cache.loadPagePhotos(["https://i.test/related", "file:///not-http"]);
  expect(await cache.readDataUrl("https://i.test/related")).toMatch(/^data:image\/png;base64,BwcH/);
  expect([stored.size, requests.length]).toEqual([0, 1]);
});

test("photos yield their space when a commit exceeds the quota", async () => {
  const { stored } = await openPhotos(phone);
  phone.device.startSession();
  await runFor(30);
  const [maxCount, commit] = [stored.size / 2, phone.storage.commit.bind(phone.storage)];
  phone.storage.commit = async (changes) => {
    if (stored.size > maxCount) throw new DOMException("", "QuotaExceededError");
    await commit(changes);
  };
  phone.slate = createSlate({ model: { version: 2 } });
  await runFor(200);
  expect([maxCount > 0, phone.device.modelVersion]).toEqual([true, 2]);
});

test.each([0, 5])(
  "a list leaves out the orders of a shopper who logs in %i s after a logout",
  async (seconds) => {
    const list = new TileList(phone.device, () => {});
    phone.device.startSession();
    list.appendTiles(256);
    await runFor(2);
    await phone.device.reset();
    if (seconds) await runFor(seconds);
    phone.slate = createSlate({ orderedItemNumbers: new Uint8Array(Uint32Array.of(3).buffer) });
    await phone.device.setToken(`${TOKEN.slice(0, -4)}abcd`);
    await runFor(3);
    expect([list.tiles.length, list.tiles.some(({ item }) => item.itemNumber === 3)]).toEqual([255, false]);
    list.close();
  },
);

test("a tile loses its label once no campaign holds its item", async () => {
  await phone.runSession(2, 0);
  const tile = { ...phone.device.getNextTiles(1)[0], itemId: "lamp", isInLibrary: false, label: "Ad" };
  expect(phone.device.refreshTile(tile)!.label).toBe("");
});

test("large images stay within the first day's budget", async () => {
  await phone.runSession(2, 0);
  let imageCount = 0;
  for (let urls; (urls = phone.device.getPrefetchUrls()).length > 0; imageCount += urls.length)
    for (const url of urls) phone.device.recordCachedImage(url, 300_000);
  expect(imageCount).toBe(6);
});

test("without a list, a login repeats no tile since the logout", async () => {
  await phone.listOrder();
  await phone.device.reset();
  const tiles = phone.device.getNextTiles(12);
  await phone.device.setToken(`${TOKEN.slice(0, -4)}abcd`);
  expect(new Set([...tiles, ...phone.device.getNextTiles(12)].map(({ itemId }) => itemId)).size).toBe(24);
});
