/** Responses of a test gateway. */

import { deflateRaw } from "pako";
import {
  ItemTable,
  type Model,
  SyncRequest,
  SyncResponse,
  UploadRequest,
  UploadResponse,
} from "../src/protocol/messages.js";
import { type Decoded, decodeMessage, encodeMessage } from "../src/protocol/wire.js";
import { NO_BYTES, encodeText, readFrame, hashText, joinBytes } from "../src/protocol/framing.js";
import { getResponse } from "./support.js";

export type TableFields = Partial<Decoded<typeof ItemTable>>;

const MODEL = decodeMessage(SyncResponse, getResponse("first block")).model!;
export const TAG = MODEL.featureSpace;

export const createRange = (start: number, end: number) =>
  Array.from({ length: end - start }, (_, index) => start + index);

/** Each field is its size in bytes, and its value in each row. */
export const encodePlanes = (...fields: [number, number[]][]) =>
  deflateRaw(
    Uint8Array.from(
      fields.flatMap(([size, values]) =>
        createRange(0, size).flatMap((index) => values.map((value) => value >>> (8 * index))),
      ),
    ),
  );

export const encodeLines = (lines: string[]) => deflateRaw(encodeText(`${lines.join("\n")}\n`));

export const selectSlots = (slots: number[]): TableFields => ({
  rowCount: slots.length,
  slots: encodePlanes([2, slots.map((slot, index) => slot - (slots[index - 1] ?? -1) - 1)]),
});

const displays: Uint8Array[] = [];
const encodeDisplay = (number: number) =>
  (displays[number] ??= encodeText(
    `\0${number}\tCafé\tc${number % 10}\t\thttps://i.test/${number}\t/p/${number}\trating\x1f4`,
  ));

/** Whole items in 10 categories. Each has its slot as its number and identifier. */
export function createItems(slots: number[], display?: Uint8Array): TableFields {
  const encoded = slots.map((slot) => display ?? encodeDisplay(slot));
  return {
    ...selectSlots(slots),
    attributes: encodePlanes(
      [4, slots],
      [2, slots.map((slot) => 1 + (hashText(`c${slot % 10}`) % 65535))],
      [3, slots.map(() => 0)],
    ),
    displayLengths: encodePlanes([2, encoded.map((each) => each.length)]),
    displays: joinBytes(encoded),
    prices: encodeLines(slots.map(() => "20.00")),
    currencies: encodeLines(slots.map(() => "EUR")),
    featureSpace: TAG,
    vectors: joinBytes(
      slots.map((slot) =>
        Uint8Array.from(createRange(0, 12), (axis) => hashText(`${slot * 977 + axis * axis}`)),
      ),
    ),
  };
}

const FIRST_100_SLOTS = Uint8Array.of(0x80, 0x19, ...Array(12).fill(0xff), 0xf0);
const BLOCK = createItems(createRange(0, 256));

export interface SlateOptions extends Partial<Omit<SyncResponse, "model">> {
  model?: Partial<Model>;
  updates?: TableFields[];
}

/** Return a sync response. By default, it replaces the library by one block. */
export function createSlate({ model: modelFields, updates, ...fields }: SlateOptions = {}) {
  const model = { ...MODEL, version: 1, ...modelFields };
  updates ??= [{ ...BLOCK, featureSpace: model.featureSpace }];
  const response = encodeMessage(SyncResponse, {
    model,
    modelVersion: model.version,
    blockCount: 1,
    updateCount: updates.length,
    groups: [{ score: 0, slots: FIRST_100_SLOTS, scoreOffsets: NO_BYTES, items: NO_BYTES }],
    nextSyncMs: 60_000,
    isTrainingEnabled: true,
    isRerankingEnabled: true,
    ...fields,
  });
  return joinBytes([response, ...updates.map((table) => encodeMessage(ItemTable, table))]);
}

/** Return the body of a successful response, with `slate` for a sync. */
export function answerRequest(url: string, body: Uint8Array, slate: Uint8Array) {
  if (url.includes("/uploads")) {
    const { uploadId } = decodeMessage(UploadRequest, body);
    return encodeMessage(UploadResponse, { uploadId, receipt: uploadId });
  }
  const response = decodeMessage(SyncResponse, slate);
  response.outcomes = decodeMessage(SyncRequest, body).receipts.map(() => ({ status: 1, version: 9 }));
  response.serverTime = Math.floor(Date.now() / 1000);
  return joinBytes([encodeMessage(SyncResponse, response), readFrame(slate)[1]]);
}
