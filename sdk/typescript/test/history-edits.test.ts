/** Merging the changes of tabs that closed during a conflict. */

import { expect, test } from "vitest";
import { type Behaviour, NO_BEHAVIOUR, encodeBehaviour } from "../src/device/behaviour.js";
import { decodeHistory, encodeEdit } from "../src/device/history-edits.js";
import { addEvents, createEvent, listEvents } from "../src/model/history.js";
import { joinBytes } from "../src/protocol/framing.js";
import { createExternalItem } from "../src/protocol/items.js";

const encodeViews = (itemIds: number[], fields: Partial<Behaviour> = {}) => {
  const events = itemIds.map((each) => createEvent(createExternalItem(`${each}`, "", "", ""), "view", 1));
  return encodeBehaviour({ ...NO_BEHAVIOUR, history: addEvents(NO_BEHAVIOUR.history, events), ...fields });
};
const listViews = (...records: Uint8Array[]) =>
  listEvents(decodeHistory(joinBytes(records))!.history).map(({ item }) => item.identifierCode);

const EDIT = encodeEdit(encodeViews([1]), encodeViews([1, 1, 3]))!;

test.each([1, 2])("an edit that is stored %i times adds each of its events once", (count) => {
  expect(listViews(encodeViews([1, 2]), ...Array(count).fill(EDIT))).toEqual([1, 2, 1, 3]);
});

test("an edit applies after a change of the feature space", () => {
  expect(listViews(encodeViews([1, 2], { featureSpace: "other" }), EDIT)).toEqual([1, 2, 1, 3]);
});

test("an edit from before a reset, or a truncated one, is ignored", () => {
  expect(listViews(encodeViews([2], { historyId: 7 }), EDIT)).toEqual([2]);
  expect(listViews(encodeViews([1, 2]), EDIT.subarray(0, -1))).toEqual([1, 2]);
});
