"""The operator's part in a run. Its worker is on the servers' cores, so batch jobs count as server work."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import Self, TypeVar

from msgspec.structs import replace

from splitrank.admin.operator import Operator
from splitrank.aggregation.version_records import LATEST_KEY, VersionError
from splitrank.catalog.item import CatalogItem
from splitrank.config.node import NodeConfig
from splitrank.environment import get_unix_time
from splitrank.membership.connections import open_stores
from splitrank.model.shapes import get_layout
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.versions import Manifest
from splitrank.simulation.checker.records import OfferState
from splitrank.simulation.fleet.catalog_view import CatalogNotice
from splitrank.simulation.fleet.plan import FleetPlan, compute_churn_rates, create_catalog
from splitrank.simulation.server_faults.procedures import retry_while_unavailable
from splitrank.simulation.shop.changes import CatalogEditor
from splitrank.simulation.shop.shoppers import create_preferences
from splitrank.simulation.shop.web_sessions import generate_views
from splitrank.simulation.workload import Target, Workload
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.sqlite import SqliteStore
from splitrank.versions.lineage import read_parent

ResultT = TypeVar("ResultT")

_MIN_RETRY_TIMEOUT_SECONDS = 60.0
_WATCH_SECONDS = 10.0


class Operations:
    """Each release method returns the version that it published."""

    def __init__(self, operator: Operator, workload: Workload) -> None:
        self._operator = operator
        self._retry_timeout_seconds = (
            workload.run.duration_s + workload.run.drain_s + _MIN_RETRY_TIMEOUT_SECONDS
        )
        self._catalog = create_catalog(workload)
        self._editor = CatalogEditor(self._catalog, workload)
        self._churn_rates = compute_churn_rates(workload)
        self._change_lock = asyncio.Lock()
        self._version_before_defect = 0
        self._version_before_reencoding = 0
        self._released_stores: list[contextlib.AsyncExitStack] = []

    @classmethod
    async def create(cls, config: NodeConfig, workload: Workload, data_directory: Path | None = None) -> Self:
        """`data_directory` replaces the node's for the operator's cached files, but not for the store."""
        operator_config = replace(config, data_directory=data_directory or config.data_directory)
        return cls(Operator(operator_config, await open_stores(config)), workload)

    async def release_store_files(self) -> None:
        """Let an embedded store's disk be unmounted. Operations wait for `reopen_store_files`."""
        self._released_stores.append(stack := contextlib.AsyncExitStack())
        if isinstance(store := self._operator.stores.control, SqliteStore):
            await stack.enter_async_context(store.release_files())

    async def reopen_store_files(self) -> None:
        await self._released_stores.pop(0).aclose()

    async def _retry(self, action: Callable[[], Awaitable[ResultT]]) -> ResultT:
        """Repeat `action` while the store is unavailable, as an operator would."""
        return await retry_while_unavailable(action, self._retry_timeout_seconds)

    async def import_catalog(self, shop_items: list[CatalogItem] | None) -> None:
        await self.get_latest_version()  # Waits for the store.
        items = self._catalog.create_items() if shop_items is None else shop_items
        await self._retry(lambda: self._operator.import_catalog(items))

    async def import_views(self, plan: FleetPlan, has_uniform_web_pages: bool = False) -> None:
        """Change only the catalog, so that every later gain of the weights comes from uploads."""
        inventory = plan.create_inventory()
        if has_uniform_web_pages:
            inventory = dataclasses.replace(inventory, item_zipf_exponent=0.0)
        views = list(generate_views(create_preferences(inventory, plan.workload)))
        await self._retry(lambda: self._operator.catalog.import_sequences("views", views))

    async def get_latest_version(self) -> int:
        return await self._retry(self._operator.get_latest_version)

    async def wait_for_publication(self) -> None:
        store = self._operator.stores.control
        value = await self._retry(lambda: store.get_value(LATEST_KEY))
        while await self._retry(lambda: store.wait_for_change(LATEST_KEY, value, _WATCH_SECONDS)) == value:
            pass

    async def publish(self) -> int:
        async def publish_once_restored() -> Manifest:
            try:
                return await self._operator.publish()
            except VersionError as error:
                raise StoreUnavailableError(str(error)) from error

        return (await self._retry(publish_once_restored)).model.version

    async def release_incompatible(self) -> int:
        manifest = await self._retry(self._operator.reencode_catalog)
        self._version_before_reencoding = manifest.parent_version
        return manifest.model.version

    async def release_defective(self) -> int:
        async def publish_negated_priors() -> Manifest:
            latest, _ = await read_parent(self._operator.config.aggregation, self._operator.stores.control)
            priors = create_initial_weights(get_layout(latest.shape).specs)
            return await self._operator.publish_weights(-priors)

        manifest = await self._retry(publish_negated_priors)
        self._version_before_defect = self._version_before_defect or manifest.parent_version
        return manifest.model.version

    async def roll_back(self) -> int:
        """Restore the version before the defective one, else before the last incompatible or latest one."""
        version = self._version_before_defect or self._version_before_reencoding
        version = version or max(await self.get_latest_version() - 1, 1)
        self._version_before_defect = self._version_before_reencoding = 0
        return (await self._retry(lambda: self._operator.roll_back(version))).model.version

    async def change_catalog(self, counts: Mapping[str, int], target: Target = "random") -> CatalogNotice:
        async with self._change_lock:
            upserts, removed_indexes, inserted_count = self._editor.create_changes(counts, target)
            removed_ids = list(map(self._catalog.inventory.get_item_id, removed_indexes))
            result = await self._retry(lambda: self._operator.apply_catalog_changes(upserts, removed_ids))
        offers = (OfferState(item.item_id, item.available, item.price, item.sale_price) for item in upserts)
        return CatalogNotice(
            get_unix_time(),
            result.revision,
            inserted_count,
            removed_indexes,
            (*offers, *map(OfferState, removed_ids)),
        )

    async def age_catalog(self, seconds: float) -> CatalogNotice:
        """Apply `seconds` of churn, but no insertion or removal: the run starts with the initial items."""
        counts = {kind: round(self._churn_rates[kind] * seconds) for kind in ("price", "stock", "image")}
        return await self.change_catalog(counts)
