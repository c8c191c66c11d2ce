"""The catalog changes of the reference fleet, and the states in which its devices return."""

import asyncio
import contextlib
import math
from dataclasses import dataclass
from random import Random

import aiohttp
from msgspec.structs import replace

from benchmarks.serving.cluster import ITEM_FIELDS, list_items_by_rank
from benchmarks.serving.verification import advance_cursor, draw_token, verify_sync_response
from splitrank.config.node import NodeConfig
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.wire import encode_message
from splitrank.runtime.secrets import SecretFiles, load_token_keys

_DAILY_CHANGE_FRACTION = 0.1
CHANGE_INTERVAL_SECONDS = 2.0


@dataclass(frozen=True)
class CursorHistory:
    fill_cursors: list[SyncRequest]  # After each sync of a new installation, until its library is full.
    revisions: list[int]  # Evenly spread over the last day, newest first.


class CatalogChanger:
    """Reprices items through the admin API. An item's chance falls with the square root of its sales rank."""

    def __init__(self, config: NodeConfig, item_count: int) -> None:
        self.config = config
        self._items = list_items_by_rank(item_count)
        self._item_count = item_count
        self._rng = Random()

    async def change_prices(self, seconds: float) -> int:
        """Apply the changes of `seconds` as one revision, and return it."""
        count = int(_DAILY_CHANGE_FRACTION * self._item_count * seconds / 86400 + self._rng.random())
        ranks = {int(self._item_count * self._rng.random() ** 2) for _ in range(max(count, 1))}
        upserts = [
            {name: getattr(item, name) for name in ITEM_FIELDS}
            | {"price": f"{float(item.price) * self._rng.uniform(0.8, 1.1):.2f}"}
            for item in map(self._items.__getitem__, ranks)
        ]
        credential = SecretFiles(self.config.secrets_directory).admin_credential.read_text()
        async with (
            aiohttp.ClientSession(
                headers={"Authorization": f"Bearer {credential}"}, raise_for_status=True
            ) as session,
            session.post(
                f"{self.config.admin_url}/v1/catalog/changes", json={"upserts": upserts}, ssl=False
            ) as response,
        ):
            return int((await response.json())["revision"])

    async def change_prices_of_a_day(self, revision_count: int = 240) -> list[int]:
        return [await self.change_prices(86400 / revision_count) for _ in range(revision_count)][::-1]

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CHANGE_INTERVAL_SECONDS)
            with contextlib.suppress(aiohttp.ClientError):  # The store may be electing a leader.
                await self.change_prices(CHANGE_INTERVAL_SECONDS)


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
