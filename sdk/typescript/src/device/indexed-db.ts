/** The storage for browsers, which all tabs of an origin share. */

import { NO_BYTES, areBytesEqual, joinBytes } from "../protocol/framing.js";
import { isPageClosing } from "./clock.js";
import { PendingEdits, useLocalStorage } from "./pending-edits.js";
import { SharedCounts } from "./shared-counts.js";
import { HISTORY_KEY, type Records, type SharedStorage } from "./storage.js";

// Raising it would stop the syncs of tabs with an older SDK, and a frozen one would block every newer tab.
const DATABASE_VERSION = 2;
const RECORDS = "records";
// The keys that each conditional commit wrote, by its sequence number. The history has its own, negative numbers.
const COMMITS = "commits";
const EDIT_PREFIX = `${HISTORY_KEY}/`; // Of the keys that `appendHistory` writes.
const RECORDS_PER_READ = 32; // The browser deserializes each result in a task of its own.
const PREVIEW_PACKS_PER_READ = 4;
const REQUESTS_PER_TASK = 64; // Only an install has more records, so a closing tab can commit all others.
const UPGRADE_TIMEOUT_MS = 3000;
const TRANSACTION_TIMEOUT_SECONDS = 15;
const LIFECYCLE_EVENTS = ["freeze", "resume"];
const LOST_CONNECTION_ERRORS = ["InvalidStateError", "UnknownError", "AbortError"];

type TransactionTask<T> = (transaction: IDBTransaction) => Promise<T>;

export function awaitRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** A record whose file the browser has lost reads as undefined, and does not abort the transaction. */
function awaitReadable<T>(request: IDBRequest<T>): Promise<T | undefined> {
  request.addEventListener("error", (event) => event.preventDefault());
  return awaitRequest(request).catch((error) => {
    if (error?.name !== "NotReadableError") throw error;
    return undefined;
  });
}

const readValues = (store: IDBObjectStore, keys: IDBValidKey[]): Promise<Uint8Array[]> =>
  Promise.all(keys.map(async (key) => (await awaitReadable(store.get(key))) ?? NO_BYTES));

/** A new database gets an empty store with a random name, by which a tab recognizes that it was recreated. */
const getDatabaseId = (database: IDBDatabase) => Array.from(database.objectStoreNames).join();

/**
 * It needs HTTPS or localhost. A conditional commit adds the next sequence number, which fails if another tab has
 * taken it. That needs no callback and no exclusive lock, so a closing tab can commit and a frozen one blocks no other.
 */
export class IndexedDbStorage implements SharedStorage {
  onChange?: () => void;
  onUnblock?: () => void;
  getRecords?: () => Records;
  onLostCommits?: () => void;
  hasOlderWriter = false;
  readonly sharedCounts = new SharedCounts();
  private database?: IDBDatabase;
  private channel?: BroadcastChannel;
  private releaseLock?: () => void;
  private previews?: IndexedDbStorage;
  private sequence = 0;
  private historySequence = 0;
  private history: Uint8Array = NO_BYTES; // As this tab last loaded or wrote it, without edits.
  private readonly editKeys = new Set<string>(); // Of the edits that this tab has loaded or written.
  private readonly pendingEdits: PendingEdits;
  private isBlocked = false; // A transaction has timed out, and no later one has run.
  private unreadCount = 0; // Messages and freezes since the latest load. Each may stand for another tab's commit.
  private isFrozen = false;
  private holdsPreviews = false;

  constructor(private readonly name = "splitrank") {
    this.pendingEdits = new PendingEdits(`splitrank/${JSON.stringify(name)}/`);
  }

  async load() {
    if (!this.database) await this.openStorage();
    return this.runConnected("readonly", (transaction) => this.readRecords(transaction));
  }

  loadChanges() {
    return this.runConnected("readonly", (transaction) => this.readChanges(transaction));
  }

  async commit(changes: Records) {
    await this.runConnected("readwrite", (transaction) => this.writeRecords(transaction, changes));
  }

  async commitIfCurrent(changes: Records) {
    const isCommitted = await this.writeIfCurrent((transaction) =>
      this.writeRecords(transaction, changes, this.sequence + 1),
    );
    if (isCommitted) this.sequence++;
    return isCommitted;
  }

  async commitHistoryIfCurrent(history: Uint8Array, edit: Uint8Array = NO_BYTES) {
    const [editKeys, pendingKeys] = [[...this.editKeys], this.pendingEdits.listKeys()];
    if (pendingKeys.some((key) => !editKeys.includes(key))) return false;
    if (this.hasOlderWriter && isPageClosing()) return false; // The comparison below needs a callback.
    const changes: Records = { [HISTORY_KEY]: history };
    if (edit.length > 0) changes[EDIT_PREFIX] = edit;
    // An empty record overrides the pending edit, which stays if this tab closes before the commit's callback.
    for (const key of pendingKeys) changes[key] = NO_BYTES;
    const isCommitted = await this.writeIfCurrent(async (transaction) => {
      const store = transaction.objectStore(RECORDS);
      // An older tab's history has no sequence number.
      if (this.hasOlderWriter && !areBytesEqual((await readValues(store, [HISTORY_KEY]))[0], this.history))
        throw new DOMException("", "ConstraintError");
      for (const key of editKeys) store.delete(key);
      return this.writeRecords(transaction, changes, -this.historySequence - 1);
    });
    if (!isCommitted) return false;
    this.historySequence++;
    this.history = history;
    for (const key of editKeys) (this.editKeys.delete(key), this.pendingEdits.deleteEdit(key));
    this.addEditKeys(changes);
    if (this.hasOlderWriter) void this.detectOlderWriter();
    return true;
  }

  async appendHistory(edit: Uint8Array, hasChanges: boolean) {
    // Edits apply in the order of their keys, so this one follows all that it is based on, whatever the clock says.
    const prefix = this.getEditPrefix();
    const times = [...this.editKeys].map((key) => parseInt(key.slice(prefix.length)) + 1 || 0);
    const key = `${prefix}${Math.max(Date.now(), ...times)}/${Math.random()}`;
    this.editKeys.add(key);
    this.pendingEdits.addEdit(key, edit, hasChanges);
    await this.runTransaction("readwrite", (transaction) => this.writeRecords(transaction, { [key]: edit }));
    this.pendingEdits.deleteEdit(key);
  }

  setLogoutMarker(markerId: number, isSet: boolean): void {
    const key = this.getMarkerKey(markerId);
    useLocalStorage((storage) => (isSet ? storage.setItem(key, "1") : storage.removeItem(key)));
  }

  hasLogoutMarker(markerId: number): boolean {
    return !!useLocalStorage((storage) => storage.getItem(this.getMarkerKey(markerId)));
  }

  getPreviewStorage(): IndexedDbStorage {
    (this.previews ??= new IndexedDbStorage(`${this.name}/previews`)).holdsPreviews = true;
    return this.previews;
  }

  close() {
    this.previews?.close();
    this.database?.close();
    this.channel?.close();
    this.sharedCounts.close();
    this.releaseLock?.();
    for (const type of LIFECYCLE_EVENTS) globalThis.document?.removeEventListener(type, this.handleLifecycle);
    this.database = this.channel = undefined;
  }

  /** Return false if another tab has taken the sequence number, which a reconnection changes. */
  private async writeIfCurrent(write: TransactionTask<void>): Promise<boolean> {
    try {
      await this.runConnected("readwrite", write);
    } catch (error) {
      if ((error as DOMException | null)?.name === "ConstraintError") return false;
      throw error;
    }
    return true;
  }

  private addEditKeys(records: Records): void {
    for (const key in records) if (key !== HISTORY_KEY) this.editKeys.add(key);
  }

  /** An older tab holds the storage's lock once, and a current one twice. No older tab can open the storage later. */
  private async detectOlderWriter(): Promise<void> {
    const locks = (await navigator.locks.query()).held!.filter(({ name }) => name === this.name);
    this.hasOlderWriter = locks.some(
      ({ clientId }) => locks.filter((each) => each.clientId === clientId).length % 2,
    );
  }

  private getDatabase(): IDBDatabase {
    if (!this.database) throw new Error(`the storage "${this.name}" was closed, deleted or upgraded; reload`);
    return this.database;
  }

  /** A pending edit with another prefix belongs to a database that was deleted. */
  private getMarkerKey(markerId: number): string {
    return `splitrank/logout/${markerId}/${this.name}`;
  }

  private getEditPrefix(): string {
    return `${EDIT_PREFIX}${getDatabaseId(this.getDatabase())}/`;
  }

  /**
   * Reject after a timeout, because a frozen tab of release 0.3.0 never ends its transaction. A write that can no longer
   * be aborted may still succeed. This tab then loads it like another tab's commit.
   */
  private runTransaction<T>(mode: IDBTransactionMode, task: TransactionTask<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      const message = `the storage "${this.name}" is blocked; close the other tabs of this site`;
      if (this.isBlocked) throw new Error(message);
      const transaction = this.getDatabase().transaction([RECORDS, COMMITS], mode, { durability: "strict" });
      let seconds = 0; // Counting intervals leaves out the time for which this page is suspended.
      const timer = setInterval(() => {
        if (++seconds !== TRANSACTION_TIMEOUT_SECONDS) return;
        this.isBlocked = true;
        reject(new DOMException(message, "TimeoutError"));
        try {
          transaction.abort();
        } catch {} // It is committing.
        void this.waitUntilUnblocked(transaction.db);
      }, 1000);
      for (const type of ["complete", "abort"])
        transaction.addEventListener(type, () => clearInterval(timer));
      task(transaction).then(resolve, reject);
    });
  }

  private async waitUntilUnblocked(database: IDBDatabase): Promise<void> {
    try {
      const transaction = database.transaction([RECORDS, COMMITS], "readwrite");
      const request = transaction.objectStore(COMMITS).count(0);
      transaction.commit();
      await awaitRequest(request);
    } catch {} // The next transaction reconnects.
    this.isBlocked = false;
    this.onChange?.();
    this.onUnblock?.();
  }

  /** A browser may close the connection at any time, as Safari does in a background tab. `task` then runs again. */
  private async runConnected<T>(mode: IDBTransactionMode, task: TransactionTask<T>): Promise<T> {
    try {
      return await this.runTransaction(mode, task);
    } catch (error) {
      if (!this.database || !LOST_CONNECTION_ERRORS.includes((error as DOMException | null)?.name ?? ""))
        throw error;
      const previousId = getDatabaseId(this.database);
      this.database.close();
      this.database = await this.openDatabase();
      this.sequence = this.historySequence = 0; // The browser may also have evicted the database.
      await this.runTransaction("readwrite", (transaction) => this.restoreRecords(transaction, previousId));
      return this.runTransaction(mode, task);
    }
  }

  /** Later commits write only what changes, so add the records that an eviction removed and no other tab replaced. */
  private async restoreRecords(transaction: IDBTransaction, previousId: string): Promise<void> {
    const store = transaction.objectStore(RECORDS);
    const keys = new Set(await awaitRequest(store.getAllKeys()));
    if (this.unreadCount > 0 && getDatabaseId(transaction.db) !== previousId) {
      // A commit that was prepared before the erasure must conflict.
      const commits = transaction.objectStore(COMMITS);
      if ((await awaitRequest(commits.count(1))) === 0) commits.add([], 1);
      this.onLostCommits?.();
    }
    for (const [key, value] of Object.entries(this.getRecords?.() ?? {}))
      if (!keys.has(key)) store.put(value.slice(), key);
  }

  private async openDatabase() {
    const opening = indexedDB.open(this.name, DATABASE_VERSION);
    opening.onupgradeneeded = ({ oldVersion }) =>
      [RECORDS, COMMITS, `id/${Math.random()}`]
        .slice(oldVersion)
        .forEach((name) => opening.result.createObjectStore(name));
    const database = await new Promise<IDBDatabase>((resolve, reject) => {
      const message = `the storage "${this.name}" is open in a tab with an older SDK; close that tab`;
      opening.onblocked = () => setTimeout(() => reject(new Error(message)), UPGRADE_TIMEOUT_MS);
      awaitRequest(opening).then(resolve, reject);
    });
    database.onversionchange = () => this.close();
    return database;
  }

  private async openStorage() {
    const database = await this.openDatabase();
    // Every open tab holds the lock in shared mode, so the sequence restarts only while none refers to it.
    await navigator.locks.request(this.name, { ifAvailable: true }, async (lock) => {
      if (lock) await awaitRequest(database.transaction(COMMITS, "readwrite").objectStore(COMMITS).clear());
    });
    const closing = new Promise<void>((resolve) => (this.releaseLock = resolve));
    const acquireLock = () =>
      new Promise<void>((resolve, reject) => {
        navigator.locks.request(this.name, { mode: "shared" }, () => (resolve(), closing)).catch(reject);
      });
    await Promise.all([acquireLock(), acquireLock()]);
    await this.detectOlderWriter();
    this.database = database;
    this.channel = new BroadcastChannel(`splitrank/${this.name}`);
    this.channel.onmessage = () => this.reportChange();
    for (const type of LIFECYCLE_EVENTS) globalThis.document?.addEventListener(type, this.handleLifecycle);
    if (!this.holdsPreviews) await this.sharedCounts.connect(`splitrank-counts/${this.name}`);
  }

  /** A frozen tab may still get messages. A transaction that it started would never end, and block the other tabs. */
  private readonly handleLifecycle = ({ type }: Event) => {
    this.isFrozen = type === "freeze";
    this.reportChange();
  };

  private reportChange(): void {
    this.unreadCount++;
    if (!this.isFrozen) this.onChange?.();
  }

  /** Return the history, followed by the edits that were appended to it. */
  private async readHistory(transaction: IDBTransaction): Promise<Records> {
    const store = transaction.objectStore(RECORDS);
    const [keys, sequence] = await Promise.all([
      awaitRequest(store.getAllKeys(IDBKeyRange.bound(HISTORY_KEY, `${EDIT_PREFIX}~`))),
      awaitRequest(transaction.objectStore(COMMITS).count(IDBKeyRange.upperBound(0))),
    ]);
    const values = await readValues(store, keys);
    const parts: Records = {};
    for (const key of this.pendingEdits.listKeys())
      parts[key] = key.startsWith(this.getEditPrefix()) ? this.pendingEdits.getEdit(key) : NO_BYTES;
    keys.forEach((key, index) => (parts[key as string] = values[index]));
    const sortedKeys = Object.keys(parts).sort();
    this.addEditKeys(parts);
    this.history = parts[HISTORY_KEY] ?? NO_BYTES;
    this.historySequence = sequence;
    return keys.length > 0 ? { [HISTORY_KEY]: joinBytes(sortedKeys.map((key) => parts[key])) } : {};
  }

  private async readRecords(transaction: IDBTransaction): Promise<Records> {
    const store = transaction.objectStore(RECORDS);
    const [keys, sequence] = await Promise.all([
      awaitRequest(store.getAllKeys()),
      awaitRequest(transaction.objectStore(COMMITS).count(IDBKeyRange.lowerBound(0))),
    ]);
    const reads = [];
    const batchSize = this.holdsPreviews ? PREVIEW_PACKS_PER_READ : RECORDS_PER_READ;
    for (let index = 0; index < keys.length; index += batchSize) {
      const read = awaitReadable(store.getAll(IDBKeyRange.lowerBound(keys[index]), batchSize)).then(
        (values) => values ?? readValues(store, keys.slice(index, index + batchSize)),
      );
      reads.push(this.holdsPreviews ? await read : read); // Concurrent results are handled ahead of timers.
    }
    const values = (await Promise.all(reads)).flat();
    const history = await this.readHistory(transaction);
    const entries = keys.map((key, index) => [key, values[index]]);
    this.sequence = sequence;
    return {
      ...Object.fromEntries(entries.filter(([key]) => !this.editKeys.has(key as string))),
      ...history,
    };
  }

  private async readChanges(transaction: IDBTransaction): Promise<Records> {
    const { unreadCount } = this;
    const commits = await awaitRequest<string[][]>(
      transaction.objectStore(COMMITS).getAll(IDBKeyRange.lowerBound(this.sequence, true)),
    );
    const keys = [...new Set(commits.flat())];
    const values: Uint8Array[] = [];
    for (let index = 0; index < keys.length; index += REQUESTS_PER_TASK)
      values.push(
        ...(await readValues(transaction.objectStore(RECORDS), keys.slice(index, index + REQUESTS_PER_TASK))),
      );
    const history = await this.readHistory(transaction);
    this.sequence += commits.length;
    this.unreadCount -= unreadCount;
    return { ...Object.fromEntries(keys.map((key, index) => [key, values[index]])), ...history };
  }

  private writeRecords(transaction: IDBTransaction, changes: Records, sequence = 0) {
    return new Promise<void>((resolve, reject) => {
      if (sequence) transaction.objectStore(COMMITS).add(Object.keys(changes), sequence);
      transaction.oncomplete = () => (this.channel?.postMessage(null), resolve());
      transaction.onabort = () => reject(transaction.error);
      const [store, entries] = [transaction.objectStore(RECORDS), Object.entries(changes)];
      const putRecords = () => {
        // A view would be stored with its whole buffer.
        const requests = entries
          .splice(0, REQUESTS_PER_TASK)
          .map(([key, value]) => store.put(value.slice(), key));
        if (entries.length > 0) requests.pop()!.onsuccess = putRecords;
        else transaction.commit();
      };
      putRecords();
    });
  }
}
