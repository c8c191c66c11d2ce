/** Real sockets and real time, with Node's fetch and with React Native's. */

import { once } from "node:events";
import { type ClientRequest, type RequestListener, createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { Worker } from "node:worker_threads";
import { gzipSync } from "node:zlib";
import { afterEach, beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";
// @ts-expect-error The package has no type declarations.
import { fetch as polyfillFetch } from "whatwg-fetch";
import { Device, type DeviceEvent, type DeviceOptions, MemoryStorage } from "../src/index.js";
import { sleep } from "../src/device/clock.js";
import { Transport } from "../src/device/transport.js";
import { runInHermes } from "../hermes/run.mjs";
import { answerRequest, createSlate } from "./gateway.js";
import { TOKEN } from "./support.js";

vi.setConfig({ testTimeout: 120_000 });
beforeEach(() => void vi.stubGlobal("XMLHttpRequest", AndroidXhr));
afterEach(() => void vi.unstubAllGlobals());

/** The part of React Native's XMLHttpRequest that its fetch uses, with Android's refusal of an untyped body. */
class AndroidXhr {
  [name: string]: any;
  HEADERS_RECEIVED = 2;
  responseType = "";
  private headers: Record<string, string> = {};
  private request?: ClientRequest;

  open = (method: string, url: string) => Object.assign(this, { method, url });
  setRequestHeader = (name: string, value: string) => (this.headers[name.toLowerCase()] = value);
  getAllResponseHeaders = () => "";
  getResponseHeader = () => null;
  abort = () => (this.request?.destroy(), this.onabort?.());

  send(body: Uint8Array) {
    if (body && !this.headers["content-type"]) return this.onerror();
    this.request = request(this.url, { method: this.method, headers: this.headers }, (response) => {
      const chunks: Buffer[] = [];
      let loaded = 0;
      Object.assign(this, { status: response.statusCode, readyState: 2 }).onreadystatechange?.();
      response.on(
        "data",
        (chunk) => (chunks.push(chunk), this.onprogress?.({ loaded: (loaded += chunk.length), total: -1 })),
      );
      response.on("end", () =>
        Object.assign(this, { response: new Uint8Array(Buffer.concat(chunks)).buffer }).onload(),
      );
    });
    this.request.on("error", () => this.onerror()).end(body);
  }
}

const serveNormally: RequestListener = async (request, response) =>
  response.end(answerRequest(request.url!, await buffer(request), createSlate()));

async function openDevice(listener: RequestListener, options: Partial<DeviceOptions>) {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  const events: DeviceEvent[] = [];
  const device = await Device.open({
    gateways: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`],
    token: TOKEN,
    storage: new MemoryStorage(),
    hasConsent: true,
    onEvent: (event) => events.push(event),
    ...options,
  });
  onTestFinished(() => device.close().then(() => server.close().closeAllConnections()));
  device.startSession();
  const waitForEvent = (type: DeviceEvent["type"]): Promise<any> =>
    vi.waitUntil(() => events.find((event) => event.type === type), { timeout: 30_000 });
  return { device, waitForEvent };
}

const wrapPolyfill: typeof fetch = (...request) => polyfillFetch(...request);

test.each([
  ["Node's fetch", fetch],
  ["React Native's fetch", polyfillFetch],
  ["an app's wrapper of React Native's fetch", wrapPolyfill],
])("a device syncs and uploads through %s", async (_, fetch) => {
  const { device, waitForEvent } = await openDevice(serveNormally, { fetch });
  await waitForEvent("install");
  expect(device.getNextTiles(1)[0].title).toBe("Café");
  await device.endSession();
  device.allowBackgroundUpload();
  await waitForEvent("acknowledged");
});

describe.each([
  ["Node", fetch],
  ["React Native", polyfillFetch],
])("%s", (_, fetch) => {
  test("a download is a GET from an offset, and fails on an error status", async () => {
    const server = createServer(({ method, url, headers }, response) =>
      response
        .writeHead(url === "/missing" ? 404 : 200, { "SplitRank-Tickets": "AAAA" })
        .end(`${method} ${headers.range}`),
    ).listen(0, "127.0.0.1");
    await once(server, "listening");
    onTestFinished(() => server.close().closeAllConnections());
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const [transport, { signal }, onChunk] = [new Transport(fetch, false), new AbortController(), vi.fn()];
    const response = await transport.send({
      url,
      body: new Uint8Array(),
      download: { offset: 7, onChunk },
      signal,
      onProgress() {},
    });
    expect(response.ticketsHeader).toBeNull();
    expect(Buffer.from(onChunk.mock.calls[0][1]).toString()).toBe("GET bytes=7-");
    expect(Buffer.from(await transport.download(url, signal)).toString()).toBe("GET undefined");
    await expect(transport.download(`${url}/missing`, signal)).rejects.toThrow("status 404");
  });

  test("a chunked response of 256 MiB is abandoned early", async () => {
    let sentBytes = 0;
    function* generateChunks() {
      for (; sentBytes < 256 << 20; sentBytes += 1 << 16) yield new Uint8Array(1 << 16);
    }
    let requestCount = 0;
    const { waitForEvent } = await openDevice(
      (_, response) => requestCount++ || Readable.from(generateChunks()).pipe(response),
      { fetch },
    );
    expect(String((await waitForEvent("error")).error)).toContain("exceeds 4194304 bytes");
    expect(sentBytes).toBeLessThan(64 << 20); // The kernel's buffers take several MiB.
  });
});

test("the timeout ends a stalled response although fetch ignores the signal", async () => {
  // Node 20's fetch does so once the garbage collector has freed its request.
  const ignoreSignal: typeof fetch = (url, options) => fetch(url, { ...options, signal: null });
  let closed: Promise<unknown> | undefined;
  const { waitForEvent } = await openDevice(
    (request, response) => {
      if (closed) return serveNormally(request, response);
      closed = once(response, "close");
      response.write("x");
    },
    { fetch: ignoreSignal },
  );
  await waitForEvent("install");
  await closed;
});

test("the size limit applies after content decoding", async () => {
  const bomb = gzipSync(new Uint8Array(32 << 20));
  const { waitForEvent } = await openDevice(
    (_, response) => response.setHeader("Content-Encoding", "gzip").end(bomb),
    {},
  );
  expect(String((await waitForEvent("error")).error)).toContain("exceeds 4194304 bytes");
});

test("training blocks the thread equally long with and without taps", async () => {
  const { device, waitForEvent } = await openDevice(serveNormally, { privacyLimits: { dailyEpsilon: 1000 } });
  await waitForEvent("install");
  const minPausesMs = [Infinity, Infinity]; // Other processes can only lengthen a pause.
  for (let trial = 0; trial < 16; trial++) {
    device.startSession();
    device.getNextTiles(33 * (trial % 2)).forEach((tile) => device.recordTap(tile));
    const startTime = performance.now();
    await device.endSession();
    minPausesMs[trial % 2] = Math.min(minPausesMs[trial % 2], performance.now() - startTime);
  }
  expect(minPausesMs[1] / minPausesMs[0]).toBeCloseTo(1, 1);
});

/** Return whether a sync reaches a server on another thread while the app calls `runApp` for `maxDurationMs`. */
async function isSyncReceived(runApp: (device: Device) => Promise<void> | undefined, maxDurationMs: number) {
  const requestCounts = new Int32Array(new SharedArrayBuffer(4));
  const worker = new Worker(
    `const { parentPort, workerData } = require("node:worker_threads");
    const server = require("node:http").createServer(() => Atomics.add(workerData, 0, 1));
    server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));`,
    { eval: true, workerData: requestCounts },
  );
  onTestFinished(async () => void (await worker.terminate()));
  const [port] = await once(worker, "message");
  let workerUrl: string | undefined;
  const { device, waitForEvent } = await openDevice(serveNormally, {
    fetch: (url, options) => fetch(workerUrl ?? url, options),
  });
  await waitForEvent("install");
  await sleep(600); // Until the install's fixed duration has passed.
  workerUrl = `http://127.0.0.1:${port}`;
  device.requestSync();
  const endTime = performance.now() + maxDurationMs;
  while (Atomics.load(requestCounts, 0) === 0 && performance.now() < endTime) await runApp(device);
  return Atomics.load(requestCounts, 0) > 0;
}

test("a sync reaches the server while the app is idle", async () => {
  expect(await isSyncReceived(() => sleep(1), 60_000)).toBe(true);
});

test.fails("a sync reaches the server while the app ranks tiles", async () => {
  expect(await isSyncReceived((device) => void device.getNextTiles(1), 300)).toBe(true);
});

test("a device uses datagrams in Hermes, and trains once the app supplies random values", async () => {
  const { tapped, next, errors, datagramKinds } = await runInHermes("test/hermes-device.ts");
  expect(next).toMatchObject({ title: "Café", category: tapped.category, isReranked: true });
  expect(datagramKinds).toEqual(expect.arrayContaining([0, 2]));
  expect(errors).toEqual([expect.stringContaining("the option getRandomValues")]);
});
