/** What an installation stores. A change takes effect after its commit, except that erasing takes effect at once. */

import { NO_BEHAVIOUR, encodeBehaviour } from "./behaviour.js";
import { decodeHistory, encodeEdit, encodeRecoverableHistory, findKey } from "./history-edits.js";
import { encodeCacheChanges, loadCache } from "./cache-records.js";
import { type Cache, limitBlocks, removePersonalization } from "./cache.js";
import { Feed } from "./feed.js";
import { PreviewCache } from "./previews.js";
import { ImagePlanner, ImageSpending } from "./images.js";
import { getCodes } from "../protocol/displays.js";
import { getDeviceId } from "../protocol/token-format.js";
import { NetworkHistory, NetworksRecord } from "./networks.js";
import type { Settings } from "./options.js";
import { getConsentCode, listEvents } from "../model/history.js";
import { decodeOrders } from "../model/library-index.js";
import { type Pool, createPool, withholdPersonalRows } from "./candidates.js";
import { PersonalSlate, type PersonalSlateStatus, mergePersonalSlate } from "./personal-slate.js";
import { Budget, DAY_SECONDS } from "../privacy/randomizer.js";
import {
  NO_BYTES,
  type Parsed,
  areBytesEqual,
  boolean,
  bytes,
  check,
  computeCrc32,
  computeDigest,
  defineOptional,
  defineRecord,
  encodeFrame,
  float,
  text,
  uint32,
} from "../protocol/framing.js";
import { BUDGET_KEY, MemoryStorage, HISTORY_KEY, type Records } from "./storage.js";
import { type RecordStore, readRecord } from "./records.js";
import { TicketStore, TicketsRecord } from "./tickets.js";
import {
  SYSTEM_CLOCK,
  type Steps,
  getUnixTime,
  isPageInteractive,
  runInLongSlices,
  runSteps,
} from "./clock.js";
import { UploadQueue } from "./uploads.js";

const STORAGE_FORMAT = 3; // Its block checksums differ, so an open tab of an older release trusts no such block.
const MAX_EDITED_HISTORY_BYTES = 1_000_000; // About 15 edits. They accumulate while commits fail.

const Account = defineRecord({
  deviceId: bytes,
  hasConsent: boolean,
  historyId: uint32, // A history or tile with another value is from before a reset.
  trainingId: uint32, // Changes with any other field. Examples and queued uploads do not survive that.
});
export type Account = Parsed<typeof Account>;

/** The Unix time of uptime 0, as of the sync that stored `priceTime`. */
const BootTime = defineOptional(
  defineRecord<NonNullable<Feed["storedBootTime"]>>({ unixTime: float, priceTime: float, bootId: text }, [
    "",
  ]),
);

/** A Unix time that had certainly passed, on the clock of the sync that stored `priceTime`. */
const KnownTime = defineRecord({ unixTime: float, priceTime: float });

export interface StateUpdate {
  pool?: Pool;
  queue?: UploadQueue;
  budget?: Budget;
  changes?: Records; // Further records, such as those of the pool's cache.
}

export const drawIdentifier = () => Math.floor(Math.random() * 2 ** 32);

// A marker has no value, so its identifier says what it marks. That of a logout is the erased `historyId`.
const getWithdrawalMarkerId = ({ trainingId }: Account) => computeCrc32(Uint8Array.of(1), trainingId);
const getTokenMarkerId = ({ historyId }: Account, tokenDigest: Uint8Array) =>
  computeCrc32(tokenDigest, historyId);
const UNKNOWN_TOKEN_DIGEST = Uint8Array.of(0); // No token has it, so the next one removes the personalization.

const personalSlates = new WeakMap<Uint8Array, PersonalSlate | undefined>();

/** Return the same object as long as the record is the same, so that a pool can tell whether it has changed. */
function readPersonalSlate(records: Records): PersonalSlate | undefined {
  const record = records.personalSlate ?? NO_BYTES;
  if (!personalSlates.has(record))
    personalSlates.set(record, readRecord(records, "personalSlate", PersonalSlate));
  return personalSlates.get(record);
}

export function* loadPool(records: Records, previous?: Pool): Steps<Pool> {
  const cache = yield* loadCache(records);
  yield void getCodes(cache.dictionary); // It would otherwise lengthen the task of the first tiles.
  return yield* createPool(
    cache,
    getUnixTime(),
    previous,
    decodeOrders(records.orders, cache.blocks),
    readPersonalSlate(records),
  );
}

export class DeviceState {
  readonly images: ImagePlanner;
  readonly feed: Feed;
  readonly tickets: TicketStore;
  readonly networks: NetworkHistory;
  queue: UploadQueue;
  budget: Budget;
  isClosed = false;
  isTokenOutdated = false; // Another tab has logged its shopper out.
  isPersonalSlateConfirmed = false; // Since the start of the session.
  bootTime: Parsed<typeof BootTime> = null;
  /** The token that another tab has set since this one's. Tabs share one cache, so all sync with the newest token. */
  sharedToken?: Uint8Array;
  unsavedToken?: Uint8Array; // For the other tabs. It is empty after a logout.
  /** Called after another device's commit to the same storage has been adopted. */
  onChange?: (changes: Records, isReset: boolean) => void;
  private loadedBehaviour = NO_BEHAVIOUR; // Without edits, as an older tab reads it.
  private storedAccount: Account;
  private unsavedAccount?: Partial<Account>;
  private logoutDigest?: Uint8Array; // Of the token of this device's latest `logOut`, until that is stored.
  private markerIds: number[] = []; // Of the erasures that this device has begun and not yet stored.
  private storedLogout: Uint8Array = NO_BYTES; // The digest of a token that was reset and is not yet replaced.
  private unsavedLogout?: { tokenDigest: Uint8Array }; // Until it is stored, no cache keeps its personalization.

  constructor(
    readonly store: RecordStore,
    public token: Uint8Array,
    { privacyLimits, imagePolicy }: Settings,
    pool: Pool, // From `loadPool`.
  ) {
    const { records } = store;
    const deviceId = getDeviceId(token);
    const format = readRecord(records, "format", uint32) ?? 1;
    check(
      format <= STORAGE_FORMAT,
      `device storage has format ${format}, not ${STORAGE_FORMAT}; upgrade the app`,
    );
    this.images = new ImagePlanner(
      imagePolicy,
      new PreviewCache(store.storage.getPreviewStorage?.() ?? new MemoryStorage(), imagePolicy.previewBytes),
    );
    this.images.mustRepeatErasure = records.imageErasure?.length > 0;
    this.feed = new Feed(this.images);
    this.feed.sharedCounts = store.shared?.sharedCounts;
    this.tickets = new TicketStore(readRecord(records, "tickets", TicketsRecord));
    this.networks = new NetworkHistory(SYSTEM_CLOCK, readRecord(records, "networks", NetworksRecord));
    const isNew = Object.keys(records).length === 0;
    this.budget = isNew
      ? []
      : [{ epsilon: privacyLimits.dailyEpsilon, deviceTime: getUnixTime(), serverTime: null }];
    this.queue = readRecord(records, "uploads", UploadQueue) ?? { deviceId, queued: [], receipts: [] };
    this.storedAccount = { deviceId: this.queue.deviceId, hasConsent: true, historyId: 0, trainingId: 0 };
    if (format < STORAGE_FORMAT) this.unsavedAccount = {};
    this.adoptChanges(records, pool);
    if (format < STORAGE_FORMAT && records.packSpending) this.queue.hasSeedField = true; // Of release 0.3.0.
    // After a restore from a backup, the logged events may have been uploaded since.
    if (!records[BUDGET_KEY]) this.feed.changeBehaviour(() => ({ log: [] }));
    else this.bootTime = readRecord(records, "bootTime", BootTime) ?? null; // Another phone has another uptime.
    if (this.bootTime?.priceTime === this.cache.priceTime) this.feed.storedBootTime = this.bootTime;
    store.subscribers.add(this.adoptCommit);
    this.repeatWithdrawal();
    this.repeatLogout();
    this.shareToken(token);
    if (store.shared) store.shared.onLostCommits = () => void store.publishChanges(this.encodeErasure());
  }

  get cache(): Cache {
    return this.feed.pool.cache;
  }

  get account(): Account {
    return { ...this.storedAccount, ...this.unsavedAccount };
  }

  /** False while another tab has switched the storage to another identity. This device then sends nothing. */
  get hasCurrentIdentity(): boolean {
    return areBytesEqual(getDeviceId(this.token), this.account.deviceId);
  }

  get canUseToken(): boolean {
    return this.hasCurrentIdentity && !this.isTokenOutdated;
  }

  /** Whether another tab or an earlier run has begun a logout, which it may never commit. */
  get hasPendingLogout(): boolean | undefined {
    return this.store.storage.hasLogoutMarker?.(this.account.historyId);
  }

  get isAccountSaved(): boolean {
    return !this.unsavedAccount && !this.unsavedLogout;
  }

  /** Whether `token` is the first other one after a reset, and so belongs to the next shopper. */
  get isTokenAfterLogout(): boolean {
    const tokenDigest = this.unsavedLogout?.tokenDigest ?? this.storedLogout;
    return tokenDigest.length > 0 && !areBytesEqual(tokenDigest, computeDigest(this.token));
  }

  /** Empty if the device accepts no personal slate. */
  private get personalCursor(): string {
    const { hasConsent, trainingId } = this.account;
    const isLoggedOut = (this.unsavedLogout?.tokenDigest ?? this.storedLogout).length > 0;
    return hasConsent && !isLoggedOut && this.canUseToken && !this.hasPendingLogout
      ? `${trainingId}.${this.personalSlate?.cursor ?? ""}`
      : "";
  }

  /** A slate from before a logout or a change of consent does not count, and the next commit deletes it. */
  private get personalSlate(): PersonalSlate | undefined {
    const slate = readPersonalSlate(this.store.records);
    return slate?.requestCursor.startsWith(`${this.account.trainingId}.`) ? slate : undefined;
  }

  getPersonalSlateStatus(): PersonalSlateStatus {
    const [cursor, { personalRows, isListed, lacksPersonalItems }] = [this.personalCursor, this.feed.pool];
    return {
      cursor,
      itemCount: personalRows.filter((row) => isListed[row]).length,
      needsRenewal: cursor !== "" && (lacksPersonalItems || !this.isPersonalSlateConfirmed),
    };
  }

  /** Resolve to false, and change nothing, unless `encoded` was requested with the current cursor. */
  setPersonalSlate(encoded: string): Promise<boolean> {
    return this.store.runExclusive(async () => {
      const update = await this.update(() => {
        const slate = mergePersonalSlate(this.personalSlate, this.personalCursor, encoded);
        return slate && { changes: { personalSlate: encodeFrame(PersonalSlate, slate) } };
      });
      if (!update) return false;
      const pool = await runInLongSlices(
        createPool(this.cache, getUnixTime(), this.feed.pool, undefined, this.personalSlate),
      );
      this.installPool(pool.cache === this.cache ? pool : this.feed.pool);
      return (this.isPersonalSlateConfirmed = true);
    });
  }

  shareToken(token: Uint8Array): void {
    if (this.store.shared) [this.unsavedToken, this.sharedToken] = [token, undefined];
  }

  logOut(tokenDigest = computeDigest(this.token)): void {
    this.logoutDigest = tokenDigest;
    this.changeAccount({ historyId: drawIdentifier() });
    this.removePersonalization(tokenDigest);
    this.shareToken(NO_BYTES);
  }

  /** Complete a logout that another tab or an earlier run has begun. Unless it was of `token`, that is the next shopper's. */
  repeatLogout(): void {
    if (!this.hasPendingLogout) return;
    const digest = computeDigest(this.token);
    const isSameToken = this.store.storage.hasLogoutMarker!(getTokenMarkerId(this.account, digest));
    this.logOut(isSameToken ? digest : UNKNOWN_TOKEN_DIGEST);
  }

  /** Likewise for a withdrawal. The app may have granted consent again since. */
  repeatWithdrawal(): void {
    if (this.store.storage.hasLogoutMarker?.(getWithdrawalMarkerId(this.account))) this.changeAccount({});
  }

  /** Like `changeAccount`, for the cache. The token with `tokenDigest` may bring the personalization back until it is replaced. */
  removePersonalization(tokenDigest: Uint8Array = NO_BYTES): void {
    this.unsavedLogout = { tokenDigest };
    this.installPool(this.feed.pool);
  }

  /** Take effect in memory now. Every later commit stores the change, until one succeeds. */
  changeAccount(change: Partial<Account>): void {
    let trainingId = drawIdentifier();
    const events = listEvents(this.feed.behaviour.history);
    while (events.some((each) => each.consentCode === getConsentCode(trainingId)))
      trainingId = (trainingId + 1) >>> 0;
    this.unsavedAccount = { ...this.unsavedAccount, ...change, trainingId };
    this.discardSession();
    this.feed.changeBehaviour(() => ({ log: [] }));
    this.applyAccount();
    this.followPersonalSlate();
  }

  get isRetryUrlStatusSaved(): boolean {
    const stored = readRecord(this.store.records, "networks", NetworksRecord);
    return !stored?.isRetryUrlVerified === !this.networks.record.isRetryUrlVerified;
  }

  /** Commit and apply the result of `prepare`, which may be called repeatedly. Return it, or undefined. */
  async update<T extends StateUpdate>(prepare: () => T | undefined): Promise<T | undefined> {
    const result = await this.store.update(this.adoptCommit, () => {
      const update = prepare();
      if (!update) return undefined;
      this.checkOpen();
      const { account, unsavedAccount, unsavedLogout, unsavedToken } = this;
      const { queue = this.queue } = update;
      const isCacheUnsaved = unsavedLogout && !update.pool && this.cache.slate;
      const changes = {
        ...(isCacheUnsaved &&
          runSteps(
            encodeCacheChanges(
              this.store.records,
              limitBlocks(this.cache, this.cache.storedBlockCount ?? Infinity),
            ),
          )),
        ...(unsavedLogout && { logout: unsavedLogout.tokenDigest }),
        ...(unsavedToken && { token: unsavedToken }),
        ...(this.store.records.personalSlate?.length > 0 &&
          !this.personalSlate && { personalSlate: NO_BYTES }),
        ...(this.images.isErasurePending !== this.store.records.imageErasure?.length > 0 && {
          imageErasure: new Uint8Array(Number(this.images.isErasurePending)),
        }),
        ...update.changes,
        tickets: encodeFrame(TicketsRecord, this.tickets.getRecord()),
        networks: encodeFrame(NetworksRecord, this.networks.record),
        bootTime: encodeFrame(
          BootTime,
          this.bootTime && { bootId: this.feed.bootId ?? "", ...this.bootTime },
        ),
        format: encodeFrame(uint32, STORAGE_FORMAT),
        account: encodeFrame(Account, account),
        uploads: encodeFrame(UploadQueue, queue),
        ...(queue.cohortSeed && { cohortSeed: queue.cohortSeed }),
        [BUDGET_KEY]: encodeFrame(Budget, update.budget ?? this.budget),
      };
      return { update, changes, account, unsavedAccount, unsavedLogout, unsavedToken };
    });
    if (!result) return undefined;
    const { pool, queue = this.queue, budget = this.budget } = result.update;
    [this.queue, this.budget, this.storedAccount] = [queue, budget, result.account];
    if (this.unsavedAccount === result.unsavedAccount) this.unsavedAccount = undefined;
    if (this.unsavedLogout === result.unsavedLogout) this.unsavedLogout = undefined;
    if (this.unsavedToken === result.unsavedToken) this.unsavedToken = undefined;
    this.storedLogout = result.unsavedLogout?.tokenDigest ?? this.storedLogout;
    this.applyAccount();
    if (pool) this.installPool(pool);
    return result.update;
  }

  /** After a conflict with another tab, merge the histories and retry, or without `mayRetry` leave the changes unsaved. */
  async saveHistory(isInSession: boolean, mayRetry = true): Promise<void> {
    this.saveEdit();
    for (;;) {
      this.checkOpen();
      let [behaviour, markSaved] = this.feed.exportBehaviour(isInSession);
      // A tab that had not yet loaded a withdrawal may have logged its session.
      if (behaviour.trainingId !== this.account.trainingId) behaviour = { ...behaviour, log: [] };
      const hasOlderWriter = this.store.shared?.hasOlderWriter;
      const stored = hasOlderWriter && decodeHistory(this.store.records[HISTORY_KEY], false);
      const key = stored && stored.historyId === behaviour.historyId ? findKey(stored) : undefined;
      const [history, edit] = hasOlderWriter
        ? encodeRecoverableHistory(this.loadedBehaviour, behaviour, drawIdentifier(), key)
        : [encodeBehaviour(behaviour)];
      try {
        if (await this.store.commitHistory(this.adoptCommit, history, edit)) {
          markSaved();
          if (key || !edit) return; // Otherwise another commit replaces the edit with an encrypted one.
        }
      } catch (error) {
        // The commit may succeed after its timeout. Unlike unsaved changes, an edit then repeats no event.
        if ((error as Error | null)?.name === "TimeoutError") this.saveEdit(true);
        throw error;
      }
      if (!mayRetry) return;
      await this.store.loadChanges();
    }
  }

  /** A page that may be closing can neither wait for its queued tasks nor retry, so it stores what any tab can merge. */
  saveEdit(isRequired = !isPageInteractive()): void {
    const { shared, records } = this.store;
    if (records[HISTORY_KEY]?.length > MAX_EDITED_HISTORY_BYTES) return;
    const stored = shared?.appendHistory && isRequired && decodeHistory(records[HISTORY_KEY]);
    if (!stored || stored.historyId !== this.account.historyId || this.isClosed) return;
    const edited = this.feed.takeUnsavedChanges(stored);
    const edit = shared.hasOlderWriter
      ? encodeEdit(stored, edited, true, findKey(stored))
      : encodeEdit(stored, edited);
    this.store.appendHistory(this.adoptCommit, edit, edited !== stored);
  }

  /** Call it at times that do not depend on behaviour. */
  async saveKnownTime(): Promise<void> {
    await this.update(() => {
      const record = { unixTime: this.feed.getKnownTime(), priceTime: this.cache.priceTime };
      return record.priceTime ? { changes: { knownTime: encodeFrame(KnownTime, record) } } : undefined;
    });
  }

  async saveImageSpending(): Promise<void> {
    const update = await this.update(() => {
      const [spending, markSaved] = this.images.exportSpending() ?? [];
      return spending && { markSaved, changes: { images: encodeFrame(ImageSpending, spending) } };
    });
    update?.markSaved!();
  }

  close(): void {
    this.isClosed = true;
    this.store.subscribers.delete(this.adoptCommit);
  }

  /** A closed device no longer sees other commits, so its own would restore an outdated account, queue and budget. */
  private checkOpen(): void {
    if (this.isClosed) throw new Error("the device is closed; call Device.open again");
  }

  installPool(pool: Pool): void {
    const [{ personalSlate }, { resetCount, pool: previous }] = [this, this.feed];
    const cache = this.unsavedLogout && pool.cache.slate ? removePersonalization(pool.cache) : pool.cache;
    if (cache !== pool.cache || personalSlate !== pool.personal.slate)
      pool = runSteps(createPool(cache, getUnixTime(), pool, undefined, personalSlate ?? null));
    this.feed.installPool(pool);
    withholdPersonalRows(pool, this.feed.withdrawals);
    if (resetCount !== this.feed.resetCount || (previous.personal.slate && !personalSlate))
      this.images.eraseSlateImages(pool);
  }

  private followPersonalSlate(): void {
    if (this.personalSlate !== this.feed.pool.personal.slate) this.installPool(this.feed.pool);
  }

  /** Return the records of a logout and a withdrawal of consent. */
  private encodeErasure(): Records {
    const identifiers = { historyId: drawIdentifier(), trainingId: drawIdentifier() };
    return {
      account: encodeFrame(Account, { ...this.account, ...identifiers, hasConsent: false }),
      uploads: encodeFrame(UploadQueue, { ...this.queue, queued: [] }),
      logout: UNKNOWN_TOKEN_DIGEST,
      token: NO_BYTES,
      personalSlate: NO_BYTES,
      [HISTORY_KEY]: NO_BYTES,
    };
  }

  private discardSession(): void {
    const { hasConsent, trainingId } = this.account;
    this.feed.discardSession(hasConsent ? getConsentCode(trainingId) : 0);
  }

  /** The commit of an erasure may wait or fail. Until then, markers let the next start and other tabs repeat it. */
  private updateMarkers(): void {
    const { account, storedAccount: stored, markerIds: previousIds } = this;
    const ids: number[] = (this.markerIds = []);
    if (account.historyId === stored.historyId) this.logoutDigest = undefined;
    if (this.logoutDigest) ids.push(getTokenMarkerId(stored, this.logoutDigest), stored.historyId);
    else if (stored.hasConsent && account.trainingId !== stored.trainingId)
      ids.push(getWithdrawalMarkerId(stored));
    const { storage } = this.store;
    for (const id of ids) if (!previousIds.includes(id)) storage.setLogoutMarker?.(id, true);
    for (const id of previousIds) if (!ids.includes(id)) storage.setLogoutMarker?.(id, false);
  }

  /** The state in memory follows the account, after every change by this device or another tab. */
  private applyAccount(): void {
    const { deviceId, historyId, trainingId } = this.account;
    this.updateMarkers();
    this.tickets.setDeviceId(deviceId);
    if (!areBytesEqual(deviceId, this.queue.deviceId))
      this.queue = { ...this.queue, deviceId, queued: [], receipts: [] };
    if (trainingId !== this.storedAccount.trainingId) this.queue = { ...this.queue, queued: [] };
    if (historyId !== this.feed.behaviour.historyId) this.feed.reset(historyId);
  }

  private readonly adoptCommit = async (changes: Records): Promise<void> => {
    const steps = changes.cursor && loadPool(this.store.records, this.feed.pool);
    const pool = steps && (await runInLongSlices(steps));
    const { budget } = this;
    if (changes.token?.length && !this.unsavedToken) this.sharedToken = changes.token;
    this.adoptChanges(changes, pool);
    // After an eviction, another tab starts as a new installation. No debit expires within a day.
    const lostDebits = budget.filter(({ deviceTime }) => {
      const ageSeconds = getUnixTime() - deviceTime;
      return (
        ageSeconds >= 0 &&
        ageSeconds < DAY_SECONDS &&
        !this.budget.some((each) => each.deviceTime === deviceTime)
      );
    });
    this.budget = [...lostDebits, ...this.budget];
  };

  private adoptChanges(changes: Records, pool?: Pool): void {
    const { trainingId } = this.storedAccount;
    const knownIds = [this.storedAccount.historyId, this.account.historyId];
    this.storedAccount = readRecord(changes, "account", Account) ?? this.storedAccount;
    const queue = readRecord(changes, "uploads", UploadQueue);
    const cohortSeed = queue?.cohortSeed ?? changes.cohortSeed ?? this.queue.cohortSeed;
    this.queue = { ...(queue ?? this.queue), cohortSeed };
    // This device has the token that was logged out, and another tab has set the next shopper's.
    const isTokenReplaced =
      changes.logout?.length === 0 && areBytesEqual(this.storedLogout, computeDigest(this.token));
    this.storedLogout = changes.logout ?? this.storedLogout;
    this.budget = readRecord(changes, BUDGET_KEY, Budget) ?? this.budget;
    this.applyAccount();
    this.images.storedSpending = readRecord(changes, "images", ImageSpending) ?? this.images.storedSpending;
    this.feed.withdrawals.loadRecords(changes);
    if (pool) this.installPool(pool);
    else this.followPersonalSlate();
    const knownTime = readRecord(changes, "knownTime", KnownTime);
    if (knownTime?.priceTime === this.cache.priceTime) this.feed.addKnownTime(knownTime.unixTime);
    // The store also has the edits that this device has appended while it loaded the pool.
    const stored = changes[HISTORY_KEY] && decodeHistory(this.store.records[HISTORY_KEY]);
    if (stored) this.feed.importBehaviour(stored);
    if (stored && this.store.shared?.hasOlderWriter)
      this.loadedBehaviour = decodeHistory(changes[HISTORY_KEY], false) ?? stored;
    if (trainingId !== this.storedAccount.trainingId) this.discardSession();
    this.onChange?.(changes, isTokenReplaced || !knownIds.includes(this.storedAccount.historyId));
  }
}
