import contextlib
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.scripted_gateway import DICTIONARY, create_display
from splitrank.catalog.display_encoder import create_dictionary, encode_displays
from splitrank.catalog.indexing import get_display_fields
from splitrank.protocol.compression import deflate
from splitrank.protocol.displays import MAX_DISPLAY_LENGTH, DisplayFields, decode_display, decode_fields
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import MAX_DICTIONARY_BYTES
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig

# The fixed parts make fields repeat one another, and so produce references.
texts = st.lists(
    st.sampled_from(["Abc", "abc", "abc-d", " ", "D", "'s", "/"])
    | st.text(st.characters(exclude_categories=["Cs", "Cc"]), max_size=3),
    max_size=4,
).map("".join)
displays = st.builds(
    DisplayFields, *[texts] * 6, st.lists(st.tuples(texts, texts), max_size=3).map(tuple), texts
)


def measure_round_trip(items, dictionary):
    """Return the mean encoded size."""
    encoded = encode_displays(items, dictionary)
    assert [decode_display(each, dictionary) for each in encoded] == items
    return sum(map(len, encoded)) / len(items)


@given(st.lists(displays, min_size=1, max_size=5))
def test_fields_round_trip_whether_or_not_the_sample_has_them(items):
    assert measure_round_trip(items, create_dictionary(items[1:] * 2)) > 0


def test_held_out_items_take_a_tenth_of_their_text_beside_the_16_bytes_of_an_image_hash():
    catalog = SyntheticCatalog(CatalogConfig(item_count=3000), seed=1)
    items = list(map(get_display_fields, catalog.create_items()))
    text_length = sum(len("".join(each[:6])) for each in items) / len(items)
    assert measure_round_trip(items[1::2], create_dictionary(items[::2])) < (text_length - 32) / 10 + 16


@pytest.mark.parametrize(("first_code_point", "alphabet_size"), [(97, 26), (0x430, 32), (0x4E00, 20_000)])
def test_dictionary_of_a_large_vocabulary_fits_its_limit(first_code_point, alphabet_size):
    random, alphabet = Random(1), [chr(first_code_point + index) for index in range(alphabet_size)]
    words = ["".join(random.choices(alphabet, k=12)) for _ in range(6000)]
    items = [DisplayFields(str(index), " ".join(random.choices(words, k=8))) for index in range(3000)]
    dictionary = create_dictionary(items[100:])
    assert MAX_DICTIONARY_BYTES / 2 < len(dictionary) <= MAX_DICTIONARY_BYTES
    assert measure_round_trip(items[:100], dictionary) < len(items[0].title.encode()) + 10


def test_largest_item_unlike_the_sample_does_not_grow():
    assert measure_round_trip([DisplayFields("a", image="ж" * 1499)], DICTIONARY) <= 3007


@pytest.mark.parametrize(
    ("encoded", "dictionary_text"),
    [
        (b"", ""),
        (b"\0" + b"x" * MAX_DISPLAY_LENGTH, ""),
        (b"\0\xff", ""),
        (b"\0" + b"x" * 200 + b"\t" + b"\x03" * 30, ""),  # Too long after its references.
        (b"\x81", "x" * 1000 + "\0\t\0\r\n"),  # Too long after its symbols.
        (b"\x80" + bytes(1024) + b"\x80", "x\0\t\0\r\n"),
        (b"\x80", "x\0\t\0\r\n"),  # Truncated.
        (b"\xff", "\t\0x\0\r\n"),  # Truncated, although padding would end the field.
        (b"\xff", "\t\0\r\n"),  # An unassigned code.
        (b"\xbf\xff\xff", "\0\t\0\r\n"),  # Beyond Unicode.
        ((1 << 23 | 0xD800 << 1 | 1).to_bytes(3), "\0\t\0\r\n"),  # A surrogate.
    ],
    ids=lambda value: str(len(value)),
)
def test_invalid_display_is_refused(encoded, dictionary_text):
    with pytest.raises(ProtocolError):
        decode_display(encoded, deflate([dictionary_text.encode()]))


@given(st.binary(max_size=40), st.text("\0\r\n\t\x01\x02\x03ab", max_size=60))
def test_any_dictionary_gives_bounded_fields_or_a_protocol_error(encoded, dictionary_text):
    (valid,) = encode_displays([create_display(1)], DICTIONARY)
    for arguments in (encoded, DICTIONARY), (encoded, deflate([dictionary_text.encode()])), (valid, encoded):
        with contextlib.suppress(ProtocolError):
            fields = decode_fields(*arguments)
            assert len(fields) == 7 and len("".join(fields)) <= MAX_DISPLAY_LENGTH
