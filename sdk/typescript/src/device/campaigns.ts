/** Applying the shop's campaigns. They only narrow the rows from which the feed selects a tile. */

import type { ImpressionCount } from "./behaviour.js";
import { BOOST, BURY, type CampaignRule, MAX_RULE_COUNT, PIN } from "../protocol/messages.js";
import { type Campaign, type Pool, isWithinPeriod } from "./candidates.js";
import { HashSet } from "../model/hash-sets.js";
import { filterRows } from "../model/retrieval.js";
import type { RowFilter, WithheldRows } from "../model/row-filter.js";

const BOOST_CANDIDATE_COUNT = 192;
const DAY_SECONDS = 86400;

/** One tile from `rows` for `campaign`, or else up to `tileCount` tiles from the first filter that has any. */
export type Placement = ({ campaign: Campaign; rows: Int32Array } | { tileCount: number }) & {
  filters: RowFilter[]; // Empty for a pin, which no other tile precedes.
  pinPositions: Set<number>; // Later ones.
};

const hasRow = ({ rows }: Campaign, filter: RowFilter) => rows.some((row) => filter.acceptsRow(row));
export const getDay = (serverTime: number) => Math.floor(serverTime / DAY_SECONDS);

/** Return the day's number of tiles by campaign. */
export function countImpressions(impressions: ImpressionCount[], serverTime: number): Map<number, number> {
  const counts = new Map<number, number>();
  const day = getDay(serverTime);
  impressions.forEach((each) => each[1] === day && counts.set(each[0], each[2]));
  return counts;
}

/** Return `impressions` with one more for `rule`. Counts of withdrawn campaigns are evicted first. */
export function addImpression(
  impressions: ImpressionCount[],
  rule: CampaignRule,
  campaigns: Campaign[],
  serverTime: number,
): ImpressionCount[] {
  const currentIds = new Set(campaigns.map((each) => each.campaignId));
  const isCurrent = (impression: ImpressionCount) => currentIds.has(impression[0]);
  const others = impressions.filter((each) => each[0] !== rule.campaignId);
  const count = (countImpressions(impressions, serverTime).get(rule.campaignId) ?? 0) + 1;
  const added: ImpressionCount = [rule.campaignId, getDay(serverTime), count];
  return [...others.filter((each) => !isCurrent(each)), ...others.filter(isCurrent), added].slice(
    -MAX_RULE_COUNT,
  );
}

/** Return `current` plus the tiles that `edited` has counted since `base`. Each campaign keeps its latest day. */
export function mergeImpressions(
  current: ImpressionCount[],
  base: ImpressionCount[],
  edited: ImpressionCount[],
): ImpressionCount[] {
  for (const [campaignId, day, tileCount] of edited) {
    const getCount = (impressions: ImpressionCount[]) =>
      countImpressions(impressions, day * DAY_SECONDS).get(campaignId) ?? 0;
    const addedCount = tileCount - getCount(base);
    // If `base` has a later day too, the clock was set back.
    const isLater = (each: ImpressionCount) => each[0] === campaignId && each[1] > day;
    if (addedCount > 0 && (base.some(isLater) || !current.some(isLater)))
      current = [
        ...current.filter((each) => each[0] !== campaignId),
        [campaignId, day, getCount(current) + addedCount],
      ];
  }
  return current.slice(-MAX_RULE_COUNT);
}

export function listActiveCampaigns(
  pool: Pool,
  getImpressionCount: (campaignId: number) => number,
  serverTime: number,
): Campaign[] {
  return pool.campaigns.filter(
    (each) =>
      isWithinPeriod(serverTime, each.startTime, each.endTime) &&
      (!each.dailyCap || getImpressionCount(each.campaignId) < each.dailyCap),
  );
}

/**
 * Return the placement at `position`, from 1. `lastPositions` has each campaign's latest in this session.
 * `createFilters` returns the filters for tiles in order of preference. The last accepts all that the others do.
 */
export function planPlacement(
  campaigns: Campaign[],
  position: number,
  lastPositions: Map<number, number>,
  available: RowFilter,
  createFilters: (withheld: WithheldRows) => RowFilter[],
): Placement {
  const withheld = { buriedBits: 0, pinnedBits: 0, waitingRows: new HashSet() };
  const pinPositions = new Set<number>();
  let next: Campaign | undefined;
  let nextPosition = Infinity;
  for (const campaign of campaigns) {
    if (campaign.action === BURY) withheld.buriedBits |= campaign.bit;
    if (campaign.action !== PIN) continue;
    const positions = campaign.positions.filter((each) => each >= position);
    const rows = filterRows(campaign.rows, available, positions.length);
    if (rows.length === 0) continue;
    if (positions.includes(position))
      return { campaign, rows: rows.subarray(0, 1), filters: [], pinPositions };
    positions.forEach((each) => pinPositions.add(each));
    withheld.pinnedBits |= campaign.bit;
    rows.forEach((row) => withheld.waitingRows.add(row));
    nextPosition = Math.min(nextPosition, ...positions);
  }
  const filters = createFilters(withheld);
  for (const campaign of campaigns) {
    const duePosition = (lastPositions.get(campaign.campaignId) ?? 0) + campaign.interval;
    if (
      campaign.action === BOOST &&
      duePosition < nextPosition &&
      hasRow(campaign, filters[filters.length - 1])
    )
      [next, nextPosition] = [campaign, duePosition];
  }
  if (!next || nextPosition > position) return { tileCount: nextPosition - position, filters, pinPositions };
  const filter = filters.find((each) => hasRow(next, each))!;
  return {
    campaign: next,
    rows: filterRows(next.rows, filter, BOOST_CANDIDATE_COUNT),
    filters,
    pinPositions,
  };
}
