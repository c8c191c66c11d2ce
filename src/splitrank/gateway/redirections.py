"""Which syncs an isolated node has already sent to other gateways."""

import os
import zlib
from pathlib import Path

_SLOT_COUNT = 1 << 21
_SLOT_BYTES = 4
_VALUE_COUNT = 1 << 8 * _SLOT_BYTES
# A balancer may send each retry to this node again. Of three nodes, it picks one five times in 0.4% of syncs.
_BALANCED_REFUSAL_COUNT = 4


class RedirectionTable:
    """A device that keeps returning with the same `slate_counter` has no other gateway, and is answered.

    So is its next sync, unless another gateway has answered one in between. The table is a sparse file,
    because the device may return to another worker. A collision only repeats a redirection.
    """

    def __init__(self, path: Path, *, has_load_balancer: bool = False) -> None:
        self._path = path
        self._refusal_count = _BALANCED_REFUSAL_COUNT if has_load_balancer else 1

    def admit_sync(self, device_id: bytes, slate_counter: int) -> bool:
        """Return whether to answer the sync."""
        offset = int.from_bytes(device_id[-4:]) % _SLOT_COUNT * _SLOT_BYTES
        # A slot holds `base_value` plus the index of the last attempt, up to `max_index` for an answer.
        max_index = self._refusal_count
        base_value = zlib.crc32(device_id) + (max_index + 1) * slate_counter
        try:
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            try:
                stored_value = int.from_bytes(os.pread(descriptor, _SLOT_BYTES, offset))
                index = (stored_value + 1 - base_value) % _VALUE_COUNT
                if index in (0, max_index + 1):  # This node answered the previous sync, or this one.
                    index = max_index
                elif index > max_index:
                    index = 0
                os.pwrite(descriptor, ((base_value + index) % _VALUE_COUNT).to_bytes(_SLOT_BYTES), offset)
            finally:
                os.close(descriptor)
        except OSError:
            return True  # Otherwise the last running node would never answer.
        return index == max_index
