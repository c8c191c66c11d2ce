"""Recognizing a file that is cut exactly after a row, by the last rows of the previously imported file."""

import copy
import zlib
from array import array
from collections.abc import Iterable, Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.file_layout import FileTail
from splitrank.catalog.readers.listings import Exclusion, Listing
from splitrank.tables.delimited import normalize_name

_TAIL_ROW_COUNT = 32  # The head stores 8 bytes for each.
_MIN_DELETION_PROBABILITY = 1e-4  # Missing last rows that are less likely count as a cut.
_IDENTIFYING_FIELDS = ("item_id", "variant_id", "sku", "item_group_id", "region", "option_value")


def hash_item_ids(item_ids: Iterable[str]) -> NDArray[np.uint32]:
    return np.fromiter((zlib.crc32(item_id.encode()) for item_id in item_ids), np.uint32)


class RowOrder:
    """A key for each row of a table: the hash of its `item_id`, then that of its variant and region."""

    def __init__(self, columns: Mapping[str, str]) -> None:
        names = (normalize_name(columns.get(field, "")) for field in _IDENTIFYING_FIELDS)
        self._columns_hash = zlib.crc32(",".join(names).encode())
        self._keys = array("Q")
        self._line_numbers = array("I")  # 0 for a row that is left out.
        self._stored_keys = np.zeros(0, np.uint64)  # The last ones of the other rows, in file order.
        self._stored_lines = np.zeros(0, np.uint32)

    def record_listings(self, listings: Iterable[Listing]) -> Iterator[Listing]:
        for listing in listings:
            key = zlib.crc32(listing.item.item_id.encode()) << 32
            if listing.identifiers or listing.region:
                key |= zlib.crc32("\n".join((listing.region, *listing.identifiers)).encode())
            self._keys.append(key)
            is_stored = listing.exclusion is None or listing.exclusion is Exclusion.OUT_OF_STOCK
            self._line_numbers.append(listing.line_number if is_stored else 0)
            yield listing

    def finish(self, unlisted_ids: Iterable[str]) -> None:
        """Call this after the last listing, with the products that are left out whole."""
        keys, line_numbers = np.asarray(self._keys), np.asarray(self._line_numbers)
        is_stored = (line_numbers > 0) & ~np.isin(keys >> np.uint64(32), hash_item_ids(unlisted_ids))
        self._keep_last_rows(keys[is_stored], line_numbers[is_stored])
        self._line_numbers = array("I")

    def _keep_last_rows(self, keys: NDArray[np.uint64], line_numbers: NDArray[np.uint32]) -> None:
        order = line_numbers.argsort(kind="stable")
        first_indexes = np.sort(np.unique(keys[order], return_index=True)[1])  # Further images repeat a key.
        indexes = order[first_indexes[-_TAIL_ROW_COUNT:]]
        self._stored_keys, self._stored_lines = keys[indexes], line_numbers[indexes]

    def create_tail(self) -> FileTail:
        return FileTail(self._columns_hash, self._stored_keys.astype("<u8").tobytes())

    def lacks_tail(self, previous: FileTail, stored_hashes: NDArray[np.uint32], reduced_count: int) -> bool:
        """Whether the file ends at a row of the previous one, and lacks that file's later, stored rows.

        It lacks a row of `reduced_count` stored products, which shows how often the shop omits one. Each new
        product after that row may replace a missing one.
        """
        tail = np.frombuffer(previous.row_keys, "<u8")
        if previous.columns_hash != self._columns_hash or not (len(tail) and len(self._stored_keys)):
            return False
        is_present, hashes = np.isin(tail, np.asarray(self._keys)), self._stored_keys >> np.uint64(32)
        known_indexes = np.flatnonzero(np.isin(hashes, stored_hashes))
        if is_present[-1] or not len(known_indexes):
            return False
        last_key, new_count = (
            self._stored_keys[known_indexes[-1]],
            len(np.unique(hashes[known_indexes[-1] + 1 :])),
        )
        if last_key in tail:
            is_later = np.arange(len(tail)) > np.flatnonzero(tail == last_key)[0]
            if np.isin(tail[is_later], self._stored_keys).any():  # The rows are in another order.
                return False
            missing_keys = tail[is_later & ~is_present]
            missing_count = len(np.unique(missing_keys >> np.uint64(32)))
            other_count = reduced_count - missing_count
            if (
                other_count > 1
                and (other_count / len(stored_hashes)) ** missing_count >= _MIN_DELETION_PROBABILITY
            ):
                return False
        elif len(tail) == _TAIL_ROW_COUNT and not is_present.any():
            missing_keys = tail
        else:
            return False
        missing_hashes = np.unique(missing_keys >> np.uint64(32))
        return bool(np.isin(missing_hashes, stored_hashes).sum() > new_count)


def join_row_orders(parts: Sequence[RowOrder]) -> RowOrder:
    """`parts` are finished, and have different products of one file."""
    joined = copy.copy(parts[0])
    joined._keys = array("Q", b"".join(each._keys for each in parts))
    joined._keep_last_rows(
        np.concatenate([each._stored_keys for each in parts]),
        np.concatenate([each._stored_lines for each in parts]),
    )
    return joined
