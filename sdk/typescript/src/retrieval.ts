/** Choosing the few hundred rows that the model scores. docs/model.md is the specification. */

import { COLUMNS, TEXT_COLUMNS, readValues } from "./blocks.js";
import { type BehaviourEvent, MIN_ANCHOR_STRENGTH, findAnchors } from "./history.js";
import type { Item } from "./items.js";
import { type Pool, findSlots, findStart, sortSlots } from "./pool.js";
import { MAX_SLOT_COUNT } from "./tables.js";

export const CANDIDATE_COUNT = 192;
export const MAX_CLOSENESS = 16;

const NEIGHBOUR_COUNTS = [48, 24, 12, 12]; // For each anchor, newest first.
const CATEGORY_SCAN_COUNT = 256;
const BRAND_SCAN_COUNT = 128;
const IDENTIFIER_SCAN_RADIUS = 128;
const CATEGORY_AFFINITY = 96;
const BRAND_AFFINITY = 48;
const CLOSENESS_AFFINITY = 8;
const AFFINITY_LIMIT = 1024;
const CACHED_ITEM_COUNT = 32;
const INTEREST_CATEGORY_COUNT = 6;
const ROWS_PER_CATEGORY = 4;
const DISCOVERY_SCAN_COUNT = 320;

// Working memory, zero between calls except `sortKeys`. Allocating it for each event would cause frequent garbage collections.
const scannedBits = new Int32Array(MAX_SLOT_COUNT / 32);
const sortKeys = new Uint16Array(MAX_SLOT_COUNT);
const categoryCounts = new Uint16Array(1 << 16);
const takenRows = new Uint8Array(2 * MAX_SLOT_COUNT);

export const computeCloseness = (offset: number) =>
  offset > 65535 || offset < -65535 ? 0 : Math.clz32(offset < 0 ? -offset : offset) - (32 - MAX_CLOSENESS);

/** Return the held slots that the server related to `item`; none unless the library holds it. */
export function findRelatedSlots(pool: Pool, { identifierCode, itemNumber }: Item): number[] {
  const slot = findSlots(pool, "identifierCode", identifierCode).find(
    (each) => pool.columns.itemNumber[each] === itemNumber,
  );
  const slots: number[] = [];
  if (slot === undefined) return slots;
  readValues(pool.blocks, COLUMNS.relatedSlots, slot).forEach((value: number) => {
    if (value > 0 && value <= pool.slotCount && readValues(pool.blocks, TEXT_COLUMNS.display, value - 1)[0])
      slots.push(value - 1);
  });
  return slots;
}

/** Return the distinct slots of `scans` in ascending order. */
function mergeScans(scans: Uint16Array[], slotCount: number): number[] {
  const bits = scannedBits;
  const slots = [];
  for (const scan of scans) {
    for (let index = scan.length - 1; index >= 0; index--) {
      const slot = scan[index];
      bits[slot >> 5] |= 0x80000000 >>> slot;
    }
  }
  for (let index = 0, end = slotCount / 32; index < end; index++) {
    for (let word = bits[index]; word !== 0; bits[index] = 0) {
      const bit = Math.clz32(word);
      slots.push(32 * index + bit);
      word ^= 0x80000000 >>> bit;
    }
  }
  return slots;
}

function computeNeighbours(pool: Pool, { identifierCode, category, brand, priceBucket }: Item): Uint16Array {
  const start = findStart(pool, "identifierCode", identifierCode);
  const scans = [
    pool.orders.identifierCode.subarray(
      Math.max(start - IDENTIFIER_SCAN_RADIUS, 0),
      start + IDENTIFIER_SCAN_RADIUS,
    ),
  ];
  if (category) scans.push(findSlots(pool, "category", category).subarray(0, CATEGORY_SCAN_COUNT));
  if (brand) scans.push(findSlots(pool, "brand", brand).subarray(0, BRAND_SCAN_COUNT));
  const slots = mergeScans(scans, pool.slotCount);
  const {
    identifierCode: codes,
    category: categories,
    brand: brands,
    priceBucket: prices,
    popularity,
  } = pool.columns;
  for (let index = slots.length - 1; index >= 0; index--) {
    const slot = slots[index];
    const price = prices[slot];
    const priceDistance = price > priceBucket ? price - priceBucket : priceBucket - price;
    let affinity = popularity[slot] + CLOSENESS_AFFINITY * computeCloseness(codes[slot] - identifierCode);
    if (price && priceBucket && priceDistance < MAX_CLOSENESS)
      affinity += CLOSENESS_AFFINITY * (MAX_CLOSENESS - priceDistance);
    if (category && categories[slot] === category) affinity += CATEGORY_AFFINITY;
    if (brand && brands[slot] === brand) affinity += BRAND_AFFINITY;
    sortKeys[slot] = AFFINITY_LIMIT - 1 - affinity;
  }
  return sortSlots(slots, sortKeys, AFFINITY_LIMIT);
}

/** Return slots by descending affinity to `item`. With the cache, an event computes them for at most one item. */
function findNeighbours(pool: Pool, item: Item): Uint16Array {
  const { neighbours } = pool;
  if (!neighbours.has(item)) {
    if (neighbours.size === CACHED_ITEM_COUNT) neighbours.delete(neighbours.keys().next().value!);
    neighbours.set(item, computeNeighbours(pool, item));
  }
  return neighbours.get(item)!;
}

export type RowFilter = (row: number) => boolean;

/** Append to `result` the first `count` of `rows` that are available and not yet taken. */
function takeRows(result: number[], rows: ArrayLike<number>, count: number, isAvailable: RowFilter): void {
  const isTaken = takenRows;
  for (let index = 0, end = rows.length; index < end && count > 0; index++) {
    const row = rows[index];
    if (isTaken[row] || !isAvailable(row)) continue;
    isTaken[row] = 1;
    result.push(row);
    count--;
  }
}

function releaseRows(rows: number[], categories: ArrayLike<number>): void {
  for (let index = rows.length - 1; index >= 0; index--) {
    const row = rows[index];
    takenRows[row] = categoryCounts[categories[row]] = 0;
  }
}

/** Return `count` distinct available rows, or all if there are fewer. `count` is at least CANDIDATE_COUNT. */
export function retrieveRows(
  pool: Pool,
  interests: BehaviourEvent[],
  isAvailable: RowFilter,
  count = CANDIDATE_COUNT,
): number[] {
  const categories = pool.columns.category;
  const rows: number[] = [];
  findAnchors(interests).forEach(({ item }, index) => {
    takeRows(rows, findRelatedSlots(pool, item), Infinity, isAvailable);
    takeRows(rows, findNeighbours(pool, item), NEIGHBOUR_COUNTS[index], isAvailable);
  });
  const slateRowsByCategory = new Map<number, number[]>();
  for (
    let index = interests.length - 1;
    index >= 0 && slateRowsByCategory.size < INTEREST_CATEGORY_COUNT;
    index--
  ) {
    const { item, strength } = interests[index];
    if (item.category && strength >= MIN_ANCHOR_STRENGTH) slateRowsByCategory.set(item.category, []);
  }
  for (const row of pool.slateRows) slateRowsByCategory.get(categories[row])?.push(row);
  slateRowsByCategory.forEach((slateRows, category) => {
    takeRows(rows, slateRows, ROWS_PER_CATEGORY, isAvailable);
    takeRows(rows, findSlots(pool, "category", category), ROWS_PER_CATEGORY, isAvailable);
  });
  const scanned: number[] = [];
  const scanCount = Math.max(count, DISCOVERY_SCAN_COUNT);
  takeRows(scanned, pool.slateRows, scanCount, isAvailable);
  takeRows(scanned, pool.orders.popularity, scanCount - scanned.length, isAvailable);
  releaseRows(rows, categories);
  const excess: number[] = [];
  for (let index = 0; index < scanned.length && rows.length < count; index++) {
    const row = scanned[index];
    (categoryCounts[categories[row]]++ < ROWS_PER_CATEGORY ? rows : excess).push(row);
  }
  releaseRows(scanned, categories);
  return rows.concat(excess).slice(0, count);
}

/** Return the first `count` available rows in server order. */
export function listServerOrder(pool: Pool, isAvailable: RowFilter, count: number): number[] {
  const rows: number[] = [];
  takeRows(rows, pool.slateRows, count, isAvailable);
  for (let slot = 0; slot < pool.slotCount && rows.length < count; slot++)
    if (!takenRows[slot] && isAvailable(slot)) rows.push(slot);
  releaseRows(rows, pool.columns.category);
  return rows;
}
