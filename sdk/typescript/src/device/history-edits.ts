/** The changes of a tab that could not replace the stored history. An edit is the history before them and after them. */

import {
  type Behaviour,
  MAX_HIDDEN_COUNT,
  MAX_ORDERED_COUNT,
  NO_BEHAVIOUR,
  decodeBehaviour,
  encodeBehaviour,
} from "./behaviour.js";
import { EMPTY_HISTORY, addEvents, dropVector, listEvents } from "../model/history.js";
import { MAX_LOG_LENGTH, encodeEvent, sortByAge } from "../model/training-log.js";
import { NO_BYTES, joinBytes, readFrame, readOrSkip } from "../protocol/framing.js";
import { MAX_RULE_COUNT } from "../protocol/messages.js";
import { mergeImpressions } from "./campaigns.js";

/** It is stored as the day of an impression of campaign 0, which release 0.3.0 keeps when it saves a history. */
const getCommitId = ({ impressions }: Behaviour) => impressions.find(([campaignId]) => campaignId === 0)?.[1];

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
  const isIncluded =
    getCommitId(edited) !== getCommitId(base) && getCommitId(edited) === getCommitId(current);
  if (isIncluded || edited.historyId !== current.historyId) return current;
  const { featureSpace } = current;
  const listCurrentEvents = (each: Behaviour) =>
    listEvents(each.history).map((event) => (each.featureSpace === featureSpace ? event : dropVector(event)));
  const chooseLatest = (name: "previousTiles" | "reservation" | "trainingId") =>
    `${edited[name]}` === `${base[name]}` ? current : edited;
  const { trainingId } = chooseLatest("trainingId");
  return {
    ...chooseLatest("previousTiles"),
    featureSpace,
    trainingId,
    reservation: chooseLatest("reservation").reservation,
    history: addEvents(EMPTY_HISTORY, mergeLists(listCurrentEvents, encodeEvent)),
    hiddenItems: new Set(mergeLists((each) => each.hiddenItems).slice(-MAX_HIDDEN_COUNT)),
    orderedItems: new Set(mergeLists((each) => each.orderedItems).slice(-MAX_ORDERED_COUNT)),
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
  const takeBehaviour = () =>
    readOrSkip(() => {
      const frames = record;
      [, record] = readFrame(frames);
      return decodeBehaviour(frames.subarray(0, frames.length - record.length));
    });
  let behaviour = decodeBehaviour(record);
  if (behaviour) return behaviour;
  behaviour = takeBehaviour();
  for (let base, edited; appliesEdits && behaviour && (base = takeBehaviour()) && (edited = takeBehaviour());)
    behaviour = applyEdit(behaviour, base, edited);
  return behaviour;
}

export const encodeEdit = (base: Behaviour, edited: Behaviour) =>
  joinBytes([base, edited].map(encodeBehaviour));

/** Return the record of `behaviour`, and an edit that applies only if a tab that has not loaded the record overwrites it. */
export function encodeRecoverableHistory(
  base: Behaviour,
  behaviour: Behaviour,
  commitId: number,
): Uint8Array[] {
  const impressions = behaviour.impressions
    .filter(([campaignId]) => campaignId !== 0)
    .slice(1 - MAX_RULE_COUNT);
  impressions.push([0, commitId, 1]);
  const edited = { ...behaviour, impressions };
  // The edit must hold nothing that a reset or a withdrawal has erased.
  if (base.historyId !== edited.historyId) base = NO_BEHAVIOUR;
  if (edited.log.length === 0 || base.trainingId !== edited.trainingId) base = { ...base, log: [] };
  return [encodeBehaviour(edited), encodeEdit(base, edited)];
}
