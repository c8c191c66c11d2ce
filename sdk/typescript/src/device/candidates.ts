/** All that a device can show, by column and with indexes. Nothing here depends on behaviour. */

import {
  type Block,
  COLUMNS,
  type Column,
  ENDS,
  ITEMS,
  type IntegerArray,
  PRIORS,
  RELATED,
  SALES,
  SCHEDULES,
  TERMS,
  TEXT_COLUMNS,
  applyUpdates,
  joinColumn,
  readText,
  readValues,
  viewColumn,
} from "./library.js";
import type { Cache } from "./cache.js";
import {
  type Item,
  type ItemColumns,
  NO_ITEM_NUMBER,
  computeIdentifierCode,
  computePriceBucket,
} from "../protocol/items.js";
import { BLOCK_SIZE, type CampaignRule } from "../protocol/messages.js";
import { type KeyName, type SlotOrders, createOrders } from "../model/library-index.js";
import type { Neighbours } from "../model/retrieval.js";
import { createView, decodeText } from "../protocol/framing.js";
import { decodeDisplay } from "../protocol/displays.js";
import { type Prices, applySchedule } from "../protocol/price-schedules.js";
import { KEY_UNIT, computeCheck, computeKey } from "./keys.js";
import { type PersonalItems, type PersonalSlate, SCORE_UNIT, decodePersonalItems } from "./personal-slate.js";
import type { Withdrawals } from "./withdrawals.js";
import { type Steps, runSteps } from "./clock.js";

const JOINED_NAMES = [
  "itemNumber",
  "identifierCode",
  "itemIdHash",
  "itemIdCheck",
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
type JoinedName = (typeof JOINED_NAMES)[number];
const ROWS_PER_STEP = 8192;
const TABLE_BIT_COUNT = 19;
const MAX_EXPIRATION_DELAY_SECONDS = 60; // See OfferEnd in splitrank.proto.

export interface Relatives {
  relatedSlots: number[];
  relatedness: Map<number, number>; // By item number.
  endSlots: number[]; // Of its keys, some repeatedly.
  endWeights: number[]; // What each of `endSlots` adds to it.
  neighbours?: Neighbours;
}

export interface Campaign extends CampaignRule {
  rows: Int32Array; // The listed rows of its items, in the shop's order, without repetitions.
  bit: number; // In `campaignBits`.
}

/** A row is a library slot, or `slotCount` plus the index of an inline item. The personal slate's blocks are last. */
export interface Pool {
  cache: Cache;
  blocks: Block[];
  codedBlocks?: Block[]; // Set by `getCodedBlocks`.
  slotCount: number;
  columns: Record<JoinedName | keyof Item, IntegerArray> & Pick<ItemColumns, "vector" | "vectorScale">;
  /** 0 for a row that is empty, unavailable or just ordered, or repeats an item that precedes it in server order. */
  isListed: Uint8Array;
  slateRows: Int32Array; // The listed ones, in server order.
  slateRowsByCategory: Map<number, number[]>;
  personal: PersonalItems;
  personalStart: number; // The first row of its blocks.
  personalRows: number[]; // Of its items, best first. Some may be in the library, and some not listed.
  lacksPersonalItems?: boolean; // Set by `withholdPersonalRows`.
  campaigns: Campaign[];
  campaignBits: Int32Array; // By row: the campaigns that have its item.
  orders: SlotOrders;
  priceChanges: number[][]; // By block, from `listPriceChanges`.
  offerEnds?: IntegerArray; // By row: the server time of its expiration, or 0.
  firstOfferEnd: number;
  relatives: Map<Item, Relatives>; // A cache for retrieval.ts. Pools that differ only in offers share it.
}

/** Return the first index in the order `name` whose slot has a value of at least `key`. */
export function findStart({ orders, columns }: Pool, name: KeyName, key: number): number {
  const slots = orders[name];
  const keys = columns[name];
  let low = 0;
  compiled: for (let high = slots.length; low < high;) {
    const middle = (low + high) >> 1;
    if (keys[slots[middle]] < key) low = middle + 1;
    else high = middle;
  }
  return low;
}

export const findSlots = (pool: Pool, name: KeyName, key: number) =>
  pool.orders[name].subarray(findStart(pool, name, key), findStart(pool, name, key + 1));

/** Return the blocks with the codes of SKUs and terms, which releases up to 0.4.0 did not store. */
export const getCodedBlocks = (pool: Pool) =>
  (pool.codedBlocks ??= pool.blocks.every((block) => block[TERMS])
    ? pool.blocks
    : runSteps(applyUpdates(pool.blocks, [], pool.cache.dictionary)));

/** It also sets the row's `itemIdCheck`, which is 0 in the blocks of an earlier SDK. */
export function getDisplay({ blocks, cache, columns }: Pool, row: number) {
  const display = decodeDisplay(readText(blocks, TEXT_COLUMNS.display, row), cache.dictionary);
  columns.itemIdCheck[row] ||= computeCheck(display.itemId);
  return display;
}

/** `row` must hold an item. */
export function getRowKey(pool: Pool, row: number): number {
  const { itemIdHash, itemIdCheck } = pool.columns;
  if (!itemIdCheck[row]) getDisplay(pool, row);
  return itemIdHash[row] + KEY_UNIT * itemIdCheck[row];
}

/** Of a product's rows, the current one has the highest value: it is listed, else available, else the newest. */
export const computeRowPriority = ({ isListed, columns }: Pool, row: number) =>
  KEY_UNIT * (isListed[row] + +(columns.availability[row] === 1)) + columns.itemNumber[row];

/**
 * Return the current row of `itemId`, listed or not, unless the product has since returned to the catalog as
 * `itemNumber`. It then has a higher number, and its old row stays unavailable.
 */
export function findRow(pool: Pool, itemId: string, itemNumber = 0): number | undefined {
  const { itemIdHash } = pool.columns;
  const key = computeKey(itemId);
  const hash = key >>> 0;
  const rows = [
    ...findSlots(pool, "identifierCode", computeIdentifierCode(itemId)).filter(
      (row) => itemIdHash[row] === hash,
    ),
  ];
  for (let row = pool.slotCount - 1; hash && (row = itemIdHash.indexOf(hash, row + 1)) >= 0;) rows.push(row);
  let [bestRow, minPriority]: [number | undefined, number] = [undefined, itemNumber % NO_ITEM_NUMBER];
  for (const row of rows) {
    const priority = computeRowPriority(pool, row);
    if (priority >= minPriority && hash && getRowKey(pool, row) === key)
      [bestRow, minPriority] = [row, priority + 1];
  }
  return bestRow;
}

export const hasItemNumber = (itemNumbers: Uint8Array, itemNumber: number) =>
  new Uint32Array(new Uint8Array(itemNumbers).buffer, 0, itemNumbers.length >> 2).includes(itemNumber);

export const isWithinPeriod = (time: number, start: number, end: number) =>
  start <= time && (end === 0 || time < end);

export interface Offer {
  price: string; // `salePrice` if there is one, and otherwise `regularPrice`.
  regularPrice: string;
  salePrice: string; // Empty unless a sale is running.
  saleEndTime: number | null; // In Unix seconds.
  priceChangeTime?: number; // When these prices next change or the item expires without a sync, like `saleEndTime`.
  currency: string;
  priceTime: number; // When the price was last known to be current, in Unix seconds on the device's clock.
}

export function getOffer({ blocks, cache, offerEnds }: Pool, row: number, unixTime: number): Offer {
  const readString = (column: Column) => decodeText(readText(blocks, column, row));
  const currency = readValues(blocks, COLUMNS.currency, row) as Uint8Array;
  const prices: Prices = [readString(TEXT_COLUMNS.price), currency[0] ? decodeText(currency) : "", "", 0, 0];
  if (readValues(blocks, COLUMNS.salePriceBucket, row)[0] > 0) {
    prices[2] = readString(TEXT_COLUMNS.salePrice);
    prices[3] = readValues(blocks, COLUMNS.saleStart, row)[0];
    prices[4] = readValues(blocks, COLUMNS.saleEnd, row)[0];
  }
  const hasSchedules = blocks[Math.floor(row / BLOCK_SIZE)][SCHEDULES].length > 0;
  const schedule = hasSchedules ? readString(TEXT_COLUMNS.priceSchedule) : "";
  return createOffer(prices, schedule, unixTime + cache.clockOffset, cache.priceTime, offerEnds?.[row]);
}

export function createOffer(
  prices: Prices,
  schedule: string,
  serverTime: number,
  priceTime: number,
  offerEnd = 0,
): Offer {
  const [[regularPrice, currency, datedPrice, start, end], entryTime] = applySchedule(
    prices,
    schedule,
    serverTime,
  );
  const salePrice = isWithinPeriod(serverTime, start, end) ? datedPrice : "";
  const changeTimes = [start, end, entryTime, offerEnd].filter((time) => time > serverTime);
  return {
    price: salePrice || regularPrice,
    regularPrice,
    salePrice,
    saleEndTime: (salePrice !== "" && end) || null,
    priceChangeTime: changeTimes.length > 0 ? Math.min(...changeTimes) : undefined,
    currency,
    priceTime,
  };
}

export const hasExpired = (offerEnd: number | undefined, serverTime: number) =>
  !isWithinPeriod(serverTime, 0, offerEnd ?? 0);

/** Return the listed rows that have not expired, and the time of the next expiration. */
export function matchUnexpiredRows({ isListed, offerEnds }: Pool, serverTime: number): [Uint8Array, number] {
  const isUnexpired = isListed.slice();
  let nextEnd = Infinity;
  for (let row = 0; row < isListed.length; row++) {
    const end = offerEnds![row];
    if (end > serverTime) nextEnd = Math.min(nextEnd, end);
    else if (end) isUnexpired[row] = 0;
  }
  return [isUnexpired, nextEnd];
}

function* joinOfferEnds(blocks: Block[], cache: Cache): Steps<Pick<Pool, "offerEnds" | "firstOfferEnd">> {
  const offerEnds = blocks.some((block) => block[ENDS]?.length)
    ? joinColumn(blocks, COLUMNS.offerEnd)
    : undefined;
  const minTime = cache.priceTime + cache.clockOffset - MAX_EXPIRATION_DELAY_SECONDS;
  let firstOfferEnd = Infinity;
  for (let row = 0; offerEnds && row < offerEnds.length; row++) {
    if (offerEnds[row] < minTime) offerEnds[row] = 0;
    firstOfferEnd = Math.min(firstOfferEnd, offerEnds[row] || Infinity);
    if (row % ROWS_PER_STEP === 0) yield;
  }
  return { offerEnds, firstOfferEnd };
}

export function applySales(priceBuckets: IntegerArray, block: Block, time: number): void {
  const [buckets, starts, ends] = [COLUMNS.salePriceBucket, COLUMNS.saleStart, COLUMNS.saleEnd].map(
    (column) => viewColumn(block, column),
  );
  for (let row = 0; row < BLOCK_SIZE; row++)
    if (buckets[row] && isWithinPeriod(time, starts[row], ends[row])) priceBuckets[row] = buckets[row];
}

/**
 * Return four values for each change that a schedule of `block` makes: its time, row, price and price bucket. A row's
 * changes ascend in time. If a price filter parsed the schedules itself, a hostile server could make it slow, and time it.
 */
function* listPriceChanges(block: Block): Steps<number[]> {
  const changes: number[] = [];
  const lengths = viewColumn(block, TEXT_COLUMNS.priceSchedule);
  for (let row = 0; block[SCHEDULES].length > 0 && row < BLOCK_SIZE; row++) {
    if (!lengths[row]) continue;
    const schedule = decodeText(readText([block], TEXT_COLUMNS.priceSchedule, row));
    for (let time = parseInt(schedule); time >= 0;) {
      const { price, priceChangeTime = -1 } = createOffer(["", "", "", 0, 0], schedule, time, 0);
      changes.push(time, row, parseFloat(price), computePriceBucket(price));
      time = priceChangeTime;
    }
    yield;
  }
  return changes;
}

/**
 * Return a function that lists each available row of a range, unless its item is excluded or already listed.
 * A `Set` is slow in Hermes, so it holds only the numbers whose entry in a direct-mapped table is taken.
 */
function createRowLister(columns: Pool["columns"], isListed: Uint8Array, excludedNumbers: DataView) {
  const table = new Uint16Array(1 << TABLE_BIT_COUNT); // By the low bits of an item number: its other bits, plus 1.
  const overflow = new Set<number>();
  for (let offset = 0; offset + 4 <= excludedNumbers.byteLength; offset += 4) {
    const number = excludedNumbers.getUint32(offset, true);
    table[number % table.length] = 0xffff; // No item number has this value.
    overflow.add(number);
  }
  return (start: number, end: number) => {
    const { itemNumber, availability, popularity, serverScore } = columns;
    for (let row = start, mask = table.length - 1; row < end; row++) {
      if (availability[row] !== 1) continue;
      const number = itemNumber[row];
      const entry = table[number & mask];
      const value = (number >>> TABLE_BIT_COUNT) + 1;
      if (entry === 0) table[number & mask] = value;
      else if (entry === value || overflow.has(number)) continue;
      else overflow.add(number);
      isListed[row] = 1;
      serverScore[row] = popularity[row];
    }
  };
}

/** Return the row of each of `numbers`, among the rows for which `isIncluded` is not 0. */
function* findRowsByNumber(
  numbers: number[],
  itemNumbers: IntegerArray,
  isIncluded: IntegerArray,
): Steps<Map<number, number>> {
  const rowsByNumber = new Map<number, number>();
  if (numbers.length === 0) return rowsByNumber;
  const mayMatch = new Uint8Array(65536); // Spares most rows a slow operation on the map.
  numbers.forEach((number) => (mayMatch[number & 65535] = 1));
  const findRows = (start: number, end: number) => {
    for (let row = start; row < end; row++)
      if (mayMatch[itemNumbers[row] & 65535] && isIncluded[row]) rowsByNumber.set(itemNumbers[row], row);
  };
  for (let start = 0; start < isIncluded.length; start += ROWS_PER_STEP)
    yield findRows(start, Math.min(start + ROWS_PER_STEP, isIncluded.length));
  return rowsByNumber;
}

function* findCampaignRows(
  rules: CampaignRule[],
  itemNumbers: IntegerArray,
  isListed: Uint8Array,
): Steps<Campaign[]> {
  const lists = rules.map((rule) => Array.from(new Uint32Array(new Uint8Array(rule.itemNumbers).buffer)));
  const rowsByNumber = yield* findRowsByNumber(lists.flat(), itemNumbers, isListed);
  return rules.map((rule, index) => ({
    ...rule,
    rows: new Int32Array([...new Set(lists[index])].flatMap((number) => rowsByNumber.get(number) ?? [])),
    bit: 1 << index,
  }));
}

/** List the items of the personal slate, whose blocks begin at row `start`, and return their rows. */
function* listPersonalRows(
  columns: Pool["columns"],
  isListed: Uint8Array,
  start: number,
  scores: ArrayLike<number>,
  listRows: (start: number, end: number) => void,
): Steps<number[]> {
  const { itemNumber, itemIdHash, availability, popularity, serverScore } = columns;
  const numbers = Array.from(itemNumber.subarray(start, start + scores.length));
  const heldRows = yield* findRowsByNumber(numbers, itemNumber, itemIdHash.subarray(0, start));
  numbers.forEach((number, slot) => heldRows.has(number) && (availability[start + slot] = 0));
  listRows(start, start + numbers.length);
  const listedRows = yield* findRowsByNumber(numbers, itemNumber, isListed);
  return numbers.flatMap((number, slot) => {
    const row = listedRows.get(number);
    if (!itemIdHash[start + slot] || row === undefined) return [];
    listedRows.delete(number);
    serverScore[row] = Math.max(serverScore[row], popularity[row] + SCORE_UNIT * scores[slot]);
    return row;
  });
}

/** Call it after `withdrawals` has followed the cursor of `pool`, and before any ranking. */
export function withholdPersonalRows(pool: Pool, withdrawals: Withdrawals): void {
  const {
    columns: { itemNumber, availability },
    isListed,
    personal: { slate, blocks },
  } = pool;
  pool.lacksPersonalItems ||= !blocks;
  for (let row = pool.personalStart; row < isListed.length; row++) {
    if (availability[row] !== 1 || !withdrawals.mayBeWithdrawn(itemNumber[row], slate!.catalogRevision))
      continue;
    isListed[row] = availability[row] = 0;
    pool.lacksPersonalItems = true;
  }
}

export function* createPool(
  cache: Cache,
  unixTime: number,
  previous?: Pool,
  storedOrders?: SlotOrders,
  personalSlate: PersonalSlate | null | undefined = previous?.personal.slate, // Null removes it.
): Steps<Pool> {
  const { slate, cursor } = cache;
  const personal = yield* decodePersonalItems(personalSlate ?? undefined, cache, previous);
  const blocks = [...cache.blocks, ...(slate?.blocks ?? [])];
  const personalStart = blocks.length * BLOCK_SIZE;
  blocks.push(...(personal.blocks ?? []));
  const [slotCount, rowCount] = [cache.blocks.length * BLOCK_SIZE, blocks.length * BLOCK_SIZE];
  const columns = {
    serverScore: new Uint16Array(rowCount),
    vectorScale: new Float32Array(rowCount),
  } as unknown as Pool["columns"];
  for (const name of JOINED_NAMES)
    yield void Object.assign(columns, { [name]: joinColumn(blocks, COLUMNS[name]) });
  const priceChanges: number[][] = [];
  for (let index = 0; index < blocks.length; index++) {
    const hasSameSchedules = previous?.blocks[index]?.[SCHEDULES] === blocks[index][SCHEDULES];
    priceChanges.push(
      hasSameSchedules ? previous.priceChanges[index] : yield* listPriceChanges(blocks[index]),
    );
    if (blocks[index][SALES].length > 0)
      yield applySales(
        columns.priceBucket.subarray(index * BLOCK_SIZE),
        blocks[index],
        unixTime + cache.clockOffset,
      );
  }
  const isListed = new Uint8Array(rowCount);
  const listRows = createRowLister(columns, isListed, createView(cursor.orderedItemNumbers));
  const slateRows: number[] = [];
  const slateRowsByCategory = new Map<number, number[]>();
  const addSlateRow = (row: number, score: number) => {
    if (isListed[row]) return;
    listRows(row, row + 1);
    if (!isListed[row]) return;
    const category = columns.category[row];
    columns.serverScore[row] = score;
    slateRows.push(row);
    if (!slateRowsByCategory.get(category)?.push(row)) slateRowsByCategory.set(category, [row]);
  };
  slate?.references.forEach((reference, index) => {
    if (reference < slotCount)
      addSlateRow(reference < 0 ? slotCount + ~reference : reference, slate.scores[index]);
  });
  for (let start = 0; start < slotCount; start += ROWS_PER_STEP)
    yield listRows(start, Math.min(start + ROWS_PER_STEP, slotCount));
  // Promoted items that the device holds nowhere else end the slate.
  const promotedEnd = slotCount + Math.ceil((cursor.rules?.promotedItemCount ?? 0) / BLOCK_SIZE) * BLOCK_SIZE;
  for (let row = slotCount; row < promotedEnd; row++) addSlateRow(row, columns.popularity[row]);
  const personalRows = personal.blocks
    ? yield* listPersonalRows(columns, isListed, personalStart, personalSlate!.scores, listRows)
    : [];
  const hasSameKeys =
    previous?.slotCount === slotCount &&
    cache.blocks.every((block, index) =>
      [ITEMS, PRIORS, RELATED].every((part) => block[part] === previous.blocks[index][part]),
    );
  const orders = hasSameKeys ? previous.orders : (storedOrders ?? (yield* createOrders(columns, slotCount)));
  const campaigns = yield* findCampaignRows(cursor.rules?.campaigns ?? [], columns.itemNumber, isListed);
  const campaignBits = new Int32Array(rowCount);
  for (const { rows, bit } of campaigns) for (const row of rows) campaignBits[row] |= bit;
  return {
    cache,
    blocks,
    slotCount,
    columns,
    isListed,
    slateRows: new Int32Array(slateRows),
    slateRowsByCategory,
    personal,
    personalStart,
    personalRows,
    campaigns,
    campaignBits,
    orders,
    priceChanges,
    ...(yield* joinOfferEnds(blocks, cache)),
    relatives: hasSameKeys ? previous.relatives : new Map(),
  };
}
