/** The storage for browsers, which all tabs of an origin share. */

import { NO_BYTES, joinBytes } from "../protocol/framing.js";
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
const LIFECYCLE_EVENTS = ["freeze", "resume"];
const LOST_CONNECTION_ERRORS = ["InvalidStateError", "UnknownError", "AbortError"];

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
  getRecords?: () => Records;
  onLostCommits?: () => void;
  private database?: IDBDatabase;
  private channel?: BroadcastChannel;
  private releaseLock?: () => void;
  private previews?: IndexedDbStorage;
  private sequence = 0;
  private historySequence = 0;
  private editKeys: IDBValidKey[] = []; // Of the edits that this tab has loaded or written.
  private unreadCount = 0; // Messages and freezes since the latest load. Each may stand for another tab's commit.
  private isFrozen = false;
  private holdsPreviews = false;

  constructor(private readonly name = "splitrank") {}

  async load() {
    if (!this.database) await this.openStorage();
    return this.runConnected((database) => this.readRecords(database));
  }

  loadChanges() {
    return this.runConnected((database) => this.readChanges(database));
  }

  async commit(changes: Records) {
    await this.runConnected((database) => this.writeRecords(database, changes));
  }

  async commitIfCurrent(changes: Records) {
    const isCommitted = await this.writeIfCurrent(changes, () => this.sequence + 1);
    if (isCommitted) this.sequence++;
    return isCommitted;
  }

  async commitHistoryIfCurrent(history: Uint8Array) {
    const editCount = this.editKeys.length;
    const isCommitted = await this.writeIfCurrent(
      { [HISTORY_KEY]: history },
      () => -this.historySequence - 1,
    );
    if (isCommitted)
      [this.historySequence, this.editKeys] = [this.historySequence + 1, this.editKeys.slice(editCount)];
    return isCommitted;
  }

  async appendHistory(edit: Uint8Array) {
    const key = EDIT_PREFIX + Date.now() + Math.random();
    this.editKeys.push(key);
    await this.writeRecords(this.database!, { [key]: edit });
  }

  getPreviewStorage(): IndexedDbStorage {
    (this.previews ??= new IndexedDbStorage(`${this.name}/previews`)).holdsPreviews = true;
    return this.previews;
  }

  close() {
    this.previews?.close();
    this.database?.close();
    this.channel?.close();
    this.releaseLock?.();
    for (const type of LIFECYCLE_EVENTS) globalThis.document?.removeEventListener(type, this.handleLifecycle);
    this.database = this.channel = undefined;
  }

  /** Return false if another tab has taken the sequence number, which a reconnection changes. */
  private async writeIfCurrent(changes: Records, getSequence: () => number): Promise<boolean> {
    try {
      await this.runConnected((database) => this.writeRecords(database, changes, getSequence()));
    } catch (error) {
      if ((error as DOMException | null)?.name === "ConstraintError") return false;
      throw error;
    }
    return true;
  }

  /** A browser may close the connection at any time, as Safari does in a background tab. `task` then runs again. */
  private async runConnected<T>(task: (database: IDBDatabase) => Promise<T>): Promise<T> {
    if (!this.database) throw new Error(`the storage "${this.name}" was closed, deleted or upgraded; reload`);
    try {
      return await task(this.database);
    } catch (error) {
      if (!this.database || !LOST_CONNECTION_ERRORS.includes((error as DOMException | null)?.name ?? ""))
        throw error;
      const previousId = getDatabaseId(this.database);
      this.database.close();
      this.database = await this.openDatabase();
      this.sequence = this.historySequence = 0; // The browser may also have evicted the database.
      await this.restoreRecords(this.database, previousId);
      return task(this.database);
    }
  }

  /** Later commits write only what changes, so add the records that an eviction removed and no other tab replaced. */
  private async restoreRecords(database: IDBDatabase, previousId: string): Promise<void> {
    const transaction = database.transaction([RECORDS, COMMITS], "readwrite");
    const store = transaction.objectStore(RECORDS);
    const keys = new Set(await awaitRequest(store.getAllKeys()));
    if (this.unreadCount > 0 && getDatabaseId(database) !== previousId) {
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
    await new Promise<void>((resolve, reject) => {
      const holdLock = () => new Promise<void>((release) => ((this.releaseLock = release), resolve()));
      navigator.locks.request(this.name, { mode: "shared" }, holdLock).catch(reject);
    });
    this.database = database;
    this.channel = new BroadcastChannel(`splitrank/${this.name}`);
    this.channel.onmessage = () => this.reportChange();
    for (const type of LIFECYCLE_EVENTS) globalThis.document?.addEventListener(type, this.handleLifecycle);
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
    this.editKeys.push(...keys.filter((key) => key !== HISTORY_KEY && !this.editKeys.includes(key)));
    this.historySequence = sequence;
    return keys.length > 0 ? { [HISTORY_KEY]: joinBytes(values) } : {};
  }

  private async readRecords(database: IDBDatabase): Promise<Records> {
    const transaction = database.transaction([RECORDS, COMMITS]);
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
    return { ...Object.fromEntries(entries.filter(([key]) => !this.editKeys.includes(key))), ...history };
  }

  private async readChanges(database: IDBDatabase): Promise<Records> {
    const transaction = database.transaction([RECORDS, COMMITS]);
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

  private writeRecords(database: IDBDatabase, changes: Records, sequence = 0) {
    return new Promise<void>((resolve, reject) => {
      const transaction = database.transaction([RECORDS, COMMITS], "readwrite", {
        durability: "strict",
      });
      if (sequence) transaction.objectStore(COMMITS).add(Object.keys(changes), sequence);
      transaction.oncomplete = () => (this.channel?.postMessage(null), resolve());
      transaction.onabort = () => reject(transaction.error);
      const [store, entries] = [transaction.objectStore(RECORDS), Object.entries(changes)];
      if (sequence < 0) for (const key of this.editKeys) store.delete(key);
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
