import contextlib
import select
import socket

import pytest

from splitrank.gateway.https.listener import AdmissionQueue, create_listening_socket


@pytest.mark.parametrize(
    ("now", "expected_indexes"),
    [(0.02, range(50)), (0.9, range(49, -1, -1)), (1.1, range(49, 41, -1))],
    ids=["on_time", "burst", "overload"],
)
def test_order_and_resets_follow_the_delay(now, expected_indexes):
    queue, clients, indexes = AdmissionQueue(), [], []
    with create_listening_socket("127.0.0.1", 0) as listening, contextlib.ExitStack() as stack:
        for index in range(50):
            clients.append(stack.enter_context(socket.create_connection(listening.getsockname())))
            clients[-1].sendall(bytes([index]))
            select.select([listening], [], [])
            queue.accept_sockets(listening, 1, 0.0)
        queue.shed_sockets(now - 1)
        while queue:
            with contextlib.closing(queue.take_socket(now).socket) as accepted:
                indexes += accepted.recv(1)
        assert indexes == list(expected_indexes)
        for client in clients[: min(expected_indexes)]:
            with pytest.raises(ConnectionResetError):
                client.recv(1)
