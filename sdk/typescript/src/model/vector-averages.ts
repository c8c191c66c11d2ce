/** The moving averages of a sequence's unit vectors. A new event updates them without a pass over the other vectors. */

import { MIN_DECAY_STRENGTH, computeAttention, sumVectors } from "./features.js";
import { type BehaviourEvent, countKeptEvents } from "./history.js";
import { VECTOR_DIMENSION } from "../protocol/items.js";

const ZERO_VECTOR = new Float64Array(VECTOR_DIMENSION);

const getStrength = (event: BehaviourEvent) => event.strength || 1;
const getDecay = (event: BehaviourEvent, rate: number) =>
  1 - rate * Math.max(getStrength(event), MIN_DECAY_STRENGTH);

export class VectorAverages {
  private events: BehaviourEvent[] = [];
  private averages: Float64Array[]; // By rate.
  private decays: number[]; // By rate: the product over `events`.

  constructor(readonly rates: number[]) {
    this.averages = rates.map(() => new Float64Array(VECTOR_DIMENSION));
    this.decays = rates.map(() => 1);
  }

  /** Add `weights[i]` times the average of `events` at `rates[i]` to `sum`. */
  addWeightedSum(sum: Float64Array, events: BehaviourEvent[], weights: number[]): void {
    if (events !== this.events) this.setEvents(events);
    this.averages.forEach((average, index) => {
      const weight = weights[index];
      compiled: for (let axis = 0; axis < VECTOR_DIMENSION; axis++) sum[axis] += weight * average[axis];
    });
  }

  private setEvents(events: BehaviourEvent[]): void {
    const previous = this.events;
    const keptCount = countKeptEvents(previous, events);
    const [addedCount, droppedCount] = [events.length - keptCount, previous.length - keptCount];
    this.events = events;
    if (keptCount === 0) {
      this.averages = this.rates.map((rate) => sumVectors(events, computeAttention(events, rate)));
      this.decays = this.rates.map((rate) => events.reduce((total, each) => total * getDecay(each, rate), 1));
      return;
    }
    for (let index = 0; index < addedCount || index < droppedCount; index++)
      this.replaceEvent(index < droppedCount ? previous[index] : undefined, events[keptCount + index]);
  }

  /** Each update multiplies the earlier rounding errors of an average by a decay, so they do not accumulate. */
  private replaceEvent(oldest?: BehaviourEvent, newest?: BehaviourEvent): void {
    const [dropped, added] = [oldest?.unitVector ?? ZERO_VECTOR, newest?.unitVector ?? ZERO_VECTOR];
    this.rates.forEach((rate, index) => {
      const remainingShare = this.decays[index] / (oldest ? getDecay(oldest, rate) : 1);
      const droppedShare = oldest ? remainingShare * rate * getStrength(oldest) : 0;
      const addedShare = newest ? rate * getStrength(newest) : 0;
      const decay = newest ? getDecay(newest, rate) : 1;
      const average = this.averages[index];
      compiled: for (let axis = 0; axis < VECTOR_DIMENSION; axis++)
        average[axis] = decay * (average[axis] - droppedShare * dropped[axis]) + addedShare * added[axis];
      this.decays[index] = remainingShare * decay;
    });
  }
}
