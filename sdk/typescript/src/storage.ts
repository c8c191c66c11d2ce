/** Device storage: a small key-value store with atomic, durable commits. */

import { type Schema, decodeFrame, readOrSkip } from "./schema.js";

export type Records = Record<string, Uint8Array>;

/** The one record that backups must leave out. Without it, a restored device treats its budget as spent. */
export const BUDGET_KEY = "budget";

/** Only one `Device` may use a storage at a time. */
export interface DeviceStorage {
  /** Return every record. Called once, before any commit. */
  load(): Promise<Records>;
  /** Durably write all of `changes`, or none of them and reject. */
  commit(changes: Records): Promise<void>;
}

/** Return the record under `key`, or undefined if it is missing or corrupt. */
export const readRecord = <T>(records: Records, key: string, schema: Schema<T>) =>
  records[key] && readOrSkip(() => decodeFrame(schema, records[key]));

export class MemoryStorage implements DeviceStorage {
  constructor(public records: Records = {}) {}

  async load() {
    return { ...this.records };
  }

  async commit(changes: Records) {
    Object.assign(this.records, changes);
  }
}

const OBJECT_STORE = "records";
const LOCK_TIMEOUT_MS = 3000;

function awaitRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** For browsers, on HTTPS or localhost. It is locked to one tab until `close` or until that tab closes. */
export class IndexedDbStorage implements DeviceStorage {
  private database?: IDBDatabase;
  private releaseLock?: () => void;

  constructor(private readonly name = "splitrank") {}

  async load() {
    await new Promise<void>((resolve, reject) => {
      const holdLock = () => new Promise<void>((release) => ((this.releaseLock = release), resolve()));
      navigator.locks
        .request(this.name, { signal: AbortSignal.timeout(LOCK_TIMEOUT_MS) }, holdLock)
        .catch(() => reject(new Error(`the storage "${this.name}" is open in another tab; close that tab`)));
    });
    const opening = indexedDB.open(this.name, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(OBJECT_STORE);
    this.database = await awaitRequest(opening);
    const store = this.database.transaction(OBJECT_STORE).objectStore(OBJECT_STORE);
    const [keys, values] = await Promise.all([
      awaitRequest(store.getAllKeys()),
      awaitRequest(store.getAll()),
    ]);
    return Object.fromEntries(keys.map((key, index) => [key, values[index]]));
  }

  commit(changes: Records) {
    return new Promise<void>((resolve, reject) => {
      const transaction = this.database!.transaction(OBJECT_STORE, "readwrite", { durability: "strict" });
      for (const [key, value] of Object.entries(changes))
        transaction.objectStore(OBJECT_STORE).put(value, key);
      transaction.oncomplete = () => resolve();
      transaction.onabort = () => reject(transaction.error);
      transaction.commit();
    });
  }

  close() {
    this.database?.close();
    this.releaseLock?.();
  }
}
