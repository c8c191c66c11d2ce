/** Applying the shop's campaigns. They only narrow the rows from which the feed selects a tile. */

import type { ImpressionCount } from "./behaviour.js";
import { BOOST, BURY, type CampaignRule, MAX_RULE_COUNT, PIN } from "./messages.js";
import { type Campaign, type Pool, isWithinPeriod } from "./pool.js";
import type { RowFilter } from "./retrieval.js";

const BOOST_CANDIDATE_COUNT = 192;
const DAY_SECONDS = 86400;

/** One tile from the rows of `campaign`, or else up to `tileCount` tiles that avoid `withheldRows`. */
export interface Placement {
  campaign?: Campaign;
  tileCount: number;
  withheldRows: Set<number>;
}

const getDay = (serverTime: number) => Math.floor(serverTime / DAY_SECONDS);

const countImpressions = (impressions: ImpressionCount[], rule: CampaignRule, serverTime: number) =>
  impressions.find(([id, day]) => id === rule.campaignId && day === getDay(serverTime))?.[2] ?? 0;

/** Return `impressions` with one more for `rule`. Counts of withdrawn campaigns are evicted first. */
export function addImpression(
  impressions: ImpressionCount[],
  rule: CampaignRule,
  campaigns: Campaign[],
  serverTime: number,
): ImpressionCount[] {
  const isCurrent = ([id]: ImpressionCount) => campaigns.some((each) => each.campaignId === id);
  const others = impressions.filter(([id]) => id !== rule.campaignId);
  const count = countImpressions(impressions, rule, serverTime) + 1;
  const added: ImpressionCount = [rule.campaignId, getDay(serverTime), count];
  return [...others.filter((each) => !isCurrent(each)), ...others.filter(isCurrent), added].slice(
    -MAX_RULE_COUNT,
  );
}

export const listActiveCampaigns = (pool: Pool, impressions: ImpressionCount[], serverTime: number) =>
  pool.campaigns.filter(
    (each) =>
      isWithinPeriod(serverTime, each.startTime, each.endTime) &&
      countImpressions(impressions, each, serverTime) < (each.dailyCap || Infinity),
  );

/** Return the placement at `position`, from 1. `lastPositions` has each campaign's latest in this session. */
export function planPlacement(
  campaigns: Campaign[],
  position: number,
  lastPositions: Map<number, number>,
  isAvailable: RowFilter,
  isPreferred: RowFilter,
): Placement {
  const withheldRows = new Set<number>();
  let next: Campaign | undefined;
  let nextPosition = Infinity;
  for (const campaign of campaigns) {
    if (campaign.action === BURY) campaign.rows.forEach((row) => withheldRows.add(row));
    const positions = campaign.action === PIN ? campaign.positions.filter((each) => each >= position) : [];
    const rows = positions.length ? campaign.rows.filter(isAvailable).slice(0, positions.length) : [];
    rows.forEach((row) => withheldRows.add(row));
    if (rows.length && Math.min(...positions) < nextPosition)
      [next, nextPosition] = [{ ...campaign, rows: [rows[0]] }, Math.min(...positions)];
  }
  if (nextPosition === position) return { campaign: next, tileCount: 1, withheldRows };
  const isAllowed = (row: number) => isAvailable(row) && !withheldRows.has(row);
  for (const campaign of campaigns) {
    const duePosition = (lastPositions.get(campaign.campaignId) ?? 0) + campaign.interval;
    if (campaign.action === BOOST && duePosition < nextPosition && campaign.rows.some(isAllowed))
      [next, nextPosition] = [campaign, duePosition];
  }
  if (!next || nextPosition > position) return { tileCount: nextPosition - position, withheldRows };
  const allowedRows = next.rows.filter(isAllowed);
  const preferredRows = allowedRows.filter(isPreferred);
  const rows = (preferredRows.length ? preferredRows : allowedRows).slice(0, BOOST_CANDIDATE_COUNT);
  return { campaign: { ...next, rows }, tileCount: 1, withheldRows };
}
