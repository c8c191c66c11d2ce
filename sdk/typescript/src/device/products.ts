/** Resolving a name that the app gives to a product. splitrank/device/products.py specifies it. */

import { type Pool, findRow, getCodedBlocks, getDisplay, getRowKey } from "./candidates.js";
import { computeKey, computeNameKey, matchKey } from "./keys.js";
import { findSkuRows } from "./library.js";
import type { DisplayFields } from "../protocol/displays.js";
import type { Item } from "../protocol/items.js";
import { decodeSkuCodes, decodeSkus, listMarkedNames } from "../protocol/sku-lists.js";

const MAX_TILE_COUNT = 128;
// Otherwise a hostile server could make one name slow, and time it.
const [MAX_FOUND_ROW_COUNT, MAX_SKU_ROW_COUNT] = [64, 8];
export const [UNAVAILABLE_ROW, TILE, AVAILABLE_ROW] = [0, 1, 2];

export type ProductNames = Pick<DisplayFields, "itemId" | "skuList"> & { item: Pick<Item, "itemNumber"> };

/** Only one with a `row` has a category and a brand. */
export type Product = ProductNames & Partial<DisplayFields> & { source: number; row?: number };

export const readProduct = (pool: Pool, row: number): Product =>
  Object.assign(getDisplay(pool, row), {
    source: pool.columns.availability[row] === 1 ? AVAILABLE_ROW : UNAVAILABLE_ROW,
    row,
    item: { itemNumber: pool.columns.itemNumber[row] },
  });

/** Return whether `key` is the identifier of a row that is available, or newer than the item `itemNumber`. */
function isPrecedingId(pool: Pool, key: number, itemNumber: number): boolean {
  const { itemIdHash, availability, itemNumber: itemNumbers } = pool.columns;
  for (let row = -1; (row = itemIdHash.indexOf(key >>> 0, row + 1)) >= 0;)
    if ((availability[row] === 1 || itemNumbers[row] > itemNumber) && matchKey(key, getRowKey(pool, row)))
      return true;
  return false;
}

/** Return a test of whether a key names one of the product's SKUs. A list with only codes cannot confirm it. */
export function createSkuMatcher(pool: Pool, product: ProductNames): (key: number) => boolean {
  const { itemId, skuList, item } = product;
  const [codes, skus] = [decodeSkuCodes(itemId, skuList), decodeSkus(itemId, skuList)];
  return (key) =>
    codes.includes(key >>> 0) &&
    (skus?.some(
      (sku, index) =>
        codes[index] === key >>> 0 &&
        listMarkedNames(sku).some((name) => matchKey(key, computeKey(name, codes[index]))),
    ) ??
      true) &&
    !isPrecedingId(pool, key, item.itemNumber);
}

export class ProductFinder {
  /** By identifier, oldest first. */
  readonly tiles = new Map<string, Product & { codes: number[] }>();

  addTile({ itemId, skuList, item: { itemNumber } }: ProductNames): void {
    const { tiles } = this;
    const codes = decodeSkuCodes(itemId, skuList);
    tiles.delete(itemId);
    tiles.set(itemId, { itemId, skuList, source: TILE, item: { itemNumber }, codes });
    if (tiles.size > MAX_TILE_COUNT) tiles.delete(tiles.keys().next().value!);
  }

  findProduct(pool: Pool, name: string): Product | undefined {
    const product = this.findById(pool, name);
    if (product?.source) return product;
    const owners = this.listSkuOwners(pool, computeNameKey(name));
    return owners.length === 1 && (!product || owners[0].source) ? owners[0] : product;
  }

  /** Return the products of the best source among those that have the SKU with `key`. */
  listSkuOwners(pool: Pool, key: number): Product[] {
    const { availability } = pool.columns;
    const itemIds = findSkuRows(getCodedBlocks(pool), key >>> 0, MAX_FOUND_ROW_COUNT)
      .sort((first, second) => +(availability[second] === 1) - +(availability[first] === 1))
      .slice(0, MAX_SKU_ROW_COUNT)
      .map((row) => getDisplay(pool, row).itemId);
    this.tiles.forEach(({ codes }, itemId) => codes.includes(key >>> 0) && itemIds.push(itemId));
    const owners = [...new Set(itemIds)]
      .flatMap((itemId) => this.findById(pool, itemId) ?? [])
      .filter((product) => createSkuMatcher(pool, product)(key));
    return owners.filter(({ source }) => owners.every((other) => other.source <= source));
  }

  private findById(pool: Pool, itemId: string): Product | undefined {
    const tile = this.tiles.get(itemId);
    const row = findRow(pool, itemId, tile?.item.itemNumber);
    return row === undefined ? tile : readProduct(pool, row);
  }
}
