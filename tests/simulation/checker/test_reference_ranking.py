import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fixtures.seeds import get_seed_count
from splitrank.model.history import EventKind, History, create_event
from splitrank.model.library_index import LibraryIndex
from splitrank.model.ranking import DisplayState, rank_pool, score_candidates
from splitrank.model.retrieval import Pool
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.protocol.items import ITEM_DTYPE
from splitrank.simulation.checker.reference_library import ROW_DTYPE, ReferencePool
from splitrank.simulation.checker.reference_ranking import compute_scores
from splitrank.simulation.checker.reference_retrieval import retrieve_rows

SLOT_COUNT = 1500
ROW_COUNT = 1520


@settings(max_examples=get_seed_count(25))
@given(seed=st.integers(0, 2**32), event_count=st.integers(0, 100), category_count=st.sampled_from([3, 40]))
def test_reference_retrieval_and_scores_equal_those_of_the_device(seed, event_count, category_count):
    generator = np.random.default_rng(seed)
    items = np.frombuffer(generator.bytes(ROW_COUNT * ITEM_DTYPE.itemsize), ITEM_DTYPE).copy()
    limits = {
        "identifier_code": 9000,
        "category": category_count,
        "department": 3,
        "brand": 6,
        "price_bucket": 40,
    }
    for name, limit in limits.items():
        items[name] = generator.integers(limit, size=ROW_COUNT)
    rows = np.zeros(ROW_COUNT, ROW_DTYPE)
    rows["item"], rows["item_id"] = items, "item"
    rows["related_slots"] = generator.integers(2 * SLOT_COUNT, size=(ROW_COUNT, 1)) + 7 * np.arange(8)
    slate_rows, slate_scores = generator.permutation(ROW_COUNT)[:300], np.arange(400, 100, -1)
    weights = np.float32(generator.normal(size=WEIGHT_COUNT))
    is_available, history = generator.random(ROW_COUNT) < 0.8, History()
    for index in range(event_count):
        kind, dwell_ms = EventKind(generator.integers(4)), generator.uniform(0, 9000)
        history = history.add_events(create_event(generator.choice(items), kind, dwell_ms=dwell_ms))
        if index == 20:
            history = history.drop_vectors()

    library = LibraryIndex(items[:SLOT_COUNT], rows["related_slots"][:SLOT_COUNT])
    pool = Pool(library, items[SLOT_COUNT:], slate_rows, slate_scores, is_available)
    ranked = rank_pool(weights, pool, history, is_available, DisplayState(), 4)
    reference = ReferencePool(
        rows, SLOT_COUNT, dict(zip(slate_rows, slate_scores, strict=True)), is_available
    )
    assert retrieve_rows(reference, items, history.interests, is_available, 4) == ranked.rows.tolist()
    candidates = ranked.candidates
    scores = compute_scores(
        weights.astype(np.float64), candidates.items, candidates.server_scores, history, reference
    )
    np.testing.assert_allclose(scores, score_candidates(weights, candidates, history, library), atol=1e-4)
