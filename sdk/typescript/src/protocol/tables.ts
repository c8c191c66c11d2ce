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
import { BLOCK_SIZE, ItemTable, MAX_BLOCK_COUNT } from "./messages.js";
import { check, decodeText, joinBytes } from "./framing.js";
import { MAX_SCHEDULE_LENGTH, PRICE_SOURCE, SCHEDULE_PATTERN } from "./price-schedules.js";
import type { Steps } from "../device/clock.js";

export const MAX_RELATED_COUNT = 8;
export const MAX_SLOT_COUNT = MAX_BLOCK_COUNT * BLOCK_SIZE;

const FAST_PATH_MARGIN = 8; // pako leaves its fast loop near the end of the input. Bytes past the end read as 0.
const MAX_LINE_BYTES = 33;
const PRICE_PATTERN = new RegExp(`^${PRICE_SOURCE}$`);
const LINE_COLUMNS = [
  ["prices", PRICE_PATTERN, MAX_LINE_BYTES],
  ["salePrices", PRICE_PATTERN, MAX_LINE_BYTES],
  ["currencies", /^([A-Z]{3})?$/, MAX_LINE_BYTES],
  ["priceSchedules", SCHEDULE_PATTERN, MAX_SCHEDULE_LENGTH + 1],
] as const;

// The fields of each column of planes, with their sizes in bytes.
const PLANE_COLUMNS = {
  attributes: { itemNumber: 4, category: 2, department: 1, brand: 2 },
  priors: { popularity: 1, typicalPriceBucket: 1 },
  availabilities: { availability: 1 },
  salePeriods: { saleStart: 4, saleEnd: 4 },
  itemNumbers: { movedNumber: 4 },
  offerEnds: { offerEnd: 4 },
};
type PlaneColumn = keyof typeof PLANE_COLUMNS;
type PlaneField = { [K in PlaneColumn]: keyof (typeof PLANE_COLUMNS)[K] }[PlaneColumn];

/** Each field has `rowCount` rows, or is undefined if its column is absent. */
export interface Table extends Partial<Record<PlaneField | "slots", ArrayLike<number>>> {
  rowCount: number;
  featureSpace?: Uint8Array; // Absent for a response's own rows, which have its tag.
  vector?: ArrayLike<number>;
  relatedSlots?: ArrayLike<number>; // MAX_RELATED_COUNT a row, each plus 1, then zeros.
  displays?: Uint8Array[]; // Without `keptLengths`, each row is then a whole item.
  prices?: string[];
  salePrices?: string[];
  currencies?: string[];
  priceSchedules?: string[]; // Without it, `prices` clears them.
  // Only the other parts of a compact response are decoded to these.
  keptLengths?: number[]; // Each of `displays` follows this many bytes of the held one.
  scoreOffsets?: number[]; // The server score minus the item's popularity.
  emptiesSlots?: boolean;
  restockedBlocks?: [start: number, end: number]; // The table then has no slots.
}

export function accumulateSlots(gaps: Uint32Array, firstSlot = 0): Uint32Array {
  let slot = firstSlot - 1;
  const slots = gaps.map((gap) => (slot += gap + 1));
  check(slot < MAX_SLOT_COUNT, `a slot must be below ${MAX_SLOT_COUNT}, got ${slot}`);
  return slots;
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

export function decodePlanes<K extends string>(
  column: Uint8Array,
  rowCount: number,
  sizes: Record<K, number>,
) {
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

function decodeLines(
  column: Uint8Array,
  rowCount: number,
  pattern: RegExp,
  maxLineBytes: number,
): string[] | undefined {
  if (column.length === 0) return undefined;
  const lines = decodeText(inflateInto(column, new Uint8Array(rowCount * maxLineBytes))).split(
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

export function appendSkuCodes(table: Table, entries: { slot: number; digits: Uint8Array }[]): Table {
  const bySlot = new Map(entries.map((each) => [each.slot, each.digits]));
  table.displays &&= table.displays.map((display, row) => {
    const digits = bySlot.get(table.slots?.[row] ?? -1);
    return digits ? joinBytes([display, digits]) : display;
  });
  return table;
}

/** Each column is one step. */
export function* decodeTable(content: Uint8Array, maxRowCount = MAX_SLOT_COUNT): Steps<Table> {
  const message = ItemTable.decode(content);
  const { rowCount, featureSpace } = message;
  check(rowCount > 0 && rowCount <= maxRowCount, `row_count must be in [1, ${maxRowCount}], got ${rowCount}`);
  const table: Table = { rowCount, featureSpace };
  yield;
  for (const [name, pattern, maxLineBytes] of LINE_COLUMNS)
    yield void (table[name] = decodeLines(message[name], rowCount, pattern, maxLineBytes));
  for (const name of Object.keys(PLANE_COLUMNS) as PlaneColumn[])
    if (message[name].length > 0)
      yield void Object.assign(table, decodePlanes<string>(message[name], rowCount, PLANE_COLUMNS[name]));
  if (message.slots.length > 0)
    table.slots = accumulateSlots(decodePlanes(message.slots, rowCount, { gap: 2 }).gap);
  if (message.deflatedVectors.length > 0)
    message.vectors = inflateInto(message.deflatedVectors, new Uint8Array(rowCount * VECTOR_SIZE));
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
    yield;
  }
  if (message.relatedSlots.length > 0)
    table.relatedSlots = decodeRelatedSlots(message.relatedSlots, rowCount);
  return appendSkuCodes(table, message.skuCodes);
}
