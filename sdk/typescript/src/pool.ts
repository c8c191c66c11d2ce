/** All that a device can show, by column and with indexes. Nothing here depends on behaviour. */

import {
  type Block,
  COLUMNS,
  ITEMS,
  type IntegerArray,
  PRIORS,
  SALES,
  TEXT_COLUMNS,
  joinColumn,
  readText,
  readValues,
  viewColumn,
} from "./blocks.js";
import type { Cache } from "./cache.js";
import { type Item, computeIdentifierCode, hashText } from "./items.js";
import { BLOCK_SIZE } from "./messages.js";
import { createView, decodeText } from "./schema.js";
import { decodeDisplay } from "./tables.js";
import type { Steps } from "./timing.js";

const JOINED_NAMES = [
  "itemNumber",
  "identifierCode",
  "itemIdHash",
  "imageHash",
  "category",
  "department",
  "brand",
  "popularity",
  "typicalPriceBucket",
  "vector",
  "priceBucket",
  "availability",
] as const;
const ROWS_PER_STEP = 8192;

/** The library's slots in four orders. Equal categories and brands are in popularity order. */
type SlotOrders = Record<"popularity" | "category" | "brand" | "identifierCode", Uint16Array>;

/** A row is a library slot, or `slotCount` plus the index of an inline item. */
export interface Pool {
  cache: Cache;
  blocks: Block[];
  slotCount: number;
  columns: Record<(typeof JOINED_NAMES)[number] | keyof Item, IntegerArray>;
  /** 0 for a row that is empty, unavailable or just ordered, or repeats an item that precedes it in server order. */
  isListed: Uint8Array;
  slateRows: number[]; // The listed ones, in server order.
  orders: SlotOrders;
  neighbours: Map<Item, Uint16Array>; // A cache for retrieval.ts.
}

/** A stable counting sort by `(keys[slot] >>> shift) % keyCount`, where `keyCount` is a power of two. */
export function sortSlots(
  slots: ArrayLike<number>,
  keys: IntegerArray,
  keyCount: number,
  shift = 0,
): Uint16Array {
  const { length } = slots;
  const mask = keyCount - 1;
  const ends = new Uint16Array(keyCount);
  const sorted = new Uint16Array(length);
  if (length === 0) return sorted;
  for (let index = 0; index < length; index++) ends[(keys[slots[index]] >>> shift) & mask]++;
  for (let key = 0, end = 0; end < length; key++) if (ends[key]) ends[key] = end += ends[key];
  for (let index = length - 1; index >= 0; index--) {
    const slot = slots[index];
    sorted[--ends[(keys[slot] >>> shift) & mask]] = slot;
  }
  return sorted;
}

/** Return the first index in the order `name` whose slot has a value of at least `key`. */
export function findStart(
  { orders, columns }: Pool,
  name: Exclude<keyof SlotOrders, "popularity">,
  key: number,
): number {
  const slots = orders[name];
  const keys = columns[name];
  let low = 0;
  for (let high = slots.length; low < high;) {
    const middle = (low + high) >> 1;
    if (keys[slots[middle]] < key) low = middle + 1;
    else high = middle;
  }
  return low;
}

export const findSlots = (pool: Pool, name: Exclude<keyof SlotOrders, "popularity">, key: number) =>
  pool.orders[name].subarray(findStart(pool, name, key), findStart(pool, name, key + 1));

/** Return the row that holds `itemId`, listed or not. */
export function findRow(pool: Pool, itemId: string): number | undefined {
  const { identifierCode, itemIdHash } = pool.columns;
  const [code, hash] = [computeIdentifierCode(itemId), hashText(itemId)];
  const isMatch = (row: number) => itemIdHash[row] === hash && identifierCode[row] === code;
  return pool.slateRows.find(isMatch) ?? findSlots(pool, "identifierCode", code).find(isMatch);
}

export const getDisplay = ({ blocks, cache }: Pool, row: number) =>
  decodeDisplay(readText(blocks, TEXT_COLUMNS.display, row), cache.dictionary);

const isWithinPeriod = (time: number, start: number, end: number) =>
  start <= time && (end === 0 || time < end);

export interface Offer {
  price: string; // `salePrice` if there is one, and otherwise `regularPrice`.
  regularPrice: string;
  salePrice: string; // Empty unless a sale is running.
  saleEndTime: number | null; // In Unix seconds.
  currency: string;
  priceTime: number; // When the price was last known to be current, in Unix seconds on the device's clock.
}

export function getOffer({ blocks, cache }: Pool, row: number, unixTime: number): Offer {
  const regularPrice = decodeText(readText(blocks, TEXT_COLUMNS.price, row));
  const end = readValues(blocks, COLUMNS.saleEnd, row)[0];
  const isOnSale =
    readValues(blocks, COLUMNS.salePriceBucket, row)[0] > 0 &&
    isWithinPeriod(unixTime + cache.clockOffset, readValues(blocks, COLUMNS.saleStart, row)[0], end);
  const salePrice = isOnSale ? decodeText(readText(blocks, TEXT_COLUMNS.salePrice, row)) : "";
  const currency = readValues(blocks, COLUMNS.currency, row) as Uint8Array;
  return {
    price: salePrice || regularPrice,
    regularPrice,
    salePrice,
    saleEndTime: (isOnSale && end) || null,
    currency: currency[0] ? decodeText(currency) : "",
    priceTime: cache.priceTime,
  };
}

function applySales(priceBuckets: IntegerArray, block: Block, time: number): void {
  const [buckets, starts, ends] = [COLUMNS.salePriceBucket, COLUMNS.saleStart, COLUMNS.saleEnd].map(
    (column) => viewColumn(block, column),
  );
  for (let row = 0; row < BLOCK_SIZE; row++)
    if (buckets[row] && isWithinPeriod(time, starts[row], ends[row])) priceBuckets[row] = buckets[row];
}

/** A hash set of rows by item number. A `Set` takes several times as long in Hermes. */
function createRowLister(
  { itemNumber, availability, popularity, serverScore }: Pool["columns"],
  isListed: Uint8Array,
) {
  const shift = Math.clz32(2 * itemNumber.length + 1);
  const table = new Int32Array(2 ** (32 - shift)); // Each row plus 1.
  const multiplier = (Math.random() * 2 ** 20) | 0x40001; // Random, so that no server can choose collisions.
  const findIndex = (number: number) => {
    let index = Math.imul(0x9e3779b1, number * multiplier) >>> shift;
    while (table[index] && itemNumber[table[index] - 1] !== number) index = (index + 1) % table.length;
    return index;
  };
  return {
    /** List each available row from `start` to `end` whose item is not listed yet. */
    listRows(start: number, end: number): void {
      for (let row = start; row < end; row++) {
        if (availability[row] !== 1) continue;
        const index = findIndex(itemNumber[row]);
        if (table[index]) continue;
        table[index] = row + 1;
        isListed[row] = 1;
        serverScore[row] = popularity[row];
      }
    },
    unlistItem(number: number): void {
      const row = table[findIndex(number)] - 1;
      if (row >= 0) isListed[row] = 0;
    },
  };
}

function createRange(length: number): Uint16Array {
  const range = new Uint16Array(length);
  for (let index = 0; index < length; index++) range[index] = index;
  return range;
}

function* createOrders(columns: Pool["columns"], slotCount: number): Steps<SlotOrders> {
  const slots = createRange(slotCount);
  const byLowHalf = sortSlots(slots, columns.identifierCode, 65536);
  yield;
  const identifierCode = sortSlots(byLowHalf, columns.identifierCode, 65536, 16);
  yield;
  const popularity = sortSlots(slots.reverse(), columns.popularity, 256).reverse();
  yield;
  const category = sortSlots(popularity, columns.category, 65536);
  yield;
  return { identifierCode, popularity, category, brand: sortSlots(popularity, columns.brand, 65536) };
}

export function* createPool(cache: Cache, unixTime: number, previous?: Pool): Steps<Pool> {
  const { slate, cursor } = cache;
  const blocks = [...cache.blocks, ...(slate?.blocks ?? [])];
  const [slotCount, rowCount] = [cache.blocks.length * BLOCK_SIZE, blocks.length * BLOCK_SIZE];
  const columns = { serverScore: new Uint16Array(rowCount) } as unknown as Pool["columns"];
  for (const name of JOINED_NAMES) yield void (columns[name] = joinColumn(blocks, COLUMNS[name]));
  for (let index = 0; index < blocks.length; index++) {
    if (blocks[index][SALES].length > 0)
      yield applySales(
        columns.priceBucket.subarray(index * BLOCK_SIZE),
        blocks[index],
        unixTime + cache.clockOffset,
      );
  }
  const isListed = new Uint8Array(rowCount);
  const lister = createRowLister(columns, isListed);
  const slateRows: number[] = [];
  slate?.references.forEach((reference, index) => {
    const row = reference < 0 ? slotCount + ~reference : reference;
    if (reference >= slotCount || isListed[row]) return;
    lister.listRows(row, row + 1);
    columns.serverScore[row] = slate.scores[index];
    slateRows.push(row);
  });
  for (let start = 0; start < slotCount; start += ROWS_PER_STEP)
    yield lister.listRows(start, Math.min(start + ROWS_PER_STEP, slotCount));
  for (let offset = 0; offset + 4 <= cursor.orderedItemNumbers.length; offset += 4)
    lister.unlistItem(createView(cursor.orderedItemNumbers).getUint32(offset, true));
  const hasSameKeys =
    previous?.slotCount === slotCount &&
    cache.blocks.every((block, index) =>
      [ITEMS, PRIORS].every((part) => block[part] === previous.blocks[index][part]),
    );
  const orders = hasSameKeys ? previous.orders : yield* createOrders(columns, slotCount);
  return {
    cache,
    blocks,
    slotCount,
    columns,
    isListed,
    slateRows: slateRows.filter((row) => isListed[row]),
    orders,
    neighbours: new Map(),
  };
}
