"""An import may change the dimension of the shop's vectors, and no other change may mix two."""

import numpy as np
import pytest

from fixtures.catalog import create_item, open_catalog
from splitrank.catalog import changes, indexing
from splitrank.catalog.item import CatalogError
from splitrank.catalog.patches import ItemPatch

pytestmark = pytest.mark.virtual_time


def create_vector(dimension, seed=0):
    return np.random.default_rng(seed).normal(size=dimension).astype("<f4").tobytes()


def create_items(dimension, embedding_version=""):
    return [
        create_item(index, vector=create_vector(dimension, index), embedding_version=embedding_version)
        for index in range(40)
    ]


async def assert_dimension(writer, expected, other):
    for item_id in ("item-1", "new"):
        with pytest.raises(CatalogError, match=f"'{item_id}'.* {expected} coordinates.*got {other}"):
            await writer.apply_changes(
                [ItemPatch(item_id, {"title": "A", "vector": create_vector(other)})], []
            )
    await writer.apply_changes([ItemPatch("item-1", {"vector": create_vector(expected, 99)})], [])
    await writer.apply_changes([ItemPatch("item-2", {"title": "Another title"})], [])


@pytest.mark.parametrize("omitted_tables", [[], ["dimensions"], ["dimensions", "sketches"]])
async def test_import_switches_the_dimension(tmp_path, monkeypatch, omitted_tables):
    """Releases 0.5.0 and 0.4.0 wrote no `omitted_tables`."""
    for name in omitted_tables:
        monkeypatch.setattr(indexing, f"index_{name}", lambda *_: {})
    async with open_catalog(tmp_path, create_items(8)) as catalog:
        monkeypatch.undo()
        writer = catalog.writer
        await assert_dimension(writer, 8, 16)
        await writer.import_items(create_items(16))
        await assert_dimension(writer, 16, 8)
        await writer.reencode()
        await writer.compact()
        await assert_dimension(writer, 16, 8)
        await writer.import_items(create_items(8, "model-3"))


async def test_vectors_that_follow_the_first_import_have_one_dimension(tmp_path):
    async with open_catalog(tmp_path, create_items(0)) as catalog:
        await catalog.writer.apply_changes([ItemPatch("item-0", {"vector": create_vector(8)})], [])
        await assert_dimension(catalog.writer, 8, 16)
        await catalog.writer.reencode()


@pytest.mark.parametrize("max_small_count", [0, 100])
async def test_vectors_that_release_0_5_0_added_later_keep_their_dimension(
    tmp_path, monkeypatch, max_small_count
):
    monkeypatch.setattr(changes, "MAX_SMALL_CHANGE_ITEM_COUNT", max_small_count)
    async with open_catalog(tmp_path, create_items(0)) as catalog:
        with monkeypatch.context() as patch:
            patch.setattr(indexing, "index_dimensions", lambda *_: {})
            await catalog.writer.apply_changes([ItemPatch("item-0", {"vector": create_vector(8)})], [])
        await assert_dimension(catalog.writer, 8, 16)


async def test_import_that_keeps_a_vector_of_the_old_dimension_is_refused(tmp_path):
    async with open_catalog(tmp_path, create_items(8)) as catalog:
        with pytest.raises(CatalogError, match=r"8 coordinates.*got 16"):
            await catalog.writer.import_items(create_items(8)[:1] + create_items(16)[1:])
