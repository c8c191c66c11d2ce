/** Which rows of a pool may become tiles. */

import type { Pool } from "../device/candidates.js";
import { KEY_UNIT } from "../device/keys.js";
import type { HashSlots } from "./hash-sets.js";

export const HASH_MASK = 16383;

export interface RowFilter {
  acceptsRow(row: number): boolean;
}

/** The rows of the campaigns `buriedBits`, and those of `pinnedBits` that wait for their positions. */
export interface WithheldRows {
  buriedBits: number;
  pinnedBits: number;
  waitingRows: HashSlots;
}

/** The tiles of earlier sessions, as `Behaviour.previousTiles`, except for `repeatableHashes`. */
export interface AvoidedTiles {
  bitmap: Int32Array;
  hasIdentifiers: boolean;
  repeatableHashes: HashSlots;
}

/** By the key of an identifier. The flags, by its low bits, spare most rows the lookups in the sets after them. */
export interface Exclusions {
  mayBeDisplayed: Uint8Array;
  displayed: HashSlots;
  mayBeExcluded: Uint8Array;
  viewed: HashSlots;
  hiddenOrOrdered: HashSlots;
}

const hasBit = (bitmap: Int32Array, index: number) => bitmap[(index & 65535) >> 5] & (1 << index);

/** Rows are tested only as retrieval reaches them, so no work after an install depends on behaviour. */
export class FeedFilter implements RowFilter {
  // Each property that a row's test reads costs time in an interpreter, so the usual ones are not nested.
  private readonly isListed: Uint8Array;
  private readonly campaignBits: Int32Array;
  private readonly itemIdHash: ArrayLike<number>;
  private readonly itemIdCheck: ArrayLike<number>;
  private readonly itemNumber: ArrayLike<number>;
  private readonly withheldBits: number;

  constructor(
    { isListed, campaignBits, columns }: Pool,
    private readonly exclusions: Exclusions,
    private readonly withheld?: WithheldRows,
    private readonly avoided?: AvoidedTiles,
  ) {
    this.isListed = isListed;
    this.campaignBits = campaignBits;
    this.itemIdHash = columns.itemIdHash;
    this.itemIdCheck = columns.itemIdCheck;
    this.itemNumber = columns.itemNumber;
    this.withheldBits = withheld ? withheld.buriedBits | withheld.pinnedBits : 0;
  }

  acceptsRow(row: number): boolean {
    if (!this.isListed[row]) return false;
    const bits = this.campaignBits[row] & this.withheldBits;
    if (bits && (bits & this.withheld!.buriedBits || this.withheld!.waitingRows.hasKey(row))) return false;
    const { exclusions, avoided } = this;
    const hash = this.itemIdHash[row];
    if (
      avoided &&
      (avoided.hasIdentifiers
        ? hasBit(avoided.bitmap, hash) && hasBit(avoided.bitmap, hash >>> 16)
        : hasBit(avoided.bitmap, this.itemNumber[row])) &&
      !avoided.repeatableHashes.hasKey(hash)
    )
      return false;
    if (
      exclusions.mayBeDisplayed[hash & HASH_MASK] &&
      exclusions.displayed.hasKey(hash + KEY_UNIT * this.itemIdCheck[row])
    )
      return false;
    if (!exclusions.mayBeExcluded[hash & HASH_MASK]) return true;
    const { viewed, hiddenOrOrdered } = exclusions;
    const key = hash + KEY_UNIT * this.itemIdCheck[row];
    return !(
      viewed.hasKey(key) ||
      hiddenOrOrdered.hasKey(key) ||
      viewed.hasKey(hash) ||
      hiddenOrOrdered.hasKey(hash)
    );
  }
}
