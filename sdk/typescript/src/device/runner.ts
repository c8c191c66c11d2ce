/** What syncs and uploads share: the queue of storage tasks, the app's events, and handling one attempt's result. */

import { parseRefusal } from "../protocol/messages.js";
import type { DeviceEvent, DeviceOptions } from "./options.js";
import type { Failure, RequestKind, RetryPolicy } from "./retry.js";
import { ProtocolError } from "../protocol/framing.js";
import type { DeviceState } from "./state.js";
import type { GatewayResponse } from "./transport.js";

/** From the start of training or installing to the next request, so that no send time reveals their duration. */
export const QUIET_PERIOD_MS = 1000;

export class Runner {
  isInSession = false;
  isClosed = false;
  quietUntil = -Infinity; // No request starts earlier.
  pendingTaskCount = 0;

  constructor(
    readonly state: DeviceState,
    readonly retry: RetryPolicy,
    private readonly onTaskEnd: () => void,
    private readonly onEvent: DeviceOptions["onEvent"],
  ) {}

  /** Run `task` after all earlier ones on the storage, so that no two interleave. Nothing is sent meanwhile. */
  async enqueue(task: () => Promise<unknown>): Promise<void> {
    this.pendingTaskCount++;
    await this.state.store.runExclusive(task).catch((error) => this.emit({ type: "error", error }));
    this.pendingTaskCount--;
    this.onTaskEnd();
  }

  /** The callback runs in a microtask of its own, so that it cannot interrupt a state change. */
  emit(event: DeviceEvent): void {
    Promise.resolve(event)
      .then(this.onEvent)
      .catch((error) => console.error(`onEvent failed for the event ${event.type}:`, error));
  }

  extendQuietPeriod(endTime: number): void {
    this.quietUntil = Math.max(this.quietUntil, endTime);
  }

  /** A failure is only reported: nothing that the server sees may depend on this commit. */
  saveHistory(): Promise<void> {
    return this.state.saveHistory(this.isInSession).catch((error) => this.emit({ type: "error", error }));
  }

  /** Make one attempt. Anything but a handled success or permanent refusal schedules a retry. */
  async sendRequest(
    kind: RequestKind,
    body: Uint8Array<ArrayBuffer>,
    handleSuccess: (response: GatewayResponse) => Promise<void>,
    handlePermanentRefusal?: (code: string) => Promise<void>,
  ): Promise<void> {
    const [response, gateway] = await this.retry.sendAttempt(kind, body, this.isInSession);
    const recordFailure = (failure: Failure) => this.retry.recordFailure(kind, gateway, failure);
    await this.enqueue(async () => {
      this.retry.getSchedule(kind).inFlight = undefined;
      try {
        if (this.isClosed) return;
        if (response instanceof Error) {
          this.emit({ type: "error", error: response });
          return recordFailure({ cause: "gateway" });
        }
        if (response.status === 200) return await handleSuccess(response);
        const { code, retryAfterMs, isPermanent } = parseRefusal(response.status, response.body);
        if (isPermanent && handlePermanentRefusal) return await handlePermanentRefusal(code);
        this.emit({ type: "error", error: new Error(`refused with status ${response.status} ${code}`) });
        if (code === "invalid_token") this.emit({ type: "tokenRefused" });
        recordFailure({ cause: "refusal", code, retryAfterMs });
      } catch (error) {
        recordFailure({ cause: error instanceof ProtocolError ? "gateway" : "storage" });
        throw error;
      }
    });
  }
}
