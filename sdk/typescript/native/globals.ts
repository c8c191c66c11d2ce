/** The web APIs that the SDK needs, which neither QuickJS nor JavaScriptCore has. */

import { fetch } from "./fetch.js";
import { addReceiver, cancelOperation, getRandomValues } from "./host.js";
import "./polyfills.js";

const randomPool = new Uint32Array(256);
let randomIndex = randomPool.length;
const intervalTimers = new Map<object, number>();

function startTimer(callback: () => void, delayMs = 0): number {
  const id = addReceiver(() => callback());
  callHost("setTimer", id, Math.max(delayMs, 0) || 0);
  return id;
}

// QuickJS seeds its generator with the time, so a server could predict the delays that hide the thread's work.
Math.random = () => {
  if (randomIndex === randomPool.length) [randomIndex] = [0, getRandomValues(randomPool)];
  return randomPool[randomIndex++] / 2 ** 32;
};

Object.assign(globalThis, {
  fetch,
  crypto: { getRandomValues },
  performance: { now: getMonotonicMs },
  console: { assert() {}, error: (...values: unknown[]) => callHost("log", values.join(" ")) },
  setTimeout: startTimer,
  clearTimeout: cancelOperation,
  setInterval(callback: () => void, periodMs: number) {
    const interval = {};
    const startPeriod = () =>
      intervalTimers.set(
        interval,
        startTimer(() => (startPeriod(), callback()), periodMs),
      );
    startPeriod();
    return interval;
  },
  clearInterval(interval: object) {
    cancelOperation(intervalTimers.get(interval)!);
    intervalTimers.delete(interval);
  },
});
