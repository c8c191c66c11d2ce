/** A platform whose sockets lead to a scripted gateway. It runs in Node and in Hermes. */

import { gcm } from "@noble/ciphers/aes.js";
import type { DatagramPlatform } from "../src/index.js";
import type { DatagramCrypto } from "../src/protocol/datagrams.js";
import { computeDigest, createView, encodeText, joinBytes } from "../src/protocol/framing.js";
import { answerRequest, createRange } from "./gateway.js";

const PART_BYTES = 1156;
const KEYS = computeDigest(joinBytes([encodeText("splitrank datagram 1"), new Uint8Array(16)]), 32);

/** Four tickets of zeros. Later ones have the same secret and random sealed bytes. */
export const TICKETS_HEADERS = { "splitrank-tickets": `${"A".repeat(390)}==` };

export const PORTABLE_CRYPTO: DatagramCrypto = {
  drawBytes: (length) => Uint8Array.from({ length }, () => 256 * Math.random()),
  encrypt: (key, nonce, plaintext, associatedData) => gcm(key, nonce, associatedData).encrypt(plaintext),
  decrypt(key, nonce, ciphertext, associatedData) {
    try {
      return gcm(key, nonce, associatedData).decrypt(ciphertext);
    } catch {
      return undefined;
    }
  },
};

export class DatagramServer {
  networkName = "home";
  openSocketCount = 0;
  replacements: [status: number, message: string][] = []; // Of the next answers.
  transmit = (parts: Uint8Array[]) => parts;
  onRequest?: (datagram: Uint8Array) => void;

  readonly platform: DatagramPlatform = {
    ...PORTABLE_CRYPTO,
    getNetworkName: () => this.networkName,
    openSocket: (_host, _port, onDatagram) => {
      this.openSocketCount++;
      const deliver = (datagram: Uint8Array) =>
        this.transmit(this.answer(datagram)).forEach((part) => onDatagram(part));
      return {
        send: (datagram) => Promise.resolve(datagram).then(deliver),
        close: () => this.openSocketCount--,
      };
    },
  };

  constructor(private readonly getSlate: () => Uint8Array) {}

  private answer(datagram: Uint8Array): Uint8Array[] {
    const { decrypt, drawBytes, encrypt } = PORTABLE_CRYPTO;
    this.onRequest?.(datagram);
    const plaintext = decrypt(
      KEYS.slice(0, 16),
      datagram.slice(67, 79),
      datagram.slice(79),
      datagram.slice(0, 79),
    )!;
    const [mask, length] = [9, 11].map((offset) => createView(plaintext).getUint16(offset, true));
    const body = answerRequest(
      datagram[1] ? "/sync" : "/uploads",
      plaintext.slice(13, 13 + length),
      this.getSlate(),
    );
    const [status = 0, message] = this.replacements.shift() ?? [];
    const tickets = createRange(0, plaintext[4]).map(() => drawBytes(73).fill(0, 0, 16));
    const content = joinBytes([
      Uint8Array.of(status, tickets.length),
      ...tickets,
      message === undefined ? body : encodeText(message),
    ]);
    const count = Math.ceil(content.length / PART_BYTES);
    return createRange(0, count)
      .filter((index) => !(mask & (1 << index)))
      .map((index) => {
        const header = Uint8Array.of(
          1,
          0x80,
          ...datagram.slice(2, 10),
          0,
          0,
          0,
          0,
          index,
          count,
          ...drawBytes(12),
        );
        const part = content.slice(index * PART_BYTES, (index + 1) * PART_BYTES);
        return joinBytes([header, encrypt(KEYS.slice(16), header.slice(16), part, header)]);
      });
  }
}
