/** Varints, Rice lists and slot lists. splitrank.proto is the specification. */

import { check } from "./framing.js";
import { MAX_SLOT_COUNT, accumulateSlots } from "./tables.js";

export class ByteReader {
  offset = 0;

  constructor(private readonly content: Uint8Array) {}

  get hasContent(): boolean {
    return this.offset < this.content.length;
  }

  /** Without `length`, a varint gives it. */
  readBytes(length = this.readVarint()): Uint8Array {
    check(
      this.offset + length <= this.content.length,
      `${length} bytes at offset ${this.offset} are truncated`,
    );
    return this.content.subarray(this.offset, (this.offset += length));
  }

  readUint8(): number {
    check(this.hasContent, "an integer is truncated");
    return this.content[this.offset++];
  }

  readUint16(): number {
    return this.readUint8() + 256 * this.readUint8();
  }

  readVarint(): number {
    let value = 0;
    for (let factor = 1, byte = 128; byte >= 128; factor *= 128) {
      value += ((byte = this.readUint8()) & 127) * factor;
      check(value < 2 ** 32 && factor < 2 ** 32, "a varint exceeds 32 bits");
    }
    return value;
  }
}

export function decodeRiceList(content: Uint8Array): Uint32Array {
  const reader = new ByteReader(content);
  const header = reader.hasContent ? reader.readVarint() : 0;
  const [count, bitCount, end] = [header >>> 5, header & 31, 8 * content.length];
  const message = `a Rice list does not hold its ${count} integers below 2^31`;
  let position = 8 * reader.offset;
  check(count <= MAX_SLOT_COUNT && position + count * bitCount <= end, message);
  const values = new Uint32Array(count);
  for (let index = 0; index < count; index++)
    for (let bit = 0; bit < bitCount; bit++, position++)
      values[index] = (values[index] << 1) | ((content[position >> 3] >> (~position & 7)) & 1);
  let index = 0;
  for (let start = position; position < end; position++) {
    if (((content[position >> 3] >> (~position & 7)) & 1) === 0) continue;
    check(position - start <= 0x7fffffff >> bitCount, message);
    values[index++] |= (position - start) << bitCount;
    start = position + 1;
  }
  check(index === count, message);
  return values;
}

export const decodeSlotList = (content: Uint8Array, firstSlot = 0) =>
  accumulateSlots(decodeRiceList(content), firstSlot);
