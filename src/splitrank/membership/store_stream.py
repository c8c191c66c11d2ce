"""How a gateway node gets the store nodes' shared reads. See journal/shared-reads.md."""

import asyncio
import contextlib
import math
from collections import deque
from typing import NoReturn

import aiohttp
import msgspec
from msgspec.structs import replace

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.environment import get_monotonic_time, get_random
from splitrank.membership.proxied_store import create_node_session, get_stream_port, list_store_nodes
from splitrank.runtime.ticks import sleep_until_tick
from splitrank.store.interface import VALUE_POLL_SECONDS
from splitrank.store.shared_reads import MAX_READ_AGE_SECONDS, ReadFeed, SharedRead, complete_read

STORE_STREAM_PATH = "/v1/gateways/reads"
PING_INTERVAL_SECONDS = 3.0
_PING_TIMEOUT_SECONDS = 3.0
_CONNECT_TIMEOUT_SECONDS = 2.0
_MIN_RETRY_SECONDS = 0.25
_MAX_RETRY_SECONDS = 2.0
_MAX_CLOCK_DRIFT = 0.001  # Twice the rate at which Linux slews a clock.
_CLOCK_SAMPLE_COUNT = 3

# A store node answers each ping, which is any message, with its monotonic time.
_MESSAGE_DECODER = msgspec.msgpack.Decoder(SharedRead | float)


class RemoteClock:
    """Bounds another machine's monotonic times from below, on this machine's clock."""

    def __init__(self) -> None:
        self._samples: deque[tuple[float, float]] = deque(maxlen=_CLOCK_SAMPLE_COUNT)

    def record_sample(self, send_time: float, remote_time: float) -> None:
        """The other machine read `remote_time` after this one's `send_time`."""
        self._samples.append((send_time, remote_time))

    def convert_time(self, remote_time: float) -> float:
        """Only earlier samples count, because the other clock may have stood still before a later one."""
        times = (
            send_time + (remote_time - sample_time) * (1 - _MAX_CLOCK_DRIFT)
            for send_time, sample_time in self._samples
            if sample_time < remote_time
        )
        now = get_monotonic_time()
        return max((time for time in times if time <= now), default=-math.inf)


class StreamClient:
    """Subscribes at this node's first store node, and at later ones while no earlier one sends timely reads.

    So in an outage it holds one idle connection to each, and the first that reads again ends the outage.
    """

    def __init__(self, config: NodeConfig, feed: ReadFeed) -> None:
        self._config = config
        self._feed = feed
        self._read_times: dict[NodeAddress, float] = {}  # The start of each node's last read.

    def _list_needed_nodes(self) -> list[NodeAddress]:
        nodes, min_time = list_store_nodes(self._config), get_monotonic_time() - MAX_READ_AGE_SECONDS
        for index, node in enumerate(nodes):
            if self._read_times.get(node, -math.inf) > min_time:
                return nodes[: index + 1]
        return nodes

    async def run(self) -> NoReturn:
        tasks: dict[NodeAddress, asyncio.Task[None]] = {}
        async with create_node_session(self._config) as session, asyncio.TaskGroup() as group:
            while True:
                nodes = self._list_needed_nodes()
                for node in [node for node in tasks if node not in nodes]:
                    tasks.pop(node).cancel()
                for node in nodes:
                    if node not in tasks:
                        tasks[node] = group.create_task(self._follow_node(session, node))
                await self._feed.wait_for_read(0.0 if self._feed.get_live_read() else VALUE_POLL_SECONDS)

    async def _follow_node(self, session: aiohttp.ClientSession, node: NodeAddress) -> None:
        url = f"https://{node.host}:{get_stream_port(node)}{STORE_STREAM_PATH}"
        retry_seconds = _MIN_RETRY_SECONDS
        while True:
            with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
                async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                    socket = await session.ws_connect(
                        url, max_msg_size=0, timeout=aiohttp.ClientWSTimeout(ws_close=0)
                    )
                async with socket:
                    retry_seconds = _MIN_RETRY_SECONDS
                    await self._receive_reads(socket, node)
            await asyncio.sleep(retry_seconds * get_random().uniform(0.5, 1))
            retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)

    async def _receive_reads(self, socket: aiohttp.ClientWebSocketResponse, node: NodeAddress) -> None:
        """Raise TimeoutError after an unanswered ping: a new connection skips TCP's backoff."""
        clock, read, ping_times = RemoteClock(), None, deque[float]()

        async def send_pings() -> None:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                while True:
                    ping_times.append(get_monotonic_time())
                    await socket.send_bytes(b"")
                    await sleep_until_tick(PING_INTERVAL_SECONDS)

        pings, loop = asyncio.create_task(send_pings()), asyncio.get_running_loop()
        try:
            async with asyncio.timeout(_PING_TIMEOUT_SECONDS) as timeout:
                while (frame := await socket.receive()).type is aiohttp.WSMsgType.BINARY:
                    if isinstance(message := _MESSAGE_DECODER.decode(frame.data), float):
                        clock.record_sample(ping_times.popleft(), message)
                        timeout.reschedule(loop.time() + PING_INTERVAL_SECONDS + _PING_TIMEOUT_SECONDS)
                    else:
                        read = complete_read(read, message)
                        self._adopt_read(replace(read, start_time=clock.convert_time(read.start_time)), node)
        finally:
            pings.cancel()

    def _adopt_read(self, read: SharedRead, node: NodeAddress) -> None:
        self._read_times[node], latest = read.start_time, self._feed.latest
        is_preferred = node == self._list_needed_nodes()[-1] or not self._feed.get_live_read()
        if is_preferred and read.start_time > (latest.start_time if latest else -math.inf):
            self._feed.publish_read(replace(read, source_name=node.name))
