"""The loop that keeps a process's copy of a store key current."""

import asyncio
import logging
import math
import zlib
from abc import ABC, abstractmethod

import msgspec
from prometheus_client import Counter

from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.protocol.framing import ProtocolError
from splitrank.store.interface import StoreFormatError, StoreReader

CONFIRMATION_INTERVAL_SECONDS = 5.0
DECODING_ERRORS = (msgspec.DecodeError, zlib.error, ProtocolError, StoreFormatError)  # Of a stored record.
_FOLLOWING_ERRORS = (SplitRankError, *DECODING_ERRORS)
_RETRY_DELAY_SECONDS = 0.25

_FAILURES = Counter("splitrank_follow_failures", "Failed attempts to read or adopt a followed key.", ["key"])

logger = logging.getLogger(__name__)


class KeyFollower(ABC):
    """Adopts each new value of `key`, and keeps the last one while the store is down."""

    def __init__(self, store: StoreReader, key: str) -> None:
        # The monotonic time of the last read whose value has been adopted.
        self.confirmed_at = -math.inf
        self._store = store
        self._key = key
        self._is_failing = False
        self._read_deadline = math.inf

    @property
    def has_polled(self) -> bool:
        return self.confirmed_at > -math.inf

    @property
    def is_stalled(self) -> bool:
        """Whether the last attempt failed or a read hangs. A long adoption is progress."""
        return self._is_failing or get_monotonic_time() > self._read_deadline

    @abstractmethod
    async def _adopt_value(self, value: bytes | None) -> None:
        """Must be idempotent. After a SplitRankError or a decoding error, the key is read again."""

    async def _is_adoption_outdated(self) -> bool:
        """Whether the same value must be adopted again. For an adoption that also reads another key."""
        return False

    async def _wait_until_read_due(self) -> None:
        """Called after each confirmation. An override limits the rate of adoptions."""
        return

    async def refresh(self) -> bool:
        """Adopt every change committed before this call, and return whether the key exists."""
        read_time = get_monotonic_time()
        value = await self._store.get_value(self._key)
        await self._adopt_value(value)
        self.confirmed_at = max(self.confirmed_at, read_time)
        return value is not None

    async def run(self) -> None:
        adopted_value, has_adopted = None, False
        while True:
            try:
                due_time = get_monotonic_time() + CONFIRMATION_INTERVAL_SECONDS
                self._read_deadline = due_time + CONFIRMATION_INTERVAL_SECONDS
                if has_adopted and not self._is_failing:
                    value = await self._store.wait_for_change(
                        self._key, adopted_value, CONFIRMATION_INTERVAL_SECONDS
                    )
                else:
                    value = await self._store.get_value(self._key)
                # A late answer may have waited in a paused process since `due_time`.
                read_time, self._read_deadline = min(get_monotonic_time(), due_time), math.inf
                if not has_adopted or value != adopted_value or await self._is_adoption_outdated():
                    await self._adopt_value(value)
                adopted_value, has_adopted, self._is_failing = value, True, False
                self.confirmed_at = max(self.confirmed_at, read_time)
                await self._wait_until_read_due()
            except _FOLLOWING_ERRORS as error:
                _FAILURES.labels(self._key).inc()
                if not self._is_failing:
                    logger.warning("cannot follow %s: %s", self._key, error)
                self._is_failing = True
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
