/**
 * Scores for ranking: the weighted sum of features.ts's features. The weights are applied to the events first, so
 * one loop reads each candidate once. See journal/event-latency.md.
 */

import { type BehaviourEvent, type History, MAX_ANCHOR_COUNT } from "./history.js";
import {
  type Item,
  type ItemColumns,
  UNRANKED_POPULARITY,
  VECTOR_DIMENSION,
  getLevel,
} from "../protocol/items.js";
import {
  CATEGORY_BIAS_SCALE,
  CATEGORY_SCALES,
  DotProduct,
  FIRST_INTEREST_FEATURE,
  FIRST_SKIP_FEATURE,
  INTEREST_RATES,
  MIN_DECAY_STRENGTH,
  POPULARITY_RADIUS,
  POPULARITY_UNIT,
  PRICE_RADIUS,
  PRICE_RANGE_RADIUS,
  SERVER_SCORE_UNIT,
  SKIP_RATES,
  computeDotProduct,
  computeVectorScale,
  findViews,
  listRelatingAnchors,
  listRepeatedSkips,
} from "./features.js";
import type { Pool } from "../device/candidates.js";
import { CLOSENESS, CLOSE_DISTANCE, MAX_CLOSENESS, findRelatives } from "./retrieval.js";
import { EventColumns } from "./event-columns.js";
import { ItemTerms } from "./item-terms.js";
import { createRange } from "./library-index.js";
import { VectorAverages } from "./vector-averages.js";
import { CATEGORY_BIAS_COUNT, FEATURE_COUNT } from "./weights.js";

// One double carries two dot products: an integer one times this factor, plus one of less than half its size.
const PACKING_FACTOR = 2 ** 16;
const ROUNDING_OFFSET = 1.5 * 2 ** 52 * PACKING_FACTOR; // Adding it rounds to a multiple of PACKING_FACTOR.

const PRICE_KERNEL = new Float32Array(511).map((_, index) =>
  Math.max(1 - Math.abs(index - 255) / PRICE_RADIUS, 0),
);
const BOUND_MARGIN = 1e-4; // It exceeds the rounding errors of the packed dot product and of `vectorScale`.

// Working memory, which is all zero except between a scorer's construction and its `release`. Allocating it for each
// event would cause frequent garbage collections.
const categoryScores = new Float32Array(1 << 16);
const brandScores = new Float32Array(1 << 16);
const departmentScores = new Float64Array(256);
// By a view's age and then by price bucket: the weight of the closeness to that view. Each scorer overwrites it.
const closenessWeights = new Float32Array(256 * MAX_ANCHOR_COUNT);

/** A sum of triangular kernels over byte values. It is kept as second differences, so a kernel takes three writes. */
class KernelSum {
  readonly differences = new Float64Array(256 + 2 * POPULARITY_RADIUS);
  readonly table = this.differences.subarray(POPULARITY_RADIUS); // By byte value, after `buildTable`.

  addKernel(center: number, radius: number, height: number): void {
    if (center === 0) return;
    const { differences } = this;
    const index = POPULARITY_RADIUS + center;
    const slope = height / radius;
    differences[index - radius] += slope;
    differences[index] -= 2 * slope;
    differences[index + radius] += slope;
  }

  /** The value 0 is unknown, and matches nothing. */
  buildTable(): void {
    const { differences } = this;
    compiled: for (let index = 0, end = POPULARITY_RADIUS + 256, slope = 0, sum = 0; index < end; index++) {
      slope += differences[index];
      differences[index] = sum;
      sum += slope;
    }
    this.table[0] = 0;
  }
}

const prices = new KernelSum();
const popularities = new KernelSum();

const createSequence = (rates: number[]) => ({
  averages: new VectorAverages(rates),
  columns: new EventColumns(),
});
let interestSequence = createSequence(INTEREST_RATES);
let skipSequence = createSequence(SKIP_RATES);
let itemTerms = new ItemTerms();

type Views = { item: Item; share: number }[];

let viewScoresByColumns = new WeakMap<
  ItemColumns,
  { weights: Float64Array; views: Views; scores: Float64Array }
>();

/** Return a cache, by row, of the terms that only a tap, a view or an install changes. An unknown entry is 0. */
function getViewScores(columns: ItemColumns, weights: Float64Array, views: Views): Float64Array {
  const cached = viewScoresByColumns.get(columns);
  const isCurrent =
    cached?.weights === weights &&
    cached.views.length === views.length &&
    cached.views.every(({ item, share }, age) => item === views[age].item && share === views[age].share);
  if (isCurrent) return cached.scores;
  const scores = cached?.scores.fill(0) ?? new Float64Array(columns.category.length);
  viewScoresByColumns.set(columns, { weights, views, scores });
  return scores;
}

/** Drop what earlier scorers have cached of the history. */
export function clearScorerCaches(): void {
  [interestSequence, skipSequence] = [createSequence(INTEREST_RATES), createSequence(SKIP_RATES)];
  viewScoresByColumns = new WeakMap();
  itemTerms = new ItemTerms();
}

const typedWeights = new WeakMap<number[], Float64Array>(); // A kernel would copy a plain array at each call.

/** Scores any number of lists of rows for one history. Only one scorer may exist until its `release`. */
export class Scorer {
  private readonly weights: Float64Array;
  private readonly views: Views;
  private readonly viewFields: Float64Array; // By age: the share, category, brand and price bucket.
  private readonly dotProduct: DotProduct;
  private readonly latestScale: number; // From the packed dot product to one with the latest unit vector.
  readonly relatedWeight: number;
  private columns!: ItemColumns; // Of the rows to score.
  private words!: Int32Array;
  private readonly strength: number; // Of the latest interest.
  private readonly latestCode: number;
  private readonly maxDeferredScore: number; // No row's deferred terms exceed it.

  constructor(plainWeights: number[], history: History, pool: Pool) {
    if (!typedWeights.has(plainWeights)) typedWeights.set(plainWeights, new Float64Array(plainWeights));
    const weights = (this.weights = typedWeights.get(plainWeights)!);
    const { interests } = history;
    const views = findViews(interests);
    const anchors = listRelatingAnchors(interests, views);
    this.views = anchors.slice(0, views.length);
    this.viewFields = new Float64Array(4 * views.length);
    this.views.forEach(({ item: { category, brand, popularity, priceBucket }, share }, age) => {
      this.viewFields.set([share, category, brand, priceBucket], 4 * age);
      closenessWeights.fill((share * weights[35]) / MAX_CLOSENESS, 256 * age, 256 * (age + 1));
      compiled: {
        popularities.addKernel(popularity, POPULARITY_RADIUS, weights[40] * share);
        prices.addKernel(priceBucket, PRICE_RANGE_RADIUS, weights[41] * share);
        const end = priceBucket && Math.min(priceBucket + PRICE_RADIUS, 256);
        for (let price = Math.max(priceBucket - PRICE_RADIUS, 1); price < end; price++)
          closenessWeights[256 * age + price] +=
            (share * weights[36] * PRICE_KERNEL[255 + price - priceBucket]) / MAX_CLOSENESS;
      }
    });
    const query = new Float64Array(VECTOR_DIMENSION);
    this.addAttention(interests, interestSequence, FIRST_INTEREST_FEATURE, query);
    this.addAttention(history.skips, skipSequence, FIRST_SKIP_FEATURE, query);
    categoryScores[0] = departmentScores[0] = brandScores[0] = 0;
    itemTerms.setRevisits(
      interestSequence.columns.itemNumber,
      interestSequence.columns.revisit,
      interests.length,
    );
    for (const { item, share } of anchors) {
      const { endSlots, endWeights } = findRelatives(pool, item);
      if (endSlots.length > 0)
        itemTerms.addTerms(
          pool.columns.itemNumber,
          endSlots,
          endWeights,
          endSlots.length,
          weights[42] * share,
        );
    }
    listRepeatedSkips(history.skips).forEach((category) => (categoryScores[category] += weights[34]));
    prices.buildTable();
    popularities.buildTable();

    const latest = interests[interests.length - 1];
    this.setColumns(pool.columns);
    this.relatedWeight = weights[42];
    this.strength = latest?.strength ?? 0;
    this.latestCode = latest?.item.identifierCode ?? 0;
    this.maxDeferredScore = this.computeDeferredBound(query);
    let squaredNorm = 0;
    compiled: for (let axis = latest?.unitVector ? VECTOR_DIMENSION - 1 : -1; axis >= 0; axis--) {
      const value = 4 * PACKING_FACTOR * getLevel(latest.item.vector, axis); // Levels are multiples of 0.5.
      query[axis] += value;
      squaredNorm += value * value;
    }
    this.latestScale = squaredNorm && 1 / Math.sqrt(squaredNorm);
    this.dotProduct = new DotProduct(query);
  }

  release(): void {
    for (const { columns } of [interestSequence, skipSequence])
      compiled: for (let index = columns.events.length - 1; index >= 0; index--)
        categoryScores[columns.category[index]] = brandScores[columns.brand[index]] = 0;
    for (const values of [departmentScores, prices.differences, popularities.differences]) values.fill(0);
  }

  /** Add each event's weighted attention to the tables of its attributes, and that of its vector to `query`. */
  private addAttention(
    events: BehaviourEvent[],
    { averages, columns }: typeof skipSequence,
    firstFeature: number,
    query: Float64Array,
  ): void {
    const { rates } = averages;
    const areInterests = firstFeature === FIRST_INTEREST_FEATURE;
    const factors = new Float64Array(15); // By kernel, and then by rate. The kernels are those of features.ts.
    compiled: for (let rate = 0; rate < rates.length; rate++) {
      for (let kernel = 0; kernel < 5; kernel++)
        factors[3 * kernel + rate] = this.weights[firstFeature + kernel * rates.length + rate];
      if (areInterests) factors[rate] = CATEGORY_SCALES[rate] * factors[rate] - factors[3 + rate];
    }
    averages.addWeightedSum(query, events, [factors[9], factors[10], factors[11]]);
    columns.setEvents(events);
    const { category, department, brand, priceBucket } = columns;
    const [rateX, rateY, rateZ = 0] = rates;
    // The variables u, v and w are what the newer events leave of each moving average.
    compiled: for (let index = events.length - 1, u = 1, v = 1, w = 1; index >= 0; index--) {
      const strength = columns.strength[index];
      const decay = strength > MIN_DECAY_STRENGTH ? strength : MIN_DECAY_STRENGTH;
      const x = u * rateX * strength,
        y = v * rateY * strength,
        z = w * rateZ * strength;
      u *= 1 - rateX * decay;
      v *= 1 - rateY * decay;
      w *= 1 - rateZ * decay;
      categoryScores[category[index]] += factors[0] * x + factors[1] * y + factors[2] * z;
      departmentScores[department[index]] += factors[3] * x + factors[4] * y + factors[5] * z;
      brandScores[brand[index]] += factors[6] * x + factors[7] * y + factors[8] * z;
      if (areInterests)
        prices.addKernel(
          priceBucket[index],
          PRICE_RADIUS,
          factors[12] * x + factors[13] * y + factors[14] * z,
        );
    }
  }

  private setColumns(columns: ItemColumns): void {
    this.words = new Int32Array((this.columns = columns).vector.buffer);
  }

  /** Score all of `columns`, whose items need not be the pool's. */
  scoreColumns(columns: ItemColumns): Float64Array {
    const poolColumns = this.columns;
    this.setColumns(columns);
    const scores = this.scoreRows(new Int32Array(createRange(columns.category.length)));
    this.setColumns(poolColumns);
    return scores;
  }

  scoreRows(rows: Int32Array): Float64Array {
    const bounds = this.boundScores(rows, new Uint16Array(rows.length));
    compiled: for (let index = rows.length - 1; index >= 0; index--)
      bounds[index] -= this.computeBoundExcess(rows[index]);
    return bounds;
  }

  /**
   * Return an upper bound on each score, and write each row's category to `categories`. The bound has
   * `maxDeferredScore` instead of the terms that are small or slow. The fields of the views stay in registers.
   */
  // prettier-ignore
  boundScores(rows: Int32Array, categories: Uint16Array): Float64Array {
    const { weights, maxDeferredScore } = this;
    const { category, brand, priceBucket, popularity, serverScore, itemNumber, identifierCode } = this.columns;
    const getView = (age: number) => this.views[age]?.item ?? { identifierCode: Infinity, category: -1 };
    const a = getView(0), b = getView(1), c = getView(2), d = getView(3);
    const codeA = a.identifierCode, codeB = b.identifierCode, codeC = c.identifierCode, codeD = d.identifierCode;
    const bucketA = a.category, bucketB = b.category, bucketC = c.category, bucketD = d.category;
    const byCategory = categoryScores, byBrand = brandScores, byPrice = prices.table, byPopularity = popularities.table;
    const revisitWeight = weights[3], closeness = CLOSENESS, factors = closenessWeights, limit = CLOSE_DISTANCE;
    const biasScale = CATEGORY_BIAS_SCALE, firstBias = FEATURE_COUNT, biasMask = CATEGORY_BIAS_COUNT - 1;
    const serverWeight = weights[1] / SERVER_SCORE_UNIT;
    const popularityWeight = weights[0] / POPULARITY_UNIT - serverWeight;
    const cachedScores = getViewScores(this.columns, weights, this.views);
    const bounds = new Float64Array(rows.length);
    compiled: for (let index = rows.length - 1; index >= 0; index--) {
      const row = rows[index], price = priceBucket[row], bucket = (categories[index] = category[row]);
      let score = cachedScores[row];
      if (score === 0) {
        const code = identifierCode[row], prior = popularity[row];
        let gap;
        score = byPopularity[prior] + popularityWeight * prior + serverWeight * serverScore[row] +
          biasScale * weights[firstBias + (bucket & biasMask)];
        if (bucket === bucketA || bucket === bucketB || bucket === bucketC || bucket === bucketD)
          score += this.computeCategoryScore(row, bucket, price);
        if ((gap = code < codeA ? codeA - code : code - codeA) < limit) score += closeness[gap] * factors[price];
        if ((gap = code < codeB ? codeB - code : code - codeB) < limit) score += closeness[gap] * factors[256 + price];
        if ((gap = code < codeC ? codeC - code : code - codeC) < limit) score += closeness[gap] * factors[512 + price];
        if ((gap = code < codeD ? codeD - code : code - codeD) < limit) score += closeness[gap] * factors[768 + price];
        cachedScores[row] = score;
      }
      score += itemTerms.computeScore(itemNumber[row], revisitWeight);
      bounds[index] = score + maxDeferredScore + byCategory[bucket] + byBrand[brand[row]] + byPrice[price];
    }
    return bounds;
  }

  /** Return by how much the bound of `row` exceeds its score. */
  computeBoundExcess(row: number): number {
    const { weights, strength } = this;
    const { columns } = this;
    let score = departmentScores[columns.department[row]];
    const price = columns.priceBucket[row];
    const typicalPrice = columns.typicalPriceBucket[row];
    if (price > 0 && typicalPrice > 0) {
      const premium = price - typicalPrice;
      if (premium > 0) score += ((weights[9] + weights[10]) / 8) * (premium < 16 ? premium : 16);
      else score += ((weights[9] - weights[10]) / 8) * (premium > -16 ? premium : -16);
    }
    const products = this.dotProduct.multiplyRow(this.words, row);
    if (products !== 0) {
      const scale = (columns.vectorScale[row] ||= computeVectorScale(columns.vector, row));
      const latestProduct = products + ROUNDING_OFFSET - ROUNDING_OFFSET;
      const similarity = latestProduct > 0 ? latestProduct * this.latestScale * scale : 0;
      score +=
        scale * (products - latestProduct) +
        strength * weights[8] * similarity * similarity * similarity * similarity;
    }
    const offset = columns.identifierCode[row] - this.latestCode;
    const distance = offset < 0 ? -offset : offset;
    if (distance < CLOSE_DISTANCE) score += (2 * strength * weights[7] * CLOSENESS[distance]) / MAX_CLOSENESS;
    if (distance <= 32 && distance > 0) {
      score += strength * weights[offset > 0 ? 5 : 6] * (1 - (distance - 1) / 32);
      if (offset > 0 && offset <= 4) score += strength * weights[4] * (1 - (offset - 1) / 4);
    }
    return this.maxDeferredScore - score;
  }

  /** Return the sum of the maxima of the terms in `computeBoundExcess`. A product with a unit vector is at most the norm. */
  private computeDeferredBound(query: Float64Array): number {
    const { weights, strength } = this;
    const getPositive = (index: number) => Math.max(weights[index], 0);
    let [maxDepartmentScore, squaredNorm] = [0, 0];
    for (const { columns } of [interestSequence, skipSequence])
      compiled: for (let index = columns.events.length - 1; index >= 0; index--) {
        const score = departmentScores[columns.department[index]];
        if (score > maxDepartmentScore) maxDepartmentScore = score;
      }
    compiled: squaredNorm = computeDotProduct(query, query);
    return (
      BOUND_MARGIN +
      maxDepartmentScore +
      Math.sqrt(squaredNorm) +
      2 * Math.max(Math.abs(weights[9]) + weights[10], 0) +
      strength *
        (getPositive(8) + 2 * getPositive(7) + Math.max(getPositive(4) + getPositive(5), getPositive(6)))
    );
  }

  /** Return the terms of the views that have the row's `category`. */
  private computeCategoryScore(row: number, category: number, price: number): number {
    const { weights, viewFields } = this;
    const { brand, popularity } = this.columns;
    const excess = popularity[row] - UNRANKED_POPULARITY;
    let score = 0;
    for (let offset = viewFields.length - 4; offset >= 0; offset -= 4) {
      if (viewFields[offset + 1] !== category) continue;
      const share = viewFields[offset],
        viewPrice = viewFields[offset + 3];
      if (viewFields[offset + 2] === brand[row]) score += share * weights[37];
      if (price && viewPrice) score += share * weights[38] * PRICE_KERNEL[255 + price - viewPrice];
      if (excess > 0) score += (share * weights[39] * excess) / POPULARITY_UNIT;
    }
    return score;
  }
}
