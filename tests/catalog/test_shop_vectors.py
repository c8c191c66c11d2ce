"""Related items follow the shop's own vectors, and versions of those are never mixed."""

import numpy as np
import pytest

from fixtures.catalog import create_item, open_catalog
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog import indexing
from splitrank.catalog.item import CatalogError
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.view import SKETCHES

CLUSTER_SIZE = 10


def create_items(item_count, dimension=48, **fields):
    """Items whose indexes differ by a multiple of the cluster count are close. All share an offset."""
    generator, cluster_count = np.random.default_rng(0), item_count // CLUSTER_SIZE
    centres = np.tile(generator.normal(size=(cluster_count, dimension)), (CLUSTER_SIZE, 1))
    vectors = 2 + centres + generator.normal(0, 0.4, centres.shape)
    return [
        create_item(index, vector=vector.astype("<f4").tobytes(), **fields)
        for index, vector in enumerate(vectors)
    ]


def measure_precision(view, item_count):
    return np.mean(
        [
            (int(item.item_id.removeprefix("item-")) - index) % (item_count // CLUSTER_SIZE) == 0
            for index in range(0, item_count, 1 + item_count // 50)
            for item in describe_related_items(view, f"item-{index}")
        ]
    )


@pytest.mark.parametrize(("item_count", "dimension"), [(500, 48), (5000, 384)])
def test_related_items_follow_the_vectors_and_not_the_titles(item_count, dimension):
    assert measure_precision(LocalCatalog(create_items(item_count, dimension)).view, item_count) > 0.95


def test_file_with_two_versions_is_refused(tmp_path):
    rows = ['a,"[1, 0]",v1', "b,,", 'c,"[0, 1]",v1', 'd,"[1, 1]",v2']
    (path := tmp_path / "catalog.csv").write_text("\n".join(["item_id,vector,embedding_version", *rows[:3]]))
    assert [item.embedding_version for item in read_catalog(path).items] == ["v1", "", "v1"]
    path.write_text("\n".join(["item_id,vector,embedding_version", *rows]))
    with pytest.raises(
        CatalogError, match="line 5: embedding_version must be 'v1' as in earlier rows, got 'v2'"
    ):
        read_catalog(path)


@pytest.mark.virtual_time
async def test_change_to_another_version_is_refused_and_an_import_switches_all(tmp_path):
    items = create_items(100, embedding_version="v1")
    async with open_catalog(tmp_path, items) as catalog:
        writer, vector = catalog.writer, items[1].vector
        for item_id, values in [("item-0", {"embedding_version": "v2"}), ("new", {"title": "New"})]:
            with pytest.raises(CatalogError, match="must have one embedding_version"):
                await writer.apply_changes([ItemPatch(item_id, {"vector": vector, **values})], [])
        await writer.apply_changes([ItemPatch("item-0", {"vector": vector})], ["item-2"])
        await writer.import_items(create_items(100, embedding_version="v2"))
        await writer.apply_changes([ItemPatch("item-0", {"vector": vector, "embedding_version": "v2"})], [])


@pytest.mark.virtual_time
async def test_catalog_of_an_earlier_release_gets_its_sketches_at_a_reencode(tmp_path, monkeypatch):
    monkeypatch.setattr(indexing, "index_sketches", lambda *_: {})
    async with open_catalog(tmp_path, create_items(200)) as catalog:
        assert not (await catalog.writer.load_view())[1].get_chain(SKETCHES).tables
        await catalog.writer.reencode()
        await catalog.writer.relate_items()
        assert measure_precision((await catalog.writer.load_view())[1], 200) > 0.95
