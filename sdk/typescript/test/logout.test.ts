/** Nothing that followed from one shopper's token reaches the next shopper. */

import { beforeEach, expect, test, vi } from "vitest";
import { TileList } from "../src/index.js";
import { CampaignRule, FeedRules, PIN } from "../src/protocol/messages.js";
import { createSlate } from "./gateway.js";
import { Phone, failNetwork, phone, runFor } from "./phone.js";
import { OTHER_TOKEN, TOKEN } from "./support.js";

const RENEWED_TOKEN = `${TOKEN.slice(0, -4)}abcd`;
const pin = {
  ...CampaignRule.defaultValue,
  action: PIN,
  itemNumbers: Uint8Array.of(7, 0, 0, 0),
  positions: [1],
  label: "VIP",
};
const rules = { ...FeedRules.defaultValue, campaigns: [pin], arms: [{ experiment: "prices", arm: "low" }] };

async function expectPersonalization(isExpected: boolean, { device } = phone) {
  await device.endSession();
  device.startSession();
  const tiles = device.getNextTiles(1000);
  const findings = [tiles[0].label === "VIP", tiles.length < 256, "prices" in device.experimentArms];
  expect(findings).toEqual([isExpected, isExpected, isExpected]);
}

beforeEach(async () => {
  phone.slate = createSlate({ rules, orderedItemNumbers: Uint8Array.of(5, 0, 0, 0) });
  await (await phone.restart(false)).runSession(2, 0);
  await expectPersonalization(true);
  await runFor(2);
});

test.each<[string, () => Promise<unknown>, string, boolean]>([
  ["a reset", () => phone.device.reset(), TOKEN, false],
  ["a start with another identity", () => phone.restart(false, { token: OTHER_TOKEN }), OTHER_TOKEN, false],
  ["a renewed token", () => phone.device.setToken(RENEWED_TOKEN), RENEWED_TOKEN, true],
])("offline, %s decides whether the personalization stays", async (_, change, token, isKept) => {
  phone.answer = failNetwork;
  await change();
  await expectPersonalization(isKept);
  await phone.restart(false, { token });
  await expectPersonalization(isKept);
});

test.each([RENEWED_TOKEN, OTHER_TOKEN])(
  "the next token removes what the previous one brought back, and syncs (%#)",
  async (token) => {
    await phone.device.reset();
    phone.device.requestSync();
    await runFor(2);
    const list = new TileList(phone.device, () => {});
    list.appendTiles(1);
    const [pinned] = list.tiles;
    phone.answer = failNetwork;
    await phone.device.setToken(token);
    expect(phone.sent.length).toBeGreaterThan(2);
    expect(list.tiles).not.toContain(pinned);
    await runFor(1.1);
    list.close();
    expect([pinned.label, phone.device.refreshTile(pinned)]).toEqual(["VIP", undefined]);
    expect(list.tiles).toMatchObject([{ label: "" }]);
    await expectPersonalization(false);
  },
);

test("a reset during the commit of an install personalizes nothing", async () => {
  let resetting;
  const commit = phone.storage.commit.bind(phone.storage);
  vi.spyOn(phone.storage, "commit").mockImplementationOnce((changes) => {
    [phone.answer, resetting] = [failNetwork, phone.device.reset()];
    return commit(changes);
  });
  phone.device.requestSync();
  await runFor(2);
  await resetting;
  await expectPersonalization(false);
  await expectPersonalization(false, await phone.restart(false));
});

test("after a reset in another tab, a device asks for a token and does not sync with its old one", async () => {
  const other = await Object.assign(new Phone(), { storage: phone.storage }).restart(false);
  await other.device.reset();
  await other.device.setToken(RENEWED_TOKEN);
  await runFor(200);
  expect(phone.countEvents("tokenRefused")).toBe(1);
  await expectPersonalization(false);
  await phone.device.setToken(RENEWED_TOKEN);
  await runFor(2);
  expect(phone.sent).toHaveLength(2);
});

test("a reset rejects if the storage still holds the shopper's data", async () => {
  vi.spyOn(phone.storage, "commit").mockRejectedValue(new Error("disk full"));
  await expect(phone.device.reset()).rejects.toThrow("disk full");
  await expectPersonalization(false);
});

test("a closed device cannot restore consent", async () => {
  const closed = phone.device;
  await phone.restart(false);
  await closed.setConsent(true);
  expect(phone.device.getStatus().uploadBlocker).toBe("noConsent");
  await expect(closed.reset()).rejects.toThrow("closed");
});
