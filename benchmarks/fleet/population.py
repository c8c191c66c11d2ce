"""The reference fleet's catalog, and what its returning devices hold."""

import asyncio
import contextlib
import csv
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from operator import attrgetter
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.serving.cluster import ITEM_FIELDS, list_items_by_rank, pin_command
from benchmarks.serving.history import CHANGE_INTERVAL_SECONDS, CatalogChanger, record_history
from splitrank.catalog.item import CatalogItem
from splitrank.config.node import NodeConfig, load_node_config
from splitrank.membership.probes import is_gateway_ready
from splitrank.protocol.datagrams import TICKETS_HEADER, TICKETS_QUERY, parse_tickets
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.messages import MAX_PACK_BYTES, SYNC_PATH, SyncRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import issue_token
from splitrank.protocol.wire import encode_message
from splitrank.runtime.secrets import SecretFiles, load_token_keys

_RELATED_ITEM_COUNT = 16


class Population(msgspec.Struct, kw_only=True, rename="pascal"):
    gateway_urls: list[str]  # Those that the app is configured with.
    authority_certificate: bytes
    token_key_id: int
    token_key: bytes
    item_keys: bytes  # By sales rank.
    first_sync: bytes  # The SyncRequest of a new installation.
    full_library_sync: bytes
    revisions: list[int]  # Evenly spread over the last day, newest first.
    revisions_per_sync: int
    sync_interval_seconds: float
    tickets_query: str  # Empty if the cluster offers no datagrams.
    tickets: bytes  # They name the address of the preparing machine, and so make a device's address new.
    ticket_unix_time: float


async def run_command(*command: object, cores: Sequence[int] = ()) -> None:
    process = await asyncio.create_subprocess_exec(*pin_command(command, cores), stdout=sys.stderr)
    try:
        if await process.wait():
            raise RuntimeError(f"{command} exited with code {process.returncode}")
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()


class OperatorCommands:
    """Runs the `splitrank` command of this installation, or of release 0.2.0 at `python`."""

    def __init__(self, config_path: Path, python: Path | None = None, cores: Sequence[int] = ()) -> None:
        self.config = load_node_config(config_path)
        self.is_release = python is not None
        self._config_path = config_path
        self._executable = Path(python or sys.executable).with_name("splitrank")
        self._cores = cores

    async def run(self, *arguments: object) -> None:
        await run_command(self._executable, *arguments, "--config", self._config_path, cores=self._cores)

    async def release_feature_space(self) -> None:
        """Return once the version is published. At a low priority, the command takes long to exit."""
        command = pin_command(
            [self._executable, "catalog", "reencode", "--config", self._config_path], self._cores
        )
        process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
        try:
            await process.stdout.readuntil(b"Published version")
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()

    async def import_rows(
        self, command: str, header: Sequence[str], rows: Iterable[Sequence[object]]
    ) -> None:
        with tempfile.NamedTemporaryFile("w", newline="", suffix=".csv") as file:
            csv.writer(file).writerows([header, *rows])
            file.flush()
            await self.run("catalog", command, file.name)


def _draw_related_pairs(items: Sequence[CatalogItem]) -> Iterator[tuple[str, str]]:
    """Give each of the best tenth of `items` related items of its category, drawn in proportion to 1/rank."""
    generator, indexes_by_category = np.random.default_rng(0), defaultdict(list)
    for index, item in enumerate(items):
        indexes_by_category[item.category].append(index)
    for indexes in map(np.array, indexes_by_category.values()):
        sources, weights = indexes[indexes < len(items) // 10], 1 / (indexes + 1)
        draws = generator.choice(indexes, (len(sources), 4 * _RELATED_ITEM_COUNT), p=weights / weights.sum())
        for source, row in zip(sources.tolist(), draws.tolist(), strict=True):
            for target in [each for each in dict.fromkeys(row) if each != source][:_RELATED_ITEM_COUNT]:
                yield items[source].item_id, items[target].item_id


async def prepare_population(commands: OperatorCommands, item_count: int) -> Population:
    """Import the catalog into an empty cluster, and apply a day of changes."""
    items = list_items_by_rank(item_count)
    await commands.import_rows("import", ITEM_FIELDS, map(attrgetter(*ITEM_FIELDS), items))
    await commands.import_rows("import-related", ("item_id", "related_item_id"), _draw_related_pairs(items))
    revisions = await CatalogChanger(commands.config, item_count).apply_past_day()
    await commands.run("publish")  # A returning device holds the previous version.
    while not await is_gateway_ready(commands.config):
        await asyncio.sleep(0.2)
    return await record_population(commands.config, items, revisions, is_release=commands.is_release)


async def _fetch_tickets(config: NodeConfig, request: SyncRequest) -> bytes:
    """A new cluster answers syncs a moment before it has a ticket key."""
    url = f"{config.get_gateway_address(config.address).url}{SYNC_PATH}?{TICKETS_QUERY}"
    async with asyncio.timeout(60), aiohttp.ClientSession() as session:
        while True:
            async with session.post(url, data=encode_message(request), ssl=False) as response:
                if header := response.headers.get(TICKETS_HEADER):
                    return b"".join(map(b"".join, parse_tickets(header)))
            await asyncio.sleep(0.2)


async def record_population(
    config: NodeConfig,
    items: Sequence[CatalogItem],
    revisions: list[int] | None = None,
    *,
    is_release: bool = False,
) -> Population:
    """`is_release` means a cluster of 0.2.0, which has neither datagrams nor compact syncs."""
    history, files = await record_history(config, revisions), SecretFiles(config.secrets_directory)
    token_keys = load_token_keys(files.token_keys)
    cursor = replace(history.fill_cursors[-1], token=parse_token(issue_token(token_keys, "population")))
    tickets = b"" if is_release else await _fetch_tickets(config, cursor)
    capabilities = {} if is_release else {"accepts_compact": True, "max_pack_bytes": MAX_PACK_BYTES}
    return Population(
        gateway_urls=[config.get_gateway_address(node).url for node in config.nodes],
        authority_certificate=files.ca_certificate.read_bytes(),
        token_key_id=token_keys.active_key_id,
        token_key=token_keys.keys[token_keys.active_key_id],
        item_keys=b"".join(compute_item_key(item.item_id) for item in items),
        first_sync=encode_message(SyncRequest(token=b"", **capabilities)),
        full_library_sync=encode_message(replace(cursor, **capabilities)),
        revisions=history.revisions,
        revisions_per_sync=int(config.gateway.sync_interval_seconds / CHANGE_INTERVAL_SECONDS),
        sync_interval_seconds=config.gateway.sync_interval_seconds,
        tickets_query=f"?{TICKETS_QUERY}" if tickets else "",
        tickets=tickets,
        ticket_unix_time=time.time(),
    )
