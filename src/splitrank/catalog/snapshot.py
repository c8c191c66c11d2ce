"""Building the complete index of one feature space."""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from splitrank.catalog.encoder import ItemEncoder
from splitrank.catalog.grouping import (
    MAX_GROUP_SIZE,
    Indexes,
    compute_integer_key,
    create_group,
    get_display_fields,
    split_by_key,
    split_into_clusters,
)
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.pages import plan_pages
from splitrank.catalog.segments import LOCATION_DTYPE, EncodedGroup, Layout, Segment, create_segment
from splitrank.catalog.view import SpaceView
from splitrank.model.weights import Weights
from splitrank.protocol.groups import format_display_columns
from splitrank.protocol.items import ITEM_DTYPE

ReportProgress = Callable[[str, float], None]

_MIN_GROUP_SIZE = 4
_ITEMS_PER_GROUP_SLOT = 1000  # Small catalogs get small groups, so that some of each category miss a page.
_MAX_NEW_FRACTION = 1 / 3  # More new items than this are a new catalog, and are grouped like the others.
_DICTIONARY_ITEM_COUNT = 2
_MAX_DICTIONARY_BYTES = 400
_BATCH_SIZE = 50_000


def build_snapshot(
    items: Sequence[CatalogItem],
    item_numbers: Sequence[int],
    *,
    encoder: ItemEncoder,
    feature_space: bytes,
    weights: Weights,
    first_new_item_number: int,
    report_progress: ReportProgress,
) -> Segment:
    records = np.empty(len(items), ITEM_DTYPE)
    for start in range(0, len(items), _BATCH_SIZE):
        report_progress("Encoding items", start / len(items))
        records[start : start + _BATCH_SIZE] = encoder.encode_items(items[start : start + _BATCH_SIZE])
    records["item_number"] = item_numbers
    region_sets: dict[tuple[str, ...], int] = {(): 0}
    region_set_ids = np.array(
        [region_sets.setdefault(tuple(sorted(item.regions)), len(region_sets)) for item in items], np.int64
    )
    is_new = records["item_number"] >= first_new_item_number
    is_new &= np.count_nonzero(is_new) <= _MAX_NEW_FRACTION * len(items)
    best_sellers = np.argsort(255 - records["popularity"], kind="stable")

    # A cluster is a run of groups of one category, style and region set, best sellers first.
    group_size = min(max(len(items) // _ITEMS_PER_GROUP_SLOT, _MIN_GROUP_SIZE), MAX_GROUP_SIZE)
    members: list[Indexes] = []
    locations = np.zeros(len(items), LOCATION_DTYPE)
    related_ranges: dict[int, tuple[int, int]] = {}
    for part in split_by_key(region_set_ids << 16 | records["category"], best_sellers[~is_new[best_sellers]]):
        for cluster in split_into_clusters(records, part):
            related_range = len(members), -(-len(cluster) // group_size)
            members += np.array_split(cluster, related_range[1])
            locations["related_start"][cluster], locations["related_count"][cluster] = related_range
            related_ranges.setdefault(int(records["category"][cluster[0]]), related_range)
    layout = Layout(
        feature_space=feature_space,
        display_dictionary=_build_dictionary(items),
        first_new_group_id=len(members),
        related_ranges=related_ranges,
    )
    for part in split_by_key(region_set_ids, np.flatnonzero(is_new)):
        for group in np.array_split(part, -(-len(part) // MAX_GROUP_SIZE)):
            ranges = [
                related_ranges.get(category, (len(members), 1))
                for category in records["category"][group].tolist()
            ]
            locations["related_start"][group], locations["related_count"][group] = np.transpose(ranges)
            members.append(group)

    groups: dict[int, EncodedGroup] = {}
    locations["item_number"] = item_numbers
    for group_id, group in enumerate(members):
        if group_id % 1000 == 0:
            report_progress("Building the index", group_id / len(members))
        locations["group_id"][group] = group_id
        displays = [get_display_fields(items[index]) for index in group.tolist()]
        groups[group_id] = create_group(layout, records[group], displays, int(region_set_ids[group[0]]))
    item_keys = np.fromiter((compute_integer_key(item.item_id) for item in items), np.uint64, len(items))
    segment = create_segment(
        layout=layout, region_sets=list(region_sets), groups=groups, item_keys=item_keys, locations=locations
    )
    del groups
    if len(segment.item_keys) != item_keys.nbytes:
        raise CatalogError("two item identifiers have the same 64-bit key; rename one of them")
    report_progress("Planning slates", 0.0)
    return msgspec.structs.replace(segment, pages=plan_pages(SpaceView([segment]), weights))


def _build_dictionary(items: Sequence[CatalogItem]) -> bytes:
    """Return typical display text. It travels with every slate, so it holds little more than URL prefixes."""
    unrestricted_items = [item for item in items[:: len(items) // 1000 + 1] if not item.regions]
    sample = unrestricted_items[:: len(unrestricted_items) // _DICTIONARY_ITEM_COUNT + 1]
    if not sample:
        return b""
    return b"\n".join(format_display_columns([get_display_fields(item) for item in sample]))[
        -_MAX_DICTIONARY_BYTES:
    ]
