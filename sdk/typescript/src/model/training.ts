/** Local training on one session, and the comparison of two versions. splitrank/model/training.py specifies it. */

import { type BehaviourEvent, type History, addEvents, isView } from "./history.js";
import { NO_ITEM_NUMBER, createColumns } from "../protocol/items.js";
import {
  CATEGORY_BIAS_SCALE,
  type Candidates,
  POSITION_FEATURE_INDEX,
  computeDotProduct,
  computeFeatures,
  getBiasIndex,
} from "./features.js";
import type { Pool } from "../device/candidates.js";
import type { Steps } from "../device/clock.js";
import { retrieveRows } from "./retrieval.js";
import { FEATURE_COUNT, WEIGHT_COUNT } from "./weights.js";

export const MAX_SESSION_EVENT_COUNT = 512;

export const TILES_PER_LIST = 8;
const MAX_RETRIEVAL_LIST_COUNT = 8;
const LABEL_EXPONENT = 3;
const DAMPING = 4;
const DELTA_SCALE = 8;
const POSITION_SCALE = 0.25;

/** The training examples of one session, all from one feature space. */
export interface Session {
  history: History; // Before the first event.
  events: BehaviourEvent[];
  pool: Pool; // As at the end of the session.
}

/** Every innermost array is indexed by candidate. */
export interface List {
  features: Float64Array[];
  categories: number[];
  labels: number[];
}

function* createList(candidates: Candidates, history: History, pool: Pool, labels: number[]): Steps<List> {
  yield;
  const categories = Array.from(candidates.rows, (row) => candidates.columns.category[row]);
  return { features: yield* computeFeatures(candidates, history, pool), categories, labels };
}

function findFirstEvents(events: BehaviourEvent[]): BehaviourEvent[] {
  const seen = new Set([NO_ITEM_NUMBER]);
  return events.filter(({ item }) => !seen.has(item.itemNumber) && seen.add(item.itemNumber));
}

/**
 * Yield the session's impression lists and then its retrieval lists, until `isExpired` returns true. It yields
 * undefined wherever else it may be interrupted.
 */
export function* generateLists(
  { history, events, pool }: Session,
  isExpired: () => boolean,
  maxTargetCount = MAX_RETRIEVAL_LIST_COUNT,
): Generator<List | void, void, void> {
  const listEarlier = (event: BehaviourEvent) => events.slice(0, events.indexOf(event));
  const hasImpressions = !events.every(isView);
  const impressions = hasImpressions ? findFirstEvents(events.filter(({ kind }) => kind !== "view")) : [];
  const strengths = new Map<number, number>();
  for (const { item, strength } of events)
    strengths.set(item.itemNumber, Math.max(strengths.get(item.itemNumber) ?? 0, strength));
  for (let start = 0; start < impressions.length && !isExpired(); start += TILES_PER_LIST) {
    const tiles = impressions.slice(start, start + TILES_PER_LIST);
    const candidates = {
      columns: createColumns(tiles.map(({ item }) => item)),
      rows: Int32Array.from(tiles, (_, index) => index),
    };
    const labels = tiles.map(({ item }) => strengths.get(item.itemNumber)! ** LABEL_EXPONENT);
    if (!labels.some(Boolean)) continue;
    const list = yield* createList(candidates, addEvents(history, listEarlier(tiles[0])), pool, labels);
    list.features[POSITION_FEATURE_INDEX] = Float64Array.from(
      tiles,
      ({ position }) => -POSITION_SCALE * Math.log1p(position),
    );
    yield list;
  }
  const firstInterest = history.interests[0] ?? events.find(({ strength }) => strength > 0);
  if (hasImpressions && !events.some(({ kind }) => kind === "view")) return;
  const targets = findFirstEvents(events.filter(isView)).filter((event) => event !== firstInterest);
  for (const target of targets.slice(0, maxTargetCount)) {
    if (isExpired()) return;
    const { columns, isListed } = pool;
    const earlierHistory = { ...addEvents(history, listEarlier(target)), skips: [] };
    const earlierNumbers = new Set(
      listEarlier(target)
        .filter(isView)
        .map(({ item }) => item.itemNumber),
    );
    const retrieved = retrieveRows(
      pool,
      earlierHistory.interests,
      { acceptsRow: (row) => isListed[row] === 1 },
      [],
    );
    const rows = retrieved.filter((row) => !earlierNumbers.has(columns.itemNumber[row]));
    const labels = Array.from(rows, (row) => Number(columns.itemNumber[row] === target.item.itemNumber));
    if (labels.includes(1)) yield yield* createList({ columns, rows }, earlierHistory, pool, labels);
  }
}

export const computeSum = (values: number[]) => values.reduce((sum, value) => sum + value, 0);

export function computeScores(weights: number[], { features, categories }: List): number[] {
  const scores = categories.map((category) => CATEGORY_BIAS_SCALE * weights[getBiasIndex(category)]);
  features.forEach((values, feature) => {
    for (let index = scores.length - 1; index >= 0; index--)
      scores[index] += weights[feature] * values[index];
  });
  return scores;
}

function computeLogProbabilities(scores: number[]): number[] {
  const maxScore = Math.max(...scores);
  const logOddsSum = maxScore + Math.log(computeSum(scores.map((score) => Math.exp(score - maxScore))));
  return scores.map((score) => score - logOddsSum);
}

/** Gauss-Jordan elimination, in place. A positive definite `matrix` needs no pivoting. */
function* solveLinearSystem(matrix: number[][], values: number[]): Steps<number[]> {
  for (const [pivot, pivotRow] of matrix.entries()) {
    yield matrix.forEach((row, index) => {
      if (index === pivot) return;
      const factor = row[pivot] / pivotRow[pivot];
      for (let column = pivot; column < row.length; column++) row[column] -= factor * pivotRow[column];
      values[index] -= factor * values[pivot];
    });
  }
  return values.map((value, index) => value / matrix[index][index]);
}

/** Return the unclipped weight delta. It is zero without an example. */
export function* trainSession(weights: number[], session: Session, isExpired = () => false): Steps<number[]> {
  const gradient: number[] = Array(weights.length).fill(0);
  const biasCurvature: number[] = Array(WEIGHT_COUNT).fill(DAMPING);
  const curvature = Array.from({ length: FEATURE_COUNT }, (_, row) =>
    Array.from({ length: FEATURE_COUNT }, (_, column): number => (row === column ? DAMPING : 0)),
  );
  for (const list of generateLists(session, isExpired)) {
    yield;
    if (!list) continue;
    const { features, categories, labels } = list;
    const scores = computeScores(weights, list);
    const probabilities = computeLogProbabilities(scores).map(Math.exp);
    const labelSum = computeSum(labels);
    const expectedLabels = probabilities.map((probability) => labelSum * probability);
    const residuals = labels.map((label, index) => label - expectedLabels[index]);
    const products: number[][] = []; // By feature: its gradient, and then its curvatures up to the diagonal.
    // The residuals sum to zero, and so does each `weighted`, so the other factor needs no centring.
    for (let row = 0; row < FEATURE_COUNT && !isExpired(); row++) {
      const mean = computeDotProduct(probabilities, features[row]);
      const weighted = features[row].map((value, index) => expectedLabels[index] * (value - mean));
      const curvatures = features.slice(0, row + 1).map((values) => computeDotProduct(weighted, values));
      yield void products.push([computeDotProduct(residuals, features[row]), ...curvatures]);
    }
    if (products.length < FEATURE_COUNT) break;
    products.forEach(([derivative, ...curvatures], row) => {
      gradient[row] += derivative;
      curvatures.forEach((value, column) => (curvature[column][row] = curvature[row][column] += value));
    });
    categories.map(getBiasIndex).forEach((biasIndex, index) => {
      gradient[biasIndex] += CATEGORY_BIAS_SCALE * residuals[index];
      biasCurvature[biasIndex] += CATEGORY_BIAS_SCALE ** 2 * expectedLabels[index];
    });
  }
  const featureDelta = yield* solveLinearSystem(curvature, gradient.slice(0, FEATURE_COUNT));
  return gradient.map((value, index) => DELTA_SCALE * (featureDelta[index] ?? value / biasCurvature[index]));
}

const computeLogLikelihood = (weights: number[], list: List) =>
  computeDotProduct(list.labels, computeLogProbabilities(computeScores(weights, list)));

export function* sumOverLists(lists: Iterable<List | void>, getValue: (list: List) => number): Steps<number> {
  let sum = 0;
  for (const list of lists) yield void (sum += list ? getValue(list) : 0);
  return sum;
}

/** Return the log likelihood of `session` under `weights` minus that under `referenceWeights`. */
export const compareModels = (
  weights: number[],
  referenceWeights: number[],
  session: Session,
  isExpired = () => false,
) =>
  sumOverLists(
    generateLists(session, isExpired),
    (list) => computeLogLikelihood(weights, list) - computeLogLikelihood(referenceWeights, list),
  );
