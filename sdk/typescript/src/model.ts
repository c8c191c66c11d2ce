/** Features and scores; see docs/contributor/model.md. The loops are written for Hermes, which has no JIT. */

import { type BehaviourEvent, type History, findAnchors, listEvents } from "./history.js";
import {
  type Item,
  type ItemColumns,
  LEVEL_OFFSET,
  UNRANKED_POPULARITY,
  VECTOR_DIMENSION,
  VECTOR_SIZE,
} from "./items.js";
import type { Pool } from "./pool.js";
import { CLOSENESS, CLOSE_DISTANCE, MAX_CLOSENESS, findRelatives } from "./retrieval.js";
import { CATEGORY_BIAS_COUNT, FEATURE_COUNT } from "./weights.js";

export const POSITION_FEATURE_INDEX = 2;
export const CATEGORY_BIAS_SCALE = 0.5;

const POPULARITY_UNIT = 48;
const SERVER_SCORE_UNIT = 128;
const PRICE_RADIUS = 8;
const PRICE_RANGE_RADIUS = 24;
const POPULARITY_RADIUS = 64;
const ANCHOR_SCALE = 2;
const ANCHOR_DECAY = 0.6;
const REPEATED_SKIP_COUNT = 3;
const REPEATED_SKIP_WINDOW = 12;
const INTEREST_RATES = [0.875, 0.25, 0.0625];
const SKIP_RATES = [0.25, 0.0625];
const CATEGORY_SCALES = [1, 2, 2]; // By interest rate.
// Attention features are ordered by kernel and then by rate. Skips lack the last kernel.
const KERNELS = ["category", "department", "brand", "vector", "priceBucket"] as const;
const FIRST_INTEREST_FEATURE = 11;
const FIRST_SKIP_FEATURE = 26;

/** The items `rows` of `columns`. */
export interface Candidates {
  columns: ItemColumns;
  rows: Int32Array;
}

/**
 * Where a feature goes: `factor` times its value is added to `values`, by candidate. Scoring sends every feature
 * to one array with its weight, and training sends each to its own. So both use one definition.
 */
interface Target {
  values: Float64Array;
  factor: number;
}

// A sum for each attribute value, and all zero between calls. Index 0 means unknown and is never written.
const attributeSums = new Float64Array(1 << 16);
const SQUARED_NORMS = Array.from(
  { length: 256 },
  (_, byte) => ((byte & 15) - LEVEL_OFFSET) ** 2 + ((byte >> 4) - LEVEL_OFFSET) ** 2,
);

export const getBiasIndex = (category: number) => FEATURE_COUNT + (category % CATEGORY_BIAS_COUNT);

export function computeDotProduct(first: ArrayLike<number>, second: ArrayLike<number>): number {
  let sum = 0;
  for (let index = 0, end = first.length; index < end; index++) sum += first[index] * second[index];
  return sum;
}

function computeVectorScale(vector: Uint8Array, row: number): number {
  let squaredNorm = 0;
  for (let offset = row * VECTOR_SIZE, end = offset + VECTOR_SIZE; offset < end; offset++)
    squaredNorm += SQUARED_NORMS[vector[offset]];
  return 1 / Math.sqrt(squaredNorm);
}

/**
 * Add the dot product of `query` with each candidate's unit vector. The factors stay in registers, and each is
 * divided by the position of its level in a 32-bit word, so that a mask reads a level without a shift.
 */
// prettier-ignore
export function addSimilarities(values: Float64Array, { columns: { vector, vectorScale }, rows }: Candidates, query: Float64Array) {
  const words = new Int32Array(vector.buffer);
  const offset = LEVEL_OFFSET * query.reduce((sum, value) => sum + value);
  const [a0, a1, a2, a3, a4, a5, a6, a7, b0, b1, b2, b3, b4, b5, b6, b7, c0, c1, c2, c3, c4, c5, c6, c7] =
    Array.from(query, (value, axis) => value / (1 << ((4 * (axis % 8)) % 28)));
  for (let index = rows.length - 1; index >= 0; index--) {
    const row = rows[index];
    const a = words[3 * row], b = words[3 * row + 1], c = words[3 * row + 2];
    if ((a | b | c) === 0) continue;
    if (vectorScale[row] === 0) vectorScale[row] = computeVectorScale(vector, row);
    values[index] += vectorScale[row] * (
      (a & 0xf) * a0 + (a & 0xf0) * a1 + (a & 0xf00) * a2 + (a & 0xf000) * a3 +
      (a & 0xf0000) * a4 + (a & 0xf00000) * a5 + (a & 0xf000000) * a6 + (a >>> 28) * a7 +
      (b & 0xf) * b0 + (b & 0xf0) * b1 + (b & 0xf00) * b2 + (b & 0xf000) * b3 +
      (b & 0xf0000) * b4 + (b & 0xf00000) * b5 + (b & 0xf000000) * b6 + (b >>> 28) * b7 +
      (c & 0xf) * c0 + (c & 0xf0) * c1 + (c & 0xf00) * c2 + (c & 0xf000) * c3 +
      (c & 0xf0000) * c4 + (c & 0xf00000) * c5 + (c & 0xf000000) * c6 + (c >>> 28) * c7 -
      offset);
  }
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
  if (name === "vector") {
    const query = new Float64Array(VECTOR_DIMENSION);
    for (let index = factors.length - 1; index >= 0; index--) {
      const { unitVector } = events[index];
      const factor = factors[index];
      if (unitVector)
        for (let axis = VECTOR_DIMENSION - 1; axis >= 0; axis--) query[axis] += factor * unitVector[axis];
    }
    return addSimilarities(values, candidates, query);
  }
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

/** Add the features that depend on the candidate alone, and on whether events had its item or category. */
function addItemFeatures(
  targets: Target[],
  { columns, rows }: Candidates,
  { interests, skips }: History,
): void {
  const { 0: popularity, 1: groupScore, 3: revisit, 9: premium, 10: deviation, 34: repeatedSkips } = targets;
  const interestNumbers = new Set(interests.map(({ item }) => item.itemNumber));
  const { itemNumber, category, priceBucket, typicalPriceBucket, serverScore, popularity: priors } = columns;
  const skippedCategories = listRepeatedSkips(skips);
  for (const skipped of skippedCategories) attributeSums[skipped] = 1;
  for (let index = rows.length - 1; index >= 0; index--) {
    const row = rows[index];
    const prior = priors[row];
    const price = priceBucket[row];
    const typicalPrice = typicalPriceBucket[row];
    popularity.values[index] += (popularity.factor * prior) / POPULARITY_UNIT;
    groupScore.values[index] += (groupScore.factor * (serverScore[row] - prior)) / SERVER_SCORE_UNIT;
    if (price && typicalPrice) {
      const doublings =
        price > typicalPrice + 16 ? 2 : price < typicalPrice - 16 ? -2 : (price - typicalPrice) / 8;
      premium.values[index] += premium.factor * doublings;
      deviation.values[index] += deviation.factor * (doublings < 0 ? -doublings : doublings);
    }
    if (interestNumbers.has(itemNumber[row])) revisit.values[index] += 2 * revisit.factor;
    if (attributeSums[category[row]]) repeatedSkips.values[index] += repeatedSkips.factor;
  }
  for (const skipped of skippedCategories) attributeSums[skipped] = 0;
}

const addValue = ({ values, factor }: Target, index: number, value: number) =>
  void (values[index] += factor * value);

function addLatestFeatures(
  targets: Target[],
  candidates: Candidates,
  { item, strength, unitVector }: BehaviourEvent,
): void {
  const {
    columns: { identifierCode: codes },
    rows,
  } = candidates;
  const [identifier, highSimilarity] = targets.slice(7, 9).map((target) => scaleTarget(target, strength));
  const similarities = new Float64Array(rows.length);
  if (highSimilarity.factor && unitVector) addSimilarities(similarities, candidates, unitVector);
  for (let index = rows.length - 1; index >= 0; index--) {
    const similarity = similarities[index];
    if (similarity > 0)
      highSimilarity.values[index] +=
        highSimilarity.factor * similarity * similarity * similarity * similarity;
    const offset = codes[rows[index]] - item.identifierCode;
    const distance = offset < 0 ? -offset : offset;
    if (distance >= CLOSE_DISTANCE) continue;
    identifier.values[index] += (identifier.factor * 2 * CLOSENESS[distance]) / MAX_CLOSENESS;
    if (distance === 0 || distance > 32) continue;
    addValue(targets[offset > 0 ? 5 : 6], index, strength * (1 - (distance - 1) / 32));
    if (offset > 0 && offset <= 4) addValue(targets[4], index, strength * (1 - (offset - 1) / 4));
  }
}

const scaleTarget = ({ values, factor }: Target, scale: number): Target => ({
  values,
  factor: factor * scale,
});

function addAnchorFeatures(
  targets: Target[],
  { columns, rows }: Candidates,
  item: Item,
  share: number,
): void {
  const { identifierCode: codes, priceBucket: prices, category: categories } = columns;
  const { identifierCode, priceBucket, category, brand } = item;
  const [identifier, identifierPrice, categoryBrand, categoryPrice, categoryPopularity] = targets
    .slice(35, 40)
    .map((target) => scaleTarget(target, share));
  for (let index = rows.length - 1; index >= 0; index--) {
    const row = rows[index];
    const offset = codes[row] - identifierCode;
    const distance = offset < 0 ? -offset : offset;
    const hasCategory = categories[row] === category && category !== 0;
    if (distance >= CLOSE_DISTANCE && !hasCategory) continue;
    const price = prices[row];
    const priceKernel =
      price &&
      priceBucket &&
      1 - (price > priceBucket ? price - priceBucket : priceBucket - price) / PRICE_RADIUS;
    if (distance < CLOSE_DISTANCE) {
      const closeness = CLOSENESS[distance] / MAX_CLOSENESS;
      identifier.values[index] += identifier.factor * closeness;
      if (priceKernel > 0) identifierPrice.values[index] += identifierPrice.factor * closeness * priceKernel;
    }
    if (!hasCategory) continue;
    const popularity = (columns.popularity[row] - UNRANKED_POPULARITY) / POPULARITY_UNIT;
    if (brand && columns.brand[row] === brand) categoryBrand.values[index] += categoryBrand.factor;
    if (priceKernel > 0) categoryPrice.values[index] += categoryPrice.factor * priceKernel;
    if (popularity > 0) categoryPopularity.values[index] += categoryPopularity.factor * popularity;
  }
}

function addRelatedFeature(
  targets: Target[],
  { columns, rows }: Candidates,
  item: Item,
  share: number,
  pool: Pool,
): void {
  const { relatedNumbers } = findRelatives(pool, item);
  for (let index = relatedNumbers.size > 0 ? rows.length - 1 : -1; index >= 0; index--)
    if (relatedNumbers.has(columns.itemNumber[rows[index]])) addValue(targets[42], index, share);
}

/** Add all features but those of attention. `pool` supplies related items. */
function addDirectFeatures(targets: Target[], candidates: Candidates, history: History, pool: Pool): void {
  const { interests } = history;
  addItemFeatures(targets, candidates, history);
  if (interests.length === 0) return;
  addLatestFeatures(targets, candidates, interests[interests.length - 1]);
  const computeShare = ({ strength }: BehaviourEvent, age: number) =>
    ANCHOR_SCALE * ANCHOR_DECAY ** age * strength;
  findAnchors(interests).forEach((event, age) =>
    addRelatedFeature(targets, candidates, event.item, computeShare(event, age), pool),
  );
  // An anchor from the feed could displace a stronger one of its category, and so lower that category.
  const anchors = findAnchors(interests.filter(({ kind }) => kind === "view"));
  if (anchors.length === 0) return;
  const shares = anchors.map(computeShare);
  anchors.forEach(({ item }, age) => addAnchorFeatures(targets, candidates, item, shares[age]));
  const addAnchorKernel = ({ values, factor }: Target, name: keyof Item, radius: number) =>
    addKernel(
      values,
      candidates,
      anchors,
      shares.map((share) => factor * share),
      name,
      radius,
    );
  addAnchorKernel(targets[40], "popularity", POPULARITY_RADIUS);
  addAnchorKernel(targets[41], "priceBucket", PRICE_RANGE_RADIUS);
}

/** Return each event's share of a moving average whose step is `rate` times the event's strength. */
function computeAttention(events: BehaviourEvent[], rate: number): Float64Array {
  const shares = new Float64Array(events.length);
  for (let index = events.length - 1, remainingShare = 1; index >= 0; index--)
    remainingShare -= shares[index] = remainingShare * rate * (events[index].strength || 1);
  return shares;
}

/** Return one array for each feature, indexed by candidate. */
export function computeFeatures(candidates: Candidates, history: History, pool: Pool): Float64Array[] {
  const features = Array.from({ length: FEATURE_COUNT }, () => new Float64Array(candidates.rows.length));
  addDirectFeatures(
    features.map((values) => ({ values, factor: 1 })),
    candidates,
    history,
    pool,
  );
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
  addAttention(history.interests, INTEREST_RATES, KERNELS.length, FIRST_INTEREST_FEATURE);
  addAttention(history.skips, SKIP_RATES, KERNELS.length - 1, FIRST_SKIP_FEATURE);
  CATEGORY_SCALES.forEach((scale, rateIndex) => {
    const category = features[FIRST_INTEREST_FEATURE + rateIndex];
    const department = features[FIRST_INTEREST_FEATURE + INTEREST_RATES.length + rateIndex];
    category.forEach((value, index) => ((department[index] -= value), (category[index] *= scale)));
  });
  return features;
}

/** Return the weighted sum of `computeFeatures`. The weights of attention are applied to the events first. */
export function computeScores(
  modelWeights: number[],
  candidates: Candidates,
  history: History,
  pool: Pool,
): Float64Array {
  const { columns, rows } = candidates;
  const weights = modelWeights.slice(0, FEATURE_COUNT);
  CATEGORY_SCALES.forEach((scale, rateIndex) => {
    const index = FIRST_INTEREST_FEATURE + rateIndex;
    weights[index] = scale * weights[index] - weights[index + INTEREST_RATES.length];
  });
  const values = new Float64Array(rows.length);
  for (let index = rows.length - 1; index >= 0; index--)
    values[index] = CATEGORY_BIAS_SCALE * modelWeights[getBiasIndex(columns.category[rows[index]])];
  addDirectFeatures(
    weights.map((factor) => ({ values, factor })),
    candidates,
    history,
    pool,
  );
  const events = listEvents(history);
  const interestAttentions = INTEREST_RATES.map((rate) => computeAttention(history.interests, rate));
  const skipAttentions = SKIP_RATES.map((rate) => computeAttention(history.skips, rate));
  KERNELS.forEach((name, kernel) => {
    const factors = new Float64Array(name === "priceBucket" ? history.interests.length : events.length);
    const addFactors = (attentions: Float64Array[], firstFeature: number, start: number) =>
      attentions.forEach((shares, rateIndex) => {
        const weight = weights[firstFeature + kernel * attentions.length + rateIndex];
        for (let index = shares.length - 1; index >= 0; index--)
          factors[start + index] += weight * shares[index];
      });
    addFactors(interestAttentions, FIRST_INTEREST_FEATURE, 0);
    if (name !== "priceBucket") addFactors(skipAttentions, FIRST_SKIP_FEATURE, history.interests.length);
    addKernel(values, candidates, events, factors, name);
  });
  return values;
}
