"""Price schedules: the prices that replace an item's at known times. See splitrank.proto."""

import math
from collections.abc import Sequence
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


UNKNOWN_PRICES = Prices("", "")


def _encode_entry(unix_time: int, prices: Prices) -> str:
    return " ".join(str(value or "") for value in (unix_time, *prices)) + ";"


def encode_schedule(entries: Sequence[tuple[int, Prices]]) -> str:
    """`entries` ascend in time. UNKNOWN_PRICES replaces those that exceed MAX_SCHEDULE_LENGTH."""
    texts = [_encode_entry(*entry) for entry in entries]
    for count in reversed(range(len(entries))):
        if sum(map(len, texts)) > MAX_SCHEDULE_LENGTH:
            texts[count:] = [_encode_entry(entries[count][0], UNKNOWN_PRICES)]
    return "".join(texts)


def list_schedule_times(schedule: str) -> list[int]:
    """Return the time of each entry, and the start and end of its sale."""
    entries = (entry.split(" ") for entry in schedule.split(";")[:-1])
    return [int(each) for entry_time, *_, start, end in entries for each in (entry_time, start, end) if each]


def find_change_time(prices: Prices, schedule: str, unix_time: float) -> int | None:
    """Return when the prices that apply at `unix_time` next change, if they ever do."""
    current = apply_schedule(prices, schedule, unix_time)
    entry_times = (int(entry.partition(" ")[0]) for entry in schedule.split(";")[:-1])
    times = current.sale_start, current.sale_end, *entry_times
    return min((each for each in times if each > unix_time), default=None)


def apply_schedule(prices: Prices, schedule: str, unix_time: float) -> Prices:
    """Return the entry of `schedule` that has replaced `prices` by `unix_time`, or else `prices`."""
    for entry in schedule.split(";")[:-1]:
        entry_time, price, currency, sale_price, start, end = entry.split(" ")
        if int(entry_time) > unix_time:
            break
        prices = Prices(price, currency, sale_price, int(start or 0), int(end or 0))
    return prices
