/** When to send: the timer and retry backoff of one kind of request. Both depend on presence only. */

import { RetryParameters } from "../protocol/messages.js";

const SYNC_JITTER_FRACTION = 0.25;
const MIN_INTERVAL_MS = 1000;
const MAX_DELAY_MS = 3_600_000;
const ONLINE_RETRY_MS = 1000;

const clamp = (value: number, low: number, high: number) => Math.min(Math.max(value, low), high);

/** Return the server's retry parameters, held to safe bounds. */
export const resolveRetrySettings = (retry = RetryParameters.defaultValue) => ({
  initialBackoffMs: clamp(retry.initialBackoffMs || 1000, 250, 30_000),
  maxBackoffMs: clamp(retry.maxBackoffMs || 16_000, 4000, 300_000),
  hedgeDelayMs: clamp(retry.hedgeDelayMs || 40, 20, 2000),
  hedgeBudgetPercent: clamp(retry.hedgeBudgetPercent || 10, 1, 50),
});

export const drawBetween = (low: number, high: number) => low + (high - low) * Math.random();

export class Schedule {
  dueTime = -Infinity; // On the clock of `performance.now`.
  failureCount = 0;
  inFlight?: AbortController;

  /** Schedule the next request a jittered `intervalMs` after `startTime`, or at once. */
  recordSuccess(intervalMs?: number, startTime = performance.now()): void {
    const meanMs = intervalMs === undefined ? 0 : clamp(intervalMs, MIN_INTERVAL_MS, MAX_DELAY_MS);
    this.failureCount = 0;
    this.dueTime = startTime + meanMs * drawBetween(1 - SYNC_JITTER_FRACTION, 1 + SYNC_JITTER_FRACTION);
  }

  /** Without `retryAfterMs`, another gateway may succeed, so the first retry is immediate. */
  recordFailure(initialBackoffMs: number, maxBackoffMs: number, retryAfterMs?: number): void {
    const exponent = ++this.failureCount - (retryAfterMs === undefined ? 2 : 1);
    const backoffMs = exponent < 0 ? 0 : Math.min(initialBackoffMs * 2 ** exponent, maxBackoffMs);
    const minimumMs = Math.min(retryAfterMs ?? 0, MAX_DELAY_MS) * drawBetween(1, 1.5);
    this.dueTime = performance.now() + Math.max(backoffMs * drawBetween(0.5, 1), minimumMs);
  }

  /** Retry within a second. The jitter spreads out devices that leave a tunnel together. */
  shortenBackoff(): void {
    if (this.failureCount === 0) return;
    this.dueTime = Math.min(this.dueTime, performance.now() + drawBetween(0, ONLINE_RETRY_MS));
    this.failureCount = 0;
  }
}
