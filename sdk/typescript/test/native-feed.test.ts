/** The feed that the Kotlin and Swift hosts display. */

import { expect, onTestFinished, test } from "vitest";
import { HostFeed } from "../native/feed.js";
import { AppSessions } from "../src/device/app-sessions.js";
import type { SurfaceFilter } from "../src/index.js";
import { phone, runFor } from "./phone.js";

const ROW_HEIGHT = 100;

async function openFeed(surface?: { name: string; filter: SurfaceFilter }) {
  const sessions = new AppSessions(phone.device, { isInBackground: () => false, isMetered: () => false });
  const tiles: { key: string; itemId: string }[] = [];
  const feed = new HostFeed(sessions, 1, surface, (splice: any) =>
    tiles.splice(splice.start, splice.end - splice.start, ...splice.tiles),
  );
  onTestFinished(() => feed.close());
  const scrollToEnd = () =>
    feed.recordLayout([{ key: tiles.at(-1)!.key, top: 0, height: ROW_HEIGHT }], ROW_HEIGHT);
  await runFor(5);
  return { feed, tiles, scrollToEnd };
}

test("a feed appends a row again after its last row was removed", async () => {
  const { feed, tiles, scrollToEnd } = await openFeed();
  scrollToEnd();
  expect(tiles).toHaveLength(3);
  feed.hideItem(tiles[2].itemId);
  scrollToEnd();
  expect(tiles).toHaveLength(3);
});

test("a surface that was scrolled to its end has tiles after a restart", async () => {
  const { feed, tiles, scrollToEnd } = await openFeed({ name: "page", filter: { category: "c3" } });
  for (let index = 0; index < 30; index++) scrollToEnd();
  expect(tiles).toHaveLength(26);
  feed.restart();
  expect(tiles).toHaveLength(2);
});

test("a home feed that has shown every item has each once more after a restart, or in a new list", async () => {
  const { feed, tiles, scrollToEnd } = await openFeed();
  const rowCount = 5;
  feed.hideItem(tiles[0].itemId);
  const itemCount = 1 + phone.device.getNextTiles(100_000).length;
  feed.restart();
  for (let index = 0; index < rowCount; index++) scrollToEnd();
  expect(tiles).toHaveLength(2 + rowCount);
  const itemIds = [...tiles, ...phone.device.getNextTiles(100_000)].map(({ itemId }) => itemId);
  expect([itemIds.length, new Set(itemIds).size]).toEqual([itemCount, itemCount]);
  expect((await openFeed()).tiles).toHaveLength(2);
});

test("a home feed that is restarted one item before its end shows no item twice", async () => {
  const { feed, tiles } = await openFeed();
  const itemCount = 2 + phone.device.getNextTiles(100_000).length;
  feed.restart();
  phone.device.getNextTiles(itemCount - 3);
  feed.restart();
  const itemIds = [...tiles, ...phone.device.getNextTiles(100_000)].map(({ itemId }) => itemId);
  expect([tiles.length, itemIds.length, new Set(itemIds).size]).toEqual([2, itemCount, itemCount]);
});
