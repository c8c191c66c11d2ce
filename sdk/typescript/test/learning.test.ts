/** Sessions that wait for a later upload, training weights, and comparisons of a candidate. */

import { beforeEach, expect, test, vi } from "vitest";
import { BUDGET_KEY, MemoryStorage } from "../src/index.js";
import { trainSession } from "../src/model/training.js";
import { compareRankings } from "../src/model/rank-quality.js";
import { WEIGHT_COUNT } from "../src/model/weights.js";
import { COMPARISON_UPLOAD, UploadRequest } from "../src/protocol/messages.js";
import { UploadQueue } from "../src/device/uploads.js";
import { decodeFrame, encodeFrame, uint32 } from "../src/protocol/framing.js";
import { decodeMessage } from "../src/protocol/wire.js";
import { createSlate } from "./gateway.js";
import { phone, refuse, runFor } from "./phone.js";

vi.mock("../src/model/rank-quality.js", { spy: true });
vi.mock("../src/model/training.js", { spy: true });

const HALVES = new Uint8Array(new Uint16Array(WEIGHT_COUNT).fill(0x3800).buffer);

/** Return the number of events that an empty session trains on, once the budget has refilled. */
async function countLaterTrainedEvents() {
  for (let day = 0; day < 2; day++) {
    phone.device.requestSync();
    await runFor(86_500);
  }
  vi.mocked(trainSession).mockClear();
  await phone.runSession(5, 0);
  return vi.mocked(trainSession).mock.lastCall![1].events.length;
}

// The third session finds the budget spent.
beforeEach(async () => {
  for (let session = 0; session < 3; session++) await phone.runSession();
});

test("a session over the budget enters exactly one later delta across restarts", async () => {
  for (const expected of [4, 0]) {
    await phone.restart();
    expect(await countLaterTrainedEvents()).toBe(expected);
  }
});

test.each(["restore", "reset", "withdrawal"])("waiting sessions are dropped by a %s", async (cause) => {
  const { [BUDGET_KEY]: _, ...backup } = phone.storage.records;
  if (cause === "restore") phone.storage = new MemoryStorage(backup);
  if (cause === "reset") await phone.device.reset();
  if (cause === "withdrawal") await phone.device.setConsent(false).then(() => phone.runSession());
  await phone.restart();
  expect(await countLaterTrainedEvents()).toBe(0);
});

test("a device trains from the training weights", async () => {
  phone.slate = createSlate({ model: { version: 2, trainingWeights: HALVES } });
  await countLaterTrainedEvents();
  expect(vi.mocked(trainSession).mock.lastCall![0]).toEqual(Array(WEIGHT_COUNT).fill(0.5));
});

test("a device compares once for each cohort, and each event once, across restarts", async () => {
  for (const [index, seed] of [1, 1, 2].entries()) {
    const model = { version: 2 + index, candidateWeights: HALVES, cohortSeed: Uint8Array.of(seed) };
    phone.slate = createSlate({ model });
    await phone.restart(true, { privacyLimits: { dailyEpsilon: 100 } });
    await phone.runSession(5, 0);
  }
  expect(vi.mocked(compareRankings).mock.calls.map((call) => call[2].events.length)).toEqual([12, 0]);
});

test("a rate-limited comparison does not block later uploads", async () => {
  await phone.uploadInBackground();
  const model = { version: 2, candidateWeights: HALVES, cohortSeed: Uint8Array.of(1) };
  phone.slate = createSlate({ model });
  await phone.restart(true, { privacyLimits: { dailyEpsilon: 100 } });
  phone.answer = (url, body, signal) =>
    url.endsWith("/uploads") && decodeMessage(UploadRequest, body).kind === COMPARISON_UPLOAD
      ? refuse(429, "rate_limited")
      : phone.serve(url, body, signal);
  for (let session = 0; session < 2; session++) await phone.runSession();
  await phone.uploadInBackground();
  expect([phone.device.getStatus().queuedUploadCount, phone.countEvents("acknowledged")]).toEqual([1, 3]);
});

test("a tab of release 0.3.0 finds the seed of a newer tab's comparison in the queue's record", async () => {
  await phone.device.close();
  phone.storage.records.format = encodeFrame(uint32, 2);
  phone.slate = createSlate({
    model: { version: 2, candidateWeights: HALVES, cohortSeed: Uint8Array.of(7) },
  });
  for (let run = 0; run < 2; run++) await phone.restart(true, { privacyLimits: { dailyEpsilon: 100 } });
  await phone.runSession();
  expect(decodeFrame(UploadQueue, phone.storage.records.uploads).cohortSeed).toEqual(Uint8Array.of(7));
});
