import { beforeEach, expect, test } from "vitest";
import { createItems, createRange, createSlate } from "./gateway.js";
import { phone, runFor } from "./phone.js";
import { OTHER_TOKEN, toHex } from "./support.js";

/** Return where each attempt of a sync went, which must succeed within `seconds`. */
async function syncNow(seconds = 0.2) {
  const installCount = phone.countEvents("install");
  phone.sent.length = 0;
  phone.device.requestSync();
  await runFor(seconds);
  expect(phone.countEvents("install")).toBeGreaterThan(installCount);
  expect(phone.datagramServer!.openSocketCount).toBe(0);
  return phone.sent.map(({ url }) => (url.includes("probe") ? "probe" : url.split(":")[0]));
}

beforeEach(async () => {
  phone.slate = createSlate({ updates: [createItems(createRange(0, 40))] });
  await phone.enableDatagrams().restart();
  expect(await syncNow()).toEqual(["https"]);
});

test("syncs and uploads are datagrams, also after a restart, until the identity changes", async () => {
  await (await phone.restart()).runSession();
  await phone.uploadInBackground();
  expect(phone.sent.slice(1).map(({ url }) => url)).toEqual(["udp:/sync", "udp:/uploads"]);
  expect(phone.countEvents("acknowledged")).toBe(1);
  await phone.device.setToken(OTHER_TOKEN);
  expect(await syncNow()).toEqual(["https"]);
});

test.each([
  [[2], ["udp", "udp"]],
  [
    [2, 2],
    ["udp", "udp", "https"],
  ],
  [[3], ["udp", "https"]],
  [[9], ["udp", "udp"]],
])("the statuses %o lead at once to %o", async (statuses, expected) => {
  phone.datagramServer!.replacements = statuses.map((status) => [status, ""]);
  expect(await syncNow(0.005)).toEqual(expected);
  expect(await syncNow()).toEqual(["udp"]);
});

test("silence after an address validation is no evidence of blocked UDP", async () => {
  await syncNow();
  let responseCount = 0;
  phone.datagramServer!.replacements = [[2, ""]];
  phone.datagramServer!.transmit = (parts) => (responseCount++ === 0 ? parts : []);
  phone.device.requestSync();
  await runFor(4); // A probe needs 5 s of silence.
  expect(responseCount).toBeGreaterThan(4);
  expect(phone.sent.filter(({ url }) => url.includes("probe"))).toEqual([]);
});

test("refusals in datagrams have their usual effect", async () => {
  await phone.runSession();
  phone.datagramServer!.replacements = ["invalid_token", "stale"].map((code) => [
    1,
    JSON.stringify({ code }),
  ]);
  await phone.uploadInBackground();
  expect([phone.countEvents("tokenRefused"), phone.countEvents("refused")]).toEqual([1, 1]);
});

test.each([
  [0, 0.005],
  [2, 0.05],
])("the lost part %d is requested alone within %f s", async (lostIndex, seconds) => {
  const partCounts: number[] = [];
  phone.datagramServer!.transmit = (parts) =>
    partCounts.push(parts.length) === 1 ? parts.filter((_, index) => index !== lostIndex) : parts;
  await syncNow(seconds);
  expect(partCounts).toEqual([3, 1]);
});

test("blocked UDP is found at once, and remembered for that network and a limited time", async () => {
  const server = Object.assign(phone.datagramServer!, { networkName: "office" });
  const { transmit } = server;
  server.transmit = () => [];
  expect(await syncNow(0.06)).toEqual(["udp", "udp", "probe"]);
  await phone.restart();
  server.transmit = transmit;
  for (const [networkName, seconds, expected] of [
    ["office", 0, "https"],
    ["home", 0, "udp"],
    ["office", 300, "udp"],
  ] as const) {
    server.networkName = networkName;
    await runFor(seconds);
    expect(await syncNow()).toEqual([expected]);
  }
});

test("an unanswered ticket appears in one run of the app only", async () => {
  await syncNow();
  phone.datagramServer!.transmit = () => [];
  const tickets = [];
  for (let run = 0; run < 2; run++) {
    phone.sent.length = 0;
    await (await phone.restart(false)).runSession(0.5);
    tickets.push(
      ...new Set(
        phone.sent.filter(({ url }) => url.startsWith("udp")).map(({ body }) => toHex(body.slice(10, 67))),
      ),
    );
  }
  expect([tickets.length, new Set(tickets).size]).toEqual([2, 2]);
});

test("replayed, truncated and corrupt datagrams are ignored", async () => {
  let previous: Uint8Array[] = [];
  for (let index = 0; index < 60; index++) {
    const corrupt = (part: Uint8Array) => [part.slice(0, index), part.with(index, part[index] ^ 2)];
    phone.datagramServer!.transmit = (parts) => [
      ...previous,
      ...parts.flatMap(corrupt),
      ...(previous = parts.reverse()),
    ];
    expect(await syncNow()).toEqual(["udp"]);
  }
  expect(phone.countEvents("error")).toBe(0);
}, 60_000);

test("a path that drops only full-size parts leads to HTTPS", async () => {
  phone.datagramServer!.transmit = (parts) => parts.filter(({ length }) => length < 1200);
  expect((await syncNow(3)).pop()).toBe("probe");
});

test("an unanswered ticket is not sent from another network", async () => {
  await syncNow(); // The first four tickets of the scripted gateway are equal.
  const server = phone.datagramServer!;
  server.transmit = (parts) =>
    server.networkName === "home" ? ((server.networkName = "cellular"), []) : parts;
  expect(await syncNow()).toEqual(["udp", "udp"]);
  expect(phone.sent[1].body.slice(10, 67)).not.toEqual(phone.sent[0].body.slice(10, 67));
});

test("a refused UDP port is probed at once on a network that carried datagrams", async () => {
  expect(await syncNow()).toEqual(["udp"]);
  phone.datagramServer!.platform.openSocket = (_host, _port, _onDatagram, onError) => ({
    send: () => onError(new Error("ECONNREFUSED")),
    close() {},
  });
  expect(await syncNow()).toEqual(["probe"]);
  expect(await syncNow()).toEqual(["https"]);
});
