import { expect, test, vi } from "vitest";
import { BUDGET_KEY, Device, MemoryStorage, type Records } from "../src/index.js";
import { computeCrc32, createView, encodeFrame, uint32 } from "../src/protocol/framing.js";
import { createSlate } from "./gateway.js";
import { type Answer, failNetwork, phone, refuse, runFor } from "./phone.js";
import { OTHER_TOKEN, TOKEN } from "./support.js";

test("syncs follow a jittered timer only while the feed is open", async () => {
  await phone.runSession(3000);
  const gaps = phone.sent.slice(1).map(({ time }, index) => time - phone.sent[index].time);
  expect(Math.min(...gaps)).toBeGreaterThanOrEqual(45_000);
  expect(Math.max(...gaps)).toBeLessThanOrEqual(75_001);
  await runFor(3000);
  expect(phone.sent).toHaveLength(gaps.length + 1);
});

test("an upload is retried with the same bytes across restarts, and its outcome is reported", async () => {
  await phone.runSession();
  phone.answer = failNetwork;
  await phone.uploadInBackground();
  phone.answer = phone.serve;
  await phone.restart();
  phone.device.startSession();
  await runFor(100);
  expect(phone.uploads).toHaveLength(12);
  expect(new Set(phone.uploads).size).toBe(1);
  expect(phone.events).toContainEqual(
    expect.objectContaining({ type: "outcome", status: "counted", version: 9 }),
  );
});

test("a receipt that an outdated gateway calls invalid waits for a current one", async () => {
  await phone.runSession();
  await phone.uploadInBackground();
  const outcomes = [{ status: 4, version: 0 }];
  for (const [catalogAgeSeconds, expectedCount] of [
    [86_400, 0],
    [5, 1],
  ]) {
    phone.answer = () => new Response(createSlate({ catalogAgeSeconds, outcomes }));
    const installCount = phone.countEvents("install");
    phone.device.requestSync();
    await runFor(5);
    expect([phone.countEvents("install"), phone.countEvents("outcome")]).toEqual([
      installCount + 1,
      expectedCount,
    ]);
  }
  expect(phone.events).toContainEqual(
    expect.objectContaining({ type: "outcome", status: "invalid_receipt" }),
  );
});

test.each([
  ["priceSchedules", (itemNumber: number) => ({ itemNumber, schedule: "1900000000 18.00 EUR   ;" })],
  ["offerEnds", (itemNumber: number) => ({ itemNumber, time: 1_900_000_000 })],
])("a response with 1,500 %s is installed", async (name, createElement) => {
  phone.slate = createSlate({ [name]: Array.from({ length: 1500 }, (_, index) => createElement(index)) });
  expect(await phone.listOrder()).toHaveLength(100);
  expect(phone.countEvents("error")).toBe(0);
});

test.each([
  [410, "stale", 1],
  [409, "conflict", 1],
  [502, "stale", 0],
  [401, "invalid_token", 0],
  [503, "unavailable", 0],
  [200, "not a frame", 0],
])("status %i with %s deletes %i uploads", async (status, code, deletedCount) => {
  await phone.runSession();
  phone.answer = () => refuse(status, code);
  await phone.uploadInBackground();
  phone.answer = phone.serve;
  await phone.uploadInBackground();
  expect([phone.countEvents("refused"), phone.countEvents("acknowledged")]).toEqual([
    deletedCount,
    1 - deletedCount,
  ]);
  expect(phone.countEvents("tokenRefused") > 0).toBe(status === 401);
});

test("an overload refusal is never retried before retry_after_ms", async () => {
  phone.answer = () => refuse(503, "overloaded", 20_000);
  await phone.runSession(39);
  expect(phone.sent).toHaveLength(2);
  expect(phone.sent[1].time).toBeGreaterThanOrEqual(20_000);
});

test("a proxy's refusal of an early retry does not cancel the admitted attempt", async () => {
  await (await phone.restart(false)).runSession();
  phone.answer = async (url, body, signal) => {
    if (url.includes("b.test")) return new Response("", { status: 502 });
    await new Promise((resolve) => setTimeout(resolve, 500));
    return phone.serve(url, body, signal);
  };
  phone.device.requestSync();
  await runFor(5);
  expect([phone.sent.length, phone.countEvents("install")]).toEqual([3, 2]);
});

test("a device moves to a gateway that becomes first in its list", async () => {
  await (await phone.restart(false)).runSession();
  const gateways = ["https://new.test", "https://a.test"].map((url) => ({
    url,
    firstSlatePort: 0,
    backgroundPort: 0,
    retryUrl: "",
  }));
  phone.slate = createSlate({ gateways });
  await phone.runSession(160);
  expect(phone.sent.slice(1, 3).map(({ url }) => new URL(url).host)).toEqual(["a.test", "new.test"]);
});

test.each([true, false])(
  "a sync that has backed off uses the retry URL if an upload has reached it: %s",
  async (isOpen) => {
    const gateway = {
      url: "https://a.test",
      firstSlatePort: 0,
      backgroundPort: 0,
      retryUrl: "https://retry.test",
    };
    phone.slate = createSlate({ gateways: [gateway] });
    phone.answer = (url, ...rest) =>
      !isOpen && url.includes("retry") ? failNetwork() : phone.serve(url, ...rest);
    await (await phone.restart()).runSession();
    await runFor(3600);
    await (await phone.restart()).runSession();
    const uploadUrls = phone.sent
      .filter(({ url }) => url.endsWith("/uploads"))
      .map(({ url }) => new URL(url).host);
    expect(uploadUrls).toEqual(isOpen ? ["retry.test"] : ["retry.test", "a.test"]);
    await phone.restart();
    [phone.answer, phone.sent] = [failNetwork, []];
    phone.device.requestSync();
    await runFor(6);
    const hosts = phone.sent.slice(0, 4).map(({ url }) => new URL(url).host);
    expect(hosts).toEqual(["a.test", "a.test", isOpen ? "retry.test" : "a.test", "a.test"]);
  },
);

test("a new installation does not use the app's retry URL, which it has not verified", async () => {
  phone.answer = failNetwork;
  await phone.restart(false, { gateways: [{ url: "https://a.test", retryUrl: "https://retry.test" }] });
  await phone.runSession(30);
  expect(phone.sent.slice(0, 7).map(({ url }) => new URL(url).host)).toEqual(Array(7).fill("a.test"));
});

test("a sync to a silent gateway is retried early, but only once if every gateway is silent", async () => {
  const stall: Answer = (_url, _body, signal) =>
    new Promise((_, reject) => signal.addEventListener("abort", reject));
  await (await phone.restart(false)).runSession();
  phone.answer = (url, body, signal) => (url.includes("a.test") ? stall : phone.serve)(url, body, signal);
  phone.device.requestSync();
  await runFor(2);
  expect(phone.sent.slice(1).map(({ url }) => url)).toEqual([
    "https://a.test/v2/sync",
    "https://b.test/v2/sync",
  ]);
  expect(phone.countEvents("install")).toBe(2);
  phone.answer = stall;
  phone.device.requestSync();
  await runFor(200);
  expect(phone.sent).toHaveLength(3 + 6 + 1);
});

test("an upload to a silent gateway is retried after its timeout", async () => {
  await phone.runSession();
  phone.answer = (url, body, signal) =>
    url.includes("a.test") ? new Promise(() => {}) : phone.serve(url, body, signal);
  await phone.uploadInBackground();
  const [first, second] = phone.sent.filter(({ url }) => url.endsWith("/uploads"));
  expect(second.url).toBe("https://b.test/v2/uploads");
  expect(second.time - first.time).toBeCloseTo(3040, -1);
});

test.each([
  ["withdrawal", () => phone.device.setConsent(false)],
  ["a start without consent", () => phone.restart(false)],
  ["another identity", () => phone.device.setToken(OTHER_TOKEN)],
])("%s deletes the queue", async (_, change) => {
  await phone.runSession();
  await change();
  await phone.uploadInBackground();
  await phone.restart();
  await phone.uploadInBackground();
  expect([phone.countEvents("queued"), phone.uploads]).toEqual([1, []]);
});

test("the budget holds across restarts and a restore, and refills after a day", async () => {
  await phone.runSession();
  const { [BUDGET_KEY]: _, ...backup } = phone.storage.records;
  for (let session = 0; session < 3; session++) await (await phone.restart()).runSession();
  phone.storage = new MemoryStorage(backup);
  await (await phone.restart()).runSession();
  expect(phone.countEvents("queued")).toBe(2);
  await runFor(86_500);
  await phone.runSession();
  expect(phone.countEvents("queued")).toBe(3);
});

test("nothing is activated or sent unless its commit succeeded", async () => {
  await phone.runSession();
  phone.slate = createSlate({ model: { version: 2 } });
  const commit = vi.spyOn(phone.storage, "commit").mockRejectedValue(new Error("disk full"));
  await phone.runSession(200);
  expect(phone.device.modelVersion).toBe(1);
  commit.mockRestore();
  await phone.runSession(200);
  expect([phone.device.modelVersion, phone.uploads.length]).toEqual([2, 1]);
});

test("an offline restart keeps the pair and the history", async () => {
  await phone.runSession(5, 0);
  phone.device.startSession();
  const tapped = phone.device.getNextTiles(8)[7];
  phone.device.recordTap(tapped);
  phone.answer = failNetwork;
  await phone.restart();
  phone.device.startSession();
  const tiles = phone.device.getNextTiles(1000);
  expect(tiles.every((tile) => tile.isReranked)).toBe(true);
  expect(new Set(tiles.map((tile) => tile.itemId)).size).toBe(256);
  expect(tiles[0].category).toBe(tapped.category);
  expect(phone.device.getNextTiles(1)).toEqual([]);
});

/** Yield frames with one byte replaced and the checksum repaired, so that they reach the parsers. */
function* generateMutations(frame: Uint8Array, count: number) {
  const length = Math.min(createView(frame).getUint32(0, true) || Infinity, frame.length - 8);
  for (let index = 0; index < count; index++) {
    const mutated = frame.slice();
    mutated[8 + ((index * 7919) % length)] = [0, 0x7f, 0x91, 0xc0, 0xc3, 0xc6, 0xcb, 0xdd, 0xff][index % 9];
    createView(mutated).setUint32(4, computeCrc32(mutated.subarray(8, 8 + length)), true);
    yield mutated;
  }
}

test("mutated records and responses never break the app's calls", async () => {
  await phone.runSession();
  const { format: _, ...records } = phone.storage.records;
  const variants: Records[] = Object.entries(records).flatMap(([key, record]) =>
    [new Uint8Array(), ...generateMutations(record, 20)].map((mutated) => ({ ...records, [key]: mutated })),
  );
  const responses = [...generateMutations(createSlate({ model: { version: 2 } }), variants.length)];
  for (const [index, variant] of variants.entries()) {
    phone.storage = new MemoryStorage(variant);
    phone.answer = () => new Response(responses[index]);
    await (await phone.restart()).runSession(0.1);
  }
  const errors = phone.events.flatMap((event) =>
    event.type === "error" ? [(event.error as Error).name] : [],
  );
  expect(new Set(errors)).toEqual(new Set(["ProtocolError"]));
  expect(phone.countEvents("install")).toBeGreaterThan(5);
}, 120_000);

test("invalid options and an unknown storage format are clear errors", async () => {
  const options = { gateways: ["https://a.test"], token: TOKEN, storage: new MemoryStorage() };
  await expect(Device.open({ ...options, token: "abc" })).rejects.toThrow("token must be 168 characters");
  await expect(Device.open({ ...options, gateways: ["a.test"] })).rejects.toThrow("gateways must be");
  const storage = new MemoryStorage({ format: encodeFrame(uint32, 99) });
  await expect(Device.open({ ...options, storage })).rejects.toThrow("format 99");
});
