import contextlib
import math
import select
import socket
import statistics

import pytest

from splitrank.gateway.admission import SourceReputation
from splitrank.gateway.https.listener import BackgroundListener, Listener


@pytest.fixture
def queue_connections():
    """Return a listener that accepted connections at time 0, each of which has sent its index."""
    with contextlib.ExitStack() as stack:

        def queue(connection_count, max_burst_seconds=1.0, reputation=None):
            listener = Listener("127.0.0.1", 0, reputation or SourceReputation(), max_burst_seconds)
            address, clients = stack.enter_context(listener.socket).getsockname(), []
            for index in range(connection_count):
                clients.append(stack.enter_context(socket.create_connection(address)))
                clients[-1].sendall(index.to_bytes(2))
                select.select([listener.socket], [], [])
                listener.accept_sockets(1, 0.0)
            return listener, clients

        yield queue


def serve_indexes(listener, now):
    listener.shed_late_connections(now)
    indexes = []
    while listener.queue:
        with listener.queue.take_socket(now).socket as accepted:
            indexes.append(int.from_bytes(accepted.recv(2)))
    return indexes


@pytest.mark.parametrize(
    ("max_burst_seconds", "now", "expected_indexes"),
    [
        (1.0, 0.02, range(50)),  # On time.
        (1.0, 0.9, range(49, -1, -1)),  # A burst.
        (1.0, 1.1, range(49, 41, -1)),  # Overload.
        (math.inf, 3.0, range(50)),  # Behind a load balancer.
    ],
)
def test_order_and_resets_follow_the_delay(queue_connections, max_burst_seconds, now, expected_indexes):
    listener, clients = queue_connections(50, max_burst_seconds)
    assert serve_indexes(listener, now) == list(expected_indexes)
    for client in clients[: min(expected_indexes)]:
        with pytest.raises(ConnectionResetError):
            client.recv(1)


def count_completed_connects(listener):
    """Start 100 connections, and return how many the kernel completes without a retry."""
    with contextlib.ExitStack() as stack:
        completed_count = 0
        for _ in range(100):
            client = stack.enter_context(socket.socket())
            client.settimeout(0.005)
            if client.connect_ex(listener.socket.getsockname()) == 0:
                completed_count += client.send(b"\0")
    return completed_count


def test_kernel_drops_a_flood_until_the_port_has_run_empty(queue_connections):
    listener, _ = queue_connections(300)
    serve_indexes(listener, 2.0)
    assert count_completed_connects(listener) < 8
    listener.accept_sockets(1000, 2.0)
    assert not listener.is_flooded and 16 < count_completed_connects(listener) < 50
    listener.accept_sockets(1000, 3.1)  # A second has passed without shedding.
    assert count_completed_connects(listener) > 50


def test_standing_queue_of_abandoned_connections_in_the_kernel_floods_the_port(
    queue_connections, monkeypatch
):
    monkeypatch.setattr("splitrank.gateway.https.listener._MAX_ACCEPT_COUNT", 4)
    listener, _ = queue_connections(0)
    assert count_completed_connects(listener) > 50
    for now in (0.0, 0.2, 0.3):
        assert not listener.is_flooded
        listener.accept_sockets(1000, now)
        serve_indexes(listener, now)
    assert listener.is_flooded


def test_overload_floods_the_port_early_and_resets_no_admitted_connection(queue_connections):
    listener, _ = queue_connections(50)
    listener.queue.last_shed_time = 0.0
    listener.shed_late_connections(0.05)
    assert count_completed_connects(listener) < 50
    listener.accept_sockets(1000, 0.1)
    assert listener.is_flooded and sorted(serve_indexes(listener, 0.1)) == list(range(50))


@pytest.mark.parametrize(
    ("served_count", "now", "is_flooded"), [(64, 0.2, False), (64, 0.3, True), (16, 0.9, False)]
)
def test_port_is_flooded_once_its_queue_would_outlast_a_burst(
    queue_connections, served_count, now, is_flooded
):
    listener, _ = queue_connections(300)
    for _ in range(served_count):
        listener.queue.take_socket(now).socket.close()
    assert len(serve_indexes(listener, now)) == 300 - served_count and listener.is_flooded == is_flooded


@pytest.fixture
def create_background_listener(monkeypatch):
    monkeypatch.setattr("splitrank.gateway.https.listener._BACKLOG", 64)
    with contextlib.ExitStack() as stack:

        def create(max_waiting_count, connection_count):
            listener = BackgroundListener("127.0.0.1", 0, SourceReputation(), 1.0, max_waiting_count)
            stack.callback(listener.close)
            for index in range(connection_count):
                client = stack.enter_context(socket.create_connection(listener.socket.getsockname()))
                client.sendall(index.to_bytes(2))
            return listener

        yield create


def test_background_connections_beyond_one_backlog_wait_in_the_kernel_in_order(create_background_listener):
    listener, indexes = create_background_listener(512, 200), []
    while len(indexes) < 200:
        assert select.select([listener.descriptor], [], [], 60)[0]
        listener.accept_sockets(1000, len(indexes))
        assert len(listener.queue) <= 16
        indexes += serve_indexes(listener, len(indexes) + 3)
    assert sorted(indexes) == list(range(200)) and statistics.correlation(indexes, range(200)) > 0.5


def test_full_background_port_drops_syns_for_seconds_although_it_has_room_again(create_background_listener):
    listener = create_background_listener(64, 60)
    for now in (0.0, 1.9):
        listener.accept_sockets(1000, now)
        serve_indexes(listener, now)
    assert count_completed_connects(listener) == 0
    listener.accept_sockets(1000, 2.1)
    listener.accept_sockets(1000, 2.2)
    assert len(serve_indexes(listener, 2.2)) == 16 and count_completed_connects(listener) > 30


@pytest.mark.parametrize(("handshake_count", "is_flooded"), [(10, True), (30, False)])
def test_background_queue_grows_no_faster_than_handshakes_start(
    create_background_listener, monkeypatch, handshake_count, is_flooded
):
    monkeypatch.setattr("splitrank.gateway.https.listener._INITIAL_WAITING_COUNT", 20)
    listener = create_background_listener(64, 40)
    listener.allowed_waiting_count += handshake_count
    listener.accept_sockets(1000, 0.0)
    assert len(serve_indexes(listener, 0.0)) == 16 and listener.is_flooded == is_flooded


def test_flood_from_a_suspect_is_reset_and_leaves_the_port_open(queue_connections):
    reputation = SourceReputation()
    for _ in range(100):
        reputation.record_connection("127.0.0.1")
    listener, _ = queue_connections(300, reputation=reputation)
    assert serve_indexes(listener, 2.0) == [] and len(listener.suspect_queue) == 8
    assert count_completed_connects(listener) > 50
