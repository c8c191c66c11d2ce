/** The shop's candidates for one shopper. splitrank/protocol/personal_slates.py specifies them. */

import { getChecksum } from "./cache-records.js";
import { type Cache, resizeBlocks } from "./cache.js";
import { type Steps, runSteps } from "./clock.js";
import { type Block, applyUpdates } from "./library.js";
import {
  type Parsed,
  areBytesEqual,
  boolean,
  bytes,
  check,
  computeCrc32,
  decodeFrame,
  defineList,
  defineRecord,
  joinBytes,
  text,
  uint32,
  uint53,
} from "../protocol/framing.js";
import { SCHEDULE_PATTERN } from "../protocol/price-schedules.js";
import { decodeRows } from "../protocol/rows.js";
import { addSchedules } from "../protocol/sync-body.js";
import { decodeBase64 } from "../protocol/token-format.js";

const MAX_ITEM_COUNT = 300;
const END_NUMBER_OFFSET = 2 ** 31;
export const SCORE_UNIT = 2;

export const PersonalSlate = defineRecord({
  requestCursor: text,
  cursor: text,
  libraryId: bytes,
  dictionaryChecksum: uint32,
  featureSpace: bytes,
  catalogRevision: uint53,
  isUpdate: boolean,
  rows: bytes,
  priceSchedules: defineList(defineRecord({ itemNumber: uint32, schedule: text })),
  scores: bytes,
});
export type PersonalSlate = Parsed<typeof PersonalSlate>;

export interface PersonalSlateStatus {
  cursor: string; // For the shop's backend. Empty without consent, and from `reset` until the next token.
  itemCount: number; // Of the slate's items, those that can be shown now.
  needsRenewal: boolean; // It has a cursor, and either no slate from this session or withheld items.
}

/** `blocks` is undefined unless `slate` is for the library of the pool. */
export interface PersonalItems {
  slate?: PersonalSlate;
  blocks?: Block[];
}

/** Return the slate after `encoded`, or undefined if that was not requested with `cursor`. */
export function mergePersonalSlate(held: PersonalSlate | undefined, cursor: string, encoded: string) {
  try {
    const slate = decodeFrame(PersonalSlate, decodeBase64(text.parse(encoded)));
    check(slate.scores.length <= MAX_ITEM_COUNT, `it has over ${MAX_ITEM_COUNT} items`);
    for (const { schedule } of slate.priceSchedules)
      check(SCHEDULE_PATTERN.test(schedule), "invalid PriceSchedule");
    runSteps(decodeRows(slate.rows));
    if (!cursor || slate.requestCursor !== cursor) return undefined;
    if (!slate.isUpdate || !held) return slate;
    const priceSchedules = held.priceSchedules.concat(slate.priceSchedules);
    return { ...slate, rows: joinBytes([held.rows, slate.rows]), priceSchedules, scores: held.scores };
  } catch (error) {
    throw new TypeError(`slate must be the unchanged text from the admin API: ${error}`);
  }
}

/** `previous` is a pool, whose blocks are reused. */
export function* decodePersonalItems(
  slate: PersonalSlate | undefined,
  { cursor, dictionary, featureSpace, slate: sharedSlate }: Cache,
  previous?: { cache: Cache; personal: PersonalItems },
): Steps<PersonalItems> {
  if (
    !slate ||
    !sharedSlate ||
    !areBytesEqual(slate.libraryId, cursor.libraryId) ||
    slate.dictionaryChecksum !== getChecksum(dictionary, computeCrc32)
  )
    return { slate };
  if (
    previous?.personal.slate === slate &&
    previous.personal.blocks &&
    areBytesEqual(previous.cache.featureSpace, featureSpace)
  )
    return previous.personal;
  const schedules = new Map(slate.priceSchedules.map((each) => [each.itemNumber, each.schedule]));
  const getOfferEnd = (itemNumber: number) => parseInt(schedules.get(itemNumber + END_NUMBER_OFFSET) || "0");
  const tables = (yield* decodeRows(slate.rows)).map((table) => addSchedules(table, schedules, getOfferEnd));
  if (!areBytesEqual(slate.featureSpace, featureSpace)) for (const table of tables) delete table.vector;
  return { slate, blocks: yield* applyUpdates(resizeBlocks([], slate.scores.length), tables, dictionary) };
}
