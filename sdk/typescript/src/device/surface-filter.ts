/** The filter of a surface, and the rows that it may accept. splitrank/device/surface_filter.py specifies it. */

import { type Offer, type Pool, applySales, getCodedBlocks, isWithinPeriod } from "./candidates.js";
import { parsePrice } from "./given-items.js";
import {
  type Block,
  COLUMNS,
  type IntegerArray,
  PAIRS,
  SALES,
  TERMS,
  TEXT_COLUMNS,
  createPriceParser,
  joinColumn,
  viewColumn,
} from "./library.js";
import {
  computeTermCodes,
  findConfirmedRows,
  formatAttributeTerm,
  formatBrandTerm,
  formatCategoryTerm,
  listTerms,
} from "./terms.js";
import type { DisplayFields } from "../protocol/displays.js";
import { BLOCK_SIZE } from "../protocol/messages.js";
import { computePriceBucket, foldCase, normalizeCategory, normalizeText } from "../protocol/items.js";

const MAX_TERM_COUNT = 256;
const MAX_SORTED_COUNT = 1024; // With more matches, a scan in popularity order soon finds enough.

type Alternatives = string | readonly string[];

/** An item must satisfy every field. A list accepts any of its values, and case is ignored. */
export interface SurfaceFilter {
  category?: Alternatives; // It includes the subcategories.
  brand?: Alternatives;
  minPrice?: string | number;
  maxPrice?: string | number;
  attributes?: Record<string, Alternatives>;
}

function parseTerms(
  name: string,
  values: Alternatives,
  format: (text: string) => string,
  normalize = normalizeText,
) {
  const texts = [values].flat().map((value) => typeof value === "string" && normalize(value));
  if (texts.length > 0 && texts.every(Boolean)) return texts.map((text) => foldCase(format(text as string)));
  throw new TypeError(`filter.${name} must be one or more non-empty strings, got ${JSON.stringify(values)}`);
}

const isRecord = (value: unknown) => Object.prototype.toString.call(value) === "[object Object]";

/** Return a test of whether a row has a term from each of `clauses` and, if there is any, the slots that pass it. */
export function matchTerms(pool: Pool, clauses: string[][]): [hasTerms: (row: number) => boolean, number[]?] {
  const [blocks, { slotCount }, clauseCount] = [getCodedBlocks(pool), pool, clauses.length];
  const clauseCounts = new Uint16Array(blocks.length * BLOCK_SIZE);
  let matches: number[] | undefined;
  clauses.forEach((clause, clauseIndex) => {
    const found: number[] = (matches = []);
    for (const codes of clause.map(computeTermCodes)) {
      blocks.forEach((block, blockIndex) => {
        const rows = findConfirmedRows(block[TERMS], block[PAIRS], codes, blockIndex * BLOCK_SIZE);
        for (let index = rows.length - 1; index >= 0; index--) {
          const row = rows[index];
          if (clauseCounts[row] !== clauseIndex) continue;
          clauseCounts[row]++;
          if (row < slotCount) found.push(row);
        }
      });
    }
  });
  return [(row) => clauseCounts[row] === clauseCount, matches];
}

/** Return a test of whether a row is in one of `categories` or their subcategories. */
export const matchCategories = (pool: Pool, categories: string[]) =>
  matchTerms(pool, [categories.map(formatCategoryTerm)])[0];

export class ItemFilter {
  readonly fixedFields: string[] = [];
  private readonly clauses: string[][]; // An item must have one term of each.
  private readonly minPrice: number;
  private readonly maxPrice: number;
  private readonly hasPriceRange: boolean;

  constructor(filter: SurfaceFilter) {
    if (!isRecord(filter) || !isRecord(filter.attributes ?? {}))
      throw new TypeError(`filter and its attributes must be objects, got ${JSON.stringify(filter)}`);
    const { category, brand, minPrice, maxPrice, attributes, ...others } = filter;
    for (const name in others) throw new RangeError(`filter has no field ${name}`);
    this.clauses = Object.entries(attributes ?? {}).map(([name, values]) =>
      parseTerms(`attributes.${name}`, values, (value) => formatAttributeTerm(normalizeText(name), value)),
    );
    if (category != null) {
      this.clauses.push(parseTerms("category", category, formatCategoryTerm, normalizeCategory));
      this.fixedFields.push("category", "department");
    }
    if (brand != null) {
      this.clauses.push(parseTerms("brand", brand, formatBrandTerm));
      this.fixedFields.push("brand");
    }
    const termCount = this.clauses.flat().length;
    if (termCount > MAX_TERM_COUNT)
      throw new RangeError(`filter must have at most ${MAX_TERM_COUNT} values, got ${termCount}`);
    const bounds = [parsePrice(minPrice, "filter.minPrice"), parsePrice(maxPrice, "filter.maxPrice")];
    [this.minPrice, this.maxPrice] = [Number(bounds[0]), Number(bounds[1] || Infinity)];
    this.hasPriceRange = bounds.some(Boolean);
    if (this.minPrice > this.maxPrice)
      throw new RangeError(`filter.minPrice must not exceed maxPrice, got ${minPrice} and ${maxPrice}`);
  }

  matchTile({ category, brand, attributes, price }: DisplayFields & Offer): boolean {
    const terms =
      this.clauses.length > 0 ? listTerms(category, brand, Object.entries(attributes).flat()) : [];
    const folded = foldCase(terms.join("\n")).split("\n");
    return (
      this.clauses.every((clause) => clause.some((term) => folded.includes(term))) &&
      (!this.hasPriceRange || (price !== "" && this.matchPrice(Number(price))))
    );
  }

  /**
   * Return a filter of rows, a copy of `pool` whose popularity order may omit other rows, and the server time at which
   * both expire. A crafted collision can make it differ from `matchTile`.
   */
  matchRows(pool: Pool, serverTime: number): [isMatch: (row: number) => boolean, Pool, endTime: number] {
    const { slotCount, columns, orders } = pool;
    const { popularity } = columns;
    const prices = this.hasPriceRange ? computeCurrentPrices(pool, serverTime) : undefined;
    const { buckets: priceBucket = columns.priceBucket, endTime = Infinity } = prices ?? {};
    let [hasTerms, matches] = matchTerms(pool, this.clauses);
    const { hasPriceRange } = this;
    const [minBucket, maxBucket] = [this.minPrice, this.maxPrice].map((each) =>
      computePriceBucket(`${each}`),
    );
    const readPrice = createPriceReader(pool, serverTime);
    const priceStates = new Int8Array(priceBucket.length);
    const isMatch = (row: number) => {
      if (!hasTerms(row)) return false;
      if (!hasPriceRange) return true;
      const bucket = priceBucket[row];
      if (bucket < minBucket || bucket > maxBucket) return false;
      if (bucket > minBucket && bucket < maxBucket) return true;
      const scheduledPrice = prices!.scheduledPrices[row];
      return (
        (priceStates[row] ||= this.matchPrice(scheduledPrice < 0 ? readPrice(row) : scheduledPrice)
          ? 1
          : -1) > 0
      );
    };
    if (hasPriceRange && !matches) {
      matches = [];
      for (let row = 0, count = 0; row < slotCount && count <= MAX_SORTED_COUNT; row++)
        if (priceBucket[row] >= minBucket && priceBucket[row] <= maxBucket) count = matches.push(row);
    }
    if (!matches || matches.length > MAX_SORTED_COUNT) return [isMatch, pool, endTime];
    const keys = new Uint32Array(matches.map((slot) => ((255 - popularity[slot]) << 16) | slot));
    return [isMatch, { ...pool, orders: { ...orders, popularity: new Uint16Array(keys.sort()) } }, endTime];
  }

  private matchPrice(price: number): boolean {
    return price >= this.minPrice && price <= this.maxPrice;
  }
}

/** The prices at one time. The buckets of `pool` are those of its install, and omit schedules. */
interface CurrentPrices {
  buckets: IntegerArray;
  scheduledPrices: Float64Array; // By row. -1 until its schedule begins, and NaN if that leaves no price.
  endTime: number; // Of the next change without a sync.
}

function computeCurrentPrices(pool: Pool, serverTime: number): CurrentPrices {
  const buckets = joinColumn(pool.blocks, COLUMNS.priceBucket);
  const scheduledPrices = new Float64Array(buckets.length).fill(-1);
  let endTime = Infinity;
  const addChangeTimes = (times: ArrayLike<number>) => {
    for (let index = times.length - 1; index >= 0; index--)
      if (times[index] > serverTime && times[index] < endTime) endTime = times[index];
  };
  pool.blocks.forEach((block, blockIndex) => {
    if (block[SALES].length > 0) {
      applySales(buckets.subarray(blockIndex * BLOCK_SIZE), block, serverTime);
      for (const column of [COLUMNS.saleStart, COLUMNS.saleEnd]) addChangeTimes(viewColumn(block, column));
    }
    const changes = pool.priceChanges[blockIndex];
    for (let index = 0, count = changes.length; index < count; index += 4) {
      const time = changes[index];
      const row = blockIndex * BLOCK_SIZE + changes[index + 1];
      if (time <= serverTime) {
        scheduledPrices[row] = changes[index + 2];
        buckets[row] = changes[index + 3];
      } else if (time < endTime) endTime = time;
    }
  });
  return { buckets, scheduledPrices, endTime };
}

/** Return a function for a row's price without its schedule. */
function createPriceReader({ blocks }: Pool, serverTime: number): (row: number) => number {
  const readers: ((index: number) => number)[] = [];
  const createReader = (block: Block) => {
    const parseRegular = createPriceParser(block, TEXT_COLUMNS.price);
    if (block[SALES].length === 0) return parseRegular;
    const parseSale = createPriceParser(block, TEXT_COLUMNS.salePrice);
    const [buckets, starts, ends] = [COLUMNS.salePriceBucket, COLUMNS.saleStart, COLUMNS.saleEnd].map(
      (column) => viewColumn(block, column),
    );
    return (index: number) =>
      (buckets[index] && isWithinPeriod(serverTime, starts[index], ends[index]) ? parseSale : parseRegular)(
        index,
      );
  };
  return (row) => (readers[row >> 8] ??= createReader(blocks[row >> 8]))(row & 255);
}
