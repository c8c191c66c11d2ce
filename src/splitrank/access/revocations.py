"""The lists of revoked and of erased devices. Each is split into buckets, so that a change moves little.

Gateway workers follow only the first. An erased device still syncs, and the aggregators refuse its uploads.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Any, NamedTuple

import msgspec
import numpy as np

from splitrank.access.formats import (
    DEVICE_DTYPE,
    ERASED_PREFIX,
    MAX_ERASED_BUCKET_LENGTH,
    MAX_REVOKED_BUCKET_LENGTH,
    REVOKED_PREFIX,
    decode_listed_devices,
    drop_ended_devices,
    merge_devices,
)
from splitrank.access.records import (
    REVISIONS_KEY,
    AccessFollower,
    AccessRecord,
    AccessRecords,
    decode_revisions,
    list_record_names,
    merge_records,
)
from splitrank.environment import get_unix_time
from splitrank.errors import SplitRankError
from splitrank.protocol.digests import compute_digest
from splitrank.store.interface import StoreReader
from splitrank.store.quota import allow_reserved_space, wait_for_space

MAX_REQUEST_DEVICE_COUNT = 10_000
_NO_EXPIRY = 2**32 - 1
_MIN_REINSTATEMENT_DAYS = 30  # For which it is kept, in case a restore brings the revocation that it ends.
_QUOTA_SHARE = 0.1  # Of each list.
_BUCKETS_PER_SPACE_CHECK = 16


class _DeviceList(NamedTuple):
    description: str
    name_prefix: str
    bucket_count: int
    max_bucket_length: int

    def get_bucket_name(self, device_id: bytes) -> str:
        return f"{self.name_prefix}{device_id[-1] % self.bucket_count}"


class Erasure(NamedTuple):
    bucket_name: str
    listed_at: int  # A revision of that bucket.
    is_in_force: bool  # False once the device may upload again.


# 120,000 devices fill a bucket with a probability below 1%.
_REVOKED_LIST = _DeviceList("revoked", REVOKED_PREFIX, 64, MAX_REVOKED_BUCKET_LENGTH)
_ERASED_LIST = _DeviceList("erased", ERASED_PREFIX, 256, MAX_ERASED_BUCKET_LENGTH)


def compute_device_ids(devices: Collection[str]) -> set[bytes]:
    if not 1 <= len(devices) <= MAX_REQUEST_DEVICE_COUNT:
        raise SplitRankError(f"devices must have 1 to {MAX_REQUEST_DEVICE_COUNT} entries, got {len(devices)}")
    if not all(devices):
        raise SplitRankError("a device must not be empty")
    return {compute_digest(device.encode()) for device in devices}


async def _update_list(
    records: AccessRecords,
    device_list: _DeviceList,
    device_ids: Iterable[bytes],
    days: float | None,
    revision_field: str,
) -> None:
    if days is not None and not days > 0:
        raise SplitRankError(f"days must be positive, got {days}")
    start_time = await records.read_unix_time() if days else 0.0
    expires_at = math.ceil(min(start_time + 86400 * (days or math.inf), _NO_EXPIRY))
    bucket_quota_bytes = _QUOTA_SHARE * records.store.quota_bytes / device_list.bucket_count
    max_length = min(device_list.max_bucket_length, int(bucket_quota_bytes / DEVICE_DTYPE.itemsize))

    def update_bucket(bucket_ids: list[bytes], content: bytes, revision: int) -> bytes:
        changes = np.zeros(len(bucket_ids), DEVICE_DTYPE)
        changes["device_id"] = np.frombuffer(b"".join(bucket_ids), "V16")
        changes["expires_at"], changes["is_erased"] = expires_at, device_list is _ERASED_LIST
        changes[revision_field] = revision
        max_row_count = max(max_length, len(decode_listed_devices(content)))
        content = drop_ended_devices(merge_devices([content, changes.tobytes()]), max_row_count)
        if len(content) > max_row_count * DEVICE_DTYPE.itemsize:
            raise SplitRankError(
                f"the list of {device_list.description} devices is full, at about "
                f"{max_length * device_list.bucket_count:,}, so this request was applied in part at most; "
                "reinstate devices whose tokens have expired, and repeat it"
            )
        return content

    ids_by_bucket = defaultdict(list)
    for device_id in device_ids:
        ids_by_bucket[device_list.get_bucket_name(device_id)].append(device_id)
    for done_count, (name, bucket_ids) in enumerate(sorted(ids_by_bucket.items())):
        if done_count % _BUCKETS_PER_SPACE_CHECK == 0:
            with allow_reserved_space():
                await wait_for_space(records.store, 0)
        await records.update_record(name, functools.partial(update_bucket, bucket_ids))


async def revoke_devices(records: AccessRecords, device_ids: Iterable[bytes], days: float | None) -> None:
    """Revoke for `days`, or with None until further notice. An existing revocation is never shortened."""
    await _update_list(records, _REVOKED_LIST, device_ids, days, "listed_at")


async def record_erasures(records: AccessRecords, device_ids: Iterable[bytes], days: float) -> None:
    """Refuse the devices' uploads for `days`, and make a restore erase their earlier ones again."""
    await _update_list(records, _ERASED_LIST, device_ids, days, "listed_at")


async def reinstate_devices(records: AccessRecords, device_ids: Collection[bytes]) -> None:
    for device_list in (_ERASED_LIST, _REVOKED_LIST):
        await _update_list(records, device_list, device_ids, _MIN_REINSTATEMENT_DAYS, "reinstated_at")


async def read_erased_revisions(store: StoreReader) -> dict[str, int]:
    """Return the revision of each bucket of the list of erased devices, by name."""
    revisions = decode_revisions(await store.get_value(REVISIONS_KEY))
    return {name: revision for name, revision in revisions.items() if name.startswith(ERASED_PREFIX)}


def select_bucket_revisions(revisions: Mapping[str, int], device_ids: Iterable[bytes]) -> dict[str, int]:
    names = set(map(_ERASED_LIST.get_bucket_name, device_ids))
    return {name: revision for name, revision in revisions.items() if name in names}


async def select_erased_devices(records: AccessRecords, device_ids: Collection[bytes]) -> set[bytes]:
    """Return those of `device_ids` whose uploads are refused because of an erasure."""
    refused_ids: set[bytes] = set()
    for name in select_bucket_revisions(await read_erased_revisions(records.store), device_ids):
        rows = decode_listed_devices((await records.read_record(name)).content)
        refused_ids.update(rows["device_id"].tolist())
    return refused_ids.intersection(device_ids)


async def list_erased_devices(records: AccessRecords) -> dict[bytes, Erasure]:
    """Return the erasures that a new epoch must repeat, including those of devices that may upload again."""
    erasures: dict[bytes, Erasure] = {}
    for name in await list_record_names(records.store):
        if name.startswith(ERASED_PREFIX):
            content = (await records.read_record(name)).content
            refused_ids = set(decode_listed_devices(content)["device_id"].tolist())
            for device_id, listed_at in np.frombuffer(content, DEVICE_DTYPE)[
                ["device_id", "listed_at"]
            ].tolist():
                if listed_at:
                    erasures.setdefault(device_id, Erasure(name, listed_at, device_id in refused_ids))
        elif name.startswith(REVOKED_PREFIX):  # Format 1 had only this list.
            rows = decode_listed_devices((await records.read_record(name)).content)
            erasures |= dict.fromkeys(rows["device_id"][rows["is_erased"]].tolist(), Erasure(name, 0, True))
    return erasures


class RevocationFollower(AccessFollower):
    def __init__(self, store: StoreReader) -> None:
        super().__init__(store, (REVOKED_PREFIX,), self._load_bucket)
        self.device_ids: set[bytes] = set()  # Updated in place.
        self.change_count = 0  # Of `device_ids`.
        self._buckets: dict[str, tuple[AccessRecord, int]] = {}  # Each with its next expiry.
        self._checked_at = get_unix_time()

    def _load_bucket(self, name: str, record: AccessRecord) -> None:
        if name in self._buckets:
            previous, _ = self._buckets[name]
            self.device_ids -= set(np.frombuffer(previous.content, DEVICE_DTYPE)["device_id"].tolist())
            record = merge_records(name, previous, record)
        rows = decode_listed_devices(record.content)
        self.device_ids.update(rows["device_id"].tolist())
        self.change_count += 1
        self._checked_at = max(self._checked_at, get_unix_time())
        self._buckets[name] = record, int(rows["expires_at"].min(initial=_NO_EXPIRY))

    def list_revisions(self) -> tuple[tuple[str, int], ...]:
        return tuple(sorted((name, record.revision) for name, (record, _) in self._buckets.items()))

    def export_state(self) -> object:
        return {name: record for name, (record, _) in self._buckets.items()}

    async def import_state(self, state: Any, confirmed_at: float) -> None:
        for name, record in msgspec.convert(state, dict[str, AccessRecord]).items():
            self._load_bucket(name, record)
        self.confirmed_at = confirmed_at

    def drop_expired_devices(self) -> None:
        """After the clock has been set back, this also restores the revocations that had seemed expired."""
        previous_time, self._checked_at = self._checked_at, get_unix_time()
        for name, (record, expiry_time) in list(self._buckets.items()):
            if expiry_time <= self._checked_at or self._checked_at < previous_time:
                self._load_bucket(name, record)
