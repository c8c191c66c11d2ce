/** Merging the changes of tabs that closed during a conflict. */

import { expect, test } from "vitest";
import { type Behaviour, NO_BEHAVIOUR, encodeBehaviour } from "../src/device/behaviour.js";
import { Feed } from "../src/device/feed.js";
import { decodeHistory, encodeEdit, encodeRecoverableHistory } from "../src/device/history-edits.js";
import { addEvents, createEvent, listEvents } from "../src/model/history.js";
import { countUpload, encodeEvent } from "../src/model/training-log.js";
import { joinBytes } from "../src/protocol/framing.js";
import { createExternalItem } from "../src/protocol/items.js";

const encodeViews = (itemIds: number[], fields: Partial<Behaviour> = {}) => {
  const events = itemIds.map((each) => createEvent(createExternalItem(`${each}`, "", "", ""), "view", 1));
  return encodeBehaviour({ ...NO_BEHAVIOUR, history: addEvents(NO_BEHAVIOUR.history, events), ...fields });
};
const listViews = (...records: Uint8Array[]) =>
  listEvents(decodeHistory(joinBytes(records))!.history).map(({ item }) => item.identifierCode);

const EDIT = joinBytes([encodeViews([1]), encodeViews([1, 1, 3])]);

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

function mergeFields(...fields: Partial<Behaviour>[]): Behaviour {
  const [current, base, edited] = fields.map((each) => ({ ...NO_BEHAVIOUR, ...each }));
  return decodeHistory(joinBytes([encodeBehaviour(current), encodeEdit(base, edited)]))!;
}

test.each([
  { current: [5, 3], base: [5, 1], edited: [5, 2], expected: [5, 4] },
  { current: [5, 2], base: [5, 1], edited: [5, 2], expected: [5, 3] },
  { current: [5, 3], base: [5, 1], edited: [5, 1], expected: [5, 3] },
  { current: [6, 1], base: [6, 1], edited: [5, 2], expected: [5, 2] },
  { current: [6, 1], base: [5, 1], edited: [5, 2], expected: [6, 1] },
  { current: [5, 3], base: [5, 2], edited: [6, 1], expected: [6, 1] },
])("the days and impression counts $current and $edited of two tabs merge to $expected", (counts) => {
  const [current, base, edited, expected] = Object.values(counts).map(
    ([day, tileCount]): Partial<Behaviour> => ({ impressions: [[9, day, tileCount]] }),
  );
  expect(mergeFields(current, base, edited)).toMatchObject(expected);
});

test("an edit replaces the reservation only if it has changed it", () => {
  expect(mergeFields({}, {}, { reservation: [4, 3, 12] }).reservation).toEqual([4, 3, 12]);
  expect(mergeFields({ reservation: [4, 3, 12] }, {}, {}).reservation).toEqual([4, 3, 12]);
});

test("a commit is applied again only if an older tab has overwritten it without loading it", () => {
  const [record, edit] = encodeRecoverableHistory(
    NO_BEHAVIOUR,
    { ...NO_BEHAVIOUR, hiddenItems: new Set([1]) },
    77,
  );
  const listAfterOverwrite = (loaded: Behaviour) => [
    ...decodeHistory(joinBytes([encodeBehaviour({ ...loaded, hiddenItems: new Set([2]) }), edit]))!
      .hiddenItems,
  ];
  expect([NO_BEHAVIOUR, decodeHistory(record)!].map(listAfterOverwrite)).toEqual([[2, 1], [2]]);
});

test("another tab's save keeps a hidden item that precedes 2,000 unsaved events", () => {
  const feed = new Feed(undefined!);
  feed.changeExclusion("hiddenItems", "lamp", 1);
  for (let index = 0; index < 2000; index++) feed.recordView("sofa", createExternalItem("sofa", "", "", ""));
  feed.importBehaviour(NO_BEHAVIOUR);
  expect(feed.behaviour.hiddenItems.size).toBe(1);
});

test.fails("an older tab that has missed the commits of two tabs overwrites neither", () => {
  const [first, second] = [[1], [1, 2]].map((each) => ({ ...NO_BEHAVIOUR, hiddenItems: new Set(each) }));
  const [, edit] = encodeRecoverableHistory(first, second, 77);
  expect(decodeHistory(joinBytes([encodeBehaviour(NO_BEHAVIOUR), edit]))!.hiddenItems.size).toBe(2);
});

test("the merged log ends with the events that no upload has used", () => {
  const [first, second, unused] = ["1", "2", "3"].map((each) =>
    encodeEvent(createEvent(createExternalItem(each, "", "", ""), "view", 1)),
  );
  const used = countUpload([first, second]);
  expect(mergeFields({ log: [first, unused] }, { log: [first] }, { log: used }).log).toEqual([
    ...used,
    unused,
  ]);
});
