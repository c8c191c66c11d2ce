"""Per-request candidate retrieval, which lost to pre-encoded groups. See journal/slates.md.

Each retriever takes the catalog's item records, and returns the indexes of 300 of them, best first.
"""

from collections.abc import Sequence

import faiss
import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.items import ItemArray, unpack_vectors

SLATE_SIZE = 300
WALK_LENGTH = 16  # Slates before a device's best sellers repeat, as in the product.
CATEGORY_DIMENSION = 32

Indexes = NDArray[np.intp]


def list_best_sellers(records: ItemArray) -> Indexes:
    return np.argsort(255 - records["popularity"], kind="stable")


class FaissRetriever:
    """One IVF query: the mean of the ordered items, or a rotating best seller for a device without orders."""

    def __init__(self, records: ItemArray) -> None:
        faiss.omp_set_num_threads(1)
        rng = np.random.default_rng(0)
        category_vectors = rng.standard_normal((1 << 16, CATEGORY_DIMENSION), np.float32)
        category_vectors /= np.linalg.norm(category_vectors, axis=1, keepdims=True)
        self._vectors = np.hstack([category_vectors[records["category"]], unpack_vectors(records["vector"])])
        list_count = max(min(1024, len(records) // 400), 1)
        self._index = faiss.index_factory(
            self._vectors.shape[1], f"IVF{list_count},Flat", faiss.METRIC_INNER_PRODUCT
        )
        self._index.train(self._vectors[rng.permutation(len(records))[: 64 * list_count]])
        self._index.add(self._vectors)
        self._index.nprobe = 4
        self._best_sellers = list_best_sellers(records)[: WALK_LENGTH * SLATE_SIZE]

    def search_neighbours(self, item_indexes: Sequence[int], count: int) -> Indexes:
        neighbours = self._index.search(self._vectors[item_indexes].mean(axis=0, keepdims=True), count)[1][0]
        return neighbours[neighbours >= 0]

    def retrieve_items(self, order_indexes: Sequence[int], step: int) -> Indexes:
        """`step` is the slate counter plus an offset of the device."""
        seeds = list(order_indexes) or [self._best_sellers[step % len(self._best_sellers)]]
        return self.search_neighbours(seeds, SLATE_SIZE)


class MixedFaissRetriever(FaissRetriever):
    """64 neighbours of one order in turn, and a rotating share of the best sellers."""

    def retrieve_items(self, order_indexes: Sequence[int], step: int) -> Indexes:
        best_sellers = self._best_sellers[step % WALK_LENGTH :: WALK_LENGTH]
        if not order_indexes:
            return best_sellers
        position, order = divmod(step, len(order_indexes))
        neighbours = self.search_neighbours([order_indexes[order]], 4 * 64)[position % 4 :: 4]
        return np.concatenate([neighbours, best_sellers[~np.isin(best_sellers, neighbours)]])[:SLATE_SIZE]


class ScoredPoolRetriever:
    """Scores a share of the best sellers, overall and of each ordered category, against the orders."""

    def __init__(self, records: ItemArray) -> None:
        self._vectors = unpack_vectors(records["vector"])
        self._categories = records["category"].copy()
        self._brands = records["brand"].copy()
        self._priors = records["popularity"] / np.float32(64)
        best_sellers = list_best_sellers(records)
        self._global_pool = best_sellers[: 2 * WALK_LENGTH * SLATE_SIZE]
        categories = self._categories[best_sellers]
        self._category_pools = {
            category: best_sellers[categories == category][: WALK_LENGTH * 64]
            for category in np.unique(categories)
        }

    def retrieve_items(self, order_indexes: Sequence[int], step: int) -> Indexes:
        orders = list(order_indexes)
        pools = [
            self._global_pool,
            *(self._category_pools[category] for category in self._categories[orders]),
        ]
        candidates = np.unique(np.concatenate([pool[step % WALK_LENGTH :: WALK_LENGTH] for pool in pools]))
        scores = self._priors[candidates]
        if orders:
            scores += 0.25 * (self._vectors[candidates] @ self._vectors[orders].mean(axis=0))
            scores += 0.5 * (self._categories[candidates] == self._categories[orders, None]).any(axis=0)
            scores += 0.25 * (self._brands[candidates] == self._brands[orders, None]).any(axis=0)
        return candidates[np.argsort(-scores)[:SLATE_SIZE]]
