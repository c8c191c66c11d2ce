/** The one stored record that depends on behaviour. Its size, compressed or not, never does. */

import {
  type BehaviourEvent,
  EMPTY_HISTORY,
  type History,
  MAX_INTEREST_COUNT,
  MAX_SKIP_COUNT,
  addEvents,
  listEvents,
} from "../model/history.js";
import type { Reservation } from "../model/ranking.js";
import { Item } from "../protocol/items.js";
import { MAX_RULE_COUNT } from "../protocol/messages.js";
import { KEY_UNIT } from "./keys.js";
import { decodeFormat1History } from "./migration.js";
import {
  NO_BYTES,
  bytes,
  computeCrc32,
  computeDigest,
  decodeFrame,
  defineRecord,
  encodeFrame,
  formatHex,
  joinBytes,
  readOrSkip,
  text,
} from "../protocol/framing.js";
import {
  EVENT_LENGTH,
  MAX_LOG_LENGTH,
  type TrainingLog,
  decodeEvent,
  encodeEvent,
} from "../model/training-log.js";

export const MAX_HIDDEN_COUNT = 256;
export const MAX_ORDERED_COUNT = 16;
export const MAX_STORED_VIEW_COUNT = 16;
export const STORED_PAGE_SIZE = 3516;
export const UNREPEATED_TILE_COUNT = 40; // This many tiles of a session avoid those of the previous one.
export const TILE_BITMAP_LENGTH = 65536 / 32;

// Offsets in the record's 32-bit words. Words 0 and 1 are identifiers, and 3 and 4 are numbers of events.
const RESERVATION_OFFSET = 5;
const SHORT_SESSION_OFFSET = RESERVATION_OFFSET + 3; // A count, and fewer than UNREPEATED_TILE_COUNT values.
const HIDDEN_OFFSET = 48;
const ORDERED_OFFSET = HIDDEN_OFFSET + MAX_HIDDEN_COUNT;
const IMPRESSIONS_OFFSET = ORDERED_OFFSET + MAX_ORDERED_COUNT;
const TILES_OFFSET = IMPRESSIONS_OFFSET + 3 * MAX_RULE_COUNT;
const EVENTS_OFFSET = TILES_OFFSET + TILE_BITMAP_LENGTH;
const MAX_EVENT_COUNT = MAX_INTEREST_COUNT + MAX_SKIP_COUNT;
const LOG_OFFSET = EVENTS_OFFSET + MAX_EVENT_COUNT * EVENT_LENGTH;
const WORD_COUNT = LOG_OFFSET + MAX_LOG_LENGTH * EVENT_LENGTH;
// In word 2. With a lower value, the words up to HIDDEN_OFFSET are zero or the personal weights of release 0.2.0.
const FORMAT_3_MARKER = 0xffffffff;
const IDENTIFIERS_MARKER = 0xfffffffe; // Replaces FORMAT_3_MARKER with `hasIdentifiers`.
const NONCE_SIZE = 8;
// The words of `viewedItems` and `page` follow the others. They are stored before the seed, whose start older releases ignore.
const PAGE_OFFSET = WORD_COUNT + MAX_STORED_VIEW_COUNT;
// A checksum of the three lists' codes, and the 16-bit check of each. Release 0.5.0 has the end of a longer page here.
const CHECKS_OFFSET = PAGE_OFFSET + STORED_PAGE_SIZE / 4;
const END_OFFSET = CHECKS_OFFSET + 1 + (MAX_HIDDEN_COUNT + MAX_ORDERED_COUNT + MAX_STORED_VIEW_COUNT) / 2;

const BehaviourRecord = defineRecord({ featureSpace: text, seed: bytes, words: bytes });

export type ImpressionCount = [campaignId: number, utcDay: number, tileCount: number];

export interface Behaviour {
  historyId: number;
  featureSpace: string; // Of the history's vectors.
  history: History;
  hiddenItems: ReadonlySet<number>; // The keys of names, oldest first.
  orderedItems: ReadonlySet<number>;
  viewedItems: ReadonlySet<number>; // Since the end of the previous session.
  page: Uint8Array; // From `ProductPage.encode`, with or without padding.
  impressions: ImpressionCount[]; // For the campaigns' daily caps.
  // A Bloom filter of the previous session's tiles. Each half of an identifier's hash sets a bit, and so does the item
  // number, for tabs of release 0.3.0.
  previousTiles: Int32Array;
  shortSessionNumbers: number[]; // That session's hashes, if `previousTiles` also has earlier sessions' tiles.
  hasIdentifiers: boolean; // Otherwise both have only item numbers.
  reservation: Reservation;
  log: TrainingLog;
  trainingId: number; // Of the account under which `log` was recorded.
}

export const NO_BEHAVIOUR: Behaviour = {
  historyId: 0,
  featureSpace: "",
  history: EMPTY_HISTORY,
  hiddenItems: new Set(),
  orderedItems: new Set(),
  viewedItems: new Set(),
  page: NO_BYTES,
  impressions: [],
  previousTiles: new Int32Array(TILE_BITMAP_LENGTH),
  shortSessionNumbers: [],
  hasIdentifiers: false,
  reservation: [0, 0, 0],
  log: [],
  trainingId: 0,
};

/** Return a name of fixed length for `tag`, whose own length the server chooses. */
export const hashFeatureSpace = (tag: Uint8Array) => formatHex(computeDigest(tag));

/**
 * XOR `buffer` with a xorshift stream. Otherwise a storage that compresses, as IndexedDB does, undoes the padding.
 * A `seed` of NONCE_SIZE marks an encrypted record, whose stream is SHAKE-128 of `key` and `seed`.
 */
function applyMask(buffer: ArrayBuffer, seed: Uint8Array, key: number[] = []): ArrayBuffer {
  const words = new Int32Array(buffer);
  if (seed.length === NONCE_SIZE) {
    const stream = computeDigest(new Uint8Array(Uint32Array.of(...key, ...seed).buffer), buffer.byteLength);
    return new Int32Array(stream.buffer).map((word, index) => word ^ words[index]).buffer;
  }
  let state = seed.reduce((value, byte) => (value << 8) | byte, 0) | 1;
  for (let index = 0; index < words.length; index++) {
    state ^= state << 13;
    state ^= state >>> 17;
    words[index] ^= state ^= state << 5;
  }
  return buffer;
}

const hashCodes = (keys: number[]) => computeCrc32(new Uint8Array(Uint32Array.from(keys).buffer), 1);

export function encodeBehaviour(behaviour: Behaviour, key?: number[]): Uint8Array {
  const events = listEvents(behaviour.history);
  const words = new Uint32Array(END_OFFSET);
  const { historyId, trainingId, log } = behaviour;
  const marker = behaviour.hasIdentifiers ? IDENTIFIERS_MARKER : FORMAT_3_MARKER;
  words.set([historyId, trainingId, marker, events.length, log.length]);
  words.set([...behaviour.hiddenItems], HIDDEN_OFFSET);
  words.set([...behaviour.orderedItems], ORDERED_OFFSET);
  words.set([...behaviour.viewedItems], WORD_COUNT);
  new Uint8Array(words.buffer).set(behaviour.page, 4 * PAGE_OFFSET);
  const keys = [...behaviour.hiddenItems, ...behaviour.orderedItems, ...behaviour.viewedItems];
  words[CHECKS_OFFSET] = hashCodes(keys);
  new Uint16Array(words.buffer).set(
    keys.map((each) => each / KEY_UNIT),
    2 * CHECKS_OFFSET + 2,
  );
  words.set(behaviour.impressions.flat(), IMPRESSIONS_OFFSET);
  words.set(behaviour.previousTiles, TILES_OFFSET);
  words.set(behaviour.reservation, RESERVATION_OFFSET);
  words.set([behaviour.shortSessionNumbers.length, ...behaviour.shortSessionNumbers], SHORT_SESSION_OFFSET);
  events.forEach((event, index) => words.set(encodeEvent(event), EVENTS_OFFSET + index * EVENT_LENGTH));
  log.forEach((event, index) => words.set(event, LOG_OFFSET + index * EVENT_LENGTH));
  const seed = Uint8Array.from({ length: key ? NONCE_SIZE : 4 }, () => 256 * Math.random());
  const masked = new Uint8Array(applyMask(words.buffer, seed, key));
  return encodeFrame(BehaviourRecord, {
    ...behaviour,
    seed: joinBytes([masked.subarray(4 * WORD_COUNT), seed]),
    words: masked.subarray(0, 4 * WORD_COUNT),
  });
}

const createHistory = (events: BehaviourEvent[]) =>
  addEvents(
    EMPTY_HISTORY,
    events.filter(
      ({ item, strength }) =>
        strength >= 0 && strength <= 1 && readOrSkip(() => Item.parse(Item.format(item))),
    ),
  );

/** Return undefined if `encoded` is corrupt. With a wrong `key`, the result has a random `historyId`. */
export function decodeBehaviour(encoded: Uint8Array, key?: number[]): Behaviour | undefined {
  const record = readOrSkip(() => decodeFrame(BehaviourRecord, encoded));
  if (record?.words.length !== 4 * WORD_COUNT) {
    const old = readOrSkip(() => decodeFormat1History(encoded));
    return (
      old && {
        ...NO_BEHAVIOUR,
        featureSpace: hashFeatureSpace(old.featureSpace),
        history: createHistory(old.events),
      }
    );
  }
  const extensionSize = record.seed.length & ~15; // The seed itself has under 16 bytes.
  const masked = joinBytes([record.words, record.seed.subarray(0, extensionSize)]);
  const words = new Uint32Array(applyMask(masked.buffer, record.seed.subarray(extensionSize), key));
  if (words[2] < IDENTIFIERS_MARKER) words.fill(0, RESERVATION_OFFSET, HIDDEN_OFFSET);
  const [historyId, trainingId, , eventCount, logLength] = words;
  const readEvents = (offset: number, length: number) =>
    Array.from({ length }, (_, index) =>
      words.subarray(offset + index * EVENT_LENGTH, offset + (index + 1) * EVENT_LENGTH),
    );
  const impressions = Array.from(
    { length: MAX_RULE_COUNT },
    (_, index) => [...words.subarray(IMPRESSIONS_OFFSET + 3 * index).subarray(0, 3)] as ImpressionCount,
  );
  const lists = [
    words.subarray(HIDDEN_OFFSET, ORDERED_OFFSET),
    words.subarray(ORDERED_OFFSET, IMPRESSIONS_OFFSET),
    words.subarray(WORD_COUNT, PAGE_OFFSET),
  ].map((codes) => [...codes].filter(Boolean));
  const hasChecks = words[CHECKS_OFFSET] === hashCodes(lists.flat());
  const checks = hasChecks ? [...new Uint16Array(words.buffer, 4 * CHECKS_OFFSET + 4)] : [];
  const [hiddenItems, orderedItems, viewedItems] = lists.map(
    (codes) => new Set(codes.map((code) => code + KEY_UNIT * (checks.shift() ?? 0))),
  );
  return {
    historyId,
    featureSpace: record.featureSpace,
    history: createHistory(readEvents(EVENTS_OFFSET, Math.min(eventCount, MAX_EVENT_COUNT)).map(decodeEvent)),
    log: readEvents(LOG_OFFSET, Math.min(logLength, MAX_LOG_LENGTH)),
    trainingId,
    hiddenItems,
    orderedItems,
    viewedItems,
    page: new Uint8Array(words.buffer).subarray(
      4 * PAGE_OFFSET,
      4 * (hasChecks ? CHECKS_OFFSET : END_OFFSET),
    ),
    impressions: impressions.filter(([, , tileCount]) => tileCount > 0),
    previousTiles: new Int32Array(words.buffer, 4 * TILES_OFFSET, TILE_BITMAP_LENGTH),
    shortSessionNumbers: [
      ...words.subarray(SHORT_SESSION_OFFSET + 1, HIDDEN_OFFSET).subarray(0, words[SHORT_SESSION_OFFSET]),
    ],
    hasIdentifiers: words[2] === IDENTIFIERS_MARKER,
    reservation: [...words.subarray(RESERVATION_OFFSET, SHORT_SESSION_OFFSET)] as Reservation,
  };
}
