"""One product, as the readers produce it and the index consumes it."""

import msgspec

from splitrank.errors import SplitRankError

CATEGORY_SEPARATOR = " > "


class CatalogError(SplitRankError):
    """A catalog file or change that cannot be applied. Nothing was changed."""


class CatalogItem(msgspec.Struct, frozen=True, gc=False, omit_defaults=True, forbid_unknown_fields=True):
    """Text fields hold no control characters; an empty one is unknown."""

    item_id: str
    title: str = ""
    category: str = ""  # A path joined by CATEGORY_SEPARATOR.
    brand: str = ""
    price: str = ""  # A plain decimal number such as "1299.00".
    image: str = ""
    sales_rank: int | None = None  # 1 is the best seller.
    vector: bytes = b""  # The shop's own embedding, as little-endian float32.
    regions: tuple[str, ...] = ()  # Upper-case codes of the regions that may see the item; empty for all.
