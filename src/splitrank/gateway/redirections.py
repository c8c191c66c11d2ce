"""Which syncs an isolated node has already sent to other gateways."""

import os
import zlib
from pathlib import Path

_SLOT_COUNT = 1 << 21
_SLOT_BYTES = 4
_VALUE_COUNT = 1 << 8 * _SLOT_BYTES


class RedirectionTable:
    """A device that returns with the same `slate_counter` has found no other gateway, and is answered.

    So is its next sync, unless another gateway has answered one in between. The table is a sparse file,
    because the device may return to another worker. A collision only repeats a redirection.
    """

    def __init__(self, path: Path) -> None:
        self._path = path

    def admit_sync(self, device_id: bytes, slate_counter: int) -> bool:
        """Return whether to answer the sync."""
        offset = int.from_bytes(device_id[-4:]) % _SLOT_COUNT * _SLOT_BYTES
        value = zlib.crc32(device_id) + 2 * slate_counter  # An answer stores the next higher value.
        try:
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            try:
                stored_value = int.from_bytes(os.pread(descriptor, _SLOT_BYTES, offset))
                is_admitted = (value + 1 - stored_value) % _VALUE_COUNT <= 2
                os.pwrite(descriptor, ((value + is_admitted) % _VALUE_COUNT).to_bytes(_SLOT_BYTES), offset)
            finally:
                os.close(descriptor)
        except OSError:
            return True  # Otherwise the last running node would never answer.
        return is_admitted
