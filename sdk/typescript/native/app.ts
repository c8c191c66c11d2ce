/** The methods that a host's `Device` calls, where they differ from those of the SDK's. */

import { AppSessions, MIN_SESSION_MS } from "../src/device/app-sessions.js";
import { Device } from "../src/device/device.js";
import type { DeviceEvent } from "../src/device/observer.js";
import type { DeviceOptions } from "../src/device/options.js";
import { PhotoCache } from "../src/device/photos.js";
import type { RelatedItem } from "../src/device/product-page.js";
import type { GivenItem } from "../src/index.js";
import { formatHex } from "../src/protocol/framing.js";
import { createDatagramPlatform } from "./datagrams.js";
import { HostFeed, type SurfaceOptions } from "./feed.js";
import { FilePhotoStore, FileStorage } from "./storage.js";
import { exportTile, importTile } from "./tiles.js";

export interface AppState {
  isInForeground: boolean;
  networkName: string; // Empty while offline.
  isMetered: boolean;
}

export function emitEvent(event: DeviceEvent): void {
  const fields =
    event.type === "error"
      ? { error: String(event.error) }
      : "uploadId" in event && { uploadId: formatHex(event.uploadId) };
  callHost("emitEvent", JSON.stringify({ ...event, ...fields }));
}

export class HostApp {
  readonly feeds = new Map<number, HostFeed>();
  private readonly sessions: AppSessions;
  private readonly readPreview: ReturnType<Device["detachPreviews"]>;

  private constructor(
    readonly device: Device,
    private readonly photos: PhotoCache | undefined,
    private readonly state: AppState,
  ) {
    this.sessions = new AppSessions(device, {
      isInBackground: () => !state.isInForeground,
      isMetered: () => state.isMetered,
    });
    device.setMetered(state.isMetered);
    this.readPreview = device.detachPreviews();
  }

  static async open(options: Omit<DeviceOptions, "storage">, state: AppState): Promise<HostApp> {
    const device = await Device.open({
      minSessionMs: MIN_SESSION_MS,
      ...options,
      storage: new FileStorage(),
      datagrams: createDatagramPlatform(() => state.networkName),
      isInForeground: () => state.isInForeground,
      setBackgroundTimer(callback, delayMs) {
        const timer = setTimeout(callback, delayMs);
        return () => clearTimeout(timer);
      },
      getUptime: () => callHost("getUptime") as number,
      onEvent: emitEvent,
    });
    // If the photo store is unreadable, tiles still have their previews.
    const photos = await PhotoCache.open(device, new FilePhotoStore()).catch(
      (error) => void emitEvent({ type: "error", error }),
    );
    return new HostApp(device, photos, state);
  }

  async setAppState(state: AppState): Promise<void> {
    const previous = { ...this.state };
    Object.assign(this.state, state);
    this.device.setMetered(state.isMetered);
    if (state.networkName && state.networkName !== previous.networkName) this.sessions.notifyOnline();
    if (state.isInForeground !== previous.isInForeground) await this.sessions.updateSession();
  }

  enableSessions(): void {
    void this.sessions.enableSessions();
  }

  getStatus() {
    const { modelVersion, libraryFraction, experimentArms, isInSession } = this.device;
    return { ...this.device.getStatus(), modelVersion, libraryFraction, experimentArms, isInSession };
  }

  getNextTiles(count: number) {
    return this.device.getNextTiles(count).map(exportTile);
  }

  /** Return the indexes of `items` in the shopper's order. */
  rankItems(items: GivenItem[], options: { orderWeight?: number }): number[] {
    const indexedItems = items.map((item, index) => ({ ...item, index }));
    return this.device.rankItems(indexedItems, options).map(({ index }) => index);
  }

  getSimilarTiles(item: GivenItem, count: number) {
    return this.device.getSimilarTiles(item, count).map(exportTile);
  }

  getComplementaryTiles(items: GivenItem[], count: number) {
    return this.device.getComplementaryTiles(items, count).map(exportTile);
  }

  refreshTile(handle: string) {
    const tile = this.device.refreshTile(importTile(handle));
    return tile && exportTile(tile);
  }

  explainTile(handle: string): string[] {
    return this.device.explainTile(importTile(handle));
  }

  recordTap(handle: string): void {
    this.device.recordTap(importTile(handle));
  }

  recordSkip(handle: string): void {
    this.device.recordSkip(importTile(handle));
  }

  recordDwell(handle: string, dwellMs: number): void {
    this.device.recordDwell(importTile(handle), dwellMs);
  }

  /** It downloads the photos of all items, so that no request shows which of them become tiles. */
  setRelatedItems(itemJson: string): void {
    const items: (string | RelatedItem)[] = JSON.parse(itemJson);
    this.device.setRelatedItems(items);
    this.photos?.loadPagePhotos(items.flatMap((item) => (item as RelatedItem).image ?? []));
  }

  /** Return the tile's photo if the device holds it, and otherwise its preview. It makes no request. */
  async readPicture(handle: string): Promise<Uint8Array | undefined> {
    const { image, canShowImage, preview } = importTile(handle);
    const photo = canShowImage ? await this.photos?.readPhoto(image).catch(() => undefined) : undefined;
    return photo?.content ?? (preview ? this.readPreview(image) : undefined);
  }

  openFeed(feedId: number, columnCount: number, surface?: SurfaceOptions): void {
    const onSplice = (splice: object) => callHost("spliceFeed", feedId, JSON.stringify(splice));
    this.feeds.set(feedId, new HostFeed(this.sessions, columnCount, surface, onSplice));
  }

  /** A list's late callback may follow `closeFeed`. */
  callFeed(feedId: number, methodName: keyof HostFeed, ...values: unknown[]): void {
    const feed = this.feeds.get(feedId);
    if (feed) Reflect.apply(feed[methodName], feed, values);
  }

  closeFeed(feedId: number): void {
    this.feeds.get(feedId)?.close();
    this.feeds.delete(feedId);
  }

  close(): Promise<void> {
    for (const feedId of this.feeds.keys()) this.closeFeed(feedId);
    return this.device.close();
  }
}
