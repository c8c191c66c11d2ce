/** The `compact_syncs` conformance vectors. Each state goes through the stored form. */

import { encodeCacheChanges, loadCache } from "../src/device/cache-records.js";
import { applySyncResponse } from "../src/device/cache.js";
import { type Pool, createPool, getDisplay, getOffer } from "../src/device/candidates.js";
import { COLUMNS, readValues } from "../src/device/library.js";
import { runSteps } from "../src/device/clock.js";
import { listServerOrder } from "../src/model/retrieval.js";
import { readOrSkip } from "../src/protocol/framing.js";
import { decodeSyncBody } from "../src/protocol/sync-body.js";
import { fromHex } from "./support.js";

function describeItem(pool: Pool, row: number): string {
  const { itemId, image, price, currency } = { ...getDisplay(pool, row), ...getOffer(pool, row, 0) };
  const [popularity, vector, related] = [COLUMNS.popularity, COLUMNS.vector, COLUMNS.relatedSlots].map(
    (column) => Array.from(readValues(pool.blocks, column, row)),
  );
  const relatedSlots = related.filter(Boolean).map((value) => value - 1);
  const buckets = [COLUMNS.category, COLUMNS.department, COLUMNS.brand].map(
    (column) => readValues(pool.blocks, column, row)[0],
  );
  return [
    itemId,
    image,
    price,
    currency,
    popularity,
    ...buckets,
    ...vector.slice(-2),
    relatedSlots.join(" "),
  ].join("|");
}

export function evaluateCompactSyncs({ responses }: any) {
  const records = {};
  const states = responses.map(({ body, packs }: any) => {
    const installed = readOrSkip(() => {
      const decoded = runSteps(decodeSyncBody(fromHex(body), packs.map(fromHex)));
      return runSteps(applySyncResponse(runSteps(loadCache(records)), decoded, 0));
    });
    if (!installed) return null;
    Object.assign(records, runSteps(encodeCacheChanges(records, installed)));
    const pool = runSteps(createPool(runSteps(loadCache(records)), 0));
    const rows = listServerOrder(
      pool,
      { acceptsRow: (row) => pool.isListed[row] === 1 },
      pool.isListed.length,
    );
    return Array.from(rows, (row) => describeItem(pool, row));
  });
  return { states };
}
