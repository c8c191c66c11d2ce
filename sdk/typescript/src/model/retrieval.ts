/** Choosing the few hundred rows that the model scores. splitrank/model/retrieval.py specifies it. */

import { COLUMNS, readValues } from "../device/library.js";
import { type BehaviourEvent, MIN_ANCHOR_STRENGTH, findAnchors } from "./history.js";
import type { Item } from "../protocol/items.js";
import { createRange } from "./library-index.js";
import { type Pool, type Relatives, findSlots, findStart } from "../device/candidates.js";
import type { RowFilter } from "./row-filter.js";
import { MAX_SLOT_COUNT } from "../protocol/tables.js";

export const MAX_CLOSENESS = 16;
export const CLOSE_DISTANCE = 32768;

export const CANDIDATE_COUNT = 192;

const SIMILAR_NEIGHBOUR_COUNT = 64;
const NEIGHBOUR_COUNTS = [48, 24, 12, 12]; // For each anchor, newest first.
const CATEGORY_SCAN_COUNT = 256;
const BRAND_SCAN_COUNT = 128;
const IDENTIFIER_SCAN_RADIUS = 128;
const CATEGORY_AFFINITY = 96;
const BRAND_AFFINITY = 48;
const CLOSENESS_AFFINITY = 8;
const AFFINITY_LIMIT = 256 + CATEGORY_AFFINITY + BRAND_AFFINITY + 2 * CLOSENESS_AFFINITY * MAX_CLOSENESS;
const MAX_NEIGHBOUR_COUNT = CATEGORY_SCAN_COUNT + BRAND_SCAN_COUNT + 2 * IDENTIFIER_SCAN_RADIUS;
const CACHED_ITEM_COUNT = 32;
const INTEREST_CATEGORY_COUNT = 6;
const ROWS_PER_CATEGORY = 4;
const DISCOVERY_SCAN_COUNT = 320;
const PERSONAL_COUNT = 64;
const PERSONAL_CATEGORY_COUNT = 32;

// Working memory, zero between calls. Allocating it for each event would cause frequent garbage collections.
const categoryCounts = new Uint8Array(1 << 16);
const takenRows = new Uint8Array(2 * MAX_SLOT_COUNT);

let allSlots: Uint16Array | undefined; // Only server order needs them.

/** The closeness of two identifier codes by their distance. It is 0 from CLOSE_DISTANCE on. */
export const CLOSENESS = new Uint8Array(CLOSE_DISTANCE);
for (let closeness = 1; closeness <= MAX_CLOSENESS; closeness++)
  CLOSENESS.fill(closeness, 0, 2 ** (MAX_CLOSENESS - closeness));

// By the difference of two price buckets, plus 255.
const PRICE_AFFINITIES = new Uint8Array(511).map(
  (_, index) => CLOSENESS_AFFINITY * Math.max(MAX_CLOSENESS - Math.abs(index - 255), 0),
);

/** Return what the server related to `item`, as library_index.py specifies; nothing unless the library holds it. */
export function computeRelatives(pool: Pool, { identifierCode, itemNumber }: Item): Relatives {
  const { blocks, slotCount } = pool;
  const { itemNumber: numbers, itemIdHash } = pool.columns;
  const relatedSlots: number[] = [];
  const endSlots: number[] = [];
  const endWeights: number[] = [];
  const relatedness = new Map<number, number>();
  const addRow = (slot: number, factor: number, isOwn: boolean) => {
    const values = readValues(blocks, COLUMNS.relatedSlots, slot);
    for (let index = 0; index < values.length; index++) {
      const end = values[index] - 1;
      if (end < 0 || end >= slotCount || itemIdHash[end] === 0) continue;
      const weight = (factor * 9) / (6 + index);
      relatedness.set(numbers[end], (relatedness.get(numbers[end]) ?? 0) + weight);
      endSlots.push(end);
      endWeights.push(weight);
      if (!isOwn) continue;
      relatedSlots.push(end);
      addRow(end, weight / 10, false);
    }
  };
  const slot = findSlots(pool, "identifierCode", identifierCode).find((each) => numbers[each] === itemNumber);
  if (slot !== undefined) addRow(slot, 1, true);
  return { relatedSlots, relatedness, endSlots, endWeights };
}

/** Shell sort, because a kernel cannot call the built-in one. */
function sortRange(values: Uint16Array, start: number, end: number): void {
  for (let gap = ((end - start) >> 2) | 1; gap > 0; gap = gap > 1 ? (gap / 3) | 1 : 0) {
    for (let next = start + gap; next < end; next++) {
      const value = values[next];
      let index = next;
      for (; index - gap >= start && values[index - gap] > value; index -= gap)
        values[index] = values[index - gap];
      values[index] = value;
    }
  }
}

/**
 * The neighbours of an item, in buckets of equal affinity. Retrieval reads only the best few, so a bucket is
 * sorted when it is reached.
 */
export class Neighbours {
  readonly slots = new Uint16Array(MAX_NEIGHBOUR_COUNT); // The first `length` are sorted. Some repeat.
  length = 0;
  // A linked list of entries for each affinity. Entries are numbered from 1, and 0 ends a list.
  private readonly heads = new Uint16Array(AFFINITY_LIMIT);
  private readonly nextEntries = new Uint16Array(MAX_NEIGHBOUR_COUNT + 1);
  private readonly entrySlots = new Uint16Array(MAX_NEIGHBOUR_COUNT + 1);
  private readonly affinities = new Uint16Array(MAX_NEIGHBOUR_COUNT + 1);
  private readonly priceAffinities = new Uint8Array(256); // By price bucket.
  private prices: ArrayLike<number>; // The column that `affinities` refer to.
  private entryCount = 0;
  private affinity = AFFINITY_LIMIT; // Of the last sorted bucket.

  constructor(pool: Pool, item: Item) {
    const addScan = (scan: Uint16Array) => {
      this.entrySlots.set(scan, this.entryCount + 1);
      this.entryCount += scan.length;
    };
    const start = findStart(pool, "identifierCode", item.identifierCode);
    const order = pool.orders.identifierCode;
    addScan(order.subarray(Math.max(start - IDENTIFIER_SCAN_RADIUS, 0), start + IDENTIFIER_SCAN_RADIUS));
    if (item.category) addScan(findSlots(pool, "category", item.category).subarray(0, CATEGORY_SCAN_COUNT));
    if (item.brand) addScan(findSlots(pool, "brand", item.brand).subarray(0, BRAND_SCAN_COUNT));
    if (item.priceBucket)
      this.priceAffinities.set(PRICE_AFFINITIES.subarray(256 - item.priceBucket, 511 - item.priceBucket), 1);
    this.prices = pool.columns.priceBucket;
    this.linkEntries(pool, item);
  }

  /** Move the entries whose price differs in `prices`. That is several times as fast as a new scan. */
  updatePrices(prices: ArrayLike<number>): void {
    const { heads, nextEntries, entrySlots, affinities, priceAffinities, prices: previous } = this;
    if (prices === previous) return;
    compiled: for (let entry = this.entryCount; entry > 0; entry--) {
      const slot = entrySlots[entry];
      if (prices[slot] === previous[slot]) continue;
      if (heads[affinities[entry]] === entry) heads[affinities[entry]] = nextEntries[entry];
      for (let other = heads[affinities[entry]]; other !== 0; other = nextEntries[other])
        if (nextEntries[other] === entry) nextEntries[other] = nextEntries[entry];
      const affinity = (affinities[entry] += priceAffinities[prices[slot]] - priceAffinities[previous[slot]]);
      nextEntries[entry] = heads[affinity];
      heads[affinity] = entry;
      this.length = 0;
      this.affinity = AFFINITY_LIMIT;
    }
    this.prices = prices;
  }

  /** Sort buckets until `length` is at least `minLength`, or none is left. */
  sortBuckets(minLength: number): void {
    const { slots, heads, nextEntries, entrySlots, entryCount } = this;
    let { length, affinity } = this;
    while (length < minLength && length < entryCount) {
      const start = length;
      for (let entry = heads[--affinity]; entry !== 0; entry = nextEntries[entry])
        slots[length++] = entrySlots[entry];
      sortRange(slots, start, length);
    }
    this.length = length;
    this.affinity = affinity;
  }

  private linkEntries({ columns }: Pool, item: Item): void {
    const {
      identifierCode: codes,
      category: categories,
      brand: brands,
      priceBucket: prices,
      popularity,
    } = columns;
    const { heads, nextEntries, entrySlots, affinities, priceAffinities } = this;
    const { identifierCode } = item;
    const category = item.category || -1;
    const brand = item.brand || -1;
    compiled: for (let entry = this.entryCount; entry > 0; entry--) {
      const slot = entrySlots[entry];
      const offset = codes[slot] - identifierCode;
      const distance = offset < 0 ? -offset : offset;
      let affinity = popularity[slot] + priceAffinities[prices[slot]];
      if (distance < CLOSE_DISTANCE) affinity += CLOSENESS_AFFINITY * CLOSENESS[distance];
      if (categories[slot] === category) affinity += CATEGORY_AFFINITY;
      if (brands[slot] === brand) affinity += BRAND_AFFINITY;
      affinities[entry] = affinity;
      nextEntries[entry] = heads[affinity];
      heads[affinity] = entry;
    }
  }
}

/** With the cache, an event computes the relatives of at most one item. */
export function findRelatives(pool: Pool, item: Item): Relatives {
  const { relatives } = pool;
  if (!relatives.has(item)) {
    if (relatives.size === CACHED_ITEM_COUNT) relatives.delete(relatives.keys().next().value!);
    relatives.set(item, computeRelatives(pool, item));
  }
  return relatives.get(item)!;
}

/** Distinct available rows. Only one list may exist until its `release`. */
class RowList {
  readonly rows: Int32Array;
  length = 0;

  constructor(
    capacity: number,
    private readonly available: RowFilter,
  ) {
    this.rows = new Int32Array(capacity);
  }

  /** Append the first `count` of `source` that are available and not yet taken. */
  takeRows(source: ArrayLike<number>, count: number, start = 0, sourceLength = source.length): void {
    const { rows, available } = this;
    const isTaken = takenRows;
    let { length } = this;
    compiled: for (let index = start, end = length + count; index < sourceLength && length < end; index++) {
      const row = source[index];
      if (isTaken[row] || !available.acceptsRow(row)) continue;
      isTaken[row] = 1;
      rows[length++] = row;
    }
    this.length = length;
  }

  /** Append the related slots of `item`, and `count` of its neighbours. */
  takeRelatives(pool: Pool, item: Item, count: number): void {
    const relatives = findRelatives(pool, item);
    if (relatives.relatedSlots.length > 0) this.takeRows(relatives.relatedSlots, Infinity);
    const neighbours = (relatives.neighbours ??= new Neighbours(pool, item));
    neighbours.updatePrices(pool.columns.priceBucket);
    compiled: for (let start = 0, end = this.length + count; this.length < end; start = neighbours.length) {
      neighbours.sortBuckets(start + count);
      if (neighbours.length === start) break;
      this.takeRows(neighbours.slots, end - this.length, start, neighbours.length);
    }
  }

  /**
   * Fill the list from the first DISCOVERY_SCAN_COUNT remaining rows of `sources`: first with those among the first
   * ROWS_PER_CATEGORY of their category, and then with the others.
   */
  takeDiverseRows(sources: ArrayLike<number>[], categories: ArrayLike<number>): void {
    const { rows, available } = this;
    const isTaken = takenRows;
    const counts = categoryCounts;
    const excess = new Int32Array(DISCOVERY_SCAN_COUNT);
    let { length } = this;
    let excessCount = 0;
    let remainingCount = DISCOVERY_SCAN_COUNT;
    for (const source of sources) {
      compiled: for (
        let index = 0, end = source.length;
        index < end && remainingCount > 0 && length < CANDIDATE_COUNT;
        index++
      ) {
        const row = source[index];
        if (isTaken[row] || !available.acceptsRow(row)) continue;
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
    compiled: {
      while (length > 0) counts[categories[rows[--length]]] = 0;
      while (excessCount > 0) isTaken[excess[--excessCount]] = 0;
    }
  }

  release(): Int32Array {
    const { rows } = this;
    compiled: for (let index = this.length - 1; index >= 0; index--) takenRows[rows[index]] = 0;
    return rows.subarray(0, this.length);
  }
}

/** Return CANDIDATE_COUNT distinct available rows, or all if there are fewer, and then some of `personalRows`. */
export function retrieveRows(
  pool: Pool,
  interests: BehaviourEvent[],
  available: RowFilter,
  personalRows = pool.personalRows,
): Int32Array {
  const list = new RowList(CANDIDATE_COUNT + PERSONAL_COUNT + PERSONAL_CATEGORY_COUNT, available);
  const anchors = findAnchors(interests);
  anchors.forEach(({ item }, index) => {
    list.takeRelatives(pool, item, NEIGHBOUR_COUNTS[index]);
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
  list.takeRows(personalRows, PERSONAL_COUNT);
  if (personalRows.length > PERSONAL_COUNT && anchors.length > 0) {
    const [{ item }, { category }] = [anchors[0], pool.columns];
    list.takeRows(
      personalRows.filter((row) => category[row] === item.category),
      PERSONAL_CATEGORY_COUNT,
    );
  }
  return list.release();
}

/** `hasTerm` confirms the bucket of the item's category or, if that is unknown, of its brand. */
export function retrieveSimilarRows(
  pool: Pool,
  item: Item,
  available: RowFilter,
  hasTerm: (row: number) => boolean,
): Int32Array {
  const { category, brand, identifierCode } = pool.columns;
  const { endSlots } = findRelatives(pool, item);
  const isClose = (row: number) =>
    item.brand
      ? brand[row] === item.brand && hasTerm(row)
      : Math.abs(identifierCode[row] - item.identifierCode) < CLOSE_DISTANCE;
  const isSimilar = (row: number) =>
    item.category ? category[row] === item.category && hasTerm(row) : isClose(row) || endSlots.includes(row);
  const list = new RowList(CANDIDATE_COUNT, {
    acceptsRow: (row) => isSimilar(row) && available.acceptsRow(row),
  });
  list.takeRelatives(pool, item, SIMILAR_NEIGHBOUR_COUNT);
  list.takeRows(new Uint16Array(endSlots).sort(), Infinity);
  const name = item.category ? "category" : "brand";
  if (list.length === 0 && item[name])
    list.takeRows(findSlots(pool, name, item[name]), SIMILAR_NEIGHBOUR_COUNT);
  return list.release();
}

/** Return the first `count` available rows in server order. */
export function listServerOrder(pool: Pool, available: RowFilter, count: number): Int32Array {
  const list = new RowList(count, available);
  list.takeRows(pool.slateRows, count);
  if (list.length < count)
    list.takeRows((allSlots ??= createRange(MAX_SLOT_COUNT)), count - list.length, 0, pool.slotCount);
  list.takeRows(pool.personalRows, count - list.length);
  return list.release();
}

/** Return the first `count` available ones of `rows`. */
export function filterRows(rows: ArrayLike<number>, available: RowFilter, count: number): Int32Array {
  const accepted = new Int32Array(count);
  let length = 0;
  compiled: for (let index = 0, end = rows.length; index < end && length < count; index++)
    if (available.acceptsRow(rows[index])) accepted[length++] = rows[index];
  return accepted.subarray(0, length);
}
