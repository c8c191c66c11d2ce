"""The list of revoked devices. It is split into buckets, so that a change moves at most 43 KB."""

import functools
import math
import struct
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

from splitrank.access.records import AccessFollower, AccessRecord, AccessRecords
from splitrank.environment import get_unix_time
from splitrank.errors import SplitRankError
from splitrank.protocol.digests import compute_digest
from splitrank.store.interface import StoreReader

MAX_REQUEST_DEVICE_COUNT = 10_000
_BUCKET_COUNT = 64
_MAX_BUCKET_LENGTH = 2048  # 120,000 devices fill a bucket with a probability below 1%.
_NAME_PREFIX = "devices-"
_ENTRY = struct.Struct("<16sI?")
_NO_EXPIRY = 2**32 - 1


class Revocation(NamedTuple):
    expires_at: int = 0  # Unix time.
    is_erased: bool = False  # A restore erases the device's uploads again.


def compute_device_ids(devices: Collection[str]) -> set[bytes]:
    if not 1 <= len(devices) <= MAX_REQUEST_DEVICE_COUNT:
        raise SplitRankError(f"devices must have 1 to {MAX_REQUEST_DEVICE_COUNT} entries, got {len(devices)}")
    if not all(devices):
        raise SplitRankError("a device must not be empty")
    return {compute_digest(device.encode()) for device in devices}


def _decode_bucket(content: bytes) -> dict[bytes, Revocation]:
    now = get_unix_time()
    return {entry[0]: Revocation(*entry[1:]) for entry in _ENTRY.iter_unpack(content) if entry[1] > now}


async def _update_devices(
    records: AccessRecords, device_ids: Iterable[bytes], update: Callable[[Revocation], Revocation]
) -> None:
    def update_bucket(bucket_ids: list[bytes], content: bytes) -> bytes:
        bucket = _decode_bucket(content)
        bucket |= {device_id: update(bucket.get(device_id, Revocation())) for device_id in bucket_ids}
        entries = [_ENTRY.pack(device_id, *entry) for device_id, entry in bucket.items() if entry.expires_at]
        if len(entries) > _MAX_BUCKET_LENGTH:
            raise SplitRankError(
                "the list of revoked devices is full, so this request was applied in part at most; "
                "reinstate devices whose tokens have expired, and repeat it"
            )
        return b"".join(entries)

    ids_by_bucket = defaultdict(list)
    for device_id in device_ids:
        ids_by_bucket[device_id[-1] % _BUCKET_COUNT].append(device_id)
    for index, bucket_ids in sorted(ids_by_bucket.items()):
        await records.update_record(f"{_NAME_PREFIX}{index}", functools.partial(update_bucket, bucket_ids))


async def revoke_devices(
    records: AccessRecords, device_ids: Iterable[bytes], days: float | None, *, is_erased: bool = False
) -> None:
    """Revoke for `days`, or with None until further notice. An existing revocation is never shortened."""
    if days is not None and not days > 0:
        raise SplitRankError(f"days must be positive, got {days}")
    expires_at = math.ceil(min(get_unix_time() + 86400 * (days or math.inf), _NO_EXPIRY))
    await _update_devices(
        records,
        device_ids,
        lambda old: Revocation(max(old.expires_at, expires_at), old.is_erased or is_erased),
    )


async def reinstate_devices(records: AccessRecords, device_ids: Iterable[bytes]) -> None:
    await _update_devices(records, device_ids, lambda _: Revocation())


async def list_erased_devices(records: AccessRecords) -> set[bytes]:
    return {
        device_id
        for name in await records.list_names()
        if name.startswith(_NAME_PREFIX)
        for device_id, revocation in _decode_bucket((await records.read_record(name)).content).items()
        if revocation.is_erased
    }


class RevocationFollower(AccessFollower):
    def __init__(self, store: StoreReader) -> None:
        super().__init__(store, _NAME_PREFIX, self._load_bucket)
        self.device_ids: set[bytes] = set()  # Updated in place.
        self._buckets: dict[str, tuple[AccessRecord, float]] = {}  # Each with its next expiry.

    def _load_bucket(self, name: str, record: AccessRecord) -> None:
        if name in self._buckets:
            self.device_ids -= {entry[0] for entry in _ENTRY.iter_unpack(self._buckets[name][0].content)}
        bucket = _decode_bucket(record.content)
        self.device_ids.update(bucket)
        self._buckets[name] = record, min((entry.expires_at for entry in bucket.values()), default=math.inf)

    def drop_expired_devices(self) -> None:
        for name, (record, expiry_time) in list(self._buckets.items()):
            if expiry_time <= get_unix_time():
                self._load_bucket(name, record)
