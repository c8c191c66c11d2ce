import asyncio
import random

import numpy as np
import pytest

from fixtures.catalog import create_items, open_catalog
from fixtures.seeds import list_seeds
from splitrank.candidates import packs
from splitrank.candidates.encoding_budget import EncodingBudget, EncodingPendingError
from splitrank.candidates.local import LocalCatalog
from splitrank.candidates.packs import PackKey, PackKind, PackStore, list_checkpoints
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.segments import assign_revision, create_table, merge_segments
from splitrank.catalog.view import AVAILABILITIES, PRICES, CatalogView, compact_segments


def create_segment(revision, keys, name=PRICES):
    return assign_revision({name: create_table(np.array(keys, np.uint32), None)}, revision)


def get_checkpoint_revision(*segments):
    return next(iter(list_checkpoints(CatalogView(segments))))


@pytest.mark.parametrize("seed", list_seeds(5))
def test_deltas_that_repeat_compacted_rows_leave_the_checkpoint_as_it_is(seed):
    """A commit during a compaction merges its rows with a small delta that the compaction has merged too."""
    generator = random.Random(seed)
    delta = create_segment(2, generator.sample(range(20), 5))
    compacted = merge_segments([create_segment(1, range(100)), delta])
    for revision in range(3, 10):
        later = create_segment(revision, generator.sample(range(20), 2))
        assert get_checkpoint_revision(compacted, delta, later) == 2
        delta = merge_segments([delta, later])
        assert get_checkpoint_revision(compacted, delta) == 2


@pytest.mark.parametrize(
    ("keys", "name"),
    [([7, 8], PRICES), ([7, 100], PRICES), ([7], AVAILABILITIES)],
    ids=["changed row", "new row", "new table"],
)
def test_no_checkpoint_ends_inside_a_revision(keys, name):
    snapshot = merge_segments([create_segment(1, range(100)), create_segment(2, [7])])
    delta = merge_segments([create_segment(2, keys, name), create_segment(3, [50])])
    assert list(list_checkpoints(CatalogView([snapshot, delta]))) == [3]


def test_compaction_that_ends_in_a_removal_leaves_the_checkpoint_as_it_is():
    catalog = LocalCatalog(create_items(300))
    snapshot = catalog.view.segments[0]
    catalog.apply_changes([ItemPatch("item-1", {"price": "1.00"})])
    removal = merge_segments([*catalog.view.segments[1:], create_removal(catalog, "item-1")])
    compacted, revision = compact_segments([snapshot, removal], [catalog.feature_space]), catalog.revision
    for index in range(2, 6):
        catalog.apply_changes([ItemPatch(f"item-{index}", {"price": "1.00"})])
        assert get_checkpoint_revision(compacted, merge_segments(catalog.view.segments[1:])) == revision


def create_removal(catalog, item_id):
    catalog.apply_changes([], [item_id], plans_libraries=False)
    return catalog.view.segments[-1]


async def test_queue_takes_vectors_first_and_skips_replaced_checkpoints(monkeypatch):
    catalog, budget, encoded_keys = LocalCatalog(create_items(300)), EncodingBudget(), []
    budget.start_enforcing()
    store, encode_pack = PackStore(budget), packs._encode_pack
    monkeypatch.setattr(
        packs, "_encode_pack", lambda *inputs: encoded_keys.append(inputs[1]) or encode_pack(*inputs)
    )

    def request_packs():
        store.adopt_view(b"catalog", catalog.view)
        for kind in (PackKind.BLOCKS, PackKind.DETAILS, PackKind.VECTORS):
            with pytest.raises(EncodingPendingError) as pending:
                store.get_pack(PackKey(kind, store.revision, catalog.feature_space, 0, 4, ""), has_token=True)
            futures.append(pending.value.future)

    futures = []
    request_packs()
    catalog.reencode()
    request_packs()
    await asyncio.gather(*futures)
    expected_kinds = [PackKind.VECTORS, PackKind.DETAILS, PackKind.BLOCKS]
    assert [key[:2] for key in encoded_keys] == [(kind, catalog.revision) for kind in expected_kinds]


def test_regions_that_share_encodings_get_the_packs_that_each_would_encode_alone():
    catalog = LocalCatalog(create_items(1500))
    offers = {"DE": {"price": "9.00", "currency": "EUR", "sale_price": "8.00"}, "JP": {"available": False}}
    catalog.apply_changes(
        [ItemPatch("item-5", {"offers": offers}), ItemPatch("item-1400", {"regions": ("DE",)})]
    )
    shared = packs._Checkpoint(catalog.view.segments)
    for kind, start, end in [(PackKind.BLOCKS, 0, 4), (PackKind.BLOCKS, 4, 16), (PackKind.VECTORS, 0, 16)]:
        for region in ("DE", "", "JP", "DE"):
            key = PackKey(kind, catalog.revision, catalog.feature_space, start, end, region)
            expected = packs._encode_pack(packs._Checkpoint(catalog.view.segments), key)
            assert packs._encode_pack(shared, key) == expected


async def test_compaction_after_a_new_feature_space_keeps_the_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.compaction.SMALL_DELTA_BYTES", 3000)
    monkeypatch.setattr("splitrank.catalog.revisions.SMALL_DELTA_BYTES", 3000)
    monkeypatch.setattr("splitrank.catalog.compaction.MAX_DELTA_FRACTION", 10)
    async with open_catalog(tmp_path, create_items(400)) as catalog:
        for _ in range(2):
            await catalog.writer.reencode()
        await catalog.writer.apply_changes([ItemPatch("item-1", {"price": "1.00"})], [])
        old_head, old_view = await catalog.writer.load_view()
        await catalog.writer.compact(is_full=False)
        head, view = await catalog.writer.load_view()
    assert len(head.index) < len(old_head.index)
    assert get_checkpoint_revision(*view.segments) == get_checkpoint_revision(*old_view.segments)
