/** The items that responses have reported as unavailable, for tiles whose item the device does not hold. */

import { NO_BYTES, areBytesEqual } from "../protocol/framing.js";
import type { SyncResponse } from "../protocol/messages.js";

const MAX_ITEM_COUNT = 1024;

export class Withdrawals {
  startRevision = 0; // An item that became unavailable at or before it may be missing.
  private endRevision = 0;
  private libraryId: Uint8Array = NO_BYTES;
  // By item number, the revision of the last response that listed it. The oldest is first.
  private readonly revisions = new Map<number, number>();

  followCursor({ libraryId, catalogRevision, withdrawnItemNumbers, ...cursor }: SyncResponse): void {
    const isSameLibrary = areBytesEqual(libraryId, this.libraryId);
    let startRevision = cursor.withdrawalStartRevision;
    if (this.libraryId.length > 0 && !isSameLibrary) startRevision = catalogRevision;
    else if (isSameLibrary && startRevision <= this.endRevision)
      startRevision = Math.min(startRevision, this.startRevision);
    for (const itemNumber of new Uint32Array(new Uint8Array(withdrawnItemNumbers).buffer)) {
      this.revisions.delete(itemNumber);
      this.revisions.set(itemNumber, catalogRevision);
    }
    for (const [itemNumber, revision] of [...this.revisions].slice(0, -MAX_ITEM_COUNT)) {
      this.revisions.delete(itemNumber);
      startRevision = Math.max(startRevision, revision);
    }
    [this.libraryId, this.startRevision, this.endRevision] = [libraryId, startRevision, catalogRevision];
  }

  /** Return whether an item that was available at `revision` may have become unavailable. */
  mayBeWithdrawn(itemNumber: number, revision: number): boolean {
    return revision < Math.max(this.startRevision, this.revisions.get(itemNumber) ?? 0);
  }
}
