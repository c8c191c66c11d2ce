/** The persistent upload queue, and turning a session into an upload. */

import type { Cache } from "./cache.js";
import { TILE_OUTCOME_COUNT, selectSource } from "./counters.js";
import type { FeedSession } from "./feed.js";
import {
  COMPARISON_UPLOAD,
  COUNTER_UPLOAD,
  DELTA_UPLOAD,
  TRAINING_DELTA_UPLOAD,
} from "../protocol/messages.js";
import {
  type RandomSource,
  drawUniform,
  generateCodebook,
  randomizeComparison,
  randomizeDelta,
  randomizeResponse,
} from "../privacy/randomizer.js";
import {
  NO_BYTES,
  type Parsed,
  type Schema,
  areBytesEqual,
  bytes,
  defineList,
  defineRecord,
  readOrSkip,
  uint32,
} from "../protocol/framing.js";
import {
  MAX_SLOWDOWN,
  measureSlowdown,
  runInFixedTime,
  runInSlices,
  runSteps,
  sleepWhileVisible,
} from "./clock.js";
import { EMPTY_HISTORY } from "../model/history.js";
import { type TrainingLog, extendSession } from "../model/training-log.js";
import { type Session, compareModels, trainSession } from "../model/training.js";
import { compareRankings } from "../model/rank-quality.js";
import { WEIGHT_COUNT, decodeWeights } from "../model/weights.js";

/** At this many a session creates no upload; none is ever dropped to make room. */
export const MAX_UNRESOLVED_COUNT = 64;

const UPLOAD_ID_SIZE = 16;
const MAX_EMPTY_TRAINING_MS = 36; // On a slower device, a step can overrun its slice.
const MAX_HIDDEN_EMPTY_TRAINING_MS = 56; // Likewise for the single pause, whose second half must hold the randomizer.

/** Oldest entries first. Payloads and receipts have a meaning only under `deviceId`. */
const QueueEntries = defineRecord({
  deviceId: bytes,
  queued: defineList(defineRecord({ uploadId: bytes, baseVersion: uint32, kind: uint32, payload: bytes })),
  receipts: defineList(defineRecord({ uploadId: bytes, receipt: bytes })),
});
/**
 * `cohortSeed` is that of the latest comparison of a candidate. It has a record of its own. A tab of release 0.3.0
 * reads it from a fourth field, with which one of 0.2.0 discards the queue. So only a storage of 0.3.0 has that field.
 */
export type UploadQueue = Parsed<typeof QueueEntries> & { cohortSeed?: Uint8Array; hasSeedField?: boolean };
export const UploadQueue: Schema<UploadQueue> = {
  parse: (value) =>
    Array.isArray(value) && value.length === 4
      ? { ...QueueEntries.parse(value.slice(0, 3)), cohortSeed: bytes.parse(value[3]), hasSeedField: true }
      : QueueEntries.parse(value),
  format: (queue) =>
    [QueueEntries.format(queue), queue.hasSeedField ? (queue.cohortSeed ?? NO_BYTES) : []].flat(),
};
export type QueuedUpload = UploadQueue["queued"][number];

/** Return whether the next upload compares the model's candidate. */
export const isTrialDue = ({ model }: Cache, { cohortSeed = new Uint8Array() }: UploadQueue) =>
  model !== undefined && model.candidateWeights.length > 0 && !areBytesEqual(model.cohortSeed, cohortSeed);

const createUploadId = (random: RandomSource) =>
  new Uint8Array(random(new Uint32Array(UPLOAD_ID_SIZE / 4)).buffer);

/** Only the first byte of the payload depends on `session`, and the duration does not. */
export function createCounter(
  cache: Cache,
  { tiles }: FeedSession,
  serverTime: number,
  random: RandomSource,
): QueuedUpload {
  const { cursor, model } = cache;
  const source = selectSource(cursor, serverTime, Math.random());
  tiles.addCache(cache);
  const outcome = tiles.sampleOutcome(source, drawUniform(random));
  const [response] = randomizeResponse(outcome, TILE_OUTCOME_COUNT, model!.privacy!.epsilon, random);
  return {
    uploadId: createUploadId(random),
    baseVersion: model!.version,
    kind: COUNTER_UPLOAD,
    payload: tiles.encodeCounter(response, source),
  };
}

/** Return the session's upload, if the model is usable. Only its payload depends on `session` and the `log` before it. */
export async function createUpload(
  cache: Cache,
  session: Session,
  log: TrainingLog,
  queue: UploadQueue,
  random: RandomSource,
  isInteractive: () => boolean,
): Promise<QueuedUpload | undefined> {
  const { model, weights } = cache;
  const isTrial = isTrialDue(cache, queue);
  if (!model?.privacy || !weights) return undefined;
  const { privacy, version } = model;
  const isComparison = isTrial || (model.referenceVersion > 0 && Math.random() < model.comparisonFraction);
  const hasTrainingWeights = model.trainingWeights.length > 0;
  const selectedWeights = readOrSkip(() => {
    if (isTrial) return decodeWeights(model.candidateWeights, WEIGHT_COUNT, 2);
    if (isComparison) return decodeWeights(model.referenceWeights);
    return hasTrainingWeights ? decodeWeights(model.trainingWeights, WEIGHT_COUNT, 2) : weights;
  });
  if (!selectedWeights) return undefined;
  const steps = generateCodebook(privacy, queue.deviceId, version, WEIGHT_COUNT);
  const codebook = isComparison ? [] : await runInSlices(steps, () => isInteractive() && sleepWhileVisible());
  const slowdown = measureSlowdown(
    () => runSteps(trainSession(weights, { history: EMPTY_HISTORY, events: [] } as unknown as Session)),
    isInteractive() ? MAX_EMPTY_TRAINING_MS : MAX_HIDDEN_EMPTY_TRAINING_MS,
  );
  // On a slower device, a step with events could overrun the longest pause.
  const getExamples = () =>
    areBytesEqual(session.pool.cache.featureSpace, model.featureSpace) && slowdown <= MAX_SLOWDOWN
      ? extendSession(log, session, isTrial)
      : { ...session, history: EMPTY_HISTORY, events: [] };
  return {
    uploadId: createUploadId(random),
    baseVersion: version,
    kind: isComparison ? COMPARISON_UPLOAD : hasTrainingWeights ? TRAINING_DELTA_UPLOAD : DELTA_UPLOAD,
    payload: await runInFixedTime(
      function* (isExpired) {
        if (isComparison) {
          const difference = isTrial
            ? yield* compareRankings(selectedWeights, weights, getExamples(), isExpired)
            : yield* compareModels(weights, selectedWeights, getExamples(), isExpired);
          return randomizeComparison(difference, privacy.epsilon, random);
        }
        const delta = yield* trainSession(selectedWeights, getExamples(), isExpired);
        return yield* randomizeDelta(delta, privacy, codebook, random);
      },
      isInteractive,
      Math.min(slowdown, MAX_SLOWDOWN),
    ),
  };
}
