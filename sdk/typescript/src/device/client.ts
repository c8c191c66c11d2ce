/** The protocol's entry point: sessions, the account, and the timer that starts each sync and upload. */

import type { Feed } from "./feed.js";
import { getDeviceId, parseToken } from "../protocol/messages.js";
import { type DeviceOptions, checkBoolean, checkCount, resolveSettings } from "./options.js";
import { RetryPolicy } from "./retry.js";
import { QUIET_PERIOD_MS, Runner } from "./runner.js";
import { areBytesEqual } from "../protocol/framing.js";
import { DeviceState, drawIdentifier } from "./state.js";
import { RecordStore, type Records } from "./storage.js";
import { Syncer } from "./syncer.js";
import { Transport, listAddresses } from "./transport.js";
import { type UploadBlocker, Uploader } from "./uploader.js";

export interface DeviceStatus {
  isSyncFailing: boolean; // The latest attempt installed nothing.
  queuedUploadCount: number; // Not yet acknowledged.
  pendingUploadCount: number; // Acknowledged, and without an outcome.
  uploadBlocker?: UploadBlocker;
}

export class ProtocolClient {
  readonly state: DeviceState;
  readonly feed: Feed;
  private readonly retry: RetryPolicy;
  private readonly runner: Runner;
  private readonly syncer: Syncer;
  private readonly uploader: Uploader;
  private timer?: ReturnType<typeof setTimeout>;

  private constructor(options: DeviceOptions, store: RecordStore) {
    const token = parseToken(options.token);
    const settings = resolveSettings(options);
    const transport = new Transport(options.gateways, options.fetch ?? fetch);
    this.state = new DeviceState(store, token, settings);
    transport.setListed(listAddresses(this.state.cache.cursor));
    this.retry = new RetryPolicy(transport);
    this.runner = new Runner(this.state, this.retry, () => this.poll(), options.onEvent);
    this.syncer = new Syncer(this.state, this.retry, this.runner, settings);
    this.uploader = new Uploader(this.state, this.retry, this.runner, options, settings);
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

  get isInSession(): boolean {
    return this.runner.isInSession;
  }

  getStatus(): DeviceStatus {
    return {
      isSyncFailing: this.retry.syncs.failureCount > 0,
      queuedUploadCount: this.state.queue.queued.length,
      pendingUploadCount: this.state.queue.receipts.length,
      uploadBlocker: this.uploader.findSessionBlocker(),
    };
  }

  startSession(): void {
    this.runner.isInSession = true;
    this.uploader.startSession();
    this.feed.startSession();
    this.retry.startSession();
    this.poll();
  }

  endSession(): Promise<void> {
    const training = this.uploader.endSession(this.feed.endSession());
    this.runner.isInSession = false;
    this.runner.extendQuietPeriod(performance.now() + QUIET_PERIOD_MS);
    this.syncer.resumeInstall?.(); // Timers may stop once the app is hidden.
    return training;
  }

  allowBackgroundUpload(): void {
    void this.runner.enqueue(() => {
      this.retry.mayUpload = this.state.queue.queued.length > 0;
      return this.runner.saveHistory();
    });
  }

  listImageUrls(isMetered: boolean): string[] {
    const urls = this.state.images.listUrls(this.feed.pool, isMetered ? "metered" : "unmetered");
    if (!this.runner.isClosed) void this.runner.enqueue(() => this.state.saveImageSpending());
    return urls;
  }

  requestSync(): void {
    this.retry.requestSync();
    this.poll();
  }

  notifyOnline(): void {
    this.retry.notifyOnline();
    this.poll();
  }

  setConsent(hasConsent: boolean): Promise<void> {
    checkBoolean("hasConsent", hasConsent);
    // A withdrawal is always committed, because another tab's grant may not have been loaded yet.
    if (!hasConsent || !this.state.account.hasConsent) this.state.changeAccount({ hasConsent });
    return this.saveAccount();
  }

  setToken(tokenText: string): Promise<void> {
    const [previousToken, token] = [this.state.token, parseToken(tokenText)];
    this.state.token = token;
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
    if (this.runner.isClosed) return this.runner.enqueue(async () => {});
    this.runner.isClosed = true;
    this.retry.syncs.inFlight?.abort();
    this.retry.uploads.inFlight?.abort();
    return this.runner.enqueue(async () => {
      this.state.close();
      await this.runner.saveHistory();
    });
  }

  private adoptIdentity(): void {
    if (this.state.hasCurrentIdentity) return;
    this.retry.syncs.inFlight?.abort();
    this.retry.syncs.dueTime = -Infinity;
    this.state.changeAccount({ deviceId: getDeviceId(this.state.token), historyId: drawIdentifier() });
  }

  private saveAccount(): Promise<void> {
    if (!this.state.isAccountSaved) this.retry.uploads.inFlight?.abort();
    return this.runner.enqueue(() =>
      this.state
        .update(() => (this.state.isAccountSaved ? undefined : {}))
        .finally(() => this.runner.saveHistory()),
    );
  }

  private handleForeignCommit(changes: Records, isReset: boolean): void {
    if (changes.cursor) {
      const { cursor } = this.state.cache;
      this.retry.recordInstall(cursor);
      this.runner.emit({ type: "install", modelVersion: cursor.modelVersion });
    }
    if (changes.account) {
      this.retry.uploads.inFlight?.abort();
      this.runner.emit({ type: "consent", hasConsent: this.state.account.hasConsent });
      if (!this.state.hasCurrentIdentity) this.runner.emit({ type: "tokenRefused" });
    }
    // This erases a history that this device stored at the moment of the reset.
    if (isReset) void this.runner.enqueue(() => this.runner.saveHistory());
  }

  private poll(): void {
    clearTimeout(this.timer);
    if (this.runner.isClosed || this.runner.pendingTaskCount > 0 || !this.state.hasCurrentIdentity) return;
    const { syncs, uploads, isSyncRequested, mayUpload } = this.retry;
    const { queue } = this.state;
    const canUpload = mayUpload && this.uploader.canUpload && queue.queued.length > 0;
    const syncTime =
      (this.runner.isInSession || isSyncRequested) && !syncs.inFlight ? syncs.dueTime : Infinity;
    const uploadTime = canUpload && !uploads.inFlight ? uploads.dueTime : Infinity;
    const delayMs = Math.max(Math.min(syncTime, uploadTime), this.runner.quietUntil) - performance.now();
    if (delayMs <= 0) {
      void (syncTime <= uploadTime ? this.syncer.sendSync() : this.uploader.startUpload());
      this.poll();
    } else if (delayMs < Infinity) {
      this.timer = setTimeout(() => this.poll(), Math.ceil(delayMs));
    }
  }
}
