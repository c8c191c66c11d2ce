import json
import math
import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from typer.testing import CliRunner

from fixtures.datasets import get_dataset_path
from fixtures.seeds import get_seed_count
from splitrank.catalog.item import CatalogItem, Offer
from splitrank.catalog.readers.files import read_catalog
from splitrank.cli.main import app
from splitrank.device.behaviour import Behaviour
from splitrank.device.clock import Clock
from splitrank.device.feed import Feed
from splitrank.device.images import ImagePlanner, ImageSpending
from splitrank.device.observer import Observer
from splitrank.device.options import ImagePolicy
from splitrank.errors import SplitRankError
from splitrank.evaluation.boosted_trees import rank_by_boosted_trees
from splitrank.evaluation.dataset import build_dataset
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.event_log import ACTIVITY_DTYPE, EventLog, read_event_log
from splitrank.evaluation.replay import Fleet, Server
from splitrank.evaluation.scoring import compute_hit_rate, compute_ndcg, rank_best_sellers, rank_by_item_knn
from splitrank.evaluation.sequences import Span, UserSequences
from splitrank.model.weights import create_starting_weights
from splitrank.protocol.items import create_external_item


def create_dataset(sessions, items, *, item_count=None, purchases=(), users=None, is_validation=False):
    """`purchases` has the indexes of the events that are purchases; the others are taps."""
    activity, is_purchase = np.ones(len(items), ACTIVITY_DTYPE), np.isin(np.arange(len(items)), purchases)
    activity["user"], activity["session"] = sessions if users is None else users, sessions
    activity["item"], activity["event_count"] = items, range(len(items))
    activity["time"] = 7 * 3600 * activity["session"]
    log = EventLog(
        is_purchase=is_purchase,
        activity=activity[~is_purchase],
        user_indexes=activity["user"],
        session_indexes=np.array(sessions),
        item_indexes=np.array(items),
        ignored_counts={},
    )
    catalog = [
        CatalogItem(
            f"sku-{index}", category=f"c{index % 7}", brand=f"b{index % 11}", price=str(1 + index % 50)
        )
        for index in range(item_count or max(items) + 1)
    ]
    return build_dataset(catalog, log, is_validation=is_validation)


def create_random_dataset(seed, session_count, tap_count, item_count):
    items = np.random.default_rng(seed).integers(item_count, size=session_count * tap_count)
    return create_dataset(np.arange(session_count).repeat(tap_count), items, item_count=item_count)


def test_regional_items_reach_the_replayed_devices(tmp_path):
    items = [
        CatalogItem("a", regions=("CA", "US")),
        CatalogItem("b", available=False, offers=(Offer("DE", "9.00", "EUR", available=True),)),
    ]
    rows = (f"{session},{item_id}\n" for session in range(10) for item_id in "ab")
    (path := tmp_path / "events.csv").write_text("session_id,item_id\n" + "".join(rows))
    dataset = build_dataset(items, read_event_log(path, items))
    assert Fleet(Server(dataset.items)).count_library_items() == 2
    assert dataset.items[1].price == "9.00"


def measure_peak_bytes(function):
    tracemalloc.start()
    try:
        function()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def run_evaluate(directory, *arguments):
    files = ["--catalog", directory / "catalog.csv", "--events", directory / "events.csv"]
    return CliRunner().invoke(app, ["evaluate", *map(str, [*files, *arguments])])


def test_training_events_after_the_first_test_tap_are_discarded():
    dataset = create_dataset([9, 1, 9, 2, 3, 3, 0, 9, 0, 3], range(10), purchases=[5, 9])
    assert [dataset.get_session(index).tolist() for index in range(5)] == [[0, 2], [1], [3], [4], [6, 8]]
    assert (dataset.training_session_count, dataset.training_purchases) == (4, [(3, 5)])


def test_validation_sees_no_test_session():
    dataset = create_dataset(range(100), range(100), is_validation=True)
    assert (dataset.training_session_count, dataset.tapped_items.tolist()) == (64, list(range(80)))


def test_first_and_repeated_taps_are_not_targets_and_a_token_has_only_earlier_orders():
    sessions, items = [1, 2, 3, 4, 4, 4, *[5] * 7], [0, 0, 0, 0, 8, 9, 5, 5, 7, 2, 5, 1, 2]
    targets = create_dataset(sessions, items, purchases=[4, 5, 8], users=[0] * 13).sample_targets(10, seed=0)
    assert [(target.item_index, target.earlier_taps.tolist()) for target in targets] == [
        (2, [5, 5]),
        (1, [5, 5, 2, 5]),
    ]
    assert {target.recent_orders for target in targets} == {(9, 8)}


def test_metrics_average_over_ties_and_stop_at_rank_10():
    ranks = [range(1), range(9, 11), range(10, 11)]
    assert compute_hit_rate(ranks) == 0.5
    assert compute_ndcg(ranks) == pytest.approx((1 + 0.5 / math.log2(11)) / 3)


def test_best_sellers_count_buyers_and_leave_out_tapped_items():
    sessions, items = [1, 1, 1, 2, 3, 1, 2, 3, 1, 2, 3, 4, 5, 5], [1, 1, 1, 2, 2, 3, 3, 3, 0, 0, 0, 0, 3, 2]
    dataset = create_dataset(sessions, items, purchases=range(8))
    assert list(rank_best_sellers(dataset, dataset.sample_targets(1, seed=0))) == [range(1)]


@settings(max_examples=get_seed_count(25))
@given(st.integers(0, 2**32))
@pytest.mark.slow
def test_item_knn_matches_a_direct_computation(seed):
    dataset = create_random_dataset(seed, session_count=15, tap_count=8, item_count=11)
    sessions = [{index for index in range(12) if item in dataset.get_session(index)} for item in range(11)]
    targets = dataset.sample_targets(100, seed)
    for target, ranks in zip(targets, rank_by_item_knn(dataset, targets), strict=True):
        scores = {
            item: sum(
                0.7**age
                * len(sessions[item] & sessions[tap])
                / math.sqrt((len(sessions[item]) + 20) * (len(sessions[tap]) + 20))
                for age, tap in enumerate(target.earlier_taps[::-1][:5])
            )
            for item in set(range(11)) - set(target.earlier_taps)
        }
        margins = np.array(list(scores.values())) - scores[target.item_index]
        assert (margins > 1e-9).sum() <= ranks.start < ranks.stop <= (margins > -1e-9).sum()


@pytest.mark.slow
def test_item_knn_memory_does_not_grow_with_the_pairs_of_long_sessions():
    dataset = create_random_dataset(0, session_count=400, tap_count=900, item_count=50_000)
    targets = dataset.sample_targets(500, seed=0)
    assert measure_peak_bytes(lambda: list(rank_by_item_knn(dataset, targets))) < 200e6


@pytest.mark.slow
def test_a_replayed_session_does_no_work_in_proportion_to_the_catalog():
    items = np.random.default_rng(0).integers(250, size=80)

    def measure_selection(item_count):
        dataset = create_dataset(np.arange(10).repeat(8), items, item_count=item_count)
        device = Fleet(Server(dataset.items, slot_count=1024)).get_device(0)
        targets, weights = dataset.sample_targets(1, seed=0), device.candidates.cache.weights
        return measure_peak_bytes(lambda: device.get_next_tiles(device.open_feed(weights), targets[0]))

    assert measure_selection(2000) + 30_000 > measure_selection(60_000)


def test_taps_on_tiles_give_the_tiles_that_views_outside_the_feed_give():
    dataset = create_random_dataset(1, session_count=40, tap_count=6, item_count=2000)
    fleet = Fleet(Server(dataset.items), max_block_count=4)
    for target in dataset.sample_targets(40, seed=0):
        device = fleet.get_device(target.session_index)
        cache = device.candidates.cache
        feed = Feed(Behaviour(), ImagePlanner(ImagePolicy(), ImageSpending(), Clock()), Observer(), Clock())
        feed.install_cache(cache)
        for item in (dataset.items[index] for index in target.earlier_taps):
            feed.record_view(
                item.item_id, create_external_item(item.item_id, item.category, item.brand, item.price)
            )
        item_ids = [tile.item_id for tile in device.get_next_tiles(device.open_feed(cache.weights), target)]
        assert item_ids == [tile.item_id for tile in feed.get_next_tiles(10)]


@pytest.mark.slow
def test_command_learns_a_preference_that_version_1_lacks_from_a_log_without_purchases(tmp_path):
    generator = np.random.default_rng(0)
    rows = (f"{index},c{generator.integers(8)}\n" for index in range(400))
    (tmp_path / "catalog.csv").write_text("item_id,category\n" + "".join(rows))
    rows = (
        f"{session_id},{first_item + offset}\n"
        for session_id, first_item in enumerate(generator.integers(384, size=1500))
        for offset in (0, 7, 14)
    )
    (tmp_path / "events.csv").write_text("session_id,item_id\n" + "".join(rows))
    result = run_evaluate(
        tmp_path, "--report", tmp_path / "report.json", "--buffer-size", 100, "--max-targets", 150
    )
    assert result.exit_code == 0, result.output
    report = json.loads((tmp_path / "report.json").read_text())
    hit_rates, counts = report["hit_rate_at_10"], report["counts"]
    rankers = [
        "best_sellers",
        "server_order",
        "new_device",
        "returning_device",
        "with_picture",
        "cloud_item_knn",
    ]
    assert list(hit_rates) == list(report["ndcg_at_10"]) == rankers
    assert hit_rates["best_sellers"] == pytest.approx(10 / 400, rel=0.01)
    for variant in ("initial_weights", "shuffled_identifiers"):
        assert hit_rates["returning_device"] > 1.5 * report[variant]["hit_rate_at_10"]
    assert (
        report["learning_curve"][-1]["upload_count"] == counts["upload_count"] == 934
    )  # And 266 comparisons.
    assert report["validated_by"] == "comparisons"
    assert (counts["target_count"], counts["scored_target_count"]) == (600, 150)


@pytest.mark.slow
def test_server_views_reveal_pairs_that_no_attribute_explains(tmp_path):
    generator = np.random.default_rng(0)
    pairs = generator.integers(10**9, size=(100, 2))
    (tmp_path / "catalog.csv").write_text("item_id\n" + "".join(f"{each}\n" for each in pairs.ravel()))
    rows = (f"{session},{item_id}\n" for session in range(500) for item_id in pairs[session % 97])
    (tmp_path / "events.csv").write_text("session_id,item_id\n" + "".join(rows))
    plain, with_views = (
        json.loads(run_evaluate(tmp_path, "--json", option).stdout)
        for option in ("--displayed-tiles", "--server-views")
    )
    assert (plain["settings"]["server_views"], with_views["settings"]["server_views"]) == (False, True)
    assert plain["hit_rate_at_10"]["returning_device"] < 0.2
    assert (
        min(with_views["hit_rate_at_10"][name] for name in ("returning_device", "with_product_pages")) > 0.9
    )


@pytest.mark.slow
def test_the_report_does_not_depend_on_the_number_of_cores(monkeypatch):
    dataset, reports = create_random_dataset(0, 800, 3, 300), []
    for cores in ([0], [0, 1]):
        monkeypatch.setattr("splitrank.evaluation.processes.get_core_count", cores.__len__)
        reports.append(Evaluator(buffer_size=250).evaluate_dataset(dataset, 250))
    assert reports[0] == reports[1] and reports[0].learning_curve[-1].version > 2


def test_personal_slate_has_only_views_of_earlier_sessions():
    """Each user taps an item of its own in every session. In the last sessions, half of them change it."""
    users = np.tile(np.arange(20).repeat(2), 5)
    items = np.where(np.arange(200) % 2, 2000 + users, 0)
    items[181::2] += 500
    dataset = create_dataset(np.arange(100).repeat(2), items, item_count=3000, users=users)
    evaluator = Evaluator(library_share=0.01, has_user_history=True)
    fleet = Fleet(evaluator.create_server(dataset))
    sequences, targets = evaluator.create_sequences(dataset, fleet), dataset.sample_targets(100, 0)
    hit_rates = evaluator.rank_returning_users(fleet, targets, create_starting_weights(), sequences)
    assert hit_rates == {"without_personal_slate": 0, "with_personal_slate": 0.5}


def test_sessions_over_the_daily_budget_join_the_next_upload():
    dataset = create_dataset(range(10), range(10), users=[0] * 10)  # One session every 7 hours.
    sequences = UserSequences(dataset, Fleet(Server(dataset.items)), has_history=True)
    assert sequences.training_uploads[:, 1:].tolist() == [[0, 1], [1, 2], [2, 5], [5, 6]]
    assert sequences.find_session(9) == Span(0, 9, 10)


@pytest.mark.slow
def test_projection_agrees_with_the_randomizer_on_impressions_that_only_categories_explain(tmp_path):
    generator, rows = np.random.default_rng(0), []
    (tmp_path / "catalog.csv").write_text(
        "item_id,category\n" + "".join(f"{index}x{index},C{index % 3}\n" for index in range(24))
    )
    for session in range(6000):
        for index in generator.permutation(24)[:6]:
            events = ["impression", "tap"][: 1 + (generator.random() < (0.7 if index % 3 == 0 else 0.05))]
            rows += [f"{session % 2400},{session},{index}x{index},{event}\n" for event in events]
    (tmp_path / "events.csv").write_text("user_id,session_id,item_id,event\n" + "".join(rows))
    options = ["--json", "--max-targets", 200, "--buffer-size", 100]
    real, projected = (
        json.loads(run_evaluate(tmp_path, *options, *each).stdout)
        for each in (["--user-history"], ["--uploads", 4800])
    )
    assert (real["is_projection"], projected["is_projection"]) == (False, True)
    assert real["tap_auc"]["initial_weights"] + 0.01 < real["tap_auc"]["federated"]
    assert projected["tap_auc"] == pytest.approx(real["tap_auc"], abs=0.05)
    assert real["hit_rate_at_10"]["returning_user"] > 0.5


@pytest.mark.parametrize(
    ("events", "arguments", "cause"),
    [
        ("1,A\n", [], "at least 2 sessions"),
        ("1,A\n2,A\n2,A\n", [], "taps on two items"),
        ("", ["--epsilon", "0"], "epsilon must be in"),
        ("", ["--event-column", "item"], "FIELD=NAME"),
        ("", ["--report", "missing/report.json"], "existing directory"),
        ("", ["--report", "events.csv"], "overwrite"),
    ],
)
def test_command_refuses_with_the_cause(tmp_path, monkeypatch, events, arguments, cause):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "catalog.csv").write_text("item_id\nA\nB\n")
    (tmp_path / "events.csv").write_text("session_id,item_id\n" + events)
    assert cause in str(run_evaluate(tmp_path, *arguments).exception)


@pytest.mark.slow
def test_product_keeps_three_quarters_of_the_cloud_hit_rate_on_real_validation_sessions():
    items = read_catalog(get_dataset_path("uci_clothing/catalog.csv")).items
    log = read_event_log(get_dataset_path("uci_clothing/events.csv.gz"), items)
    columns = {
        name: getattr(log, name)[:40_000]
        for name in ("is_purchase", "user_indexes", "session_indexes", "item_indexes")
    }
    dataset = build_dataset(items, EventLog(**columns, activity=log.activity[:40_000], ignored_counts={}))
    targets = dataset.sample_targets(2000, seed=0)
    hit_rate = Evaluator().evaluate_returning_device(dataset, targets)["hit_rate_at_10"]
    assert hit_rate > 0.75 * compute_hit_rate(list(rank_by_item_knn(dataset, targets)))


def test_lightgbm_finds_a_next_item_that_follows_from_the_last_tap():
    first_items = np.random.default_rng(0).integers(300, size=2500)
    items = np.column_stack([first_items, (131 * first_items + 7) % 300]).ravel()
    dataset = create_dataset(np.arange(2500).repeat(2), items)
    assert compute_hit_rate(list(rank_by_boosted_trees(dataset, dataset.sample_targets(100, 0), 0))) > 0.95
    with pytest.raises(SplitRankError, match="needs a longer log"):
        next(rank_by_boosted_trees(create_dataset([0, 1, 1], [0, 1, 2]), [], 0))


def test_library_share_limits_the_library(tmp_path):
    dataset = create_random_dataset(0, 20, 3, 4000)
    assert Fleet(Evaluator(library_share=0.3).create_server(dataset)).count_library_items() == 1200
    assert "must be in (0, 1]" in str(run_evaluate(tmp_path, "--library-share", "2.5").exception)
