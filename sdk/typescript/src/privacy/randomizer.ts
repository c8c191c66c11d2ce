/** Clipping, the local randomizers and the privacy budget. docs/contributor/ has the specifications. */

import { MECHANISMS, type PrivacyParameters } from "../protocol/messages.js";
import type { Steps } from "../device/clock.js";
import { computeDotProduct } from "../model/features.js";
import {
  type Parsed,
  computeDigest,
  createView,
  defineList,
  defineOptional,
  defineRecord,
  encodeText,
  float,
} from "../protocol/framing.js";

export const DAY_SECONDS = 86400;

const MIN_EPSILON = 0.1;
const MAX_EPSILON = 16;
const MIN_CLIP_NORM = 1e-6;
const MAX_CLIP_NORM = 1e6;
const COMPARISON_MARGIN = 0.25;
const GAUSSIAN_DELTA = 1e-8;
const SIGMA_RESOLUTION = 1024;
const MAX_LEVEL = 127;
const SEED_PREFIX = "splitrank codebook 1";

/** Set by the app. No server response changes them. */
export interface PrivacyLimits {
  uploadEpsilon: number;
  dailyEpsilon: number;
  dailyUploadCount: number;
  minUploadEpsilon: number;
  minClipNorm: number;
  maxClipNorm: number;
  mechanisms: readonly (typeof MECHANISMS)[number][];
}

/** A cryptographically secure generator with the interface of `crypto.getRandomValues`. */
export type RandomSource = (array: Uint32Array<ArrayBuffer>) => Uint32Array;

/** Return `limits` with its defaults, or throw RangeError. */
export function resolveLimits(limits: Partial<PrivacyLimits> = {}): PrivacyLimits {
  const {
    uploadEpsilon = 4,
    dailyEpsilon = 8,
    dailyUploadCount = Math.floor(dailyEpsilon / uploadEpsilon) || 1,
    minUploadEpsilon = MIN_EPSILON,
    minClipNorm = 0.001,
    maxClipNorm = 1000,
    mechanisms = ["codebook"],
    ...unknown
  } = limits;
  const numbers = {
    uploadEpsilon,
    dailyEpsilon,
    dailyUploadCount,
    minUploadEpsilon,
    minClipNorm,
    maxClipNorm,
  };
  for (const name in unknown) throw new RangeError(`privacyLimits has no field ${name}`);
  for (const [name, value] of Object.entries(numbers)) {
    if (typeof value !== "number" || !(value >= 0))
      throw new RangeError(`privacyLimits.${name} must be a non-negative number, got ${value}`);
  }
  if (!Array.isArray(mechanisms) || !mechanisms.every((name) => MECHANISMS.includes(name)))
    throw new RangeError(
      `privacyLimits.mechanisms must be a list of ${MECHANISMS.join(" or ")}, got ${mechanisms}`,
    );
  return { ...numbers, mechanisms: [...mechanisms] };
}

/** `serverTime` is the first one seen after the debit; an earlier one could be stale. */
export const Budget = defineList(
  defineRecord({ epsilon: float, deviceTime: float, serverTime: defineOptional(float) }),
);
export type Budget = Parsed<typeof Budget>;

export function canSpend(
  budget: Budget,
  { mechanism, epsilon, clipNorm }: PrivacyParameters,
  limits: PrivacyLimits,
) {
  return (
    limits.mechanisms.includes(MECHANISMS[mechanism]) &&
    epsilon >= Math.max(limits.minUploadEpsilon, MIN_EPSILON) &&
    epsilon <= Math.min(limits.uploadEpsilon, MAX_EPSILON) &&
    clipNorm >= Math.max(limits.minClipNorm, MIN_CLIP_NORM) &&
    clipNorm <= Math.min(limits.maxClipNorm, MAX_CLIP_NORM) &&
    budget.length + 1 <= limits.dailyUploadCount &&
    budget.reduce((sum, debit) => sum + debit.epsilon, epsilon) <= limits.dailyEpsilon
  );
}

/** A debit expires once a day has passed on both clocks. A timestamp in the future restarts the day. */
export function expireDebits(budget: Budget, deviceTime: number, serverTime: number): Budget {
  return budget
    .map((debit) => ({
      epsilon: debit.epsilon,
      deviceTime: Math.min(debit.deviceTime, deviceTime),
      serverTime: Math.min(debit.serverTime ?? serverTime, serverTime),
    }))
    .filter((debit) => Math.min(deviceTime - debit.deviceTime, serverTime - debit.serverTime) < DAY_SECONDS);
}

const drawUint32 = (random: RandomSource) => random(new Uint32Array(1))[0];
export const drawUniform = (random: RandomSource) =>
  (drawUint32(random) * 2 ** 21 + (drawUint32(random) >>> 11)) / 2 ** 53;
const drawNormal = (random: RandomSource) =>
  Math.sqrt(-2 * Math.log(1 - drawUniform(random))) * Math.cos(2 * Math.PI * drawUniform(random));

/** Return the probability that a standard normal value exceeds `x`, with a relative error below 1e-10. */
function computeUpperTail(x: number): number {
  if (x < 0) return 1 - computeUpperTail(-x);
  const density = Math.exp((-x * x) / 2) / Math.sqrt(2 * Math.PI);
  let value = x;
  if (x < 3) {
    for (let index = 1, term = x; index < 50; index++) value += term *= (x * x) / (2 * index + 1);
    return 0.5 - density * value;
  }
  for (let index = 60; index > 0; index--) value = x + index / value; // Laplace's continued fraction.
  return density / value;
}

/** Return the least integer in (low, high] that satisfies the monotonic `predicate`. */
function bisect(low: number, high: number, predicate: (value: number) => boolean): number {
  while (high - low > 1) {
    const middle = Math.floor((low + high) / 2);
    if (predicate(middle)) high = middle;
    else low = middle;
  }
  return high;
}

export function computeGaussianQuantiles(): Int8Array {
  let level = -MAX_LEVEL;
  return Int8Array.from({ length: 256 }, (_, byte) => {
    while (1 - computeUpperTail((level + 0.5) / 32) <= (byte + 0.5) / 256) level++;
    return level;
  });
}

export function computeSigma(epsilon: number): number {
  const isPrivate = (stepCount: number) => {
    const sigma = stepCount / SIGMA_RESOLUTION;
    const [shift, threshold] = [1 / sigma, (epsilon * sigma) / 2];
    const delta =
      computeUpperTail(threshold - shift) - Math.exp(epsilon) * computeUpperTail(threshold + shift);
    return delta <= GAUSSIAN_DELTA;
  };
  return bisect(0, 2 ** 30, isPrivate) / SIGMA_RESOLUTION;
}

export const computeCodewordCount = (epsilon: number) => 1 << Math.min(Math.max(Math.round(epsilon), 1), 8);

export const computeKeepThreshold = (epsilon: number, valueCount: number) =>
  Math.floor((Math.expm1(epsilon) / (Math.expm1(epsilon) + valueCount)) * 2 ** 32);

/** `valueCount` is a power of two, so the uniform draw is exact. */
export function randomizeResponse(
  value: number,
  valueCount: number,
  epsilon: number,
  random: RandomSource,
): Uint8Array {
  const uniformValue = drawUint32(random) % valueCount;
  return Uint8Array.of(drawUint32(random) < computeKeepThreshold(epsilon, valueCount) ? value : uniformValue);
}

let gaussianQuantiles: Int8Array | undefined;

/** Return codeword `2 * row`. Codeword `2 * row + 1` is its negation. */
export function generateRow(deviceId: Uint8Array, baseVersion: number, row: number, dimension: number) {
  const quantiles = (gaussianQuantiles ??= computeGaussianQuantiles());
  const seed = Uint8Array.of(...encodeText(SEED_PREFIX), 0, 0, 0, 0, ...deviceId, row);
  createView(seed).setUint32(SEED_PREFIX.length, baseVersion, true);
  return Array.from(computeDigest(seed, dimension), (byte) => quantiles[byte]);
}

/** Return the rows for `randomizeDelta`. They depend on no behaviour, so their time needs no padding. */
export function* generateCodebook(
  { mechanism, epsilon }: PrivacyParameters,
  deviceId: Uint8Array,
  baseVersion: number,
  dimension: number,
): Steps<number[][]> {
  const rows = [];
  while (MECHANISMS[mechanism] === "codebook" && rows.length < computeCodewordCount(epsilon) / 2)
    yield void rows.push(generateRow(deviceId, baseVersion, rows.length, dimension));
  return rows;
}

/** Clip `delta` and return its payload. A delta whose norm is not finite counts as zero. */
export function* randomizeDelta(
  delta: number[],
  privacy: PrivacyParameters,
  codebook: number[][],
  random: RandomSource,
): Steps<Uint8Array> {
  const { epsilon, clipNorm } = privacy;
  const isGaussian = MECHANISMS[privacy.mechanism] === "gaussian";
  const norm = Math.hypot(...delta);
  const unitDelta = delta.map((value) => (Number.isFinite(norm) ? value / Math.max(norm, clipNorm) : 0));
  if (isGaussian) {
    const sigma = computeSigma(epsilon);
    const step = (1 + 5 * sigma) / MAX_LEVEL;
    return Uint8Array.from(unitDelta, (value) =>
      Math.min(Math.max(Math.round((value + sigma * drawNormal(random)) / step), -MAX_LEVEL), MAX_LEVEL),
    );
  }
  const codewordCount = computeCodewordCount(epsilon);
  const alignments = [];
  for (const row of codebook) {
    const alignment = computeDotProduct(row, unitDelta);
    yield void alignments.push(alignment, -alignment);
  }
  const unitNorm = Math.hypot(...unitDelta);
  const isNegated = drawUniform(random) < (1 - unitNorm) / 2;
  const bestIndex = alignments.indexOf(Math.max(...alignments)) ^ Number(isNegated);
  return randomizeResponse(
    unitNorm > 0 ? bestIndex : drawUint32(random) % codewordCount,
    codewordCount,
    epsilon,
    random,
  );
}

/** Return 1 for a win and 0 for a loss, through randomized response. A small difference is nearly a fair bit. */
export const randomizeComparison = (difference: number, epsilon: number, random: RandomSource) =>
  randomizeResponse(
    Number((difference || 0) > COMPARISON_MARGIN * (2 * drawUniform(random) - 1)),
    2,
    epsilon,
    random,
  );
