/** The protocol's entry point: sessions, the account, and the timer that starts each sync and upload. */

import { getReportedFeatureSpace } from "./cache.js";
import type { Pool } from "./candidates.js";
import type { Feed } from "./feed.js";
import { getDeviceId, parseToken } from "../protocol/token-format.js";
import { type DeviceOptions, checkBoolean, checkCount, resolveSettings } from "./options.js";
import { Runner } from "./runner.js";
import type { Attempt, Scheduler } from "./scheduler.js";
import { areBytesEqual, computeCrc32 } from "../protocol/framing.js";
import { DeviceState, loadPool } from "./state.js";
import { HISTORY_KEY, type Records } from "./storage.js";
import { RecordStore } from "./records.js";
import { Syncer } from "./syncer.js";
import { getMonotonicTime, runInLongSlices, startTimer, yieldThread } from "./clock.js";
import { type UploadBlocker, Uploader } from "./uploader.js";

const MAX_SYNC_WAIT_SECONDS = 1; // For a device that has stored items.
const MAX_UNMERGED_HISTORY_BYTES = 230_000; // A history with three edits.

export interface DeviceStatus {
  isSyncFailing: boolean; // The latest round of attempts installed nothing.
  queuedUploadCount: number; // Not yet acknowledged.
  pendingUploadCount: number; // Acknowledged, and without an outcome.
  uploadBlocker?: UploadBlocker;
}

export class ProtocolClient {
  readonly state: DeviceState;
  readonly feed: Feed;
  shopperChangeCount = 0;
  private readonly scheduler: Scheduler;
  readonly runner: Runner;
  private readonly syncer: Syncer;
  private readonly uploader: Uploader;
  private readonly waiters = new Set<() => void>(); // Called after every change.
  private slateCounter: number;
  private cancelTimer?: () => void;

  private constructor(options: DeviceOptions, store: RecordStore, pool: Pool) {
    const token = parseToken(options.token);
    const settings = resolveSettings(options);
    this.state = new DeviceState(store, token, settings, pool);
    this.runner = new Runner(this.state, options, () => this.poll());
    this.scheduler = this.runner.scheduler;
    this.slateCounter = this.state.cache.slateCounter;
    this.syncer = new Syncer(this.state, this.runner, settings);
    this.uploader = new Uploader(this.state, this.runner, options, settings);
    this.state.onChange = (changes, isReset) => this.handleForeignCommit(changes, isReset);
    if (store.shared) store.shared.onUnblock = () => void this.saveAccount();
    this.feed = this.state.feed;
    this.feed.bootId = options.bootId;
    this.feed.getUptime = options.getUptime; // After the stored cache is installed, because that confirms no time.
  }

  static async open(options: DeviceOptions): Promise<ProtocolClient> {
    const hasConsent = options.hasConsent ?? false;
    checkBoolean("hasConsent", hasConsent);
    checkCount("minSessionMs", options.minSessionMs ?? 0);
    const store = RecordStore.getInstance(options.storage);
    const client = await store.runExclusive(async () => {
      await store.load();
      const pool = await runInLongSlices(loadPool(store.records));
      await yieldThread();
      const client = new ProtocolClient(options, store, pool);
      if (hasConsent !== client.state.account.hasConsent) client.state.changeAccount({ hasConsent });
      client.adoptIdentity();
      // The app's first tiles get a task of their own, between this one and the commit.
      await yieldThread();
      void client.runner.enqueue(async () => yieldThread());
      void client.saveAccount(); // It also reserves the history's space before there is any behaviour.
      return client;
    });
    // Pages that close before that commit would accumulate edits, until the next one has no room.
    // Beside an older tab, that commit also stores the key without which an edit is not encrypted.
    if (store.shared?.hasOlderWriter || store.records[HISTORY_KEY]?.length > MAX_UNMERGED_HISTORY_BYTES)
      await client.runner.enqueue(async () => {});
    return client;
  }

  get isInSession(): boolean {
    return this.runner.isInSession;
  }

  getStatus(): DeviceStatus {
    return {
      isSyncFailing: this.scheduler.isSyncFailing(),
      queuedUploadCount: this.state.queue.queued.length,
      pendingUploadCount: this.state.queue.receipts.length,
      uploadBlocker: this.uploader.findSessionBlocker(),
    };
  }

  startSession(): void {
    this.uploader.startSession();
    this.syncer.startSession();
    this.feed.startSession();
    this.state.tickets.deleteExposed();
    this.scheduler.startSession();
    this.state.isPersonalSlateConfirmed = false;
    if (this.scheduler.isSyncPending()) {
      this.runner.gateways.setListed();
      void this.runner.renewPersonalSlate();
    }
    this.poll();
  }

  endSession(): Promise<void> {
    const training = this.uploader.endSession(this.feed.endSession());
    this.state.saveEdit();
    this.scheduler.endSession();
    this.runner.resumeInstall?.(); // Timers may stop once the app is hidden.
    this.saveNetworkState();
    void this.runner.enqueue(() => this.syncer.packs.saveSpending());
    void this.runner.enqueue(() => this.state.saveKnownTime());
    return training;
  }

  allowBackgroundUpload(): void {
    this.state.saveEdit();
    this.runner.resumeInstall?.();
    void this.runner.enqueue(() => (this.runner.requestUploads(), this.runner.saveHistory()));
    void this.runner.enqueue(() => this.state.saveKnownTime());
  }

  waitForSlate(timeoutSeconds: number): Promise<boolean> {
    const hasSlate = () => this.state.cache.slate !== undefined;
    const seconds = hasSlate() ? Math.min(timeoutSeconds, MAX_SYNC_WAIT_SECONDS) : timeoutSeconds;
    return new Promise((resolve) => {
      const finish = () => (this.waiters.delete(check), cancelTimer(), resolve(hasSlate()));
      const check = () =>
        (this.runner.isClosed || (hasSlate() && !this.scheduler.isSyncPending())) && finish();
      const cancelTimer = startTimer(finish, getMonotonicTime() + seconds);
      this.waiters.add(check);
      check();
    });
  }

  listImageUrls(isMetered: boolean): string[] {
    const urls = this.state.images.listUrls(this.feed.pool, isMetered ? "metered" : "unmetered");
    if (!this.runner.isClosed) void this.runner.enqueue(() => this.state.saveImageSpending());
    return urls;
  }

  requestSync(): void {
    this.scheduler.request("sync");
    this.poll();
  }

  notifyOnline(): void {
    this.scheduler.shortenBackoff();
    this.poll();
  }

  setConsent(hasConsent: boolean): Promise<void> {
    checkBoolean("hasConsent", hasConsent);
    // A withdrawal is always committed, because another tab's grant may not have been loaded yet.
    if (!hasConsent || !this.state.account.hasConsent) this.state.changeAccount({ hasConsent });
    const saving = this.saveAccount();
    if (hasConsent && this.isInSession) void saving.then(() => this.runner.renewPersonalSlate());
    return hasConsent ? saving : saving.then(() => this.requireSavedAccount());
  }

  setToken(tokenText: string): Promise<void> {
    const [previousToken, token] = [this.state.token, parseToken(tokenText)];
    this.state.token = token;
    this.state.repeatLogout();
    this.state.shareToken(token);
    this.state.isTokenOutdated = false;
    if (!areBytesEqual(token, previousToken)) this.scheduler.recordNewToken();
    this.adoptIdentity();
    return this.saveAccount();
  }

  async reset(): Promise<void> {
    const { state } = this;
    state.logOut();
    this.scheduler.cancel("sync");
    let erasing: Promise<void> | undefined;
    void this.saveAccount();
    await this.runner.enqueue(() => (erasing = state.saveHistory(this.isInSession)));
    await erasing;
    await this.requireSavedAccount();
  }

  close(): Promise<void> {
    if (this.runner.isClosed) return this.runner.enqueue(async () => {});
    this.state.saveEdit();
    this.runner.isClosed = true;
    this.poll();
    this.runner.previewDownloader.abortDownload();
    return this.runner.enqueue(async () => {
      this.runner.transport.closeIdleConnection();
      try {
        await this.runner.saveHistory();
        if (!this.state.isAccountSaved) await this.state.update(() => ({}));
        await this.state.saveImageSpending();
        await this.syncer.packs.saveSpending();
        await this.state.saveKnownTime();
      } finally {
        this.state.close();
      }
    });
  }

  /** Reject unless the account is stored, after one more attempt. */
  private async requireSavedAccount(): Promise<void> {
    const { state } = this;
    if (!state.isAccountSaved) await state.store.runExclusive(() => state.update(() => ({})));
  }

  private adoptIdentity(): void {
    const { state } = this;
    if (state.hasCurrentIdentity && !state.isTokenAfterLogout) return;
    // Tabs that switch to one identity at once get the same `historyId`, so neither takes the other's commit for a logout.
    const deviceId = getDeviceId(state.token);
    if (!state.hasCurrentIdentity)
      state.changeAccount({ deviceId, historyId: computeCrc32(deviceId, state.account.historyId) });
    state.removePersonalization();
    this.shopperChangeCount++;
    this.scheduler.cancel("sync");
    this.scheduler.expireSyncTimer();
  }

  /** A later run of the app must not use a ticket or a retry URL that has left this one unanswered. */
  private saveNetworkState(): void {
    if (this.state.tickets.hasExposed() || !this.state.isRetryUrlStatusSaved)
      void this.runner.enqueue(() => this.state.update(() => ({})));
  }

  private saveAccount(): Promise<void> {
    if (!this.state.isAccountSaved) this.scheduler.cancel("upload");
    this.runner.abortClosedRequests();
    return this.runner.enqueue(() =>
      this.state
        .update(() => (this.state.isAccountSaved && !this.state.unsavedToken ? undefined : {}))
        .finally(() => this.runner.saveHistory()),
    );
  }

  private handleForeignCommit(changes: Records, isReset: boolean): void {
    if (this.state.cache.slateCounter !== this.slateCounter && changes.cursor) {
      this.slateCounter = this.state.cache.slateCounter;
      this.runner.recordInstall(getMonotonicTime());
    }
    if (isReset) this.scheduler.cancel("sync");
    this.state.isTokenOutdated ||= isReset;
    if (changes.account) {
      this.scheduler.cancel("upload");
      this.runner.emit({ type: "consent", hasConsent: this.state.account.hasConsent });
      if (isReset || !this.state.hasCurrentIdentity) this.runner.emit({ type: "tokenRefused" });
    }
    this.runner.abortClosedRequests();
    // This erases a history that this device stored at the moment of the reset or withdrawal.
    void this.runner.enqueue(async () => changes.account && this.runner.saveHistory());
  }

  private poll(): void {
    const { runner, scheduler, state } = this;
    if (state.store.shared && !state.isTokenOutdated && state.hasPendingLogout) {
      state.isTokenOutdated = true;
      runner.emit({ type: "tokenRefused" });
    }
    this.cancelTimer?.();
    this.slateCounter = state.cache.slateCounter;
    runner.abortClosedRequests();
    if (!runner.isClosed && runner.pendingTaskCount === 0) {
      const { platform } = runner.transport;
      scheduler.setPaused("sync", !state.canUseToken);
      scheduler.setPaused(
        "upload",
        !(state.canUseToken && this.uploader.canUpload && state.queue.queued.length > 0),
      );
      scheduler.setPaused("pack", !this.syncer.packs.canDownload);
      const isDue = scheduler.getDueTime() <= getMonotonicTime();
      if (platform && isDue && scheduler.setNetwork(platform.getNetworkName())) state.tickets.deleteExposed();
      const hasTicket = platform !== undefined && state.tickets.hasTicket();
      const attempt = scheduler.poll({
        hasTicket,
        hasSlate: getReportedFeatureSpace(state.cache).length > 0,
      });
      for (const url of runner.abortClosedRequests())
        runner.emit({ type: "error", error: new Error(`no response from ${url} in time`) });
      if (attempt) {
        if (!runner.retransmit(attempt)) this.startAttempt(attempt);
        return this.poll();
      }
      const dueTime = scheduler.getDueTime();
      if (dueTime < Infinity) this.cancelTimer = runner.schedulePoll(dueTime);
      // Closing the connection during the quiet period would reveal how long the session's commits took.
      else if (getMonotonicTime() < scheduler.quietUntil)
        this.cancelTimer = startTimer(() => this.poll(), scheduler.quietUntil);
      else runner.transport.closeIdleConnection();
    }
    this.waiters.forEach((check) => check());
  }

  private startAttempt(attempt: Attempt): void {
    if (attempt.requestType === "sync") void this.syncer.sendSync(attempt);
    else if (attempt.requestType === "pack") void this.syncer.packs.startDownload(attempt);
    else void this.uploader.startUpload(attempt);
    if (attempt.failureCount === 1 && attempt.route === "datagram") this.saveNetworkState();
  }
}
