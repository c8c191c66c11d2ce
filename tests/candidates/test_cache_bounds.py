"""A worker's caches stay within their bounds, and an eviction changes no answer."""

import gc
import random
import weakref

import msgspec
import numpy as np
import pytest

from fixtures.catalog import create_claims
from fixtures.feed_settings import LocalShop
from fixtures.seeds import list_seeds
from splitrank.candidates import packs, region_variants, variants
from splitrank.candidates.encoding_budget import EncodingBudget
from splitrank.candidates.sized_cache import SizedCache
from splitrank.catalog.segments import assign_revision, create_table
from splitrank.catalog.view import PRICES, CatalogView
from splitrank.protocol.digests import compute_name_code
from splitrank.protocol.messages import PROTOCOL_LEVEL, SyncRequest, SyncResponse
from splitrank.protocol.wire import decode_response

SEGMENT_COUNT = 12


def count_instances(instance_type):
    gc.collect()
    return sum(type(each) is instance_type for each in gc.get_objects())


def test_evicted_variants_and_their_promoted_items_are_freed(monkeypatch):
    monkeypatch.setattr(region_variants, "_MAX_VARIANT_BYTES", 40_000, raising=False)
    monkeypatch.setattr(variants, "_MAX_LIBRARY_BYTES", 20_000, raising=False)
    monkeypatch.setattr("splitrank.gateway.variants._MAX_VARIANT_COUNT", 2)
    shop, types = LocalShop(50), (variants.FeedVariant, variants.PromotedItems)
    for index in range(SEGMENT_COUNT):
        shop.set_campaign(f"campaign-{index}", "boost", [index], segments=(f"segment-{index}",))
    index, request = shop.catalog.get_index(), SyncRequest(token=b"", protocol_level=PROTOCOL_LEVEL)
    initial_counts = list(map(count_instances, types))

    def get_promotions(segment_index, region):
        claims = create_claims()._replace(
            segment_code=compute_name_code(f"segment-{segment_index}"), region=region
        )
        body = shop.catalog.assembler.answer_sync(index, request, claims, shop.model, variants=shop.selector)
        response = decode_response(body, SyncResponse)
        return msgspec.structs.asdict(response.rules), bytes(response.promoted_updates)

    keys = [(each, region) for each in range(SEGMENT_COUNT) for region in (b"", b"DE")]
    first, second = ([get_promotions(*key) for key in keys] for _ in range(2))
    assert first == second and len({updates for _, updates in first}) == SEGMENT_COUNT
    assert all(count_instances(each) <= count + 6 for each, count in zip(types, initial_counts, strict=True))


@pytest.mark.parametrize(
    ("max_bytes", "min_count", "max_count"), [(1 << 30, 30, 41), (4 << 20, 5, 11), (1, 2, 2)]
)
def test_retained_checkpoints_are_bounded_in_descriptors_and_bytes(
    monkeypatch, max_bytes, min_count, max_count
):
    monkeypatch.setattr(packs, "_MAX_RETAINED_BYTES", max_bytes, raising=False)
    store, references = packs.PackStore(EncodingBudget()), []
    for revision in range(1, 60):
        segment = assign_revision({PRICES: create_table(np.arange(50_000, dtype=np.uint32), None)}, revision)
        references.append(weakref.ref(segment[PRICES]))
        store.adopt_view(b"", CatalogView([segment]))
    is_alive = [each() is not None for each in references]
    assert min_count <= sum(is_alive) <= max_count and is_alive == sorted(is_alive)


@pytest.mark.parametrize("seed", list_seeds(3))
def test_sized_cache_keeps_the_most_recently_used_values_that_fit(seed):
    rng, cache, sizes = random.Random(seed), SizedCache(10_000), {}
    for _ in range(500):
        key = rng.randrange(20)
        assert cache.get_value(key) == sizes.get(key)
        if rng.random() < 0.5:
            cache.add_value(key, size := rng.choice([1, 1000, 4000, 20_000]), size)
            sizes[key] = size
        if key in sizes:
            sizes[key] = sizes.pop(key)
        while len(sizes) > 1 and sum(sizes.values()) + 256 * len(sizes) > 10_000:
            del sizes[next(iter(sizes))]
