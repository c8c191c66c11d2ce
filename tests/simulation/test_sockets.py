"""The simulated load balancer's pool of backend connections."""

import asyncio

import pytest

from splitrank.device.connection import format_request
from splitrank.device.gateways import parse_endpoint
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH
from splitrank.simulation.fleet.sockets import MAX_BACKEND_CONNECTION_COUNT, PooledConnection


class StalledUploadServer:
    """Answers syncs at once, and uploads after `is_resumed` is set."""

    def __init__(self):
        self.connection_count = 0
        self.upload_count = 0
        self.is_saturated = asyncio.Event()
        self.is_resumed = asyncio.Event()

    async def serve_connection(self, reader, writer):
        self.connection_count += 1
        while request := await reader.read(4096):
            if UPLOADS_PATH.encode() in request:
                self.upload_count += 1
                if self.upload_count == MAX_BACKEND_CONNECTION_COUNT:
                    self.is_saturated.set()
                await self.is_resumed.wait()
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


def start_request(endpoint, path):
    return asyncio.create_task(PooledConnection(endpoint).exchange(format_request(endpoint, path, b"")))


async def test_stalled_uploads_queue_without_new_connections_and_do_not_delay_syncs():
    backend = StalledUploadServer()
    server = await asyncio.start_server(backend.serve_connection, "127.0.0.1", 0, backlog=1024)
    endpoint = parse_endpoint(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    uploads = [start_request(endpoint, UPLOADS_PATH) for _ in range(MAX_BACKEND_CONNECTION_COUNT + 20)]
    await backend.is_saturated.wait()
    for cancelled in (uploads.pop(0), uploads.pop()):  # One is forwarded, and one is queued.
        cancelled.cancel()
    assert (await start_request(endpoint, SYNC_PATH)).status == 200
    backend.is_resumed.set()
    assert {response.status for response in await asyncio.gather(*uploads)} == {200}
    assert backend.upload_count == MAX_BACKEND_CONNECTION_COUNT + 19
    assert backend.connection_count == MAX_BACKEND_CONNECTION_COUNT + 1
    server.close()


async def test_failed_connections_release_their_slots():
    server = await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0)
    endpoint = parse_endpoint(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    for _ in range(MAX_BACKEND_CONNECTION_COUNT + 1):
        with pytest.raises(ConnectionError, match="did not respond"):
            await start_request(endpoint, SYNC_PATH)
    server.close()
