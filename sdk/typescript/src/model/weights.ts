/** The shape of the model that this SDK runs. */

import type { Model } from "../protocol/messages.js";
import { check, createView, readOrSkip } from "../protocol/framing.js";

export const FEATURE_SCHEMA = 2;
export const FEATURE_COUNT = 43;
export const CATEGORY_BIAS_COUNT = 128;
export const WEIGHT_COUNT = FEATURE_COUNT + CATEGORY_BIAS_COUNT;
export const INPUT_COUNT = 12; // Of each unit of the network.

const MAX_WEIGHT_MAGNITUDE = 64;
const MAX_DIMENSIONS = [32, 4, 4, 1]; // Units, anchors, skips, and whether uploads report items.
// prettier-ignore
const LOWER_BOUNDS: Record<number, number> = {
  0: 0.09375, 1: 0.5, 8: 0, 10: 0, 11: 0.25, 12: 0.125, 14: 0, 15: 0, 17: 0, 18: 0, 20: 0, 21: 0, 23: 0, 24: 0,
  37: 0.125, 38: 0.125, 39: 0.125, 42: 0,
};
// prettier-ignore
const UPPER_BOUNDS: Record<number, number> = { 26: -0.03125, 27: 0, 28: 0, 29: 0, 30: 0, 31: 0, 32: 0, 33: 0, 34: -0.125 };
const PERSONAL_DECAY = 0.8;
const PERSONAL_RATE = 1 / 64;

/** Offsets to the feature weights that one device learns for itself. No upload depends on them. */
export interface PersonalWeights {
  resetVersion: number; // Of the versions that they were trained with. They apply to no others.
  offsets: ArrayLike<number>;
}

export const NO_PERSONAL_WEIGHTS: PersonalWeights = {
  resetVersion: 0,
  offsets: Array(FEATURE_COUNT).fill(0),
};

const clamp = (value: number, low: number, high: number) => Math.min(Math.max(value, low), high);
const getOffsets = (personal: PersonalWeights, resetVersion: number) =>
  (personal.resetVersion === resetVersion ? personal : NO_PERSONAL_WEIGHTS).offsets;

export const addPersonalDelta = (personal: PersonalWeights, delta: number[], resetVersion: number) => ({
  resetVersion,
  offsets: Array.from(getOffsets(personal, resetVersion), (offset, index) =>
    clamp(PERSONAL_DECAY * offset + PERSONAL_RATE * delta[index] || 0, -1, 1),
  ),
});

/** Add the offsets, as far as that takes no weight further outside its bounds. */
export function personalizeWeights(
  weights: number[],
  personal: PersonalWeights,
  resetVersion: number,
): number[] {
  const offsets = getOffsets(personal, resetVersion);
  return weights.map((shared, index) =>
    clamp(
      shared + (offsets[index] ?? 0),
      Math.min(shared, LOWER_BOUNDS[index] ?? -MAX_WEIGHT_MAGNITUDE),
      Math.max(shared, UPPER_BOUNDS[index] ?? MAX_WEIGHT_MAGNITUDE),
    ),
  );
}

export function decodeWeights(encoded: Uint8Array, count = WEIGHT_COUNT): number[] {
  check(encoded.length === 4 * count, `expected ${count} weights, got ${encoded.length} bytes`);
  const view = createView(encoded);
  const weights = Array.from({ length: count }, (_, index) => view.getFloat32(4 * index, true));
  check(
    weights.every((weight) => Math.abs(weight) <= MAX_WEIGHT_MAGNITUDE),
    "a weight is out of range",
  );
  return weights;
}

/** Return undefined for a model that this SDK cannot run. */
export function getUsableWeights({ featureSchema, dimensions, weights }: Model): number[] | undefined {
  const [unitCount = 0, anchorCount = 0, skipCount = 0] = dimensions;
  const isKnown =
    [0, MAX_DIMENSIONS.length].includes(dimensions.length) &&
    dimensions.every((size, index) => size <= MAX_DIMENSIONS[index]);
  const count = WEIGHT_COUNT + unitCount * (INPUT_COUNT + anchorCount + skipCount);
  return featureSchema === FEATURE_SCHEMA && isKnown
    ? readOrSkip(() => decodeWeights(weights, count))
    : undefined;
}
