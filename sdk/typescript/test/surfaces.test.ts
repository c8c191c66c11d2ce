/** Surfaces, beyond the conformance vectors: the stored terms, traffic, hostile libraries and bad input. */

import { expect, test, vi } from "vitest";
import { CHECKS, SKUS } from "../src/device/library.js";
import {
  computeTermCodes,
  findConfirmedRows,
  findTermRows,
  replaceTerms,
  updateTerms,
} from "../src/device/terms.js";
import { type Device, type SurfaceFilter, TileList } from "../src/index.js";
import { NO_BYTES, encodeText } from "../src/protocol/framing.js";
import { restartWithParts } from "./earlier-blocks.js";
import { createItems, createRange, createSlate, encodeLines, encodePlanes } from "./gateway.js";
import { failNetwork, phone, runFor } from "./phone.js";
import { createRandom } from "./random-library.js";
import { listSeeds } from "./seeds.js";

const listIds = (filter: SurfaceFilter, count = 2000) =>
  phone.device
    .openSurface("page", filter)
    .getNextTiles(count)
    .map((tile) => Number(tile.itemId))
    .sort((first, second) => first - second);

const computeTermCode = (term: string) => computeTermCodes(term)[0];

async function syncSlate(slate = phone.slate) {
  phone.slate = slate;
  phone.device.requestSync();
  await runFor(80);
}

test.each(listSeeds(3))("edited terms equal those of each row, with seed %i", (seed) => {
  const draw = createRandom(seed);
  const codes = createRange(0, 6).map((index) => computeTermCode(`${index}`));
  const expected: number[][] = [];
  let record: Uint8Array = NO_BYTES;
  for (let step = 0; step < 100; step++) {
    const changes: number[][] = [];
    for (let count = draw(9); count > 0; count--)
      changes[255 * draw(2) || draw(9)] = codes.filter(() => draw(2));
    record = replaceTerms(record, changes);
    Object.assign(expected, changes);
    expect(record.length).toBe(16 * Math.ceil(expected.flat().length / 4));
    for (const code of codes)
      expect([...new Set(findTermRows(record, code, 0))]).toEqual(
        expected.flatMap((each, row) => (each.includes(code) ? row : [])),
      );
  }
});

test.each(listSeeds(3))("terms with one first code keep their own rows, with seed %i", (seed) => {
  const draw = createRandom(seed);
  const terms = createRange(0, 8).map((index) => [
    computeTermCode(`${index % 2}`),
    computeTermCodes(`${index}`)[1],
  ]);
  const expected: number[][][] = [];
  let [record, pairs]: Uint8Array[] = [NO_BYTES, NO_BYTES];
  for (let step = 0; step < 300; step++) {
    const changes: number[][][] = [];
    for (let count = draw(4); count > 0; count--) changes[draw(5)] = terms.filter(() => !draw(4));
    [record, pairs] = updateTerms(record, pairs, changes);
    Object.assign(expected, changes);
    for (const term of terms)
      expect([...new Set(findConfirmedRows(record, pairs, term, 0))]).toEqual(
        expected.flatMap((each, row) => (each.includes(term) ? row : [])),
      );
  }
});

test("a surface follows a changed item, offline and after a restart", async () => {
  await syncSlate();
  const surface = phone.device.openSurface("page", { attributes: { badge: "new" } });
  expect(surface.getNextTiles(5)).toEqual([]);
  const update = createItems([13], encodeText("\x0013\tTee\tc4\t\t\t\tbadge\x1fNew"));
  await syncSlate(createSlate({ keptBlockCount: 1, updates: [update] }));
  expect(surface.getNextTiles(5).map((tile) => [tile.itemId, tile.surface])).toEqual([["13", "page"]]);
  phone.answer = failNetwork;
  await phone.restart();
  expect(listIds({ category: "C3" })).toEqual(
    createRange(0, 256).filter((each) => each % 10 === 3 && each !== 13),
  );
});

/** The first `saleCount` of 512 items have a sale that starts and ends while the device is offline. */
async function checkPriceFilters(saleCount: number, hasSchedules: boolean) {
  const now = Math.floor(Date.now() / 1000);
  const [slots, start, end] = [createRange(0, saleCount), now + 1000, now + 2000];
  const sale = hasSchedules
    ? { priceSchedules: encodeLines(slots.map(() => `${start} 20.00 EUR 1.00 ${start} ${end};`)) }
    : {
        salePrices: encodeLines(slots.map(() => "1.00")),
        salePeriods: encodePlanes([4, slots.map(() => start)], [4, slots.map(() => end)]),
      };
  const updates = [createItems(createRange(0, 512)), { ...createItems(slots), ...sale }];
  await syncSlate(createSlate({ unixTime: now, blockCount: 2, updates }));
  phone.answer = failNetwork;
  const surfaces = [{ maxPrice: 5 }, { minPrice: 5 }].map((each) => phone.device.openSurface("page", each));
  for (const [seconds, cheapCount] of [
    [0, 0],
    [1100, saleCount],
    [1100, 0],
  ]) {
    await runFor(seconds);
    phone.device.invalidateTiles();
    expect(surfaces.map((surface) => surface.getNextTiles(600).length)).toEqual([
      cheapCount,
      512 - cheapCount,
    ]);
  }
}

test("a price filter follows 400 sales without a sync", () => checkPriceFilters(400, false));

test("a price filter follows 400 schedules without a sync", () => checkPriceFilters(400, true));

async function syncProductWithSkus() {
  const product = createItems([3], encodeText("\x003\tTee\tc3\t\t\t\trating\x1f4\x1f0-S 1M"));
  await syncSlate(createSlate({ updates: [createItems(createRange(0, 100)), product] }));
}

test.each(["3-S", "3-M", "3"])("a SKU is ranked last after %s of its product is hidden", async (name) => {
  await syncProductWithSkus();
  phone.device.hideItem(name);
  expect(phone.device.rankItems(["3-S", "4", "x"], { orderWeight: 100 })).toEqual(["4", "x", "3-S"]);
});

test("a product whose SKU was hidden before it arrived is ranked last", async () => {
  phone.device.hideItem("3-M");
  await syncProductWithSkus();
  expect(phone.device.rankItems(["3", "4"], { orderWeight: 100 })).toEqual(["4", "3"]);
});

test("the library of an earlier SDK has surfaces before its first sync", async () => {
  await syncSlate();
  await restartWithParts(SKUS);
  expect(listIds({ category: "c3" })).toHaveLength(26);
});

test("a large library gives a frequent and a rare filter all their items", async () => {
  await syncSlate(createSlate({ blockCount: 6, updates: [createItems(createRange(0, 1536))] }));
  expect(listIds({ attributes: { rating: "4" }, minPrice: 20, maxPrice: 20 })).toHaveLength(1536);
  expect(listIds({ category: ["c1", "c2"] })).toHaveLength(308);
  expect(listIds({ maxPrice: "19.99" })).toEqual([]);
});

test("items whose term has the filter's code are never shown, and cost a bounded time", async () => {
  const names = new Map<number, string>();
  let index = 0;
  const getName = () => `${(index * 2654435761) % 2 ** 32}`;
  for (; !names.has(computeTermCode(`\t${getName()}`)); index++)
    names.set(computeTermCode(`\t${getName()}`), getName());
  const other = names.get(computeTermCode(`\t${getName()}`));
  const updates = createRange(0, 200).map((slot) => createItems([slot], encodeText(`\0${slot}\t\t${other}`)));
  await syncSlate(createSlate({ updates }));
  await restartWithParts(CHECKS); // Only the first codes count, as if a server had made both collide.
  const readRow = vi.spyOn(phone.device["client"].feed, "readRow");
  expect(listIds({ category: getName() }, 4)).toEqual([]);
  expect(readRow).toHaveBeenCalledTimes(32);
});

test("the calls cause no request and no write", async () => {
  await syncSlate();
  const [requestCount, commit] = [phone.sent.length, vi.spyOn(phone.storage, "commit")];
  const { device } = phone;
  const tiles = [...device.openSurface("page").getNextTiles(300), ...device.getSimilarTiles("3")];
  tiles.push(...device.getComplementaryTiles(["3", "absent"]));
  device.rankItems(["absent", ...tiles]);
  await runFor(600);
  expect([tiles.length, phone.sent.length, commit.mock.calls.length]).toEqual([266, requestCount, 0]);
});

test("a list of a surface is refilled for the next shopper", async () => {
  await syncSlate();
  const list = new TileList(phone.device, () => {}, phone.device.openSurface("page", { category: "c3" }));
  list.appendTiles(26);
  await phone.device.reset();
  await runFor(5);
  expect(list.tiles.map((tile) => [tile.category, tile.resetCount])).toEqual(
    Array(26).fill(["c3", phone.device.resetCount]),
  );
  list.close();
});

test("a list of a surface repeats no tile after a return from the background", async () => {
  await syncSlate();
  const list = new TileList(phone.device, () => {}, phone.device.openSurface("page", { category: "c3" }));
  list.appendTiles(20);
  await phone.runSession();
  list.appendTiles(20);
  list.close();
  expect([list.tiles.length, new Set(list.tiles.map((tile) => tile.itemId)).size]).toEqual([26, 26]);
});

test.each<[keyof Device, unknown[], string]>([
  ["rankItems", ["3"], "items must be an array, got string"],
  ["rankItems", [["a", 7]], "items[1]: itemId must be a non-empty string, got 7"],
  ["rankItems", [["a", null]], "items[1]: itemId must be a non-empty string"],
  ["rankItems", [[{ item_id: "a" }]], "items[0]: itemId must be a non-empty string"],
  ["rankItems", [[{ itemId: "a", price: "12,50" }]], "items[0]: price must be a decimal number"],
  ["rankItems", [[{ itemId: "a", category: ["A"] }]], "category and brand must be strings"],
  ["rankItems", [Array(10_001).fill("a")], "at most 10000 elements, got 10001"],
  ["rankItems", [[], { orderWeight: NaN }], "orderWeight must be a number from 0 to 100"],
  ["getComplementaryTiles", [undefined], "items must be an array"],
  ["getSimilarTiles", ["a", 1.5], "count must be an integer of at least 0"],
  ["openSurface", [""], "name must be a non-empty string"],
  ["openSurface", ["a", "Shoes"], "must be objects"],
  ["openSurface", ["a", { colour: "red" }], "filter has no field colour"],
  ["openSurface", ["a", { brand: [] }], "filter.brand must be one or more non-empty strings"],
  ["openSurface", ["a", { attributes: { size: 42 } }], "filter.attributes.size must be"],
  ["openSurface", ["a", { minPrice: 5, maxPrice: 4 }], "must not exceed maxPrice"],
])("%s refuses bad input, case %#", (name, values, message) => {
  expect(() => (phone.device[name] as Function)(...values)).toThrow(message);
});
