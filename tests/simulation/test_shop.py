from random import Random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitrank.catalog.item import CatalogItem
from splitrank.catalog.validation import validate_item
from splitrank.demo.scene import choose_groups
from splitrank.errors import SplitRankError
from splitrank.simulation.sampling import draw_zipf_index
from splitrank.simulation.shop.inventory import create_inventory
from splitrank.simulation.shop.shoppers import HeldOutSession, PreferenceModel, ShopperSession
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import BehaviourConfig, CatalogConfig

CATALOG = SyntheticCatalog(CatalogConfig(item_count=5000, category_count=40), seed=1, reserve_count=10)
MODEL = PreferenceModel(CATALOG.inventory, BehaviourConfig(), seed=1)


def scroll_popular_tiles(model, user_index, tile_count=120):
    session = ShopperSession(model, user_index, 0)
    return [
        reaction
        for position in range(0, tile_count, 4)
        for reaction in session.view_tiles(model.get_popular_tiles(position, 4))
    ]


@given(st.integers(1, 10**9), st.floats(0, 10), st.integers())
def test_zipf_index_is_in_range(count, exponent, seed):
    assert 0 <= draw_zipf_index(Random(seed), count, exponent) < count


@pytest.mark.parametrize("exponent", [0, 0.5, 1, 1.5])
def test_zipf_frequencies_follow_the_exponent(exponent):
    rng = Random(1)
    counts = np.bincount([draw_zipf_index(rng, 20, exponent) for _ in range(50_000)])
    assert counts[2] / counts[11] == pytest.approx(4**exponent, rel=0.15)


@given(st.integers(1, 300), st.integers(1, 2000), st.floats(0, 10), st.integers())
def test_synthetic_catalog_is_valid_and_reproducible(item_count, category_count, exponent, seed):
    config = CatalogConfig(
        item_count=item_count, category_count=category_count, category_zipf_exponent=exponent
    )
    catalog = SyntheticCatalog(config, seed)
    items = catalog.create_items()
    assert items == SyntheticCatalog(config, seed).create_items() == list(map(validate_item, items))
    assert sorted(item.sales_rank for item in items) == list(range(1, item_count + 1))
    assert len({item.category for item in items}) == min(item_count, category_count)
    assert [catalog.inventory.get_item_index(item.item_id) for item in items] == list(range(item_count))


def test_sales_rank_predicts_quality_imperfectly():
    qualities = CATALOG.inventory.qualities[CATALOG.inventory.popularity_order]
    assert -0.6 < np.corrcoef(np.arange(len(qualities)), qualities)[0, 1] < -0.3


@pytest.mark.parametrize("tap_probability", [0.01, 0.2])
@pytest.mark.slow
def test_popularity_order_yields_the_configured_tap_rate_and_dwell(tap_probability):
    config = BehaviourConfig(tap_probability=tap_probability, dwell_median_sim_s=2)
    model = PreferenceModel(CATALOG.inventory, config, seed=1)
    reactions = [
        reaction for user_index in range(200) for reaction in scroll_popular_tiles(model, user_index)
    ]
    assert np.mean([each.kind == "tap" for each in reactions]) == pytest.approx(tap_probability, rel=0.2)
    assert np.median([each.dwell_seconds for each in reactions]) == pytest.approx(2, rel=0.1)


def test_orders_come_from_interests_and_four_in_ten_users_have_none():
    profiles = [MODEL.create_profile(user_index) for user_index in range(2000)]
    assert np.mean([not profile.order_indexes for profile in profiles]) == pytest.approx(0.4, abs=0.03)
    assert np.mean([len(profile.interests) for profile in profiles]) == pytest.approx(4, abs=0.2)
    for profile in profiles:
        assert len(profile.order_indexes) <= 5
        assert set(CATALOG.inventory.categories[list(profile.order_indexes)]) <= set(profile.interests)


def test_intent_raises_and_repeated_skips_lower_a_category():
    session = ShopperSession(
        PreferenceModel(CATALOG.inventory, BehaviourConfig(intent_shift_probability=0), 1), 7, 0
    )
    category = (session.intent + 1) % 40
    tiles = CATALOG.inventory.category_best_sellers[category][:4]
    neutral_utilities = session.compute_utilities(tiles)
    session.react_to_tiles(tiles, np.full(4, -30.0), bias=0, median_utility=0)
    assert (session.compute_utilities(tiles) < neutral_utilities).all()
    session.intent = category
    assert (session.compute_utilities(tiles) > neutral_utilities).all()


@pytest.mark.slow
def test_intents_do_not_depend_on_the_displayed_tiles():
    first, second = ShopperSession(MODEL, 3, 0), ShopperSession(MODEL, 3, 0)
    intents = set()
    for position in range(0, 4000, 4):
        first.view_tiles(MODEL.get_popular_tiles(position, 4))
        second.view_tiles([])
        assert first.intent == second.intent
        intents.add(first.intent)
    assert len(intents) > 3


def test_held_out_reaction_to_an_item_does_not_depend_on_the_order_of_viewports():
    model = PreferenceModel(CATALOG.inventory, BehaviourConfig(intent_shift_probability=0), seed=1)
    model.coefficients = model.coefficients._replace(fatigue=0, complement=0)
    model.calibration = MODEL.calibration
    viewports = [model.get_popular_tiles(position, 4) for position in range(0, 40, 4)]
    forward = list(map(HeldOutSession(model, 1, 0).view_tiles, viewports))
    assert forward[::-1] == list(map(HeldOutSession(model, 1, 0).view_tiles, viewports[::-1]))
    assert len({reaction.dwell_seconds for reactions in forward for reaction in reactions}) == 40


def test_drift_and_demand_shift_change_their_fraction():
    model = PreferenceModel(CATALOG.inventory, BehaviourConfig(), seed=1)
    model.apply_drift(1 / 3)
    assert sum(np.not_equal(model.coefficients, MODEL.coefficients)) == 3
    model.demand_shifts.append((39, 0.5))
    share = np.mean([ShopperSession(model, user_index, 0).intent == 39 for user_index in range(500)])
    assert share == pytest.approx(0.5, abs=0.07)


def test_catalog_with_only_identifiers_can_be_shopped():
    items = [CatalogItem(f"item-{number}") for number in range(8)]
    reactions = scroll_popular_tiles(PreferenceModel(create_inventory(items, 1), BehaviourConfig(), 1), 0)
    assert all(0 < reaction.tap_probability < 1 for reaction in reactions)
    skipped, dwelled = choose_groups(items)
    assert len(skipped.item_ids) == 3 and set(skipped.item_ids).isdisjoint(dwelled.item_ids)
    with pytest.raises(SplitRankError, match="at least 2 products"):
        choose_groups(items[:1])


def test_demo_picks_sneakers_and_rain_jackets():
    assert [group.name for group in choose_groups(CATALOG.create_items())] == ["sneakers", "rain jackets"]
