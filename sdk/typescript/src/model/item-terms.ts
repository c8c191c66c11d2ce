/** The terms of a score that belong to single items: relatedness and revisits. It is a hash table with chaining. */

import { HASH_MULTIPLIER } from "./hash-sets.js";

const BUCKET_COUNT = 4096;
const MAX_ENTRY_COUNT = 8 * 72 + 48; // The related items of all anchors, and the interests.

export class ItemTerms {
  // Entries are numbered from 1, and 0 ends a list.
  private readonly heads = new Uint16Array(BUCKET_COUNT);
  private readonly nextEntries = new Uint16Array(MAX_ENTRY_COUNT + 1);
  private readonly itemNumbers = new Uint32Array(MAX_ENTRY_COUNT + 1);
  private readonly values = new Float64Array(MAX_ENTRY_COUNT + 1);
  private entryCount = 0;
  private revisitCount = 0; // The first entries are revisits.

  /** Forget all terms, and add each event's value of the feature `revisit`. */
  setRevisits(itemNumbers: Float64Array, revisits: Float64Array, count: number): void {
    this.heads.fill(0);
    this.entryCount = 0;
    this.addTerms(itemNumbers, undefined, revisits, count, 1);
    this.revisitCount = count;
  }

  /** Add `factor` times `weights[i]` for the item `numbers[slots[i]]`, or `numbers[i]` without `slots`. */
  addTerms(
    numbers: ArrayLike<number>,
    slots: number[] | undefined,
    weights: ArrayLike<number>,
    count: number,
    factor: number,
  ): void {
    const { heads, nextEntries, itemNumbers, values, entryCount } = this;
    const [scale, mask] = [HASH_MULTIPLIER * BUCKET_COUNT, BUCKET_COUNT - 1];
    compiled: for (let index = 0, entry = entryCount + 1; index < count; entry++) {
      const bucket = ((itemNumbers[entry] = numbers[slots ? slots[index] : index]) * scale) & mask;
      values[entry] = factor * weights[index++];
      nextEntries[entry] = heads[bucket];
      heads[bucket] = entry;
    }
    this.entryCount += count;
  }

  /** A negative revisit, which is a tap or a view, overrides the others. */
  computeScore(itemNumber: number, revisitWeight: number): number {
    let score = 0,
      revisit = 0;
    let entry = this.heads[(itemNumber * (HASH_MULTIPLIER * BUCKET_COUNT)) & (BUCKET_COUNT - 1)];
    for (; entry > 0; entry = this.nextEntries[entry]) {
      if (this.itemNumbers[entry] !== itemNumber) continue;
      if (entry > this.revisitCount) score += this.values[entry];
      else if (revisit >= 0) revisit = this.values[entry];
    }
    return score + revisitWeight * revisit;
  }
}
