/** The photo store for browsers. It needs HTTPS or localhost. */

import type { Photo, PhotoStore } from "./photos.js";

/** A key holds the photo's size, so that listing reads no entry, and its URL, which as a key would be normalized. */
export class BrowserPhotoStore implements PhotoStore {
  private readonly cache: Promise<Cache>;
  private readonly byteCounts = new Map<string, number>();

  constructor(name = "splitrank/photos-1") {
    this.cache = caches.open(name);
  }

  /** The result follows this store's later writes. */
  async listByteCounts() {
    for (const key of await (await this.cache).keys()) {
      const { searchParams } = new URL(key.url);
      this.byteCounts.set(searchParams.get("url")!, Number(searchParams.get("bytes")));
    }
    return this.byteCounts;
  }

  async readPhoto(url: string) {
    const blob = await (await (await this.cache).match(this.formatKey(url)))?.blob();
    return blob && { mediaType: blob.type, content: new Uint8Array(await blob.arrayBuffer()) };
  }

  async writePhoto(url: string, { mediaType, content }: Photo) {
    const response = new Response(content as BodyInit, { headers: { "Content-Type": mediaType } });
    await (await this.cache).put(this.formatKey(url, content.length), response);
    this.byteCounts.set(url, content.length);
  }

  async deletePhoto(url: string) {
    await (await this.cache).delete(this.formatKey(url));
    this.byteCounts.delete(url);
  }

  private formatKey(url: string, byteCount = this.byteCounts.get(url)): string {
    return `/photo?${new URLSearchParams({ url, bytes: `${byteCount}` })}`;
  }
}
