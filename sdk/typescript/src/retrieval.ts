/** Choosing the few hundred rows that the model scores. splitrank/model/retrieval.py specifies it. */

import { COLUMNS, TEXT_COLUMNS, readValues } from "./blocks.js";
import { type BehaviourEvent, MIN_ANCHOR_STRENGTH, findAnchors } from "./history.js";
import type { Item } from "./items.js";
import { type Pool, type Relatives, findSlots, findStart, sortSlots } from "./pool.js";
import { MAX_SLOT_COUNT } from "./tables.js";

export const MAX_CLOSENESS = 16;
export const CLOSE_DISTANCE = 32768;

const CANDIDATE_COUNT = 192;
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
const categoryCounts = new Uint8Array(1 << 16);
const takenRows = new Uint8Array(2 * MAX_SLOT_COUNT);

/** The closeness of two identifier codes by their distance. It is 0 from CLOSE_DISTANCE on. */
export const CLOSENESS = new Uint8Array(CLOSE_DISTANCE);
for (let closeness = 1; closeness <= MAX_CLOSENESS; closeness++)
  CLOSENESS.fill(closeness, 0, 2 ** (MAX_CLOSENESS - closeness));

/** Return the held slots that the server related to `item`; none unless the library holds it. */
function findRelatedSlots(pool: Pool, { identifierCode, itemNumber }: Item): number[] {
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
function mergeScans(scans: Uint16Array[], slotCount: number): Uint16Array {
  const bits = scannedBits;
  const { clz32 } = Math;
  const slots = new Uint16Array(scans.reduce((sum, scan) => sum + scan.length, 0));
  let count = 0;
  for (const scan of scans) {
    for (let index = scan.length - 1; index >= 0; index--) {
      const slot = scan[index];
      bits[slot >> 5] |= 1 << ~slot;
    }
  }
  for (let index = 0, end = slotCount / 32; index < end; index++) {
    for (let word = bits[index]; word !== 0; bits[index] = 0) {
      const bit = clz32(word);
      slots[count++] = 32 * index + bit;
      word ^= 1 << (31 - bit);
    }
  }
  return slots.subarray(0, count);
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
    const offset = codes[slot] - identifierCode;
    const distance = offset < 0 ? -offset : offset;
    let affinity = popularity[slot];
    if (distance < CLOSE_DISTANCE) affinity += CLOSENESS_AFFINITY * CLOSENESS[distance];
    if (price && priceBucket && priceDistance < MAX_CLOSENESS)
      affinity += CLOSENESS_AFFINITY * (MAX_CLOSENESS - priceDistance);
    if (category && categories[slot] === category) affinity += CATEGORY_AFFINITY;
    if (brand && brands[slot] === brand) affinity += BRAND_AFFINITY;
    sortKeys[slot] = AFFINITY_LIMIT - 1 - affinity;
  }
  return sortSlots(slots, sortKeys, AFFINITY_LIMIT);
}

/** With the cache, an event computes the relatives of at most one item. */
export function findRelatives(pool: Pool, item: Item): Relatives {
  const { relatives } = pool;
  if (!relatives.has(item)) {
    if (relatives.size === CACHED_ITEM_COUNT) relatives.delete(relatives.keys().next().value!);
    const relatedSlots = findRelatedSlots(pool, item);
    relatives.set(item, {
      relatedSlots,
      relatedNumbers: new Set(relatedSlots.map((slot) => pool.columns.itemNumber[slot])),
    });
  }
  return relatives.get(item)!;
}

export type RowFilter = (row: number) => boolean;

/** Distinct available rows. Only one list may exist until its `release`. */
class RowList {
  readonly rows: Int32Array;
  length = 0;

  constructor(
    capacity: number,
    private readonly isAvailable: RowFilter,
  ) {
    this.rows = new Int32Array(capacity);
  }

  /** Append the first `count` of `source` that are available and not yet taken. */
  takeRows(source: ArrayLike<number>, count: number): void {
    const { rows, isAvailable } = this;
    const isTaken = takenRows;
    let { length } = this;
    for (
      let index = 0, sourceLength = source.length, end = length + count;
      index < sourceLength && length < end;
      index++
    ) {
      const row = source[index];
      if (isTaken[row] || !isAvailable(row)) continue;
      isTaken[row] = 1;
      rows[length++] = row;
    }
    this.length = length;
  }

  /**
   * Fill the list from the first DISCOVERY_SCAN_COUNT remaining rows of `sources`: first with those among the first
   * ROWS_PER_CATEGORY of their category, and then with the others.
   */
  takeDiverseRows(sources: ArrayLike<number>[], categories: ArrayLike<number>): void {
    const { rows, isAvailable } = this;
    const [isTaken, counts, excess] = [takenRows, categoryCounts, new Int32Array(DISCOVERY_SCAN_COUNT)];
    let [length, excessCount, remainingCount] = [this.length, 0, DISCOVERY_SCAN_COUNT];
    for (const source of sources) {
      for (
        let index = 0, end = source.length;
        index < end && remainingCount > 0 && length < CANDIDATE_COUNT;
        index++
      ) {
        const row = source[index];
        if (isTaken[row] || !isAvailable(row)) continue;
        const category = categories[row];
        isTaken[row] = 1;
        remainingCount--;
        if (counts[category] === ROWS_PER_CATEGORY) {
          excess[excessCount++] = row;
        } else {
          counts[category]++;
          rows[length++] = row;
        }
      }
    }
    this.length = Math.min(length + excessCount, CANDIDATE_COUNT);
    rows.set(excess.subarray(0, this.length - length), length);
    counts.fill(0);
  }

  release(): Int32Array {
    takenRows.fill(0);
    return this.rows.subarray(0, this.length);
  }
}

/** Return CANDIDATE_COUNT distinct available rows, or all if there are fewer. */
export function retrieveRows(pool: Pool, interests: BehaviourEvent[], isAvailable: RowFilter): Int32Array {
  const list = new RowList(CANDIDATE_COUNT, isAvailable);
  findAnchors(interests).forEach(({ item }, index) => {
    const relatives = findRelatives(pool, item);
    list.takeRows(relatives.relatedSlots, Infinity);
    list.takeRows((relatives.neighbours ??= computeNeighbours(pool, item)), NEIGHBOUR_COUNTS[index]);
  });
  const categories = new Set<number>();
  for (let index = interests.length - 1; index >= 0 && categories.size < INTEREST_CATEGORY_COUNT; index--) {
    const { item, strength } = interests[index];
    if (item.category && strength >= MIN_ANCHOR_STRENGTH) categories.add(item.category);
  }
  categories.forEach((category) => {
    list.takeRows(pool.slateRowsByCategory.get(category) ?? [], ROWS_PER_CATEGORY);
    list.takeRows(findSlots(pool, "category", category), ROWS_PER_CATEGORY);
  });
  list.takeDiverseRows([pool.slateRows, pool.orders.popularity], pool.columns.category);
  return list.release();
}

/** Return the first `count` available rows in server order. */
export function listServerOrder(pool: Pool, isAvailable: RowFilter, count: number): Int32Array {
  const list = new RowList(count, isAvailable);
  list.takeRows(pool.slateRows, count);
  list.takeRows(pool.orders.slot, count - list.length);
  return list.release();
}
