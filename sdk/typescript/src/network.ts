/** The attention network, which adjusts the scores of the best candidates. splitrank/model/network.py specifies it. */

import { type BehaviourEvent, type History, findAnchors } from "./history.js";
import { type Candidates, addSimilarities, computeScores, listRepeatedSkips } from "./model.js";
import type { Pool } from "./pool.js";
import { CLOSENESS, CLOSE_DISTANCE } from "./retrieval.js";
import { INPUT_COUNT, WEIGHT_COUNT } from "./weights.js";

const SHORTLIST_LENGTH = 32;
const RAMP_SLOPE = 8;
const HIDDEN_RATE = 4;
const OUTPUT_RATE = 2;

/** Receives one active unit: a shortlist position, the indexes of its first and its output weight, and its values. */
type UnitVisitor = (
  position: number,
  start: number,
  output: number,
  activation: number,
  inputs: number[],
) => void;

/** Return the score that follows the SHORTLIST_LENGTH best. Selection takes a fraction of the time of a sort. */
function findCutoff(scores: ArrayLike<number>): number {
  if (scores.length <= SHORTLIST_LENGTH) return -Infinity;
  let [values, rank] = [scores, SHORTLIST_LENGTH];
  for (;;) {
    const pivot = values[values.length >> 2];
    const higher: number[] = [];
    const lower: number[] = [];
    for (let index = values.length - 1, higherCount = 0, lowerCount = 0; index >= 0; index--) {
      const value = values[index];
      if (value > pivot) higher[higherCount++] = value;
      else if (value < pivot) lower[lowerCount++] = value;
    }
    if (rank < higher.length) values = higher;
    else if ((rank -= values.length - lower.length) < 0) return pivot;
    else values = lower;
  }
}

/** One evaluation of the network, for the candidates with the best linear scores. */
export class NetworkPass {
  readonly shortlist: number[] = [];
  readonly adjustments: number[]; // In the order of `shortlist`.
  private readonly ramps: number[] = [];
  private readonly rampSum: number;

  constructor(
    private readonly weights: number[],
    private readonly dimensions: number[],
    scores: ArrayLike<number>,
    private readonly candidates: Candidates,
    private readonly history: History,
  ) {
    const { shortlist, ramps } = this;
    for (let index = scores.length - 1, cutoff = findCutoff(scores); index >= 0; index--) {
      if (scores[index] <= cutoff) continue;
      shortlist.push(index);
      ramps.push(Math.min(RAMP_SLOPE * (scores[index] - cutoff), 1));
    }
    this.rampSum = ramps.reduce((sum, ramp) => sum + ramp, 0);
    this.adjustments = this.centerValues(this.computeOutputs());
  }

  /** Add to `steps` the gradient of the network's weights, times each layer's rate. */
  addSteps(steps: number[], scoreGradients: number[]): void {
    const { weights } = this;
    const gradients = this.centerValues(this.shortlist.map((index) => scoreGradients[index]));
    this.computeOutputs((position, start, output, activation, inputs) => {
      const gradient = gradients[position] * inputs[INPUT_COUNT];
      const factor = HIDDEN_RATE * gradient * weights[output];
      steps[output] += OUTPUT_RATE * gradient * activation;
      for (let index = 0; index < INPUT_COUNT; index++) steps[start + index] += factor * inputs[index];
    });
  }

  private centerValues(values: number[]): number[] {
    const { ramps } = this;
    const mean = ramps.reduce((sum, ramp, position) => sum + ramp * values[position], 0) / this.rampSum;
    return ramps.map((ramp, position) => ramp * (values[position] - mean));
  }

  private computeOutputs(visitUnit?: UnitVisitor): number[] {
    const { history, shortlist, candidates } = this;
    const { 0: unitCount, 1: anchorCount, 2: skipCount } = this.dimensions;
    const outputs = shortlist.map(() => 0);
    const rows = new Int32Array(shortlist.length);
    shortlist.forEach((index, position) => (rows[position] = candidates.rows[index]));
    const addEvent = (event: BehaviourEvent, slot: number) =>
      this.addOutputs(outputs, rows, event, WEIGHT_COUNT + (INPUT_COUNT + slot) * unitCount, visitUnit);
    findAnchors(history.interests).slice(0, anchorCount).forEach(addEvent);
    for (let age = 0, { skips } = history; age < skipCount && age < skips.length; age++)
      addEvent(skips[skips.length - 1 - age], anchorCount + age);
    return outputs;
  }

  // prettier-ignore
  private addOutputs(outputs: number[], rows: Int32Array, event: BehaviourEvent, firstOutput: number, visitUnit?: UnitVisitor) {
    const { weights, candidates: { columns } } = this;
    const { item, unitVector } = event;
    const strength = event.strength || 1, end = WEIGHT_COUNT + INPUT_COUNT * this.dimensions[0];
    const popularity = (item.popularity - 160) / 48, lacksCategory = item.category ? 0 : 1;
    const similarities = new Float64Array(rows.length);
    if (unitVector) addSimilarities(similarities, { columns, rows }, unitVector);
    const biases: number[] = []; // By unit: the sum over the inputs that are equal for all candidates.
    for (let start = WEIGHT_COUNT; start < end; start += INPUT_COUNT)
      biases.push(weights[start + 9] * popularity + weights[start + 10] * lacksCategory + weights[start + 11]);
    for (let position = rows.length - 1; position >= 0; position--) {
      const row = rows[position], price = columns.priceBucket[row], similarity = similarities[position];
      const category = item.category && columns.category[row] === item.category ? 1 : 0;
      const department = item.department && columns.department[row] === item.department ? 1 : 0;
      const brand = item.brand && columns.brand[row] === item.brand ? 1 : 0;
      const offset = columns.identifierCode[row] - item.identifierCode, distance = offset < 0 ? -offset : offset;
      const closeness = distance < CLOSE_DISTANCE ? CLOSENESS[distance] / 8 : 0;
      const priceRatio = price && item.priceBucket && (price - item.priceBucket) / 16;
      const priceGap = priceRatio > 1.5 ? 1.5 : priceRatio < -1.5 ? -1.5 : priceRatio;
      const popularityGap = (columns.popularity[row] - item.popularity) / 32;
      const priceDistance = priceGap < 0 ? -priceGap : priceGap;
      const popularityDistance = popularityGap < 0 ? -popularityGap : popularityGap;
      let sum = 0;
      for (let start = WEIGHT_COUNT, unit = 0; start < end; start += INPUT_COUNT, unit++) {
        let activation = biases[unit] + weights[start + 4] * priceGap + weights[start + 5] * popularityGap +
          weights[start + 6] * priceDistance + weights[start + 7] * popularityDistance + weights[start + 8] * similarity;
        if (category) activation += weights[start];
        if (department) activation += weights[start + 1];
        if (brand) activation += weights[start + 2];
        if (closeness) activation += weights[start + 3] * closeness;
        if (activation <= 0) continue;
        sum += weights[firstOutput + unit] * activation;
        visitUnit?.(position, start, firstOutput + unit, activation, [category, department, brand, closeness, priceGap,
          popularityGap, priceDistance, popularityDistance, similarity, popularity, lacksCategory, 1, strength]);
      }
      outputs[position] += strength * sum;
    }
  }
}

/** Return the linear scores plus the network's adjustments. */
export function scoreCandidates(
  weights: number[],
  dimensions: number[],
  candidates: Candidates,
  history: History,
  pool: Pool,
): Float64Array {
  const scores = computeScores(weights, candidates, history, pool);
  if (!dimensions[0]) return scores;
  const { shortlist, adjustments } = new NetworkPass(weights, dimensions, scores, candidates, history);
  const {
    columns: { category },
    rows,
  } = candidates;
  // Whatever the network has learned, it cannot lift a category that was skipped three times.
  const skippedCategories = listRepeatedSkips(history.skips);
  const minAdjustment = Math.min(Math.min.apply(null, adjustments), 0);
  shortlist.forEach((index, position) => {
    if (!skippedCategories.includes(category[rows[index]])) scores[index] += adjustments[position];
  });
  for (const skipped of skippedCategories)
    for (let index = rows.length - 1; index >= 0; index--)
      if (category[rows[index]] === skipped) scores[index] += minAdjustment;
  return scores;
}
