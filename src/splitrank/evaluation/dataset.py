"""The temporal split of an event log into training and test sessions."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.catalog.item import CatalogItem
from splitrank.evaluation.event_log import EventLog, EventLogError
from splitrank.model.arrays import IndexArray, count_earlier_occurrences
from splitrank.protocol.tokens import MAX_ORDER_COUNT

TRAINING_FRACTION = 0.8
_SAMPLE_RUN_LENGTH = 8  # Consecutive targets share a session, whose sync costs as much as five rankings.


class Target(NamedTuple):
    """A tap to predict. Items are indexes into the catalog."""

    session_index: int
    item_index: int
    earlier_taps: IndexArray
    recent_orders: tuple[int, ...]  # The user's before the session, newest first.
    earlier_times: NDArray[np.float64]  # Of `earlier_taps`, in Unix seconds. NaN if the log has none.


@dataclass(frozen=True, slots=True, kw_only=True)
class Dataset:
    items: Sequence[CatalogItem]
    tapped_items: IndexArray  # By session, then by time. Sessions are ordered by their first tap.
    tap_times: NDArray[np.float64]  # Of `tapped_items`.
    session_starts: IndexArray  # Offsets into `tapped_items`, and finally its length.
    training_session_count: int
    training_purchases: list[tuple[int, int]]  # Buyer and item, in time order.
    recent_orders: dict[int, tuple[int, ...]]  # By test session.
    activity: NDArray[np.void]  # See EventLog.
    training_row_count: int  # Of `activity`.
    first_rows: dict[int, int]  # By test session: its first tap in `activity`.

    def get_session(self, session_index: int) -> IndexArray:
        return self.tapped_items[self.session_starts[session_index] : self.session_starts[session_index + 1]]

    def list_training_taps(self) -> list[tuple[int, int]]:
        """Return the session and the item of each."""
        starts = self.session_starts[: self.training_session_count + 1]
        sessions = np.arange(self.training_session_count).repeat(np.diff(starts))
        return list(zip(sessions.tolist(), self.tapped_items[: starts[-1]].tolist(), strict=True))

    def find_target_offsets(self) -> IndexArray:
        """Return each test tap that is not the first of its session, and whose item is new to the session."""
        starts = self.session_starts[self.training_session_count :]
        offsets, session_starts = np.arange(starts[0], starts[-1]), np.repeat(starts[:-1], np.diff(starts))
        is_new = count_earlier_occurrences(session_starts << 32 | self.tapped_items[offsets]) == 0
        return np.asarray(offsets[is_new & (offsets > session_starts)])

    def sample_targets(self, max_count: int, seed: int) -> list[Target]:
        """Return a sample in which every target is equally likely, in the order of their sessions."""
        offsets = self.find_target_offsets()
        run_keys = np.random.default_rng(seed).random(len(offsets))[
            np.arange(len(offsets)) // _SAMPLE_RUN_LENGTH
        ]
        offsets = np.sort(offsets[run_keys.argsort(kind="stable")[:max_count]])
        if not len(offsets):
            raise EventLogError("no test session has taps on two items; use a longer log")
        session_indexes = self.session_starts.searchsorted(offsets, "right") - 1
        return [
            Target(
                session_index,
                int(self.tapped_items[offset]),
                self.tapped_items[self.session_starts[session_index] : offset],
                self.recent_orders[session_index],
                self.tap_times[self.session_starts[session_index] : offset],
            )
            for session_index, offset in zip(session_indexes.tolist(), offsets.tolist(), strict=True)
        ]


def _find_first_taps(log: EventLog, event_count: int) -> tuple[IndexArray, IndexArray]:
    """Return the taps among the first `event_count` events, and for each the first tap of its session."""
    taps = np.flatnonzero(~log.is_purchase[:event_count])
    _, first_indexes, sessions = np.unique(log.session_indexes[taps], return_index=True, return_inverse=True)
    if len(first_indexes) * TRAINING_FRACTION < 1:
        raise EventLogError(f"the log must have at least 2 sessions to split, got {len(first_indexes)}")
    return taps, taps[first_indexes][sessions]


def _find_test_starts(first_taps: IndexArray) -> IndexArray:
    starts = np.unique(first_taps)
    return starts[int(TRAINING_FRACTION * len(starts)) :]


def _list_recent_orders(log: EventLog, session_starts: IndexArray) -> list[tuple[int, ...]]:
    orders_by_user: dict[int, tuple[int, ...]] = {}
    recent_orders = []
    for index in np.union1d(session_starts, np.flatnonzero(log.is_purchase)).tolist():
        user, item = int(log.user_indexes[index]), int(log.item_indexes[index])
        orders = orders_by_user.get(user, ())
        if log.is_purchase[index]:
            orders_by_user[user] = tuple(dict.fromkeys((item, *orders)))[:MAX_ORDER_COUNT]
        else:
            recent_orders.append(orders)
    return recent_orders


def _find_rows(log: EventLog, taps: IndexArray) -> IndexArray:
    return np.asarray(log.activity["event_count"].searchsorted(taps, "right") - 1)


def _remove_regions(items: Sequence[CatalogItem]) -> Sequence[CatalogItem]:
    """A log names no regions, so every ranker may offer each item that is on sale in some region."""
    region_counts = Counter(offer.region for item in items for offer in item.offers if offer.price)

    def remove_regions(item: CatalogItem) -> CatalogItem:
        priced_offers = (offer for offer in item.offers if offer.price and not item.price)
        if offer := max(priced_offers, key=lambda offer: region_counts[offer.region], default=None):
            item = replace(item, price=offer.price, currency=offer.currency or item.currency)
        return replace(item, regions=(), offers=(), available=item.is_listed)

    return [remove_regions(item) if item.regions or item.offers else item for item in items]


def build_dataset(items: Sequence[CatalogItem], log: EventLog, *, is_validation: bool = False) -> Dataset:
    """Split `log` so that no training event is later than the first test tap.

    With `is_validation`, the test sessions are discarded and the training sessions are split in the same way.
    """
    taps, first_taps = _find_first_taps(log, len(log.item_indexes))
    activity = log.activity
    if is_validation:
        event_count = _find_test_starts(first_taps)[0]
        taps, first_taps = _find_first_taps(log, event_count)
        activity = activity[: _find_rows(log, event_count)]
    test_starts = _find_test_starts(first_taps)
    kept = np.flatnonzero((taps < test_starts[0]) | (first_taps >= test_starts[0]))
    kept = kept[first_taps[kept].argsort(kind="stable")]
    session_starts = np.flatnonzero(np.diff(first_taps[kept], prepend=-1, append=-1))
    training_session_count = len(session_starts) - 1 - len(test_starts)
    purchases = np.flatnonzero(log.is_purchase[: test_starts[0]])
    first_rows = _find_rows(log, test_starts).tolist()
    return Dataset(
        items=_remove_regions(items),
        tapped_items=log.item_indexes[taps[kept]],
        tap_times=log.activity["time"][_find_rows(log, taps[kept])],
        session_starts=session_starts,
        training_session_count=training_session_count,
        training_purchases=list(
            zip(log.user_indexes[purchases].tolist(), log.item_indexes[purchases].tolist(), strict=True)
        ),
        recent_orders=dict(enumerate(_list_recent_orders(log, test_starts), training_session_count)),
        activity=activity,
        training_row_count=first_rows[0],
        first_rows=dict(enumerate(first_rows, training_session_count)),
    )
