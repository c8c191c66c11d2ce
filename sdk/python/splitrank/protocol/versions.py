"""Model versions: the model that devices receive and the manifest that publishes it."""

from enum import IntEnum, StrEnum
from typing import Annotated

import msgspec

from splitrank.protocol.framing import Message, UInt32


class Mechanism(IntEnum):
    """The local randomizer applied to a clipped delta."""

    CODEBOOK = 0
    GAUSSIAN = 1


class PrivacyParameters(Message, frozen=True):
    """How uploads on one base version are randomized. A device with a lower epsilon limit sends none."""

    mechanism: int  # A Mechanism. With a value that it does not know, a device ranks but does not upload.
    epsilon: float
    clip_norm: float


class ModelShape(Message, frozen=True):
    """Determines a model's weights: their count, order, priors and bounds."""

    feature_schema: UInt32
    dimensions: tuple[UInt32, ...] = ()  # Sizes that the schema leaves open, such as a layer's width.


class Model(Message, frozen=True):
    """Everything that a device needs from one version."""

    version: UInt32
    feature_space: bytes  # The compatibility tag: a model ranks only items that carry an equal tag.
    feature_schema: UInt32  # Identifies the feature code. A device falls back on a schema that it lacks.
    weights: bytes  # The validated weights, in little-endian float32.
    weights_digest: bytes
    privacy: PrivacyParameters
    reference_version: UInt32  # The known-good version for comparison reports; 0 if there is none.
    reference_weights: bytes
    comparison_fraction: float  # In a manifest, the share of the devices that are in the cohort.
    # The manifests of release 0.1.0 lack these fields.
    dimensions: tuple[UInt32, ...] = ()
    reset_version: UInt32 = 0  # The manifest's `min_base_version`. A device's counters follow it.
    # Those of release 0.2.0 lack these too. The weights are little-endian float16.
    training_weights: bytes = b""  # Empty if they equal `weights`.
    candidate_weights: bytes = b""  # Empty without a trial.
    cohort_seed: Annotated[bytes, msgspec.Meta(max_length=8)] = b""

    @property
    def shape(self) -> ModelShape:
        return ModelShape(self.feature_schema, self.dimensions)


class VersionKind(StrEnum):
    INITIAL = "initial"
    FOLD = "fold"
    ROLLBACK = "rollback"
    FEATURE_SPACE = "feature_space"
    SHAPE = "shape"  # The parent's weights, converted to another `ModelShape`.
    OVERRIDE = "override"  # Weights supplied by the operator.
    RESTORE = "restore"  # The first version of a new epoch.


class UpdateRule(Message, frozen=True):
    """Parameters of the fold that produced a version."""

    learning_rate: float
    weight_decay: float
    buffer_size: int
    annealing_rate: float  # Growth of the step divisor, which starts at 1, for each full buffer.
    max_step_divisor: float
    # Release 0.1.0 lacks these fields. 0 selects its rule.
    lag_tolerance: float = 0.0  # A delta has full weight while 1 + lag is at most this many step divisors.
    max_step_size: float = 0.0  # Root mean square up to which a large buffer lengthens the linear step.
    max_network_step_size: float = 0.0
    validated_decay: float = 0.0  # Toward the validated weights, for deltas trained from those.
    bias_lag_factor: float = 1.0  # Multiplies a late delta's weight, up to 1, for the category biases.


class BaseTally(Message, frozen=True):
    """The acknowledged uploads on one base version within a manifest's log range."""

    base_version: UInt32
    delta_count: int
    comparison_count: int
    comparison_win_count: int
    training_delta_count: int = (
        0  # The deltas, of `delta_count`, that were trained from the training weights.
    )
    counter_count: int = 0  # A published tally omits a 0, as releases up to 0.4.0 lack this field.

    @property
    def upload_count(self) -> int:
        return self.delta_count + self.comparison_count + self.counter_count


class Validation(Message, frozen=True):
    """A version's decision on its validated weights, and what the next decision continues from."""

    validated_version: UInt32  # The version that last changed the validated weights.
    round_version: UInt32  # The first version with the current cohort.
    trial_version: UInt32  # The first version with the current candidate. 0 if its trial was cancelled.
    accepted_by: str = ""  # What justified that change: "views", "orders", "comparisons", or none of them.
    set_name: str = ""  # The validation set that this version used, if any.
    gain: float = 0.0  # On that set, of the first accepted change, or else of the rejected feature weights.
    standard_error: float = 0.0
    report_count: int = 0  # The comparisons of the parent's trial, up to this version.
    win_count: int = 0


class TrainingState(Message, frozen=True):
    optimizer_state: bytes  # The step divisor in little-endian float64, or no bytes for 1.
    weights: bytes  # The training weights before rounding, in little-endian float32.
    validation: Validation


class Manifest(Message, frozen=True):
    """The immutable record of one version; the body of `GET /v1/models/N`.

    It covers, for each shard, the batches after the parent's `log_ends` up to and including its own. An
    upload in that range is stale if its base version is below `min_base_version`, and counted otherwise.
    """

    model: Model
    kind: VersionKind
    parent_version: UInt32  # 0 for the initial version.
    source_version: UInt32  # The version whose weights a rollback restores; otherwise 0.
    epoch: UInt32  # The version of the latest restore, or 0.
    min_base_version: UInt32
    log_ends: tuple[int, ...]  # Each shard's last covered batch.
    tallies: tuple[BaseTally, ...]
    update_rule: UpdateRule
    training_state: TrainingState | bytes  # Before release 0.3.0, only the optimizer state.
    published_at: float  # Unix time of the publisher's clock. No rule depends on it.

    @property
    def shape(self) -> ModelShape:
        return self.model.shape

    @property
    def training(self) -> TrainingState:
        if isinstance(self.training_state, TrainingState):
            return self.training_state
        version = self.model.version
        return TrainingState(self.training_state, self.model.weights, Validation(version, version, version))
