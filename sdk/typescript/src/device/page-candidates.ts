/** The related items of the latest product pages, for ranking. splitrank/device/page_candidates.py specifies it. */

import { type Pool, findRow } from "./candidates.js";
import { type CompleteItem, type ProductPage, createItem } from "./product-page.js";
import { computeAnchorShare } from "../model/features.js";
import { type BehaviourEvent, MAX_ANCHOR_COUNT } from "../model/history.js";
import { hashText } from "../protocol/framing.js";
import { type ItemColumns, createColumns } from "../protocol/items.js";

export interface PageEntry {
  item: CompleteItem;
  page: ProductPage;
  hash: number;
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
  private merged?: PageEntries & { pool: Pool };

  addPage(page: ProductPage): void {
    const entries: PageEntry[] = page.items
      .filter((item) => item.popularity)
      .map((item) => ({ item, page, hash: hashText(item.item_id), relatedness: 0 }));
    if (entries.length === 0) return;
    const formatHashes = (list: PageEntry[]) => list.map(({ hash }) => hash).join();
    const others = this.lists.filter((each) => formatHashes(each.entries) !== formatHashes(entries));
    this.lists = [{ page, entries }, ...others].slice(0, MAX_ANCHOR_COUNT);
    this.merged = undefined;
  }

  recordDisplayed(hash: number): void {
    for (const entry of this.merged?.absent ?? []) if (entry.hash === hash) entry.isDisplayed = true;
  }

  getEntries(
    pool: Pool,
    libraryCode: number,
    canShowAbsentItem: (item: CompleteItem) => boolean,
  ): PageEntries | undefined {
    const lists = this.lists.filter(({ page }) => page.isCurrent(libraryCode));
    if (lists.length < this.lists.length) [this.lists, this.merged] = [lists, undefined];
    if (lists.length === 0 || this.merged?.pool === pool) return this.merged;
    const firstEntries = new Map<number, PageEntry>();
    lists.forEach((list, age) => {
      const share = computeAnchorShare({ strength: 1 } as BehaviourEvent, age);
      list.entries.forEach((entry, index) => {
        if (list.pool !== pool) entry.row = findRow(pool, entry.item.item_id);
        if (!firstEntries.has(entry.hash)) (firstEntries.set(entry.hash, entry), (entry.relatedness = 0));
        firstEntries.get(entry.hash)!.relatedness += (share * 9) / (6 + index);
      });
      list.pool = pool;
    });
    const [held, absent] = [new Map<number, number>(), [] as PageEntry[]];
    firstEntries.forEach((entry) => {
      if (entry.row !== undefined) held.set(entry.row, entry.relatedness);
      else if (canShowAbsentItem(entry.item)) absent.push(entry);
    });
    const columns = createColumns(absent.map(({ item }) => createItem(item)));
    this.merged = { pool, held, absent, columns };
    return this.merged;
  }
}
