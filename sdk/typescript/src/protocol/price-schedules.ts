/** Price schedules: the prices that replace an item's at known times. splitrank.proto is the specification. */

export const MAX_SCHEDULE_LENGTH = 255;
export const PRICE_SOURCE = /(?:\d{1,20}(?:\.\d{1,11})?)?/.source;
export const SCHEDULE_PATTERN = new RegExp(
  `^(?!.{${MAX_SCHEDULE_LENGTH + 1}})` +
    `(?:\\d{1,10} ${PRICE_SOURCE} (?:[A-Z]{3})? ${PRICE_SOURCE} \\d{0,10} \\d{0,10};)*$`,
);

export type Prices = [price: string, currency: string, salePrice: string, saleStart: number, saleEnd: number];

/** Return the entry of `schedule` that has replaced `prices` by `unixTime`, and the time of the next entry. */
export function applySchedule(prices: Prices, schedule: string, unixTime: number): [Prices, number] {
  for (const entry of schedule.split(";").slice(0, -1)) {
    const [entryTime, price, currency, salePrice, start, end] = entry.split(" ");
    if (+entryTime > unixTime) return [prices, +entryTime];
    prices = [price, currency, salePrice, +start, +end];
  }
  return [prices, 0];
}
