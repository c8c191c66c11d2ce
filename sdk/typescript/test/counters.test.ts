/** Counters on a device. The conformance vectors cover their sources and the outcomes of tiles. */

import { expect, test, vi } from "vitest";
import {
  COMPARISON_UPLOAD,
  COUNTER_UPLOAD,
  DELTA_UPLOAD,
  FeedRules,
  type Model,
  SyncRequest,
  SyncResponse,
  UploadRequest,
} from "../src/protocol/messages.js";
import { WEIGHT_COUNT } from "../src/model/weights.js";
import { computeDigest } from "../src/protocol/framing.js";
import { decodeMessage } from "../src/protocol/wire.js";
import { type SlateOptions, createSlate } from "./gateway.js";
import { Phone, phone, restartClock, runFor } from "./phone.js";
import { fromHex } from "./support.js";

const DIGEST = Uint8Array.of(1, 2, 3, 4, 5, 6, 7);
const UNLIMITED = { privacyLimits: { dailyEpsilon: 1000 } };

const createRules = (counters: object = {}, fields: object = {}) => ({
  ...FeedRules.defaultValue,
  digest: DIGEST,
  counters: { fraction: 1, surfaces: [], armCodes: Uint8Array.of(1, 2, 3, 4), ...counters },
  ...fields,
});

const setCounters = (counters?: object, options: SlateOptions = {}) =>
  (phone.slate = createSlate({ rules: createRules(counters), ...options }));

async function listUploads(target = phone) {
  await target.uploadInBackground();
  return target.uploads.map((body) => decodeMessage(UploadRequest, fromHex(body)));
}

/** Values below 2^24 make randomized response keep its input. */
function createTruthfulSource() {
  let count = 0;
  return (array: Uint32Array) => array.map(() => ++count);
}

const OTHER_WEIGHTS = new Uint8Array(4 * WEIGHT_COUNT);

test.each<[string, object, SlateOptions, number[]]>([
  ["the version alone", {}, { model: { version: 2 } }, [2, 1, 2, 3, 4]],
  [
    "the weights",
    {},
    { model: { version: 2, weights: OTHER_WEIGHTS, weightsDigest: computeDigest(OTHER_WEIGHTS) } },
    [0, 1, 2, 3, 4],
  ],
  ["the reset version", {}, { model: { version: 2, resetVersion: 2 } }, [0, 1, 2, 3, 4]],
  ["the feature space", {}, { model: { version: 2, featureSpace: Uint8Array.of(9) } }, [0, 1, 2, 3, 4]],
  ["the arm", { armCodes: Uint8Array.of(4, 3, 2, 1) }, {}, [2]],
  ["another experiment", { armCodes: Uint8Array.of(4, 3, 2, 1, 1, 2, 3, 4) }, {}, [2, 1, 2, 3, 4]],
])(
  "after a change of %s, a counter names what ranked the whole session",
  async (_, counters, options, expected) => {
    const [flags, ...armCodes] = expected;
    for (const tileCount of [0, 1]) {
      const member = Object.assign(new Phone(), { slate: createSlate({ rules: createRules() }) });
      const { device } = await member.restart(true, { getRandomValues: createTruthfulSource() });
      device.startSession();
      await runFor(2);
      for (const tile of device.getNextTiles(tileCount)) {
        device.recordTap(tile);
        device.recordCartAddition(tile.itemId);
      }
      member.slate = createSlate({ rules: createRules(counters), ...options });
      await runFor(100);
      await device.endSession();
      const uploads = await listUploads(member);
      expect(uploads.map(({ kind, payload }) => [kind, ...payload])).toEqual([
        [COUNTER_UPLOAD, 3 * tileCount, flags, 0, 0, 0, 0, ...armCodes],
      ]);
      await device.close();
    }
  },
);

test.each(["consent", "shopper"])("a session with a change of %s trains instead", async (change) => {
  setCounters();
  phone.device.startSession();
  await runFor(2);
  phone.device.recordTap(phone.device.getNextTiles(1)[0]);
  if (change === "consent") await phone.device.setConsent(false).then(() => phone.device.setConsent(true));
  else await phone.device.reset();
  await runFor(100);
  await phone.device.endSession();
  await phone.runSession();
  expect((await listUploads()).map(({ kind }) => kind)).toEqual([DELTA_UPLOAD, COUNTER_UPLOAD]);
});

test.each<[string, SlateOptions, number]>([
  ["nothing", {}, 2],
  ["the weights", { model: { version: 2, resetVersion: 2 } }, 0],
])("a tap on a tile of an earlier session, after a change of %s", async (_, options, expectedOutcome) => {
  setCounters();
  const { device } = await phone.restart(true, { getRandomValues: createTruthfulSource() });
  device.startSession();
  await runFor(2);
  const [tile] = device.getNextTiles(1);
  await device.endSession();
  setCounters({}, options);
  device.startSession();
  await runFor(100);
  device.recordTap(tile);
  await device.endSession();
  expect((await listUploads()).map(({ payload }) => payload[0])).toEqual([1, expectedOutcome]);
});

test.each([
  [[], [1, 2, 3, 4]],
  [[{ experiment: "test", arm: "old" }], []],
])("a session in which counters start names the arms that it had throughout: %j", async (arms, expected) => {
  phone.slate = createSlate({ rules: { ...FeedRules.defaultValue, digest: new Uint8Array(8), arms } });
  phone.device.startSession();
  await runFor(2);
  setCounters();
  await runFor(100);
  await phone.device.endSession();
  expect([...(await listUploads())[0].payload.subarray(6)]).toEqual(expected);
});

test("the outcome passes through randomized response over four values", async () => {
  setCounters();
  // The highest value fails the threshold, and selects the last of the uniform values.
  await phone.restart(true, { getRandomValues: (array) => array.fill(2 ** 32 - 1) });
  await phone.runSession(5, 0);
  expect([...(await listUploads())[0].payload]).toEqual([3, 2, 0, 0, 0, 0, 1, 2, 3, 4]);
});

test("behaviour changes only the first byte of a counter", async () => {
  const transcripts = [];
  for (const tileCount of [0, 3]) {
    restartClock();
    let state = 1;
    vi.spyOn(Math, "random").mockImplementation(() => (state = (state * 48271) % 2147483647) / 2147483647);
    const member = new Phone();
    member.slate = createSlate({ rules: createRules({ surfaces: ["jackets"] }) });
    const { device } = await member.restart(true, { ...UNLIMITED, getRandomValues: createTruthfulSource() });
    for (let session = 0; session < 6; session++) {
      device.startSession();
      await runFor(5);
      for (const feed of tileCount ? [device, device.openSurface("jackets")] : [])
        feed.getNextTiles(tileCount).forEach((tile) => device.recordTap(tile));
      await device.endSession();
    }
    const uploads = await listUploads(member);
    expect(uploads.map(({ payload }) => payload[0])).toEqual(Array(6).fill(tileCount ? 2 : 0));
    transcripts.push([
      member.sent.map(({ time, url, body }) => [time, url, body.length]),
      uploads.map((upload) => ({ ...upload, payload: upload.payload.subarray(1) })),
    ]);
    await device.close();
  }
  expect(transcripts[0]).toEqual(transcripts[1]);
});

test.each([0.5, Infinity, NaN])(
  "a fraction of %f raises neither the budget nor the size",
  async (fraction) => {
    setCounters({ fraction, armCodes: new Uint8Array(5000) });
    for (let session = 0; session < 4; session++) await phone.runSession();
    const uploads = await listUploads();
    expect(uploads.map(({ payload }) => payload.length <= 22)).toEqual([true, true]);
  },
);

test("no counter is sent while training is disabled", async () => {
  setCounters({}, { isTrainingEnabled: false });
  await phone.runSession();
  expect(await listUploads()).toEqual([]);
});

test("a counter postpones a comparison", async () => {
  const model = { candidateWeights: new Uint8Array(2 * WEIGHT_COUNT), cohortSeed: Uint8Array.of(1) };
  for (const fraction of [1, 0]) {
    setCounters({ fraction }, { model });
    await phone.runSession(100);
  }
  expect((await listUploads()).map(({ kind }) => kind)).toEqual([COUNTER_UPLOAD, COMPARISON_UPLOAD]);
});

test.each([
  [1, 2],
  [Number.MIN_VALUE, 0],
])("at a fraction of %f, a frozen arm spends its budget on %i counters", async (fraction, expectedCount) => {
  const frozenModel: Model = { ...decodeMessage(SyncResponse, createSlate()).model!, version: 0 };
  phone.slate = createSlate({ rules: createRules({ fraction }, { frozenModel }), isTrainingEnabled: false });
  for (let session = 0; session < 3; session++) await phone.runSession();
  const uploads = await listUploads();
  expect(uploads.map(({ kind, payload }) => [kind, payload[1]])).toEqual(
    Array(expectedCount).fill([COUNTER_UPLOAD, 0]),
  );
  expect(phone.device.getStatus().uploadBlocker).toBe("budgetSpent");
});

test.each([true, false])(
  "stored rules are requested again only if they lack counters: %s",
  async (isLacking) => {
    phone.slate = createSlate({ rules: createRules({}, isLacking ? { counters: undefined } : {}) });
    await phone.runSession();
    await phone.restart(false);
    await phone.runSession(100);
    const [, request] = phone.sent.filter(({ url }) => url.includes("/sync"));
    expect(decodeMessage(SyncRequest, request.body).rulesDigest).toEqual(
      isLacking ? Uint8Array.of(0) : DIGEST,
    );
  },
);
