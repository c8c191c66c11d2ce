/** The stored form of the cache. The cursor's record holds a checksum of each record that belongs to it. */

import {
  type Block,
  ENDS,
  PART_NAMES,
  SCHEDULES,
  SKUS,
  alignRecord,
  computeChecksum,
  computeFormat2Checksum,
} from "./library.js";
import { type Cache, EMPTY_CACHE, limitBlocks, listHeldBlocks, selectWeights } from "./cache.js";
import { COUNTER_RULES_DIGEST_SIZE, Model, SyncResponse } from "../protocol/messages.js";
import { FORMAT_1_KEYS, loadFormat1Cache } from "./migration.js";
import { decodeMessage, encodeMessage } from "../protocol/wire.js";
import {
  NO_BYTES,
  areBytesEqual,
  bytes,
  computeCrc32,
  defineList,
  defineRecord,
  encodeFrame,
  float,
  readOrSkip,
  uint32,
  uint8,
} from "../protocol/framing.js";
import { type Records } from "./storage.js";
import { readRecord } from "./records.js";
import type { Steps } from "./clock.js";

const CursorRecord = defineRecord({
  cursor: {
    parse: (value) => SyncResponse.decode(bytes.parse(value)),
    format: (cursor: SyncResponse) => SyncResponse.encode(cursor),
  },
  featureSpace: bytes,
  slateCounter: uint32,
  clockOffset: float,
  priceTime: float,
  references: defineList(float),
  scores: defineList(uint32),
  inlineBlockCount: uint8,
  dictionaryChecksum: uint32,
  blockChecksums: defineList(defineList(uint32)), // The inline blocks, then the library's.
});

const BLOCK_KEY_PATTERN = /^(library|inline)\//;

const checksums = new WeakMap<Uint8Array, number>();

export function getChecksum(record: Uint8Array, compute = computeChecksum): number {
  if (record.length === 0) return 0;
  if (!checksums.has(record)) checksums.set(record, compute(record));
  return checksums.get(record)!;
}

const getBlockKey = (prefix: string, index: number, part: number) => `${prefix}/${index}/${PART_NAMES[part]}`;

/** Return the records that differ between `stored` and `cache`, which has a slate. An empty record is a deletion. */
export function* encodeCacheChanges(stored: Records, cache: Cache): Steps<Records> {
  const { blocks: inlineBlocks, ...slate } = cache.slate!;
  const records: Records = { dictionary: cache.dictionary };
  for (const key in stored)
    if (BLOCK_KEY_PATTERN.test(key) || FORMAT_1_KEYS.includes(key)) records[key] = NO_BYTES;
  const blockChecksums = [];
  for (const [prefix, blocks] of Object.entries({ inline: inlineBlocks, library: listHeldBlocks(cache) })) {
    for (const [index, block] of blocks.entries()) {
      block.forEach((record, part) => (records[getBlockKey(prefix, index, part)] = record));
      blockChecksums.push(block.map((record) => getChecksum(record)));
      yield;
    }
  }
  const changes: Records = {};
  for (const key in records) {
    if (records[key] !== stored[key] && (records[key].length || stored[key]?.length))
      changes[key] = records[key];
  }
  yield;
  const weights = cache.model && encodeMessage(Model, cache.model);
  if (weights && !areBytesEqual(weights, stored.weights ?? NO_BYTES)) changes.weights = weights;
  const dictionaryChecksum = getChecksum(cache.dictionary, computeCrc32);
  changes.cursor = encodeFrame(CursorRecord, {
    ...cache,
    ...slate,
    inlineBlockCount: inlineBlocks.length,
    dictionaryChecksum,
    blockChecksums,
  });
  return changes;
}

/** Return the blocks before the first corrupt one. */
function* loadBlocks(records: Records, prefix: string, blockChecksums: number[][]): Steps<Block[]> {
  const blocks: Block[] = [];
  for (const expected of blockChecksums) {
    const block = PART_NAMES.slice(0, Math.max(expected.length, SKUS)).map((_, part) => {
      if (part === SCHEDULES && expected.length === part) return NO_BYTES; // The cursor of an earlier SDK.
      const key = getBlockKey(prefix, blocks.length, part);
      const record = alignRecord(records[key] ?? NO_BYTES, part);
      if (record?.length) records[key] = record;
      const isIntact =
        record &&
        (getChecksum(record) === expected[part] || computeFormat2Checksum(record) === expected[part]);
      return isIntact ? record : undefined;
    });
    if (!block.every((record) => record !== undefined)) break;
    yield void blocks.push(block);
  }
  return blocks;
}

function* loadItems(records: Records): Steps<Cache> {
  const record = readRecord(records, "cursor", CursorRecord);
  if (!record) return loadFormat1Cache(records);
  const { references, scores, inlineBlockCount, dictionaryChecksum, blockChecksums, ...fields } = record;
  const dictionary = records.dictionary ?? NO_BYTES;
  if (getChecksum(dictionary, computeCrc32) !== dictionaryChecksum)
    return limitBlocks({ ...EMPTY_CACHE, ...fields }, 0);
  const inlineBlocks = yield* loadBlocks(records, "inline", blockChecksums.slice(0, inlineBlockCount));
  // A digest that no gateway has makes it send the promoted items again, and the `counters` that an earlier SDK omitted.
  const { rules } = fields.cursor;
  const lacksCounters = rules?.digest.length === COUNTER_RULES_DIGEST_SIZE && !rules.counters;
  if (rules && (inlineBlocks.length < inlineBlockCount || lacksCounters)) rules.digest = Uint8Array.of(0);
  const blocks = yield* loadBlocks(records, "library", blockChecksums.slice(inlineBlockCount));
  if (!blocks[0]?.[ENDS]) fields.cursor.firstScheduleRevision = 0; // An earlier SDK ignored the ends since then.
  return limitBlocks(
    { ...fields, dictionary, blocks, slate: { references, scores, blocks: inlineBlocks } },
    Infinity,
  );
}

/** Return what is intact in `records`. Either of two records preserves the highest version. */
export function* loadCache(records: Records): Steps<Cache> {
  const cache = yield* loadItems(records);
  const model = records.weights && readOrSkip(() => decodeMessage(Model, records.weights));
  if (!model || model.version < cache.cursor.modelVersion) return cache;
  const cursor = { ...cache.cursor, modelVersion: model.version };
  const isCompatible = model.featureSpace.length > 0 && areBytesEqual(model.featureSpace, cache.featureSpace);
  return isCompatible
    ? { ...cache, cursor, model, weights: selectWeights(model, cursor.rules?.frozenModel) }
    : { ...cache, cursor };
}
