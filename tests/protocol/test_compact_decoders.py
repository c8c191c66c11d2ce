import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.mutations import generate_mutations
from sdk.conformance.compact import create_compact_syncs, evaluate_compact_syncs
from splitrank.candidates.offers import _parse_prices
from splitrank.candidates.packs import PackKey, parse_pack_name
from splitrank.protocol.integers import MAX_RICE_VALUE, decode_rice_list, encode_rice_list
from splitrank.protocol.sync_body import format_price


@given(st.lists(st.integers(0, 20) | st.integers(0, MAX_RICE_VALUE)))
def test_rice_list_round_trips_in_at_most_33_bits_a_value(values):
    encoded = encode_rice_list(np.array(values))
    assert decode_rice_list(encoded).tolist() == values and len(encoded) <= 4 + 33 * len(values) / 8


@given(st.from_regex(r"([0-9]{1,12}(\.[0-9]{1,6})?)?", fullmatch=True))
def test_price_is_sent_as_an_integer_only_if_that_keeps_its_text(price):
    ((units,), (digit_count,), (is_exact,)) = _parse_prices(np.array([price], "S19"))
    assert not is_exact or format_price(int(units), int(digit_count)) == price
    assert is_exact or len(price) > 9 or price[:1] in ("", "0")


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
    assert is_accepted[:10] == [True, False, False, True, True, True, False, False, False, False]
    assert 0.05 < np.mean(is_accepted) < 0.6
    assert [item.split("|")[0] for item in states[3]] == [f"item-{index}" for index in range(5)]
    assert states[5][0].startswith("item-2|https://images.test/new.jpg|") and states[5][0].endswith("|2")
