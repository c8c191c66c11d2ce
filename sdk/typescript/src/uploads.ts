/** The persistent upload queue, and turning a session into an upload. */

import { type Cache, getUsableWeights } from "./cache.js";
import { COMPARISON_UPLOAD, DELTA_UPLOAD, UPLOAD_FIELDS, UploadResponse } from "./messages.js";
import { decodeWeights } from "./model.js";
import { randomizeComparison, randomizeDelta } from "./privacy.js";
import { type Parsed, areBytesEqual, bytes, defineList, defineRecord, readOrSkip } from "./schema.js";
import { type Session, compareModels, trainSession } from "./training.js";

/** At this many a session creates no upload; none is ever dropped to make room. */
export const MAX_UNRESOLVED_COUNT = 64;

const UPLOAD_ID_SIZE = 16;

/** Oldest entries first. Payloads and receipts have a meaning only under `deviceId`. */
export const UploadQueue = defineRecord({
  deviceId: bytes,
  queued: defineList(defineRecord(UPLOAD_FIELDS)),
  receipts: defineList(UploadResponse),
});
export type UploadQueue = Parsed<typeof UploadQueue>;
export type QueuedUpload = UploadQueue["queued"][number];

/** Return the session's upload, if the model is usable. Only its payload depends on `session`. */
export function createUpload(
  cache: Cache,
  session: Session,
  sessionSpace: Uint8Array,
  deviceId: Uint8Array,
): QueuedUpload | undefined {
  const [model, weights] = [cache.model, getUsableWeights(cache)];
  if (!model || !weights) return undefined;
  const examples = areBytesEqual(sessionSpace, model.featureSpace) ? session : { ...session, events: [] };
  const header = {
    uploadId: crypto.getRandomValues(new Uint8Array(UPLOAD_ID_SIZE)),
    baseVersion: model.version,
  };
  if (model.referenceVersion > 0 && Math.random() < model.comparisonFraction) {
    return readOrSkip(() => {
      const difference = compareModels(weights, decodeWeights(model.referenceWeights), examples);
      return {
        ...header,
        kind: COMPARISON_UPLOAD,
        payload: randomizeComparison(difference, model.privacy.epsilon),
      };
    });
  }
  const payload = randomizeDelta(trainSession(weights, examples), model.privacy, deviceId, model.version);
  return { ...header, kind: DELTA_UPLOAD, payload };
}
