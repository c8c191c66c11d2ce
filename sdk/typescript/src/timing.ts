/** A fixed duration for work on behaviour. journal/typescript-side-channels.md has the alternatives. */

export const TRAINING_DURATION_MS = 200;

const MAX_EQUAL_READING_COUNT = 2_000_000; // Ends the wait under the fake timers of an app's tests.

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
