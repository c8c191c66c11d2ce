"""The catalog changes of the reference fleet, and the states in which its devices return."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from random import Random
from typing import Any

import aiohttp
import msgspec
from msgspec.structs import replace

from benchmarks.serving.cluster import FIRST_ITEM_ID, ITEM_FIELDS, REPOSITORY, create_catalog
from benchmarks.serving.verification import advance_cursor, draw_token, verify_sync_response
from splitrank.catalog.item import CatalogItem
from splitrank.config.node import NodeConfig
from splitrank.protocol.messages import MAX_PACK_BYTES, SYNC_PATH, SyncRequest
from splitrank.protocol.wire import encode_message
from splitrank.runtime.secrets import SecretFiles, load_token_keys
from splitrank.simulation.shop.changes import CatalogEditor
from splitrank.simulation.workload import load_workload

_DAILY_REVISION_COUNT = 120
CHANGE_INTERVAL_SECONDS = 2.0
_FIRST_REQUEST = SyncRequest(token=b"", max_pack_bytes=MAX_PACK_BYTES)
_POLL_SECONDS = 0.1


@dataclass(frozen=True)
class CursorHistory:
    fill_cursors: list[SyncRequest]  # After each sync of a new installation, until its library is full.
    revisions: list[int]  # Evenly spread over the last day, newest first.


async def call_admin_api(config: NodeConfig, method: str, path: str, body: object) -> Any:
    headers = {
        "Authorization": f"Bearer {SecretFiles(config.secrets_directory).admin_credential.read_text()}"
    }
    async with (
        aiohttp.ClientSession(headers=headers, raise_for_status=True) as session,
        session.request(method, config.admin_url + path, json=body, ssl=False) as response,
    ):
        return await response.json(content_type=None)


class CatalogChanger:
    """Makes the changes of workloads/reference-fleet.toml through the admin API."""

    def __init__(
        self, config: NodeConfig, item_count: int, create_offers: Callable[[CatalogItem], dict[str, Any]]
    ) -> None:
        self.config = config
        self._create_offers = create_offers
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
                {name: getattr(item, name) for name in (*ITEM_FIELDS, "available")}
                | ({"offers": offers} if (offers := self._create_offers(item)) else {})
                for item in upserts
            ],
            "removed_item_ids": [str(FIRST_ITEM_ID + index) for index in removed_indexes],
        }

    async def _apply_changes(self, changes: dict[str, list[object]]) -> int:
        return int((await call_admin_api(self.config, "POST", "/v1/catalog/changes", changes))["revision"])

    async def apply_past_changes(self, remaining_days: float) -> list[int]:
        """Apply the day of changes that precedes those of `run`, except for its last `remaining_days`.

        Return their revisions, newest first. The next call continues from there.
        """
        count = len(self._past_changes) - round(remaining_days * _DAILY_REVISION_COUNT)
        return [await self._apply_changes(self._past_changes.pop(0)) for _ in range(count)][::-1]

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CHANGE_INTERVAL_SECONDS)
            with contextlib.suppress(aiohttp.ClientError):  # The store may be electing a leader.
                await self._apply_changes(self._draw_changes(CHANGE_INTERVAL_SECONDS))


async def record_history(config: NodeConfig, revisions: list[int] | None = None) -> CursorHistory:
    """Fill one library. Without `revisions`, devices return with the current revision."""
    url = f"{config.get_gateway_address(config.address).url}{SYNC_PATH}"
    token_keys, rng = load_token_keys(SecretFiles(config.secrets_directory).token_keys), Random(0)
    cursors, total_block_count, detail_lag = [_FIRST_REQUEST], math.inf, 0
    async with asyncio.timeout(120), aiohttp.ClientSession() as session:
        while cursors[-1].vector_block_count < total_block_count or detail_lag:
            await asyncio.sleep(_POLL_SECONDS)  # Packs are encoded meanwhile.
            request = replace(cursors[-1], token=draw_token(token_keys, rng, 1))
            async with session.post(url, data=encode_message(request), ssl=False) as reply:
                if reply.status != 200:  # Another worker may have been ready first.
                    continue
                response = verify_sync_response(request, await reply.read())
            if response.catalog_revision >= max(revisions or [0]):
                cursors.append(advance_cursor(request, response))
                total_block_count, detail_lag = response.total_block_count, response.detail_lag
    return CursorHistory(cursors[1:], revisions or [cursors[-1].catalog_revision])
