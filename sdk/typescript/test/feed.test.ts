import { expect, test } from "vitest";
import { BOOST, CampaignRule, FeedRules, PIN } from "../src/protocol/messages.js";
import { createItems, createRange, createSlate, selectSlots } from "./gateway.js";
import { phone, runFor } from "./phone.js";

const createRule = (campaignId: number, numbers: number[], fields: Partial<CampaignRule>) => ({
  ...CampaignRule.defaultValue,
  campaignId,
  itemNumbers: new Uint8Array(Uint32Array.from(numbers).buffer),
  label: "Ad",
  ...fields,
});

const getTiles = (count: number, batchSize: number) =>
  createRange(0, count / batchSize).flatMap(() => phone.device.getNextTiles(batchSize));

async function startSession(isRestarted: boolean) {
  await phone.device.endSession();
  if (isRestarted) await phone.restart();
  phone.device.startSession();
  await runFor(2);
}

test.each(createRange(0, 24))("3 of 12 tiles follow an interest with campaigns, case %i", async (index) => {
  const promoted = createRange(0, 256).filter((number) => number % 10 >= 5);
  const positions = [[], [12], [4, 9, 10, 11, 12]][index % 3];
  const campaigns = [
    createRule(1, promoted.slice(0, 5), { action: PIN, positions }),
    ...createRange(0, index % 7).map((boost) =>
      createRule(2 + boost, promoted.slice(5), { action: BOOST, interval: 1 + (index % 5) }),
    ),
  ];
  phone.slate = createSlate({ rules: { ...FeedRules.defaultValue, digest: Uint8Array.of(1), campaigns } });
  await startSession(false);
  phone.device.recordView("3");
  if (index % 2) await startSession(true);
  else phone.device.setRelatedItems(["215", "216", "217", "218"]);
  const tiles = getTiles(12, [1, 4, 12, 2][index % 4]);
  expect(tiles.filter((tile) => tile.category === "c3").length).toBeGreaterThanOrEqual(3);
  expect(positions.filter((position) => !tiles[position - 1].label)).toEqual([]);
});

test.each([false, true])(
  "a dwell brings its category after short sessions, restarts: %s",
  async (isRestarted) => {
    await startSession(false);
    let previous = phone.device.getNextTiles(1);
    const [dwelled] = previous;
    for (let index = 0; index < 12; index++) {
      phone.device.recordDwell(dwelled, 8000);
      await startSession(isRestarted);
      const tiles = getTiles(12, 4);
      expect(tiles.filter((tile) => tile.category === dwelled.category).length).toBeGreaterThanOrEqual(3);
      expect(tiles.filter((tile) => previous.some(({ itemId }) => itemId === tile.itemId))).toEqual([]);
      previous = tiles;
    }
  },
);

test("a session recognizes its tiles by identifier, whatever their numbers become", async () => {
  await startSession(false);
  phone.device.getNextTiles(1000);
  const createItem = (slot: number, itemNumber: number, identifier: number) => ({
    ...createItems([identifier]),
    ...selectSlots([slot]),
    attributes: createItems([itemNumber]).attributes,
  });
  phone.slate = createSlate({ keptBlockCount: 1, updates: [createItem(7, 900, 7), createItem(8, 8, 901)] });
  await runFor(100);
  expect(phone.device.getNextTiles(10).map((tile) => tile.itemId)).toEqual(["901"]);
});
