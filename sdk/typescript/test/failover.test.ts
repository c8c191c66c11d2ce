/** After an isolated gateway's refusal, a device tries its other gateways at once, and then says so. */

import { expect, test } from "vitest";
import { SyncRequest } from "../src/protocol/messages.js";
import { decodeMessage } from "../src/protocol/wire.js";
import { phone, runFor } from "./phone.js";

test("isolated gateways answer without a backoff once each has been tried", async () => {
  const getLevel = (body: Uint8Array) => decodeMessage(SyncRequest, body).protocolLevel;
  phone.device.requestSync();
  await runFor(10);
  phone.sent = [];
  phone.answer = (url, body, signal) =>
    getLevel(body) === 515
      ? phone.serve(url, body, signal)
      : Response.json({ code: "retry_elsewhere", is_isolated: true }, { status: 503 });
  phone.device.requestSync();
  await runFor(0.2);
  expect(phone.sent.map(({ body }) => getLevel(body))).toEqual([3, 259, 259, 515]);
  expect(new Set(phone.sent.map(({ url }) => url)).size).toBe(2);
  expect(phone.countEvents("install")).toBe(2);
});

test("a failover includes the store nodes that an isolated gateway names", async () => {
  const storeUrls = ["http://plain.test", "https://store.test"];
  phone.answer = (url, body, signal) =>
    url.startsWith(storeUrls[1])
      ? phone.serve(url, body, signal)
      : Response.json({ code: "retry_elsewhere", is_isolated: true, store_urls: storeUrls }, { status: 503 });
  phone.device.requestSync();
  await runFor(0.2);
  expect(phone.sent.filter(({ url }) => url.startsWith(storeUrls[0]))).toEqual([]);
  expect(phone.countEvents("install")).toBe(1);
});

test("a failover behind a load balancer has seven attempts", async () => {
  phone.answer = () =>
    Response.json({ code: "retry_elsewhere", is_isolated: true, is_balanced: true }, { status: 503 });
  phone.device.requestSync();
  await runFor(0.2);
  const levels = phone.sent.map(({ body }) => decodeMessage(SyncRequest, body).protocolLevel);
  expect(levels.indexOf(515)).toBe(7);
});

test("a background sync does not continue the failover of an earlier one", async () => {
  const refusal = () => Response.json({ code: "retry_elsewhere", is_isolated: true }, { status: 503 });
  phone.answer = refusal;
  phone.device.requestSync();
  await runFor(600);
  phone.sent = [];
  phone.device.requestSync();
  await runFor(0.2);
  const levels = phone.sent.map(({ body }) => decodeMessage(SyncRequest, body).protocolLevel);
  expect(levels.slice(0, 4)).toEqual([3, 259, 259, 515]);
});

test.each([
  ["EHOSTUNREACH", true],
  ["ECONNRESET", false],
])("after two late failures with %s, a session tries again soon: %s", async (code, isRetried) => {
  phone.device.requestSync();
  await runFor(600);
  phone.sent = [];
  phone.answer = () =>
    new Promise((_, reject) =>
      setTimeout(reject, 2000, new TypeError("fetch failed", { cause: new Error(`connect ${code}`) })),
    );
  phone.device.startSession();
  await runFor(10);
  expect(phone.sent.length > 2).toBe(isRetried);
});
