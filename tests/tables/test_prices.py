import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitrank.tables.delimited import TableError
from splitrank.tables.prices import parse_prices


def parse_file_prices(*texts, decimal_separator=None):
    prices = parse_prices({text: index + 2 for index, text in enumerate(texts)}, decimal_separator)
    return [prices[text].number for text in texts]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("1.299,00", "1299.00"),
        ("1,299.00", "1299.00"),
        ("15.00 USD", "15.00"),
        ("USD15", "15"),
        ("US$ 15.50", "15.50"),
        ("$15.50 USD", "15.50"),
        ("1\N{NARROW NO-BREAK SPACE}299,5\N{NO-BREAK SPACE}€", "1299.5"),
        ("CHF 1\N{RIGHT SINGLE QUOTATION MARK}299.-", "1299"),
        ("12,- Kč", "12"),
        ("₹1,29,999.00", "129999.00"),
        ("Rs.15", "15"),
        ("kr.1.299,00", "1299.00"),
        ("1.299.000", "1299000"),
        ("$.99", "0.99"),
        ("0,125", "0.125"),
        ("1234.567", "1234.567"),
        ("19.989999999999998", "19.99"),
        ("1.2999E+02", "129.99"),
        ("0", "0"),
        (" N/A ", ""),
    ],
)
def test_price_is_read(text, expected):
    assert parse_file_prices(text) == [expected]


@pytest.mark.parametrize(
    "text",
    ["-5", "$-5", "-$5", "(5.00)", "5-", "10-20", "from 5", "15k", "5 off", "5%", "1e3", "nan", "1,2,3",
     "1.2.3,00", "12 50", "1,299,00", "9" * 13, "9" * 5000],
    ids=lambda text: text[:16],
)  # fmt: skip
def test_price_is_refused(text):
    with pytest.raises(TableError, match="line 2: price"):
        parse_file_prices(text)


@pytest.mark.parametrize("others", [(), ("15",), ("1.50", "1,50")])
@pytest.mark.parametrize("text", ["1.299", "1,299 €"])
def test_ambiguous_price_is_refused_with_the_remedy(text, others):
    with pytest.raises(TableError, match=r"line 2: price .* is ambiguous.*--decimal-separator"):
        parse_file_prices(text, *others)


def test_ambiguous_price_follows_the_option_or_the_other_prices():
    assert parse_file_prices("1.299", decimal_separator=",") == ["1299"]
    assert parse_file_prices("1.299", decimal_separator=".") == ["1.299"]
    assert parse_file_prices("1.299", "19,99") == ["1299", "19.99"]
    assert parse_file_prices("1,299", "19.99") == ["1299", "19.99"]


def test_price_that_contradicts_the_option_is_refused():
    with pytest.raises(TableError, match="decimal separator ','"):
        parse_file_prices("19.99", decimal_separator=",")


@given(
    cents=st.integers(0, 10**11),
    separators=st.sampled_from([(",", "."), (".", ","), (" ", ","), ("'", "."), ("", ","), ("", ".")]),
    template=st.sampled_from(["{}", "${}", "{} €", "{} USD", "EUR {}"]),
)
@pytest.mark.slow
def test_every_locale_spelling_with_cents_gives_the_same_number(cents, separators, template):
    whole = f"{cents // 100:_}".replace("_", separators[0])
    text = template.format(f"{whole}{separators[1]}{cents % 100:02}")
    assert parse_file_prices(text) == [f"{cents // 100}.{cents % 100:02}"]
