/** The previews that a device holds, and which file it needs next. Nothing here depends on behaviour. */

import { NO_BYTES, check, readOrSkip } from "../protocol/framing.js";
import { MAX_INDEX_BYTES, decodeIndex, getPackImage, readPackKeys } from "../protocol/previews.js";
import type { DeviceStorage, Records } from "./storage.js";
import { type Steps, runInSlices } from "./clock.js";

const INDEX_PREFIX = "index "; // Then the URL. Every other record is a pack, and an empty one is deleted.

export interface PreviewFile {
  url: string; // A path if a gateway serves it.
  name: string; // Empty for the index.
  maxBytes: number;
}

interface Pack {
  content: Uint8Array;
  keys: number[];
}

/** Its storage is not the device's, so that previews neither displace other records nor delay the first tile. */
export class PreviewCache {
  readonly packsByKey = new Map<number, Pack>();
  revision = 0; // It changes whenever `packsByKey` may have.
  private readonly packs = new Map<string, Pack>();
  private indexUrl = "";
  private listedSizes = new Map<string, number>(); // Of the index's first packs, as far as they fit.

  constructor(
    private readonly storage: DeviceStorage,
    private readonly maxBytes: number,
  ) {}

  async load(): Promise<void> {
    await runInSlices(
      this.adoptRecords(await this.storage.load()),
      () => new Promise((resolve) => setTimeout(resolve)),
    );
  }

  getPreview(imageKey: number): string {
    const pack = imageKey && this.packsByKey.get(imageKey);
    if (!pack) return "";
    const image = getPackImage(pack.content, pack.keys.indexOf(imageKey)).subarray(0, 2 ** 14);
    return `data:image/webp;base64,${btoa(Reflect.apply(String.fromCharCode, undefined, image))}`;
  }

  getNextFile(indexUrl: string): PreviewFile | undefined {
    if (indexUrl !== this.indexUrl)
      return indexUrl && this.maxBytes ? { url: indexUrl, name: "", maxBytes: MAX_INDEX_BYTES } : undefined;
    for (const [name, maxBytes] of this.listedSizes)
      if (!this.packs.has(name)) return { url: indexUrl.replace(/[^/]*$/, name), name, maxBytes };
    return undefined;
  }

  /** A pack of an earlier index stays until its space is needed, or until all others have arrived. */
  addFile(file: PreviewFile, content: Uint8Array): Records {
    check(content.length <= file.maxBytes, `${file.url} exceeds ${file.maxBytes} bytes`);
    const key = file.name || INDEX_PREFIX + file.url;
    const changes: Records = file.name || !this.indexUrl ? {} : { [INDEX_PREFIX + this.indexUrl]: NO_BYTES };
    this.adoptRecord(key, content);
    const isComplete = !this.getNextFile(this.indexUrl);
    let byteCount = [...this.packs.values()].reduce((total, pack) => total + pack.content.length, 0);
    for (const [name, pack] of [...this.packs].reverse()) {
      if (this.listedSizes.has(name) || !(isComplete || byteCount > this.maxBytes)) continue;
      for (const each of pack.keys) if (this.packsByKey.get(each) === pack) this.packsByKey.delete(each);
      this.packs.delete(name);
      byteCount -= pack.content.length;
      changes[name] = NO_BYTES;
    }
    return { ...changes, [key]: content };
  }

  saveRecords(changes: Records): Promise<void> {
    return this.storage.commit(changes);
  }

  private *adoptRecords(records: Records): Steps<void> {
    for (const [key, content] of Object.entries(records))
      if (content.length) yield readOrSkip(() => this.adoptRecord(key, content));
  }

  private adoptRecord(key: string, content: Uint8Array): void {
    this.revision++;
    if (key.startsWith(INDEX_PREFIX)) {
      let byteCount = 0;
      this.listedSizes = new Map(
        decodeIndex(content).filter(([, size]) => (byteCount += size) <= this.maxBytes),
      );
      this.indexUrl = key.slice(INDEX_PREFIX.length);
    } else {
      const pack = { content, keys: readPackKeys(content) };
      this.packs.set(key, pack);
      for (const each of pack.keys) this.packsByKey.set(each, pack);
    }
  }
}
