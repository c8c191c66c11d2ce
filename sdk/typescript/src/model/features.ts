/** The features, for training; see docs/contributor/model.md. The loops are written for Hermes, which has no JIT. */

import { type BehaviourEvent, type History, findAnchors, isView } from "./history.js";
import {
  type Item,
  type ItemColumns,
  LEVEL_OFFSET,
  UNRANKED_POPULARITY,
  VECTOR_DIMENSION,
  VECTOR_SIZE,
} from "../protocol/items.js";
import type { Pool } from "../device/candidates.js";
import type { Steps } from "../device/clock.js";
import { CLOSENESS, CLOSE_DISTANCE, MAX_CLOSENESS, findRelatives } from "./retrieval.js";
import { CATEGORY_BIAS_COUNT, FEATURE_COUNT } from "./weights.js";

export const POSITION_FEATURE_INDEX = 2;
export const CATEGORY_BIAS_SCALE = 0.5;

export const POPULARITY_UNIT = 48;
export const SERVER_SCORE_UNIT = 128;
export const PRICE_RADIUS = 8;
export const PRICE_RANGE_RADIUS = 24;
export const POPULARITY_RADIUS = 64;
export const MIN_DECAY_STRENGTH = 0.36;
const ANCHOR_SCALE = 2;
const ANCHOR_DECAY = 0.6;
const REPEATED_SKIP_COUNT = 3;
const REPEATED_SKIP_WINDOW = 12;
export const INTEREST_RATES = [0.875, 0.25, 0.0625];
export const SKIP_RATES = [0.25, 0.0625];
export const CATEGORY_SCALES = [1, 2, 2]; // By interest rate.
// Attention features are ordered by kernel and then by rate. Skips lack the last kernel.
const KERNELS = ["category", "department", "brand", "vector", "priceBucket"] as const;
export const FIRST_INTEREST_FEATURE = 11;
export const FIRST_SKIP_FEATURE = 26;

/** The items `rows` of `columns`. */
export interface Candidates {
  columns: ItemColumns;
  rows: Int32Array;
}

// A sum for each attribute value, and all zero between calls. Index 0 means unknown and is never written.
const attributeSums = new Float64Array(1 << 16);
const SQUARED_NORMS = Float64Array.from(
  { length: 256 },
  (_, byte) => ((byte & 15) - LEVEL_OFFSET) ** 2 + ((byte >> 4) - LEVEL_OFFSET) ** 2,
);

export const getBiasIndex = (category: number) => FEATURE_COUNT + (category % CATEGORY_BIAS_COUNT);

export function computeDotProduct(first: ArrayLike<number>, second: ArrayLike<number>): number {
  let sum = 0;
  for (let index = 0, end = first.length; index < end; index++) sum += first[index] * second[index];
  return sum;
}

export function computeVectorScale(vector: Uint8Array, row: number): number {
  let squaredNorm = 0;
  for (let offset = row * VECTOR_SIZE, end = offset + VECTOR_SIZE; offset < end; offset++)
    squaredNorm += SQUARED_NORMS[vector[offset]];
  return Math.fround(1 / Math.sqrt(squaredNorm));
}

/** The dot products of one query with the levels of rows. */
export class DotProduct {
  // Each is divided by the position of its level in a 32-bit word, so that a mask reads a level without a shift.
  private readonly factors = new Float64Array(VECTOR_DIMENSION);
  private offset = 0;

  constructor(query: Float64Array) {
    compiled: for (let axis = 0; axis < VECTOR_DIMENSION; axis++) {
      this.offset += LEVEL_OFFSET * query[axis];
      this.factors[axis] = (axis & 7) === 7 ? query[axis] : query[axis] / (1 << (4 * (axis & 7)));
    }
  }

  /** Return 0 if the row has no vector. */
  // prettier-ignore
  multiplyRow(words: Int32Array, row: number): number {
    const a = words[3 * row], b = words[3 * row + 1], c = words[3 * row + 2], f = this.factors;
    return a === 0 && b === 0 && c === 0 ? 0 :
      (a & 0xf) * f[0] + (a & 0xf0) * f[1] + (a & 0xf00) * f[2] + (a & 0xf000) * f[3] +
      (a & 0xf0000) * f[4] + (a & 0xf00000) * f[5] + (a & 0xf000000) * f[6] + (a >>> 28) * f[7] +
      (b & 0xf) * f[8] + (b & 0xf0) * f[9] + (b & 0xf00) * f[10] + (b & 0xf000) * f[11] +
      (b & 0xf0000) * f[12] + (b & 0xf00000) * f[13] + (b & 0xf000000) * f[14] + (b >>> 28) * f[15] +
      (c & 0xf) * f[16] + (c & 0xf0) * f[17] + (c & 0xf00) * f[18] + (c & 0xf000) * f[19] +
      (c & 0xf0000) * f[20] + (c & 0xf00000) * f[21] + (c & 0xf000000) * f[22] + (c >>> 28) * f[23] -
      this.offset;
  }
}

/** Add the product of each candidate's unit vector with `query`. */
function addSimilarities(
  values: Float64Array,
  { columns: { vector, vectorScale }, rows }: Candidates,
  query: Float64Array,
): void {
  const [words, product] = [new Int32Array(vector.buffer), new DotProduct(query)];
  compiled: for (let index = rows.length - 1; index >= 0; index--) {
    const row = rows[index];
    values[index] += product.multiplyRow(words, row) * (vectorScale[row] ||= computeVectorScale(vector, row));
  }
}

/** Return the sum of `factors[i]` times the unit vector of `events[i]`. Eight axes at a time stay in registers. */
// prettier-ignore
export function sumVectors(events: BehaviourEvent[], factors: ArrayLike<number>): Float64Array {
  const sums = new Float64Array(VECTOR_DIMENSION);
  for (let axis = 0; axis < VECTOR_DIMENSION; axis += 8) {
    let s0 = 0, s1 = 0, s2 = 0, s3 = 0, s4 = 0, s5 = 0, s6 = 0, s7 = 0;
    for (let index = factors.length - 1; index >= 0; index--) {
      const vector = events[index].unitVector, factor = factors[index];
      if (!vector) continue;
      s0 += factor * vector[axis]; s1 += factor * vector[axis + 1];
      s2 += factor * vector[axis + 2]; s3 += factor * vector[axis + 3];
      s4 += factor * vector[axis + 4]; s5 += factor * vector[axis + 5];
      s6 += factor * vector[axis + 6]; s7 += factor * vector[axis + 7];
    }
    sums.set([s0, s1, s2, s3, s4, s5, s6, s7], axis);
  }
  return sums;
}

/**
 * Add the sum of `factors[i]` times the kernel between each candidate and `events[i]`. The events are summed into
 * one table or vector first, so the cost is that of the events plus the candidates, not of their product.
 */
function addKernel(
  values: Float64Array,
  candidates: Candidates,
  events: BehaviourEvent[],
  factors: ArrayLike<number>,
  name: keyof Item,
  radius = name === "priceBucket" ? PRICE_RADIUS : 1,
): void {
  const { rows } = candidates;
  if (name === "vector") return addSimilarities(values, candidates, sumVectors(events, factors));
  const sums = attributeSums;
  const column = candidates.columns[name];
  for (let index = factors.length - 1; index >= 0; index--) {
    const center = events[index].item[name];
    if (center === 0) continue;
    sums[center] += factors[index];
    for (let distance = 1, step = factors[index] / radius; distance < radius; distance++) {
      const value = step * (radius - distance);
      sums[center + distance] += value;
      if (distance < center) sums[center - distance] += value;
    }
  }
  for (let index = rows.length - 1; index >= 0; index--) values[index] += sums[column[rows[index]]];
  if (radius > 1) sums.fill(0, 0, 256 + radius);
  else for (let index = factors.length - 1; index >= 0; index--) sums[events[index].item[name]] = 0;
}

/** Return the categories that the feature `repeated_skips` applies to. */
export function listRepeatedSkips(skips: BehaviourEvent[]): number[] {
  const categories = skips.slice(-REPEATED_SKIP_WINDOW).map(({ item }) => item.category);
  const repeated = categories.filter(
    (category) => category && ++attributeSums[category] === REPEATED_SKIP_COUNT,
  );
  for (const category of categories) attributeSums[category] = 0;
  return repeated;
}

/** Return the feature `revisit`, by item number. A tap or a view reverses its sign. */
function computeRevisits(interests: BehaviourEvent[]): Map<number, number> {
  const values = new Map<number, number>();
  interests.forEach((event) => {
    const { itemNumber } = event.item;
    if (isView(event)) values.set(itemNumber, -2);
    else if (!values.has(itemNumber)) values.set(itemNumber, 2);
  });
  return values;
}

/** A dwell could displace a stronger anchor of its category, so most anchor features use taps and views. */
export const findViews = (interests: BehaviourEvent[]) => findAnchors(interests.filter(isView));

export const computeAnchorShare = ({ strength }: BehaviourEvent, age: number) =>
  ANCHOR_SCALE * ANCHOR_DECAY ** age * strength;

/** Return the items whose related items count, with their shares. A dwell ages no other anchor. */
export const listRelatingAnchors = (interests: BehaviourEvent[], views: BehaviourEvent[]) =>
  views
    .map((view, age) => ({ item: view.item, share: computeAnchorShare(view, age) }))
    .concat(
      findAnchors(interests)
        .filter(({ kind }) => kind === "dwell")
        .map(({ item, strength }) => ({ item, share: strength ** 2 })),
    );

function getCloseness(offset: number): number {
  const distance = offset < 0 ? -offset : offset;
  return distance < CLOSE_DISTANCE ? CLOSENESS[distance] / MAX_CLOSENESS : 0;
}

/** Set the features that depend on the candidate alone, and on whether events had its item or category. */
function setItemFeatures(features: Float64Array[], { columns, rows }: Candidates, history: History): void {
  const revisits = computeRevisits(history.interests);
  const skippedCategories = listRepeatedSkips(history.skips);
  rows.forEach((row, index) => {
    const price = columns.priceBucket[row];
    const typicalPrice = columns.typicalPriceBucket[row];
    const premium = price && typicalPrice && Math.min(Math.max((price - typicalPrice) / 8, -2), 2);
    features[0][index] = columns.popularity[row] / POPULARITY_UNIT;
    features[1][index] = (columns.serverScore[row] - columns.popularity[row]) / SERVER_SCORE_UNIT;
    features[9][index] = premium;
    features[10][index] = premium < 0 ? -premium : premium;
    features[3][index] = revisits.get(columns.itemNumber[row]) ?? 0;
    if (skippedCategories.includes(columns.category[row])) features[34][index] = 1;
  });
}

function setLatestFeatures(features: Float64Array[], candidates: Candidates, latest: BehaviourEvent): void {
  const { item, strength, unitVector } = latest;
  const similarities = features[8];
  if (unitVector) addSimilarities(similarities, candidates, unitVector);
  candidates.rows.forEach((row, index) => {
    const square = similarities[index] > 0 ? similarities[index] * similarities[index] : 0;
    const offset = candidates.columns.identifierCode[row] - item.identifierCode;
    const distance = offset < 0 ? -offset : offset;
    similarities[index] = strength * square * square;
    features[7][index] = 2 * strength * getCloseness(distance);
    if (distance === 0 || distance > 32) return;
    features[offset > 0 ? 5 : 6][index] = strength * (1 - (distance - 1) / 32);
    if (offset > 0 && offset <= 4) features[4][index] = strength * (1 - (offset - 1) / 4);
  });
}

function addViewFeatures(
  features: Float64Array[],
  { columns, rows }: Candidates,
  item: Item,
  share: number,
): void {
  rows.forEach((row, index) => {
    const closeness = share * getCloseness(columns.identifierCode[row] - item.identifierCode);
    const hasCategory = columns.category[row] === item.category;
    if (!closeness && !hasCategory) return;
    const price = columns.priceBucket[row];
    const priceKernel =
      price && item.priceBucket && Math.max(1 - Math.abs(price - item.priceBucket) / PRICE_RADIUS, 0);
    features[35][index] += closeness;
    features[36][index] += closeness * priceKernel;
    if (!hasCategory) return;
    if (columns.brand[row] === item.brand) features[37][index] += share;
    features[38][index] += share * priceKernel;
    features[39][index] +=
      (share * Math.max(columns.popularity[row] - UNRANKED_POPULARITY, 0)) / POPULARITY_UNIT;
  });
}

/** Set all features but those of attention. `pool` supplies related items. */
function setDirectFeatures(
  features: Float64Array[],
  candidates: Candidates,
  history: History,
  pool: Pool,
): void {
  const { interests } = history;
  setItemFeatures(features, candidates, history);
  if (interests.length === 0) return;
  setLatestFeatures(features, candidates, interests[interests.length - 1]);
  const views = findViews(interests);
  listRelatingAnchors(interests, views).forEach(({ item, share }) => {
    const { relatedness } = findRelatives(pool, item);
    if (relatedness.size === 0) return;
    candidates.rows.forEach((row, index) => {
      features[42][index] += share * (relatedness.get(candidates.columns.itemNumber[row]) ?? 0);
    });
  });
  const shares = views.map(computeAnchorShare);
  views.forEach(({ item }, age) => addViewFeatures(features, candidates, item, shares[age]));
  addKernel(features[40], candidates, views, shares, "popularity", POPULARITY_RADIUS);
  addKernel(features[41], candidates, views, shares, "priceBucket", PRICE_RANGE_RADIUS);
}

/** Return each event's share of a moving average that adds `rate` times the event's strength. */
export function computeAttention(events: BehaviourEvent[], rate: number): Float64Array {
  const shares = new Float64Array(events.length);
  for (let index = events.length - 1, remainingShare = 1; index >= 0; index--) {
    const strength = events[index].strength || 1;
    shares[index] = remainingShare * rate * strength;
    remainingShare *= 1 - rate * (strength > MIN_DECAY_STRENGTH ? strength : MIN_DECAY_STRENGTH);
  }
  return shares;
}

/** Return one array for each feature, indexed by candidate. */
export function* computeFeatures(
  candidates: Candidates,
  history: History,
  pool: Pool,
): Steps<Float64Array[]> {
  const features = Array.from({ length: FEATURE_COUNT }, () => new Float64Array(candidates.rows.length));
  yield setDirectFeatures(features, candidates, history, pool);
  const addAttention = (
    events: BehaviourEvent[],
    rates: number[],
    kernelCount: number,
    firstFeature: number,
  ) =>
    rates.forEach((rate, rateIndex) => {
      const attention = computeAttention(events, rate);
      for (let kernel = 0; kernel < kernelCount; kernel++)
        addKernel(
          features[firstFeature + kernel * rates.length + rateIndex],
          candidates,
          events,
          attention,
          KERNELS[kernel],
        );
    });
  yield addAttention(history.interests, INTEREST_RATES, KERNELS.length, FIRST_INTEREST_FEATURE);
  addAttention(history.skips, SKIP_RATES, KERNELS.length - 1, FIRST_SKIP_FEATURE);
  CATEGORY_SCALES.forEach((scale, rateIndex) => {
    const category = features[FIRST_INTEREST_FEATURE + rateIndex];
    const department = features[FIRST_INTEREST_FEATURE + INTEREST_RATES.length + rateIndex];
    category.forEach((value, index) => ((department[index] -= value), (category[index] *= scale)));
  });
  return features;
}
