/** Rows: changes to one slot each. splitrank.proto is the specification. */

import { check, decodeText } from "./framing.js";
import { ByteReader } from "./integers.js";
import { VECTOR_SIZE } from "./items.js";
import { MAX_RELATED_COUNT, PRICE_SOURCE, type Table } from "./tables.js";
import type { Steps } from "../device/clock.js";

const ROWS_PER_STEP = 32;
const OFFER_PATTERN = new RegExp(
  `^(${PRICE_SOURCE}) ((?:[A-Z]{3})?) (${PRICE_SOURCE}) (\\d{0,10}) (\\d{0,10}) *$`,
);

/** One row of a Table. A field with several numbers is an array. */
type Row = { [K in keyof Table]?: unknown };

const readPriors = (reader: ByteReader): Row => ({
  popularity: reader.readUint8(),
  typicalPriceBucket: reader.readUint8(),
});

const readDisplay = (reader: ByteReader): Row => ({
  keptLengths: reader.readVarint(),
  displays: reader.readBytes(),
});

function readRelated(reader: ByteReader): Row {
  const count = reader.readVarint() / 2;
  check(count % 1 === 0 && count <= MAX_RELATED_COUNT, `a row has ${count} related slots`);
  const relatedSlots = Array<number>(MAX_RELATED_COUNT).fill(0);
  for (let index = 0; index < count; index++) relatedSlots[index] = (reader.readUint16() + 1) & 0xffff;
  return { relatedSlots };
}

function readItem(reader: ByteReader, availability = 1): Row {
  const features = {
    itemNumber: reader.readVarint(),
    category: reader.readUint16(),
    department: reader.readUint8(),
    brand: reader.readUint16(),
    ...readPriors(reader),
    vector: Array.from(reader.readBytes(VECTOR_SIZE)),
  };
  const match = OFFER_PATTERN.exec(`${decodeText(reader.readBytes())}    `);
  check(match && Math.max(+match[4], +match[5]) < 2 ** 32, "invalid price, currency or sale in a row");
  const [, prices, currencies, salePrices, start, end] = match;
  const offer = { prices, currencies, salePrices, saleStart: +start, saleEnd: +end, availability };
  return { ...features, ...offer, displays: reader.readBytes(), ...readRelated(reader) };
}

const ROW_READERS = [
  readItem,
  (reader: ByteReader) => readItem(reader, 0),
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
    const [kind, slot] = [reader.readUint8(), reader.readUint16()];
    check(kind < ROW_READERS.length, `a row's kind must be below ${ROW_READERS.length}, got ${kind}`);
    (rowsByKind[kind || 1] ??= new Map()).set(slot, ROW_READERS[kind](reader));
    if (count % ROWS_PER_STEP === 0) yield;
  }
  return rowsByKind.flatMap((rows) => {
    const slots = new Uint16Array(Array.from(rows.keys())).sort();
    return { ...joinRows(Array.from(slots, (slot) => rows.get(slot)!)), slots };
  });
}
