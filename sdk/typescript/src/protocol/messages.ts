/** The messages of splitrank.proto. docs/contributor/protocol.md is the specification. */

import {
  BOOL,
  BYTES,
  DOUBLE,
  type Decoded,
  STRING,
  UINT32,
  UINT64,
  decodeMessage,
  defineMessage,
  defineNested,
  defineRepeated,
} from "./wire.js";

export const SYNC_PATH = "/v2/sync";
export const UPLOADS_PATH = "/v2/uploads";
export const PACKS_PATH = "/v2/packs/";
export const MAX_PACK_BYTES = 4 << 20;
export const MAX_RECEIPTS_PER_SYNC = 16;
export const MAX_RESPONSE_BYTES = 4 << 20;
export const BLOCK_SIZE = 256;
export const MIN_BLOCK_COUNT = 4;
export const MAX_BLOCK_COUNT = 255;
export const MAX_RULE_COUNT = 32;
export const [BOOST, BURY, PIN] = [1, 2, 3];
export const OUTCOME_STATUSES = ["pending", "counted", "stale", "lost", "invalid_receipt"] as const;
export const MECHANISMS = ["codebook", "gaussian"] as const;
export const DELTA_UPLOAD = 0;
export const COMPARISON_UPLOAD = 1;
export const TRAINING_DELTA_UPLOAD = 2;
export const COUNTER_UPLOAD = 3;
export const COUNTER_RULES_DIGEST_SIZE = 7;

export const PrivacyParameters = defineMessage("PrivacyParameters", {
  mechanism: [1, UINT32],
  epsilon: [2, DOUBLE],
  clipNorm: [3, DOUBLE],
});
export type PrivacyParameters = Decoded<typeof PrivacyParameters>;

export const Model = defineMessage("Model", {
  version: [1, UINT32],
  featureSpace: [2, BYTES],
  featureSchema: [3, UINT32],
  weights: [4, BYTES],
  weightsDigest: [5, BYTES],
  privacy: [6, defineNested(PrivacyParameters)],
  referenceVersion: [7, UINT32],
  referenceWeights: [8, BYTES],
  comparisonFraction: [9, DOUBLE],
  dimensions: [10, defineRepeated(UINT32)],
  resetVersion: [11, UINT32],
  trainingWeights: [12, BYTES],
  candidateWeights: [13, BYTES],
  cohortSeed: [14, BYTES],
});
export type Model = Decoded<typeof Model>;

export const Outcome = defineMessage("Outcome", { status: [1, UINT32], version: [2, UINT32] });

export const GatewayAddress = defineMessage("GatewayAddress", {
  url: [1, STRING],
  firstSlatePort: [2, UINT32],
  backgroundPort: [3, UINT32],
  retryUrl: [4, STRING],
});

export const RetryParameters = defineMessage("RetryParameters", {
  initialBackoffMs: [1, UINT32],
  maxBackoffMs: [2, UINT32],
  hedgeDelayMs: [3, UINT32],
  hedgeBudgetPercent: [4, UINT32],
});
export type RetryParameters = Decoded<typeof RetryParameters>;

export const ArmAssignment = defineMessage("ArmAssignment", { experiment: [1, STRING], arm: [2, STRING] });

export const CampaignRule = defineMessage("CampaignRule", {
  campaignId: [1, UINT32],
  action: [2, UINT32],
  itemNumbers: [3, BYTES],
  interval: [4, UINT32],
  positions: [5, defineRepeated(UINT32)],
  label: [6, STRING],
  dailyCap: [7, UINT32],
  startTime: [8, UINT32],
  endTime: [9, UINT32],
});
export type CampaignRule = Decoded<typeof CampaignRule>;

export const CounterRules = defineMessage("CounterRules", {
  fraction: [1, DOUBLE],
  surfaces: [2, defineRepeated(STRING)],
  armCodes: [3, BYTES],
});

export const FeedRules = defineMessage("FeedRules", {
  digest: [1, BYTES],
  revision: [2, UINT32],
  arms: [3, defineRepeated(defineNested(ArmAssignment))],
  frozenModel: [4, defineNested(Model)],
  campaigns: [5, defineRepeated(defineNested(CampaignRule))],
  promotedItemCount: [6, UINT32],
  previewIndexUrl: [7, STRING],
  counters: [8, defineNested(CounterRules)],
});

export const SyncRequest = defineMessage("SyncRequest", {
  token: [1, BYTES],
  modelVersion: [2, UINT32],
  featureSpace: [3, BYTES],
  slateCounter: [4, UINT32],
  receipts: [5, defineRepeated(BYTES)],
  libraryId: [6, BYTES],
  catalogRevision: [7, UINT64],
  blockCount: [8, UINT32],
  vectorBlockCount: [9, UINT32],
  maxBlockCount: [10, UINT32],
  maxFeatureSchema: [11, UINT32],
  rulesDigest: [12, BYTES],
  rulesRevision: [13, UINT32],
  protocolLevel: [14, UINT32],
  continuation: [15, BYTES],
  downloadedPackCount: [16, UINT32],
  maxPackBytes: [17, UINT32],
});

export const PackReference = defineMessage("PackReference", {
  name: [1, STRING],
  digest: [2, BYTES],
  size: [3, UINT32],
});
export type PackReference = Decoded<typeof PackReference>;

export const Offers = defineMessage("Offers", {
  unavailableSlots: [1, BYTES],
  availableSlots: [2, BYTES],
  emptiedSlots: [3, BYTES],
  pricedSlots: [4, BYTES],
  prices: [5, BYTES],
  decimalDigits: [6, UINT32],
  currency: [7, STRING],
  table: [8, BYTES],
  firstBlock: [9, UINT32],
  restockedEndBlock: [10, UINT32],
});
export type Offers = Decoded<typeof Offers>;

export const SlateGroup = defineMessage("SlateGroup", {
  score: [1, UINT32],
  slots: [2, BYTES],
  scoreOffsets: [3, BYTES],
  items: [4, BYTES],
});
export type SlateGroup = Decoded<typeof SlateGroup>;

const MAX_ROW_FIELD_COUNT = 1 << 17; // Of those that accompany rows and inline items.

export const OfferEnd = defineMessage("OfferEnd", { itemNumber: [1, UINT32], time: [2, UINT32] });

export const PriceSchedule = defineMessage("PriceSchedule", {
  itemNumber: [1, UINT32],
  schedule: [2, STRING],
});

export const SkuCodes = defineMessage("SkuCodes", { slot: [1, UINT32], digits: [2, BYTES] });

export const SyncResponse = defineMessage("SyncResponse", {
  modelVersion: [1, UINT32],
  model: [2, defineNested(Model)],
  libraryId: [3, BYTES],
  catalogRevision: [4, UINT64],
  keptBlockCount: [5, UINT32],
  blockCount: [6, UINT32],
  vectorBlockCount: [7, UINT32],
  totalBlockCount: [8, UINT32],
  updateCount: [9, UINT32],
  outcomes: [11, defineRepeated(defineNested(Outcome))],
  gateways: [12, defineRepeated(defineNested(GatewayAddress))],
  nextSyncMs: [13, UINT32],
  serverTime: [14, UINT64],
  unixTime: [15, UINT64],
  displayDictionary: [16, BYTES],
  retry: [17, defineNested(RetryParameters)],
  isTrainingEnabled: [18, BOOL],
  isRerankingEnabled: [19, BOOL],
  catalogAgeSeconds: [20, UINT32],
  orderedItemNumbers: [21, BYTES],
  rules: [22, defineNested(FeedRules)],
  promotedUpdates: [23, BYTES],
  continuation: [24, BYTES],
  hiddenBlockCount: [25, UINT32],
  detailLag: [26, UINT64],
  appliedPackCount: [27, UINT32],
  offers: [28, defineRepeated(defineNested(Offers))],
  rows: [29, BYTES],
  groups: [30, defineRepeated(defineNested(SlateGroup))],
  packs: [31, defineRepeated(defineNested(PackReference))],
  packUrl: [32, STRING],
  halfWeights: [33, BYTES],
  isRerankingDisabledByArm: [34, BOOL],
  withdrawnItemNumbers: [35, BYTES],
  withdrawalStartRevision: [36, UINT64],
  isDraining: [37, BOOL],
  switchRevision: [38, UINT64],
  priceSchedules: [40, defineRepeated(defineNested(PriceSchedule), MAX_ROW_FIELD_COUNT)],
  movedOffers: [41, defineRepeated(BYTES)],
  firstScheduleRevision: [42, UINT64],
  earlierWithdrawals: [43, BYTES],
  earlierWithdrawalStartRevision: [44, UINT64],
  keepsPromotedItems: [45, BOOL],
  skuCodes: [50, defineRepeated(defineNested(SkuCodes), MAX_ROW_FIELD_COUNT)],
  offerEnds: [51, defineRepeated(defineNested(OfferEnd), MAX_ROW_FIELD_COUNT)],
  stockChanges: [52, BYTES],
  stockStartRevision: [53, UINT64],
});
export type SyncResponse = Decoded<typeof SyncResponse>;

export const ItemTable = defineMessage("ItemTable", {
  rowCount: [1, UINT32],
  slots: [2, BYTES],
  attributes: [3, BYTES],
  priors: [4, BYTES],
  featureSpace: [5, BYTES],
  vectors: [6, BYTES],
  displayLengths: [7, BYTES],
  displays: [8, BYTES],
  availabilities: [9, BYTES],
  prices: [10, BYTES],
  currencies: [11, BYTES],
  salePrices: [12, BYTES],
  salePeriods: [13, BYTES],
  relatedSlots: [14, BYTES],
  deflatedVectors: [16, BYTES],
  priceSchedules: [17, BYTES],
  itemNumbers: [18, BYTES],
  skuCodes: [19, defineRepeated(defineNested(SkuCodes))],
  offerEnds: [20, BYTES],
});

export const UploadRequest = defineMessage("UploadRequest", {
  token: [1, BYTES],
  uploadId: [2, BYTES],
  baseVersion: [3, UINT32],
  kind: [4, UINT32],
  payload: [5, BYTES],
});

export const UploadResponse = defineMessage("UploadResponse", { uploadId: [1, BYTES], receipt: [2, BYTES] });

/** Return the fields of a request body, for showing a user what the device sends. */
export const decodeRequest = (url: string, body: Uint8Array) =>
  url.split("?")[0].endsWith(SYNC_PATH)
    ? decodeMessage(SyncRequest, body)
    : decodeMessage(UploadRequest, body);
