"""Refusals: the JSON body of every response whose status is not 200."""

from enum import StrEnum
from http import HTTPStatus

import msgspec

from splitrank.errors import SplitRankError
from splitrank.protocol.framing import UInt32

BALANCED_ATTEMPT_COUNT = 7  # With one more, all reach an isolated third of the nodes in 0.015% of syncs.


class RefusalCode(StrEnum):
    MALFORMED = "malformed"
    TOO_LARGE = "too_large"
    NOT_FOUND = "not_found"
    INVALID_TOKEN = "invalid_token"
    UNKNOWN_VERSION = "unknown_version"  # The upload's base version was never published.
    CONFLICT = "conflict"  # The upload identifier is in the log with another payload.
    STALE = "stale"  # The base version is below the staleness floor; no attempt was or will be counted.
    EXPIRED = "expired"  # Below the expiry floor; an earlier attempt's outcome is on its receipt.
    RATE_LIMITED = "rate_limited"
    OVERLOADED = "overloaded"
    RETRY_ELSEWHERE = "retry_elsewhere"  # This gateway is behind the device, or not ready.
    UNAVAILABLE = "unavailable"  # Indeterminate: the upload may or may not be in the log.


HTTP_STATUSES = {
    RefusalCode.MALFORMED: HTTPStatus.BAD_REQUEST,
    RefusalCode.TOO_LARGE: HTTPStatus.REQUEST_ENTITY_TOO_LARGE,
    RefusalCode.NOT_FOUND: HTTPStatus.NOT_FOUND,
    RefusalCode.INVALID_TOKEN: HTTPStatus.UNAUTHORIZED,
    RefusalCode.UNKNOWN_VERSION: HTTPStatus.UNPROCESSABLE_ENTITY,
    RefusalCode.CONFLICT: HTTPStatus.CONFLICT,
    RefusalCode.STALE: HTTPStatus.GONE,
    RefusalCode.EXPIRED: HTTPStatus.GONE,
    RefusalCode.RATE_LIMITED: HTTPStatus.TOO_MANY_REQUESTS,
    RefusalCode.OVERLOADED: HTTPStatus.SERVICE_UNAVAILABLE,
    RefusalCode.RETRY_ELSEWHERE: HTTPStatus.SERVICE_UNAVAILABLE,
    RefusalCode.UNAVAILABLE: HTTPStatus.SERVICE_UNAVAILABLE,
}

# A device deletes a queued upload on these codes, and retries it on every other response or failure.
PERMANENT_UPLOAD_REFUSALS = frozenset(
    {
        RefusalCode.MALFORMED,
        RefusalCode.TOO_LARGE,
        RefusalCode.UNKNOWN_VERSION,
        RefusalCode.CONFLICT,
        RefusalCode.STALE,
        RefusalCode.EXPIRED,
    }
)


class Refusal(msgspec.Struct, frozen=True):
    code: RefusalCode
    message: str
    retry_after_ms: UInt32 = 0
    # True if the gateway cannot read the store, and answers a device that has tried every other one.
    is_isolated: bool | msgspec.UnsetType = msgspec.UNSET
    # With `is_isolated`: store nodes that it cannot reach. The device tries them too, for this sync.
    store_urls: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # With `is_isolated`: a load balancer chooses the node, so a failover has BALANCED_ATTEMPT_COUNT attempts.
    is_balanced: bool | msgspec.UnsetType = msgspec.UNSET


class RefusalError(SplitRankError):
    """Raised to answer the current request with `refusal`."""

    def __init__(self, code: RefusalCode, message: str, retry_after_ms: int = 0) -> None:
        super().__init__(message)
        self.refusal = Refusal(code, message, retry_after_ms)


class IsolationError(RefusalError):
    def __init__(self, message: str, store_urls: tuple[str, ...] = (), *, is_balanced: bool = False) -> None:
        super().__init__(RefusalCode.RETRY_ELSEWHERE, message)
        self.refusal = msgspec.structs.replace(
            self.refusal,
            is_isolated=True,
            store_urls=store_urls or msgspec.UNSET,
            is_balanced=is_balanced or msgspec.UNSET,
        )
