"""An operator's machines and saved `deployment/` directory, which share no file."""

import asyncio
import contextlib
import shutil
import sys

from fixtures.cluster import create_items
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.cluster.launcher import LocalNode
from splitrank.cluster.ports import reserve_port_block
from splitrank.membership.probes import is_gateway_ready

SETTINGS = [
    'listen_host="127.0.0.1"',
    "drain_seconds=0",
    "gateway.worker_count=1",
    "gateway.niceness=0",
    "aggregation.shard_count=2",
    "aggregation.min_publish_interval_seconds=2",
    "aggregation.max_publish_interval_seconds=2",
    "aggregation.small_batch_delay_seconds=0",
]


async def start_command(*arguments, output=asyncio.subprocess.PIPE):
    return await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "splitrank", *map(str, arguments)),
        stdout=output,
        stderr=asyncio.subprocess.STDOUT,
        start_new_session=True,
    )


async def run_command(*arguments):
    process = await start_command(*arguments)
    output = (await process.communicate())[0].decode().strip()
    assert process.returncode == 0, f"splitrank {arguments}: {output}"
    return output


class Machines:
    def __init__(self, directory, stack):
        self.directory = directory
        self.saved_directory = directory / "deployment"
        self.store_nodes, self.gateway_nodes = [], []
        self._stack = stack

    @property
    def nodes(self):
        return self.store_nodes + self.gateway_nodes

    def reserve_port(self):
        base_port, reservation = reserve_port_block()
        self._stack.enter_context(reservation)
        return base_port

    def open_operator(self, index=0):
        return open_operator(self.store_nodes[index].config)

    async def run_command(self, *arguments):
        """Run a command on the first store node."""
        return await run_command(*arguments, "--config", self.store_nodes[0].config_path)

    async def install_node(self, source_directory):
        directory = shutil.copytree(source_directory, self.directory / source_directory.name)
        self.store_nodes.append(node := LocalNode(directory / "node.toml"))
        node.log_path = directory.with_suffix(".log")
        await node.start()

    async def install_saved_nodes(self):
        for path in sorted(self.saved_directory.glob("*/node.toml")):
            await self.install_node(path.parent)
        await self.wait_for_store()

    async def start_gateway_node(self):
        directory = self.directory / f"gateway-{len(self.gateway_nodes) + 1}"
        hosts = ",".join(f"127.0.0.1:{node.config.address.base_port}" for node in self.store_nodes)
        credential = await self.run_command("cluster", "join-credential")
        with directory.with_suffix(".log").open("ab") as log_file:
            process = await start_command(
                *("gateway", "--store", hosts, f"--join-credential={credential}", "--directory", directory),
                *("--base-port", self.reserve_port(), "--set", "gateway.worker_count=1"),
                output=log_file,
            )
        await wait_until(lambda: (directory / "node.toml").exists() or process.returncode)
        self.gateway_nodes.append(node := LocalNode(directory / "node.toml"))
        node.process = process

    async def destroy_nodes(self, nodes):
        await asyncio.gather(*(node.kill() for node in nodes))
        for node in list(nodes):
            (self.gateway_nodes if node.config.is_gateway_node else self.store_nodes).remove(node)
            shutil.rmtree(node.config_path.parent)

    async def wait_for_store(self):
        async def is_complete():
            node = self.store_nodes[0]
            statuses = await fetch_member_statuses(node.config)  # This costs less than the command.
            if not all(status.is_voting and not status.is_leaving for status in statuses):
                return await asyncio.sleep(0.3)
            process = await start_command("store", "status", "--config", node.config_path)
            await process.communicate()
            return process.returncode == 0

        await wait_until(is_complete)

    async def wait_until_ready(self):
        await self.wait_for_store()
        for node in self.nodes:
            await wait_until(lambda node=node: is_gateway_ready(node.config))


@contextlib.asynccontextmanager
async def deploy_cluster(directory, node_count=3, log_group_count=0, settings=(), has_tls=False):
    with contextlib.ExitStack() as stack:
        machines = Machines(directory, stack)
        settings = (*settings, f"gateway.tls_enabled={str(has_tls).lower()}")
        await run_command(
            *("cluster", "init", *(f"127.0.0.1:{machines.reserve_port()}" for _ in range(node_count))),
            *("--output", machines.saved_directory, "--data-directory", "data"),
            *(
                f"--set={setting}"
                for setting in (*SETTINGS, *settings, f"store.log_group_count={log_group_count}")
            ),
        )
        try:
            await machines.install_saved_nodes()
            async with machines.open_operator() as operator:
                await operator.import_catalog(create_items())
            yield machines
        finally:
            await machines.destroy_nodes(machines.nodes)
