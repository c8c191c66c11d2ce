"""A command with several steps prints no traceback when gRPC completes an earlier step's operation late."""

import socket
import subprocess
import sys

COMMAND = """
import asyncio, sys
import grpc
from splitrank.cli.common import close_event_loop, run_coroutine

channels = []

async def abandon_call():
    channels.append(channel := grpc.aio.insecure_channel(sys.argv[1]))
    call = channel.unary_unary("/service/method")(b"", timeout=0.3)
    connection = asyncio.ensure_future(channel.channel_ready())
    await asyncio.sleep(0.02)
    connection.cancel()
    call.cancel()
    await channel.close()

for _ in range(40):
    run_coroutine(abandon_call())
close_event_loop()
"""


def test_steps_that_abandon_calls_to_a_silent_member_print_no_traceback() -> None:
    with socket.create_server(("127.0.0.1", 0)) as member:
        command = [sys.executable, "-c", COMMAND, f"127.0.0.1:{member.getsockname()[1]}"]
        result = subprocess.run(command, capture_output=True, text=True, check=True, timeout=120)
    assert "Event loop is closed" not in result.stderr
