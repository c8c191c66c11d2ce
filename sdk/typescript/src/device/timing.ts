/** Time, timers, and long work on the thread that draws the feed. journal/typescript-side-channels.md has the alternatives. */

const TRAINING_DURATION_MS = 200;
const MAX_POLLING_SECONDS = 2.5;
const SLICE_MS = 3;
const MAX_EQUAL_READING_COUNT = 2_000_000; // Ends the wait under the fake timers of an app's tests.

/** A computation that yields wherever it may be interrupted. */
export type Steps<T> = Generator<void, T, void>;

export const getUnixTime = () => Date.now() / 1000;
export const getMonotonicTime = () => performance.now() / 1000;
export const SYSTEM_CLOCK = { getUnixTime, getMonotonicTime };
export type Clock = typeof SYSTEM_CLOCK;

/**
 * Call `callback` at the monotonic `dueTime`, and return a function that cancels that. In the background, React Native
 * on Android runs only timers without a delay, so with `isBackground` a short wait is a chain of those.
 */
export function startTimer(callback: () => void, dueTime: number, isBackground = false): () => void {
  let timer: ReturnType<typeof setTimeout>;
  const wait = () => {
    const delaySeconds = dueTime - getMonotonicTime();
    const delayMs = isBackground && delaySeconds < MAX_POLLING_SECONDS ? 0 : Math.ceil(1000 * delaySeconds);
    timer = setTimeout(() => (getMonotonicTime() < dueTime ? wait() : callback()), delayMs);
  };
  if (dueTime < Infinity) wait();
  return () => clearTimeout(timer);
}

export function runSteps<T>(steps: Steps<T>): T {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

/** Run `steps`, and wait for `pause` after each slice of a few milliseconds. It receives the slice's duration. */
export async function runInSlices<T>(steps: Steps<T>, pause: (sliceMs: number) => unknown): Promise<T> {
  for (let startTime = performance.now(); ;) {
    const step = steps.next();
    if (step.done) return step.value;
    if (performance.now() - startTime < SLICE_MS) continue;
    await pause(performance.now() - startTime);
    startTime = performance.now();
  }
}

/**
 * Return the result of `work`, after blocking the thread for a multiple of `TRAINING_DURATION_MS`. A server can
 * time that pause through any connection that the thread serves, so it must not depend on behaviour. `work` must
 * finish soon after `isExpired` returns true, which it does from half of the duration.
 */
export function runInFixedTime<T>(work: (isExpired: () => boolean) => T): T {
  const startTime = performance.now();
  try {
    return work(() => performance.now() - startTime > TRAINING_DURATION_MS / 2);
  } finally {
    let time = performance.now();
    const endTime = time + TRAINING_DURATION_MS - ((time - startTime) % TRAINING_DURATION_MS);
    for (let equalCount = 0; time < endTime && equalCount < MAX_EQUAL_READING_COUNT;) {
      const previousTime = time;
      time = performance.now();
      equalCount = time === previousTime ? equalCount + 1 : 0;
    }
  }
}
