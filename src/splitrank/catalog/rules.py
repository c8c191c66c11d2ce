"""What an upsert makes of an item. Changes, imports and replays all follow these rules."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice
from operator import attrgetter

from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS, ItemPatch, Upsert
from splitrank.catalog.products.format_6 import downgrade_item, drop_optional_fields, upgrade_item
from splitrank.catalog.products.upserts import patch_product
from splitrank.catalog.recalls import Recalls
from splitrank.catalog.variants import choose_sales, refresh_prices
from splitrank.environment import get_unix_time

_DESCRIPTION_SAMPLE_SIZE = 256

_get_descriptive_values = attrgetter(*DESCRIPTIVE_FIELDS)


def has_description(item: CatalogItem) -> bool:
    return any(_get_descriptive_values(item))


def has_descriptions(items: Iterable[CatalogItem | None]) -> bool:
    """Some shops send identifiers alone, and their apps look up what to display."""
    return any(item and has_description(item) for item in islice(items, _DESCRIPTION_SAMPLE_SIZE))


@dataclass(frozen=True, slots=True, kw_only=True)
class ChangeRules:
    # Without it, a price or stock feed would turn each removed or unpublished product into a blank tile.
    requires_description: bool
    recalls: Recalls = field(default_factory=lambda: Recalls({}))
    unix_time: float = field(default_factory=get_unix_time)
    has_format_6: bool = True  # If false, nodes of release 0.3.0 may read the items.
    has_format_7: bool = True  # Likewise for release 0.4.0.

    @property
    def recalled_item_ids(self) -> frozenset[str]:
        """The recalls' names, which may be SKUs, and their products."""
        return self.recalls.item_ids

    def apply_upsert(self, stored: CatalogItem | None, upsert: Upsert) -> CatalogItem | None:
        """Return the item after `upsert`.

        None stands for a removed item, or for a new one that lacks a required description.
        """
        if (item := upsert if isinstance(upsert, CatalogItem) else self._apply_patch(stored, upsert)) is None:
            return None
        if item.embedding_version and not self.has_format_7:
            item = replace(item, embedding_version="")
        if self.requires_description and not has_description(item):
            if stored is None:
                return None
            if has_description(stored):
                raise CatalogError(
                    f"item {item.item_id[:80]!r} would be a blank tile; keep its title, category or image"
                )
        return self.restrict_item(item)

    def _apply_patch(self, stored: CatalogItem | None, patch: ItemPatch) -> CatalogItem | None:
        item = upgrade_item(stored) if stored else CatalogItem(patch.item_id)
        patched = patch_product(item, patch, self.unix_time)
        if stored and patched == item:  # An unchanged item keeps its format.
            return stored
        if patched and not self.has_format_7:
            patched = downgrade_item(patched)
        return patched if self.has_format_6 or patched is None else drop_optional_fields(patched)

    def restrict_item(self, item: CatalogItem) -> CatalogItem:
        """Return `item` with its current recall, expiration and cheapest variant."""
        if item.has_variants:
            item = refresh_prices(item, self.unix_time)
        elif self.has_format_6 and (item.offers or item.variant_period):
            item = choose_sales(item, self.unix_time)
        is_recalled = self.recalls.hides_item(item)
        dates = item.list_expiration_dates()
        passed_date = max((date for date in dates if date <= self.unix_time), default=0) if dates else 0
        if is_recalled == item.is_recalled and passed_date == item.passed_expiration_date:
            return item
        return replace(item, is_recalled=is_recalled, passed_expiration_date=passed_date)
