/** Ordering a list that the app has. splitrank/device/list_ranking.py specifies it. */

import type { Feed } from "./feed.js";
import type { ParsedItem } from "./given-items.js";
import { computeKey, computeNameKey, containsKey } from "./keys.js";
import { type Product, readProduct } from "./products.js";
import { type ItemColumns, SCALAR_NAMES } from "../protocol/items.js";
import { decodeSkuCodes, hashSku } from "../protocol/sku-lists.js";
import { type Pool, computeRowPriority, getRowKey } from "./candidates.js";

export const DEFAULT_ORDER_WEIGHT = 0.125;
export const MAX_ORDER_WEIGHT = 100;

const HASH_MASK = 16383;
const SCORE_RESOLUTION = 65536;
const HIDDEN_PENALTY = 2 ** 20;
const INDEX_LIMIT = 16384;

/** Return the current row of each of `keys`, and of some others. One pass is faster than a search for each. */
function findRowsByKey(pool: Pool, keys: number[]): Map<number, number> {
  const { itemIdHash, itemIdCheck } = pool.columns;
  const mayMatch = new Uint8Array(HASH_MASK + 1);
  for (let index = keys.length - 1; index >= 0; index--) mayMatch[keys[index] & HASH_MASK] = 1;
  const rows = new Map<number, number>();
  let hashes: Set<number> | undefined; // They spare most rows of an earlier SDK the decoding of their keys.
  for (let row = 0, end = itemIdHash.length, mask = HASH_MASK; row < end; row++) {
    const hash = itemIdHash[row];
    if (!mayMatch[hash & mask] || !hash) continue; // An empty slot has the hash 0.
    if (!itemIdCheck[row] && !(hashes ??= new Set(keys.map((key) => key >>> 0))).has(hash)) continue;
    const key = getRowKey(pool, row);
    const other = rows.get(key);
    if (other === undefined || computeRowPriority(pool, row) > computeRowPriority(pool, other))
      rows.set(key, row);
  }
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

/** Return a test of whether a name, with its key, is of a hidden product. `rowsByKey` has the hidden rows. */
function createHiddenMatcher(
  { pool, products, behaviour: { hiddenItems } }: Feed,
  rowsByKey: Map<number, number>,
  mayHaveSkus: boolean,
) {
  const [keys, unheldKeys, skuCodes] = [new Set(hiddenItems), new Set(hiddenItems), new Set<number>()];
  const hidden: Product[] = [...products.tiles.values()].filter(({ itemId }) =>
    containsKey(keys, computeKey(itemId)),
  );
  rowsByKey.forEach((row, key) => {
    if (!containsKey(keys, key)) return;
    if (mayHaveSkus) hidden.push(readProduct(pool, row));
    if (pool.columns.availability[row] === 1) unheldKeys.delete(key) || unheldKeys.delete(key >>> 0);
  });
  for (const key of unheldKeys) {
    const owners = products.listSkuOwners(pool, key);
    if (owners.length === 1) hidden.push(owners[0]);
  }
  for (const { itemId, skuList } of hidden) {
    keys.add(computeKey(itemId));
    for (const code of decodeSkuCodes(itemId, skuList)) skuCodes.add(code);
  }
  return (name: string, key: number) => {
    const code = hashSku(name);
    if (containsKey(keys, key) || (code !== key >>> 0 && keys.has(computeNameKey(name)))) return true;
    const product = skuCodes.has(code) && products.findProduct(pool, name);
    return product && keys.has(computeKey(product.itemId));
  };
}

/** Return the indexes of `items` in their new order. */
export function rankGivenItems(feed: Feed, items: ParsedItem[], orderWeight: number): number[] {
  const { pool } = feed;
  const nameKeys = items.map(({ name }) => computeKey(name));
  const rowsByKey = findRowsByKey(pool, nameKeys.concat(...feed.behaviour.hiddenItems));
  const rows = nameKeys.map((key) => rowsByKey.get(key) ?? -1);
  const columns = createListColumns(pool, items, rows);
  const scorer = feed.createScorer();
  const scores = scorer?.scoreColumns(columns);
  scorer?.release();
  const matchHidden =
    feed.behaviour.hiddenItems.size > 0
      ? createHiddenMatcher(
          feed,
          rowsByKey,
          rows.some((row) => pool.columns.availability[row] !== 1),
        )
      : undefined;
  const keys = new Float64Array(items.length);
  for (let index = 0; index < keys.length; index++) {
    const score = scores ? scores[index] - orderWeight * Math.log1p(index) : 0;
    const isHidden = matchHidden?.(items[index].name, nameKeys[index]);
    const penalty = isHidden ? 2 * HIDDEN_PENALTY : HIDDEN_PENALTY;
    keys[index] = Math.round(SCORE_RESOLUTION * (penalty - score)) * INDEX_LIMIT + index;
  }
  keys.sort();
  return nameKeys.map((_, index) => keys[index] % INDEX_LIMIT);
}
