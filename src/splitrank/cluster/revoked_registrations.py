"""Deletes the registration of a revoked gateway node. See journal/bug-lists-name-revoked-nodes.md."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping

from splitrank.access.gateway_nodes import GatewayAuthenticator, NodeCredentialError
from splitrank.admin.reports import get_report_key
from splitrank.errors import SplitRankError
from splitrank.membership.heartbeats import (
    EXPIRY_MISSED_HEARTBEATS,
    HEARTBEAT_INTERVAL_SECONDS,
    get_heartbeat_key,
)

_CHECK_INTERVAL_SECONDS = 1.5 * HEARTBEAT_INTERVAL_SECONDS  # So a running node causes no check.


class RegistrationWatcher:
    """Gateway lists may name a silent node until its registration expires, but must not name a revoked one.

    Only the store node that wrote a heartbeat knows its credential. A node that has joined again under the
    same name registers again with its next heartbeat.
    """

    def __init__(
        self,
        authenticator: GatewayAuthenticator,
        write_values: Callable[[Mapping[str, bytes | None]], Awaitable[object]],
    ) -> None:
        self._authenticator, self._write_values = authenticator, write_values
        self._tasks: dict[str, asyncio.Task[None]] = {}  # By node name.

    def record_heartbeat(self, node_name: str, credential: bytes) -> None:
        if task := self._tasks.get(node_name):
            task.cancel()
        self._tasks[node_name] = asyncio.create_task(self._watch_credential(node_name, credential))

    async def _watch_credential(self, node_name: str, credential: bytes) -> None:
        for _ in range(EXPIRY_MISSED_HEARTBEATS):
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            with contextlib.suppress(SplitRankError, OSError):
                try:
                    self._authenticator.verify_credential(credential)
                except NodeCredentialError:
                    await self._write_values(
                        {get_heartbeat_key(node_name): None, get_report_key(node_name): None}
                    )
                    break
        del self._tasks[node_name]
