import asyncio
import socket
import time

from fixtures.waiting import wait_until
from splitrank.gateway.admission import AdmissionController
from splitrank.gateway.rounds import RoundScheduler


async def test_starting_worker_pauses_between_rounds_until_it_is_ready():
    admission, round_times, loop = AdmissionController(), [], asyncio.get_running_loop()
    admission.record_worker_state(is_starting=True, has_download_capacity=True)
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        rounds = RoundScheduler(
            udp_socket.fileno(), lambda: not round_times.append(loop.time()), admission, 0.005
        )
        rounds.recent_sources |= {"first", "second"}
        rounds.update_mode()
        await wait_until(lambda: len(round_times) >= 3)
        assert round_times[2] - round_times[0] > 0.3
        admission.record_worker_state(is_starting=False, has_download_capacity=True)
        await wait_until(lambda: len(round_times) >= 10_000)
        rounds.close()


async def test_tasks_take_several_steps_between_two_long_rounds():
    round_count = 0

    def serve_round():
        nonlocal round_count
        round_count += 1
        time.sleep(0.006)
        return round_count < 8

    reader, writer = socket.socketpair()
    with reader, writer:
        scheduler = RoundScheduler(reader.fileno(), serve_round, AdmissionController(), 0.003)
        try:
            scheduler.request_round()
            for _ in range(12):
                await asyncio.sleep(0)
            assert round_count == 3
            for _ in range(50):
                await asyncio.sleep(0)
            assert round_count == 8
        finally:
            scheduler.close()
