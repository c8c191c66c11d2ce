/** What an app passes to the SDK. */

import { BLOCK_SIZE, MIN_BLOCK_COUNT } from "../protocol/messages.js";
import { type PrivacyLimits, type RandomSource, resolveLimits } from "../privacy/randomizer.js";
import type { SetTimer } from "./clock.js";
import type { DeviceEvent } from "./observer.js";
import type { DeviceStorage } from "./storage.js";
import { MAX_SLOT_COUNT } from "../protocol/tables.js";
import type { GatewayAddress } from "./gateways.js";
import type { DatagramPlatform } from "./transport.js";

const MIN_LIBRARY_BYTES = 250_000;
const DEFAULT_LIBRARY_BYTES = 5_400_000;
const DEFAULT_METERED_PACK_BYTES = 4_000_000; // Allows two whole libraries.
const DEFAULT_IMAGE_POLICY = {
  meteredDailyBytes: 2_000_000,
  unmeteredDailyBytes: 50_000_000,
  cacheBytes: 100_000_000,
  previewBytes: 16_000_000, // Kept in storage and in memory.
  maxImageBytes: 64_000, // Reserved for each listed image until the app reports its size.
  // Lets every tile show its image. It is off because a request on display reveals what the device chose.
  // Turn it on if images load through a relay such as Oblivious HTTP. See journal/device-library.md.
  hasAnonymousPath: false,
};
export type ImagePolicy = typeof DEFAULT_IMAGE_POLICY;

export interface DeviceOptions {
  gateways: (GatewayAddress | string)[];
  token: string;
  storage: DeviceStorage;
  minSessionMs?: number; // A shorter session spends no budget. Default: 10 s with IndexedDbStorage, else 0.
  /** The app owns this setting and passes it at every start; without it, queued uploads are deleted. */
  hasConsent?: boolean;
  privacyLimits?: Partial<PrivacyLimits>;
  imagePolicy?: Partial<ImagePolicy>;
  maxLibraryItemCount?: number;
  /** The first 1,024 items are stored even if they exceed it, because every sync needs them. */
  maxLibraryBytes?: number;
  meteredDailyPackBytes?: number;
  /** Replaces `crypto.getRandomValues`, which React Native lacks. Only training needs it. */
  getRandomValues?: RandomSource;
  fetch?: typeof fetch;
  /** A UDP socket and AES-GCM, or false for HTTPS only. Default: Node's, unless `fetch` is passed. */
  datagrams?: DatagramPlatform | false;
  /**
   * Saves a TLS handshake for each request where the platform closes idle HTTP connections, as iOS does. It is off
   * because a WebSocket always carries its host's cookies. Turn it on if no cookie matches the gateways' host names.
   * See journal/bug-websocket-sends-cookies.md.
   */
  allowsWebSocket?: boolean;
  /** Whether the app is on screen, so that long work must run in slices. Default: whether the page is visible. */
  isInForeground?: () => boolean;
  /** Replaces `setTimeout` outside a session, because React Native on Android stops its timers in the background. */
  setBackgroundTimer?: SetTimer;
  /** Return the seconds since boot, including sleep. With it, a clock that is set forward after a sync shifts no sale. */
  getUptime?: () => number;
  /** It changes with each boot. With it, the same holds for a clock that is changed between runs. */
  bootId?: string;
  /** Return the shop's personal slate for `cursor`. The device calls it at times that do not depend on behaviour. */
  fetchPersonalSlate?: (cursor: string) => Promise<string>;
  onEvent?: (event: DeviceEvent) => void;
}

export function checkBoolean(name: string, value: unknown): void {
  if (typeof value !== "boolean")
    throw new TypeError(`${name} must be true or false, got ${JSON.stringify(value)}`);
}

export function checkCount(name: string, value: number, minimum = 0): void {
  if (!Number.isInteger(value) || value < minimum)
    throw new RangeError(`${name} must be an integer of at least ${minimum}, got ${value}`);
}

/** Return the limits of `options` with their defaults, or throw an error that names the invalid one. */
export function resolveSettings(options: DeviceOptions) {
  const { maxLibraryItemCount = MAX_SLOT_COUNT, maxLibraryBytes = DEFAULT_LIBRARY_BYTES } = options;
  const { meteredDailyPackBytes = DEFAULT_METERED_PACK_BYTES } = options;
  checkBoolean("allowsWebSocket", options.allowsWebSocket ?? false);
  checkCount("meteredDailyPackBytes", meteredDailyPackBytes);
  const imagePolicy = { ...DEFAULT_IMAGE_POLICY, ...options.imagePolicy };
  checkCount("maxLibraryItemCount", maxLibraryItemCount, MIN_BLOCK_COUNT * BLOCK_SIZE);
  checkCount("maxLibraryBytes", maxLibraryBytes, MIN_LIBRARY_BYTES);
  for (const [name, value] of Object.entries(imagePolicy)) {
    if (!(name in DEFAULT_IMAGE_POLICY)) throw new RangeError(`imagePolicy has no field ${name}`);
    if (name === "hasAnonymousPath") checkBoolean(`imagePolicy.${name}`, value);
    else checkCount(`imagePolicy.${name}`, value as number, Number(name === "maxImageBytes"));
  }
  return {
    maxLibraryItemCount,
    maxLibraryBytes,
    meteredDailyPackBytes,
    imagePolicy,
    privacyLimits: resolveLimits(options.privacyLimits),
  };
}
export type Settings = ReturnType<typeof resolveSettings>;
