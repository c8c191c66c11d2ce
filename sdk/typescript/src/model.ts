/** Events, features, scores and tile selection. docs/model.md is the specification. */

import { check, createView } from "./schema.js";
import { type Item, VECTOR_DIMENSION } from "./slate.js";

export const FEATURE_SCHEMA = 1;
export const FEATURE_COUNT = 34;
export const WEIGHT_COUNT = FEATURE_COUNT + 128;
export const POSITION_FEATURE_INDEX = 2;
export const CATEGORY_BIAS_SCALE = 0.5;
export const DIVERSITY_WINDOW = 8;
export const MAX_INTEREST_COUNT = 48;
export const MAX_SKIP_COUNT = 32;

const MAX_WEIGHT_MAGNITUDE = 64;
const MIN_DWELL_MS = 500;
const HALF_STRENGTH_DWELL_MS = 4000;
const POPULARITY_UNIT = 48;
const SERVER_SCORE_UNIT = 128;
const PRICE_RADIUS = 8;
const INTEREST_RATES = [0.875, 0.25, 0.0625];
const SKIP_RATES = [0.25, 0.0625];
const DIVERSITY_PENALTY = 1 / 32;

export interface BehaviourEvent {
  item: Item;
  isTap: boolean;
  position: number;
  strength: number; // Interest in (0, 1], or 0 for a skip.
}

/** Oldest first. Immutable. */
export interface History {
  interests: BehaviourEvent[];
  skips: BehaviourEvent[];
}

export const EMPTY_HISTORY: History = { interests: [], skips: [] };

export const computeDwellStrength = (dwellMs: number) =>
  dwellMs >= MIN_DWELL_MS ? 1 / (1 + (HALF_STRENGTH_DWELL_MS / dwellMs) ** 2) : 0;

export const addEvents = (history: History, events: BehaviourEvent[]): History => ({
  interests: [...history.interests, ...events.filter((event) => event.strength > 0)].slice(
    -MAX_INTEREST_COUNT,
  ),
  skips: [...history.skips, ...events.filter((event) => !(event.strength > 0))].slice(-MAX_SKIP_COUNT),
});

export const dropVector = (event: BehaviourEvent) => ({ ...event, item: { ...event.item, vector: null } });

export function decodeWeights(encoded: Uint8Array): number[] {
  check(encoded.length === 4 * WEIGHT_COUNT, `expected ${WEIGHT_COUNT} weights, got ${encoded.length} bytes`);
  const view = createView(encoded);
  const weights = Array.from({ length: WEIGHT_COUNT }, (_, index) => view.getFloat32(4 * index, true));
  check(
    weights.every((weight) => Math.abs(weight) <= MAX_WEIGHT_MAGNITUDE),
    "a weight is out of range",
  );
  return weights;
}

export function computeDotProduct(first: ArrayLike<number>, second: ArrayLike<number>): number {
  let sum = 0;
  for (let index = 0; index < first.length; index++) sum += first[index] * second[index];
  return sum;
}

const ATTRIBUTES = ["category", "department", "brand", "priceBucket"] as const;
type Attribute = (typeof ATTRIBUTES)[number];
type Kernel = Attribute | "vector";

const SKIP_KERNELS: Kernel[] = ["category", "department", "brand", "vector"];
const INTEREST_KERNELS: Kernel[] = [...SKIP_KERNELS, "priceBucket"];

// A sum for each attribute value, and all zero between calls. Index 0 means unknown and is never written.
const attributeSums = new Float64Array(1 << 16);

/** Return each event's share of a moving average whose step is `rate` times the event's strength. */
function computeAttention(events: BehaviourEvent[], rate: number): number[] {
  const shares = events.map((event) => rate * (event.strength || 1));
  for (let index = events.length - 1, remainingShare = 1; index >= 0; index--) {
    remainingShare -= shares[index] *= remainingShare;
  }
  return shares;
}

/**
 * A fixed list of candidates, in columns. Every kernel is linear in the events, so the events are summed into
 * one table or vector first, and the cost is that of the events plus the candidates, not of their product.
 */
export class Candidates {
  private readonly attributes: Record<Attribute, Uint16Array>;
  private readonly vectors: Float64Array;

  constructor(readonly items: Item[]) {
    const columns = ATTRIBUTES.map((name) => [name, new Uint16Array(items.map((item) => item[name]))]);
    this.attributes = Object.fromEntries(columns);
    this.vectors = new Float64Array(items.length * VECTOR_DIMENSION);
    items.forEach((item, index) => this.vectors.set(item.vector ?? [], index * VECTOR_DIMENSION));
  }

  /** Return one array for each feature, indexed by candidate. */
  computeFeatures(history: History): Float64Array[] {
    return Array.from({ length: FEATURE_COUNT }, (_, featureIndex) => {
      const unitWeights: number[] = Array(WEIGHT_COUNT).fill(0);
      unitWeights[featureIndex] = 1;
      return this.computeScores(unitWeights, history);
    });
  }

  computeScores(modelWeights: number[], { interests, skips }: History): Float64Array {
    // Three features are doubled, and a department feature excludes the event's own category.
    const weights = [...modelWeights];
    for (const index of [3, 12, 13]) weights[index] *= 2;
    for (const index of [11, 12, 13]) weights[index] -= weights[index + 3];
    const scores = new Float64Array(this.items.length);
    const interestNumbers = new Set(weights[3] ? interests.map(({ item }) => item.itemNumber) : []);
    for (let index = 0; index < scores.length; index++) {
      const item = this.items[index];
      const premium = computePricePremium(item);
      scores[index] =
        (weights[0] * item.popularity) / POPULARITY_UNIT +
        (weights[1] * (item.serverScore - item.popularity)) / SERVER_SCORE_UNIT +
        (interestNumbers.has(item.itemNumber) ? weights[3] : 0) +
        weights[9] * premium +
        weights[10] * Math.abs(premium) +
        CATEGORY_BIAS_SCALE * weights[getBiasIndex(item)];
    }
    if (interests.length > 0) this.addNewestInterest(scores, weights, interests[interests.length - 1]);
    this.addAttention(scores, weights.slice(11, 26), interests, INTEREST_KERNELS, INTEREST_RATES);
    this.addAttention(scores, weights.slice(26, 34), skips, SKIP_KERNELS, SKIP_RATES);
    return scores;
  }

  private addNewestInterest(
    scores: Float64Array,
    weights: number[],
    { item, strength }: BehaviourEvent,
  ): void {
    const similarities = new Float64Array(scores.length);
    if (weights[8]) this.addSimilarities(similarities, [item], [1]);
    for (let index = 0; index < scores.length; index++) {
      const offset = this.items[index].itemNumber - item.itemNumber;
      const similarity = Math.max(similarities[index], 0);
      scores[index] +=
        strength *
        (weights[4] * computeProximity(offset, 4) +
          weights[5] * computeProximity(offset, 32) +
          weights[6] * computeProximity(-offset, 32) +
          weights[7] * computeProximity(Math.abs(offset), 512) +
          weights[8] * similarity * similarity * similarity * similarity);
    }
  }

  /** `weights` holds one value for each rate of the first kernel, then of the second, and so on. */
  private addAttention(
    scores: Float64Array,
    weights: number[],
    events: BehaviourEvent[],
    kernels: Kernel[],
    rates: number[],
  ): void {
    if (!weights.some(Boolean)) return;
    const items = events.map((event) => event.item);
    const attentions = rates.map((rate) => computeAttention(events, rate));
    kernels.forEach((kernel, kernelIndex) => {
      const rateWeights = weights.slice(kernelIndex * rates.length, (kernelIndex + 1) * rates.length);
      if (!rateWeights.some(Boolean)) return;
      const factors = items.map((_, index) =>
        rateWeights.reduce((sum, weight, rateIndex) => sum + weight * attentions[rateIndex][index], 0),
      );
      if (kernel === "vector") this.addSimilarities(scores, items, factors);
      else this.addMatches(scores, items, factors, kernel);
    });
  }

  private addSimilarities(scores: Float64Array, eventItems: Item[], factors: number[]): void {
    const { vectors } = this;
    const sum = new Float64Array(VECTOR_DIMENSION);
    eventItems.forEach(({ vector }, index) => {
      for (let axis = 0; vector && axis < VECTOR_DIMENSION; axis++)
        sum[axis] += factors[index] * vector[axis];
    });
    for (let index = 0; index < scores.length; index++) {
      let product = 0;
      for (let axis = 0; axis < VECTOR_DIMENSION; axis++)
        product += sum[axis] * vectors[index * VECTOR_DIMENSION + axis];
      scores[index] += product;
    }
  }

  /** A price also matches its neighbours, less with each step; any other attribute matches only itself. */
  private addMatches(
    scores: Float64Array,
    eventItems: Item[],
    factors: number[],
    attribute: Attribute,
  ): void {
    const radius = attribute === "priceBucket" ? PRICE_RADIUS : 1;
    const writtenValues: number[] = [];
    eventItems.forEach((item, index) => {
      const center = item[attribute];
      for (let value = Math.max(center - radius + 1, 1); center > 0 && value < center + radius; value++) {
        attributeSums[value] += factors[index] * (1 - Math.abs(value - center) / radius);
        writtenValues.push(value);
      }
    });
    const column = this.attributes[attribute];
    for (let index = 0; index < scores.length; index++) scores[index] += attributeSums[column[index]];
    for (const value of writtenValues) attributeSums[value] = 0;
  }
}

/** Return the doublings above the category's typical price, from -2 to 2; 0 if either price is unknown. */
const computePricePremium = ({ priceBucket, typicalPriceBucket }: Item) =>
  priceBucket && typicalPriceBucket ? Math.min(Math.max((priceBucket - typicalPriceBucket) / 8, -2), 2) : 0;

const computeProximity = (distance: number, radius: number) =>
  distance > 0 ? Math.max(1 - (distance - 1) / radius, 0) : 0;

export const getBiasIndex = (item: Item) => FEATURE_COUNT + (item.category % (WEIGHT_COUNT - FEATURE_COUNT));

/** Return up to `count` of `availableIndexes`, which must be ascending, in display order. */
export function selectTiles(
  scores: Float64Array,
  items: Item[],
  availableIndexes: number[],
  displayedCategories: number[],
  count: number,
): number[] {
  const remaining = [...availableIndexes];
  const categories = [...displayedCategories];
  const selected: number[] = [];
  while (selected.length < count && remaining.length > 0) {
    const repeatCounts = new Map<number, number>();
    for (const category of categories.slice(-DIVERSITY_WINDOW)) {
      if (category) repeatCounts.set(category, (repeatCounts.get(category) ?? 0) + 1);
    }
    let [best, bestScore] = [0, -Infinity];
    for (let position = 0; position < remaining.length; position++) {
      const index = remaining[position];
      const repeatCount = repeatCounts.get(items[index].category) ?? 0;
      const score = scores[index] - DIVERSITY_PENALTY * repeatCount * repeatCount;
      if (score > bestScore) {
        best = position;
        bestScore = score;
      }
    }
    const [index] = remaining.splice(best, 1);
    selected.push(index);
    categories.push(items[index].category);
  }
  return selected;
}
