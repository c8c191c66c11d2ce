"""The routes that a backend calls at its page rate. They only read, so gateway nodes serve them too."""

import asyncio
import math
from typing import Annotated

import msgspec

from splitrank.admin.operator import Operator
from splitrank.admin.routes import RouteTable
from splitrank.candidates.personal_slates import (
    DEFAULT_CANDIDATE_COUNT,
    MAX_VIEW_COUNT,
    Candidate,
    SlateCatalog,
)
from splitrank.catalog.head import CatalogHead
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.view import CatalogView
from splitrank.environment import get_monotonic_time
from splitrank.protocol.personal_slates import MAX_PERSONAL_ITEM_COUNT, format_personal_slate
from splitrank.protocol.related_item import RelatedItem
from splitrank.runtime.shared_calls import SharedCall

LOOKUP_ROUTES = _RELATED_ITEMS, _CANDIDATES, _PERSONAL_SLATE = (
    ("GET", "/v1/catalog/related-items"),
    ("POST", "/v1/catalog/candidates"),
    ("POST", "/v1/catalog/personal-slate"),
)
_MAX_AGE_SECONDS = 1.0  # Of a gateway node's copy of the catalog, while the store answers.
_READ_TIMEOUT_SECONDS = 0.25

_Region = Annotated[str, msgspec.Meta(description="The region of the device's token.")]


class CandidatesBody(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    views: Annotated[
        list[str],
        msgspec.Meta(max_length=MAX_VIEW_COUNT, description="Identifiers or SKUs, the latest first."),
    ]
    region: _Region = ""
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PERSONAL_ITEM_COUNT)] = DEFAULT_CANDIDATE_COUNT


class CandidatesResult(msgspec.Struct):
    candidates: list[Candidate]


class PersonalSlateBody(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    candidates: Annotated[list[Candidate], msgspec.Meta(max_length=MAX_PERSONAL_ITEM_COUNT)]
    cursor: Annotated[str, msgspec.Meta(max_length=64, description="From the app's personal slate status.")]
    region: _Region = ""


class PersonalSlateResult(msgspec.Struct):
    slate: Annotated[str, msgspec.Meta(description="For the app to pass to the SDK, unchanged.")]
    unknown_item_ids: list[str]


class CatalogLookups:
    """It reads the store only while requests arrive.

    A gateway node's answer may be outdated. That is safe, because it names its revision, and a device
    withholds the items that have changed since.
    """

    def __init__(self, operator: Operator) -> None:
        self._operator = operator
        self._latest: tuple[CatalogHead, CatalogView] | None = None
        self._slate_catalog: SlateCatalog | None = None
        self._shared_read, self._shared_build = SharedCall(self._read_view), SharedCall(self._build_catalog)
        self._refresh: asyncio.Task[None] | None = None
        self._refresh_time = -math.inf

    async def _read_view(self) -> None:
        head, view = await self._operator.catalog.load_view()
        if self._latest is None or head != self._latest[0]:
            self._latest = head, view

    async def _build_catalog(self) -> SlateCatalog:
        assert self._latest
        (head, view), catalog = self._latest, self._slate_catalog
        if catalog is None or catalog.view is not view:
            feature_space = next(filter(head.find_space, (*head.served_feature_spaces, *head.feature_spaces)))
            catalog = self._slate_catalog = await asyncio.to_thread(
                SlateCatalog, view, head.revision, feature_space, head.catalog_id, head.history_id, catalog
            )
        return catalog

    async def _get_latest(self) -> tuple[CatalogHead, CatalogView]:
        now = get_monotonic_time()
        if self._latest is None or not self._operator.config.is_gateway_node:
            await self._shared_read.get_result()
        elif now > self._refresh_time + _MAX_AGE_SECONDS and (self._refresh is None or self._refresh.done()):
            self._refresh, self._refresh_time = asyncio.create_task(self._shared_read.get_result()), now
            self._refresh.add_done_callback(lambda task: task.cancelled() or task.exception())
        if self._refresh and not self._refresh.done():
            await asyncio.wait([self._refresh], timeout=self._refresh_time + _READ_TIMEOUT_SECONDS - now)
        assert self._latest
        return self._latest

    async def describe_pages(self, item_ids: list[str], region: str) -> dict[str, list[RelatedItem]]:
        head, view = await self._get_latest()
        return await asyncio.to_thread(
            lambda: {each: describe_related_items(view, each, region, head.revision) for each in item_ids}
        )

    async def get_catalog(self) -> SlateCatalog:
        _, view = await self._get_latest()
        if self._slate_catalog and self._slate_catalog.view is view:
            return self._slate_catalog
        return await self._shared_build.get_result()


def create_lookup_routes(operator: Operator) -> RouteTable:
    """Any credential is accepted, so that a gateway node need not see one that can change the catalog."""
    routes, lookups = RouteTable(None), CatalogLookups(operator)

    @routes.add(*_RELATED_ITEMS)
    async def get_related_items(item_id: list[str], region: str = "") -> dict[str, list[RelatedItem]]:
        """Get each item's available related items, which an app can pass to the SDK with a product page."""
        return await lookups.describe_pages(item_id, region.strip().upper())

    @routes.add(*_CANDIDATES)
    async def list_candidates(body: CandidatesBody) -> CandidatesResult:
        """Exchange a shopper's views on the shop's web site for candidates. Nothing is stored."""
        catalog = await lookups.get_catalog()
        return CandidatesResult(catalog.list_candidates(body.views, body.region.strip().upper(), body.count))

    @routes.add(*_PERSONAL_SLATE)
    async def create_personal_slate(body: PersonalSlateBody) -> PersonalSlateResult:
        """Encode what a device lacks of one shopper's candidates, with current prices. Nothing is stored.

        Unknown items are left out, and unavailable ones are not shown. An empty list removes the device's.
        """
        catalog = await lookups.get_catalog()
        slate, unknown_ids = catalog.create_slate(body.candidates, body.region.strip().upper(), body.cursor)
        return PersonalSlateResult(format_personal_slate(slate), unknown_ids)

    return routes
