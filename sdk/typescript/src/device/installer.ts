/** Keeping the stored library within the app's limits and the free storage. */

import type { Block } from "./library.js";
import { type Cache, limitBlocks, listHeldBlocks } from "./cache.js";
import { BLOCK_SIZE, MAX_BLOCK_COUNT, MIN_BLOCK_COUNT } from "../protocol/messages.js";
import type { Settings } from "./options.js";
import { ORDER_BYTES_PER_BLOCK } from "../model/library-index.js";

const GROWTH_PAUSE_INSTALL_COUNT = 30; // After a failed commit.

const countBytes = (block: Block) =>
  block.reduce((sum, record) => sum + record.length, ORDER_BYTES_PER_BLOCK);

export class Installer {
  private remainingPauseCount = 0;

  constructor(private readonly settings: Settings) {}

  /** Return the value for a sync request. It follows from the limits and from earlier installs. */
  getMaxBlockCount(cache: Cache): number {
    const count = Math.min(
      this.countFittingBlocks(cache),
      this.remainingPauseCount > 0 ? cache.cursor.blockCount : MAX_BLOCK_COUNT,
      Math.floor(this.settings.maxLibraryItemCount / BLOCK_SIZE),
    );
    return Math.max(count, MIN_BLOCK_COUNT);
  }

  /**
   * Return the result of `commit` for `cache`, with fewer blocks if it does not fit: changes matter more than size.
   * One failure may be transient, so the `heldCount` blocks that are already held are given up only after a second.
   */
  async installCache<T>(cache: Cache, heldCount: number, commit: (cache: Cache) => Promise<T>): Promise<T> {
    const fullCount = Math.min(
      cache.cursor.blockCount,
      Math.max(this.countFittingBlocks(cache), MIN_BLOCK_COUNT),
    );
    const keptCount = Math.min(Math.max(heldCount, MIN_BLOCK_COUNT), fullCount);
    const fractions = this.remainingPauseCount > 0 ? [1, 7 / 8, 1 / 2, 0] : [1];
    const counts = [...new Set([fullCount, ...fractions.map((each) => Math.floor(each * keptCount))])];
    for (;;) {
      try {
        const result = await commit(limitBlocks(cache, counts.shift()!));
        this.remainingPauseCount--;
        return result;
      } catch (error) {
        this.remainingPauseCount = GROWTH_PAUSE_INSTALL_COUNT + 1;
        if (counts.length === 0) throw error;
      }
    }
  }

  /** Blocks that are not held yet count as large as the largest held one, and one more is left as a margin. */
  private countFittingBlocks(cache: Cache): number {
    const sizes = listHeldBlocks(cache).map(countBytes);
    let freeBytes = this.settings.maxLibraryBytes - cache.dictionary.length;
    const index = sizes.findIndex((size) => (freeBytes -= size) < 0);
    return index >= 0 ? index : sizes.length + Math.max(Math.floor(freeBytes / Math.max(1, ...sizes)) - 1, 0);
  }
}
