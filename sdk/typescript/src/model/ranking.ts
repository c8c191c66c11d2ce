/** Selecting a varied set of next tiles from scored candidates. splitrank/model/ranking.py specifies it. */

import { type BehaviourEvent, MIN_ANCHOR_STRENGTH } from "./history.js";
import type { Scorer } from "./scoring.js";

export const CACHED_IMAGE_BONUS = 0.25;
export const PREVIEW_BONUS = 3;

export const DIVERSITY_WINDOW = 8;
export const DIVERSITY_PENALTY = 1 / 32;
const RESERVED_TILE_COUNT = 3;
export const MAX_RESERVED_TILE_GAP = 3;
const RESERVATION_WINDOW_COUNT = 12; // The reserved tiles are among this many after their event.

/** Of the next `windowCount` tiles, `tileCount` must have `category`. */
export type Reservation = [category: number, tileCount: number, windowCount: number];

const repeatCounts = new Uint8Array(1 << 16); // By category, and all zero between calls.

/** What the next selection needs to know of the session so far. */
export class TileSelector {
  private categories: number[] = []; // Of the last DIVERSITY_WINDOW tiles, oldest first.
  reservedCategory = 0;
  reservedCount = 0;
  private windowCount = 0;

  get reservation(): Reservation {
    return [this.reservedCategory, this.reservedCount, this.windowCount];
  }

  set reservation(reservation: Reservation) {
    [this.reservedCategory, this.reservedCount, this.windowCount] = reservation;
  }

  get isReservedTileDue(): boolean {
    return (
      this.reservedCount > 0 && !this.categories.slice(-MAX_RESERVED_TILE_GAP).includes(this.reservedCategory)
    );
  }

  /** Return whether it has started a reservation. */
  addEvent({ item, strength }: BehaviourEvent): boolean {
    if (strength < MIN_ANCHOR_STRENGTH || !item.category) return false;
    this.reservedCategory = item.category;
    this.reservedCount = RESERVED_TILE_COUNT;
    this.windowCount = RESERVATION_WINDOW_COUNT;
    return true;
  }

  /** A reservation outlasts the session, because a tap that opens a product page ends it. */
  clearTiles(): void {
    this.categories = [];
  }

  addTile(category: number): void {
    if (category === this.reservedCategory && this.reservedCount > 0) this.reservedCount--;
    if (this.windowCount > 0) this.windowCount--;
    this.categories = [...this.categories, category].slice(-DIVERSITY_WINDOW);
  }

  /**
   * Return the indexes of up to `count` candidates in display order. It overwrites their `scores`. The first ones may be
   * the upper bounds of `scorer` for `boundRows`. Only a bound that could win is replaced by its score.
   */
  selectTiles(
    scores: Float64Array,
    categories: ArrayLike<number>,
    count: number,
    scorer?: Scorer,
    boundRows: ArrayLike<number> = [],
  ): number[] {
    const isBound = new Uint8Array(scores.length).fill(1, 0, boundRows.length);
    /** Return the best index after the diversity penalty, or -1. A `requiredCategory` of 0 allows any. */
    const findBest = (requiredCategory: number) => {
      const previous = this.categories;
      let bestIndex = -1;
      compiled: {
        for (let age = 0; age < previous.length; age++) if (previous[age]) repeatCounts[previous[age]]++;
        for (let index = 0, end = scores.length, bestScore = -Infinity; index < end; index++) {
          if (scores[index] <= bestScore || (requiredCategory && categories[index] !== requiredCategory))
            continue;
          const repeatCount = repeatCounts[categories[index]];
          const penalty = DIVERSITY_PENALTY * repeatCount * repeatCount;
          if (scores[index] - penalty <= bestScore) continue;
          if (isBound[index]) scores[index] -= scorer!.computeBoundExcess(boundRows[index]);
          isBound[index] = 0;
          if (scores[index] - penalty <= bestScore) continue;
          bestIndex = index;
          bestScore = scores[index] - penalty;
        }
        for (let age = 0; age < previous.length; age++) repeatCounts[previous[age]] = 0;
      }
      return bestIndex;
    };
    return Array.from({ length: Math.min(count, scores.length) }, () => {
      const reservedIndex = this.isReservedTileDue ? findBest(this.reservedCategory) : -1;
      const index = reservedIndex >= 0 ? reservedIndex : findBest(0);
      scores[index] = -Infinity;
      this.addTile(categories[index]);
      return index;
    });
  }
}
