"""etcd's multi-version map. Methods take and return the messages of its API."""

import bisect
import zlib
from collections.abc import Callable
from typing import Any, NamedTuple

from aetcd import rpc


class RequestError(Exception):
    """Its argument is the detail of a gRPC error."""


class _Version(NamedTuple):
    revision: int
    value: bytes | None  # None for a deletion.


_ABSENT = _Version(0, None)


class Keyspace:
    def __init__(self, quota_bytes: int, on_change: Callable[[bytes], None]) -> None:
        self.revision = 1
        self.compacted_revision = self.used_bytes = self.file_bytes = 0
        self.leased_keys: dict[int, bytes] = {}
        self._quota_bytes = quota_bytes
        self._on_change = on_change
        self._keys: list[bytes] = []  # Sorted.
        self._versions: dict[bytes, list[_Version]] = {}
        self._checksums = [0, 0]  # Of all writes up to each revision.

    def get_version(self, key: bytes, revision: int = 0) -> _Version:
        for version in reversed(self._versions.get(key, ())):
            if not revision or version.revision <= revision:
                return version
        return _ABSENT

    def _list_entries(self, request: Any, revision: int = 0) -> list[tuple[bytes, _Version]]:
        keys = [request.key]
        if end_key := request.range_end:
            keys = self._keys[
                bisect.bisect_left(self._keys, keys[0]) : bisect.bisect_left(self._keys, end_key)
            ]
        return [
            (key, version) for key in keys if (version := self.get_version(key, revision)).value is not None
        ]

    def _check_revision(self, revision: int) -> None:
        if revision > self.revision:
            raise RequestError("mvcc: required revision is a future revision")
        if 0 < revision < self.compacted_revision:
            raise RequestError("mvcc: required revision has been compacted")

    def read_range(self, request: Any) -> Any:
        self._check_revision(request.revision)
        entries = self._list_entries(request, request.revision)
        response = rpc.RangeResponse(count=len(entries))
        for key, version in () if request.count_only else entries[: request.limit or None]:
            response.kvs.add(key=key, value=version.value, mod_revision=version.revision)
        return response

    def _write(self, key: bytes, value: bytes | None, revision: int) -> None:
        if key not in self._versions:
            bisect.insort(self._keys, key)
        self._versions.setdefault(key, []).append(_Version(revision, value))
        self._checksums[revision:] = [zlib.crc32(key + (value or b""), self._checksums[-1])]
        self.revision = revision
        self.used_bytes += len(key) + len(value or b"")
        self.file_bytes = max(self.file_bytes, self.used_bytes)
        self._on_change(key)

    def run_transaction(self, request: Any) -> Any:
        assert all(each.target == rpc.Compare.MOD and not each.result for each in request.compare), request
        has_succeeded = all(
            each.mod_revision == sum(version.revision for _, version in self._list_entries(each))
            for each in request.compare
        )
        if self.file_bytes >= self._quota_bytes and any(
            each.HasField("request_put") for each in request.success
        ):
            raise RequestError("mvcc: database space exceeded")
        response, revision = rpc.TxnResponse(succeeded=has_succeeded), self.revision + 1
        for operation in request.success if has_succeeded else request.failure:
            result = response.responses.add()
            if operation.HasField("request_range"):
                result.response_range.CopyFrom(self.read_range(operation.request_range))
            elif operation.HasField("request_put"):
                self._write(operation.request_put.key, operation.request_put.value, revision)
            else:
                for key, _ in self._list_entries(operation.request_delete_range):
                    self._write(key, None, revision)
        return response

    def compact_history(self, revision: int) -> None:
        if revision <= self.compacted_revision:
            raise RequestError("mvcc: required revision has been compacted")
        self.compacted_revision = revision
        for key, versions in self._versions.items():
            current = self.get_version(key, revision)
            first_revision = current.revision + (current.value is None)
            versions[:] = [version for version in versions if version.revision >= first_revision]
        self.used_bytes = sum(
            len(key) + len(version.value or b"") for key in self._keys for version in self._versions[key]
        )

    def compute_hash(self, revision: int) -> Any:
        self._check_revision(revision)
        checksum = self._checksums[revision or self.revision]
        return rpc.HashKVResponse(hash=checksum, compact_revision=self.compacted_revision)
