/** What the state machine hands to a transport, and what it gets back. */

import { type DatagramCrypto, DatagramExchange, RequestKind, ResponseStatus } from "../protocol/datagrams.js";
import { decodeRefusal } from "../protocol/refusals.js";
import type { HeldTicket, TicketStore } from "./tickets.js";
import { getUnixTime } from "./clock.js";

export const USE_HTTPS_STATUS = 426; // Stands for a datagram response that asks for HTTPS.
const MAX_PROGRESS_COUNT = 40; // Each report extends the attempt, which must end.

/** One attempt. Send `datagram` to the host and port of `url`, or without one, POST `body` to `url`. */
export interface GatewayRequest {
  url: string;
  body: Uint8Array<ArrayBuffer>;
  datagram?: DatagramAttempt;
  session?: { gatewayUrl: string; mayConnect: boolean }; // Set if a WebSocket may replace the POST.
  /** Makes the request a GET from the byte `offset`, whose body goes to `onChunk` and not into the response. */
  download?: { offset: number; onChunk(status: number, chunk: Uint8Array): void };
  signal: AbortSignal;
  onProgress: () => void; // Called whenever a part of the response has arrived.
}

export interface GatewayResponse {
  status: number;
  body: Uint8Array;
  ticketsHeader?: string | null;
}

/** The datagrams of one attempt, which all use one socket. It performs no I/O. */
export class DatagramAttempt {
  mustTransmit = true;
  private hasRestarted = false;
  private ticket!: HeldTicket;
  private exchange!: DatagramExchange;

  constructor(
    private readonly crypto: DatagramCrypto,
    private readonly tickets: TicketStore,
    private readonly kind: RequestKind,
    private readonly body: Uint8Array,
  ) {
    this.startExchange(kind !== RequestKind.upload);
  }

  /** Whether the gateway has asked for a new exchange, and no part of that has arrived. */
  get isRestarting(): boolean {
    return this.hasRestarted && this.exchange.receivedPartCount === 0;
  }

  /** Return the next datagram to send. */
  createDatagram(): Uint8Array {
    this.mustTransmit = false;
    return this.exchange.createDatagram(getUnixTime() - this.ticket.unixTime);
  }

  /** Return the complete response, or else whether there is progress to report. */
  receiveDatagram(datagram: Uint8Array): GatewayResponse | boolean {
    const partCount = this.exchange.receivedPartCount;
    const response = this.exchange.receiveDatagram(datagram);
    if (!response) {
      const hasProgress = partCount < Math.min(this.exchange.receivedPartCount, MAX_PROGRESS_COUNT);
      this.mustTransmit ||= hasProgress && this.exchange.hasGap;
      return hasProgress;
    }
    const { status, tickets, message: body } = response;
    this.tickets.addTickets(tickets, this.ticket);
    if (status === ResponseStatus.retry && tickets.length > 0 && !this.hasRestarted) {
      this.hasRestarted = true;
      this.startExchange(true);
      return true;
    }
    if (status === ResponseStatus.refused) return { status: decodeRefusal(body).status, body };
    return { status: status === ResponseStatus.ok ? 200 : USE_HTTPS_STATUS, body };
  }

  private startExchange(isNewest: boolean): void {
    const { crypto, tickets } = this;
    this.mustTransmit = true;
    this.ticket = tickets.exposeTicket(isNewest);
    this.exchange = new DatagramExchange(
      crypto,
      this.ticket.ticket,
      this.kind,
      this.body,
      tickets.countMissing(),
    );
  }
}
