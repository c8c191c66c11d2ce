/** The SDK's result for the `schedules` and `datagrams` sections. sdk/conformance defines their fields. */

import { NetworkHistory } from "../src/device/networks.js";
import { type Attempt, REQUEST_TYPES, Scheduler } from "../src/device/scheduler.js";
import { DatagramExchange } from "../src/protocol/datagrams.js";
import { readOrSkip } from "../src/protocol/framing.js";
import { PORTABLE_CRYPTO } from "./datagram-server.js";
import { fromHex, toHex } from "./support.js";

export function evaluateSchedule({ fraction, quiet_seconds, steps }: any) {
  let [now, unixOffset, input] = [0, 1_800_000_000, { hasTicket: true, hasSlate: true }];
  const clock = { getMonotonicTime: () => now, getUnixTime: () => now + unixOffset };
  const scheduler = new Scheduler(
    clock,
    () => fraction,
    new NetworkHistory(clock),
    (index) => index % 4 !== 3,
    quiet_seconds,
  );
  const attempts: Attempt[] = [];
  return steps.map(([time, call, first, ...others]: any[]) => {
    now = time;
    if (call === "poll") input = { hasTicket: first, hasSlate: others[0] };
    else if (call === "suspend") unixOffset += first;
    else if (call === "record_sync_success") {
      const [intervalSeconds, initialBackoffMs, maxBackoffMs, hedgeDelayMs] = others;
      const parameters = { initialBackoffMs, maxBackoffMs, hedgeDelayMs, hedgeBudgetPercent: 0 };
      scheduler.recordSyncSuccess(attempts[first], now, intervalSeconds, parameters);
    } else {
      const name = call.replace(/_./g, (match: string) => match[1].toUpperCase());
      (scheduler as any)[name](
        typeof first === "number" ? attempts[first] : first,
        ...others.map((each: any) => each ?? undefined),
      );
    }
    const transmissions = [];
    for (let attempt; (attempt = scheduler.poll(input));) {
      if (!attempts.includes(attempt)) attempts.push(attempt);
      const { requestType, route, kind, gatewayIndex, usesRetryUrl, failover } = attempt;
      const destination = [gatewayIndex, usesRetryUrl, failover];
      transmissions.push([attempts.indexOf(attempt), requestType, route, kind, ...destination]);
    }
    const [states, dueTime] = [REQUEST_TYPES.map((type) => scheduler.getState(type)), scheduler.getDueTime()];
    return [transmissions, states.join(" "), dueTime < Infinity ? dueTime : null];
  });
}

export function evaluateExchange({ ticket, kind, message, ticket_count, ticket_age_seconds, received }: any) {
  const crypto = { ...PORTABLE_CRYPTO, drawBytes: (count: number) => new Uint8Array(count).fill(7) };
  const exchange = new DatagramExchange(crypto, fromHex(ticket), kind, fromHex(message), ticket_count);
  const sent = [];
  let response;
  for (const datagram of received) {
    sent.push(toHex(exchange.createDatagram(ticket_age_seconds)));
    response = readOrSkip(() => exchange.receiveDatagram(fromHex(datagram)));
  }
  return {
    sent,
    response: response ? [response.status, response.tickets.map(toHex), toHex(response.message)] : "invalid",
  };
}
