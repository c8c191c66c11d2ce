"""Upgrades under traffic from the previous release."""

import asyncio
import json
import shutil
import time

from benchmarks.independent_check.apps import create_environment
from benchmarks.independent_check.faults import wait_for_health
from benchmarks.independent_check.files import configure_small_files
from benchmarks.independent_check.history import DAY_SECONDS, Restore


class Upgrade:
    def __init__(self, cluster, traffic, directory, source_directory):
        """Make the nodes of `cluster`, which has not started, run the release in `source_directory`."""
        self._cluster, self._recorder, self._operators = cluster, traffic.recorder, traffic.operators
        self._backup_path = directory / "released.backup"
        for node in cluster.nodes:
            node.environment = create_environment(source_directory)

    async def _start_upgraded_node(self, node):
        node.environment = {}
        configure_small_files(node)
        await node.start()

    async def _restart_nodes(self):
        for node in self._cluster.nodes:
            await node.stop()
            await self._start_upgraded_node(node)
            await self._operators.run_until_success("store", "status")
            await self._cluster.wait_until_ready()

    async def _restore_backup(self):
        """The restore folds the backup's last uploads into the released model."""
        start = time.time()
        output = await self._operators.run_until_success("store", "backup", self._backup_path, "--json")
        end = time.time()
        await asyncio.gather(*(node.kill() for node in self._cluster.nodes))
        self._recorder.history.restore = Restore(
            start, end, json.loads(output)["version"], time.time(), int(time.time()) + 1
        )
        for node in self._cluster.nodes:
            shutil.rmtree(node.config.data_directory, ignore_errors=node.config.data_directory.is_mount())
            await self._start_upgraded_node(node)
        await self._operators.run_until_success("store", "restore", self._backup_path)
        await self._operators.run_until_success("credential", "confirm", "admin")

    async def run(self, name):
        """A rollback and a frozen arm then use a version of the previous release again."""
        await wait_for_health(self._cluster, self._recorder)
        await asyncio.sleep(DAY_SECONDS)
        released_version = self._recorder.highest_version
        async with self._operators.slots, self._operators.slots:  # Releases would drop its feature space.
            await {"rolling": self._restart_nodes, "backup": self._restore_backup}[name]()
            await wait_for_health(self._cluster, self._recorder)
            await self._operators.enable_counters()
            while not await self._operators.freeze_arm(released_version):
                await asyncio.sleep(1)
            await asyncio.sleep(DAY_SECONDS)  # A rollback would make the uploads on its versions stale.
            while (await self._operators.run_command("rollback", released_version)).exit_status:
                await asyncio.sleep(1)
