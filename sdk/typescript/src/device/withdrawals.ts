/** The items that responses have reported as unavailable or repriced, for tiles that no sync updates. */

import {
  NO_BYTES,
  areBytesEqual,
  bytes,
  defineList,
  defineRecord,
  encodeFrame,
  uint53,
} from "../protocol/framing.js";
import type { SyncResponse } from "../protocol/messages.js";
import { readRecord } from "./records.js";
import type { Records } from "./storage.js";

const MAX_ITEM_COUNT = 1024;

const WithdrawalsRecord = defineRecord({
  libraryId: bytes,
  startRevision: uint53,
  endRevision: uint53,
  entries: defineList(defineList(uint53)),
});

export class Withdrawals {
  startRevision = 0; // An item that became unavailable at or before it may be missing.
  private endRevision = 0;
  private libraryId: Uint8Array = NO_BYTES;
  // By item number, the revision of the last response that listed it. The oldest is first.
  private revisions = new Map<number, number>();

  /** An install stores the list from before its response, which the cursor's record holds. */
  encodeRecords(): Records {
    const { libraryId, startRevision, endRevision } = this;
    return {
      withdrawals: encodeFrame(WithdrawalsRecord, {
        libraryId,
        startRevision,
        endRevision,
        entries: [...this.revisions],
      }),
    };
  }

  loadRecords(records: Records): void {
    const stored = readRecord(records, "withdrawals", WithdrawalsRecord);
    if (!stored) return;
    const { entries, ...fields } = stored;
    Object.assign(this, fields, { revisions: new Map(entries as [number, number][]) });
  }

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

  /** Return whether an item's offer at `revision` may no longer apply. */
  mayBeWithdrawn(itemNumber: number, revision: number): boolean {
    return revision < Math.max(this.startRevision, this.revisions.get(itemNumber) ?? 0);
  }
}
