"""Experiments, and the assignment of devices to their arms. See journal/experiments-and-campaigns.md."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from splitrank.compilation import kernel
from splitrank.errors import SplitRankError
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import UInt32

CONTROL_ARM = "control"  # Every device that no other arm holds.
BUCKET_COUNT = 10_000
MAX_ARM_COUNT = 8

Name = Annotated[str, Meta(pattern=r"^[a-z0-9][a-z0-9_-]*$(?!\n)", max_length=40)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
CandidateSource = Literal["orders", "exploration", "new_items"]


class Arm(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: Name
    fraction: Fraction
    is_reranking_enabled: bool = True
    frozen_version: UInt32 = 0  # The version whose weights rank; 0 follows the latest.
    excluded_sources: tuple[CandidateSource, ...] = ()


class ExperimentSummary(msgspec.Struct, frozen=True):
    name: str
    arms: tuple[Arm, ...]
    changed_at: int
    stopped_at: int | None


class Experiment(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    arms: tuple[Arm, ...] = (Arm(name=CONTROL_ARM, fraction=1.0),)
    bucket_arms: bytes = bytes(BUCKET_COUNT)  # Each bucket's index in `arms`.
    changed_at: int = 0  # Unix time since which `arms` and `bucket_arms` have applied.
    stopped_at: int | None = None

    def set_arm(self, arm: Arm, unix_time: int) -> "Experiment":
        """Exchange buckets only between `arm` and the control arm, so that no other device moves."""
        if self.stopped_at is not None:
            raise SplitRankError(f"experiment {self.name!r} has stopped; choose another name")
        if arm.name == CONTROL_ARM:
            raise SplitRankError(f"the arm {CONTROL_ARM!r} holds the remaining devices and has no settings")
        if arm in self.arms:
            return self
        arms = list(({each.name: each for each in self.arms} | {arm.name: arm}).values())
        if len(arms) > MAX_ARM_COUNT:
            raise SplitRankError(f"an experiment has at most {MAX_ARM_COUNT} arms, with {CONTROL_ARM!r}")
        arm_index, bucket_count = arms.index(arm), round(arm.fraction * BUCKET_COUNT)
        buckets = [*self._list_buckets(arm_index), *self._list_buckets(0)]
        if bucket_count > len(buckets) or abs(bucket_count - arm.fraction * BUCKET_COUNT) > 1e-6:
            raise SplitRankError(
                f"fraction must be a multiple of {1 / BUCKET_COUNT} and at most the "
                f"{len(buckets) / BUCKET_COUNT} that other arms leave, got {arm.fraction}"
            )
        bucket_arms = bytearray(self.bucket_arms)
        for index, bucket in enumerate(buckets):
            bucket_arms[bucket] = arm_index if index < bucket_count else 0
        arms[0] = replace(arms[0], fraction=bucket_arms.count(0) / BUCKET_COUNT)
        return replace(self, arms=tuple(arms), bucket_arms=bytes(bucket_arms), changed_at=unix_time)

    def compute_multiplier(self) -> int:
        """Each name gives another multiplicative hash, so that experiments are independent of each other."""
        return int.from_bytes(compute_digest(self.name.encode())[:7])

    def _list_buckets(self, arm_index: int) -> list[int]:
        return [bucket for bucket, index in enumerate(self.bucket_arms) if index == arm_index]

    def get_summary(self) -> ExperimentSummary:
        return ExperimentSummary(self.name, self.arms, self.changed_at, self.stopped_at)


@kernel
def compute_bucket(unit_code: int, multiplier: int) -> int:
    """Return `(unit_code * multiplier >> 32) % BUCKET_COUNT`, from products that fit an int64."""
    high, low = unit_code * (multiplier >> 28), unit_code * (multiplier & (1 << 28) - 1)
    return (high + (low >> 28) >> 4) % BUCKET_COUNT


class ArmAssigner:
    def __init__(self, *experiments: Experiment) -> None:
        self._tables = [(each.compute_multiplier(), each.bucket_arms) for each in experiments]

    def assign_arms(self, unit_code: int) -> int:
        """Return the arm indexes as digits in base MAX_ARM_COUNT, the last experiment's lowest."""
        digits = 0
        for multiplier, bucket_arms in self._tables:
            digits = digits * MAX_ARM_COUNT + bucket_arms[compute_bucket(unit_code, multiplier)]
        return digits
