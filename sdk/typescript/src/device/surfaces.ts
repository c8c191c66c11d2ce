/** Tiles outside the home feed, from the same history. splitrank/device/surfaces.py specifies them. */

import { type Pool, findSlots, isWithinPeriod } from "./candidates.js";
import { type Feed, MAX_TILES_PER_RANKING, type Tile, type TileContent } from "./feed.js";
import type { ParsedItem } from "./given-items.js";
import { checkCount } from "./options.js";
import type { ItemFilter } from "./surface-filter.js";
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
import { hashText } from "../protocol/framing.js";
import { NO_ITEM_NUMBER, getItem } from "../protocol/items.js";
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
  shownHashes: Set<number>;
  acceptsBuried?: boolean; // After all other rows.
  listRows(available: RowFilter, isReranked: boolean): Int32Array;
  getBonus?(row: number): number;
  matchTile?(content: TileContent): boolean;
}

function selectTiles(feed: Feed, query: Query, count: number): Tile[] {
  checkCount("count", count);
  const { pool, behaviour } = feed;
  const { history = behaviour.history, selector = new TileSelector(), shownHashes } = query;
  const { itemIdHash } = pool.columns;
  const buriedBits = pool.campaigns
    .filter((each) => each.action === BURY && isWithinPeriod(feed.serverTime, each.startTime, each.endTime))
    .reduce((bits, { bit }) => bits | bit, 0);
  const contents: TileContent[] = [];
  const scorer = feed.createScorer(history);
  let rejectionCount = 0;
  try {
    for (const bits of buriedBits && query.acceptsBuried ? [buriedBits, 0] : [buriedBits]) {
      const withheld = { buriedBits: bits, pinnedBits: 0, waitingRows: createHashSlots([]) };
      const allowed = feed.createFilter(withheld, undefined, true);
      const available = {
        acceptsRow: (row: number) => allowed.acceptsRow(row) && !shownHashes.has(itemIdHash[row]),
      };
      while (contents.length < count && rejectionCount < MAX_REJECTION_COUNT) {
        const rows = query.listRows(available, scorer !== undefined);
        if (rows.length === 0) break;
        const maxCount = Math.min(count - contents.length, MAX_TILES_PER_RANKING);
        const selectedRows = scorer
          ? feed.rankRows(scorer, rows, maxCount, selector, query.getBonus)
          : [...rows.subarray(0, maxCount)];
        for (const row of selectedRows) {
          const content = feed.readRow(row);
          if (shownHashes.has(itemIdHash[row]) || query.matchTile?.(content) === false) rejectionCount++;
          else if (!feed.resolveSkus(content)) contents.push(content);
          shownHashes.add(itemIdHash[row]);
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
  private shownHashes = new Set<number>();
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

  /** Return the best `count` tiles that this surface has not returned in this session; fewer if none are left. */
  getNextTiles(count: number): Tile[] {
    const { feed, filter } = this;
    if (this.sessionNumber !== feed.sessionNumber)
      [this.sessionNumber, this.shownHashes, this.selector] = [
        feed.sessionNumber,
        new Set(),
        new TileSelector(),
      ];
    const [isMatch, pool] = this.updateMatches();
    const query: Query = {
      name: this.name,
      fixedFields: filter.fixedFields,
      selector: this.selector,
      shownHashes: this.shownHashes,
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

export function selectSimilarTiles(feed: Feed, given: ParsedItem, count: number): Tile[] {
  const [itemId, item = given.item] = feed.resolveName(given.name);
  let { history } = feed.behaviour;
  let view = history.interests[history.interests.length - 1];
  const isLatest =
    view?.item.itemNumber === item.itemNumber && view.item.identifierCode === item.identifierCode;
  if (!isLatest || !isView(view)) history = addEvents(history, [(view = createEvent(item, "view", 1))]);
  const query: Query = {
    name: "similar",
    fixedFields: ["category", "department"],
    history,
    shownHashes: new Set([hashText(itemId)]),
    listRows: (available) => retrieveSimilarRows(feed.pool, view.item, available),
  };
  return selectTiles(feed, query, count);
}

export function selectComplementaryTiles(feed: Feed, cart: ParsedItem[], count: number): Tile[] {
  const { pool } = feed;
  const { category, itemNumber } = pool.columns;
  const shownHashes = new Set(cart.map(({ name }) => hashText(name)));
  const categories = new Set<number>();
  const sums = new Map<number, number>(); // By slot.
  cart.forEach((given, index) => {
    const [itemId, item = given.item] = feed.resolveName(given.name);
    shownHashes.add(hashText(itemId));
    if (item.category) categories.add(item.category);
    if (index < cart.length - MAX_CART_COUNT) return;
    const substitutes = item.category ? findSlots(pool, "category", item.category) : new Uint16Array(0);
    const sources =
      item.itemNumber === NO_ITEM_NUMBER
        ? Array.from(substitutes.subarray(0, SUBSTITUTE_COUNT), (slot) => getItem(pool.columns, slot))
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
    (sum, slot) => categories.has(category[slot]) || keys.push(slot - 65536 * Math.round(1e4 * sum)),
  );
  const slots = Array.from(new Float64Array(keys).sort(), (key) => key & 65535);
  const query: Query = {
    name: "complementary",
    shownHashes,
    listRows: (available) => filterRows(slots, available, CANDIDATE_COUNT),
    getBonus: (row) => RELATEDNESS_WEIGHT * Math.log(sums.get(row)!),
  };
  return selectTiles(feed, query, count);
}
