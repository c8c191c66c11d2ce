/** The fields of a sequence of events by column. A new event updates them without a pass over the others. */

import { type BehaviourEvent, MAX_INTEREST_COUNT, countKeptEvents, isView } from "./history.js";

const createColumn = () => new Float64Array(MAX_INTEREST_COUNT);

export class EventColumns {
  events: BehaviourEvent[] = [];
  readonly strength = createColumn(); // 1 for a skip.
  readonly revisit = createColumn(); // The event's value of that feature.
  readonly itemNumber = createColumn();
  readonly category = createColumn();
  readonly department = createColumn();
  readonly brand = createColumn();
  readonly priceBucket = createColumn();
  private readonly columns: Float64Array[] = Object.values(this).filter(
    (each) => each instanceof Float64Array,
  );

  setEvents(events: BehaviourEvent[]): void {
    if (events === this.events) return;
    const keptCount = countKeptEvents(this.events, events);
    for (const column of this.columns) column.copyWithin(0, this.events.length - keptCount);
    this.events = events;
    for (let index = keptCount; index < events.length; index++) {
      const event = events[index];
      const { item } = event;
      this.strength[index] = event.strength || 1;
      this.revisit[index] = isView(event) ? -2 : 2;
      this.itemNumber[index] = item.itemNumber;
      this.category[index] = item.category;
      this.department[index] = item.department;
      this.brand[index] = item.brand;
      this.priceBucket[index] = item.priceBucket;
    }
  }
}
