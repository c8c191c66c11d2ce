"""What the state machine hands to a transport, and what it gets back."""

from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import msgspec

from splitrank.protocol.messages import GatewayAddress, RetryParameters
from splitrank.protocol.refusals import HTTP_STATUSES, Refusal


class RetrySettings(NamedTuple):
    """All durations are wall seconds."""

    initial_backoff_seconds: float
    max_backoff_seconds: float
    hedge_delay_seconds: float  # 0 selects the transport's own.
    hedge_budget_fraction: float  # The share of syncs that may be hedged, in the long run.


@lru_cache(maxsize=16)
def bound_retry_parameters(parameters: RetryParameters) -> RetrySettings:
    """Hold a server's values to bounds within which a device neither floods nor stays away for long."""

    def bound_value(value: int, default: int, minimum: int, maximum: int) -> int:
        return min(max(value, minimum), maximum) if value else default

    return RetrySettings(
        initial_backoff_seconds=bound_value(parameters.initial_backoff_ms, 1000, 250, 30_000) / 1000,
        max_backoff_seconds=bound_value(parameters.max_backoff_ms, 16_000, 4000, 300_000) / 1000,
        hedge_delay_seconds=bound_value(parameters.hedge_delay_ms, 0, 20, 2000) / 1000,
        hedge_budget_fraction=bound_value(parameters.hedge_budget_percent, 10, 1, 50) / 100,
    )


DEFAULT_RETRY_SETTINGS = bound_retry_parameters(RetryParameters())


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Request:
    """One POST. Every request is idempotent, so a transport may send it to more than one gateway."""

    path: str  # SYNC_PATH or UPLOADS_PATH.
    body: bytes
    gateways: tuple[GatewayAddress, ...]  # In order of preference.
    is_first_slate: bool  # Send it to `first_slate_url`.
    due_time: float  # When the attempt was due, on the device's monotonic clock.
    failure_count: int  # Consecutive failures before this attempt; 0 starts a new logical request.
    is_after_backoff: bool = False  # A retry that had to wait, so the gateways may be overloaded.
    is_background: bool = False  # A new connection goes to `background_url`, unless `is_first_slate`.
    retry_settings: RetrySettings = DEFAULT_RETRY_SETTINGS
    held_seconds: float = 0.0  # Device time before `due_time` for which overload held back an upload.

    def get_url(self, gateway: GatewayAddress) -> str:
        if self.is_first_slate:
            return gateway.first_slate_url
        return gateway.background_url if self.is_background else gateway.url


class Response(NamedTuple):
    status: int
    body: bytes
    gateway: GatewayAddress  # The gateway that answered.

    def parse_refusal(self) -> Refusal | None:
        """Return None for an error page that no gateway wrote, such as a proxy's."""
        try:
            refusal = msgspec.json.decode(self.body, type=Refusal)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            return None
        return refusal if HTTP_STATUSES[refusal.code] == self.status else None
