"""The channel against grpcio's server, and against servers that stall or send other bytes.

The tests of `EtcdStore` cover it against etcd, with TLS.
"""

import asyncio
import contextlib
import hashlib
import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random

import grpc
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.dead_addresses import DEAD_ADDRESSES, HOST, drop_packets, patch_resolver
from fixtures.waiting import wait_until
from splitrank.cluster.ports import reserve_port_block
from splitrank.store import grpc_channel
from splitrank.store.etcd_client import RpcError
from splitrank.store.grpc_channel import GrpcChannel
from splitrank.store.http2 import Http2Connection, Request

EMPTY_SETTINGS = bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])


class Service:
    """Its methods run in the server's threads."""

    def __init__(self):
        self.requests, self.ended_calls = [], []
        self.may_answer = threading.Event()

    def echo(self, request, context):
        return hashlib.sha256(request).digest() + request

    def fail(self, request, context):
        context.abort(
            grpc.StatusCode.INTERNAL, dict(context.invocation_metadata())["name"] + request.decode()
        )

    def wait(self, request, context):
        context.add_callback(lambda: self.ended_calls.append(request))
        self.requests.append(request)
        self.may_answer.wait()
        return request

    def count(self, requests, context):
        yield from (bytes([byte]) for request in requests for byte in request)
        self.wait(b"", context)

    async def wait_for_request(self, call):
        """Raise the error of `call` if it fails before it arrives."""
        await wait_until(lambda: self.requests or (call.done() and call.result()))


def start_server(service, port):
    server = grpc.server(
        ThreadPoolExecutor(4), options=[("grpc.so_reuseport", 0), ("grpc.http2.bdp_probe", 0)]
    )
    handlers = {
        name: grpc.unary_unary_rpc_method_handler(getattr(service, name)) for name in ("echo", "fail", "wait")
    }
    handlers["count"] = grpc.stream_stream_rpc_method_handler(service.count)
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("test", handlers)])
    server.add_insecure_port(f"127.0.0.1:{port}")
    server.start()
    return server


@pytest.fixture
async def service(monkeypatch):
    """A channel fails its calls if this process pauses for longer than one of its timeouts."""
    for name in ("_CONNECT_TIMEOUT_SECONDS", "_KEEPALIVE_SECONDS", "_IDLE_SECONDS"):
        monkeypatch.setattr(grpc_channel, name, 600)
    service = Service()
    service.port, reservation = reserve_port_block()
    service.server = start_server(service, service.port)
    service.channel = GrpcChannel(f"http://127.0.0.1:{service.port}")
    service.call = lambda name, message, **options: call_method(service.channel, name, message, **options)
    with reservation:
        yield service
        service.may_answer.set()
        await service.channel.close()
        await asyncio.to_thread(service.server.stop(None).wait)


def call_method(channel, name, message, **options):
    return asyncio.ensure_future(channel.unary_unary(f"/test/{name}", bytes, bytes)(message, **options))


async def test_concurrent_messages_of_any_size_arrive_whole(service):
    messages = [Random(size).randbytes(size) for size in (0, 1, 16379, 16380, 65535, 1 << 20, 3 << 20) * 2]
    responses = await asyncio.gather(*(service.call("echo", each) for each in messages))
    assert responses == [hashlib.sha256(each).digest() + each for each in messages]


async def test_error_has_the_details_of_the_server(service):
    details = "100% größer " * 100
    with pytest.raises(RpcError) as error:
        await service.call("fail", details.encode(), metadata=(("name", "value"),))
    assert error.value.details() == "value" + details
    with pytest.raises(RpcError, match="Method not found"):
        await service.call("absent", bytes(1 << 20))
    assert await service.call("echo", b"")


async def test_call_ends_at_its_timeout(service):
    with pytest.raises(RpcError, match="Deadline Exceeded"):
        await service.call("wait", b"", timeout=0.01)
    assert await service.call("echo", b"")


async def test_cancelled_call_ends_on_the_server(service):
    call = service.call("wait", b"")
    await service.wait_for_request(call)
    call.cancel()
    await wait_until(lambda: service.ended_calls)


async def test_streamed_responses_arrive_before_the_end_of_their_call(service):
    call = service.channel.stream_stream("/test/count", bytes, bytes)(iter([b"abc"]))
    assert [await anext(call) for _ in range(3)] == [b"a", b"b", b"c"]
    await wait_until(lambda: service.requests)
    call.cancel()
    await wait_until(lambda: service.ended_calls)


async def test_stopping_server_finishes_its_calls_and_a_later_one_gets_no_repetition(service):
    call = service.call("wait", b"first")
    await service.wait_for_request(call)
    stopped = service.server.stop(600)
    await wait_until(lambda: service.channel.get_state() != grpc.ChannelConnectivity.READY)
    with pytest.raises(RpcError):
        await service.call("wait", b"second")
    service.may_answer.set()
    assert await call == b"first"
    await asyncio.to_thread(stopped.wait)
    service.server = start_server(service, service.port)

    async def is_connected():
        with contextlib.suppress(RpcError):
            return await service.call("echo", b"")

    await wait_until(is_connected)
    assert service.requests == [b"first"]


@pytest.mark.parametrize(
    ("response", "details"),
    [
        (b"", "timeout"),
        (b"HTTP/1.1 400 Bad Request\r\n", "failed to connect"),
        (EMPTY_SETTINGS, "answer a ping"),
    ],
)
async def test_call_to_a_server_that_stalls_fails(monkeypatch, response, details):
    monkeypatch.setattr(grpc_channel, "_CONNECT_TIMEOUT_SECONDS", 600 if response else 0.1)
    monkeypatch.setattr(grpc_channel, "_KEEPALIVE_SECONDS", 0.05)

    async def read_requests(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            writer.write(response)
            await reader.read()

    async with await asyncio.start_server(read_requests, "127.0.0.1", 0) as server:
        channel = GrpcChannel(f"http://localhost:{server.sockets[0].getsockname()[1]}")
        with pytest.raises(RpcError, match=details):
            await call_method(channel, "echo", b"")
        await channel.close()


class Recorder:
    """A transport, and the handler of one request."""

    def __init__(self):
        self.end_count, self.written = 0, bytearray()
        self.write = self.written.extend
        self.receive_data = self.abort = self.is_closing = lambda *_: None

    def end_response(self, headers, error):
        self.end_count += 1


async def test_requests_wait_for_a_stream_and_a_cancelled_one_is_never_sent():
    connection, transport = Http2Connection(), Recorder()
    connection.connection_made(transport)
    connection.data_received(bytes([0, 0, 6, 4, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 1]))  # At most one stream.
    requests = [Request(b"", body, Recorder()) for body in (b"first", b"second", b"third")]
    for request in requests:
        connection.send_request(request)
    connection.cancel_request(requests[1])
    assert transport.written.endswith(b"first")
    connection.data_received(bytes([0, 0, 0, 0, 1, 0, 0, 0, 1]))  # The end of stream 1.
    assert transport.written.endswith(b"third") and b"second" not in transport.written
    assert [request.handler.end_count for request in requests] == [1, 0, 0]


frames = st.builds(
    lambda frame_type, flags, stream_id, payload: (
        len(payload).to_bytes(3) + bytes([frame_type, flags]) + stream_id.to_bytes(4) + payload
    ),
    st.integers(0, 10),
    st.sampled_from([0, 1, 4, 5, 8, 0x2D]),
    st.integers(0, 3),
    st.sampled_from([b"", b"\x88", bytes(4), bytes(8), bytes([0, 3, 0, 0, 0, 0])]) | st.binary(max_size=12),
)


@given(st.lists(frames), st.integers(1, 30))
def test_each_request_ends_once_whatever_the_server_sends(frames, chunk_bytes):
    async def feed_frames():
        connection, recorders = Http2Connection(), [Recorder(), Recorder()]
        connection.connection_made(Recorder())
        connection.data_received(EMPTY_SETTINGS)
        for recorder, size in zip(recorders, (1, 100_000), strict=True):
            connection.send_request(Request(b"", bytes(size), recorder))
        content = b"".join(frames)
        for start in range(0, len(content), chunk_bytes):
            connection.data_received(content[start : start + chunk_bytes])
        connection.connection_lost(None)
        assert [recorder.end_count for recorder in recorders] == [1, 1]

    asyncio.run(feed_frames())


@pytest.mark.parametrize("is_accepting", [False, True])
async def test_channel_reaches_the_last_address_of_its_host(monkeypatch, is_accepting):
    async def is_connected():
        with contextlib.suppress(RpcError):
            return await channel.get_connection()

    patch_resolver(monkeypatch, [DEAD_ADDRESSES[0], "127.0.0.1"])
    server = await asyncio.start_server(lambda _, writer: writer.write(EMPTY_SETTINGS), "127.0.0.1")
    port = server.sockets[0].getsockname()[1]
    channel = GrpcChannel(f"http://{HOST}:{port}")
    with contextlib.closing(server), drop_packets(port, is_accepting=is_accepting):
        await wait_until(is_connected)
        await channel.close()
