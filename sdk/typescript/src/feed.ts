/** The event path: behaviour in, tiles out. It touches neither storage nor the network. */

import { type Cache, getUsableWeights, listCandidates } from "./cache.js";
import { ItemRecord, type StoredHistory, hashFeatureSpace } from "./history.js";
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
import { readOrSkip, text, uint32 } from "./schema.js";
import { type Candidate, type DisplayFields, type Item, VECTOR_DIMENSION } from "./slate.js";
import { MAX_SESSION_EVENT_COUNT, type Session } from "./training.js";

const MAX_DISPLAYED_COUNT = 20_000; // A longer session may repeat its oldest tiles.
const MAX_POSITION = 255;

/** Plain data: a JSON copy of a tile is as good as the tile. */
export interface Tile extends DisplayFields {
  isReranked: boolean; // False for server order.
  modelVersion: number;
  position: number; // Index in the result of `getNextTiles`.
  item: Item;
  featureSpace: string;
  historyId: number;
}

const listEvents = ({ interests, skips }: History) => [...interests, ...skips];

const dropVectors = (history: History) => addEvents(EMPTY_HISTORY, listEvents(history).map(dropVector));

/** Return a private copy of the item of `tile`, or throw TypeError. */
function parseTile(tile: Tile): Item {
  const item = readOrSkip(() => {
    [tile?.position, tile?.historyId].forEach(uint32.parse);
    text.parse(tile.featureSpace);
    return ItemRecord.parse(ItemRecord.format({ ...tile.item, vector: tile.item?.vector ?? null }));
  });
  if (item?.vector?.length === VECTOR_DIMENSION) return item;
  throw new TypeError("tile must be a result of getNextTiles, or a copy with all of its fields");
}

export class Feed {
  pool: Candidate[] = [];
  historyId = 0;
  private candidates = new Candidates([]);
  private weights?: number[];
  private modelVersion = 0;
  private featureSpace = ""; // Of the pool, the history's vectors and the session's events.
  private history = EMPTY_HISTORY;
  private unsavedHistory = EMPTY_HISTORY; // The events that follow the stored history.
  private session: Omit<Session, "pool"> = { history: EMPTY_HISTORY, events: [] };
  private readonly displayed = new Set<number>();
  private displayedCategories: number[] = [];

  exportHistory(): StoredHistory {
    return { historyId: this.historyId, featureSpace: this.featureSpace, history: this.history };
  }

  markSaved(history: History): void {
    const saved = new Set(listEvents(history));
    this.unsavedHistory = addEvents(
      EMPTY_HISTORY,
      listEvents(this.unsavedHistory).filter((event) => !saved.has(event)),
    );
  }

  /** Continue from the history that an earlier run or another tab stored. */
  importHistory({ historyId, featureSpace, history }: StoredHistory): void {
    if (historyId !== this.historyId) return;
    const stored = featureSpace === this.featureSpace ? history : dropVectors(history);
    this.history = addEvents(stored, listEvents(this.unsavedHistory));
  }

  reset(historyId: number): void {
    this.historyId = historyId;
    this.history = this.unsavedHistory = EMPTY_HISTORY;
    this.takeSession();
    this.clearDisplayed();
  }

  installCache(cache: Cache): void {
    const featureSpace = hashFeatureSpace(cache.featureSpace);
    if (featureSpace !== this.featureSpace) {
      this.featureSpace = featureSpace;
      this.history = dropVectors(this.history);
      this.unsavedHistory = dropVectors(this.unsavedHistory);
      this.session = { history: this.history, events: [] };
    }
    this.pool = listCandidates(cache);
    this.candidates = new Candidates(this.pool.map(({ item }) => item));
    this.weights = cache.isRerankingEnabled ? getUsableWeights(cache) : undefined;
    this.modelVersion = cache.modelVersion;
    // The first call makes the engine compile the scorer, which the first event then does not wait for.
    if (this.weights) this.candidates.computeScores(this.weights, this.createSampleHistory());
  }

  private createSampleHistory(): History {
    const createEvent = (item: Item, index: number): BehaviourEvent => ({
      item,
      isTap: false,
      position: 0,
      strength: index % 2,
    });
    return addEvents(EMPTY_HISTORY, this.candidates.items.slice(0, 8).map(createEvent));
  }

  /** Return the examples since the last call, and their feature space. */
  takeSession(): [Session, string] {
    const session = { ...this.session, pool: this.candidates.items };
    this.session = { history: this.history, events: [] };
    return [session, this.featureSpace];
  }

  clearDisplayed(): void {
    this.displayed.clear();
    this.displayedCategories = [];
  }

  recordEvent(tile: Tile, isTap: boolean, strength: number): void {
    const event = { item: parseTile(tile), isTap, position: Math.min(tile.position, MAX_POSITION), strength };
    if (tile.historyId !== this.historyId) return;
    const isCurrent = tile.featureSpace === this.featureSpace;
    if (isCurrent && this.session.events.length < MAX_SESSION_EVENT_COUNT) this.session.events.push(event);
    const events = [isCurrent ? event : dropVector(event)];
    this.history = addEvents(this.history, events);
    this.unsavedHistory = addEvents(this.unsavedHistory, events);
  }

  getNextTiles(count: number): Tile[] {
    const { candidates, weights, modelVersion, featureSpace, historyId } = this;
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
      return {
        ...display,
        isReranked: weights !== undefined,
        modelVersion,
        position,
        item,
        featureSpace,
        historyId,
      };
    });
  }
}
