/** One list on the screen: its tiles, and the skips and dwells that its scrolling implies. */

import type { AppSessions } from "../src/device/app-sessions.js";
import { checkCount } from "../src/device/options.js";
import type { SurfaceFilter } from "../src/device/surface-filter.js";
import { type ListedTile, TileList } from "../src/device/tile-list.js";
import { ListTracker } from "../src/device/visibility.js";
import { computeSplice, exportTile } from "./tiles.js";

const FIRST_ROW_COUNT = 2;
const LOOKAHEAD_SCREEN_FRACTION = 0.25;
const PRICE_TIMEOUT_MS = 1000;

export interface SurfaceOptions {
  name: string;
  filter: SurfaceFilter;
}

interface Cell {
  key: string;
  top: number;
  height: number;
}

/** A tile is named by its key, because the host's copy of the list may be one change behind. */
export class HostFeed {
  private readonly list: TileList;
  private readonly tracker: ListTracker;
  private hostTiles: readonly ListedTile[] = [];
  private visiblePositions = "";
  private extendedTiles?: readonly ListedTile[]; // The list for which a row was last requested.
  private state: "opening" | "open" | "closed" = "opening";

  constructor(
    private readonly sessions: AppSessions,
    private readonly columnCount: number,
    private readonly surface: SurfaceOptions | undefined,
    onSplice: (splice: object) => void,
  ) {
    checkCount("columnCount", columnCount, 1);
    const { device } = sessions;
    this.tracker = new ListTracker(device, { columnCount });
    this.list = new TileList(
      device,
      (tiles) => {
        const splice = computeSplice(this.hostTiles, tiles);
        this.hostTiles = tiles;
        onSplice({ ...splice, tiles: splice.tiles.map(exportTile) });
      },
      this.openSource(),
    );
    sessions.addTracker(this.tracker);
    // The session would repeat tiles that precede it.
    void sessions
      .enableSessions()
      .then(() => device.waitForSlate(PRICE_TIMEOUT_MS))
      .then(() => this.state === "opening" && ((this.state = "open"), this.restart()));
  }

  restart(): void {
    this.tracker.clear();
    this.list.source = this.openSource(); // A surface may have no items left that it has not shown.
    this.list.clear();
    this.appendRows(FIRST_ROW_COUNT);
  }

  /** `cells` are the tiles that are laid out. Positions are from the top of the viewport. */
  recordLayout(cells: Cell[], viewportHeight: number): void {
    const { tiles } = this.list;
    const listedCells = cells
      .map((cell) => ({ ...cell, index: this.findIndex(cell.key) }))
      .filter(({ index }) => index >= 0)
      .sort((first, second) => first.index - second.index);
    this.trackCells(
      listedCells.filter(({ top, height }) => top + height / 2 >= 0 && top + height / 2 <= viewportHeight),
      viewportHeight,
    );
    // Each row is chosen as it approaches the screen, so that it reflects every earlier event.
    const last = listedCells.pop();
    if (!last || last.index < tiles.length - 1 || tiles === this.extendedTiles) return;
    if (last.top + last.height > (1 + LOOKAHEAD_SCREEN_FRACTION) * viewportHeight) return;
    this.extendedTiles = tiles;
    this.appendRows(1);
  }

  recordTap(key: string): void {
    const tile = this.list.tiles[this.findIndex(key)];
    if (tile) this.tracker.recordTap(tile);
  }

  hideItem(itemId: string): void {
    this.list.hideItem(itemId);
  }

  setFocused(isFocused: boolean): void {
    if (isFocused) this.sessions.addTracker(this.tracker);
    else this.sessions.removeTracker(this.tracker);
  }

  close(): void {
    this.state = "closed";
    this.setFocused(false);
    this.list.close();
  }

  private openSource(): TileList["source"] {
    const { device } = this.sessions;
    return this.surface ? device.openSurface(this.surface.name, this.surface.filter) : device;
  }

  private appendRows(rowCount: number): void {
    if (this.state === "open") this.list.appendTiles(rowCount * this.columnCount);
  }

  /** A layout that moves no visible tile continues the rest. */
  private trackCells(cells: (Cell & { index: number })[], viewportHeight: number): void {
    const positions = cells.map(({ key, top }) => `${key} ${top}`).join();
    if (positions === this.visiblePositions) return;
    this.visiblePositions = positions;
    const { onScroll, onViewableItemsChanged } = this.tracker.listProps;
    const [{ index = 0, top = 0, height = 0 } = {}] = cells;
    const y = Math.floor(index / this.columnCount) * height - top;
    onScroll({ nativeEvent: { contentOffset: { y }, layoutMeasurement: { height: viewportHeight } } });
    onViewableItemsChanged({
      viewableItems: cells.map(({ index }) => ({ item: this.list.tiles[index], index })),
    });
  }

  /** The newest tiles are the likeliest to be on the screen. */
  private findIndex(key: string): number {
    let index = this.list.tiles.length - 1;
    while (index >= 0 && this.list.tiles[index].key !== key) index--;
    return index;
  }
}
