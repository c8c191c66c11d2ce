import { ListTracker, type ListedTile, type SurfaceFilter, type Tile, TileList } from "@splitrank/device";
import { useEffect, useRef, useState } from "react";
import type { LayoutChangeEvent, NativeScrollEvent, NativeSyntheticEvent } from "react-native";
import { useRuntime } from "./provider";
import type { Runtime } from "./runtime";

const FIRST_ROW_COUNT = 2;
const LOOKAHEAD_SCREEN_FRACTION = 0.25;
const LAYOUT_TIMEOUT_MS = 500;
const PRICE_TIMEOUT_MS = 1000;

export interface FeedOptions {
  columnCount?: number; // It must not change, like `numColumns` of FlatList.
  isFocused?: boolean; // False while another screen covers the feed, so that this time is no dwell.
  surface?: { name: string; filter?: SurfaceFilter }; // Instead of the home feed. A change restarts the list.
}

/** Spread `listProps` on a FlatList. Rows are chosen as they approach the screen, so each reflects every earlier event. */
export function useFeed({ columnCount = 2, isFocused = true, surface }: FeedOptions = {}) {
  const runtime = useRuntime();
  const [tiles, setTiles] = useState<readonly ListedTile[]>([]);
  const list = useRef<TileList>(undefined);
  const openSource = useRef<() => TileList["source"]>(undefined); // For the surface of `list`.
  const layout = useRef({ height: 0, contentHeight: 0, offset: 0, appendTime: -Infinity });
  const focusedRuntime = useRef<Runtime>(undefined);
  // FlatList needs the same callbacks for its whole life, which starts before the device is open.
  const [tracker] = useState(
    () =>
      new ListTracker(
        {
          recordTap: (tile) => focusedRuntime.current?.device.recordTap(tile),
          recordSkip: (tile) => focusedRuntime.current?.device.recordSkip(tile),
          recordDwell: (tile, dwellMs) => focusedRuntime.current?.device.recordDwell(tile, dwellMs),
        },
        { columnCount },
      ),
  );

  /** Append a row once the previous one is laid out. FlatList's `onEndReached` can leave a short list unfilled. */
  function fillScreen(change: Partial<typeof layout.current>): void {
    const { height, contentHeight, offset, appendTime } = Object.assign(layout.current, change);
    const isFilled = contentHeight >= offset + (1 + LOOKAHEAD_SCREEN_FRACTION) * height;
    if (isFilled || !list.current?.tiles.length || performance.now() < appendTime + LAYOUT_TIMEOUT_MS) return;
    layout.current.appendTime = performance.now();
    list.current.appendTiles(columnCount);
  }

  function restartFeed(): void {
    tracker.clear();
    // A surface may have no items left that it has not shown.
    if (list.current && openSource.current) list.current.source = openSource.current();
    list.current?.clear();
    list.current?.appendTiles(FIRST_ROW_COUNT * columnCount);
  }

  useEffect(() => {
    if (!runtime) return;
    openSource.current = surface && (() => runtime.device.openSurface(surface.name, surface.filter));
    const ownList = (list.current = new TileList(runtime.device, setTiles, openSource.current?.()));
    ownList.clear(); // The tiles of another filter must not wait for the sync.
    // The session would repeat tiles that precede it.
    void runtime
      .enableSessions()
      .then(() => runtime.device.waitForSlate(PRICE_TIMEOUT_MS))
      .then(() => list.current === ownList && restartFeed());
    return () => {
      ownList.close();
      list.current = undefined;
    };
  }, [runtime, JSON.stringify(surface)]);

  useEffect(() => {
    if (!runtime || !isFocused) return;
    tracker.setPaused(true); // Discards a dwell that began before the device was open.
    runtime.addTracker(tracker);
    focusedRuntime.current = runtime;
    return () => {
      runtime.removeTracker(tracker);
      focusedRuntime.current = undefined;
    };
  }, [runtime, isFocused]);

  return {
    listProps: {
      ...tracker.listProps,
      data: tiles,
      numColumns: columnCount,
      onLayout: ({ nativeEvent }: LayoutChangeEvent) => fillScreen({ height: nativeEvent.layout.height }),
      onContentSizeChange: (_: number, contentHeight: number) =>
        fillScreen({ contentHeight, appendTime: -Infinity }),
      onScroll(event: NativeSyntheticEvent<NativeScrollEvent>) {
        tracker.listProps.onScroll(event);
        fillScreen({ offset: event.nativeEvent.contentOffset.y });
      },
    },
    recordTap: (tile: Tile) => tracker.recordTap(tile),
    hideTile: (tile: Tile) => list.current?.hideItem(tile.itemId),
    /** Return what favours `tile`, one reason a line. It is empty in a release build. */
    explainTile: (tile: Tile) => (__DEV__ && runtime ? runtime.device.explainTile(tile).join("\n") : ""),
    restartFeed,
  };
}
