/** What an installation stores. A change takes effect after its commit, except that erasing takes effect at once. */

import { type Cache, loadCache } from "./cache.js";
import { Feed } from "./feed.js";
import { decodeHistory, encodeHistory } from "./history.js";
import { GatewayAddress } from "./messages.js";
import { Budget } from "./privacy.js";
import {
  type Parsed,
  areBytesEqual,
  boolean,
  bytes,
  check,
  defineList,
  defineRecord,
  encodeFrame,
  uint32,
} from "./schema.js";
import { BUDGET_KEY, HISTORY_KEY, type RecordStore, type Records, readRecord } from "./storage.js";
import { UploadQueue } from "./uploads.js";

const STORAGE_FORMAT = 2;

export const GatewaysRecord = defineList(GatewayAddress);

const Account = defineRecord({
  deviceId: bytes,
  hasConsent: boolean,
  historyId: uint32, // A history or tile with another value is from before a reset.
  trainingId: uint32, // Changes with any other field. Examples and queued uploads do not survive that.
});
export type Account = Parsed<typeof Account>;

export interface StateUpdate {
  cache?: Cache;
  queue?: UploadQueue;
  budget?: Budget;
  changes?: Records; // The records of `cache`.
}

export const drawIdentifier = () => Math.floor(Math.random() * 2 ** 32);

export class DeviceState {
  readonly feed = new Feed();
  cache!: Cache;
  queue: UploadQueue;
  budget: Budget;
  /** Called after another device's commit to the same storage has been adopted. */
  onChange?: (changes: Records) => void;
  private storedAccount: Account;
  private unsavedAccount?: Partial<Account>;

  constructor(
    readonly store: RecordStore,
    deviceId: Uint8Array,
    dailyEpsilon: number,
  ) {
    const { records } = store;
    const format = readRecord(records, "format", uint32) ?? 1;
    check(
      format <= STORAGE_FORMAT,
      `device storage has format ${format}, not ${STORAGE_FORMAT}; upgrade the app`,
    );
    const isNew = Object.keys(records).length === 0;
    this.budget = isNew ? [] : [{ epsilon: dailyEpsilon, deviceTime: Date.now() / 1000, serverTime: null }];
    this.queue = readRecord(records, "uploads", UploadQueue) ?? { deviceId, queued: [], receipts: [] };
    this.storedAccount = { deviceId: this.queue.deviceId, hasConsent: true, historyId: 0, trainingId: 0 };
    if (format < STORAGE_FORMAT) this.unsavedAccount = {};
    this.adoptChanges(records);
    store.subscribers.add(this.adoptChanges);
  }

  get account(): Account {
    return { ...this.storedAccount, ...this.unsavedAccount };
  }

  get isAccountSaved(): boolean {
    return this.unsavedAccount === undefined;
  }

  /** Take effect in memory now. Every later commit stores the change, until one succeeds. */
  changeAccount(change: Partial<Account>): void {
    this.unsavedAccount = { ...this.unsavedAccount, ...change, trainingId: drawIdentifier() };
    this.feed.takeSession();
    this.applyAccount();
  }

  /** Commit and apply the result of `prepare`, which may be called repeatedly. Return it, or undefined. */
  async update<T extends StateUpdate>(prepare: () => T | undefined): Promise<T | undefined> {
    const result = await this.store.update(this.adoptChanges, () => {
      const update = prepare();
      if (!update) return undefined;
      const { account, unsavedAccount } = this;
      const changes = {
        ...update.changes,
        format: encodeFrame(uint32, STORAGE_FORMAT),
        account: encodeFrame(Account, account),
        uploads: encodeFrame(UploadQueue, update.queue ?? this.queue),
        [BUDGET_KEY]: encodeFrame(Budget, update.budget ?? this.budget),
      };
      return { update, changes, account, unsavedAccount };
    });
    if (!result) return undefined;
    const { cache, queue = this.queue, budget = this.budget } = result.update;
    [this.queue, this.budget, this.storedAccount] = [queue, budget, result.account];
    if (this.unsavedAccount === result.unsavedAccount) this.unsavedAccount = undefined;
    this.applyAccount();
    if (cache) this.feed.installCache((this.cache = cache));
    return result.update;
  }

  async saveHistory(): Promise<void> {
    const snapshot = this.feed.exportHistory();
    await this.store.overwrite(this.adoptChanges, { [HISTORY_KEY]: encodeHistory(snapshot) });
    this.feed.markSaved(snapshot.history);
  }

  close(): void {
    this.store.subscribers.delete(this.adoptChanges);
  }

  private applyAccount(): void {
    const { deviceId, historyId, trainingId } = this.account;
    if (!areBytesEqual(deviceId, this.queue.deviceId)) this.queue = { deviceId, queued: [], receipts: [] };
    if (trainingId !== this.storedAccount.trainingId) this.queue = { ...this.queue, queued: [] };
    if (historyId !== this.feed.historyId) this.feed.reset(historyId);
  }

  private readonly adoptChanges = (changes: Records): void => {
    const { trainingId } = this.storedAccount;
    this.storedAccount = readRecord(changes, "account", Account) ?? this.storedAccount;
    this.queue = readRecord(changes, "uploads", UploadQueue) ?? this.queue;
    this.budget = readRecord(changes, BUDGET_KEY, Budget) ?? this.budget;
    this.applyAccount();
    if (!this.cache || changes.cache) this.feed.installCache((this.cache = loadCache(this.store.records)));
    const stored = changes[HISTORY_KEY] && decodeHistory(changes[HISTORY_KEY]);
    if (stored) this.feed.importHistory(stored);
    if (trainingId !== this.storedAccount.trainingId) this.feed.takeSession();
    this.onChange?.(changes);
  };
}
