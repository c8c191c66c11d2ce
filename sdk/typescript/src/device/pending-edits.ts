/** Edits of the history that IndexedDB may lack. A browser drops a closing page's transaction if it must wait. */

import { decodeLatin1 } from "../protocol/framing.js";
import type { Records } from "./storage.js";

const MAX_STORED_COUNT = 8; // Each has about 65,000 characters, and the site needs its own share of the quota.

/** Return undefined if `localStorage` is disabled, full or missing, as in a worker. */
export function useLocalStorage<T>(task: (storage: Storage) => T): T | undefined {
  try {
    return task(localStorage);
  } catch {
    return undefined;
  }
}

/** It keeps this tab's edits in memory, and shares them through `localStorage`, whose writes are synchronous. */
export class PendingEdits {
  private readonly ownEdits: Records = {};

  constructor(private readonly prefix: string) {}

  listKeys(): string[] {
    return [...new Set([...Object.keys(this.ownEdits), ...this.listStoredKeys()])];
  }

  getEdit(key: string): Uint8Array {
    const stored = useLocalStorage((storage) => storage.getItem(this.prefix + key)) ?? "";
    return this.ownEdits[key] ?? new Uint8Array(stored.length).map((_, index) => stored.charCodeAt(index));
  }

  addEdit(key: string, edit: Uint8Array, hasChanges: boolean): void {
    if (hasChanges && this.listStoredKeys().length < MAX_STORED_COUNT)
      useLocalStorage((storage) => storage.setItem(this.prefix + key, decodeLatin1(edit)));
    this.ownEdits[key] = edit;
  }

  deleteEdit(key: string): void {
    delete this.ownEdits[key];
    useLocalStorage((storage) => storage.removeItem(this.prefix + key));
  }

  private listStoredKeys(): string[] {
    const names = (useLocalStorage(Object.keys) ?? []).filter((name) => name.startsWith(this.prefix));
    return names.map((name) => name.slice(this.prefix.length));
  }
}
