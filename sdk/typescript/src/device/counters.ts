/** The outcomes of a session's tiles, and the counter that reports one of them. See CounterRules in splitrank.proto. */

import { BOOST, PIN, type SyncResponse } from "../protocol/messages.js";
import { areBytesEqual, createView, hashText, joinBytes } from "../protocol/framing.js";
import type { Cache } from "./cache.js";
import { isWithinPeriod } from "./candidates.js";

const MAX_COUNTED_TILE_COUNT = 20_000;
const ARM_CODE_OFFSETS = [0, 4, 8, 12];
const [ABSENT, SHOWN, TAPPED, CARTED] = [0, 1, 2, 3];
export const TILE_OUTCOME_COUNT = 4;

/** Of tiles: the name of a surface, which is empty for the home feed, or a campaign's identifier. */
type Source = string | number;
type CountedTile = { outcome: number };
/** The campaigns of a tile, and the tiles of the latest call that returned it. */
type TileOrigin = [number[], { itemId: string }[]];

/** Return the source of a counter for `uniformValue` in [0, 1). No argument depends on behaviour. */
export function selectSource({ rules }: SyncResponse, serverTime: number, uniformValue: number): Source {
  const sources: Source[] = [...(rules?.counters?.surfaces ?? [])];
  for (const { action, startTime, endTime, campaignId } of rules?.campaigns ?? [])
    if ((action === BOOST || action === PIN) && isWithinPeriod(serverTime, startTime, endTime))
      sources.push(campaignId);
  return sources[Math.floor(2 * sources.length * uniformValue)] ?? "";
}

/** The tiles that a session has returned, and what may have ranked them. They are never stored. */
export class SessionTiles {
  isComplete = true; // False after a change of consent or shopper, which precludes a counter.
  // What all caches of the session share. `weightsId` is false without such weights.
  private armCodes?: Uint8Array[];
  private weightsId?: string | false;
  private latestArms = "";
  private readonly uncountedArms = new Set<string>(); // Of caches without counters, whose arms have no codes.
  private readonly tiles = new Map<string, CountedTile>(); // By identifier and surface. No identifier has a tab.
  private readonly tilesBySource = new Map<Source, CountedTile[]>();
  private readonly lastTaps = new Map<string, CountedTile>(); // By identifier.

  /**
   * `origins` also has the tiles of earlier sessions under `latestContext`, which an app still displays after
   * a return from the background.
   */
  constructor(
    public origins = new Map<string, TileOrigin>(),
    public latestContext = "",
  ) {}

  /** Pass every cache of the session. Which of them gave tiles depends on behaviour. */
  addCache({ cursor: { rules, isRerankingEnabled }, model, slate, blocks }: Cache): void {
    if (!slate && blocks.length === 0) return;
    const weightsId =
      isRerankingEnabled &&
      !rules?.frozenModel &&
      [model?.weights, model?.featureSpace, model?.resetVersion].join(" ");
    const context = `${weightsId}${rules?.counters?.armCodes}`;
    if (context !== this.latestContext || this.origins.size > MAX_COUNTED_TILE_COUNT) this.origins.clear();
    this.latestContext = context;
    this.weightsId = (this.weightsId ?? weightsId) === weightsId && weightsId;
    this.latestArms = JSON.stringify(rules?.arms ?? []);
    if (!rules?.counters) this.uncountedArms.add(this.latestArms);
    else
      this.armCodes = ARM_CODE_OFFSETS.map((offset) =>
        rules.counters!.armCodes.subarray(offset, offset + 4),
      ).filter((code) => this.armCodes?.some((each) => areBytesEqual(each, code)) ?? true);
  }

  /** The payload names only the weights and the arms that applied during the whole session. */
  encodeCounter(outcome: number, source: Source): Uint8Array {
    const isCampaign = typeof source === "number";
    const flags = Number(isCampaign) + (this.weightsId ? 2 : 0);
    const armCodes = [...this.uncountedArms].every((each) => each === this.latestArms) && this.armCodes;
    const payload = joinBytes([Uint8Array.of(outcome, flags, 0, 0, 0, 0), ...(armCodes || [])]);
    createView(payload).setUint32(2, isCampaign ? source : hashText(source), true);
    return payload;
  }

  addTiles(tiles: { itemId: string }[], surface: string, ...campaignIds: number[]): void {
    for (const { itemId } of tiles) {
      const key = `${itemId}\t${surface}`;
      const origin = this.origins.get(key);
      if (origin) origin[1] = tiles;
      if (this.tiles.has(key) || this.tiles.size >= MAX_COUNTED_TILE_COUNT) continue;
      const counted = { outcome: SHOWN };
      this.tiles.set(key, counted);
      this.origins.set(key, [campaignIds, tiles]);
      for (const source of [surface, ...campaignIds])
        if (!this.tilesBySource.get(source)?.push(counted)) this.tilesBySource.set(source, [counted]);
    }
  }

  recordTap(itemId: string, surface = ""): void {
    const key = `${itemId}\t${surface}`;
    const [campaignIds, tiles] = this.origins.get(key) ?? [];
    if (tiles && !this.tiles.has(key)) {
      this.addTiles([{ itemId }], surface, ...campaignIds!);
      this.addTiles(tiles, surface); // One tile would give this session a tap rate of 100%.
    }
    const counted = this.tiles.get(key);
    if (!counted) return;
    counted.outcome = Math.max(counted.outcome, TAPPED);
    this.lastTaps.set(itemId, counted);
  }

  recordCartAddition(itemId: string): void {
    const counted = this.lastTaps.get(itemId);
    if (counted) counted.outcome = CARTED;
  }

  /** Return the outcome of one tile of `source`, in constant time. `uniformValue` is in [0, 1). */
  sampleOutcome(source: Source, uniformValue: number): number {
    const tiles = this.tilesBySource.get(source) ?? [];
    return tiles[Math.floor(tiles.length * uniformValue)]?.outcome ?? ABSENT;
  }
}
