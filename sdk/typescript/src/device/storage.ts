/** Device storage: a key-value store with atomic, durable commits. */

import type { SharedCounts } from "./shared-counts.js";

export type Records = Record<string, Uint8Array>;

/** The one record that backups must leave out. Without it, a restored device treats its budget as spent. */
export const BUDGET_KEY = "budget";
/** The one record that depends on behaviour. It has a fixed size, and is always committed alone. */
export const HISTORY_KEY = "history";

export interface DeviceStorage {
  /** Return every record. */
  load(): Promise<Records>;
  /** Durably write all of `changes`, or none of them and reject. */
  commit(changes: Records): Promise<void>;
  /** Return a second storage, for previews. Without one they are kept only in memory. */
  getPreviewStorage?(): DeviceStorage;
  /** Note at once, even on a full disk, that a logout or a withdrawal has begun, or delete that note. It must not throw. */
  setLogoutMarker?(markerId: number, isSet: boolean): void;
  hasLogoutMarker?(markerId: number): boolean;
  /** Set by the SDK. It returns the committed records, for a storage that has lost them while it was open. */
  getRecords?: () => Records;
}

/** A storage that other tabs or processes write too. */
export interface SharedStorage extends DeviceStorage {
  /** Like `commit`, but write nothing and return false if another writer's call of it has not been loaded. */
  commitIfCurrent(changes: Records): Promise<boolean>;
  /** Like `commitIfCurrent`, for the record HISTORY_KEY with `edit` appended. Neither method's calls conflict with the other's. */
  commitHistoryIfCurrent?(history: Uint8Array, edit?: Uint8Array): Promise<boolean>;
  /** Whether a writer of release 0.3.0 or older may be open. It replaces HISTORY_KEY unconditionally. */
  readonly hasOlderWriter?: boolean;
  /** With it, a campaign's daily cap also covers the impressions that other writers have not yet stored. */
  readonly sharedCounts?: SharedCounts;
  /**
   * Append `edit` to the value that every writer loads for HISTORY_KEY, whatever they have committed. It is removed by
   * a successful `commitHistoryIfCurrent` of this writer, or of one that has loaded it. Even if it rejects, each
   * load of this writer that resolves after the call includes `edit`. An edit without `hasChanges` may be lost.
   */
  appendHistory?(edit: Uint8Array, hasChanges: boolean): Promise<void>;
  /** Return at least the records that other writers have committed since the last load. */
  loadChanges(): Promise<Records>;
  /** Set by the SDK. The storage calls it after another writer's commit. */
  onChange?: () => void;
  /** Set by the SDK. The storage calls it when it accepts commits again after a timeout. */
  onUnblock?: () => void;
  /** Set by the SDK. The storage calls it before `getRecords`, if it was cleared before another writer's commit was loaded. */
  onLostCommits?: () => void;
}

export class MemoryStorage implements DeviceStorage {
  private previews?: MemoryStorage;

  constructor(public records: Records = {}) {}

  getPreviewStorage(): DeviceStorage {
    return (this.previews ??= new MemoryStorage());
  }

  async load() {
    return { ...this.records };
  }

  async commit(changes: Records) {
    Object.assign(this.records, changes);
  }
}
