/** The previews that a device holds, and which file it needs next. Nothing here depends on behaviour. */

import {
  NO_BYTES,
  areBytesEqual,
  check,
  computeLongDigest,
  formatHex,
  hashText,
  readOrSkip,
} from "../protocol/framing.js";
import { MAX_INDEX_BYTES, decodeIndex, getPackImage, readPackKeys } from "../protocol/previews.js";
import type { DeviceStorage, Records } from "./storage.js";
import { type Steps, runInSlices, sleep } from "./clock.js";
import { computeChecksum } from "./library.js";

const SHARD_BIT_COUNT = 6;
const INDEX_PREFIX = "index "; // Then the URL.
const CHECKSUM_PREFIX = "checksum "; // Then a pack's name. Every other record is a pack, and an empty one is deleted.

export interface PreviewFile {
  url: string; // A path if a gateway serves it.
  name: string; // Empty for the index.
  maxBytes: number;
}

interface Pack {
  content: Uint8Array;
  keys: number[];
}

export async function matchesPackName(content: Uint8Array, name: string): Promise<boolean> {
  return name.startsWith(formatHex((await runInSlices(computeLongDigest(content), sleep)).subarray(0, 8)));
}

/** It is stored with the pack, because the digests of all packs would take seconds at each start. */
function encodeChecksum(content: Uint8Array): Uint8Array {
  const padded = new Uint8Array((content.length + 3) & ~3);
  padded.set(content);
  return new Uint8Array(Uint32Array.of(computeChecksum(padded)).buffer);
}

/** Its storage is not the device's, so that previews neither displace other records nor delay the first tile. */
export class PreviewCache {
  isDetached = false; // See `Device.detachPreviews`.
  revision = 0; // It changes whenever the result of `findPack` may have.
  // By the low bits of an image key, and then by the others. One map would block the thread whenever it grows.
  private readonly shards = Array.from({ length: 1 << SHARD_BIT_COUNT }, () => new Map<number, Pack>());
  private readonly packs = new Map<string, Pack>();
  private indexUrl = "";
  private listedSizes = new Map<string, number>(); // Of the index's first packs, as far as they fit.

  constructor(
    private readonly storage: DeviceStorage,
    private readonly maxBytes: number,
  ) {}

  async load(): Promise<Records> {
    const records = await this.storage.load();
    await runInSlices(this.adoptRecords(records), sleep);
    return records;
  }

  /** Check the packs among the `records` that `load` returned, and call `onDrop` after dropping one. */
  async dropCorruptPacks(records: Records, isClosed: () => boolean, onDrop: () => void): Promise<void> {
    for (const [name, pack] of this.packs) {
      await sleep();
      if (isClosed()) return;
      const [key, checksum] = [CHECKSUM_PREFIX + name, encodeChecksum(pack.content)];
      if (pack.content !== records[name] || areBytesEqual(checksum, records[key] ?? NO_BYTES)) continue;
      const isIntact = await matchesPackName(pack.content, name);
      if (isClosed() || this.packs.get(name) !== pack) continue;
      const changes = isIntact ? { [key]: checksum } : this.dropPack(name, pack);
      if (!isIntact) onDrop();
      await this.saveRecords(changes);
    }
  }

  get hasPacks(): boolean {
    return this.packs.size > 0;
  }

  findPack(imageKey: number): Pack | undefined {
    return this.getShard(imageKey).get(imageKey >>> SHARD_BIT_COUNT);
  }

  readImage(imageUrl: string): Uint8Array | undefined {
    const imageKey = hashText(imageUrl);
    const pack = imageKey ? this.findPack(imageKey) : undefined;
    return pack && getPackImage(pack.content, pack.keys.indexOf(imageKey)).subarray(0, 2 ** 14);
  }

  /** Return the `preview` of a tile. */
  getPreview(imageUrl: string): string {
    if (this.isDetached) return imageUrl && this.findPack(hashText(imageUrl)) ? "held" : "";
    const image = this.readImage(imageUrl);
    return image
      ? `data:image/webp;base64,${btoa(Reflect.apply(String.fromCharCode, undefined, image))}`
      : "";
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
      Object.assign(changes, this.dropPack(name, pack));
      byteCount -= pack.content.length;
    }
    if (file.name) changes[CHECKSUM_PREFIX + key] = encodeChecksum(content);
    return { ...changes, [key]: content };
  }

  saveRecords(changes: Records): Promise<void> {
    return this.storage.commit(changes);
  }

  private dropPack(name: string, pack: Pack): Records {
    this.revision++;
    for (const each of pack.keys)
      if (this.findPack(each) === pack) this.getShard(each).delete(each >>> SHARD_BIT_COUNT);
    this.packs.delete(name);
    return { [name]: NO_BYTES, [CHECKSUM_PREFIX + name]: NO_BYTES };
  }

  private getShard(imageKey: number): Map<number, Pack> {
    return this.shards[imageKey & (this.shards.length - 1)];
  }

  private *adoptRecords(records: Records): Steps<void> {
    for (const [key, content] of Object.entries(records))
      if (content.length && !key.startsWith(CHECKSUM_PREFIX))
        yield readOrSkip(() => this.adoptRecord(key, content));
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
      for (const each of pack.keys) this.getShard(each).set(each >>> SHARD_BIT_COUNT, pack);
    }
  }
}
