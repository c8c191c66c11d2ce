/** The persistent upload queue, and turning a session into an upload. */

import type { Cache } from "./cache.js";
import { COMPARISON_UPLOAD, DELTA_UPLOAD } from "../protocol/messages.js";
import { type RandomSource, randomizeComparison, randomizeDelta } from "../privacy/randomizer.js";
import {
  type Parsed,
  areBytesEqual,
  bytes,
  defineList,
  defineRecord,
  readOrSkip,
  uint32,
} from "../protocol/framing.js";
import { runInFixedTime } from "./timing.js";
import { type TrainingLog, extendSession } from "../model/training-log.js";
import { type Session, compareModels, trainSession } from "../model/training.js";
import { decodeWeights } from "../model/weights.js";

/** At this many a session creates no upload; none is ever dropped to make room. */
export const MAX_UNRESOLVED_COUNT = 64;

const UPLOAD_ID_SIZE = 16;

/** Oldest entries first. Payloads and receipts have a meaning only under `deviceId`. */
export const UploadQueue = defineRecord({
  deviceId: bytes,
  queued: defineList(defineRecord({ uploadId: bytes, baseVersion: uint32, kind: uint32, payload: bytes })),
  receipts: defineList(defineRecord({ uploadId: bytes, receipt: bytes })),
});
export type UploadQueue = Parsed<typeof UploadQueue>;
export type QueuedUpload = UploadQueue["queued"][number];

/** Return the session's upload, if the model is usable. Only its payload depends on `session` and the `log` before it. */
export function createUpload(
  { model, weights }: Cache,
  session: Session,
  log: TrainingLog,
  deviceId: Uint8Array,
  random: RandomSource,
): QueuedUpload | undefined {
  if (!model?.privacy || !weights) return undefined;
  const { privacy, version } = model;
  const getExamples = () =>
    areBytesEqual(session.pool.cache.featureSpace, model.featureSpace)
      ? extendSession(log, session)
      : { ...session, events: [] };
  const isComparison = model.referenceVersion > 0 && Math.random() < model.comparisonFraction;
  const reference = isComparison
    ? readOrSkip(() => decodeWeights(model.referenceWeights, weights.length))
    : undefined;
  if (isComparison && !reference) return undefined;
  return {
    uploadId: new Uint8Array(random(new Uint32Array(UPLOAD_ID_SIZE / 4)).buffer),
    baseVersion: version,
    kind: reference ? COMPARISON_UPLOAD : DELTA_UPLOAD,
    payload: runInFixedTime((isExpired) => {
      if (reference) {
        const difference = compareModels(weights, reference, getExamples(), isExpired);
        return randomizeComparison(difference, privacy.epsilon, random);
      }
      const delta = trainSession(weights, getExamples(), isExpired);
      return randomizeDelta(delta, privacy, deviceId, version, random);
    }),
  };
}
