"""Correcting a batch that was resolved while other changes were committed.

Two operations depend on each other if they read or write one name. So it suffices to resolve again those that
are connected to a changed name: the result is that of resolving the whole batch after the other changes.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from splitrank.catalog.differences import Change, Differences, ResolvedBatch, resolve_batch
from splitrank.catalog.histories import HistoryEntry
from splitrank.catalog.item import CatalogBusyError, CatalogError, CatalogItem
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.source import select_entries
from splitrank.catalog.stored_items import StoredItems


class NameGraph:
    """The names of each group are connected."""

    def __init__(self, groups: Iterable[Sequence[str]]) -> None:
        self._neighbours: dict[str, list[str]] = {}
        for first, *others in groups:
            neighbours = self._neighbours.setdefault(first, [])
            for name in {*others} - {first}:
                neighbours.append(name)
                self._neighbours.setdefault(name, []).append(first)

    def find_connected(self, names: Iterable[str]) -> set[str]:
        """Return the names of the graph that one of `names` reaches."""
        pending = [name for name in names if name in self._neighbours]
        connected = {*pending}
        while pending:
            reached = {*self._neighbours[pending.pop()]} - connected
            connected |= reached
            pending += reached
        return connected


class CorrectedBatch(NamedTuple):
    outcomes: list[Differences | CatalogError]
    items: dict[str, CatalogItem | None]  # The final state under each name that was resolved again.
    has_changed_item: bool  # Among `items`.
    histories: dict[str, HistoryEntry]  # All that the batch changes.


def resolve_conflicts(
    changes: Sequence[Change],
    batch: ResolvedBatch,
    graph: NameGraph,
    changed_names: Iterable[str],
    current: StoredItems,
    rules: ChangeRules,
) -> CorrectedBatch:
    """`batch` and `graph` are of `changes` in an earlier state, which differs in `changed_names`."""
    names, new_names = set[str](), graph.find_connected(changed_names)
    if not new_names:
        return CorrectedBatch(batch.outcomes, {}, False, batch.histories)
    while not new_names <= names:  # An operation may now reach names that others use.
        names |= new_names
        current.load_names(names)
        parts = [change.select_names(names) for change in changes]
        corrected = resolve_batch(current, parts, 0, rules)
        new_names = graph.find_connected(name for group in corrected.name_groups for name in group)
    outcomes: list[Differences | CatalogError] = []
    for outcome, part, new in zip(batch.outcomes, parts, corrected.outcomes, strict=True):
        if not part.item_count:
            outcomes.append(outcome)
        elif isinstance(outcome, Differences) and isinstance(new, Differences):
            outcomes.append(outcome.replace_names(names, new))
        else:
            raise CatalogBusyError("a concurrent change may have made a request valid or invalid")
    changed = {entry.item_id: entry for entry in corrected.entries}
    final = select_entries(item_ids := sorted({*names, *changed}), changed, current.entries)
    items = {item_id: final[item_id].item if item_id in final else None for item_id in item_ids}
    histories = {name: entry for name, entry in batch.histories.items() if name not in names}
    return CorrectedBatch(outcomes, items, bool(changed), histories | corrected.histories)
