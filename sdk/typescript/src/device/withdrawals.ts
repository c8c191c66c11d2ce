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
import { decodeEarlierWithdrawals } from "../protocol/sync-body.js";
import { readRecord } from "./records.js";
import type { Records } from "./storage.js";

const [MIN_ITEM_COUNT, MAX_ITEM_COUNT] = [1024, 16_384];
const RETENTION_SECONDS = 360; // Of the items beyond MIN_ITEM_COUNT. Any older tile has expired.

const WithdrawalsRecord = defineRecord(
  {
    libraryId: bytes,
    startRevision: uint53,
    endRevision: uint53,
    entries: defineList(defineList(uint53)),
    stockLag: uint53,
  },
  [0],
);

export class Withdrawals {
  startRevision = 0; // An item that changed at or before it may be missing.
  private stockLag = 0; // By this much, the list of unavailable items precedes `startRevision`.
  private endRevision = 0;
  private libraryId: Uint8Array = NO_BYTES;
  // By item number, the revision and `unixTime` of the last response that listed it. The oldest is first.
  // If it was then only repriced, the revision of the last other listing follows, or 0.
  private listings = new Map<number, number[]>();

  /** An install stores the list from before its response, which the cursor's record holds. */
  encodeRecords(): Records {
    const { libraryId, startRevision, endRevision, stockLag } = this;
    return {
      withdrawals: encodeFrame(WithdrawalsRecord, {
        libraryId,
        startRevision,
        endRevision,
        stockLag,
        entries: Array.from(this.listings, ([itemNumber, listing]) => [itemNumber, ...listing]),
      }),
    };
  }

  loadRecords(records: Records): void {
    const stored = readRecord(records, "withdrawals", WithdrawalsRecord);
    if (!stored) return;
    const { entries, ...fields } = stored;
    const listings = new Map(entries.map(([itemNumber, ...listing]) => [itemNumber, listing]));
    Object.assign(this, fields, { listings });
  }

  followCursor({ libraryId, catalogRevision, withdrawnItemNumbers, ...cursor }: SyncResponse): void {
    const isSameLibrary = areBytesEqual(libraryId, this.libraryId);
    const { earlierWithdrawals, unixTime, stockStartRevision } = cursor;
    let startRevision =
      earlierWithdrawals.length > 0 ? cursor.earlierWithdrawalStartRevision : cursor.withdrawalStartRevision;
    let stockRevision = stockStartRevision || startRevision;
    if (isSameLibrary && stockRevision <= this.endRevision)
      stockRevision = Math.min(stockRevision, this.startRevision - this.stockLag);
    if (this.libraryId.length > 0 && !isSameLibrary) startRevision = stockRevision = catalogRevision;
    else if (isSameLibrary && startRevision <= this.endRevision)
      startRevision = Math.min(startRevision, this.startRevision);
    const latest = new Uint32Array(new Uint8Array(withdrawnItemNumbers).buffer);
    const listing = [catalogRevision, unixTime];
    const addListing = (itemNumber: number, value: number[]) => {
      this.listings.delete(itemNumber);
      this.listings.set(itemNumber, value);
    };
    for (const itemNumber of [...decodeEarlierWithdrawals(earlierWithdrawals), ...latest])
      addListing(itemNumber, stockStartRevision ? [...listing, this.getStockRevision(itemNumber)] : listing);
    for (const itemNumber of decodeEarlierWithdrawals(cursor.stockChanges)) addListing(itemNumber, listing);
    // The entries of an earlier SDK have no time.
    for (const [itemNumber, [revision, listingTime = 0]] of this.listings) {
      const isRecent = Math.abs(unixTime - listingTime) <= RETENTION_SECONDS;
      if (this.listings.size <= (isRecent ? MAX_ITEM_COUNT : MIN_ITEM_COUNT)) break;
      startRevision = Math.max(startRevision, revision);
      stockRevision = Math.max(stockRevision, this.getStockRevision(itemNumber));
      this.listings.delete(itemNumber);
    }
    startRevision = Math.max(startRevision, stockRevision);
    this.stockLag = startRevision - stockRevision;
    [this.libraryId, this.startRevision, this.endRevision] = [libraryId, startRevision, catalogRevision];
  }

  /** Return whether an item's offer at `revision` may no longer apply. */
  mayBeWithdrawn(itemNumber: number, revision: number): boolean {
    return revision < Math.max(this.startRevision, this.listings.get(itemNumber)?.[0] ?? 0);
  }

  /** Like `mayBeWithdrawn`, but it ignores what is known to be only a change of prices. */
  mayBeUnavailable(itemNumber: number, revision: number): boolean {
    return revision < Math.max(this.startRevision - this.stockLag, this.getStockRevision(itemNumber));
  }

  private getStockRevision(itemNumber: number): number {
    const listing = this.listings.get(itemNumber);
    return listing?.[2] ?? listing?.[0] ?? 0;
  }
}
