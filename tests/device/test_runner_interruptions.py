"""Closes, logouts, withdrawals, suspensions and a full disk at seeded iterations of BackgroundRunner's loop.

Every await resumes in such an iteration. The transports are the real ones, on loopback sockets.
"""

import asyncio
import re
import selectors
import socket
import threading
import time
from contextlib import ExitStack, suppress
from queue import SimpleQueue
from random import Random

import pytest

from fixtures.scripted_gateway import (
    RecordingObserver,
    ScriptedDatagramServer,
    ScriptedGateway,
    VirtualClock,
    create_token,
)
from fixtures.seeds import list_seeds
from splitrank.device import BackgroundRunner, Device, DeviceOptions, SqliteStorage, StorageError, runner
from splitrank.protocol.datagrams import TICKETS_HEADER, format_tickets
from splitrank.protocol.messages import UPLOADS_PATH, GatewayAddress, UploadRequest
from splitrank.protocol.wire import decode_request

TIMEOUT_SECONDS = 60


class SocketGateway:
    """Serves `answer` over HTTP and UDP, but only during `serve_requests`."""

    def __init__(self, answer, cleanup):
        self.answer, self.cleanup, self.connections = answer, cleanup, []
        self.datagram_server = ScriptedDatagramServer(answer)
        self.udp_socket = cleanup.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        while not (port := self.udp_socket.getsockname()[1]):
            self.listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
            with suppress(OSError):  # Another process has this UDP port.
                self.udp_socket.bind(self.listener.getsockname())
        self.listener.setblocking(False)
        self.address = GatewayAddress(f"http://127.0.0.1:{port}", port, port)

    def serve_requests(self):
        with suppress(BlockingIOError):
            while True:
                self.connections.append(self.cleanup.enter_context(self.listener.accept()[0]))
        with suppress(BlockingIOError):
            while True:
                datagram, address = self.udp_socket.recvfrom(65536, socket.MSG_DONTWAIT)
                for part in self.datagram_server.answer_datagram(datagram):
                    self.udp_socket.sendto(part, address)
        for connection in self.connections:
            with suppress(OSError):
                if request := connection.recv(65536, socket.MSG_DONTWAIT):
                    connection.sendall(self.answer_http(request))

    def answer_http(self, request):
        head, _, body = request.partition(b"\r\n\r\n")
        status, body = self.answer(re.split("[ ?]", head.decode())[1], body)
        tickets = format_tickets(self.datagram_server.issue_tickets(4))
        head = f"HTTP/1.1 {status} OK\r\n{TICKETS_HEADER}: {tickets}\r\nContent-Length: {len(body)}\r\n\r\n"
        return head.encode() + body


class SteppedSelector(selectors.DefaultSelector):
    """Calls `on_iteration` before each iteration of its loop, and advances `clock` instead of waiting."""

    def __init__(self, clock, on_iteration):
        super().__init__()
        self.clock, self.on_iteration = clock, on_iteration

    def select(self, timeout=None):
        self.on_iteration()
        if not (events := super().select(0)):
            self.clock.now += 10 if timeout is None else min(timeout, 10)
        return events


class SteppedApp:
    """The app's thread runs only while the runner's waits before an iteration or a commit."""

    def __init__(self, path, seed, cleanup):
        self.random, self.clock, self.observer = Random(seed), VirtualClock(), RecordingObserver()
        self.options = DeviceOptions(
            observer=self.observer, clock=self.clock, random_source=Random(seed), uses_datagrams=seed % 2 == 0
        )
        self.gateway = ScriptedGateway(self.clock, group_count=3)
        self.server = SocketGateway(self.answer_request, cleanup)
        self.gateway.response_overrides["gateways"] = (self.server.address,)
        self.storage = SqliteStorage(path)
        cleanup.callback(self.storage.close)
        self.commit, self.storage.commit = self.storage.commit, self.commit_with_faults
        self.pauses, self.resumptions = SimpleQueue(), SimpleQueue()
        self.app_thread = threading.current_thread()
        self.has_consent, self.is_stepped, self.remaining_failure_count = True, False, 0
        self.erased_ids, self.late_ids, self.interest_limit = set(), [], 0

    def create_loop(self):
        loop = asyncio.SelectorEventLoop(SteppedSelector(self.clock, self.pause_runner))
        loop.time = self.clock.get_monotonic_time
        return loop

    def advance_clock(self, seconds):
        self.clock.now += seconds

    def pause_runner(self):
        self.server.serve_requests()  # So a request that arrives after an erasure was sent after it.
        if self.is_stepped and threading.current_thread() is not self.app_thread:
            self.pauses.put(None)
            self.resumptions.get(timeout=TIMEOUT_SECONDS)

    def run_steps(self, count):
        for _ in range(count):
            self.resumptions.put(None)
            self.pauses.get(timeout=TIMEOUT_SECONDS)

    def run_for(self, seconds):
        end_time = self.clock.now + seconds
        while self.clock.now < end_time:
            self.run_steps(1)

    def commit_with_faults(self, changes):
        self.pause_runner()
        if self.remaining_failure_count:
            self.remaining_failure_count -= 1
            raise StorageError("the disk is full")
        self.commit(changes)

    def answer_request(self, path, body):
        if path == UPLOADS_PATH:
            upload_id = decode_request(body, UploadRequest).upload_id
            if not self.has_consent or upload_id in self.erased_ids:
                self.late_ids.append(upload_id)
        return self.gateway.answer(path, body)

    def open_device(self):
        self.device = Device(
            gateways=[self.server.address],
            token=create_token(),
            storage=self.storage,
            has_consent=self.has_consent,
            options=self.options,
        )
        assert len(self.device._feed.behaviour.history.interests) <= self.interest_limit
        self.is_stepped = True
        self.runner = BackgroundRunner(self.device, drain_timeout_seconds=self.random.choice([0, 3]))
        self.pauses.get(timeout=TIMEOUT_SECONDS)

    def close_device(self):
        """The runner continues only once `close` waits for it."""
        thread, self.is_stepped = self.runner._thread, False
        join_thread = thread.join
        thread.join = lambda: (self.resumptions.put(None), join_thread(TIMEOUT_SECONDS))
        self.runner.close()
        assert not thread.is_alive()
        self.server.serve_requests()

    def restart_device(self):
        self.close_device()
        self.open_device()

    def erase_data(self, is_logout):
        def record_uploads():
            self.erased_ids |= {upload.upload_id for upload, _ in self.observer.trained}

        record_uploads()
        self.device.dispatch(record_uploads)  # A session that has ended may not have trained yet.
        self.has_consent &= is_logout
        self.interest_limit *= not is_logout
        self.device.reset() if is_logout else self.device.set_consent(False)

    def fill_disk(self):
        self.remaining_failure_count = self.random.randrange(1, 12)

    def interrupt_runner(self):
        """Cause up to two faults, each within the next few steps."""
        faults = [
            self.restart_device,
            self.fill_disk,
            lambda: self.advance_clock(600),
            lambda: self.erase_data(is_logout=True),
            lambda: self.erase_data(is_logout=False),
        ]
        for _ in range(self.random.randrange(3)):
            self.run_steps(self.random.randrange(16))
            self.random.choice(faults)()
        self.run_for(self.random.choice([0, 2, 2]))

    def run_session(self):
        self.has_consent = True
        self.device.set_consent(True)
        self.device.start_session()
        self.interrupt_runner()
        for tile in self.device.get_next_tiles(2):
            self.device.record_tap(tile)
            self.interest_limit += 1
        self.device.end_session()
        if self.random.randrange(3) == 0:
            self.interrupt_runner()
        self.device.allow_background_upload()
        self.interrupt_runner()


@pytest.fixture
def app(seed, tmp_path, monkeypatch):
    with ExitStack() as cleanup:
        app = SteppedApp(tmp_path / "feed.db", seed, cleanup)
        patch = cleanup.enter_context(monkeypatch.context())
        patch.setattr(runner.asyncio, "new_event_loop", app.create_loop)
        patch.setattr(time, "sleep", app.advance_clock)
        app.open_device()
        cleanup.callback(app.close_device)
        yield app


# The last three seeds erase an upload between its connection and its first write.
@pytest.mark.parametrize("seed", list_seeds(48, regression_seeds=(70, 165, 176)))
def test_consent_budget_and_queue_hold_and_the_device_converges(app, caplog):
    for _ in range(4):
        app.run_session()
    app.remaining_failure_count = 0
    app.run_for(100)
    app.gateway.publish()
    app.gateway.set_availability([7], 0)
    app.device.request_sync()
    app.run_for(200)
    created_ids = {upload.upload_id for upload, _ in app.observer.trained}
    assert app.late_ids == []
    assert len(created_ids | app.gateway.uploads.keys()) <= 2
    assert created_ids - app.erased_ids <= app.gateway.uploads.keys()
    app.restart_device()
    assert (app.device.model_version, app.device.client.uploader.queue.queued) == (2, ())
    tiles = app.device.get_next_tiles(1000)
    assert tiles[0].is_reranked and "item-7" not in [tile.item_id for tile in tiles]
    assert [record.getMessage() for record in caplog.records if record.levelname == "ERROR"] == []
