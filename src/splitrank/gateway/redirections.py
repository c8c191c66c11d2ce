"""Which syncs an isolated node has already sent to other gateways."""

import contextlib
import mmap
import os
import struct
import zlib
from collections.abc import Callable
from pathlib import Path

from splitrank.config.gateway import GatewayConfig
from splitrank.environment import get_monotonic_time
from splitrank.protocol.messages import FAILOVER_LEVEL, FAILOVER_MASK, PROTOCOL_LEVEL, Failover
from splitrank.runtime.files import get_max_table_bytes

_MAX_SLOT_COUNT = 1 << 21
# The device's checksum, `slate_counter`, the counts of attempts and probes, and the first and last tick.
_SLOT = struct.Struct("<HIBBII")
_WRITE_FLAGS = os.O_WRONLY | os.O_CREAT
_MAX_ATTEMPT_COUNT = 255
_TICKS_PER_SECOND, _TICK_MODULUS = 100, 1 << 32
_MAX_GAP_TICKS = 200 * _TICKS_PER_SECOND  # A device that keeps trying returns within six rounds of 30 s.
# A balancer may send each retry to this node again. Of three nodes, it picks one five times in 0.4% of syncs.
_BALANCED_REFUSAL_COUNT = 4
# Only some rounds have a probe, so a device whose datagrams are lost picks this node by chance too.
_PROBE_REFUSAL_COUNT = _BALANCED_REFUSAL_COUNT
_EARLY_RETRY_SECONDS = (
    0.25  # The second attempt follows a refusal at once, and the third after 0.33 s or more.
)
_HTTPS_TIMEOUT_SECONDS = 3.0  # Times the number of the round.
_LATE_SECONDS = 1.0  # The SDKs add three round trips to that timeout.


def compute_return_seconds(
    gateway: GatewayConfig, listed_count: int, *, is_first_sync: bool = False
) -> float:
    """Return the time after which a repeated sync shows that its device has tried every listed gateway.

    The app's own URL is tried third, and may lead to a listed node. A round lasts until the SDKs'
    longest backoff or, at a silent gateway, until its timeout. It applies only below FAILOVER_LEVEL,
    as for apps up to 0.5.0.
    """
    if listed_count < 2:
        return 0.0
    initial_ms, max_ms = (
        max(gateway.initial_backoff_ms or 1000, 250),
        max(gateway.max_backoff_ms or 30_000, 4000),
    )
    if is_first_sync:  # It returns to a URL only after all others, so no timeout can hide one.
        return _EARLY_RETRY_SECONDS + initial_ms / 1000 * (listed_count > 2)
    return _EARLY_RETRY_SECONDS + sum(
        max(min(initial_ms * 3**index, max_ms) / 1000, _HTTPS_TIMEOUT_SECONDS * (index + 1) + _LATE_SECONDS)
        for index in range(listed_count - 2)
    )


def _count_ticks(start_tick: int, end_tick: int) -> int:
    """Another worker may have written a slightly later `start_tick`."""
    return (end_tick - start_tick + _TICKS_PER_SECOND) % _TICK_MODULUS - _TICKS_PER_SECOND


class RedirectionTable:
    """A device that keeps returning with the same `slate_counter` has no other gateway, and is answered.

    From FAILOVER_LEVEL on, a request says so itself, and needs no entry.
    Each sync must show that anew, because another gateway may have recovered. The table is a sparse file,
    because the device may return to another worker. A collision only repeats a redirection.
    """

    def __init__(
        self,
        path: Path,
        *,
        has_load_balancer: bool = False,
        get_return_seconds: Callable[[bytes, int], float] = lambda device_id, slate_counter: 0.0,
    ) -> None:
        """`get_return_seconds` gives the least time from a sync's first attempt to one that is answered."""
        self._get_return_seconds = get_return_seconds
        self._path = path
        self.has_load_balancer = has_load_balancer
        self._refusal_count = _BALANCED_REFUSAL_COUNT if has_load_balancer else 1
        self._slot_count = int(min(_MAX_SLOT_COUNT, get_max_table_bytes(path) / _SLOT.size))
        self._private_slots: mmap.mmap | None = None  # They replace a file that cannot be written.
        self._has_entries = False

    def clear_entries(self) -> None:
        """Call it once the isolation has ended. A device may find another gateway in the next one."""
        if self._has_entries:
            self._has_entries, self._private_slots = False, None
            with contextlib.suppress(OSError):
                self._path.unlink()

    def admit_sync(
        self, device_id: bytes, slate_counter: int, *, is_probe: bool = False, level: int = PROTOCOL_LEVEL
    ) -> bool:
        """Return whether to answer the sync, whose `protocol_level` is `level`.

        A probe repeats a datagram at the same gateway, in either order of arrival. So it is counted apart.
        """
        if level >= FAILOVER_LEVEL:
            return level & FAILOVER_MASK == Failover.COMPLETE
        offset = int.from_bytes(device_id[-4:]) % self._slot_count * _SLOT.size
        identity = zlib.crc32(device_id) & 0xFFFF, slate_counter
        tick = int(get_monotonic_time() * _TICKS_PER_SECOND) % _TICK_MODULUS
        *last_identity, attempt_count, probe_count, first_tick, last_tick = _SLOT.unpack(
            self._read_slot(offset)
        )
        if tuple(last_identity) != identity or _count_ticks(last_tick, tick) > _MAX_GAP_TICKS:
            attempt_count, probe_count, first_tick = 0, 0, tick
        attempt_count = min(attempt_count + (not is_probe), _MAX_ATTEMPT_COUNT)
        probe_count = min(probe_count + is_probe, _MAX_ATTEMPT_COUNT)
        self._write_slot(offset, _SLOT.pack(*identity, attempt_count, probe_count, first_tick, tick))
        if attempt_count <= self._refusal_count and probe_count <= _PROBE_REFUSAL_COUNT:
            return False
        return_ticks = int(self._get_return_seconds(device_id, slate_counter) * _TICKS_PER_SECOND)
        return _count_ticks(first_tick, tick) >= return_ticks

    def _read_slot(self, offset: int) -> bytes:
        if self._private_slots:
            return self._private_slots[offset : offset + _SLOT.size]
        with contextlib.suppress(OSError), self._path.open("rb", buffering=0) as file:
            return os.pread(file.fileno(), _SLOT.size, offset).ljust(_SLOT.size, b"\0")
        return bytes(_SLOT.size)

    def _write_slot(self, offset: int, slot: bytes) -> None:
        self._has_entries = True
        if not self._private_slots:
            with (
                contextlib.suppress(OSError),
                open(os.open(self._path, _WRITE_FLAGS, 0o600), "wb", 0) as file,
            ):
                os.pwrite(file.fileno(), slot, offset)
                return
            self._private_slots = mmap.mmap(-1, self._slot_count * _SLOT.size)
        self._private_slots[offset : offset + _SLOT.size] = slot
