"""The whole evaluation: federated training on the training sessions, then every ranker on the targets."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from random import Random
from typing import TypeVar

import msgspec
import numpy as np

from splitrank.config.aggregation import AggregationConfig
from splitrank.evaluation.dataset import Dataset, Target
from splitrank.evaluation.federation import Federation
from splitrank.evaluation.replay import NEW_DEVICE_SYNC_COUNT, Fleet, Server
from splitrank.evaluation.scoring import (
    Ranks,
    compute_hit_rate,
    compute_ndcg,
    rank_best_sellers,
    rank_by_item_knn,
)
from splitrank.model.examples import MAX_RETRIEVAL_LIST_COUNT, MAX_SESSION_EVENT_COUNT, Session
from splitrank.model.history import History
from splitrank.model.training import train_session
from splitrank.model.weights import FEATURE_INDEXES, Weights, create_initial_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.versions import PrivacyParameters

# The latest training sessions upload, up to about this many taps. The learning curve is nearly flat by then.
MAX_TRAINING_TAP_COUNT = 150_000
MAX_CURVE_TARGET_COUNT = 4000
_MAX_CURVE_POINT_COUNT = 7

ElementT = TypeVar("ElementT")


class CurvePoint(msgspec.Struct, frozen=True):
    version: int
    upload_count: int
    hit_rate_at_10: float
    ndcg_at_10: float


class Evaluation(msgspec.Struct, frozen=True, kw_only=True):
    hit_rate_at_10: dict[str, float]
    ndcg_at_10: dict[str, float]
    target_on_device_fraction: dict[str, float]
    initial_weights: dict[str, float]  # This and the next two are results of `returning_device`.
    shuffled_identifiers: dict[str, float]
    learning_curve: list[CurvePoint]
    federated_weights: dict[str, float]
    counts: dict[str, int]


def compute_metrics(ranks: Sequence[Ranks]) -> dict[str, float]:
    return {"hit_rate_at_10": compute_hit_rate(ranks), "ndcg_at_10": compute_ndcg(ranks)}


def shuffle_identifiers(dataset: Dataset, seed: int) -> Dataset:
    item_ids = Random(seed).sample([item.item_id for item in dataset.items], len(dataset.items))
    pairs = zip(dataset.items, item_ids, strict=True)
    return replace(dataset, items=[msgspec.structs.replace(item, item_id=item_id) for item, item_id in pairs])


@dataclass(frozen=True, slots=True, kw_only=True)
class Evaluator:
    seed: int = 0
    privacy: PrivacyParameters = DEFAULT_PRIVACY
    buffer_size: int = AggregationConfig().buffer_size
    report_progress: Callable[[str, float], None] = lambda *_: None

    def _track_progress(self, stage: str, elements: Sequence[ElementT]) -> Iterator[ElementT]:
        for index, element in enumerate(elements):
            if index % 100 == 0:
                self.report_progress(stage, index / len(elements))
            yield element

    def train_model(self, dataset: Dataset, server: Server) -> Federation:
        """Upload one randomized delta for each session, in time order, and publish the last version."""
        federation, fleet = Federation(self.privacy, self.buffer_size, Random(self.seed)), Fleet(server)
        session_indexes = range(dataset.training_session_count)
        tap_counts = np.diff(dataset.session_starts)[session_indexes].clip(max=1 + MAX_RETRIEVAL_LIST_COUNT)
        upload_count = tap_counts[::-1].cumsum().searchsorted(MAX_TRAINING_TAP_COUNT, "right")
        for session_index in self._track_progress("Training", session_indexes[-upload_count:]):
            device = fleet.get_device(session_index)
            events = device.create_events(dataset.get_session(session_index)[:MAX_SESSION_EVENT_COUNT])
            session = Session(history=History(), events=events, pool=device.candidates.pool)
            federation.upload_delta(train_session(federation.weights, session), federation.version)
        federation.publish_version()
        server.publish_weights(federation.weights)
        return federation

    def rank_targets(
        self, fleet: Fleet, targets: Sequence[Target], models: Sequence[Weights | None]
    ) -> tuple[list[Sequence[Ranks]], float]:
        """Return the ranks under each of `models`, and the fraction of the targets that the device holds."""
        ranks, held_count = [], 0
        for target in self._track_progress("Scoring", targets):
            device = fleet.get_device(target.session_index, target.recent_orders)
            held_count += len(device.find_rows([target.item_index]))
            ranks.append([device.rank_target(target, weights) for weights in models])
        return list(zip(*ranks, strict=True)), held_count / len(targets)

    def evaluate_returning_device(self, dataset: Dataset, targets: Sequence[Target]) -> dict[str, float]:
        server = Server(dataset.items, dataset.training_purchases)
        weights = self.train_model(dataset, server).weights
        return compute_metrics(self.rank_targets(Fleet(server), targets, [weights])[0][0])

    def evaluate_dataset(self, dataset: Dataset, max_target_count: int) -> Evaluation:
        targets = dataset.sample_targets(max_target_count, self.seed)
        shuffled_metrics = self.evaluate_returning_device(shuffle_identifiers(dataset, self.seed), targets)
        server = Server(dataset.items, dataset.training_purchases)
        (initial_ranks,), _ = self.rank_targets(Fleet(server), targets, [create_initial_weights()])
        federation = self.train_model(dataset, server)
        weights, new_fleet, fleet = federation.weights, Fleet(server, NEW_DEVICE_SYNC_COUNT), Fleet(server)
        (server_ranks, new_ranks), new_held_fraction = self.rank_targets(new_fleet, targets, [None, weights])
        (ranks,), held_fraction = self.rank_targets(fleet, targets, [weights])
        ranks_by_ranker = {
            "best_sellers": list(rank_best_sellers(dataset, targets)),
            "server_order": server_ranks,
            "new_device": new_ranks,
            "returning_device": ranks,
            "cloud_item_knn": list(rank_by_item_knn(dataset, targets)),
        }
        versions = sorted(set(map(round, np.geomspace(1, federation.version, _MAX_CURVE_POINT_COUNT))))
        curve_targets = dataset.sample_targets(min(max_target_count, MAX_CURVE_TARGET_COUNT), self.seed)
        curve_ranks, _ = self.rank_targets(
            fleet, curve_targets, [federation.weights_by_version[each] for each in versions]
        )
        return Evaluation(
            hit_rate_at_10={name: compute_hit_rate(each) for name, each in ranks_by_ranker.items()},
            ndcg_at_10={name: compute_ndcg(each) for name, each in ranks_by_ranker.items()},
            target_on_device_fraction={"new_device": new_held_fraction, "returning_device": held_fraction},
            initial_weights=compute_metrics(initial_ranks),
            shuffled_identifiers=shuffled_metrics,
            learning_curve=[
                CurvePoint(version, federation.upload_counts[version], **compute_metrics(each))
                for version, each in zip(versions, curve_ranks, strict=True)
            ],
            federated_weights={
                name: round(float(weights[index]), 4) for name, index in FEATURE_INDEXES.items()
            },
            counts={
                "item_count": len(dataset.items),
                "library_item_count": fleet.count_library_items(),
                "new_device_library_item_count": new_fleet.count_library_items(),
                "library_sync_count": fleet.sync_count,
                "training_purchase_count": len(dataset.training_purchases),
                "training_session_count": dataset.training_session_count,
                "upload_count": federation.upload_counts[federation.version],
                "test_session_count": len(dataset.recent_orders),
                "target_count": len(dataset.find_target_offsets()),
                "scored_target_count": len(targets),
                "learning_curve_target_count": len(curve_targets),
            },
        )
