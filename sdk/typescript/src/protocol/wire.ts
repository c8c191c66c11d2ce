/** Protocol Buffers messages, described by tables. A test compares the tables with splitrank.proto. */

import Pbf from "pbf";
import {
  NO_BYTES,
  ProtocolError,
  check,
  createFrame,
  decodeText,
  readFrame,
  uint32,
  uint53,
} from "./framing.js";

const MAX_LIST_LENGTH = 1024;
const [VARINT, FIXED_64, LENGTH_DELIMITED] = [0, 1, 2];

export interface FieldType<T> {
  name: string; // As in a .proto file.
  wireType?: number;
  defaultValue: T;
  read(reader: Pbf, previous: T): T;
  write(writer: Pbf, fieldNumber: number, value: T): void;
}

export interface MessageType<T> {
  name: string;
  fields: { [K in keyof T]: [number, FieldType<T[K]>] };
  defaultValue: T;
  decode(content: Uint8Array): T;
  encode(message: Partial<T>): Uint8Array;
}
export type Decoded<M> = M extends MessageType<infer T> ? T : never;

const defineVarint = <T extends number | boolean>(
  name: string,
  parse: (value: number) => T,
): FieldType<T> => ({
  name,
  wireType: VARINT,
  defaultValue: parse(0),
  read: (reader) => parse(reader.readVarint()),
  write: (writer, fieldNumber, value) => value && writer.writeVarintField(fieldNumber, Number(value)),
});

export const UINT32 = defineVarint("uint32", uint32.parse);
export const UINT64 = defineVarint("uint64", uint53.parse);
export const BOOL = defineVarint("bool", Boolean);
export const DOUBLE: FieldType<number> = {
  name: "double",
  wireType: FIXED_64,
  defaultValue: 0,
  read: (reader) => reader.readDouble(),
  write: (writer, fieldNumber, value) => value !== 0 && writer.writeDoubleField(fieldNumber, value),
};
export const BYTES: FieldType<Uint8Array> = {
  name: "bytes",
  wireType: LENGTH_DELIMITED,
  defaultValue: NO_BYTES,
  read: (reader) => reader.readBytes().slice(), // A view would keep the whole response in memory.
  write: (writer, fieldNumber, value) => value.length && writer.writeBytesField(fieldNumber, value),
};
export const STRING: FieldType<string> = {
  name: "string",
  wireType: LENGTH_DELIMITED,
  defaultValue: "",
  read: (reader) => decodeText(reader.readBytes()),
  write: (writer, fieldNumber, value) => value && writer.writeStringField(fieldNumber, value),
};

export const defineNested = <T>(message: MessageType<T>): FieldType<T | undefined> => ({
  name: message.name,
  wireType: LENGTH_DELIMITED,
  defaultValue: undefined,
  read: (reader) => message.decode(reader.readBytes()),
  write: (writer, fieldNumber, value) => value && writer.writeBytesField(fieldNumber, message.encode(value)),
});

export const defineRepeated = <T>(
  element: FieldType<T | undefined>,
  maxLength = MAX_LIST_LENGTH,
): FieldType<T[]> => ({
  name: `repeated ${element.name}`,
  wireType: element.wireType === VARINT ? undefined : LENGTH_DELIMITED, // Integers may be packed or not.
  defaultValue: [],
  read(reader, previous) {
    const values = previous.length > 0 ? previous : []; // The empty default is shared.
    const end = element.wireType === VARINT ? reader.readPackedEnd() : 0;
    if (element.wireType !== VARINT) values.push(element.read(reader, undefined)!);
    while (reader.pos < end && values.length <= maxLength) values.push(element.read(reader, undefined)!);
    check(values.length <= maxLength, `a repeated field has over ${maxLength} values`);
    return values;
  },
  write(writer, fieldNumber, values) {
    if (element.wireType === VARINT) writer.writePackedVarint(fieldNumber, values as number[]);
    else for (const value of values) element.write(writer, fieldNumber, value);
  },
});

/** `fields` maps each name to its number and type. Decoding ignores all other fields. */
export function defineMessage<T extends object>(
  name: string,
  fields: MessageType<T>["fields"],
): MessageType<T> {
  const names = Object.keys(fields) as (keyof T)[];
  const namesByNumber = new Map(names.map((each) => [fields[each][0], each]));
  const defaultValue = Object.fromEntries(names.map((each) => [each, fields[each][1].defaultValue])) as T;
  const readField = (fieldNumber: number, message: T, reader: Pbf) => {
    const each = namesByNumber.get(fieldNumber);
    if (each && (fields[each][1].wireType ?? reader.type) === reader.type)
      message[each] = fields[each][1].read(reader, message[each]);
  };
  return {
    name,
    fields,
    defaultValue,
    decode(content) {
      try {
        const reader = new Pbf(new Uint8Array(content)); // Pbf reads a double as if its input had no offset.
        const message = reader.readFields(readField, { ...defaultValue });
        check(reader.pos === content.length, "a field is truncated");
        return message;
      } catch (error) {
        throw new ProtocolError(`invalid ${name}: ${(error as Error).message}`);
      }
    },
    encode(message) {
      const writer = new Pbf();
      for (const each of names)
        fields[each][1].write(writer, fields[each][0], message[each] ?? defaultValue[each]);
      return writer.finish();
    },
  };
}

export const encodeMessage = <T>(type: MessageType<T>, message: Partial<NoInfer<T>>) =>
  createFrame(type.encode(message));

/** Return the message in the first frame of `frames`. */
export const decodeMessage = <T>(type: MessageType<T>, frames: Uint8Array) =>
  type.decode(readFrame(frames)[0]);
