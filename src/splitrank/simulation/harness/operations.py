"""The operator's part in a run. Its worker is on the servers' cores, so batch jobs count as server work."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Self, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.admin.operator import Operator
from splitrank.catalog.item import CatalogItem
from splitrank.config.node import NodeConfig
from splitrank.membership.connections import open_stores
from splitrank.model.weights import create_initial_weights
from splitrank.simulation.fleet.catalog_view import CatalogNotice
from splitrank.simulation.fleet.plan import create_catalog
from splitrank.simulation.sampling import create_generator
from splitrank.simulation.workload import Target, Workload
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.sqlite import SqliteStore

ResultT = TypeVar("ResultT")

_RETRY_SECONDS = 0.5
_MIN_RETRY_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 0.02


class Operations:
    """Each release method returns the version that it published."""

    def __init__(self, operator: Operator, workload: Workload) -> None:
        self._operator = operator
        self._retry_timeout_seconds = (
            workload.run.duration_s + workload.run.drain_s + _MIN_RETRY_TIMEOUT_SECONDS
        )
        self._catalog = create_catalog(workload)
        self._generator = create_generator(workload.run.seed, "operations")
        inventory = self._catalog.inventory
        self._next_reserve_index = inventory.listed_count
        self._is_listed = np.arange(len(inventory.categories)) < inventory.listed_count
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
        deadline = time.monotonic() + self._retry_timeout_seconds
        while True:
            try:
                return await action()
            except StoreUnavailableError:
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(_RETRY_SECONDS)

    async def import_catalog(self, shop_items: list[CatalogItem] | None) -> None:
        await self.get_latest_version()  # Waits for the store.
        items = self._catalog.create_items() if shop_items is None else shop_items
        await self._retry(lambda: self._operator.import_catalog(items))

    async def get_latest_version(self) -> int:
        return await self._retry(self._operator.get_latest_version)

    async def wait_for_publication(self) -> None:
        version = await self.get_latest_version()
        while await self.get_latest_version() == version:
            await asyncio.sleep(_POLL_SECONDS)

    async def publish(self) -> int:
        return (await self._retry(self._operator.publish)).model.version

    async def release_incompatible(self) -> int:
        manifest = await self._retry(self._operator.reencode_catalog)
        self._version_before_reencoding = manifest.parent_version
        return manifest.model.version

    async def release_defective(self) -> int:
        manifest = await self._retry(lambda: self._operator.publish_weights(-create_initial_weights()))
        self._version_before_defect = self._version_before_defect or manifest.parent_version
        return manifest.model.version

    async def roll_back(self) -> int:
        """Restore the version before the defective one, else before the last incompatible or latest one."""
        version = self._version_before_defect or self._version_before_reencoding
        version = version or max(await self.get_latest_version() - 1, 1)
        self._version_before_defect = self._version_before_reencoding = 0
        return (await self._retry(lambda: self._operator.roll_back(version))).model.version

    def _select_listed(self, count: int, target: Target) -> NDArray[np.intp]:
        if target in ("hottest", "coldest"):
            order = self._catalog.inventory.popularity_order[:: 1 if target == "hottest" else -1]
            return order[self._is_listed[order]][:count].astype(np.intp)
        listed = np.flatnonzero(self._is_listed)
        return self._generator.choice(listed, min(count, len(listed)), replace=False)

    async def change_catalog(
        self,
        *,
        insertion_count: int = 0,
        removal_count: int = 0,
        repricing_count: int = 0,
        target: Target = "random",
    ) -> CatalogNotice:
        async with self._change_lock:
            removed = self._select_listed(removal_count, target)
            self._is_listed[removed] = False
            repriced = [
                replace(item, price=f"{float(item.price) * self._generator.uniform(0.85, 1.1):.2f}")
                for item in self._catalog.create_items(self._select_listed(repricing_count, "random"))
            ]
            inserted = np.arange(self._next_reserve_index, len(self._is_listed))[:insertion_count]
            self._next_reserve_index += len(inserted)
            self._is_listed[inserted] = True
            upserts = repriced + self._catalog.create_items(inserted)
            removed_ids = list(map(self._catalog.inventory.get_item_id, removed.tolist()))
            result = await self._retry(lambda: self._operator.apply_catalog_changes(upserts, removed_ids))
        return CatalogNotice(time.time(), result.revision, len(inserted), removed.tolist())
