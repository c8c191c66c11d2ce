"""Random item records, events and weights for tests of the model."""

import numpy as np

from splitrank.model.features import prepare_candidates
from splitrank.model.history import EventKind, create_event, join_events
from splitrank.model.weights import LOWER_BOUNDS, UPPER_BOUNDS, WEIGHT_COUNT
from splitrank.protocol.items import ITEM_DTYPE


def create_items(generator, count):
    """Attributes have few values, 0 (unknown) among them, so that every kernel has matches."""
    items = np.frombuffer(bytearray(generator.bytes(count * ITEM_DTYPE.itemsize)), ITEM_DTYPE)
    items["item_number"] = generator.permutation(3 * count)[:count]
    for name in ("category", "department", "brand"):
        items[name] = generator.integers(6, size=count)
    for name in ("price_bucket", "typical_price_bucket"):
        items[name] = generator.integers(30, size=count)
    return items


def create_candidates(items):
    return prepare_candidates(items, items["popularity"])


def create_events(generator, items, count, kinds=tuple(EventKind)):
    return join_events(
        *(
            create_event(
                items[generator.integers(len(items))],
                kinds[generator.integers(len(kinds))],
                dwell_ms=generator.uniform(0, 9000),
                server_score=int(generator.integers(300)),
                position=index % 4,
            )
            for index in range(count)
        )
    )


def create_bounded_weights(generator):
    return np.clip(generator.standard_normal(WEIGHT_COUNT), LOWER_BOUNDS, UPPER_BOUNDS).astype(np.float32)
