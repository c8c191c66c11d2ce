/** What a device remembers about its networks: the round trip, and whether they pass UDP and the retry URL. */

import type { Clock } from "./clock.js";
import {
  type Parsed,
  boolean,
  defineList,
  defineOptional,
  defineRecord,
  float,
  text,
  uint32,
} from "../protocol/framing.js";

const MAX_NETWORK_COUNT = 8;
const DEFAULT_ROUND_TRIP_SECONDS = 0.25;
const WORKING_SECONDS = 2 * 86400;
const MIN_BLOCKED_SECONDS = 300;
const MAX_BLOCKED_SECONDS = 86400;
const FIRST_CHECK_DELAY_SECONDS = 3600; // An installation that is used only once costs no handshake.
const CHECK_INTERVAL_SECONDS = 86400;

export const NetworksRecord = defineRecord(
  {
    roundTripSeconds: defineOptional(float),
    // The latest of each network, oldest first. `blockedSeconds` is 0 if a datagram was answered.
    observations: defineList(defineRecord({ networkName: text, unixTime: float, blockedSeconds: uint32 })),
    isRetryUrlVerified: boolean,
    retryCheckUnixTime: defineOptional(float), // Until then, an unverified retry URL is not checked.
  },
  [false, null],
);

export class NetworkHistory {
  currentName: string;

  constructor(
    private readonly clock: Clock,
    readonly record: Parsed<typeof NetworksRecord> = {
      roundTripSeconds: null,
      observations: [],
      isRetryUrlVerified: false,
      retryCheckUnixTime: null,
    },
  ) {
    if (record.retryCheckUnixTime === null) this.postponeRetryCheck(FIRST_CHECK_DELAY_SECONDS);
    this.currentName = record.observations.slice(-1)[0]?.networkName ?? "";
  }

  getRoundTripSeconds(): number {
    return this.record.roundTripSeconds ?? DEFAULT_ROUND_TRIP_SECONDS;
  }

  addRoundTrip(seconds: number): void {
    this.record.roundTripSeconds = ((this.record.roundTripSeconds ?? seconds) + seconds) / 2;
  }

  getStatus(): "unknown" | "working" | "blocked" {
    const { unixTime = -Infinity, blockedSeconds = 0 } = this.findObservation() ?? {};
    if (Math.abs(this.clock.getUnixTime() - unixTime) >= (blockedSeconds || WORKING_SECONDS))
      return "unknown";
    return blockedSeconds ? "blocked" : "working";
  }

  recordAnswer(): void {
    this.addObservation(0);
  }

  /** Packet loss can explain one successful probe, so the period starts short and then grows. */
  recordBlocking(): void {
    const previousSeconds = this.findObservation()?.blockedSeconds ?? 0;
    this.addObservation(Math.min(8 * previousSeconds || MIN_BLOCKED_SECONDS, MAX_BLOCKED_SECONDS));
  }

  clearStatus(): void {
    this.record.observations = this.record.observations.filter(
      ({ networkName }) => networkName !== this.currentName,
    );
  }

  /** A sync checks the retry URL only if no upload has done so for a day. */
  isRetryCheckDue(isUpload: boolean): boolean {
    const seconds = this.clock.getUnixTime() - this.record.retryCheckUnixTime!;
    const isClockSetBack = seconds < -2 * CHECK_INTERVAL_SECONDS;
    return (
      (isClockSetBack || seconds >= (isUpload ? 0 : CHECK_INTERVAL_SECONDS)) &&
      !this.record.isRetryUrlVerified
    );
  }

  postponeRetryCheck(seconds = CHECK_INTERVAL_SECONDS): void {
    this.record.retryCheckUnixTime = this.clock.getUnixTime() + seconds;
  }

  private findObservation() {
    return this.record.observations.find(({ networkName }) => networkName === this.currentName);
  }

  private addObservation(blockedSeconds: number): void {
    this.clearStatus();
    const added = { networkName: this.currentName, unixTime: this.clock.getUnixTime(), blockedSeconds };
    this.record.observations = [...this.record.observations, added].slice(-MAX_NETWORK_COUNT);
  }
}
