"""A router reports a powered-off gateway after up to 3 s, which resembles a shed connection."""

import asyncio
import errno

import pytest

from fixtures.scripted_gateway import VirtualPhone
from fixtures.waiting import wait_until
from splitrank.device.connection import Connection
from splitrank.device.runner import ClientRunner
from splitrank.device.transport import Transport


@pytest.mark.parametrize(("error_number", "is_shed"), [(errno.EHOSTUNREACH, False), (errno.ECONNRESET, True)])
async def test_only_a_reset_connection_starts_a_long_wait(error_number, is_shed):
    phone, connections, failure_event = VirtualPhone(), [], asyncio.Event()
    phone.device.request_sync()
    phone.run_for(600)

    class FailingConnection(Connection):
        async def connect(self):
            connections.append(self)
            await failure_event.wait()
            raise OSError(error_number, "connect failed")

    client, start_time = phone.device.client, phone.clock.now
    runner = ClientRunner(client, Transport(create_connection=FailingConnection, create_socket=None))
    phone.device.start_session()
    for index in range(3):  # The first attempt, its early retry, and the time at which that is late.
        phone.clock.now = start_time + index
        client.on_change()
        await wait_until(lambda index=index: len(connections) >= min(index + 1, 2))
    await asyncio.sleep(0)
    failure_event.set()
    await wait_until(lambda: "connect failed" in client.last_error)
    assert (client.get_due_time() > start_time + 30) == is_shed
    runner.close()
