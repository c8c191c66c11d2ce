/** Prefetching and keeping photos. A download follows a sync, and never a tile or an event. */

import { sleep, yieldThread } from "./clock.js";
import { sendHttpRequest } from "./connection.js";
import type { Device } from "./device.js";
import { NO_BYTES, decodeLatin1, joinBytes } from "../protocol/framing.js";

const CONCURRENT_DOWNLOAD_COUNT = 4;
const TIMEOUT_MS = 20_000;
const RETRY_DELAYS_MS = [1000, 2000, 4000];
const MAX_PAUSE_MS = 100;
const MAX_PAGE_PHOTO_COUNT = 64; // Those of the four pages whose items the feed ranks.
const FULL_STORAGE_PATTERN = /QuotaExceeded|disk is full|No space left/; // From browsers, SQLite and ENOSPC.

export interface Photo {
  mediaType: string;
  content: Uint8Array;
}

/** Photos by URL. It must not evict by use, because the next download would reveal which tiles appeared. */
export interface PhotoStore {
  listByteCounts(): Promise<Map<string, number>>;
  readPhoto(url: string): Promise<Photo | undefined>;
  writePhoto(url: string, photo: Photo): Promise<void>;
  deletePhoto(url: string): Promise<void>;
}

function formatDataUrl({ mediaType, content }: Photo): string {
  return `data:${mediaType};base64,${btoa(decodeLatin1(content))}`;
}

/** During a session, it downloads the photos that the device lists, within the budget of the current network. */
export class PhotoCache {
  private isPrefetching = false;
  private erasure: Promise<unknown> = Promise.resolve(); // The deletions of all erasures so far.
  private pageResetCount = 0; // The device's `resetCount` as of the latest entry of `pagePhotos`.
  private pagePhotos = new Map<string, Promise<{ photo?: Photo }>>();

  private constructor(
    private readonly device: Device,
    private readonly store: PhotoStore,
    private readonly fetchResponse: typeof fetch,
  ) {}

  /** Call it before the first `getNextTiles`, which prefers items with a photo. */
  static async open(device: Device, store: PhotoStore, fetchResponse = fetch): Promise<PhotoCache> {
    const cache = new PhotoCache(device, store, fetchResponse);
    const byteCounts = await store.listByteCounts();
    device.subscribe((event) => event.type === "images" && event.isErasure && cache.erasePhotos(event.urls));
    device.subscribe(({ type }) => type !== "images" && cache.forgetEarlierPages());
    device.setCachedImages(byteCounts);
    device.subscribe(({ type }) => (type === "install" || type === "previews") && cache.prefetchPhotos());
    device.subscribe((event) => event.type === "error" && cache.freeSpace(event.error));
    await yieldThread(); // The app's first tiles get a task of their own.
    return cache;
  }

  /** Return undefined if the device does not hold the photo. It makes no request. */
  async readPhoto(url: string): Promise<Photo | undefined> {
    return (await this.store.readPhoto(url)) ?? (await this.pagePhotos.get(url))?.photo;
  }

  /** Like `readPhoto`, as a data URL. */
  async readDataUrl(url: string): Promise<string | undefined> {
    const photo = await this.readPhoto(url);
    return photo && formatDataUrl(photo);
  }

  /** Download the photos of all related items of a product page. The latest 64 stay in memory. */
  loadPagePhotos(urls: readonly string[]): void {
    this.forgetEarlierPages();
    const earlier = [...this.pagePhotos].filter(([url]) => !urls.includes(url));
    const added = urls.map((url) => [url, this.downloadPhoto(url)] as const);
    this.pagePhotos = new Map([...earlier, ...added].slice(-Math.max(MAX_PAGE_PHOTO_COUNT, urls.length)));
  }

  /** The product pages of an earlier shopper are part of the erased behaviour. */
  private forgetEarlierPages(): void {
    if (this.pageResetCount !== this.device.resetCount) this.pagePhotos.clear();
    this.pageResetCount = this.device.resetCount;
  }

  private erasePhotos(urls: string[]): Promise<void> {
    const deleting = this.erasure.then(async () => {
      for (const url of urls) await this.store.deletePhoto(url);
    });
    this.erasure = deleting.catch(() => {});
    return deleting;
  }

  /** Photos share their quota or disk with the records, which must be able to store recalls and prices. */
  private async freeSpace(error: unknown): Promise<void> {
    if (FULL_STORAGE_PATTERN.test(String(error)))
      for (const url of this.device.shrinkImageCache()) await this.store.deletePhoto(url);
  }

  private async prefetchPhotos(): Promise<void> {
    if (this.isPrefetching) return;
    const { device } = this;
    const { isMetered } = device;
    const errors: unknown[] = [];
    const canContinue = () =>
      device.isInSession &&
      device.isMetered === isMetered &&
      !device.getStatus().isSyncFailing &&
      !errors.length;
    this.isPrefetching = true;
    for (let urls: string[]; canContinue() && (urls = device.getPrefetchUrls({ isMetered })).length > 0;) {
      const { erasure } = this;
      const canContinueList = () => canContinue() && erasure === this.erasure;
      await erasure; // It may delete a photo that is listed again.
      const runWorker = async () => {
        while (urls.length > 0 && canContinueList())
          await this.prefetchPhoto(urls.shift()!, canContinueList).catch((error) => errors.push(error));
      };
      await Promise.all(Array.from({ length: CONCURRENT_DOWNLOAD_COUNT }, runWorker));
    }
    this.isPrefetching = false;
    if (errors.length > 0) throw errors[0];
  }

  /** An interrupted `url` keeps its reservation, so the device lists it first next time. It rejects if the store does. */
  private async prefetchPhoto(url: string, canContinue: () => boolean): Promise<void> {
    const { device, store } = this;
    let totalByteCount = 0;
    for (const delayMs of [0, ...RETRY_DELAYS_MS]) {
      // An immediate request would tell the image host whether this thread was busy with an event.
      await sleep(delayMs + MAX_PAUSE_MS * Math.random());
      if (!canContinue()) return;
      const { photo, byteCount, isTransient } = await this.downloadPhoto(url);
      totalByteCount += byteCount;
      if (isTransient) continue;
      if (!photo) break;
      await store.writePhoto(url, photo).catch(async (error) => {
        device.recordFailedImage(url, totalByteCount);
        await this.freeSpace(error);
        throw error;
      });
      for (const evictedUrl of device.recordCachedImage(url, byteCount)) await store.deletePhoto(evictedUrl);
      return;
    }
    device.recordFailedImage(url, totalByteCount);
  }

  private async downloadPhoto(
    url: string,
  ): Promise<{ photo?: Photo; byteCount: number; isTransient?: boolean }> {
    if (!/^https?:\/\//i.test(url)) return { byteCount: 0 };
    const { fetchResponse } = this;
    const chunks: Uint8Array[] = [];
    let contentType = "";
    const fetchPhoto: typeof fetch = async (_, options) => {
      const response = await fetchResponse(url, { ...options, redirect: "follow" });
      contentType = response.headers.get("content-type") ?? "";
      return response;
    };
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(), TIMEOUT_MS);
    const download = { offset: 0, onChunk: (_: number, chunk: Uint8Array) => chunks.push(chunk) };
    const request = { url, body: NO_BYTES, download, signal: controller.signal, onProgress() {} };
    const { status } = await sendHttpRequest(request, fetchPhoto).catch((error) => ({
      status: error instanceof RangeError ? 413 : 503,
    }));
    clearTimeout(timer);
    controller.abort();
    const content = joinBytes(chunks);
    const byteCount = content.length;
    if (status !== 200 || byteCount === 0 || contentType.startsWith("text/html"))
      return { byteCount, isTransient: status >= 500 || status === 429 };
    // Decoders recognize a raster format by its content, so any image type serves for an undeclared one.
    return {
      byteCount,
      photo: { mediaType: /^image\/[\w.+-]+/.exec(contentType)?.[0] ?? "image/jpeg", content },
    };
  }
}
