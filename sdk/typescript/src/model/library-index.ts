/** The library's sort orders. They are stored too, because sorting would take a third of the app's start. */

import { type Block, ITEMS, type IntegerArray, PRIORS, computeChecksum } from "../device/library.js";
import { getChecksum } from "../device/cache-records.js";
import { BLOCK_SIZE } from "../protocol/messages.js";
import { createView } from "../protocol/framing.js";
import type { Steps } from "../device/clock.js";

const ORDER_NAMES = ["popularity", "category", "brand", "identifierCode"] as const;
export const ORDER_BYTES_PER_BLOCK = 2 * ORDER_NAMES.length * BLOCK_SIZE;

/** All slots by each key. Popularity descends, and equal categories and brands are in popularity order. */
export type SlotOrders = Record<(typeof ORDER_NAMES)[number], Uint16Array>;
export type KeyName = Exclude<keyof SlotOrders, "popularity">;

/** A stable counting sort of all slots by 16 bits of `keys[slot] ^ inversion`, from bit `shift`. */
function sortSlots(slots: Uint16Array, keys: IntegerArray, shift = 0, inversion = 0): Uint16Array {
  const { length } = slots;
  const ends = new Uint16Array(65536);
  const sorted = new Uint16Array(length);
  for (let slot = 0; slot < length; slot++) ends[((keys[slot] ^ inversion) >> shift) & 65535]++;
  for (let key = 0, end = 0; end < length; key++) {
    const count = ends[key];
    if (count > 0) ends[key] = end += count;
  }
  for (let index = length - 1; index >= 0; index--) {
    const slot = slots[index];
    sorted[--ends[((keys[slot] ^ inversion) >> shift) & 65535]] = slot;
  }
  return sorted;
}

export function createRange(length: number): Uint16Array {
  const range = new Uint16Array(length);
  for (let index = 0; index < length; index++) range[index] = index;
  return range;
}

export function* createOrders(
  columns: Record<keyof SlotOrders, IntegerArray>,
  slotCount: number,
): Steps<SlotOrders> {
  const slots = createRange(slotCount);
  const byLowHalf = sortSlots(slots, columns.identifierCode);
  yield;
  const identifierCode = sortSlots(byLowHalf, columns.identifierCode, 16);
  yield;
  const popularity = sortSlots(slots, columns.popularity, 0, 255);
  yield;
  const category = sortSlots(popularity, columns.category);
  yield;
  return {
    identifierCode,
    popularity,
    category,
    brand: sortSlots(popularity, columns.brand),
  };
}

/** The checksum also covers the records that the orders follow from. */
const combineChecksums = (content: Uint8Array, blocks: Block[]) =>
  blocks.reduce(
    (sum, block) => (40503 * sum + 257 * getChecksum(block[ITEMS]) + getChecksum(block[PRIORS])) >>> 0,
    computeChecksum(content),
  );

export function encodeOrders(orders: SlotOrders, blocks: Block[]): Uint8Array {
  const size = ORDER_BYTES_PER_BLOCK * blocks.length;
  const record = new Uint8Array(size + 4);
  ORDER_NAMES.forEach((name, index) =>
    new Uint16Array(record.buffer).set(orders[name], index * orders[name].length),
  );
  createView(record).setUint32(size, combineChecksums(record.subarray(0, size), blocks));
  return record;
}

/** Return undefined unless `stored` is intact and belongs to `blocks`. */
export function decodeOrders(stored: Uint8Array | undefined, blocks: Block[]): SlotOrders | undefined {
  const [size, slotCount] = [ORDER_BYTES_PER_BLOCK * blocks.length, BLOCK_SIZE * blocks.length];
  if (stored?.length !== size + 4) return undefined;
  const record = stored.byteOffset % 4 === 0 ? stored : new Uint8Array(stored);
  if (createView(record).getUint32(size) !== combineChecksums(record.subarray(0, size), blocks))
    return undefined;
  const viewOrder = (index: number) =>
    new Uint16Array(record.buffer, record.byteOffset + 2 * index * slotCount, slotCount);
  return Object.fromEntries(ORDER_NAMES.map((name, index) => [name, viewOrder(index)])) as SlotOrders;
}
