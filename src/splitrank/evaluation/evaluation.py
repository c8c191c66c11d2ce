"""The whole evaluation: train centrally and federated, then score every ranker on the test sessions."""

from collections.abc import Callable
from functools import partial
from random import Random

import msgspec
import numpy as np

from splitrank.evaluation.centralized import BATCH_SIZES, apply_newton_step
from splitrank.evaluation.dataset import Dataset
from splitrank.evaluation.event_log import EventLogError
from splitrank.evaluation.federation import Federation
from splitrank.evaluation.scoring import BASELINE_NAMES, evaluate_rankers, list_targets
from splitrank.model.training import train_session
from splitrank.model.weights import FEATURE_SPECS, Weights, create_initial_weights
from splitrank.protocol.versions import PrivacyParameters

MAX_UPLOAD_COUNT = 50_000  # From the latest training sessions. The learning curve is nearly flat by then.
MAX_TARGET_COUNT = 60_000  # A uniform sample of this size has a standard error below 0.002.
_MAX_CURVE_POINT_COUNT = 20

ReportProgress = Callable[[str, float], None]


class CurvePoint(msgspec.Struct, frozen=True):
    version: int
    upload_count: int
    ndcg_at_10: float


class Evaluation(msgspec.Struct, frozen=True, kw_only=True):
    ndcg_at_10: dict[str, float]
    federated_fraction_of_centralized: float | None  # None if `centralized` is 0.
    learning_curve: list[CurvePoint]
    federated_weights: dict[str, float]
    counts: dict[str, int]


def train_centralized(dataset: Dataset, seed: int, report_progress: Callable[[float], None]) -> Weights:
    generator = np.random.default_rng([seed, 1])
    weights, sessions = create_initial_weights(), dataset.training_sessions
    for step, batch_size in enumerate(BATCH_SIZES):
        report_progress(sum(BATCH_SIZES[:step]) / sum(BATCH_SIZES))
        batch = generator.permutation(len(sessions))[:batch_size]
        weights = apply_newton_step(weights, (dataset.create_session(sessions[i], generator) for i in batch))
    return weights


def train_federated(
    dataset: Dataset, federation: Federation, seed: int, report_progress: Callable[[float], None]
) -> None:
    """Upload one randomized delta for each session, in time order, on the latest version."""
    generator = np.random.default_rng([seed, 2])
    sessions = dataset.training_sessions[-MAX_UPLOAD_COUNT:]
    for index, taps in enumerate(sessions):
        if index % 100 == 0:
            report_progress(index / len(sessions))
        delta = train_session(federation.weights, dataset.create_session(taps, generator))
        federation.upload_delta(delta, federation.version)
    federation.publish_version()


def evaluate_dataset(
    dataset: Dataset, privacy: PrivacyParameters, buffer_size: int, seed: int, report_progress: ReportProgress
) -> Evaluation:
    generator = np.random.default_rng([seed, 0])
    targets = list_targets(dataset.test_sessions)
    if not targets:
        raise EventLogError(
            f"none of the {len(dataset.test_sessions)} test sessions has taps on two items; use a longer log"
        )
    scored_targets = [targets[index] for index in generator.permutation(len(targets))[:MAX_TARGET_COUNT]]
    centralized_weights = train_centralized(dataset, seed, partial(report_progress, "Centralized training"))
    federation = Federation(privacy, buffer_size, Random(seed))
    train_federated(dataset, federation, seed, partial(report_progress, "Federated training"))
    versions = np.unique(
        np.linspace(1, federation.version, _MAX_CURVE_POINT_COUNT).round().astype(int)
    ).tolist()
    models = [centralized_weights, *(federation.weights_by_version[version] for version in versions)]
    results = evaluate_rankers(
        dataset, scored_targets, models, generator, partial(report_progress, "Scoring")
    )
    centralized, *curve = results[len(BASELINE_NAMES) :]
    return Evaluation(
        ndcg_at_10=dict(zip(BASELINE_NAMES, results, strict=False))
        | {"initial": curve[0], "centralized": centralized, "federated": curve[-1]},
        federated_fraction_of_centralized=curve[-1] / centralized if centralized else None,
        learning_curve=[
            CurvePoint(version, federation.upload_counts[version], ndcg)
            for version, ndcg in zip(versions, curve, strict=True)
        ],
        federated_weights={
            spec.name: round(weight, 4)
            for spec, weight in zip(FEATURE_SPECS, federation.weights.tolist(), strict=False)
        },
        counts={
            "item_count": len(dataset.tap_counts),
            "training_session_count": len(dataset.training_sessions),
            "test_session_count": len(dataset.test_sessions),
            "upload_count": federation.upload_counts[federation.version],
            "target_count": len(targets),
            "scored_target_count": len(scored_targets),
        },
    )
