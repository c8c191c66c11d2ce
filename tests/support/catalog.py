"""A catalog writer and replica on one store, observed through the slates that a device would decode."""

import asyncio
from contextlib import asynccontextmanager
from typing import NamedTuple

from splitrank.catalog.item import CatalogItem
from splitrank.catalog.replica import CatalogReplica
from splitrank.catalog.writer import CatalogWriter
from splitrank.protocol.digests import compute_digest, compute_item_key
from splitrank.protocol.groups import (
    DisplayFields,
    compute_server_scores,
    decode_display_block,
    decode_groups,
)
from splitrank.protocol.tokens import TokenClaims
from splitrank.store.sqlite import SqliteStore
from tests.support.waiting import wait_until

STYLES = ("Classic Heritage", "Sport Active", "Vintage Retro", "Rugged Trail")


class SlateItem(NamedTuple):
    item_number: int
    server_score: int
    vector: bytes
    display: DisplayFields


def create_item(index, **fields):
    defaults = {
        "item_id": f"item-{index}",
        "title": f"{STYLES[index // 20 % 4]} Product {index}",
        "category": f"Shop > Category {index % 20}",
        "brand": f"Brand {index % 7}",
        "price": f"{10 + index % 90}.00",
        "image": f"https://images.example/{index}.jpg",
        "sales_rank": index + 1,
    }
    return CatalogItem(**defaults | fields)


def create_items(count):
    return [create_item(index) for index in range(count)]


def create_claims(device="device", region="", orders=()):
    order_keys = b"".join(map(compute_item_key, orders))
    return TokenClaims(compute_digest(device.encode()), region.encode(), order_keys)


def decode_slate(feature_space, index, slate):
    """Return the items by identifier, in server order, after checking that none occurs twice."""
    group_scores, encoded_groups = slate
    groups = decode_groups(feature_space, b"".join(encoded_groups), len(group_scores))
    displays = [
        display
        for block, item_count in zip(groups.display_blocks, groups.item_counts, strict=True)
        for display in decode_display_block(block, item_count, index.display_dictionary)
    ]
    columns = (
        groups.items["item_number"].tolist(),
        compute_server_scores(groups, group_scores).tolist(),
        map(bytes, groups.items["vector"]),
        displays,
    )
    items = sorted(map(SlateItem._make, zip(*columns, strict=True)), key=lambda item: -item.server_score)
    items_by_id = {item.display.item_id: item for item in items}
    assert len(items_by_id) == len({item.item_number for item in items}) == len(items)
    return items_by_id


class CatalogUnderTest:
    def __init__(self, store, directory):
        self.store = store
        self.writer = CatalogWriter(store, directory / "writer")
        self.replica = CatalogReplica(store, directory / "replica")

    async def wait_for_index(self, feature_space=None):
        """Return a tag, by default the newest, and its index once the replica has the latest revision."""
        summary = await self.writer.get_summary()
        feature_space = feature_space or summary.feature_spaces[0]

        def get_current_index():
            index = self.replica.get_index(feature_space)
            return index if index and index.revision == summary.revision else None

        return feature_space, await wait_until(get_current_index)

    async def get_slates(self, count=1, feature_space=None, **claims):
        feature_space, index = await self.wait_for_index(feature_space)
        slates = (index.build_slate(create_claims(**claims), counter) for counter in range(count))
        return [decode_slate(feature_space, index, slate) for slate in slates]

    async def get_served_items(self, count=40, **options):
        return {
            item_id: item
            for slate in await self.get_slates(count, **options)
            for item_id, item in slate.items()
        }


@asynccontextmanager
async def open_catalog(directory, items=None, store=None):
    catalog = CatalogUnderTest(store or SqliteStore(directory / "store.sqlite3"), directory)
    task = asyncio.create_task(catalog.replica.run())
    try:
        if items is not None:
            await catalog.writer.import_items(items)
        yield catalog
        assert not task.done(), task.exception()
    finally:
        task.cancel()
        await asyncio.wait([task])
        if store is None:
            await catalog.store.close()
