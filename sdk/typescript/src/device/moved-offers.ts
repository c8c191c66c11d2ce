/** The prices of available items that have left their slots, and whose rows have not arrived. */

import type { Cache } from "./cache.js";
import { type Offer, createOffer, hasExpired } from "./candidates.js";
import { runSteps } from "./clock.js";
import { type Table, decodeTable } from "../protocol/tables.js";

const tables = new WeakMap<Uint8Array, Table>();

/** Return null if the item has expired. */
export function findMovedOffer(
  cache: Cache,
  itemNumber: number,
  serverTime: number,
): Offer | undefined | null {
  for (const content of cache.cursor.movedOffers) {
    if (!tables.has(content)) tables.set(content, runSteps(decodeTable(content)));
    const table = tables.get(content)!;
    const row = Array.from(table.movedNumber ?? []).indexOf(itemNumber);
    if (row < 0) continue;
    const columns = [table.prices, table.currencies, table.salePrices, table.priceSchedules];
    const [price, currency, salePrice, schedule] = columns.map((each) => each?.[row] ?? "");
    const [start, end] = [table.saleStart?.[row] ?? 0, table.saleEnd?.[row] ?? 0];
    const offerEnd = table.offerEnd?.[row];
    if (hasExpired(offerEnd, serverTime)) return null;
    return createOffer(
      [price, currency, salePrice, start, end],
      schedule,
      serverTime,
      cache.priceTime,
      offerEnd,
    );
  }
  return undefined;
}
