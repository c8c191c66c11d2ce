import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.mutations import generate_mutations
from sdk.conformance.compact import create_compact_syncs, evaluate_compact_syncs
from splitrank.candidates.offer_encoding import _CURRENCY_BITS, _UNIT_BITS, _parse_price
from splitrank.candidates.packs import PackKey, parse_pack_name
from splitrank.candidates.table_records import TABLE
from splitrank.compilation.memory import Record, locate_buffer
from splitrank.protocol.integers import (
    MAX_RICE_VALUE,
    decode_rice_list,
    decode_slot_list,
    encode_rice_list,
    encode_short_slot_list,
)
from splitrank.protocol.rows import RowItem, _Reader, encode_item, format_price
from splitrank.protocol.tables import DERIVED_BUCKETS


@given(st.lists(st.integers(0, 20) | st.integers(0, MAX_RICE_VALUE)))
def test_rice_list_round_trips_in_at_most_33_bits_a_value(values):
    encoded = encode_rice_list(np.array(values))
    assert decode_rice_list(encoded).tolist() == values and len(encoded) <= 4 + 33 * len(values) / 8


@given(st.from_regex(r"([0-9]{1,12}(\.[0-9]{1,6})?)?", fullmatch=True))
def test_price_is_sent_as_an_integer_only_if_that_keeps_its_text(price):
    table, columns = Record(TABLE), {"price": np.array([price], "S19"), "currency": np.array(["USD"], "S3")}
    for name, column in columns.items():
        table.fields[name] = column.itemsize, -1, locate_buffer(column)
    code = _parse_price(table.fields, 0)
    units, digit_count, is_exact = code & MAX_RICE_VALUE, (code >> _UNIT_BITS + _CURRENCY_BITS) - 1, code > 0
    assert not is_exact or format_price(int(units), int(digit_count)) == price
    assert is_exact or len(price) > 9 or price[:1] in ("", "0")


@given(st.sets(st.integers(0, 40) | st.integers(0, 65_279), min_size=1).map(sorted))
def test_short_slot_list_round_trips(slots):
    assert decode_slot_list(encode_short_slot_list(slots)).tolist() == slots


PRICES = st.from_regex(r"([0-9]{1,10}(\.[0-9]{2}|\.[0-9]{1,3})?)?", fullmatch=True)
NARROW_VECTORS = st.text("369c", min_size=24, max_size=24).map(bytes.fromhex)


@given(
    st.builds(
        RowItem,
        st.integers(0, 2**32 - 1),
        st.sampled_from([DERIVED_BUCKETS, (0, 0, 0), (65_535, 255, 7)]),
        st.binary(min_size=2, max_size=2),
        NARROW_VECTORS | st.binary(min_size=12, max_size=12),
        PRICES,
        st.sampled_from(["", "USD"]),
        st.just("") | PRICES,
        st.sampled_from([(0, 0), (0, 9), (5, 2**32 - 1)]),
        st.binary(),
        st.sampled_from([b"", b"ab", bytes(range(16))]),
        st.just(True),
    )
)
def test_item_round_trips_in_its_short_and_long_forms(item):
    reader = _Reader(encode_item(item))
    assert reader.read_item(True) == item and not reader.has_content


def test_only_the_canonical_name_of_a_pack_is_accepted():
    name = PackKey(1, 77, b"A" * 16, 4, 16, "DE").format_name()
    assert parse_pack_name(name).region == "DE" and parse_pack_name(name.replace("-4-", "-5-")) is None
    for mutated in generate_mutations(name.encode(), 3000):
        key = parse_pack_name(text := mutated.decode("latin-1"))
        assert key is None or key.format_name() == text


@pytest.mark.slow
def test_mutated_compact_response_is_refused_or_leaves_readable_items():
    responses = create_compact_syncs(mutation_count=1200)
    states = evaluate_compact_syncs(responses)["states"]
    is_accepted = [state is not None for state in states]
    assert np.flatnonzero(is_accepted[:13]).tolist() == [1, 4, 5, 6, 8]
    assert 0.05 < np.mean(is_accepted) < 0.6
    assert [item.split("|")[0] for item in states[4]] == [f"item-{index}" for index in range(5)]
    assert states[6][0].startswith("item-2|https://images.test/new.jpg|") and states[6][0].endswith("|2")
