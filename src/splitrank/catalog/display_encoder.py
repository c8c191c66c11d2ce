"""Fitting a catalog's dictionary, and encoding display fields with it. `protocol.displays` decodes them.

A symbol is a character, a word with the character after it, or a phrase such as the start of a URL.
"""

import heapq
import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import chain, groupby

from splitrank.protocol.compression import deflate
from splitrank.protocol.displays import (
    ATTRIBUTE_SEPARATOR,
    BRAND_REFERENCE,
    CODE_END,
    CODE_POINT_BIT_COUNT,
    ESCAPE_SYMBOL,
    EXTENSIBLE_PREFIX,
    FIELD_END,
    ITEM_ID_REFERENCE,
    LENGTH_END,
    MAX_CODE_LENGTH,
    MAX_CODED_BYTES,
    MAX_DICTIONARY_TEXT_BYTES,
    PLAIN_PREFIX,
    SLUG_REFERENCE,
    SYMBOL_END,
    DisplayFields,
    compute_slug,
    read_codes,
    read_sku_list,
)
from splitrank.protocol.messages import MAX_DICTIONARY_BYTES
from splitrank.protocol.sku_lists import FILTER_PREFIX

_WORD_PATTERN = re.compile(r"[^\W_]*+.")
_MIN_REFERENCE_LENGTH = 3  # Shorter text also occurs by chance.
_MAX_SYMBOL_COUNT = 6000  # Words and phrases of each field. It is lowered until the dictionary fits.
_MAX_PHRASE_COUNT = 64  # For each field. The tokenizer tries them one after another.
_MIN_PHRASE_WORD_FRACTION = 0.02  # Of the items.
_PHRASE_SAMPLE_SIZE = 1000
# These have a code of about 11 bits or less in every field, for text that is unlike the sample.
_BASE_SYMBOLS = (ESCAPE_SYMBOL, FIELD_END, *map(chr, range(32, 127)))
_MIN_BASE_SYMBOL_FRACTION = 2**-11


def list_field_texts(display: DisplayFields) -> tuple[str, ...]:
    """Return the fields, with references in place of the text that they repeat."""
    item_id, title, category, brand, image, url, attributes, sku_list = display
    if len(item_id) >= _MIN_REFERENCE_LENGTH:
        image, url = image.replace(item_id, ITEM_ID_REFERENCE), url.replace(item_id, ITEM_ID_REFERENCE)
    if len(slug := compute_slug(title)) >= _MIN_REFERENCE_LENGTH:
        item_id = item_id.replace(slug, SLUG_REFERENCE)
        image, url = image.replace(slug, SLUG_REFERENCE), url.replace(slug, SLUG_REFERENCE)
    if len(brand) >= _MIN_REFERENCE_LENGTH:
        title = title.replace(brand, BRAND_REFERENCE)
    attribute_text = sku_list
    if attributes:
        attribute_text = ATTRIBUTE_SEPARATOR.join(chain(*attributes, [sku_list] if sku_list else []))
    return item_id, title, category, brand, image, url, attribute_text


def _compile_tokenizer(phrases: Iterable[str]) -> Callable[[str], list[str]]:
    alternatives = map(re.escape, sorted(phrases, key=len, reverse=True))
    return re.compile("|".join([*alternatives, _WORD_PATTERN.pattern])).findall


def _select_symbols(counts: Mapping[str, int], max_count: int) -> list[str]:
    """Return the repeated texts that save the most characters."""
    repeated = (text for text, count in counts.items() if count > 1)
    return heapq.nlargest(max_count, repeated, key=lambda text: (counts[text] - 1) * len(text.encode()))


def _find_phrases(texts: Sequence[str]) -> list[str]:
    """Return the most useful runs of frequent words."""
    word_lists = [_WORD_PATTERN.findall(text + FIELD_END) for text in texts]
    counts = Counter(chain.from_iterable(word_lists))
    frequent_words = {
        word for word in counts if counts[word] > max(_MIN_PHRASE_WORD_FRACTION * len(texts), 1)
    }
    runs = (
        list(run)
        for words in word_lists
        for is_frequent, run in groupby(words, frequent_words.__contains__)
        if is_frequent
    )
    return _select_symbols(Counter("".join(run) for run in runs if len(run) > 1), _MAX_PHRASE_COUNT)


def _count_tokens(texts: Sequence[str]) -> Counter[str]:
    split_text = _compile_tokenizer(_find_phrases(texts[:: len(texts) // _PHRASE_SAMPLE_SIZE + 1]))
    return Counter(chain.from_iterable(split_text(text + FIELD_END) for text in texts))


def _compute_code_lengths(weights: Mapping[str, float]) -> Counter[str]:
    """Return Huffman's code lengths. The lowest weights are raised until none exceeds MAX_CODE_LENGTH."""
    min_weight = sum(weights.values()) / 2 ** (MAX_CODE_LENGTH - 1)
    while True:
        lengths: Counter[str] = Counter()
        trees = sorted((max(weight, min_weight), [symbol]) for symbol, weight in weights.items())
        while len(trees) > 1:
            weight, symbols = heapq.heappop(trees)
            lengths.update(symbols := symbols + trees[0][1])
            heapq.heapreplace(trees, (weight + trees[0][0], symbols))
        if max(lengths.values()) <= MAX_CODE_LENGTH:
            return lengths
        min_weight *= 2


def _format_code(token_counts: Counter[str], max_symbol_count: int) -> str:
    """The tokens that get no symbol of their own are spelled, and so give the characters their weights."""
    counts = Counter(
        {token: token_counts[token] for token in _select_symbols(token_counts, max_symbol_count)}
    )
    counts.update("".join(token * count for token, count in token_counts.items() if token not in counts))
    weights = {symbol: float(counts[symbol]) for symbol in _select_symbols(counts, 2 * max_symbol_count)}
    min_weight = (counts.total() + 1) * _MIN_BASE_SYMBOL_FRACTION
    lengths = _compute_code_lengths(weights | {each: max(counts[each], min_weight) for each in _BASE_SYMBOLS})
    groups = [""] * max(lengths.values())
    for symbol, length in sorted(lengths.items()):
        groups[length - 1] += symbol + SYMBOL_END
    return LENGTH_END.join([*groups, CODE_END])


def create_dictionary(sample: Sequence[DisplayFields]) -> bytes:
    columns = zip(*map(list_field_texts, sample or [DisplayFields("")]), strict=True)
    token_counts, max_symbol_count = list(map(_count_tokens, columns)), _MAX_SYMBOL_COUNT
    while True:
        codes = [_format_code(counts, max_symbol_count).encode() for counts in token_counts]
        dictionary = deflate(codes)
        excess = max(len(dictionary) / MAX_DICTIONARY_BYTES, sum(map(len, codes)) / MAX_DICTIONARY_TEXT_BYTES)
        if excess <= 1:
            return dictionary
        max_symbol_count = int(0.85 * max_symbol_count / excess)


class _CharacterCodes(dict[int, str]):
    """By code point, for `str.translate`. Codes are strings of binary digits."""

    def __init__(self, codes: Mapping[str, str]) -> None:
        super().__init__({ord(symbol): code for symbol, code in codes.items() if len(symbol) == 1})
        self._escape_code = codes[ESCAPE_SYMBOL]

    def __missing__(self, code_point: int) -> str:
        return f"{self._escape_code}{code_point:0{CODE_POINT_BIT_COUNT}b}"


class _FieldEncoder:
    def __init__(self, code: Sequence[Sequence[str]]) -> None:
        self._codes: dict[str, str] = {}  # A space follows the digits of a symbol that ends the field.
        next_code = 0
        for length, symbols in enumerate(code, 1):
            for value, symbol in enumerate(symbols, next_code):
                self._codes[symbol] = f"{value:0{length}b}" + " " * symbol.endswith(FIELD_END)
            next_code = 2 * (next_code + len(symbols))
        self._character_codes = _CharacterCodes(self._codes)
        self._split_text = _compile_tokenizer(
            symbol for symbol in self._codes if len(symbol) > 1 and not _WORD_PATTERN.fullmatch(symbol)
        )

    def encode_column(self, texts: Sequence[str]) -> Iterable[str]:
        distinct_texts, get_code = dict.fromkeys(texts), self._codes.get
        tokens = self._split_text(FIELD_END.join(distinct_texts) + FIELD_END)
        digits = "".join([get_code(token) or token.translate(self._character_codes) for token in tokens])
        return map(dict(zip(distinct_texts, digits.split(), strict=True)).__getitem__, texts)


@lru_cache(maxsize=2)
def _create_field_encoders(dictionary: bytes) -> list[_FieldEncoder]:
    return list(map(_FieldEncoder, read_codes(dictionary)))


def encode_displays(displays: Iterable[DisplayFields], dictionary: bytes) -> list[bytes]:
    """An item stays plain if its codes would be longer."""
    rows, encoded_displays = list(map(list_field_texts, displays)), []
    columns = map(_FieldEncoder.encode_column, _create_field_encoders(dictionary), zip(*rows, strict=True))
    for texts, codes in zip(rows, zip(*columns, strict=True), strict=True):
        digits, plain = "1" + "".join(codes), FIELD_END.join(texts).encode()
        if FILTER_PREFIX in texts[-1] and read_sku_list(texts[-1]).startswith(FILTER_PREFIX):
            encoded_displays.append(EXTENSIBLE_PREFIX + plain)
        elif (size := (len(digits) + 7) // 8) <= len(plain) and size <= MAX_CODED_BYTES:
            encoded_displays.append((int(digits, 2) << 8 * size - len(digits)).to_bytes(size))
        else:
            encoded_displays.append(PLAIN_PREFIX + plain)
    return encoded_displays
