/** The photo store for browsers. It uses IndexedDB, because listing a full Cache Storage delays the first tile. */

import { awaitRequest } from "./indexed-db.js";
import type { Photo, PhotoStore } from "./photos.js";

const DATABASE_VERSION = 1;
const PHOTOS = "photos";

/** A key is the photo's size, a space and its URL, so that listing reads no photo. */
export class BrowserPhotoStore implements PhotoStore {
  private readonly byteCounts = new Map<string, number>();

  constructor(private readonly name = "splitrank/photos") {}

  /** The result follows this store's later writes. */
  async listByteCounts() {
    for (const key of (await this.runRequest("readonly", (store) => store.getAllKeys())) as string[])
      this.byteCounts.set(key.slice(key.indexOf(" ") + 1), parseInt(key));
    return this.byteCounts;
  }

  readPhoto(url: string): Promise<Photo | undefined> {
    return this.runRequest("readonly", (store) => store.get(this.formatKey(url)));
  }

  async writePhoto(url: string, photo: Photo) {
    await this.runRequest("readwrite", (store) =>
      store.put(photo, this.formatKey(url, photo.content.length)),
    );
    this.byteCounts.set(url, photo.content.length);
  }

  async deletePhoto(url: string) {
    await this.runRequest("readwrite", (store) => store.delete(this.formatKey(url)));
    this.byteCounts.delete(url);
  }

  private formatKey(url: string, byteCount = this.byteCounts.get(url)): string {
    return `${byteCount} ${url}`;
  }

  /** Each request has its own connection, because a browser may close an idle one. */
  private async runRequest<T>(
    mode: IDBTransactionMode,
    createRequest: (store: IDBObjectStore) => IDBRequest<T>,
  ) {
    const opening = indexedDB.open(this.name, DATABASE_VERSION);
    opening.onupgradeneeded = () => opening.result.createObjectStore(PHOTOS);
    const database = await awaitRequest(opening);
    return new Promise<T>((resolve, reject) => {
      const transaction = database.transaction(PHOTOS, mode);
      const request = createRequest(transaction.objectStore(PHOTOS));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    }).finally(() => database.close());
  }
}
