/** Features and scores. docs/model.md is the specification. The loops are written for Hermes, which has no JIT. */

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
import { MAX_CLOSENESS, computeCloseness, findRelatedSlots } from "./retrieval.js";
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
  rows: number[];
}

/**
 * Where a feature goes: `factor` times its value is added to `values`, by candidate. Scoring sends every feature
 * to one array with its weight, and training sends each to its own. So both use one definition.
 */
interface Target {
  values: number[];
  factor: number;
}

// A sum for each attribute value, and all zero between calls. Index 0 means unknown and is never written.
const attributeSums = new Float64Array(1 << 16);
const SQUARED_NORMS = Array.from(
  { length: 256 },
  (_, byte) => ((byte & 15) - LEVEL_OFFSET) ** 2 + ((byte >> 4) - LEVEL_OFFSET) ** 2,
);

export const createZeros = (length: number): number[] => Array(length).fill(0);

export const getBiasIndex = (category: number) => FEATURE_COUNT + (category % CATEGORY_BIAS_COUNT);

export function computeDotProduct(first: ArrayLike<number>, second: ArrayLike<number>): number {
  let sum = 0;
  for (let index = 0, end = first.length; index < end; index++) sum += first[index] * second[index];
  return sum;
}

/** Return the dot product of `query` with each candidate's unit vector. */
function computeSimilarities({ columns: { vector }, rows }: Candidates, query: number[]): number[] {
  const [squaredNorms, offsetProduct] = [
    SQUARED_NORMS,
    LEVEL_OFFSET * query.reduce((sum, value) => sum + value),
  ];
  return rows.map((row) => {
    const bytes = vector;
    const values = query;
    let product = -offsetProduct;
    let squaredNorm = 0;
    let byteSum = 0;
    for (let axis = 0, offset = row * VECTOR_SIZE; axis < 24; axis += 2, offset++) {
      const byte = bytes[offset];
      product += (byte & 15) * values[axis] + (byte >> 4) * values[axis + 1];
      squaredNorm += squaredNorms[byte];
      byteSum += byte;
    }
    return byteSum && product / Math.sqrt(squaredNorm);
  });
}

/**
 * Add the sum of `factors[i]` times the kernel between each candidate and `events[i]`. The events are summed into
 * one table or vector first, so the cost is that of the events plus the candidates, not of their product.
 */
function addKernel(
  values: number[],
  candidates: Candidates,
  events: BehaviourEvent[],
  factors: number[],
  name: keyof Item,
  radius = name === "priceBucket" ? PRICE_RADIUS : 1,
): void {
  const { rows } = candidates;
  if (name === "vector") {
    const query = createZeros(VECTOR_DIMENSION);
    for (let index = factors.length - 1; index >= 0; index--) {
      const { unitVector } = events[index];
      const factor = factors[index];
      for (let axis = unitVector.length - 1; axis >= 0; axis--) query[axis] += factor * unitVector[axis];
    }
    const similarities = computeSimilarities(candidates, query);
    for (let index = rows.length - 1; index >= 0; index--) values[index] += similarities[index];
    return;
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

/** Add the features that depend on the candidate alone, and on whether events had its item or category. */
function addItemFeatures(
  targets: Target[],
  { columns, rows }: Candidates,
  { interests, skips }: History,
): void {
  const { 0: popularity, 1: groupScore, 3: revisit, 9: premium, 10: deviation, 34: repeatedSkips } = targets;
  const interestNumbers = new Set(interests.map(({ item }) => item.itemNumber));
  const recentSkips = skips.slice(-REPEATED_SKIP_WINDOW);
  for (const { item } of recentSkips) if (item.category) attributeSums[item.category]++;
  for (let index = rows.length - 1; index >= 0; index--) {
    const row = rows[index];
    const prior = columns.popularity[row];
    const price = columns.priceBucket[row];
    const typicalPrice = columns.typicalPriceBucket[row];
    popularity.values[index] += (popularity.factor * prior) / POPULARITY_UNIT;
    groupScore.values[index] += (groupScore.factor * (columns.serverScore[row] - prior)) / SERVER_SCORE_UNIT;
    if (price && typicalPrice) {
      const doublings =
        price > typicalPrice + 16 ? 2 : price < typicalPrice - 16 ? -2 : (price - typicalPrice) / 8;
      premium.values[index] += premium.factor * doublings;
      deviation.values[index] += deviation.factor * (doublings < 0 ? -doublings : doublings);
    }
    if (interestNumbers.has(columns.itemNumber[row])) revisit.values[index] += 2 * revisit.factor;
    if (attributeSums[columns.category[row]] >= REPEATED_SKIP_COUNT)
      repeatedSkips.values[index] += repeatedSkips.factor;
  }
  for (const { item } of recentSkips) attributeSums[item.category] = 0;
}

const addValue = ({ values, factor }: Target, index: number, value: number) =>
  void (values[index] += factor * value);

function addLatestFeatures(
  targets: Target[],
  candidates: Candidates,
  { item, strength, unitVector }: BehaviourEvent,
): void {
  const { columns, rows } = candidates;
  const { values, factor } = targets[8];
  const similarities = factor && unitVector.length ? computeSimilarities(candidates, unitVector) : [];
  for (let index = similarities.length - 1; index >= 0; index--) {
    const similarity = similarities[index];
    if (similarity > 0)
      values[index] += factor * strength * similarity * similarity * similarity * similarity;
  }
  for (let index = rows.length - 1; index >= 0; index--) {
    const offset = columns.identifierCode[rows[index]] - item.identifierCode;
    const closeness = computeCloseness(offset);
    if (closeness === 0) continue;
    addValue(targets[7], index, (2 * strength * closeness) / MAX_CLOSENESS);
    if (offset === 0 || offset > 32 || offset < -32) continue;
    addValue(targets[offset > 0 ? 5 : 6], index, strength * (1 - (Math.abs(offset) - 1) / 32));
    if (offset > 0 && offset <= 4) addValue(targets[4], index, strength * (1 - (offset - 1) / 4));
  }
}

function addAnchorFeatures(
  targets: Target[],
  { columns, rows }: Candidates,
  item: Item,
  share: number,
  pool: Pool,
): void {
  const { identifierCode: codes, priceBucket: prices, category: categories } = columns;
  const { identifierCode, priceBucket, category, brand } = item;
  for (let index = rows.length - 1; index >= 0; index--) {
    const row = rows[index];
    const closeness = computeCloseness(codes[row] - identifierCode);
    const hasCategory = categories[row] === category && category !== 0;
    if (!closeness && !hasCategory) continue;
    const price = prices[row];
    const distance = price > priceBucket ? price - priceBucket : priceBucket - price;
    const priceKernel = price && priceBucket && distance < PRICE_RADIUS ? 1 - distance / PRICE_RADIUS : 0;
    if (closeness) addValue(targets[35], index, (share * closeness) / MAX_CLOSENESS);
    if (closeness && priceKernel)
      addValue(targets[36], index, (share * closeness * priceKernel) / MAX_CLOSENESS);
    if (!hasCategory) continue;
    const excessPopularity = columns.popularity[row] - UNRANKED_POPULARITY;
    if (brand && columns.brand[row] === brand) addValue(targets[37], index, share);
    if (priceKernel) addValue(targets[38], index, share * priceKernel);
    if (excessPopularity > 0) addValue(targets[39], index, (share * excessPopularity) / POPULARITY_UNIT);
  }
  const relatedNumbers = new Set(findRelatedSlots(pool, item).map((slot) => pool.columns.itemNumber[slot]));
  for (let index = relatedNumbers.size > 0 ? rows.length - 1 : -1; index >= 0; index--)
    if (relatedNumbers.has(columns.itemNumber[rows[index]])) addValue(targets[42], index, share);
}

/** Add all features but those of attention. `pool` supplies related items. */
function addDirectFeatures(targets: Target[], candidates: Candidates, history: History, pool: Pool): void {
  const { interests } = history;
  addItemFeatures(targets, candidates, history);
  if (interests.length === 0) return;
  addLatestFeatures(targets, candidates, interests[interests.length - 1]);
  const anchors = findAnchors(interests);
  const shares = anchors.map(({ strength }, age) => ANCHOR_SCALE * ANCHOR_DECAY ** age * strength);
  anchors.forEach(({ item }, age) => addAnchorFeatures(targets, candidates, item, shares[age], pool));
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
function computeAttention(events: BehaviourEvent[], rate: number): number[] {
  const shares = events.map((event) => rate * (event.strength || 1));
  for (let index = events.length - 1, remainingShare = 1; index >= 0; index--) {
    remainingShare -= shares[index] *= remainingShare;
  }
  return shares;
}

/** Return one array for each feature, indexed by candidate. */
export function computeFeatures(candidates: Candidates, history: History, pool: Pool): number[][] {
  const features = Array.from({ length: FEATURE_COUNT }, () => createZeros(candidates.rows.length));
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
): number[] {
  const { columns, rows } = candidates;
  const weights = modelWeights.slice(0, FEATURE_COUNT);
  CATEGORY_SCALES.forEach((scale, rateIndex) => {
    const index = FIRST_INTEREST_FEATURE + rateIndex;
    weights[index] = scale * weights[index] - weights[index + INTEREST_RATES.length];
  });
  const values = rows.map((row) => CATEGORY_BIAS_SCALE * modelWeights[getBiasIndex(columns.category[row])]);
  addDirectFeatures(
    weights.map((factor) => ({ values, factor })),
    candidates,
    history,
    pool,
  );
  const events = listEvents(history);
  const [latest, recent, lasting] = INTEREST_RATES.map((rate) => computeAttention(history.interests, rate));
  const [recentSkip, lastingSkip] = SKIP_RATES.map((rate) => computeAttention(history.skips, rate));
  KERNELS.forEach((name, kernel) => {
    const [latestWeight, recentWeight, lastingWeight] = weights.slice(
      FIRST_INTEREST_FEATURE + kernel * INTEREST_RATES.length,
    );
    const [recentSkipWeight, lastingSkipWeight] = weights.slice(
      FIRST_SKIP_FEATURE + kernel * SKIP_RATES.length,
    );
    const factors = latest.map(
      (share, index) => latestWeight * share + recentWeight * recent[index] + lastingWeight * lasting[index],
    );
    const skipFactors =
      name === "priceBucket"
        ? []
        : recentSkip.map((share, index) => recentSkipWeight * share + lastingSkipWeight * lastingSkip[index]);
    addKernel(values, candidates, events, factors.concat(skipFactors), name);
  });
  return values;
}
