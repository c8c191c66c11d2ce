/** A server that may send any response must learn nothing about behaviour, and cannot raise the app's limits. */

import { deflateRawSync } from "node:zlib";
import { expect, test, vi } from "vitest";
import { MemoryStorage, type Records } from "../src/index.js";
import { createSlate } from "./gateway.js";
import { type Answer, Phone, failNetwork, phone, refuse, runFor } from "./phone.js";

const countBytes = (records: Records) => Object.values(records).reduce((sum, value) => sum + value.length, 0);

class QuotaStorage extends MemoryStorage {
  quotaBytes = Infinity;

  override async commit(changes: Records) {
    if (countBytes({ ...this.records, ...changes }) > this.quotaBytes) throw new Error("the storage is full");
    await super.commit(changes);
  }
}

const BEHAVIOURS: ((phone: Phone) => void)[] = [
  () => {},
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
    const phone = await Object.assign(new Phone(), {
      storage: new QuotaStorage(),
      slate: createSlate(),
    }).restart();
    await scenario(phone, async () => {
      phone.device.startSession();
      await runFor(2);
      behave(phone);
      await runFor(70);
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
  ["oversized responses", () => new Response(new Uint8Array(2 << 20))],
  ["corrupt display text", serveSlate({ displayBlock: Uint8Array.of(255) })],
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

test(
  "traffic is independent of behaviour at any distance from a full storage",
  { timeout: 120_000 },
  async () => {
    const requestCounts = new Set();
    for (const freeBytes of [-1, 0, 40, 300, 3000, 6000, 12_000, 24_000, 100_000]) {
      const traffic = await expectEqualTraffic(async (phone, runSession) => {
        await phone.runSession(2, 0);
        (phone.storage as QuotaStorage).quotaBytes = countBytes(phone.storage.records) + freeBytes;
        phone.slate = createSlate({ paddingSize: 2000 });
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
  phone.storage.records.model = phone.storage.records.model.slice(0, -1);
  phone.slate = createSlate({ model: { version: 2, featureSpace: new Uint8Array() }, groupCount: 0 });
  await (await phone.restart()).runSession(5, 0);
  expect(phone.device.getNextTiles(2).map((tile) => tile.isReranked)).toEqual([false, false]);
});

test("one response inflates to at most 4 MiB of text", async () => {
  phone.slate = createSlate({
    groupCount: 64,
    displayBlock: deflateRawSync("x".repeat(1e6) + "\n".repeat(179)),
  });
  await phone.runSession(5, 0);
  const textLength = phone.device.getNextTiles(2000).reduce((sum, tile) => sum + tile.itemId.length, 0);
  expect(phone.countEvents("install")).toBe(1);
  expect(textLength).toBeLessThanOrEqual(4 << 20);
}, 60_000);
