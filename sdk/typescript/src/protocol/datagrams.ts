/** The client's half of the datagram protocol, which carries opaque messages. See docs/contributor/datagrams.md. */

import {
  NO_BYTES,
  areBytesEqual,
  check,
  computeDigest,
  createView,
  encodeText,
  formatHex,
  joinBytes,
} from "./framing.js";

export const TICKETS_QUERY = "datagrams=1";
export const PROBE_QUERY = "probe=1";
export const TICKETS_HEADER = "splitrank-tickets";
export const MAX_TICKET_COUNT = 4;
export const TAG_SIZE = 16;

const [VERSION, PART_TYPE, UNKNOWN_TICKET_TYPE] = [1, 0x80, 0x81];
const MAX_DATAGRAM_BYTES = 1200;
const REFRESH_DATAGRAM_BYTES = 400;
const MAX_PART_COUNT = 10;
const MAX_PARTIAL_RESPONSE_COUNT = 4;
const [SECRET_SIZE, TICKET_SIZE, REQUEST_ID_SIZE, NONCE_SIZE] = [16, 73, 8, 12];
const [REQUEST_HEADER_SIZE, REQUEST_FIELDS_SIZE, PART_HEADER_SIZE] = [79, 13, 28];
const MIN_REQUEST_BYTES = REQUEST_HEADER_SIZE + REQUEST_FIELDS_SIZE + TAG_SIZE;
export const MAX_REQUEST_MESSAGE_BYTES = MAX_DATAGRAM_BYTES - MIN_REQUEST_BYTES;

/** An overloaded gateway sheds the lowest first. */
export const RequestKind = {
  upload: 0,
  delayedSync: 1,
  openingSync: 2,
  refreshSync: 3,
  firstSlateSync: 4,
} as const;
export type RequestKind = (typeof RequestKind)[keyof typeof RequestKind];
export const ResponseStatus = { ok: 0, refused: 1, retry: 2, useHttps: 3, unknownTicket: 4 } as const;

/** AES-128-GCM, whose ciphertext ends with its 16-byte tag, and the operating system's random source. */
export interface DatagramCrypto {
  encrypt(key: Uint8Array, nonce: Uint8Array, plaintext: Uint8Array, associatedData: Uint8Array): Uint8Array;
  /** Return undefined if `ciphertext` is not authentic. */
  decrypt(
    key: Uint8Array,
    nonce: Uint8Array,
    ciphertext: Uint8Array,
    associatedData: Uint8Array,
  ): Uint8Array | undefined;
  drawBytes(count: number): Uint8Array;
}

export interface DatagramResponse {
  status: number;
  tickets: Uint8Array[]; // Each is its secret, then its sealed bytes.
  message: Uint8Array;
}

export function splitTickets(encoded: Uint8Array): Uint8Array[] {
  const length = encoded.length / TICKET_SIZE;
  check(
    Number.isInteger(length) && length <= MAX_TICKET_COUNT,
    `expected up to ${MAX_TICKET_COUNT} tickets of ${TICKET_SIZE} bytes, got ${encoded.length} bytes`,
  );
  return Array.from({ length }, (_, index) => encoded.slice(index * TICKET_SIZE, (index + 1) * TICKET_SIZE));
}

function decodeResponse(content: Uint8Array): DatagramResponse {
  const [status, ticketCount] = content;
  const messageStart = 2 + ticketCount * TICKET_SIZE;
  check(
    status <= ResponseStatus.useHttps && messageStart <= content.length,
    `a response of ${content.length} bytes cannot have status ${status} and ${ticketCount} tickets`,
  );
  return {
    status,
    tickets: splitTickets(content.subarray(2, messageStart)),
    message: content.slice(messageStart),
  };
}

/** One request. The caller performs all I/O and timing. */
export class DatagramExchange {
  receivedPartCount = 0; // Without duplicates.
  hasGap = false; // The latest part is its response's last, and exactly one other is missing.
  private readonly requestId: Uint8Array;
  private readonly keys: Uint8Array; // Of requests, then of responses.
  // By response_id and count. The response that was extended last comes last.
  private readonly responses = new Map<
    string,
    { responseId: Uint8Array; parts: Uint8Array[]; mask: number }
  >();

  constructor(
    private readonly crypto: DatagramCrypto,
    private readonly ticket: Uint8Array,
    private readonly kind: RequestKind,
    private readonly message: Uint8Array,
    private readonly ticketCount: number,
  ) {
    this.requestId = crypto.drawBytes(REQUEST_ID_SIZE);
    this.keys = computeDigest(
      joinBytes([encodeText("splitrank datagram 1"), ticket.subarray(0, SECRET_SIZE)]),
      32,
    );
  }

  /** Return the next transmission. It asks only for the parts that are missing. */
  createDatagram(ticketAgeSeconds: number): Uint8Array {
    const { kind, message } = this;
    const { responseId = NO_BYTES, mask = 0 } = Array.from(this.responses.values()).pop() ?? {};
    const syncSize = kind === RequestKind.refreshSync ? REFRESH_DATAGRAM_BYTES : MAX_DATAGRAM_BYTES;
    const paddedLength = kind === RequestKind.upload ? 0 : syncSize - MIN_REQUEST_BYTES;
    const plaintext = new Uint8Array(REQUEST_FIELDS_SIZE + Math.max(message.length, paddedLength));
    const view = createView(plaintext);
    view.setUint32(0, Math.min(Math.max(ticketAgeSeconds, 0), 2 ** 32 - 1), true);
    plaintext.set([this.ticketCount, ...responseId], 4);
    view.setUint16(9, mask, true);
    view.setUint16(11, message.length, true);
    plaintext.set(message, REQUEST_FIELDS_SIZE);
    const nonce = this.crypto.drawBytes(NONCE_SIZE);
    const header = joinBytes([
      Uint8Array.of(VERSION, kind),
      this.requestId,
      this.ticket.subarray(SECRET_SIZE),
      nonce,
    ]);
    return joinBytes([header, this.crypto.encrypt(this.keys.subarray(0, 16), nonce, plaintext, header)]);
  }

  /**
   * Return the response that `datagram` completes. Foreign, forged and duplicate ones are ignored.
   * Throw ProtocolError if an authentic response is malformed.
   */
  receiveDatagram(datagram: Uint8Array): DatagramResponse | undefined {
    const createPrefix = (type: number) => Uint8Array.of(VERSION, type, ...this.requestId);
    if (areBytesEqual(datagram, createPrefix(UNKNOWN_TICKET_TYPE)))
      return { status: ResponseStatus.unknownTicket, tickets: [], message: NO_BYTES };
    const [header, ciphertext] = [
      datagram.subarray(0, PART_HEADER_SIZE),
      datagram.subarray(PART_HEADER_SIZE),
    ];
    if (ciphertext.length < TAG_SIZE || !areBytesEqual(header.subarray(0, 10), createPrefix(PART_TYPE)))
      return undefined;
    const part = this.crypto.decrypt(
      this.keys.subarray(16),
      header.subarray(-NONCE_SIZE),
      ciphertext,
      header,
    );
    if (!part) return undefined;
    const [responseId, index, count] = [new Uint8Array(header.subarray(10, 14)), header[14], header[15]];
    check(
      index < count && count <= MAX_PART_COUNT && datagram.length <= MAX_DATAGRAM_BYTES,
      `invalid response part: index ${index}, count ${count}, ${part.length} bytes`,
    );
    const key = `${formatHex(responseId)}/${count}`;
    const response = this.responses.get(key) ?? { responseId, parts: [] as Uint8Array[], mask: 0 };
    this.responses.delete(key);
    if (!response.parts[index]) this.receivedPartCount++;
    response.parts[index] = part;
    this.hasGap = index === count - 1 && response.parts.filter(Boolean).length === index;
    if ((response.mask |= 1 << index) === 2 ** count - 1) return decodeResponse(joinBytes(response.parts));
    if (this.responses.set(key, response).size > MAX_PARTIAL_RESPONSE_COUNT)
      this.responses.delete(this.responses.keys().next().value!);
    return undefined;
  }
}
