/** The related items of the latest product page, which lead the next tiles even if the library lacks them. */

import type { Cache } from "./cache.js";
import { NO_ITEM_NUMBER, createExternalItem } from "../protocol/items.js";
import { readOrSkip, text, uint32 } from "../protocol/framing.js";
import { getUnixTime } from "./clock.js";
import { isWithinPeriod } from "./candidates.js";

const MAX_RELATED_TILE_COUNT = 4;
const MAX_RELATED_ITEM_COUNT = 32;
const PAGE_TIMEOUT_SECONDS = 300; // No sync corrects the price of such an item.
const PRICE_PATTERN = /^(\d{1,12}(\.\d{1,6})?)?$/;
const EMPTY_FIELDS = {
  item_number: NO_ITEM_NUMBER,
  title: "",
  category: "",
  brand: "",
  image: "",
  url: "",
  attributes: {} as Record<string, string>,
  regular_price: "",
  sale_price: "",
  currency: "",
  sale_end: 0,
  catalog_revision: 0,
};

/** As the admin API describes it. */
export type RelatedItem = { item_id: string } & Partial<typeof EMPTY_FIELDS>;
type CompleteItem = Required<RelatedItem>;

function parseRelatedItem(value: string | RelatedItem): CompleteItem {
  const item = { ...EMPTY_FIELDS, ...(typeof value === "string" ? { item_id: value } : value) };
  const isValid = readOrSkip(() => {
    [item.item_number, item.sale_end].forEach(uint32.parse);
    if (!Number.isSafeInteger(item.catalog_revision) || item.catalog_revision < 0) return false;
    [item.item_id, item.title, item.category, item.brand, item.image, item.url, item.currency].forEach(
      text.parse,
    );
    return [item.regular_price, item.sale_price].every((price) => PRICE_PATTERN.test(text.parse(price)));
  });
  if (isValid) return item;
  throw new TypeError("items must be item identifiers or related items of the admin API");
}

export class ProductPage {
  tileCount = 0;
  private readonly items: CompleteItem[];
  private readonly unixTime = getUnixTime();

  constructor(items: readonly (string | RelatedItem)[] = []) {
    this.items = items.slice(0, MAX_RELATED_ITEM_COUNT).map(parseRelatedItem);
  }

  takeItem(): CompleteItem | undefined {
    const isCurrent = Math.abs(getUnixTime() - this.unixTime) < PAGE_TIMEOUT_SECONDS;
    return isCurrent && this.tileCount < MAX_RELATED_TILE_COUNT ? this.items.shift() : undefined;
  }

  /** Return the fields of a tile that describe an item outside the library. */
  readFields(related: CompleteItem, serverTime: number) {
    const { item_id: itemId, regular_price: regularPrice, sale_end: saleEnd } = related;
    const salePrice = isWithinPeriod(serverTime, 0, saleEnd) ? related.sale_price : "";
    const { title, category, brand, image, url, attributes, currency } = related;
    const price = salePrice || regularPrice;
    const item = createExternalItem(itemId, category, brand, price);
    return {
      ...{ itemId, title, category, brand, image, url, attributes, price, regularPrice, salePrice, currency },
      saleEndTime: (salePrice !== "" && saleEnd) || null,
      catalogRevision: related.catalog_revision,
      priceTime: this.unixTime,
      canShowImage: image !== "",
      preview: "",
      isInLibrary: false,
      item: { ...item, itemNumber: related.item_number, serverScore: item.popularity },
    };
  }
}

/** Return whether an item outside the library lacks its fields, was just ordered or is in a campaign. */
export function isWithheld({ item_number: itemNumber }: CompleteItem, { cursor }: Cache): boolean {
  const lists = [
    cursor.orderedItemNumbers,
    ...(cursor.rules?.campaigns ?? []).map((rule) => rule.itemNumbers),
  ];
  return (
    itemNumber === NO_ITEM_NUMBER ||
    lists.some((each) =>
      new Uint32Array(new Uint8Array(each).buffer, 0, each.length >> 2).includes(itemNumber),
    )
  );
}
