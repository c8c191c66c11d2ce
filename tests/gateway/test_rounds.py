import asyncio
import socket

from fixtures.waiting import wait_until
from splitrank.gateway.admission import LoadMonitor
from splitrank.gateway.rounds import RoundScheduler


async def test_starting_worker_pauses_between_rounds_until_it_is_ready():
    monitor, round_times, loop = LoadMonitor(), [], asyncio.get_running_loop()
    monitor.is_starting = True
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        rounds = RoundScheduler(
            udp_socket.fileno(), lambda: not round_times.append(loop.time()), monitor, 0.005
        )
        rounds.recent_sources |= {"first", "second"}
        rounds.update_mode()
        await wait_until(lambda: len(round_times) >= 3)
        assert round_times[2] - round_times[0] > 0.3
        monitor.is_starting = False
        await wait_until(lambda: len(round_times) >= 10_000)
        rounds.close()
