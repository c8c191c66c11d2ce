/** The features of an item, and how they follow from its catalog fields. */

import { type Parsed, defineInteger, defineList, defineRecord, hashText, uint32, uint8 } from "./framing.js";

export const VECTOR_DIMENSION = 24;
export const VECTOR_SIZE = VECTOR_DIMENSION / 2;
export const LEVEL_OFFSET = 7.5;
export const NO_VECTOR: number[] = Array(VECTOR_SIZE).fill(0);
export const NO_ITEM_NUMBER = 2 ** 32 - 1; // Of an item that the device does not hold.
export const UNRANKED_POPULARITY = 128;
export const DERIVED_DEPARTMENT = 255; // With category 0, the buckets follow from the display fields.

export const CATEGORY_SEPARATOR = " > ";

const MAX_MEMOIZED_COUNT = 8192;
// As in the catalog, U+FEFF is no white space, although `\s` and `trim` include it.
const BLANK_PATTERN = /[\0- \x7f-\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000]+/g;

// A value of 0 in `category`, `department`, `brand` or a price bucket means unknown.
const SCALAR_FIELDS = {
  itemNumber: uint32,
  identifierCode: uint32,
  category: defineInteger(65535),
  department: uint8,
  brand: defineInteger(65535),
  priceBucket: uint8,
  popularity: uint8,
  typicalPriceBucket: uint8,
  serverScore: uint32,
};
export const SCALAR_NAMES = Object.keys(SCALAR_FIELDS) as (keyof typeof SCALAR_FIELDS)[];

/** `vector` holds two 4-bit levels in each byte, or only zeros if the item has no vector. */
export const Item = defineRecord({ ...SCALAR_FIELDS, vector: defineList(uint8) });
export type Item = Parsed<typeof Item>;

/** Items by column, indexed by row. `vector` has VECTOR_SIZE bytes a row. */
export interface ItemColumns extends Record<keyof Item, ArrayLike<number>> {
  vector: Uint8Array;
  vectorScale: Float32Array; // The inverse of each vector's length, or 0 until the model has needed it.
}

export const getItem = (columns: ItemColumns, row: number): Item => ({
  itemNumber: columns.itemNumber[row],
  identifierCode: columns.identifierCode[row],
  category: columns.category[row],
  department: columns.department[row],
  brand: columns.brand[row],
  priceBucket: columns.priceBucket[row],
  popularity: columns.popularity[row],
  typicalPriceBucket: columns.typicalPriceBucket[row],
  serverScore: columns.serverScore[row],
  vector: NO_VECTOR.map((_, index) => columns.vector[row * VECTOR_SIZE + index]),
});

export function createColumns(items: Item[]): ItemColumns {
  const vector = new Uint8Array(items.flatMap((item) => item.vector));
  const columns: Partial<ItemColumns> = { vector, vectorScale: new Float32Array(items.length) };
  for (const name of SCALAR_NAMES) columns[name] = items.map((item) => item[name]);
  return columns as ItemColumns;
}

export const getLevel = (vector: number[], axis: number) =>
  ((vector[axis >> 1] >> (4 * (axis & 1))) & 15) - LEVEL_OFFSET;

/** Return the unit vector of `item`, or undefined if it has none. */
export function unpackVector({ vector }: Item): Float64Array | undefined {
  if (!vector.some(Boolean)) return undefined;
  const levels = new Float64Array(VECTOR_DIMENSION);
  compiled: {
    let squaredNorm = 0;
    for (let axis = 0; axis < VECTOR_DIMENSION; axis++) {
      const level = (levels[axis] = getLevel(vector, axis));
      squaredNorm += level * level;
    }
    for (let axis = 0, norm = Math.sqrt(squaredNorm); axis < VECTOR_DIMENSION; axis++) levels[axis] /= norm;
  }
  return levels;
}

export const computePriceBucket = (price: string) =>
  price ? Math.min(Math.max(56 + Math.round(8 * Math.log2(Number(price))), 1), 255) : 0;

/** Return the hash of the text before the last number, plus that number's last 9 digits. A regular expression is slower. */
export function computeIdentifierCode(itemId: string): number {
  let end = itemId.length;
  while (end > 0 && (itemId.charCodeAt(end - 1) ^ 48) > 9) end--;
  let start = end;
  while (start > 0 && (itemId.charCodeAt(start - 1) ^ 48) <= 9) start--;
  const digits = itemId.slice(Math.max(start, end - 9), end);
  return digits ? (hashText(itemId.slice(0, start)) + Number(digits)) >>> 0 : hashText(itemId);
}

/** The first replacement separates out the dotless i, which case folding keeps. */
export const foldCase = (name: string) =>
  name.replace(/[^ı]+/g, (part) => part.toLowerCase().toUpperCase().toLowerCase()).replace(/ς/g, "σ");

export function memoize<T>(compute: (text: string) => T): (text: string) => T {
  const results = new Map<string, T>();
  return (text) => {
    let result = results.get(text);
    if (result === undefined) {
      if (results.size >= MAX_MEMOIZED_COUNT) results.clear();
      results.set(text, (result = compute(text)));
    }
    return result;
  };
}

const computeBucket = memoize((name) => (name ? 1 + (hashText(foldCase(name)) % 65535) : 0));

/** Return `text` trimmed, with each run of white space or control characters replaced by one space. */
export const normalizeText = (text: string) => text.replace(BLANK_PATTERN, " ").replace(/^ | $/g, "");

export const normalizeCategory = (text: string) =>
  text.split(CATEGORY_SEPARATOR.trim()).map(normalizeText).filter(Boolean).join(CATEGORY_SEPARATOR);

export function computeBuckets(category: string, brand: string) {
  const parent = category.slice(0, Math.max(category.lastIndexOf(CATEGORY_SEPARATOR), 0));
  const department = parent ? 1 + (computeBucket(parent) % 255) : 0;
  return { category: computeBucket(category), department, brand: computeBucket(brand) };
}

const getCategoryBuckets = memoize((category) => computeBuckets(normalizeCategory(category), ""));
const getBrandBucket = memoize((brand) => computeBucket(normalizeText(brand)));

/** Return an item that the device does not hold, from the fields that the app knows. A spread is slow in Hermes. */
export function createExternalItem(itemId: string, category: string, brand: string, price: string): Item {
  const buckets = getCategoryBuckets(category);
  return {
    vector: NO_VECTOR,
    itemNumber: NO_ITEM_NUMBER,
    identifierCode: computeIdentifierCode(itemId),
    category: buckets.category,
    department: buckets.department,
    brand: getBrandBucket(brand),
    priceBucket: computePriceBucket(price),
    popularity: UNRANKED_POPULARITY,
    typicalPriceBucket: 0,
    serverScore: 0,
  };
}
