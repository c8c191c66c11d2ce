/** Nothing from before a grant of consent or a logout reaches a later request. */

import { expect, test, vi } from "vitest";
import { MemoryStorage, type Records } from "../src/index.js";
import { WEIGHT_COUNT } from "../src/model/weights.js";
import { randomizeComparison, randomizeDelta } from "../src/privacy/randomizer.js";
import { FeedRules } from "../src/protocol/messages.js";
import { createSlate } from "./gateway.js";
import { Phone, phone, restartClock, runFor } from "./phone.js";
import { createRandom } from "./random-library.js";
import { listSeeds } from "./seeds.js";
import { OTHER_TOKEN, TOKEN, toHex } from "./support.js";

vi.mock(import("../src/privacy/randomizer.js"), { spy: true });

const NEXT_TOKEN = `${TOKEN.slice(0, -4)}abcd`;
const BOUNDARIES = [
  "grant",
  "grant at start",
  "grant in a tab",
  "withdrawal",
  "start without consent",
  "logout",
  "other identity",
];

class MarkerStorage extends MemoryStorage {
  isFull = false;
  markerIds = new Set<number>();

  override async commit(changes: Records) {
    if (this.isFull) throw new Error("the disk is full");
    await super.commit(changes);
  }

  setLogoutMarker(markerId: number, isSet: boolean) {
    this.markerIds[isSet ? "add" : "delete"](markerId);
  }

  hasLogoutMarker(markerId: number) {
    return this.markerIds.has(markerId);
  }

  /** Return what a start finds after the app was killed. */
  copyStorage() {
    return Object.assign(new MarkerStorage({ ...this.records }), { markerIds: new Set(this.markerIds) });
  }
}

function recordRandomEvents({ device }: Phone, draw: (count: number) => number) {
  for (let count = 1 + draw(60); count > 0; count--) {
    const itemId = `${draw(200)}`;
    const { feed } = device["client"];
    if (draw(2)) device.recordView(itemId);
    else {
      const { featureSpace, historyId } = feed.behaviour;
      const tile: any = { ...feed.readRow(Number(itemId)), position: 0, featureSpace, historyId };
      device.recordDwell(tile, [0, 700, 9000][draw(3)]);
    }
  }
}

/** Only the events before the boundary follow `earlierSeed`. */
async function listLaterRequests(seed: number, boundary: string, earlierSeed?: number) {
  restartClock();
  let [draw, drawPublic, drawNoise] = [1, 2, 3].map((offset) => createRandom(4 * seed + offset));
  vi.spyOn(Math, "random").mockImplementation(() => drawPublic(2 ** 16) / 2 ** 16);
  const options = {
    token: TOKEN,
    privacyLimits: { dailyEpsilon: 1000 },
    // Values below 2^24 make randomized response keep its input.
    getRandomValues: (array: Uint32Array) => array.map(() => drawNoise(2 ** 16)),
  };
  const member = new Phone();
  const counters = { fraction: 0.5, surfaces: [], armCodes: new Uint8Array() };
  const model = { candidateWeights: new Uint8Array(2 * WEIGHT_COUNT), cohortSeed: Uint8Array.of(1) };
  member.slate = createSlate([{}, { model }, { rules: { ...FeedRules.defaultValue, counters } }][seed % 3]);
  const { device } = await member.restart(!boundary.startsWith("grant"), options);
  device.startSession();
  await runFor(2);
  if (earlierSeed !== undefined) {
    const drawEarlier = createRandom(earlierSeed);
    recordRandomEvents(member, drawEarlier);
    device.getNextTiles(drawEarlier(20)).forEach((tile) => device.recordTap(tile));
    device.hideItem(`${drawEarlier(200)}`);
  }
  await runFor(100);
  if (draw(2)) await device.endSession();
  if (boundary === "withdrawal") await device.setConsent(false);
  if (boundary === "start without consent") await member.restart(false, options);
  if (boundary === "logout") await device.reset();
  if (boundary === "logout" || boundary === "other identity")
    await device.setToken((options.token = boundary === "logout" ? NEXT_TOKEN : OTHER_TOKEN));
  else if (boundary.includes("start")) await member.restart(true, options);
  else if (boundary.includes("tab"))
    await (await Object.assign(new Phone(), { storage: member.storage }).restart()).device.close();
  else await device.setConsent(true);
  [member.sent, drawNoise] = [[], createRandom(seed + 1)];
  vi.clearAllMocks();
  for (let session = 0; session < 3; session++) {
    member.device.startSession();
    await runFor(2);
    recordRandomEvents(member, draw);
    await member.device.endSession();
    await member.uploadInBackground();
    if (draw(2)) await member.restart(true, options);
  }
  await member.device.close();
  expect(member.uploads).toHaveLength(3);
  // Different inputs of a randomizer often give the same byte.
  const inputs = [randomizeDelta, randomizeComparison].map((each) =>
    vi.mocked(each).mock.calls.map(([input]) => input),
  );
  return [member.sent.map(({ time, url, body }) => [time, url, toHex(body)]), inputs];
}

test.each(listSeeds(3).flatMap((seed) => BOUNDARIES.map((boundary) => [boundary, seed] as const)))(
  "after a %s, the same events and noise give the same requests (seed %i)",
  async (boundary, seed) => {
    expect(await listLaterRequests(seed, boundary, seed + 1000)).toEqual(
      await listLaterRequests(seed, boundary),
    );
  },
);

test("the history since the grant is the start of training, also after a restart", async () => {
  await (await phone.restart(false)).runSession();
  await phone.device.setConsent(true);
  phone.device.recordView("7");
  await phone.restart();
  phone.device.startSession();
  const { interests } = phone.device["client"].feed.takeSession().history;
  expect(interests.map(({ item }) => item.itemNumber)).toEqual([7]);
});

test("a withdrawal on a full disk deletes the queued upload, even after a new grant and a kill", async () => {
  const storage = (phone.storage = new MarkerStorage());
  await (await phone.restart()).runSession();
  storage.isFull = true;
  await expect(phone.device.setConsent(false)).rejects.toThrow("full");
  await phone.device.setConsent(true);
  const copy = (phone.storage = storage.copyStorage());
  await phone.restart();
  await phone.uploadInBackground();
  expect([phone.uploads, copy.markerIds.size]).toEqual([[], 0]);
});

test("a tab does not send an upload that another tab's unsaved withdrawal has deleted", async () => {
  const storage = (phone.storage = new MarkerStorage());
  await (await phone.restart()).runSession();
  const tab = await Object.assign(new Phone(), { storage }).restart();
  storage.isFull = true;
  await expect(tab.device.setConsent(false)).rejects.toThrow("full");
  storage.isFull = false;
  await phone.uploadInBackground();
  await tab.device.close();
  expect(phone.uploads).toEqual([]);
});

test.each([TOKEN, NEXT_TOKEN])(
  "a repeated logout applies to the token that was logged out (%#)",
  async (token) => {
    const storage = (phone.storage = new MarkerStorage());
    await (await phone.restart()).runSession();
    storage.isFull = true;
    await expect(phone.device.reset()).rejects.toThrow("full");
    phone.storage = storage.copyStorage();
    for (let start = 0; start < 2; start++) {
      const { device } = await phone.restart(true, { token });
      expect(device.getPersonalSlateStatus().needsRenewal).toBe(token === NEXT_TOKEN);
      expect([
        device["client"].feed.behaviour.history.interests,
        device.getStatus().queuedUploadCount,
      ]).toEqual([[], 0]);
    }
  },
);

test.each(["before", "after"])(
  "a tab that opened %s the logout has no cursor until it sets a token",
  async (time) => {
    const openTab = () => Object.assign(new Phone(), { storage: phone.storage }).restart();
    const earlierTab = time === "before" ? await openTab() : undefined;
    await phone.device.reset();
    const { device } = earlierTab ?? (await openTab());
    await phone.device.setToken(NEXT_TOKEN);
    expect(device.getPersonalSlateStatus()).toEqual({ cursor: "", itemCount: 0, needsRenewal: false });
    await device.setToken(NEXT_TOKEN);
    expect(device.getPersonalSlateStatus().needsRenewal).toBe(true);
    await device.close();
  },
);
