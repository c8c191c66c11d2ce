/** Reading storage format 1. Its pool becomes the inline items of one slate, which ranks until the first sync. */

import { type Cache, EMPTY_CACHE, createSlate } from "./cache.js";
import { createEvent } from "../model/history.js";
import { type Item, LEVEL_OFFSET, NO_VECTOR, VECTOR_SIZE } from "../protocol/items.js";
import {
  NO_BYTES,
  type Parsed,
  type Schema,
  areBytesEqual,
  boolean,
  bytes,
  check,
  computeCrc32,
  createView,
  decodeFrame,
  decodeText,
  defineList,
  defineOptional,
  defineRecord,
  encodeText,
  float,
  readOrSkip,
  splitFrame,
  text,
  uint32,
  uint53,
} from "../protocol/framing.js";
import { type Records } from "./storage.js";
import { readRecord } from "./records.js";
import { type Table, inflateInto } from "../protocol/tables.js";
import { runSteps } from "./clock.js";
import { decodeWeights } from "../model/weights.js";

export const FORMAT_1_KEYS = ["cache", "model", "gateways", "slate/0", "slate/1", "slate/2"];

const GROUP_HEADER_SIZE = 11;
const PLANE_COUNT = 25;
const MAX_DISPLAY_BYTES = 1 << 20;
const SCHEMA_1_WEIGHT_COUNT = 162;
const SCHEMA_1_FEATURE_COUNT = 34;
const REPLACED_FEATURE_INDEX = 7;
// The values of version 1 for the replaced feature, and then for those that schema 2 added.
const NEW_FEATURE_WEIGHTS = [0, -0.125, 0, 0.125, 0.125, 0.125, 0.125, 0.125, 0.125, 0.25];

const Fields = defineList({ parse: (value) => value, format: (value) => value } satisfies Schema<unknown>);
const SlateRecord = defineRecord({
  sequence: uint32,
  frameHeader: bytes,
  evictedItemNumbers: defineList(uint32),
  priceChanges: defineList(defineRecord({ itemNumber: uint32, priceBucket: uint32, price: text })),
});
const CacheRecord = defineRecord({
  modelVersion: uint32,
  featureSpace: bytes,
  slates: defineList(SlateRecord), // Newest first.
  catalogRevision: uint53,
  slateCounter: uint32,
  isTrainingEnabled: boolean,
  isRerankingEnabled: boolean,
});
const ItemRecord = defineRecord({
  itemNumber: uint32,
  category: uint32,
  department: uint32,
  brand: uint32,
  priceBucket: uint32,
  popularity: uint32,
  typicalPriceBucket: uint32,
  vector: defineOptional(defineList(float)),
  serverScore: uint32,
});
const HistoryRecord = defineRecord({
  featureSpace: bytes,
  events: defineList(defineRecord({ item: ItemRecord, isTap: boolean, position: uint32, strength: float })),
});

/** Swap spaces with hyphens, and the case of each ASCII letter that starts a word. */
const restoreTitle = (title: string) =>
  ` ${title}`
    .replace(
      /[ -][a-z]?/gi,
      (match) =>
        (match[0] === " " ? "-" : " ") + (match[1] ? String.fromCharCode(match.charCodeAt(1) ^ 32) : ""),
    )
    .slice(1);

const encodePlainDisplay = ([itemId, title, ...others]: string[]) =>
  encodeText(`\0${[itemId, restoreTitle(title), ...others].join("\t")}`);

function readGroup(
  group: Uint8Array,
  dictionary: Uint8Array,
  slate: Parsed<typeof SlateRecord>,
  seenNumbers: Set<number>,
): Table {
  const rowCount = group[4];
  const planesEnd = GROUP_HEADER_SIZE + createView(group).getUint16(5, true);
  const planes = inflateInto(
    group.subarray(GROUP_HEADER_SIZE, planesEnd),
    new Uint8Array(PLANE_COUNT * rowCount),
  );
  const lines = decodeText(
    inflateInto(group.subarray(planesEnd), new Uint8Array(MAX_DISPLAY_BYTES), dictionary),
  )
    .replace(/\t/g, " ")
    .split("\n");
  const rows = [...Array(rowCount).keys()];
  const readField = (...fieldPlanes: number[]) =>
    rows.map((row) =>
      fieldPlanes.reduceRight((value, plane) => 256 * value + planes[plane * rowCount + row], 0),
    );
  const itemNumber = readField(0, 1, 2, 3);
  const prices = new Map(slate.priceChanges.map((change) => [change.itemNumber, change.price]));
  const availability = itemNumber.map((number) =>
    Number(!seenNumbers.has(number) && !slate.evictedItemNumbers.includes(number)),
  );
  itemNumber.forEach((number) => seenNumbers.add(number));
  return {
    rowCount,
    itemNumber,
    availability,
    category: readField(4, 5),
    department: readField(6),
    brand: readField(7, 8),
    popularity: readField(10),
    typicalPriceBucket: readField(11),
    vector: rows.flatMap((row) => NO_VECTOR.map((_, index) => planes[(12 + index) * rowCount + row])),
    scoreOffsets: rows.map((row) => planes[24 * rowCount + row] - planes[10 * rowCount + row]),
    prices: rows.map((row) => prices.get(itemNumber[row]) ?? lines[4 * rowCount + row]),
    displays: rows.map((row) =>
      encodePlainDisplay([0, 1, 2, 3, 5].map((field) => lines[field * rowCount + row])),
    ),
  };
}

export function loadFormat1Cache(records: Records): Cache {
  const [version, modelSpace, , encodedWeights] = readRecord(records, "model", Fields) ?? [];
  const record = readRecord(records, "cache", CacheRecord);
  const modelVersion = Math.max(readOrSkip(() => uint32.parse(version)) ?? 0, record?.modelVersion ?? 0);
  if (!record) return { ...EMPTY_CACHE, cursor: { ...EMPTY_CACHE.cursor, modelVersion } };
  const { featureSpace, slateCounter, slates, ...cursor } = record;
  const [groups, seenNumbers]: [Table[], Set<number>] = [[], new Set()];
  const readSlate = (slate: Parsed<typeof SlateRecord>) => {
    const body = records[`slate/${slate.sequence % 3}`] ?? NO_BYTES;
    check(
      areBytesEqual(body.subarray(0, slate.frameHeader.length), slate.frameHeader),
      "a stored slate is outdated",
    );
    let [fields, rest] = splitFrame(Fields, body);
    for (const score of bytes.parse(fields[5])) {
      check(rest.length >= GROUP_HEADER_SIZE, "a stored slate is truncated");
      const end =
        GROUP_HEADER_SIZE + createView(rest).getUint16(5, true) + createView(rest).getUint32(7, true);
      const checksum = computeCrc32(rest.subarray(4, end), computeCrc32(featureSpace));
      check(checksum === createView(rest).getUint32(0, true), "a stored group is corrupt");
      const group = readGroup(rest.subarray(0, end), bytes.parse(fields[6]), slate, seenNumbers);
      groups.push({ ...group, scoreOffsets: group.scoreOffsets!.map((offset) => offset + score) });
      rest = rest.subarray(end);
    }
  };
  for (const slate of slates) readOrSkip(() => readSlate(slate));
  const weights = readOrSkip(() => {
    check(
      version === modelVersion &&
        featureSpace.length > 0 &&
        areBytesEqual(bytes.parse(modelSpace), featureSpace),
      "the stored model does not match the pool",
    );
    const values = decodeWeights(bytes.parse(encodedWeights), SCHEMA_1_WEIGHT_COUNT);
    values[REPLACED_FEATURE_INDEX] = NEW_FEATURE_WEIGHTS[0];
    values.splice(SCHEMA_1_FEATURE_COUNT, 0, ...NEW_FEATURE_WEIGHTS.slice(1));
    return values;
  });
  const slate = runSteps(createSlate(groups, NO_BYTES));
  return {
    ...EMPTY_CACHE,
    cursor: { ...EMPTY_CACHE.cursor, ...cursor, modelVersion },
    featureSpace,
    slateCounter,
    weights,
    slate,
  };
}

/** Return the levels of a unit vector. They are odd multiples of one step, of which the largest has 1 to 15. */
function packVector(vector: number[] | null): number[] {
  if (vector?.length !== 2 * VECTOR_SIZE) return NO_VECTOR;
  const maxMagnitude = Math.max(...vector.map(Math.abs));
  for (let maxLevel = LEVEL_OFFSET; maxLevel > 0; maxLevel--) {
    const levels = vector.map((value) => (value * maxLevel) / maxMagnitude + LEVEL_OFFSET);
    if (levels.every((level) => Math.abs(level - Math.round(level)) < 1e-6))
      return NO_VECTOR.map((_, index) => Math.round(levels[2 * index] + 16 * levels[2 * index + 1]));
  }
  return NO_VECTOR;
}

export function decodeFormat1History(encoded: Uint8Array) {
  const { featureSpace, events } = decodeFrame(HistoryRecord, encoded);
  // The identifier code is unknown. Unlike 0, this one is far from numeric identifiers.
  const convertItem = (item: Parsed<typeof ItemRecord>): Item => ({
    ...item,
    identifierCode: 2 ** 32 - 1,
    vector: packVector(item.vector),
  });
  return {
    featureSpace,
    events: events.map(({ item, strength }) => createEvent(convertItem(item), "dwell", strength)),
  };
}
