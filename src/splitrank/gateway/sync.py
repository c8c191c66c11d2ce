"""The answer to a sync: a model and a slate of one feature space, catalog changes and upload outcomes."""

import contextlib
import time
from collections.abc import Callable
from typing import NamedTuple

from splitrank.candidates.index import CandidateIndex
from splitrank.config.node import NodeConfig
from splitrank.gateway import metrics
from splitrank.gateway.admission import ShedLevel
from splitrank.gateway.directory import GatewayDirectory
from splitrank.membership.heartbeats import Controls
from splitrank.protocol.framing import encode_frame
from splitrank.protocol.messages import CatalogChanges, Outcome, OutcomeStatus, SyncRequest, SyncResponse
from splitrank.protocol.receipts import LogPosition, verify_receipt
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.protocol.tokens import TokenClaims
from splitrank.protocol.versions import Model

_REPLACE_POOL = CatalogChanges(replace_pool=True, evicted_item_numbers=b"", price_changes=())
_INVALID_RECEIPT = Outcome(OutcomeStatus.INVALID_RECEIPT, 0)
_MAX_REPORTED_LAG = 5
_OVERLOAD_INTERVAL_FACTOR = 2


class Release(NamedTuple):
    """A model with the candidate index of its feature space. The two are only ever replaced together."""

    model: Model
    candidates: CandidateIndex


class SyncService:
    """Answers from memory, so syncs continue while the store is down."""

    def __init__(
        self, config: NodeConfig, receipt_key: bytes, get_outcome: Callable[[LogPosition], Outcome]
    ) -> None:
        self.release: Release | None = None  # None until this worker has caught up with the store.
        self.controls = Controls()
        self.directory = GatewayDirectory(config)
        self._receipt_key = receipt_key
        self._get_outcome = get_outcome
        self._format_error_path = config.format_error_path
        self._time_scale = config.time_scale
        self._sync_interval_ms = int(config.gateway.sync_interval_seconds * 1000)

    def get_release(self) -> Release:
        if self.release is None:
            with contextlib.suppress(OSError):
                raise RefusalError(RefusalCode.RETRY_ELSEWHERE, self._format_error_path.read_text())
            raise RefusalError(
                RefusalCode.RETRY_ELSEWHERE,
                "this gateway is not ready: it is catching up with the store, or no catalog was imported",
            )
        return self.release

    def answer_sync(self, request: SyncRequest, claims: TokenClaims, shed_level: ShedLevel) -> bytes:
        """Return the response frame with its trailer of item groups."""
        model, index = self.get_release()
        revision = index.revision
        has_current_space = request.feature_space == model.feature_space
        if request.model_version > model.version or request.catalog_revision > revision:
            raise RefusalError(
                RefusalCode.RETRY_ELSEWHERE,
                f"this gateway has version {model.version} and catalog revision {revision}; "
                f"the device has {request.model_version} and {request.catalog_revision}",
            )
        changes = index.get_changes(request.catalog_revision) if has_current_space else _REPLACE_POOL
        if shed_level < ShedLevel.PERSONALIZATION:
            slate_kind = "personalized"
            group_scores, groups = index.build_slate(claims, request.slate_counter)
        elif shed_level < ShedLevel.SLATE_REFRESHES or changes.replace_pool:
            slate_kind = "generic"
            group_scores, groups = index.build_generic_slate(claims, request.slate_counter)
        else:
            slate_kind = "changes_only"
            group_scores, groups = b"", []
        lag = model.version - request.model_version
        metrics.SYNCS.counts[slate_kind] += 1
        metrics.SYNC_LAGS.counts[min(lag, _MAX_REPORTED_LAG) if request.model_version else "none"] += 1
        interval_factor = 1 if shed_level < ShedLevel.SLATE_REFRESHES else _OVERLOAD_INTERVAL_FACTOR
        response = SyncResponse(
            feature_space=model.feature_space,
            catalog_revision=revision,
            model_version=model.version,
            model=model if lag or not has_current_space else None,
            changes=changes,
            group_scores=group_scores,
            display_dictionary=index.display_dictionary,
            outcomes=self._resolve_receipts(claims.device_id, request.receipts) if request.receipts else (),
            gateways=self.directory.list_gateways(claims.device_id),
            next_sync_ms=self._sync_interval_ms * interval_factor,
            is_training_enabled=self.controls.is_training_enabled,
            is_reranking_enabled=self.controls.is_reranking_enabled,
            server_time=int(time.time() * self._time_scale),
        )
        return b"".join([encode_frame(response), *groups])

    def _resolve_receipts(self, device_id: bytes, receipts: tuple[bytes, ...]) -> tuple[Outcome, ...]:
        outcomes = []
        for receipt in receipts:
            position = verify_receipt(self._receipt_key, device_id, receipt)
            outcome = _INVALID_RECEIPT if position is None else self._get_outcome(position)
            metrics.OUTCOMES.counts[outcome.status.name.lower()] += 1
            outcomes.append(outcome)
        return tuple(outcomes)
