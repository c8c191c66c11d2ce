/** Stored records, and their copy in memory. */

import { type Schema, areBytesEqual, decodeFrame, joinBytes, readOrSkip } from "../protocol/framing.js";
import { type DeviceStorage, HISTORY_KEY, type Records, type SharedStorage } from "./storage.js";

/** Return the record under `key`, or undefined if it is missing or corrupt. */
export const readRecord = <T>(records: Records, key: string, schema: Schema<T>) =>
  records[key] && readOrSkip(() => decodeFrame(schema, records[key]));

export type Subscriber = (changes: Records) => Promise<void>;

const recordStores = new WeakMap<DeviceStorage, RecordStore>();

/** The current records of one storage. Its devices take turns, and each sees the others' commits. */
export class RecordStore {
  records: Records = {};
  readonly subscribers = new Set<Subscriber>();
  readonly shared?: SharedStorage;
  private lastTask: Promise<unknown> = Promise.resolve();

  private constructor(readonly storage: DeviceStorage) {
    storage.getRecords = () => this.records;
    if (!("commitIfCurrent" in storage)) return;
    this.shared = storage as SharedStorage;
    // After a failure here, the next conditional commit loads the changes.
    this.shared.onChange = () => void this.runExclusive(() => this.loadChanges()).catch(() => {});
  }

  static getInstance(storage: DeviceStorage): RecordStore {
    if (!recordStores.has(storage)) recordStores.set(storage, new RecordStore(storage));
    return recordStores.get(storage)!;
  }

  /** Unlike the other writes, it may be called during a task, and takes effect at once. */
  appendHistory(author: Subscriber, edit: Uint8Array, hasChanges: boolean): void {
    this.shared!.appendHistory!(edit, hasChanges).catch(() => {}); // The history's next commit reports a failure.
    void this.publishChanges({ [HISTORY_KEY]: joinBytes([this.records[HISTORY_KEY], edit]) }, author);
  }

  /** Run `task` after all earlier ones. The methods below may be called only from such a task. */
  runExclusive<T>(task: () => Promise<T>): Promise<T> {
    const result = this.lastTask.then(task);
    this.lastTask = result.catch(() => {});
    return result;
  }

  async load(): Promise<void> {
    const records = await this.storage.load();
    if (this.subscribers.size === 0) this.records = {};
    await this.publishChanges(records);
  }

  /** Commit the result of `prepare`, which is called again whenever another writer was first. */
  async update<T extends { changes: Records }>(author: Subscriber, prepare: () => T | undefined) {
    for (let result = prepare(); result; result = prepare()) {
      if (!this.shared) await this.storage.commit(result.changes);
      else if (!(await this.shared.commitIfCurrent(result.changes))) {
        await this.loadChanges();
        continue;
      }
      await this.publishChanges(result.changes, author);
      return result;
    }
    return undefined;
  }

  /** Return false, and write nothing, if another writer's history has not been loaded. */
  async commitHistory(author: Subscriber, history: Uint8Array, edit?: Uint8Array): Promise<boolean> {
    const changes = { [HISTORY_KEY]: history };
    const previousLength = this.records[HISTORY_KEY]?.length;
    if (!this.shared?.commitHistoryIfCurrent) await this.storage.commit(changes);
    else if (!(await this.shared.commitHistoryIfCurrent(history, edit))) return false;
    // Keep the edits that were appended during the commit.
    if (this.shared && previousLength)
      changes[HISTORY_KEY] = joinBytes([history, this.records[HISTORY_KEY].subarray(previousLength)]);
    await this.publishChanges(changes, author);
    return true;
  }

  async loadChanges(): Promise<void> {
    await this.publishChanges(await this.shared!.loadChanges());
  }

  async publishChanges(records: Records, author?: Subscriber): Promise<void> {
    const changes: Records = {};
    for (const [key, value] of Object.entries(records)) {
      const isCompared = this.subscribers.size > (author ? 1 : 0) && key in this.records;
      const isChanged = !(
        isCompared &&
        (this.records[key] === value || areBytesEqual(this.records[key], value))
      );
      if (isChanged) changes[key] = value;
      if (isChanged || author) this.records[key] = value; // The cache finds its changes by identity.
    }
    for (const subscriber of this.subscribers) if (subscriber !== author) await subscriber(changes);
  }
}
