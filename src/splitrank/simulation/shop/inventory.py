"""The simulator's view of a catalog: public attributes and hidden traits, as arrays by item index."""

import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

from splitrank.catalog.item import CatalogItem
from splitrank.protocol.items import CATEGORY_SEPARATOR
from splitrank.simulation.sampling import create_generator

STYLE_COUNT = 8
STYLE_VISIBILITY = 0.7  # Probability that a title names the item's true style.
QUALITY_SALES_CORRELATION = 0.5

IndexArray = NDArray[np.int32]


@dataclass(frozen=True, kw_only=True)
class Inventory:
    """Indexes from `listed_count` on are a reserve of items that a run can insert."""

    listed_count: int
    category_names: Sequence[str]
    category_popularity: NDArray[np.float64]  # Sums to 1.
    item_zipf_exponent: float
    categories: IndexArray
    brands: IndexArray  # -1 if unknown.
    relative_log_prices: NDArray[np.float32]  # Against the category's typical price; 0 if unknown.
    styles: NDArray[np.uint8]  # Hidden.
    qualities: NDArray[np.float32]  # Hidden; standard normal.
    popularity_order: IndexArray  # The listed items, best seller first.
    get_item_id: Callable[[int], str]
    get_item_index: Callable[[str], int]

    @cached_property
    def category_departments(self) -> NDArray[np.intp]:
        parents = [name.rpartition(CATEGORY_SEPARATOR)[0] or name for name in self.category_names]
        return np.unique(parents, return_inverse=True)[1]

    @cached_property
    def category_best_sellers(self) -> list[IndexArray]:
        """The listed items of each category, best seller first."""
        categories = self.categories[self.popularity_order]
        ends = np.cumsum(np.bincount(categories, minlength=len(self.category_names)))
        return np.split(self.popularity_order[np.argsort(categories, kind="stable")], ends[:-1])


def draw_hidden_styles(
    generator: np.random.Generator, title_styles: NDArray[np.integer]
) -> NDArray[np.uint8]:
    is_visible = generator.random(len(title_styles)) < STYLE_VISIBILITY
    other_styles = generator.integers(STYLE_COUNT, size=len(title_styles))
    return np.where(is_visible, title_styles, other_styles).astype(np.uint8)


def create_inventory(items: Sequence[CatalogItem], seed: int) -> Inventory:
    """Give hidden traits to a shop's own catalog, which may lack categories, brands, prices and ranks."""
    generator = create_generator(seed, "inventory")
    title_words = [item.title.lower().split() or [""] for item in items]
    category_names, categories = np.unique(
        [item.category or words[-1] for item, words in zip(items, title_words, strict=True)],
        return_inverse=True,
    )
    brand_names = [item.brand for item in items]
    brands = np.where(np.equal(brand_names, ""), -1, np.unique(brand_names, return_inverse=True)[1])

    prices = np.array([float(item.price or 0) for item in items])
    has_price = prices > 0
    log_prices = np.log(np.where(has_price, prices, 1))
    mean_log_prices = np.bincount(categories, log_prices) / np.maximum(np.bincount(categories, has_price), 1)

    sales_ranks = np.array([item.sales_rank or np.inf for item in items])
    popularity_order = np.lexsort((generator.random(len(items)), sales_ranks))
    sales_scores = -ndtri((np.argsort(popularity_order) + 0.5) / len(items))
    residuals = generator.standard_normal(len(items)) * (1 - QUALITY_SALES_CORRELATION**2) ** 0.5

    title_styles = np.array([zlib.crc32(words[0].encode()) % STYLE_COUNT for words in title_words])
    item_ids = [item.item_id for item in items]
    return Inventory(
        listed_count=len(items),
        category_names=category_names.tolist(),
        category_popularity=np.bincount(categories) / len(items),
        item_zipf_exponent=1.0,
        categories=categories.astype(np.int32),
        brands=brands.astype(np.int32),
        relative_log_prices=((log_prices - mean_log_prices[categories]) * has_price).astype(np.float32),
        styles=draw_hidden_styles(generator, title_styles),
        qualities=(QUALITY_SALES_CORRELATION * sales_scores + residuals).astype(np.float32),
        popularity_order=popularity_order.astype(np.int32),
        get_item_id=item_ids.__getitem__,
        get_item_index={item_id: index for index, item_id in enumerate(item_ids)}.__getitem__,
    )
