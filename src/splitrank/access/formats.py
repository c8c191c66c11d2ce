"""The content of each kind of access record, how its states merge, and its migration from format 1.

Every merge is idempotent and independent of order. A change is dated by its record's revision.
"""

from collections.abc import Callable, Sequence
from enum import StrEnum
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.environment import get_unix_time
from splitrank.store.interface import MAX_COMMIT_BYTES

CREDENTIALS_NAME = "credentials"
GATEWAYS_NAME = "gateways"
REVOKED_PREFIX = "devices-"
ERASED_PREFIX = "erased-"
ADMIN_NAME = "admin"  # The credential whose secret is each store node's `admin-credential` file.
_MAX_REVOKED_CREDENTIAL_COUNT = 4096
_SUSPENSION_DIGEST = b"suspension"  # Shorter than the digest of any secret.


class Scope(StrEnum):
    METRICS = "metrics"
    TOKENS = "tokens"
    CATALOG = "catalog"
    OPERATION = "operation"
    CREDENTIALS = "credentials"


class Credential(msgspec.Struct, frozen=True):
    name: str
    scopes: tuple[Scope, ...]
    created_at: int | None = None  # Unix time.
    is_suspended: bool = False  # Its revocation may have been lost, so it awaits confirmation.


class CredentialEntry(msgspec.Struct, frozen=True):
    credential: Credential
    digest: bytes | None  # None for the secret in the `admin-credential` file.
    is_revoked: bool = False  # Final for this digest.
    revision: int = 0


_ADMIN_ENTRY = CredentialEntry(Credential(ADMIN_NAME, tuple(Scope)), None)


def create_suspension_entry(revision: int) -> CredentialEntry:
    """It suspends every earlier entry that a copy brings later. Release 0.3.0 takes it for a revoked one."""
    return CredentialEntry(Credential("", ()), _SUSPENSION_DIGEST, is_revoked=True, revision=revision)


def decode_credentials(content: bytes) -> list[CredentialEntry]:
    return msgspec.msgpack.decode(content, type=list[CredentialEntry]) if content else [_ADMIN_ENTRY]


def _merge_credentials(contents: Sequence[bytes]) -> bytes:
    def get_precedence(entry: CredentialEntry) -> tuple[bool, int, bytes]:
        return entry.is_revoked, entry.revision, entry.digest or b""

    entries = sorted((entry for each in contents for entry in decode_credentials(each)), key=get_precedence)
    entries = sorted({entry.digest: entry for entry in entries}.values(), key=get_precedence)
    suspension_revision = max(
        (entry.revision for entry in entries if entry.digest == _SUSPENSION_DIGEST), default=0
    )
    entries = [
        entry
        if entry.is_revoked or entry.revision >= suspension_revision
        else replace(
            entry, credential=replace(entry.credential, is_suspended=True), revision=suspension_revision
        )
        for entry in entries
    ]
    entries.sort(key=get_precedence)
    revoked = [
        entry for entry in entries if entry.is_revoked and entry.digest not in (None, _SUSPENSION_DIGEST)
    ]
    dropped = set(revoked[:-_MAX_REVOKED_CREDENTIAL_COUNT])
    return msgspec.msgpack.encode([entry for entry in entries if entry not in dropped])


def _migrate_credentials(content: bytes) -> bytes:
    entries = list(msgspec.msgpack.decode(content, type=dict[str, CredentialEntry]).values())
    if all(entry.digest for entry in entries):
        entries.append(replace(_ADMIN_ENTRY, is_revoked=True))
    return msgspec.msgpack.encode(entries)


def decode_gateways(content: bytes) -> dict[str, int]:
    """Return the revision of the last revocation, by the name of a gateway node."""
    return msgspec.msgpack.decode(content, type=dict[str, int]) if content else {}


def _merge_gateways(contents: Sequence[bytes]) -> bytes:
    items = sorted(item for content in contents for item in decode_gateways(content).items())
    return msgspec.msgpack.encode(dict(items))


_FORMAT_1_FIELDS = [("device_id", "V16"), ("expires_at", "<u4"), ("is_erased", "?")]
# A row is in force if `listed_at` exceeds `reinstated_at`, both revisions, until `expires_at`.
DEVICE_DTYPE = np.dtype([*_FORMAT_1_FIELDS, ("listed_at", "<u8"), ("reinstated_at", "<u8")])

MAX_REVOKED_BUCKET_LENGTH = 2048
# The merge of two full buckets must fit in one commit.
MAX_ERASED_BUCKET_LENGTH = int(0.48 * MAX_COMMIT_BYTES / DEVICE_DTYPE.itemsize)
_MIN_ERASED_ROW_SECONDS = 30 * 86400  # A restore repeats an erasure for this long, even if its refusal ended.

DeviceRows = NDArray[np.void]


def decode_listed_devices(content: bytes, *, includes_expired: bool = False) -> DeviceRows:
    """Return the rows that are in force."""
    rows = np.frombuffer(content, DEVICE_DTYPE)
    is_current = includes_expired | (rows["expires_at"] > get_unix_time())
    return rows[(rows["listed_at"] > rows["reinstated_at"]) & is_current]


def merge_devices(contents: Sequence[bytes], confirmed_time: float = 0.0, min_row_seconds: int = 0) -> bytes:
    """A device stays listed for the longest of the periods that began after its last reinstatement.

    Its row is deleted if it has expired at the Unix time `confirmed_time`, and was listed `min_row_seconds`
    before that.
    """
    rows = np.frombuffer(b"".join(contents), DEVICE_DTYPE)
    device_ids, indices = np.unique(rows["device_id"].view("S16"), return_inverse=True)
    merged = np.zeros(len(device_ids), DEVICE_DTYPE)
    merged["device_id"] = device_ids.view("V16")

    def set_maximum(field: str, mask: NDArray[np.bool_] | bool = True) -> None:
        maximums = np.zeros(len(merged), np.uint64)
        np.maximum.at(maximums, indices, rows[field].astype(np.uint64) * mask)
        merged[field] = maximums

    set_maximum("listed_at")
    set_maximum("reinstated_at")
    is_reinstated = merged["listed_at"] <= merged["reinstated_at"]
    is_in_force = rows["listed_at"] > merged["reinstated_at"][indices]
    set_maximum("is_erased", is_in_force)
    set_maximum("expires_at", is_in_force | is_reinstated[indices])  # A reinstatement outlasts what it ends.
    listed_times = np.minimum(merged["listed_at"] / 1e6, merged["expires_at"])  # A revision can be ahead.
    deletion_times = np.maximum(merged["expires_at"], listed_times + min_row_seconds)
    return merged.compress(deletion_times > confirmed_time).tobytes()


def drop_ended_devices(content: bytes, max_row_count: int) -> bytes:
    """Drop rows that are not in force until `max_row_count` remain: expired ones, then old reinstatements."""
    rows = np.frombuffer(content, DEVICE_DTYPE)
    is_expired = rows["expires_at"] <= get_unix_time()
    (ended_indices,) = (is_expired | (rows["listed_at"] <= rows["reinstated_at"])).nonzero()
    end_order = np.where(is_expired, rows["expires_at"], rows["reinstated_at"])  # Seconds precede revisions.
    order = end_order[ended_indices].argsort(kind="stable")
    return np.delete(rows, ended_indices[order[: max(len(rows) - max_row_count, 0)]]).tobytes()


def _migrate_devices(content: bytes) -> bytes:
    old_rows = np.frombuffer(content, np.dtype(_FORMAT_1_FIELDS))
    rows = np.zeros(len(old_rows), DEVICE_DTYPE)
    for field, _ in _FORMAT_1_FIELDS:
        rows[field] = old_rows[field]
    rows["listed_at"] = 1
    return rows.tobytes()


class ContentFormat(NamedTuple):
    merge_contents: Callable[[Sequence[bytes]], bytes]
    migrate_content: Callable[[bytes], bytes] = bytes


def get_content_format(record_name: str, confirmed_time: float = 0.0) -> ContentFormat:
    if record_name == CREDENTIALS_NAME:
        return ContentFormat(_merge_credentials, _migrate_credentials)
    if record_name == GATEWAYS_NAME:
        return ContentFormat(_merge_gateways)
    # The merge applies the limit too, or each copy would bring back the rows that a writer has dropped.
    max_row_count, min_row_seconds = (
        (MAX_ERASED_BUCKET_LENGTH, _MIN_ERASED_ROW_SECONDS)
        if record_name.startswith(ERASED_PREFIX)
        else (MAX_REVOKED_BUCKET_LENGTH, 0)
    )
    return ContentFormat(
        lambda contents: drop_ended_devices(
            merge_devices(contents, confirmed_time, min_row_seconds), max_row_count
        ),
        _migrate_devices,
    )
