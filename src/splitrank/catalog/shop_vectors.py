"""The shop's own vectors, as far as related items need them. See journal/shop-vectors.md.

A feature space keeps too little of them: 24 coordinates of two bits, without what a category has in common.
The index therefore also has a sketch of each, which is a fixed random projection to 64 bytes.
"""

import hashlib
from collections.abc import Iterator, Sequence
from functools import lru_cache

import numpy as np

from splitrank.catalog.item import CatalogError, DescribedItem
from splitrank.catalog.item_pairs import Pairs, join_pairs
from splitrank.catalog.segments import Segment, create_table
from splitrank.catalog.view import SKETCHES, CatalogView, ItemNumbers
from splitrank.model.arrays import FloatArray, IndexArray

_SKETCH_SIZE = 64
_MAX_LEAF_SIZE = 1024
_TREE_COUNT = 8
_VERSION_SAMPLE_SIZE = 1024


@lru_cache(4)
def _create_projection(dimension: int) -> FloatArray:
    """Sketches outlast releases of NumPy, so the signs come from a hash function."""
    if dimension <= _SKETCH_SIZE:
        return np.eye(dimension, _SKETCH_SIZE, dtype=np.float32)
    noise = np.frombuffer(hashlib.shake_128(b"sketch").digest(dimension * _SKETCH_SIZE), np.int8)
    return np.where(noise < 0, -1, 1).astype(np.float32).reshape(dimension, _SKETCH_SIZE)


def _encode_sketch(vector: bytes, embedding_version: str) -> bytes:
    """Return _SKETCH_SIZE signed bytes and then the version, or no bytes for an item without a vector."""
    values = np.frombuffer(vector, "<f4").astype(np.float64)
    if not values.any():
        return b""
    sketch = values @ _create_projection(len(values))
    sketch *= 127 / max(np.abs(sketch).max(), 1e-300)
    return np.rint(sketch).astype(np.int8).tobytes() + embedding_version.encode()


def index_sketches(item_numbers: Sequence[int], items: Sequence[DescribedItem | None]) -> Segment:
    """None stands for a removed item."""
    contents = [_encode_sketch(item.vector, item.embedding_version) if item else b"" for item in items]
    return {SKETCHES: create_table(np.array(item_numbers, np.uint32), None, contents)} if items else {}


def check_embedding_versions(view: CatalogView, changes: Segment) -> None:
    """Raise CatalogError if `changes` would leave the catalog with vectors of several versions."""
    if not (table := changes.get(SKETCHES)):
        return
    chain = view.get_chain(SKETCHES)
    keys = chain.list_keys()
    keys = keys[~np.isin(keys, table.keys)]
    keys = keys[chain.get_rows(keys, np.dtype([("length", "<u4")]))["length"] > 0]
    new_versions, kept_versions = (
        {each[_SKETCH_SIZE:].decode() for each in contents if each}
        for contents in (
            table.get_contents(slice(None)),
            chain.get_contents(keys[:: 1 + len(keys) // _VERSION_SAMPLE_SIZE]),
        )
    )
    if len(new_versions | kept_versions) > max(len(kept_versions), 1):
        raise CatalogError(
            "vectors must have one embedding_version, but this change would leave "
            f"{sorted(new_versions | kept_versions)}; to change it, stop sending the old vectors,"
            " and then import the whole catalog"
        )


def _normalize_rows(vectors: FloatArray) -> FloatArray:
    return np.asarray(vectors / np.maximum(np.linalg.norm(vectors, axis=1, keepdims=True), 1e-9))


def _split_leaves(
    vectors: FloatArray, indexes: IndexArray, generator: np.random.Generator
) -> Iterator[IndexArray]:
    """Yield the leaves of a tree that halves the items along the line through two random ones."""
    if len(indexes) <= _MAX_LEAF_SIZE:
        yield indexes
        return
    first, second = vectors[generator.choice(indexes, 2, replace=False)]
    for half in np.array_split(indexes[np.argsort(vectors[indexes] @ (first - second))], 2):
        yield from _split_leaves(vectors, half, generator)


def _find_neighbours(vectors: FloatArray, max_count: int) -> Pairs:
    """Return about each row's nearest others, with their cosines. The time is linear in the rows."""
    generator, parts = np.random.default_rng(0), []
    for _ in range(_TREE_COUNT if len(vectors) > _MAX_LEAF_SIZE else 1):
        for leaf in _split_leaves(vectors, np.arange(len(vectors)), generator):
            cosines, count = vectors[leaf] @ vectors[leaf].T, min(max_count, len(leaf))
            np.fill_diagonal(cosines, 0)
            columns = np.argpartition(cosines, -count)[:, -count:]
            weights = np.take_along_axis(cosines, columns, 1)
            parts.append(Pairs(leaf.repeat(count), leaf[columns].ravel(), weights.ravel()))
    pairs = join_pairs(parts)
    pairs = pairs.select_pairs(np.unique(pairs.sources << 32 | pairs.targets, return_index=True)[1])
    pairs = pairs.select_pairs(pairs.weights > 0)
    return pairs.select_best(pairs.weights, max_count)


def compare_sketches(view: CatalogView, item_numbers: ItemNumbers, max_count: int) -> Pairs:
    """Return each item's best pairs within its version, whose weight is the cosine of the centred vectors."""
    contents, parts = view.get_chain(SKETCHES).get_contents(item_numbers), []
    indexes_by_version: dict[bytes, list[int]] = {}
    for index, content in enumerate(contents):
        if content:
            indexes_by_version.setdefault(content[_SKETCH_SIZE:], []).append(index)
    for indexes in map(np.array, indexes_by_version.values()):
        sketches = np.frombuffer(b"".join(contents[index][:_SKETCH_SIZE] for index in indexes), np.int8)
        vectors = _normalize_rows(sketches.reshape(-1, _SKETCH_SIZE).astype(np.float32))
        centre = vectors.sum(axis=0) / (len(vectors) + 1)
        sources, targets, cosines = _find_neighbours(_normalize_rows(vectors - centre), max_count)
        parts.append(Pairs(indexes[sources], indexes[targets], cosines))
    return join_pairs(parts)
