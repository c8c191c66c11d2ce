"""The offers that have expired since a view was written. Readers hide them without waiting for a commit."""

import math

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.segments import Segment, Table, TableChain
from splitrank.catalog.view import (
    AVAILABILITIES,
    AVAILABILITY_DTYPE,
    DEFAULT_REGION,
    EXPIRATION_DTYPE,
    EXPIRATIONS,
    OVERRIDE_DTYPE,
    REVISION_DTYPE,
    SCHEDULES,
    SINGLE_KEY,
    Availability,
    CatalogView,
    ItemNumbers,
)

# By region, the time at which the item's row in AVAILABILITIES stops being available; 0 for never.
# A change of that time also rewrites the row, so devices that have hidden the item get it back.
OFFER_ENDS = EXPIRATIONS + "/ends/"
_PROVISIONAL = "provisional"  # One row with the committed revision, in a view that has later rows.


def _list_due_items(chain: TableChain, unix_time: float) -> ItemNumbers:
    """Return the items whose row in `chain` has a time that has passed."""

    def is_due(times: NDArray[np.uint32]) -> NDArray[np.bool_]:
        return (times > 0) & (times <= unix_time)

    keys = np.concatenate(
        [SINGLE_KEY[:0], *(each.keys[is_due(each.columns["time"])] for each in chain.tables)]
    )
    return np.unique(keys.compress(is_due(chain.get_rows(keys, EXPIRATION_DTYPE)["time"])))


def _read_end_times(view: CatalogView, region: str, item_numbers: ItemNumbers) -> NDArray[np.uint32]:
    """Release 0.5.0 writes only EXPIRATIONS, which therefore decides wherever the tables disagree."""
    next_dates = view.get_chain(EXPIRATIONS).get_rows(item_numbers, EXPIRATION_DTYPE)["time"]
    times = view.get_chain(OFFER_ENDS + region).get_rows(item_numbers, EXPIRATION_DTYPE)["time"]
    times[times < next_dates] = 0
    if region == DEFAULT_REGION:  # Without regional offers and variants, the next date is the item's own.
        is_plain = view.get_chain(SCHEDULES).get_rows(item_numbers, REVISION_DTYPE)["revision"] == 0
        for name in view.list_suffixes(AVAILABILITIES) - {DEFAULT_REGION}:
            is_plain &= ~view.get_chain(AVAILABILITIES + name).get_rows(item_numbers, OVERRIDE_DTYPE)[
                "is_set"
            ]
        times = np.where(is_plain, next_dates, times)
    return times


def read_offer_ends(view: CatalogView, region: str, item_numbers: ItemNumbers) -> NDArray[np.uint32] | None:
    """Return the times at which the items expire in `region`, with 0 for never, or None if none does."""
    if not view.get_chain(EXPIRATIONS).tables:
        return None
    next_dates, times, regional_times = (
        view.get_chain(name).get_rows(item_numbers, EXPIRATION_DTYPE)["time"]
        for name in (EXPIRATIONS, OFFER_ENDS, OFFER_ENDS + region)
    )
    is_regional = view.get_chain(AVAILABILITIES + region).get_rows(item_numbers, OVERRIDE_DTYPE)["is_set"]
    times = np.where(is_regional, regional_times, times)
    times[(times < next_dates) | (next_dates == 0)] = 0  # Release 0.5.0 has changed the date since.
    return times if times.any() else None


def list_offer_ends(view: CatalogView, region: str, item_numbers: ItemNumbers) -> list[int]:
    times = read_offer_ends(view, region, item_numbers)
    return [0] * len(item_numbers) if times is None else list(times.tolist())


def read_end_revisions(view: CatalogView, region: str, item_numbers: ItemNumbers) -> NDArray[np.uint64]:
    """Return the revisions at which the results of `read_offer_ends` last may have changed."""
    revisions = np.zeros(len(item_numbers), np.uint64)
    for name in {OFFER_ENDS, OFFER_ENDS + region}:
        if (chain := view.get_chain(name)).tables:
            revisions = np.maximum(revisions, chain.get_rows(item_numbers, REVISION_DTYPE)["revision"])
    return revisions


def find_first_dated_revision(view: CatalogView, region: str) -> int:
    """Return a revision that no schedule or end of `region` precedes, or 0 if it has neither."""
    chains = (view.get_chain(name) for name in {OFFER_ENDS, OFFER_ENDS + region})
    revisions = [table.min_revision for chain in chains for table in chain.tables]
    return min(filter(None, [view.find_first_schedule_revision(region), *revisions]), default=0)


def list_items_without_ends(view: CatalogView) -> ItemNumbers:
    """Return the items with a date that have no row in OFFER_ENDS, as release 0.5.0 stores them."""
    item_numbers = _list_due_items(view.get_chain(EXPIRATIONS), math.inf)
    for region in view.list_suffixes(OFFER_ENDS):
        rows = view.get_chain(OFFER_ENDS + region).get_rows(item_numbers, REVISION_DTYPE)
        item_numbers = item_numbers[rows["revision"] == 0]
    return item_numbers


def index_expired_offers(view: CatalogView, unix_time: float, first_revision: int, step: int = 1) -> Segment:
    """Return the rows of AVAILABILITIES that `unix_time` changes.

    Their revisions start at `first_revision`, and grow by `step` with each date. So the result for a later
    time only adds rows of later revisions.
    """
    if not len(item_numbers := _list_due_items(view.get_chain(EXPIRATIONS), unix_time)):
        return {}
    ends: dict[str, tuple[ItemNumbers, NDArray[np.uint32]]] = {}
    for region in sorted(view.list_suffixes(OFFER_ENDS) | {DEFAULT_REGION}):
        times = _read_end_times(view, region, item_numbers)
        rows = view.get_chain(AVAILABILITIES + region).get_rows(item_numbers, AVAILABILITY_DTYPE)
        is_expired = (times > 0) & (times <= unix_time) & (rows["availability"] == Availability.AVAILABLE)
        if is_expired.any():
            ends[region] = item_numbers[is_expired], times[is_expired]
    dates = np.unique(np.concatenate([SINGLE_KEY[:0], *(times for _, times in ends.values())]))
    return {
        AVAILABILITIES + region: Table(
            numbers,
            {
                "is_set": np.ones(len(numbers), np.uint8),
                "availability": np.full(len(numbers), Availability.OUT_OF_STOCK, np.uint8),
                "revision": (first_revision + step * dates.searchsorted(times)).astype(np.uint64),
            },
        )
        for region, (numbers, times) in ends.items()
    }


def create_provisional_view(view: CatalogView, revision: int, unix_time: float) -> CatalogView:
    """Return `view`, whose head has `revision`, with the expired offers as rows of later revisions.

    Responses still name `revision`, so each repeats those rows until a commit has replaced them.
    """
    if not (segment := index_expired_offers(view, unix_time, revision + 1)):
        return view
    marker = Table(SINGLE_KEY, {"revision": np.array([revision], np.uint64)})
    return CatalogView([*view.segments, segment | {_PROVISIONAL: marker}])


def get_committed_revision(view: CatalogView, row_revision: int) -> int:
    """Return the revision that a device may be told, given the result of `get_row_revision`."""
    return view.get_chain(_PROVISIONAL).max_revision or row_revision


def get_row_revision(view: CatalogView, revision: int) -> int:
    """Return the last revision of the rows of `view`, whose head has `revision`."""
    return view.get_max_revision(AVAILABILITIES) if view.get_chain(_PROVISIONAL).tables else revision
