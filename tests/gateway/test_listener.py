import contextlib
import select
import socket
import time

import pytest

from splitrank.gateway.listener import Listener

CONNECTION_COUNT = 100


@pytest.fixture
def queue_connections():
    """Return a listener with CONNECTION_COUNT queued connections, each of which has sent its index."""
    with contextlib.ExitStack() as stack:

        def queue(*, is_first_slate, max_burst_seconds=0.25):
            listener = Listener(
                "127.0.0.1", 0, is_first_slate=is_first_slate, max_burst_seconds=max_burst_seconds
            )
            address = stack.enter_context(listener.socket).getsockname()
            clients = [
                stack.enter_context(socket.create_connection(address)) for _ in range(CONNECTION_COUNT)
            ]
            for index, client in enumerate(clients):
                client.sendall(bytes([index]))
            select.select([listener.socket], [], [])
            return listener, clients

        yield queue


def accept_indexes(listener):
    indexes = []
    for accepted in listener.accept_sockets():
        with accepted:
            indexes.append(accepted.recv(1)[0])
    return indexes


def test_standing_backlog_is_served_newest_first_and_the_rest_is_reset(queue_connections):
    listener, clients = queue_connections(is_first_slate=False)
    assert accept_indexes(listener) == list(range(8))
    time.sleep(0.3)
    assert accept_indexes(listener) == list(range(CONNECTION_COUNT - 8, CONNECTION_COUNT))
    for client in clients[8:-8]:
        with pytest.raises(ConnectionResetError):
            client.recv(1)
    assert accept_indexes(listener) == []


def test_first_slate_port_gets_the_larger_share_and_sheds_nothing_that_fits(queue_connections):
    listener, _ = queue_connections(is_first_slate=True)
    assert accept_indexes(listener) == list(range(64))
    time.sleep(0.3)
    assert accept_indexes(listener) == list(range(64, CONNECTION_COUNT))


def test_burst_is_served_in_order_however_late(queue_connections):
    listener, _ = queue_connections(is_first_slate=False, max_burst_seconds=120)
    indexes = accept_indexes(listener)
    time.sleep(0.3)
    while batch := accept_indexes(listener):
        indexes += batch
    assert indexes == list(range(CONNECTION_COUNT))


def count_queued_connections(listener):
    """Start CONNECTION_COUNT connections, and return how many the kernel completes without a retry."""
    with contextlib.ExitStack() as stack:
        completed_count = 0
        for _ in range(CONNECTION_COUNT):
            client = stack.enter_context(socket.socket())
            client.setblocking(False)
            client.connect_ex(listener.socket.getsockname())
            if select.select([], [client], [], 0.005)[1]:
                client.sendall(b"\0")
                completed_count += 1
    return completed_count


def test_kernel_drops_a_flood_until_it_has_ended(queue_connections):
    listener, _ = queue_connections(is_first_slate=False)
    accept_indexes(listener)
    time.sleep(0.3)
    accept_indexes(listener)
    assert count_queued_connections(listener) < CONNECTION_COUNT / 2
    while accept_indexes(listener):
        pass
    time.sleep(1.1)
    accept_indexes(listener)
    assert count_queued_connections(listener) > CONNECTION_COUNT / 2
