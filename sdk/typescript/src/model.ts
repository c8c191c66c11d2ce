/** Events, features, scores and tile selection. docs/model.md is the specification. */

import { check, createView } from "./schema.js";
import { type Item, VECTOR_DIMENSION } from "./slate.js";

export const FEATURE_SCHEMA = 1;
export const FEATURE_COUNT = 32;
export const WEIGHT_COUNT = FEATURE_COUNT + 128;
export const POSITION_FEATURE_INDEX = 2;
export const CATEGORY_BIAS_SCALE = 0.5;
export const DIVERSITY_WINDOW = 8;

const MAX_WEIGHT_MAGNITUDE = 64;
const MAX_INTEREST_COUNT = 48;
const MAX_SKIP_COUNT = 32;
const MIN_DWELL_MS = 500;
const HALF_STRENGTH_DWELL_MS = 4000;
const SERVER_SCORE_UNIT = 128;
const PRICE_RADIUS = 8;
const INTEREST_RATES = [0.875, 0.25, 0.0625];
const SKIP_RATES = [0.25, 0.0625];
const DIVERSITY_PENALTY = 0.0625;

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

function addScaled(sums: Float64Array, factor: number, values: Float64Array): void {
  for (let index = 0; index < sums.length; index++) sums[index] += factor * values[index];
}

/** Compares an event's item with a candidate. */
type Kernel = (event: Item, candidate: Item) => number;

const createMatchKernel =
  (field: "category" | "department" | "brand"): Kernel =>
  (event, candidate) =>
    event[field] !== 0 && event[field] === candidate[field] ? 1 : 0;

function computeSimilarity(event: Item, candidate: Item): number {
  if (event.vector === null || candidate.vector === null) return 0;
  let sum = 0;
  for (let index = 0; index < VECTOR_DIMENSION; index++) sum += event.vector[index] * candidate.vector[index];
  return sum;
}

const SKIP_KERNELS = [
  createMatchKernel("category"),
  createMatchKernel("department"),
  createMatchKernel("brand"),
  computeSimilarity,
];
const INTEREST_KERNELS: Kernel[] = [
  ...SKIP_KERNELS,
  (event, candidate) =>
    event.priceBucket && candidate.priceBucket
      ? Math.max(1 - Math.abs(event.priceBucket - candidate.priceBucket) / PRICE_RADIUS, 0)
      : 0,
];

/** Receives `factor * values`, one of the terms whose sum is the feature `featureIndex` of each candidate. */
type TermConsumer = (featureIndex: number, factor: number, values: Float64Array) => void;

/** A fixed list of candidates. It keeps each event's kernels, so a new order computes only the newest's. */
export class Candidates {
  private readonly kernelRows = new WeakMap<BehaviourEvent, Float64Array[]>();

  constructor(readonly items: Item[]) {}

  /** Return one array for each feature, indexed by candidate. */
  computeFeatures(history: History): Float64Array[] {
    const features = Array.from({ length: FEATURE_COUNT }, () => new Float64Array(this.items.length));
    this.visitTerms(history, (index, factor, values) => addScaled(features[index], factor, values));
    return features;
  }

  /** Equal to the weighted sum of `computeFeatures`, with one pass over each row instead of one per rate. */
  computeScores(weights: number[], history: History): Float64Array {
    const factors = new Map<Float64Array, number>();
    this.visitTerms(history, (index, factor, values) =>
      factors.set(values, (factors.get(values) ?? 0) + weights[index] * factor),
    );
    const scores = this.mapItems((item) => CATEGORY_BIAS_SCALE * weights[getBiasIndex(item)]);
    factors.forEach((factor, values) => factor && addScaled(scores, factor, values));
    return scores;
  }

  private mapItems(compute: (item: Item) => number): Float64Array {
    const values = new Float64Array(this.items.length);
    for (let index = 0; index < values.length; index++) values[index] = compute(this.items[index]);
    return values;
  }

  private visitTerms({ interests, skips }: History, consume: TermConsumer): void {
    const interestNumbers = new Set(interests.map(({ item }) => item.itemNumber));
    consume(
      0,
      1 / SERVER_SCORE_UNIT,
      this.mapItems((item) => item.popularity),
    );
    consume(
      1,
      1 / SERVER_SCORE_UNIT,
      this.mapItems((item) => item.serverScore - item.popularity),
    );
    consume(
      3,
      1,
      this.mapItems((item) => Number(interestNumbers.has(item.itemNumber))),
    );
    const latest = interests.at(-1);
    if (latest) {
      const visitNumbering = (
        featureIndex: number,
        radius: number,
        getDistance: (offset: number) => number,
      ) => {
        const closeness = this.mapItems((item) => {
          const distance = getDistance(item.itemNumber - latest.item.itemNumber);
          return distance > 0 ? Math.max(1 - (distance - 1) / radius, 0) : 0;
        });
        consume(featureIndex, latest.strength, closeness);
      };
      visitNumbering(4, 4, (offset) => offset);
      visitNumbering(5, 32, (offset) => offset);
      visitNumbering(6, 32, (offset) => -offset);
      visitNumbering(7, 512, Math.abs);
      const squares = this.mapItems((item) => Math.max(computeSimilarity(latest.item, item), 0) ** 2);
      consume(
        8,
        latest.strength,
        squares.map((square) => square * square),
      );
    }
    this.visitAttention(9, interests, INTEREST_KERNELS, INTEREST_RATES, consume);
    this.visitAttention(24, skips, SKIP_KERNELS, SKIP_RATES, consume);
  }

  private visitAttention(
    firstIndex: number,
    events: BehaviourEvent[],
    kernels: Kernel[],
    rates: number[],
    consume: TermConsumer,
  ): void {
    const remainingShares = rates.map(() => 1);
    for (const event of [...events].reverse()) {
      const rows =
        this.kernelRows.get(event) ??
        kernels.map((kernel) => this.mapItems((item) => kernel(event.item, item)));
      this.kernelRows.set(event, rows);
      rates.forEach((rate, rateIndex) => {
        const share = remainingShares[rateIndex] * rate * (event.strength || 1);
        remainingShares[rateIndex] -= share;
        rows.forEach((row, kernelIndex) =>
          consume(firstIndex + kernelIndex * rates.length + rateIndex, share, row),
        );
      });
    }
  }
}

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
      if (score > bestScore) [best, bestScore] = [position, score];
    }
    const [index] = remaining.splice(best, 1);
    selected.push(index);
    categories.push(items[index].category);
  }
  return selected;
}
