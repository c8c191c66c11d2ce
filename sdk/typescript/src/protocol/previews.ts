/** The files that carry previews. splitrank/protocol/previews.py specifies them. */

import { ProtocolError, check, createView, decodeText } from "./framing.js";

export const MAX_INDEX_BYTES = 250_000;
const MAX_PACK_BYTES = 250_000;

const isPackEntry = (entry: unknown) =>
  Array.isArray(entry) &&
  typeof entry[0] === "string" &&
  /^[0-9a-f]{16}\.pack$/.test(entry[0]) &&
  Number.isInteger(entry[1]) &&
  entry[1] >= 4 &&
  entry[1] <= MAX_PACK_BYTES;

/** Return the name and size of each pack, in download order. */
export function decodeIndex(content: Uint8Array): [string, number][] {
  try {
    const { format, packs } = JSON.parse(decodeText(content));
    check(format === 1 && packs.every(isPackEntry), "its format must be 1, and each pack a name and a size");
    return packs;
  } catch (error) {
    throw new ProtocolError(`invalid preview index: ${error}`);
  }
}

/** Return the pack's keys. The images stay in it until `getPackImage` reads one. */
export function readPackKeys(pack: Uint8Array): number[] {
  const view = createView(pack);
  const count = pack.length >= 4 ? view.getUint32(0, true) : 0;
  check(pack.length >= 4 + 8 * count, `a pack of ${count} previews is truncated at ${pack.length} bytes`);
  const keys = [];
  let offset = 0;
  for (let index = 0; index < count; index++) {
    keys.push(view.getUint32(4 + 4 * index, true));
    const end = view.getUint32(4 + 4 * (count + index), true);
    offset = end >= offset ? end : Infinity;
  }
  check(offset === pack.length - 4 - 8 * count, "the offsets of a preview pack must ascend to its end");
  return keys;
}

export function getPackImage(pack: Uint8Array, index: number): Uint8Array {
  const view = createView(pack);
  const count = view.getUint32(0, true);
  const getOffset = (at: number) => 4 + 8 * count + (at && view.getUint32(4 * (count + at), true));
  return pack.subarray(getOffset(index), getOffset(index + 1));
}
