/** Item groups: verifying them, and unpacking their records and display fields. */

import { inflateSync } from "fflate";
import { SyncResponse } from "./messages.js";
import { check, computeCrc32, createView, splitFrame } from "./schema.js";

export const VECTOR_DIMENSION = 24;

const ITEM_SIZE = 11 + VECTOR_DIMENSION / 2;
const GROUP_HEADER_SIZE = 9;
const MAX_GROUP_COUNT = 64;
const MAX_ITEM_COUNT = 2048;
const MAX_DISPLAY_BYTES = 1 << 20;
const DISPLAY_FIELD_COUNT = 6;

/** A value of 0 in `category`, `department`, `brand` or `priceBucket` means unknown. */
export interface Item {
  itemNumber: number;
  category: number;
  department: number;
  brand: number;
  priceBucket: number;
  popularity: number;
  vector: number[] | null; // Of unit length; null in the history after a feature space change.
  serverScore: number;
}

/** Plain text from the shop's catalog. Every field but `itemId` may be empty. */
export interface DisplayFields {
  itemId: string;
  title: string;
  category: string;
  brand: string;
  price: string;
  image: string;
}

export interface Candidate {
  item: Item;
  display: DisplayFields;
}

function parseItem(record: Uint8Array, serverScore: number): Item {
  const view = createView(record);
  const levels = [...record.subarray(11)].flatMap((byte) => [(byte & 15) - 7.5, (byte >> 4) - 7.5]);
  const norm = Math.hypot(...levels);
  return {
    itemNumber: view.getUint32(0, true),
    category: view.getUint16(4, true),
    department: record[6],
    brand: view.getUint16(7, true),
    priceBucket: record[9],
    popularity: record[10],
    vector: levels.map((level) => level / norm),
    serverScore,
  };
}

/** Swap spaces with hyphens, and the case of each ASCII letter that starts a word. */
function restoreTitle(title: string): string {
  return title
    .replace(/[ -]/g, (separator) => (separator === " " ? "-" : " "))
    .replace(
      /(^|[ -])([a-z])/gi,
      (_, start, letter) => start + String.fromCharCode(letter.charCodeAt(0) ^ 32),
    );
}

/** Return no fields if the block is invalid, so that only its group is lost. */
function inflateDisplayBlock(block: Uint8Array, count: number, dictionary: Uint8Array, out: Uint8Array) {
  let fields: string[];
  try {
    const inflated = inflateSync(block, { dictionary, out });
    if (inflated.length > MAX_DISPLAY_BYTES) return [];
    fields = new TextDecoder("utf-8", { ignoreBOM: true }).decode(inflated).split("\n");
  } catch {
    return [];
  }
  return Array.from({ length: fields.length === count * DISPLAY_FIELD_COUNT ? count : 0 }, (_, index) => ({
    itemId: fields[index],
    title: restoreTitle(fields[count + index]),
    category: fields[2 * count + index],
    brand: fields[3 * count + index],
    price: fields[4 * count + index],
    image: fields[5 * count + index],
  }));
}

/** Verify every checksum and tag of a sync response. Its candidates are returned in server order. */
export function decodeSyncResponse(body: Uint8Array): [SyncResponse, Candidate[]] {
  let [response, groups] = splitFrame(SyncResponse, body);
  check(response.changes.evictedItemNumbers.length % 4 === 0, "evictedItemNumbers has a partial number");
  check(response.groupScores.length <= MAX_GROUP_COUNT, `a slate has at most ${MAX_GROUP_COUNT} groups`);
  const tagChecksum = computeCrc32(response.featureSpace);
  const inflateBuffer = new Uint8Array(MAX_DISPLAY_BYTES + 1);
  const candidates: Candidate[] = [];
  let totalCount = 0;
  for (const groupScore of response.groupScores) {
    check(groups.length >= GROUP_HEADER_SIZE, "truncated slate");
    const count = groups[4];
    const scoresStart = GROUP_HEADER_SIZE + count * ITEM_SIZE;
    const end = scoresStart + count + createView(groups).getUint32(5, true);
    check(
      end <= groups.length &&
        computeCrc32(groups.subarray(4, end), tagChecksum) === createView(groups).getUint32(0, true),
      "a group is corrupt or of another feature space",
    );
    totalCount += count;
    check(totalCount <= MAX_ITEM_COUNT, `a slate has at most ${MAX_ITEM_COUNT} items`);
    const block = groups.subarray(scoresStart + count, end);
    inflateDisplayBlock(block, count, response.displayDictionary, inflateBuffer).forEach((display, index) => {
      const start = GROUP_HEADER_SIZE + index * ITEM_SIZE;
      const item = parseItem(
        groups.subarray(start, start + ITEM_SIZE),
        groupScore + groups[scoresStart + index],
      );
      candidates.push({ item, display });
    });
    groups = groups.subarray(end);
  }
  check(groups.length === 0, `${groups.length} unexpected bytes after the groups`);
  return [response, candidates.sort((first, second) => second.item.serverScore - first.item.serverScore)];
}
