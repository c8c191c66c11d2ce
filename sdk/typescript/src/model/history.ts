/** Behaviour events, and the bounded history that the model attends to. Neither leaves the device. */

import { type Item, NO_VECTOR, unpackVector } from "../protocol/items.js";

export const MAX_INTEREST_COUNT = 48;
export const MAX_SKIP_COUNT = 32;
export const MIN_ANCHOR_STRENGTH = 0.1875;

export const MAX_ANCHOR_COUNT = 4;
const MIN_DWELL_MS = 500;
const HALF_STRENGTH_DWELL_MS = 4000;
const MAX_POSITION = 255;

export interface BehaviourEvent {
  item: Item;
  unitVector?: Float64Array;
  kind: "skip" | "tap" | "dwell" | "view";
  position: number;
  strength: number; // Interest in (0, 1], or 0 for a skip.
  consentCode: number; // From `getConsentCode`, of the grant under which it was recorded. Otherwise 0.
}

/** Oldest first. Immutable. */
export interface History {
  interests: BehaviourEvent[];
  skips: BehaviourEvent[];
}

export const EMPTY_HISTORY: History = { interests: [], skips: [] };

export const computeDwellStrength = (dwellMs: number) =>
  dwellMs >= MIN_DWELL_MS ? 1 / (1 + (HALF_STRENGTH_DWELL_MS / dwellMs) ** 2) : 0;

export const createEvent = (
  item: Item,
  kind: BehaviourEvent["kind"],
  strength: number,
  position = 0,
  consentCode = 0,
): BehaviourEvent => ({
  item,
  unitVector: unpackVector(item),
  kind,
  position: Math.min(position, MAX_POSITION),
  strength,
  consentCode,
});

/** Return a positive value of 14 bits. */
export const getConsentCode = (trainingId: number) => (trainingId % 16383) + 1;

/** A tap on a tile counts like a view outside the feed. */
export const isView = ({ kind }: BehaviourEvent) => kind === "tap" || kind === "view";

const appendEvents = (previous: BehaviourEvent[], added: BehaviourEvent[], maxCount: number) =>
  added.length > 0 ? previous.concat(added).slice(-maxCount) : previous;

export const addEvents = ({ interests, skips }: History, events: BehaviourEvent[]): History => ({
  interests: appendEvents(
    interests,
    events.filter((event) => event.strength > 0),
    MAX_INTEREST_COUNT,
  ),
  skips: appendEvents(
    skips,
    events.filter((event) => event.strength === 0),
    MAX_SKIP_COUNT,
  ),
});

export const listEvents = ({ interests, skips }: History) => interests.concat(skips);

/** Return how many events both end `previous` and start `events`. */
export function countKeptEvents(previous: BehaviourEvent[], events: BehaviourEvent[]): number {
  const keptCount = events.lastIndexOf(previous[previous.length - 1]) + 1;
  for (let index = 0, offset = previous.length - keptCount; index < keptCount; index++)
    if (events[index] !== previous[offset + index]) return 0;
  return keptCount;
}

export const dropVector = ({ item, kind, strength, position, consentCode }: BehaviourEvent) =>
  createEvent({ ...item, vector: NO_VECTOR }, kind, strength, position, consentCode);

/** Return the latest strong interests in distinct items, newest first. */
export function findAnchors(interests: BehaviourEvent[]): BehaviourEvent[] {
  const anchors: BehaviourEvent[] = [];
  const isAnchor = ({ itemNumber, identifierCode }: Item) =>
    anchors.some(({ item }) => item.itemNumber === itemNumber && item.identifierCode === identifierCode);
  for (let index = interests.length - 1; index >= 0 && anchors.length < MAX_ANCHOR_COUNT; index--) {
    const event = interests[index];
    if (event.strength >= MIN_ANCHOR_STRENGTH && !isAnchor(event.item)) anchors.push(event);
  }
  return anchors;
}
