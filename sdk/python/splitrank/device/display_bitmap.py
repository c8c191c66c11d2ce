"""The previous session's tiles, as a Bloom filter with bits for a tile's number, identifier code and key.

The number and the code are columns, so they are tested for all rows at once. The code and the key identify an
item whose number has changed. The key needs a decoded `item_id`, so it is tested only for selected rows.
Releases up to 0.3.0 set and test only the bit of the number.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import ArrayLike, NDArray

from splitrank.model.arrays import MaskArray

DISPLAY_BITMAP_SIZE = 8192
BITS_PER_TILE = 3

_INDEX_MASK = 8 * DISPLAY_BITMAP_SIZE - 1
_GOLDEN_RATIO_FACTOR = 0x9E3779B1  # Numeric identifiers are often close to item numbers.


def _hash_codes(codes: ArrayLike) -> NDArray[np.uint32]:
    return np.asarray(np.asarray(codes, np.uint32) * _GOLDEN_RATIO_FACTOR >> 16, np.uint32)


def shorten_key(key: bytes) -> int:
    """Return 32 bits of a result of `compute_item_key`."""
    return int.from_bytes(key[:4])


def add_tiles(bitmap: bytes, numbers: Iterable[int], codes: ArrayLike, keys: Iterable[bytes]) -> bytes:
    result = bytearray(bitmap)
    for index in (*numbers, *_hash_codes(codes).tolist(), *map(shorten_key, keys)):
        result[(index & _INDEX_MASK) >> 3] |= 1 << (index & 7)
    return bytes(result)


def match_numbers(bitmap: bytes, numbers: NDArray[np.uint32]) -> MaskArray:
    bits = np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little")
    return bits.view(np.bool_).take(numbers & _INDEX_MASK)


def match_codes(bitmap: bytes, codes: NDArray[np.uint32]) -> MaskArray:
    return match_numbers(bitmap, _hash_codes(codes))


def has_identifier(bitmap: bytes, code: int, key: bytes) -> bool:
    indexes = _hash_codes([code]).item(), shorten_key(key) & _INDEX_MASK
    return all(bitmap[index >> 3] >> (index & 7) & 1 for index in indexes)
