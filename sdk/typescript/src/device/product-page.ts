/** The related items of the latest product page, which lead the next tiles even if the library lacks them. */

import { STORED_PAGE_SIZE } from "./behaviour.js";
import { type Item, NO_ITEM_NUMBER, createExternalItem } from "../protocol/items.js";
import {
  defineList,
  defineRecord,
  encodeFrame,
  float,
  readOrSkip,
  splitFrame,
  text,
  uint32,
  uint53,
  uint8,
} from "../protocol/framing.js";
import { getUnixTime } from "./clock.js";
import type { ImagePlanner } from "./images.js";
import { createOffer } from "./candidates.js";
import { type Prices, SCHEDULE_PATTERN } from "../protocol/price-schedules.js";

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
  sku_list: "",
  regular_price: "",
  sale_price: "",
  currency: "",
  sale_end: 0,
  catalog_revision: 0,
  popularity: 0,
  price_schedule: "",
  offer_end: 0,
};

/** As the admin API describes it. */
export type RelatedItem = { item_id: string } & Partial<typeof EMPTY_FIELDS>;
export type CompleteItem = Required<RelatedItem>;

const StoredItem = defineRecord<CompleteItem>(
  {
    item_id: text,
    item_number: uint32,
    title: text,
    category: text,
    brand: text,
    image: text,
    url: text,
    attributes: {
      parse: (entries) => Object.fromEntries(defineList(defineList(text)).parse(entries)),
      format: (attributes) => Object.entries(attributes ?? {}).map((entry) => entry.map(String)),
    },
    regular_price: text,
    sale_price: text,
    currency: text,
    sale_end: uint32,
    catalog_revision: uint53,
    sku_list: text,
    popularity: uint8,
    price_schedule: text,
    offer_end: uint32,
  },
  ["", 0, "", 0],
);
const StoredPage = defineRecord({
  unixTime: float,
  libraryCode: uint32,
  tileCount: uint32,
  items: defineList(StoredItem),
});

function parseRelatedItem(value: string | RelatedItem): CompleteItem {
  const item = { ...EMPTY_FIELDS, ...(typeof value === "string" ? { item_id: value } : value) };
  const isValid = readOrSkip(() => {
    StoredItem.parse(StoredItem.format(item));
    return (
      [item.regular_price, item.sale_price].every((price) => PRICE_PATTERN.test(price)) &&
      SCHEDULE_PATTERN.test(item.price_schedule)
    );
  });
  if (isValid) return item;
  throw new TypeError("items must be item identifiers or related items of the admin API");
}

/** Return the features of an item outside the library. */
export function createItem(related: CompleteItem, price = related.sale_price || related.regular_price): Item {
  const item = createExternalItem(related.item_id, related.category, related.brand, price);
  item.itemNumber = related.item_number;
  item.serverScore = item.popularity = related.popularity || item.popularity;
  return item;
}

export class ProductPage {
  tileCount = 0;
  libraryCode = 0; // It identifies the region of the prices. It is 0 until the device has a library.
  isRestored = false; // Another page or run loaded the images, so loading one now would reveal its tile.
  readonly items: CompleteItem[]; // Those not yet taken.

  constructor(
    items: readonly (string | RelatedItem)[],
    readonly unixTime = getUnixTime(),
  ) {
    this.items = items.slice(0, MAX_RELATED_ITEM_COUNT).map(parseRelatedItem);
  }

  /** Return the page in `encoded` if it was set after this one. A page from before a step of the clock counts as old. */
  decodeLaterPage(encoded: Uint8Array): ProductPage | undefined {
    const stored = readOrSkip(() => splitFrame(StoredPage, encoded)[0]);
    const unixTime = getUnixTime();
    return stored && Math.abs(unixTime - stored.unixTime) < Math.abs(unixTime - this.unixTime)
      ? Object.assign(new ProductPage([]), stored, { isRestored: true })
      : undefined;
  }

  /** Omit the last items if they exceed STORED_PAGE_SIZE. */
  encode(items = this.items): Uint8Array {
    const encoded = encodeFrame(StoredPage, { ...this, items });
    return encoded.length > STORED_PAGE_SIZE ? this.encode(items.slice(0, -1)) : encoded;
  }

  isCurrent(libraryCode: number): boolean {
    return libraryCode === this.libraryCode && Math.abs(getUnixTime() - this.unixTime) < PAGE_TIMEOUT_SECONDS;
  }

  canTakeItem(libraryCode: number): boolean {
    return this.isCurrent(libraryCode) && this.tileCount < MAX_RELATED_TILE_COUNT && this.items.length > 0;
  }

  /** Return the fields of a tile that describe an item outside the library. */
  readFields(related: CompleteItem, serverTime: number, images: ImagePlanner) {
    const { item_id: itemId, title, category, brand, image, url, attributes } = related;
    const prices: Prices = [related.regular_price, related.currency, related.sale_price, 0, related.sale_end];
    const offer = createOffer(prices, related.price_schedule, serverTime, this.unixTime, related.offer_end);
    return {
      ...{ itemId, title, category, brand, image, url, attributes },
      ...offer,
      skuList: related.sku_list,
      catalogRevision: related.catalog_revision,
      ...this.getPictureFields(related, images),
      label: "",
      isInLibrary: false,
      item: createItem(related, offer.price),
    };
  }

  getPictureFields({ image }: CompleteItem, images: ImagePlanner) {
    return this.isRestored ? images.getPictureFields(image) : { canShowImage: image !== "", preview: "" };
  }
}
