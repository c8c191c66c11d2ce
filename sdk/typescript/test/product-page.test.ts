/** Views outside the feed, and the related items that come with a product page. */

import { expect, test, vi } from "vitest";
import { type SlateOptions, createSlate } from "./gateway.js";
import { Phone, phone, runFor } from "./phone.js";

const LAMP = { item_id: "lamp", item_number: 900_000, title: "Lamp", regular_price: "30", sale_price: "25" };

const listNextIds = (count = 2000) => phone.device.getNextTiles(count).map((tile) => tile.itemId);

test("an item that was viewed since the previous session is left out", async () => {
  const itemIds = (await phone.listOrder()).slice(0, 3);
  phone.device.recordView(itemIds[0]);
  await phone.device.endSession();
  phone.device.recordView(itemIds[1]);
  phone.device.startSession();
  phone.device.recordView(itemIds[2]);
  expect(listNextIds().filter((itemId) => itemIds.includes(itemId))).toEqual([itemIds[0]]);
});

test("four related items lead the feed, unless they are hidden, repeated or outdated", async () => {
  const [displayedId] = await phone.listOrder();
  const lamps = [1, 2, 3, 4, 5].map((index) => ({ item_id: `lamp-${index}`, item_number: 900_000 + index }));
  phone.device.hideItem("lamp-1");
  phone.device.setRelatedItems([LAMP, "unknown", displayedId, LAMP, ...lamps]);
  const [lamp] = phone.device.getNextTiles(1);
  phone.device.recordTap(JSON.parse(JSON.stringify(lamp)));
  expect(lamp).toMatchObject({ title: "Lamp", price: "25" });
  expect(listNextIds(4)).toEqual(["lamp-2", "lamp-3", "lamp-4", expect.not.stringContaining("lamp")]);
  phone.device.setRelatedItems(lamps);
  await runFor(301);
  expect(listNextIds(4)).not.toContain("lamp-5");
  expect(() => phone.device.setRelatedItems([{ ...LAMP, sale_price: "free" }])).toThrow("items must be");
});

test("the sale of a related item ends", async () => {
  await phone.listOrder();
  const lamp = { ...LAMP, sale_end: Math.floor(Date.now() / 1000) + 20 };
  phone.device.setRelatedItems([lamp, { ...lamp, item_id: "other", item_number: 900_001 }]);
  const [tile] = phone.device.getNextTiles(1);
  expect(phone.device.refreshTile(tile)?.price).toBe("25");
  await runFor(21);
  expect(phone.device.refreshTile(tile)).toBeUndefined();
  expect(phone.device.getNextTiles(1)).toMatchObject([{ itemId: "other", price: "30" }]);
});

test("a sync withdraws the unavailable tiles outside the library", async () => {
  const createLamp = (index: number, catalog_revision = 1) => ({
    item_id: `lamp-${index}`,
    item_number: 900_000 + index,
    catalog_revision,
  });
  const sync = async (catalogRevision: number, withdrawalStartRevision: number, indexes: number[]) => {
    const withdrawnItemNumbers = new Uint8Array(Uint32Array.from(indexes, (each) => 900_000 + each).buffer);
    phone.slate = createSlate({ catalogRevision, withdrawalStartRevision, withdrawnItemNumbers });
    await runFor(76);
    return tiles.filter((tile) => phone.device.refreshTile(tile)).map((tile) => tile.itemId);
  };
  await phone.listOrder();
  phone.device.setRelatedItems([1, 2, 3, 4, 5].map((index) => createLamp(index)));
  const tiles = phone.device.getNextTiles(3);
  expect(await sync(2, 0, [1, 4])).toEqual(["lamp-2", "lamp-3"]);
  expect(await sync(3, 2, [2])).toEqual(["lamp-3"]);
  expect(listNextIds(1)).toEqual(["lamp-5"]);
  expect(await sync(9, 5, [])).toEqual([]); // The list omits revisions 4 and 5.
  phone.device.setRelatedItems([createLamp(4, 9)]);
  expect(listNextIds(1)).toEqual(["lamp-4"]);
});

test("a tile outside the library stays while thousands of other offers change", async () => {
  await phone.listOrder();
  phone.device.setRelatedItems(
    [1999, 2000, 4000].map((item_number) => ({
      item_id: `lamp-${item_number}`,
      item_number,
      catalog_revision: 1,
    })),
  );
  const tiles = phone.device.getNextTiles(3);
  const sync = async (catalogRevision: number, earlierWithdrawals: Uint8Array) => {
    phone.slate = createSlate({
      catalogRevision,
      withdrawalStartRevision: catalogRevision,
      earlierWithdrawals,
      earlierWithdrawalStartRevision: catalogRevision - 1,
    });
    await runFor(76);
    return tiles.filter((tile) => phone.device.refreshTile(tile)).map((tile) => tile.itemId);
  };
  const first2000Items = Uint8Array.of(0x80, 0xf4, 0x03, ...Array<number>(250).fill(0xff));
  expect(await sync(2, first2000Items)).toEqual(["lamp-2000", "lamp-4000"]);
  expect(await sync(3, Uint8Array.of(32 + 11, 0xfa, 0x10))).toEqual(["lamp-4000"]); // Only item 2000.
  expect(await sync(4, new Uint8Array())).toEqual([]); // The list did not fit.
});

test("an available tile stays without its price after a shop-wide sale", async () => {
  await phone.listOrder();
  phone.device.setRelatedItems(
    [0, 1, 2, 3].map((each) => ({
      ...LAMP,
      item_id: `lamp-${each}`,
      item_number: each + 1998,
      catalog_revision: 1,
    })),
  );
  const tiles = phone.device.getNextTiles(4);
  const listPrices = () => tiles.map((tile) => phone.device.refreshTile(tile)?.price);
  const sync = async (catalogRevision: number, itemNumbers: number[], fields: SlateOptions) => {
    const withdrawnItemNumbers = new Uint8Array(Uint32Array.from(itemNumbers).buffer);
    phone.slate = createSlate({
      catalogRevision,
      withdrawalStartRevision: catalogRevision - 1,
      withdrawnItemNumbers,
      ...fields,
    });
    phone.device.requestSync();
    await runFor(5);
    return listPrices();
  };
  const stockChanges = Uint8Array.of(32 + 11, 0xfa, 0x10); // Only item 2000.
  expect(await sync(2, [1998, 2000], { stockStartRevision: 1, stockChanges })).toEqual([
    "",
    "25",
    undefined,
    "25",
  ]);
  expect(await sync(3, [2000], { stockStartRevision: 2 })).toEqual(["", "25", undefined, "25"]);
  expect(await sync(5, [], { stockStartRevision: 3 })).toEqual(["", "", undefined, ""]); // The prices have a gap.
  expect(await sync(6, [1999], {})).toEqual(["", undefined, undefined, ""]);
  await phone.restart();
  expect(listPrices()).toEqual(["", undefined, undefined, ""]);
  expect(phone.device.refreshTile(tiles[0])).toMatchObject({ regularPrice: "", salePrice: "" });
  expect(await sync(9, [], { stockStartRevision: 7 })).toEqual(Array(4).fill(undefined));
});

test("a view's category and brand are normalized like the catalog's", () => {
  phone.device.recordView("lamp 1", { category: "Home > Desk lamps", brand: "Acme Light" });
  phone.device.recordView("lamp\x7f1", { category: "Home>Desk  lamps>", brand: "Acme\u00a0Light" });
  const [first, second] = phone.device["client"].feed.behaviour.history.interests;
  expect(second.item).toEqual(first.item);
});

test("after a restart, a cached product page loses only its withdrawn items", async () => {
  for (const catalogRevision of [1, 2, 3, 4]) {
    const withdrawnItemNumbers = new Uint8Array(Uint32Array.of(900_000 + catalogRevision).buffer);
    phone.slate = createSlate({
      catalogRevision,
      withdrawalStartRevision: catalogRevision - 1,
      withdrawnItemNumbers,
    });
    phone.device.requestSync();
    await runFor(5);
  }
  await phone.restart();
  const lamp = { ...LAMP, catalog_revision: 1 };
  phone.device.setRelatedItems([{ ...lamp, item_id: "withdrawn", item_number: 900_002 }, lamp]);
  expect(listNextIds(1)).toEqual([LAMP.item_id]);
});

test("the ended sale of a related item does not return when the clock is set back", async () => {
  await phone.listOrder();
  const lamp = { ...LAMP, sale_end: Math.floor(Date.now() / 1000) - 100 };
  vi.setSystemTime(Date.now() - 3_600_000);
  phone.device.setRelatedItems([lamp]);
  expect(phone.device.getNextTiles(1)[0].price).toBe("30");
});

for (const hasUptime of [true, false])
  (hasUptime ? test : test.fails)(
    `a clock that is set forward ends no sale, uptime: ${hasUptime}`,
    async () => {
      let uptime = 0;
      await phone.restart(true, { getUptime: hasUptime ? () => uptime : undefined });
      await phone.listOrder();
      phone.device.setRelatedItems([{ ...LAMP, sale_end: Math.floor(Date.now() / 1000) + 100 }]);
      const [tile] = phone.device.getNextTiles(1);
      vi.setSystemTime(Date.now() + 200_000);
      expect(phone.device.refreshTile(tile)?.price).toBe("25");
      uptime += 200;
      expect(phone.device.refreshTile(tile)).toBeUndefined();
    },
  );

test("a clock that is set forward during a sync ends no sale", async () => {
  await phone.restart(true, { getUptime: () => 0 });
  const unixTime = Math.floor(Date.now() / 1000);
  phone.slate = createSlate({ unixTime });
  phone.answer = (...request) => (vi.setSystemTime(Date.now() + 200_000), phone.serve(...request));
  await phone.listOrder();
  phone.device.setRelatedItems([{ ...LAMP, sale_end: unixTime + 100 }]);
  expect(phone.device.getNextTiles(1)[0].price).toBe("25");
});

test("the related items of the previous region are dropped", async () => {
  phone.slate = createSlate({ libraryId: Uint8Array.of(1) });
  await phone.listOrder();
  phone.device.setRelatedItems([LAMP, { ...LAMP, item_id: "other", item_number: 900_001 }]);
  const [tile] = phone.device.getNextTiles(1);
  phone.slate = createSlate({ libraryId: Uint8Array.of(2) });
  await runFor(76);
  expect([tile.itemId, phone.device.refreshTile(tile)]).toEqual([LAMP.item_id, undefined]);
  expect(listNextIds(4)).not.toContain("other");
});

const createLamps = (count: number) =>
  Array.from({ length: count }, (_, index) => ({
    ...LAMP,
    item_id: `lamp-${index}`,
    item_number: 900_000 + index,
    image: `https://i.test/${"photo/".repeat(30)}${index}`,
    attributes: { colour: "grün" },
  }));

test("related items continue after each restart, and no image reveals their tiles", async () => {
  await phone.listOrder();
  phone.device.setRelatedItems(createLamps(32));
  expect(phone.device.getNextTiles(1)[0]).toMatchObject({ itemId: "lamp-0", canShowImage: true });
  await phone.restart();
  const expected = { itemId: "lamp-1", price: "25", attributes: { colour: "grün" }, canShowImage: false };
  expect(phone.device.getNextTiles(1)[0]).toMatchObject(expected);
  await phone.restart();
  expect(listNextIds(3)).toEqual(["lamp-2", "lamp-3", expect.not.stringContaining("lamp")]);
});

test.each<[string, () => unknown]>([
  ["nothing", () => {}],
  ["a timeout", () => runFor(301)],
  ["a reset", () => phone.device.reset()],
  ["an empty list", () => phone.device.setRelatedItems([])],
  ["a change of region", () => ((phone.slate = createSlate({ libraryId: Uint8Array.of(2) })), runFor(100))],
])("stored related items end with %s", async (cause, endPage) => {
  phone.slate = createSlate({ libraryId: Uint8Array.of(1) });
  phone.device.setRelatedItems([LAMP]);
  phone.device.startSession();
  await runFor(100);
  await endPage();
  await phone.restart();
  expect(listNextIds(10).includes("lamp")).toBe(cause === "nothing");
});

test.each([
  [1, "lamp-1"],
  [4, "lamp"],
])(
  "after %i tiles of its own list and another page's later list, a feed shows %s",
  async (count, expected) => {
    await phone.listOrder();
    phone.device.setRelatedItems(createLamps(8));
    listNextIds(count);
    await runFor(1);
    const other = await Object.assign(new Phone(), { storage: phone.storage }).restart();
    other.device.setRelatedItems([LAMP]);
    await other.device.close();
    expect(listNextIds(1)).toEqual([expected]);
  },
);

test("the size of the stored history does not depend on the related items", async () => {
  const sizes = new Set();
  for (const count of [0, 1, 32]) {
    phone.device.setRelatedItems(createLamps(count));
    await phone.restart();
    sizes.add((await phone.storage.load()).history.length);
  }
  expect(sizes.size).toBe(1);
});

test("a reloaded product page leads with the same related items", async () => {
  for (let index = 0; index < 3; index++) {
    await phone.restart();
    phone.device.startSession();
    await runFor(2);
    phone.device.recordView("1");
    phone.device.setRelatedItems(["200", "201", LAMP, "202"]);
    expect(listNextIds(12).slice(0, 4)).toEqual(["200", "201", "lamp", "202"]);
  }
});

test("the model ranks the last four pages' items once, until a timeout or a reset", async () => {
  const createPage = (firstNumber: number) =>
    Array.from({ length: 16 }, (_, index) => ({
      item_id: `lamp-${firstNumber + index}x`,
      item_number: 900_000 + firstNumber + index,
      popularity: 200,
    }));
  const countPageTiles = (count = 2000) =>
    phone.device.getNextTiles(count).filter((tile) => !tile.isInLibrary).length;
  phone.device.startSession();
  await runFor(2);
  for (const firstNumber of [0, 100, 200, 300, 400, 400])
    phone.device.setRelatedItems(createPage(firstNumber));
  phone.device.hideItem("lamp-305x");
  expect(countPageTiles()).toBe(63);
  await phone.device.endSession();
  phone.device.startSession();
  expect(countPageTiles()).toBe(0);
  for (const withdraw of [() => runFor(301), () => phone.device.reset()]) {
    for (const firstNumber of [500, 600]) phone.device.setRelatedItems(createPage(firstNumber));
    await withdraw();
    expect(countPageTiles()).toBe(0);
  }
});
