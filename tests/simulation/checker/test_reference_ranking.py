import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from splitrank.model.features import prepare_candidates
from splitrank.model.history import EventKind, History, create_event, encode_history
from splitrank.model.ranking import score_candidates
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.protocol.items import ITEM_DTYPE
from splitrank.simulation.checker.records import RankSample
from splitrank.simulation.checker.reference_ranking import compute_scores


@settings(max_examples=30)
@given(seed=st.integers(0, 2**32), event_count=st.integers(0, 100))
def test_reference_scores_equal_the_device_scores_under_any_weights(seed, event_count):
    generator = np.random.default_rng(seed)
    items = np.frombuffer(generator.bytes(50 * ITEM_DTYPE.itemsize), ITEM_DTYPE).copy()
    for name, limit in (
        ("item_number", 600),
        ("category", 5),
        ("department", 3),
        ("brand", 4),
        ("price_bucket", 20),
    ):
        items[name] = generator.integers(limit, size=len(items))
    server_scores = generator.integers(400, size=len(items)).astype("<i4")
    weights = generator.normal(size=WEIGHT_COUNT).astype(np.float32)
    history = History()
    for index in range(event_count):
        kind, dwell_ms = EventKind(generator.integers(3)), generator.uniform(0, 9000)
        history = history.add_events(create_event(generator.choice(items), kind, dwell_ms=dwell_ms))
        if index == 20:
            history = history.drop_vectors()
    sample = RankSample(items.tobytes(), server_scores.tobytes(), encode_history(history), (), ())
    expected = score_candidates(weights, prepare_candidates(items, server_scores), history)
    np.testing.assert_allclose(compute_scores(weights.astype(np.float64), sample), expected, atol=1e-4)
