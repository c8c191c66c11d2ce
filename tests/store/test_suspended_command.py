import asyncio
import contextlib
import os
import signal
import sqlite3
import sys
import time

import pytest

from fixtures.waiting import wait_until
from splitrank.cluster.launcher import LocalCluster
from splitrank.membership.connections import get_sqlite_path
from splitrank.store.sqlite import SqliteStore

COMMAND = """
import asyncio, pathlib, sys
from splitrank.admin.operator import open_operator
from splitrank.config.node import load_node_config

async def commit_forever():
    async with open_operator(load_node_config(pathlib.Path(sys.argv[1]))) as operator:
        while True:
            await operator.stores.control.commit(expected={}, puts={"command": bytes(1 << 19)})

asyncio.run(commit_forever())
"""


def wait_for_write_lock(path):
    """Return while another process is inside a transaction."""
    with (
        contextlib.closing(sqlite3.connect(path, timeout=0)) as connection,
        contextlib.suppress(sqlite3.OperationalError),
    ):
        while True:
            connection.executescript("BEGIN IMMEDIATE; ROLLBACK")
            time.sleep(0.001)


@pytest.mark.slow
async def test_command_that_is_suspended_during_a_commit_blocks_no_writer(tmp_path):
    node = LocalCluster.create(tmp_path).nodes[0]
    command = await asyncio.create_subprocess_exec(
        sys.executable, "-c", COMMAND, node.config_path, process_group=0
    )
    try:
        async with SqliteStore(path := get_sqlite_path(node.config)) as store:
            await wait_until(lambda: store.get_value("command"))
            for _ in range(10):
                wait_for_write_lock(path)
                os.killpg(command.pid, signal.SIGSTOP)
                assert await store.commit(expected={}, puts={"node": b""})
                os.killpg(command.pid, signal.SIGCONT)
    finally:
        command.kill()
        await command.wait()
