"""The whole evaluation: federated training on the training sessions, then every ranker on the targets."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache
from random import Random

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.held_out import build_validation_set
from splitrank.config.aggregation import AggregationConfig
from splitrank.evaluation.boosted_trees import rank_by_boosted_trees
from splitrank.evaluation.dataset import Dataset, Target
from splitrank.evaluation.federation import Federation
from splitrank.evaluation.gating import Cohorts, replay_gate
from splitrank.evaluation.impressions import ImpressionLists, compute_tap_rates
from splitrank.evaluation.processes import ElementT, map_in_processes
from splitrank.evaluation.projection import plan_buffers, sample_examples
from splitrank.evaluation.replay import NEW_DEVICE_SYNC_COUNT, Fleet, ReplayDevice, Server
from splitrank.evaluation.scoring import (
    TILE_COUNT,
    Ranks,
    compute_hit_rate,
    compute_ndcg,
    rank_best_sellers,
    rank_by_item_knn,
)
from splitrank.evaluation.sequences import Span, UserSequences
from splitrank.model.arrays import IndexArray
from splitrank.model.examples import MAX_RETRIEVAL_LIST_COUNT, MAX_SESSION_EVENT_COUNT
from splitrank.model.history import EventKind, History, find_views
from splitrank.model.training import score_batch, train_session
from splitrank.model.weights import FEATURE_INDEXES, Weights, create_starting_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.versions import PrivacyParameters
from splitrank.versions.fitting import fit_weights
from splitrank.versions.gate import Gate, get_cohort_fraction
from splitrank.versions.validation_set import Validator

# The latest training sessions upload, up to about this many taps. The learning curve is nearly flat by then.
MAX_TRAINING_TAP_COUNT = 150_000
_IMPRESSION_COST = 0.25  # In taps.
MAX_CURVE_TARGET_COUNT = 4000
_MAX_CURVE_POINT_COUNT = 7


class CurvePoint(msgspec.Struct, frozen=True):
    version: int
    upload_count: int
    hit_rate_at_10: float
    ndcg_at_10: float


class Evaluation(msgspec.Struct, frozen=True, kw_only=True):
    hit_rate_at_10: dict[str, float]  # By ranker, like the next two.
    ndcg_at_10: dict[str, float]
    target_on_device_fraction: dict[str, float]
    initial_weights: dict[str, float]  # `returning_device` before any fit or training.
    training_weights: dict[str, float]  # `returning_device` without the gate.
    validated_by: str  # "views", "orders" or "comparisons". Empty if the gate accepted no training.
    shuffled_identifiers: dict[str, float]  # `returning_device` without the signal in the shop's numbering.
    learning_curve: list[CurvePoint]  # `returning_device` on earlier versions, with the final slates.
    # With server views and user history: the hit rates of users with earlier sessions, by ranker.
    returning_user_hit_rate_at_10: dict[str, float]
    # How often a tapped impression outscores an untapped one in the same list of 8. It is empty for a log
    # without impressions.
    tap_auc: dict[str, float]
    federated_weights: dict[str, float]
    counts: dict[str, int]  # What was read, left out and sampled.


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
    projected_upload_count: int | None = None
    has_user_history: bool = False
    has_server_views: bool = False  # The server imports the training taps as a view log.
    has_displayed_tiles: bool = False  # Training sessions also display the feed, and skip its other tiles.
    library_share: float | None = None  # Of the catalog. By default, the library has its usual size.
    has_lightgbm: bool = False
    report_progress: Callable[[str, float], None] = lambda *_: None

    def _track_progress(self, stage: str, elements: Iterable[ElementT], count: int) -> Iterator[ElementT]:
        for index, element in enumerate(elements):
            if index % 100 == 0:
                self.report_progress(stage, index / count)
            yield element

    def create_server(self, dataset: Dataset) -> Server:
        views = dataset.list_training_taps() if self.has_server_views else []
        slot_count = math.ceil(self.library_share * len(dataset.items)) if self.library_share else None
        return Server(dataset.items, dataset.training_purchases, slot_count, views)

    def create_sequences(self, dataset: Dataset, fleet: Fleet) -> UserSequences:
        """Training sees earlier sessions if scoring does."""
        has_impressions = not dataset.activity["is_tap"].all()
        return UserSequences(dataset, fleet, has_history=self.has_user_history or has_impressions)

    def train_model(self, dataset: Dataset, server: Server) -> tuple[Federation, dict[int, Gate]]:
        """Train on the uploads of the training sessions, and publish the last validated weights."""
        federation = Federation(self.privacy, self.buffer_size, Random(self.seed))
        sequences = self.create_sequences(dataset, Fleet(server))
        validation_set = build_validation_set(server.catalog.view, server.catalog.feature_space)
        validator = Validator(validation_set) if validation_set else None
        if validation_set and (fitted_weights := fit_weights(validation_set, federation.weights)) is not None:
            federation.weights_by_version[1] = fitted_weights
        cohorts = Cohorts(sequences, validator, self.seed)
        if self.projected_upload_count:
            delta_count = round(self.projected_upload_count * (1 - get_cohort_fraction(validator)))
            self._project_uploads(sequences, federation, delta_count)
        else:
            self._replay_uploads(sequences, federation, sequences.training_uploads[~cohorts.is_comparison])
        self.report_progress("Validating", 0)
        gates = replay_gate(federation, cohorts, validator)
        server.publish_weights(gates[federation.version].weights)
        return federation, gates

    def _replay_uploads(self, sequences: UserSequences, federation: Federation, uploads: IndexArray) -> None:
        event_costs = np.where(sequences.events["kind"] == EventKind.VIEW, 1, _IMPRESSION_COST)
        costs = np.diff(np.concatenate([[0], event_costs.cumsum()])[uploads[:, 1:]]).ravel()
        upload_count = (
            costs.clip(max=1 + MAX_RETRIEVAL_LIST_COUNT)[::-1]
            .cumsum()
            .searchsorted(MAX_TRAINING_TAP_COUNT, "right")
        )
        spans = list(map(Span._make, uploads[-upload_count:].tolist()))
        sequences.fleet.preload_devices(span.end for span in spans)

        def compute_delta(upload: Span) -> NDArray[np.float64]:
            session = sequences.create_session(upload)
            if self.has_displayed_tiles and (session.events["kind"] == EventKind.VIEW).all():
                taps = sequences.item_indexes[upload.start : upload.end][
                    : MAX_SESSION_EVENT_COUNT // TILE_COUNT
                ]
                device = sequences.fleet.get_device(upload.end)
                session = device.record_session(federation.weights, session.history, taps)
            return train_session(federation.weights, session)

        deltas = (  # A buffer's deltas are computed after the previous buffer has been folded.
            delta
            for start in range(0, len(spans), self.buffer_size)
            for delta in map_in_processes(compute_delta, spans[start : start + self.buffer_size])
        )
        for delta in self._track_progress("Training", deltas, len(spans)):
            federation.upload_delta(delta, federation.version)
        federation.publish_version()

    def _project_uploads(self, sequences: UserSequences, federation: Federation, count: int) -> None:
        self.report_progress("Sampling sessions", 0)
        sample = sample_examples(sequences, federation.random)
        sizes = plan_buffers(count, self.buffer_size)
        for size in self._track_progress("Training", sizes, len(sizes)):
            mean_delta = sample.estimate_mean_delta(federation, federation.version)
            federation.project_uploads(mean_delta, size, federation.version)
            federation.publish_version()

    def score_impressions(
        self, dataset: Dataset, fleet: Fleet, max_count: int, name: str, weights: Weights
    ) -> dict[str, float]:
        if dataset.activity["is_tap"].all():
            return {}
        self.report_progress("Scoring impressions", 0)
        sequences = self.create_sequences(dataset, fleet)
        lists = ImpressionLists(sequences, max_count, self.seed)
        if not lists.pair_count:
            return {}
        tap_rates = compute_tap_rates(sequences, dataset.training_row_count, len(dataset.items))
        return {
            "cloud_tap_rates": lists.compute_auc(tap_rates[lists.batch.items["item_number"]]),
            name: lists.compute_auc(score_batch(weights, lists.batch)),
        }

    def rank_targets(
        self,
        fleet: Fleet,
        targets: Sequence[Target],
        models: Sequence[Weights | None],
        sequences: UserSequences | None = None,
        **options: bool,
    ) -> tuple[list[Sequence[Ranks]], float]:
        """Return the ranks under each of `models`, and the fraction of the targets that the device holds.

        With `sequences`, a device has also recorded its user's earlier sessions.
        """
        keys = [None if weights is None else weights.tobytes() for weights in models]
        distinct_models = dict(zip(keys, models, strict=True))
        fleet.preload_devices(target.session_index for target in targets)

        def rank_target(target: Target) -> tuple[list[Ranks], int]:
            device, history = fleet.get_device(target.session_index, target.recent_orders), History()
            if sequences:
                history = sequences.create_history(sequences.find_session(target.session_index))
            ranks = {
                key: device.rank_target(target, weights, history, **options)
                for key, weights in distinct_models.items()
            }
            return [ranks[key] for key in keys], len(device.find_rows([target.item_index]))

        results = self._track_progress("Scoring", map_in_processes(rank_target, targets), len(targets))
        ranks, held_counts = zip(*results, strict=True)
        return list(zip(*ranks, strict=True)), sum(held_counts) / len(targets)

    def rank_returning_users(
        self, fleet: Fleet, targets: Sequence[Target], weights: Weights, sequences: UserSequences
    ) -> dict[str, float]:
        """Return hit rates. The device and the shop's web site have both seen the user's earlier sessions."""
        catalog = fleet.server.catalog.create_slate_catalog()
        spans = {target.session_index: sequences.find_session(target.session_index) for target in targets}
        targets = [each for each in targets if (span := spans[each.session_index]).user_start < span.start]

        @lru_cache(1)
        def get_devices(session_index: int, recent_orders: tuple[int, ...]) -> list[ReplayDevice]:
            device, earlier = fleet.get_device(session_index, recent_orders), slice(*spans[session_index][:2])
            views = sequences.item_indexes[earlier][find_views(sequences.events[earlier])]
            return [device, device.add_personal_slate(catalog, views)]

        def rank_target(target: Target) -> list[Ranks]:
            history = sequences.create_history(spans[target.session_index])
            devices = get_devices(target.session_index, target.recent_orders)
            return [device.rank_target(target, weights, history) for device in devices]

        results = self._track_progress("Scoring", map_in_processes(rank_target, targets), len(targets))
        hit_rates = map(compute_hit_rate, zip(*results, strict=True))
        return dict(zip(("without_personal_slate", "with_personal_slate"), hit_rates, strict=False))

    def evaluate_returning_device(self, dataset: Dataset, targets: Sequence[Target]) -> dict[str, float]:
        server = self.create_server(dataset)
        federation, gates = self.train_model(dataset, server)
        weights = gates[federation.version].weights
        return compute_metrics(self.rank_targets(Fleet(server), targets, [weights])[0][0])

    def evaluate_dataset(self, dataset: Dataset, max_target_count: int) -> Evaluation:
        targets = dataset.sample_targets(max_target_count, self.seed)
        shuffled_metrics = self.evaluate_returning_device(shuffle_identifiers(dataset, self.seed), targets)
        server = self.create_server(dataset)
        fleet, weights = Fleet(server), create_starting_weights()
        (initial_ranks,), _ = self.rank_targets(fleet, targets, [weights])
        tap_auc = self.score_impressions(dataset, fleet, max_target_count, "initial_weights", weights)
        federation, gates = self.train_model(dataset, server)
        weights, _, validation = gates[federation.version]
        new_fleet, fleet = Fleet(server, NEW_DEVICE_SYNC_COUNT), Fleet(server)
        (server_ranks, new_ranks), new_held_fraction = self.rank_targets(new_fleet, targets, [None, weights])
        (ranks, training_ranks), held_fraction = self.rank_targets(
            fleet, targets, [weights, federation.weights]
        )
        ranks_by_ranker = {
            "best_sellers": list(rank_best_sellers(dataset, targets)),
            "server_order": server_ranks,
            "new_device": new_ranks,
            "returning_device": ranks,
            "with_picture": self.rank_targets(fleet, targets, [weights], needs_picture=True)[0][0],
            "cloud_item_knn": list(rank_by_item_knn(dataset, targets)),
        }
        returning_user_hit_rates = {}
        if self.has_user_history:
            sequences = self.create_sequences(dataset, fleet)
            ranks_by_ranker["returning_user"] = self.rank_targets(fleet, targets, [weights], sequences)[0][0]
            if self.has_server_views:
                returning_user_hit_rates = self.rank_returning_users(fleet, targets, weights, sequences)
        if self.has_server_views:
            (page_ranks,), _ = self.rank_targets(fleet, targets, [weights], has_product_pages=True)
            ranks_by_ranker["with_product_pages"] = page_ranks
        versions = sorted(set(map(round, np.geomspace(1, federation.version, _MAX_CURVE_POINT_COUNT))))
        curve_targets = dataset.sample_targets(min(max_target_count, MAX_CURVE_TARGET_COUNT), self.seed)
        curve_ranks, _ = self.rank_targets(fleet, curve_targets, [gates[each].weights for each in versions])
        if self.has_lightgbm:
            self.report_progress("Fitting LightGBM", 0)
            ranks_by_ranker["cloud_lightgbm"] = list(rank_by_boosted_trees(dataset, targets, self.seed))
        return Evaluation(
            hit_rate_at_10={name: compute_hit_rate(each) for name, each in ranks_by_ranker.items()},
            ndcg_at_10={name: compute_ndcg(each) for name, each in ranks_by_ranker.items()},
            target_on_device_fraction={"new_device": new_held_fraction, "returning_device": held_fraction},
            initial_weights=compute_metrics(initial_ranks),
            training_weights=compute_metrics(training_ranks),
            validated_by=validation.accepted_by,
            shuffled_identifiers=shuffled_metrics,
            learning_curve=[
                CurvePoint(version, federation.upload_counts[version], **compute_metrics(each))
                for version, each in zip(versions, curve_ranks, strict=True)
            ],
            returning_user_hit_rate_at_10=returning_user_hit_rates,
            tap_auc=tap_auc | self.score_impressions(dataset, fleet, max_target_count, "federated", weights),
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
