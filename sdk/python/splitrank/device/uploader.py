"""From a finished session to a final outcome: randomizing, budgeting, queueing and retrying uploads."""

import logging
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from random import Random

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.device.cache import MAX_CURRENT_AGE_SECONDS, Cache
from splitrank.device.clock import Clock
from splitrank.device.counters import SessionTiles, select_source
from splitrank.device.observer import Observer
from splitrank.device.records import read_record
from splitrank.device.storage import BUDGET_KEY, Changes
from splitrank.device.trainers import ResultT, Trainer
from splitrank.device.uploads import UPLOADS_KEY, PendingReceipt, QueuedUpload, UploadQueue
from splitrank.model.weights import FEATURE_SCHEMA, FLOAT16, decode_weights
from splitrank.privacy.budget import PrivacyBudget, PrivacyLimits, create_exhausted_budget
from splitrank.privacy.counters import randomize_counter
from splitrank.privacy.randomizer import (
    clip_delta,
    randomize_comparison,
    randomize_delta,
    validate_privacy,
)
from splitrank.protocol.framing import ProtocolError, encode_frame
from splitrank.protocol.messages import UPLOAD_ID_SIZE, Outcome, OutcomeStatus, SyncResponse, UploadKind
from splitrank.protocol.versions import Model

_logger = logging.getLogger(__name__)


def _train_or_default(train: Callable[[], ResultT], default: ResultT) -> ResultT:
    """A failure may depend on behaviour, so it must change nothing but the randomizer's input."""
    try:
        return train()
    except Exception:
        _logger.warning("training failed or timed out; the upload holds only noise", exc_info=True)
        return default


class Uploader:
    """Every change is committed to storage before it takes effect in memory."""

    __slots__ = (
        "_clock",
        "_commit",
        "_counter_draw",
        "_limits",
        "_observer",
        "_random",
        "_secret_random",
        "budget",
        "has_unsaved_erasure",
        "queue",
    )

    def __init__(
        self,
        records: Mapping[str, bytes],
        commit: Callable[[Changes], None],
        *,
        stored_model: Model | None,
        limits: PrivacyLimits,
        clock: Clock,
        random_source: Random,
        secret_random_source: Random,
        observer: Observer,
    ) -> None:
        self._commit = commit
        self._limits = limits
        self._clock = clock
        self._random = random_source
        self._secret_random = secret_random_source
        self._observer = observer
        self._counter_draw: float | None = None  # Decides whether the next upload is a counter.
        # The next start would repeat that logout or withdrawal, and so delete an upload queued meanwhile.
        self.has_unsaved_erasure = False
        # If the queue is lost, the device may already have compared for the cohort of `stored_model`.
        empty_queue = UploadQueue(b"", cohort_seed=stored_model.cohort_seed if stored_model else b"")
        self.queue = read_record(records, UPLOADS_KEY, UploadQueue) or empty_queue
        stored_budget = read_record(records, BUDGET_KEY, PrivacyBudget)
        if stored_budget is not None:
            self.budget = stored_budget
        elif records:
            self.budget = create_exhausted_budget(limits, clock.get_unix_time())
        else:
            self.budget = PrivacyBudget()

    def set_device_id(self, device_id: bytes) -> None:
        """Drop the entries of another identity: a retry under this one would be counted again."""
        if device_id != self.queue.device_id:
            self._discard(UploadQueue(device_id, cohort_seed=self.queue.cohort_seed))

    def discard_queued(self) -> None:
        self._discard(replace(self.queue, queued=()))

    def postpone_comparison(self, upload_id: bytes) -> None:
        """Move it to the end of the queue, because a second comparison in a round is never accepted."""
        for upload in self.queue.queued[:-1]:
            if upload.upload_id == upload_id and upload.kind == UploadKind.COMPARISON:
                self.save(self.queue.remove_upload(upload_id).add_upload(upload), self.budget)

    def can_queue_session(self, cache: Cache) -> bool:
        model = cache.model
        if (
            model is None
            or cache.weights is None
            or not cache.state.allows_uploads
            or self.queue.is_full
            or self.has_unsaved_erasure
        ):
            return False
        if model.feature_schema != FEATURE_SCHEMA or any(model.dimensions):
            return False  # Its weights were converted, so a delta would not fit it.
        if not self._limits.allows_parameters(model.privacy):
            _logger.warning(
                "no upload: %r of version %d is outside PrivacyLimits", model.privacy, model.version
            )
            return False
        return self.budget.can_spend(model.privacy.epsilon, self._limits)

    def is_trial_due(self, cache: Cache, tiles: SessionTiles) -> bool:
        """Return whether the next upload compares the candidate of the model."""
        model = cache.model
        is_asked = bool(model and model.candidate_weights and model.cohort_seed != self.queue.cohort_seed)
        return is_asked and not self._is_counter_due(cache, tiles)

    def _is_counter_due(self, cache: Cache, tiles: SessionTiles) -> bool:
        if not ((fraction := cache.state.rules.counter_fraction) and tiles.is_complete):
            return False
        if self._counter_draw is None:
            self._counter_draw = self._random.random()
        return self._counter_draw < fraction

    def _create_counter(self, tiles: SessionTiles, cache: Cache, model: Model) -> bytes:
        server_time = self._clock.get_unix_time() + cache.state.clock_offset_seconds
        source = select_source(cache.state, server_time, self._random.random())
        subject = tiles.create_subject(cache, source)
        outcome = tiles.sample_outcome(source, self._secret_random.random())
        return randomize_counter(outcome, subject, model.privacy.epsilon, self._secret_random)

    def queue_session(self, trainer: Trainer, cache: Cache) -> None:
        """Queue one upload, after `can_queue_session`. Only its payload depends on `trainer`."""
        model, queue, tiles = cache.model, self.queue, trainer.get_tiles()
        assert model is not None
        is_counter, is_trial = self._is_counter_due(cache, tiles), self.is_trial_due(cache, tiles)
        self._counter_draw = None
        budget = self.budget.add_debit(model.privacy.epsilon, self._clock.get_unix_time())
        try:
            validate_privacy(model.privacy)
            if is_counter:
                kind, payload, delta = UploadKind.COUNTER, self._create_counter(tiles, cache, model), None
            elif cache.state.is_training_enabled:
                kind, payload, delta = self._train_payload(trainer, cache, is_trial)
                queue = replace(queue, cohort_seed=model.cohort_seed) if is_trial else queue
            else:  # A frozen arm spends the budget too, so that all arms' counters sample the same sessions.
                self.save(queue, budget)
                return
        except ProtocolError:
            return
        upload = QueuedUpload(self._secret_random.randbytes(UPLOAD_ID_SIZE), model.version, kind, payload)
        self.save(queue.add_upload(upload), budget)
        self._observer.on_train(upload, cache, delta)

    def _train_payload(
        self, trainer: Trainer, cache: Cache, is_trial: bool
    ) -> tuple[UploadKind, bytes, NDArray[np.float64] | None]:
        """Also return a delta before its noise. Raise ProtocolError if the model has invalid weights."""
        model, weights = cache.model, cache.weights
        assert model is not None and weights is not None
        if is_trial:
            candidate = decode_weights(model.candidate_weights, dtype=FLOAT16)
            compare = partial(trainer.compare_candidate, candidate, weights, model)
        elif self._random.random() < model.comparison_fraction and model.reference_version > 0:
            compare = partial(
                trainer.compare_weights, weights, decode_weights(model.reference_weights), model
            )
        else:
            if model.training_weights:
                weights = decode_weights(model.training_weights, dtype=FLOAT16)
            unclipped = _train_or_default(
                partial(trainer.compute_delta, weights, model), np.zeros(len(weights))
            )
            delta = clip_delta(unclipped, model.privacy.clip_norm)
            payload = randomize_delta(
                delta, model.privacy, self.queue.device_id, model.version, random=self._secret_random
            )
            return UploadKind.TRAINING_DELTA if model.training_weights else UploadKind.DELTA, payload, delta
        difference = _train_or_default(compare, 0.0)
        return (
            UploadKind.COMPARISON,
            randomize_comparison(difference, model.privacy, self._secret_random),
            None,
        )

    def apply_sync(
        self, receipts: Sequence[PendingReceipt], response: SyncResponse, changes: Changes
    ) -> None:
        """Commit `changes` together with a sync response's outcomes and the debits that it expires."""
        # An outdated gateway may not know a receipt's format, as release 0.3.0 knows no upload tag.
        is_outdated = response.catalog_age_seconds > MAX_CURRENT_AGE_SECONDS
        final_outcomes = {
            receipt.upload_id: Outcome(OutcomeStatus(outcome.status), outcome.version)
            for receipt, outcome in zip(receipts, response.outcomes, strict=True)
            if OutcomeStatus.PENDING < outcome.status <= max(OutcomeStatus)
            and not (is_outdated and outcome.status == OutcomeStatus.INVALID_RECEIPT)
        }
        budget = self.budget.expire_debits(self._clock.get_unix_time(), response.server_time)
        self.save(self.queue.remove_receipts(final_outcomes), budget, changes)
        for upload_id, outcome in final_outcomes.items():
            self._observer.on_outcome(upload_id, outcome)

    def save(self, queue: UploadQueue, budget: PrivacyBudget, changes: Changes | None = None) -> None:
        # Both records are part of every commit, so that storage with other records always has a budget.
        self._commit({**(changes or {}), UPLOADS_KEY: encode_frame(queue), BUDGET_KEY: encode_frame(budget)})
        self.queue, self.budget = queue, budget

    def _discard(self, queue: UploadQueue) -> None:
        """Take effect in memory first: a failed write must not let a discarded upload be sent."""
        previous, self.queue = self.queue, queue
        if (previous.queued, previous.receipts) != (queue.queued, queue.receipts):
            self.save(queue, self.budget)
