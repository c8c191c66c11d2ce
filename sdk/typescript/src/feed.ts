/** The event path: behaviour in, tiles out. It touches neither storage nor the network. */

import { type Cache, getUsableWeights, listCandidates } from "./cache.js";
import {
  type BehaviourEvent,
  Candidates,
  DIVERSITY_WINDOW,
  EMPTY_HISTORY,
  type History,
  addEvents,
  dropVector,
  selectTiles,
} from "./model.js";
import {
  areBytesEqual,
  boolean,
  bytes,
  defineList,
  defineOptional,
  defineRecord,
  encodeFrame,
  float,
  uint32,
} from "./schema.js";
import type { Candidate, DisplayFields, Item } from "./slate.js";
import { type Records, readRecord } from "./storage.js";
import { MAX_SESSION_EVENT_COUNT, type Session } from "./training.js";

const MAX_DISPLAYED_COUNT = 20_000; // A longer session may repeat its oldest tiles.
const MAX_POSITION = 255;

const HistoryRecord = defineRecord({
  featureSpace: bytes,
  events: defineList(
    defineRecord<BehaviourEvent>({
      item: defineRecord<Item>({
        itemNumber: uint32,
        category: uint32,
        department: uint32,
        brand: uint32,
        priceBucket: uint32,
        popularity: uint32,
        typicalPriceBucket: uint32,
        vector: defineOptional(defineList(float)),
        serverScore: uint32,
      }),
      isTap: boolean,
      position: uint32,
      strength: float,
    }),
  ),
});

export interface Tile extends DisplayFields {
  isReranked: boolean; // False for server order.
  modelVersion: number;
  position: number; // Index in the result of `getNextTiles`.
  item: Item;
  featureSpace: Uint8Array;
}

export class Feed {
  pool: Candidate[] = [];
  private candidates = new Candidates([]);
  private weights?: number[];
  private modelVersion = 0;
  private featureSpace: Uint8Array; // Of the pool, the history's vectors and the session's events.
  private history: History;
  private session: Omit<Session, "pool">;
  private readonly displayed = new Set<number>();
  private displayedCategories: number[] = [];

  constructor(records: Records) {
    const record = readRecord(records, "history", HistoryRecord);
    this.featureSpace = record?.featureSpace ?? new Uint8Array();
    const events = record?.events.filter(({ strength }) => strength >= 0 && strength <= 1) ?? [];
    this.history = addEvents(EMPTY_HISTORY, events);
    this.session = { history: this.history, events: [] };
  }

  encodeRecords(): Records {
    const events = [...this.history.interests, ...this.history.skips];
    return { history: encodeFrame(HistoryRecord, { featureSpace: this.featureSpace, events }) };
  }

  installCache(cache: Cache): void {
    if (!areBytesEqual(cache.featureSpace, this.featureSpace)) {
      this.featureSpace = cache.featureSpace;
      this.history = {
        interests: this.history.interests.map(dropVector),
        skips: this.history.skips.map(dropVector),
      };
      this.session = { history: this.history, events: [] };
    }
    this.pool = listCandidates(cache);
    this.candidates = new Candidates(this.pool.map(({ item }) => item));
    this.weights = cache.isRerankingEnabled ? getUsableWeights(cache) : undefined;
    this.modelVersion = cache.modelVersion;
    // The first call makes the engine compile the scorer, which the first event then does not wait for.
    if (this.weights) this.candidates.computeScores(this.weights, this.history);
  }

  /** Return the examples since the last call, and their feature space. */
  takeSession(): [Session, Uint8Array] {
    const session = { ...this.session, pool: this.candidates.items };
    this.session = { history: this.history, events: [] };
    return [session, this.featureSpace];
  }

  clearDisplayed(): void {
    this.displayed.clear();
    this.displayedCategories = [];
  }

  recordEvent(tile: Tile, isTap: boolean, strength: number): void {
    const event = { item: tile.item, isTap, position: Math.min(tile.position, MAX_POSITION), strength };
    const isCurrent = areBytesEqual(tile.featureSpace, this.featureSpace);
    if (isCurrent && this.session.events.length < MAX_SESSION_EVENT_COUNT) this.session.events.push(event);
    this.history = addEvents(this.history, [isCurrent ? event : dropVector(event)]);
  }

  getNextTiles(count: number): Tile[] {
    const { candidates, weights, modelVersion, featureSpace } = this;
    const available: number[] = [];
    candidates.items.forEach((item, index) => this.displayed.has(item.itemNumber) || available.push(index));
    const indexes = weights
      ? selectTiles(
          candidates.computeScores(weights, this.history),
          candidates.items,
          available,
          this.displayedCategories,
          count,
        )
      : available.slice(0, count);
    return indexes.map((index, position) => {
      const { item, display } = this.pool[index];
      this.displayed.add(item.itemNumber);
      if (this.displayed.size > MAX_DISPLAYED_COUNT)
        this.displayed.delete(this.displayed.keys().next().value!);
      this.displayedCategories = [...this.displayedCategories, item.category].slice(-DIVERSITY_WINDOW);
      return { ...display, isReranked: weights !== undefined, modelVersion, position, item, featureSpace };
    });
  }
}
