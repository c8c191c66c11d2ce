"""Random requests, updates and imports give the responses and tiles of a model of the manual."""

import asyncio
import json
from contextlib import asynccontextmanager
from functools import partial

import msgspec
import pytest

from fixtures.catalog import CatalogUnderTest, open_catalog, pause_build
from fixtures.catalog_histories import PRODUCT_IDS, SKUS, RandomShop
from fixtures.catalog_model import is_running
from fixtures.seeds import list_seeds
from splitrank.admin.catalog_api import CatalogChangesBody
from splitrank.catalog.differences import create_change, list_operations
from splitrank.catalog.item import CatalogError
from splitrank.catalog.patches import describe_item
from splitrank.catalog.readers.file_imports import ImportChecks, WholeFileImport
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.readers.options import CatalogOptions
from splitrank.catalog.readers.partial_files import read_partial_catalog
from splitrank.catalog.writer import CatalogWriter
from splitrank.store.sqlite import SqliteStore

REGRESSION_SEEDS = (
    *(46, 53, 54, 130, 182, 232, 283, 309, 461, 1053, 1105, 3303),
    *(1423, 1603, 2509, 3458, 6439, 8166, 9449, 9490, 9616, 9997, 14445, 15248),
)


def read_price(offer):
    sale_price = is_running((offer.sale_start, offer.sale_end)) and offer.sale_price
    return float(sale_price or offer.price or 0), offer.currency


class WriterDriver:
    """It calls the writers as the admin API and the commands do."""

    def __init__(self, catalog, directory):
        self._catalog, self._directory = catalog, directory
        self._command_writer = CatalogWriter(catalog.store, directory / "command")

    def _write_file(self, content, file_format):
        (path := self._directory / f"products.{file_format}").write_bytes(content)
        return path

    async def send_changes(self, body):
        change = msgspec.json.decode(json.dumps(body), type=CatalogChangesBody).create_change()
        return msgspec.to_builtins(await self._catalog.writer.submit_change(change))

    async def fetch_item(self, item_id):
        return describe_item((await self._catalog.writer.find_items([item_id]))[item_id])

    async def set_recall(self, name, *, is_recalled):
        await self._catalog.writer.set_recalls([name], is_recalled=is_recalled)

    async def update_catalog(self, content, file_format, source_version):
        writer, loop = self._catalog.writer, asyncio.get_running_loop()

        def find_items(item_ids, skus=()):
            return asyncio.run_coroutine_threadsafe(writer.find_products(item_ids, skus), loop).result()

        path, layout = self._write_file(content, file_format), await writer.get_file_layout()
        try:
            file = await asyncio.to_thread(read_partial_catalog, path, CatalogOptions(), find_items, layout)
            operations = list_operations(file.create_patches(), file.list_removed_ids(), source_version)
            return await writer.submit_change(create_change(operations))
        except CatalogError:
            return None

    @asynccontextmanager
    async def run_import(self, file, *, is_prepared):
        """The body runs after the comparison with the catalog if `is_prepared`, and otherwise before it."""
        writer = self._command_writer
        catalog = read_catalog(self._write_file(file.content, file.file_format))
        source = WholeFileImport(catalog, ImportChecks(allows_shrink=True))
        import_items = partial(writer.import_items, source, source_version=file.source_version)
        if is_prepared:
            async with pause_build(import_items):
                yield
        else:
            async with writer.start_import():
                yield
                await import_items()
        await writer.set_file_layout(source.file_layout)

    async def fetch_tiles(self, region):
        items = await self._catalog.get_served_items(region=region)
        return {item_id: (each.display.title, *read_price(each.offer)) for item_id, each in items.items()}


class StoredItemDriver(WriterDriver):
    """It reads the tiles from the stored items, which takes a fifth of the time."""

    async def fetch_tiles(self, region):
        items = await self._catalog.writer.find_products((*PRODUCT_IDS, *SKUS), ())
        offers = ((each, each.resolve_offer(region)) for each in items)
        return {item.item_id: (item.title, *read_price(offer)) for item, offer in offers if offer.available}


@pytest.mark.parametrize("seed", list_seeds(24))
async def test_random_history_gives_the_results_of_the_model(tmp_path, seed):
    async with open_catalog(tmp_path) as catalog:
        await run_history(seed, WriterDriver(catalog, tmp_path))


@pytest.mark.parametrize("seed", list_seeds(0, regression_seeds=REGRESSION_SEEDS))
async def test_random_history_stores_the_items_of_the_model(tmp_path, seed):
    catalog = CatalogUnderTest(SqliteStore(tmp_path / "store.sqlite3"), tmp_path)
    try:
        await run_history(seed, StoredItemDriver(catalog, tmp_path))
    finally:
        await catalog.store.close()


async def run_history(seed, driver):
    shop = RandomShop(seed, driver)
    try:
        await shop.run_history(round_count=4)
    finally:
        print(*shop.trace, sep="\n")
