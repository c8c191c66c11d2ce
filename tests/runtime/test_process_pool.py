import os
import signal
import struct
from multiprocessing.connection import Connection

import pytest

from splitrank.errors import SplitRankError
from splitrank.runtime.workers import start_processes


def die_within_result(_shared, index):
    def send_part(connection, _content):
        os.write(connection.fileno(), struct.pack("!i", 1000) + bytes(10))
        os.kill(os.getpid(), signal.SIGKILL)

    if index == 1:
        Connection._send_bytes = send_part
    return index


@pytest.mark.slow
@pytest.mark.timeout(120)
def test_worker_that_is_killed_within_its_result_is_an_error(tmp_path):
    with (
        start_processes(tmp_path) as workers,
        pytest.raises(SplitRankError, match="a worker process was killed"),
    ):
        [*workers.map_tasks(die_within_result, None, range(20))]
