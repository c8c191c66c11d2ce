/**
 * When, where and over which transport a device sends each request. It performs no I/O and reads no body.
 * scheduler.py of the Python SDK has the state diagram, and the `schedules` conformance vectors hold both to one behaviour.
 */

import type { Clock } from "./clock.js";
import type { NetworkHistory } from "./networks.js";
import { RequestKind } from "../protocol/datagrams.js";
import { RetryParameters } from "../protocol/messages.js";

const SYNC_JITTER_FRACTION = 0.25;
const MAX_BACKGROUND_ROUND_COUNT = 6; // After this many failed rounds, a `request` is withdrawn.
const MAX_UPLOAD_ROUND_COUNT = 10; // Instead, because an upload's rounds are closer.
const MAX_RETRANSMISSION_COUNT = 3;
const OVERDUE_ROUND_COUNT = 5; // A scrolling device then regains its priority, so that it gets removals.
const MAIN_URL_ROUND_INTERVAL = 16; // A sync's rounds that avoid the retry URL, in case that has become blocked.
const PRIORITY_ROUND_COUNT = 3; // A scrolling device keeps its priority in these first rounds.
const MAX_RESTART_ROUND_COUNT = 8; // In later rounds, no refusal restarts the backoff.
const RESTARTED_ROUND_COUNT = 3; // That many rounds after a brief refusal have the initial backoff.
const INITIAL_BUDGET_COUNT = 6;
const REFILLED_BUDGET_COUNT = 8;
const APP_URL_INDEX = 2; // In the device's ordered list.
const FREE_PROBE_COUNT = 2;
const PROBELESS_ROUND_COUNT = 2; // Of a sync with a retry budget.
const MIN_FAILOVER_ATTEMPT_COUNT = 3; // One URL may lead to several nodes.
const EXTRA_FAILOVER_ATTEMPT_COUNT = 12;
const FAILOVER_IN_PROGRESS = 0x100;
const FAILOVER_COMPLETE = 0x200;
const BACKOFF_FACTOR = 3;
const UPLOAD_BACKOFF_FACTOR = 1.5; // With a third of the longest backoff, so an ended outage costs seconds.
const OPENING_PROBE_FACTOR = 4;
const BACKLOG_PROBE_FACTOR = 32; // A surge's backlog would otherwise cause a second overload.
const MAX_SYNC_INTERVAL_SECONDS = 3600;
const TOKEN_RETRY_SECONDS = 60;
const MAX_LIST_AGE_SECONDS = 90; // Exceeds the default interval between two syncs.
const MIN_INTERVAL_FRACTION = 0.25; // Of the interval that follows a delayed sync.
const QUIET_PERIOD_SECONDS = 1; // Exceeds the duration of training or installing, so no send time reveals that.
const MAX_FIRST_SLATE_BACKOFF_SECONDS = 4;
const MIN_RETRY_AFTER_SECONDS = 0.25;
const MAX_RETRY_AFTER_SECONDS = 3600;
const DATAGRAM_TIMEOUT_SECONDS = 1;
const HTTPS_TIMEOUT_SECONDS = 3; // Times the number of the round, up to 10. Three of an upload count as one.
const RETRY_URL_TIMEOUT_SECONDS = 1.5; // After a wait of the retry budget. TCP repeats a dropped SYN until then.
const STALL_TIMEOUT_SECONDS = 10;
const GRACE_SECONDS = 9; // A gateway holds a sync for up to 5 s while it renews its lease, and may also stall.
const MIN_BUDGET_WAIT_SECONDS = 30;
const FIRST_BUDGET_WAIT_SECONDS = 90;
const MAX_BUDGET_WAIT_SECONDS = 240;
const MAX_BRIEF_REFUSAL_SECONDS = 2;
const MIN_SHED_SECONDS = 0.9; // A gateway holds a connection for 1 s before it sheds it.
const MAX_SHED_SECONDS = 9; // A later failure is the platform's connect timeout, which only shows silence.
const ACKNOWLEDGMENT_SECONDS = 1; // How much longer an upload may take, for batching and replication.
const FULL_BATCH_SECONDS = 0.2; // An acknowledgment's delay in a burst, whose uploads must not be sent twice.
const MAX_SCROLLING_DEFERRAL_SECONDS = 5;
const LATE_BACKOFF_SECONDS = [9, 13] as const; // Before the retry budget's last attempt but one. The last has twice that.
const PROBE_INTERVAL_SECONDS = [5, 60] as const;

export const REQUEST_TYPES = ["sync", "upload", "pack"] as const;
export type RequestType = (typeof REQUEST_TYPES)[number];
export type State = "idle" | "waiting" | "sent" | "receiving";
/** A probe uses HTTPS, to the gateway that has just left a datagram unanswered. */
export type Route = "datagram" | "https" | "probe";

export interface Attempt {
  requestType: RequestType;
  route: Route;
  kind: RequestKind;
  gatewayIndex: number; // In the device's ordered list, modulo its length.
  failureCount: number; // Earlier rounds of this request.
  index: number; // In its round.
  startTime: number;
  failover: number; // A sync adds it to its `protocolLevel`.
  usesRetryUrl: boolean; // In a request's first attempt, it is a check of that URL.
  hasOldList?: boolean; // Only in the first attempt of an upload.
  isLate?: boolean;
  hasTimedOut?: boolean;
  hasPart?: boolean; // Of its response, as opposed to a request to validate the address.
  isTimely?: boolean; // Undefined until its response starts.
  retransmissionCount: number;
  timeoutCount: number; // Retransmissions that no response prompted. Each doubles the next timeout.
  mustRetransmit?: boolean;
}

export interface PollInput {
  hasTicket: boolean;
  hasSlate: boolean;
}

export const isFirst = ({ failureCount, index }: Attempt) => failureCount + index === 0;
const clamp = (value: number, low: number, high: number) => Math.min(Math.max(value, low), high);

/** Hold a server's values to bounds within which a device neither floods nor stays away for long. */
const resolveParameters = (parameters = RetryParameters.defaultValue) => ({
  initialBackoffSeconds: clamp(parameters.initialBackoffMs || 1000, 250, 30_000) / 1000,
  maxBackoffSeconds: clamp(parameters.maxBackoffMs || 30_000, 4000, 300_000) / 1000,
  marginSeconds: clamp(parameters.hedgeDelayMs || 40, 20, 2000) / 1000,
});

class Schedule {
  state: State = "waiting"; // `getState` reports "idle" instead while the request is not needed.
  isRequested = false;
  isPaused = false;
  needsHttps = false;
  failureCount = 0;
  gatewayIndex = 0;
  failoverEndIndex = 0; // The `gatewayIndex` from which the failover is complete. 0 without one.
  dueTime = -Infinity; // Of the next round.
  lateTime = Infinity; // Of the current round's next attempt or retransmission.
  deadline = Infinity; // Of the current round.
  openAttempts: Attempt[] = []; // The receiving one is last.
  lastAttempt?: Attempt;
  firstRoundTime = 0;
  isInGrace = false; // The round has timed out, but still accepts a late response.
  budgetCount = INITIAL_BUDGET_COUNT; // The attempts that remain before a long wait.
  waitCount = 0; // Of long waits so far.
  backoffOffset = 0; // The `failureCount` from which the backoff grows.
  wasShed = false;
  wasDeferred = false;
  resumeTime = Infinity; // The end of the current wait, if the session ends.

  constructor(readonly requestType: RequestType) {}

  get failover(): number {
    const endIndex = this.failoverEndIndex;
    return endIndex && (this.gatewayIndex < endIndex ? FAILOVER_IN_PROGRESS : FAILOVER_COMPLETE);
  }

  get skipsBackoff(): boolean {
    return this.failover > 0 && this.gatewayIndex < this.failoverEndIndex + EXTRA_FAILOVER_ATTEMPT_COUNT;
  }

  get isFailing(): boolean {
    return this.failureCount > 0 || this.isInGrace;
  }

  /** It applies to a device that scrolls or has no slate. Most of an outage's backlog is in these rounds. */
  get hasYieldedPriority(): boolean {
    return this.failureCount >= PRIORITY_ROUND_COUNT && this.failureCount < OVERDUE_ROUND_COUNT;
  }

  clearFailures(): void {
    this.failureCount = this.waitCount = this.backoffOffset = 0;
    this.wasShed = this.wasDeferred = false;
    [this.budgetCount, this.resumeTime] = [INITIAL_BUDGET_COUNT, Infinity];
  }

  endRound(): void {
    [this.state, this.openAttempts, this.lastAttempt, this.isInGrace] = ["waiting", [], undefined, false];
  }
}

/**
 * Call `poll` at `getDueTime` and after every other call, until it returns undefined.
 * Report on an attempt only while `isOpen`, and abandon it afterwards. Times are monotonic seconds.
 */
export class Scheduler {
  isInSession = false;
  quietUntil = -Infinity; // Until this time, the device causes no packet.
  private readonly schedules = REQUEST_TYPES.map((type) => new Schedule(type));
  private readonly syncs = this.schedules[0];
  private parameters = resolveParameters();
  private hasSessionSync = false;
  private hasSlate = false;
  private mayRetryEarly = true;
  private freeProbeCount = FREE_PROBE_COUNT;
  private probeTime = Infinity;
  private syncUnixTime = Infinity;
  private isTokenRefused = false;
  private isTokenReplaced = false;
  // The stored verification is withdrawn from the retry URL's first use until a request succeeds.
  private isRetryUrlInDoubt = false;
  private isRetryUrlRejected = false; // Its last attempt failed before it was late.
  private clockOffset: number;

  constructor(
    private readonly clock: Clock,
    private readonly drawFraction: () => number,
    private readonly networks: NetworkHistory,
    private readonly hasRetryUrl: (gatewayIndex: number) => boolean,
    private readonly quietSeconds = QUIET_PERIOD_SECONDS,
  ) {
    this.clockOffset = this.getClockOffset();
  }

  getState(type: RequestType): State {
    const schedule = this.getSchedule(type);
    return schedule.state === "waiting" && !this.isNeeded(schedule) ? "idle" : schedule.state;
  }

  /** Return the time of the next attempt or timeout; infinity if none is planned. */
  getDueTime(): number {
    return Math.max(Math.min(...this.schedules.map((each) => this.getEventTime(each))), this.quietUntil);
  }

  isOpen(attempt: Attempt): boolean {
    return this.getSchedule(attempt.requestType).openAttempts.includes(attempt);
  }

  isSyncFailing(): boolean {
    return this.syncs.isFailing;
  }

  /** Return whether a sync is due or in its first round. */
  isSyncPending(): boolean {
    const isDue = this.getEventTime(this.syncs) <= this.getTimeAfter(0);
    return !this.isSyncFailing() && (this.syncs.state !== "waiting" || isDue);
  }

  startSession(): void {
    const { syncs, clockOffset: previousOffset } = this;
    [this.isInSession, this.hasSessionSync, this.freeProbeCount] = [true, false, FREE_PROBE_COUNT];
    syncs.budgetCount = INITIAL_BUDGET_COUNT;
    if (syncs.state !== "waiting") return;
    // A monotonic clock stops while a phone is suspended, and the calendar does not.
    this.clockOffset = this.getClockOffset();
    syncs.dueTime -= Math.max(Math.round(this.clockOffset - previousOffset), 0);
    if (!this.advanceToNow(syncs)) return;
    syncs.clearFailures();
    syncs.gatewayIndex = syncs.failoverEndIndex = 0;
    this.isRetryUrlInDoubt = false;
  }

  /** Stop the sync timer, and start the quiet period that covers training. */
  endSession(): void {
    const isSilent = this.getBudgetCount(this.syncs) <= 2 && !this.syncs.wasDeferred;
    this.isInSession = false;
    this.syncs.dueTime = Math.min(this.syncs.dueTime, this.syncs.resumeTime);
    if (isSilent && this.networks.getStatus() === "working") {
      this.networks.clearStatus(); // Few sessions last until a probe.
      this.freeProbeCount = 0; // Until the next session, so that an upload does not probe.
    }
    this.quietUntil = Math.max(this.quietUntil, this.getTimeAfter(this.quietSeconds));
  }

  /** Try one request until it succeeds, or until its maximum number of rounds have failed. */
  request(type: RequestType): void {
    const schedule = this.getSchedule(type);
    if (!this.isNeeded(schedule)) {
      this.advanceToNow(schedule);
      // The gateways that an earlier request tried may have recovered.
      if (schedule.failoverEndIndex) schedule.clearFailures();
      schedule.failoverEndIndex = 0;
    }
    schedule.isRequested = true;
    if (type === "sync") this.expireSyncTimer();
  }

  /** Make the next sync due now, unless it is backing off. */
  expireSyncTimer(): void {
    if (this.syncs.state === "waiting" && !this.isSyncFailing())
      this.syncs.dueTime = Math.min(this.syncs.dueTime, this.getTimeAfter(0));
  }

  /** A paused request starts no attempt. Its open attempts continue. */
  setPaused(type: RequestType, isPaused: boolean): void {
    const schedule = this.getSchedule(type);
    if (schedule.isPaused && !isPaused) this.advanceToNow(schedule);
    schedule.isPaused = isPaused;
  }

  /** Close the open attempts, and withdraw the `request`. */
  cancel(type: RequestType): void {
    this.getSchedule(type).isRequested = false;
    this.getSchedule(type).endRound();
  }

  /** Return whether the network has changed. */
  setNetwork(name: string): boolean {
    if (name === this.networks.currentName) return false;
    [this.networks.currentName, this.freeProbeCount] = [name, FREE_PROBE_COUNT];
    return true;
  }

  /** Retry within a second. The jitter spreads out devices that leave a tunnel together. */
  shortenBackoff(): void {
    this.freeProbeCount = FREE_PROBE_COUNT;
    for (const schedule of this.schedules) {
      if (!schedule.isFailing || schedule.state === "receiving") continue;
      schedule.endRound();
      schedule.clearFailures();
      schedule.failoverEndIndex = 0;
      schedule.dueTime = Math.min(schedule.dueTime, this.getTimeAfter(this.drawFraction()));
    }
  }

  /** Only the first replacement of a refused token shortens the backoff, so that there is no loop. */
  recordNewToken(): void {
    if (this.isTokenReplaced) return;
    this.isTokenReplaced = this.isTokenRefused;
    this.shortenBackoff();
  }

  /** Apply the timeouts that have expired, and return an attempt to transmit now. */
  poll(input: PollInput): Attempt | undefined {
    let now = this.getTimeAfter(0);
    this.hasSlate = input.hasSlate;
    for (const schedule of this.schedules) {
      for (let dueTime; (dueTime = Math.max(this.getEventTime(schedule), this.quietUntil)) <= now;) {
        if (schedule.state === "waiting") {
          schedule.deadline = this.drawBackoffEnd(schedule, input);
          schedule.dueTime = schedule.skipsBackoff ? now : schedule.deadline;
          return this.startRound(schedule, input);
        }
        if (schedule.deadline <= now) {
          this.failRound(schedule);
          now = this.getTimeAfter(0); // A round with open datagrams must start at once.
        } else {
          const attempt = this.continueRound(schedule, dueTime, input);
          if (attempt) return attempt;
        }
      }
    }
    return undefined;
  }

  /**
   * A part of the response arrived. Call it for the last part too, before reporting the result.
   * With `isRestart`, the gateway has only asked for a new exchange.
   */
  recordProgress(attempt: Attempt, mustRetransmit = false, isRestart = false): void {
    attempt.hasPart ||= !isRestart;
    const [schedule, now] = [this.getSchedule(attempt.requestType), this.getTimeAfter(0)];
    // An overloaded gateway also asks for restarts and refuses probes.
    if (!isRestart && attempt.route !== "probe") schedule.budgetCount = REFILLED_BUDGET_COUNT;
    if (attempt.isTimely === undefined) {
      const [elapsedSeconds, lateSeconds] = [now - attempt.startTime, this.getLateSeconds(attempt.route)];
      // Training may have delayed a response that crossed a quiet period.
      const isMeasurable = schedule === this.syncs && attempt.startTime >= this.quietUntil;
      attempt.isTimely = isMeasurable && elapsedSeconds <= lateSeconds;
      if (isMeasurable) this.networks.addRoundTrip(Math.min(elapsedSeconds, lateSeconds));
    }
    [schedule.state, schedule.lateTime] = ["receiving", Infinity];
    schedule.openAttempts = [...schedule.openAttempts.filter((each) => each !== attempt), attempt];
    if (attempt.route === "datagram") {
      if (schedule === this.syncs) this.networks.recordAnswer();
      attempt.mustRetransmit = mustRetransmit;
      schedule.lateTime = mustRetransmit ? now : this.getRetransmissionTime(attempt);
      this.extendDeadline(schedule, attempt);
    } else schedule.deadline = this.getTimeAfter(STALL_TIMEOUT_SECONDS);
  }

  /** The request has its final answer, which may be a permanent refusal. */
  recordSuccess({
    requestType,
    gatewayIndex,
    route,
    usesRetryUrl,
  }: Partial<Attempt> & Pick<Attempt, "requestType">): void {
    this.cancel(requestType);
    this.getSchedule(requestType).clearFailures();
    const fields = { gatewayIndex, needsHttps: false, dueTime: this.getTimeAfter(0) };
    Object.assign(this.getSchedule(requestType), fields);
    this.networks.record.isRetryUrlVerified ||=
      usesRetryUrl || (this.isRetryUrlInDoubt && route === "datagram");
    this.isRetryUrlInDoubt = this.isRetryUrlRejected = false;
  }

  /** `arrivalTime` precedes the install, which another tab made if there is no `attempt`. */
  recordSyncSuccess(
    attempt: Attempt | undefined,
    arrivalTime: number,
    intervalSeconds: number,
    parameters?: typeof RetryParameters.defaultValue,
  ): void {
    this.mayRetryEarly = attempt === this.syncs.lastAttempt && (attempt?.isTimely ?? true);
    const isDelayed = attempt && this.hasSessionSync && this.syncs.failureCount > 0;
    const delaySeconds = isDelayed ? attempt.startTime - this.syncs.firstRoundTime : 0;
    this.hasSessionSync = true;
    this.syncUnixTime = this.clock.getUnixTime();
    this.isTokenRefused = this.isTokenReplaced = false;
    this.clockOffset = this.getClockOffset();
    this.parameters = resolveParameters(parameters);
    this.probeTime = Infinity;
    if (attempt?.route === "probe") {
      // The retry URL answers probes even while an overloaded gateway drops datagrams.
      if (attempt.usesRetryUrl) this.networks.clearStatus();
      else this.networks.recordBlocking();
      this.freeProbeCount = FREE_PROBE_COUNT;
    }
    this.recordSuccess({ ...attempt, requestType: "sync", gatewayIndex: 0 });
    // A response that arrives during training is handled after it, so the quiet periods add up.
    const startTime = Math.max(arrivalTime, this.quietUntil);
    for (const schedule of this.schedules) {
      schedule.gatewayIndex = schedule.failoverEndIndex = 0;
      if (!schedule.isRequested) schedule.dueTime = Math.max(schedule.dueTime, startTime + this.quietSeconds);
    }
    const jitterFactor = this.drawBetween(1 - SYNC_JITTER_FRACTION, 1 + SYNC_JITTER_FRACTION);
    const meanSeconds = clamp(intervalSeconds, 1, MAX_SYNC_INTERVAL_SECONDS);
    const fraction = Math.max(jitterFactor - ((delaySeconds / meanSeconds) % 1), MIN_INTERVAL_FRACTION);
    this.syncs.dueTime = startTime + meanSeconds * fraction;
  }

  /** Without `retryAfterSeconds`, another gateway or route may succeed at once. */
  recordFailure(attempt: Attempt, retryAfterSeconds?: number): void {
    const schedule = this.getSchedule(attempt.requestType);
    if (attempt === schedule.openAttempts[schedule.openAttempts.length - 1]) {
      const mayContinue =
        retryAfterSeconds === undefined &&
        attempt === schedule.lastAttempt &&
        (isFirst(attempt) || attempt.route === "datagram");
      [schedule.state, schedule.lateTime] = ["sent", mayContinue ? this.getTimeAfter(0) : Infinity];
    }
    schedule.openAttempts = schedule.openAttempts.filter((each) => each !== attempt && !each.hasTimedOut);
    this.isRetryUrlRejected ||= attempt.usesRetryUrl && !attempt.isLate;
    if (attempt.route === "probe") this.freeProbeCount = 0; // An overloaded gateway refuses it. Only a dead one is silent.
    const isScrolling = this.hasSessionSync && this.isInSession && !this.isTokenRefused;
    if (isScrolling && attempt.kind === RequestKind.delayedSync)
      retryAfterSeconds &&= Math.min(retryAfterSeconds, MAX_SCROLLING_DEFERRAL_SECONDS);
    this.recordEvidence(schedule, attempt, retryAfterSeconds);
    if (retryAfterSeconds !== undefined) {
      if (attempt.route === "datagram" && schedule === this.syncs) this.probeTime = Infinity; // UDP works.
      const delaySeconds =
        clamp(retryAfterSeconds, MIN_RETRY_AFTER_SECONDS, MAX_RETRY_AFTER_SECONDS) * this.drawBetween(1, 1.5);
      schedule.dueTime = Math.max(schedule.dueTime, this.getTimeAfter(delaySeconds));
    }
    if (schedule.openAttempts.length === 0 && schedule.lateTime === Infinity) this.failRound(schedule);
  }

  /** The refusal of `attempt` has `is_isolated`. `gatewayCount` is the length of the device's list. */
  recordIsolation(attempt: Attempt, gatewayCount: number): void {
    const { syncs } = this;
    if (attempt.requestType === "sync" && !syncs.failoverEndIndex) {
      syncs.failoverEndIndex = syncs.gatewayIndex + Math.max(gatewayCount, MIN_FAILOVER_ATTEMPT_COUNT);
      syncs.needsHttps ||= attempt.route === "probe"; // Datagrams may reach no other gateway either.
      syncs.dueTime = this.getTimeAfter(0);
    }
    this.recordFailure(attempt);
  }

  recordTokenRefusal(attempt: Attempt, retryAfterSeconds: number): void {
    this.isTokenRefused = true;
    this.getSchedule(attempt.requestType).openAttempts = [attempt];
    this.recordFailure(attempt, Math.max(retryAfterSeconds, TOKEN_RETRY_SECONDS));
  }

  /** Datagrams cannot carry this request, so repeat the round over HTTPS at once. */
  requireHttps({ requestType, gatewayIndex }: Attempt): void {
    const schedule = this.getSchedule(requestType);
    schedule.endRound();
    Object.assign(schedule, { needsHttps: true, gatewayIndex, dueTime: this.getTimeAfter(0) });
  }

  /** An upload or a scrolling device's sync may check the retry URL. No shopper waits for either. */
  private startRound(schedule: Schedule, input: PollInput): Attempt {
    const isUpload = schedule.requestType === "upload";
    schedule.resumeTime = Infinity;
    if (!schedule.failureCount) schedule.firstRoundTime = this.getTimeAfter(0);
    const isCheck =
      (isUpload || this.getKind(schedule, input) === RequestKind.refreshSync) &&
      !(schedule.failureCount || this.isRetryUrlInDoubt) &&
      this.networks.isRetryCheckDue(isUpload) &&
      this.hasRetryUrl(schedule.gatewayIndex);
    const attempt = this.startAttempt(schedule, isCheck ? "https" : this.selectRoute(schedule, input), input);
    if (isCheck) {
      attempt.usesRetryUrl = true;
      this.networks.postponeRetryCheck();
    } else if (
      isUpload &&
      !(schedule.failureCount || this.syncs.failureCount) &&
      Math.abs(this.clock.getUnixTime() - this.syncUnixTime) > MAX_LIST_AGE_SECONDS
    ) {
      attempt.hasOldList = true;
      schedule.lateTime = this.getTimeAfter(this.getLateSeconds(attempt.route) + FULL_BATCH_SECONDS);
    }
    return attempt;
  }

  /** Return what follows a late or failed attempt, if the budgets allow anything. */
  private continueRound(schedule: Schedule, dueTime: number, input: PollInput): Attempt | undefined {
    const [last, isSync, { openAttempts }] = [schedule.lastAttempt!, schedule === this.syncs, schedule];
    schedule.lateTime = Infinity;
    const receiving = schedule.state === "receiving" && openAttempts[openAttempts.length - 1];
    if (receiving && receiving.retransmissionCount < MAX_RETRANSMISSION_COUNT) {
      receiving.retransmissionCount++;
      if (!receiving.mustRetransmit) receiving.timeoutCount++;
      receiving.mustRetransmit = false;
      schedule.lateTime = this.getRetransmissionTime(receiving);
      schedule.deadline = Math.max(schedule.deadline, schedule.lateTime + this.parameters.marginSeconds);
      return receiving;
    }
    if (receiving && receiving.hasPart) this.networks.clearStatus(); // The path may drop only large datagrams.
    if (this.isNeeded(schedule)) {
      const wasLate = last.isLate;
      last.isLate = true;
      const isEarlyRetry =
        isFirst(last) &&
        (wasLate ||
          last.usesRetryUrl ||
          last.hasOldList ||
          openAttempts.length === 0 ||
          (isSync && this.mayRetryEarly));
      if (isEarlyRetry || (last.failureCount && schedule.gatewayIndex + 1 < schedule.failoverEndIndex)) {
        if (isSync) this.mayRetryEarly = false;
        schedule.gatewayIndex++;
        return this.startAttempt(schedule, this.selectRoute(schedule, input), input);
      }
      // It leaves a silent gateway as soon as a datagram's round would.
      if (isFirst(last) && isSync && last.route === "https")
        schedule.lateTime = this.getTimeAfter(DATAGRAM_TIMEOUT_SECONDS);
      const budgetCount = this.getBudgetCount(schedule);
      const isFree =
        this.freeProbeCount > 0 &&
        this.networks.getStatus() !== "working" &&
        (schedule.failureCount >= PROBELESS_ROUND_COUNT || budgetCount === Infinity);
      const isDue = this.probeTime <= dueTime || budgetCount === 1;
      if (last.route === "datagram" && (isFree || (isSync && isDue))) {
        this.freeProbeCount--;
        this.probeTime = this.drawProbeTime();
        return this.startAttempt(schedule, "probe", input);
      }
    }
    if (openAttempts.length === 0) this.failRound(schedule);
    return undefined;
  }

  private startAttempt(schedule: Schedule, route: Route, input: PollInput): Attempt {
    const { requestType, gatewayIndex, failureCount, failover, lastAttempt } = schedule;
    const [kind, startTime] = [this.getKind(schedule, input), this.getTimeAfter(0)];
    const index = lastAttempt ? lastAttempt.index + 1 : 0;
    const position = { gatewayIndex, failureCount, index };
    const attempt = {
      requestType,
      route,
      kind,
      ...position,
      startTime,
      failover,
      usesRetryUrl:
        route !== "datagram" && this.isBacklog(schedule, input) && this.selectRetryUrl(gatewayIndex),
      retransmissionCount: 0,
      timeoutCount: 0,
    };
    if (route !== "probe") schedule.budgetCount--;
    [schedule.state, schedule.lastAttempt] = ["sent", attempt];
    schedule.openAttempts.push(attempt);
    // Jitter rarely explains two late datagrams, so an early retry gets a quarter of the margin.
    const lateSeconds = this.getLateSeconds(route) - (index ? 0.75 * this.parameters.marginSeconds : 0);
    schedule.lateTime = startTime + lateSeconds + (requestType === "upload" ? ACKNOWLEDGMENT_SECONDS : 0);
    this.extendDeadline(schedule, attempt);
    if (route === "datagram" && requestType === "sync" && this.probeTime === Infinity)
      this.probeTime = this.drawProbeTime();
    return attempt;
  }

  /** An overloaded retry port is silent, so a quick failure means that something else rejects it. */
  private selectRetryUrl(gatewayIndex: number): boolean {
    const isVerified = this.networks.record.isRetryUrlVerified || this.isRetryUrlInDoubt;
    const isSelected = isVerified && !this.isRetryUrlRejected && this.hasRetryUrl(gatewayIndex);
    if (isSelected) [this.networks.record.isRetryUrlVerified, this.isRetryUrlInDoubt] = [false, true];
    this.isRetryUrlRejected = false;
    return isSelected;
  }

  private extendDeadline(schedule: Schedule, { route, requestType, usesRetryUrl }: Attempt): void {
    const seconds =
      route === "datagram"
        ? DATAGRAM_TIMEOUT_SECONDS + (requestType === "upload" ? ACKNOWLEDGMENT_SECONDS : 0)
        : usesRetryUrl && schedule.waitCount
          ? RETRY_URL_TIMEOUT_SECONDS
          : HTTPS_TIMEOUT_SECONDS *
            Math.min(Math.floor(schedule.failureCount / (requestType === "upload" ? 3 : 1)) + 1, 10);
    schedule.deadline = Math.max(schedule.deadline, this.getTimeAfter(this.getLateSeconds(route) + seconds));
  }

  /** Tell an overload from an ordinary fault by the way in which `attempt` has failed. */
  private recordEvidence(schedule: Schedule, attempt: Attempt, retryAfterSeconds?: number): void {
    if (retryAfterSeconds === undefined) {
      const isSlow = attempt.startTime <= this.getTimeAfter(-MIN_SHED_SECONDS);
      if (!isSlow || attempt.hasPart || attempt.route === "datagram")
        schedule.budgetCount = REFILLED_BUDGET_COUNT;
      else if (attempt.startTime > this.getTimeAfter(-MAX_SHED_SECONDS))
        [schedule.wasShed, schedule.budgetCount] = [true, 0];
    } else if (retryAfterSeconds > MAX_BRIEF_REFUSAL_SECONDS)
      [schedule.wasDeferred, schedule.budgetCount] = [true, 1];
    else if (
      retryAfterSeconds > 0 &&
      schedule === this.syncs &&
      this.isInSession &&
      schedule.backoffOffset < schedule.failureCount + RESTARTED_ROUND_COUNT &&
      schedule.failureCount < MAX_RESTART_ROUND_COUNT
    ) {
      schedule.backoffOffset = schedule.failureCount + RESTARTED_ROUND_COUNT;
      schedule.dueTime = Math.min(schedule.dueTime, this.getTimeAfter(this.parameters.initialBackoffSeconds));
    }
    if (schedule.isInGrace) schedule.deadline = this.getTimeAfter(0);
  }

  /** Return the attempts that remain before a long wait. Only a session's first sync has a limit. */
  private getBudgetCount(schedule: Schedule): number {
    const isOpening = schedule === this.syncs && this.isInSession && !this.hasSessionSync;
    return isOpening && this.hasSlate && !schedule.failoverEndIndex ? schedule.budgetCount : Infinity;
  }

  private failRound(schedule: Schedule): void {
    if (this.getBudgetCount(schedule) <= 0) {
      if (schedule.openAttempts.some((each) => !each.usesRetryUrl) && !schedule.isInGrace) {
        [schedule.state, schedule.isInGrace] = ["sent", true];
        [schedule.lateTime, schedule.deadline] = [Infinity, this.getTimeAfter(GRACE_SECONDS)];
        return;
      }
      this.startBudgetWait(schedule);
    }
    // A gateway that has stalled answers the first datagrams first, so they stay open in the next round.
    const isContinued =
      this.advanceToNow(schedule) && this.isNeeded(schedule) && this.getBudgetCount(schedule) < Infinity;
    const kept = schedule.openAttempts.filter(
      (each) => isContinued && each.route === "datagram" && !each.hasPart,
    );
    for (const attempt of kept) attempt.hasTimedOut = true;
    schedule.endRound();
    schedule.openAttempts = kept;
    if (!(schedule.failureCount && schedule.skipsBackoff)) schedule.failureCount++;
    const isOverloaded = (schedule.wasShed || schedule.wasDeferred) && !schedule.failoverEndIndex;
    if (++schedule.gatewayIndex === APP_URL_INDEX && isOverloaded && schedule === this.syncs)
      schedule.gatewayIndex++;
    // The next successful sync requests an upload again.
    const uploadRoundCount = this.syncs.waitCount ? 1 : MAX_UPLOAD_ROUND_COUNT;
    const maxRoundCount = schedule.requestType === "upload" ? uploadRoundCount : MAX_BACKGROUND_ROUND_COUNT;
    if (schedule.failureCount >= maxRoundCount) schedule.isRequested = false;
  }

  private startBudgetWait(schedule: Schedule): void {
    const isInDoubt = this.isRetryUrlInDoubt && schedule.waitCount === 1;
    const maxSeconds = schedule.wasShed
      ? isInDoubt
        ? FIRST_BUDGET_WAIT_SECONDS
        : MAX_BUDGET_WAIT_SECONDS
      : Math.min(FIRST_BUDGET_WAIT_SECONDS * 2 ** schedule.waitCount, MAX_BUDGET_WAIT_SECONDS);
    const seconds = this.drawBetween(MIN_BUDGET_WAIT_SECONDS, maxSeconds);
    const now = this.getTimeAfter(schedule.isInGrace && !schedule.wasShed ? -GRACE_SECONDS : 0);
    schedule.resumeTime = Math.max(schedule.dueTime, now + MIN_BUDGET_WAIT_SECONDS);
    schedule.dueTime = Math.max(schedule.dueTime, now + seconds);
    schedule.waitCount++;
    [schedule.budgetCount, schedule.backoffOffset] = [1, schedule.failureCount + 1];
  }

  /** Return whether the request has backed off, and must not displace a new one over HTTPS. */
  private isBacklog(schedule: Schedule, { hasSlate }: PollInput): boolean {
    const { failureCount, requestType, waitCount } = schedule;
    if (failureCount % MAIN_URL_ROUND_INTERVAL === 0 || (waitCount && waitCount % 2 === 0)) return false;
    if (this.getBudgetCount(schedule) === 3) return false;
    if (requestType === "upload") return failureCount < MAX_UPLOAD_ROUND_COUNT; // Each later round follows a successful sync.
    const isUrgent = !hasSlate || (this.hasSessionSync && this.isInSession);
    return requestType === "sync" && (!isUrgent || schedule.hasYieldedPriority);
  }

  private selectRoute({ needsHttps, requestType }: Schedule, { hasTicket }: PollInput): Route {
    const isPossible = hasTicket && !needsHttps && requestType !== "pack";
    return isPossible && this.networks.getStatus() !== "blocked" ? "datagram" : "https";
  }

  private getKind(schedule: Schedule, { hasSlate }: PollInput): RequestKind {
    if (schedule !== this.syncs) return RequestKind.upload;
    if (!hasSlate) return RequestKind.firstSlateSync;
    const isDelayed = this.hasSessionSync ? schedule.hasYieldedPriority : schedule.failureCount > 0;
    // An attempt that joins an open one may be a duplicate, and must not displace another device's first.
    if (isDelayed || schedule.openAttempts.length > 0 || !this.isInSession) return RequestKind.delayedSync;
    return this.hasSessionSync ? RequestKind.refreshSync : RequestKind.openingSync;
  }

  private getSchedule(type: RequestType): Schedule {
    return this.schedules[REQUEST_TYPES.indexOf(type)];
  }

  private isNeeded(schedule: Schedule): boolean {
    return (schedule.isRequested || (schedule === this.syncs && this.isInSession)) && !schedule.isPaused;
  }

  private getEventTime(schedule: Schedule): number {
    if (schedule.state !== "waiting") return Math.min(schedule.lateTime, schedule.deadline);
    return this.isNeeded(schedule) ? schedule.dueTime : Infinity;
  }

  /** HTTPS may need a new connection, which takes two more round trips. */
  private getLateSeconds(route: Route): number {
    const roundTripCount = route === "datagram" ? 1.5 : 3;
    return roundTripCount * this.networks.getRoundTripSeconds() + this.parameters.marginSeconds;
  }

  private getRetransmissionTime({ timeoutCount }: Attempt): number {
    const gapSeconds = this.networks.getRoundTripSeconds() + this.parameters.marginSeconds;
    return this.getTimeAfter(gapSeconds * 2 ** timeoutCount);
  }

  private drawBackoffEnd(schedule: Schedule, { hasSlate }: PollInput): number {
    const { initialBackoffSeconds, maxBackoffSeconds } = this.parameters;
    const isShed = schedule.wasShed && schedule.failureCount >= OVERDUE_ROUND_COUNT;
    let [factor, maxSeconds] = [BACKOFF_FACTOR, maxBackoffSeconds];
    if (schedule.requestType === "upload")
      [factor, maxSeconds] = [UPLOAD_BACKOFF_FACTOR, maxSeconds / BACKOFF_FACTOR];
    else if (schedule === this.syncs && !(hasSlate || isShed)) maxSeconds = MAX_FIRST_SLATE_BACKOFF_SECONDS;
    const budgetCount = this.getBudgetCount(schedule);
    if (budgetCount === 2 || budgetCount === 3)
      return this.getTimeAfter((4 - budgetCount) * this.drawBetween(...LATE_BACKOFF_SECONDS));
    const exponent = budgetCount > 1 ? Math.max(schedule.failureCount - schedule.backoffOffset, 0) : 0;
    const seconds = Math.min(initialBackoffSeconds * factor ** exponent, maxSeconds);
    return this.getTimeAfter(seconds * this.drawBetween(1 / BACKOFF_FACTOR, 1));
  }

  /** Overload rarely silences a device in mid-session, so that one probes sooner. */
  private drawProbeTime(): number {
    const { syncs } = this;
    const isBacklog =
      this.getBudgetCount(syncs) < Infinity && (syncs.wasShed || syncs.wasDeferred || !syncs.waitCount);
    const factor = isBacklog ? BACKLOG_PROBE_FACTOR : this.hasSessionSync ? 1 : OPENING_PROBE_FACTOR;
    return this.getTimeAfter(factor * this.drawBetween(...PROBE_INTERVAL_SECONDS));
  }

  private drawBetween(low: number, high: number): number {
    return low + (high - low) * this.drawFraction();
  }

  /** Move an expired `dueTime` to the present, and return whether it had expired. */
  private advanceToNow(schedule: Schedule): boolean {
    const now = this.getTimeAfter(0);
    return (schedule.dueTime = Math.max(schedule.dueTime, now)) === now;
  }

  private getTimeAfter(seconds: number): number {
    return this.clock.getMonotonicTime() + seconds;
  }

  private getClockOffset(): number {
    return this.clock.getUnixTime() - this.clock.getMonotonicTime();
  }
}
