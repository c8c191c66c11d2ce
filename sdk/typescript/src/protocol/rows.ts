/** Rows: changes to one slot each. splitrank.proto is the specification. */

import { check, decodeText } from "./framing.js";
import { ByteReader } from "./integers.js";
import { DERIVED_DEPARTMENT, VECTOR_SIZE } from "./items.js";
import { PRICE_SOURCE } from "./price-schedules.js";
import { MAX_RELATED_COUNT, type Table } from "./tables.js";
import type { Steps } from "../device/clock.js";

const ROWS_PER_STEP = 32;
const [RELATED_COUNT_MASK, HAS_BUCKETS, HAS_WIDE_VECTOR, HAS_OFFER_TEXT] = [15, 16, 32, 64];
const OFFER_PATTERN = new RegExp(
  `^(${PRICE_SOURCE}) ((?:[A-Z]{3})?) (${PRICE_SOURCE}) (\\d{0,10}) (\\d{0,10}) *$`,
);

/** One row of a Table. A field with several numbers is an array. */
type Row = { [K in keyof Table]?: unknown };

const readPriors = (reader: ByteReader): Row => ({
  popularity: reader.readUint8(),
  typicalPriceBucket: reader.readUint8(),
});

const readDisplay = (reader: ByteReader, length?: number): Row => ({
  keptLengths: reader.readVarint(),
  displays: reader.readBytes(length),
});

function readRelated(reader: ByteReader, length = reader.readVarint()): Row {
  const count = length / 2;
  check(count % 1 === 0 && count <= MAX_RELATED_COUNT, `a row has ${count} related slots`);
  const relatedSlots = Array<number>(MAX_RELATED_COUNT).fill(0);
  for (let index = 0; index < count; index++) relatedSlots[index] = (reader.readUint16() + 1) & 0xffff;
  return { relatedSlots };
}

export function formatPrice(units: number, decimalDigits: number): string {
  const digits = String(units).padStart(decimalDigits + 1, "0");
  return decimalDigits ? `${digits.slice(0, -decimalDigits)}.${digits.slice(-decimalDigits)}` : digits;
}

function readNarrowVector(reader: ByteReader): number[] {
  const vector = [];
  for (let bits = 0; vector.length < VECTOR_SIZE; bits >>= 4) {
    if (vector.length % 2 === 0) bits = reader.readUint8();
    vector.push(0x33 + 3 * (bits & 3) + 12 * (bits & 12));
  }
  return vector;
}

function readItem(reader: ByteReader, availability = 1): Row {
  const [itemNumber, flags] = [reader.readVarint(), reader.readUint8()];
  const hasBuckets = flags & HAS_BUCKETS;
  const features = {
    itemNumber,
    category: hasBuckets && reader.readUint16(),
    department: hasBuckets ? reader.readUint8() : DERIVED_DEPARTMENT,
    brand: hasBuckets && reader.readUint16(),
    ...readPriors(reader),
    vector: flags & HAS_WIDE_VECTOR ? Array.from(reader.readBytes(VECTOR_SIZE)) : readNarrowVector(reader),
  };
  const offerText =
    flags & HAS_OFFER_TEXT
      ? decodeText(reader.readBytes())
      : `${formatPrice(reader.readVarint(), 2)} ${decodeText(reader.readBytes(3))}`;
  const match = OFFER_PATTERN.exec(`${offerText}    `);
  check(match && Math.max(+match[4], +match[5]) < 2 ** 32, "invalid price, currency or sale in a row");
  const [, prices, currencies, salePrices, start, end] = match;
  const offer = { prices, currencies, salePrices, saleStart: +start, saleEnd: +end, availability };
  const displays = reader.readBytes();
  return { ...features, ...offer, displays, ...readRelated(reader, 2 * (flags & RELATED_COUNT_MASK)) };
}

const ROW_READERS: ((reader: ByteReader, length?: number) => Row)[] = [
  (reader) => readItem(reader),
  (reader) => readItem(reader, 0),
  readDisplay,
  readPriors,
  readRelated,
];

function joinRows(rows: Row[]): Table {
  const names = Object.keys(rows[0]) as (keyof Table)[];
  const columns = names.map((name) => [name, rows.flatMap((row) => row[name])]);
  return { ...Object.fromEntries(columns), rowCount: rows.length };
}

/** Return the inline items of a slate group. `content` is not empty. */
export function decodeItems(content: Uint8Array, maxCount: number): Table {
  const rows = [];
  for (const reader = new ByteReader(content); reader.hasContent;)
    check(rows.push(readItem(reader)) <= maxCount, `a slate has more than ${maxCount} inline items`);
  return joinRows(rows);
}

/** Return a table of the whole items, and then one for each other kind of row that occurs. */
export function* decodeRows(content: Uint8Array): Steps<Table[]> {
  const rowsByKind: Map<number, Row>[] = [];
  const reader = new ByteReader(content);
  for (let count = 1; reader.hasContent; count++) {
    const [firstByte, slot] = [reader.readUint8(), reader.readUint16()];
    const kind = firstByte & 7;
    check(kind < ROW_READERS.length, `a row's kind must be below ${ROW_READERS.length}, got ${kind}`);
    (rowsByKind[kind || 1] ??= new Map()).set(slot, ROW_READERS[kind](reader, firstByte >> 3 || undefined));
    if (count % ROWS_PER_STEP === 0) yield;
  }
  return rowsByKind.flatMap((rows) => {
    const slots = new Uint16Array(Array.from(rows.keys())).sort();
    return { ...joinRows(Array.from(slots, (slot) => rows.get(slot)!)), slots };
  });
}
