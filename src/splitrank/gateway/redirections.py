"""Which syncs an isolated node has already sent to other gateways."""

import contextlib
import os
import struct
import zlib
from pathlib import Path

_SLOT_COUNT = 1 << 21
_SLOT = struct.Struct("<HIBB")  # The device's checksum, `slate_counter`, and the refused attempts and probes.
_ANSWERED = 255  # As the number of attempts.
# A balancer may send each retry to this node again. Of three nodes, it picks one five times in 0.4% of syncs.
_BALANCED_REFUSAL_COUNT = 4
# Only some rounds have a probe, so a device whose datagrams are lost picks this node by chance too.
_PROBE_REFUSAL_COUNT = _BALANCED_REFUSAL_COUNT


class RedirectionTable:
    """A device that keeps returning with the same `slate_counter` has no other gateway, and is answered.

    So is its next sync, unless another gateway has answered one in between. The table is a sparse file,
    because the device may return to another worker. A collision only repeats a redirection.
    """

    def __init__(self, path: Path, *, has_load_balancer: bool = False) -> None:
        self._path = path
        self._refusal_count = _BALANCED_REFUSAL_COUNT if has_load_balancer else 1
        self._has_entries = False

    def clear_entries(self) -> None:
        """Call it once the isolation has ended. A device may find another gateway in the next one."""
        if self._has_entries:
            self._has_entries = False
            with contextlib.suppress(OSError):
                self._path.unlink()

    def admit_sync(self, device_id: bytes, slate_counter: int, *, is_probe: bool = False) -> bool:
        """Return whether to answer the sync.

        A probe repeats a datagram at the same gateway, in either order of arrival. So it is counted apart.
        """
        offset = int.from_bytes(device_id[-4:]) % _SLOT_COUNT * _SLOT.size
        checksum = zlib.crc32(device_id) & 0xFFFF
        self._has_entries = True
        try:
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            try:
                slot = os.pread(descriptor, _SLOT.size, offset).ljust(_SLOT.size, b"\0")
                last_checksum, last_counter, attempt_count, probe_count = _SLOT.unpack(slot)
                max_step = attempt_count == _ANSWERED
                if last_checksum != checksum or not 0 <= slate_counter - last_counter <= max_step:
                    attempt_count = probe_count = 0
                counts = attempt_count + (not is_probe), probe_count + is_probe
                if is_admitted := counts[0] > self._refusal_count or counts[1] > _PROBE_REFUSAL_COUNT:
                    counts = _ANSWERED, 0
                os.pwrite(descriptor, _SLOT.pack(checksum, slate_counter, *counts), offset)
            finally:
                os.close(descriptor)
        except OSError:
            return True  # Otherwise the last running node would never answer.
        return bool(is_admitted)
