/** The protocol state machine: syncs, installs and uploads. Every change is committed before it takes effect. */

import { hashFeatureSpace } from "./behaviour.js";
import { encodeCacheChanges } from "./cache-records.js";
import { type Cache, applySyncResponse, getReportedFeatureSpace } from "./cache.js";
import type { Feed } from "./feed.js";
import { Installer } from "./installer.js";
import {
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
import {
  type DeviceEvent,
  type DeviceOptions,
  type Settings,
  checkBoolean,
  checkCount,
  resolveSettings,
} from "./options.js";
import { createPool } from "./pool.js";
import { canSpend, expireDebits } from "./privacy.js";
import { decodeMessage, encodeMessage } from "./protobuf.js";
import { Schedule, resolveRetrySettings } from "./schedule.js";
import { ProtocolError, areBytesEqual, check } from "./schema.js";
import { DeviceState, drawIdentifier } from "./state.js";
import { RecordStore, type Records } from "./storage.js";
import { decodeSyncBody } from "./tables.js";
import { type Steps, getUnixTime, runInSlices } from "./timing.js";
import { type TrainingLog, countUpload, extendLog } from "./training-log.js";
import type { Session } from "./training.js";
import { type GatewayResponse, Transport, listAddresses } from "./transport.js";
import { MAX_UNRESOLVED_COUNT, type QueuedUpload, type UploadQueue, createUpload } from "./uploads.js";
import { FEATURE_SCHEMA, addPersonalDelta } from "./weights.js";

// From the start of training or installing to the next request, so that no send time reveals their duration.
const QUIET_PERIOD_MS = 1000;
// The app's work runs between the slices of an install, so a request waits for this multiple of their duration.
const INSTALL_QUIET_FACTOR = 8;
const MAX_BACKGROUND_FAILURE_COUNT = 6; // After this many, a request waits for the next sync or opportunity.
const STORAGE_RETRY_MS = 16_000;
const MAX_FIRST_SLATE_BACKOFF_MS = 4000;
const MIN_TAB_SESSION_MS = 10_000; // Each reload of a page is a session.
const MAX_RECEIPT_BYTES = 128;

const hasUploadId = (entries: { uploadId: Uint8Array }[], uploadId: Uint8Array) =>
  entries.some((entry) => areBytesEqual(entry.uploadId, uploadId));

/** Why a session would create no upload. */
export type UploadBlocker =
  | "noConsent"
  | "noModel"
  | "trainingDisabled"
  | "privacyLimits"
  | "budgetSpent"
  | "queueFull"
  | "sessionTooShort";

export interface DeviceStatus {
  isSyncFailing: boolean; // The latest attempt installed nothing.
  queuedUploadCount: number; // Not yet acknowledged.
  pendingUploadCount: number; // Acknowledged, and without an outcome.
  uploadBlocker?: UploadBlocker;
}

export class ProtocolClient {
  readonly state: DeviceState;
  readonly feed: Feed;
  isInSession = false;
  private token: Uint8Array;
  private readonly settings: Settings;
  private readonly installer: Installer;
  private readonly transport: Transport;
  private readonly syncs = new Schedule();
  private readonly uploads = new Schedule();
  private resumeInstall?: () => void;
  private sessionStartTime = 0;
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
    this.settings = resolveSettings(options);
    this.installer = new Installer(this.settings);
    this.transport = new Transport(options.gateways, options.fetch ?? fetch);
    this.state = new DeviceState(store, getDeviceId(this.token), this.settings);
    this.transport.setListed(listAddresses(this.state.cache.cursor));
    this.state.onChange = (changes, isReset) => this.handleForeignCommit(changes, isReset);
    this.feed = this.state.feed;
  }

  static async open(options: DeviceOptions): Promise<ProtocolClient> {
    const hasConsent = options.hasConsent ?? false;
    checkBoolean("hasConsent", hasConsent);
    checkCount("minSessionMs", options.minSessionMs ?? 0);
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

  getStatus(): DeviceStatus {
    return {
      isSyncFailing: this.syncs.failureCount > 0,
      queuedUploadCount: this.state.queue.queued.length,
      pendingUploadCount: this.state.queue.receipts.length,
      uploadBlocker: this.findUploadBlocker() ?? (this.isSessionTooShort ? "sessionTooShort" : undefined),
    };
  }

  startSession(): void {
    this.isInSession = true;
    this.sessionStartTime = performance.now();
    this.feed.startSession();
    if (this.syncs.dueTime <= performance.now()) {
      this.syncs.failureCount = 0;
      this.transport.setListed();
    }
    this.poll();
  }

  endSession(): Promise<void> {
    const session = this.feed.endSession();
    const { trainingId } = this.state.account;
    const { isSessionTooShort } = this;
    this.isInSession = false;
    this.quietUntil = Math.max(this.quietUntil, performance.now() + QUIET_PERIOD_MS);
    this.resumeInstall?.(); // Timers may stop once the app is hidden.
    return this.enqueue(async () => {
      const mayTrain = !isSessionTooShort && this.canTrain(trainingId);
      const logs = this.logSession(session, trainingId, mayTrain);
      // The log is stored before the upload, so that no crash leads to training on its events again.
      const saving = this.saveHistory();
      // A closing tab runs no callback, so there the second commit cannot wait for the first.
      if (!this.store.shared || !mayTrain) await saving;
      if (mayTrain)
        await this.queueUpload(session, logs, trainingId).finally(() =>
          saving.then(() => this.saveHistory()),
        );
    });
  }

  allowBackgroundUpload(): void {
    void this.enqueue(() => {
      this.mayUpload = this.state.queue.queued.length > 0;
      return this.saveHistory();
    });
  }

  listImageUrls(isMetered: boolean): string[] {
    const urls = this.state.images.listUrls(this.feed.pool, isMetered ? "metered" : "unmetered");
    if (!this.isClosed) void this.enqueue(() => this.state.saveImageSpending());
    return urls;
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
    checkBoolean("hasConsent", hasConsent);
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
    if (this.isClosed) return this.enqueue(async () => {});
    this.isClosed = true;
    this.syncs.inFlight?.abort();
    this.uploads.inFlight?.abort();
    return this.enqueue(async () => {
      this.state.close();
      await this.saveHistory();
    });
  }

  /** False while another tab has switched the storage to another identity. This device then sends nothing. */
  private get hasCurrentIdentity(): boolean {
    return areBytesEqual(getDeviceId(this.token), this.state.account.deviceId);
  }

  private get canUpload(): boolean {
    const { account, cache } = this.state;
    return this.hasCurrentIdentity && account.hasConsent && cache.cursor.isTrainingEnabled;
  }

  /** It depends on presence alone, which the server sees anyway. */
  private get isSessionTooShort(): boolean {
    const minSessionMs = this.options.minSessionMs ?? (this.store.shared ? MIN_TAB_SESSION_MS : 0);
    return this.isInSession && performance.now() - this.sessionStartTime < minSessionMs;
  }

  private findUploadBlocker(): UploadBlocker | undefined {
    const { account, budget, cache, queue } = this.state;
    const privacy = cache.model?.privacy;
    if (!this.hasCurrentIdentity || !account.hasConsent) return "noConsent";
    if (!privacy || !cache.weights) return "noModel";
    if (!cache.cursor.isTrainingEnabled) return "trainingDisabled";
    if (!canSpend([], privacy, this.settings.privacyLimits)) return "privacyLimits";
    if (!canSpend(budget, privacy, this.settings.privacyLimits)) return "budgetSpent";
    return queue.queued.length + queue.receipts.length < MAX_UNRESOLVED_COUNT ? undefined : "queueFull";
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
    return this.state.saveHistory(this.isInSession).catch((error) => this.emit({ type: "error", error }));
  }

  private handleForeignCommit(changes: Records, isReset: boolean): void {
    if (changes.cursor) {
      const { cursor } = this.state.cache;
      this.syncs.recordSuccess(cursor.nextSyncMs);
      this.transport.setListed(listAddresses(cursor));
      this.emit({ type: "install", modelVersion: cursor.modelVersion });
    }
    if (changes.account) {
      this.uploads.inFlight?.abort();
      this.emit({ type: "consent", hasConsent: this.state.account.hasConsent });
      if (!this.hasCurrentIdentity) this.emit({ type: "tokenRefused" });
    }
    // This erases a history that this device stored at the moment of the reset.
    if (isReset) void this.enqueue(() => this.saveHistory());
  }

  private canTrain(trainingId: number): boolean {
    return this.state.account.trainingId === trainingId && !this.findUploadBlocker();
  }

  /** Return the log before and after `session`. Without an upload, its events wait there for the next one. */
  private logSession(
    { events, pool }: Session,
    trainingId: number,
    hasUpload: boolean,
  ): [TrainingLog, TrainingLog] {
    const { account } = this.state;
    if (!account.hasConsent || account.trainingId !== trainingId) return [[], []];
    const featureSpace = hashFeatureSpace(pool.cache.featureSpace);
    let logs: [TrainingLog, TrainingLog] = [[], []];
    this.feed.changeBehaviour((behaviour) => {
      const previous = behaviour.trainingId === trainingId ? behaviour.log : [];
      logs = [previous, extendLog(previous, behaviour.featureSpace === featureSpace ? events : [])];
      return { trainingId, log: hasUpload ? countUpload(logs[1]) : logs[1] };
    });
    return logs;
  }

  private async queueUpload(
    session: Session,
    logs: [TrainingLog, TrainingLog],
    trainingId: number,
  ): Promise<void> {
    const { state } = this;
    const { privacy, resetVersion = 0 } = state.cache.model ?? {};
    const isAllowed = () => this.canTrain(trainingId);
    if (!privacy || !isAllowed()) return;
    const random = this.options.getRandomValues ?? globalThis.crypto?.getRandomValues?.bind(crypto);
    if (!random) throw new TypeError("training needs crypto.getRandomValues or the option getRandomValues");
    const upload = createUpload(state.cache, session, logs, state.queue.deviceId, random, (delta) =>
      this.feed.changeBehaviour(({ personalWeights }) => ({
        personalWeights: addPersonalDelta(personalWeights, delta, resetVersion),
      })),
    );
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
    const maxBlockCount = this.installer.getMaxBlockCount(cache);
    const capabilities = { maxBlockCount, maxFeatureSchema: FEATURE_SCHEMA };
    const body = encodeMessage(SyncRequest, {
      ...cache.cursor,
      ...capabilities,
      rulesDigest: cache.cursor.rules?.digest,
      rulesRevision: cache.cursor.rules?.revision,
      slateCounter: cache.slateCounter,
      token: this.token,
      featureSpace,
      receipts,
    });
    // False if another tab has installed a response since this request, or the identity has changed.
    const isCurrent = () => state.cache === cache && areBytesEqual(state.account.deviceId, account.deviceId);
    return this.send(this.syncs, body, featureSpace.length === 0, async (answer) => {
      // A response that arrives during training is handled after it, so the quiet periods add up.
      const startTime = Math.max(performance.now(), this.quietUntil);
      const update =
        isCurrent() && (await this.installResponse(answer.body, maxBlockCount, pending, isCurrent));
      this.isSyncRequested = false;
      if (!update) return;
      const { cursor } = state.cache;
      this.syncs.recordSuccess(cursor.nextSyncMs, startTime);
      this.transport.setListed(listAddresses(cursor), answer.gateway);
      this.transport.retry = resolveRetrySettings(cursor.retry);
      if (!this.mayUpload) this.uploads.dueTime = Math.max(this.uploads.dueTime, startTime + QUIET_PERIOD_MS);
      this.mayUpload = state.queue.queued.length > 0;
      this.emit({ type: "install", modelVersion: cursor.modelVersion });
      for (const outcome of update.outcomes) this.emit({ type: "outcome", ...outcome });
      await this.saveHistory();
    });
  }

  /** During a session, the work runs in slices, so that it delays no event. */
  private async installResponse(
    body: Uint8Array,
    maxBlockCount: number,
    pending: UploadQueue["receipts"],
    isCurrent: () => boolean,
  ) {
    const { state, store } = this;
    let quietUntil = performance.now();
    const run = <T>(steps: Steps<T>) =>
      runInSlices(steps, (sliceMs) => {
        if (!this.isInSession) return;
        this.quietUntil = Math.max(this.quietUntil, (quietUntil += INSTALL_QUIET_FACTOR * sliceMs));
        return new Promise<void>((resolve) => setTimeout((this.resumeInstall = resolve)));
      });
    const decoded = await run(decodeSyncBody(body));
    const { response } = decoded;
    check(response.outcomes.length === pending.length, `expected ${pending.length} outcomes`);
    const outcomes = response.outcomes
      .map(({ status, version }, index) => ({
        uploadId: pending[index].uploadId,
        status: OUTCOME_STATUSES[status] ?? "pending",
        version,
      }))
      .filter(({ status }) => status !== "pending");
    const commit = async (cache: Cache) => {
      const pool = await run(createPool(cache, getUnixTime(), this.feed.pool));
      const changes = await run(encodeCacheChanges(store.records, cache));
      return state.update(() => {
        const receipts = state.queue.receipts.filter(({ uploadId }) => !hasUploadId(outcomes, uploadId));
        const budget = expireDebits(state.budget, getUnixTime(), response.serverTime);
        return isCurrent()
          ? { outcomes, pool, changes, budget, queue: { ...state.queue, receipts } }
          : undefined;
      });
    };
    const cache = await run(applySyncResponse(state.cache, decoded, getUnixTime(), maxBlockCount));
    return this.installer.installCache(cache, state.cache.blocks.length, commit);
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
      const acknowledgment = decodeMessage(UploadResponse, body);
      check(
        areBytesEqual(acknowledgment.uploadId, uploadId) &&
          acknowledgment.receipt.length <= MAX_RECEIPT_BYTES,
        "the acknowledgment is for another upload, or its receipt is too long",
      );
      return finish([acknowledgment], { type: "acknowledged", uploadId });
    };
    const body = encodeMessage(UploadRequest, { token: this.token, ...upload });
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
      isFirstSlate ? "firstSlateUrl" : this.transport.selectEndpoint(isSync, this.isInSession, schedule),
      schedule,
    );
    const scheduleRetry = (shouldDemote: boolean, retryAfterMs?: number) => {
      const { initialBackoffMs, maxBackoffMs } = this.transport.retry;
      schedule.recordFailure(
        initialBackoffMs,
        isFirstSlate ? MAX_FIRST_SLATE_BACKOFF_MS : maxBackoffMs,
        retryAfterMs,
      );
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
        scheduleRetry(isGatewayFault, isGatewayFault ? undefined : STORAGE_RETRY_MS);
        throw error;
      }
    });
  }
}
