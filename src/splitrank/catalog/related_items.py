"""Related items from an order history: those that the same shoppers bought."""

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from splitrank.model.arrays import count_earlier_occurrences
from splitrank.protocol.tables import MAX_RELATED_COUNT

# A buyer's longer history is cut into baskets of this size, which keeps the pair count linear in the orders.
MAX_BASKET_SIZE = 32
_PSEUDO_BUYER_COUNT = 5  # Keeps two items with one common buyer each from looking identical.
_BATCH_PURCHASE_COUNT = 100_000


def find_related_items(
    buyer_indexes: NDArray[np.integer], item_indexes: NDArray[np.integer], item_count: int
) -> NDArray[np.int32]:
    """Return MAX_RELATED_COUNT item indexes for each item, best first, padded with -1.

    The arguments have one element for each purchase, in time order. A buyer is a user if known, or else
    an order. Similarity is the number of common buyers over the geometric mean of the two buyer counts.
    """
    related_items = np.full((item_count, MAX_RELATED_COUNT), -1, np.int32)
    keys = buyer_indexes.astype(np.int64) << 32
    first_purchases = np.sort(np.unique(keys | item_indexes, return_index=True)[1])
    keys, items = keys[first_purchases], item_indexes[first_purchases]
    baskets = np.unique(keys | count_earlier_occurrences(keys) // MAX_BASKET_SIZE, return_inverse=True)[1]
    by_item = sparse.csr_array((np.ones(len(items), np.float32), (items, baskets)), (item_count, len(items)))
    by_basket = by_item.T.tocsr()
    norms = np.sqrt(np.diff(by_item.indptr) + _PSEUDO_BUYER_COUNT)
    batch_starts = 1 + np.flatnonzero(np.diff(by_item.indptr[:-1] // _BATCH_PURCHASE_COUNT))
    for batch in np.split(np.arange(item_count), batch_starts):
        pairs = (by_item[batch] @ by_basket).tocoo()
        order = np.lexsort((pairs.col, -pairs.data / norms[pairs.col], pairs.row))
        order = order[batch[pairs.row[order]] != pairs.col[order]]
        ranks = count_earlier_occurrences(pairs.row[order])
        best = order[ranks < MAX_RELATED_COUNT]
        related_items[batch[pairs.row[best]], ranks[ranks < MAX_RELATED_COUNT]] = pairs.col[best]
    return related_items
