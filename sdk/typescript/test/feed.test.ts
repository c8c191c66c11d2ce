import { expect, test, vi } from "vitest";
import { TILE_BITMAP_LENGTH, decodeBehaviour, encodeBehaviour } from "../src/device/behaviour.js";
import { TileList } from "../src/index.js";
import { BOOST, CampaignRule, FeedRules, ItemTable, PIN } from "../src/protocol/messages.js";
import { encodeMessage } from "../src/protocol/wire.js";
import { createItems, createRange, createSlate, encodeLines, encodePlanes, selectSlots } from "./gateway.js";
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

const createItem = (slot: number, itemNumber: number, identifier: number) => ({
  ...createItems([identifier]),
  ...selectSlots([slot]),
  attributes: createItems([itemNumber]).attributes,
});

test.each([false, true])(
  "the previous session is avoided by identifier, restart: %s",
  async (isRestarted) => {
    phone.slate = createSlate({ isRerankingEnabled: false });
    await startSession(false);
    const previousIds = getTiles(40, 40).map((tile) => tile.itemId);
    const numbers = previousIds.map(Number);
    const updates = numbers.slice(0, 8).map((number) => createItem(number, 900 + number, number));
    updates.push(createItem(numbers[8], numbers[8], 800));
    phone.slate = createSlate({ isRerankingEnabled: false, keptBlockCount: 1, updates });
    await runFor(100);
    await startSession(isRestarted);
    const itemIds = getTiles(40, 4).map((tile) => tile.itemId);
    expect(itemIds.filter((itemId) => previousIds.includes(itemId))).toEqual([]);
    expect(itemIds).toContain("800");
  },
);

test("a bitmap of release 0.3.0 is read by item number", async () => {
  await startSession(false);
  await phone.device.close();
  const previousTiles = new Int32Array(TILE_BITMAP_LENGTH).fill(-1, 0, 6);
  const stored = decodeBehaviour((await phone.storage.load()).history)!;
  await phone.storage.commit({ history: encodeBehaviour({ ...stored, previousTiles }) });
  await startSession(true);
  expect(Math.min(...getTiles(40, 4).map((tile) => tile.item.itemNumber))).toBeGreaterThanOrEqual(192);
});

test("a session recognizes its tiles by identifier, whatever their numbers become", async () => {
  await startSession(false);
  phone.device.getNextTiles(1000);
  phone.slate = createSlate({ keptBlockCount: 1, updates: [createItem(7, 900, 7), createItem(8, 8, 901)] });
  await runFor(100);
  expect(phone.device.getNextTiles(10).map((tile) => tile.itemId)).toEqual(["901"]);
});

const createSale = (start: number, end: number) => {
  const now = Math.floor(Date.now() / 1000);
  const sale = {
    ...selectSlots([7]),
    salePrices: encodeLines(["1.00"]),
    salePeriods: encodePlanes([4, [now + start]], [4, [now + end]]),
  };
  return createSlate({ unixTime: now, updates: [createItems(createRange(0, 256)), sale] });
};
const findSaleTile = () => phone.device.getNextTiles(256).find(({ itemId }) => itemId === "7")!;

test("a list follows the start and the end of a sale within two seconds", async () => {
  phone.slate = createSale(10, 20);
  await startSession(false);
  const list = new TileList(phone.device, () => {});
  list.appendTiles(256);
  const prices = [];
  for (const seconds of [0, 10, 10]) {
    await runFor(seconds);
    prices.push(list.tiles.find(({ itemId }) => itemId === "7")!.price);
  }
  list.close();
  expect(prices).toEqual(["20.00", "1.00", "20.00"]);
});

test("an ended sale does not return when the clock is set back", async () => {
  phone.slate = createSale(-86400, 20);
  await startSession(false);
  const tile = findSaleTile();
  vi.setSystemTime(Date.now() - 3 * 3600_000);
  expect(phone.device.refreshTile(tile)!.price).toBe("1.00");
  await runFor(30);
  expect(phone.device.refreshTile(tile)!.price).toBe("20.00");
});

test("a response that is handled after a sleep does not prolong a sale", async () => {
  phone.slate = createSale(-100, 100);
  phone.answer = (...request) => (vi.setSystemTime(Date.now() + 3600_000), phone.serve(...request));
  await startSession(false);
  expect(findSaleTile().price).toBe("20.00");
});

test("a tile loses the label of a withdrawn campaign", async () => {
  const campaigns = [createRule(1, [7], { action: PIN, positions: [1] })];
  phone.slate = createSlate({ rules: { ...FeedRules.defaultValue, digest: Uint8Array.of(1), campaigns } });
  await startSession(false);
  const [tile] = phone.device.getNextTiles(1);
  expect(phone.device.refreshTile(tile)!.label).toBe("Ad");
  phone.slate = createSlate();
  await runFor(100);
  expect(phone.device.refreshTile(tile)!.label).toBe("");
});

test.each([false, true])("a reset ends the re-ranking switch if it is an arm's: %s", async (isByArm) => {
  phone.slate = createSlate({ isRerankingEnabled: false, isRerankingDisabledByArm: isByArm });
  await startSession(false);
  await phone.restart();
  expect(phone.device.getNextTiles(1)[0].isReranked).toBe(false);
  await phone.device.reset();
  expect(phone.device.getNextTiles(1)[0].isReranked).toBe(isByArm);
});

test.each([false, true])("a related item leads the next session, restart: %s", async (isRestarted) => {
  await startSession(false);
  phone.device.setRelatedItems(["215"]);
  await startSession(isRestarted);
  expect(phone.device.getNextTiles(1)[0].itemId).toBe("215");
});

test.each([true, false])("a new feature space with keepsPromotedItems %s", async (keepsPromotedItems) => {
  const campaigns = [createRule(1, [300], { action: PIN, positions: [1] })];
  const rules = { ...FeedRules.defaultValue, digest: Uint8Array.of(1), campaigns, promotedItemCount: 1 };
  const item = { ...createItems([300]), ...selectSlots([0]) };
  phone.slate = createSlate({ rules, promotedUpdates: encodeMessage(ItemTable, item) });
  await startSession(false);
  const { vector } = phone.device.getNextTiles(1)[0].item;
  const model = { version: 2, featureSpace: Uint8Array.of(9) };
  phone.slate = createSlate({ model, rules, keptBlockCount: 1, keepsPromotedItems });
  await runFor(80);
  await startSession(true);
  const [tile] = phone.device.getNextTiles(1);
  expect([phone.device.modelVersion, tile.itemId === "300"]).toEqual([2, keepsPromotedItems]);
  if (keepsPromotedItems)
    expect([vector.some(Boolean), tile.item.vector.some(Boolean)]).toEqual([true, false]);
});
