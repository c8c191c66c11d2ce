/** Lets a browser compile the event path before the first event. See journal/event-latency.md. */

import { Feed } from "./feed.js";
import type { DeviceState } from "./state.js";

const EVENT_COUNT = 24;

const waitUntilIdle = () => new Promise((resolve) => requestIdleCallback(resolve));

/** While the page is idle, rank for invented events in a feed of their own, which has none of the shopper's. */
export async function warmUpEventPath({ images, feed: { pool } }: DeviceState): Promise<void> {
  if (!globalThis.document || !globalThis.requestIdleCallback) return;
  await waitUntilIdle();
  const feed = new Feed(images);
  feed.installPool({ ...pool, relatives: new Map() });
  for (let index = 0; index < EVENT_COUNT; index++) {
    await waitUntilIdle();
    const [first, second] = feed.getNextTiles(2);
    if (!second) return;
    feed.recordEvent(first, "skip", 0);
    if (index % 4 === 0) feed.recordView(second.itemId, second.item);
    else feed.recordEvent(second, "dwell", 0.5);
  }
}
