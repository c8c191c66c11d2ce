/** The whole answer to a sync: the response, the library's updates and the slate's groups. */

import { check, convertFloat16, createView, readFrame } from "./framing.js";
import { decodeRiceList, decodeSlotList } from "./integers.js";
import {
  BLOCK_SIZE,
  FeedRules,
  MAX_BLOCK_COUNT,
  MAX_PACK_BYTES,
  MAX_RULE_COUNT,
  type Offers,
  type SlateGroup,
  SyncResponse,
} from "./messages.js";
import { SCHEDULE_PATTERN } from "./price-schedules.js";
import { decodeItems, decodeRows, formatPrice } from "./rows.js";
import { type Table, appendSkuCodes, decodePlanes, decodeTable } from "./tables.js";
import type { Steps } from "../device/clock.js";

const MAX_UPDATE_COUNT = 2048;
const MAX_UPDATE_ROW_COUNT = 1 << 19;
const MAX_RULE_ITEM_COUNT = 2048;
const MAX_PROMOTED_ITEM_COUNT = 512;
const MAX_PROMOTED_UPDATE_COUNT = 8;
const MAX_GROUP_COUNT = 64;
const MAX_SLATE_ROW_COUNT = 2048;
const MAX_DICTIONARY_BYTES = 1 << 15;
const MAX_PACK_COUNT = 32;
const MAX_EARLIER_WITHDRAWAL_COUNT = 8192;
const ZERO_OFFSET = 128;

export interface SyncBody {
  response: SyncResponse;
  updates: Table[]; // With those of the applied packs, the offers and the rows.
  groups: Table[];
  promotedUpdates: Table[];
}

export function decodeEarlierWithdrawals(content: Uint8Array): number[] {
  let itemNumber = -1;
  const itemNumbers = Array.from(decodeRiceList(content), (gap) => (itemNumber += gap + 1));
  check(
    itemNumbers.length <= MAX_EARLIER_WITHDRAWAL_COUNT && itemNumber < 2 ** 32,
    `earlier_withdrawals and stock_changes must have at most ${MAX_EARLIER_WITHDRAWAL_COUNT} numbers below 2^32`,
  );
  return itemNumbers;
}

function checkLimits(response: SyncResponse, downloadedPackCount: number): void {
  const { digest, campaigns, promotedItemCount } = response.rules ?? FeedRules.defaultValue;
  const listSizes = campaigns.map((each) => each.itemNumbers.length);
  for (const [name, value, maximum] of [
    ["update_count", response.updateCount, MAX_UPDATE_COUNT],
    ["block_count", response.blockCount, MAX_BLOCK_COUNT],
    ["kept_block_count", response.keptBlockCount, response.blockCount],
    ["vector_block_count", response.vectorBlockCount, response.blockCount],
    ["the length of display_dictionary", response.displayDictionary.length, MAX_DICTIONARY_BYTES],
    ["the length of library_id", response.libraryId.length, 64],
    ["the length of ordered_item_numbers", response.orderedItemNumbers.length, 256],
    ["the length of withdrawn_item_numbers", response.withdrawnItemNumbers.length, 256],
    ["the length of the rules' digest", digest.length, 8],
    ["the number of campaigns", campaigns.length, MAX_RULE_COUNT],
    [
      "the length of all item_numbers",
      listSizes.reduce((sum, size) => sum + size, 0),
      4 * MAX_RULE_ITEM_COUNT,
    ],
    ["the number of positions", Math.max(...campaigns.map((each) => each.positions.length)), 64],
    ["promoted_item_count", promotedItemCount, MAX_PROMOTED_ITEM_COUNT],
    ["the length of continuation", response.continuation.length, 64],
    ["hidden_block_count", response.hiddenBlockCount, response.blockCount],
    ["detail_lag", response.detailLag, response.catalogRevision],
    ["applied_pack_count", response.appliedPackCount, downloadedPackCount],
    ["the number of moved_offers", response.movedOffers.length, 16],
    ["the number of packs", response.packs.length, MAX_PACK_COUNT],
  ])
    check(value <= maximum, `${name} must be at most ${maximum}, got ${value}`);
  check(response.orderedItemNumbers.length % 4 === 0, "ordered_item_numbers has a partial number");
  check(response.withdrawnItemNumbers.length % 4 === 0, "withdrawn_item_numbers has a partial number");
  [response.earlierWithdrawals, response.stockChanges].forEach(decodeEarlierWithdrawals);
  check(
    listSizes.every((size) => size % 4 === 0),
    "item_numbers has a partial number",
  );
  for (const { schedule } of response.priceSchedules)
    check(SCHEDULE_PATTERN.test(schedule), "invalid PriceSchedule");
  for (const { name, digest, size } of response.packs)
    check(
      /^[\w-]{1,128}$/.test(name) && digest.length === 16 && size <= MAX_PACK_BYTES,
      "invalid PackReference",
    );
}

function* iterateFrames(frames: Uint8Array, count?: number): Generator<Uint8Array> {
  for (let content; count === undefined ? frames.length > 0 : count-- > 0; yield content)
    [content, frames] = readFrame(frames);
}

function decodeSlotTable(slotList: Uint8Array, firstBlock = 0): Table {
  const slots = decodeSlotList(slotList, firstBlock * BLOCK_SIZE);
  return { rowCount: slots.length, slots };
}

function* decodeOffers(offers: Offers): Generator<Table> {
  const { decimalDigits, currency } = offers;
  check(decimalDigits <= 9 && /^([A-Z]{3})?$/.test(currency), "invalid decimal_digits or currency");
  const { firstBlock: start, restockedEndBlock: end } = offers;
  check(Math.max(start, end) <= MAX_BLOCK_COUNT, `a block of offers must be at most ${MAX_BLOCK_COUNT}`);
  if (start < end) yield { rowCount: (end - start) * BLOCK_SIZE, slots: [], restockedBlocks: [start, end] };
  for (const [value, slotList] of [offers.unavailableSlots, offers.availableSlots].entries()) {
    if (slotList.length === 0) continue;
    const table = decodeSlotTable(slotList, start);
    yield { ...table, availability: new Uint8Array(table.rowCount).fill(value) };
  }
  if (offers.emptiedSlots.length > 0)
    yield { ...decodeSlotTable(offers.emptiedSlots, start), emptiesSlots: true };
  if (offers.pricedSlots.length > 0) {
    const table = decodeSlotTable(offers.pricedSlots, start);
    const prices = Array.from(decodeRiceList(offers.prices), (units) => formatPrice(units, decimalDigits));
    check(prices.length === table.rowCount, `${table.rowCount} priced_slots have ${prices.length} prices`);
    const [currencies, salePrices] = [currency, ""].map((text) => prices.map(() => text));
    const zeros = new Uint8Array(table.rowCount);
    yield { ...table, prices, currencies, salePrices, saleStart: zeros, saleEnd: zeros };
  }
}

function decodeGroup({ score, slots, scoreOffsets, items }: SlateGroup): Table {
  check(score <= 255 && !slots.length !== !items.length, "a slate group must have either slots or items");
  const table = slots.length > 0 ? decodeSlotTable(slots) : decodeItems(items, MAX_SLATE_ROW_COUNT);
  const codes =
    scoreOffsets.length > 0 && table.rowCount > 0
      ? decodePlanes(scoreOffsets, table.rowCount, { code: 1 }).code
      : new Uint32Array(table.rowCount).fill(ZERO_OFFSET);
  return { ...table, scoreOffsets: Array.from(codes, (code) => score + code - ZERO_OFFSET) };
}

/** `table` was decoded from rows, which have no field for these. Both are by item number. */
export const addSchedules = (
  table: Table,
  schedules: Map<number, string>,
  getOfferEnd: (itemNumber: number) => number | undefined,
): Table => ({
  ...table,
  priceSchedules: table.itemNumber && Array.from(table.itemNumber, (each) => schedules.get(each) ?? ""),
  offerEnd: table.itemNumber && Uint32Array.from(table.itemNumber, (each) => getOfferEnd(each) ?? 0),
});

/** Return a function that appends to `tables`, and throws at the first table that exceeds a limit. */
function createAppender(tables: Table[], name: string, maxCount: number, maxRowCount: number) {
  const message = `a response has at most ${maxCount} ${name} with ${maxRowCount} rows in all`;
  return (table: Table) =>
    check(tables.push(table) <= maxCount && (maxRowCount -= table.rowCount) >= 0, message);
}

function convertHalfWeights(halfWeights: Uint8Array): Uint8Array {
  const [view, length] = [createView(halfWeights), halfWeights.length >> 1];
  return new Uint8Array(
    Float32Array.from({ length }, (_, index) => convertFloat16(view.getUint16(2 * index, true))).buffer,
  );
}

/**
 * Verify every checksum and limit that needs no device state. Frames after the slate are ignored.
 * `packs` are the contents of those that the request reported as downloaded.
 */
export function* decodeSyncBody(body: Uint8Array, packs: Uint8Array[] = []): Steps<SyncBody> {
  const [content, rest] = readFrame(body);
  yield;
  const response = SyncResponse.decode(content);
  const { model, halfWeights, updateCount } = response;
  checkLimits(response, packs.length);
  if (model && halfWeights.length > 0) model.weights = convertHalfWeights(halfWeights);
  const [updates, groups, promotedUpdates]: Table[][] = [[], [], []];
  const addUpdate = createAppender(updates, "updates", MAX_UPDATE_COUNT, MAX_UPDATE_ROW_COUNT);
  const addGroup = createAppender(groups, "groups", MAX_GROUP_COUNT, MAX_SLATE_ROW_COUNT);
  for (const pack of packs.slice(0, response.appliedPackCount))
    for (const frame of iterateFrames(pack)) yield addUpdate(yield* decodeTable(frame));
  for (const frame of iterateFrames(rest, updateCount)) yield addUpdate(yield* decodeTable(frame));
  for (const offers of response.offers) {
    for (const table of decodeOffers(offers)) yield addUpdate(table);
    if (offers.table.length > 0) addUpdate(yield* decodeTable(offers.table));
  }
  for (const content of response.movedOffers) yield* decodeTable(content, BLOCK_SIZE);
  const schedules = new Map(response.priceSchedules.map((each) => [each.itemNumber, each.schedule]));
  const ends = new Map(response.offerEnds.map((each) => [each.itemNumber, each.time]));
  const completeRows = (table: Table) => addSchedules(table, schedules, (number) => ends.get(number));
  const rowTables = yield* decodeRows(response.rows); // QuickJS cannot compile for-of over yield*.
  for (const table of rowTables) addUpdate(appendSkuCodes(completeRows(table), response.skuCodes));
  for (const group of response.groups) yield addGroup(completeRows(decodeGroup(group)));
  for (const frame of iterateFrames(response.promotedUpdates)) {
    check(promotedUpdates.length < MAX_PROMOTED_UPDATE_COUNT, "promoted_updates has too many tables");
    yield void promotedUpdates.push(yield* decodeTable(frame, MAX_PROMOTED_ITEM_COUNT));
  }
  check(
    [...updates, ...promotedUpdates].every(({ slots }) => slots),
    "a library update must have slots",
  );
  return { response, updates, groups, promotedUpdates };
}
