"""Kernels that encode an item of the catalog like `splitrank.protocol.rows.encode_item`."""

import numpy as np

from splitrank.candidates.display_names import describe_codes, has_ascii_names
from splitrank.candidates.table_records import (
    describe_chain,
    find_key,
    find_table,
    locate_content,
    locate_string,
    prefetch_lookup,
    prefetch_value,
    read_integer,
)
from splitrank.catalog.expired_offers import OFFER_ENDS
from splitrank.catalog.view import (
    AVAILABILITIES,
    EXPIRATIONS,
    ITEMS,
    POPULARITY_OFFSETS,
    PRICES,
    PRIORS,
    SCHEDULES,
    VECTORS,
    Availability,
    CatalogView,
)
from splitrank.compilation import kernel
from splitrank.compilation.buffers import (
    reserve_bytes,
    write_byte,
    write_little_endian,
    write_slice,
    write_varint,
)
from splitrank.compilation.memory import (
    SPAN,
    UINT8,
    Fields,
    Record,
    Span,
    define_record,
    prefetch_element,
    view_array,
)
from splitrank.protocol.rows import HAS_BUCKETS, HAS_OFFER_TEXT, HAS_WIDE_VECTOR, NARROW_LEVELS
from splitrank.protocol.tables import DERIVED_BUCKETS, VECTOR_SIZE

_SPACE, _POINT, _ZERO, _NINE, _FIRST_LETTER, _LAST_LETTER = b" .09AZ"
_MAX_SHORT_PRICE_LENGTH = 10
_CACHE_LINE_BYTES = 64
_NARROW_CODES = np.array([NARROW_LEVELS.find(f"{level:x}") for level in range(16)])  # -1 for another level.

# Each refers to a CHAIN.
_DATES = define_record(next_dates=SPAN, ends=SPAN, regional_ends=SPAN, regional_availabilities=SPAN)
# Likewise, except for the last two. `dates` is empty unless an item may expire.
CATALOG = define_record(
    **dict.fromkeys(
        ("availabilities", "descriptions", "priors", "popularity_offsets", "vectors", "prices", "schedules"),
        SPAN,
    ),
    codes=SPAN,
    dates=SPAN,
)


def describe_catalog(view: CatalogView, region: str, feature_space: bytes) -> Record:
    """Return a record of CATALOG, which is valid while `view` lives."""
    chains = {
        "availabilities": (AVAILABILITIES, region),
        "descriptions": (ITEMS,),
        "priors": (PRIORS,),
        "popularity_offsets": (POPULARITY_OFFSETS,),
        "vectors": (VECTORS + feature_space.hex(),),
        "prices": (PRICES, region),
        "schedules": (SCHEDULES, region),
    }
    records = {name: describe_chain(view, *names) for name, names in chains.items()}
    if view.get_chain(EXPIRATIONS).tables:
        records["dates"] = Record(
            _DATES,
            next_dates=describe_chain(view, EXPIRATIONS),
            ends=describe_chain(view, OFFER_ENDS),
            regional_ends=describe_chain(view, OFFER_ENDS + region),
            regional_availabilities=describe_chain(view, AVAILABILITIES + region),
        )
    return Record(CATALOG, codes=describe_codes(view.display_dictionary), **records)


@kernel
def get_availability(catalog: Fields, item_number: int) -> int:
    table = find_table(catalog.availabilities, item_number)
    row = find_key(table.index, item_number)
    return read_integer(table.availability, row) if row >= 0 else Availability.HIDDEN.value


@kernel
def _read_time(chain: Span, item_number: int) -> int:
    table = find_table(chain, item_number)
    row = find_key(table.index, item_number)
    return read_integer(table.time, row) if row >= 0 else 0


@kernel
def get_offer_end(catalog: Fields, item_number: int) -> int:
    """Like `read_offer_ends`."""
    if not catalog.dates.length:
        return 0
    dates = view_array(catalog.dates, _DATES)[0]
    next_date = _read_time(dates.next_dates, item_number)
    if not next_date:
        return 0
    table = find_table(dates.regional_availabilities, item_number)
    row = find_key(table.index, item_number)
    is_regional = row >= 0 and read_integer(table.is_set, row) != 0
    time = _read_time(dates.regional_ends if is_regional else dates.ends, item_number)
    return time if time >= next_date else 0


@kernel
def _require_row(table: Fields, item_number: int) -> int:
    row = find_key(table.index, item_number)
    if row < 0:
        raise LookupError("an available item lacks its description, its vector or its price")
    return row


@kernel
def _write_buckets(writer: Fields, table: Fields, row: int) -> int:
    """Like each function that writes a part of an item, it returns that part's flag."""
    category, department = read_integer(table.category, row), read_integer(table.department, row)
    brand = read_integer(table.brand, row)
    if (category, department, brand) == DERIVED_BUCKETS:
        return 0
    write_little_endian(writer, 5, category | department << 16 | brand << 24)
    return HAS_BUCKETS


@kernel
def _write_priors(writer: Fields, catalog: Fields, item_number: int) -> None:
    table = find_table(catalog.priors, item_number)
    row = find_key(table.index, item_number)
    popularity = read_integer(table.popularity, row) if row >= 0 else 0
    price_bucket = read_integer(table.typical_price_bucket, row) if row >= 0 else 0
    table = find_table(catalog.popularity_offsets, item_number)
    row = find_key(table.index, item_number)
    if row >= 0:
        signed_offset = (read_integer(table.popularity_offset, row) + 128 & 255) - 128
        popularity = min(max(popularity + signed_offset, 0), 255)
    write_little_endian(writer, 2, popularity | price_bucket << 8)


@kernel
def _write_vector(writer: Fields, table: Fields, row: int) -> int:
    octets, start, codes = view_array(table.vector.values, UINT8), row * VECTOR_SIZE, 0
    for index in range(VECTOR_SIZE):
        octet = int(octets[start + index])
        code = int(_NARROW_CODES[octet & 15] | _NARROW_CODES[octet >> 4] << 2)
        if code < 0:
            write_slice(writer, table.vector.values, start, start + VECTOR_SIZE)
            return HAS_WIDE_VECTOR
        codes |= code << 4 * index
    write_little_endian(writer, VECTOR_SIZE // 2, codes)
    return 0


@kernel
def _parse_short_price(table: Fields, row: int) -> int:
    """Return it in hundredths, or -1 unless the offer has the short form."""
    start, end = locate_string(table.currency, row)
    sale_start, sale_end = locate_string(table.sale_price, row)
    if (
        end - start != 3
        or sale_end > sale_start
        or read_integer(table.start, row) | read_integer(table.end, row)
    ):
        return -1
    for index in range(start, end):
        if not _FIRST_LETTER <= view_array(table.currency.values, UINT8)[index] <= _LAST_LETTER:
            return -1
    octets, units = view_array(table.price.values, UINT8), 0
    start, end = locate_string(table.price, row)
    if not 4 <= end - start <= _MAX_SHORT_PRICE_LENGTH or octets[end - 3] != _POINT:
        return -1
    for index in range(start, end):
        if _ZERO <= octets[index] <= _NINE:
            units = 10 * units + int(octets[index]) - _ZERO
        elif index != end - 3:
            return -1
    return -1 if octets[start] == _ZERO and end - start > 4 else units


@kernel
def _write_string(writer: Fields, column: Fields, row: int) -> None:
    start, end = locate_string(column, row)
    write_slice(writer, column.values, start, end)


@kernel
def _write_decimal(writer: Fields, value: int) -> None:
    """0 has no digits."""
    scale = 1
    while scale <= value:
        scale *= 10
    while scale > 1:
        scale //= 10
        write_byte(writer, _ZERO + value // scale % 10)


@kernel
def _write_offer(writer: Fields, table: Fields, row: int) -> int:
    units = _parse_short_price(table, row)
    if units >= 0:
        write_varint(writer, units)
        _write_string(writer, table.currency, row)
        return 0
    length_offset = reserve_bytes(writer, 1)  # The text is shorter than 128 bytes.
    for column in (table.price, table.currency, table.sale_price):
        _write_string(writer, column, row)
        write_byte(writer, _SPACE)
    _write_decimal(writer, read_integer(table.start, row))
    write_byte(writer, _SPACE)
    _write_decimal(writer, read_integer(table.end, row))
    octets = view_array(writer.buffer, UINT8)
    while writer.end > length_offset + 1 and octets[writer.end - 1] == _SPACE:
        writer.end -= 1
    octets[length_offset] = writer.end - length_offset - 1
    return HAS_OFFER_TEXT


@kernel
def write_item(writer: Fields, catalog: Fields, item_number: int) -> None:
    """Write the content of an available item's row, without related slots."""
    descriptions = find_table(catalog.descriptions, item_number)
    vectors = find_table(catalog.vectors, item_number)
    prices = find_table(catalog.prices, item_number)
    description_row = _require_row(descriptions, item_number)
    start, end = locate_content(descriptions, description_row)
    write_varint(writer, item_number)
    flags_offset, flags = reserve_bytes(writer, 1), 0
    if not has_ascii_names(catalog.codes, descriptions.content, start, end):
        flags |= _write_buckets(writer, descriptions, description_row)
    _write_priors(writer, catalog, item_number)
    flags |= _write_vector(writer, vectors, _require_row(vectors, item_number))
    flags |= _write_offer(writer, prices, _require_row(prices, item_number))
    view_array(writer.buffer, UINT8)[flags_offset] = flags
    write_varint(writer, end - start)
    write_slice(writer, descriptions.content, start, end)


@kernel
def prefetch_item_lookups(queue: Fields, catalog: Fields, item_number: int) -> None:
    """It and the next two kernels prefetch, in turn, what `get_availability` and `write_item` read."""
    for chain in (
        catalog.availabilities,
        catalog.descriptions,
        catalog.priors,
        catalog.popularity_offsets,
        catalog.vectors,
        catalog.prices,
        catalog.schedules,
    ):
        prefetch_lookup(queue, chain, item_number)


@kernel
def prefetch_item_columns(queue: Fields, catalog: Fields, item_number: int) -> None:
    table = find_table(catalog.availabilities, item_number)
    prefetch_value(queue, table.availability, find_key(table.index, item_number))
    table = find_table(catalog.descriptions, item_number)
    for column in (table.offset, table.length):
        prefetch_value(queue, column, find_key(table.index, item_number))
    table = find_table(catalog.priors, item_number)
    for column in (table.popularity, table.typical_price_bucket):
        prefetch_value(queue, column, find_key(table.index, item_number))
    table = find_table(catalog.vectors, item_number)
    prefetch_value(queue, table.vector, find_key(table.index, item_number) * VECTOR_SIZE)
    table = find_table(catalog.prices, item_number)
    row = find_key(table.index, item_number)
    for column in (table.price, table.currency, table.sale_price, table.start, table.end):
        prefetch_value(queue, column, row)


@kernel
def prefetch_item_content(queue: Fields, catalog: Fields, item_number: int) -> None:
    table = find_table(catalog.descriptions, item_number)
    row = find_key(table.index, item_number)
    if row >= 0:
        start, end = locate_content(table, row)
        for offset in (start, min(start + _CACHE_LINE_BYTES, end - 1), end - 1):
            prefetch_element(queue, table.content, offset, 1)
