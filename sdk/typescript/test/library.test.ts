/** The library on a device: filling, overlays, corruption, limits, and what the feed does with it. */

import { readFileSync } from "node:fs";
import { expect, test, vi } from "vitest";
import * as messages from "../src/protocol/messages.js";
import { type MessageType, decodeMessage } from "../src/protocol/wire.js";
import {
  type SlateOptions,
  createItems,
  createRange,
  createSlate,
  encodeLines,
  encodePlanes,
  selectSlots,
} from "./gateway.js";
import { Phone, QuotaStorage, countBytes, failNetwork, phone, runFor } from "./phone.js";
import { listSeeds } from "./seeds.js";
import { toSnakeCase } from "./support.js";

vi.setConfig({ testTimeout: 60_000 });

const BLOCK_COUNT = 12;
const BLOCKS = createRange(0, BLOCK_COUNT).map((index) =>
  createItems(createRange(256 * index, 256 * (index + 1))),
);

/** Sync once with a gateway that adds up to four blocks after the overlay `updates`, and return the request. */
async function syncLibrary({ updates = [], ...options }: SlateOptions = {}) {
  phone.answer = (url, body, signal) => {
    const { blockCount: keptBlockCount, maxBlockCount } = decodeMessage(messages.SyncRequest, body);
    const blockCount = Math.max(keptBlockCount, Math.min(keptBlockCount + 4, maxBlockCount, BLOCK_COUNT));
    const cursor = { keptBlockCount, blockCount, vectorBlockCount: blockCount, totalBlockCount: BLOCK_COUNT };
    phone.slate = createSlate({
      ...cursor,
      updates: [...updates, ...BLOCKS.slice(keptBlockCount, blockCount)],
      ...options,
    });
    return phone.serve(url, body, signal);
  };
  phone.device.requestSync();
  await runFor(40);
  phone.answer = failNetwork;
  return decodeMessage(messages.SyncRequest, phone.sent.at(-1)!.body);
}

async function fillLibrary() {
  for (let index = 0; index < BLOCK_COUNT / 4; index++) await syncLibrary();
}

async function listTiles() {
  await phone.restart(false);
  return new Map(phone.device.getNextTiles(10_000).map((tile) => [Number(tile.itemId), tile]));
}

test("the message tables equal splitrank.proto", () => {
  const schema = readFileSync("../../sdk/python/splitrank/protocol/splitrank.proto", "utf8").replace(
    /\/\/.*/g,
    "",
  );
  const definitions = [...schema.matchAll(/message (\w+) \{([^}]*);\s*\}/g)];
  expect(definitions.length).toBeGreaterThanOrEqual(10);
  for (const [, name, body] of definitions) {
    const { fields }: MessageType<Record<string, unknown>> = (messages as any)[name];
    const lines = Object.entries(fields).map(
      ([field, [number, type]]) => `${type.name} ${toSnakeCase(field)} = ${number}`,
    );
    expect(lines.sort()).toEqual(
      body
        .split(";")
        .map((line) => line.trim())
        .filter((line) => !line.startsWith("reserved "))
        .sort(),
    );
  }
});

test("a library fills across restarts, and an overlay then writes a few kilobytes", async () => {
  for (const fraction of [1 / 3, 2 / 3, 1]) {
    await phone.restart();
    await syncLibrary();
    expect(phone.device.libraryFraction).toBe(fraction);
  }
  // A storage may return views at any offset, as Node's Buffer does.
  for (const [key, value] of Object.entries(phone.storage.records))
    phone.storage.records[key] = Buffer.concat([Buffer.of(0), value]).subarray(1);
  await phone.restart();
  await runFor(1);
  const commit = vi.spyOn(phone.storage, "commit");
  await syncLibrary({
    updates: [{ ...selectSlots([2000]), prices: encodeLines(["7.50"]), currencies: encodeLines(["EUR"]) }],
  });
  expect(countBytes(commit.mock.calls[0][0])).toBeLessThan(4000);
  const tiles = await listTiles();
  expect(tiles.size).toBe(256 * BLOCK_COUNT);
  expect([1999, 2000, 2001].map((number) => tiles.get(number)!.price)).toEqual(["20.00", "7.50", "20.00"]);
  expect(tiles.get(2000)).toMatchObject({
    title: "Café",
    url: "/p/2000",
    currency: "EUR",
    attributes: { rating: "4" },
  });
});

test.each(listSeeds(3, 1))("random overlays give the tiles of a plain map (seed %i)", async (seed) => {
  const drawBelow = (limit: number) => (seed = (seed * 48271) % 2147483647) % limit;
  const expected = createRange(0, 256 * BLOCK_COUNT).map(() => ({ price: "20.00", availability: 1 }));
  await fillLibrary();
  for (let round = 0; round < 5; round++) {
    const updates = createRange(0, 6).map(() => {
      const [kind, slots] = [drawBelow(3), createRange(0, 700).filter(() => drawBelow(8) === 0)];
      const set = (create: () => object) => slots.map((slot) => Object.assign(expected[slot], create()));
      if (kind === 0) return (set(() => ({ price: "20.00", availability: 1 })), createItems(slots));
      if (kind === 1)
        return {
          ...selectSlots(slots),
          prices: encodeLines(set(() => ({ price: "9".repeat(drawBelow(9)) })).map(({ price }) => price)),
        };
      return {
        ...selectSlots(slots),
        availabilities: encodePlanes([
          1,
          set(() => ({ availability: drawBelow(3) })).map((each) => each.availability),
        ]),
      };
    });
    await syncLibrary({ updates });
  }
  const tiles = await listTiles();
  expect(expected.map((_, slot) => tiles.get(slot)?.price)).toEqual(
    expected.map(({ price, availability }) => (availability === 1 ? price : undefined)),
  );
});

test("a slot that a row empties takes a later item, also after a restart", async () => {
  await fillLibrary();
  const emptyRow = {
    ...selectSlots([5]),
    attributes: encodePlanes([4, [2 ** 32 - 1]], [2, [0]], [3, [0]]),
    displayLengths: encodePlanes([2, [7]]),
    displays: Uint8Array.of(0, 9, 9, 9, 9, 9, 9),
    availabilities: encodePlanes([1, [0]]),
  };
  await syncLibrary({ updates: [emptyRow] });
  await phone.restart();
  const tiles = await listTiles();
  expect([tiles.has(5), tiles.size]).toEqual([false, 256 * BLOCK_COUNT - 1]);
  await syncLibrary({ updates: [createItems([5])] });
  expect((await listTiles()).size).toBe(256 * BLOCK_COUNT);
});

test.each([
  ["library/5/items", 5],
  ["library/7/vectors", 7],
  ["library/0/offers", 0],
  ["cursor", 0],
])("a corrupt record %s is fetched again from block %i", async (key, blockCount) => {
  await fillLibrary();
  await phone.device.close();
  phone.storage.records[key] = phone.storage.records[key].map((byte, index) => byte ^ Number(index === 99));
  expect((await listTiles()).size).toBe(256 * blockCount);
  expect(await syncLibrary()).toMatchObject({ blockCount, vectorBlockCount: blockCount, modelVersion: 1 });
  await fillLibrary();
  expect((await listTiles()).size).toBe(256 * BLOCK_COUNT);
});

test("after a feature space change, only vectors of the new tag remain", async () => {
  await fillLibrary();
  const featureSpace = Uint8Array.of(1, 2, 3);
  await syncLibrary({
    model: { version: 2, featureSpace },
    updates: [{ ...selectSlots([300]), featureSpace, vectors: new Uint8Array(12).fill(9) }],
  });
  const tiles = [...(await listTiles()).values()];
  expect(tiles.filter((tile) => tile.isReranked)).toHaveLength(256 * BLOCK_COUNT);
  expect(tiles.filter((tile) => tile.item.vector.some(Boolean)).map((tile) => tile.itemId)).toEqual(["300"]);
});

test.each([
  [{ maxLibraryItemCount: 1300 }, 5],
  [{ maxLibraryBytes: 250_000 }, 8],
])("%o holds against a server that sends more", async (options, blockCount) => {
  await phone.restart(true, options);
  await syncLibrary({ blockCount: BLOCK_COUNT, updates: BLOCKS });
  expect(await syncLibrary()).toMatchObject({ blockCount, maxBlockCount: blockCount });
});

test("the smallest library is kept even if it exceeds maxLibraryBytes", async () => {
  await phone.restart(true, { maxLibraryBytes: 250_000 });
  const display = new TextEncoder().encode(`\0lamp\t${"x".repeat(400)}`);
  const updates = createRange(0, 4).map((index) =>
    createItems(createRange(256 * index, 256 * (index + 1)), display),
  );
  await syncLibrary();
  await syncLibrary({ updates });
  expect(await syncLibrary()).toMatchObject({ blockCount: 4, maxBlockCount: 4 });
});

test("a storage without room for the smallest library causes no repeated download", async () => {
  const storage = (phone.storage = new QuotaStorage());
  storage.quotaBytes = 110_000;
  await phone.restart();
  await fillLibrary();
  expect(await syncLibrary()).toMatchObject({ blockCount: 4 });
  await phone.device.reset(); // It rejects unless it is stored.
  expect([256, 512, 768]).toContain((await listTiles()).size);
});

test("on a full storage the library stops growing, and still takes overlays and models", async () => {
  const storage = (phone.storage = new QuotaStorage());
  await phone.restart();
  await syncLibrary();
  storage.quotaBytes = countBytes(storage.records) + 1000;
  await syncLibrary({
    model: { version: 2 },
    updates: [{ ...selectSlots([3]), availabilities: encodePlanes([1, [0]]) }],
  });
  expect(await syncLibrary({ model: { version: 2 } })).toMatchObject({
    modelVersion: 2,
    blockCount: 4,
    maxBlockCount: 4,
  });
  expect((await listTiles()).has(3)).toBe(false);
});

test("a sale starts and ends offline, by the server's clock", async () => {
  const [installTime, unixTime] = [Date.now() / 1000, 2_000_000_000];
  const sale = {
    ...selectSlots([5]),
    salePrices: encodeLines(["15"]),
    salePeriods: encodePlanes([4, [unixTime + 100]], [4, [unixTime + 200]]),
  };
  await syncLibrary({ unixTime, blockCount: 1, vectorBlockCount: 1 });
  await syncLibrary({ unixTime, catalogAgeSeconds: 30, blockCount: 1, vectorBlockCount: 1, updates: [sale] });
  const tiles = [];
  for (let index = 0; index < 3; index++, await runFor(100)) tiles.push((await listTiles()).get(5)!);
  expect(tiles.map((tile) => [tile.price, tile.regularPrice, tile.salePrice, tile.saleEndTime])).toEqual([
    ["20.00", "20.00", "", null],
    ["15", "20.00", "15", unixTime + 200],
    ["20.00", "20.00", "", null],
  ]);
  expect(tiles[2].priceTime).toBeCloseTo(installTime + 40 - 30, 0);
});

test("an unknown model shape gives server order and no upload", async () => {
  phone.slate = createSlate({ model: { dimensions: [64] } });
  await phone.runSession(5, 3);
  expect(phone.device.getNextTiles(2).map((tile) => [tile.itemId, tile.isReranked])).toEqual([
    ["3", false],
    ["4", false],
  ]);
  expect(phone.countEvents("queued")).toBe(0);
});

test.each(["recordView", "recordSearchClick", "recordCartAddition"] as const)(
  "%s shapes the feed, also for an item that is not held",
  async (method) => {
    await fillLibrary();
    for (const [itemId, description, category] of [
      [" 2997 ", {}, "c7"],
      ["elsewhere", { category: "C4", price: 20 }, "c4"],
    ] as const) {
      phone.device[method](itemId, description);
      expect(
        phone.device.getNextTiles(5).filter((tile) => tile.category === category).length,
      ).toBeGreaterThanOrEqual(3);
    }
    expect(() => phone.device[method](7 as any)).toThrow("itemId must be");
    expect(() => phone.device[method]("7", { price: "$5" })).toThrow("price must be");
  },
);

test("hidden and ordered items stay out across restarts, also if they arrive later, until a reset", async () => {
  for (const itemId of ["1", "2", "900"]) phone.device.hideItem(itemId);
  phone.device.unhideItem("2");
  phone.device.recordOrder("3");
  await syncLibrary({ orderedItemNumbers: Uint8Array.of(4, 0, 0, 0) });
  const listMissing = (tiles: Map<number, unknown>) =>
    createRange(0, 1024).filter((number) => !tiles.has(number));
  expect(listMissing(await listTiles())).toEqual([1, 3, 4, 900]);
  await phone.device.reset();
  expect(listMissing(await listTiles())).toEqual([]);
});

test.each([false, true])(
  "the first 40 tiles repeat none of the previous session, offline (restart: %s)",
  async (restarts) => {
    await syncLibrary();
    let previous: string[] = [];
    for (const tileCount of [60, 10, 40, 40]) {
      phone.device.startSession();
      const itemIds = createRange(0, tileCount / 2).flatMap(() =>
        phone.device.getNextTiles(2).map((tile) => tile.itemId),
      );
      await (restarts ? phone.restart() : phone.device.endSession());
      expect(new Set(itemIds).size).toBe(tileCount);
      expect(itemIds.slice(0, 40).filter((itemId) => previous.includes(itemId))).toEqual([]);
      previous = itemIds;
    }
  },
);

test("a dwell brings its category even if the previous session showed all of it, with at most 4 repeats", async () => {
  await phone.runSession(5, 0);
  phone.device.startSession();
  const previous = [];
  while (previous.filter((tile) => tile.category === "c7").length < 24) {
    phone.device.recordView("7");
    previous.push(...phone.device.getNextTiles(1));
  }
  await phone.device.endSession();
  phone.device.startSession();
  const tiles = createRange(0, 10).flatMap(
    () => (phone.device.recordView("7"), phone.device.getNextTiles(4)),
  );
  expect(tiles.slice(0, 12).filter((tile) => tile.category === "c7").length).toBeGreaterThanOrEqual(3);
  expect(new Set([...previous, ...tiles].map((tile) => tile.itemId)).size).toBe(previous.length + 36);
});

test("requests use only the main port, although a gateway of 0.2.0 lists others", async () => {
  phone.slate = createSlate({
    gateways: [{ url: "https://[::1]:1/feed", firstSlatePort: 2, backgroundPort: 3, retryUrl: "" }],
  });
  await phone.restart(true, { gateways: [{ url: "https://a.test" }] });
  await phone.runSession(80);
  await phone.uploadInBackground();
  expect(phone.sent.map(({ url }) => url)).toEqual([
    "https://a.test/v2/sync",
    "https://[::1]:1/feed/v2/sync",
    "https://[::1]:1/feed/v2/uploads",
  ]);
});

test("images keep to each network's daily budget, across restarts and tabs", async () => {
  await syncLibrary();
  expect(phone.fetchImages(true)).toHaveLength(194); // The last 64,000 bytes stay reserved.
  await phone.restart();
  const other = await Object.assign(new Phone(), { storage: phone.storage }).restart();
  expect([phone.fetchImages(true), other.fetchImages(true)]).toEqual([[], []]);
  expect(phone.fetchImages(false)).toHaveLength(1024);
  await runFor(86_400);
  expect(other.fetchImages(true)).toHaveLength(194);
});

test("the image cache keeps to its size, and a failed image is not listed again at once", async () => {
  await phone.restart(true, { imagePolicy: { cacheBytes: 100_000 } });
  await syncLibrary();
  phone.device.setCachedImages(
    Object.fromEntries(createRange(0, 10).map((index) => [`old-${index}`, 10_000])),
  );
  expect(() => phone.device.getPrefetchUrls(false as never)).toThrow("options must be");
  const [first, second] = phone.device.getPrefetchUrls();
  phone.device.recordFailedImage(first);
  expect(phone.device.recordCachedImage(second, 15_000)).toEqual(["old-0", "old-1"]);
  expect(phone.device.recordCachedImage("tapped", 1)).toEqual(["tapped"]);
  expect(phone.fetchImages(true)).toEqual(createRange(2, 10).map((number) => `https://i.test/${number}`));
});

test.each([false, true])(
  "tiles with a cached image come first, and others are marked (anonymous path: %s)",
  async (hasAnonymousPath) => {
    await phone.restart(true, { imagePolicy: { hasAnonymousPath } });
    await syncLibrary();
    phone.device.setCachedImages({ "https://i.test/1": 5000, "https://i.test/77": 5000 });
    const tiles = phone.device.getNextTiles(2);
    expect(tiles[0].itemId).toBe(hasAnonymousPath ? "0" : "1");
    expect(tiles.map((tile) => tile.canShowImage)).toEqual([true, hasAnonymousPath]);
  },
);
