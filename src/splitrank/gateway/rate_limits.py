"""The limits of one device: its requests in each window, and its response bytes with a leaky bucket.

A window empties the bucket of any ordinary device, so memory is bounded by about one window's throughput.
A device whose bucket is full still needs removals and prices, so it gets small responses from a reserve.
"""

from typing import Annotated, TypeAlias

import numpy as np

from splitrank.compilation import entry_point, kernel
from splitrank.compilation.integers import mix_hash, read_little_endian
from splitrank.compilation.memory import SPAN, Fields, Record, Span, define_record, view_array
from splitrank.protocol.datagrams import MAX_PART_COUNT, MAX_TICKET_COUNT, get_message_limit
from splitrank.protocol.refusals import RefusalCode, RefusalError

RATE_WINDOW_SECONDS = 10.0

EXCHANGE_BYTES = get_message_limit(MAX_PART_COUNT, MAX_TICKET_COUNT)

_BYTE_REFILL_WINDOW_COUNT = 64
_RESERVE_BYTES = 10 * EXCHANGE_BYTES  # In each window. A device with hidden blocks syncs every second.
_MAX_RESERVE_CHARGE_BYTES = 3 * _RESERVE_BYTES  # It is repaid within the shortest default sync interval.
_MIN_ENTRY_COUNT = 512

_USAGE = define_record("is_used", "id_low", "id_high", "request_count", "byte_count", "reserve_count")
# `entries` is a hash table with linear probing. It grows, and evicts no device.
RATE_LIMITER = define_record("request_limit", "byte_limit", "hash_seed", "used_count", entries=SPAN)
Limiter: TypeAlias = Annotated[Fields, RATE_LIMITER]


@kernel
def _claim_entry(limiter: Limiter, id_low: int, id_high: int) -> Fields:
    entries = view_array(limiter.entries, _USAGE)
    index = mix_hash(mix_hash(limiter.hash_seed, id_low), id_high)
    while True:
        usage = entries[index & len(entries) - 1]
        if not usage.is_used:
            if 2 * limiter.used_count >= len(entries):
                raise RuntimeError("reserve_entries must precede the request")
            usage.is_used, usage.id_low, usage.id_high = True, id_low, id_high
            limiter.used_count += 1
        if usage.id_low == id_low and usage.id_high == id_high:
            return usage
        index += 1


@kernel
def get_usage(limiter: Limiter, device_id: Span) -> Fields:
    return _claim_entry(limiter, read_little_endian(device_id, 0, 8), read_little_endian(device_id, 8, 8))


@kernel
def admit_request(limiter: Limiter, usage: Fields) -> bool:
    """Count one request, and return whether it is within the limit."""
    usage.request_count += 1
    return bool(usage.request_count <= limiter.request_limit)


@kernel
def limit_response_size(limiter: Limiter, usage: Fields, max_bytes: int) -> int:
    return min(max_bytes, EXCHANGE_BYTES) if usage.byte_count >= limiter.byte_limit else max_bytes


@kernel
def admit_response(limiter: Limiter, usage: Fields, byte_count: int, has_items: bool) -> bool:
    """Count `byte_count` bytes, or return False. The reserve requires `has_items`."""
    if usage.byte_count < limiter.byte_limit:
        usage.byte_count += byte_count
    elif has_items and usage.reserve_count < _RESERVE_BYTES:
        usage.reserve_count += min(byte_count, _MAX_RESERVE_CHARGE_BYTES)
    else:
        usage.request_count = limiter.request_limit  # Its next responses are not even built.
        return False
    return True


@entry_point
def _copy_entries(target: Limiter, source: Limiter, ends_window: bool) -> None:
    for usage in view_array(source.entries, _USAGE):
        request_count, byte_count, reserve_count = usage.request_count, usage.byte_count, usage.reserve_count
        if ends_window:
            byte_count = max(byte_count - source.byte_limit // _BYTE_REFILL_WINDOW_COUNT, 0)
            request_count, reserve_count = 0, max(reserve_count - _RESERVE_BYTES, 0)
        if request_count or byte_count or reserve_count:
            copy = _claim_entry(target, usage.id_low, usage.id_high)
            copy.request_count, copy.byte_count, copy.reserve_count = request_count, byte_count, reserve_count


class DeviceRateLimiter:
    """Owns the `record` that the kernels take as `limiter`."""

    def __init__(self, request_limit: int, byte_limit: int) -> None:
        self._limits = {"request_limit": request_limit, "byte_limit": byte_limit}
        self._hash_seed = hash(__name__) & 0x7FFFFFFF  # As secret as that of a dict.
        entries = np.zeros(_MIN_ENTRY_COUNT, _USAGE)
        self._entries, self._spare_entries = entries, entries.copy()
        self.record = Record(RATE_LIMITER, hash_seed=self._hash_seed, entries=entries, **self._limits)
        self._used_count = self.record.view_field("used_count")
        self._max_used_count = len(entries) // 2

    def reserve_entries(self, device_count: int) -> None:
        """Make room for `device_count` further devices."""
        if (needed_count := self._used_count[0] + device_count) > self._max_used_count:
            self._rebuild_table(needed_count, ends_window=False)

    def end_window(self) -> None:
        if used_count := self._used_count[0]:
            self._rebuild_table(used_count, ends_window=True)

    def _rebuild_table(self, device_count: int, *, ends_window: bool) -> None:
        """Two arrays alternate, because the page faults of a new one would delay syncs by 15 ms."""
        entry_count = max(1 << (2 * device_count).bit_length(), _MIN_ENTRY_COUNT)
        if entry_count <= len(entries := self._spare_entries) <= 2 * entry_count:
            entries.view(np.uint8).fill(0)
        else:
            entries = np.zeros(entry_count, _USAGE)
        self._entries, self._spare_entries = entries, self._entries
        rebuilt = Record(RATE_LIMITER, hash_seed=self._hash_seed, entries=entries)
        _copy_entries(rebuilt, self.record, ends_window)
        self.record.set_fields(entries=entries, used_count=rebuilt.fields["used_count"])
        self._max_used_count = len(entries) // 2

    def create_refusal(self) -> RefusalError:
        request_limit, byte_limit = self._limits.values()
        return RefusalError(
            RefusalCode.RATE_LIMITED,
            f"a device may send {request_limit} requests in {RATE_WINDOW_SECONDS:.0f} s, and receive "
            f"{byte_limit} bytes in {_BYTE_REFILL_WINDOW_COUNT * RATE_WINDOW_SECONDS:.0f} s",
            retry_after_ms=int(RATE_WINDOW_SECONDS * 1000),
        )
