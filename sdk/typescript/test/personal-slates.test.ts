/** Personal slates, beyond the conformance vectors: their renewal, storage and erasure. */

import { expect, test, vi } from "vitest";
import { PersonalSlate } from "../src/device/personal-slate.js";
import { type Photo, PhotoCache, type PhotoStore } from "../src/device/photos.js";
import type { DeviceOptions } from "../src/index.js";
import { NO_BYTES, encodeFrame, encodeText, joinBytes } from "../src/protocol/framing.js";
import { createRange, createSlate } from "./gateway.js";
import { Phone, failNetwork, phone, restartClock, runFor } from "./phone.js";
import { OTHER_TOKEN, TOKEN } from "./support.js";

const NUMBERS = createRange(1000, 1010);
const RENEWED_TOKEN = `${TOKEN.slice(0, -4)}abcd`;

/** The item costs 1.00 EUR, and its number takes two bytes. */
function encodeRow(number: number, slot: number): Uint8Array {
  const display = encodeText(`\0${number}\tTee\tc${number % 10}\t\thttps://i.test/${number}`);
  const [itemNumber, features] = [[128 | (number & 127), number >> 7], new Uint8Array(9)];
  return Uint8Array.of(
    0,
    slot,
    0,
    ...itemNumber,
    ...features,
    100,
    ...encodeText("EUR"),
    display.length,
    ...display,
  );
}

function formatSlate(requestCursor: string, catalogRevision = 0): string {
  const slate = {
    requestCursor,
    cursor: `${catalogRevision}`,
    libraryId: NO_BYTES,
    dictionaryChecksum: 0,
    catalogRevision,
    isUpdate: false,
    scores: new Uint8Array(NUMBERS.length).fill(255),
    featureSpace: NO_BYTES,
    rows: joinBytes(NUMBERS.map(encodeRow)),
    priceSchedules: [],
  };
  return Buffer.from(encodeFrame(PersonalSlate, slate)).toString("base64url");
}

const fetchSlate = ({ device } = phone) => formatSlate(device.getPersonalSlateStatus().cursor);

function countPersonalTiles({ device } = phone): number {
  device.invalidateTiles();
  return device.getNextTiles(1000).filter(({ itemId }) => Number(itemId) >= NUMBERS[0]).length;
}

async function setSlateAndGoOffline() {
  await phone.runSession(2, 0);
  expect(await phone.device.setPersonalSlate(fetchSlate())).toBe(true);
  phone.answer = failNetwork;
}

test("the items lead the feed, and reach surfaces and the prefetched images, offline and after a restart", async () => {
  await setSlateAndGoOffline();
  await phone.restart();
  phone.device.startSession();
  expect(phone.device.getNextTiles(5).filter(({ itemId }) => NUMBERS.includes(Number(itemId)))).toHaveLength(
    5,
  );
  expect(phone.device.openSurface("page", { category: "c3" }).getNextTiles(1)[0].itemId).toBe("1003");
  expect(phone.fetchImages(false).indexOf("https://i.test/1009")).toBe(16 + 9);
});

test.each<[string, () => Promise<unknown>, boolean, Partial<DeviceOptions>]>([
  ["a logout", () => phone.device.reset(), true, {}],
  ["a withdrawal of consent", () => phone.device.setConsent(false), false, {}],
  ["another identity", () => phone.device.setToken(OTHER_TOKEN), true, { token: OTHER_TOKEN }],
  ["a start without consent", () => phone.restart(false), false, {}],
])(
  "%s erases the slate, and one that was being fetched is ignored",
  async (_, erase, hasConsent, options) => {
    await setSlateAndGoOffline();
    const lateSlate = fetchSlate();
    await erase();
    await runFor(1);
    expect([countPersonalTiles(), phone.storage.records.personalSlate?.length ?? 0]).toEqual([0, 0]);
    await phone.restart(hasConsent, options);
    await phone.device.setConsent(true);
    await phone.device.setToken(options.token ?? RENEWED_TOKEN);
    expect(await phone.device.setPersonalSlate(lateSlate)).toBe(false);
    expect(countPersonalTiles()).toBe(0);
    expect(await phone.device.setPersonalSlate(fetchSlate())).toBe(true);
    expect(countPersonalTiles()).toBe(NUMBERS.length);
  },
);

test("an erasure takes effect before its commit, and leaves no cursor", async () => {
  await setSlateAndGoOffline();
  const erasing = phone.device.reset();
  expect(countPersonalTiles()).toBe(0);
  expect(phone.device.getPersonalSlateStatus()).toEqual({ cursor: "", itemCount: 0, needsRenewal: false });
  await erasing;
});

test("another tab gets the slate, and its erasure", async () => {
  const tab = await Object.assign(new Phone(), { storage: phone.storage }).restart();
  await setSlateAndGoOffline();
  expect(countPersonalTiles(tab)).toBe(NUMBERS.length);
  await phone.device.setConsent(false);
  expect(countPersonalTiles(tab)).toBe(0);
  await tab.device.close();
});

test("a personal tile stays without its price after a sale that no list holds", async () => {
  await phone.restart(true, { fetchPersonalSlate: async (cursor) => formatSlate(cursor, 1) });
  phone.slate = createSlate({ catalogRevision: 1 });
  phone.device.startSession();
  await runFor(100);
  const [tile] = phone.device.getNextTiles(1);
  phone.slate = createSlate({ catalogRevision: 5, withdrawalStartRevision: 5, stockStartRevision: 1 });
  await runFor(76);
  expect(phone.device.getPersonalSlateStatus().itemCount).toBe(0);
  expect(phone.device.refreshTile(tile)).toMatchObject({ itemId: tile.itemId, price: "" });
  const withdrawnItemNumbers = new Uint8Array(Uint32Array.of(Number(tile.itemId)).buffer);
  phone.slate = createSlate({ catalogRevision: 6, withdrawalStartRevision: 5, withdrawnItemNumbers });
  await runFor(76);
  expect(phone.device.refreshTile(tile)).toBeUndefined();
});

test("the device fetches a slate for each session, and again after a sync has withdrawn an item", async () => {
  let revision = 0;
  const fetchPersonalSlate = vi.fn(async (cursor: string) => formatSlate(cursor, revision));
  await phone.restart(true, { fetchPersonalSlate });
  phone.device.startSession();
  await runFor(300);
  expect(fetchPersonalSlate).toHaveBeenCalledTimes(1);
  const [tile] = phone.device.getNextTiles(1);

  fetchPersonalSlate.mockRejectedValueOnce(new Error("the backend is down"));
  const withdrawnItemNumbers = new Uint8Array(Uint32Array.of(Number(tile.itemId)).buffer);
  phone.slate = createSlate({ catalogRevision: ++revision, withdrawnItemNumbers });
  while (phone.countEvents("error") === 0) await runFor(1);
  expect(phone.device.refreshTile(tile)).toBeUndefined();
  expect(phone.device.getPersonalSlateStatus()).toMatchObject({ itemCount: 9, needsRenewal: true });
  await runFor(300);
  expect(fetchPersonalSlate).toHaveBeenCalledTimes(3);
  expect(phone.device.refreshTile(tile)).toBeDefined();

  await phone.device.endSession();
  await runFor(300);
  await phone.runSession(300);
  expect(fetchPersonalSlate).toHaveBeenCalledTimes(4);
});

test("no sync depends on the slate, and no renewal on behaviour", async () => {
  const runs = [];
  for (const [hasSlate, tileCount] of [
    [false, 0],
    [true, 0],
    [true, 8],
  ] as const) {
    restartClock();
    vi.spyOn(Math, "random").mockReturnValue(0.5);
    const renewals: [number, string][] = [];
    const fetchPersonalSlate = async (cursor: string) => (
      renewals.push([Date.now(), cursor]),
      formatSlate(cursor)
    );
    const other = await new Phone().restart(true, hasSlate ? { fetchPersonalSlate } : {});
    for (let index = 0; index < 2; index++) (await other.runSession(130, tileCount), await runFor(100));
    await other.device.close();
    const syncs = other.sent
      .filter(({ url }) => url.endsWith("/sync"))
      .map(({ time, body }) => [time, body.length]);
    runs.push({ syncs, renewals });
  }
  expect([runs[0].syncs.length, runs[1].renewals.length]).toEqual([6, 2]);
  expect(runs[1].syncs).toEqual(runs[0].syncs);
  expect(runs[2]).toEqual(runs[1]);
});

test.each([undefined, "", "{}", formatSlate("0.").slice(0, -2)])("the slate %s is refused", async (slate) => {
  await setSlateAndGoOffline();
  await expect(phone.device.setPersonalSlate(slate!)).rejects.toThrow("slate must be the unchanged text");
  expect(countPersonalTiles()).toBe(NUMBERS.length);
});

const isPersonalUrl = (url: string) => NUMBERS.includes(Number(url.split("/").pop()));
const ERASURES: [string, () => Promise<unknown>][] = [
  ["a logout", () => phone.device.reset()],
  ["a withdrawal", () => phone.device.setConsent(false)],
];

test.each(
  ERASURES.flatMap((erasure) => [false, true].map((isRestarted) => [...erasure, isRestarted] as const)),
)("after %s, the slate's images are deleted and not listed again (%#)", async (_, erase, isRestarted) => {
  const files = new Map<string, number>();
  function fetchImages(urls: string[]) {
    for (const url of urls) {
      files.set(url, 1000);
      for (const deletedUrl of phone.device.recordCachedImage(url, 1000)) files.delete(deletedUrl);
    }
    return urls;
  }
  const listUrls = () => phone.device.getPrefetchUrls({ isMetered: false });
  await setSlateAndGoOffline();
  fetchImages(listUrls());
  const listed = listUrls().filter(isPersonalUrl);
  expect(fetchImages(listed.slice(0, 5))).toHaveLength(5);
  await erase();
  if (isRestarted) (await phone.restart()).device.setCachedImages(files);
  fetchImages(listed.slice(5, 6)); // It was being downloaded.
  const urls = fetchImages(listUrls());
  expect([urls.length > 0, [...urls, ...files.keys()].filter(isPersonalUrl)]).toEqual([true, []]);
});

test.each(ERASURES)(
  "%s stops a PhotoCache's downloads for the slate, and deletes its photos",
  async (_, erase) => {
    const photos = new Map<string, Photo>();
    const store: PhotoStore = {
      listByteCounts: async () => new Map(),
      readPhoto: async (url) => photos.get(url),
      writePhoto: async (url, photo) => void photos.set(url, photo),
      deletePhoto: async (url) => void photos.delete(url),
    };
    let erasing: Promise<unknown> | undefined;
    const laterUrls: string[] = [];
    async function fetchPhoto(url: unknown) {
      if (erasing) laterUrls.push(`${url}`);
      else if ([...photos.keys()].some(isPersonalUrl)) erasing = erase();
      return new Response("photo");
    }
    await phone.runSession(2, 0);
    await phone.device.setPersonalSlate(fetchSlate());
    phone.device.setMetered(false);
    const opening = PhotoCache.open(phone.device, store, fetchPhoto);
    await runFor(100);
    await opening;
    phone.device.startSession();
    await runFor(5);
    await erasing;
    expect([laterUrls.length > 0, [...laterUrls, ...photos.keys()].filter(isPersonalUrl)]).toEqual([
      true,
      [],
    ]);
  },
);

async function renewErasedSlate() {
  await phone.device.setConsent(false);
  await phone.device.setConsent(true);
  await phone.device.setPersonalSlate(fetchSlate());
}

test("an erased image that is listed again survives a parallel download", async () => {
  const files = new Set<string>();
  function fetchImages() {
    const urls = phone.device.getPrefetchUrls({ isMetered: false });
    urls.forEach((url) => files.add(url));
    for (const url of urls) phone.device.recordCachedImage(url, 1000).forEach((each) => files.delete(each));
    return urls;
  }
  await setSlateAndGoOffline();
  fetchImages();
  fetchImages();
  await renewErasedSlate();
  expect(fetchImages().filter(isPersonalUrl)).toHaveLength(NUMBERS.length);
  expect([...files].filter(isPersonalUrl)).toHaveLength(NUMBERS.length);
});

test("a PhotoCache's slow deletions spare the photos of the next slate", async () => {
  const photos = new Map<string, Photo>();
  const store: PhotoStore = {
    listByteCounts: async () => new Map(),
    readPhoto: async (url) => photos.get(url),
    writePhoto: async (url, photo) => void photos.set(url, photo),
    deletePhoto: (url) => new Promise((resolve) => setTimeout(() => resolve(void photos.delete(url)), 2000)),
  };
  await phone.runSession(2, 0);
  await phone.device.setPersonalSlate(fetchSlate());
  phone.device.setMetered(false);
  const opening = PhotoCache.open(phone.device, store, async () => new Response("photo"));
  phone.device.startSession();
  await runFor(200);
  await opening;
  await renewErasedSlate();
  await runFor(400);
  expect([...photos.keys()].filter(isPersonalUrl)).toHaveLength(NUMBERS.length);
});

test("a logout erases the photos of the shopper's product pages", async () => {
  const store: any = { listByteCounts: async () => new Map(), readPhoto: async () => undefined };
  const opening = PhotoCache.open(phone.device, store, async () => new Response("photo"));
  await runFor(1);
  const [cache, url] = [await opening, "https://i.test/related"];
  cache.loadPagePhotos([url]);
  expect(await cache.readPhoto(url)).toBeDefined();
  await phone.device.reset();
  expect(await cache.readPhoto(url)).toBeUndefined();
});
