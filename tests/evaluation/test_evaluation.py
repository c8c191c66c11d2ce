import json
from random import Random

import numpy as np
import pytest
from typer.testing import CliRunner

from fixtures.datasets import get_dataset_path
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.readers.files import read_catalog
from splitrank.cli.main import app
from splitrank.config.aggregation import AggregationConfig
from splitrank.evaluation.dataset import SLATE_SIZE, build_dataset, split_sessions
from splitrank.evaluation.evaluation import train_federated
from splitrank.evaluation.event_log import EventLogOptions, TapLog, read_taps
from splitrank.evaluation.federation import Federation
from splitrank.evaluation.scoring import (
    compute_item_similarities,
    compute_ndcg,
    evaluate_rankers,
    list_targets,
)
from splitrank.privacy.randomizer import DEFAULT_PRIVACY


def create_log(session_indexes, item_indexes):
    return TapLog(
        session_indexes=np.array(session_indexes), item_indexes=np.array(item_indexes), ignored_counts={}
    )


def run_evaluate(directory, *arguments):
    files = ["--catalog", directory / "catalog.csv", "--events", directory / "events.csv"]
    return CliRunner().invoke(app, ["evaluate", *map(str, [*files, *arguments])])


def test_training_taps_after_the_first_test_tap_are_discarded():
    training, test = split_sessions(create_log([9, 1, 9, 2, 3, 0, 9, 0], range(8)))
    assert [session.tolist() for session in training] == [[0, 2], [1], [3], [4]]
    assert [session.tolist() for session in test] == [[5, 7]]


def test_first_and_repeated_taps_are_not_targets():
    assert [target.tap_index for target in list_targets([np.array([5, 5, 2, 5, 1, 2])])] == [2, 4]


def test_ndcg_averages_over_ties_and_stops_at_rank_10():
    scores = np.array([[9] + [0] * 11, [1, 2, 1] + [0] * 9, [0] + [1] * 10 + [-1]])
    assert compute_ndcg(scores) == pytest.approx([1, (1 / np.log2(3) + 0.5) / 2, 0])


def test_item_similarity_is_the_cosine_of_binary_session_vectors():
    similarities = compute_item_similarities([np.array([0, 1, 1]), np.array([0, 2])], 4).toarray()
    np.testing.assert_allclose(similarities[:, 0], [0, 0.5**0.5, 0.5**0.5, 0], rtol=1e-6)


@pytest.mark.parametrize("tapped_item_count", [50, 2000])
def test_slates_are_distinct_and_follow_tap_counts(tapped_item_count):
    taps = [0] * 400 + list(range(tapped_item_count))
    items = [CatalogItem(str(index)) for index in range(3000)]
    dataset = build_dataset(items, create_log([0] * len(taps) + [1], [*taps, 2999]))
    generator = np.random.default_rng(0)
    slates = np.array([dataset.sample_slate(generator) for _ in range(300)])
    assert all(len(set(slate)) == SLATE_SIZE for slate in slates)
    assert (slates[:, : min(tapped_item_count, SLATE_SIZE)] < tapped_item_count).all()
    assert (slates[:, 0] == 0).mean() == pytest.approx(401 / len(taps), abs=0.07)


def test_command_learns_a_preference_that_version_1_lacks(tmp_path):
    generator = np.random.default_rng(0)
    brands, categories = generator.integers(20, size=400), generator.integers(8, size=400)
    rows = (f"{index},c{categories[index]},b{brands[index]}\n" for index in range(400))
    (tmp_path / "catalog.csv").write_text("item_id,category,brand\n" + "".join(rows))
    rows = (
        f"{session_id},{item_id}\n"
        for session_id in range(700)
        for item_id in generator.choice(np.flatnonzero(brands == session_id % 20), 3)
    )
    (tmp_path / "events.csv").write_text("session_id,item_id\n" + "".join(rows))
    result = run_evaluate(tmp_path, "--report", tmp_path / "report.json", "--buffer-size", 100)
    assert result.exit_code == 0, result.output
    report = json.loads((tmp_path / "report.json").read_text())
    ndcg = report["ndcg_at_10"]
    assert list(ndcg) == [
        "server_order",
        "category_heuristic",
        "item_knn",
        "initial",
        "centralized",
        "federated",
    ]
    assert min(ndcg["federated"], ndcg["centralized"]) > 2 * ndcg["initial"]
    assert [point["upload_count"] for point in report["learning_curve"]] == [0, 100, 200, 300, 400, 500, 560]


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


def test_real_sessions_give_the_published_baselines_and_federated_training_beats_them():
    items = read_catalog(get_dataset_path("uci_clothing/catalog.csv")).items
    path = get_dataset_path("uci_clothing/events.csv.gz")
    dataset = build_dataset(items, read_taps(path, [item.item_id for item in items], EventLogOptions()))
    federation = Federation(DEFAULT_PRIVACY, AggregationConfig().buffer_size, Random(0))
    train_federated(dataset, federation, 0, lambda _: None)
    *baselines, federated = evaluate_rankers(
        dataset,
        list_targets(dataset.test_sessions),
        [federation.weights],
        np.random.default_rng(0),
        lambda _: None,
    )
    assert baselines == pytest.approx([0.063, 0.122, 0.247], abs=0.001)
    assert federated > max(baselines)
