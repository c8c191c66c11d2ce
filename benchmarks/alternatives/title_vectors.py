"""Title vectors: the product's encoder against hashing every word of the title to a random direction.

python -m benchmarks.alternatives.title_vectors CATALOG_FILE
"""

import re
import sys
import zlib
from collections.abc import Callable
from pathlib import Path

import numpy as np

from splitrank.catalog.encoder import encode_catalog
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.readers.files import read_catalog
from splitrank.protocol.items import VECTOR_DIMENSION, pack_vectors, unpack_vectors
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig

NEIGHBOUR_COUNT = 5


def split_words(text: str) -> set[str]:
    return {word.removesuffix("s") for word in re.findall(r"\w+", text.lower())}


def hash_titles(items: list[CatalogItem]) -> np.ndarray:
    directions = np.random.default_rng(0).standard_normal((1 << 16, VECTOR_DIMENSION))
    buckets = [[zlib.crc32(word.encode()) & 0xFFFF for word in split_words(item.title)] for item in items]
    vectors = np.array([directions[row].sum(axis=0) for row in buckets])
    return unpack_vectors(pack_vectors(vectors / np.linalg.norm(vectors, axis=1, keepdims=True)))


def print_precisions(name: str, items: list[CatalogItem], is_related: Callable[[int, int], bool]) -> None:
    categories = np.unique([item.category for item in items], return_inverse=True)[1]
    methods = {
        "random vectors": np.random.default_rng(0).standard_normal((len(items), VECTOR_DIMENSION)),
        "hashed words": hash_titles(items),
        "the product's encoder": unpack_vectors(encode_catalog(items)["vector"]),
    }
    for method, vectors in methods.items():
        hits = []
        for category in np.flatnonzero(np.bincount(categories) > 4 * NEIGHBOUR_COUNT):
            members = np.flatnonzero(categories == category)
            similarities = vectors[members] @ vectors[members].T
            np.fill_diagonal(similarities, -np.inf)
            neighbours = members[np.argsort(-similarities)[:, :NEIGHBOUR_COUNT]]
            hits += [
                is_related(item, other)
                for item, row in zip(members, neighbours, strict=True)
                for other in row
            ]
        print(f"{name}, {method}: {np.mean(hits):.3f}")


def main() -> None:
    catalog = SyntheticCatalog(CatalogConfig(item_count=20_000), seed=1)
    styles = catalog.inventory.styles
    print_precisions(
        "same hidden style", catalog.create_items(), lambda item, other: styles[item] == styles[other]
    )
    items = read_catalog(Path(sys.argv[1])).items
    words = [split_words(item.title) - split_words(f"{item.category} {item.brand} in") for item in items]
    print_precisions("shared title word", items, lambda item, other: bool(words[item] & words[other]))


if __name__ == "__main__":
    main()
