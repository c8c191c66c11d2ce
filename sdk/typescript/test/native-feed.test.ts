/** The feed that the Kotlin and Swift hosts display. */

import { expect, test } from "vitest";
import { HostFeed } from "../native/feed.js";
import { AppSessions } from "../src/device/app-sessions.js";
import { phone, runFor } from "./phone.js";

const ROW_HEIGHT = 100;

test("a feed appends a row again after its last row was removed", async () => {
  const sessions = new AppSessions(phone.device, { isInBackground: () => false, isMetered: () => false });
  const listedTiles: { key: string; itemId: string }[] = [];
  const feed = new HostFeed(sessions, 1, phone.device, ({ start, end, tiles }: any) =>
    listedTiles.splice(start, end - start, ...tiles),
  );
  const scrollToEnd = () =>
    feed.recordLayout([{ key: listedTiles.at(-1)!.key, top: 0, height: ROW_HEIGHT }], ROW_HEIGHT);
  await runFor(5);
  scrollToEnd();
  expect(listedTiles).toHaveLength(3);
  feed.hideItem(listedTiles[2].itemId);
  scrollToEnd();
  expect(listedTiles).toHaveLength(3);
  feed.close();
});
