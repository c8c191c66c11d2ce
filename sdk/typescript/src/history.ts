/** The stored behaviour history. Its size, compressed or not, is the same for any behaviour. */

import {
  type BehaviourEvent,
  EMPTY_HISTORY,
  type History,
  MAX_INTEREST_COUNT,
  MAX_SKIP_COUNT,
  addEvents,
} from "./model.js";
import {
  boolean,
  bytes,
  computeDigest,
  decodeFrame,
  defineInteger,
  defineList,
  defineOptional,
  defineRecord,
  encodeFrame,
  float,
  formatHex,
  readOrSkip,
  text,
  uint32,
  uint8,
} from "./schema.js";
import { type Item, VECTOR_DIMENSION } from "./slate.js";

const ITEM_FIELDS = {
  itemNumber: uint32,
  category: defineInteger(65535),
  department: uint8,
  brand: defineInteger(65535),
  priceBucket: uint8,
  popularity: uint8,
  typicalPriceBucket: uint8,
  vector: defineOptional(defineList(float)),
  serverScore: uint32,
};
export const ItemRecord = defineRecord<Item>(ITEM_FIELDS);

const SCALARS = Object.keys(ITEM_FIELDS).filter((name) => name !== "vector") as Exclude<
  keyof Item,
  "vector"
>[];
const ROW_LENGTH = 2 + SCALARS.length + VECTOR_DIMENSION;
const VALUE_COUNT = 2 + (MAX_INTEREST_COUNT + MAX_SKIP_COUNT) * ROW_LENGTH;

const HistoryRecord = defineRecord({ featureSpace: text, seed: bytes, values: bytes });
const Format1Record = defineRecord({
  featureSpace: bytes,
  events: defineList(
    defineRecord<BehaviourEvent>({ item: ItemRecord, isTap: boolean, position: uint32, strength: float }),
  ),
});

export interface StoredHistory {
  historyId: number;
  featureSpace: string;
  history: History;
}

/** Return a name of fixed length for `tag`, whose own length the server chooses. */
export const hashFeatureSpace = (tag: Uint8Array) => formatHex(computeDigest(tag));

/** XOR `buffer` with a xorshift stream. Otherwise a storage that compresses, as IndexedDB does, undoes the padding. */
function applyMask(buffer: ArrayBuffer, seed: Uint8Array): ArrayBuffer {
  const words = new Int32Array(buffer);
  let state = seed.reduce((value, byte) => (value << 8) | byte, 0) | 1;
  for (let index = 0; index < words.length; index++) {
    state ^= state << 13;
    state ^= state >>> 17;
    words[index] ^= state ^= state << 5;
  }
  return buffer;
}

export function encodeHistory({ historyId, featureSpace, history }: StoredHistory): Uint8Array {
  const events = [...history.interests, ...history.skips];
  const values = new Float64Array(VALUE_COUNT);
  values.set([historyId, events.length]);
  events.forEach(({ item, strength }, index) => {
    const row = [strength, Number(item.vector !== null), ...SCALARS.map((name) => item[name])];
    values.set(row.concat(item.vector ?? []), 2 + index * ROW_LENGTH);
  });
  const seed = Uint8Array.from({ length: 4 }, () => 256 * Math.random());
  return encodeFrame(HistoryRecord, {
    featureSpace,
    seed,
    values: new Uint8Array(applyMask(values.buffer, seed)),
  });
}

const createHistory = (events: BehaviourEvent[]) =>
  addEvents(
    EMPTY_HISTORY,
    events.filter(
      ({ item, strength }) =>
        strength >= 0 && strength <= 1 && readOrSkip(() => ItemRecord.parse(ItemRecord.format(item))),
    ),
  );

/** Return undefined if `encoded` is corrupt. */
export function decodeHistory(encoded: Uint8Array): StoredHistory | undefined {
  const record = readOrSkip(() => decodeFrame(HistoryRecord, encoded));
  if (record?.values.length !== 8 * VALUE_COUNT) {
    const old = readOrSkip(() => decodeFrame(Format1Record, encoded));
    return (
      old && {
        historyId: 0,
        featureSpace: hashFeatureSpace(old.featureSpace),
        history: createHistory(old.events),
      }
    );
  }
  const values = new Float64Array(applyMask(new Uint8Array(record.values).buffer, record.seed));
  const events = Array.from(
    { length: Math.min(values[1], MAX_INTEREST_COUNT + MAX_SKIP_COUNT) },
    (_, index) => {
      const [strength, hasVector, ...row] = values.subarray(
        2 + index * ROW_LENGTH,
        2 + (index + 1) * ROW_LENGTH,
      );
      const item = { vector: hasVector ? row.slice(SCALARS.length) : null } as Item;
      SCALARS.forEach((name, column) => (item[name] = row[column]));
      return { item, strength, isTap: false, position: 0 };
    },
  );
  return { historyId: values[0], featureSpace: record.featureSpace, history: createHistory(events) };
}
