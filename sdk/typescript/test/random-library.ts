/** Seeded random libraries and events. */

import { EMPTY_CACHE, applySyncResponse } from "../src/device/cache.js";
import { type Pool, createPool } from "../src/device/candidates.js";
import { runSteps } from "../src/device/clock.js";
import { createEvent, dropVector } from "../src/model/history.js";
import { getItem } from "../src/protocol/items.js";
import { decodeSyncBody } from "../src/protocol/sync-body.js";
import {
  type SlateOptions,
  createItems,
  createRange,
  createSlate,
  encodeLines,
  encodePlanes,
} from "./gateway.js";

const BLOCK_COUNT = 4;
export const SLOTS = createRange(0, 256 * BLOCK_COUNT);

type DrawInteger = (end: number) => number;
export const createRandom =
  (seed: number): DrawInteger =>
  (end) =>
    (seed = (seed * 48271) % 2147483647) % end;

export const drawPrices = (draw: DrawInteger, slots: number[]) =>
  encodeLines(slots.map(() => (draw(9) ? `${1 + draw(200)}` : "")));

export function installUpdates(updates: SlateOptions["updates"], previous?: Pool): Pool {
  const keptBlockCount = previous ? BLOCK_COUNT : 0;
  const body = createSlate({
    blockCount: BLOCK_COUNT,
    vectorBlockCount: BLOCK_COUNT,
    keptBlockCount,
    updates,
  });
  const cache = runSteps(
    applySyncResponse(previous?.cache ?? EMPTY_CACHE, runSteps(decodeSyncBody(body)), 0),
  );
  return runSteps(createPool(cache, 0, previous));
}

export function drawPool(draw: DrawInteger, itemNumbers = SLOTS): Pool {
  const drawColumn = (end: number) => SLOTS.map(() => draw(end));
  return installUpdates([
    {
      ...createItems(SLOTS),
      attributes: encodePlanes([4, itemNumbers], [2, drawColumn(5)], [1, drawColumn(5)], [2, drawColumn(5)]),
      priors: encodePlanes([1, drawColumn(256)], [1, drawColumn(120)]),
      prices: drawPrices(draw, SLOTS),
      relatedSlots: encodePlanes(
        [1, SLOTS.map(() => 8)],
        [2, createRange(0, 8).flatMap(() => drawColumn(SLOTS.length))],
      ),
    },
  ]);
}

export const drawEvents = (draw: DrawInteger, { columns }: Pool, eventCount: number) =>
  createRange(0, eventCount).map(() => {
    const kind = (["skip", "tap", "dwell", "view"] as const)[draw(4)];
    const strength = kind === "dwell" ? draw(100) / 100 : Number(kind !== "skip");
    const event = createEvent(getItem(columns, draw(SLOTS.length)), kind, strength);
    return draw(5) ? event : dropVector(event);
  });
