/** A server that may send any response must learn nothing about behaviour, and cannot raise the app's limits. */

import { deflateRawSync } from "node:zlib";
import { expect, test, vi } from "vitest";
import { createFrame } from "../src/protocol/framing.js";
import { createItems, createRange, createSlate, selectSlots } from "./gateway.js";
import {
  type Answer,
  Phone,
  QuotaStorage,
  countBytes,
  failNetwork,
  phone,
  refuse,
  restartClock,
  runFor,
} from "./phone.js";

const BEHAVIOURS: ((phone: Phone) => void)[] = [
  () => {},
  ({ device }) =>
    createRange(0, 99).forEach((number) =>
      device[(["hideItem", "recordOrder", "recordView"] as const)[number % 3]](`${number}`),
    ),
  ({ device }) => device.getNextTiles(1).forEach((tile) => device.recordTap(tile)),
  ({ device }) =>
    device.getNextTiles(1000).forEach((tile, index) => device.recordDwell(tile, 700 * (index % 3))),
];

/** Run `scenario` once for each behaviour, require equal requests at equal times, and return them. */
async function expectEqualTraffic(
  scenario: (phone: Phone, runSession: () => Promise<void>) => Promise<void>,
) {
  vi.spyOn(Math, "random").mockReturnValue(0.3);
  vi.spyOn(crypto, "getRandomValues").mockImplementation((array: any) => array.fill(2 ** 32 - 1));
  const traffics = [];
  for (const behave of BEHAVIOURS) {
    restartClock();
    const phone = await Object.assign(new Phone(), {
      storage: new QuotaStorage(),
      slate: createSlate(),
    }).restart();
    await scenario(phone, async () => {
      phone.device.startSession();
      await runFor(2);
      behave(phone);
      await runFor(70);
      phone.sent.push(...phone.fetchImages(true).map((url) => ({ url, time: 0, body: new Uint8Array() })));
      await phone.device.endSession();
    });
    await phone.uploadInBackground();
    await phone.device.close();
    traffics.push(phone.sent);
  }
  for (const traffic of traffics) expect(traffic).toEqual(traffics[0]);
  return traffics[0];
}

const serveSlate =
  (options: Parameters<typeof createSlate>[0]): Answer =>
  (...request) =>
    Object.assign(new Phone(), { slate: createSlate(options) }).serve(...request);

test.each<[string, Answer]>([
  ["ordinary responses", serveSlate({})],
  ["a network failure", failNetwork],
  ["refusals", () => refuse(503, "overloaded", 3000)],
  ["oversized responses", () => new Response(new Uint8Array(5 << 20))],
  [
    "corrupt display text",
    serveSlate({ keptBlockCount: 1, updates: [createItems(createRange(0, 99), Uint8Array.of(255))] }),
  ],
  ["another feature space", serveSlate({ model: { version: 2, featureSpace: new Uint8Array(999) } })],
  ["an unknown model", serveSlate({ model: { version: 2, featureSchema: 99 } })],
  ["comparisons only", serveSlate({ model: { version: 2, comparisonFraction: 1, referenceVersion: 1 } })],
])("traffic is independent of behaviour after %s", { timeout: 60_000 }, async (_, answer) => {
  const traffic = await expectEqualTraffic(async (phone, runSession) => {
    await runSession();
    phone.answer = answer;
    await runSession();
    await phone.restart();
    await runSession();
  });
  expect(traffic.filter(({ url }) => url.endsWith("/uploads")).length).toBeGreaterThan(0);
});

test.each([0, 1, 9])(
  "datagrams are independent of behaviour if %i parts of each response are lost",
  { timeout: 60_000 },
  async (lostCount) => {
    const traffic = await expectEqualTraffic(async (phone, runSession) => {
      phone.slate = createSlate({ updates: [createItems(createRange(0, 40))] });
      await phone.enableDatagrams().restart();
      await runSession();
      phone.datagramServer!.transmit = (parts) => parts.slice(lostCount);
      await runSession();
      await phone.restart();
      await runSession();
    });
    expect(traffic.filter(({ url }) => url.startsWith("udp:")).length).toBeGreaterThan(3);
  },
);

test(
  "traffic is independent of behaviour at any distance from a full storage",
  { timeout: 120_000 },
  async () => {
    const requestCounts = new Set();
    for (const freeBytes of [-1, 0, 40, 300, 3000, 6000, 12_000, 24_000, 100_000]) {
      const traffic = await expectEqualTraffic(async (phone, runSession) => {
        await phone.runSession(2, 0);
        (phone.storage as QuotaStorage).quotaBytes = countBytes(phone.storage.records) + freeBytes;
        phone.slate = createSlate({
          keptBlockCount: 1,
          blockCount: 2,
          updates: [createItems(createRange(256, 300))],
        });
        await runSession();
        await phone.restart();
        await runSession();
      });
      requestCounts.add(traffic.length);
    }
    expect(requestCounts.size).toBeGreaterThan(1);
  },
);

test("stored records have one size for any behaviour, and the history does not compress", async () => {
  const sizes = new Set();
  await expectEqualTraffic(async ({ storage }, runSession) => {
    await runSession();
    sizes.add(countBytes(storage.records));
    const { history } = storage.records;
    expect(deflateRawSync(history).length).toBeGreaterThanOrEqual(history.length);
  });
  expect(sizes.size).toBe(1);
});

test.each([
  [{ epsilon: 0.1 }, {}, 2],
  [{ epsilon: 0.1 }, { dailyUploadCount: 5 }, 5],
  [{ epsilon: 0.5 }, { minUploadEpsilon: 1 }, 0],
  [{ epsilon: NaN }, {}, 0],
  [{ mechanism: 1 }, {}, 0],
  [{ mechanism: 7 }, {}, 0],
  [{ mechanism: 1 }, { mechanisms: ["gaussian"] as const }, 2],
  [{ clipNorm: 5e-324 }, { minClipNorm: 0 }, 0],
  [{ clipNorm: 2 }, { maxClipNorm: 1 }, 0],
])(
  "the parameters %o under the limits %o give %i uploads a day",
  async (parameters, privacyLimits, count) => {
    phone.slate = createSlate({
      model: { privacy: { mechanism: 0, epsilon: 4, clipNorm: 0.25, ...parameters } },
    });
    await phone.restart(true, { privacyLimits });
    for (let session = 0; session < 8; session++) await phone.runSession();
    expect(phone.countEvents("queued")).toBe(count);
    expect(phone.device.getNextTiles(1)[0].isReranked).toBe(true);
  },
);

test("a model with an empty tag re-ranks nothing", async () => {
  await phone.runSession();
  await phone.device.close();
  phone.storage.records.weights = phone.storage.records.weights.slice(0, -1);
  phone.slate = createSlate({
    model: { version: 2, featureSpace: new Uint8Array() },
    keptBlockCount: 1,
    updates: [],
  });
  await (await phone.restart()).runSession(5, 0);
  expect(phone.device.getNextTiles(2).map((tile) => tile.isReranked)).toEqual([false, false]);
});

const BOMB = deflateRawSync(new Uint8Array(60 << 20).fill(49));

test.each([
  ["has 5,000 bytes", Buffer.from(`\0a\t${"x".repeat(5000)}`)],
  ["expands to 4 MB", Buffer.from(`\0a\t${"\x01".repeat(2000)}\t\t${"x".repeat(2000)}`)],
  ["has an identifier of 256 characters", Buffer.from(`\0${"x".repeat(256)}`)],
  ["has codes without a dictionary", Buffer.of(255, 255)],
])("a display that %s only empties its slot", async (_, display) => {
  phone.slate = createSlate({ updates: [createItems([0, 1]), createItems(createRange(1, 60), display)] });
  await phone.runSession(5, 0);
  expect(phone.device.getNextTiles(100).map((tile) => tile.itemId)).toEqual(["0"]);
});

test.each([
  ["inflates to more than 33 bytes", createSlate({ updates: [{ ...selectSlots([0]), prices: BOMB }] })],
  ["row_count must be in", createSlate({ updates: [{ rowCount: 2 ** 31, slots: BOMB }] })],
  ["update_count must be at most", createSlate({ updateCount: 2 ** 31 })],
  [
    "a repeated field has over",
    createFrame(Uint8Array.from({ length: 1 << 20 }, (_, index) => (index % 2 ? 0 : 0x5a))),
  ],
])("a response is refused if %s", async (message, body) => {
  phone.answer = () => new Response(body);
  await phone.runSession(0.1, 0);
  expect(String((phone.events[0] as any).error)).toContain(message);
});
