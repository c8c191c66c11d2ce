"""Requests that the harness sends in a device's name: duplicates, replays and deliberately bad ones."""

import asyncio
import contextlib
import math
import struct
from http import HTTPStatus
from random import Random

from msgspec.structs import replace

from splitrank.device.connection import Connection, format_request
from splitrank.device.exchange import Request, Response
from splitrank.device.gateways import parse_endpoint
from splitrank.environment import get_random, get_unix_time
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.protocol.messages import (
    MAX_REQUEST_BYTES,
    SYNC_PATH,
    UPLOAD_ID_SIZE,
    UPLOADS_PATH,
    SyncRequest,
    UploadKind,
    UploadRequest,
)
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import decode_request, encode_message
from splitrank.runtime.events import wait_for_event
from splitrank.simulation.checker.records import Exchange, Origin, Registration
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.sockets import HarnessConnection

_TIMEOUT_SECONDS = 5.0
_UNPUBLISHED_VERSION = 2**31
_FLOOD_CONNECTION_COUNT = 4


def corrupt_bytes(content: bytes, rng: Random) -> bytes:
    """Return `content` truncated, or with one bit flipped."""
    index = rng.randrange(len(content))
    if rng.random() < 0.5:
        return content[:index]
    return content[:index] + bytes([content[index] ^ 1 << rng.randrange(8)]) + content[index + 1 :]


async def send_recorded(
    context: PartContext, connection: Connection, device_index: int, path: str, body: bytes, origin: Origin
) -> tuple[int, bytes]:
    """Send one request without the access network, and return the status and body. Close on failure."""
    intended_time, status, response_body = get_unix_time(), 0, b""
    try:
        async with asyncio.timeout(_TIMEOUT_SECONDS):
            if not connection.is_open:
                await connection.connect()
                if connection.endpoint.is_tls:
                    await connection.start_tls(context.tls_context)
            status, response_body, _ = await connection.exchange(
                format_request(connection.endpoint, path, body)
            )
    except OSError:
        connection.close()
    finally:
        context.checker.record(
            Exchange(
                device_index, path, body, intended_time, get_unix_time(), status, response_body, origin=origin
            )
        )
    return status, response_body


async def run_flood(context: PartContext, device_index: int) -> None:
    """Request first slates in a loop until the drain, whatever the server answers."""
    context.checker.record(Registration(device_index, is_defective=True))
    token = context.issue_token(str(device_index), context.preferences.create_profile(device_index))
    body = encode_message(SyncRequest(token=parse_token(token)))
    interval_seconds = _FLOOD_CONNECTION_COUNT / context.workload.misbehaviour.flood_requests_per_s

    async def send_requests() -> None:
        connection = None
        due_time = get_unix_time() + context.rng.uniform(0, interval_seconds)
        while due_time < context.settings.end_time:
            await asyncio.sleep(due_time - get_unix_time())
            if connection is None or not connection.is_open:
                connection = HarnessConnection(parse_endpoint(context.rng.choice(context.plan.gateways).url))
            context.usage_counts["flood_device_count"] += 1
            await send_recorded(context, connection, device_index, SYNC_PATH, body, Origin.DEFECT)
            due_time = max(due_time + interval_seconds, get_unix_time())
        if connection is not None:
            connection.close()

    await asyncio.gather(*(send_requests() for _ in range(_FLOOD_CONNECTION_COUNT)))


class DefectInjector:
    __slots__ = ("_context", "_device_index", "_rng")

    def __init__(self, context: PartContext, device_index: int, rng: Random) -> None:
        self._context = context
        self._device_index = device_index
        self._rng = rng

    def _draw_parameter(self, name: str) -> bool:
        fraction: float = getattr(self._context.workload.misbehaviour, name)
        return self._context.draw_parameter(name, fraction, self._rng)

    def inject_extra_requests(self, request: Request) -> None:
        """Start the requests that go out together with the device's own."""
        if self._draw_parameter("malformed_fraction"):
            self.send_later(request, self._create_malformed_body(request), Origin.DEFECT)
        if request.path != UPLOADS_PATH or request.failure_count:
            return
        if self._draw_parameter("duplicate_upload_fraction"):
            delay_seconds = self._context.workload.misbehaviour.replay_delay_sim_s / self._context.time_scale
            self.send_later(request, request.body, Origin.REPLAY)
            self.send_later(request, request.body, Origin.REPLAY, delay_seconds, "replay_delay_sim_s")
        if self._draw_parameter("unclipped_fraction"):
            body = self._create_upload(request, kind=UploadKind.DELTA, payload=b"\x7f" * WEIGHT_COUNT)
            self.send_later(request, body, Origin.DEFECT)

    def inject_conflicting_retry(self, request: Request, response: Response) -> None:
        is_acknowledgment = request.path == UPLOADS_PATH and response.status == HTTPStatus.OK
        if is_acknowledgment and self._draw_parameter("conflicting_retry_fraction"):
            upload = decode_request(request.body, UploadRequest)
            payload = bytes([upload.payload[0] == 0]) + upload.payload[1:]
            self.send_later(request, encode_message(replace(upload, payload=payload)), Origin.DEFECT)

    def send_later(
        self, request: Request, body: bytes, origin: Origin, delay_seconds: float = 0.0, usage_name: str = ""
    ) -> None:
        """Send `body` to another gateway than that of `request`, after the delay or when the drain starts.

        A delay that elapses before the drain counts as a use of the parameter `usage_name`.
        """
        context = self._context
        endpoint = parse_endpoint(self._rng.choice(request.gateways[1:] or request.gateways).url)

        async def send_body() -> None:
            if delay_seconds and await wait_for_event(context.drain_started, delay_seconds):
                await asyncio.sleep(
                    context.rng.uniform(0, min(delay_seconds, context.workload.run.drain_s / 4))
                )
            elif usage_name:
                context.usage_counts[usage_name] += 1
            with contextlib.closing(HarnessConnection(endpoint)) as connection:
                await send_recorded(context, connection, self._device_index, request.path, body, origin)

        context.start_task(send_body())

    @staticmethod
    def _create_upload(request: Request, **changes: object) -> bytes:
        upload = decode_request(request.body, UploadRequest)
        return encode_message(replace(upload, upload_id=get_random().randbytes(UPLOAD_ID_SIZE), **changes))

    def _create_malformed_body(self, request: Request) -> bytes:
        match self._rng.randrange(5 if request.path == UPLOADS_PATH else 2):
            case 0:
                return request.body[: self._rng.randrange(len(request.body))]
            case 1:
                return request.body + bytes(4 * MAX_REQUEST_BYTES)
            case 2:
                return self._create_upload(request, payload=bytes(WEIGHT_COUNT + 1))
            case 3:
                return self._create_upload(request, payload=struct.pack("<f", math.nan) * WEIGHT_COUNT)
            case _:
                return self._create_upload(request, base_version=_UNPUBLISHED_VERSION)
