"""Turning changed items into the rows of a segment. Nothing here uses the store."""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from itertools import compress, filterfalse
from operator import attrgetter, ne

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.catalog.category_codes import index_category_codes
from splitrank.catalog.demand import estimate_popularity
from splitrank.catalog.display_encoder import create_dictionary, encode_displays
from splitrank.catalog.edits import index_edits
from splitrank.catalog.encoder import ItemEncoder, compute_popularity
from splitrank.catalog.expired_offers import OFFER_ENDS
from splitrank.catalog.item import (
    DEFAULT_OFFER,
    PRICE_FIELDS,
    CatalogError,
    CatalogItem,
    DescribedItem,
    Offer,
)
from splitrank.catalog.price_schedules import (
    compute_schedules,
    find_changed_regions,
    has_later_period,
    list_priced_regions,
    select_regions,
)
from splitrank.catalog.related_items import find_sequence_items
from splitrank.catalog.released_skus import find_released_skus
from splitrank.catalog.returning_items import find_previous_numbers, index_removals, match_stored_keys
from splitrank.catalog.segments import Segment, Table, assign_revision, create_table, merge_segments
from splitrank.catalog.shop_vectors import index_sketches
from splitrank.catalog.sku_codes import SKU_CODES, read_displays
from splitrank.catalog.sku_index import index_sku_changes
from splitrank.catalog.source import SourceEntry, compute_item_keys
from splitrank.catalog.validation import MAX_ITEM_DISPLAY_BYTES, MAX_REGION_COUNT
from splitrank.catalog.variants import find_default_end
from splitrank.catalog.vector_dimensions import check_dimensions, index_dimensions
from splitrank.catalog.view import (
    AVAILABILITIES,
    AVAILABILITY_DTYPE,
    DEFAULT_REGION,
    DESCRIPTION_DTYPE,
    DICTIONARY,
    EXPIRATION_DTYPE,
    EXPIRATIONS,
    ITEMS,
    KEY_DTYPE,
    KEYS,
    OVERRIDE_DTYPE,
    PAIRS,
    PASSED_DATES,
    PRICE_DTYPE,
    PRICES,
    PRIORS,
    REMOVALS,
    SCHEDULES,
    SINGLE_KEY,
    SKUS,
    VECTOR_DTYPE,
    VECTORS,
    Availability,
    CatalogView,
    ItemNumbers,
)
from splitrank.protocol.displays import EXTENSIBLE_PREFIX, DisplayFields, decode_display, split_display
from splitrank.protocol.items import (
    compute_bucket,
    compute_department,
    compute_identifier_code,
    compute_price_bucket,
)
from splitrank.protocol.sku_lists import decode_skus, encode_sku_list
from splitrank.protocol.tables import PRIOR_DTYPE

# A prior is rewritten, and so sent to devices, only once it is off by this much: a factor of 2.
MIN_PRIOR_CHANGE = 8
_BATCH_SIZE = 2000  # So many items stay in the CPU's cache through the passes over them.
_DICTIONARY_SAMPLE_SIZE = 20_000
_MIN_DICTIONARY_GAIN = 0.25
_MIN_DICTIONARY_GAIN_BYTES = 200_000

ItemChange = tuple[CatalogItem | None, SourceEntry]  # The item before, and its entry afterwards.
_RegionalRows = dict[str, tuple[object, ...]]

_AVAILABLE_EVERYWHERE: _RegionalRows = {DEFAULT_REGION: (True, Availability.AVAILABLE.value)}

_DISPLAY_NAMES = [name for name in DisplayFields._fields if name != "sku_list"]
_get_display_values = attrgetter(*_DISPLAY_NAMES)
# `regions` is included because devices in an added region have none of the item's fields.
_get_description = attrgetter(*_DISPLAY_NAMES, "skus", "vector", "regions")
_get_price_inputs = attrgetter(*PRICE_FIELDS, "offers", "variant_rows", "format_6_variants", "variant_period")
_get_defaults = attrgetter(
    *PRICE_FIELDS, "available", "regions", "expiration_date", "passed_expiration_date", "is_recalled",
    "variant_period",
)  # fmt: skip
_get_prior_inputs = attrgetter("sales_rank", "category")


def get_display_fields(item: CatalogItem, item_ids: Container[str] = ()) -> DisplayFields:
    """SKUs among `item_ids` are omitted, because such a name means the item whose identifier it is."""
    display = DisplayFields(*_get_display_values(item))
    if not (skus := item.skus and [sku for sku in item.skus if sku != item.item_id and sku not in item_ids]):
        return display
    return _set_skus(display, skus)


def _set_skus(display: DisplayFields, skus: Sequence[str]) -> DisplayFields:
    texts = [*display[:6], *(text for pair in display.attributes for text in pair)]
    free_bytes = MAX_ITEM_DISPLAY_BYTES - len(" ".join(texts).encode())
    return display._replace(sku_list=encode_sku_list(display.item_id, skus, free_bytes))


def find_item_ids(view: CatalogView, entries: Iterable[SourceEntry]) -> set[str]:
    """Return the identifiers of `entries`, and those of their SKUs that identify an item that they keep."""
    items = _split_entries(entries := list(entries))[1]
    if not (skus := [sku for item in items for sku in item.skus]):
        return set()
    stored_ids = set(compress(skus, match_stored_keys(view, compute_item_keys(skus)).tolist()))
    removed_ids = {entry.item_id for entry in entries if entry.item is None}
    return {item.item_id for item in items} | (stored_ids - removed_ids)


def list_changes(stored: Mapping[str, SourceEntry], entries: Iterable[SourceEntry]) -> list[ItemChange]:
    changes: list[ItemChange] = []
    for entry in entries:
        old = stored.get(entry.item_id)
        if old and old.item_number != entry.item_number:  # Removed, and added again.
            changes += [(old.item, SourceEntry(old.item_id, old.item_number, None)), (None, entry)]
        else:
            changes.append((old.item if old else None, entry))
    return changes


def _split_entries(entries: Iterable[SourceEntry]) -> tuple[ItemNumbers, list[CatalogItem]]:
    items = {entry.item_number: entry.item for entry in entries if entry.item}
    return np.fromiter(items, np.uint32, len(items)), list(items.values())


def _sample_displays(items: Sequence[CatalogItem]) -> list[DisplayFields]:
    return list(map(get_display_fields, items[:: len(items) // _DICTIONARY_SAMPLE_SIZE + 1]))


def find_better_dictionary(
    dictionary: bytes, entries: Sequence[SourceEntry], item_count: int
) -> bytes | None:
    """Return a dictionary for the sample `entries` if it saves enough to repay a refill of every library."""
    sample = _sample_displays(_split_entries(entries)[1])
    held_out = sample[::8]
    del sample[::8]
    new_dictionary = create_dictionary(sample)
    old_size, new_size = (
        sum(map(len, encode_displays(held_out, each))) * item_count / max(len(held_out), 1)
        for each in (dictionary, new_dictionary)
    )
    is_better = old_size - new_size > max(_MIN_DICTIONARY_GAIN * old_size, _MIN_DICTIONARY_GAIN_BYTES)
    return new_dictionary if is_better else None


def index_dictionary(dictionary: bytes) -> Segment:
    return {DICTIONARY: create_table(SINGLE_KEY, None, [dictionary])}


def index_descriptions(
    dictionary: bytes, entries: Iterable[SourceEntry], item_ids: Container[str]
) -> Segment:
    """`item_ids` has each SKU of `entries` that is also an item's identifier."""
    item_numbers, items = _split_entries(entries)
    rows = np.zeros(len(items), DESCRIPTION_DTYPE)
    rows["category"] = [compute_bucket(item.category) for item in items]
    rows["department"] = [compute_department(item.category) for item in items]
    rows["brand"] = [compute_bucket(item.brand) for item in items]
    rows["identifier_code"] = [compute_identifier_code(item.item_id) for item in items]
    key_rows = np.zeros(len(items), KEY_DTYPE)
    key_rows["item_number"], key_rows["category"] = item_numbers, rows["category"]
    displays: list[bytes] = []
    for start in range(0, len(items), _BATCH_SIZE):
        fields = (get_display_fields(item, item_ids) for item in items[start : start + _BATCH_SIZE])
        displays += encode_displays(fields, dictionary)
    return {
        **index_category_codes(item_numbers, (item.category for item in items)),
        **_index_displays(item_numbers, rows, displays),
        KEYS: create_table(compute_item_keys(item.item_id for item in items), key_rows),
    }


def _index_displays(item_numbers: ItemNumbers, rows: NDArray[np.void], displays: list[bytes]) -> Segment:
    segment = {}
    if indexes := [index for index, each in enumerate(displays) if each.startswith(EXTENSIBLE_PREFIX)]:
        codes = []
        for index in indexes:
            displays[index], digits = split_display(displays[index])
            codes.append(digits)
        segment[SKU_CODES] = create_table(item_numbers[indexes], None, codes)
    return segment | {ITEMS: create_table(item_numbers, rows, displays)}


def _add_released_skus(view: CatalogView, segment: Segment, revision: int) -> Segment:
    """Return `segment` with the displays that gain a SKU by its removals, unless they have only codes."""
    if REMOVALS not in segment or not (SKUS in segment or view.get_chain(SKUS).tables):
        return segment
    names = segment.keys() & {DICTIONARY, ITEMS, KEYS, REMOVALS, SKUS}
    view = CatalogView([*view.segments, assign_revision({name: segment[name] for name in names}, revision)])
    displays = {}
    for item_number, added in find_released_skus(view, segment[REMOVALS].keys).items():
        (content,) = view.get_chain(ITEMS).get_contents(np.array([item_number], np.uint32))
        display = decode_display(content, view.display_dictionary)
        if (skus := decode_skus(display.item_id, display.sku_list)) is not None:
            displays[item_number] = _set_skus(display, sorted({*skus, *added} - {display.item_id}))
    if not displays:
        return segment
    item_numbers = np.fromiter(displays, np.uint32)
    rows = view.get_chain(ITEMS).get_rows(item_numbers, DESCRIPTION_DTYPE)
    tables = _index_displays(item_numbers, rows, encode_displays(displays.values(), view.display_dictionary))
    return segment | merge_segments(
        [{name: segment[name] for name in segment.keys() & tables.keys()}, tables]
    )


def find_outdated_displays(
    view: CatalogView, entries: Iterable[SourceEntry], item_ids: Container[str]
) -> set[str]:
    """Return the items whose stored display fields have another SKU list than they would get now."""
    item_numbers, items = _split_entries(entry for entry in entries if entry.item and entry.item.skus)
    contents = read_displays(view, item_numbers)
    return {
        item.item_id
        for item, content in zip(items, contents, strict=True)
        if decode_display(content, view.display_dictionary) != get_display_fields(item, item_ids)
    }


def index_vectors(feature_space: bytes, encoder: ItemEncoder, entries: Iterable[SourceEntry]) -> Segment:
    return index_item_vectors(feature_space, encoder, *_split_entries(entries))


def index_item_vectors(
    feature_space: bytes, encoder: ItemEncoder, item_numbers: ItemNumbers, items: Sequence[DescribedItem]
) -> Segment:
    rows = np.zeros(len(items), VECTOR_DTYPE)
    rows["vector"] = encoder.encode_vectors(items)
    return {VECTORS + feature_space.hex(): create_table(item_numbers, rows)}


def index_priors(view: CatalogView, encoder: ItemEncoder, changes: Sequence[ItemChange]) -> Segment:
    """An item without a sales rank, before and after, keeps the popularity that an order history gave it.

    So does one that is added again without a sales rank.
    """
    item_numbers, items = _split_entries(entry for _, entry in changes)
    # The number whose stored popularity applies, by item number.
    sources = {
        entry.item_number: entry.item_number for old, entry in changes if old and old.sales_rank is None
    }
    if previous := find_previous_numbers(view, [entry for old, entry in changes if old is None]):
        old_numbers = np.fromiter(previous, np.uint32)
        sources |= {
            previous[each]: each for each in old_numbers[find_sequence_items(view, old_numbers)].tolist()
        }
    source_numbers = np.array([sources.get(each, each) for each in item_numbers.tolist()], np.uint32)
    rows = view.get_chain(PRIORS).get_rows(source_numbers, PRIOR_DTYPE)
    rows["popularity"] = [
        compute_popularity(item.sales_rank)
        if item.sales_rank
        else (stored if number in sources else estimate_popularity(item.attributes))
        for number, item, stored in zip(
            item_numbers.tolist(), items, rows["popularity"].tolist(), strict=True
        )
    ]
    typical_buckets = encoder.typical_price_buckets
    rows["typical_price_bucket"] = [typical_buckets.get(compute_bucket(item.category), 0) for item in items]
    return {PRIORS: create_table(item_numbers, rows)}


def index_typical_prices(view: CatalogView, encoder: ItemEncoder) -> Segment:
    records = view.get_records(view.list_item_numbers())
    by_category = np.zeros(1 << 16, np.uint8)
    by_category[list(encoder.typical_price_buckets)] = list(encoder.typical_price_buckets.values())
    records["typical_price_bucket"] = by_category[records["category"]]
    return {PRIORS: create_table(records["item_number"], records[["popularity", "typical_price_bucket"]])}


def _create_price_row(offer: CatalogItem | Offer) -> tuple[object, ...]:
    period = (offer.sale_start or 0, offer.sale_end or 0) if offer.sale_price else (0, 0)
    return True, compute_price_bucket(offer.price), offer.price, offer.currency, offer.sale_price, *period


def _list_prices(item: CatalogItem) -> _RegionalRows:
    rows = {
        DEFAULT_REGION: _create_price_row(item.resolve_offer(DEFAULT_REGION) if item.sale_price else item)
    }
    for offer in item.offers:
        if offer.sale_price:
            rows[offer.region] = _create_price_row(item.complete_offer(offer))
        elif price := offer.price:
            rows[offer.region] = (
                True,
                compute_price_bucket(price),
                price,
                offer.currency or item.currency,
                "",
                0,
                0,
            )
    return rows


def _index_scheduled_prices(changes: Iterable[ItemChange]) -> Segment:
    """Write each row of SCHEDULES with that of PRICES, because devices follow only the latter's revision.

    A region's rows are written if one of their inputs changes, which saves computing its old schedules.
    """
    unset_row = tuple(np.zeros(1, PRICE_DTYPE).tolist()[0]), None
    tables: dict[str, dict[int, tuple[tuple[object, ...], str | None]]] = defaultdict(dict)
    default_schedules: dict[int, bytes] = {}
    for old_item, entry in changes:
        item = entry.item
        if old_item and item and _get_price_inputs(old_item) == _get_price_inputs(item):
            continue
        if regions := find_changed_regions(old_item, item) if old_item and item else None:
            item = item and select_regions(item, regions)
        for region in regions or (list_priced_regions(old_item) if old_item else ()):
            tables[region][entry.item_number] = unset_row
        rows, by_region = (_list_prices(item), compute_schedules(item)) if item else ({}, {})
        for region in (*rows, *by_region):
            if not regions or region in regions:
                tables[region][entry.item_number] = (
                    rows.get(region, rows[DEFAULT_REGION]),
                    by_region.get(region),
                )
        if (
            regions and DEFAULT_REGION in by_region
        ):  # Readers look for regional schedules only beside this table.
            default_schedules[entry.item_number] = by_region[DEFAULT_REGION].encode()
    segment = {}
    for region, table in tables.items():
        keys, (prices, schedules) = np.fromiter(table, np.uint32), zip(*table.values(), strict=True)
        flags = np.array([(each is not None,) for each in schedules], OVERRIDE_DTYPE)
        segment[PRICES + region] = create_table(keys, np.array(list(prices), PRICE_DTYPE))
        segment[SCHEDULES + region] = create_table(keys, flags, [(each or "").encode() for each in schedules])
    keys, flags = np.fromiter(default_schedules, np.uint32), np.ones(len(default_schedules), OVERRIDE_DTYPE)
    return merge_segments([segment, {SCHEDULES: create_table(keys, flags, [*default_schedules.values()])}])


def _list_availabilities(item: CatalogItem) -> _RegionalRows:
    is_available = item.is_offer_available()
    if is_available and not (item.regions or item.offers):
        return _AVAILABLE_EVERYWHERE
    flags = dict.fromkeys(item.regions or [DEFAULT_REGION], is_available)
    for offer in item.offers:
        if (offer.region in flags or not item.regions) and (
            offer.available is not None or offer.expiration_date
        ):
            flags[offer.region] = item.is_offer_available(offer)
    return {
        region: (True, Availability.AVAILABLE if is_available else Availability.OUT_OF_STOCK)
        for region, is_available in flags.items()
    }


def _list_dated_availabilities(item: CatalogItem) -> _RegionalRows:
    """Each row also has its time in OFFER_ENDS."""
    rows, offers, default_end = {}, {offer.region: offer for offer in item.offers}, find_default_end(item)
    for region, row in _list_availabilities(item).items():
        offer = offers.get(region, DEFAULT_OFFER)
        dates = item.expiration_date, offer.expiration_date, default_end if offer.available is None else None
        rows[region] = (*row, min(filter(None, dates), default=0) if row[1] == Availability.AVAILABLE else 0)
    return rows


def _index_availabilities(changes: Iterable[ItemChange]) -> Segment:
    undated, dated = list[ItemChange](), list[ItemChange]()
    for old, entry in changes:
        (dated if _has_dates(old) or _has_dates(entry.item) else undated).append((old, entry))
    dtype, segment = np.dtype(AVAILABILITY_DTYPE.descr + EXPIRATION_DTYPE.descr), {}
    for region, table in _index_regional_rows("", dtype, _list_dated_availabilities, dated).items():
        columns = table.columns.copy()
        segment[OFFER_ENDS + region] = Table(table.keys, {"time": columns.pop("time")})
        segment[AVAILABILITIES + region] = Table(table.keys, columns)
    return merge_segments(
        [_index_regional_rows(AVAILABILITIES, AVAILABILITY_DTYPE, _list_availabilities, undated), segment]
    )


def index_offer_ends(entries: Iterable[SourceEntry], item_numbers: Container[int]) -> Segment:
    """Return all rows of OFFER_ENDS and AVAILABILITIES for the dated `entries` with `item_numbers`."""
    selected = (each for each in entries if each.item_number in item_numbers and _has_dates(each.item))
    return _index_availabilities((None, entry) for entry in selected)


def _list_expirations(item: CatalogItem) -> _RegionalRows:
    dates = [date for date in item.list_expiration_dates() if date > item.passed_expiration_date]
    period_start, period_end = item.variant_period or (0, 0)
    next_date = min(filter(None, (*dates, period_end)), default=0)
    passed_date = max(item.passed_expiration_date, period_start)
    by_suffix = {"": next_date, PASSED_DATES.removeprefix(EXPIRATIONS): passed_date}
    return {suffix: (date,) for suffix, date in by_suffix.items() if date}


def _has_dates(item: CatalogItem | None) -> bool:
    return item is not None and bool(item.list_expiration_dates() or item.variant_period)


def _drop_equal_offers(change: ItemChange) -> ItemChange:
    """A region's rows depend only on its offer and on the defaults, so a change of one spares the others."""
    old, entry = change
    if not (old and old.offers and (item := entry.item) and _get_defaults(old) == _get_defaults(item)):
        return change
    if find_default_end(old) or find_default_end(item):  # It depends on all offers.
        return change
    if len(old.offers) == len(item.offers):
        is_changed = list(map(ne, old.offers, item.offers))
        old_offers: Iterable[Offer] = compress(old.offers, is_changed)
        offers: Iterable[Offer] = compress(item.offers, is_changed)
    else:
        is_equal = {*old.offers}.intersection(item.offers).__contains__
        old_offers, offers = filterfalse(is_equal, old.offers), filterfalse(is_equal, item.offers)
    reduced = SourceEntry(entry.item_id, entry.item_number, replace(item, offers=tuple(offers)))
    return replace(old, offers=tuple(old_offers)), reduced


def _index_regional_rows(
    prefix: str,
    dtype: np.dtype[np.void],
    list_rows: Callable[[CatalogItem], _RegionalRows],
    changes: Iterable[ItemChange],
) -> Segment:
    unset_row = tuple(np.zeros(1, dtype).tolist()[0])
    tables: dict[str, dict[int, tuple[object, ...]]] = defaultdict(dict)
    for old_item, entry in changes:
        rows = list_rows(entry.item) if entry.item else {DEFAULT_REGION: unset_row}
        if old_item:
            old_rows = list_rows(old_item)
            regions = (each for each in rows | old_rows if rows.get(each) != old_rows.get(each))
            rows = {region: rows.get(region, unset_row) for region in regions}
        item_number = entry.item_number
        for region, row in rows.items():
            tables[region][item_number] = row
    return {
        prefix + region: create_table(np.fromiter(rows, np.uint32), np.array(list(rows.values()), dtype))
        for region, rows in tables.items()
    }


def index_changes(
    view: CatalogView, encoders: Mapping[bytes, ItemEncoder], changes: Sequence[ItemChange]
) -> Segment:
    """Return only the rows that differ. `encoders` is by feature space, newest first."""
    batches = (changes[start : start + _BATCH_SIZE] for start in range(0, len(changes), _BATCH_SIZE))
    item_ids = find_item_ids(view, (entry for _, entry in changes))
    return merge_segments(_index_batch(view, encoders, batch, item_ids) for batch in batches)


def _get_embedding(item: CatalogItem | None) -> tuple[bytes, str] | None:
    return (item.vector, item.embedding_version) if item and item.vector else None


def _index_batch(
    view: CatalogView,
    encoders: Mapping[bytes, ItemEncoder],
    changes: Sequence[ItemChange],
    item_ids: set[str],
) -> Segment:
    def select_changes(get_values: Callable[[CatalogItem], object]) -> list[ItemChange]:
        return [
            (old, entry)
            for old, entry in changes
            if entry.item and (old is None or get_values(old) != get_values(entry.item))
        ]

    reduced = list(map(_drop_equal_offers, changes))
    segment = _index_availabilities(reduced)
    # A removal also unsets regional prices, which would count toward MAX_REGION_COUNT.
    priced, scheduled = [], []
    for (old, entry), reduced_change in zip(changes, reduced, strict=True):
        if has_later_period(old) or has_later_period(entry.item):
            scheduled.append((old, entry))
        elif entry.item or (old and old.offers):
            priced.append(reduced_change)
    prices = _index_regional_rows(PRICES, PRICE_DTYPE, _list_prices, priced)
    segment |= merge_segments([prices, _index_scheduled_prices(scheduled)])
    expiring = ((old, entry) for old, entry in changes if _has_dates(old) or _has_dates(entry.item))
    segment |= _index_regional_rows(EXPIRATIONS, EXPIRATION_DTYPE, _list_expirations, expiring)
    if described := [entry for _, entry in select_changes(_get_description)]:
        for feature_space, encoder in encoders.items():
            segment |= index_vectors(feature_space, encoder, described)
        segment |= index_descriptions(view.display_dictionary, described, item_ids)
    embedded = [entry for old, entry in changes if _get_embedding(old) != _get_embedding(entry.item)]
    segment |= index_sketches([entry.item_number for entry in embedded], [entry.item for entry in embedded])
    segment |= index_dimensions(embedded, encoders.values())
    if ranked := select_changes(_get_prior_inputs):
        segment |= index_priors(view, next(iter(encoders.values())), ranked)
    segment |= index_sku_changes(changes)
    return segment | index_removals([entry for _, entry in changes if entry.item is None])


def select_input_tables(segment: Segment) -> Segment:
    """Return the tables that `index_changes` reads."""
    prefixes = (DICTIONARY, KEYS, PRIORS, REMOVALS, PAIRS)
    return {name: table for name, table in segment.items() if name.startswith(prefixes)}


def create_empty_index(sample: Sequence[CatalogItem]) -> Segment:
    """Return the index to which a first import adds items such as `sample`."""
    return assign_revision(index_dictionary(create_dictionary(_sample_displays(sample))), 1)


def index_catalog(encoders: Mapping[bytes, ItemEncoder], entries: Sequence[SourceEntry]) -> Segment:
    view = CatalogView([create_empty_index(_split_entries(entries)[1])])
    return index_dictionary(view.display_dictionary) | index_changes(
        view, encoders, list_changes({}, entries)
    )


def finish_segment(view: CatalogView, segment: Segment, revision: int) -> Segment:
    """Return `segment` as it is appended to `view`."""
    if priors := segment.get(PRIORS):
        stored = view.get_chain(PRIORS).get_rows(priors.keys, PRIOR_DTYPE)
        distances = [abs(stored[name].astype(np.int16) - column) for name, column in priors.columns.items()]
        segment = segment | {PRIORS: priors.select_rows(np.maximum(*distances) >= MIN_PRIOR_CHANGE)}
    segment = _add_released_skus(view, segment, revision)
    segment = assign_revision(segment | index_edits(view, segment), revision)
    check_dimensions(view, segment)
    if (
        len(view.named_regions | (regions := CatalogView([segment]).list_used_regions())) > MAX_REGION_COUNT
        and regions
    ):
        region_count = len(CatalogView([*view.segments, segment]).list_used_regions())
        if region_count > MAX_REGION_COUNT:
            raise CatalogError(f"a catalog names at most {MAX_REGION_COUNT} regions, got {region_count}")
    return segment
