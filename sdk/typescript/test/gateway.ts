/** Responses of a test gateway. */

import { deflateRaw } from "pako";
import { type Model, SyncRequest, SyncResponse, UploadRequest, UploadResponse } from "../src/messages.js";
import { computeCrc32, createView, decodeFrame, encodeFrame, splitFrame } from "../src/schema.js";
import { getResponse } from "./support.js";

const GROUP_SIZE = 30;

const concatenate = (...parts: Uint8Array[]) => Uint8Array.from(parts.flatMap((part) => Array.from(part)));

/** Return the body of a successful response, with `slate` for a sync. */
export function answerRequest(url: string, body: Uint8Array, slate: Uint8Array) {
  if (url.endsWith("/uploads")) {
    const { uploadId } = decodeFrame(UploadRequest, body);
    return encodeFrame(UploadResponse, { uploadId, receipt: uploadId });
  }
  const [response, groups] = splitFrame(SyncResponse, slate);
  response.outcomes = decodeFrame(SyncRequest, body).receipts.map(() => ({ status: 1, version: 9 }));
  response.serverTime = Math.floor(Date.now() / 1000);
  return concatenate(encodeFrame(SyncResponse, response), groups);
}

function createGroup(tag: Uint8Array, firstNumber: number, displayBlock?: Uint8Array) {
  const numbers = Array.from({ length: GROUP_SIZE }, (_, index) => firstNumber + index);
  const rows = numbers.map((number) => [number, number >> 8, number % 2, 0, 1 + (number % 10)]);
  const planes = Uint8Array.from(
    { length: 25 * GROUP_SIZE },
    (_, index) => rows[index % GROUP_SIZE][Math.floor(index / GROUP_SIZE)],
  );
  const fields = [...numbers, ...numbers.map(() => "caf\xc3\xa9"), ...numbers.map((number) => number % 10)];
  const text = fields.join("\n") + "\n".repeat(3 * GROUP_SIZE);
  const blocks = [
    deflateRaw(planes),
    displayBlock ?? deflateRaw(Uint8Array.from(text, (byte) => byte.charCodeAt(0))),
  ];
  const group = concatenate(new Uint8Array(11), ...blocks);
  group[4] = GROUP_SIZE;
  createView(group).setUint16(5, blocks[0].length, true);
  createView(group).setUint32(7, blocks[1].length, true);
  createView(group).setUint32(0, computeCrc32(group.subarray(4), computeCrc32(tag)), true);
  return group;
}

interface SlateOptions {
  model?: Partial<Model>;
  groupCount?: number;
  displayBlock?: Uint8Array;
  paddingSize?: number;
}

/** Return a sync response with 300 items in 10 categories. */
export function createSlate({ model, groupCount = 10, displayBlock, paddingSize = 0 }: SlateOptions = {}) {
  const [response] = splitFrame(SyncResponse, getResponse("first slate"));
  const { featureSpace, version: modelVersion } = Object.assign(response.model!, model);
  const [groupScores, displayDictionary] = [new Uint8Array(groupCount), new Uint8Array(paddingSize)];
  return concatenate(
    encodeFrame(SyncResponse, {
      ...response,
      featureSpace,
      modelVersion,
      groupScores,
      displayDictionary,
      gateways: [],
    }),
    ...Array.from(groupScores, (_, index) => createGroup(featureSpace, index * GROUP_SIZE, displayBlock)),
  );
}
