/** Item groups: verifying them, and unpacking their records and display fields. */

import {
  ZStream,
  Z_FINISH,
  Z_STREAM_END,
  zlibInflate,
  zlibInflateInit2,
  zlibInflateSetDictionary,
} from "pako";
import { SyncResponse } from "./messages.js";
import { check, computeCrc32, createView, decodeText, readOrSkip, splitFrame } from "./schema.js";

export const VECTOR_DIMENSION = 24;

const ATTRIBUTE_SIZE = 12;
const ROW_SIZE = ATTRIBUTE_SIZE + VECTOR_DIMENSION / 2 + 1; // An item record and its score.
const GROUP_HEADER_SIZE = 11;
const MAX_GROUP_COUNT = 64;
const MAX_ITEM_COUNT = 2048;
const MAX_DISPLAY_BYTES = 1 << 20;
const MAX_SLATE_DISPLAY_BYTES = 4 << 20;
const DISPLAY_FIELD_COUNT = 6;

/** A value of 0 in `category`, `department`, `brand` or a price bucket means unknown. */
export interface Item {
  itemNumber: number;
  category: number;
  department: number;
  brand: number;
  priceBucket: number;
  popularity: number;
  typicalPriceBucket: number;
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

function parseItem(record: Uint8Array, groupScore: number): Item {
  const view = createView(record);
  const levels = [...record.subarray(ATTRIBUTE_SIZE, -1)].flatMap((byte) => [
    (byte & 15) - 7.5,
    (byte >> 4) - 7.5,
  ]);
  const norm = Math.hypot(...levels);
  return {
    itemNumber: view.getUint32(0, true),
    category: view.getUint16(4, true),
    department: record[6],
    brand: view.getUint16(7, true),
    priceBucket: record[9],
    popularity: record[10],
    typicalPriceBucket: record[11],
    vector: levels.map((level) => level / norm),
    serverScore: groupScore + record[ROW_SIZE - 1],
  };
}

/** Inflate the raw DEFLATE stream `input`, and stop when `output` is full. */
function inflateBlock(input: Uint8Array, output: Uint8Array, dictionary?: Uint8Array) {
  const stream = Object.assign(new ZStream(), {
    input,
    avail_in: input.length,
    output,
    avail_out: output.length,
  });
  zlibInflateInit2(stream, -15);
  if (dictionary?.length) zlibInflateSetDictionary(stream, dictionary);
  const isComplete = zlibInflate(stream, Z_FINISH) === Z_STREAM_END;
  return { size: stream.next_out, content: isComplete ? output.subarray(0, stream.next_out) : undefined };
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
function parseDisplayBlock(content: Uint8Array | undefined, count: number) {
  const fields =
    readOrSkip(() => content && decodeText(content).split("\n", count * DISPLAY_FIELD_COUNT + 1)) ?? [];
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
  check(response.featureSpace.length > 0, "featureSpace is empty");
  check(response.changes.evictedItemNumbers.length % 4 === 0, "evictedItemNumbers has a partial number");
  check(response.groupScores.length <= MAX_GROUP_COUNT, `a slate has at most ${MAX_GROUP_COUNT} groups`);
  const tagChecksum = computeCrc32(response.featureSpace);
  const inflateBuffer = new Uint8Array(MAX_DISPLAY_BYTES);
  const candidates: Candidate[] = [];
  let totalCount = 0;
  let remainingBytes = MAX_SLATE_DISPLAY_BYTES;
  for (const groupScore of response.groupScores) {
    check(groups.length >= GROUP_HEADER_SIZE, "truncated slate");
    const count = groups[4];
    const recordsEnd = GROUP_HEADER_SIZE + createView(groups).getUint16(5, true);
    const end = recordsEnd + createView(groups).getUint32(7, true);
    check(
      end <= groups.length &&
        computeCrc32(groups.subarray(4, end), tagChecksum) === createView(groups).getUint32(0, true),
      "a group is corrupt or of another feature space",
    );
    totalCount += count;
    check(totalCount <= MAX_ITEM_COUNT, `a slate has at most ${MAX_ITEM_COUNT} items`);
    const planes = inflateBlock(
      groups.subarray(GROUP_HEADER_SIZE, recordsEnd),
      new Uint8Array(count * ROW_SIZE),
    ).content;
    check(planes?.length === count * ROW_SIZE, `the record block does not hold ${count} items`);
    const block = groups.subarray(recordsEnd, end);
    const { size, content } = inflateBlock(
      block,
      inflateBuffer.subarray(0, remainingBytes),
      response.displayDictionary,
    );
    remainingBytes -= size;
    parseDisplayBlock(content, count).forEach((display, index) => {
      const record = Uint8Array.from({ length: ROW_SIZE }, (_, plane) => planes[plane * count + index]);
      candidates.push({ item: parseItem(record, groupScore), display });
    });
    groups = groups.subarray(end);
  }
  check(groups.length === 0, `${groups.length} unexpected bytes after the groups`);
  return [response, candidates.sort((first, second) => second.item.serverScore - first.item.serverScore)];
}
