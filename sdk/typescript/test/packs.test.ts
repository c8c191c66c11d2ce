import { expect, test, vi } from "vitest";
import { ENDS } from "../src/device/library.js";
import { computeDigest } from "../src/protocol/framing.js";
import { ItemTable, SyncRequest } from "../src/protocol/messages.js";
import { decodeMessage, encodeMessage } from "../src/protocol/wire.js";
import { storeEarlierBlocks } from "./earlier-blocks.js";
import { createItems, createRange, createSlate } from "./gateway.js";
import { Phone, phone, refuse, restartClock, runFor } from "./phone.js";

const PACK = encodeMessage(ItemTable, createItems(createRange(256, 512)));
const REFERENCE = { name: "pack", digest: computeDigest(PACK), size: PACK.length };

/** Open a feed whose second block is in PACK, and return the log of its requests. */
async function openFeed(
  target: Phone,
  answerDownload: (url: string, offset: number) => Response,
  options = {},
) {
  const requests: { time: number; url: string; offset?: number; body?: Uint8Array }[] = [];
  const { packUrl, ...deviceOptions } = { packUrl: "", ...options };
  const fetch = async (url: any, { body, headers }: any) => {
    const offset = Number(new Headers(headers).get("range")?.match(/\d+/) ?? 0);
    requests.push({ time: performance.now(), url, ...(body ? { body } : { offset }) });
    if (!body) return answerDownload(url, offset);
    const { blockCount, downloadedPackCount } = decodeMessage(SyncRequest, body);
    const newCount = Math.max(blockCount, 1) + downloadedPackCount;
    const response = createSlate({
      continuation: Uint8Array.of(1),
      keptBlockCount: blockCount,
      blockCount: newCount,
      vectorBlockCount: newCount,
      totalBlockCount: 2,
      updates: blockCount ? [] : [createItems(createRange(0, 256))],
      appliedPackCount: downloadedPackCount,
      packs: newCount < 2 ? [REFERENCE] : [],
      packUrl,
    });
    return new Response(response);
  };
  await target.restart(false, { fetch, ...deviceOptions });
  target.device.startSession();
  return requests;
}

/** The connection breaks after 1,000 bytes of the first response. */
function interruptOnce(_: string, offset: number): Response {
  if (offset) return new Response(PACK.slice(offset), { status: 206 });
  const chunks = [PACK.slice(0, 1000)];
  const pull = (controller: any) => (chunks.length ? controller.enqueue(chunks.pop()) : controller.error());
  return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }));
}

test("an interrupted download resumes, whatever the shopper does, and the next sync applies it", async () => {
  const logs = [];
  for (const tileCount of [0, 30]) {
    restartClock();
    vi.spyOn(Math, "random").mockReturnValue(0.5);
    const target = new Phone();
    logs.push(await openFeed(target, interruptOnce));
    for (let step = 0; step < 8; step++) {
      await runFor(0.5);
      for (const tile of target.device.getNextTiles(tileCount)) target.device.recordTap(tile);
    }
    expect(target.device.libraryFraction).toBe(1);
  }
  expect(logs[0].map(({ offset }) => offset)).toEqual([undefined, 0, 1000, undefined]);
  expect(logs[1]).toEqual(logs[0]);
});

test("a CDN that serves forged packs is replaced by the gateways", async () => {
  const answerDownload = (url: string) =>
    new Response(url.includes("cdn") ? PACK.map((byte) => byte ^ 1) : PACK);
  const requests = await openFeed(phone, answerDownload, { packUrl: "https://cdn.test" });
  await runFor(20);
  expect(requests.map(({ url }) => url.includes("cdn"))).toEqual([false, true, true, false, false]);
  expect(phone.device.libraryFraction).toBe(1);
});

test("a pack over the metered budget waits for another network", async () => {
  await openFeed(phone, () => new Response(PACK), { meteredDailyPackBytes: PACK.length - 1 });
  await runFor(100);
  expect(phone.device.libraryFraction).toBe(0.5);
  phone.device.setMetered(false);
  await runFor(100);
  expect(phone.device.libraryFraction).toBe(1);
});

test("a sync that is refused as malformed is repeated as a compact sync", async () => {
  phone.answer = (url, body, signal) =>
    phone.sent.length === 1 ? refuse(400, "malformed") : phone.serve(url, body, signal);
  phone.device.startSession();
  await runFor(5);
  const requests = phone.sent.map(({ body }) => decodeMessage(SyncRequest, body));
  expect(requests.map(({ protocolLevel }) => protocolLevel)).toEqual([3, 3]);
  expect(phone.countEvents("install")).toBe(1);
});

test("the bytes of an unfinished download count against the metered budget of the next run", async () => {
  const options = { meteredDailyPackBytes: PACK.length + 500 };
  await openFeed(
    phone,
    (url, offset) => (offset ? refuse(503, "unavailable") : interruptOnce(url, 0)),
    options,
  );
  await runFor(3);
  await openFeed(phone, () => new Response(PACK), options);
  await runFor(100);
  expect(phone.device.libraryFraction).toBe(0.5);
});

test.each([
  [0, 7, false, [9, 9, 6, 9]],
  [7, 7, false, [9, 9, 9, 9]],
  [7, 7, true, [9, 9, 6, 9]],
])(
  "a library whose schedules were announced as %i and then %i is repeated only if it lacks them or its ends: %s",
  async (first, later, lacksEnds, expected) => {
    const revisions: number[] = [];
    const fetch = async (_: any, { body }: any) => {
      const { blockCount, catalogRevision, continuation } = decodeMessage(SyncRequest, body);
      if (blockCount) revisions.push(catalogRevision);
      expect(continuation.length).toBe(Number(catalogRevision === 9));
      const response = createSlate({
        continuation: Uint8Array.of(1),
        catalogRevision: 9,
        firstScheduleRevision: revisions.length < 2 ? first : later,
        keptBlockCount: blockCount,
        blockCount: 1,
        vectorBlockCount: 1,
        totalBlockCount: 1,
        updates: blockCount ? [] : [createItems(createRange(0, 256))],
      });
      return new Response(response);
    };
    for (let index = 0; index < 5; index++) {
      if (lacksEnds && index === 2) await storeEarlierBlocks(ENDS);
      await phone.restart(false, { fetch });
      phone.device.requestSync();
      await runFor(30);
    }
    expect(revisions).toEqual(expected);
  },
);
