/** Tiles as a host holds them. */

import type { Tile } from "../src/device/feed.js";

/** The host passes `handle` back in place of the tile, so it need not decode or encode the model's fields. */
export function exportTile(tile: Tile & { key?: string }) {
  const { itemId, title, category, brand, image, url, attributes, label, canShowImage, isReranked } = tile;
  const { price, regularPrice, salePrice, saleEndTime, currency, priceTime, key = itemId } = tile;
  // prettier-ignore
  return {
    key, itemId, title, category, brand, image, url, attributes, label, canShowImage, isReranked,
    price, regularPrice, salePrice, saleEndTime, currency, priceTime, handle: JSON.stringify(tile),
  };
}

export const importTile = (handle: string): Tile => JSON.parse(handle);

/** Return the one splice that turns `previous` into `tiles`. */
export function computeSplice<T>(previous: readonly T[], tiles: readonly T[]) {
  let [start, previousEnd, end] = [0, previous.length, tiles.length];
  while (start < Math.min(previousEnd, end) && previous[start] === tiles[start]) start++;
  while (start < Math.min(previousEnd, end) && previous[previousEnd - 1] === tiles[end - 1])
    (previousEnd--, end--);
  return { start, end: previousEnd, tiles: tiles.slice(start, end) };
}
