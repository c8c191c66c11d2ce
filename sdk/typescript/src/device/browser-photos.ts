/** The photo store for browsers. It uses IndexedDB, because listing a full Cache Storage delays the first tile. */

import { hashText } from "../protocol/framing.js";
import { awaitRequest } from "./indexed-db.js";
import type { Photo, PhotoStore } from "./photos.js";

const DATABASE_VERSION = 1;
const STORE_NAMES = ["photos", "sizes"]; // By URL, and by shard a Map from URL to size.
const SHARD_COUNT = 16;

export class BrowserPhotoStore implements PhotoStore {
  private readonly byteCounts = new Map<string, number>();

  constructor(private readonly name = "splitrank/photos") {}

  /** The result follows this store's later writes. */
  async listByteCounts() {
    const shards: Map<string, number>[] = await this.runRequest("readonly", (_, sizes) => sizes.getAll());
    for (const shard of shards) shard.forEach((byteCount, url) => this.byteCounts.set(url, byteCount));
    return this.byteCounts;
  }

  readPhoto(url: string): Promise<Photo | undefined> {
    return this.runRequest("readonly", (photos) => photos.get(url));
  }

  writePhoto(url: string, photo: Photo) {
    return this.replacePhoto(url, photo);
  }

  deletePhoto(url: string) {
    return this.replacePhoto(url);
  }

  private async replacePhoto(url: string, photo?: Photo): Promise<void> {
    const updateSizes = (sizes = new Map<string, number>()) =>
      photo ? sizes.set(url, photo.content.length) : (sizes.delete(url), sizes);
    await this.runRequest("readwrite", (photos, sizes) => {
      const shardIndex = hashText(url) % SHARD_COUNT;
      const reading = sizes.get(shardIndex);
      reading.onsuccess = () => sizes.put(updateSizes(reading.result), shardIndex);
      if (photo) photos.put(photo, url);
      else photos.delete(url);
      return reading;
    });
    updateSizes(this.byteCounts);
  }

  /** Each transaction has its own connection, because a browser may close an idle one. */
  private async runRequest<T>(
    mode: IDBTransactionMode,
    createRequest: (...stores: IDBObjectStore[]) => IDBRequest<T>,
  ) {
    const opening = indexedDB.open(this.name, DATABASE_VERSION);
    opening.onupgradeneeded = () => STORE_NAMES.forEach((name) => opening.result.createObjectStore(name));
    const database = await awaitRequest(opening);
    return new Promise<T>((resolve, reject) => {
      const transaction = database.transaction(STORE_NAMES, mode);
      const request = createRequest(...STORE_NAMES.map((name) => transaction.objectStore(name)));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    }).finally(() => database.close());
  }
}
