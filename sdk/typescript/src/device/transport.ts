/** Where to send: the ordered list of gateways, and a hedged POST over `fetch`. */

import { type HttpResponse, sendPost } from "./connection.js";
import { SYNC_PATH, type SyncResponse } from "../protocol/messages.js";
import { type Schedule, drawBetween, resolveRetrySettings } from "./schedule.js";

const MAX_GATEWAY_COUNT = 16;
const TIMEOUT_MS = 10_000;
// The background port serves connections in order, so waiting there costs a gateway less than a retry. With equal
// timeouts, such as Chromium's 30 s for a handshake, it would serve only those that are about to be abandoned.
const BACKGROUND_TIMEOUT_MS = [20_000, 29_000] as const;
const INITIAL_HEDGE_CREDIT = 2;
const MAX_HEDGE_CREDIT = 3;
const ACKNOWLEDGMENT_MS = 900; // How much longer an upload may take, for batching and replication.
const SLOW_HEDGE_MS = 1500;
const INITIAL_RESPONSE_MS = 500;
// A sync and its retries use the main port only this long in each interval, so that a backlog delays no other device.
const MAIN_PORT_MS = 500;
const MIN_MAIN_PORT_INTERVAL_MS = 30_000; // Times 1 to 4, so that a refused surge does not return at once.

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
  retry = resolveRetrySettings();
  private readonly configured: GatewayAddress[];
  private listed: GatewayAddress[] = [];
  private responseMs?: number; // Smoothed time to the headers of a sync response.
  private hedgeCredit = INITIAL_HEDGE_CREDIT;
  private mainPortTime = -Infinity;
  private nextMainPortTime = -Infinity;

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

  /** Adopt a server's list, which cannot downgrade TLS. `current` stays first until the list's first changes. */
  setListed(listed = this.listed, current?: GatewayAddress): void {
    const scheme = this.configured.every((each) => hasScheme(each, /^https:/)) ? /^https:/ : /^https?:/;
    const previousUrl = this.listed[0]?.url;
    this.listed = listed.filter((each) => hasScheme(each, scheme)).slice(0, MAX_GATEWAY_COUNT);
    if (previousUrl && previousUrl !== this.listed[0]?.url) current = undefined;
    this.ordered = [
      ...this.listed.filter(({ url }) => url === current?.url),
      ...this.listed.filter(({ url }) => url !== current?.url),
      ...this.configured.filter(({ url }) => !this.listed.some((each) => each.url === url)),
    ];
  }

  /** A session's first attempt at an upload uses the main port too, because `fetch` has a connection to it. */
  selectEndpoint(isSync: boolean, isInSession: boolean, { failureCount }: Schedule): keyof GatewayAddress {
    const time = performance.now();
    if (isSync && (failureCount === 0 || time >= this.nextMainPortTime)) {
      this.mainPortTime = time;
      this.nextMainPortTime = time + MIN_MAIN_PORT_INTERVAL_MS * (1 + 3 * Math.random());
    }
    const isTimely = isSync ? time - this.mainPortTime < MAIN_PORT_MS : failureCount === 0;
    return isInSession && isTimely ? "url" : "backgroundUrl";
  }

  demote(failed: GatewayAddress): void {
    this.ordered = [
      ...this.ordered.filter(({ url }) => url !== failed.url),
      ...this.ordered.filter(({ url }) => url === failed.url),
    ];
  }

  /**
   * Return the first response, or the last error if none arrives. A late request also goes to the second gateway:
   * at once while the hedge budget lasts, and otherwise after a further wait. A retry is not hedged.
   * A hedge that succeeds first is free. A sync whose hedges are late too gives up, to retry on the background port.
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
    const expectedMs = 3 * (this.responseMs ?? INITIAL_RESPONSE_MS) + this.retry.hedgeDelayMs;
    const isHedgeImmediate = this.hedgeCredit >= 1;
    const hasBackgroundPort = (primary.backgroundUrl ?? primary.url) !== primary.url;
    const mayQueue = hasBackgroundPort && endpoint === "backgroundUrl";
    const timeoutMs = mayQueue ? drawBetween(...BACKGROUND_TIMEOUT_MS) : TIMEOUT_MS;
    const timers = [setTimeout(() => controller.abort(), timeoutMs)];
    const hedgeDelayMs =
      expectedMs + (isSync ? 0 : ACKNOWLEDGMENT_MS) + (isHedgeImmediate ? 0 : SLOW_HEDGE_MS);
    let hasResponseStarted = false;
    // An overloaded main port drops SYNs, whose retransmissions would prolong its overload.
    if (isSync && hasBackgroundPort && endpoint === "url") {
      const mainTimeoutMs = hedgeDelayMs + Math.max(expectedMs, SLOW_HEDGE_MS);
      timers.push(setTimeout(() => hasResponseStarted || controller.abort(), mainTimeoutMs));
    }
    if (isSync && schedule.failureCount === 0)
      this.hedgeCredit = Math.min(this.hedgeCredit + this.retry.hedgeBudgetPercent / 100, MAX_HEDGE_CREDIT);
    const post = async (gateway: GatewayAddress): Promise<GatewayResponse> => {
      const startTime = performance.now();
      const url = (gateway[endpoint] ?? gateway.url).replace(/\/$/, "") + path;
      const onHeaders = (status: number) => {
        hasResponseStarted = true;
        if (!isSync || status !== 200) return;
        // A late response may be due to the queue or to a slower network, so the estimate rises gradually.
        const elapsedMs = Math.min(performance.now() - startTime, mayQueue ? expectedMs : Infinity);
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
        const handleResponse = (response: GatewayResponse) => {
          // A proxy refuses its excess at once, while a gateway may be working on the other attempt.
          if (--pendingCount > 0 && response.status === 502) return;
          if (
            gateway !== primary &&
            isHedgeImmediate &&
            response.status === 200 &&
            !controller.signal.aborted
          )
            this.hedgeCredit++;
          resolve(response);
        };
        post(gateway).then(handleResponse, (cause) => {
          if (--pendingCount === 0)
            resolve(new Error(`no response from ${gateway.url}: ${cause?.cause ?? cause}`, { cause }));
        });
      };
      startAttempt(primary);
      if (secondary && schedule.failureCount === 0) {
        const startHedge = () => {
          if (isHedgeImmediate) this.hedgeCredit--;
          startAttempt(secondary);
        };
        timers.push(setTimeout(() => hasResponseStarted || startHedge(), hedgeDelayMs));
      }
    }).finally(() => {
      timers.forEach(clearTimeout);
      controller.abort();
    });
  }
}
