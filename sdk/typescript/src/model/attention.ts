/** The attention network, which adjusts the scores of the best candidates. splitrank/model/attention.py specifies it. */

import { type BehaviourEvent, type History, findAnchors } from "./history.js";
import type { Item } from "../protocol/items.js";
import { type Candidates, addSimilarities, createDotProduct } from "./features.js";
import { CLOSENESS, CLOSE_DISTANCE } from "./retrieval.js";
import { INPUT_COUNT, WEIGHT_COUNT } from "./weights.js";

const SHORTLIST_LENGTH = 32;
const RAMP_SLOPE = 8;
const HIDDEN_RATE = 4;
const OUTPUT_RATE = 2;

/** One unit's weights for one event. In Hermes, a linked list of objects is read faster than an array. */
interface Unit {
  category: number;
  department: number;
  brand: number;
  closeness: number;
  priceGap: number;
  popularityGap: number;
  priceDistance: number;
  popularityDistance: number;
  similarity: number;
  bias: number; // The sum over the inputs that are equal for all candidates.
  output: number;
  firstIndex: number; // In the model's weights, like `outputIndex`.
  outputIndex: number;
  next?: Unit;
}

interface ContextEvent {
  item: Item;
  strength: number;
  sharedInputs: number[];
  dotProduct?: ReturnType<typeof createDotProduct>;
  firstUnit?: Unit;
}

/** Receives each active unit, with its shortlist position. */
type UnitVisitor = (
  position: number,
  unit: Unit,
  activation: number,
  strength: number,
  inputs: number[],
) => void;

/** One evaluation. `ramps`, `adjustments` and the rows of `candidates` are in the order of `shortlist`. */
export interface NetworkPass {
  shortlist: number[];
  ramps: number[];
  adjustments: number[];
  candidates: Candidates;
}

/** Return the score that follows the SHORTLIST_LENGTH best, by quickselect. */
function findCutoff(scores: Float64Array): number {
  if (scores.length <= SHORTLIST_LENGTH) return -Infinity;
  const values = scores.slice();
  for (let low = 0, high = values.length - 1; low < high;) {
    const pivot = values[SHORTLIST_LENGTH];
    let left = low;
    let right = high;
    while (left <= right) {
      while (values[left] > pivot) left++;
      while (values[right] < pivot) right--;
      if (left > right) break;
      const value = values[left];
      values[left++] = values[right];
      values[right--] = value;
    }
    if (right < SHORTLIST_LENGTH) low = left;
    if (left > SHORTLIST_LENGTH) high = right;
  }
  return values[SHORTLIST_LENGTH];
}

function centerValues(values: ArrayLike<number>, ramps: number[]): number[] {
  let sum = 0;
  let rampSum = 0;
  ramps.forEach((ramp, position) => ((sum += ramp * values[position]), (rampSum += ramp)));
  return ramps.map((ramp, position) => ramp * (values[position] - sum / rampSum));
}

// prettier-ignore
function prepareEvent(weights: number[], unitCount: number, { item, strength, unitVector }: BehaviourEvent, slot: number): ContextEvent {
  const popularity = (item.popularity - 160) / 48, lacksCategory = item.category ? 0 : 1;
  let next: Unit | undefined;
  for (let unit = 0; unit < unitCount; unit++) {
    const start = WEIGHT_COUNT + INPUT_COUNT * unit, outputIndex = WEIGHT_COUNT + (INPUT_COUNT + slot) * unitCount + unit;
    next = {
      category: weights[start], department: weights[start + 1], brand: weights[start + 2], closeness: weights[start + 3],
      priceGap: weights[start + 4], popularityGap: weights[start + 5], priceDistance: weights[start + 6],
      popularityDistance: weights[start + 7], similarity: weights[start + 8],
      bias: weights[start + 9] * popularity + weights[start + 10] * lacksCategory + weights[start + 11],
      output: weights[outputIndex], firstIndex: start, outputIndex, next,
    };
  }
  const dotProduct = unitVector && createDotProduct(unitVector);
  return { item, strength: strength || 1, sharedInputs: [popularity, lacksCategory, 1], dotProduct, firstUnit: next };
}

// prettier-ignore
function addOutputs(outputs: Float64Array, candidates: Candidates, event: ContextEvent, visitUnit?: UnitVisitor): void {
  const { columns, rows } = candidates;
  const { item, strength, firstUnit } = event;
  const similarities = new Float64Array(rows.length);
  if (event.dotProduct) addSimilarities(similarities, candidates, event.dotProduct);
  for (let position = rows.length - 1; position >= 0; position--) {
    const row = rows[position], price = columns.priceBucket[row], similarity = similarities[position];
    const category = columns.category[row] === item.category && item.category > 0;
    const department = columns.department[row] === item.department && item.department > 0;
    const brand = columns.brand[row] === item.brand && item.brand > 0;
    const offset = columns.identifierCode[row] - item.identifierCode, distance = offset < 0 ? -offset : offset;
    const closeness = distance < CLOSE_DISTANCE ? CLOSENESS[distance] / 8 : 0;
    const priceRatio = price && item.priceBucket && (price - item.priceBucket) / 16;
    const priceGap = priceRatio > 1.5 ? 1.5 : priceRatio < -1.5 ? -1.5 : priceRatio;
    const popularityGap = (columns.popularity[row] - item.popularity) / 32;
    const priceDistance = priceGap < 0 ? -priceGap : priceGap;
    const popularityDistance = popularityGap < 0 ? -popularityGap : popularityGap;
    let sum = 0;
    for (let unit = firstUnit; unit !== undefined; unit = unit.next) {
      let activation = unit.bias + unit.closeness * closeness + unit.priceGap * priceGap + unit.popularityGap * popularityGap +
        unit.priceDistance * priceDistance + unit.popularityDistance * popularityDistance + unit.similarity * similarity;
      if (category) activation += unit.category;
      if (department) activation += unit.department;
      if (brand) activation += unit.brand;
      if (activation <= 0) continue;
      sum += unit.output * activation;
      if (visitUnit) visitUnit(position, unit, activation, strength, [+category, +department, +brand, closeness,
        priceGap, popularityGap, priceDistance, popularityDistance, similarity].concat(event.sharedInputs));
    }
    outputs[position] += strength * sum;
  }
}

/** The network for one history. */
export class Network {
  private readonly events: ContextEvent[];

  constructor(weights: number[], dimensions: number[], { interests, skips }: History) {
    const { 0: unitCount, 1: anchorCount, 2: skipCount } = dimensions;
    this.events = findAnchors(interests)
      .slice(0, anchorCount)
      .map((event, age) => prepareEvent(weights, unitCount, event, age));
    for (let age = 0; age < skipCount && age < skips.length; age++)
      this.events.push(prepareEvent(weights, unitCount, skips[skips.length - 1 - age], anchorCount + age));
  }

  /** Evaluate the candidates with the best linear `scores`. */
  runPass(scores: Float64Array, { columns, rows }: Candidates): NetworkPass {
    const cutoff = findCutoff(scores);
    const shortlist: number[] = [];
    for (let index = scores.length - 1; index >= 0; index--)
      if (scores[index] > cutoff) shortlist.push(index);
    const candidates = { columns, rows: new Int32Array(shortlist.length) };
    const ramps = shortlist.map((index, position) => {
      candidates.rows[position] = rows[index];
      const ramp = RAMP_SLOPE * (scores[index] - cutoff);
      return ramp < 1 ? ramp : 1;
    });
    return {
      shortlist,
      ramps,
      adjustments: centerValues(this.computeOutputs(candidates), ramps),
      candidates,
    };
  }

  /** Add to `steps` the gradient of the network's weights, times each layer's rate. */
  addSteps(steps: number[], { shortlist, ramps, candidates }: NetworkPass, scoreGradients: number[]): void {
    const gradients = centerValues(
      shortlist.map((index) => scoreGradients[index]),
      ramps,
    );
    this.computeOutputs(candidates, (position, unit, activation, strength, inputs) => {
      const gradient = gradients[position] * strength;
      const factor = HIDDEN_RATE * gradient * unit.output;
      steps[unit.outputIndex] += OUTPUT_RATE * gradient * activation;
      for (let index = 0; index < INPUT_COUNT; index++)
        steps[unit.firstIndex + index] += factor * inputs[index];
    });
  }

  private computeOutputs(candidates: Candidates, visitUnit?: UnitVisitor): Float64Array {
    const outputs = new Float64Array(candidates.rows.length);
    this.events.forEach((event) => addOutputs(outputs, candidates, event, visitUnit));
    return outputs;
  }
}
