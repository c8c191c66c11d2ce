/** What syncs and uploads share: the queue of storage tasks, the app's events, and running each attempt. */

import {
  MAX_REQUEST_MESSAGE_BYTES,
  PROBE_QUERY,
  RequestKind,
  TICKETS_QUERY,
  splitTickets,
} from "../protocol/datagrams.js";
import { DatagramAttempt, type GatewayRequest, type GatewayResponse, USE_HTTPS_STATUS } from "./exchange.js";
import { type GatewayAddress, GatewayList, readStaleGateways } from "./gateways.js";
import { SYNC_PATH, UPLOADS_PATH } from "../protocol/messages.js";
import { decodeBase64 } from "../protocol/token-format.js";
import { BALANCED_ATTEMPT_COUNT, decodeRefusal } from "../protocol/refusals.js";
import { createNodePlatform } from "./node.js";
import type { DeviceOptions } from "./options.js";
import type { DeviceEvent } from "./observer.js";
import { ProtocolError } from "../protocol/framing.js";
import { type Attempt, Scheduler, isFirst } from "./scheduler.js";
import type { DeviceState } from "./state.js";
import {
  SYSTEM_CLOCK,
  type Steps,
  getMonotonicTime,
  isPageInteractive,
  runInSlices,
  setPollingTimer,
  startTimer,
} from "./clock.js";
import { Transport } from "./transport.js";
import { PreviewDownloader } from "./preview-downloader.js";

const RENEWAL_TIMEOUT_SECONDS = 30;
const STORAGE_RETRY_SECONDS = 16;
const MIN_INSTALL_SECONDS = 0.5;
const INSTALL_SECONDS_FACTOR = 4;
const MAX_INSTALL_STEP_SECONDS = 32; // Bounds the wait after an app was suspended during an install.

interface ResponseHandlers {
  onSuccess(body: Uint8Array, gatewayUrl: string): Promise<void>;
  onPermanentRefusal?(code: string): Promise<void>;
  onTokenRefusal?(): void; // Replaces the event and the backoff.
  onRateLimit?(): Promise<unknown>;
}

export class Runner {
  readonly scheduler: Scheduler;
  readonly gateways: GatewayList;
  readonly transport: Transport;
  readonly previewDownloader: PreviewDownloader;
  isMetered = true;
  isClosed = false;
  pendingTaskCount = 0;
  /** Ends the pause between two slices of an install. */
  resumeInstall?: () => void;
  private readonly requests = new Map<Attempt, [GatewayRequest, AbortController]>();
  private renewal?: { cursor: string; time: number };

  constructor(
    readonly state: DeviceState,
    private readonly options: DeviceOptions,
    private readonly onChange: () => void,
  ) {
    // An app that passes its own `fetch` expects it to see every request.
    const platform = options.datagrams ?? (!options.fetch && createNodePlatform());
    this.transport = new Transport(
      options.fetch ?? fetch,
      options.allowsWebSocket === true && !options.fetch && typeof WebSocket === "function",
      platform || undefined,
    );
    this.scheduler = new Scheduler(
      SYSTEM_CLOCK,
      () => Math.random(),
      state.networks,
      (index) => !!this.findRetryUrl(index),
    );
    this.previewDownloader = new PreviewDownloader(this);
    this.gateways = new GatewayList(options.gateways);
    this.gateways.stale = readStaleGateways(state.store.records);
    this.gateways.setListed(state.cache.cursor.gateways.map(({ url }) => url));
  }

  get isInSession(): boolean {
    return this.scheduler.isInSession;
  }

  readonly isInteractive = () => (this.options.isInForeground ?? isPageInteractive)();

  /** Call `onChange` at the monotonic `dueTime`, and return a function that cancels that. */
  schedulePoll(dueTime: number): () => void {
    const { setBackgroundTimer = setPollingTimer } = this.options;
    return startTimer(this.onChange, dueTime, this.isInSession ? undefined : setBackgroundTimer);
  }

  /** Run `task` after all earlier ones on the storage, so that no two interleave. Nothing is sent meanwhile. */
  async enqueue(task: () => Promise<unknown>): Promise<void> {
    this.pendingTaskCount++;
    await this.state.store
      .runExclusive(async () => this.state.isClosed || task())
      .catch((error) => this.emit({ type: "error", error }));
    this.pendingTaskCount--;
    this.onChange();
  }

  /** The callback runs in a microtask of its own, so that it cannot interrupt a state change. */
  emit(event: DeviceEvent): void {
    Promise.resolve(event)
      .then(this.options.onEvent)
      .catch((error) => console.error(`onEvent failed for the event ${event.type}:`, error));
  }

  /** A failure is only reported: nothing that the server sees may depend on this commit. */
  saveHistory(mayRetry = true): Promise<void> {
    return this.state
      .saveHistory(this.isInSession, mayRetry)
      .catch((error) => this.emit({ type: "error", error }));
  }

  /** While the feed or the app is on screen, `steps` run in slices. */
  readonly runInstallSteps = <T>(steps: Steps<T>) =>
    runInSlices(
      steps,
      () =>
        (this.isInSession || this.isInteractive()) &&
        new Promise<void>((resolve) => setTimeout((this.resumeInstall = resolve))),
    );

  requestUploads(): void {
    if (this.state.queue.queued.length > 0) this.scheduler.request("upload");
  }

  /** The current cache was just installed. Without `attempt` and `gatewayUrl`, another tab did that. */
  recordInstall(arrivalTime: number, attempt?: Attempt, gatewayUrl?: string): void {
    const { gateways } = this;
    const { cursor } = this.state.cache;
    if (!attempt) gateways.stale = readStaleGateways(this.state.store.records);
    gateways.setListed(
      cursor.gateways.map(({ url }) => url),
      gatewayUrl,
      cursor.isDraining,
    );
    this.scheduler.recordSyncSuccess(attempt, arrivalTime, cursor.nextSyncMs / 1000, cursor.retry);
    this.state.images.recordInstall();
    this.emit({ type: "install", modelVersion: cursor.modelVersion });
    if (!attempt) return;
    void this.previewDownloader.downloadPreviews();
    void this.renewPersonalSlate();
  }

  /** It does not repeat a call of `fetchPersonalSlate` that may still be running, or that has just failed. */
  async renewPersonalSlate(): Promise<void> {
    const [{ fetchPersonalSlate }, time] = [this.options, getMonotonicTime()];
    if (!fetchPersonalSlate) return;
    const { cursor, needsRenewal } = this.state.getPersonalSlateStatus();
    if (
      !needsRenewal ||
      (cursor === this.renewal?.cursor && time < this.renewal.time + RENEWAL_TIMEOUT_SECONDS)
    )
      return;
    this.renewal = { cursor, time };
    try {
      const slate = await fetchPersonalSlate(cursor);
      if (!this.isClosed) await this.state.setPersonalSlate(slate);
    } catch (error) {
      this.emit({ type: "error", error });
    }
  }

  /** Abort the requests whose attempts are no longer open, and return their URLs. */
  abortClosedRequests(): string[] {
    return Array.from(this.requests).flatMap(([attempt, [request, controller]]) => {
      if (this.scheduler.isOpen(attempt) && !this.isClosed) return [];
      this.requests.delete(attempt);
      controller.abort();
      return request.url;
    });
  }

  /** Return false if `attempt` is new. */
  retransmit(attempt: Attempt): boolean {
    const [request] = this.requests.get(attempt) ?? [];
    if (request) this.transport.retransmit(request);
    return request !== undefined;
  }

  /** Make `attempt`. Anything but a handled success or permanent refusal is reported as its failure. */
  async sendRequest(
    attempt: Attempt,
    body: Uint8Array<ArrayBuffer>,
    handlers: ResponseHandlers,
  ): Promise<void> {
    const { scheduler, transport } = this;
    const { tickets } = this.state;
    const isDatagram = attempt.route === "datagram";
    if (isDatagram && !(body.length <= MAX_REQUEST_MESSAGE_BYTES && tickets.hasTicket()))
      return scheduler.requireHttps(attempt);
    const [gatewayUrl] = this.gateways.rotate(attempt.gatewayIndex);
    const retryUrl = attempt.usesRetryUrl && this.findRetryUrl(attempt.gatewayIndex);
    const baseUrl = (retryUrl || gatewayUrl).replace(/\/$/, "");
    const query = isDatagram ? "" : this.formatQuery(attempt);
    // A load balancer may choose another node for a new connection.
    if (this.gateways.stale.some((each) => each.url === gatewayUrl)) transport.closeIdleConnection();
    const path = attempt.requestType === "sync" ? SYNC_PATH : UPLOADS_PATH;
    const url = baseUrl + path + query;
    // A WebSocket carries no query, and reports no progress, which a first slate or a retry may need.
    const mayConnect = attempt.kind === RequestKind.openingSync || attempt.kind === RequestKind.refreshSync;
    const session = query || retryUrl || !isFirst(attempt) ? undefined : { gatewayUrl: baseUrl, mayConnect };
    const datagram = isDatagram
      ? new DatagramAttempt(transport.platform!, tickets, attempt.kind, body)
      : undefined;
    await this.runAttempt(attempt, { url, body, datagram, session }, async (response) => {
      tickets.addTickets(splitTickets(decodeBase64(response.ticketsHeader ?? "")));
      if (response.status === 200) await handlers.onSuccess(response.body, gatewayUrl);
      else if (isDatagram && response.status === USE_HTTPS_STATUS) scheduler.requireHttps(attempt);
      else await this.handleRefusal(attempt, response, handlers);
    });
  }

  /** The attempt fails if it gets no response, or if `handleResponse` throws. */
  async runAttempt(
    attempt: Attempt,
    fields: Omit<GatewayRequest, "signal" | "onProgress">,
    handleResponse: (response: GatewayResponse) => Promise<void>,
  ): Promise<void> {
    const { scheduler, transport } = this;
    const { url, datagram } = fields;
    const recordProgress = () =>
      scheduler.isOpen(attempt) &&
      scheduler.recordProgress(attempt, datagram?.mustTransmit, datagram?.isRestarting);
    const controller = new AbortController();
    const onProgress = () => (recordProgress(), this.onChange());
    const request = { ...fields, signal: controller.signal, onProgress };
    this.requests.set(attempt, [request, controller]);
    const response = await transport.send(request).then(
      (response) => (recordProgress(), response),
      (cause) => new Error(`no response from ${url}: ${cause?.cause ?? cause}`, { cause }),
    );
    this.requests.delete(attempt);
    controller.abort();
    await this.enqueue(async () => {
      if (this.isClosed || !scheduler.isOpen(attempt)) return;
      const arrivalTime = getMonotonicTime();
      try {
        if (response instanceof Error) {
          // Overload causes no socket error, so probe at once.
          if (datagram && !isFirst(attempt)) this.state.networks.clearStatus();
          throw response;
        }
        await handleResponse(response);
      } catch (error) {
        const isGatewayFault = error === response || error instanceof ProtocolError;
        // A router reports a lost host as late as a gateway sheds a connection.
        const isLostHost = attempt.isLate && !datagram && `${error}`.includes("EHOSTUNREACH");
        const retrySeconds = isGatewayFault ? (isLostHost ? 0 : undefined) : STORAGE_RETRY_SECONDS;
        if (scheduler.isOpen(attempt)) scheduler.recordFailure(attempt, retrySeconds);
        throw error;
      } finally {
        if (attempt.requestType !== "upload" && "status" in response && response.status < 300)
          this.hideInstallDuration(arrivalTime);
      }
    });
  }

  /** The app's work lengthens an install, so requests that are due wait for the next of a few fixed durations. */
  private hideInstallDuration(arrivalTime: number): void {
    const { scheduler } = this;
    let seconds = MIN_INSTALL_SECONDS;
    while (arrivalTime + seconds < getMonotonicTime())
      seconds = Math.min(seconds * INSTALL_SECONDS_FACTOR, seconds + MAX_INSTALL_STEP_SECONDS);
    if (seconds > MIN_INSTALL_SECONDS || scheduler.getDueTime() < arrivalTime + seconds)
      scheduler.quietUntil = Math.max(scheduler.quietUntil, arrivalTime + seconds);
  }

  /** Return "" if the gateway at `index` has none that is usable. */
  private findRetryUrl(index: number): string {
    const [url] = this.gateways.rotate(index);
    const addresses = [...this.state.cache.cursor.gateways, ...this.options.gateways] as GatewayAddress[];
    const retryUrl = addresses.find((each) => each.url === url)?.retryUrl ?? "";
    return this.gateways.isUsable(retryUrl) ? retryUrl : "";
  }

  private formatQuery({ route }: Attempt): string {
    const needsTickets = this.transport.platform && this.state.tickets.countMissing() > 0;
    const query = [needsTickets && TICKETS_QUERY, route === "probe" && PROBE_QUERY].filter(Boolean).join("&");
    return query && `?${query}`;
  }

  private async handleRefusal(
    attempt: Attempt,
    { status, body }: GatewayResponse,
    handlers: ResponseHandlers,
  ) {
    const { code, retryAfterMs, isPermanent, storeUrls, isBalanced } = decodeRefusal(body, status);
    if (isPermanent && handlers.onPermanentRefusal) return handlers.onPermanentRefusal(code);
    this.emit({ type: "error", error: new Error(`refused with status ${status} ${code}`) });
    if (code === "retry_elsewhere" || code === "unavailable") this.transport.closeIdleConnection();
    if (code === "rate_limited")
      await handlers.onRateLimit?.().catch((error) => this.emit({ type: "error", error }));
    if (!this.scheduler.isOpen(attempt)) return;
    if (storeUrls) {
      this.gateways.addFallbacks(storeUrls);
      return this.scheduler.recordIsolation(
        attempt,
        Math.max(this.gateways.ordered.length, isBalanced ? BALANCED_ATTEMPT_COUNT : 0),
      );
    }
    if (code !== "invalid_token")
      return this.scheduler.recordFailure(
        attempt,
        code === "retry_elsewhere" ? undefined : retryAfterMs / 1000,
      );
    if (handlers.onTokenRefusal) return handlers.onTokenRefusal();
    this.emit({ type: "tokenRefused" });
    this.scheduler.recordTokenRefusal(attempt, retryAfterMs / 1000);
  }
}
