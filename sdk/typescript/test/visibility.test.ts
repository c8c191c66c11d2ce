import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { ListTracker, type Tile } from "../src/index.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

function createList(columnCount = 1) {
  const events: string[] = [];
  const device = {
    recordTap: ({ itemId }: Tile) => void events.push(`tap ${itemId}`),
    recordSkip: ({ itemId }: Tile) => void events.push(`skip ${itemId}`),
    recordDwell: ({ itemId }: Tile, dwellMs: number) => void events.push(`dwell ${itemId} ${dwellMs}`),
  };
  const tracker = new ListTracker(device, { columnCount });
  const scrollTo = (itemIds: string, restMs: number) => {
    tracker.listProps.onScroll();
    const viewableItems = [...itemIds].map((itemId) => ({ item: { itemId } as Tile }));
    tracker.listProps.onViewableItemsChanged({ viewableItems });
    vi.advanceTimersByTime(restMs);
  };
  return { events, tracker, scrollTo };
}

test("a tile that scrolls away is skipped once", () => {
  const { events, scrollTo } = createList();
  for (const itemIds of ["abc", "bcd", "abc", "cde"]) scrollTo(itemIds, 600);
  expect(events).toEqual(["skip a", "skip d", "skip b"]);
});

test("a stop is a dwell on the middle row, half as long on the row above, and no skip of the others", () => {
  const { events, scrollTo } = createList(2);
  scrollTo("abcdef", 6000);
  scrollTo("ghijkl", 100);
  expect(events).toEqual(["dwell a 3000", "dwell b 3000", "dwell c 6000", "dwell d 6000"]);
});

test.each([
  [0, ["dwell b 2000", "dwell a 4000"]],
  [20, ["dwell a 2000", "dwell b 4000"]],
  [300, ["dwell a 2000", "dwell b 4000"]],
])("a stop at offset %i gives %j", (y, expected) => {
  const { events, tracker, scrollTo } = createList();
  scrollTo("abc", 0);
  tracker.listProps.onScroll({ nativeEvent: { contentOffset: { y }, layoutMeasurement: { height: 600 } } });
  vi.advanceTimersByTime(4000);
  tracker.endFocus();
  expect(events).toEqual(expected);
});

test("slow continuous scrolling is no dwell", () => {
  const { events, tracker, scrollTo } = createList();
  scrollTo("a", 0);
  for (let step = 0; step < 60; step++) {
    vi.advanceTimersByTime(100);
    tracker.listProps.onScroll();
  }
  scrollTo("b", 0);
  expect(events).toEqual(["skip a"]);
});

test("a tap ends the stop, which then counts for no other tile", () => {
  const { events, tracker, scrollTo } = createList(2);
  scrollTo("ab", 3000);
  tracker.recordTap({ itemId: "b" } as Tile);
  vi.advanceTimersByTime(60_000);
  scrollTo("cd", 0);
  expect(events).toEqual(["dwell b 3000", "tap b"]);
});

test("a dwell is bounded, and time while the feed is covered does not count", () => {
  const { events, tracker, scrollTo } = createList();
  scrollTo("a", 3_600_000);
  scrollTo("b", 100);
  tracker.endFocus();
  vi.advanceTimersByTime(60_000);
  scrollTo("c", 0);
  expect(events).toEqual(["dwell a 15000", "skip b"]);
});

test("a paused list has no dwell, and a rest after the pause is one", () => {
  const { events, tracker, scrollTo } = createList();
  tracker.setPaused(true);
  scrollTo("a", 10_000);
  tracker.setPaused(false);
  vi.advanceTimersByTime(2000);
  scrollTo("b", 0);
  expect(events).toEqual(["dwell a 2000"]);
});
