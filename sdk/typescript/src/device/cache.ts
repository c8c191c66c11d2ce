/** The installed model, library and slate, and the rules by which a sync response replaces them. */

import { type Block, COLUMNS, EMPTY_BLOCK, VECTORS, applyUpdates, readValues } from "./library.js";
import { BLOCK_SIZE, MAX_BLOCK_COUNT, type Model, SyncResponse } from "../protocol/messages.js";
import { NO_BYTES, areBytesEqual, check, computeDigest } from "../protocol/framing.js";
import type { SyncBody } from "../protocol/sync-body.js";
import type { Table } from "../protocol/tables.js";
import type { Steps } from "./clock.js";
import { getUsableWeights } from "../model/weights.js";

const MAX_SERVER_SCORE = 510;
export const MAX_CURRENT_AGE_SECONDS = 10; // A gateway that follows the store confirms its catalog every 5 or 6 s.
const EMPTY_BULK = {
  model: undefined,
  halfWeights: NO_BYTES,
  displayDictionary: NO_BYTES,
  promotedUpdates: NO_BYTES,
  outcomes: [],
  offers: [],
  rows: NO_BYTES,
  groups: [],
  priceSchedules: [],
  skuCodes: [],
  offerEnds: [],
};

/** In server order. */
export interface Slate {
  references: number[]; // A library slot, or the bitwise complement of a slot of `blocks`.
  scores: number[];
  blocks: Block[]; // The promoted items, then the inline items.
}

/** Immutable, so that one assignment switches the feed from one complete state to the next. */
export interface Cache {
  storedBlockCount?: number; // Set if the storage had no room for its other blocks.
  /** The last response, with the installed rules and without its bulk. Its version is the highest ever installed. */
  cursor: SyncResponse;
  featureSpace: Uint8Array; // The tag of `model`, and of every vector.
  slateCounter: number;
  clockOffset: number; // The server's Unix time minus the device's.
  priceTime: number; // Unix time on the device's clock at which the catalog revision was current.
  model?: Model;
  weights?: number[]; // Present if this SDK can apply the model to the items.
  dictionary: Uint8Array;
  blocks: Block[]; // Those that may be shown.
  hiddenBlocks?: Block[]; // They follow `blocks`.
  slate?: Slate;
}

export const EMPTY_CACHE: Cache = {
  cursor: { ...SyncResponse.defaultValue, isTrainingEnabled: true, isRerankingEnabled: true },
  featureSpace: NO_BYTES,
  slateCounter: 0,
  clockOffset: 0,
  priceTime: 0,
  dictionary: NO_BYTES,
  blocks: [],
};

/** Return the tag for a sync request. An empty one asks for both a model and a slate. */
export const getReportedFeatureSpace = (cache: Cache) =>
  cache.slate && cache.model ? cache.featureSpace : NO_BYTES;

/** Return the weights that rank: those of a frozen arm, if the device is in one. */
export const selectWeights = (model: Model, frozenModel = model) =>
  areBytesEqual(frozenModel.featureSpace, model.featureSpace) ? getUsableWeights(frozenModel) : undefined;

export const listHeldBlocks = ({ blocks, hiddenBlocks = [] }: Cache) => [...blocks, ...hiddenBlocks];

/** Return `cache` with at most `maxCount` blocks, and a cursor that says so. */
export function limitBlocks(cache: Cache, maxCount: number): Cache {
  const blocks = listHeldBlocks(cache).slice(0, maxCount);
  const blockCount = blocks.length;
  const hiddenBlocks = blocks.splice(cache.cursor.blockCount - cache.cursor.hiddenBlockCount);
  const vectorBlockCount = Math.min(cache.cursor.vectorBlockCount, blockCount);
  const cursor = { ...cache.cursor, blockCount, vectorBlockCount, hiddenBlockCount: hiddenBlocks.length };
  return { ...cache, blocks, hiddenBlocks, cursor };
}

/** Return `cache` without what followed from the token's orders, segment and experiment unit. */
export function removePersonalization(cache: Cache): Cache {
  return {
    ...cache,
    cursor: {
      ...cache.cursor,
      orderedItemNumbers: NO_BYTES,
      rules: undefined,
      isRerankingEnabled: cache.cursor.isRerankingEnabled || cache.cursor.isRerankingDisabledByArm,
    },
    model: cache.model && { ...cache.model, candidateWeights: NO_BYTES }, // Only a cohort's devices get them.
    weights: cache.model && selectWeights(cache.model),
    slate: cache.slate && { references: [], scores: [], blocks: [] },
  };
}

/** Return the items of `cache` with the version of `previous`, because a version must be stored before it ranks. */
export function keepPreviousModel(cache: Cache, previous: Cache): Cache {
  const model = areBytesEqual(cache.featureSpace, previous.featureSpace) ? previous.model : undefined;
  const cursor = { ...cache.cursor, modelVersion: previous.cursor.modelVersion };
  return { ...cache, cursor, model, weights: model && selectWeights(model, cursor.rules?.frozenModel) };
}

const dropVectors = (block: Block) => block.map((record, part) => (part === VECTORS ? NO_BYTES : record));

export const resizeBlocks = (blocks: Block[], slotCount: number) =>
  Array.from({ length: Math.ceil(slotCount / BLOCK_SIZE) }, (_, index) => blocks[index] ?? EMPTY_BLOCK);

function computeScore(group: Table, row: number, blocks: Block[]): number {
  const slot = group.slots?.[row] ?? Infinity;
  const popularity =
    slot < blocks.length * BLOCK_SIZE
      ? readValues(blocks, COLUMNS.popularity, slot)[0]
      : group.popularity?.[row];
  return Math.min(Math.max((popularity ?? 0) + group.scoreOffsets![row], 0), MAX_SERVER_SCORE);
}

export function* createSlate(
  groups: Table[],
  dictionary: Uint8Array,
  promotedBlocks: Block[] = [],
  libraryBlocks: Block[] = [],
): Steps<Slate> {
  const inlineTables: Table[] = [];
  const referencesByScore: number[][] = [];
  let inlineCount = promotedBlocks.length * BLOCK_SIZE;
  groups.forEach((group) => {
    const slots = group.slots ?? Array.from({ length: group.rowCount }, () => inlineCount++);
    if (!group.slots) inlineTables.push({ ...group, slots });
    for (let row = 0; row < group.rowCount; row++) {
      const score = computeScore(group, row, libraryBlocks);
      (referencesByScore[score] ??= []).push(group.slots ? slots[row] : ~slots[row]);
    }
  });
  return {
    scores: referencesByScore.flatMap((references, score) => references.map(() => score)).reverse(),
    references: referencesByScore.reverse().flat(),
    blocks: yield* applyUpdates(resizeBlocks(promotedBlocks, inlineCount), inlineTables, dictionary),
  };
}

/** Return the cache after a response, or throw ProtocolError if that would be older or inconsistent. */
export function* applySyncResponse(
  previous: Cache,
  { response, updates, groups, promotedUpdates }: SyncBody,
  unixTime: number,
  maxBlockCount = MAX_BLOCK_COUNT,
): Steps<Cache> {
  const { modelVersion, catalogRevision, keptBlockCount, model = previous.model } = response;
  check(modelVersion >= previous.cursor.modelVersion, `model_version ${modelVersion} is outdated`);
  check(
    catalogRevision >= previous.cursor.catalogRevision,
    `catalog_revision ${catalogRevision} is outdated`,
  );
  check(
    model?.version === modelVersion && model.featureSpace.length > 0,
    `version ${modelVersion} has no model, or an empty feature_space`,
  );
  if (model.weights.length === 0 && previous.model) model.weights = previous.model.weights;
  check(
    [response.model, response.rules?.frozenModel].every(
      (each) => !each || areBytesEqual(computeDigest(each.weights), each.weightsDigest),
    ),
    `the weights of version ${modelVersion} do not match their digest`,
  );
  const { featureSpace } = model;
  check(
    [...updates, ...groups, ...promotedUpdates].every(
      (table) => !table.vector || areBytesEqual(table.featureSpace ?? featureSpace, featureSpace),
    ),
    `a table's vectors lack the feature_space of version ${modelVersion}`,
  );
  const previousBlocks = listHeldBlocks(previous);
  check(
    keptBlockCount <= previousBlocks.length,
    `kept_block_count ${keptBlockCount} exceeds ${previousBlocks.length}`,
  );
  const isSameSpace = areBytesEqual(featureSpace, previous.featureSpace);
  const dictionary = keptBlockCount > 0 ? previous.dictionary : response.displayDictionary;
  const blocks = Array.from({ length: Math.min(response.blockCount, maxBlockCount) }, (_, index) => {
    const block = index < keptBlockCount ? previousBlocks[index] : EMPTY_BLOCK;
    return isSameSpace ? block : dropVectors(block);
  });
  const keepsRules =
    !response.rules && keptBlockCount > 0 && areBytesEqual(featureSpace, getReportedFeatureSpace(previous));
  const rules = keepsRules ? previous.cursor.rules : response.rules;
  const heldPromoted = previous.slate?.blocks ?? [];
  const promotedBlocks = yield* applyUpdates(
    resizeBlocks(
      response.keepsPromotedItems ? heldPromoted.map(dropVectors) : keepsRules ? heldPromoted : [],
      rules?.promotedItemCount ?? 0,
    ),
    promotedUpdates,
    dictionary,
  );
  const switchRevision = Math.max(response.switchRevision, previous.cursor.switchRevision);
  // Older switches apply only with new rules, whose arms they include.
  const hasOlderSwitches = response.switchRevision > 0 && response.switchRevision < switchRevision;
  const source = hasOlderSwitches && !response.rules ? previous.cursor : response;
  // An outdated gateway may not know that a switch was turned off.
  const isOutdated = hasOlderSwitches || response.catalogAgeSeconds > MAX_CURRENT_AGE_SECONDS;
  const allowed = (isOutdated ? previous : EMPTY_CACHE).cursor;
  const mayRerank = allowed.isRerankingEnabled || allowed.isRerankingDisabledByArm;
  const switches = {
    isTrainingEnabled: source.isTrainingEnabled && allowed.isTrainingEnabled && !rules?.frozenModel,
    isRerankingEnabled: source.isRerankingEnabled && mayRerank,
    isRerankingDisabledByArm: source.isRerankingDisabledByArm && mayRerank,
    switchRevision,
  };
  const keepsGateways = response.continuation.length > 0 && response.gateways.length === 0;
  const { gateways } = keepsGateways ? previous.cursor : response;
  const heldBlocks = yield* applyUpdates(blocks, updates, dictionary);
  const firstScheduleRevision = response.firstScheduleRevision || previous.cursor.firstScheduleRevision;
  const cursor = { ...response, ...EMPTY_BULK, gateways, rules, ...switches, firstScheduleRevision };
  // An earlier SDK installed that revision without its schedules, so the next sync starts before it.
  const isFirstNotice = keptBlockCount > 0 && !previous.cursor.firstScheduleRevision;
  if (
    isFirstNotice &&
    firstScheduleRevision > 0 &&
    firstScheduleRevision <= previous.cursor.catalogRevision
  ) {
    cursor.continuation = NO_BYTES;
    cursor.detailLag = Math.max(cursor.detailLag, catalogRevision - firstScheduleRevision + 1);
  }
  const cache = {
    cursor,
    featureSpace,
    slateCounter: previous.slateCounter + 1,
    clockOffset: (response.unixTime || unixTime) - unixTime,
    priceTime: unixTime - response.catalogAgeSeconds,
    model,
    weights: selectWeights(model, rules?.frozenModel),
    dictionary,
    blocks: heldBlocks,
    slate: yield* createSlate(groups, dictionary, promotedBlocks, heldBlocks),
  };
  return limitBlocks(cache, maxBlockCount);
}
