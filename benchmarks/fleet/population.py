"""The reference fleet's catalog, and what its returning devices hold."""

import asyncio
import base64
import contextlib
import csv
import itertools
import os
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from operator import attrgetter
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.fleet.audiences import (
    FIRST_SYNC,
    Audience,
    HeldLibrary,
    fetch_tickets,
    fill_library,
    record_audiences,
)
from benchmarks.fleet.shop import SHOPS, Shop
from benchmarks.serving.cluster import ITEM_FIELDS, list_items_by_rank, pin_command
from benchmarks.serving.history import CHANGE_INTERVAL_SECONDS, CatalogChanger
from splitrank.catalog.item import CatalogItem
from splitrank.config.node import NodeConfig, load_node_config
from splitrank.protocol.datagrams import Ticket, parse_tickets
from splitrank.protocol.digests import compute_digest, compute_item_key
from splitrank.protocol.wire import encode_message
from splitrank.runtime.secrets import SecretFiles, load_token_keys

_RELATED_ITEM_COUNT = 16
_MEAN_ABSENCE_DAYS = 1 / 5


class ArmTable(msgspec.Struct, rename="pascal"):
    """With it, the generator assigns a device to an arm of one experiment."""

    name: str
    bucket_arms: bytes
    arm_count: int


class Population(msgspec.Struct, kw_only=True, rename="pascal"):
    shop_name: str
    gateway_urls: list[str]  # Those that the app is configured with.
    authority_certificate: bytes
    token_key_id: int
    token_key: bytes
    item_keys: bytes  # By sales rank.
    first_sync: bytes  # The SyncRequest of a new installation.
    audiences: list[Audience]
    arm_tables: list[ArmTable]
    revoked_device_ids: list[bytes]
    device_records: dict[str, dict[str, bytes]]  # The storage of a returning SDK device, by region.
    revisions: list[int]  # Evenly spread over the last day, newest first.
    revisions_per_sync: int
    sync_interval_seconds: float
    tickets: bytes  # They name the address of the preparing machine, and so make a device's address new.
    ticket_unix_time: float

    def list_tickets(self) -> list[Ticket]:
        return parse_tickets(base64.urlsafe_b64encode(self.tickets).decode())


def get_tools_environment(executable: Path) -> dict[str, str]:
    """Return the variables that select the etcd of the checkout whose `.venv` has `executable`, if any."""
    return {"PATH": f"{executable.parents[2] / '.tools' / 'bin'}{os.pathsep}{os.environ['PATH']}"}


async def run_command(executable: Path, *arguments: object, cores: Sequence[int] = ()) -> None:
    command = pin_command([executable, *arguments], cores)
    environment = os.environ | get_tools_environment(executable)
    process = await asyncio.create_subprocess_exec(*command, stdout=sys.stderr, env=environment)
    try:
        if await process.wait():
            raise RuntimeError(f"{command} exited with code {process.returncode}")
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()


class OperatorCommands:
    """Runs the `splitrank` command of this installation, or of the one with the interpreter `python`."""

    def __init__(self, config_path: Path, python: Path | None = None, cores: Sequence[int] = ()) -> None:
        self.config = load_node_config(config_path)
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
        self, command: str, header: Sequence[str], rows: Iterable[Sequence[object]], *options: str
    ) -> None:
        with tempfile.NamedTemporaryFile("w", newline="", suffix=".csv") as file:
            csv.writer(file).writerows(itertools.chain([header], rows))
            file.flush()
            await self.run("catalog", command, file.name, *options)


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


async def import_shop(commands: OperatorCommands, shop: Shop, items: Sequence[CatalogItem]) -> None:
    offer_columns = [
        f"offers.{region}.{name}" for region, offer in shop.create_offers(items[0]).items() for name in offer
    ]
    get_fields = attrgetter(*ITEM_FIELDS)
    rows = (
        [*get_fields(item), *itertools.chain(*map(dict.values, shop.create_offers(item).values()))]
        for item in items
    )
    await commands.import_rows("import", [*ITEM_FIELDS, *offer_columns], rows, "--new-cluster")
    await commands.import_rows("import-related", ("item_id", "related_item_id"), _draw_related_pairs(items))


async def prepare_population(commands: OperatorCommands, item_count: int, shop_name: str) -> Population:
    """Import the shop into an empty cluster, and apply a day of changes."""
    config, shop, items = commands.config, SHOPS[shop_name], list_items_by_rank(item_count)
    await import_shop(commands, shop, items)
    changer = CatalogChanger(config, item_count, shop.create_offers)
    revisions = await changer.apply_past_changes(remaining_days=_MEAN_ABSENCE_DAYS)
    libraries = await asyncio.gather(
        *(fill_library(config, each, None, revisions[0]) for each in shop.regions)
    )
    await shop.apply_settings(config, items, frozen_version=libraries[0].state.model_version)
    await commands.run("publish")  # A returning device holds the previous version.
    revisions = await changer.apply_past_changes(remaining_days=0) + revisions
    return await record_population(config, items, shop_name, revisions, libraries)


async def record_population(
    config: NodeConfig,
    items: Sequence[CatalogItem],
    shop_name: str = "simple",
    revisions: Sequence[int] = (),
    earlier_libraries: Sequence[HeldLibrary] = (),
) -> Population:
    """Without `revisions` and `earlier_libraries`, by region, devices return with the current revision."""
    shop, files = SHOPS[shop_name], SecretFiles(config.secrets_directory)
    libraries = await asyncio.gather(
        *(
            fill_library(config, region, earlier, max(revisions, default=0))
            for region, earlier in itertools.zip_longest(shop.regions, earlier_libraries)
        )
    )
    audiences = []
    for region, library in zip(shop.regions, libraries, strict=True):
        audiences += await record_audiences(config, shop, region, library.state)
    token_keys = load_token_keys(files.token_keys)
    return Population(
        shop_name=shop_name,
        gateway_urls=[config.get_gateway_address(node).url for node in config.nodes],
        authority_certificate=files.ca_certificate.read_bytes(),
        token_key_id=token_keys.active_key_id,
        token_key=token_keys.keys[token_keys.active_key_id],
        item_keys=b"".join(compute_item_key(item.item_id) for item in items),
        first_sync=encode_message(FIRST_SYNC),
        audiences=audiences,
        arm_tables=[ArmTable(each.name, each.bucket_arms, len(each.arms)) for each in shop.experiments],
        revoked_device_ids=[compute_digest(name.encode()) for name in shop.list_revoked_devices()],
        device_records={
            region.name: dict(library.records)
            for region, library in zip(shop.regions, earlier_libraries or libraries, strict=True)
        },
        revisions=list(revisions) or [libraries[0].state.catalog_revision],
        revisions_per_sync=int(config.gateway.sync_interval_seconds / CHANGE_INTERVAL_SECONDS),
        sync_interval_seconds=config.gateway.sync_interval_seconds,
        tickets=await fetch_tickets(config),
        ticket_unix_time=time.time(),
    )
