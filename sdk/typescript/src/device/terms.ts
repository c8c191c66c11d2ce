/** The terms of an item, by which a surface's filter finds it: the prefixes of its category, its brand and its attributes. */

import { hashText } from "../protocol/framing.js";
import { CATEGORY_SEPARATOR, foldCase, memoize } from "../protocol/items.js";
import { computeSecondHash } from "./keys.js";

const MAX_PREFIX_COUNT = 63;
const MAX_ATTRIBUTE_COUNT = 16;
const ROW_MASK = 255;

export const formatCategoryTerm = (category: string) => `\t${category}`;
export const formatBrandTerm = (brand: string) => `\t\t${brand}`;
export const formatAttributeTerm = (name: string, value: string) => `${name}\t${value}`;

/** `attributes` alternates names and values. */
export function listTerms(category: string, brand: string, attributes: string[]): string[] {
  const terms: string[] = [];
  for (let index = 1; index < attributes.length && index < 2 * MAX_ATTRIBUTE_COUNT; index += 2)
    terms.push(formatAttributeTerm(attributes[index - 1], attributes[index]));
  if (brand) terms.push(formatBrandTerm(brand));
  if (category) terms.push(formatCategoryTerm(category));
  for (let count = 0, end = 0; count < MAX_PREFIX_COUNT; count++) {
    if ((end = category.indexOf(CATEGORY_SEPARATOR, end + 1)) < 0) break;
    terms.push(formatCategoryTerm(category.slice(0, end)));
  }
  return terms;
}

/**
 * Return two independent codes, whose low bytes are 0. A block lists the rows of a term under the first, or under the
 * second if another of its terms has taken that. It also has a pair for each term, which confirms the choice.
 */
export const computeTermCodes = memoize((term) =>
  [hashText(foldCase(term)) & ~ROW_MASK, computeSecondHash(foldCase(term)) << 8].map((code) => code >>> 0),
);

/** Return 16 bits of the code under which a term is listed, and 16 of its other code. */
const joinCodes = (code: number, otherCode: number) => ((code & 0xffff0000) | (otherCode >>> 16)) >>> 0;

const viewEntries = ({ buffer, byteOffset, length }: Uint8Array) =>
  new Uint32Array(buffer, byteOffset, length / 4);

/**
 * Return a block's `record` with the terms of some rows replaced. It is a sorted list of u32 entries, each a term's
 * code plus a row. Copies of the last one pad it to a multiple of 16 bytes.
 */
export function replaceTerms(record: Uint8Array, codesByRow: number[][]): Uint8Array {
  const [previous, entries] = [viewEntries(record), [] as number[]];
  for (let index = 0; index < previous.length; index++) {
    const entry = previous[index];
    if (!codesByRow[entry & ROW_MASK] && entry !== previous[index - 1]) entries.push(entry);
  }
  codesByRow.forEach((codes, row) => codes.forEach((code) => entries.push(code + row)));
  const padded = new Uint32Array(4 * Math.ceil(entries.length / 4));
  padded.set(Uint32Array.from(entries).sort());
  return new Uint8Array(padded.fill(padded[entries.length - 1], entries.length).buffer);
}

/** Return the rows of a block that have `code`, plus `firstRow`. Some may repeat. */
export function findTermRows(record: Uint8Array, code: number, firstRow: number): number[] {
  const [entries, rows] = [viewEntries(record), [] as number[]];
  let index = 0;
  for (let high = entries.length; index < high;) {
    const middle = (index + high) >> 1;
    if (entries[middle] < code) index = middle + 1;
    else high = middle;
  }
  for (; entries[index] - code <= ROW_MASK; index++) rows.push(firstRow + entries[index] - code);
  return rows;
}

/** Return a block's record and pairs, with the terms of some rows replaced. Zeros pad the pairs to 16 bytes. */
export function updateTerms(record: Uint8Array, pairs: Uint8Array, termsByRow: number[][][]): Uint8Array[] {
  const [allPairs, addedCodes] = [new Set(viewEntries(pairs)), new Set<number>()];
  function selectCode([code, otherCode]: number[]): number {
    if (allPairs.has(joinCodes(code, otherCode))) return code;
    if (allPairs.has(joinCodes(otherCode, code))) return otherCode;
    if (addedCodes.has(code) || findTermRows(record, code, 0).length > 0)
      [code, otherCode] = [otherCode, code];
    allPairs.add(joinCodes(code, otherCode));
    addedCodes.add(code);
    return code;
  }
  const updated = replaceTerms(
    record,
    termsByRow.map((terms) => terms.map(selectCode)),
  );
  const usedHalves = new Set(viewEntries(updated).map((entry) => entry >>> 16));
  const usedPairs = [...allPairs].filter((pair) => pair && usedHalves.has(pair >>> 16));
  const padded = new Uint32Array(4 * Math.ceil(usedPairs.length / 4));
  padded.set(usedPairs);
  return [updated, new Uint8Array(padded.buffer)];
}

/** Like `findTermRows`, for both codes of a term. The block of an earlier SDK has no `pairs`, and only first codes. */
export function findConfirmedRows(
  record: Uint8Array,
  pairs: Uint8Array | undefined,
  [code, otherCode]: number[],
  firstRow: number,
): number[] {
  const rows = findTermRows(record, code, firstRow);
  if (!pairs || (rows.length > 0 && viewEntries(pairs).includes(joinCodes(code, otherCode)))) return rows;
  const otherRows = findTermRows(record, otherCode, firstRow);
  return otherRows.length > 0 && viewEntries(pairs).includes(joinCodes(otherCode, code)) ? otherRows : [];
}
