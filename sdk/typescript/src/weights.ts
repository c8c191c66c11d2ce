/** The shape of the model that this SDK runs. */

import type { Model } from "./messages.js";
import { check, createView, readOrSkip } from "./schema.js";

export const FEATURE_SCHEMA = 2;
export const FEATURE_COUNT = 43;
export const CATEGORY_BIAS_COUNT = 128;
export const WEIGHT_COUNT = FEATURE_COUNT + CATEGORY_BIAS_COUNT;

const MAX_WEIGHT_MAGNITUDE = 64;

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
export const getUsableWeights = ({ featureSchema, dimensions, weights }: Model) =>
  featureSchema === FEATURE_SCHEMA && dimensions.length === 0
    ? readOrSkip(() => decodeWeights(weights))
    : undefined;
