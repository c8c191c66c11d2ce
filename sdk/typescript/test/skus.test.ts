/** Every call that names an item accepts the SKU of one of its variants, and sends no request for it. */

import { expect, test } from "vitest";
import { CHECKS, SKUS } from "../src/device/library.js";
import { encodeText, hashText } from "../src/protocol/framing.js";
import { restartWithParts } from "./earlier-blocks.js";
import { createItems, createRange, createSlate } from "./gateway.js";
import { failNetwork, phone, runFor } from "./phone.js";

const listNextIds = (count = 2000) => phone.device.getNextTiles(count).map((tile) => tile.itemId);

const createProduct = (slot: number, skuList: string) =>
  createItems([slot], encodeText(`\0${slot}\tTee\tc${slot % 10}\t\t\t\trating\x1f4\x1f${skuList}`));

/** Sync a library of 100 items, of which some have these SKU lists. */
async function syncProducts(skuLists: Record<number, string>) {
  const products = Object.entries(skuLists).map(([slot, skuList]) => createProduct(+slot, skuList));
  phone.slate = createSlate({ updates: [createItems(createRange(0, 100)), ...products] });
  phone.answer = phone.serve;
  phone.device.requestSync();
  await runFor(80);
}

async function restartOffline() {
  phone.answer = failNetwork;
  await phone.restart();
}

const CALL_NAMES = [
  "recordOrder",
  "hideItem",
  "recordView",
  "recordCartAddition",
  "recordSearchClick",
] as const;
for (const arrivesLater of [false, true])
  test.each(CALL_NAMES)(
    `%s of a SKU leaves its product out, arrives later: ${arrivesLater}`,
    async (name) => {
      await syncProducts(arrivesLater ? {} : { 3: "0-M 1S" });
      const requestCount = phone.sent.length;
      phone.device[name]("3-S");
      await runFor(1);
      expect(phone.sent).toHaveLength(requestCount);
      await syncProducts({ 3: "0-M 1S" });
      await restartOffline();
      const itemIds = listNextIds();
      expect([itemIds.length, itemIds.includes("3")]).toEqual([99, false]);
    },
  );

test("a view of a SKU is a view of its product", async () => {
  await syncProducts({ 3: "0-M 1S", 4: "#0mNIiA", 5: "-A\x1eB" });
  await restartOffline();
  for (const name of ["3-S", "'123.0", "A  B"]) phone.device.recordCartAddition(name);
  const { interests } = phone.device["client"].feed.behaviour.history;
  expect(interests.map(({ item }) => item.itemNumber)).toEqual([3, 4, 5]);
});

test.each(["3", "3-S", "3-M"])("the name %s unhides a product that was hidden by SKU", async (name) => {
  await syncProducts({});
  phone.device.hideItem("3-S");
  await syncProducts({ 3: "0-M 1S" });
  phone.device.unhideItem(name);
  expect(listNextIds()).toContain("3");
});

test("an identifier precedes a SKU, and a shared SKU names nothing", async () => {
  await syncProducts({ 3: "-7 -shared", 4: "-shared" });
  phone.device.recordOrder("7");
  phone.device.recordOrder("shared");
  expect(
    listNextIds()
      .filter((itemId) => ["3", "4", "7"].includes(itemId))
      .sort(),
  ).toEqual(["3", "4"]);
});

test("the order of a new variant removes the displayed tile", async () => {
  await syncProducts({});
  const tile = phone.device.getNextTiles(100).find(({ itemId }) => itemId === "3")!;
  phone.device.recordOrder("3-XL");
  expect(phone.device.refreshTile(tile)).toBeDefined();
  await syncProducts({ 3: "0-XL" });
  expect(phone.device.refreshTile(tile)).toBeUndefined();
});

test("related items are named and recognized by SKU", async () => {
  await syncProducts({ 93: "0-M" });
  const lamps = [1, 2].map((index) => ({
    item_id: `lamp-${index}`,
    item_number: 900 + index,
    sku_list: "0-S",
  }));
  phone.device.recordOrder("lamp-1-S");
  phone.device.setRelatedItems(["93-M", ...lamps]);
  await restartOffline();
  const tiles = phone.device.getNextTiles(2);
  expect(tiles.map((tile) => tile.itemId)).toEqual(["93", "lamp-2"]);
  phone.device.recordOrder("lamp-2-S");
  expect(phone.device.refreshTile(tiles[1])).toBeUndefined();
});

test("a list of 4,096 SKUs arrives after the display fields", async () => {
  const codes = Uint32Array.from(createRange(0, 4096), (index) => hashText(`sku-${index}`));
  const digits = encodeText(Buffer.from(codes.buffer).toString("base64url"));
  const product = {
    ...createItems([3], encodeText("\x013\tTee\t\t\t\t/\x03\t%o#")),
    skuCodes: [{ slot: 3, digits }],
  };
  phone.slate = createSlate({ updates: [createItems(createRange(0, 100)), product] });
  phone.answer = phone.serve;
  phone.device.requestSync();
  await runFor(80);
  await restartOffline();
  phone.device.recordOrder("unknown");
  const tile = phone.device.getNextTiles(100).find(({ itemId }) => itemId === "3")!;
  expect(phone.device.refreshTile(tile)).toBeDefined();
  phone.device.recordOrder("sku-4095");
  expect(phone.device.refreshTile(tile)).toBeUndefined();
});

test("a product with only a filter is left out once an unknown name passes it", async () => {
  await syncProducts({ 3: "%o#", 4: "%0#" });
  phone.device.recordOrder("7");
  const tile = phone.device.getNextTiles(100).find(({ itemId }) => itemId === "3")!;
  expect(phone.device.refreshTile(tile)).toBeDefined();
  phone.device.recordOrder("unknown");
  expect(phone.device.refreshTile(tile)).toBeUndefined();
  await restartOffline();
  expect(listNextIds().filter((itemId) => ["3", "4"].includes(itemId))).toEqual(["4"]);
});

test("the library of an earlier SDK resolves SKUs after the upgrade", async () => {
  await syncProducts({ 3: "0-M", 4: "0-M" });
  await restartWithParts(SKUS);
  phone.device.recordOrder("3-M");
  const itemIds = listNextIds();
  expect([itemIds.length, itemIds.includes("3")]).toEqual([99, false]);
  phone.slate = createSlate({ keptBlockCount: 1, updates: [] });
  phone.answer = phone.serve;
  phone.device.requestSync();
  await runFor(5);
  await restartOffline();
  phone.device.recordView("4-M");
  expect(phone.device["client"].feed.behaviour.history.interests[0].item.itemNumber).toBe(4);
});

test.each([SKUS, CHECKS])("a library with %i parts resolves SKUs offline", async (partCount) => {
  await syncProducts({ 3: "0-M", 4: "0-M" });
  await restartWithParts(partCount);
  expect(phone.device.getSimilarTiles("3-M", 9).map((tile) => tile.category)).toEqual(Array(9).fill("c3"));
  phone.device.hideItem("4-M");
  expect(phone.device.rankItems(["4", "5"], { orderWeight: 100 })).toEqual(["5", "4"]);
});

test.each(["3", "3-S"])("a SKU is ranked last if %s was hidden before its product arrived", async (name) => {
  phone.device.hideItem(name);
  await syncProducts({ 3: "0-M 1S" });
  expect(phone.device.rankItems(["3-M", "4"], { orderWeight: 100 })).toEqual(["4", "3-M"]);
});

/** These identifiers have one CRC-32. */
const COLLIDING_IDS = ["plumless", "buckeroo"];

async function syncCollidingItems() {
  const updates = COLLIDING_IDS.map((itemId, slot) => createItems([slot], encodeText(`\0${itemId}`)));
  phone.slate = createSlate({ updates });
  phone.device.requestSync();
  await runFor(80);
}

for (const lacksChecks of [false, true])
  test.each(CALL_NAMES)(
    `%s leaves out only one of two colliding identifiers, blocks of 0.5.0: ${lacksChecks}`,
    async (name) => {
      phone.device[name](COLLIDING_IDS[0]);
      await syncCollidingItems();
      await (lacksChecks ? restartWithParts(CHECKS) : restartOffline());
      expect(listNextIds()).toEqual([COLLIDING_IDS[1]]);
      await restartOffline();
      expect(
        phone.device
          .openSurface("page")
          .getNextTiles(9)
          .map((tile) => tile.itemId),
      ).toEqual([COLLIDING_IDS[1]]);
    },
  );

test("a key without a check, as release 0.5.0 stored it, hides its item until that is unhidden", async () => {
  await syncProducts({ 4: "0-M" });
  phone.device["client"].feed.changeBehaviour(() => ({
    hiddenItems: new Set(["3", "4-M"].map((name) => hashText(name))),
  }));
  await restartOffline();
  expect(phone.device.rankItems(["3", "4", "5"], { orderWeight: 100 })).toEqual(["5", "3", "4"]);
  expect(listNextIds()).toHaveLength(98);
  for (const name of ["3", "4"]) phone.device.unhideItem(name);
  expect(listNextIds().sort()).toEqual(["3", "4"]);
});
