/** The app's interface. docs/app/typescript-sdk.md is the guide. */

import { ProductPage, type RelatedItem } from "./product-page.js";
import { MAX_HIDDEN_COUNT, MAX_ORDERED_COUNT } from "./behaviour.js";
import { type DeviceStatus, ProtocolClient } from "./client.js";
import { explainTile } from "./explanation.js";
import type { Tile } from "./feed.js";
import { computeDwellStrength } from "../model/history.js";
import {
  type GivenItem,
  type ItemDescription,
  normalizeItemId,
  parseGivenItem,
  parseGivenItems,
} from "./given-items.js";
import { DEFAULT_ORDER_WEIGHT, MAX_ORDER_WEIGHT, rankGivenItems } from "./list-ranking.js";
import { ItemFilter, type SurfaceFilter } from "./surface-filter.js";
import { Surface, selectComplementaryTiles, selectSimilarTiles } from "./surfaces.js";
import { type DeviceOptions, checkBoolean, checkCount } from "./options.js";
import { type DeviceEvent } from "./observer.js";
import type { PersonalSlateStatus } from "./personal-slate.js";
import { warmUpEventPath } from "./warm-up.js";

const DEFAULT_TILE_COUNT = 10;
const MAX_RANKED_COUNT = 10_000;
const MAX_CART_LENGTH = 1000;

export type SubscriberEvent =
  | DeviceEvent
  | { type: "images"; urls: string[]; isErasure?: boolean } // These were cached, evicted, or erased with a slate.
  | { type: "reset" }; // `reset` or `setToken` erased the history or the slate, or began the next shopper's feed.
type Listener = (event: SubscriberEvent) => unknown;

/** Each listener runs in a microtask of its own, so that it cannot interrupt a state change or another listener. */
function notifyListeners(listeners: Set<Listener>, event: SubscriberEvent): void {
  for (const listener of listeners)
    Promise.resolve()
      .then(() => listeners.has(listener) && listener(event))
      .catch((error) => console.error(`a listener failed for the event ${event.type}:`, error));
}

/** One app installation. Recording an event and getting tiles are synchronous and never wait for I/O. */
export class Device {
  private constructor(
    private readonly client: ProtocolClient,
    private readonly listeners: Set<Listener>,
  ) {}

  /** Load the stored model, pool and queue. It needs no network. */
  static async open(options: DeviceOptions): Promise<Device> {
    const listeners = new Set<Listener>();
    const onEvent = (event: DeviceEvent) => (notifyListeners(listeners, event), options.onEvent?.(event));
    const client = await ProtocolClient.open({ ...options, onEvent });
    client.state.images.onErase = (urls) =>
      notifyListeners(listeners, { type: "images", urls, isErasure: true });
    const warmUp = (): unknown =>
      client.state.cache.slate && listeners.delete(warmUp) && warmUpEventPath(client.state);
    listeners.add(warmUp); // A new device has no items until its first install.
    void warmUp();
    return new Device(client, listeners);
  }

  /** Pass each event to `listener`, as to `onEvent`, until the returned function is called. */
  subscribe(listener: Listener): () => void {
    this.listeners.add(listener);
    return () => void this.listeners.delete(listener);
  }

  get isInSession(): boolean {
    return this.client.isInSession;
  }

  get isMetered(): boolean {
    return this.client.runner.isMetered;
  }

  /** A tile with a lower value was chosen for an earlier shopper. */
  get resetCount(): number {
    return this.client.feed.resetCount;
  }

  /** The Unix time in seconds that decides whether a sale is running. */
  get serverTime(): number {
    return this.client.feed.serverTime;
  }

  /** The active version; 0 before the first sync. */
  get modelVersion(): number {
    return this.client.state.cache.cursor.modelVersion;
  }

  /** This device's arm in each running experiment, as of the last sync. */
  get experimentArms(): Record<string, string> {
    const arms = this.client.state.cache.cursor.rules?.arms ?? [];
    return Object.fromEntries(arms.map(({ experiment, arm }) => [experiment, arm]));
  }

  /** The share of its region's library that the device holds, from 0 to 1. */
  get libraryFraction(): number {
    const { blockCount, totalBlockCount } = this.client.state.cache.cursor;
    return blockCount / Math.max(totalBlockCount, blockCount, 1);
  }

  /** The state of syncs and uploads. Read it again after each event and each call that changes it. */
  getStatus(): DeviceStatus {
    return this.client.getStatus();
  }

  /** Call it when the feed becomes visible. The device syncs on a timer until `endSession`. */
  startSession(): void {
    if (!this.client.isInSession) this.client.startSession();
  }

  /** Call it when the feed is hidden. With consent, the device trains and queues one upload. */
  async endSession(): Promise<void> {
    if (this.client.isInSession) await this.client.endSession();
  }

  /**
   * Resolve to true once the device holds items, or to false after `timeoutMs`. With stored items, it still waits
   * up to a second for a sync that is due, so that the first tiles have current prices.
   */
  waitForSlate(timeoutMs: number): Promise<boolean> {
    if (!(timeoutMs >= 0))
      throw new RangeError(`timeoutMs must be a number that is not negative, got ${timeoutMs}`);
    return this.client.waitForSlate(timeoutMs / 1000);
  }

  /** Return the best `count` tiles not yet returned in this session; fewer if the pool is exhausted. */
  getNextTiles(count: number): Tile[] {
    checkCount("count", count);
    return this.client.feed.getNextTiles(count);
  }

  /** Open a feed of the held items that `filter` accepts. It has its own shown items, and shares the history. */
  openSurface(name: string, filter: SurfaceFilter = {}): Surface {
    if (typeof name !== "string" || !name)
      throw new TypeError(`name must be a non-empty string, got ${JSON.stringify(name)}`);
    return new Surface(this.client.feed, name, new ItemFilter(filter));
  }

  /**
   * Return the elements of `items` in the shopper's order, whether or not the device holds them. The score of the one
   * at index i loses `orderWeight` times ln(1 + i), so pass 0 if their order means nothing.
   */
  rankItems<T extends string | GivenItem>(
    items: readonly T[],
    { orderWeight = DEFAULT_ORDER_WEIGHT } = {},
  ): T[] {
    if (!(typeof orderWeight === "number" && orderWeight >= 0 && orderWeight <= MAX_ORDER_WEIGHT))
      throw new RangeError(`orderWeight must be a number from 0 to ${MAX_ORDER_WEIGHT}, got ${orderWeight}`);
    return rankGivenItems(this.client.feed, parseGivenItems(items, MAX_RANKED_COUNT), orderWeight).map(
      (index) => items[index],
    );
  }

  /** Return up to `count` alternatives to `item`. It records no view, and leaves every feed as it is. */
  getSimilarTiles(item: string | GivenItem, count = DEFAULT_TILE_COUNT): Tile[] {
    return selectSimilarTiles(this.client.feed, parseGivenItem(item), count);
  }

  /** Return up to `count` items of other categories that go with `items`, such as those of a cart. */
  getComplementaryTiles(items: readonly (string | GivenItem)[], count = DEFAULT_TILE_COUNT): Tile[] {
    return selectComplementaryTiles(this.client.feed, parseGivenItems(items, MAX_CART_LENGTH), count);
  }

  /** Return `tile` with its current price and text, or undefined if it must no longer be shown. */
  refreshTile(tile: Tile): Tile | undefined {
    return this.client.feed.refreshTile(tile);
  }

  /** For `TileList`, which discards its tiles when the shopper changes. Their items and positions are then free again. */
  invalidateTiles(): void {
    this.client.feed.invalidateTiles();
  }

  /** For a `TileList` that was cleared, and has reached the end of the session's items. */
  allowRepeats(keptTiles: readonly Tile[]): void {
    this.client.feed.allowRepeats(keptTiles);
  }

  /** For the native hosts. A tile's `preview` then says only whether there is one, which the result reads. */
  detachPreviews(): (imageUrl: string) => Uint8Array | undefined {
    const { previews } = this.client.state.images;
    previews.isDetached = true;
    return (imageUrl) => previews.readImage(imageUrl);
  }

  /** For development: list what favours `tile` under the current history. It reveals behaviour, so never send it. */
  explainTile(tile: Tile): string[] {
    const { pool, behaviour } = this.client.feed;
    return explainTile(tile, pool, behaviour.history);
  }

  recordTap(tile: Tile): void {
    this.client.feed.recordEvent(tile, "tap", 1);
  }

  recordSkip(tile: Tile): void {
    this.client.feed.recordEvent(tile, "skip", 0);
  }

  /** Record how long `tile` held the shopper's attention. A short dwell counts as a skip. */
  recordDwell(tile: Tile, dwellMs: number): void {
    if (!(dwellMs >= 0 && dwellMs < Infinity))
      throw new RangeError(`dwellMs must be finite and not negative, got ${dwellMs}`);
    this.client.feed.recordEvent(tile, "dwell", computeDwellStrength(dwellMs));
  }

  /** Record a view outside the feed, such as on a product page. */
  recordView(itemId: string, description?: ItemDescription): void {
    const { name, item, category } = parseGivenItem({ ...description, itemId });
    this.client.feed.recordView(name, item, category);
  }

  /** The model gives it the weight of a view. */
  recordSearchClick(itemId: string, description?: ItemDescription): void {
    this.recordView(itemId, description);
  }

  /** Like `recordView`. It also counts toward the cart rate of the item's latest tapped tile. */
  recordCartAddition(itemId: string, description?: ItemDescription): void {
    const { name, item, category } = parseGivenItem({ ...description, itemId });
    this.client.feed.recordView(name, item, category, true);
  }

  /**
   * Pass the related items that came with a product page. Up to four lead the next tiles. An identifier names an
   * item of the library. An element from the admin API need not be in it.
   */
  setRelatedItems(items: readonly (string | RelatedItem)[]): void {
    this.client.feed.setPage(new ProductPage(items));
  }

  /** Without the option `fetchPersonalSlate`, read it after each install, and fetch a slate if it `needsRenewal`. */
  getPersonalSlateStatus(): PersonalSlateStatus {
    return this.client.state.getPersonalSlateStatus();
  }

  /** Pass the text from the shop's backend. Resolve to false, and ignore it, unless it was fetched with the current cursor. */
  setPersonalSlate(slate: string): Promise<boolean> {
    return this.client.state.setPersonalSlate(slate);
  }

  /** Leave the item out of the feed, until 16 other items have been ordered. */
  recordOrder(itemId: string): void {
    this.client.feed.changeExclusion("orderedItems", normalizeItemId(itemId), MAX_ORDERED_COUNT);
  }

  /** Leave the item out of the feed, until 256 other items have been hidden. */
  hideItem(itemId: string): void {
    this.client.feed.changeExclusion("hiddenItems", normalizeItemId(itemId), MAX_HIDDEN_COUNT);
  }

  unhideItem(itemId: string): void {
    this.client.feed.changeExclusion("hiddenItems", normalizeItemId(itemId));
  }

  /** At each start, pass the size of every prefetched image that the app still has, by URL. */
  setCachedImages(byteCounts: Record<string, number> | Map<string, number>): void {
    const { images, feed } = this.client.state;
    if (byteCounts instanceof Map)
      images.setCachedImages(feed.pool, [...byteCounts.keys()], [...byteCounts.values()]);
    else images.setCachedImages(feed.pool, Object.keys(byteCounts), Object.values(byteCounts));
  }

  /** Return the next images to fetch, in order. Report each, and call again until the list is empty. */
  getPrefetchUrls(options: { isMetered?: boolean } = {}): string[] {
    if (typeof options !== "object") throw new TypeError(`options must be { isMetered }, got ${options}`);
    const { isMetered = true } = options;
    checkBoolean("isMetered", isMetered);
    return this.client.listImageUrls(isMetered);
  }

  /** Return the URLs whose images the app must now delete. */
  recordCachedImage(url: string, byteCount: number): string[] {
    const evictedUrls = this.client.state.images.recordImage(url, byteCount, true);
    notifyListeners(this.listeners, { type: "images", urls: [url, ...evictedUrls] });
    return evictedUrls;
  }

  /** Call it when the storage is full. It lowers the cache's limit until the next start, and returns URLs to delete. */
  shrinkImageCache(): string[] {
    const urls = this.client.state.images.shrinkCache();
    notifyListeners(this.listeners, { type: "images", urls });
    return urls;
  }

  recordFailedImage(url: string, byteCount = 0): void {
    this.client.state.images.recordImage(url, byteCount, false);
  }

  /** Ignore `hasAnonymousPath` until the next sync, so that tiles fall back to what the device holds. */
  recordAnonymousPathFailure(): void {
    this.client.state.images.recordAnonymousPathFailure();
  }

  /** Call it at each start and change of the network. Until then, the network counts as metered. */
  setMetered(isMetered: boolean): void {
    checkBoolean("isMetered", isMetered);
    this.client.runner.isMetered = isMetered;
  }

  /** Withdrawal deletes queued uploads. Events from before a grant are never trained on. */
  async setConsent(hasConsent: boolean): Promise<void> {
    await this.client.setConsent(hasConsent);
  }

  /**
   * Call it at logout, and then `setToken`. It erases behaviour, queued uploads and what the server chose for this
   * shopper, and keeps the budget, the library and consent. It rejects if the storage could not be erased.
   */
  async reset(): Promise<void> {
    await this.reportReset(() => this.client.reset());
  }

  /** A token of another identity also has the effect of `reset`, and deletes receipts. */
  async setToken(token: string): Promise<void> {
    await this.reportReset(() => this.client.setToken(token));
  }

  /** Send queued uploads without a sync, for example whenever the app enters the background. */
  allowBackgroundUpload(): void {
    this.client.allowBackgroundUpload();
  }

  /** Sync once outside a session, for example from a periodic job. Never call it because of an event. */
  requestSync(): void {
    this.client.requestSync();
  }

  /** Call it when the platform reports that the network is back. */
  notifyOnline(): void {
    this.client.notifyOnline();
  }

  /** End the session, finish pending writes and stop all timers. Queued uploads stay in storage. */
  async close(): Promise<void> {
    await Promise.all([this.endSession(), this.client.close()]);
  }

  private reportReset(changeAccount: () => Promise<void>): Promise<void> {
    const countChanges = () => this.resetCount + this.client.shopperChangeCount;
    const previousCount = countChanges();
    const saving = changeAccount();
    if (previousCount !== countChanges()) notifyListeners(this.listeners, { type: "reset" });
    return saving;
  }
}
