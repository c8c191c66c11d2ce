/** Time, timers, and long work on the thread that draws the feed. journal/typescript-side-channels.md has the alternatives. */

const TRAINING_DURATION_MS = 200;
const TRAINING_SLICE_MS = 40; // No step starts in its second half.
const TRAINING_GAP_MS = 5; // Between slices. It exceeds the least delay of the page's nested timers.
export const MAX_SLOWDOWN = 8;
const MAX_REFERENCE_RUN_COUNT = 3; // The fastest counts, because other work can interrupt a run.
const MAX_POLLING_MS = 2500;
const SLICE_MS = 3;
const HIDING_EVENTS = ["pagehide", "visibilitychange"];
const MAX_EQUAL_READING_COUNT = 2_000_000; // Ends the wait under the fake timers of an app's tests.

/** A computation that yields wherever it may be interrupted. */
export type Steps<T> = Generator<void, T, void>;

/** Call `callback` after at most `delayMs`, and return a function that cancels that. */
export type SetTimer = (callback: () => void, delayMs: number) => () => void;

export const getUnixTime = () => Date.now() / 1000;
export const getMonotonicTime = () => performance.now() / 1000;
export const SYSTEM_CLOCK = { getUnixTime, getMonotonicTime };
export type Clock = typeof SYSTEM_CLOCK;

export const sleep = (delayMs = 0) => new Promise<void>((resolve) => setTimeout(resolve, delayMs));

/** Call `callback` at the monotonic `dueTime`, and return a function that cancels that. */
export function startTimer(
  callback: () => void,
  dueTime: number,
  setTimer: SetTimer = setSystemTimer,
): () => void {
  let cancelTimer: (() => void) | undefined;
  const wait = () => {
    const delayMs = Math.ceil(1000 * (dueTime - getMonotonicTime()));
    cancelTimer = setTimer(() => (getMonotonicTime() < dueTime ? wait() : callback()), delayMs);
  };
  if (dueTime < Infinity) wait();
  return () => cancelTimer?.();
}

const setSystemTimer: SetTimer = (callback, delayMs) => {
  const timer = setTimeout(callback, delayMs);
  return () => clearTimeout(timer);
};

/** In Android's background, the legacy architecture of React Native runs only timers without a delay. */
export const setPollingTimer: SetTimer = (callback, delayMs) =>
  setSystemTimer(callback, delayMs < MAX_POLLING_MS ? 0 : delayMs);

/** In a browser, end the current task. Unlike a timer, a message has no delay, even on a hidden page. */
export function yieldThread(): Promise<void> | undefined {
  if (!globalThis.document || !globalThis.MessageChannel) return undefined;
  const { port1, port2 } = new MessageChannel();
  port2.postMessage(null);
  return new Promise((resolve) => (port1.onmessage = () => resolve(port1.close())));
}

export function runSteps<T>(steps: Steps<T>): T {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

/** Run `steps`, and wait for `pause` after each slice of `sliceMs`. */
export async function runInSlices<T>(steps: Steps<T>, pause: () => unknown, sliceMs = SLICE_MS): Promise<T> {
  for (let startTime = performance.now(); ;) {
    const step = steps.next();
    if (step.done) return step.value;
    if (performance.now() - startTime < sliceMs) continue;
    await pause();
    startTime = performance.now();
  }
}

/** For work that the app waits for, where each pause delays the result. */
export const runInLongSlices = <T>(steps: Steps<T>) => runInSlices(steps, yieldThread, 4 * SLICE_MS);

export const isPageClosing = () => /pagehide|unload/.test(globalThis.event?.type ?? "");

/** A hidden page's timers are slow, and a closing page's never fire. */
export const isPageInteractive = () => globalThis.document?.visibilityState === "visible" && !isPageClosing();

/** Like `sleep`, but it also ends when the page is hidden or closes, so that the caller can finish its work. */
export function sleepWhileVisible(delayMs = 0): Promise<void> {
  return new Promise((resolve) => {
    const finish = () => {
      for (const type of HIDING_EVENTS) globalThis.removeEventListener?.(type, finish);
      resolve();
    };
    for (const type of HIDING_EVENTS) globalThis.addEventListener?.(type, finish);
    setTimeout(finish, delayMs);
  });
}

/** Block the thread until a multiple of `periodMs` has passed since `startTime`. */
function padDuration(startTime: number, periodMs: number): void {
  let time = performance.now();
  const endTime = time + periodMs - ((time - startTime) % periodMs);
  for (let equalCount = 0; time < endTime && equalCount < MAX_EQUAL_READING_COUNT;) {
    const previousTime = time;
    time = performance.now();
    equalCount = time === previousTime ? equalCount + 1 : 0;
  }
}

/**
 * Return the power of two by which this device needs longer pauses, given that `runReference` may take `maxMs`.
 * It is twice MAX_SLOWDOWN for every device that needs more than that.
 */
export function measureSlowdown(runReference: () => unknown, maxMs: number): number {
  let slowdown = 2 * MAX_SLOWDOWN;
  for (let index = 0; index < MAX_REFERENCE_RUN_COUNT && slowdown > 1; index++) {
    const startTime = performance.now();
    runReference();
    const durationMs = performance.now() - startTime;
    while (slowdown > 1 && durationMs <= (maxMs * slowdown) / 2) slowdown /= 2;
  }
  return slowdown;
}

/**
 * Run the steps in pauses of a fixed number and length, because a server can time those through any connection that
 * the thread serves. The steps get a multiple of `slowdown * TRAINING_DURATION_MS`: in slices while `isInteractive`,
 * and otherwise in one pause. They must finish soon after `isExpired` returns true, which it does from half of that time.
 */
export async function runInFixedTime<T>(
  createSteps: (isExpired: () => boolean) => Steps<T>,
  isInteractive: () => boolean,
  slowdown: number,
): Promise<T> {
  const [durationMs, sliceMs] = [slowdown * TRAINING_DURATION_MS, slowdown * TRAINING_SLICE_MS];
  let [startTime, spentMs] = [0, 0];
  const steps = createSteps(() => spentMs + performance.now() - startTime > durationMs / 2);
  for (let step: IteratorResult<void, T> | undefined; ;) {
    if (isInteractive()) await sleepWhileVisible(TRAINING_GAP_MS); // No slice shares its task with the caller's work.
    if (step?.done && spentMs % durationMs === 0) return step.value;
    const isSliced = isInteractive();
    const workMs = isSliced ? sliceMs / 2 : Infinity;
    startTime = performance.now();
    try {
      while (!step?.done && performance.now() - startTime < workMs) step = steps.next();
    } finally {
      padDuration(startTime, isSliced ? sliceMs : durationMs);
    }
    if (step?.done && !isSliced) return step.value;
    spentMs += workMs;
  }
}
