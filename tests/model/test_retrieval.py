import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fixtures.items import create_events, create_items, create_pool
from fixtures.seeds import get_seed_count
from splitrank.model.features import compute_features, prepare_candidates
from splitrank.model.history import EventKind, History, create_event, join_events
from splitrank.model.library_index import LibraryIndex
from splitrank.model.ranking import DisplayState, rank_pool
from splitrank.model.retrieval import create_slate_pool, retrieve_rows
from splitrank.model.weights import FEATURE_INDEXES, LOWER_BOUNDS, UPPER_BOUNDS, create_initial_weights
from splitrank.protocol.items import compute_identifier_code, create_external_item

generators = st.integers(0, 2**32).map(np.random.default_rng)


def select_rows(weights, pool, events, count, is_available=None, has_image=None):
    is_available = pool.is_listed if is_available is None else is_available
    history, state = History().add_events(events), DisplayState().add_events(events)
    ranked = rank_pool(weights, pool, history, is_available, state, count, has_image)
    return ranked.rows[ranked.selected_indexes]


@given(generators, st.sampled_from([0, 1, 30, 3000]), st.integers(0, 30), st.sampled_from([0, 12, 700]))
def test_tiles_are_available_and_distinct_until_the_pool_is_exhausted(
    generator, slot_count, inline_count, count
):
    items = create_items(generator, slot_count + inline_count)
    is_available = generator.random(len(items)) < generator.choice([0.01, 0.6])
    events = create_events(generator, create_items(generator, 20), 20)
    pool = create_pool(generator, items, inline_count)
    rows = select_rows(create_initial_weights(), pool, events, count, is_available)
    assert len(set(rows)) == len(rows) == min(count, is_available.sum())
    assert is_available[rows].all()
    assert pool.get_items(rows).tobytes() == items[rows].tobytes()


@settings(max_examples=get_seed_count(60))
@given(generators, st.sampled_from([1, 4, 12]), st.sampled_from([0, 10]))
def test_a_dwell_brings_3_of_its_category_in_12_tiles_on_any_version(generator, viewport_size, inline_count):
    items = create_items(generator, 5000)
    items["category"][-10:], items["popularity"][-10:] = 999, 1
    pool, weights = create_pool(generator, items, inline_count), generator.uniform(LOWER_BOUNDS, UPPER_BOUNDS)
    events = join_events(
        create_events(generator, items[:-10], 50), create_event(items[-1], EventKind.DWELL, dwell_ms=2000)
    )
    history, state = History().add_events(events), DisplayState().add_tile(999).add_events(events)
    is_available = np.arange(len(items)) < len(items) - 1
    for _ in range(12 // viewport_size):
        ranked = rank_pool(
            weights, pool, history, is_available, state, viewport_size, items["category"] != 999
        )
        is_available[ranked.rows[ranked.selected_indexes]], state = False, ranked.display_state
    assert np.count_nonzero(~is_available[-10:-1]) >= 3
    assert state.reserved_count == 0


def test_a_view_of_an_item_that_is_not_held_retrieves_its_neighbours_by_identifier():
    generator = np.random.default_rng(0)
    items = create_items(generator, 5000)
    items["popularity"] = 128
    items["identifier_code"] = [compute_identifier_code(f"SKU-{2 * slot}") for slot in range(5000)]
    pool, view = create_pool(generator, items), create_event(create_external_item("SKU-8001"), EventKind.VIEW)
    assert set(retrieve_rows(pool, History(view), pool.is_listed)[:32]) == set(range(3985, 4017))


def test_related_items_of_a_tap_come_first_among_otherwise_equal_items():
    generator = np.random.default_rng(1)
    items = np.repeat(create_items(generator, 1), 2000)
    items["item_number"], items["popularity"] = np.arange(2000), 255
    pool = create_pool(generator, items)
    expected = set(pool.library.find_relatives(1500, items["identifier_code"][1500]).slots)
    assert len(expected) > 2
    rows = select_rows(
        create_initial_weights(), pool, create_event(items[1500], EventKind.TAP), len(expected)
    )
    assert set(rows) == expected


def test_one_large_category_does_not_displace_the_others_from_retrieval():
    generator = np.random.default_rng(2)
    items = create_items(generator, 320)
    items["category"], items["popularity"] = np.maximum(np.arange(320), 220), np.linspace(255, 1, 320)
    pool = create_pool(generator, items)
    assert len(set(items["category"][retrieve_rows(pool, History(), pool.is_listed)])) == 100


def test_a_cached_image_wins_between_equal_items():
    generator = np.random.default_rng(3)
    items = np.repeat(create_items(generator, 1), 10)
    pool = create_slate_pool(items, items["popularity"])
    assert select_rows(
        create_initial_weights(), pool, join_events(), 2, has_image=np.arange(10) == 7
    ).tolist() == [7, 0]


@given(generators, st.sampled_from(["price_bucket", "popularity", "category", "brand", "identifier_code"]))
@settings(deadline=None, max_examples=get_seed_count(30))
def test_index_that_reuses_a_previous_one_finds_the_same_neighbours(generator, changed_field):
    items = create_items(generator, 1500)
    related_slots, record = np.zeros((len(items), 0), np.uint16), items[0].tobytes()
    previous = LibraryIndex(items.copy(), related_slots)
    previous.find_neighbours(record)
    items[changed_field] = generator.permutation(items[changed_field])
    neighbours = LibraryIndex(items, related_slots, previous).find_neighbours(record).tolist()
    assert neighbours == LibraryIndex(items, related_slots).find_neighbours(record).tolist()
    assert len(neighbours) == len(set(neighbours))


def test_relatedness_falls_with_the_rank_and_adds_a_tenth_for_second_steps():
    items, related_slots = create_items(np.random.default_rng(0), 4), np.full((4, 8), 65535, np.uint16)
    related_slots[0, :3], related_slots[1, :2] = (1, 700, 2), (3, 2)
    history = join_events(create_event(items[0], EventKind.TAP))
    candidates, library = prepare_candidates(items, items["popularity"]), LibraryIndex(items, related_slots)
    values = compute_features(candidates, history, history[:0], library)[FEATURE_INDEXES["anchor_related"]]
    np.testing.assert_allclose(values / 2, [0, 9 / 6, 9 / 8 + 0.15 * 9 / 7, 0.15 * 9 / 6], rtol=1e-6)
