"""Which files of orders or views the stored counts hold, so that an append of one of them changes nothing."""

from collections.abc import Hashable, Iterable

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.held_out import Source
from splitrank.catalog.segments import Segment, create_table
from splitrank.catalog.source import compute_item_keys
from splitrank.catalog.view import APPENDS, SINGLE_KEY, CatalogView
from splitrank.model.arrays import IndexArray
from splitrank.protocol.digests import compute_digest

MAX_DIGEST_COUNT = 8192
_DIGEST_BYTES = 8


def compute_rows_digest(names: Iterable[Hashable], item_ids: Iterable[str], keys: IndexArray) -> bytes:
    """Each of `keys` is an index in `names` and, in its low 32 bits, one in `item_ids`.

    The order of the rows does not count, because a repeated export may have another. Nor does a name that
    only numbers the sessions of one file.
    """
    sums: NDArray[np.uint64] = compute_item_keys(
        each if isinstance(each, str) else "" for each in names
    ).copy()
    keys = np.unique(keys)
    np.add.at(sums, keys >> 32, compute_item_keys(item_ids)[keys & 0xFFFFFFFF])
    return compute_digest(np.sort(sums).astype("<u8").tobytes())[:_DIGEST_BYTES]


def add_occasions(rows_digest: bytes, occasion_digest: bytes) -> bytes:
    """Other sessions or orders may have the same buyers and items."""
    return compute_digest(rows_digest + occasion_digest)[:_DIGEST_BYTES]


def read_digests(view: CatalogView, source: Source) -> list[bytes]:
    (content,) = view.get_chain(APPENDS + source).get_contents(SINGLE_KEY)
    return [content[start : start + _DIGEST_BYTES] for start in range(0, len(content), _DIGEST_BYTES)]


def index_digests(source: Source, digests: list[bytes]) -> Segment:
    return {APPENDS + source: create_table(SINGLE_KEY, None, [b"".join(digests[-MAX_DIGEST_COUNT:])])}
