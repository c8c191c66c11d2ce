/** The events that a device keeps for its next upload. */

import { type BehaviourEvent, EMPTY_HISTORY, addEvents, createEvent } from "./history.js";
import { type Item, SCALAR_NAMES, VECTOR_SIZE, createExternalItem } from "../protocol/items.js";
import { MAX_SESSION_EVENT_COUNT, type Session } from "./training.js";

export const MAX_LOG_LENGTH = 256;
/**
 * In 32-bit words: the strength, the item's scalars, and then bytes for the vector, the kind, the position, the consent
 * code and the age. The upper 6 bits of the consent code share the byte of the kind.
 */
export const EVENT_LENGTH = 2 + SCALAR_NAMES.length + VECTOR_SIZE / 4;

const MAX_PENDING_COUNT = 192;
const UPLOADED_AGE = 1;
const COMPARED_AGE = 3;
const STRENGTH_SCALE = 2 ** 31;
const AGE_SHIFT = 24;
const KINDS = ["skip", "tap", "dwell", "view"] as const;
const PADDING_EVENT = createEvent(createExternalItem("", "", "", ""), "skip", 0);

/** The latest encoded events that were recorded with consent, oldest first. Only training decodes them. */
export type TrainingLog = Uint32Array[];

/** Return 0, UPLOADED_AGE or COMPARED_AGE. */
const getAge = (words: Uint32Array) => words[EVENT_LENGTH - 1] >>> AGE_SHIFT;
const getVectorBytes = ({ buffer, byteOffset }: Uint32Array) =>
  new Uint8Array(buffer, byteOffset + 4 * (1 + SCALAR_NAMES.length), VECTOR_SIZE);

export function encodeEvent({ item, strength, kind, position, consentCode }: BehaviourEvent): Uint32Array {
  const words = new Uint32Array(EVENT_LENGTH);
  words[0] = strength * STRENGTH_SCALE;
  SCALAR_NAMES.forEach((name, index) => (words[1 + index] = item[name]));
  getVectorBytes(words).set(item.vector);
  words[EVENT_LENGTH - 1] =
    KINDS.indexOf(kind) | ((consentCode >> 8) << 2) | (position << 8) | ((consentCode & 255) << 16);
  return words;
}

export function decodeEvent(words: Uint32Array): BehaviourEvent {
  const item = { vector: Array.from(getVectorBytes(words)) } as Item;
  SCALAR_NAMES.forEach((name, index) => (item[name] = words[1 + index]));
  const last = words[EVENT_LENGTH - 1];
  const consentCode = ((last & 252) << 6) | ((last >> 16) & 255);
  return createEvent(item, KINDS[last & 3], words[0] / STRENGTH_SCALE, (last >> 8) & 255, consentCode);
}

/** It always encodes MAX_LOG_LENGTH events, so that its duration does not reveal their number. */
export function extendLog(log: TrainingLog, events: BehaviourEvent[]): TrainingLog {
  const latest = events.slice(-MAX_LOG_LENGTH);
  const encoded = Array.from({ length: MAX_LOG_LENGTH }, (_, index) =>
    encodeEvent(latest[index] ?? PADDING_EVENT),
  );
  return log.concat(encoded.slice(0, latest.length)).slice(-MAX_LOG_LENGTH);
}

/** `extendSession` requires that the events which an upload has used come first. */
export const sortByAge = (log: TrainingLog) =>
  [...log].sort((first, second) => getAge(second) - getAge(first));

export const countUpload = (log: TrainingLog, isTrial = false): TrainingLog =>
  log.map((words) => {
    const aged = words.slice();
    aged[EVENT_LENGTH - 1] |= (isTrial ? COMPARED_AGE : UPLOADED_AGE) << AGE_SHIFT;
    return aged;
  });

/** Prepend the events that no upload has used, or for a trial those that no trial has used. */
export function extendSession(log: TrainingLog, session: Session, isTrial = false): Session {
  const usedAge = isTrial ? COMPARED_AGE : UPLOADED_AGE;
  const count = Math.min(log.filter((words) => getAge(words) < usedAge).length, MAX_PENDING_COUNT);
  if (count === 0) return session;
  const events = log.map(decodeEvent);
  return {
    history: addEvents(EMPTY_HISTORY, events.slice(0, -count)),
    events: events.slice(-count).concat(session.events).slice(0, MAX_SESSION_EVENT_COUNT),
    pool: session.pool,
  };
}
