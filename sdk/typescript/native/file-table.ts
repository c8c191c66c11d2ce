/** Values by key in one directory, with atomic commits. journal/native-hosts.md compares it with SQLite. */

import { NO_BYTES, createView, joinBytes } from "../src/protocol/framing.js";
import { callForBytes, getBuffer, runOperation } from "./host.js";

// The manifest is the length of a JSON list as 4 bytes, that list, and the small values in its order. Each element of
// the list is [key, byteCount, fileNumber], where 0 stands for a small value.
const MANIFEST_NAME = "manifest-1";
const MAX_INLINE_BYTES = 4096;

interface Entry {
  byteCount: number;
  fileNumber: number;
  inlineValue?: Uint8Array;
}
type Entries = Map<string, Entry>;

function encodeManifest(entries: Entries): Uint8Array {
  const rows = Array.from(entries, ([key, { byteCount, fileNumber }]) => [key, byteCount, fileNumber]);
  const list = callForBytes("encodeText", JSON.stringify(rows))!;
  const header = new Uint8Array(4);
  createView(header).setUint32(0, list.length, true);
  return joinBytes([header, list, ...Array.from(entries.values(), (entry) => entry.inlineValue ?? NO_BYTES)]);
}

/** Return no entries if `manifest` is missing or corrupt. The SDK verifies the values. */
function decodeManifest(manifest?: ArrayBuffer): Entries {
  const entries: Entries = new Map();
  try {
    let offset = 4 + new DataView(manifest!).getUint32(0, true);
    const rows = JSON.parse(callHost("decodeText", manifest!.slice(4, offset)) as string);
    for (const [key, byteCount, fileNumber] of rows) {
      const inlineValue = fileNumber
        ? undefined
        : new Uint8Array(manifest!.slice(offset, (offset += byteCount)));
      entries.set(key, { byteCount, fileNumber, inlineValue });
    }
    return offset === manifest!.byteLength ? entries : new Map();
  } catch {
    return new Map();
  }
}

/** A commit takes effect when the new manifest replaces the old one. Until then, no file of the old one changes. */
export class FileTable {
  private entries?: Entries;
  private lastFileNumber = 0;
  private lastTask: Promise<unknown> = Promise.resolve();

  constructor(private readonly directory: string) {}

  listByteCounts(): Promise<[string, number][]> {
    return this.runTask(async (entries) => Array.from(entries, ([key, entry]) => [key, entry.byteCount]));
  }

  /** Return the values of `keys`, by default of all. A value whose file is missing or truncated is left out. */
  readValues(keys?: string[]): Promise<[string, Uint8Array][]> {
    return this.runTask(async (entries) => {
      const found = (keys ?? [...entries.keys()]).filter((key) => entries.has(key));
      const names = found.flatMap((key) => entries.get(key)!.fileNumber || []).map(String);
      const files = await runOperation<ArrayBuffer | undefined>("readFiles", this.directory, ...names);
      return found.flatMap((key) => {
        const { byteCount, inlineValue } = entries.get(key)!;
        const value = inlineValue ?? new Uint8Array(files.shift() ?? new ArrayBuffer(0));
        return value.length === byteCount ? [[key, value]] : [];
      });
    });
  }

  /** Durably write all of `changes`, or none of them and reject. An empty value deletes its key. */
  commit(changes: [string, Uint8Array][]): Promise<void> {
    return this.runTask(async (previous) => {
      const entries = new Map(previous);
      const files: (string | ArrayBuffer)[] = [];
      for (const [key, value] of changes) {
        const byteCount = value.length;
        if (byteCount === 0) entries.delete(key);
        else if (byteCount <= MAX_INLINE_BYTES)
          entries.set(key, { byteCount, fileNumber: 0, inlineValue: value });
        else {
          entries.set(key, { byteCount, fileNumber: ++this.lastFileNumber });
          files.push(`${this.lastFileNumber}`, getBuffer(value));
        }
      }
      try {
        if (files.length > 0) await runOperation("writeFiles", this.directory, ...files);
        await runOperation("writeFiles", this.directory, MANIFEST_NAME, getBuffer(encodeManifest(entries)));
      } catch (error) {
        // If only the synchronization after the rename failed, either manifest may be the one that lasts.
        await this.readManifest()
          .then((stored) => this.deleteOtherFiles([previous, stored]))
          .catch(() => {});
        throw error;
      }
      this.entries = entries;
      await this.deleteOtherFiles([entries]).catch(() => {}); // The next commit or start tries again.
    });
  }

  private runTask<T>(task: (entries: Entries) => Promise<T>): Promise<T> {
    const result = this.lastTask.then(async () => task((this.entries ??= await this.loadEntries())));
    this.lastTask = result.catch(() => {});
    return result;
  }

  private async loadEntries(): Promise<Entries> {
    const entries = await this.readManifest();
    for (const { fileNumber } of entries.values())
      if (fileNumber > this.lastFileNumber) this.lastFileNumber = fileNumber;
    // A kill after a commit can leave a replaced value, such as the history from before a logout.
    if (entries.size > 0) await this.deleteOtherFiles([entries]).catch(() => {});
    return entries;
  }

  private async readManifest(): Promise<Entries> {
    const [manifest] = await runOperation<ArrayBuffer | undefined>(
      "readFiles",
      this.directory,
      MANIFEST_NAME,
    );
    return decodeManifest(manifest);
  }

  private async deleteOtherFiles(manifests: Entries[]): Promise<void> {
    const names = new Set(await runOperation<string>("listFiles", this.directory));
    names.delete(MANIFEST_NAME);
    for (const entries of manifests) entries.forEach(({ fileNumber }) => names.delete(`${fileNumber}`));
    if (names.size > 0) await runOperation("deleteFiles", this.directory, ...names);
  }
}
