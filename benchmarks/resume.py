"""Time `store resume`, from the start of its process to the next acknowledged upload of a client.

    python -m benchmarks.resume --node-count 3

The power of real nodes fails under uploads, and one machine does not return. Its ports accept connections
and never answer, which costs each request its timeout, as a machine that is off does.
"""

import argparse
import asyncio
import contextlib
import os
import socket
import tempfile
import time
from pathlib import Path

from tests.procedures.machines import deploy_cluster
from tests.procedures.test_recovery import wait_for_override_request
from tests.procedures.traffic import run_traffic


async def run_benchmark(directory, node_count, mebibytes):
    async with deploy_cluster(directory, node_count) as machines, run_traffic(machines) as traffic:
        async with machines.open_operator() as operator:
            for index in range(4 * mebibytes):
                await operator.stores.control.commit(
                    expected={}, puts={f"filler/{index}": os.urandom(1 << 18)}
                )
        await asyncio.gather(*(node.kill() for node in machines.nodes))
        await machines.destroy_nodes([lost_node := machines.nodes[-1]])
        address = lost_node.config.address
        with contextlib.ExitStack() as listeners:
            for port in (
                *(address.store_report_port, address.aggregator_port, address.gateway_port),
                *(address.get_etcd_client_port(0), address.get_etcd_peer_port(0)),
            ):
                listeners.enter_context(socket.create_server(("127.0.0.1", port), backlog=4096))
            await asyncio.gather(*(node.start() for node in machines.nodes))
            await wait_for_override_request(machines.nodes[0])
            start_time = time.perf_counter()
            command = asyncio.create_task(machines.run_command("store", "resume", "--lost", address.name))
            command.add_done_callback(lambda _: print(f"command: {time.perf_counter() - start_time:.1f} s"))
            for node in machines.nodes:
                await traffic.send_upload(node)
            print(f"an upload through every node: {time.perf_counter() - start_time:.1f} s")
            print(await command)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--mebibytes", type=int, default=128, help="The size of etcd's records.")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(Path(directory), arguments.node_count, arguments.mebibytes))


if __name__ == "__main__":
    main()
