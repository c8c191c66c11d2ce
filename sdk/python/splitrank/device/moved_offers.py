"""The prices of available items that have left their slots, and whose rows have not arrived."""

from functools import lru_cache

import numpy as np

from splitrank.protocol.messages import MAX_MOVED_TABLE_COUNT
from splitrank.protocol.price_schedules import Prices
from splitrank.protocol.tables import decode_table

_decode_cached_table = lru_cache(maxsize=MAX_MOVED_TABLE_COUNT)(decode_table)


def find_moved_prices(moved_offers: tuple[bytes, ...], item_number: int) -> tuple[Prices, str, int] | None:
    """Return the prices, the schedule that replaces them and the end of the offer."""
    for table in map(_decode_cached_table, moved_offers):
        for row in np.flatnonzero(table.item_numbers == item_number).tolist():
            columns = table.prices, table.currencies, table.sale_prices, table.price_schedules
            price, currency, sale_price, schedule = (each[row] if each else "" for each in columns)
            start, end = (0, 0) if table.sale_periods is None else table.sale_periods[row].tolist()
            offer_end = 0 if table.offer_ends is None else int(table.offer_ends[row])
            return Prices(price, currency, sale_price, start, end), schedule, offer_end
    return None
