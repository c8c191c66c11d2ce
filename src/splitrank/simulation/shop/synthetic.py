"""A seeded synthetic catalog with realistic display fields."""

import itertools

import numpy as np
from numpy.typing import ArrayLike, NDArray

from splitrank.catalog.item import CatalogItem
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.items import CATEGORY_SEPARATOR
from splitrank.simulation.sampling import create_generator
from splitrank.simulation.shop import vocabulary
from splitrank.simulation.shop.inventory import (
    QUALITY_SALES_CORRELATION,
    STYLE_COUNT,
    Inventory,
    draw_hidden_styles,
)
from splitrank.simulation.workload import CatalogConfig

_FIRST_ITEM_ID = 10_000_000
_ITEMS_PER_BRAND = 200
_BRAND_QUALITY_SHARE = 0.2  # Of the variance of quality.
_BRAND_NAMES = [
    prefix + suffix + form
    for form, suffix, prefix in itertools.product(
        vocabulary.BRAND_FORMS, vocabulary.BRAND_SUFFIXES, vocabulary.BRAND_PREFIXES
    )
]
_DEPARTMENT_COUNT = len(vocabulary.DEPARTMENTS)


def _get_item_id(item_index: int) -> str:
    return str(_FIRST_ITEM_ID + item_index)


def _get_item_index(item_id: str) -> int:
    return int(item_id) - _FIRST_ITEM_ID


def format_image_url(item_id: str, image_seed: int) -> str:
    image_hash = compute_digest(image_seed.to_bytes(4)).hex()
    return f"https://images.sunvale.example/products/{item_id}/{image_hash}.jpg"


def _list_categories(category_count: int) -> list[tuple[str, str]]:
    """Return (department, product type) pairs in order of popularity; departments alternate."""
    columns = [
        [(department, product) for product in products.split(",")]
        for department, (_, products) in vocabulary.DEPARTMENTS.items()
    ]
    base_categories = [category for row in zip(*columns, strict=True) for category in row]
    lines = itertools.chain(vocabulary.PRODUCT_LINES, (f"Series {number}" for number in itertools.count(1)))
    categories = (
        (department, f"{line} {product}".strip()) for line in lines for department, product in base_categories
    )
    return list(itertools.islice(categories, category_count))


def _compute_zipf_probabilities(count: int, exponent: float) -> NDArray[np.float64]:
    weights = np.arange(1.0, count + 1) ** -exponent
    return np.asarray(weights / weights.sum())


class SyntheticCatalog:
    """`config.item_count` listed items, followed by `reserve_count` items without a sales rank."""

    def __init__(self, config: CatalogConfig, seed: int, reserve_count: int = 0) -> None:
        generator = create_generator(seed, "catalog")
        listed_count, total_count = config.item_count, config.item_count + reserve_count
        category_count = min(config.category_count, listed_count)
        self._categories = _list_categories(category_count)
        popularity = _compute_zipf_probabilities(category_count, config.category_zipf_exponent)
        # A shop stocks popular categories more deeply, but less than in proportion to demand.
        stock_shares = _compute_zipf_probabilities(category_count, config.category_zipf_exponent / 2)
        categories = generator.choice(category_count, total_count, p=stock_shares)
        categories[:category_count] = np.arange(category_count)

        # Each brand sells in one department.
        brands_per_department = int(
            np.clip(listed_count // _ITEMS_PER_BRAND, 40, len(_BRAND_NAMES)) // _DEPARTMENT_COUNT
        )
        brand_ranks = generator.choice(
            brands_per_department, total_count, p=_compute_zipf_probabilities(brands_per_department, 1.0)
        )
        brands = brand_ranks * _DEPARTMENT_COUNT + categories % _DEPARTMENT_COUNT
        brand_qualities, brand_prices = generator.standard_normal((2, len(_BRAND_NAMES)))

        item_qualities, price_noise, sales_noise = generator.standard_normal((3, total_count), np.float32)
        qualities = (
            _BRAND_QUALITY_SHARE**0.5 * brand_qualities[brands]
            + (1 - _BRAND_QUALITY_SHARE) ** 0.5 * item_qualities
        )
        relative_log_prices = 0.3 * brand_prices[brands] + 0.35 * price_noise + 0.1 * qualities
        median_prices = np.array([vocabulary.DEPARTMENTS[name][0] for name, _ in self._categories])
        median_prices = median_prices * generator.lognormal(0, 0.3, category_count)
        self._prices = np.rint(median_prices[categories] * np.exp(relative_log_prices)).astype(np.int32)

        sales_scores = (
            QUALITY_SALES_CORRELATION * qualities
            + (1 - QUALITY_SALES_CORRELATION**2) ** 0.5 * sales_noise
            + 0.3 * np.log(popularity / stock_shares)[categories]
        )
        popularity_order = np.argsort(-sales_scores[:listed_count]).astype(np.int32)
        self._sales_ranks = np.zeros(total_count, np.int32)
        self._sales_ranks[popularity_order] = np.arange(1, listed_count + 1)

        self._title_styles = generator.integers(STYLE_COUNT, size=total_count, dtype=np.uint8)
        self._text_seeds = generator.integers(2**32, size=total_count, dtype=np.uint32)
        self.inventory = Inventory(
            listed_count=listed_count,
            category_names=[CATEGORY_SEPARATOR.join(category) for category in self._categories],
            category_popularity=popularity,
            item_zipf_exponent=config.item_zipf_exponent,
            categories=categories.astype(np.int32),
            brands=brands.astype(np.int32),
            relative_log_prices=relative_log_prices.astype(np.float32),
            styles=draw_hidden_styles(generator, self._title_styles),
            qualities=qualities.astype(np.float32),
            popularity_order=popularity_order,
            get_item_id=_get_item_id,
            get_item_index=_get_item_index,
        )

    def create_items(self, item_indexes: ArrayLike | None = None) -> list[CatalogItem]:
        """Return the public attributes of `item_indexes`, by default of every listed item."""
        inventory = self.inventory
        indexes = np.arange(inventory.listed_count) if item_indexes is None else np.asarray(item_indexes, int)
        style_words, names, colours = vocabulary.STYLE_WORDS, vocabulary.MODEL_NAMES, vocabulary.COLOURS
        editions = vocabulary.EDITIONS
        columns = (
            indexes + _FIRST_ITEM_ID,
            inventory.categories[indexes],
            inventory.brands[indexes],
            self._prices[indexes],
            self._sales_ranks[indexes],
            self._title_styles[indexes],
            self._text_seeds[indexes],
        )
        items = []
        for item_id, category, brand, price, sales_rank, style, text_seed in zip(
            *(column.tolist() for column in columns), strict=True
        ):
            title = (
                f"{_BRAND_NAMES[brand]} {names[text_seed % len(names)]} "
                f"{style_words[style][(text_seed >> 8) % 3]} {editions[(text_seed >> 24) % len(editions)]} "
                f"{self._categories[category][1].removesuffix('s')} "
                f"{colours[(text_seed >> 16) % len(colours)]}"
            )
            slug = title.lower().replace("& ", "").replace("'", "").replace(" ", "-")
            items.append(
                CatalogItem(
                    item_id=str(item_id),
                    title=title,
                    category=inventory.category_names[category],
                    brand=_BRAND_NAMES[brand],
                    price=f"{price}.99",
                    currency="USD",
                    image=format_image_url(str(item_id), text_seed),
                    url=f"https://www.sunvale.example/products/{slug}/{item_id}",
                    sales_rank=sales_rank or None,
                )
            )
        return items
