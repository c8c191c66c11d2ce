"""The related items of the latest product pages, which the model ranks with the retrieved items.

Only items with a `popularity` take part, from the last 4 distinct lists that have not timed out. The item at
index `r` of the list of age `a` gains 2 * 0.6^a * 9 / (6 + r) times the weight of `anchor_related`, summed
over the lists. They follow the retrieved rows: first the held ones, then the others, each newest list first.
See journal/ranked-product-pages.md.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

from splitrank.device.candidates import CandidateSet
from splitrank.device.product_page import ProductPage, can_show_absent_item, create_record
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.model.features import ANCHOR_SCALES, Candidates, prepare_candidates
from splitrank.model.retrieval import Pool
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.items import ITEM_DTYPE, compute_identifier_code
from splitrank.protocol.related_item import RelatedItem
from splitrank.protocol.rules import CampaignRule


@dataclass(slots=True)
class PageEntry:
    item: RelatedItem
    page: ProductPage
    key: bytes
    record: bytes  # ITEM_DTYPE, for an item that the device does not hold.
    row: int | None = None
    relatedness: float = 0.0


@dataclass(slots=True)
class _PageList:
    page: ProductPage
    entries: list[PageEntry]
    candidates: CandidateSet | None = None  # To which `row` and `is_usable` refer, with `rules`.
    rules: Sequence[CampaignRule] = ()
    is_usable: list[bool] = field(default_factory=list)

    def locate_entries(self, candidates: CandidateSet, rules: Sequence[CampaignRule]) -> None:
        if self.candidates is candidates and self.rules == rules:
            return
        item_ids = [each.item.item_id for each in self.entries]
        rows_by_id = candidates.find_rows_by_id(item_ids, list(map(compute_identifier_code, item_ids)))
        self.candidates, self.rules, self.is_usable = candidates, rules, []
        for entry in self.entries:
            row = rows_by_id.get(entry.item.item_id)
            if row is None or candidates.is_outdated(row, entry.item.item_number):
                entry.row, is_usable = None, can_show_absent_item(entry.item, candidates, rules)
            else:
                rows = candidates.find_rows([candidates.get_item_number(row)])
                entry.row, is_usable = next(iter(rows.tolist()), None), len(rows) > 0
            self.is_usable.append(is_usable)


class PageCandidates:
    def __init__(self) -> None:
        self._lists: list[_PageList] = []  # Newest first.
        self._displayed_keys: set[bytes] = set()  # A later session does not repeat these.

    def add_page(self, page: ProductPage) -> None:
        if not (items := [item for item in page.list_untaken_items() if item.popularity]):
            return
        entries = [
            PageEntry(item, page, compute_item_key(item.item_id), create_record(item).tobytes())
            for item in items
        ]
        keys = [each.key for each in entries]
        others = [each for each in self._lists if [entry.key for entry in each.entries] != keys]
        self._lists = [_PageList(page, entries), *others][: len(ANCHOR_SCALES)]
        self._displayed_keys &= {entry.key for each in self._lists for entry in each.entries} - {*keys}

    def set_library(self, library_id: bytes) -> None:
        for each in self._lists:
            each.page.set_library(library_id)

    def record_displayed(self, keys: Sequence[bytes]) -> None:
        self._displayed_keys.update(keys if self._lists else ())

    def list_entries(
        self,
        candidates: CandidateSet,
        rules: Sequence[CampaignRule],  # The running campaigns.
        unix_time: float,
        server_time: float,
        is_available: MaskArray,
        is_excluded: Callable[[bytes, str], bool],  # From the key and the SKU list.
    ) -> list[PageEntry]:
        """Return the items that may be the next tile, each once and with its total relatedness."""
        self._lists = [each for each in self._lists if each.page.is_current(unix_time)]
        first_entries: dict[bytes, PageEntry] = {}
        entries = []
        for page_list, scale in zip(self._lists, ANCHOR_SCALES, strict=False):
            page_list.locate_entries(candidates, rules)
            for index, (entry, is_usable) in enumerate(
                zip(page_list.entries, page_list.is_usable, strict=True)
            ):
                if (first := first_entries.setdefault(entry.key, entry)) is entry:
                    entry.relatedness = 0.0
                    if is_usable and (
                        not (
                            entry.key in self._displayed_keys
                            or entry.item.has_expired(server_time)
                            or is_excluded(entry.key, entry.item.sku_list)
                        )
                        if entry.row is None
                        else is_available[entry.row]
                    ):
                        entries.append(entry)
                first.relatedness += scale * 9 / (6 + index)
        return entries


def join_entries(
    pool: Pool, rows: IndexArray, entries: Sequence[PageEntry]
) -> tuple[IndexArray, Candidates, list[float]]:
    """Return the rows, items and relatedness of all candidates. An absent `entries[i]` has the row ~i."""
    relatedness = dict.fromkeys(rows.tolist(), 0.0)
    relatedness |= {each.row: each.relatedness for each in entries if each.row is not None}
    held = pool.get_candidates(np.array(list(relatedness), np.intp))
    absent = {~index: each for index, each in enumerate(entries) if each.row is None}
    relatedness |= {row: each.relatedness for row, each in absent.items()}
    content = b"".join([held.items.tobytes(), *(each.record for each in absent.values())])
    items = np.frombuffer(content, ITEM_DTYPE)
    server_scores = np.concatenate([held.server_scores, items["popularity"][len(held.items) :]])
    return np.array(list(relatedness)), prepare_candidates(items, server_scores), list(relatedness.values())
