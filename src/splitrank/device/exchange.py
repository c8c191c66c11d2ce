"""What the state machine hands to a transport, and what it gets back."""

from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from splitrank.protocol.messages import GatewayAddress
from splitrank.protocol.refusals import HTTP_STATUSES, Refusal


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
    held_seconds: float = 0.0  # Device time before `due_time` for which overload held back an upload.

    def get_url(self, gateway: GatewayAddress) -> str:
        return gateway.first_slate_url if self.is_first_slate else gateway.url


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
