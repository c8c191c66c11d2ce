/**
 * Scores for ranking: the weighted sum of features.ts's features. The weights are applied to the events first, so
 * one loop reads each candidate once. See journal/event-latency.md.
 */

import { type BehaviourEvent, type History, listEvents } from "./history.js";
import { UNRANKED_POPULARITY, VECTOR_DIMENSION, getLevel } from "../protocol/items.js";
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
  computeAnchorShare,
  computeAttention,
  computeRevisits,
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

// The score of each attribute value. They are all zero except between a scorer's construction and its `release`.
const categoryScores = new Float32Array(1 << 16);
const brandScores = new Float32Array(1 << 16);

/** A sum of triangular kernels over byte values. It is kept as second differences, so a kernel takes three writes. */
class KernelSum {
  private readonly differences = new Float64Array(256 + 2 * POPULARITY_RADIUS);

  addKernel(center: number, radius: number, height: number): void {
    if (center === 0) return;
    const { differences } = this;
    differences[POPULARITY_RADIUS + center - radius] += height / radius;
    differences[POPULARITY_RADIUS + center] -= (2 * height) / radius;
    differences[POPULARITY_RADIUS + center + radius] += height / radius;
  }

  /** Return the sum for each byte value. The value 0 is unknown, and matches nothing. */
  buildTable(): Float64Array {
    const { differences } = this;
    for (let index = 0, end = POPULARITY_RADIUS + 256, slope = 0, sum = 0; index < end; index++) {
      slope += differences[index];
      differences[index] = sum;
      sum += slope;
    }
    differences[POPULARITY_RADIUS] = 0;
    return differences.subarray(POPULARITY_RADIUS);
  }
}

/** Scores any number of lists of rows for one history. Only one scorer may exist until its `release`. */
export class Scorer {
  private readonly departmentScores = new Float64Array(256);
  private readonly itemScores: Map<number, number>; // By item number.
  private readonly priceScores: Float64Array;
  private readonly popularityScores: Float64Array;
  private readonly skippedCategories: number[];
  private readonly views: BehaviourEvent[];
  private readonly dotProduct: ReturnType<typeof createDotProduct>;
  private readonly latestScale: number; // From the packed dot product to one with the latest unit vector.

  constructor(
    private readonly weights: number[],
    private readonly history: History,
    private readonly pool: Pool,
  ) {
    const { interests } = history;
    const itemScores = (this.itemScores = computeRevisits(interests, weights[3]));
    const prices = new KernelSum();
    const popularities = new KernelSum();
    this.views = findViews(interests);
    listRelatingAnchors(interests, this.views).forEach(({ item, share }) => {
      const score = weights[42] * share;
      findRelatives(pool, item).relatedness.forEach((weight, number) =>
        itemScores.set(number, (itemScores.get(number) ?? 0) + weight * score),
      );
    });
    this.views.forEach((view, age) => {
      const share = computeAnchorShare(view, age);
      popularities.addKernel(view.item.popularity, POPULARITY_RADIUS, weights[40] * share);
      prices.addKernel(view.item.priceBucket, PRICE_RANGE_RADIUS, weights[41] * share);
    });
    const query = sumVectors(listEvents(history), this.sumAttention(prices));
    this.skippedCategories = listRepeatedSkips(history.skips);
    this.skippedCategories.forEach((category) => (categoryScores[category] += weights[34]));
    this.priceScores = prices.buildTable();
    this.popularityScores = popularities.buildTable();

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

  scoreRows(rows: Int32Array): Float64Array {
    const scores = this.computeLinearScores(rows);
    this.views.forEach((view, age) => this.addViewScores(scores, rows, view, computeAnchorShare(view, age)));
    return scores;
  }

  release(): void {
    const events = listEvents(this.history);
    for (let index = events.length - 1; index >= 0; index--) {
      const { item } = events[index];
      categoryScores[item.category] = brandScores[item.brand] = 0;
    }
  }

  /** Add each event's weighted attention to the tables of its attributes, and return the factors of its vector. */
  private sumAttention(prices: KernelSum): Float64Array {
    const { weights, departmentScores } = this;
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
        if (events === interests)
          prices.addKernel(item.priceBucket, PRICE_RADIUS, price.x * x + price.y * y + price.z * z);
      }
    };
    addEvents(interests, INTEREST_RATES, FIRST_INTEREST_FEATURE, 0);
    addEvents(skips, SKIP_RATES, FIRST_SKIP_FEATURE, interests.length);
    categoryScores[0] = departmentScores[0] = brandScores[0] = 0;
    return vectorFactors;
  }

  private computeLinearScores(rows: Int32Array): Float64Array {
    const { weights, departmentScores, priceScores, popularityScores, itemScores, dotProduct, latestScale } =
      this;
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
    const scores = new Float64Array(rows.length);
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
        CATEGORY_BIAS_SCALE * weights[FEATURE_COUNT + (bucket & (CATEGORY_BIAS_COUNT - 1))] +
        (itemScores.get(itemNumber[row]) || 0);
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
      scores[index] = score;
    }
    return scores;
  }

  private addViewScores(scores: Float64Array, rows: Int32Array, view: BehaviourEvent, share: number): void {
    const { weights } = this;
    const { columns } = this.pool;
    const { identifierCode: codes, priceBucket: prices, category: categories } = columns;
    const { identifierCode, priceBucket, category, brand } = view.item;
    const closenessWeight = (share * weights[35]) / MAX_CLOSENESS;
    const closePriceWeight = (share * weights[36]) / MAX_CLOSENESS;
    const priceKernel = new Float32Array(256);
    for (let offset = priceBucket ? 1 - PRICE_RADIUS : PRICE_RADIUS; offset < PRICE_RADIUS; offset++)
      priceKernel[priceBucket + offset] = 1 - Math.abs(offset) / PRICE_RADIUS;
    priceKernel[0] = 0;
    for (let index = rows.length - 1; index >= 0; index--) {
      const row = rows[index];
      const offset = codes[row] - identifierCode;
      const distance = offset < 0 ? -offset : offset;
      if (distance < CLOSE_DISTANCE)
        scores[index] +=
          CLOSENESS[distance] * (closenessWeight + closePriceWeight * priceKernel[prices[row]]);
      if (categories[row] !== category) continue;
      const excess = columns.popularity[row] - UNRANKED_POPULARITY;
      scores[index] +=
        share *
        ((columns.brand[row] === brand ? weights[37] : 0) +
          weights[38] * priceKernel[prices[row]] +
          (excess > 0 ? (weights[39] * excess) / POPULARITY_UNIT : 0));
    }
  }
}
