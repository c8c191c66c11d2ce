/** The tiles that a feed has displayed, kept current. It causes no request. */

import type { Device, SubscriberEvent } from "./device.js";
import type { Tile } from "./feed.js";
import type { Surface } from "./surfaces.js";

const MAX_REFRESH_DELAY_MS = 400;
const SALE_CHECK_INTERVAL_MS = 1000; // Sales start and end without a sync.
const CHECKS_PER_FULL_REFRESH = 60; // Campaigns and unconfirmed prices expire too.
const SYNC_TIMEOUT_MS = 1000;
const TILES_PER_TASK = 8;

export interface ListedTile extends Tile {
  key: string; // Unique in its list, where a later session may repeat an item.
}

/** A tile never moves. It is replaced when its price, text or picture changes, and removed when it is unavailable. */
export class TileList {
  /** Each change makes a new array, in which an unchanged tile is the same object. */
  tiles: readonly ListedTile[] = [];
  private readonly staleKeys = new Set<string>();
  private nextKey = 0;
  private checkCount = 0;
  private lastCount = 0;
  private missingCount = 0;
  private mayRepeat = false;
  private refreshTimer?: ReturnType<typeof setTimeout>;
  private readonly saleTimer = setInterval(() => this.checkSales(), SALE_CHECK_INTERVAL_MS);
  private readonly unsubscribe: () => void;

  constructor(
    private readonly device: Device,
    private readonly onChange: (tiles: readonly ListedTile[]) => void,
    public source: Pick<Surface, "getNextTiles"> = device, // Or a surface. Call `clear` after a change.
  ) {
    this.unsubscribe = device.subscribe((event) => this.handleEvent(event));
  }

  /** Append the next `count` tiles. Those that the device lacks follow a sync. */
  appendTiles(count: number): void {
    const next = this.source.getNextTiles(count, this.tiles);
    if (next.length < count && this.mayRepeat && this.source === this.device) {
      this.mayRepeat = false;
      this.device.allowRepeats([...this.tiles, ...next]);
      next.push(...this.device.getNextTiles(count - next.length));
    }
    const added = next.map((tile) => ({ ...tile, key: `${this.nextKey++}` }));
    this.lastCount = count;
    this.missingCount = count - added.length;
    if (added.length > 0) this.setTiles([...this.tiles, ...added]);
  }

  /** Call `Device.hideItem`, and remove the item's tiles. */
  hideItem(itemId: string): void {
    this.device.hideItem(itemId);
    this.setTiles(this.tiles.filter((tile) => tile.itemId !== itemId));
  }

  /** Once the session has no other items, the home feed may then repeat the tiles from before this call. */
  clear(): void {
    this.mayRepeat = true;
    this.missingCount = 0;
    this.setTiles([]);
  }

  close(): void {
    this.missingCount = 0;
    this.unsubscribe();
    clearInterval(this.saleTimer);
    clearTimeout(this.refreshTimer);
  }

  private setTiles(tiles: readonly ListedTile[]): void {
    this.onChange((this.tiles = tiles));
  }

  private checkSales(): void {
    const { serverTime } = this.device;
    const hasChanged = (tile: Tile) => (tile.priceChangeTime ?? tile.saleEndTime ?? Infinity) <= serverTime;
    if (++this.checkCount % CHECKS_PER_FULL_REFRESH === 0) this.scheduleRefresh();
    else if (this.tiles.some(hasChanged)) this.scheduleRefresh(hasChanged);
  }

  private handleEvent(event: SubscriberEvent): void {
    // The tiles since a logout ignore the next shopper's orders and campaigns.
    if (event.type === "reset" && this.tiles.length > 0) this.device.invalidateTiles();
    if (event.type === "install" && this.tiles.length === 0) this.refreshTiles();
    else if (event.type === "install") this.scheduleRefresh();
    else if (event.type === "previews") this.scheduleRefresh((tile) => !tile.preview && !tile.canShowImage);
    else if (event.type === "images") this.scheduleRefresh((tile) => event.urls.includes(tile.image));
    else if (this.tiles.length > 0 && this.tiles[0].resetCount < this.device.resetCount) {
      this.clear(); // They were chosen for the previous shopper.
      this.missingCount = this.lastCount;
      // A sync that is due brings the next shopper's orders and campaigns.
      void this.device.waitForSlate(SYNC_TIMEOUT_MS).then(() => this.missingCount > 0 && this.refreshTiles());
    }
  }

  /** The work depends on behaviour, so doing it at once would delay the next request in a way that a server can time. */
  private scheduleRefresh(isStale = (_: Tile) => true): void {
    for (const tile of this.tiles) if (isStale(tile)) this.staleKeys.add(tile.key);
    this.refreshTimer ??= setTimeout(() => this.refreshTiles(), MAX_REFRESH_DELAY_MS * Math.random());
  }

  /** The newest tiles come first, because they are the likeliest to be on screen. */
  private refreshTiles(): void {
    clearTimeout(this.refreshTimer);
    const staleTiles = this.tiles.filter(({ key }) => this.staleKeys.has(key));
    this.refreshTimer =
      staleTiles.length > TILES_PER_TASK ? setTimeout(() => this.refreshTiles()) : undefined;
    const changes = new Map<ListedTile, ListedTile[]>();
    for (const tile of staleTiles.slice(-TILES_PER_TASK)) {
      this.staleKeys.delete(tile.key);
      const current = this.device.refreshTile(tile) as ListedTile | undefined;
      // Every sync changes these, which needs no redraw.
      if (current) [tile.priceTime, tile.catalogRevision] = [current.priceTime, current.catalogRevision];
      if (JSON.stringify(current) !== JSON.stringify(tile)) changes.set(tile, current ? [current] : []);
    }
    if (changes.size > 0) this.setTiles(this.tiles.flatMap((tile) => changes.get(tile) ?? tile));
    // An empty list cannot be scrolled, so the app would never ask for more.
    if (changes.size > 0 && this.tiles.length === 0) this.missingCount = this.lastCount;
    if (this.missingCount > 0 && !this.refreshTimer) this.appendTiles(this.missingCount);
  }
}
