/** The installed model and pool, and the rules by which a sync response replaces them. */

import { Model, PriceChange, type SyncResponse } from "./messages.js";
import { FEATURE_SCHEMA, decodeWeights } from "./model.js";
import {
  FRAME_HEADER_SIZE,
  type Parsed,
  areBytesEqual,
  boolean,
  bytes,
  check,
  computeDigest,
  createView,
  defineList,
  defineRecord,
  encodeFrame,
  readOrSkip,
  uint32,
  uint53,
} from "./schema.js";
import { type Candidate, decodeSyncResponse } from "./slate.js";
import { type Records, readRecord } from "./storage.js";

const MAX_SLATE_COUNT = 3;
const NO_TAG = new Uint8Array();

const SlateRecord = defineRecord({
  sequence: uint32,
  frameHeader: bytes, // Ties these later catalog changes to one stored response.
  evictedItemNumbers: defineList(uint32),
  priceChanges: defineList(PriceChange),
});
const CacheRecord = defineRecord({
  modelVersion: uint32, // The highest version ever installed, even if its record was lost.
  featureSpace: bytes, // The tag of every slate in the pool.
  slates: defineList(SlateRecord), // Newest first.
  catalogRevision: uint53,
  slateCounter: uint32,
  isTrainingEnabled: boolean,
  isRerankingEnabled: boolean,
});

type Slate = Parsed<typeof SlateRecord> & { candidates: Candidate[] };
export type Cache = Omit<Parsed<typeof CacheRecord>, "slates"> & { slates: Slate[]; model?: Model };

const getSlateKey = (sequence: number) => `slate/${sequence % MAX_SLATE_COUNT}`;

const hasMatchingModel = (cache: Cache): cache is Cache & { model: Model } =>
  cache.model !== undefined &&
  cache.featureSpace.length > 0 &&
  areBytesEqual(cache.model.featureSpace, cache.featureSpace);

/** Return the tag for a sync request. An empty one asks for both a model and a slate. */
export const getReportedFeatureSpace = (cache: Cache) =>
  cache.slates.length > 0 && hasMatchingModel(cache) ? cache.featureSpace : NO_TAG;

/** Return the weights, if this SDK can apply the model to the pool. */
export const getUsableWeights = (cache: Cache) =>
  hasMatchingModel(cache) && cache.model.featureSchema === FEATURE_SCHEMA
    ? readOrSkip(() => decodeWeights(cache.model.weights))
    : undefined;

function applyCatalogChanges(slates: Slate[], changes: SyncResponse["changes"]): Slate[] {
  const view = createView(changes.evictedItemNumbers);
  const evicted = Array.from({ length: view.byteLength / 4 }, (_, index) => view.getUint32(4 * index, true));
  return slates.map((slate) => {
    const itemNumbers = new Set(slate.candidates.map(({ item }) => item.itemNumber));
    const prices = new Map(
      [...slate.priceChanges, ...changes.priceChanges].map((each) => [each.itemNumber, each]),
    );
    return {
      ...slate,
      evictedItemNumbers: [...new Set([...slate.evictedItemNumbers, ...evicted])].filter((each) =>
        itemNumbers.has(each),
      ),
      priceChanges: [...prices.values()].filter((each) => itemNumbers.has(each.itemNumber)),
    };
  });
}

/** Return the cache after the response `body` and the records to commit first, or throw ProtocolError. */
export function applySyncResponse(previous: Cache, body: Uint8Array) {
  const [response, candidates] = decodeSyncResponse(body);
  const model = response.model ?? previous.model;
  const isSameSpace = areBytesEqual(response.featureSpace, getReportedFeatureSpace(previous));
  const hasGroups = response.groupScores.length > 0;
  check(response.modelVersion >= previous.modelVersion, `modelVersion ${response.modelVersion} is outdated`);
  check(
    !isSameSpace || response.catalogRevision >= previous.catalogRevision,
    `catalogRevision ${response.catalogRevision} is outdated`,
  );
  check(
    model?.version === response.modelVersion && areBytesEqual(model.featureSpace, response.featureSpace),
    `no model of version ${response.modelVersion} matches the slate's feature space`,
  );
  check(
    areBytesEqual(computeDigest(model.weights), model.weightsDigest),
    "the weights do not match their digest",
  );
  check(hasGroups || isSameSpace || previous.slates.length === 0, "a new feature space needs groups");
  const keepsPool = isSameSpace && !response.changes.replacePool;
  const slates = keepsPool ? applyCatalogChanges(previous.slates, response.changes) : [];
  const slateCounter = previous.slateCounter + Number(hasGroups);
  const changes: Records = { model: encodeFrame(Model, model) };
  if (hasGroups) {
    const frameHeader = body.subarray(0, FRAME_HEADER_SIZE);
    slates.unshift({
      sequence: slateCounter,
      frameHeader,
      evictedItemNumbers: [],
      priceChanges: [],
      candidates,
    });
    changes[getSlateKey(slateCounter)] = body;
  }
  const cache: Cache = { ...response, model, slateCounter, slates: slates.slice(0, MAX_SLATE_COUNT) };
  changes.cache = encodeFrame(CacheRecord, cache);
  return { response, cache, changes };
}

/** Return what is intact in `records`. Either of two records preserves the highest version. */
export function loadCache(records: Records): Cache {
  const model = readRecord(records, "model", Model);
  const record = readRecord(records, "cache", CacheRecord) ?? {
    modelVersion: 0,
    featureSpace: NO_TAG,
    slates: [],
    catalogRevision: 0,
    slateCounter: 0,
    isTrainingEnabled: true,
    isRerankingEnabled: true,
  };
  const slates = record.slates.flatMap((slate) => {
    const body = records[getSlateKey(slate.sequence)] ?? NO_TAG;
    const [response, candidates] = readOrSkip(() => decodeSyncResponse(body)) ?? [];
    const isIntact =
      response &&
      areBytesEqual(response.featureSpace, record.featureSpace) &&
      areBytesEqual(body.subarray(0, FRAME_HEADER_SIZE), slate.frameHeader);
    return isIntact && candidates ? [{ ...slate, candidates }] : [];
  });
  const isModelCurrent = model !== undefined && model.version >= record.modelVersion;
  return isModelCurrent ? { ...record, slates, model, modelVersion: model.version } : { ...record, slates };
}

/** Return the pool's distinct, listed items in server order, with their current prices. */
export function listCandidates(cache: Cache): Candidate[] {
  const distinct = new Map<number, Candidate>();
  for (const slate of cache.slates) {
    const evicted = new Set(slate.evictedItemNumbers);
    const prices = new Map(slate.priceChanges.map((change) => [change.itemNumber, change]));
    for (const candidate of slate.candidates) {
      const { item, display } = candidate;
      if (evicted.has(item.itemNumber) || distinct.has(item.itemNumber)) continue;
      const change = prices.get(item.itemNumber);
      distinct.set(
        item.itemNumber,
        change
          ? {
              item: { ...item, priceBucket: change.priceBucket },
              display: { ...display, price: change.price },
            }
          : candidate,
      );
    }
  }
  return [...distinct.values()];
}
