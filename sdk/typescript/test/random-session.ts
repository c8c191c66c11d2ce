/** Seeded sessions on a random library with campaigns, for comparing the kernels with the interpreter. */

import { createPool } from "../src/device/candidates.js";
import { runSteps } from "../src/device/clock.js";
import { Feed } from "../src/device/feed.js";
import { ImagePlanner } from "../src/device/images.js";
import { selectSimilarTiles } from "../src/device/surfaces.js";
import { WEIGHT_COUNT } from "../src/model/weights.js";
import { BOOST, BURY, PIN } from "../src/protocol/messages.js";
import { createRange, selectSlots } from "./gateway.js";
import { SLOTS, createRandom, drawPool, drawPrices, installUpdates } from "./random-library.js";

const EVENT_COUNT = 120;

/** Return the identifiers of all tiles, and the exact scores of some rows after each event. */
export function playSessions(seed: number): string[] {
  const draw = createRandom(seed);
  const weights = createRange(0, WEIGHT_COUNT).map(() => (draw(129) - 64) / 32);
  const campaigns = [BOOST, BURY, PIN].map((action, index): any => ({
    ...{ action, campaignId: index + 1, interval: 5, positions: [2, 30], label: "Sponsored" },
    ...{ startTime: 0, endTime: 0, dailyCap: 0 },
    itemNumbers: new Uint8Array(Uint32Array.from({ length: 60 }, () => draw(SLOTS.length)).buffer),
  }));
  const feed = new Feed(new ImagePlanner({} as never));
  const installPool = ({ cache } = feed.pool) => {
    const cursor: any = { ...cache.cursor, isRerankingEnabled: true, rules: { campaigns } };
    feed.installPool(runSteps(createPool({ ...cache, cursor, weights }, 0, feed.pool)));
  };
  installPool(drawPool(draw));
  const results: string[] = [];
  for (let index = 0; index < EVENT_COUNT; index++) {
    const tiles = feed.getNextTiles(1 + draw(4));
    const [tile, choice] = [tiles[draw(tiles.length)], draw(20)];
    const slots = SLOTS.filter(() => choice === 0 && draw(4) === 0);
    if (choice === 0)
      installPool(installUpdates([{ ...selectSlots(slots), prices: drawPrices(draw, slots) }], feed.pool));
    else if (choice === 1) (feed.endSession(), feed.startSession());
    else if (choice === 2) feed.changeExclusion("hiddenItems", tile.itemId, 256);
    else if (choice === 3)
      tiles.push(...selectSimilarTiles(feed, { name: tile.itemId, item: tile.item } as any, 5));
    else if (choice < 7) feed.recordEvent(tile, "tap", 1);
    else feed.recordEvent(tile, "dwell", choice < 12 ? 0 : draw(100) / 100);
    const scorer = feed.createScorer()!;
    const scores = scorer.scoreRows(Int32Array.from({ length: 8 }, () => draw(SLOTS.length)));
    scorer.release();
    results.push(`${tiles.map((each) => each.itemId + each.label)} ${scores}`);
  }
  return results;
}
