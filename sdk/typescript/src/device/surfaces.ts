/** Tiles outside the home feed, from the same history. splitrank/device/surfaces.py specifies them. */

import { type Pool, findSlots, getRowKey } from "./candidates.js";
import { type Feed, MAX_TILES_PER_RANKING, type Tile, type TileContent } from "./feed.js";
import type { ParsedItem } from "./given-items.js";
import { checkCount } from "./options.js";
import { KEY_UNIT, computeKey, matchKey } from "./keys.js";
import { type ItemFilter, matchCategories, matchTerms } from "./surface-filter.js";
import { formatBrandTerm } from "./terms.js";
import { type History, addEvents, createEvent, isView } from "../model/history.js";
import { createHashSlots } from "../model/hash-sets.js";
import { TileSelector } from "../model/ranking.js";
import {
  CANDIDATE_COUNT,
  computeRelatives,
  filterRows,
  listServerOrder,
  retrieveRows,
  retrieveSimilarRows,
} from "../model/retrieval.js";
import type { RowFilter } from "../model/row-filter.js";
import { NO_ITEM_NUMBER, foldCase, getItem, normalizeCategory, normalizeText } from "../protocol/items.js";
import { BURY } from "../protocol/messages.js";

const MAX_REJECTION_COUNT = 32; // Otherwise a hostile server could make one filter slow, and time it.
const MAX_CART_COUNT = 8;
const SUBSTITUTE_COUNT = 2;
const RELATEDNESS_WEIGHT = 2;

interface Query {
  name: string;
  fixedFields?: string[];
  history?: History;
  selector?: TileSelector;
  shownKeys: Set<number>;
  acceptsBuried?: boolean; // After all other rows.
  listRows(available: RowFilter, isReranked: boolean): Int32Array;
  getBonus?(row: number): number;
  matchTile?(content: TileContent): boolean;
}

function selectTiles(feed: Feed, query: Query, count: number): Tile[] {
  checkCount("count", count);
  const { pool, behaviour } = feed;
  const { history = behaviour.history, selector = new TileSelector(), shownKeys } = query;
  const { itemIdHash, itemIdCheck } = pool.columns;
  const buriedBits = feed
    .listRunningCampaigns()
    .filter((each) => each.action === BURY)
    .reduce((bits, { bit }) => bits | bit, 0);
  const contents: TileContent[] = [];
  const scorer = feed.createScorer(history);
  let rejectionCount = 0;
  try {
    for (const bits of buriedBits && query.acceptsBuried ? [buriedBits, 0] : [buriedBits]) {
      const withheld = { buriedBits: bits, pinnedBits: 0, waitingRows: createHashSlots([]) };
      const allowed = feed.createFilter(withheld, undefined, true);
      const available = {
        acceptsRow: (row: number) =>
          allowed.acceptsRow(row) && !shownKeys.has(itemIdHash[row] + KEY_UNIT * itemIdCheck[row]),
      };
      while (contents.length < count && rejectionCount < MAX_REJECTION_COUNT) {
        const rows = query.listRows(available, scorer !== undefined);
        if (rows.length === 0) break;
        const maxCount = Math.min(count - contents.length, MAX_TILES_PER_RANKING);
        const selectedRows = scorer
          ? feed.rankRows(scorer, rows, maxCount, selector, query.getBonus)
          : [...rows.subarray(0, maxCount)];
        for (const row of selectedRows) {
          const lacksCheck = !itemIdCheck[row];
          const content = feed.readRow(row);
          const key = getRowKey(pool, row);
          if (lacksCheck && !available.acceptsRow(row)) continue;
          if (shownKeys.has(key) || query.matchTile?.(content) === false) rejectionCount++;
          else if (!feed.resolveSkus(content)) contents.push(content);
          shownKeys.add(key);
        }
      }
    }
  } finally {
    scorer?.release();
  }
  return feed.completeTiles(contents, query.name, query.fixedFields);
}

/** A feed of the items that a filter accepts. It forgets its shown items when the home feed does. */
export class Surface {
  private sessionNumber = -1;
  private shownKeys = new Set<number>();
  private selector = new TileSelector();
  private matchedPool?: Pool;
  private matchTime = 0;
  private matches!: ReturnType<ItemFilter["matchRows"]>;

  /** Use `Device.openSurface`. */
  constructor(
    private readonly feed: Feed,
    readonly name: string,
    private readonly filter: ItemFilter,
  ) {
    this.updateMatches();
  }

  /**
   * Return the best `count` tiles that this surface has not returned in this session; fewer if none are left.
   * A new session also omits `listedTiles`, which the page still shows.
   */
  getNextTiles(count: number, listedTiles: readonly Tile[] = []): Tile[] {
    const { feed, filter } = this;
    if (this.sessionNumber !== feed.sessionNumber)
      [this.sessionNumber, this.shownKeys, this.selector] = [
        feed.sessionNumber,
        new Set(listedTiles.map(({ itemId }) => computeKey(itemId))),
        new TileSelector(),
      ];
    const [isMatch, pool] = this.updateMatches();
    const query: Query = {
      name: this.name,
      fixedFields: filter.fixedFields,
      selector: this.selector,
      shownKeys: this.shownKeys,
      acceptsBuried: true,
      listRows(available, isReranked) {
        const matching = { acceptsRow: (row: number) => isMatch(row) && available.acceptsRow(row) };
        return isReranked
          ? retrieveRows(pool, feed.behaviour.history.interests, matching)
          : listServerOrder(pool, matching, CANDIDATE_COUNT);
      },
      matchTile: (content) => filter.matchTile(content),
    };
    return selectTiles(feed, query, count);
  }

  private updateMatches(): Surface["matches"] {
    const { pool, serverTime } = this.feed;
    if (this.matchedPool !== pool || serverTime < this.matchTime || serverTime >= this.matches[2])
      this.matches = this.filter.matchRows((this.matchedPool = pool), (this.matchTime = serverTime));
    return this.matches;
  }
}

/** Return `given` with what the device holds of its product, and with normalized text. */
function resolveItem(feed: Feed, given: ParsedItem): Required<ParsedItem> {
  const product = feed.resolveName(given.name);
  const row = product?.row;
  const { category, brand } = row === undefined ? given : product!;
  return {
    name: product?.itemId ?? given.name,
    item: row === undefined ? given.item : getItem(feed.pool.columns, row),
    category: normalizeCategory(category ?? ""),
    brand: normalizeText(brand ?? ""),
  };
}

export function selectSimilarTiles(feed: Feed, given: ParsedItem, count: number): Tile[] {
  const { name, item, category, brand } = resolveItem(feed, given);
  const [{ pool }, key] = [feed, computeKey(name)];
  let { history } = feed.behaviour;
  let view = history.interests[history.interests.length - 1];
  const isLatest =
    view?.item.itemNumber === item.itemNumber &&
    view.item.identifierCode === item.identifierCode &&
    // Other identifiers have the code of an item that the device lacks.
    (item.itemNumber !== NO_ITEM_NUMBER ||
      ((["category", "brand"] as const).every((field) => [0, view.item[field]].includes(item[field])) &&
        matchKey([...feed.behaviour.viewedItems].pop() ?? key, key)));
  if (!isLatest || !isView(view)) history = addEvents(history, [(view = createEvent(item, "view", 1))]);
  const hasTerm = category
    ? matchCategories(pool, [category])
    : matchTerms(pool, brand && !view.item.category ? [[formatBrandTerm(brand)]] : [])[0];
  const query: Query = {
    name: "similar",
    fixedFields: ["category", "department"],
    history,
    shownKeys: new Set([key]),
    listRows: (available) => retrieveSimilarRows(pool, view.item, available, hasTerm),
    matchTile: (content) =>
      ["", content.category].includes(category) || foldCase(content.category) === foldCase(category),
  };
  return selectTiles(feed, query, count);
}

export function selectComplementaryTiles(feed: Feed, givenItems: ParsedItem[], count: number): Tile[] {
  const { pool } = feed;
  const { category, itemNumber } = pool.columns;
  const cart = givenItems.map((given) => resolveItem(feed, given));
  const shownKeys = new Set(cart.map(({ name }) => computeKey(name)));
  const buckets = new Set(cart.map(({ item }) => item.category));
  const hasCategory = matchCategories(pool, [...new Set(cart.flatMap((each) => each.category || []))]);
  const sums = new Map<number, number>(); // By slot.
  cart.slice(-MAX_CART_COUNT).forEach(({ item, category: name }) => {
    const sources =
      item.itemNumber === NO_ITEM_NUMBER && name
        ? Array.from(
            filterRows(
              findSlots(pool, "category", item.category),
              { acceptsRow: matchCategories(pool, [name]) },
              SUBSTITUTE_COUNT,
            ),
            (slot) => getItem(pool.columns, slot),
          )
        : [item];
    for (const source of sources) {
      const { endSlots, relatedness } = computeRelatives(pool, source);
      new Set(endSlots).forEach((slot) =>
        sums.set(slot, (sums.get(slot) ?? 0) + relatedness.get(itemNumber[slot])! / sources.length),
      );
    }
  });
  const keys: number[] = [];
  sums.forEach(
    (sum, slot) =>
      (buckets.has(category[slot]) && hasCategory(slot)) || keys.push(slot - 65536 * Math.round(1e4 * sum)),
  );
  const slots = Array.from(new Float64Array(keys).sort(), (key) => key & 65535);
  const query: Query = {
    name: "complementary",
    shownKeys,
    listRows: (available) => filterRows(slots, available, CANDIDATE_COUNT),
    getBonus: (row) => RELATEDNESS_WEIGHT * Math.log(sums.get(row)!),
  };
  return selectTiles(feed, query, count);
}
