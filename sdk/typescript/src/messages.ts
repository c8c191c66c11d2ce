/** The closed schema of the device API. docs/protocol.md is the specification. */

import {
  type Parsed,
  boolean,
  bytes,
  check,
  decodeFrame,
  decodeText,
  defineInteger,
  defineList,
  defineOptional,
  defineRecord,
  float,
  text,
  uint32,
  uint53,
  uint8,
} from "./schema.js";

export const SYNC_PATH = "/v1/sync";
export const UPLOADS_PATH = "/v1/uploads";
export const MAX_RECEIPTS_PER_SYNC = 16;
export const MAX_RESPONSE_BYTES = 1 << 20;
export const OUTCOME_STATUSES = ["pending", "counted", "stale", "lost", "invalid_receipt"] as const;
export const MECHANISMS = ["codebook", "gaussian"] as const;
export const DELTA_UPLOAD = 0;
export const COMPARISON_UPLOAD = 1;

const TOKEN_SIZE = 126;
const BASE64_DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const PERMANENT_REFUSAL_STATUSES = new Map([
  ["malformed", 400],
  ["too_large", 413],
  ["unknown_version", 422],
  ["conflict", 409],
  ["stale", 410],
  ["expired", 410],
]);

export const PrivacyParameters = defineRecord({
  mechanism: defineInteger(1),
  epsilon: float,
  clipNorm: float,
});
export type PrivacyParameters = Parsed<typeof PrivacyParameters>;

export const Model = defineRecord({
  version: uint32,
  featureSpace: bytes,
  featureSchema: uint32,
  weights: bytes,
  weightsDigest: bytes,
  privacy: PrivacyParameters,
  referenceVersion: uint32,
  referenceWeights: bytes,
  comparisonFraction: float,
});
export type Model = Parsed<typeof Model>;

export const PriceChange = defineRecord({ itemNumber: uint32, priceBucket: uint8, price: text });
export type PriceChange = Parsed<typeof PriceChange>;

export const GatewayAddress = defineRecord({ url: text, firstSlateUrl: text });
export type GatewayAddress = Parsed<typeof GatewayAddress>;

export const SyncRequest = defineRecord({
  token: bytes,
  modelVersion: uint32,
  featureSpace: bytes,
  catalogRevision: uint53,
  slateCounter: uint32,
  receipts: defineList(bytes),
});

export const SyncResponse = defineRecord({
  featureSpace: bytes,
  catalogRevision: uint53,
  modelVersion: uint32,
  model: defineOptional(Model),
  changes: defineRecord({
    replacePool: boolean,
    evictedItemNumbers: bytes,
    priceChanges: defineList(PriceChange),
  }),
  groupScores: bytes,
  displayDictionary: bytes,
  outcomes: defineList(defineRecord({ status: defineInteger(OUTCOME_STATUSES.length - 1), version: uint32 })),
  gateways: defineList(GatewayAddress),
  nextSyncMs: uint32,
  isTrainingEnabled: boolean,
  isRerankingEnabled: boolean,
  serverTime: uint53,
});
export type SyncResponse = Parsed<typeof SyncResponse>;

export const UPLOAD_FIELDS = { uploadId: bytes, baseVersion: uint32, kind: defineInteger(1), payload: bytes };
export const UploadRequest = defineRecord({ token: bytes, ...UPLOAD_FIELDS });
export const UploadResponse = defineRecord({ uploadId: bytes, receipt: bytes });

export interface Refusal {
  code: string; // Empty for an error page that no gateway wrote, such as a proxy's.
  retryAfterMs: number;
  isPermanent: boolean; // For an upload: delete it.
}

export function parseRefusal(status: number, body: Uint8Array): Refusal {
  try {
    const { code, retry_after_ms = 0 } = JSON.parse(decodeText(body));
    const isPermanent = PERMANENT_REFUSAL_STATUSES.get(code) === status;
    return { code: text.parse(code), retryAfterMs: uint32.parse(retry_after_ms), isPermanent };
  } catch {
    return { code: "", retryAfterMs: 0, isPermanent: false };
  }
}

/** Return the wire form of a token as the shop's backend issues it. */
export function parseToken(token: string): Uint8Array {
  const expectedLength = (TOKEN_SIZE / 3) * 4;
  const trimmed = token.trim();
  check(
    trimmed.length === expectedLength && /^[\w-]+$/.test(trimmed),
    `token must be ${expectedLength} characters of URL-safe Base64, got ${trimmed.length} characters`,
  );
  const digits = Array.from(trimmed, (digit) => BASE64_DIGITS.indexOf(digit));
  return Uint8Array.from({ length: TOKEN_SIZE }, (_, index) => {
    const digitIndex = Math.floor((4 * index) / 3);
    return ((digits[digitIndex] << 6) | digits[digitIndex + 1]) >> (4 - 2 * (index % 3));
  });
}

export const getDeviceId = (token: Uint8Array) => token.subarray(2, 18);

/** Return the fields of a request body, for showing a user what the device sends. */
export const decodeRequest = (url: string, body: Uint8Array) =>
  url.endsWith(SYNC_PATH) ? decodeFrame(SyncRequest, body) : decodeFrame(UploadRequest, body);
