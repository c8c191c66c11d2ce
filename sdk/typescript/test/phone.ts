/** A device in virtual time, with a scripted network. */

import { afterEach, beforeEach, vi } from "vitest";
import { Device, type DeviceEvent, type DeviceOptions, MemoryStorage, type Records } from "../src/index.js";
import { DatagramServer, TICKETS_HEADERS } from "./datagram-server.js";
import { answerRequest, createSlate } from "./gateway.js";
import { TOKEN, toHex } from "./support.js";

// Virtual time stands still while code runs. network.test.ts covers the duration of training.
vi.mock(import("../src/device/clock.js"), async (importOriginal) => {
  const timing = await importOriginal();
  return {
    ...timing,
    runInFixedTime: async <T>(createSteps: Function) => timing.runSteps<T>(createSteps(() => false)),
  };
});

export type Answer = (url: string, body: Uint8Array, signal: AbortSignal) => Response | Promise<Response>;

export const refuse = (status: number, code: string, retry_after_ms = 0) =>
  Response.json({ code, retry_after_ms }, { status });
export const failNetwork = () => Promise.reject(new TypeError("Failed to fetch"));

export const countBytes = (records: Records) =>
  Object.values(records).reduce((sum, value) => sum + value.length, 0);

export class QuotaStorage extends MemoryStorage {
  quotaBytes = Infinity;

  override async commit(changes: Records) {
    if (countBytes({ ...this.records, ...changes }) > this.quotaBytes) throw new Error("the storage is full");
    await super.commit(changes);
  }
}

const GATEWAYS = ["https://a.test", "https://b.test"].map((url) => ({
  url,
  firstSlatePort: 0,
  backgroundPort: 0,
  retryUrl: "",
}));

export class Phone {
  device!: Device;
  storage = new MemoryStorage();
  slate = createSlate({ gateways: GATEWAYS });
  sent: { time: number; url: string; body: Uint8Array }[] = [];
  events: DeviceEvent[] = [];
  datagramServer?: DatagramServer;

  serve: Answer = (url, body) =>
    new Response(answerRequest(url, body, this.slate), {
      headers: url.includes("datagrams=1") ? TICKETS_HEADERS : {},
    });
  answer = this.serve;

  get uploads() {
    return this.sent.filter(({ url }) => url.endsWith("/uploads")).map(({ body }) => toHex(body));
  }

  countEvents(type: DeviceEvent["type"]) {
    return this.events.filter((event) => event.type === type).length;
  }

  /** It takes effect at the next restart. */
  enableDatagrams() {
    this.datagramServer = new DatagramServer(() => this.slate);
    return this;
  }

  async restart(hasConsent = true, overrides: Partial<DeviceOptions> = {}) {
    await this.device?.close();
    const origin = performance.now();
    if (this.datagramServer)
      this.datagramServer.onRequest = (body) =>
        this.sent.push({
          time: performance.now() - origin,
          url: body[1] ? "udp:/sync" : "udp:/uploads",
          body,
        });
    this.device = await Device.open({
      datagrams: this.datagramServer?.platform,
      gateways: ["https://a.test"],
      token: TOKEN,
      storage: this.storage,
      hasConsent,
      onEvent: (event) => this.events.push(event),
      fetch: async (url, options) => {
        this.sent.push({
          time: performance.now() - origin,
          url: String(url),
          body: options!.body as Uint8Array,
        });
        return this.answer(String(url), options!.body as Uint8Array, options!.signal!);
      },
      ...overrides,
    });
    return this;
  }

  async runSession(seconds = 5, tileCount = 4) {
    this.device.startSession();
    await runFor(seconds);
    this.device.getNextTiles(tileCount).forEach((tile, index) => this.device.recordDwell(tile, 3000 * index));
    await this.device.endSession();
  }

  /** Return the order of a new session. */
  async listOrder() {
    await this.device.endSession();
    this.device.startSession();
    await runFor(2);
    return this.device.getNextTiles(100).map((tile) => tile.itemId);
  }

  /** Report every listed image as 10,000 bytes, and return their URLs. */
  fetchImages(isMetered: boolean): string[] {
    const urls = this.device.getPrefetchUrls({ isMetered });
    for (const url of urls) this.device.recordCachedImage(url, 10_000);
    return urls.length > 0 ? [...urls, ...this.fetchImages(isMetered)] : [];
  }

  async uploadInBackground() {
    this.device.allowBackgroundUpload();
    await runFor(100);
  }
}

/** Reading a response body takes real event loop turns, so virtual time advances one timer at a time. */
export async function runFor(seconds: number) {
  let isDone = false;
  setTimeout(() => (isDone = true), 1000 * seconds);
  do {
    for (let turn = 0; turn < 5; turn++) await new Promise(setImmediate);
    if (!isDone) await vi.advanceTimersToNextTimerAsync();
  } while (!isDone);
}

/** A new device for each test. */
export let phone: Phone;

/** Equal runs need equal start times, because the rounding of a delay depends on the time. */
export function restartClock() {
  vi.useRealTimers();
  vi.useFakeTimers({
    now: 1.8e12,
    toFake: ["setTimeout", "clearTimeout", "setInterval", "clearInterval", "performance", "Date"],
  });
}

beforeEach(async () => {
  restartClock();
  phone = await new Phone().restart();
});

afterEach(async () => {
  await phone.device.close();
  vi.useRealTimers();
  vi.restoreAllMocks();
});
