/** Where to send: the device's ordered list of gateways. */

import { type Parsed, defineList, defineRecord, encodeFrame, text, uint32 } from "../protocol/framing.js";
import { readRecord } from "./records.js";
import type { Records } from "./storage.js";

const MAX_GATEWAY_COUNT = 16;
const MAX_CATALOG_AGE_SECONDS = 30; // A gateway with an older catalog may be cut off from the store.
const AVOIDING_SYNC_COUNT = 16; // Not a duration, which could expire between any two sessions.

const StaleGateways = defineList(defineRecord({ url: text, remainingSyncCount: uint32 }));

export const readStaleGateways = (records: Records) =>
  readRecord(records, "staleGateways", StaleGateways) ?? [];

export interface GatewayAddress {
  url: string;
  /** Where requests that have backed off go. Responses name it for each gateway that they list. */
  retryUrl?: string;
}

/** React Native's `URL` lacks `hostname` and `port`. Return undefined unless `url` is an HTTP or HTTPS URL. */
export function parseEndpoint(url: string): { isTls: boolean; host: string; port: number } | undefined {
  const [, suffix, address, name, port] =
    /^http(s?):\/\/(?:\[([^\]]+)\]|([^:/]+))(?::(\d+))?(?:\/|$)/.exec(url) ?? [];
  const [isTls, host] = [suffix === "s", address ?? name];
  return host ? { isTls, host, port: Number(port ?? (isTls ? 443 : 80)) } : undefined;
}

/**
 * The URLs that the last response listed and the app's own, in order of preference.
 * One of the app's comes third, because a network may reach none of the listed addresses.
 */
export class GatewayList {
  ordered: string[];
  stale: Parsed<typeof StaleGateways> = []; // `setListed` puts them last, in this order.
  private readonly configured: string[];
  private listed: string[] = [];
  private departed: string[] = []; // The app's gateways that drained or left the list.

  constructor(gateways: (GatewayAddress | string)[]) {
    const urls = Array.from(gateways, (each) => (typeof each === "string" ? each : each.url));
    if (urls.length === 0 || !urls.every(parseEndpoint))
      throw new TypeError(
        `gateways must be a non-empty list of https:// URLs, got ${JSON.stringify(gateways)}`,
      );
    this.ordered = urls;
    this.ordered = this.configured = this.rotate(Math.floor(Math.random() * urls.length));
  }

  /** Adopt a server's list. `current` stays first, unless the list dropped it or has a new first entry. */
  setListed(urls = this.listed, current = "", isDraining = false): void {
    const [previous, listed] = [
      this.listed,
      (this.listed = urls.filter((url) => this.isUsable(url)).slice(0, MAX_GATEWAY_COUNT)),
    ];
    const isDropped = !listed.includes(current) && (previous.length === 0 || previous.includes(current));
    const unlisted = this.configured.filter((url) => !listed.includes(url));
    const former = [...this.departed, ...previous, isDraining && current];
    this.departed = unlisted.filter((url) => former.includes(url));
    if (isDraining || isDropped || (previous.length > 0 && previous[0] !== listed[0])) current = "";
    const all = [...listed.slice(0, 2), ...unlisted.slice(0, 1), ...listed.slice(2), ...unlisted.slice(1)];
    const stale = this.stale.map(({ url }) => url).filter((url) => all.includes(url));
    const others = all.filter((url) => !stale.includes(url));
    this.ordered = [
      ...others.filter((url) => url === current),
      ...others.filter((url) => url !== current),
      ...stale,
    ];
    // An early retry goes to the second entry.
    if (all.length === 2 && this.departed.includes(this.ordered[1])) this.ordered.unshift(this.ordered[0]);
  }

  /** Append the store nodes that an isolated gateway has named, until the next `setListed`. */
  addFallbacks(urls: string[]): void {
    const added = urls.filter((url) => this.isUsable(url) && !this.ordered.includes(url));
    this.ordered = [
      ...this.ordered,
      ...added.slice(0, Math.max(2 * MAX_GATEWAY_COUNT - this.ordered.length, 0)),
    ];
  }

  /** Record a sync at `url`, whether or not it can be stored, and return the changes that store it. */
  recordSync(url: string, catalogAgeSeconds: number): Records {
    const previous = this.stale;
    this.stale = previous.filter((each) => --each.remainingSyncCount > 0 && each.url !== url);
    if (catalogAgeSeconds > MAX_CATALOG_AGE_SECONDS)
      this.stale.push({ url, remainingSyncCount: AVOIDING_SYNC_COUNT });
    return previous.length + this.stale.length > 0
      ? { staleGateways: encodeFrame(StaleGateways, this.stale) }
      : {};
  }

  isUsable(url: string): boolean {
    const endpoint = parseEndpoint(url);
    return !!endpoint && (endpoint.isTls || !this.configured.every((each) => parseEndpoint(each)!.isTls));
  }

  /** Return `ordered`, starting at `firstIndex` modulo its length. */
  rotate(firstIndex: number): string[] {
    return this.ordered.map((_, index, urls) => urls[(firstIndex + index) % urls.length]);
  }
}
