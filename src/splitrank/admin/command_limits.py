"""Bounds on the concurrent commands of one process. See journal/bug-concurrent-commands-collapse.md."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import AsyncIterator

from splitrank.errors import SplitRankError

MAX_PENDING_COUNT = 1000  # Of one action.
_LOCK_TIMEOUT_SECONDS = 20.0


class TooManyCommandsError(SplitRankError):
    """A command was refused before it changed anything."""


class CommandLimiter:
    def __init__(self) -> None:
        self._pending_counts: Counter[str] = Counter()
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    @contextlib.asynccontextmanager
    async def admit_command(self, action: str, weight: int, lock_name: str) -> AsyncIterator[None]:
        """The command counts as `weight` commands. Those with one `lock_name` run in order of arrival."""
        if self._pending_counts[action] >= MAX_PENDING_COUNT:
            raise TooManyCommandsError(f"too many requests for `{action}` are pending; try again")
        self._pending_counts[action] += weight
        try:
            async with contextlib.AsyncExitStack() as stack:
                if lock_name:
                    try:
                        async with asyncio.timeout(_LOCK_TIMEOUT_SECONDS):
                            await stack.enter_async_context(self._locks[lock_name])
                    except TimeoutError:
                        raise TooManyCommandsError(
                            f"`{action}` waited {_LOCK_TIMEOUT_SECONDS:.0f} s for earlier requests; try again"
                        ) from None
                yield
        finally:
            self._pending_counts[action] -= weight
