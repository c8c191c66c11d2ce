"""Upgrades under traffic from release 0.2.0, whose model has grown a network and item reports."""

import asyncio
import json
import re
import shutil
import time

from benchmarks.independent_check.apps import create_environment
from benchmarks.independent_check.faults import wait_for_health
from benchmarks.independent_check.history import DAY_SECONDS, Restore

_GROWN_SHAPE = (2, 8, 2, 1, 1)  # The feature schema and the dimensions.


class Upgrade:
    def __init__(self, cluster, traffic, directory, source_directory):
        """Make the nodes of `cluster`, which has not started, run the release in `source_directory`."""
        self._cluster, self._recorder, self._operators = cluster, traffic.recorder, traffic.operators
        self._backup_path = directory / "released.backup"
        self._config_texts = {node: node.config_path.read_text() for node in cluster.nodes}
        for node, text in self._config_texts.items():
            node.config_path.write_text(re.sub("max_daily_uploads_per_device.*", "", text))
            node.environment = create_environment(source_directory)

    async def _start_upgraded_node(self, node):
        node.config_path.write_text(self._config_texts[node])
        node.environment = {}
        await node.start()

    async def _restart_nodes(self):
        for node in self._cluster.nodes:
            await node.stop()
            await self._start_upgraded_node(node)
            await self._operators.run_until_success("store", "status")
            await self._cluster.wait_until_ready()

    async def _restore_backup(self):
        """The restore folds the backup's last uploads into the grown model."""
        start = time.time()
        output = await self._operators.run_until_success("store", "backup", self._backup_path, "--json")
        end = time.time()
        await asyncio.gather(*(node.kill() for node in self._cluster.nodes))
        self._recorder.history.restore = Restore(
            start, end, json.loads(output)["version"], time.time(), int(time.time()) + 1
        )
        for node in self._cluster.nodes:
            shutil.rmtree(node.config.data_directory)
            await self._start_upgraded_node(node)
        await self._operators.run_until_success("store", "restore", self._backup_path)
        await self._operators.run_until_success("credential", "confirm", "admin")

    async def run(self, name):
        """A rollback and a frozen arm then convert a grown version again."""
        await wait_for_health(self._cluster, self._recorder)
        await self._operators.run_until_success("reshape", *_GROWN_SHAPE)
        await asyncio.sleep(DAY_SECONDS)
        grown_version = self._recorder.highest_version
        async with self._operators.slots, self._operators.slots:  # Releases would drop its feature space.
            await {"rolling": self._restart_nodes, "backup": self._restore_backup}[name]()
            await wait_for_health(self._cluster, self._recorder)
            while not await self._operators.freeze_arm(grown_version):
                await asyncio.sleep(1)
            await asyncio.sleep(DAY_SECONDS)  # A rollback would make the uploads on grown versions stale.
            while (await self._operators.run_command("rollback", grown_version)).exit_status:
                await asyncio.sleep(1)
