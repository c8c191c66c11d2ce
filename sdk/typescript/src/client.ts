/** The protocol state machine: syncs, installs and uploads. Every change is committed before it takes effect. */

import { applySyncResponse, getReportedFeatureSpace } from "./cache.js";
import type { Feed } from "./feed.js";
import {
  type GatewayAddress,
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
import { type PrivacyLimits, type RandomSource, canSpend, expireDebits, resolveLimits } from "./privacy.js";
import { Schedule } from "./schedule.js";
import { ProtocolError, areBytesEqual, check, decodeFrame, encodeFrame } from "./schema.js";
import { DeviceState, GatewaysRecord, drawIdentifier } from "./state.js";
import { type DeviceStorage, RecordStore, type Records, readRecord } from "./storage.js";
import type { Session } from "./training.js";
import { type GatewayResponse, Transport } from "./transport.js";
import { MAX_UNRESOLVED_COUNT, type QueuedUpload, type UploadQueue, createUpload } from "./uploads.js";

// From the start of training or installing to the next request, so that no send time reveals their duration.
const QUIET_PERIOD_MS = 1000;
const MAX_BACKGROUND_FAILURE_COUNT = 6; // After this many, a request waits for the next sync or opportunity.
const DEFAULT_SYNC_INTERVAL_MS = 60_000;
const MAX_BACKOFF_MS = 16_000;
const MAX_FIRST_SLATE_BACKOFF_MS = 4000;
const MAX_RECEIPT_BYTES = 128;

export type DeviceEvent =
  | { type: "install"; modelVersion: number }
  | { type: "queued" | "acknowledged"; uploadId: Uint8Array }
  | { type: "refused"; uploadId: Uint8Array; code: string }
  | { type: "outcome"; uploadId: Uint8Array; status: (typeof OUTCOME_STATUSES)[number]; version: number }
  | { type: "consent"; hasConsent: boolean }
  | { type: "tokenRefused" }
  | { type: "error"; error: unknown };

export interface DeviceOptions {
  gateways: (GatewayAddress | string)[];
  token: string;
  storage: DeviceStorage;
  /** The app owns this setting and passes it at every start; without it, queued uploads are deleted. */
  hasConsent?: boolean;
  privacyLimits?: Partial<PrivacyLimits>;
  /** Replaces `crypto.getRandomValues`, which React Native lacks. Only training needs it. */
  getRandomValues?: RandomSource;
  fetch?: typeof fetch;
  onEvent?: (event: DeviceEvent) => void;
}

const getUnixTime = () => Date.now() / 1000;

function checkConsent(hasConsent: unknown): void {
  if (typeof hasConsent !== "boolean")
    throw new TypeError(`hasConsent must be true or false, got ${JSON.stringify(hasConsent)}`);
}

const hasUploadId = (entries: { uploadId: Uint8Array }[], uploadId: Uint8Array) =>
  entries.some((entry) => areBytesEqual(entry.uploadId, uploadId));

export class ProtocolClient {
  readonly state: DeviceState;
  readonly feed: Feed;
  isInSession = false;
  private token: Uint8Array;
  private readonly limits: PrivacyLimits;
  private readonly transport: Transport;
  private readonly syncs = new Schedule();
  private readonly uploads = new Schedule();
  private syncIntervalMs = DEFAULT_SYNC_INTERVAL_MS;
  private quietUntil = -Infinity;
  private isSyncRequested = false;
  private mayUpload = false;
  private isClosed = false;
  private timer?: ReturnType<typeof setTimeout>;
  private pendingTaskCount = 0;

  private constructor(
    private readonly options: DeviceOptions,
    private readonly store: RecordStore,
  ) {
    this.token = parseToken(options.token);
    this.limits = resolveLimits(options.privacyLimits);
    this.transport = new Transport(options.gateways, options.fetch ?? fetch);
    this.transport.setListed(readRecord(store.records, "gateways", GatewaysRecord));
    this.state = new DeviceState(store, getDeviceId(this.token), this.limits.dailyEpsilon);
    this.state.onChange = (changes) => this.handleForeignCommit(changes);
    this.feed = this.state.feed;
  }

  static async open(options: DeviceOptions): Promise<ProtocolClient> {
    const hasConsent = options.hasConsent ?? false;
    checkConsent(hasConsent);
    const store = RecordStore.getInstance(options.storage);
    return store.runExclusive(async () => {
      await store.load();
      const client = new ProtocolClient(options, store);
      if (hasConsent !== client.state.account.hasConsent) client.state.changeAccount({ hasConsent });
      client.adoptIdentity();
      void client.saveAccount(); // It also reserves the history's space before there is any behaviour.
      return client;
    });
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
    const { trainingId } = this.state.account;
    this.isInSession = false;
    this.quietUntil = performance.now() + QUIET_PERIOD_MS;
    return this.enqueue(async () => {
      const saving = this.saveHistory();
      // A closing tab runs no callback, so there the second commit cannot wait for the first.
      if (!this.store.shared) await saving;
      await this.queueUpload(session, sessionSpace, trainingId).finally(() => saving);
    });
  }

  allowBackgroundUpload(): void {
    void this.enqueue(async () => void (this.mayUpload = this.state.queue.queued.length > 0));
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

  setConsent(hasConsent: boolean): Promise<void> {
    checkConsent(hasConsent);
    // A withdrawal is always committed, because another tab's grant may not have been loaded yet.
    if (!hasConsent || !this.state.account.hasConsent) this.state.changeAccount({ hasConsent });
    return this.saveAccount();
  }

  setToken(tokenText: string): Promise<void> {
    const [previousToken, token] = [this.token, parseToken(tokenText)];
    this.token = token;
    this.adoptIdentity();
    const saving = this.saveAccount();
    if (!areBytesEqual(token, previousToken)) this.notifyOnline();
    return saving;
  }

  reset(): Promise<void> {
    this.state.changeAccount({ historyId: drawIdentifier() });
    return this.saveAccount();
  }

  close(): Promise<void> {
    this.isClosed = true;
    this.syncs.inFlight?.abort();
    this.uploads.inFlight?.abort();
    return this.enqueue(async () => this.state.close());
  }

  /** False while another tab has switched the storage to another identity. This device then sends nothing. */
  private get hasCurrentIdentity(): boolean {
    return areBytesEqual(getDeviceId(this.token), this.state.account.deviceId);
  }

  private get canUpload(): boolean {
    const { account, cache } = this.state;
    return this.hasCurrentIdentity && account.hasConsent && cache.isTrainingEnabled;
  }

  private adoptIdentity(): void {
    if (this.hasCurrentIdentity) return;
    this.syncs.inFlight?.abort();
    this.syncs.dueTime = -Infinity;
    this.state.changeAccount({ deviceId: getDeviceId(this.token), historyId: drawIdentifier() });
  }

  private saveAccount(): Promise<void> {
    if (!this.state.isAccountSaved) this.uploads.inFlight?.abort();
    return this.enqueue(() =>
      this.state.update(() => (this.state.isAccountSaved ? undefined : {})).finally(() => this.saveHistory()),
    );
  }

  /** A failure is only reported: nothing that the server sees may depend on this commit. */
  private saveHistory(): Promise<void> {
    return this.state.saveHistory().catch((error) => this.emit({ type: "error", error }));
  }

  private handleForeignCommit(changes: Records): void {
    if (changes.cache) {
      this.syncs.recordSuccess(this.syncIntervalMs);
      this.transport.setListed(readRecord(changes, "gateways", GatewaysRecord));
      this.emit({ type: "install", modelVersion: this.state.cache.modelVersion });
    }
    if (changes.account) {
      this.uploads.inFlight?.abort();
      this.emit({ type: "consent", hasConsent: this.state.account.hasConsent });
      if (!this.hasCurrentIdentity) this.emit({ type: "tokenRefused" });
    }
    // After a reset, this also erases a history that this device stored at the same moment.
    if (changes.cache || changes.account) void this.enqueue(() => this.saveHistory());
  }

  private async queueUpload(session: Session, sessionSpace: string, trainingId: number): Promise<void> {
    const { state } = this;
    const privacy = state.cache.model?.privacy;
    if (!privacy) return;
    const isAllowed = () =>
      this.canUpload &&
      state.account.trainingId === trainingId &&
      state.queue.queued.length + state.queue.receipts.length < MAX_UNRESOLVED_COUNT &&
      canSpend(state.budget, privacy, this.limits);
    if (!isAllowed()) return;
    const random = this.options.getRandomValues ?? globalThis.crypto?.getRandomValues?.bind(crypto);
    if (!random) throw new TypeError("training needs crypto.getRandomValues or the option getRandomValues");
    const upload = createUpload(state.cache, session, sessionSpace, state.queue.deviceId, random);
    if (!upload) return;
    const debit = { epsilon: privacy.epsilon, deviceTime: getUnixTime(), serverTime: null };
    const update = await state.update(() =>
      isAllowed()
        ? {
            queue: { ...state.queue, queued: [...state.queue.queued, upload] },
            budget: [...state.budget, debit],
          }
        : undefined,
    );
    if (update) this.emit({ type: "queued", uploadId: upload.uploadId });
  }

  /** Run `task` after all earlier ones on the storage, so that no two interleave. Nothing is sent meanwhile. */
  private async enqueue(task: () => Promise<unknown>): Promise<void> {
    this.pendingTaskCount++;
    await this.store.runExclusive(task).catch((error) => this.emit({ type: "error", error }));
    this.pendingTaskCount--;
    this.poll();
  }

  /** The callback runs in a microtask of its own, so that it cannot interrupt a state change. */
  private emit(event: DeviceEvent): void {
    Promise.resolve(event)
      .then(this.options.onEvent)
      .catch((error) => console.error(`onEvent failed for the event ${event.type}:`, error));
  }

  private poll(): void {
    clearTimeout(this.timer);
    if (this.isClosed || this.pendingTaskCount > 0 || !this.hasCurrentIdentity) return;
    const { syncs, uploads } = this;
    const { queue } = this.state;
    const canUpload = this.mayUpload && this.canUpload && queue.queued.length > 0;
    const syncTime = (this.isInSession || this.isSyncRequested) && !syncs.inFlight ? syncs.dueTime : Infinity;
    const uploadTime = canUpload && !uploads.inFlight ? uploads.dueTime : Infinity;
    const delayMs = Math.max(Math.min(syncTime, uploadTime), this.quietUntil) - performance.now();
    if (delayMs <= 0) {
      void (syncTime <= uploadTime ? this.sendSync() : this.startUpload());
      this.poll();
    } else if (delayMs < Infinity) {
      this.timer = setTimeout(() => this.poll(), Math.ceil(delayMs));
    }
  }

  private sendSync(): Promise<void> {
    const { state } = this;
    const { cache, account } = state;
    const pending = state.queue.receipts.slice(0, MAX_RECEIPTS_PER_SYNC);
    const featureSpace = getReportedFeatureSpace(cache);
    const receipts = pending.map(({ receipt }) => receipt);
    const body = encodeFrame(SyncRequest, { ...cache, token: this.token, featureSpace, receipts });
    return this.send(this.syncs, body, featureSpace.length === 0, async (answer) => {
      // A response that arrives during training is handled after it, so the quiet periods add up.
      const uploadTime = Math.max(performance.now(), this.quietUntil) + QUIET_PERIOD_MS;
      const update = await state.update(() => {
        // Another tab has installed a response since this request, or the identity has changed.
        if (state.cache !== cache || !areBytesEqual(state.account.deviceId, account.deviceId))
          return undefined;
        const { response, ...installed } = applySyncResponse(cache, answer.body);
        check(response.outcomes.length === pending.length, `expected ${pending.length} outcomes`);
        const outcomes = response.outcomes
          .map(({ status, version }, index) => ({
            uploadId: pending[index].uploadId,
            status: OUTCOME_STATUSES[status],
            version,
          }))
          .filter(({ status }) => status !== "pending");
        const receipts = state.queue.receipts.filter(({ uploadId }) => !hasUploadId(outcomes, uploadId));
        return {
          response,
          outcomes,
          cache: installed.cache,
          queue: { ...state.queue, receipts },
          budget: expireDebits(state.budget, getUnixTime(), response.serverTime),
          changes: { ...installed.changes, gateways: encodeFrame(GatewaysRecord, response.gateways) },
        };
      });
      this.isSyncRequested = false;
      if (!update) return;
      this.syncs.recordSuccess((this.syncIntervalMs = update.response.nextSyncMs));
      this.transport.setListed(update.response.gateways, answer.gateway);
      if (!this.mayUpload) this.uploads.dueTime = Math.max(this.uploads.dueTime, uploadTime);
      this.mayUpload = state.queue.queued.length > 0;
      this.emit({ type: "install", modelVersion: update.cache.modelVersion });
      for (const outcome of update.outcomes) this.emit({ type: "outcome", ...outcome });
      await this.saveHistory();
    });
  }

  /** A commit precedes each attempt. It finds a withdrawal in another tab whose notification is still on its way. */
  private startUpload(): Promise<void> {
    return this.enqueue(async () => {
      this.mayUpload = false;
      await this.state.update(() => ({}));
      const [upload] = this.state.queue.queued;
      this.mayUpload = upload !== undefined;
      if (upload && this.canUpload && !this.isClosed) void this.sendUpload(upload);
    });
  }

  private sendUpload(upload: QueuedUpload): Promise<void> {
    const { state } = this;
    const { uploadId } = upload;
    const { deviceId } = state.queue;
    const finish = async (newReceipts: UploadQueue["receipts"], event: DeviceEvent) => {
      await state.update(() => {
        if (!areBytesEqual(state.queue.deviceId, deviceId)) return undefined;
        const isOther = (entry: { uploadId: Uint8Array }) => !areBytesEqual(entry.uploadId, uploadId);
        const receipts = [...state.queue.receipts.filter(isOther), ...newReceipts];
        return { queue: { deviceId, queued: state.queue.queued.filter(isOther), receipts } };
      });
      this.uploads.recordSuccess();
      this.mayUpload = state.queue.queued.length > 0;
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
