"""Price schedules: the prices that replace an item's at known times. See splitrank.proto."""

import math
from collections.abc import Iterable
from typing import NamedTuple

MAX_SCHEDULE_LENGTH = 255
PRICE_SOURCE = r"(?:[0-9]{1,20}(?:\.[0-9]{1,11})?)?"
SCHEDULE_SOURCE = (
    rf"(?!.{{{MAX_SCHEDULE_LENGTH + 1}}})"
    rf"(?:[0-9]{{1,10}} {PRICE_SOURCE} (?:[A-Z]{{3}})? {PRICE_SOURCE} [0-9]{{0,10}} [0-9]{{0,10}};)*"
)


class Prices(NamedTuple):
    price: str
    currency: str
    sale_price: str = ""
    sale_start: int = 0  # Unix time, like `sale_end`; 0 is unbounded.
    sale_end: int = 0

    def is_on_sale(self, unix_time: float) -> bool:
        start, end = self.sale_start or -math.inf, self.sale_end or math.inf
        return bool(self.sale_price) and start <= unix_time < end


def encode_schedule(entries: Iterable[tuple[int, Prices]]) -> str:
    """Return the leading `entries` that fit MAX_SCHEDULE_LENGTH. Their Unix times must ascend."""
    schedule = ""
    for unix_time, prices in entries:
        entry = " ".join(str(value or "") for value in (unix_time, *prices)) + ";"
        if len(schedule) + len(entry) > MAX_SCHEDULE_LENGTH:
            break
        schedule += entry
    return schedule


def apply_schedule(prices: Prices, schedule: str, unix_time: float) -> Prices:
    """Return the entry of `schedule` that has replaced `prices` by `unix_time`, or else `prices`."""
    for entry in schedule.split(";")[:-1]:
        entry_time, price, currency, sale_price, start, end = entry.split(" ")
        if int(entry_time) > unix_time:
            break
        prices = Prices(price, currency, sale_price, int(start or 0), int(end or 0))
    return prices
