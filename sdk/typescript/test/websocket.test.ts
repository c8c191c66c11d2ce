/** When a session's WebSocket closes. Behind a load balancer, only a new one reaches another node. */

import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { encodeText, joinBytes } from "../src/protocol/framing.js";
import { answerRequest, createSlate } from "./gateway.js";
import { phone, runFor } from "./phone.js";

let sockets: ScriptedSocket[];
let refusalCodes: string[]; // Of the next responses.

class ScriptedSocket {
  readonly OPEN = 1;
  readyState = this.OPEN;
  onmessage?: (event: { data: ArrayBufferLike }) => void;

  constructor() {
    sockets.push(this);
  }

  send(message: Uint8Array) {
    const code = refusalCodes.shift();
    const response = code
      ? encodeText(`503${JSON.stringify({ code })}`)
      : joinBytes([encodeText("200"), answerRequest("/sync", message.slice(1), phone.slate)]);
    setTimeout(() => this.onmessage?.({ data: Uint8Array.from(response).buffer }));
  }

  close() {
    this.readyState = 3;
  }
}

const listOpenStates = () => sockets.map((socket) => socket.readyState === socket.OPEN);

async function runSync() {
  phone.device.requestSync();
  await runFor(10);
}

beforeEach(async () => {
  [sockets, refusalCodes] = [[], []];
  phone.slate = createSlate();
  await runSync(); // A first slate uses POST.
  vi.stubGlobal("WebSocket", ScriptedSocket);
  vi.stubGlobal("fetch", async (url: string, { body, signal }: RequestInit) =>
    phone.serve(url, body as Uint8Array, signal!),
  );
  await phone.restart(true, { fetch: undefined, datagrams: false, allowsWebSocket: true });
  phone.device.startSession();
  await runSync();
  expect(listOpenStates()).toEqual([true]);
});

afterEach(() => void vi.unstubAllGlobals());

test("no socket opens by default, because it would carry cookies", async () => {
  await phone.restart(true, { fetch: undefined, datagrams: false });
  sockets = [];
  phone.device.startSession();
  await runSync();
  expect(sockets).toEqual([]);
  expect(phone.device.getStatus().isSyncFailing).toBe(false);
});

test("closing the device during a session closes the socket", async () => {
  await phone.device.close();
  expect(listOpenStates()).toEqual([false]);
});

test.each([
  [30, [true]],
  [31, [false, true]],
])("a catalog age of %i s leaves the sockets %o open", async (catalogAgeSeconds, expected) => {
  phone.slate = createSlate({ catalogAgeSeconds });
  await runSync();
  await runSync();
  expect(listOpenStates()).toEqual(expected);
});

test.each(["retry_elsewhere", "unavailable"])("the refusal %s closes the socket", async (code) => {
  refusalCodes.push(code);
  await runSync();
  expect(listOpenStates()[0]).toBe(false);
});
