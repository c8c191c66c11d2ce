/** The `surfaces`, `identities` and `counters` vectors. sdk/conformance/surfaces.py defines their calls. */

import { type Cache, EMPTY_CACHE } from "../src/device/cache.js";
import { createPool } from "../src/device/candidates.js";
import { runSteps } from "../src/device/clock.js";
import { selectSource } from "../src/device/counters.js";
import { Device } from "../src/device/device.js";
import { Feed, type Tile } from "../src/device/feed.js";
import { ImagePlanner } from "../src/device/images.js";
import { toHex } from "./support.js";

const toCamelCase = (name: string) => name.replace(/_[a-z]/g, (match) => match[1].toUpperCase());
const formatTile = ({ itemId, price, surface }: Tile) => `${itemId}|${price}|${surface}`;

export function evaluateSurfaces(
  { body, unix_time, calls }: any,
  installResponse: (cache: Cache, body: string) => Cache,
) {
  const feed = new Feed(new ImagePlanner({} as never));
  const priceTime = Date.now() / 1000;
  let cache = EMPTY_CACHE;
  function installBody(responseBody: string) {
    cache = installResponse(cache, responseBody);
    feed.installPool(
      runSteps(createPool({ ...cache, priceTime, clockOffset: unix_time - priceTime }, priceTime)),
    );
  }
  installBody(body);
  const device = new (Device as any)({ feed }, new Set());
  const feeds: Record<string, any> = { "": device };
  const results: string[][] = [];
  let tiles: Tile[] = [];
  for (const call of calls) {
    const [name, ...values] = JSON.parse(toCamelCase(JSON.stringify(call)));
    if (name === "openSurface") feeds[values[0]] = device.openSurface(...values);
    else if (name === "startSession") (feed.endSession(), feed.startSession());
    else if (name === "setRelatedItems") device.setRelatedItems(call[1]);
    else if (name === "install") installBody(call[1]);
    else if (name === "advanceClock") feed.pool.cache.clockOffset += values[0];
    else if (name === "refreshTiles")
      results.push(tiles.flatMap((tile) => device.refreshTile(tile) ?? []).map(formatTile));
    else if (name === "takeCounters") {
      const counted = feed.takeSession().tiles;
      for (const source of values[0].map((each: number) => selectSource(cache.cursor, unix_time, each)))
        results.push(
          values[1].map((each: number) =>
            toHex(counted.encodeCounter(counted.sampleOutcome(source, each), source)),
          ),
        );
    } else if (name === "rankItems")
      results.push(
        device.rankItems(values[0], { orderWeight: values[1] }).map((each: any) => each.itemId ?? each),
      );
    else if (name.startsWith("get")) {
      tiles = (name === "getNextTiles" ? feeds[values.shift()] : device)[name](...values);
      results.push(tiles.map(formatTile));
    } else if (typeof values[0] === "string") device[name](...values);
    else if (values[0] < tiles.length) device[name](tiles[values[0]], ...values.slice(1));
  }
  return { results };
}
