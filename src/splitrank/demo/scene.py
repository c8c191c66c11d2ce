"""One shopper skips three sneakers and lingers on a rain jacket, on a real device."""

import asyncio
import contextlib
import re
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from splitrank.catalog.item import CatalogItem
from splitrank.device.connection import Connection
from splitrank.device.device import Device
from splitrank.device.runner import ClientRunner
from splitrank.device.storage import MemoryStorage
from splitrank.device.tiles import Tile
from splitrank.device.transport import Transport
from splitrank.errors import SplitRankError
from splitrank.protocol.items import CATEGORY_SEPARATOR
from splitrank.protocol.tokens import issue_token
from splitrank.runtime.secrets import load_token_keys
from splitrank.simulation.fleet.plan import FleetPlan
from splitrank.simulation.fleet.snapshots import LibraryDownloader

SKIP_COUNT = 3
DWELL_SECONDS = 9
SHOWN_TILE_COUNT = 12
_MAX_SCROLLED_TILE_COUNT = 2000
_SKIP_KEYWORDS = ("sneaker", "trainer", "shoe", "footwear", "boot")
_DWELL_KEYWORDS = ("rain jacket", "raincoat", "jacket", "coat", "outerwear", "hoodie")
_MIN_ITEM_COUNT = 2  # One to skip and one to dwell on.


@dataclass(frozen=True, slots=True)
class ProductGroup:
    name: str
    item_ids: tuple[str, ...]  # Best seller first.


@dataclass(frozen=True, slots=True, kw_only=True)
class Scene:
    """`before` and `after` are the next SHOWN_TILE_COUNT tiles, without and with the events.

    If fewer are left in this session, they are the first tiles of the next one.
    """

    skipped: list[Tile]
    dwelled: Tile
    before: list[Tile]
    after: list[Tile]
    rerank_seconds: float  # From the last event to the next SHOWN_TILE_COUNT tiles.

    def count_tiles(self, group: ProductGroup) -> tuple[int, int]:
        """Return the number of the group's tiles before and after."""
        item_ids = set(group.item_ids)
        before, after = (
            sum(tile.item_id in item_ids for tile in tiles) for tiles in (self.before, self.after)
        )
        return before, after


def _find_group(items: Sequence[CatalogItem], keywords: Sequence[str], min_count: int) -> ProductGroup:
    """Prefer a category named like a keyword, then titles, then the largest category, then any items."""
    categories = [name for name, _ in Counter(item.category for item in items).most_common() if name]

    def select_category(category: str) -> ProductGroup:
        name = category.rpartition(CATEGORY_SEPARATOR)[2].lower()
        return ProductGroup(name, tuple(item.item_id for item in items if item.category == category))

    def list_groups() -> Iterator[ProductGroup]:
        for keyword in keywords:
            pattern = re.compile(rf"\b{keyword}", re.IGNORECASE)
            yield from map(select_category, filter(pattern.search, categories))
            yield ProductGroup(
                f"{keyword}s", tuple(item.item_id for item in items if pattern.search(item.title))
            )
        yield from map(select_category, categories[:1])

    fallback = ProductGroup("products", tuple(item.item_id for item in items[: min_count - 1]))
    return next((group for group in list_groups() if len(group.item_ids) >= min_count), fallback)


def choose_groups(items: Sequence[CatalogItem]) -> tuple[ProductGroup, ProductGroup]:
    """Return the catalog's closest products to sneakers and to rain jackets."""
    if len(items) < _MIN_ITEM_COUNT:
        raise SplitRankError(f"the demo needs at least {_MIN_ITEM_COUNT} products, got {len(items)}")
    items = sorted(items, key=lambda item: item.sales_rank or len(items))
    dwelled = _find_group(items, _DWELL_KEYWORDS, 2)
    if len(items) - len(dwelled.item_ids) < SKIP_COUNT:
        dwelled = ProductGroup("products", dwelled.item_ids[:1])
    dwelled_ids = set(dwelled.item_ids)
    others = [item for item in items if item.item_id not in dwelled_ids]
    return _find_group(others, _SKIP_KEYWORDS, SKIP_COUNT + 1), dwelled


def list_demo_orders(*groups: ProductGroup) -> list[str]:
    """The feed omits ordered items, so a small group has no order."""
    return [
        item_id
        for group in groups
        if len(group.item_ids) > SHOWN_TILE_COUNT
        for item_id in group.item_ids[:2]
    ]


class _CutConnection(Connection):
    async def connect(self) -> None:
        raise OSError("the network is unreachable")


class DemoPhone:
    """A shopper who has bought from both groups, so that her slate holds both."""

    def __init__(self, plan: FleetPlan, skipped: ProductGroup, dwelled: ProductGroup) -> None:
        self._plan = plan
        self._skipped_ids, self._dwelled_ids = set(skipped.item_ids), set(dwelled.item_ids)
        orders = list_demo_orders(skipped, dwelled)
        self._token = issue_token(load_token_keys(plan.token_keys_path), "demo", recent_orders=orders)

    def _launch_app(self, storage: MemoryStorage) -> Device:
        device = Device(gateways=self._plan.gateways, token=self._token, storage=storage)
        device.start_session()
        return device

    async def play_online(self) -> Scene:
        downloader = LibraryDownloader(self._plan)
        await downloader.fill_library()
        await downloader.sync_once(self._token)
        self._records = downloader.storage.load()
        return self._play_scene(self._launch_app(MemoryStorage(self._records)))

    async def play_offline(self) -> Scene:
        """Restart the app from the storage that `play_online` had before its events, without a network."""
        device = self._launch_app(MemoryStorage(self._records))
        transport = Transport(create_connection=_CutConnection, create_socket=None)
        with contextlib.closing(ClientRunner(device.client, transport)):
            await asyncio.sleep(0.1)  # Lets the sync fail.
            return self._play_scene(device)

    def _scroll_to_groups(self, device: Device) -> tuple[list[Tile], Tile]:
        """Return the tiles to skip and to dwell on. Other tiles replace a group that the pool lacks."""
        skipped: list[Tile] = []
        dwelled: list[Tile] = []
        others: list[Tile] = []
        while (len(skipped) < SKIP_COUNT or not dwelled) and len(others) < _MAX_SCROLLED_TILE_COUNT:
            tiles = device.get_next_tiles(1)
            if not tiles:
                break
            if tiles[0].item_id in self._skipped_ids:
                skipped += tiles
            elif tiles[0].item_id in self._dwelled_ids:
                dwelled += tiles
            else:
                others += tiles
        if not (dwelled or others or skipped):
            raise SplitRankError("the slate is empty; the demo needs products without a `regions` value")
        dwelled_tile = (dwelled or others or skipped).pop(0)
        return (skipped or others)[:SKIP_COUNT], dwelled_tile

    def _play_scene(self, device: Device) -> Scene:
        """A second device with the same storage scrolls as far without reacting; it gives `before`."""
        passive_device = self._launch_app(MemoryStorage(self._records))
        self._scroll_to_groups(passive_device)
        skipped, dwelled = self._scroll_to_groups(device)
        before = passive_device.get_next_tiles(SHOWN_TILE_COUNT)
        if len(before) < SHOWN_TILE_COUNT:
            for each_device in (passive_device, device):
                each_device.end_session()
                each_device.start_session()
            before = passive_device.get_next_tiles(SHOWN_TILE_COUNT)
        for tile in skipped:
            device.record_skip(tile)
        start_time = time.perf_counter()
        device.record_dwell(dwelled, 1000 * DWELL_SECONDS)
        next_tiles = device.get_next_tiles(SHOWN_TILE_COUNT)
        rerank_seconds = time.perf_counter() - start_time
        return Scene(
            skipped=skipped,
            dwelled=dwelled,
            before=before,
            after=next_tiles,
            rerank_seconds=rerank_seconds,
        )
