/** The changes of a tab that could not replace the stored history. An edit is the history before them and after them. */

import {
  type Behaviour,
  type ImpressionCount,
  MAX_HIDDEN_COUNT,
  MAX_ORDERED_COUNT,
  MAX_STORED_VIEW_COUNT,
  NO_BEHAVIOUR,
  decodeBehaviour,
  encodeBehaviour,
} from "./behaviour.js";
import { EMPTY_HISTORY, addEvents, dropVector, listEvents } from "../model/history.js";
import { MAX_LOG_LENGTH, encodeEvent, sortByAge } from "../model/training-log.js";
import { NO_BYTES, joinBytes, readFrame, readOrSkip } from "../protocol/framing.js";
import { MAX_RULE_COUNT } from "../protocol/messages.js";
import { mergeImpressions } from "./campaigns.js";

const MIN_KEY_COUNT = 2 ** 31;

/** It is stored as the day of an impression of campaign 0, which release 0.3.0 keeps when it saves a history. */
const getCommitId = ({ impressions }: Behaviour) => impressions.find(([campaignId]) => campaignId === 0)?.[1];

/**
 * The key of the edits is stored as an impression with an impossible count. A reset in a tab of release 0.3.0 leaves
 * the edits on the disk, but erases the key.
 */
const isKey = ([, , tileCount]: ImpressionCount) => tileCount >= MIN_KEY_COUNT;
export const findKey = ({ impressions }: Behaviour) => impressions.find(isKey);

/** Apply to `current` what changed from `base` to `edited`. Applying it twice repeats only its impressions. */
function applyEdit(current: Behaviour, base: Behaviour, edited: Behaviour): Behaviour {
  function mergeLists<T>(
    listValues: (behaviour: Behaviour) => Iterable<T>,
    getKey = (value: T): unknown => value,
  ) {
    const [currentValues, baseValues, editedValues] = [current, base, edited].map((behaviour) => {
      const values = new Map<string, T>();
      for (const value of listValues(behaviour)) {
        let key = `${getKey(value)}`;
        while (values.has(key)) key += "+"; // Equal events each count.
        values.set(key, value);
      }
      return values;
    });
    return [...new Map([...currentValues, ...editedValues])]
      .filter(([key]) => !baseValues.has(key) || (currentValues.has(key) && editedValues.has(key)))
      .map(([, value]) => value);
  }
  // A tab of release 0.5.0 stores keys without their checks.
  const mergeKeys = (name: "hiddenItems" | "orderedItems" | "viewedItems", maxCount: number) =>
    new Set(
      mergeLists(
        (each) => each[name],
        (key) => key >>> 0,
      ).slice(-maxCount),
    );
  const isIncluded =
    getCommitId(edited) !== getCommitId(base) && getCommitId(edited) === getCommitId(current);
  if (isIncluded || edited.historyId !== current.historyId) return current;
  const { featureSpace } = current;
  const listCurrentEvents = (each: Behaviour) =>
    listEvents(each.history).map((event) => (each.featureSpace === featureSpace ? event : dropVector(event)));
  const chooseLatest = (name: "previousTiles" | "reservation" | "trainingId" | "page") =>
    `${edited[name]}` === `${base[name]}` ? current : edited;
  const { trainingId } = chooseLatest("trainingId");
  return {
    ...chooseLatest("previousTiles"),
    featureSpace,
    trainingId,
    reservation: chooseLatest("reservation").reservation,
    page: chooseLatest("page").page,
    // A tab of release 0.5.0 stores events without their consent codes.
    history: addEvents(
      EMPTY_HISTORY,
      mergeLists(listCurrentEvents, (event) => encodeEvent({ ...event, consentCode: 0 })),
    ),
    hiddenItems: mergeKeys("hiddenItems", MAX_HIDDEN_COUNT),
    orderedItems: mergeKeys("orderedItems", MAX_ORDERED_COUNT),
    viewedItems: mergeKeys("viewedItems", MAX_STORED_VIEW_COUNT),
    impressions: mergeImpressions(current.impressions, base.impressions, edited.impressions),
    log: sortByAge(
      mergeLists((each) =>
        each.featureSpace === featureSpace && each.trainingId === trainingId ? each.log : [],
      ),
    ).slice(-MAX_LOG_LENGTH),
  };
}

/** Return the history of `record` with the edits that follow it, or undefined if it is missing or corrupt. */
export function decodeHistory(record: Uint8Array = NO_BYTES, appliesEdits = true): Behaviour | undefined {
  const takeBehaviour = (key?: number[]) =>
    readOrSkip(() => {
      const frames = record;
      [, record] = readFrame(frames);
      return decodeBehaviour(frames.subarray(0, frames.length - record.length), key);
    });
  let behaviour = decodeBehaviour(record);
  if (behaviour) return behaviour;
  behaviour = takeBehaviour();
  const key = behaviour && findKey(behaviour);
  for (
    let base, edited;
    appliesEdits && behaviour && (base = takeBehaviour(key)) && (edited = takeBehaviour(key));
  )
    behaviour = applyEdit(behaviour, base, edited);
  return behaviour;
}

/** With `hasOlderWriter`, the edit holds nothing readable that this writer's reset or withdrawal must erase. */
export function encodeEdit(
  base: Behaviour,
  edited: Behaviour,
  hasOlderWriter = false,
  key?: ImpressionCount,
): Uint8Array {
  if (hasOlderWriter) {
    // A withdrawal keeps the key. Another `trainingId` empties the stored log, whose events an upload may have used.
    const impressions = edited.impressions.filter((each) => !isKey(each));
    edited = { ...edited, impressions, log: [], trainingId: 2 ** 32 * Math.random() };
    base = { ...base, log: [] };
  }
  return joinBytes([encodeBehaviour(base, key), encodeBehaviour(edited, key)]);
}

/**
 * Return the record of `behaviour`, and an edit that applies only if a tab that has not loaded the record overwrites it.
 * Without the stored `key`, the record gets a new one. That tab would erase it, so the edit is then not encrypted.
 */
export function encodeRecoverableHistory(
  base: Behaviour,
  behaviour: Behaviour,
  commitId: number,
  key?: ImpressionCount,
): Uint8Array[] {
  const [first, second, third] = crypto.getRandomValues(new Uint32Array(3));
  const impressions = behaviour.impressions
    .filter((each) => each[0] !== 0 && !isKey(each))
    .slice(2 - MAX_RULE_COUNT);
  impressions.push([0, commitId, 1], key ?? [first, second, (third | MIN_KEY_COUNT) >>> 0]);
  const edited = { ...behaviour, impressions };
  // The edit must hold nothing that a reset has erased.
  if (base.historyId !== edited.historyId) base = NO_BEHAVIOUR;
  return [encodeBehaviour(edited), encodeEdit(base, edited, true, key)];
}
