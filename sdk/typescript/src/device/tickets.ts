/** The tickets that let a device send datagrams. See docs/contributor/datagrams.md. */

import { MAX_TICKET_COUNT } from "../protocol/datagrams.js";
import {
  NO_BYTES,
  type Parsed,
  areBytesEqual,
  bytes,
  defineList,
  defineRecord,
  float,
} from "../protocol/framing.js";
import { getUnixTime } from "./clock.js";

const LIFETIME_SECONDS = 7 * 86400;

const HeldTicket = defineRecord({ ticket: bytes, unixTime: float }); // The time is that of its arrival.
export type HeldTicket = Parsed<typeof HeldTicket>;
export const TicketsRecord = defineRecord({ deviceId: bytes, tickets: defineList(HeldTicket) });

/**
 * A ticket is exposed once it has been sent. Only unexposed ones are stored or outlive a session, so that an
 * observer cannot link two sessions.
 */
export class TicketStore {
  private deviceId: Uint8Array;
  private tickets: HeldTicket[]; // Oldest first.
  private readonly exposed = new WeakSet<HeldTicket>();

  constructor(record?: Parsed<typeof TicketsRecord>) {
    this.deviceId = record?.deviceId ?? NO_BYTES;
    this.tickets = record?.tickets ?? [];
  }

  getRecord(): Parsed<typeof TicketsRecord> {
    return { deviceId: this.deviceId, tickets: this.listUnexposed() };
  }

  setDeviceId(deviceId: Uint8Array): void {
    if (!areBytesEqual(deviceId, this.deviceId)) [this.deviceId, this.tickets] = [deviceId, []];
  }

  /** Delete the expired tickets, and return whether any is left. */
  hasTicket(): boolean {
    this.tickets = this.tickets.filter(({ unixTime }) => getUnixTime() - unixTime < LIFETIME_SECONDS);
    return this.tickets.length > 0;
  }

  hasExposed(): boolean {
    return this.listUnexposed().length < this.tickets.length;
  }

  countMissing(): number {
    return MAX_TICKET_COUNT - this.listUnexposed().length;
  }

  exposeTicket(isNewest: boolean): HeldTicket {
    const held = this.tickets[isNewest ? this.tickets.length - 1 : 0];
    this.exposed.add(held);
    return held;
  }

  addTickets(tickets: Uint8Array[], answered?: HeldTicket): void {
    const kept = (tickets.length ? this.listUnexposed() : this.tickets).filter((each) => each !== answered);
    const added = tickets.map((ticket) => ({ ticket, unixTime: getUnixTime() }));
    this.tickets = [...kept, ...added].slice(-MAX_TICKET_COUNT);
  }

  deleteExposed(): void {
    this.tickets = this.listUnexposed();
  }

  private listUnexposed(): HeldTicket[] {
    return this.tickets.filter((each) => !this.exposed.has(each));
  }
}
