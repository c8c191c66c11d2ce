"""An open-loop generator of uploads over pooled plaintext connections. It verifies every receipt.

Every upload comes from a new device, 30% are on older base versions, and 5% are sent a second time.
"""

import asyncio
import gc
import math
import time
from collections import Counter, deque
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import msgspec
import uvloop

from splitrank.protocol.messages import UPLOADS_PATH, UploadKind, UploadRequest, UploadResponse
from splitrank.protocol.receipts import LogPosition, verify_receipt
from splitrank.protocol.refusals import PERMANENT_UPLOAD_REFUSALS, Refusal
from splitrank.protocol.token_format import get_device_id, parse_token
from splitrank.protocol.tokens import issue_token
from splitrank.protocol.wire import decode_response, encode_message
from splitrank.runtime.resources import raise_open_file_limit
from splitrank.runtime.secrets import SecretFiles, load_token_keys
from splitrank.simulation.checker.histogram import Histogram

_LATE_FRACTION = 0.3
_REPLAY_FRACTION = 0.05
_COMPLETION_SECONDS = 30.0


@dataclass(frozen=True, kw_only=True)
class UploadPlan:
    ports: list[int]  # Of gateways on loopback.
    secrets_directory: Path
    latest_version: int
    rate: float  # Requests a second, replays included.
    seconds: float
    start_time: float  # Unix time.


@dataclass
class UploadResult:
    latencies: Histogram = field(default_factory=Histogram)  # From the intended time, retries included.
    generator_lag: Histogram = field(default_factory=Histogram)
    refusal_counts: Counter[str] = field(default_factory=Counter)
    position_counts: Counter[LogPosition] = field(default_factory=Counter)  # Distinct uploads by receipt.

    def merge(self, other: "UploadResult") -> None:
        self.latencies.merge(other.latencies)
        self.generator_lag.merge(other.generator_lag)
        self.refusal_counts += other.refusal_counts
        self.position_counts += other.position_counts


def _create_requests(plan: UploadPlan) -> list[tuple[float, bytes, UploadRequest]]:
    """Return (intended time, HTTP request, message), with Poisson arrivals."""
    token_keys = load_token_keys(SecretFiles(plan.secrets_directory).token_keys)
    rng, requests, offset = Random(), [], 0.0
    while (offset := offset + rng.expovariate(plan.rate)) < plan.seconds:
        if requests and rng.random() < _REPLAY_FRACTION:
            requests.append((plan.start_time + offset, *rng.choice(requests)[1:]))
            continue
        lag = int(plan.latest_version ** rng.random()) if rng.random() < _LATE_FRACTION else 0
        token = parse_token(issue_token(token_keys, rng.randbytes(16).hex()))
        base_version, payload = max(plan.latest_version - lag, 1), bytes([rng.randrange(16)])
        message = UploadRequest(token, rng.randbytes(16), base_version, UploadKind.DELTA, payload)
        body = encode_message(message)
        head = f"POST {UPLOADS_PATH} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
        requests.append((plan.start_time + offset, head.encode() + body, message))
    return requests


class _Generator:
    def __init__(self, plan: UploadPlan) -> None:
        self.requests = _create_requests(plan)
        self.result = UploadResult()
        self.idle_connections: deque[_Connection] = deque()
        self.due_indices: deque[int] = deque()
        self.acknowledgments: dict[int, tuple[float, bytes]] = {}  # Verified after the run.

    def send_due_requests(self) -> None:
        while self.due_indices and self.idle_connections:
            connection = self.idle_connections.pop()
            connection.request_index = self.due_indices.popleft()
            connection.transport.write(self.requests[connection.request_index][1])

    async def run(self, plan: UploadPlan) -> None:
        loop = asyncio.get_running_loop()
        for index in range(math.ceil(plan.rate * 0.3)):  # Enough for a mean latency of 300 ms.
            port = plan.ports[index % len(plan.ports)]
            await loop.create_connection(lambda: _Connection(self), "127.0.0.1", port)
        await asyncio.sleep(plan.start_time - time.time())
        next_index, deadline = 0, plan.start_time + plan.seconds + _COMPLETION_SECONDS
        while len(self.acknowledgments) < len(self.requests) and (now := time.time()) < deadline:
            if next_index < len(self.requests) and self.requests[next_index][0] <= now:
                self.result.generator_lag.add(now - self.requests[next_index][0])
            while next_index < len(self.requests) and self.requests[next_index][0] <= now:
                self.due_indices.append(next_index)
                next_index += 1
            self.send_due_requests()
            await asyncio.sleep(0.001)

    def verify_acknowledgments(self, receipt_key: bytes) -> None:
        positions: dict[bytes, LogPosition] = {}
        for index, (intended_time, _, message) in enumerate(self.requests):
            acknowledged_at, body = self.acknowledgments.get(index, (math.inf, b""))
            self.result.latencies.add(acknowledged_at - intended_time)
            if body:
                response = decode_response(body, UploadResponse)
                position = verify_receipt(receipt_key, get_device_id(message.token), response.receipt)
                if not position or positions.setdefault(message.upload_id, position) != position:
                    raise RuntimeError(f"request {index} got an invalid or a second position: {position}")
        self.result.position_counts.update(positions.values())


class _Connection(asyncio.Protocol):
    """A response is smaller than a TCP segment on loopback, so it arrives in one piece."""

    def __init__(self, generator: _Generator) -> None:
        self._generator = generator
        self.request_index = -1

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport: asyncio.Transport = transport  # type: ignore[assignment]
        # The gateway accepts a connection with its first bytes; this keeps the accept out of the measurement.
        self.transport.write(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")

    def data_received(self, data: bytes) -> None:
        generator, body = self._generator, data.partition(b"\r\n\r\n")[2]
        generator.idle_connections.append(self)
        if self.request_index < 0:
            return
        if data.startswith(b"HTTP/1.1 200"):
            generator.acknowledgments[self.request_index] = (time.time(), body)
            return
        refusal = msgspec.json.decode(body, type=Refusal)
        generator.result.refusal_counts[refusal.code] += 1
        if refusal.code not in PERMANENT_UPLOAD_REFUSALS:
            delay = refusal.retry_after_ms / 1000
            asyncio.get_running_loop().call_later(delay, generator.due_indices.append, self.request_index)


def run_upload_load(plan: UploadPlan) -> UploadResult:
    raise_open_file_limit()
    gc.disable()
    generator = _Generator(plan)
    uvloop.run(generator.run(plan))
    generator.verify_acknowledgments(SecretFiles(plan.secrets_directory).receipt_key.read_bytes())
    return generator.result
