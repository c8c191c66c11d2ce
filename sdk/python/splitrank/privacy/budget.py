"""The device's privacy budget over a sliding day.

A debit expires only when a day has passed on the device's clock and on the server's. So neither a changed
device clock nor the server can refill the budget alone.
"""

import math

import msgspec

from splitrank.privacy.randomizer import MIN_EPSILON
from splitrank.protocol.versions import Mechanism, PrivacyParameters

DAY_SECONDS = 86400.0


class PrivacyLimits(msgspec.Struct, frozen=True):
    """Set by the app. No server response changes them."""

    upload_epsilon: float = 4.0
    daily_epsilon: float = 8.0
    daily_upload_count: int | None = None  # Default: as many as `daily_epsilon` allows at `upload_epsilon`.
    mechanisms: tuple[str, ...] = ("codebook",)  # "gaussian" gives only approximate differential privacy.
    min_upload_epsilon: float = MIN_EPSILON
    min_clip_norm: float = 0.001
    max_clip_norm: float = 1000.0

    def __post_init__(self) -> None:
        values = msgspec.structs.asdict(self)
        values["daily_upload_count"] = self.daily_upload_count or 0
        names = [mechanism.name.lower() for mechanism in Mechanism]
        if not set(values.pop("mechanisms")) <= set(names):
            raise ValueError(f"mechanisms must be a tuple of names from {names}, got {self.mechanisms!r}")
        for name, value in values.items():
            if not value >= 0:
                raise ValueError(f"{name} must be a number that is not negative, got {value!r}")

    def get_daily_upload_count(self) -> float:
        if self.daily_upload_count is not None:
            return self.daily_upload_count
        if self.daily_epsilon == math.inf:
            return math.inf
        return max(1, math.floor(self.daily_epsilon / max(self.upload_epsilon, MIN_EPSILON)))

    def allows_parameters(self, privacy: PrivacyParameters) -> bool:
        return (
            any(privacy.mechanism == Mechanism[name.upper()] for name in self.mechanisms)
            and self.min_upload_epsilon <= privacy.epsilon <= self.upload_epsilon
            and self.min_clip_norm <= privacy.clip_norm <= self.max_clip_norm
        )


DEFAULT_LIMITS = PrivacyLimits()


class Debit(msgspec.Struct, frozen=True, array_like=True):
    epsilon: float
    device_time: float
    server_time: float | None  # The first server time seen after the debit; an earlier one could be stale.


class PrivacyBudget(msgspec.Struct, frozen=True, array_like=True):
    """Immutable. Store it in the transaction that queues the upload, and exclude it from backups."""

    debits: tuple[Debit, ...] = ()

    def can_spend(self, epsilon: float, limits: PrivacyLimits) -> bool:
        total_epsilon = sum(debit.epsilon for debit in self.debits) + epsilon
        return (
            MIN_EPSILON <= epsilon <= limits.upload_epsilon
            and total_epsilon <= limits.daily_epsilon
            and len(self.debits) + 1 <= limits.get_daily_upload_count()
        )

    def add_debit(self, epsilon: float, device_time: float) -> "PrivacyBudget":
        return PrivacyBudget((*self.debits, Debit(epsilon, device_time, None)))

    def expire_debits(self, device_time: float, server_time: float) -> "PrivacyBudget":
        """Return the budget after a sync response that carried `server_time`. Times are in seconds."""
        debits = []
        for debit in self.debits:
            # A timestamp in the future restarts the day, so a corrected clock does not block uploads forever.
            device_start = min(debit.device_time, device_time)
            server_start = server_time if debit.server_time is None else min(debit.server_time, server_time)
            if min(device_time - device_start, server_time - server_start) < DAY_SECONDS:
                debits.append(Debit(debit.epsilon, device_start, server_start))
        return PrivacyBudget(tuple(debits))


def create_exhausted_budget(limits: PrivacyLimits, device_time: float) -> PrivacyBudget:
    """Return the budget of a device that was restored from a backup, whose recent debits are unknown."""
    return PrivacyBudget().add_debit(limits.daily_epsilon, device_time)
