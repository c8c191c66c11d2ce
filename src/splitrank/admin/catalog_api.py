"""The admin API's catalog endpoints."""

import asyncio
from datetime import datetime
from typing import Annotated, Any

import msgspec
from aiohttp import web
from msgspec import UNSET, UnsetType

from splitrank.admin.operator import Operator
from splitrank.admin.routes import MAX_BODY_BYTES, RouteTable, Scope, decode_body
from splitrank.catalog.differences import Change, ChangeResult, RecallResult, create_change
from splitrank.catalog.item import CatalogBusyError
from splitrank.catalog.orders import RelationCounts
from splitrank.catalog.patches import ItemPatch, describe_item
from splitrank.catalog.source_versions import MAX_SOURCE_VERSION, Operation
from splitrank.catalog.validation import validate_patch
from splitrank.runtime.authorization import check_authorization
from splitrank.runtime.request_timeouts import limit_body_time

MAX_PENDING_REQUEST_COUNT = 1000
_MAX_PENDING_BYTES = 8 * MAX_BODY_BYTES
_SMALL_BODY_BYTES = 8192  # Such requests are limited by their number alone.

_Text = str | UnsetType | None
_Time = Annotated[datetime, msgspec.Meta(tz=True)] | int | UnsetType | None

_SourceVersion = Annotated[
    Annotated[int, msgspec.Meta(ge=0, le=MAX_SOURCE_VERSION)] | None,
    msgspec.Meta(
        description="A number that grows with each change of the item in the shop's own system. Changes then"
        " have the result of that order, in whatever order and however often they arrive."
    ),
]


class OfferBody(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    price: _Text = UNSET
    currency: _Text = UNSET
    sale_price: _Text = UNSET
    sale_start: _Time = UNSET
    sale_end: _Time = UNSET
    available: bool | UnsetType | None = UNSET
    expiration_date: _Time = UNSET

    def get_present_values(self) -> dict[str, Any]:
        return {
            name: int(value.timestamp()) if isinstance(value, datetime) else value
            for name, value in msgspec.structs.asdict(self).items()
            if value is not UNSET
        }


class UpsertBody(OfferBody, kw_only=True):
    item_id: str
    source_version: _SourceVersion = None
    title: _Text = UNSET
    category: _Text = UNSET
    brand: _Text = UNSET
    image: _Text = UNSET
    url: _Text = UNSET
    sales_rank: int | UnsetType | None = UNSET
    vector: bytes | UnsetType | None = UNSET
    embedding_version: _Text = UNSET
    regions: tuple[str, ...] | UnsetType | None = UNSET
    skus: tuple[str, ...] | UnsetType | None = UNSET
    attributes: dict[str, str | int | float | None] | UnsetType | None = UNSET
    offers: dict[str, OfferBody | None] | UnsetType | None = UNSET
    is_recalled: Annotated[
        bool, msgspec.Meta(description="Ignored, so that a stored item can be sent back.")
    ] = False

    def create_patch(self) -> ItemPatch:
        values = self.get_present_values()
        del values["is_recalled"], values["source_version"]
        if isinstance(self.offers, dict):
            values["offers"] = {
                region: offer and offer.get_present_values() for region, offer in self.offers.items()
            }
        return validate_patch(values.pop("item_id"), values)


class RemovalBody(msgspec.Struct, forbid_unknown_fields=True):
    item_id: str
    source_version: _SourceVersion = None


class CatalogChangesBody(msgspec.Struct, forbid_unknown_fields=True):
    """Its own `source_version` applies to each upsert and removal that has none."""

    upserts: list[UpsertBody] = []
    removals: list[RemovalBody] = []
    removed_item_ids: Annotated[list[str], msgspec.Meta(description="Removals, by item_id alone.")] = []
    source_version: _SourceVersion = None

    def create_change(self) -> Change:
        def choose_version(body: UpsertBody | RemovalBody) -> int | None:
            return self.source_version if body.source_version is None else body.source_version

        removals = (*map(RemovalBody, self.removed_item_ids), *self.removals)
        operations = [Operation(each.item_id, None, choose_version(each)) for each in removals]
        for each in self.upserts:
            patch = each.create_patch()
            operations.append(Operation(patch.item_id, patch, choose_version(each)))
        return create_change(operations, allows_skus=True)


class OrderBody(msgspec.Struct, forbid_unknown_fields=True):
    user_id: str
    item_ids: list[str]


class OrdersBody(msgspec.Struct, forbid_unknown_fields=True):
    orders: list[OrderBody]


class ViewsBody(msgspec.Struct, forbid_unknown_fields=True):
    """Each session lists the identifiers of the items that it viewed, in time order."""

    sessions: list[list[str]]


class RelatedItemsBody(msgspec.Struct, forbid_unknown_fields=True):
    related_items: dict[str, list[str]]


class Recalls(msgspec.Struct, forbid_unknown_fields=True):
    item_ids: list[str]


class ItemsResult(msgspec.Struct):
    items: list[dict[str, Any]]


def create_catalog_routes(operator: Operator) -> RouteTable:
    routes = RouteTable(Scope.CATALOG)
    pending_bytes = pending_count = pending_recall_count = 0

    async def set_recalls(item_ids: list[str], *, is_recalled: bool) -> RecallResult:
        nonlocal pending_recall_count
        if pending_recall_count >= MAX_PENDING_REQUEST_COUNT:  # Before it costs an entry in the change log.
            raise CatalogBusyError(f"{pending_recall_count} requests with recalls are pending; try again")
        pending_recall_count += 1
        try:
            return await operator.set_recalls(item_ids, is_recalled=is_recalled)
        finally:
            pending_recall_count -= 1

    @routes.add("POST", "/v1/catalog/changes", body_type=CatalogChangesBody)
    async def apply_changes(request: web.Request) -> ChangeResult:
        """Upsert and remove items, all or none. An upsert changes only the fields that it has.

        A variant's SKU names its product, unless the upsert has a title, category or image. A removal, prices
        and stock then apply to that variant.
        """
        nonlocal pending_bytes, pending_count
        content = bytearray()
        pending_count += 1
        try:
            # Bytes count as they arrive, because a chunked or compressed body does not declare its size.
            async with limit_body_time():
                async for chunk in request.content.iter_any():
                    content += chunk
                    pending_bytes += len(chunk)
                    if (size := max(len(content), request.content_length or 0)) > MAX_BODY_BYTES:
                        raise web.HTTPRequestEntityTooLarge(MAX_BODY_BYTES, size)
                    if pending_bytes > _MAX_PENDING_BYTES and size > _SMALL_BODY_BYTES:
                        raise CatalogBusyError(f"{pending_bytes:,} bytes of changes are pending; try again")
            check_authorization()
            body = decode_body(content, CatalogChangesBody)
            if body.upserts and pending_count > MAX_PENDING_REQUEST_COUNT:  # Before it costs a store read.
                raise CatalogBusyError(f"{pending_count} requests with changes are pending; try again")
            is_small = size <= _SMALL_BODY_BYTES
            change = body.create_change() if is_small else await asyncio.to_thread(body.create_change)
            return await operator.submit_catalog_change(change)
        finally:
            pending_bytes -= len(content)
            pending_count -= 1

    @routes.add("GET", "/v1/catalog/items")
    async def get_items(item_id: list[str]) -> ItemsResult:
        """Get the stored items, each in the form of an upsert."""
        return ItemsResult(list(map(describe_item, (await operator.catalog.find_items(item_id)).values())))

    @routes.add("GET", "/v1/catalog/recalls")
    async def list_recalls() -> Recalls:
        """List the recalled items."""
        return Recalls(await operator.catalog.list_recalls())

    @routes.add("POST", "/v1/catalog/recalls")
    async def recall_items(body: Recalls) -> RecallResult:
        """Hide items in every region, through all later imports and changes, until the recall is lifted."""
        return await set_recalls(body.item_ids, is_recalled=True)

    @routes.add("DELETE", "/v1/catalog/recalls")
    async def lift_recalls(item_id: list[str]) -> RecallResult:
        """Show recalled items again."""
        return await set_recalls(item_id, is_recalled=False)

    @routes.add("PUT", "/v1/catalog/orders")
    async def import_orders(body: OrdersBody) -> RelationCounts:
        """Replace the orders from which demand and related items are estimated."""
        orders = [(order.user_id, item_id) for order in body.orders for item_id in order.item_ids]
        return await operator.import_orders(orders)

    @routes.add("PUT", "/v1/catalog/views")
    async def import_views(body: ViewsBody) -> RelationCounts:
        """Replace the web site's views from which popularity and related items are estimated."""
        views = ((index, item_id) for index, item_ids in enumerate(body.sessions) for item_id in item_ids)
        return await operator.import_views(views)

    @routes.add("PUT", "/v1/catalog/related-items")
    async def import_related_items(body: RelatedItemsBody) -> RelationCounts:
        """Replace the shop's own lists of related items."""
        return await operator.import_related_items(body.related_items)

    @routes.add("DELETE", "/v1/catalog/related-items")
    async def clear_related_items() -> None:
        """Delete the shop's own lists of related items."""
        await operator.import_related_items(None)

    return routes
