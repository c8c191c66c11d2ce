"""Detecting a corrupt receipt key without other nodes. See journal/bug-corrupt-receipt-key.md."""

import contextlib
from pathlib import Path

from splitrank.protocol.digests import compute_digest
from splitrank.runtime.files import write_atomically
from splitrank.store.interface import CorruptRecordError
from splitrank.store.records import decode_record, encode_record

_HALF_KEY_BYTES = 16
_CHECKSUM_KEY = "receipt-key"


class ReceiptKeyChecker:
    """Compares each half of `key` with the last key's. If a restore has replaced it, neither matches."""

    def __init__(self, data_directory: Path, key: bytes) -> None:
        self._path = data_directory / "receipt-key-digests"
        first, second = compute_digest(key[:_HALF_KEY_BYTES]), compute_digest(key[_HALF_KEY_BYTES:])
        self._digests, saved = first + second, b""
        with contextlib.suppress(OSError, CorruptRecordError):
            saved = decode_record(_CHECKSUM_KEY, self._path.read_bytes())
        self.error = ""
        if saved == self._digests:
            return
        is_blank = len(key) < _HALF_KEY_BYTES or len(set(key)) == 1
        if saved and (is_blank or saved.startswith(first) or saved.endswith(second)):
            self.error = (
                "receipt.key is corrupt; restore it from another node or a copy of the secrets, and restart "
                f"this node. To accept it instead, delete {self._path}"
            )
        else:
            self.accept_key()

    def accept_key(self) -> None:
        self.error = ""
        with contextlib.suppress(OSError):  # On a full disk, the next start repeats this.
            write_atomically(self._path, encode_record(_CHECKSUM_KEY, self._digests))
