/** What an app does with a device: copies of tiles, logout, several devices on one storage, and upgrades. */

import { expect, test, vi } from "vitest";
import { sleep } from "../src/device/clock.js";
import { MemoryStorage, type Tile } from "../src/index.js";
import format1 from "./format-1.json" with { type: "json" };
import { createSlate, encodeLines, encodePlanes, selectSlots } from "./gateway.js";
import { Phone, failNetwork, phone, refuse, restartClock, runFor } from "./phone.js";
import { OTHER_TOKEN, TOKEN, fromHex } from "./support.js";

const openPhone = (storage = new MemoryStorage()) =>
  Object.assign(new Phone(), { storage, slate: createSlate() }).restart();

/** Return a tile of a category that the device does not favour yet. */
async function showTile({ device }: Phone) {
  device.startSession();
  await runFor(2);
  return device.getNextTiles(8)[7];
}

const countRelated = ({ device }: Phone, tile: Tile) =>
  device.getNextTiles(5).filter(({ category }) => category === tile.category).length;

test.each([(tile: Tile) => JSON.parse(JSON.stringify(tile)), structuredClone])(
  "a copy of a tile has the effect of the tile (%#)",
  async (copy: (tile: Tile) => Tile) => {
    const orders = [];
    for (const transform of [copy, (tile: Tile) => tile]) {
      const phone = await new Phone().restart();
      const tile = await showTile(phone);
      expect(transform(tile)).toEqual(tile);
      phone.device.recordDwell(transform(tile), 6000);
      orders.push(await phone.listOrder());
    }
    expect(orders[0]).toEqual(orders[1]);
  },
);

test("an object that is not a whole tile is refused", async () => {
  const tile = await showTile(phone);
  for (const other of [undefined, { itemId: "1" }, { ...tile, item: {} }, { ...tile, position: "0" }])
    expect(() => phone.device.recordTap(other as Tile)).toThrow("tile must be a result of getNextTiles");
});

test("consent and limits of the wrong type are refused", async () => {
  await expect(phone.device.setConsent("false" as any)).rejects.toThrow('must be true or false, got "false"');
  await expect(phone.restart("false" as any)).rejects.toThrow(TypeError);
  for (const privacyLimits of [
    { dailyEpsilon: NaN },
    { mechanisms: ["laplace"] },
    { daily_epsilon: 1 },
  ] as any[])
    await expect(phone.restart(true, { privacyLimits })).rejects.toThrow(/^privacyLimits/);
});

test("an exception in onEvent is logged and stops nothing", async () => {
  const logError = vi.spyOn(console, "error").mockImplementation(() => {});
  await phone.restart(true, { onEvent: () => JSON.parse("") });
  await phone.runSession(200);
  expect(phone.sent.length).toBeGreaterThanOrEqual(3);
  expect(logError).toHaveBeenCalled();
});

test.each<[string, (phone: Phone) => Promise<unknown>, object]>([
  ["reset", ({ device }) => device.reset(), {}],
  ["another identity", ({ device }) => device.setToken(OTHER_TOKEN), { token: OTHER_TOKEN }],
  [
    "a start with another identity",
    (phone) => phone.restart(true, { token: OTHER_TOKEN }),
    { token: OTHER_TOKEN },
  ],
])("%s erases behaviour and queued uploads, and keeps the budget", async (_, change, options) => {
  const phone = await openPhone();
  await phone.runSession(5, 0);
  phone.answer = (url, ...rest) => (url.endsWith("/uploads") ? failNetwork() : phone.serve(url, ...rest));
  const tile = await showTile(phone);
  phone.device.recordTap(tile);
  expect(countRelated(phone, tile)).toBeGreaterThanOrEqual(3);
  await phone.device.endSession();
  await change(phone);
  phone.answer = phone.serve;
  phone.device.recordDwell(tile, 9000); // As a component reports it while it unmounts.
  await phone.runSession(5, 0);
  expect(countRelated(phone, tile)).toBeLessThanOrEqual(1);
  await (await phone.restart(true, options)).runSession(5, 0);
  expect(countRelated(phone, tile)).toBeLessThanOrEqual(1);
  expect([phone.countEvents("queued"), phone.countEvents("acknowledged")]).toEqual([2, 0]);
});

test("an acknowledgment for the previous identity leaves no receipt", async () => {
  await phone.runSession();
  phone.answer = async (...request) => (await phone.device.setToken(OTHER_TOKEN), phone.serve(...request));
  await phone.uploadInBackground();
  await phone.runSession(100);
  expect([phone.uploads.length, phone.countEvents("outcome")]).toEqual([1, 0]);
});

test("devices on one storage share the budget, the version order and the history", async () => {
  const first = await openPhone();
  const second = await openPhone(first.storage);
  first.slate = createSlate({ model: { version: 6 } });
  second.slate = createSlate({ model: { version: 5 } });
  const versions = [];
  for (const each of [first, second, first, second]) {
    await each.runSession(100, 0);
    versions.push(each.device.modelVersion);
  }
  expect(versions).toEqual([6, 6, 6, 6]);
  expect(first.countEvents("queued") + second.countEvents("queued")).toBe(2);
  const tile = await showTile(first);
  first.device.recordTap(tile);
  await first.device.endSession();
  expect(countRelated(second, tile)).toBeGreaterThanOrEqual(3);
});

test.each<[string, (phone: Phone) => Promise<void>]>([
  ["withdrawal", ({ device }) => device.setConsent(false)],
  ["another identity", ({ device }) => device.setToken(OTHER_TOKEN)],
])("%s in one device stops the uploads of the other", async (_, change) => {
  const first = await openPhone();
  await first.runSession();
  await change(await openPhone(first.storage));
  await first.runSession();
  await first.uploadInBackground();
  expect([first.countEvents("queued"), first.uploads]).toEqual([1, []]);
  expect(first.device.getNextTiles(1)).toHaveLength(1);
});

test("a withdrawal whose commit failed holds, and is stored with the next commit", async () => {
  await phone.runSession();
  const commit = vi.spyOn(phone.storage, "commit").mockRejectedValue(new Error("disk full"));
  await expect(phone.device.setConsent(false)).rejects.toThrow("disk full");
  commit.mockRestore();
  await phone.runSession(100);
  await (await phone.restart()).uploadInBackground();
  expect(phone.uploads).toEqual([]);
});

// Version 0.1.0 wrote format-1.json: a slate, a tap, a receipt and a queued upload, which spent the budget.
test("storage of format 1 keeps its pool, history, queue, receipts and budget", async () => {
  const records = Object.entries(format1.records).map(([key, hex]) => [key, fromHex(hex)]);
  const phone = await openPhone(new MemoryStorage(Object.fromEntries(records)));
  await phone.restart();
  expect(countRelated(phone, { category: format1.tappedCategory } as Tile)).toBeGreaterThanOrEqual(3);
  await phone.runSession(200);
  const counts = (["queued", "acknowledged", "outcome"] as const).map((type) => phone.countEvents(type));
  expect(counts).toEqual([0, 1, 2]);
});

test.each([true, false])(
  "the first screen waits for the session's sync, and visible tiles can be refreshed (online: %s)",
  async (isOnline) => {
    await phone.runSession(2, 0);
    const shown = phone.device.getNextTiles(1000).filter(({ itemId }) => ["3", "4"].includes(itemId));
    const overlay = {
      ...selectSlots([3, 4]),
      availabilities: encodePlanes([1, [0, 1]]),
      prices: encodeLines(["1", "1.23"]),
    };
    phone.slate = createSlate({ keptBlockCount: 1, updates: [overlay] });
    if (!isOnline) phone.answer = () => new Promise(() => {});
    const { device } = await phone.restart();
    device.startSession();
    const waiting = device.waitForSlate(30_000).then(() => device.getNextTiles(1000));
    await runFor(1.1);
    const prices = (await waiting)
      .filter(({ itemId }) => ["3", "4"].includes(itemId))
      .map(({ price }) => price);
    expect(prices).toEqual(isOnline ? ["1.23"] : ["20.00", "20.00"]);
    expect(shown.flatMap((tile) => device.refreshTile(tile)?.price ?? [])).toEqual(prices);
  },
);

test("an upload leaves in the background, where only timers without a delay run", async () => {
  phone.device.startSession();
  await runFor(2);
  const [waiting, setTimer] = [runFor(10), setTimeout];
  const spy = vi.spyOn(globalThis, "setTimeout");
  spy.mockImplementation((callback, delayMs) => setTimer(delayMs ? () => {} : callback, 1));
  await phone.device.endSession();
  phone.device.allowBackgroundUpload();
  await waiting;
  spy.mockRestore();
  expect(phone.countEvents("acknowledged")).toBe(1);
});

test("an upload leaves through setBackgroundTimer while no other timer runs", async () => {
  const setTimer = setTimeout;
  await phone.restart(true, {
    setBackgroundTimer(callback, delayMs) {
      const timer = setTimer(callback, delayMs);
      return () => clearTimeout(timer);
    },
  });
  await phone.runSession();
  const waiting = runFor(10);
  const spy = vi.spyOn(globalThis, "setTimeout").mockImplementation(() => setTimer(() => {}));
  phone.device.allowBackgroundUpload();
  await waiting;
  spy.mockRestore();
  expect(phone.countEvents("acknowledged")).toBe(1);
});

async function compareRequestTimes(...durationsMs: number[]) {
  const times = [];
  for (const durationMs of durationsMs) {
    restartClock();
    vi.spyOn(Math, "random").mockReturnValue(0.5);
    const slowPhone = await new Phone().restart();
    await runFor(1);
    slowPhone.slate = createSlate({ hiddenBlockCount: 1 }); // Each response makes another sync due.
    vi.spyOn(slowPhone.storage, "commit").mockImplementation(() => sleep(durationMs));
    slowPhone.device.requestSync();
    await runFor(20);
    times.push(slowPhone.sent.map(({ time }) => time));
  }
  expect(times[0].length).toBeGreaterThan(2);
  expect(times[1]).toEqual(times[0]);
}

test.each([
  [20, 150],
  [2500, 3500],
])("requests have the same times after commits of %i ms and of %i ms", compareRequestTimes);

test.fails("requests have the same times if the app's work lengthens an install beyond 0.5 s", () =>
  compareRequestTimes(20, 600),
);

test("refused tokens cause no loop, and the first replacement is tried at once", async () => {
  phone.answer = () => refuse(401, "invalid_token");
  const renewToken = () => phone.device.setToken(TOKEN.slice(0, -4) + (1000 + phone.sent.length));
  await phone.restart(false, { onEvent: ({ type }) => type === "tokenRefused" && renewToken() });
  await phone.runSession(100);
  expect([phone.sent.length, phone.sent[1].time <= 1001]).toEqual([3, true]);
});
