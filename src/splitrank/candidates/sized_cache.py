"""Caches whose bound is in bytes, for values of very different sizes."""

from collections import OrderedDict
from collections.abc import Callable, Hashable
from functools import wraps
from threading import Lock
from typing import Generic, TypeVar

_Key = TypeVar("_Key", bound=Hashable)
_Value = TypeVar("_Value")
_Encode = Callable[[bytes], bytes]
_ENTRY_BYTES = 256


class SizedCache(Generic[_Key, _Value]):
    """Above `max_bytes`, it evicts the least recently used values, but never the newest."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes, self._byte_count = max_bytes, 0
        self._entries: OrderedDict[_Key, tuple[_Value, int]] = OrderedDict()
        self._lock = Lock()

    def get_value(self, key: _Key) -> _Value | None:
        with self._lock:
            if (entry := self._entries.get(key)) is None:
                return None
            self._entries.move_to_end(key)
            return entry[0]

    def add_value(self, key: _Key, value: _Value, size: int) -> None:
        with self._lock:
            self._byte_count += size + _ENTRY_BYTES - self._entries.pop(key, (value, 0))[1]
            self._entries[key] = value, size + _ENTRY_BYTES
            while self._byte_count > self._max_bytes and len(self._entries) > 1:
                self._byte_count -= self._entries.popitem(last=False)[1][1]


def cache_encodings(max_bytes: int) -> Callable[[_Encode], _Encode]:
    def decorate_function(encode: _Encode) -> _Encode:
        cache = SizedCache[bytes, bytes](max_bytes)

        @wraps(encode)
        def encode_cached(content: bytes) -> bytes:
            if (encoded := cache.get_value(content)) is None:
                cache.add_value(content, encoded := encode(content), len(content) + len(encoded))
            return encoded

        return encode_cached

    return decorate_function
