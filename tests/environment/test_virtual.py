"""Virtual processes and their network behave as the kernel's do."""

import asyncio
import signal

import pytest

from splitrank.environment import get_environment, get_monotonic_time, get_random, get_unix_time
from splitrank.environment.virtual.process import VirtualProcess
from splitrank.environment.virtual.runner import get_current_process, run_in_virtual_time

pytestmark = pytest.mark.virtual_time

SERVER_ADDRESS = "192.0.2.1"


async def start_process(program):
    parent = get_current_process()
    process = VirtualProcess(parent.table, parent.network.get_host(SERVER_ADDRESS), "server")
    process.start_program(program)
    await asyncio.sleep(0.5)
    return process


async def serve_echo():
    async def echo_bytes(reader, writer):
        while received := await reader.read(100):
            writer.write(received)

    await asyncio.start_server(echo_bytes, "0.0.0.0", 7)
    await asyncio.Future()


async def test_suspended_process_continues_and_a_killed_one_runs_no_cleanup(tmp_path):
    events = []

    async def count_seconds():
        try:
            get_environment().lock_file((tmp_path / "lock").open("w"))
            while True:
                events.append("tick")
                await asyncio.sleep(1)
        finally:
            events.append("cleanup")

    process = await start_process(count_seconds)
    with (tmp_path / "lock").open() as file:
        with pytest.raises(BlockingIOError):
            get_environment().lock_file(file)
        for signal_number, tick_count in [(signal.SIGSTOP, 1), (signal.SIGCONT, 4), (signal.SIGKILL, 4)]:
            process.send_signal(signal_number)
            await asyncio.sleep(2.5)
            assert events == ["tick"] * tick_count
        get_environment().lock_file(file)


async def test_partition_delays_a_stream_without_losing_bytes():
    await start_process(serve_echo)
    reader, writer = await asyncio.open_connection(SERVER_ADDRESS, 7)
    process = get_current_process()
    process.network.block_counts[SERVER_ADDRESS, process.host.address] = 1
    writer.write(b"first ")
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(reader.read(1), 100)
    process.network.block_counts.clear()
    writer.write(b"second")
    assert await reader.readexactly(12) == b"first second"


async def test_kill_closes_connections_and_a_power_loss_is_silent_until_the_next_write():
    server = await start_process(serve_echo)
    reader, writer = await asyncio.open_connection(SERVER_ADDRESS, 7)
    server.send_signal(signal.SIGKILL)
    assert await reader.read() == b""
    with pytest.raises(ConnectionRefusedError):
        await asyncio.open_connection(SERVER_ADDRESS, 7)

    server = await start_process(serve_echo)
    reader, writer = await asyncio.open_connection(SERVER_ADDRESS, 7)
    server.host.is_connected = False
    server.send_signal(signal.SIGKILL)
    server.host.is_connected = True
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(reader.read(), 100)
    writer.write(b"request")
    with pytest.raises(ConnectionResetError):
        await reader.read()


async def test_datagrams_are_lost_duplicated_and_reordered():
    process, received = get_current_process(), []

    class Receiver(asyncio.DatagramProtocol):
        def datagram_received(self, data, addr):
            received.append(data[0])

    async def receive_datagrams():
        await get_current_process().create_datagram_endpoint(Receiver, ("0.0.0.0", 9))
        await asyncio.Future()

    await start_process(receive_datagrams)
    process.network.loss_fraction = process.network.duplicate_fraction = 0.3
    sender, _ = await process.create_datagram_endpoint(Receiver, remote_addr=(SERVER_ADDRESS, 9))
    for number in range(200):
        sender.sendto(bytes([number]))
    await asyncio.sleep(2)
    assert 100 < len(set(received)) < min(len(received), 200) and received != sorted(received)


async def test_each_host_has_its_own_clock():
    async def read_clocks():
        return get_unix_time(), get_monotonic_time()

    get_current_process().network.get_host(SERVER_ADDRESS).clock_skew_seconds = 60
    own_times, other_times = await read_clocks(), (await start_process(read_clocks)).main_task.result()
    assert other_times[0] - own_times[0] == pytest.approx(60, abs=0.01)
    assert abs(other_times[1] - own_times[1]) > 1


def test_seed_decides_randomness_threads_and_the_order_of_task_sets():
    async def record_order():
        order = []
        tasks = [asyncio.create_task(asyncio.to_thread(order.append, index)) for index in range(20)]
        finished, _ = await asyncio.wait(tasks)
        return order, list(map(tasks.index, finished)), get_random().random()

    first, repeated, other = (run_in_virtual_time(record_order(), seed) for seed in (1, 1, 2))
    assert first == repeated and first[0] != other[0] and first[2] != other[2]
