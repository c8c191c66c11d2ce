/** The protocol state machine: syncs, installs and uploads. Every change is committed before it takes effect. */

import { type Cache, applySyncResponse, getReportedFeatureSpace, loadCache } from "./cache.js";
import { Feed } from "./feed.js";
import {
  GatewayAddress,
  MAX_RECEIPTS_PER_SYNC,
  OUTCOME_STATUSES,
  SYNC_PATH,
  SyncRequest,
  UPLOADS_PATH,
  UploadRequest,
  UploadResponse,
  getDeviceId,
  parseRefusal,
  parseToken,
} from "./messages.js";
import { Budget, type PrivacyLimits, canSpend, expireDebits } from "./privacy.js";
import { Schedule } from "./schedule.js";
import {
  ProtocolError,
  areBytesEqual,
  check,
  decodeFrame,
  defineList,
  encodeFrame,
  uint32,
} from "./schema.js";
import { BUDGET_KEY, type DeviceStorage, type Records, readRecord } from "./storage.js";
import { type GatewayResponse, Transport } from "./transport.js";
import { MAX_UNRESOLVED_COUNT, type QueuedUpload, UploadQueue, createUpload } from "./uploads.js";

const STORAGE_FORMAT = 1;
// From the start of training or installing to the next request, so that no send time reveals their duration.
const QUIET_PERIOD_MS = 1000;
const MAX_BACKGROUND_FAILURE_COUNT = 6; // After this many, a request waits for the next sync or opportunity.
const MAX_BACKOFF_MS = 16_000;
const MAX_FIRST_SLATE_BACKOFF_MS = 4000;
const MAX_RECEIPT_BYTES = 128;
const DEFAULT_LIMITS = { uploadEpsilon: 4, dailyEpsilon: 8 };

const GatewaysRecord = defineList(GatewayAddress);

export type DeviceEvent =
  | { type: "install"; modelVersion: number }
  | { type: "queued" | "acknowledged"; uploadId: Uint8Array }
  | { type: "refused"; uploadId: Uint8Array; code: string }
  | { type: "outcome"; uploadId: Uint8Array; status: (typeof OUTCOME_STATUSES)[number]; version: number }
  | { type: "tokenRefused" }
  | { type: "error"; error: unknown };

export interface DeviceOptions {
  gateways: (GatewayAddress | string)[];
  token: string;
  storage: DeviceStorage;
  /** The app owns this setting and passes it at every start; without it, queued uploads are deleted. */
  hasConsent?: boolean;
  privacyLimits?: PrivacyLimits;
  fetch?: typeof fetch;
  onEvent?: (event: DeviceEvent) => void;
}

const getUnixTime = () => Date.now() / 1000;

export class ProtocolClient {
  readonly feed: Feed;
  cache: Cache;
  hasConsent: boolean;
  isInSession = false;
  private token: Uint8Array;
  private queue: UploadQueue;
  private budget: Budget;
  private readonly limits: PrivacyLimits;
  private readonly transport: Transport;
  private readonly syncs = new Schedule();
  private readonly uploads = new Schedule();
  private quietUntil = -Infinity;
  private isSyncRequested = false;
  private mayUpload = false;
  private isClosed = false;
  private timer?: ReturnType<typeof setTimeout>;
  private lastTask: Promise<void> = Promise.resolve();
  private pendingTaskCount = 0;

  constructor(
    private readonly options: DeviceOptions,
    records: Records,
  ) {
    const format = readRecord(records, "format", uint32) ?? STORAGE_FORMAT;
    check(
      format === STORAGE_FORMAT,
      `device storage has format ${format}, not ${STORAGE_FORMAT}; upgrade the app`,
    );
    this.token = parseToken(options.token);
    this.limits = { ...DEFAULT_LIMITS, ...options.privacyLimits };
    this.hasConsent = options.hasConsent === true;
    this.transport = new Transport(options.gateways, options.fetch ?? fetch);
    this.transport.setListed(readRecord(records, "gateways", GatewaysRecord));
    this.cache = loadCache(records);
    this.feed = new Feed(records);
    this.feed.installCache(this.cache);
    this.queue = readRecord(records, "uploads", UploadQueue) ?? {
      deviceId: getDeviceId(this.token),
      queued: [],
      receipts: [],
    };
    const exhaustedBudget = [
      { epsilon: this.limits.dailyEpsilon, deviceTime: getUnixTime(), serverTime: null },
    ];
    this.budget =
      readRecord(records, BUDGET_KEY, Budget) ?? (Object.keys(records).length > 0 ? exhaustedBudget : []);
    void this.setToken(options.token);
    void this.setConsent(this.hasConsent);
  }

  startSession(): void {
    this.isInSession = true;
    if (this.syncs.dueTime <= performance.now()) {
      this.syncs.failureCount = 0;
      this.transport.setListed();
    }
    this.poll();
  }

  endSession(): Promise<void> {
    const [session, sessionSpace] = this.feed.takeSession();
    const hadConsent = this.hasConsent;
    this.isInSession = false;
    this.quietUntil = performance.now() + QUIET_PERIOD_MS;
    return this.enqueue(async () => {
      const { cache, queue, budget } = this;
      const privacy = cache.model?.privacy;
      const hasRoom = queue.queued.length + queue.receipts.length < MAX_UNRESOLVED_COUNT;
      const isAllowed = hadConsent && this.hasConsent && cache.isTrainingEnabled && hasRoom;
      const upload =
        isAllowed &&
        privacy &&
        canSpend(budget, privacy, this.limits) &&
        createUpload(cache, session, sessionSpace, queue.deviceId);
      if (!upload) return this.commit(queue);
      const debit = { epsilon: privacy.epsilon, deviceTime: getUnixTime(), serverTime: null };
      await this.commit({ ...queue, queued: [...queue.queued, upload] }, [...budget, debit]);
      this.emit({ type: "queued", uploadId: upload.uploadId });
    });
  }

  allowBackgroundUpload(): void {
    void this.enqueue(async () => void (this.mayUpload = this.queue.queued.length > 0));
  }

  requestSync(): void {
    this.isSyncRequested = true;
    if (this.syncs.failureCount === 0) this.syncs.dueTime = -Infinity;
    this.poll();
  }

  notifyOnline(): void {
    this.syncs.shortenBackoff();
    this.uploads.shortenBackoff();
    this.poll();
  }

  async setConsent(hasConsent: boolean): Promise<void> {
    this.hasConsent = hasConsent;
    if (hasConsent) return;
    this.uploads.inFlight?.abort();
    return this.enqueue(() => this.discard({ ...this.queue, queued: [] }));
  }

  /** Another identity loses its queued uploads, because a retry under this one would be counted again. */
  setToken(tokenText: string): Promise<void> {
    const token = parseToken(tokenText);
    return this.enqueue(async () => {
      if (!areBytesEqual(token, this.token)) this.notifyOnline();
      this.token = token;
      const deviceId = getDeviceId(token);
      if (!areBytesEqual(deviceId, this.queue.deviceId))
        await this.discard({ deviceId, queued: [], receipts: [] });
    });
  }

  close(): Promise<void> {
    this.isClosed = true;
    this.syncs.inFlight?.abort();
    this.uploads.inFlight?.abort();
    return this.enqueue(async () => {});
  }

  /** Run `task` after all earlier ones, so that no two commits interleave. Nothing is sent meanwhile. */
  private enqueue(task: () => Promise<void>): Promise<void> {
    this.pendingTaskCount++;
    return (this.lastTask = this.lastTask
      .then(task)
      .catch((error) => this.emit({ type: "error", error }))
      .finally(() => (this.pendingTaskCount--, this.poll())));
  }

  /** A callback that throws must not interrupt a state change, so it runs in a microtask of its own. */
  private emit(event: DeviceEvent): void {
    queueMicrotask(() => this.options.onEvent?.(event));
  }

  private async commit(queue: UploadQueue, budget = this.budget, changes: Records = {}): Promise<void> {
    await this.options.storage.commit({
      ...changes,
      ...this.feed.encodeRecords(),
      format: encodeFrame(uint32, STORAGE_FORMAT),
      uploads: encodeFrame(UploadQueue, queue),
      [BUDGET_KEY]: encodeFrame(Budget, budget),
    });
    [this.queue, this.budget] = [queue, budget];
  }

  /** Take effect in memory first: a failed write must not let a discarded upload be sent. */
  private async discard(queue: UploadQueue): Promise<void> {
    const hadEntries = this.queue.queued.length + this.queue.receipts.length > 0;
    this.queue = queue;
    if (hadEntries) await this.commit(queue);
  }

  private poll(): void {
    clearTimeout(this.timer);
    if (this.isClosed || this.pendingTaskCount > 0) return;
    const { syncs, uploads, cache, queue } = this;
    const canUpload = this.mayUpload && this.hasConsent && cache.isTrainingEnabled && queue.queued.length > 0;
    const syncTime = (this.isInSession || this.isSyncRequested) && !syncs.inFlight ? syncs.dueTime : Infinity;
    const uploadTime = canUpload && !uploads.inFlight ? uploads.dueTime : Infinity;
    const delayMs = Math.max(Math.min(syncTime, uploadTime), this.quietUntil) - performance.now();
    if (delayMs <= 0) {
      void (syncTime <= uploadTime ? this.sendSync() : this.sendUpload(queue.queued[0]));
      this.poll();
    } else if (delayMs < Infinity) {
      this.timer = setTimeout(() => this.poll(), Math.ceil(delayMs));
    }
  }

  private sendSync(): Promise<void> {
    const pending = this.queue.receipts.slice(0, MAX_RECEIPTS_PER_SYNC);
    const featureSpace = getReportedFeatureSpace(this.cache);
    const receipts = pending.map(({ receipt }) => receipt);
    const body = encodeFrame(SyncRequest, { ...this.cache, token: this.token, featureSpace, receipts });
    return this.send(this.syncs, body, featureSpace.length === 0, async (answer) => {
      // A response that arrives during training is handled after it, so the quiet periods add up.
      const uploadTime = Math.max(performance.now(), this.quietUntil) + QUIET_PERIOD_MS;
      const { response, cache, changes } = applySyncResponse(this.cache, answer.body);
      check(response.outcomes.length === pending.length, `expected ${pending.length} outcomes`);
      const resolved = pending.filter(
        (_, index) => OUTCOME_STATUSES[response.outcomes[index].status] !== "pending",
      );
      await this.commit(
        { ...this.queue, receipts: this.queue.receipts.filter((each) => !resolved.includes(each)) },
        expireDebits(this.budget, getUnixTime(), response.serverTime),
        { ...changes, gateways: encodeFrame(GatewaysRecord, response.gateways) },
      );
      this.cache = cache;
      this.syncs.recordSuccess(response.nextSyncMs);
      this.feed.installCache(cache);
      this.transport.setListed(response.gateways, answer.gateway);
      this.isSyncRequested = false;
      if (!this.mayUpload) this.uploads.dueTime = Math.max(this.uploads.dueTime, uploadTime);
      this.mayUpload = this.queue.queued.length > 0;
      this.emit({ type: "install", modelVersion: cache.modelVersion });
      for (const each of resolved) {
        const { status, version } = response.outcomes[pending.indexOf(each)];
        this.emit({ type: "outcome", uploadId: each.uploadId, status: OUTCOME_STATUSES[status], version });
      }
    });
  }

  private sendUpload(upload: QueuedUpload): Promise<void> {
    const { uploadId } = upload;
    const finish = async (receipts: UploadQueue["receipts"], event: DeviceEvent) => {
      const queued = this.queue.queued.filter((each) => each !== upload);
      await this.commit({ ...this.queue, queued, receipts: [...this.queue.receipts, ...receipts] });
      this.uploads.recordSuccess();
      this.mayUpload = queued.length > 0;
      this.emit(event);
    };
    const acknowledge = ({ body }: GatewayResponse) => {
      const acknowledgment = decodeFrame(UploadResponse, body);
      check(
        areBytesEqual(acknowledgment.uploadId, uploadId) &&
          acknowledgment.receipt.length <= MAX_RECEIPT_BYTES,
        "the acknowledgment is for another upload, or its receipt is too long",
      );
      return finish([acknowledgment], { type: "acknowledged", uploadId });
    };
    const body = encodeFrame(UploadRequest, { token: this.token, ...upload });
    return this.send(this.uploads, body, false, acknowledge, (code) =>
      finish([], { type: "refused", uploadId, code }),
    );
  }

  /** Make one attempt. Anything but a handled success or permanent refusal schedules a retry. */
  private async send(
    schedule: Schedule,
    body: Uint8Array<ArrayBuffer>,
    isFirstSlate: boolean,
    handleSuccess: (response: GatewayResponse) => Promise<void>,
    handlePermanentRefusal?: (code: string) => Promise<void>,
  ): Promise<void> {
    const isSync = schedule === this.syncs;
    const [primary] = this.transport.ordered;
    const response = await this.transport.send(
      isSync ? SYNC_PATH : UPLOADS_PATH,
      body,
      isFirstSlate,
      schedule,
    );
    const scheduleRetry = (shouldDemote: boolean, retryAfterMs?: number) => {
      schedule.recordFailure(isFirstSlate ? MAX_FIRST_SLATE_BACKOFF_MS : MAX_BACKOFF_MS, retryAfterMs);
      if (shouldDemote) this.transport.demote(response instanceof Error ? primary : response.gateway);
      if (schedule.failureCount < MAX_BACKGROUND_FAILURE_COUNT) return;
      if (isSync) this.isSyncRequested = false;
      else this.mayUpload = false;
    };
    await this.enqueue(async () => {
      schedule.inFlight = undefined;
      try {
        if (this.isClosed) return;
        if (response instanceof Error) {
          this.emit({ type: "error", error: response });
          return scheduleRetry(true);
        }
        if (response.status === 200) return await handleSuccess(response);
        const { code, retryAfterMs, isPermanent } = parseRefusal(response.status, response.body);
        if (isPermanent && handlePermanentRefusal) return await handlePermanentRefusal(code);
        this.emit({ type: "error", error: new Error(`refused with status ${response.status} ${code}`) });
        if (code === "invalid_token") this.emit({ type: "tokenRefused" });
        if (code === "retry_elsewhere") return scheduleRetry(true);
        // Uploads are shed first, so a refused one says nothing about this gateway's slates.
        scheduleRetry(isSync || code === "" || code === "unavailable", retryAfterMs);
      } catch (error) {
        const isGatewayFault = error instanceof ProtocolError;
        scheduleRetry(isGatewayFault, isGatewayFault ? undefined : MAX_BACKOFF_MS);
        throw error;
      }
    });
  }
}
