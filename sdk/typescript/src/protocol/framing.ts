/** Checksummed frames, and the schemas of stored MessagePack records. */

import { decode, encode } from "@msgpack/msgpack";
import { shake128 } from "@noble/hashes/sha3.js";

export const NO_BYTES = new Uint8Array(0);

const FRAME_HEADER_SIZE = 8;

/** Bytes that are truncated, corrupt or outside the schema. */
export class ProtocolError extends Error {
  override name = "ProtocolError";
}

export interface Schema<T> {
  parse(value: unknown): T;
  format(value: T): unknown;
}
export type Parsed<S> = S extends Schema<infer T> ? T : never;

export function check(condition: unknown, message: string): asserts condition {
  if (!condition) throw new ProtocolError(message);
}

/** Return the result of `read`, or undefined if it finds its input invalid. */
export function readOrSkip<T>(read: () => T): T | undefined {
  try {
    return read();
  } catch (error) {
    if (error instanceof ProtocolError) return undefined;
    throw error;
  }
}

function defineScalar<T>(description: string, isValid: (value: unknown) => boolean): Schema<T> {
  return {
    parse(value) {
      if (!isValid(value)) throw new ProtocolError(`expected ${description}, got ${typeof value}`);
      return value as T;
    },
    format: (value) => value,
  };
}

export const defineInteger = (maximum: number) =>
  defineScalar<number>(
    `an integer in [0, ${maximum}]`,
    (value) => Number.isInteger(value) && (value as number) >= 0 && (value as number) <= maximum,
  );
export const uint8 = defineInteger(255);
export const uint32 = defineInteger(2 ** 32 - 1);
export const uint53 = defineInteger(Number.MAX_SAFE_INTEGER);
export const float = defineScalar<number>("a number", (value) => typeof value === "number");
export const boolean = defineScalar<boolean>("a boolean", (value) => typeof value === "boolean");
export const text = defineScalar<string>("a string", (value) => typeof value === "string");
export const bytes = defineScalar<Uint8Array>("bytes", (value) => value instanceof Uint8Array);

export function defineOptional<T>(schema: Schema<T>): Schema<T | null> {
  return {
    parse: (value) => (value === null ? null : schema.parse(value)),
    format: (value) => (value === null ? null : schema.format(value)),
  };
}

export function defineList<T>(schema: Schema<T>): Schema<T[]> {
  return {
    parse(value) {
      check(Array.isArray(value), `expected an array, got ${typeof value}`);
      return value.map(schema.parse);
    },
    format: (values) => values.map(schema.format),
  };
}

/** A record is encoded as an array of its fields, in declaration order. */
/** `addedValues` stand for the last fields in a record of an earlier release, which lacks them. */
export function defineRecord<T extends object>(
  fields: { [K in keyof T]: Schema<T[K]> },
  addedValues: unknown[] = [],
): Schema<T> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    parse(value) {
      if (Array.isArray(value) && value.length < names.length)
        value = [...value, ...addedValues.slice(value.length - names.length)];
      check(Array.isArray(value) && value.length === names.length, `expected ${names.length} fields`);
      const record = {} as T;
      names.forEach((name, index) => (record[name] = fields[name].parse((value as unknown[])[index])));
      return record;
    },
    format: (value) => names.map((name) => fields[name].format(value[name])),
  };
}

const CRC_TABLE = Int32Array.from({ length: 256 }, (_, value) => {
  for (let bit = 0; bit < 8; bit++) value = (value >>> 1) ^ (value & 1 ? 0xedb88320 : 0);
  return value;
});

export function computeCrc32(content: Uint8Array, previous = 0): number {
  let crc = ~previous;
  compiled: for (let index = 0, end = content.length; index < end; index++)
    crc = CRC_TABLE[(crc ^ content[index]) & 255] ^ (crc >>> 8);
  return ~crc >>> 0;
}

/** Return the CRC-32 of `value` from index `start` in UTF-8, which is 0 if that is empty. */
export function hashText(value: string, previous = 0, start = 0): number {
  let crc = ~previous;
  for (let index = start, end = value.length; index < end; index++) {
    const code = value.charCodeAt(index);
    if (code > 127) return computeCrc32(encodeText(value.slice(start)), previous);
    crc = CRC_TABLE[(crc ^ code) & 255] ^ (crc >>> 8);
  }
  return ~crc >>> 0;
}

export const computeDigest = (content: Uint8Array, size = 16) => shake128(content, { dkLen: size });

/** Like `computeDigest`, in steps of a few milliseconds in Hermes. */
export function* computeLongDigest(content: Uint8Array): Generator<void, Uint8Array> {
  const hash = shake128.create({ dkLen: 16 });
  for (let offset = 0; offset < content.length;)
    yield void hash.update(content.subarray(offset, (offset += 1024)));
  return hash.digest();
}

export const createView = (array: Uint8Array) => new DataView(array.buffer, array.byteOffset, array.length);

/** Infinity and NaN give a magnitude of at least 65,536. */
export function convertFloat16(bits: number): number {
  const exponent = (bits >> 10) & 31;
  const magnitude = exponent ? (1024 + (bits & 1023)) * 2 ** (exponent - 25) : (bits & 1023) * 2 ** -24;
  return bits >> 15 ? -magnitude : magnitude;
}

export function areBytesEqual(first: Uint8Array, second: Uint8Array): boolean {
  let index = first.length === second.length ? 0 : Infinity;
  while (index < first.length && first[index] === second[index]) index++;
  return index === first.length;
}

export function joinBytes(parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  const joined = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  parts.reduce((offset, part) => (joined.set(part, offset), offset + part.length), 0);
  return joined;
}

export const formatHex = (array: Uint8Array) =>
  Array.from(array, (byte) => byte.toString(16).padStart(2, "0")).join("");

const MAX_ARGUMENT_COUNT = 8192;

export function decodeLatin1(encoded: Uint8Array): string {
  let latin1 = "";
  for (let start = 0; start < encoded.length; start += MAX_ARGUMENT_COUNT)
    latin1 += Reflect.apply(String.fromCharCode, null, encoded.subarray(start, start + MAX_ARGUMENT_COUNT));
  return latin1;
}

/** Decode UTF-8 without `TextDecoder`, which React Native lacks. Throw ProtocolError if it is invalid. */
export function decodeText(encoded: Uint8Array): string {
  try {
    return decodeURIComponent(escape(decodeLatin1(encoded)));
  } catch {
    throw new ProtocolError("text is not valid UTF-8");
  }
}

export function encodeText(value: string): Uint8Array {
  const latin1 = /^[ -~]*$/.test(value) ? value : unescape(encodeURIComponent(value));
  const encoded = new Uint8Array(latin1.length);
  for (let index = latin1.length - 1; index >= 0; index--) encoded[index] = latin1.charCodeAt(index);
  return encoded;
}

export const encodeFrame = <T>(schema: Schema<T>, message: NoInfer<T>) =>
  createFrame(encode(schema.format(message)));

export function createFrame(encoded: Uint8Array): Uint8Array<ArrayBuffer> {
  const frame = new Uint8Array(FRAME_HEADER_SIZE + encoded.length);
  createView(frame).setUint32(0, encoded.length, true);
  createView(frame).setUint32(4, computeCrc32(encoded), true);
  frame.set(encoded, FRAME_HEADER_SIZE);
  return frame;
}

/** Return the verified content of the first frame, and the bytes after it. */
export function readFrame(frame: Uint8Array): [Uint8Array, Uint8Array] {
  check(frame.length >= FRAME_HEADER_SIZE, `truncated frame of ${frame.length} bytes`);
  const end = FRAME_HEADER_SIZE + createView(frame).getUint32(0, true);
  const encoded = frame.subarray(FRAME_HEADER_SIZE, end);
  check(
    end <= frame.length && computeCrc32(encoded) === createView(frame).getUint32(4, true),
    "truncated frame, or CRC-32 mismatch",
  );
  return [encoded, frame.subarray(end)];
}

export function splitFrame<T>(schema: Schema<T>, frame: Uint8Array): [T, Uint8Array] {
  const [encoded, trailer] = readFrame(frame);
  let value: unknown;
  try {
    value = decode(encoded, { maxArrayLength: encoded.length, maxMapLength: 0 });
  } catch (error) {
    throw new ProtocolError(`invalid MessagePack: ${error}`);
  }
  return [schema.parse(value), trailer];
}

export function decodeFrame<T>(schema: Schema<T>, frame: Uint8Array): T {
  const [message, trailer] = splitFrame(schema, frame);
  check(trailer.length === 0, `${trailer.length} unexpected bytes after the message`);
  return message;
}
