/** The retry policy: which port an attempt uses, and when and where the next one goes after a failure. */

import { SYNC_PATH, type SyncResponse, UPLOADS_PATH } from "../protocol/messages.js";
import { Schedule, resolveRetrySettings } from "./schedule.js";
import { type GatewayAddress, type GatewayResponse, type Transport, listAddresses } from "./transport.js";

const MAX_BACKGROUND_FAILURE_COUNT = 6; // After this many, a request waits for the next sync or opportunity.
const STORAGE_RETRY_MS = 16_000;
const MAX_FIRST_SLATE_BACKOFF_MS = 4000;

export type RequestKind = "firstSlate" | "sync" | "upload";

/** The cause is "gateway" without a valid response, and "storage" if the response could not be committed. */
export type Failure =
  { cause: "gateway" | "storage" } | { cause: "refusal"; code: string; retryAfterMs?: number };

export class RetryPolicy {
  readonly syncs = new Schedule();
  readonly uploads = new Schedule();
  isSyncRequested = false; // A sync is due even outside a session.
  mayUpload = false;

  constructor(private readonly transport: Transport) {}

  startSession(): void {
    if (this.syncs.dueTime > performance.now()) return;
    this.syncs.failureCount = 0;
    this.transport.setListed();
  }

  requestSync(): void {
    this.isSyncRequested = true;
    if (this.syncs.failureCount === 0) this.syncs.dueTime = -Infinity;
  }

  notifyOnline(): void {
    this.syncs.shortenBackoff();
    this.uploads.shortenBackoff();
  }

  getSchedule(kind: RequestKind): Schedule {
    return kind === "upload" ? this.uploads : this.syncs;
  }

  /** Make one attempt. Return its response or error, and the gateway that is responsible for it. */
  async sendAttempt(
    kind: RequestKind,
    body: Uint8Array<ArrayBuffer>,
    isInSession: boolean,
  ): Promise<[GatewayResponse | Error, GatewayAddress]> {
    const { transport } = this;
    const schedule = this.getSchedule(kind);
    const [primary] = transport.ordered;
    const endpoint =
      kind === "firstSlate"
        ? "firstSlateUrl"
        : transport.selectEndpoint(kind === "sync", isInSession, schedule);
    const response = await transport.send(
      kind === "upload" ? UPLOADS_PATH : SYNC_PATH,
      body,
      endpoint,
      schedule,
    );
    return [response, response instanceof Error ? primary : response.gateway];
  }

  /** Without `startTime` and `gateway`, another tab installed `cursor`. */
  recordInstall(cursor: SyncResponse, startTime?: number, gateway?: GatewayAddress): void {
    this.syncs.recordSuccess(cursor.nextSyncMs, startTime);
    this.transport.setListed(listAddresses(cursor), gateway);
    this.transport.retry = resolveRetrySettings(cursor.retry);
  }

  recordFailure(kind: RequestKind, gateway: GatewayAddress, failure: Failure): void {
    let shouldDemote = failure.cause !== "storage";
    let retryAfterMs = shouldDemote ? undefined : STORAGE_RETRY_MS;
    if (failure.cause === "refusal" && failure.code !== "retry_elsewhere") {
      // Uploads are shed first, so a refused one says nothing about this gateway's slates.
      shouldDemote = kind !== "upload" || failure.code === "" || failure.code === "unavailable";
      retryAfterMs = failure.retryAfterMs;
    }
    const schedule = this.getSchedule(kind);
    const { initialBackoffMs, maxBackoffMs } = this.transport.retry;
    schedule.recordFailure(
      initialBackoffMs,
      kind === "firstSlate" ? MAX_FIRST_SLATE_BACKOFF_MS : maxBackoffMs,
      retryAfterMs,
    );
    if (shouldDemote) this.transport.demote(gateway);
    if (schedule.failureCount < MAX_BACKGROUND_FAILURE_COUNT) return;
    if (kind === "upload") this.mayUpload = false;
    else this.isSyncRequested = false;
  }
}
