"""Cost and feed quality of pre-encoded groups against per-request retrieval. Needs `pip install faiss-cpu`.

python -m benchmarks.alternatives.candidate_selection --seeds 1 2 3 --versions 0
"""

import json
import tempfile
import time
from collections.abc import Callable, Sequence

import numpy as np

from benchmarks.alternatives.retrievers import FaissRetriever, MixedFaissRetriever, ScoredPoolRetriever
from benchmarks.feed.quality import create_parser, measure_source, open_shop, train_weights
from benchmarks.feed.sessions import create_claims
from splitrank.candidates.index import Slate
from splitrank.catalog.encoder import encode_catalog
from splitrank.catalog.grouping import compute_integer_key, get_display_fields
from splitrank.catalog.item import CatalogItem
from splitrank.protocol.groups import encode_group
from splitrank.protocol.items import ItemArray
from splitrank.protocol.tokens import TokenClaims

TIMED_REQUEST_COUNT = 5000


class RetrievedSlates:
    """Adapts a retriever to the device's wire format. Only `retrieve_items` is timed."""

    display_dictionary = b""

    def __init__(
        self, retriever_type: type, items: Sequence[CatalogItem], records: ItemArray, tag: bytes
    ) -> None:
        self._retriever = retriever_type(records)
        self._items, self._records, self._feature_space = items, records, tag
        self._indexes_by_key = {compute_integer_key(item.item_id): index for index, item in enumerate(items)}

    def retrieve_items(self, claims: TokenClaims, slate_counter: int) -> np.ndarray:
        order_indexes = [self._indexes_by_key[key] for key in memoryview(claims.order_keys).cast("Q")]
        return self._retriever.retrieve_items(order_indexes, claims.device_id[8] + slate_counter)

    def build_slate(self, claims: TokenClaims, slate_counter: int) -> Slate:
        groups = []
        for indexes in np.array_split(self.retrieve_items(claims, slate_counter), 2):
            displays = [get_display_fields(self._items[index]) for index in indexes]
            groups.append(
                memoryview(encode_group(self._feature_space, self._records[indexes], displays, b""))
            )
        return bytes([16, 0]), groups


def measure_microseconds(
    select: Callable[[TokenClaims, int], object], all_claims: list[TokenClaims]
) -> float:
    start = time.process_time()
    for counter, claims in enumerate(all_claims):
        select(claims, counter)
    return round((time.process_time() - start) / len(all_claims) * 1e6, 1)


def main() -> None:
    arguments = create_parser(__doc__).parse_args()
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as directory:
            shop = open_shop(arguments, directory, seed)
            weights = train_weights(shop, arguments.versions)
            index = shop.open_index(weights)
            items = shop.create_items()
            records = encode_catalog(items)
            all_claims = [create_claims(shop, user_index) for user_index in range(TIMED_REQUEST_COUNT)]
            for method in (None, FaissRetriever, MixedFaissRetriever, ScoredPoolRetriever):
                source = RetrievedSlates(method, items, records, shop.feature_space) if method else index
                select = source.retrieve_items if method else index.build_slate
                figures = {
                    "seed": seed,
                    "method": method.__name__ if method else "pre-encoded groups",
                    "microseconds": [measure_microseconds(select, all_claims) for _ in range(3)],
                    **measure_source(shop, source, weights, arguments.users),
                }
                print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
