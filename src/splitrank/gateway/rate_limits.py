"""The limits of one device."""

from splitrank.protocol.datagrams import MAX_PART_COUNT, MAX_TICKET_COUNT, get_message_limit
from splitrank.protocol.refusals import RefusalCode, RefusalError

RATE_WINDOW_SECONDS = 10.0

EXCHANGE_BYTES = get_message_limit(MAX_PART_COUNT, MAX_TICKET_COUNT)

_BYTE_REFILL_WINDOW_COUNT = 64
_RESERVE_BYTES = 10 * EXCHANGE_BYTES  # In each window. A device with hidden blocks syncs every second.
_MAX_RESERVE_CHARGE_BYTES = 3 * _RESERVE_BYTES  # It is repaid within the shortest default sync interval.


def _drain_buckets(byte_counts: dict[bytes, int], drained_count: int) -> dict[bytes, int]:
    return {key: count - drained_count for key, count in byte_counts.items() if count > drained_count}


class DeviceRateLimiter:
    """Limits a device's requests in each window, and its response bytes with a leaky bucket.

    A window empties the bucket of any ordinary device, so memory is bounded by about one window's throughput.
    A device whose bucket is full still needs removals and prices, so it gets small responses from a reserve.
    """

    def __init__(self, request_limit: int, byte_limit: int) -> None:
        self._request_limit = request_limit
        self._byte_limit = byte_limit
        self._byte_counts: dict[bytes, int] = {}
        self._reserve_counts: dict[bytes, int] = {}
        self._request_counts: dict[bytes, int] = {}

    def admit_request(self, device_id: bytes) -> None:
        """Count one request, and raise the `rate_limited` refusal if it exceeds the limit."""
        request_count = self._request_counts[device_id] = self._request_counts.get(device_id, 0) + 1
        if request_count > self._request_limit:
            raise self._create_refusal()

    def limit_response_size(self, device_id: bytes, max_bytes: int) -> int:
        is_full = self._byte_counts.get(device_id, 0) >= self._byte_limit
        return min(max_bytes, EXCHANGE_BYTES) if is_full else max_bytes

    def admit_response(self, device_id: bytes, byte_count: int, *, has_items: bool = True) -> None:
        """Count `byte_count` bytes, or raise the `rate_limited` refusal. The reserve requires `has_items`."""
        if (total_count := self._byte_counts.get(device_id, 0)) < self._byte_limit:
            self._byte_counts[device_id] = total_count + byte_count
        elif has_items and (total_count := self._reserve_counts.get(device_id, 0)) < _RESERVE_BYTES:
            self._reserve_counts[device_id] = total_count + min(byte_count, _MAX_RESERVE_CHARGE_BYTES)
        else:
            self._request_counts[device_id] = self._request_limit  # Its next responses are not even built.
            raise self._create_refusal()

    def end_window(self) -> None:
        self._byte_counts = _drain_buckets(self._byte_counts, self._byte_limit // _BYTE_REFILL_WINDOW_COUNT)
        self._reserve_counts = _drain_buckets(self._reserve_counts, _RESERVE_BYTES)
        self._request_counts = {}

    def _create_refusal(self) -> RefusalError:
        return RefusalError(
            RefusalCode.RATE_LIMITED,
            f"a device may send {self._request_limit} requests in {RATE_WINDOW_SECONDS:.0f} s, and receive "
            f"{self._byte_limit} bytes in {_BYTE_REFILL_WINDOW_COUNT * RATE_WINDOW_SECONDS:.0f} s",
            retry_after_ms=int(RATE_WINDOW_SECONDS * 1000),
        )
