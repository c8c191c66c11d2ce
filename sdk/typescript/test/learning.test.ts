/** Sessions that wait for a later upload, and personal weights. */

import { beforeEach, expect, test, vi } from "vitest";
import { BUDGET_KEY, MemoryStorage } from "../src/index.js";
import { Scorer } from "../src/model/scoring.js";
import { trainSession } from "../src/model/training.js";
import { createSlate } from "./gateway.js";
import { phone, runFor } from "./phone.js";

vi.mock("../src/model/scoring.js", { spy: true });
vi.mock("../src/model/training.js", { spy: true });

const getRankingWeights = (callIndex: number) => vi.mocked(Scorer).mock.calls.at(callIndex)![0];

/** Return the number of events that an empty session trains on, once the budget has refilled. */
async function countLaterTrainedEvents() {
  for (let day = 0; day < 2; day++) {
    phone.device.requestSync();
    await runFor(86_500);
  }
  vi.mocked(trainSession).mockClear();
  await phone.runSession(5, 0);
  return vi.mocked(trainSession).mock.calls[0][2].events.length;
}

// The third session finds the budget spent.
beforeEach(async () => {
  vi.mocked(Scorer).mockClear();
  for (let session = 0; session < 3; session++) await phone.runSession();
});

test("a session over the budget enters exactly five later deltas across restarts", async () => {
  for (const expected of [12, 12, 12, 8, 4, 0]) {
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

test.each(["rollback", "reset"])("personal weights survive a restart until a %s", async (cause) => {
  await (await phone.restart()).listOrder();
  expect(getRankingWeights(-1)).not.toEqual(getRankingWeights(0));
  if (cause === "reset") await phone.device.reset();
  else phone.slate = createSlate({ model: { version: 2, resetVersion: 2 } });
  await phone.runSession(200);
  expect(getRankingWeights(-1)).toEqual(getRankingWeights(0));
});
