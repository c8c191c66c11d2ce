/** Clipping, the local randomizers and the privacy budget. docs/privacy.md is the specification. */

import { GAUSSIAN_MECHANISM, type PrivacyParameters } from "./messages.js";
import { computeDotProduct } from "./model.js";
import {
  type Parsed,
  computeDigest,
  createView,
  defineList,
  defineOptional,
  defineRecord,
  float,
} from "./schema.js";

const MIN_EPSILON = 0.1;
const MAX_EPSILON = 16;
const COMPARISON_MARGIN = 0.25;
const DAY_SECONDS = 86400;
const GAUSSIAN_DELTA = 1e-8;
const SIGMA_RESOLUTION = 1024;
const MAX_LEVEL = 127;
const SEED_PREFIX = "splitrank codebook 1";

/** Set by the app. No server response changes them. */
export interface PrivacyLimits {
  uploadEpsilon: number;
  dailyEpsilon: number;
}

/** `serverTime` is the first one seen after the debit; an earlier one could be stale. */
export const Budget = defineList(
  defineRecord({ epsilon: float, deviceTime: float, serverTime: defineOptional(float) }),
);
export type Budget = Parsed<typeof Budget>;

export function canSpend(budget: Budget, { epsilon, clipNorm }: PrivacyParameters, limits: PrivacyLimits) {
  const totalEpsilon = budget.reduce((sum, debit) => sum + debit.epsilon, epsilon);
  const isValid = epsilon >= MIN_EPSILON && epsilon <= MAX_EPSILON && clipNorm > 0 && clipNorm < Infinity;
  return isValid && epsilon <= limits.uploadEpsilon && totalEpsilon <= limits.dailyEpsilon;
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

const drawUint32 = () => crypto.getRandomValues(new Uint32Array(1))[0];
const drawUniform = () => (drawUint32() * 2 ** 21 + (drawUint32() >>> 11)) / 2 ** 53;
const drawNormal = () => Math.sqrt(-2 * Math.log(1 - drawUniform())) * Math.cos(2 * Math.PI * drawUniform());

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

export const computeGaussianQuantiles = () =>
  Int8Array.from({ length: 256 }, (_, byte) =>
    bisect(-128, 127, (level) => 1 - computeUpperTail((level + 0.5) / 32) > (byte + 0.5) / 256),
  );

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
function randomizeResponse(value: number, valueCount: number, epsilon: number): Uint8Array {
  const uniformValue = drawUint32() % valueCount;
  return Uint8Array.of(drawUint32() < computeKeepThreshold(epsilon, valueCount) ? value : uniformValue);
}

let gaussianQuantiles: Int8Array | undefined;

/** Return codeword `2 * row`. Codeword `2 * row + 1` is its negation. */
export function generateRow(deviceId: Uint8Array, baseVersion: number, row: number, dimension: number) {
  const quantiles = (gaussianQuantiles ??= computeGaussianQuantiles());
  const seed = Uint8Array.of(...new TextEncoder().encode(SEED_PREFIX), 0, 0, 0, 0, ...deviceId, row);
  createView(seed).setUint32(SEED_PREFIX.length, baseVersion, true);
  return Array.from(computeDigest(seed, dimension), (byte) => quantiles[byte]);
}

/** Clip `delta` and return its payload. A delta whose norm is not finite counts as zero. */
export function randomizeDelta(
  delta: number[],
  privacy: PrivacyParameters,
  deviceId: Uint8Array,
  baseVersion: number,
): Uint8Array {
  const { epsilon, clipNorm } = privacy;
  const norm = Math.hypot(...delta);
  const unitDelta = delta.map((value) => (Number.isFinite(norm) ? value / Math.max(norm, clipNorm) : 0));
  if (privacy.mechanism === GAUSSIAN_MECHANISM) {
    const sigma = computeSigma(epsilon);
    const step = (1 + 5 * sigma) / MAX_LEVEL;
    return Uint8Array.from(unitDelta, (value) =>
      Math.min(Math.max(Math.round((value + sigma * drawNormal()) / step), -MAX_LEVEL), MAX_LEVEL),
    );
  }
  const codewordCount = computeCodewordCount(epsilon);
  const alignments = Array.from({ length: codewordCount / 2 }, (_, row) =>
    computeDotProduct(generateRow(deviceId, baseVersion, row, delta.length), unitDelta),
  ).flatMap((alignment) => [alignment, -alignment]);
  const unitNorm = Math.hypot(...unitDelta);
  const isNegated = drawUniform() < (1 - unitNorm) / 2;
  const bestIndex = alignments.indexOf(Math.max(...alignments)) ^ Number(isNegated);
  return randomizeResponse(unitNorm > 0 ? bestIndex : drawUint32() % codewordCount, codewordCount, epsilon);
}

/** Return 1 for a win and 0 for a loss, through randomized response. A small difference is nearly a fair bit. */
export const randomizeComparison = (difference: number, epsilon: number) =>
  randomizeResponse(Number(difference > COMPARISON_MARGIN * (2 * drawUniform() - 1)), 2, epsilon);
