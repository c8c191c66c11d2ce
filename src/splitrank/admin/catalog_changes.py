"""The JSON body of `POST /v1/catalog/changes`."""

from datetime import datetime
from typing import Annotated, Any

import msgspec
from msgspec import UNSET, UnsetType

from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.validation import validate_patch

_Text = str | UnsetType | None
_Time = Annotated[datetime, msgspec.Meta(tz=True)] | int | UnsetType | None


class OfferBody(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    price: _Text = UNSET
    currency: _Text = UNSET
    sale_price: _Text = UNSET
    sale_start: _Time = UNSET
    sale_end: _Time = UNSET
    available: bool | UnsetType | None = UNSET

    def get_present_values(self) -> dict[str, Any]:
        return {
            name: int(value.timestamp()) if isinstance(value, datetime) else value
            for name, value in msgspec.structs.asdict(self).items()
            if value is not UNSET
        }


class UpsertBody(OfferBody, kw_only=True):
    item_id: str
    title: _Text = UNSET
    category: _Text = UNSET
    brand: _Text = UNSET
    image: _Text = UNSET
    url: _Text = UNSET
    sales_rank: int | UnsetType | None = UNSET
    vector: bytes | UnsetType | None = UNSET
    regions: tuple[str, ...] | UnsetType | None = UNSET
    attributes: dict[str, str | int | float | None] | UnsetType | None = UNSET
    offers: dict[str, OfferBody | None] | UnsetType | None = UNSET

    def create_patch(self) -> ItemPatch:
        values = self.get_present_values()
        if isinstance(self.offers, dict):
            values["offers"] = {
                region: offer and offer.get_present_values() for region, offer in self.offers.items()
            }
        return validate_patch(values.pop("item_id"), values)


class CatalogChangesBody(msgspec.Struct, forbid_unknown_fields=True):
    upserts: list[UpsertBody] = []
    removed_item_ids: list[str] = []
