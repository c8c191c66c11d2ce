"""The routes that a backend calls at its page rate. They only read, so gateway nodes serve them too."""

import asyncio
import math
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Annotated, NamedTuple

import msgspec

from splitrank.admin.operator import Operator
from splitrank.admin.routes import RouteTable
from splitrank.candidates.personal_slates import (
    DEFAULT_CANDIDATE_COUNT,
    MAX_VIEW_COUNT,
    Candidate,
    SlateCatalog,
)
from splitrank.candidates.replica import ADOPTION_INTERVAL_SECONDS
from splitrank.catalog.expired_offers import index_expired_offers
from splitrank.catalog.head import CatalogHead
from splitrank.catalog.item import CatalogBusyError
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.view import CatalogView
from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.membership.head_reports import LEASE_SECONDS, LOAD_TIMEOUT_SECONDS, fetch_head_report
from splitrank.membership.probes import create_probe_session
from splitrank.protocol.personal_slates import MAX_PERSONAL_ITEM_COUNT, format_personal_slate
from splitrank.protocol.related_item import RelatedItem
from splitrank.runtime.shared_calls import SharedCall
from splitrank.store.interface import StoreUnavailableError

LOOKUP_ROUTES = _RELATED_ITEMS, _CANDIDATES, _PERSONAL_SLATE = (
    ("GET", "/v1/catalog/related-items"),
    ("POST", "/v1/catalog/candidates"),
    ("POST", "/v1/catalog/personal-slate"),
)
MAX_PENDING_LOOKUP_COUNT = 1000
_OUTAGE_CHECK_SECONDS = 0.25  # Once a read has taken this long, a worker is asked whether the store is down.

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


class _ServedView(NamedTuple):
    head: CatalogHead
    view: CatalogView  # Without the offers that have expired by `unix_time`.
    unix_time: int
    expired_count: int


class _LookupQueue:
    """Runs one lookup at a time, so that a commit finds the event loop and the thread pool free."""

    def __init__(self) -> None:
        self._lock, self._pending_count = asyncio.Lock(), 0

    @asynccontextmanager
    async def hold_lock(self) -> AsyncIterator[None]:
        if self._pending_count >= MAX_PENDING_LOOKUP_COUNT:
            raise CatalogBusyError(
                f"{self._pending_count} lookups are pending; repeat it, or ask another node"
            )
        self._pending_count += 1
        try:
            async with self._lock:
                await asyncio.sleep(0)  # Otherwise all that are ready would run in one iteration of the loop.
                yield
        finally:
            self._pending_count -= 1


class CatalogLookups:
    """It reads the store only while requests arrive.

    A gateway node answers for LEASE_SECONDS from the start of its last read, and then only after another.
    While its workers hold a lease through an outage, it answers if its catalog is as current as theirs.
    """

    def __init__(self, operator: Operator) -> None:
        self._operator, self.queue = operator, _LookupQueue()
        self._latest: tuple[CatalogHead, CatalogView] | None = None
        self._served: _ServedView | None = None
        self._slate_catalog: SlateCatalog | None = None
        self._shared_read, self._shared_build = SharedCall(self._read_view), SharedCall(self._build_catalog)
        self._refresh: asyncio.Task[None] | None = None
        self._read_time = self._outage_expiry_time = -math.inf
        self._shared_outage_check = SharedCall(self._check_outage)

    async def _read_view(self) -> None:
        start_time = get_monotonic_time()
        head, view = await self._operator.catalog.load_view()
        self._read_time = start_time
        if self._latest is None or head != self._latest[0]:
            self._latest = head, view

    async def _build_catalog(self) -> SlateCatalog:
        assert self._served
        (head, view, *_), catalog = self._served, self._slate_catalog
        if catalog is None or catalog.view is not view:
            feature_space = next(filter(head.find_space, (*head.served_feature_spaces, *head.feature_spaces)))
            catalog = self._slate_catalog = await asyncio.to_thread(
                SlateCatalog, view, head.revision, feature_space, head.catalog_id, head.history_id, catalog
            )
        return catalog

    async def _check_outage(self) -> None:
        config, start_time = self._operator.config, get_monotonic_time()
        async with create_probe_session() as session:
            report = await fetch_head_report(session, config, config.address, config.address.health_port)
        if report and report.outage_lease_seconds and self._latest:
            revision = self._latest[0].revision
            # A worker too adopts changes other than withdrawals only once in this interval.
            is_recent = self._read_time > start_time - report.age_seconds - ADOPTION_INTERVAL_SECONDS
            if revision >= (report.served_withdrawal_revision if is_recent else report.served_revision):
                self._outage_expiry_time = start_time + report.outage_lease_seconds

    def _start_refresh(self) -> asyncio.Task[None]:
        if self._refresh is None or self._refresh.done():
            self._refresh = asyncio.create_task(self._shared_read.get_result())
            self._refresh.add_done_callback(lambda task: task.cancelled() or task.exception())
        return self._refresh

    async def _wait_for_lease(self) -> None:
        arrival_time = get_monotonic_time()
        is_outage = arrival_time < self._outage_expiry_time + LOAD_TIMEOUT_SECONDS
        if arrival_time > self._read_time + LEASE_SECONDS / 2:  # Steady requests then wait for no read.
            self._start_refresh()
        while arrival_time >= max(self._read_time + LEASE_SECONDS, self._outage_expiry_time):
            if get_monotonic_time() > arrival_time + LOAD_TIMEOUT_SECONDS:
                raise StoreUnavailableError("this gateway node cannot read the catalog; ask another node")
            refresh = self._start_refresh()
            await asyncio.wait([refresh], timeout=0 if is_outage else _OUTAGE_CHECK_SECONDS)
            if not refresh.done() or refresh.exception():
                is_outage = False
                await self._shared_outage_check.get_result()
                if refresh.done() and arrival_time >= self._outage_expiry_time:
                    refresh.result()

    async def _get_latest(self) -> tuple[CatalogHead, CatalogView]:
        if self._latest is None or not self._operator.config.is_gateway_node:
            await self._shared_read.get_result()
        else:
            await self._wait_for_lease()
        assert self._latest
        (head, view), served, unix_time = self._latest, self._served, int(get_unix_time())
        if not (served and served.head is head and served.unix_time == unix_time):
            segment = index_expired_offers(view, unix_time, head.revision, step=0)
            expired_count = sum(len(table.keys) for table in segment.values())
            if served and served.head is head and served.expired_count == expired_count:
                view = served.view
            elif segment:
                view = CatalogView([*view.segments, segment])
            served = self._served = _ServedView(head, view, unix_time, expired_count)
        return head, served.view

    async def describe_pages(self, item_ids: list[str], region: str) -> dict[str, list[RelatedItem]]:
        head, view = await self._get_latest()
        async with self.queue.hold_lock():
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
        async with lookups.queue.hold_lock():
            return CandidatesResult(
                catalog.list_candidates(body.views, body.region.strip().upper(), body.count)
            )

    @routes.add(*_PERSONAL_SLATE)
    async def create_personal_slate(body: PersonalSlateBody) -> PersonalSlateResult:
        """Encode what a device lacks of one shopper's candidates, with current prices. Nothing is stored.

        Unknown items are left out, and unavailable ones are not shown. An empty list removes the device's.
        """
        catalog = await lookups.get_catalog()
        async with lookups.queue.hold_lock():
            slate, unknown_ids = catalog.create_slate(
                body.candidates, body.region.strip().upper(), body.cursor
            )
            return PersonalSlateResult(format_personal_slate(slate), unknown_ids)

    return routes
