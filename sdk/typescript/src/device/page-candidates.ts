/** The related items of the latest product pages, for ranking. splitrank/device/page_candidates.py specifies it. */

import { type Pool, findRow } from "./candidates.js";
import { type CompleteItem, type ProductPage, createItem } from "./product-page.js";
import { computeAnchorShare } from "../model/features.js";
import { type BehaviourEvent, MAX_ANCHOR_COUNT } from "../model/history.js";
import { computeKey } from "./keys.js";
import { type ItemColumns, createColumns } from "../protocol/items.js";

export interface PageEntry {
  item: CompleteItem;
  page: ProductPage;
  key: number;
  row?: number;
  relatedness: number;
  isDisplayed?: boolean; // A later session does not repeat it.
}

/** Each item of the current lists once, with its total relatedness. */
export interface PageEntries {
  held: Map<number, number>; // The relatedness, by row.
  absent: PageEntry[];
  columns: ItemColumns; // Of `absent`.
}

export class PageCandidates {
  private lists: { page: ProductPage; entries: PageEntry[]; pool?: Pool }[] = []; // Newest first.
  private merged?: PageEntries & { pool: Pool; campaignBits: number };

  addPage(page: ProductPage): void {
    const entries: PageEntry[] = page.items
      .filter((item) => item.popularity)
      .map((item) => ({ item, page, key: computeKey(item.item_id), relatedness: 0 }));
    if (entries.length === 0) return;
    const formatKeys = (list: PageEntry[]) => list.map(({ key }) => key).join();
    const others = this.lists.filter((each) => formatKeys(each.entries) !== formatKeys(entries));
    this.lists = [{ page, entries }, ...others].slice(0, MAX_ANCHOR_COUNT);
    this.merged = undefined;
  }

  recordDisplayed(key: number): void {
    for (const entry of this.merged?.absent ?? []) if (entry.key === key) entry.isDisplayed = true;
  }

  getEntries(
    pool: Pool,
    libraryCode: number,
    campaignBits: number, // Of the running campaigns, on which `canShowAbsentItem` depends.
    canShowAbsentItem: (item: CompleteItem) => boolean,
  ): PageEntries | undefined {
    const lists = this.lists.filter(({ page }) => page.isCurrent(libraryCode));
    if (lists.length < this.lists.length) [this.lists, this.merged] = [lists, undefined];
    if (lists.length === 0 || (this.merged?.pool === pool && this.merged.campaignBits === campaignBits))
      return this.merged;
    const firstEntries = new Map<number, PageEntry>();
    lists.forEach((list, age) => {
      const share = computeAnchorShare({ strength: 1 } as BehaviourEvent, age);
      list.entries.forEach((entry, index) => {
        if (list.pool !== pool) entry.row = findRow(pool, entry.item.item_id, entry.item.item_number);
        if (!firstEntries.has(entry.key)) (firstEntries.set(entry.key, entry), (entry.relatedness = 0));
        firstEntries.get(entry.key)!.relatedness += (share * 9) / (6 + index);
      });
      list.pool = pool;
    });
    const [held, absent] = [new Map<number, number>(), [] as PageEntry[]];
    firstEntries.forEach((entry) => {
      if (entry.row !== undefined) held.set(entry.row, entry.relatedness);
      else if (canShowAbsentItem(entry.item)) absent.push(entry);
    });
    const columns = createColumns(absent.map(({ item }) => createItem(item)));
    this.merged = { pool, campaignBits, held, absent, columns };
    return this.merged;
  }
}
