"""The item encoder: catalog items to feature records, with no download and no store.

Category, brand and price have their own fields, so the vector describes only what distinguishes an item
within its category. It comes from the shop's own vector if the item has one, and otherwise from its title.
"""

import hashlib
import math
import re
import zlib
from array import array
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache, lru_cache
from itertools import compress
from statistics import median_low
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.item import CatalogItem, DescribedItem
from splitrank.model.weights import FEATURE_SCHEMA
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.items import (
    ITEM_DTYPE,
    POPULARITY_PER_DOUBLING,
    UNRANKED_POPULARITY,
    VECTOR_DIMENSION,
    ItemArray,
    compute_bucket,
    compute_department,
    compute_identifier_code,
    compute_price_bucket,
    pack_vectors,
)

if TYPE_CHECKING:
    from scipy import sparse  # It takes 0.2 s to load, and no gateway worker encodes.

_SAMPLE_SIZE = 50_000
_BATCH_SIZE = 20_000
_MAX_VOCABULARY_SIZE = 20_000
_POWER_ITERATION_COUNT = 6
_RESIDUAL_WEIGHT = 0.5  # See journal/item-encoder.md.
_MEAN_SHRINKAGE_COUNT = 8  # Pseudo-count that keeps a small category's mean from cancelling its items.
# Spaces from before release 0.3.0 lack it, and keep their vectors. Their nodes can still read the encoder.
_FOUR_LEVEL_SEED_PREFIX = b"four levels:"
_DIGITS_PATTERN = re.compile(r"[0-9]+")
_TOKEN_PATTERN = re.compile(r"[\u3040-\u30ff\u3400-\u9fff]|[^\W_\u3040-\u30ff\u3400-\u9fff]+")

Matrix = NDArray[np.float32]


def _round_to_four_levels(unit_vectors: Matrix) -> Matrix:
    """Steps are one standard deviation. Vectors then compress to half; see journal/packs.md."""
    scale = VECTOR_DIMENSION**0.5
    return np.asarray((np.clip(np.floor(unit_vectors * scale), -2, 1) + 0.5) / scale)


@dataclass(frozen=True, slots=True, kw_only=True)
class ItemEncoder:
    """Fitted once per feature space; later items, brands and categories encode into the same space."""

    seed: bytes
    vocabulary: dict[str, int]
    token_vectors: Matrix  # One row for each vocabulary entry.
    shop_projection: Matrix  # One row for each coordinate of the shop's vectors; none if it has none.
    category_rows: dict[int, int]  # By category bucket. Any other category has the last row.
    category_means: Matrix  # Indexed by [has a shop vector, category row].
    typical_price_buckets: dict[int, int]  # By category bucket; unknown for any other category.

    def encode_items(self, items: Sequence[CatalogItem]) -> ItemArray:
        """Return the records of `items`, with `item_number` left 0."""
        records = np.zeros(len(items), ITEM_DTYPE)
        for start in range(0, len(items), _BATCH_SIZE):
            batch, batch_records = items[start : start + _BATCH_SIZE], records[start : start + _BATCH_SIZE]
            batch_records["identifier_code"] = [compute_identifier_code(item.item_id) for item in batch]
            batch_records["category"] = [compute_bucket(item.category) for item in batch]
            batch_records["department"] = [compute_department(item.category) for item in batch]
            batch_records["brand"] = [compute_bucket(item.brand) for item in batch]
            batch_records["price_bucket"] = [compute_price_bucket(item.price) for item in batch]
            batch_records["popularity"] = [compute_popularity(item.sales_rank) for item in batch]
            batch_records["typical_price_bucket"] = [
                self.typical_price_buckets.get(category, 0) for category in batch_records["category"].tolist()
            ]
        records["vector"] = self.encode_vectors(items)
        return records

    def encode_vectors(self, items: Sequence[DescribedItem]) -> NDArray[np.uint8]:
        vectors = np.zeros((len(items), VECTOR_DIMENSION // 2), np.uint8)
        for start in range(0, len(items), _BATCH_SIZE):
            batch = slice(start, start + _BATCH_SIZE)
            unit_vectors = self._compute_vectors(items[batch])
            is_rounded = self.seed.startswith(_FOUR_LEVEL_SEED_PREFIX)
            vectors[batch] = pack_vectors(_round_to_four_levels(unit_vectors) if is_rounded else unit_vectors)
        return vectors

    def project_items(self, items: Sequence[DescribedItem]) -> tuple[Matrix, NDArray[np.intp]]:
        """Return the vectors before centring, and 1 for each that came from the shop's vector.

        An item whose vector has another dimension than this space was fitted to is encoded from its title.
        """
        vectors = _normalize_rows(_build_token_matrix(items, self.vocabulary) @ self.token_vectors)
        sources = np.zeros(len(items), np.intp)
        if len(self.shop_projection):
            has_vector, shop_vectors = _read_shop_vectors(items, len(self.shop_projection))
            vectors[has_vector], sources[has_vector] = shop_vectors @ self.shop_projection, 1
        return vectors, sources

    def _compute_vectors(self, items: Sequence[DescribedItem]) -> Matrix:
        vectors, sources = self.project_items(items)
        undescribed = np.flatnonzero(~vectors.any(axis=1)).tolist()
        rows = [self.category_rows.get(compute_bucket(item.category), -1) for item in items]
        vectors -= self.category_means[sources, rows]
        # An item with nothing to describe it is similar only to items with the same title.
        texts = [items[index].title or items[index].item_id for index in undescribed]
        noise = b"".join(
            hashlib.shake_128(self.seed + text.encode()).digest(VECTOR_DIMENSION) for text in texts
        )
        vectors[undescribed] = np.frombuffer(noise, np.int8).reshape(-1, VECTOR_DIMENSION) + 0.5
        return _normalize_rows(vectors)


def serialize_encoder(encoder: ItemEncoder) -> bytes:
    matrices = encoder.token_vectors, encoder.shop_projection, encoder.category_means
    matrix_bytes = [matrix.astype("<f4").tobytes() for matrix in matrices]
    fields = (
        encoder.seed,
        encoder.vocabulary,
        encoder.category_rows,
        encoder.typical_price_buckets,
        matrix_bytes,
    )
    return zlib.compress(msgspec.msgpack.encode(fields), 1)


def deserialize_encoder(serialized: bytes | memoryview) -> ItemEncoder:
    seed, vocabulary, category_rows, typical_price_buckets, matrices = msgspec.msgpack.decode(
        zlib.decompress(serialized),
        type=tuple[bytes, dict[str, int], dict[int, int], dict[int, int], list[bytes]],
    )
    token_vectors, shop_projection, category_means = (
        np.frombuffer(matrix, "<f4").reshape(-1, VECTOR_DIMENSION) for matrix in matrices
    )
    return ItemEncoder(
        seed=seed,
        vocabulary=vocabulary,
        token_vectors=token_vectors,
        shop_projection=shop_projection,
        category_rows=category_rows,
        category_means=category_means.reshape(2, -1, VECTOR_DIMENSION),
        typical_price_buckets=typical_price_buckets,
    )


def compute_feature_space(serialized_encoder: bytes) -> bytes:
    return compute_digest(FEATURE_SCHEMA.to_bytes(4, "little") + serialized_encoder)


def encode_catalog(items: Sequence[CatalogItem], seed: bytes = b"") -> ItemArray:
    """Return the records of `items` in a feature space fitted to them. Each `seed` gives other vectors."""
    records = fit_encoder(items, seed).encode_items(items)
    order = sorted(range(len(items)), key=lambda index: compute_numbering_key(items[index]))
    records["item_number"][order] = np.arange(len(items))
    return records


def compute_numbering_key(item: DescribedItem) -> str:
    """Return the key of natural order (A2 before A10), in which one batch of items receives its numbers."""
    if item.item_id.isascii() and item.item_id.isdigit():
        return item.item_id.zfill(20)
    return _DIGITS_PATTERN.sub(lambda match: match[0].zfill(20), item.item_id)


def fit_encoder(items: Sequence[DescribedItem], seed: bytes) -> ItemEncoder:
    rng = np.random.default_rng([len(seed), *seed])
    sample = [items[index] for index in rng.permutation(len(items))[:_SAMPLE_SIZE]]
    buckets, categories = np.unique([compute_bucket(item.category) for item in sample], return_inverse=True)
    vocabulary, token_vectors = _fit_token_vectors(sample, categories, rng)
    encoder = ItemEncoder(
        seed=_FOUR_LEVEL_SEED_PREFIX + seed,
        vocabulary=vocabulary,
        token_vectors=token_vectors,
        shop_projection=_fit_shop_projection(sample, categories, rng),
        category_rows={bucket: row for row, bucket in enumerate(buckets.tolist())},
        category_means=np.zeros((2, len(buckets) + 1, VECTOR_DIMENSION), np.float32),
        typical_price_buckets=_fit_typical_price_buckets(sample),
    )
    vectors, sources = encoder.project_items(sample)
    for source in (0, 1):
        selected = sources == source
        encoder.category_means[source] = _compute_category_means(
            vectors[selected], categories[selected], len(buckets) + 1
        )
    return encoder


def _fit_typical_price_buckets(sample: Sequence[DescribedItem]) -> dict[int, int]:
    price_buckets = defaultdict(list)
    for item in sample:
        if item.category and item.price:
            price_buckets[compute_bucket(item.category)].append(compute_price_bucket(item.price))
    return {category: median_low(buckets) for category, buckets in price_buckets.items()}


def compute_popularity(sales_rank: int | None) -> int:
    if sales_rank is None:
        return UNRANKED_POPULARITY
    return max(255 - round(math.log2(sales_rank) * POPULARITY_PER_DOUBLING), 0)


def tokenize_text(text: str) -> set[str]:
    """Return the words of `text` without a plural "s". Each Chinese or Japanese character is a word."""
    return {word.removesuffix("s") for word in _TOKEN_PATTERN.findall(text.casefold())}


_tokenize_name = lru_cache(maxsize=1 << 16)(tokenize_text)


def _extract_style_tokens(item: DescribedItem) -> set[str]:
    return tokenize_text(item.title) - _tokenize_name(item.category) - _tokenize_name(item.brand)


def _build_token_matrix(items: Sequence[DescribedItem], vocabulary: dict[str, int]) -> "sparse.csr_array":
    """Return a 1 for each of `_extract_style_tokens`. Titles differ, but their words repeat."""
    from scipy import sparse

    @cache
    def pack_columns(text: str) -> bytes:
        return array(
            "q", [vocabulary[token] for token in _tokenize_name(text) if token in vocabulary]
        ).tobytes()

    def compute_cells(rows: list[bytes]) -> NDArray[np.int64]:
        columns = np.frombuffer(b"".join(rows), np.int64)
        counts = np.fromiter(map(len, rows), np.intp) // columns.itemsize
        return np.unique_counts(np.arange(len(rows)).repeat(counts) << 32 | columns).values

    cells = np.setdiff1d(
        compute_cells([b"".join(map(pack_columns, item.title.split())) for item in items]),
        compute_cells([pack_columns(item.category) + pack_columns(item.brand) for item in items]),
        assume_unique=True,
    )
    row_starts = cells.searchsorted(np.arange(len(items) + 1) << 32)
    return sparse.csr_array(
        (np.ones(len(cells), np.float32), cells & 0xFFFFFFFF, row_starts), shape=(len(items), len(vocabulary))
    )


def _fit_token_vectors(
    sample: Sequence[DescribedItem], categories: NDArray[np.intp], rng: np.random.Generator
) -> tuple[dict[str, int], Matrix]:
    """Latent semantic analysis within categories, plus a random direction for what it leaves of a token.

    The first makes words that occur together similar. The second keeps a shared rare word visible.
    """
    from scipy import sparse

    counts = Counter(token for item in sample for token in _extract_style_tokens(item))
    repeated_tokens = [token for token, count in counts.items() if count > 1]
    tokens = sorted(repeated_tokens, key=lambda token: (-counts[token], token))[:_MAX_VOCABULARY_SIZE]
    vocabulary = {token: index for index, token in enumerate(tokens)}
    weights = np.log((1 + len(sample)) / np.array([counts[token] for token in tokens], np.float32))
    matrix = _build_token_matrix(sample, vocabulary) @ sparse.diags_array(weights)
    components = _fit_components(matrix, categories, rng)
    residual_norms = np.sqrt(np.maximum(1 - np.sum(components**2, axis=1, keepdims=True), 0))
    residuals = _normalize_rows(rng.standard_normal(components.shape, np.float32)) * residual_norms
    return vocabulary, np.asarray((components + _RESIDUAL_WEIGHT * residuals) * weights[:, None], np.float32)


def _fit_shop_projection(
    sample: Sequence[DescribedItem], categories: NDArray[np.intp], rng: np.random.Generator
) -> Matrix:
    if not (counts := Counter(len(item.vector) // 4 for item in sample if item.vector)):
        return np.zeros((0, VECTOR_DIMENSION), np.float32)
    has_vector, shop_vectors = _read_shop_vectors(sample, counts.most_common(1)[0][0])
    return _fit_components(shop_vectors, categories[has_vector], rng)


def _fit_components(
    matrix: "Matrix | sparse.csr_array", categories: NDArray[np.intp], rng: np.random.Generator
) -> Matrix:
    """Return a randomly rotated basis of the principal subspace of the variance within categories."""
    basis = rng.standard_normal((matrix.shape[1], VECTOR_DIMENSION), np.float32)
    for _ in range(_POWER_ITERATION_COUNT):
        projected = matrix @ basis
        basis = np.linalg.qr(
            matrix.T
            @ (
                projected
                - _compute_category_means(projected, categories, categories.max(initial=0) + 1)[categories]
            )
        ).Q
    rotation = np.linalg.qr(rng.standard_normal((VECTOR_DIMENSION, VECTOR_DIMENSION))).Q
    return np.asarray(basis @ rotation[: basis.shape[1]], np.float32)


def _compute_category_means(vectors: Matrix, categories: NDArray[np.intp], row_count: int) -> Matrix:
    """Return the mean of each category, shrunk toward the overall mean."""
    overall_mean = vectors.sum(axis=0) / (len(vectors) + 1)
    sums = np.tile(overall_mean * _MEAN_SHRINKAGE_COUNT, (row_count, 1))
    np.add.at(sums, categories, vectors)
    counts = np.bincount(categories, minlength=row_count) + _MEAN_SHRINKAGE_COUNT
    return np.asarray(sums / counts[:, None], np.float32)


def _read_shop_vectors(items: Sequence[DescribedItem], dimension: int) -> tuple[NDArray[np.bool_], Matrix]:
    """Return which items have a vector of `dimension`, and their unit vectors."""
    has_vector = [len(item.vector) == 4 * dimension for item in items]
    vectors = np.frombuffer(b"".join(item.vector for item in compress(items, has_vector)), "<f4")
    return np.array(has_vector, np.bool_), _normalize_rows(vectors.reshape(-1, dimension).astype(np.float64))


def _normalize_rows(vectors: NDArray[np.floating]) -> Matrix:
    norms = np.linalg.norm(vectors, axis=1, keepdims=True)
    return np.asarray(vectors / np.maximum(norms, 1e-30), np.float32)
