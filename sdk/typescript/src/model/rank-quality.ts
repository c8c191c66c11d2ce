/** How well weights order a session's lists. splitrank/model/rank_quality.py specifies it. */

import { POSITION_FEATURE_INDEX } from "./features.js";
import { DIVERSITY_PENALTY, DIVERSITY_WINDOW } from "./ranking.js";
import {
  type List,
  type Session,
  TILES_PER_LIST,
  computeScores,
  computeSum,
  generateLists,
  sumOverLists,
} from "./training.js";

const MAX_COMPARED_TARGET_COUNT = 64;
const HALF_CREDIT_RANK = 9.5;
const TIE_STEP = 1e-5;
const DIFFERENCE_SCALE = 64;

function rankTarget(weights: number[], list: List): number {
  const scores = computeScores(weights, list).map((score, index) => score - TIE_STEP * index);
  const counts = new Map<number, number>();
  for (const index of [...scores.keys()].sort((first, second) => scores[second] - scores[first])) {
    const category = list.categories[index];
    const count = counts.get(category) ?? 0;
    scores[index] -= DIVERSITY_PENALTY * Math.min(count, DIVERSITY_WINDOW) ** 2;
    if (category) counts.set(category, count + 1);
  }
  const targetScore = scores[list.labels.indexOf(1)];
  return scores.filter((score) => score > targetScore).length;
}

function computeQuality(weights: number[], list: List): number {
  if (list.labels.length > TILES_PER_LIST)
    return 1 / (1 + (rankTarget(weights, list) / HALF_CREDIT_RANK) ** 3);
  const rankingWeights = weights.map((weight, index) => (index === POSITION_FEATURE_INDEX ? 0 : weight));
  const scores = computeScores(rankingWeights, list);
  const computeLead = (score: number) =>
    computeSum(scores.map((other) => Number(score > other + TIE_STEP) - Number(other > score + TIE_STEP)));
  return (
    computeSum(list.labels.map((label, index) => label * computeLead(scores[index]))) /
    (2 * (TILES_PER_LIST - 1))
  );
}

/** Return 64 times the excess of the total quality under `weights` over that under `otherWeights`. */
export const compareRankings = (
  weights: number[],
  otherWeights: number[],
  session: Session,
  isExpired = () => false,
) =>
  sumOverLists(
    generateLists(session, isExpired, MAX_COMPARED_TARGET_COUNT),
    (list) => DIFFERENCE_SCALE * (computeQuality(weights, list) - computeQuality(otherWeights, list)),
  );
