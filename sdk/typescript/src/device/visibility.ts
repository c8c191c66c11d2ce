/** Turns what is on the screen into skips and dwells. It uses no timer and causes no request. */

import type { Device } from "./device.js";
import type { Tile } from "./feed.js";

const DEFAULT_MIN_DWELL_MS = 1500; // A shorter pause is part of ordinary scrolling.
const MAX_DWELL_MS = 15_000; // A longer one says no more: the shopper may have put the phone down.

export type EventRecorder = Pick<Device, "recordTap" | "recordSkip" | "recordDwell">;
export type TileEvent = { kind: "tap" | "skip"; tile: Tile } | { kind: "dwell"; tile: Tile; dwellMs: number };

export interface VisibilityOptions {
  minDwellMs?: number;
  /** Receives each event after the device has. Never send it anywhere. */
  onTileEvent?: (event: TileEvent) => void;
}

type ScrollEvent = { nativeEvent: { contentOffset: { y: number }; layoutMeasurement: { height: number } } };

/** The rules, for any toolkit. A tile is focused while the feed rests on it or a pointer does. */
export class VisibilityTracker {
  private visibleTiles: readonly Tile[] = [];
  private focus?: {
    tiles: readonly Tile[];
    nearbyTiles: readonly Tile[];
    startTime: number;
    isExact: boolean;
  };
  private readonly reportedItemIds = new Set<string>();

  constructor(
    private readonly device: EventRecorder,
    private readonly options: VisibilityOptions = {},
  ) {}

  /** A tile that leaves the screen without any other event is a skip, once. */
  setVisibleTiles(tiles: readonly Tile[]): void {
    const itemIds = new Set(tiles.map(({ itemId }) => itemId));
    if (this.focus?.tiles.some(({ itemId }) => !itemIds.has(itemId))) this.endFocus();
    for (const tile of this.visibleTiles)
      if (!itemIds.has(tile.itemId) && !this.reportedItemIds.has(tile.itemId))
        this.reportEvent({ kind: "skip", tile });
    this.visibleTiles = tiles;
  }

  /**
   * Start timing `tiles`. Unless `isExact`, the shopper may be looking at another visible tile. Of those, `nearbyTiles`
   * are the likeliest, and get half of the time.
   */
  startFocus(tiles: readonly Tile[], isExact = false, nearbyTiles: readonly Tile[] = []): void {
    this.endFocus();
    this.focus = { tiles, nearbyTiles, startTime: performance.now(), isExact };
  }

  /** Report the dwell in progress. Call it before `endSession`, and whenever the feed is covered. */
  endFocus(): void {
    if (!this.focus) return;
    const { tiles, nearbyTiles, startTime, isExact } = this.focus;
    const dwellMs = Math.min(performance.now() - startTime, MAX_DWELL_MS);
    this.focus = undefined;
    const { minDwellMs } = this;
    if (dwellMs < minDwellMs) return;
    if (dwellMs / 2 >= minDwellMs)
      for (const tile of nearbyTiles) this.reportEvent({ kind: "dwell", tile, dwellMs: dwellMs / 2 });
    for (const tile of tiles) this.reportEvent({ kind: "dwell", tile, dwellMs });
    if (!isExact) for (const { itemId } of this.visibleTiles) this.reportedItemIds.add(itemId);
  }

  recordTap(tile: Tile): void {
    this.narrowFocus(tile);
    this.endFocus();
    this.reportEvent({ kind: "tap", tile });
  }

  /** Discard all tiles without an event. Call it when the feed is emptied. */
  clear(): void {
    this.visibleTiles = [];
    this.focus = undefined;
    this.reportedItemIds.clear();
  }

  protected get minDwellMs(): number {
    return this.options.minDwellMs ?? DEFAULT_MIN_DWELL_MS;
  }

  /** `tile` leaves the screen without a skip. If it returns, it can still become one. */
  protected discardVisibleTile(tile: Tile): void {
    this.visibleTiles = this.visibleTiles.filter(({ itemId }) => itemId !== tile.itemId);
  }

  /** The shopper turns out to have looked at `tile`, so no other one gets the dwell. `pressTime` is when a finger reached it. */
  protected narrowFocus(tile?: Tile, pressTime?: number): void {
    const { tiles = [], nearbyTiles = [] } = this.focus ?? {};
    const matchingTiles = [...nearbyTiles, ...tiles].filter(({ itemId }) => itemId === tile?.itemId);
    if (tile && pressTime !== undefined && matchingTiles.length === 0)
      this.focus = { tiles: [tile], nearbyTiles: [], startTime: pressTime, isExact: true };
    else this.focus &&= { ...this.focus, tiles: matchingTiles, nearbyTiles: [] };
    // Without a rest before the press, the other visible tiles were not noticed.
    if (this.focus && (pressTime ?? Infinity) - this.focus.startTime < this.minDwellMs)
      this.focus.isExact = true;
  }

  /**
   * Start timing the rest of a shopper without a pointer, who probably looks at `middleRow`, or else at `upperRows`.
   * Before any scrolling, `firstRow` is the likeliest.
   */
  protected startRest(
    middleRow: readonly Tile[],
    upperRows: readonly Tile[],
    firstRow?: readonly Tile[],
  ): void {
    const tiles = firstRow ?? middleRow;
    this.startFocus(
      tiles,
      false,
      [...upperRows, ...middleRow].filter((tile) => !tiles.includes(tile)),
    );
  }

  private reportEvent(event: TileEvent): void {
    if (event.kind === "dwell") this.device.recordDwell(event.tile, event.dwellMs);
    else if (event.kind === "tap") this.device.recordTap(event.tile);
    else this.device.recordSkip(event.tile);
    this.reportedItemIds.add(event.tile.itemId);
    this.options.onTileEvent?.(event);
  }
}

/** For a React Native list of tiles: `<FlatList data={tiles} {...tracker.listProps} />`. */
export class ListTracker extends VisibilityTracker {
  private viewableTiles: Tile[] = [];
  private hasScrolled = false;
  private firstIndex = 0; // Of the viewable tiles. A horizontal list has no vertical offset.
  private isPaused = false;
  private readonly columnCount: number;

  readonly listProps = {
    viewabilityConfig: { itemVisiblePercentThreshold: 50 },
    scrollEventThrottle: 100,
    onScroll: (event?: ScrollEvent): void => {
      this.hasScrolled = (event?.nativeEvent?.contentOffset?.y ?? Infinity) > 0;
      this.restartFocus();
    },
    onViewableItemsChanged: ({
      viewableItems,
    }: {
      viewableItems: readonly { item: Tile; index?: number | null }[];
    }): void => {
      this.viewableTiles = viewableItems.map(({ item }) => item);
      this.firstIndex = viewableItems[0]?.index ?? 0;
      this.restartFocus();
      this.setVisibleTiles(this.viewableTiles);
    },
  };

  constructor(device: EventRecorder, options: VisibilityOptions & { columnCount?: number } = {}) {
    super(device, options);
    this.columnCount = options.columnCount ?? 1;
  }

  /** Pause it while the list is covered or the app is in the background. Afterwards, a new rest starts. */
  setPaused(isPaused: boolean): void {
    if (isPaused === this.isPaused) return;
    this.isPaused = isPaused;
    this.restartFocus();
  }

  override clear(): void {
    super.clear();
    this.viewableTiles = [];
  }

  private restartFocus(): void {
    if (this.isPaused) return this.endFocus();
    const { viewableTiles, columnCount } = this;
    const focusRow = Math.max(Math.ceil(viewableTiles.length / columnCount) - 1, 0) / 2;
    this.startRest(
      viewableTiles.filter((_, index) => Math.abs(Math.floor(index / columnCount) - focusRow) <= 0.5),
      viewableTiles.slice(0, columnCount * Math.floor(focusRow)),
      this.hasScrolled || this.firstIndex > 0 ? undefined : viewableTiles.slice(0, columnCount),
    );
  }
}
