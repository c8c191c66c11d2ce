/** The `personal_slates` vectors. sdk/conformance/personal_slates.py defines their calls. */

import type { Cache } from "../src/device/cache.js";
import { createPool, withholdPersonalRows } from "../src/device/candidates.js";
import { runSteps } from "../src/device/clock.js";
import { Feed, type Tile } from "../src/device/feed.js";
import { ImagePlanner } from "../src/device/images.js";
import { type PersonalSlate, mergePersonalSlate } from "../src/device/personal-slate.js";
import { computeDwellStrength } from "../src/model/history.js";

export function evaluatePersonalSlates(
  calls: [string, any][],
  installResponse: (cache: Cache, body: string) => Cache,
) {
  const feed = new Feed(new ImagePlanner({} as never));
  const results: unknown[][] = [];
  let slate: PersonalSlate | undefined;
  let tiles: Tile[] = [];
  const getCursor = () => `0.${slate?.cursor ?? ""}`;
  function setSlate(encoded: string): string {
    try {
      const merged = mergePersonalSlate(slate, getCursor(), encoded);
      slate = merged ?? slate;
      return merged ? "accepted" : "ignored";
    } catch {
      return "invalid";
    }
  }
  for (const [name, argument] of calls) {
    if (name === "record_dwell") feed.recordEvent(tiles[argument], "dwell", computeDwellStrength(9000));
    else if (name === "get_next_tiles") {
      tiles = feed.getNextTiles(argument);
      results.push(
        tiles.map(({ itemId, price, item }) => `${itemId}|${price}|${Number(item.vector.some(Boolean))}`),
      );
    } else {
      const outcome = name === "install" ? "accepted" : setSlate(argument);
      const cache = name === "install" ? installResponse(feed.pool.cache, argument) : feed.pool.cache;
      const pool = runSteps(createPool(cache, 0, feed.pool, undefined, slate));
      feed.installPool(pool);
      withholdPersonalRows(pool, feed.withdrawals);
      const itemCount = pool.personalRows.filter((row) => pool.isListed[row]).length;
      results.push([outcome, getCursor(), itemCount, pool.lacksPersonalItems]);
    }
  }
  return { results };
}
