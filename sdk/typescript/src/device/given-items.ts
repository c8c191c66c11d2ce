/** Items that the app names, which the device may or may not hold. */

import { type Item, createExternalItem, normalizeText } from "../protocol/items.js";

/** What the app knows of an item, for the case that the device does not hold it. */
export interface ItemDescription {
  category?: string;
  brand?: string;
  price?: string | number;
}

export interface GivenItem extends ItemDescription {
  itemId: string;
}

/** `item` stands for `name` if the device does not hold it. */
export interface ParsedItem {
  name: string;
  item: Item;
  category?: string; // As the app gave it, like `brand`.
  brand?: string;
}

export function normalizeItemId(itemId: string): string {
  const normalized = typeof itemId === "string" && normalizeText(itemId);
  if (normalized) return normalized;
  throw new TypeError(`itemId must be a non-empty string, got ${JSON.stringify(itemId)}`);
}

/** Return `price` as text, which is empty if there is none. */
export function parsePrice(price: ItemDescription["price"], name = "price"): string {
  const text = `${price ?? ""}`;
  if (+text >= 0 && +text < Infinity) return text;
  throw new RangeError(`${name} must be a decimal number such as "129.99", got ${JSON.stringify(price)}`);
}

export function parseGivenItem(given: string | GivenItem): ParsedItem {
  const { itemId, category, brand, price } = typeof given === "object" && given ? given : { itemId: given };
  const name = normalizeItemId(itemId);
  if (typeof (category ?? "") !== "string" || typeof (brand ?? "") !== "string")
    throw new TypeError(`category and brand must be strings, got ${JSON.stringify([category, brand])}`);
  return {
    name,
    category,
    brand,
    item: createExternalItem(name, category ?? "", brand ?? "", parsePrice(price)),
  };
}

export function parseGivenItems(items: readonly (string | GivenItem)[], maxCount: number): ParsedItem[] {
  if (!Array.isArray(items)) throw new TypeError(`items must be an array, got ${typeof items}`);
  if (items.length > maxCount)
    throw new RangeError(`items must have at most ${maxCount} elements, got ${items.length}`);
  const parsed: ParsedItem[] = [];
  try {
    while (parsed.length < items.length) parsed.push(parseGivenItem(items[parsed.length]));
  } catch (error) {
    (error as Error).message = `items[${parsed.length}]: ${(error as Error).message}`;
    throw error;
  }
  return parsed;
}
