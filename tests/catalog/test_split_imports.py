"""A table that is imported in parts gives what it gives whole, also in its warnings and its refusals."""

import os
import signal
from functools import partial
from random import Random

import pytest

from fixtures.catalog import open_catalog, pause_build
from fixtures.seeds import list_seeds
from fixtures.shop_model import draw_shop, write_file
from splitrank.catalog.differences import create_change, list_operations
from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.head import read_head
from splitrank.catalog.item import CatalogError
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.readers import split_tables
from splitrank.catalog.readers.file_imports import ImportChecks, WholeFileImport, read_import
from splitrank.catalog.readers.options import CatalogOptions
from splitrank.catalog.source import KeyRange, compute_item_keys
from splitrank.catalog.writer import CatalogWriter
from splitrank.runtime.process_pool import WorkerError
from splitrank.runtime.workers import Workers, start_processes

HEADER = "item_id,title,price\n"
ROWS = [f"item-{index},Title {index},{index + 10}\n" for index in range(60)]


class Importer:
    def __init__(self, catalog, directory, monkeypatch, *, is_split, workers=None):
        self.catalog, self.warnings = catalog, []
        self._path, self._monkeypatch = directory / "products.csv", monkeypatch
        self._is_split, self._workers = is_split, workers or Workers()
        self._layout = FileLayout()

    def read_file(self, content, **checks):
        self._path.write_text(content)
        for name, size in (("BLOCK_BYTES", 1), ("PART_BYTES", 150), ("_CHUNK_ROW_COUNT", 7)):
            self._monkeypatch.setattr(split_tables, name, size if self._is_split else 1 << 30)
        checks = ImportChecks(layout=self._layout, **checks)
        source = read_import(self._path, CatalogOptions(), checks, self._workers, self.warnings.append)
        assert isinstance(source, WholeFileImport) != self._is_split
        return source

    async def import_file(self, content, **checks):
        """Return all that a user or a device can observe."""
        source = self.read_file(content, **checks)
        result = await self.catalog.writer.import_items(source)
        self._layout, summary = source.file_layout, source.summary
        counts = (result.added_count, result.updated_count, result.removed_count, result.unchanged_count)
        observed = (summary.previous_count, summary.item_count, summary.exclusion_counts, self._layout)
        return counts, observed, self.warnings, await self.describe_catalog()

    async def describe_catalog(self):
        head = await read_head(self.catalog.store)
        stored = await self.catalog.writer._builder.load_entries(head.source)
        served = [await self.catalog.get_served_items(region=region) for region in ("", "DE", "JP")]
        tiles = [
            {key: (each.item_number, each.display, each.offer) for key, each in items.items()}
            for items in served
        ]
        return head.item_count, stored, tiles


@pytest.fixture
def run_both(tmp_path, monkeypatch):
    """Return a function that runs a scenario with whole and with split files, which must give the same."""

    async def run_scenario(scenario, workers=None):
        results = []
        for is_split in (False, True):
            (directory := tmp_path / str(is_split)).mkdir()
            async with open_catalog(directory) as catalog:
                importer = Importer(catalog, tmp_path, monkeypatch, is_split=is_split, workers=workers)
                results.append(await scenario(importer))
        assert results[0] == results[1]
        return results[0]

    return run_scenario


def draw_file(random, catalog_format):
    header, *rows = write_file(draw_shop(random, catalog_format), catalog_format).splitlines(keepends=True)
    return header + "".join(random.sample(rows, len(rows)))


@pytest.mark.virtual_time
@pytest.mark.parametrize("seed", list_seeds(3))
@pytest.mark.parametrize("catalog_format", ["csv", "csv_columns", "merchant_tsv"])
async def test_random_files(run_both, catalog_format, seed):
    async def import_files(importer):
        random = Random(seed)
        contents = [draw_file(random, catalog_format) for _ in range(3)]
        return [await importer.import_file(each, allows_shrink=True) for each in (*contents, contents[-1])]

    assert (await run_both(import_files))[-1][0][:3] == (0, 0, 0)


async def test_worker_processes(run_both, tmp_path):
    async def import_files(importer):
        return [
            await importer.import_file(draw_file(Random(seed), "csv"), allows_shrink=True) for seed in (1, 2)
        ]

    with start_processes(tmp_path / "spool") as workers:
        await run_both(import_files, workers)
        assert not [*(tmp_path / "spool").iterdir()]


@pytest.mark.parametrize(
    "content",
    [
        pytest.param(HEADER + "".join(ROWS) + 'a,A,1.299\nb,B,"9,50"\n', id="separator of another part"),
        pytest.param(HEADER + "".join(ROWS) + "a,A,5 EUR\nb,,6\nc,,7\n", id="rare currency, and blank items"),
        pytest.param("item_id\n" + "".join(f"{index}\n" for index in range(90)), id="identifiers alone"),
        pytest.param(
            "id,item_group_id,title,price\n"
            + "".join(f"{i + 1}, {i // 3 + 100}.0,T{i},5\n" for i in range(60)),
            id="spellings of a group",
        ),
        pytest.param(
            "item_id,sku,title\n" + "".join(f"p{index},p{index + 1},T\n" for index in range(60)),
            id="SKU that is another part's item",
        ),
    ],
)
async def test_file_whose_parts_depend_on_each_other(run_both, content):
    await run_both(lambda importer: importer.import_file(content))


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (HEADER + "".join(ROWS[:50]), "looks truncated"),
        (HEADER + "".join(ROWS[::3]), "would replace 61"),
        (HEADER + "".join(ROWS) + "123,A,125\n", "looks like the stored '00123'"),
        (HEADER + "".join(ROWS) + "00123,A,12", "start of the stored price"),
        (HEADER + "".join(ROWS) + "a,A,1.299\n", "line 62: price '1.299' is ambiguous"),
        (HEADER + "".join(ROWS) + 'a,A,1.299\nb,B,"9,50"\nc,C,9.50\n', "ambiguous"),
        (HEADER + "".join(ROWS) + "item-3,Other,5\n", "line 62: .* already on line 5"),
        (HEADER + "".join(ROWS) + ",A,5\n", "line 62: item_id is empty"),
        (HEADER + "".join(ROWS) + "a,A,5 EUR\nb,B,5 USD\nc,C,$5\n", "no currency code"),
        ("id,price\n" + "".join(f"new-{index},5\n" for index in range(70)), "70 new items"),
        ("id,title,stock\n" + "".join(f"item-{index},A,0\n" for index in range(60)), "at least 1 item"),
        (
            "id,title,vector\n" + "".join(f"item-{i},A,[{'1 ' * (1 + (i == 7))}]\n" for i in range(60)),
            "vector must",
        ),
        ("id,colour\n" + "".join(f"item-{index},red\n" for index in range(60)), "only the identifier"),
    ],
    ids=lambda value: "" if "\n" in value else value,
)
@pytest.mark.virtual_time
async def test_refusal_changes_nothing(run_both, content, cause):
    async def import_files(importer):
        await importer.import_file(HEADER + "".join(ROWS) + "00123,A,125\n")
        with pytest.raises(CatalogError, match=cause):
            await importer.import_file(content)
        return await importer.describe_catalog()

    await run_both(import_files)


async def test_parts_of_a_first_import_have_one_embedding_version(tmp_path, monkeypatch):
    async with open_catalog(tmp_path) as catalog:
        importer = Importer(catalog, tmp_path, monkeypatch, is_split=True)
        keys = compute_item_keys(item_ids := [f"item-{index}" for index in range(60)])
        rows = (f"{name},A,[1 2],v{key >> 63}\n" for name, key in zip(item_ids, keys.tolist(), strict=True))
        source = importer.read_file("id,title,vector,embedding_version\n" + "".join(rows))
        monkeypatch.setattr(
            type(source._table),
            "list_key_ranges",
            lambda _: [KeyRange(0, 2**63 - 1), KeyRange(2**63, 2**64 - 1)],
        )
        with pytest.raises(CatalogError, match="embedding_version"):
            await catalog.writer.import_items(source)


@pytest.mark.parametrize("source_version", [None, 5])
async def test_changes_during_the_import(run_both, tmp_path, source_version):
    header = "item_id,sku,title,price\n"
    rows = [f"item-{index // 2},S{index},Title,{index + 10}\n" for index in range(60)]

    async def change_items(importer):
        await importer.import_file(header + "".join(rows[:40]))
        source = importer.read_file(header + "".join(rows[4:]).replace("Title", "New"))
        writer, other = importer.catalog.writer, CatalogWriter(importer.catalog.store, tmp_path)
        async with pause_build(partial(other.import_items, source)):
            upserts = [
                ItemPatch(name, {"price": "1"}) for name in ("item-0", "item-5", "S13", "S51", "item-28")
            ]
            operations = list_operations(upserts, ["item-7", "item-29"], source_version)
            await writer.submit_change(create_change(operations, allows_skus=True))
            await writer.set_recalls(["S44"], is_recalled=True)
        return await importer.describe_catalog()

    _, _, (tiles, *_) = await run_both(change_items)
    assert {key for key, (_, _, offer) in tiles.items() if offer.price == "1"} == {
        "item-5",
        "item-6",
        "item-25",
        "item-28",
    }
    assert tiles.keys() == {f"item-{index}" for index in {*range(2, 29)} - {7, 22}}
    assert {display.title for _, display, _ in tiles.values()} == {"New"}


def kill_process(_shared, _argument):
    os.kill(os.getpid(), signal.SIGKILL)


def test_killed_worker_is_an_error(tmp_path):
    with start_processes(tmp_path) as workers, pytest.raises(WorkerError, match="killed"):
        [*workers.map_tasks(kill_process, None, range(3))]


@pytest.mark.parametrize("block_bytes", [1, 1 << 30])
@pytest.mark.parametrize(("stock", "expected"), [(0, {"5": "5"}), (1, {"2": "20", "5": "5"})])
async def test_top_of_three_levels_is_no_product(tmp_path, monkeypatch, block_bytes, stock, expected):
    monkeypatch.setattr(split_tables, "BLOCK_BYTES", block_bytes)
    monkeypatch.setattr(split_tables, "PART_BYTES", 10)
    (path := tmp_path / "products.csv").write_text(
        f"id,parent_id,name,price,stock\n1,,Shirt,,\n2,1,Red,,\n3,2,S,20,{stock}\n4,2,M,20,0\n5,,Mug,5,1\n"
    )
    async with open_catalog(tmp_path) as catalog:
        await catalog.writer.import_items(
            read_import(path, CatalogOptions(), ImportChecks(), Workers(), print)
        )
        assert {key: each.offer.price for key, each in (await catalog.get_served_items()).items()} == expected
