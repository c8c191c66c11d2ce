/** The app's interface. docs/typescript-sdk.md is the guide. */

import { type DeviceOptions, ProtocolClient } from "./client.js";
import type { Tile } from "./feed.js";
import { computeDwellStrength } from "./model.js";

/** One app installation. Recording an event and getting tiles are synchronous and never wait for I/O. */
export class Device {
  private constructor(private readonly client: ProtocolClient) {}

  /** Load the stored model, pool and queue. It needs no network. */
  static async open(options: DeviceOptions): Promise<Device> {
    return new Device(await ProtocolClient.open(options));
  }

  /** The active version; 0 before the first sync. */
  get modelVersion(): number {
    return this.client.state.cache.modelVersion;
  }

  /** Call it when the feed becomes visible. The device syncs on a timer until `endSession`. */
  startSession(): void {
    if (this.client.isInSession) return;
    this.client.feed.clearDisplayed();
    this.client.feed.takeSession();
    this.client.startSession();
  }

  /** Call it when the feed is hidden. With consent, the device trains and queues one upload. */
  async endSession(): Promise<void> {
    if (this.client.isInSession) await this.client.endSession();
  }

  /** Return the best `count` tiles not yet returned in this session; fewer if the pool is exhausted. */
  getNextTiles(count: number): Tile[] {
    if (!Number.isInteger(count) || count < 0)
      throw new RangeError(`count must be a non-negative integer, got ${count}`);
    return this.client.feed.getNextTiles(count);
  }

  recordTap(tile: Tile): void {
    this.client.feed.recordEvent(tile, true, 1);
  }

  recordSkip(tile: Tile): void {
    this.client.feed.recordEvent(tile, false, 0);
  }

  /** Record how long `tile` held the shopper's attention. A short dwell counts as a skip. */
  recordDwell(tile: Tile, dwellMs: number): void {
    if (!(dwellMs >= 0 && dwellMs < Infinity))
      throw new RangeError(`dwellMs must be finite and not negative, got ${dwellMs}`);
    this.client.feed.recordEvent(tile, false, computeDwellStrength(dwellMs));
  }

  /** Return the pool's image URLs in server order. Fetching one on display reveals behaviour. */
  getPrefetchUrls(): string[] {
    return [...new Set(this.client.feed.pool.map(({ display }) => display.image))].filter(Boolean);
  }

  /** Withdrawal deletes queued uploads. Events from before a grant are never trained on. */
  async setConsent(hasConsent: boolean): Promise<void> {
    await this.client.setConsent(hasConsent);
  }

  /** Call it at logout. It erases behaviour and queued uploads, and keeps the budget, the cache and consent. */
  async reset(): Promise<void> {
    await this.client.reset();
  }

  /** A token of another identity also has the effect of `reset`, and deletes receipts. */
  async setToken(token: string): Promise<void> {
    await this.client.setToken(token);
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
}
