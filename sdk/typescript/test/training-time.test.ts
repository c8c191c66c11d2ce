/**
 * The fixed time of training, on a clock that advances with each function call and loop iteration of the SDK. A step
 * that overruns its slice therefore lengthens a pause, however fast or busy the machine is.
 */

// @ts-expect-error The package has no type declarations.
import { template, transformSync } from "@babel/core";
import { buildSync } from "esbuild";
import { describe, expect, test, vi } from "vitest";
import type { createUpload } from "../src/device/uploads.js";
import { type BehaviourEvent, EMPTY_HISTORY, addEvents } from "../src/model/history.js";
import { MAX_LOG_LENGTH, encodeEvent } from "../src/model/training-log.js";
import { MAX_SESSION_EVENT_COUNT } from "../src/model/training.js";
import { WEIGHT_COUNT } from "../src/model/weights.js";
import type { Model } from "../src/protocol/messages.js";
import { createRandom, drawEvents, drawPool } from "./random-library.js";

vi.setConfig({ testTimeout: 120_000 });

const SLOW_PHONE_OPERATION_MS = 0.0006; // Four times as slow as Hermes on a server core.
const MODELS: Record<string, Partial<Model>> = {
  "a delta with the largest codebook": { privacy: { mechanism: 0, epsilon: 8, clipNorm: 1 } },
  "a Gaussian delta": { privacy: { mechanism: 1, epsilon: 4, clipNorm: 1 } },
  "a comparison": {
    referenceVersion: 1,
    comparisonFraction: 1,
    referenceWeights: new Uint8Array(4 * WEIGHT_COUNT),
  },
  "a trial": { candidateWeights: new Uint8Array(2 * WEIGHT_COUNT), cohortSeed: Uint8Array.of(1) },
};

function compileWithCounter() {
  const options = { bundle: true, write: false, globalName: "uploads" } as const;
  const [{ text }] = buildSync({ entryPoints: ["src/device/uploads.ts"], ...options }).outputFiles;
  const addCounter = (path: any) => {
    path.ensureBlock();
    path.node.body.body.unshift(template.ast("counter.value++"));
  };
  const plugins = [{ visitor: { "Function|Loop": addCounter } }];
  const { code } = transformSync(text, { plugins, compact: false });
  return new Function("counter", "performance", "setTimeout", `${code}; return uploads.createUpload;`);
}

const loadModule = compileWithCounter();
const draw = createRandom(1);
const pool = drawPool(draw);
const mixedEvents = drawEvents(draw, pool, MAX_LOG_LENGTH + MAX_SESSION_EVENT_COUNT);
const views = mixedEvents.map((event): BehaviourEvent => ({ ...event, kind: "view", strength: 1 }));

/** Return the milliseconds of each task from the first access to the session. The first `events` fill the log. */
async function listPauses(
  events: BehaviourEvent[],
  model: Partial<Model>,
  isInteractive: boolean,
  operationMs: number,
) {
  const counter = { value: 0 };
  const now = () => counter.value * operationMs;
  const times: number[] = [];
  const setTimer = (callback: () => void) => (times.length && times.push(now()), callback());
  const create: typeof createUpload = loadModule(counter, { now }, setTimer);
  const logged = events.slice(0, MAX_LOG_LENGTH);
  const session = {
    history: addEvents(EMPTY_HISTORY, logged),
    events: events.slice(MAX_LOG_LENGTH),
    pool: { ...pool, relatives: new Map() },
  };
  const watchedSession = new Proxy(session, {
    get: (target, name) => ((times[0] ??= now()), Reflect.get(target, name)),
  });
  const cache = { ...pool.cache, model: { ...pool.cache.model!, referenceVersion: 0, ...model } };
  const queue = { deviceId: new Uint8Array(16), queued: [], receipts: [] };
  await create(
    cache,
    watchedSession,
    logged.map(encodeEvent),
    queue,
    (array) => crypto.getRandomValues(array),
    () => isInteractive,
  );
  return times.map((time, index) => Math.round((times[index + 1] ?? now()) - time)).filter(Boolean);
}

describe.each([
  { isInteractive: true, expected: Array(10).fill(40) },
  { isInteractive: false, expected: [200] },
])("with isInteractive $isInteractive", ({ isInteractive, expected }) => {
  test.each(Object.keys(MODELS))("%s has the same pauses after an empty and a full session", async (name) => {
    for (const events of [[], mixedEvents, views])
      expect(await listPauses(events, MODELS[name], isInteractive, SLOW_PHONE_OPERATION_MS)).toEqual(
        expected,
      );
  });

  test("the clock reveals an overrun on a much slower device", async () => {
    const operationMs = 4 * SLOW_PHONE_OPERATION_MS;
    expect(await listPauses(views, MODELS["a Gaussian delta"], isInteractive, operationMs)).not.toEqual(
      expected,
    );
  });
});

async function compareSlowPauses(slowdown: number, isInteractive: boolean) {
  for (const model of Object.values(MODELS)) {
    const listSlowPauses = (events: BehaviourEvent[]) =>
      listPauses(events, model, isInteractive, slowdown * SLOW_PHONE_OPERATION_MS);
    expect(await listSlowPauses(views)).toEqual(await listSlowPauses([]));
  }
}

test.each([1.25, 2, 2.5, 2.6, 4, 5, 10, 20, 50])(
  "a device that is %f times slower has the same pauses after an empty and a full session",
  async (slowdown) => {
    for (const isInteractive of [true, false]) await compareSlowPauses(slowdown, isInteractive);
  },
);
