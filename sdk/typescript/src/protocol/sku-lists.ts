/** SKU lists: the names of an item's variants, as they end its display fields. splitrank.proto is the specification. */

import { hashText } from "./framing.js";
import { decodeBase64 } from "./token-format.js";

const MAX_DECODED_LENGTH = 32768; // Of all SKUs of a list. It bounds the time for one tile.

/** Return the code of `name` as the catalog spells a SKU, without the marks that spreadsheets add to a number. */
export const hashSku = (name: string) =>
  hashText(
    name[0] === "'" || name.endsWith(".0") ? name.replace(/^'/, "").replace(/^(\d+)\.0$/, "$1") : name,
  );

/** Return the names that `hashSku` may take for `sku`. */
export const listMarkedNames = (sku: string) => [sku, `'${sku}`, `${sku}.0`, `'${sku}.0`];

/** Return the codes of `codeSets` that pass the filter of `skuList`, if it has only a filter. Only their low 32 bits count. */
export const filterSkuCodes = (skuList: string, codeSets: ReadonlySet<number>[]) =>
  /^%[0-o]+#$/.test(skuList)
    ? codeSets
        .flatMap((codes) => Array.from(codes, (code) => code >>> 0))
        .filter((code) =>
          [0, 1, 2, 3].every((index) => {
            const bit = (code + index * (code >>> 16)) % (6 * skuList.length - 12);
            return ((skuList.charCodeAt(1 + bit / 6) - 48) >> (bit % 6)) & 1;
          }),
        )
    : [];

/** Return the code of each SKU of the item. Every `skuList` is valid. */
export function decodeSkuCodes(itemId: string, skuList = ""): number[] {
  const skus = decodeSkus(itemId, skuList);
  if (skus) return skus.map((sku) => hashText(sku));
  const { buffer, length } = decodeBase64(/^[^#]*#([\w-]*)$/.exec(skuList)?.[1] ?? "");
  return Array.from(new Uint32Array(buffer, 0, length >> 2));
}

/** Return the SKUs of the item `sku`, or undefined if `skuList` has only their codes. */
export function decodeSkus(sku: string, skuList = ""): string[] | undefined {
  if (/^[#%]/.test(skuList)) return undefined;
  const skus = [];
  let decodedLength = 0;
  for (const entry of skuList.split(" ")) {
    if (!entry) continue;
    const keptLength = entry < "0" ? 0 : sku.length - entry.charCodeAt(0) + 48;
    sku = sku.substring(0, keptLength) + entry.slice(1).replace(/\x1e/g, " ");
    if ((decodedLength += sku.length) > MAX_DECODED_LENGTH) break;
    skus.push(sku);
  }
  return skus;
}
