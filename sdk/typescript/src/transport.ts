/** Where to send: the ordered list of gateways, and a hedged POST over `fetch`. */

import { type HttpResponse, sendPost } from "./http.js";
import { SYNC_PATH, type SyncResponse } from "./messages.js";
import type { Schedule } from "./schedule.js";

const MAX_GATEWAY_COUNT = 16;
const TIMEOUT_MS = 10_000;
const HEDGE_MARGIN_MS = 40;
const ACKNOWLEDGMENT_MS = 900; // How much longer an upload may take, for batching and replication.
const SLOW_HEDGE_MS = 1500;
const INITIAL_RESPONSE_MS = 500;

export interface GatewayAddress {
  url: string;
  firstSlateUrl?: string; // For a device without a slate.
  backgroundUrl?: string; // For requests outside a session.
}

export interface GatewayResponse extends HttpResponse {
  gateway: GatewayAddress;
}

const hasScheme = (gateway: GatewayAddress, scheme: RegExp) =>
  [gateway.url, gateway.firstSlateUrl, gateway.backgroundUrl].every((url) => scheme.test(url ?? gateway.url));

const replacePort = (url: string, port: number) =>
  port ? url.replace(/^(\w+:\/\/(?:\[[^\]]*\]|[^:/]*))(:\d*)?/, `$1:${port}`) : url;

export const listAddresses = ({ gateways }: SyncResponse): GatewayAddress[] =>
  gateways.map(({ url, firstSlatePort, backgroundPort }) => ({
    url,
    firstSlateUrl: replacePort(url, firstSlatePort),
    backgroundUrl: replacePort(url, backgroundPort),
  }));

export class Transport {
  /** In order of preference: the gateways that the last response listed, then the app's own. */
  ordered: GatewayAddress[];
  private readonly configured: GatewayAddress[];
  private listed: GatewayAddress[] = [];
  private responseMs?: number; // Smoothed time to the headers of a sync response.
  private wasSyncOnTime = true;

  constructor(
    gateways: (GatewayAddress | string)[],
    private readonly fetchResponse: typeof fetch,
  ) {
    const addresses = Array.from(gateways, (each) => (typeof each === "string" ? { url: each } : each));
    if (addresses.length === 0 || !addresses.every((each) => hasScheme(each, /^https?:\/\/./))) {
      throw new TypeError(
        `gateways must be a non-empty list of https:// URLs, got ${JSON.stringify(gateways)}`,
      );
    }
    const start = Math.floor(Math.random() * addresses.length);
    this.ordered = this.configured = [...addresses.slice(start), ...addresses.slice(0, start)];
  }

  /** Adopt a server's list, which cannot downgrade TLS. `current` stays first while it is listed. */
  setListed(listed = this.listed, current?: GatewayAddress): void {
    const scheme = this.configured.every((each) => hasScheme(each, /^https:/)) ? /^https:/ : /^https?:/;
    this.listed = listed.filter((each) => hasScheme(each, scheme)).slice(0, MAX_GATEWAY_COUNT);
    this.ordered = [
      ...this.listed.filter(({ url }) => url === current?.url),
      ...this.listed.filter(({ url }) => url !== current?.url),
      ...this.configured.filter(({ url }) => !this.listed.some((each) => each.url === url)),
    ];
  }

  demote(failed: GatewayAddress): void {
    this.ordered = [
      ...this.ordered.filter(({ url }) => url !== failed.url),
      ...this.ordered.filter(({ url }) => url === failed.url),
    ];
  }

  /**
   * Return the first response, or the last error if none arrives. A late request also goes to the second gateway:
   * at once if the previous sync was on time, otherwise after a further wait, and then not for a retry.
   */
  async send(
    path: string,
    body: Uint8Array<ArrayBuffer>,
    endpoint: keyof GatewayAddress,
    schedule: Schedule,
  ): Promise<GatewayResponse | Error> {
    const [primary, secondary] = this.ordered;
    const controller = (schedule.inFlight = new AbortController());
    const isSync = path === SYNC_PATH;
    // `fetch` hides whether a connection is new, which triples the time to the response.
    const expectedMs = 3 * (this.responseMs ?? INITIAL_RESPONSE_MS) + HEDGE_MARGIN_MS;
    const isHedgeImmediate = this.wasSyncOnTime && (isSync || schedule.failureCount === 0);
    const timers = [setTimeout(() => controller.abort(), TIMEOUT_MS)];
    let hasResponseStarted = false;
    if (isSync) this.wasSyncOnTime = false;
    const post = async (gateway: GatewayAddress): Promise<GatewayResponse> => {
      const startTime = performance.now();
      const url = (gateway[endpoint] ?? gateway.url).replace(/\/$/, "") + path;
      const onHeaders = (status: number) => {
        hasResponseStarted = true;
        if (!isSync || status !== 200) return;
        const elapsedMs = performance.now() - startTime;
        this.wasSyncOnTime = elapsedMs < expectedMs;
        this.responseMs = ((this.responseMs ?? elapsedMs) + elapsedMs) / 2;
      };
      return {
        ...(await sendPost({ url, body, signal: controller.signal, onHeaders }, this.fetchResponse)),
        gateway,
      };
    };
    return new Promise<GatewayResponse | Error>((resolve) => {
      let pendingCount = 0;
      const startAttempt = (gateway: GatewayAddress) => {
        pendingCount++;
        post(gateway).then(resolve, (cause) => {
          if (--pendingCount === 0)
            resolve(new Error(`no response from ${gateway.url}: ${cause?.cause ?? cause}`, { cause }));
        });
      };
      startAttempt(primary);
      if (secondary && (isHedgeImmediate || schedule.failureCount === 0)) {
        const delayMs =
          expectedMs + (isSync ? 0 : ACKNOWLEDGMENT_MS) + (isHedgeImmediate ? 0 : SLOW_HEDGE_MS);
        timers.push(setTimeout(() => hasResponseStarted || startAttempt(secondary), delayMs));
      }
    }).finally(() => {
      timers.forEach(clearTimeout);
      controller.abort();
    });
  }
}
