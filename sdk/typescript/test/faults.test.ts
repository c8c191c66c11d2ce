/** Closes, logouts, suspensions and storage faults. */

import { expect, test, vi } from "vitest";
import { computeChecksum } from "../src/device/library.js";
import { UploadQueue } from "../src/device/uploads.js";
import { FeedRules, UploadRequest } from "../src/protocol/messages.js";
import { decodeMessage } from "../src/protocol/wire.js";
import type { Records } from "../src/index.js";
import { createSlate, encodePlanes, selectSlots } from "./gateway.js";
import { failNetwork, phone, runFor } from "./phone.js";
import { listSeeds } from "./seeds.js";
import { toHex } from "./support.js";

const GATEWAYS = ["https://a.test", "https://b.test"].map((url) => ({
  url,
  firstSlatePort: 0,
  backgroundPort: 0,
  retryUrl: "",
}));

/** `intercept` runs before each commit, and may throw. */
function interceptCommits(intercept: (changes: Records) => unknown) {
  const { storage } = phone;
  storage.commit = async (changes) => {
    await intercept(changes);
    Object.assign(storage.records, changes);
  };
}

const failCommit = () => Promise.reject(new Error("disk full"));

test("a removal reaches the screen although no commit succeeds, but a version does not", async () => {
  phone.device.startSession();
  await runFor(2);
  const [tile] = phone.device.getNextTiles(1);
  interceptCommits(failCommit);
  const removal = { ...selectSlots([+tile.itemId]), availabilities: encodePlanes([1, [0]]) };
  phone.slate = createSlate({ model: { version: 2 }, keptBlockCount: 1, updates: [removal] });
  await runFor(80);
  expect([phone.device.refreshTile(tile), phone.device.modelVersion]).toEqual([undefined, 1]);
});

test("one failed commit in the first install leaves a feed", async () => {
  let failureCount = 0;
  interceptCommits(({ cursor }) => cursor && failureCount++ === 0 && failCommit());
  await phone.runSession(30, 0);
  expect(phone.device.getNextTiles(4)).toHaveLength(4);
});

test.each(["a restart", "failed commits"])("a stale gateway comes last after %s", async (fault) => {
  await phone.runSession(2, 0);
  phone.slate = createSlate({ gateways: GATEWAYS, catalogAgeSeconds: 31 });
  if (fault === "failed commits") interceptCommits(failCommit);
  phone.device.requestSync();
  await runFor(5);
  if (fault === "a restart") await phone.restart();
  expect(phone.device["client"].runner.gateways.ordered).toEqual(["https://b.test", "https://a.test"]);
});

test("a device leaves a draining gateway of the app that no list has", async () => {
  const { gateways } = phone.device["client"].runner;
  phone.slate = createSlate({ gateways: GATEWAYS.slice(1), isDraining: true });
  await phone.runSession(2, 0);
  gateways.setListed(undefined, "https://a.test"); // As after a retry there.
  expect(gateways.ordered[0]).toBe("https://a.test");
  phone.device.requestSync();
  await runFor(5);
  expect(gateways.ordered).toEqual(["https://b.test", "https://b.test", "https://a.test"]);
});

test("a gateway that is cut off turns switches off, but not on", async () => {
  for (const [isEnabled, catalogAgeSeconds, expected] of [
    [true, 600, true],
    [false, 11, false],
    [true, 11, false],
    [true, 600, false],
    [true, 5, true],
  ] as const) {
    phone.slate = createSlate({
      isTrainingEnabled: isEnabled,
      isRerankingEnabled: isEnabled,
      catalogAgeSeconds,
    });
    phone.device.requestSync();
    await runFor(5);
    const { cursor } = phone.device["client"].runner.state.cache;
    expect([cursor.isTrainingEnabled, cursor.isRerankingEnabled]).toEqual([expected, expected]);
  }
});

test("a device never returns to older switches", async () => {
  for (const [isEnabled, switchRevision, rules, expected] of [
    [false, 5, undefined, false],
    [true, 4, undefined, false],
    [true, 4, FeedRules.defaultValue, false],
    [true, 6, undefined, true],
    [false, 5, undefined, true],
    [false, 0, undefined, false], // From a gateway of release 0.3.0.
    [true, 4, undefined, false],
    [true, 6, undefined, true],
    [false, 5, FeedRules.defaultValue, false], // A new arm may be the cause.
  ] as const) {
    phone.slate = createSlate({
      isTrainingEnabled: isEnabled,
      isRerankingEnabled: isEnabled,
      switchRevision,
      rules,
    });
    phone.device.requestSync();
    await runFor(5);
    const { cursor } = phone.device["client"].runner.state.cache;
    expect([cursor.isTrainingEnabled, cursor.isRerankingEnabled]).toEqual([expected, expected]);
  }
});

test.each([34, 600])(
  "a suspension of %i s during an install delays a sync by at most 32 s",
  async (seconds) => {
    let isSuspended = false;
    interceptCommits(({ cursor }) => {
      if (!cursor || isSuspended) return;
      isSuspended = true;
      return new Promise((resolve) => setTimeout(resolve, 1000 * seconds));
    });
    phone.device.requestSync();
    await runFor(seconds + 1);
    phone.sent = [];
    phone.device.requestSync();
    await runFor(32);
    expect(phone.sent).toHaveLength(1);
  },
);

test("a logout during the first install leaves no slate", async () => {
  const { runner } = phone.device["client"];
  const { runInstallSteps } = runner;
  let resetting: Promise<void> | undefined;
  vi.spyOn(runner, "runInstallSteps").mockImplementation((steps) => {
    resetting ??= phone.device.reset();
    return runInstallSteps(steps);
  });
  phone.device.requestSync();
  await runFor(1);
  await resetting;
  await phone.restart();
  expect(phone.device["client"].state.cache.slate?.references ?? []).toEqual([]);
});

test.each([
  { change: "a clock that is set forward", uptimeHours: 25, clockHours: 4, expectedHours: 1 },
  { change: "a clock that is set back", uptimeHours: 25, clockHours: -4, expectedHours: 1 },
  { change: "a reboot", uptimeHours: 1, clockHours: 4, expectedHours: 4 },
  { change: "an early reboot", uptimeHours: 25, clockHours: 30, expectedHours: 30 },
  { change: "a restore", uptimeHours: 1000, clockHours: 4, expectedHours: 4 },
])(
  "an offline start has the server's time after $change",
  async ({ change, uptimeHours, clockHours, expectedHours }) => {
    await phone.restart(true, { getUptime: () => 24 * 3600 });
    await phone.runSession(2, 0);
    const { serverTime } = phone.device;
    await phone.device.close();
    if (change === "a restore") delete phone.storage.records.budget;
    vi.setSystemTime(Date.now() + 3600_000 * clockHours);
    for (let index = 0; index < 2; index++) {
      await phone.restart(false, { getUptime: () => 3600 * uptimeHours });
      expect((phone.device.serverTime - serverTime) / 3600).toBeCloseTo(expectedHours);
    }
  },
);

test.each([
  { change: "a clock that is set forward by more than the uptime", bootId: "a", expectedHours: 1 },
  { change: "a reboot", bootId: "b", expectedHours: 4 },
])("the boot's identifier gives the server's time after $change", async ({ bootId, expectedHours }) => {
  await phone.restart(true, { getUptime: () => 3600, bootId: "a" });
  await phone.runSession(2, 0);
  const { serverTime } = phone.device;
  await phone.device.close();
  vi.setSystemTime(Date.now() + 4 * 3600_000);
  for (let index = 0; index < 2; index++) {
    await phone.restart(false, { getUptime: () => 2 * 3600, bootId });
    expect((phone.device.serverTime - serverTime) / 3600).toBeCloseTo(expectedHours);
  }
});

test.each([
  { save: "endSession", hasUptime: true },
  { save: "endSession", hasUptime: false },
  { save: "allowBackgroundUpload", hasUptime: false },
  { save: "close", hasUptime: false },
] as const)(
  "the time of $save outlasts a changed clock and a reboot, uptime: $hasUptime",
  async ({ save, hasUptime }) => {
    const getUptime = hasUptime ? () => 1 + performance.now() / 1000 : undefined;
    await phone.restart(false, { getUptime, bootId: "a" });
    await phone.runSession(2, 0);
    vi.setSystemTime(Date.now() - 3 * 3600_000);
    phone.answer = failNetwork;
    for (const bootId of ["b", "c"]) {
      phone.device.startSession();
      await runFor(1000);
      const { serverTime } = phone.device;
      await phone.device[save]();
      await runFor(0.1);
      phone.device["client"].state.close(); // The app is killed.
      phone.device["client"].runner.isClosed = true;
      await phone.restart(false, { getUptime, bootId });
      expect(Math.abs(phone.device.serverTime - serverTime)).toBeLessThan(1);
    }
  },
);

test("a clock that was ahead in an earlier run leaves no later time", async () => {
  await phone.runSession(2, 0);
  const { serverTime } = phone.device;
  for (const shiftHours of [3, -3]) {
    await phone.device.close();
    vi.setSystemTime(Date.now() + shiftHours * 3600_000);
    await phone.restart(false);
  }
  expect(Math.abs(phone.device.serverTime - serverTime)).toBeLessThan(1);
});

test("a checksum changes when a run of equal words is zeroed", () => {
  const record = new Uint8Array(256).fill(1);
  expect(computeChecksum(record.slice().fill(0, 64, 128))).not.toBe(computeChecksum(record));
});

test.each(listSeeds(80))(
  "consent, budget and queue hold with a fault at any await, seed %i",
  async (seed) => {
    let state = 7919 * seed + 1;
    const draw = (count: number) => Math.floor(((state = (state * 48271) % 2147483647) / 2147483647) * count);
    const [queuedIds, sentIds, erasedIds] = [new Set<string>(), new Set<string>(), new Set<string>()];
    const violations: string[] = [];
    let [hasConsent, remainingFailureCount, isFaulty] = [true, 0, true];
    const listQueuedIds = () =>
      phone.device["client"].state.queue.queued.map(({ uploadId }) => toHex(uploadId));
    const runningCalls: Promise<unknown>[] = [];
    /** An erasure that the SDK rejects may be undone by a restart, so only a confirmed one lasts beyond this device. */
    function erase(call: () => Promise<void>) {
      const { device } = phone;
      if (device["client"].runner.isClosed) return;
      const ids = listQueuedIds();
      ids.forEach((id) => (queuedIds.delete(id), erasedIds.add(id)));
      runningCalls.push(call().catch(() => ids.forEach((id) => unconfirmedIds.add(id))));
    }
    const unconfirmedIds = new Set<string>();
    const interruptions = [
      () => erase(() => phone.device.reset()),
      () => erase(() => phone.device.setConsent((hasConsent = false))),
      () => runningCalls.push(phone.device.close()),
      () => (remainingFailureCount = 1 + draw(6)),
      () => new Promise((resolve) => setTimeout(resolve, 40_000)),
    ];
    async function interrupt() {
      if (isFaulty && draw(12) === 0) {
        const index = draw(interruptions.length);
        const result = interruptions[index]();
        if (index === 4) await result;
      }
    }
    /** It reaches the awaits between two commits or requests, each of which resumes in a microtask. */
    async function interruptMicrotask() {
      if (seed % 80 < 56) return;
      for (let count = draw(40); count > 0; count--) await undefined;
      await interrupt();
    }
    interceptCommits(async () => {
      void interruptMicrotask();
      await interrupt();
      if (isFaulty && remainingFailureCount-- > 0) await failCommit();
    });
    const interruptsOnlyCommits = seed % 80 < 40;
    function interruptInstalls() {
      const { runner } = phone.device["client"];
      const { runInstallSteps } = runner;
      if (interruptsOnlyCommits || vi.isMockFunction(runInstallSteps)) return;
      vi.spyOn(runner, "runInstallSteps").mockImplementation((steps) =>
        interrupt().then(() => runInstallSteps(steps)),
      );
    }
    phone.answer = async (url, body, signal) => {
      if (url.endsWith("/uploads")) {
        const id = toHex(decodeMessage(UploadRequest, body).uploadId);
        if (!hasConsent || erasedIds.has(id)) violations.push(`${id} was sent after its erasure`);
        sentIds.add(id);
      }
      if (!interruptsOnlyCommits) await Promise.resolve().then(interrupt);
      void interruptMicrotask();
      return phone.serve(url, body, signal);
    };
    async function settle(call: Promise<unknown>) {
      let isSettled = false;
      void call.catch(() => {}).then(() => (isSettled = true));
      while (!isSettled) await runFor(5);
    }
    async function restart() {
      const previous = phone.device;
      await settle(previous.close());
      await settle(Promise.all(runningCalls));
      listQueuedIds().forEach((id) => queuedIds.add(id));
      unconfirmedIds.forEach((id) => erasedIds.delete(id));
      await settle(phone.restart(hasConsent));
      if (!hasConsent) await settle(previous.setConsent(true));
      if (!hasConsent) expect(phone.device.getStatus().uploadBlocker).toBe("noConsent");
    }

    for (let step = 0; step < 10; step++) {
      if (phone.device["client"].runner.isClosed || draw(4) === 0) await restart();
      interruptInstalls();
      if (!hasConsent && draw(2)) await settle(phone.device.setConsent((hasConsent = true)));
      await settle(phone.runSession(1 + draw(80)));
      if (draw(3) === 0) await phone.uploadInBackground();
    }
    isFaulty = false;
    await restart();
    const version = 2;
    phone.slate = createSlate({ model: { version } });
    phone.device.requestSync();
    await runFor(200);

    expect(violations).toEqual([]);
    expect(phone.countEvents("queued")).toBeLessThanOrEqual(2);
    expect([...queuedIds].filter((id) => !sentIds.has(id))).toEqual([]);
    expect([phone.device.modelVersion, phone.device.getStatus().queuedUploadCount]).toEqual([version, 0]);
    expect(phone.device.getNextTiles(4)).toHaveLength(4);
  },
  30_000,
);

test("the queue's record has the three fields that release 0.2.0 reads", () => {
  const queue = { deviceId: Uint8Array.of(1), queued: [], receipts: [], cohortSeed: Uint8Array.of(2) };
  expect(UploadQueue.format(queue)).toHaveLength(3);
});
