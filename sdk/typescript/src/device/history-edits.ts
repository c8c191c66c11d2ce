/** The changes of a tab that could not replace the stored history. An edit is the history before them and after them. */

import {
  type Behaviour,
  MAX_HIDDEN_COUNT,
  MAX_ORDERED_COUNT,
  decodeBehaviour,
  encodeBehaviour,
} from "./behaviour.js";
import { EMPTY_HISTORY, addEvents, dropVector, listEvents } from "../model/history.js";
import { MAX_LOG_LENGTH, encodeEvent } from "../model/training-log.js";
import { NO_BYTES, joinBytes, readFrame, readOrSkip } from "../protocol/framing.js";
import { MAX_RULE_COUNT } from "../protocol/messages.js";

/** Apply to `current` what changed from `base` to `edited`. Applying it twice has the same result. */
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
  if (edited.historyId !== current.historyId) return current;
  const isSameSpace = edited.featureSpace === current.featureSpace;
  const listCurrentEvents = (each: Behaviour) =>
    listEvents(each.history).map((event) =>
      each.featureSpace === current.featureSpace ? event : dropVector(event),
    );
  return {
    ...current,
    history: addEvents(EMPTY_HISTORY, mergeLists(listCurrentEvents, encodeEvent)),
    hiddenItems: new Set(mergeLists((each) => each.hiddenItems).slice(-MAX_HIDDEN_COUNT)),
    orderedItems: new Set(mergeLists((each) => each.orderedItems).slice(-MAX_ORDERED_COUNT)),
    impressions: mergeLists((each) => each.impressions).slice(-MAX_RULE_COUNT),
    log:
      isSameSpace && edited.trainingId === current.trainingId
        ? mergeLists((each) => each.log).slice(-MAX_LOG_LENGTH)
        : current.log,
  };
}

/** Return the history of `record` with the edits that follow it, or undefined if it is missing or corrupt. */
export function decodeHistory(record: Uint8Array = NO_BYTES): Behaviour | undefined {
  const takeBehaviour = () =>
    readOrSkip(() => {
      const frames = record;
      [, record] = readFrame(frames);
      return decodeBehaviour(frames.subarray(0, frames.length - record.length));
    });
  let behaviour = decodeBehaviour(record);
  if (behaviour) return behaviour;
  behaviour = takeBehaviour();
  for (let base, edited; behaviour && (base = takeBehaviour()) && (edited = takeBehaviour());)
    behaviour = applyEdit(behaviour, base, edited);
  return behaviour;
}

/** Return the edit that turns the stored `record` into `history`, unless `record` is missing or corrupt. */
export function encodeEdit(record: Uint8Array | undefined, history: Uint8Array): Uint8Array | undefined {
  const base = decodeHistory(record);
  return base && joinBytes([encodeBehaviour(base), history]);
}
