"""The latest revisions that a member's files hold, whether or not etcd runs or has committed them.

In the log and in the database, a record follows its key, and its checksum covers that key. So a search for
the key finds every intact record without parsing either format. See journal/startup-snapshots.md.
"""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path

from splitrank.access.formats import REVOKED_PREFIX
from splitrank.access.records import REVISIONS_KEY, decode_revisions
from splitrank.aggregation.encoding import decode_versioned
from splitrank.aggregation.version_records import LATEST_KEY, VersionRecord
from splitrank.catalog.head import HEAD_KEY, decode_head
from splitrank.feed_settings.records import SETTINGS_KEY, decode_settings
from splitrank.gateway.startup_snapshot import Revisions
from splitrank.membership.heartbeats import CONTROLS_KEY, decode_controls_revision
from splitrank.store.etcd import KEY_PREFIX
from splitrank.store.interface import MAX_COMMIT_BYTES, CorruptRecordError
from splitrank.store.records import decode_record

_BLOCK_BYTES = 4 << 20
_OVERLAP_BYTES = 256
_KEYS = (HEAD_KEY, LATEST_KEY, SETTINGS_KEY, CONTROLS_KEY, REVISIONS_KEY)
_VARINT = rb"[\x80-\xff]{0,9}[\x00-\x7f]"
# The value is field 2 of a PutRequest, and field 5 of a KeyValue, after its three revisions.
_RECORD_PATTERN = re.compile(
    b"%b(%b)(?:\x12|(?:[\x10\x18\x20]%b){0,3}\\*)(%b)"
    % (KEY_PREFIX, "|".join(_KEYS).encode(), _VARINT, _VARINT)
)


def list_member_files(member_directory: Path) -> list[Path]:
    """The log comes first, because etcd deletes a segment only after the database has its entries."""
    directory = member_directory / "member"
    return [
        *sorted(directory.glob("wal/*.wal")),
        *directory.glob("snap/*.snap.db"),
        directory / "snap" / "db",
    ]


def _find_records(path: Path) -> Iterator[tuple[str, bytes]]:
    with path.open("rb") as file:
        for offset in range(0, os.fstat(file.fileno()).st_size, _BLOCK_BYTES):
            for match in _RECORD_PATTERN.finditer(
                os.pread(file.fileno(), _BLOCK_BYTES + _OVERLAP_BYTES, offset)
            ):
                length = sum((byte & 0x7F) << 7 * index for index, byte in enumerate(match[2]))
                record = os.pread(file.fileno(), min(length, 2 * MAX_COMMIT_BYTES), offset + match.end())
                with contextlib.suppress(CorruptRecordError):
                    yield match[1].decode(), decode_record(match[1].decode(), record)


def _decode_revisions(key: str, value: bytes) -> Revisions:
    if key == HEAD_KEY:
        head = decode_head(value)
        return Revisions(catalog=head.revision, catalog_id=head.catalog_id)
    if key == LATEST_KEY:
        return Revisions(version=decode_versioned(value, VersionRecord).version)
    if key == SETTINGS_KEY:
        return Revisions(settings=decode_settings(value).revision)
    if key == CONTROLS_KEY:
        return Revisions(switches=decode_controls_revision(value))
    buckets = (each for each in decode_revisions(value).items() if each[0].startswith(REVOKED_PREFIX))
    return Revisions(revocations=tuple(sorted(buckets)))


def merge_revisions(first: Revisions, second: Revisions) -> Revisions:
    """Return the later of each revision, without `withdrawal`."""
    latest = max(first, second)
    return Revisions(
        catalog=latest.catalog,
        version=max(first.version, second.version),
        settings=max(first.settings, second.settings),
        switches=max(first.switches, second.switches),
        revocations=tuple(dict(sorted(first.revocations + second.revocations)).items()),
        catalog_id=latest.catalog_id,
    )


def read_stored_revisions(member_directory: Path) -> Revisions:
    """Raise OSError without a database, and a decoding error for a record of a later release."""
    revisions = Revisions()
    for path in list_member_files(member_directory):
        for key, value in _find_records(path):
            revisions = merge_revisions(revisions, _decode_revisions(key, value))
    return revisions
