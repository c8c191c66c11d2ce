"""Which syncs an isolated node has already sent to other gateways."""

import contextlib
import os
import struct
import zlib
from collections.abc import Callable
from pathlib import Path

from splitrank.config.gateway import GatewayConfig
from splitrank.environment import get_monotonic_time
from splitrank.protocol.messages import Failover

_SLOT_COUNT = 1 << 21
# The device's checksum, `slate_counter`, the refused attempts and probes, and the time of the first.
_SLOT = struct.Struct("<HIBBd")
_ANSWERED = 255  # As the number of attempts.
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
    longest backoff or, at a silent gateway, until its timeout. It applies only to a sync without a Failover,
    such as those of apps up to 0.5.0.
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


class RedirectionTable:
    """A device that keeps returning with the same `slate_counter` has no other gateway, and is answered.

    So is its next sync, unless another gateway has answered one in between. The table is a sparse file,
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
        self._refusal_count = _BALANCED_REFUSAL_COUNT if has_load_balancer else 1
        self._has_entries = False

    def clear_entries(self) -> None:
        """Call it once the isolation has ended. A device may find another gateway in the next one."""
        if self._has_entries:
            self._has_entries = False
            with contextlib.suppress(OSError):
                self._path.unlink()

    def admit_sync(
        self, device_id: bytes, slate_counter: int, *, is_probe: bool = False, failover: int = Failover.NONE
    ) -> bool:
        """Return whether to answer the sync.

        A probe repeats a datagram at the same gateway, in either order of arrival. So it is counted apart.
        """
        offset = int.from_bytes(device_id[-4:]) % _SLOT_COUNT * _SLOT.size
        checksum, now = zlib.crc32(device_id) & 0xFFFF, get_monotonic_time()
        self._has_entries = True
        try:
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            try:
                slot = os.pread(descriptor, _SLOT.size, offset).ljust(_SLOT.size, b"\0")
                last_checksum, last_counter, attempt_count, probe_count, first_time = _SLOT.unpack(slot)
                max_step = attempt_count == _ANSWERED
                if last_checksum != checksum or not 0 <= slate_counter - last_counter <= max_step:
                    attempt_count, probe_count, first_time = 0, 0, now
                counts = (
                    min(attempt_count + (not is_probe), _ANSWERED - 1),
                    min(probe_count + is_probe, _ANSWERED),
                )
                is_repeated = counts[0] > self._refusal_count or counts[1] > _PROBE_REFUSAL_COUNT
                if is_admitted := is_repeated and (
                    failover == Failover.COMPLETE
                    if failover
                    else attempt_count == _ANSWERED
                    or now >= first_time + self._get_return_seconds(device_id, slate_counter)
                ):
                    counts = _ANSWERED, 0
                os.pwrite(descriptor, _SLOT.pack(checksum, slate_counter, *counts, first_time), offset)
            finally:
                os.close(descriptor)
        except OSError:
            return True  # Otherwise the last running node would never answer.
        return bool(is_admitted)
