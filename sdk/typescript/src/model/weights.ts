/** The shape of the model that this SDK runs. */

import type { Model } from "../protocol/messages.js";
import { check, convertFloat16, createView, readOrSkip } from "../protocol/framing.js";

export const FEATURE_SCHEMA = 2;
export const FEATURE_COUNT = 43;
export const CATEGORY_BIAS_COUNT = 128;
export const WEIGHT_COUNT = FEATURE_COUNT + CATEGORY_BIAS_COUNT;

const MAX_WEIGHT_MAGNITUDE = 64;
// Of the network of release 0.2.0, whose weights follow the others and are ignored.
const MAX_DIMENSIONS = [32, 4, 4, 1];
const INPUT_COUNT = 12;

export function decodeWeights(encoded: Uint8Array, count = WEIGHT_COUNT, byteCount: 2 | 4 = 4): number[] {
  check(encoded.length === byteCount * count, `expected ${count} weights, got ${encoded.length} bytes`);
  const view = createView(encoded);
  const weights = Array.from({ length: count }, (_, index) =>
    byteCount === 4 ? view.getFloat32(4 * index, true) : convertFloat16(view.getUint16(2 * index, true)),
  );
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
    ? readOrSkip(() => decodeWeights(weights, count).slice(0, WEIGHT_COUNT))
    : undefined;
}
