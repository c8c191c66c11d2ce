/** Ordering a list that the app has. splitrank/device/list_ranking.py specifies it. */

import type { Feed } from "./feed.js";
import type { ParsedItem } from "./given-items.js";
import { SKUS, TEXT_COLUMNS, readText } from "./library.js";
import { hashText } from "../protocol/framing.js";
import { type ItemColumns, SCALAR_NAMES } from "../protocol/items.js";
import { decodeSkuCodes, hashSku } from "../protocol/sku-lists.js";
import { type Pool, getDisplay } from "./candidates.js";

export const DEFAULT_ORDER_WEIGHT = 0.125;
export const MAX_ORDER_WEIGHT = 100;

const HASH_MASK = 16383;
const SCORE_RESOLUTION = 65536;
const HIDDEN_PENALTY = 2 ** 20;
const INDEX_LIMIT = 16384;

/** Return the first row with each of `hashes`, if there is one. One pass is faster than a search for each. */
function findRowsByHash({ columns: { itemIdHash } }: Pool, hashes: number[]): Map<number, number> {
  const mayMatch = new Uint8Array(HASH_MASK + 1);
  for (let index = hashes.length - 1; index >= 0; index--) mayMatch[hashes[index] & HASH_MASK] = 1;
  const rows = new Map<number, number>();
  for (let row = itemIdHash.length - 1, mask = HASH_MASK; row >= 0; row--)
    if (mayMatch[itemIdHash[row] & mask]) rows.set(itemIdHash[row], row);
  return rows;
}

/** Return the features of `items`. Those of a held one are the device's own. */
function createListColumns({ columns: held }: Pool, items: ParsedItem[], rows: number[]): ItemColumns {
  const { length } = items;
  const [words, heldWords] = [new Int32Array(3 * length), new Int32Array(held.vector.buffer)];
  const columns = {
    vector: new Uint8Array(words.buffer),
    vectorScale: new Float32Array(length),
  } as ItemColumns;
  for (const name of SCALAR_NAMES) {
    const isNumber = name === "itemNumber";
    const source = name === "serverScore" ? "popularity" : name;
    const [values, heldValues] = [(columns[name] = new Uint32Array(length)), held[source]];
    // With NO_ITEM_NUMBER, an item would be a revisit of every other that the device lacks.
    for (let index = 0; index < length; index++)
      values[index] = rows[index] >= 0 ? heldValues[rows[index]] : items[index].item[source] - +isNumber;
  }
  for (let index = 0; index < length; index++)
    for (let word = rows[index] >= 0 ? 2 : -1; word >= 0; word--)
      words[3 * index + word] = heldWords[3 * rows[index] + word];
  return columns;
}

/** Return the codes of the SKUs of the hidden items that the device holds. */
function listHiddenSkuCodes({ pool, behaviour: { hiddenItems } }: Feed): Set<number> {
  const codes = new Set<number>();
  for (const [hash, row] of hiddenItems.size > 0 ? findRowsByHash(pool, [...hiddenItems]) : []) {
    if (!hiddenItems.has(hash) || hash === 0) continue; // An empty slot has the hash 0.
    const { itemId, skuList } = getDisplay(pool, row);
    for (const code of decodeSkuCodes(itemId, skuList)) codes.add(code);
  }
  return codes;
}

/** Replace the SKUs that were hidden before their items arrived, if these are among `rows`. */
function resolveHiddenSkus(feed: Feed, rows: number[]): void {
  const { blocks } = feed.pool;
  for (const row of feed.behaviour.hiddenItems.size > 0 ? new Set(rows) : []) {
    if (row < 0 || !blocks[row >> 8][SKUS]?.length) continue;
    const { buffer, byteOffset, length } = readText(blocks, TEXT_COLUMNS.skuCodes, row);
    if (new Uint32Array(buffer, byteOffset, length / 4).some((code) => feed.behaviour.hiddenItems.has(code)))
      feed.resolveSkus(feed.readRow(row));
  }
}

/** Return the indexes of `items` in their new order. */
export function rankGivenItems(feed: Feed, items: ParsedItem[], orderWeight: number): number[] {
  const { pool } = feed;
  const hashes = items.map(({ name }) => hashText(name));
  const rowsByHash = findRowsByHash(pool, hashes);
  const rows = hashes.map((hash, index) => {
    const row = rowsByHash.get(hash);
    return row !== undefined && pool.columns.identifierCode[row] === items[index].item.identifierCode
      ? row
      : -1;
  });
  const columns = createListColumns(pool, items, rows);
  const scorer = feed.createScorer();
  const scores = scorer?.scoreColumns(columns);
  scorer?.release();
  resolveHiddenSkus(feed, rows);
  const { behaviour } = feed;
  const skuCodes = rows.includes(-1) ? listHiddenSkuCodes(feed) : new Set();
  const keys = new Float64Array(items.length);
  for (let index = 0; index < keys.length; index++) {
    const score = scores ? scores[index] - orderWeight * Math.log1p(index) : 0;
    const isHidden =
      behaviour.hiddenItems.has(hashes[index]) ||
      (skuCodes.size > 0 && rows[index] < 0 && skuCodes.has(hashSku(items[index].name)));
    const penalty = isHidden ? 2 * HIDDEN_PENALTY : HIDDEN_PENALTY;
    keys[index] = Math.round(SCORE_RESOLUTION * (penalty - score)) * INDEX_LIMIT + index;
  }
  keys.sort();
  return hashes.map((_, index) => keys[index] % INDEX_LIMIT);
}
