/**
 * Scores for ranking: the weighted sum of features.ts's features. The weights are applied to the events first, so
 * one loop reads each candidate once. See journal/event-latency.md.
 */

import { type BehaviourEvent, type History, MAX_ANCHOR_COUNT, isView, listEvents } from "./history.js";
import { type Item, UNRANKED_POPULARITY, VECTOR_DIMENSION, getLevel } from "../protocol/items.js";
import {
  CATEGORY_BIAS_SCALE,
  CATEGORY_SCALES,
  FIRST_INTEREST_FEATURE,
  FIRST_SKIP_FEATURE,
  INTEREST_RATES,
  POPULARITY_RADIUS,
  POPULARITY_UNIT,
  PRICE_RADIUS,
  PRICE_RANGE_RADIUS,
  SERVER_SCORE_UNIT,
  SKIP_RATES,
  computeAttention,
  computeVectorScale,
  createDotProduct,
  findViews,
  listRelatingAnchors,
  listRepeatedSkips,
  sumVectors,
} from "./features.js";
import type { Pool } from "../device/candidates.js";
import { CLOSENESS, CLOSE_DISTANCE, MAX_CLOSENESS, findRelatives } from "./retrieval.js";
import { CATEGORY_BIAS_COUNT, FEATURE_COUNT } from "./weights.js";

// One double carries two dot products: an integer one times this factor, plus one of less than half its size.
const PACKING_FACTOR = 2 ** 16;
const ROUNDING_OFFSET = 1.5 * 2 ** 52 * PACKING_FACTOR; // Adding it rounds to a multiple of PACKING_FACTOR.

const PRICE_KERNEL = new Float32Array(511).map((_, index) =>
  Math.max(1 - Math.abs(index - 255) / PRICE_RADIUS, 0),
);
const ITEM_MASK = 4095;
const REVISIT_BIT = 1 << 15;

// Working memory, which is all zero except between a scorer's construction and its `release`. Allocating it for each
// event would cause frequent garbage collections.
const categoryScores = new Float32Array(1 << 16);
const brandScores = new Float32Array(1 << 16);
const departmentScores = new Float64Array(256);
// By the low bits of an item number: a bit for each anchor that may be related to the item, and REVISIT_BIT.
const itemBits = new Uint16Array(ITEM_MASK + 1);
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
    for (let index = 0, end = POPULARITY_RADIUS + 256, slope = 0, sum = 0; index < end; index++) {
      slope += differences[index];
      differences[index] = sum;
      sum += slope;
    }
    this.table[0] = 0;
  }
}

const prices = new KernelSum();
const popularities = new KernelSum();

/** Scores any number of lists of rows for one history. Only one scorer may exist until its `release`. */
export class Scorer {
  private readonly events: BehaviourEvent[];
  private readonly views: { item: Item; share: number }[];
  private readonly anchors: { relatedness: Map<number, number>; weight: number }[];
  private readonly dotProduct: ReturnType<typeof createDotProduct>;
  private readonly latestScale: number; // From the packed dot product to one with the latest unit vector.

  constructor(
    private readonly weights: number[],
    private readonly history: History,
    private readonly pool: Pool,
  ) {
    const { interests } = history;
    const views = findViews(interests);
    const anchors = listRelatingAnchors(interests, views);
    this.events = listEvents(history);
    this.views = anchors.slice(0, views.length);
    this.anchors = anchors.map(({ item, share }, anchorIndex) => {
      const { relatedness, relatedNumbers } = findRelatives(pool, item);
      for (let index = relatedNumbers.length - 1; index >= 0; index--)
        itemBits[relatedNumbers[index] & ITEM_MASK] |= 1 << anchorIndex;
      return { relatedness, weight: weights[42] * share };
    });
    this.views.forEach(({ item: { popularity, priceBucket }, share }, age) => {
      popularities.addKernel(popularity, POPULARITY_RADIUS, weights[40] * share);
      prices.addKernel(priceBucket, PRICE_RANGE_RADIUS, weights[41] * share);
      closenessWeights.fill((share * weights[35]) / MAX_CLOSENESS, 256 * age, 256 * (age + 1));
      const end = priceBucket && Math.min(priceBucket + PRICE_RADIUS, 256);
      for (let price = Math.max(priceBucket - PRICE_RADIUS, 1); price < end; price++)
        closenessWeights[256 * age + price] +=
          (share * weights[36] * PRICE_KERNEL[255 + price - priceBucket]) / MAX_CLOSENESS;
    });
    const query = sumVectors(this.events, this.sumAttention());
    listRepeatedSkips(history.skips).forEach((category) => (categoryScores[category] += weights[34]));
    prices.buildTable();
    popularities.buildTable();

    const latest = interests[interests.length - 1];
    let squaredNorm = 0;
    for (let axis = latest?.unitVector ? VECTOR_DIMENSION - 1 : -1; axis >= 0; axis--) {
      const value = 4 * PACKING_FACTOR * getLevel(latest.item.vector, axis); // Levels are multiples of 0.5.
      query[axis] += value;
      squaredNorm += value * value;
    }
    this.latestScale = squaredNorm && 1 / Math.sqrt(squaredNorm);
    this.dotProduct = createDotProduct(query);
  }

  release(): void {
    const { events } = this;
    for (let index = events.length - 1; index >= 0; index--) {
      const { item } = events[index];
      categoryScores[item.category] = brandScores[item.brand] = 0;
    }
    for (const values of [departmentScores, itemBits, prices.differences, popularities.differences])
      values.fill(0);
  }

  /** Add each event's weighted attention to the tables of its attributes, and return the factors of its vector. */
  private sumAttention(): Float64Array {
    const { weights } = this;
    const { interests, skips } = this.history;
    const vectorFactors = new Float64Array(interests.length + skips.length);
    const addEvents = (events: BehaviourEvent[], rates: number[], firstFeature: number, start: number) => {
      const attentions = rates.map((rate) => computeAttention(events, rate));
      const first = attentions[0],
        second = attentions[1],
        third = attentions[2] ?? first;
      const getWeight = (kernel: number, rateIndex: number): number => {
        const weight =
          rateIndex < rates.length ? weights[firstFeature + kernel * rates.length + rateIndex] : 0;
        return kernel === 0 && events === interests
          ? CATEGORY_SCALES[rateIndex] * weight - getWeight(1, rateIndex)
          : weight;
      };
      const getWeights = (kernel: number) => ({
        x: getWeight(kernel, 0),
        y: getWeight(kernel, 1),
        z: getWeight(kernel, 2),
      });
      const category = getWeights(0),
        department = getWeights(1),
        brand = getWeights(2),
        vector = getWeights(3),
        price = getWeights(4);
      for (let index = events.length - 1; index >= 0; index--) {
        const { item } = events[index];
        const x = first[index],
          y = second[index],
          z = third[index];
        categoryScores[item.category] += category.x * x + category.y * y + category.z * z;
        departmentScores[item.department] += department.x * x + department.y * y + department.z * z;
        brandScores[item.brand] += brand.x * x + brand.y * y + brand.z * z;
        vectorFactors[start + index] = vector.x * x + vector.y * y + vector.z * z;
        if (events !== interests) continue;
        prices.addKernel(item.priceBucket, PRICE_RADIUS, price.x * x + price.y * y + price.z * z);
        itemBits[item.itemNumber & ITEM_MASK] |= REVISIT_BIT;
      }
    };
    addEvents(interests, INTEREST_RATES, FIRST_INTEREST_FEATURE, 0);
    addEvents(skips, SKIP_RATES, FIRST_SKIP_FEATURE, interests.length);
    categoryScores[0] = departmentScores[0] = brandScores[0] = 0;
    return vectorFactors;
  }

  scoreRows(rows: Int32Array): Float64Array {
    const { weights, dotProduct, latestScale } = this;
    const priceScores = prices.table;
    const popularityScores = popularities.table;
    const { category, department, brand, priceBucket, typicalPriceBucket, popularity } = this.pool.columns;
    const { serverScore, itemNumber, identifierCode, vector, vectorScale } = this.pool.columns;
    const words = new Int32Array(vector.buffer);
    const latest = this.history.interests[this.history.interests.length - 1];
    const strength = latest?.strength ?? 0;
    const latestCode = latest?.item.identifierCode ?? 0;
    const serverWeight = weights[1] / SERVER_SCORE_UNIT;
    const popularityWeight = weights[0] / POPULARITY_UNIT - serverWeight;
    const closenessWeight = (2 * strength * weights[7]) / MAX_CLOSENESS;
    const similarityWeight = strength * weights[8];
    const premiumWeight = (weights[9] + weights[10]) / 8;
    const discountWeight = (weights[9] - weights[10]) / 8;
    const scores = this.computeViewScores(rows);
    for (let index = rows.length - 1; index >= 0; index--) {
      const row = rows[index];
      const bucket = category[row];
      const prior = popularity[row];
      const price = priceBucket[row];
      const typicalPrice = typicalPriceBucket[row];
      let score =
        categoryScores[bucket] +
        departmentScores[department[row]] +
        brandScores[brand[row]] +
        priceScores[price] +
        popularityScores[prior] +
        popularityWeight * prior +
        serverWeight * serverScore[row] +
        CATEGORY_BIAS_SCALE * weights[FEATURE_COUNT + (bucket & (CATEGORY_BIAS_COUNT - 1))];
      if (itemBits[itemNumber[row] & ITEM_MASK]) score += this.computeItemScore(itemNumber[row]);
      if (price > 0 && typicalPrice > 0) {
        const premium = price - typicalPrice;
        if (premium > 0) score += premiumWeight * (premium < 16 ? premium : 16);
        else score += discountWeight * (premium > -16 ? premium : -16);
      }
      const products = dotProduct(words, row);
      if (products !== 0) {
        const scale = vectorScale[row] || (vectorScale[row] = computeVectorScale(vector, row));
        const latestProduct = products + ROUNDING_OFFSET - ROUNDING_OFFSET;
        const similarity = latestProduct > 0 ? latestProduct * latestScale * scale : 0;
        score +=
          scale * (products - latestProduct) +
          similarityWeight * similarity * similarity * similarity * similarity;
      }
      const offset = identifierCode[row] - latestCode;
      const distance = offset < 0 ? -offset : offset;
      if (distance < CLOSE_DISTANCE) score += closenessWeight * CLOSENESS[distance];
      if (distance <= 32 && distance > 0) {
        score += strength * weights[offset > 0 ? 5 : 6] * (1 - (distance - 1) / 32);
        if (offset > 0 && offset <= 4) score += strength * weights[4] * (1 - (offset - 1) / 4);
      }
      scores[index] += score;
    }
    return scores;
  }

  /** Return the terms for revisits and related items. */
  private computeItemScore(itemNumber: number): number {
    const { anchors } = this;
    const { interests } = this.history;
    const bits = itemBits[itemNumber & ITEM_MASK];
    let revisit = 0;
    for (let index = bits & REVISIT_BIT ? interests.length - 1 : -1; index >= 0 && revisit >= 0; index--)
      if (interests[index].item.itemNumber === itemNumber) revisit = isView(interests[index]) ? -2 : 2;
    let score = this.weights[3] * revisit;
    for (let index = 0; (bits & ~REVISIT_BIT) >> index; index++)
      if (bits & (1 << index))
        score += anchors[index].weight * (anchors[index].relatedness.get(itemNumber) ?? 0);
    return score;
  }

  /** One pass serves the MAX_ANCHOR_COUNT views, whose fields stay in registers. */
  // prettier-ignore
  private computeViewScores(rows: Int32Array): Float64Array {
    const { identifierCode, priceBucket, category } = this.pool.columns;
    const getView = (age: number) => this.views[age]?.item ?? { identifierCode: Infinity, category: -1 };
    const a = getView(0), b = getView(1), c = getView(2), d = getView(3);
    const codeA = a.identifierCode, codeB = b.identifierCode, codeC = c.identifierCode, codeD = d.identifierCode;
    const bucketA = a.category, bucketB = b.category, bucketC = c.category, bucketD = d.category;
    const closeness = CLOSENESS, weights = closenessWeights, limit = CLOSE_DISTANCE;
    const scores = new Float64Array(rows.length);
    for (let index = this.views.length > 0 ? rows.length - 1 : -1; index >= 0; index--) {
      const row = rows[index], code = identifierCode[row], price = priceBucket[row], bucket = category[row];
      const isViewed = bucket === bucketA || bucket === bucketB || bucket === bucketC || bucket === bucketD;
      let score = isViewed ? this.computeCategoryScore(row, bucket, price) : 0, gap;
      if ((gap = code < codeA ? codeA - code : code - codeA) < limit) score += closeness[gap] * weights[price];
      if ((gap = code < codeB ? codeB - code : code - codeB) < limit) score += closeness[gap] * weights[256 + price];
      if ((gap = code < codeC ? codeC - code : code - codeC) < limit) score += closeness[gap] * weights[512 + price];
      if ((gap = code < codeD ? codeD - code : code - codeD) < limit) score += closeness[gap] * weights[768 + price];
      scores[index] = score;
    }
    return scores;
  }

  /** Return the terms of the views that have the row's `category`. */
  private computeCategoryScore(row: number, category: number, price: number): number {
    const { weights, views } = this;
    const { brand, popularity } = this.pool.columns;
    const excess = popularity[row] - UNRANKED_POPULARITY;
    let score = 0;
    for (let age = views.length - 1; age >= 0; age--) {
      const { item, share } = views[age];
      if (item.category !== category) continue;
      if (item.brand === brand[row]) score += share * weights[37];
      if (price && item.priceBucket)
        score += share * weights[38] * PRICE_KERNEL[255 + price - item.priceBucket];
      if (excess > 0) score += (share * weights[39] * excess) / POPULARITY_UNIT;
    }
    return score;
  }
}
