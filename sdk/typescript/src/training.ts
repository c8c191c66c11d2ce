/** Local training on one session, and the comparison of two versions. docs/model.md is the specification. */

import {
  type BehaviourEvent,
  CATEGORY_BIAS_SCALE,
  Candidates,
  FEATURE_COUNT,
  type History,
  POSITION_FEATURE_INDEX,
  WEIGHT_COUNT,
  addEvents,
  computeDotProduct,
  getBiasIndex,
} from "./model.js";
import type { Item } from "./slate.js";

export const MAX_SESSION_EVENT_COUNT = 512;

const TILES_PER_LIST = 8;
const MAX_TAP_LIST_COUNT = 32;
const MAX_NEGATIVE_COUNT = 300;
const DAMPING = 4;
const POSITION_SCALE = 0.25;

/** The training examples of one session, all from one feature space. They exist only in memory. */
export interface Session {
  history: History; // Before the first event.
  events: BehaviourEvent[];
  pool: Item[]; // The negatives if `events` holds only taps.
}

interface Example {
  features: number[];
  biasIndex: number;
  label: number;
}

function createList(items: Item[], history: History, getLabel: (item: Item) => number): Example[] {
  const columns = new Candidates(items).computeFeatures(history);
  return items.map((item, index) => ({
    features: columns.map((column) => column[index]),
    biasIndex: getBiasIndex(item),
    label: getLabel(item),
  }));
}

/** Yield the session's lists, oldest first, until `isExpired` returns true. */
function* generateLists({ history, events, pool }: Session, isExpired: () => boolean): Generator<Example[]> {
  const labels = new Map<number, number>();
  const firstEvents = events.filter(({ item, strength }) => {
    const label = labels.get(item.itemNumber);
    labels.set(item.itemNumber, Math.max(label ?? 0, strength));
    return label === undefined;
  });
  const getHistoryBefore = (event: BehaviourEvent) =>
    addEvents(history, events.slice(0, events.indexOf(event)));
  if (events.every((event) => event.isTap)) {
    const stride = Math.ceil(pool.length / MAX_NEGATIVE_COUNT);
    const negatives = pool.filter((_, index) => index % stride === 0);
    const taps = history.interests.length > 0 ? firstEvents : firstEvents.slice(1);
    for (const tap of taps.slice(0, MAX_TAP_LIST_COUNT)) {
      if (isExpired()) return;
      const items = [tap.item, ...negatives.filter((item) => item.itemNumber !== tap.item.itemNumber)];
      yield createList(items, getHistoryBefore(tap), (item) => Number(item === tap.item));
    }
    return;
  }
  for (let start = 0; start < firstEvents.length && !isExpired(); start += TILES_PER_LIST) {
    const tiles = firstEvents.slice(start, start + TILES_PER_LIST);
    const items = tiles.map((tile) => tile.item);
    const list = createList(items, getHistoryBefore(tiles[0]), (item) => labels.get(item.itemNumber)!);
    for (const [index, { features }] of list.entries())
      features[POSITION_FEATURE_INDEX] = -POSITION_SCALE * Math.log1p(tiles[index].position);
    yield list;
  }
}

const scoreExample = (weights: number[], { features, biasIndex }: Example) =>
  computeDotProduct(features, weights) + CATEGORY_BIAS_SCALE * weights[biasIndex];

const computeSum = (values: number[]) => values.reduce((sum, value) => sum + value, 0);

/** Gauss-Jordan elimination, in place. A positive definite `matrix` needs no pivoting. */
function solveLinearSystem(matrix: number[][], values: number[]): number[] {
  matrix.forEach((pivotRow, pivot) => {
    matrix.forEach((row, index) => {
      if (index === pivot) return;
      const factor = row[pivot] / pivotRow[pivot];
      pivotRow.forEach((value, column) => (row[column] -= factor * value));
      values[index] -= factor * values[pivot];
    });
  });
  return values.map((value, index) => value / matrix[index][index]);
}

/** Return the unclipped weight delta: one damped Newton step. Zero without an example. */
export function trainSession(weights: number[], session: Session, isExpired = () => false): number[] {
  const gradient: number[] = Array(WEIGHT_COUNT).fill(0);
  const biasCurvature: number[] = Array(WEIGHT_COUNT).fill(DAMPING);
  const curvature = Array.from({ length: FEATURE_COUNT }, (_, row) =>
    Array.from({ length: FEATURE_COUNT }, (_, column): number => (row === column ? DAMPING : 0)),
  );
  for (const list of generateLists(session, isExpired)) {
    const scores = list.map((example) => scoreExample(weights, example));
    const maxScore = Math.max(...scores);
    const odds = scores.map((score) => Math.exp(score - maxScore));
    const [oddsSum, labelSum] = [computeSum(odds), computeSum(list.map(({ label }) => label))];
    const means = curvature.map(
      (_, row) =>
        computeDotProduct(
          odds,
          list.map(({ features }) => features[row]),
        ) / oddsSum,
    );
    list.forEach(({ features, biasIndex, label }, index) => {
      const expectedLabel = (labelSum * odds[index]) / oddsSum;
      const centred = features.map((value, row) => value - means[row]);
      gradient[biasIndex] += CATEGORY_BIAS_SCALE * (label - expectedLabel);
      biasCurvature[biasIndex] += CATEGORY_BIAS_SCALE ** 2 * expectedLabel;
      for (let row = 0; row < FEATURE_COUNT; row++) {
        gradient[row] += (label - expectedLabel) * centred[row];
        for (let column = 0; column < FEATURE_COUNT; column++) {
          curvature[row][column] += expectedLabel * centred[row] * centred[column];
        }
      }
    });
  }
  const featureDelta = solveLinearSystem(curvature, gradient.slice(0, FEATURE_COUNT));
  return gradient.map((value, index) => featureDelta[index] ?? value / biasCurvature[index]);
}

function computeLogLikelihood(weights: number[], list: Example[]): number {
  const scores = list.map((example) => scoreExample(weights, example));
  const maxScore = Math.max(...scores);
  const logOddsSum = maxScore + Math.log(computeSum(scores.map((score) => Math.exp(score - maxScore))));
  return computeSum(list.map(({ label }, index) => label * (scores[index] - logOddsSum)));
}

/** Return the log likelihood of `session` under `weights` minus that under `referenceWeights`. */
export const compareModels = (
  weights: number[],
  referenceWeights: number[],
  session: Session,
  isExpired = () => false,
) =>
  computeSum(
    Array.from(
      generateLists(session, isExpired),
      (list) => computeLogLikelihood(weights, list) - computeLogLikelihood(referenceWeights, list),
    ),
  );
