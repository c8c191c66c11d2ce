"""Merges the batches of a node's gateway workers, so that an aggregator's cost does not grow with workers.

The node's follower process holds the only route to each shard. Workers reach it over a Unix socket.
"""

import asyncio
import contextlib
from collections import deque
from pathlib import Path

from splitrank.aggregation.routing import MAX_LIVE_SILENCE_SECONDS, ShardRoute, create_routes
from splitrank.aggregation.schedule import SendSchedule
from splitrank.aggregation.transport import (
    CONNECTION_ERRORS,
    MAX_TABLE_BYTES,
    AppendReply,
    AppendRequest,
    AppendServer,
    Channel,
    QueuedRequest,
    describe_failure,
    distribute_reply,
    take_requests,
)
from splitrank.aggregation.uploads import UploadTable, concatenate_tables
from splitrank.config.node import NodeConfig
from splitrank.environment import get_unix_time
from splitrank.membership.heartbeats import MembershipFollower

_MERGE_WINDOW_FRACTION = 0.2  # Of the commit interval, after the time at which workers send.
_FORWARDER_TIMEOUT_SECONDS = MAX_LIVE_SILENCE_SECONDS + 1


class ForwardedRoute:
    """A worker's route to one shard. Each attempt causes at most one attempt of the node's ShardRoute."""

    def __init__(self, config: NodeConfig, shard: int, socket_path: Path) -> None:
        self.shard = shard
        self._shard_count = config.aggregation.shard_count
        self._channel = Channel(lambda: asyncio.open_unix_connection(str(socket_path)))

    async def send_uploads(self, uploads: UploadTable) -> AppendReply:
        request = AppendRequest(self.shard, self._shard_count, uploads)
        try:
            async with asyncio.timeout(_FORWARDER_TIMEOUT_SECONDS):
                return await self._channel.exchange_messages(request)
        except CONNECTION_ERRORS as error:
            return describe_failure(error)

    async def close(self) -> None:
        self._channel.close()


class _ShardForwarder:
    """Sends one request in a commit interval, or more only if the uploads exceed MAX_TABLE_BYTES."""

    def __init__(self, config: NodeConfig, route: ShardRoute) -> None:
        self._route = route
        self._schedule = SendSchedule(config)
        self._window_seconds = _MERGE_WINDOW_FRACTION * config.aggregation.commit_interval_seconds
        self._requests: deque[QueuedRequest] = deque()
        self._has_requests = asyncio.Event()

    def submit_uploads(self, uploads: UploadTable) -> asyncio.Future[AppendReply]:
        self._requests.append(QueuedRequest(uploads, uploads.compute_byte_count(), asyncio.Future()))
        self._has_requests.set()
        return self._requests[-1].reply

    async def run(self) -> None:
        while await self._has_requests.wait():
            if sum(request.byte_count for request in self._requests) < MAX_TABLE_BYTES / 2:
                window_start_time = get_unix_time() - self._window_seconds
                send_time = next(self._schedule.generate_send_times(window_start_time))
                await asyncio.sleep(send_time - window_start_time)
            requests = take_requests(self._requests, MAX_TABLE_BYTES)
            reply = await self._route.send_uploads(concatenate_tables([each.uploads for each in requests]))
            if reply.error:  # The workers decide which uploads are still worth another attempt.
                requests += self._requests
                self._requests.clear()
            distribute_reply(reply, requests)
            if not self._requests:
                self._has_requests.clear()


async def run_forwarder(config: NodeConfig, membership: MembershipFollower, socket_path: Path) -> None:
    """Only the node's user may have access to the directory of `socket_path`."""
    async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        forwarders = []
        for route in create_routes(config, membership):
            stack.push_async_callback(route.close)
            forwarders.append(_ShardForwarder(config, route))
            tasks.create_task(forwarders[-1].run())
        server = AppendServer(config, lambda shard, uploads: forwarders[shard].submit_uploads(uploads), tasks)
        socket_path.unlink(missing_ok=True)
        await server.serve(
            await asyncio.start_unix_server(server.accept_connection, socket_path, backlog=4096)
        )
