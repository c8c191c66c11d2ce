/**
 * The keys that identify names. A key is a name's CRC-32, by which its row or SKU is found, plus KEY_UNIT times a second
 * hash, which confirms the match. Up to release 0.5.0, a stored key has only the first, and matches every check.
 */

import { hashText } from "../protocol/framing.js";
import { hashSku } from "../protocol/sku-lists.js";

export const KEY_UNIT = 2 ** 32;

/** Return a 24-bit hash that is independent of `hashText`. */
export function computeSecondHash(text: string): number {
  let hash = 1;
  for (let index = text.length - 1; index >= 0; index--)
    hash = ((hash + text.charCodeAt(index)) * 10368889) % 16777213;
  return hash;
}

export const computeCheck = (name: string) => 1 + (computeSecondHash(name) % 65535);

export const computeKey = (name: string, code = hashText(name)) => code + KEY_UNIT * computeCheck(name);

/** Return the key under which a name is stored until its product is known. It has the code of a SKU. */
export const computeNameKey = (name: string) => computeKey(name, hashSku(name));

export const matchKey = (stored: number, key: number) => stored === key || stored === key >>> 0;

export const containsKey = (stored: ReadonlySet<number>, key: number) =>
  stored.has(key) || stored.has(key >>> 0);
