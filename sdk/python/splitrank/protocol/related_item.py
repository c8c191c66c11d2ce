"""A related item as the admin API describes it. The backend passes it to the app with a product page."""

from typing import Annotated

import msgspec

from splitrank.protocol.framing import UInt32, UInt53
from splitrank.protocol.items import NO_ITEM_NUMBER
from splitrank.protocol.price_schedules import SCHEDULE_SOURCE

_Price = Annotated[str, msgspec.Meta(pattern=r"^([0-9]{1,12}(\.[0-9]{1,6})?)?$")]


class RelatedItem(msgspec.Struct, frozen=True, kw_only=True):
    """The fields have the meaning of a tile's."""

    item_id: str
    item_number: UInt32 = NO_ITEM_NUMBER
    title: str = ""
    category: str = ""
    brand: str = ""
    image: str = ""
    url: str = ""
    attributes: dict[str, str] = {}
    sku_list: str = ""  # Opaque to the backend. By it, the device recognizes the SKUs of the item's variants.
    regular_price: _Price = ""
    sale_price: _Price = ""
    currency: str = ""
    sale_end: UInt32 = 0  # The Unix time at which `sale_price` ends; 0 is unbounded.
    # Opaque to the backend. The prices that replace these at known times, as in splitrank.proto.
    price_schedule: Annotated[str, msgspec.Meta(pattern=rf"^{SCHEDULE_SOURCE}$")] = ""
    offer_end: UInt32 = 0  # The Unix time at which the item expires; 0 is never.
    catalog_revision: UInt53 = 0  # At which the item was available at these prices; 0 if unknown.
    popularity: Annotated[int, msgspec.Meta(ge=0, le=255)] = 0  # A feature. With 0, it is not ranked.

    def has_expired(self, unix_time: float) -> bool:
        return 0 < self.offer_end <= unix_time
