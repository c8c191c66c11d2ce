/** Item tables and display fields as they travel. splitrank.proto is the specification. */

import {
  ZStream,
  Z_FINISH,
  Z_STREAM_END,
  zlibInflate,
  zlibInflateInit2,
  zlibInflateReset,
  zlibInflateSetDictionary,
} from "pako";
import { VECTOR_SIZE } from "./items.js";
import {
  BLOCK_SIZE,
  FeedRules,
  ItemTable,
  MAX_BLOCK_COUNT,
  MAX_RULE_COUNT,
  SyncResponse,
} from "./messages.js";
import { check, decodeText, readFrame } from "./framing.js";
import type { Steps } from "../device/timing.js";

export const MAX_RELATED_COUNT = 8;
export const MAX_SLOT_COUNT = MAX_BLOCK_COUNT * BLOCK_SIZE;

const MAX_UPDATE_COUNT = 2048;
const MAX_UPDATE_ROW_COUNT = 1 << 19;
const MAX_RULE_ITEM_COUNT = 2048;
const MAX_PROMOTED_ITEM_COUNT = 512;
const MAX_PROMOTED_UPDATE_COUNT = 8;
const MAX_GROUP_COUNT = 64;
const MAX_SLATE_ROW_COUNT = 2048;
const MAX_DICTIONARY_BYTES = 1 << 15;
const FAST_PATH_MARGIN = 8; // pako leaves its fast loop near the end of the input. Bytes past the end read as 0.
const MAX_LINE_BYTES = 33;
const PRICE_PATTERN = /^(\d{1,20}(\.\d{1,11})?)?$/;
const CURRENCY_PATTERN = /^([A-Z]{3})?$/;

// The fields of each column of planes, with their sizes in bytes.
const PLANE_COLUMNS = {
  attributes: { itemNumber: 4, category: 2, department: 1, brand: 2 },
  priors: { popularity: 1, typicalPriceBucket: 1 },
  availabilities: { availability: 1 },
  salePeriods: { saleStart: 4, saleEnd: 4 },
  scores: { score: 1 },
};
type PlaneColumn = keyof typeof PLANE_COLUMNS;
type PlaneField = { [K in PlaneColumn]: keyof (typeof PLANE_COLUMNS)[K] }[PlaneColumn];

/** Each field has `rowCount` rows, or is undefined if its column is absent. */
export interface Table extends Partial<Record<PlaneField | "slots", ArrayLike<number>>> {
  rowCount: number;
  featureSpace?: Uint8Array;
  vector?: ArrayLike<number>;
  relatedSlots?: ArrayLike<number>; // MAX_RELATED_COUNT a row, each plus 1, then zeros.
  displays?: Uint8Array[]; // Present if each row is a whole item.
  prices?: string[];
  salePrices?: string[];
  currencies?: string[];
}

const stream = new ZStream();

/** Inflate the raw DEFLATE stream `input` into `output`, or throw ProtocolError when that is full. */
export function inflateInto(input: Uint8Array, output: Uint8Array, dictionary?: Uint8Array): Uint8Array {
  if (stream.state) zlibInflateReset(stream);
  else zlibInflateInit2(stream, -15);
  Object.assign(stream, {
    input,
    next_in: 0,
    avail_in: input.length + FAST_PATH_MARGIN,
    output,
    next_out: 0,
    avail_out: output.length,
  });
  if (dictionary?.length) zlibInflateSetDictionary(stream, dictionary);
  const isComplete = zlibInflate(stream, Z_FINISH) === Z_STREAM_END && stream.next_in <= input.length;
  check(isComplete, `a DEFLATE stream is invalid, or inflates to more than ${output.length} bytes`);
  return output.subarray(0, stream.next_out);
}

function decodePlanes<K extends string>(column: Uint8Array, rowCount: number, sizes: Record<K, number>) {
  const size = rowCount * Object.values<number>(sizes).reduce((sum, each) => sum + each);
  const planes = inflateInto(column, new Uint8Array(size));
  check(planes.length === size, `a column of ${rowCount} rows must have ${size} bytes, got ${planes.length}`);
  const fields = {} as Record<K, Uint32Array>;
  let offset = 0;
  for (const name in sizes) {
    const values = (fields[name] = new Uint32Array(rowCount));
    for (let shift = 0; shift < 8 * sizes[name]; shift += 8)
      for (let row = 0; row < rowCount; row++) values[row] |= planes[offset++] << shift;
  }
  return fields;
}

function decodeLines(column: Uint8Array, rowCount: number, pattern: RegExp): string[] | undefined {
  if (column.length === 0) return undefined;
  const lines = decodeText(inflateInto(column, new Uint8Array(rowCount * MAX_LINE_BYTES))).split(
    "\n",
    rowCount + 2,
  );
  const isValid =
    lines.pop() === "" && lines.length === rowCount && lines.every((line) => !line || pattern.test(line));
  check(isValid, `a column must have ${rowCount} lines that match ${pattern}`);
  return lines;
}

function decodeRelatedSlots(column: Uint8Array, rowCount: number): Uint16Array {
  const content = inflateInto(column, new Uint8Array(rowCount * (1 + 2 * MAX_RELATED_COUNT)));
  const slotCount = (content.length - rowCount) / 2;
  const slots = new Uint16Array(rowCount * MAX_RELATED_COUNT);
  const message = `related_slots does not hold ${rowCount} lists of at most ${MAX_RELATED_COUNT}`;
  let offset = rowCount;
  for (let row = 0; row < rowCount; row++) {
    check(content[row] <= MAX_RELATED_COUNT, message);
    for (let index = 0; index < content[row]; index++, offset++)
      slots[row * MAX_RELATED_COUNT + index] = content[offset] + 256 * content[offset + slotCount] + 1;
  }
  check(offset === rowCount + slotCount, message);
  return slots;
}

function decodeTable(content: Uint8Array, maxRowCount: number): Table {
  const message = ItemTable.decode(content);
  const { rowCount, featureSpace } = message;
  check(rowCount > 0 && rowCount <= maxRowCount, `row_count must be in [1, ${maxRowCount}], got ${rowCount}`);
  const table: Table = {
    rowCount,
    featureSpace,
    prices: decodeLines(message.prices, rowCount, PRICE_PATTERN),
    salePrices: decodeLines(message.salePrices, rowCount, PRICE_PATTERN),
    currencies: decodeLines(message.currencies, rowCount, CURRENCY_PATTERN),
  };
  for (const name of Object.keys(PLANE_COLUMNS) as PlaneColumn[])
    if (message[name].length > 0)
      Object.assign(table, decodePlanes<string>(message[name], rowCount, PLANE_COLUMNS[name]));
  if (message.slots.length > 0) {
    let slot = -1;
    table.slots = decodePlanes(message.slots, rowCount, { gap: 2 }).gap.map((gap) => (slot += gap + 1));
    check(slot < MAX_SLOT_COUNT, `a slot must be below ${MAX_SLOT_COUNT}, got ${slot}`);
  }
  if (message.vectors.length > 0) {
    table.vector = message.vectors;
    check(
      table.vector.length === rowCount * VECTOR_SIZE,
      `vectors must have ${rowCount * VECTOR_SIZE} bytes`,
    );
  }
  if (message.attributes.length > 0) {
    let end = 0;
    const { size } = decodePlanes(message.displayLengths, rowCount, { size: 2 });
    table.displays = Array.from(size, (each) => message.displays.subarray(end, (end += each)));
    check(end === message.displays.length, `display_lengths sum to ${end}, not ${message.displays.length}`);
  }
  if (message.relatedSlots.length > 0)
    table.relatedSlots = decodeRelatedSlots(message.relatedSlots, rowCount);
  return table;
}

export interface SyncBody {
  response: SyncResponse;
  updates: Table[];
  groups: Table[];
  promotedUpdates: Table[];
}

/** Verify every checksum and limit that needs no device state. Frames after the slate are ignored. */
export function* decodeSyncBody(body: Uint8Array): Steps<SyncBody> {
  let [content, rest] = readFrame(body);
  const response = SyncResponse.decode(content);
  const { digest, campaigns, promotedItemCount } = response.rules ?? FeedRules.defaultValue;
  const listSizes = campaigns.map((each) => each.itemNumbers.length);
  for (const [name, value, maximum] of [
    ["update_count", response.updateCount, MAX_UPDATE_COUNT],
    ["block_count", response.blockCount, MAX_BLOCK_COUNT],
    ["kept_block_count", response.keptBlockCount, response.blockCount],
    ["vector_block_count", response.vectorBlockCount, response.blockCount],
    ["the length of group_scores", response.groupScores.length, MAX_GROUP_COUNT],
    ["the length of display_dictionary", response.displayDictionary.length, MAX_DICTIONARY_BYTES],
    ["the length of library_id", response.libraryId.length, 64],
    ["the length of ordered_item_numbers", response.orderedItemNumbers.length, 256],
    ["the length of the rules' digest", digest.length, 8],
    ["the number of campaigns", campaigns.length, MAX_RULE_COUNT],
    [
      "the length of all item_numbers",
      listSizes.reduce((sum, size) => sum + size, 0),
      4 * MAX_RULE_ITEM_COUNT,
    ],
    ["the number of positions", Math.max(...campaigns.map((each) => each.positions.length)), 64],
    ["promoted_item_count", promotedItemCount, MAX_PROMOTED_ITEM_COUNT],
  ])
    check(value <= maximum, `${name} must be at most ${maximum}, got ${value}`);
  check(response.orderedItemNumbers.length % 4 === 0, "ordered_item_numbers has a partial number");
  check(
    listSizes.every((size) => size % 4 === 0),
    "item_numbers has a partial number",
  );
  function* readTables(tableCount: number, maxRowCount: number): Steps<Table[]> {
    const tables = [];
    while (tables.length < tableCount) {
      [content, rest] = readFrame(rest);
      const table = decodeTable(content, Math.min(maxRowCount, MAX_SLOT_COUNT));
      maxRowCount -= table.rowCount;
      tables.push(table);
      yield;
    }
    return tables;
  }
  const updates = yield* readTables(response.updateCount, MAX_UPDATE_ROW_COUNT);
  const groups = yield* readTables(response.groupScores.length, MAX_SLATE_ROW_COUNT);
  const promotedUpdates = [];
  for (rest = response.promotedUpdates; rest.length > 0;) {
    check(promotedUpdates.length < MAX_PROMOTED_UPDATE_COUNT, "promoted_updates has too many tables");
    promotedUpdates.push(...(yield* readTables(1, MAX_PROMOTED_ITEM_COUNT)));
  }
  check(
    [...updates, ...promotedUpdates].every(({ slots }) => slots),
    "a library update must have slots",
  );
  check(
    groups.every(({ score, slots, displays }) => score && !slots !== !displays),
    "a slate group must have scores, and either slots or attributes",
  );
  return { response, updates, groups, promotedUpdates };
}
