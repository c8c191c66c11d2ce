"""The catalog changes of the reference fleet, and the states in which its devices return."""

import asyncio
import contextlib
import math
from collections import Counter
from dataclasses import dataclass
from random import Random

import aiohttp
import msgspec
from msgspec.structs import replace

from benchmarks.serving.cluster import FIRST_ITEM_ID, ITEM_FIELDS, REPOSITORY, create_catalog
from benchmarks.serving.verification import advance_cursor, draw_token, verify_sync_response
from splitrank.config.node import NodeConfig
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.wire import encode_message
from splitrank.runtime.secrets import SecretFiles, load_token_keys
from splitrank.simulation.shop.changes import CatalogEditor
from splitrank.simulation.workload import load_workload

_DAILY_REVISION_COUNT = 120
CHANGE_INTERVAL_SECONDS = 2.0


@dataclass(frozen=True)
class CursorHistory:
    fill_cursors: list[SyncRequest]  # After each sync of a new installation, until its library is full.
    revisions: list[int]  # Evenly spread over the last day, newest first.


class CatalogChanger:
    """Makes the changes of workloads/reference-fleet.toml through the admin API."""

    def __init__(self, config: NodeConfig, item_count: int) -> None:
        self.config = config
        workload = load_workload(REPOSITORY / "workloads" / "reference-fleet.toml")
        self._editor = CatalogEditor(create_catalog(item_count), workload)
        self._weights = msgspec.structs.asdict(workload.catalog.churn_weights)
        self._change_rate = workload.catalog.churn_fraction_per_sim_hour * item_count / 3600
        self._rng = Random(0)
        self._past_changes = [
            self._draw_changes(86400 / _DAILY_REVISION_COUNT) for _ in range(_DAILY_REVISION_COUNT)
        ]

    def _draw_changes(self, seconds: float) -> dict[str, list[object]]:
        count = max(int(self._change_rate * seconds + self._rng.random()), 1)
        kinds = self._rng.choices(list(self._weights), self._weights.values(), k=count)
        upserts, removed_indexes, _ = self._editor.create_changes(Counter(kinds), "random")
        return {
            "upserts": [
                {name: getattr(item, name) for name in (*ITEM_FIELDS, "available")} for item in upserts
            ],
            "removed_item_ids": [str(FIRST_ITEM_ID + index) for index in removed_indexes],
        }

    async def _apply_changes(self, changes: dict[str, list[object]]) -> int:
        credential = SecretFiles(self.config.secrets_directory).admin_credential.read_text()
        async with (
            aiohttp.ClientSession(
                headers={"Authorization": f"Bearer {credential}"}, raise_for_status=True
            ) as session,
            session.post(f"{self.config.admin_url}/v1/catalog/changes", json=changes, ssl=False) as response,
        ):
            return int((await response.json())["revision"])

    async def apply_past_day(self) -> list[int]:
        """Apply the changes that precede those of `run`, and return their revisions, newest first."""
        return [await self._apply_changes(changes) for changes in self._past_changes][::-1]

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CHANGE_INTERVAL_SECONDS)
            with contextlib.suppress(aiohttp.ClientError):  # The store may be electing a leader.
                await self._apply_changes(self._draw_changes(CHANGE_INTERVAL_SECONDS))


async def record_history(config: NodeConfig, revisions: list[int] | None = None) -> CursorHistory:
    """Fill one library. Without `revisions`, devices return with the current revision."""
    url = f"{config.get_gateway_address(config.address).url}{SYNC_PATH}"
    token_keys, rng = load_token_keys(SecretFiles(config.secrets_directory).token_keys), Random(0)
    cursors, total_block_count = [SyncRequest(token=b"")], math.inf
    async with asyncio.timeout(120), aiohttp.ClientSession() as session:
        while cursors[-1].vector_block_count < total_block_count:
            request = replace(cursors[-1], token=draw_token(token_keys, rng, 1))
            async with session.post(url, data=encode_message(request), ssl=False) as reply:
                if reply.status != 200:  # Another worker may have been ready first.
                    continue
                response = verify_sync_response(request, await reply.read())
            if response.catalog_revision >= max(revisions or [0]):
                cursors.append(advance_cursor(request, response))
                total_block_count = response.total_block_count
    return CursorHistory(cursors[1:], revisions or [cursors[-1].catalog_revision])
