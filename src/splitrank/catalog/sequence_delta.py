"""All rows that an import of views or orders changes, so that one revision can hold them. No I/O."""

from collections.abc import Mapping

from splitrank.catalog.held_out import Source
from splitrank.catalog.indexing import finish_segment
from splitrank.catalog.plans import plan_libraries
from splitrank.catalog.rebuilds import exclude_priors
from splitrank.catalog.related_items import count_sequence_rows, relate_items
from splitrank.catalog.segments import PENDING_REVISION, Segment, merge_segments
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.view import PLANS, RELATED, RETIREMENTS, CatalogView
from splitrank.protocol.tables import MAX_SLOT_COUNT


def _append_sequences(view: CatalogView, segment: Segment) -> CatalogView:
    return CatalogView([*view.segments, finish_segment(view, segment, PENDING_REVISION)])


class SequenceDelta:
    """Libraries and related items follow gradually, or at once if the rows have more than doubled."""

    def __init__(self, base_view: CatalogView, source: Source, segment: Segment) -> None:
        self._plan_revision = base_view.get_max_revision(PLANS, RETIREMENTS, RELATED)
        self._sequences, view = segment, _append_sequences(base_view, segment)
        has_doubled = count_sequence_rows(view, source) > 2 * count_sequence_rows(base_view, source)
        self._swap_count = MAX_SLOT_COUNT * has_doubled
        self._plans = plan_libraries(view, PENDING_REVISION, self._swap_count)
        planned_view = CatalogView([*view.segments, self._plans])
        self._related_items = relate_items(planned_view, PENDING_REVISION, is_exact=has_doubled)

    def build_segment(self, view: CatalogView, later: Mapping[str, SourceEntry]) -> Segment:
        """Return the segment to append to `view`, in which the entries `later` differ from `base_view`."""
        sequences, plans = exclude_priors(self._sequences, later), self._plans
        if view.get_max_revision(PLANS, RETIREMENTS, RELATED) != self._plan_revision:
            plans = plan_libraries(_append_sequences(view, sequences), PENDING_REVISION, self._swap_count)
        return sequences | merge_segments([plans, self._related_items])
