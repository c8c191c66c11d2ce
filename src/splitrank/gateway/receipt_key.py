"""Detecting a corrupt receipt key without other nodes. See journal/bug-corrupt-receipt-key.md."""

import contextlib
from pathlib import Path

from splitrank.protocol.digests import compute_digest
from splitrank.runtime.files import write_atomically
from splitrank.store.interface import CorruptRecordError
from splitrank.store.records import decode_record, encode_record

_HALF_KEY_BYTES = 16
_CHECKSUM_KEY = "receipt-key"
DIGESTS_FILE_NAME = "receipt-key-digests"
IN_USE_FILE_NAME = "receipt-key-in-use"  # Exists once the last key may have signed a receipt.


def save_key_digests(data_directory: Path, digests: bytes) -> None:
    """`digests` are those of the key's halves, or that of the whole key."""
    with contextlib.suppress(OSError):  # On a full disk, the next start repeats this.
        write_atomically(data_directory / DIGESTS_FILE_NAME, encode_record(_CHECKSUM_KEY, digests))


class ReceiptKeyChecker:
    """Compares each half of `key` with the last key's. Until that is in use, another may replace it."""

    def __init__(self, data_directory: Path, key: bytes) -> None:
        self._path = data_directory / DIGESTS_FILE_NAME
        first, second = compute_digest(key[:_HALF_KEY_BYTES]), compute_digest(key[_HALF_KEY_BYTES:])
        self._digests, saved = first + second, b""
        with contextlib.suppress(OSError, CorruptRecordError):
            saved = decode_record(_CHECKSUM_KEY, self._path.read_bytes())
        self.error = ""
        if saved in (self._digests, compute_digest(key)):
            return
        is_blank = len(key) < _HALF_KEY_BYTES or len(set(key)) == 1
        is_in_use = (data_directory / IN_USE_FILE_NAME).exists()
        if saved and (is_in_use or is_blank or saved.startswith(first) or saved.endswith(second)):
            self.error = (
                "receipt.key is corrupt; restore it from another node or a copy of the secrets, and restart "
                f"this node. To accept it instead, delete {self._path}"
            )
        else:
            self.accept_key()

    def accept_key(self) -> None:
        self.error = ""
        save_key_digests(self._path.parent, self._digests)
