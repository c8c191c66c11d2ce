"""Faults on the harness's own nodes, and operator actions that race with them.

As docs/store.md requires, only a minority of the disks is damaged between two healthy states.
"""

import asyncio
import contextlib
import shutil
import signal
import sys
import time
from functools import partial

import psutil

from benchmarks.independent_check.history import Restore
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import open_operator
from splitrank.catalog.item import CatalogItem
from splitrank.errors import SplitRankError

RECOVERY_TIMEOUT_SECONDS = 90
ABSENCE_SECONDS = 8
ITEM_COUNT = 2000
_VERSION_FLOOR = 1_800_000_000  # Any value at or above the highest version is documented as harmless.


def create_item(number, price=10):
    return CatalogItem(
        f"sku-{number}",
        f"Item {number % 97} style {number % 13}",
        f"Department {number % 5} > Category {number % 40}",
        f"Brand {number % 30}",
        f"{price + number % 50}.00",
    )


async def _run_command(*arguments):
    process = await asyncio.create_subprocess_exec(
        *arguments, stdout=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.DEVNULL
    )
    return await process.wait()


async def _wait_for_next(event):
    event.clear()
    await event.wait()


class Nemesis:
    def __init__(self, cluster, recorder, directory, random):
        self._cluster, self._recorder, self._directory = cluster, recorder, directory
        self._history, self._random = recorder.history, random
        self._minority_count = (len(cluster.nodes) - 1) // 2
        self._copies = {node: [] for node in cluster.nodes}
        self._operator_slots = asyncio.Semaphore(2)
        self._item_count = ITEM_COUNT

    def list_faults(self):
        faults = {
            "kill nodes": self._kill_nodes,
            "pause nodes": self._pause_nodes,
            "kill all nodes": partial(self._kill_nodes, len(self._cluster.nodes)),
            "restore a backup": self._restore_backup,
        }
        roles = ["gateway", "follower", "aggregator", "control", "supervisor"]
        roles += ["etcd"] * bool(self._minority_count)
        for role in roles:
            faults[f"kill {role}"] = partial(self._signal_processes, role, signal.SIGKILL)
            faults[f"pause {role}"] = partial(self._signal_processes, role, signal.SIGSTOP)
        for disk in ("empty", "old") if self._minority_count else ():
            faults[f"{disk} disk"] = partial(self._replace_disks, disk)
            faults[f"{disk} disk beside lagging nodes"] = partial(self._replace_disks_beside_lag, disk, 2)
            faults[f"{disk} disk beside absent nodes"] = partial(
                self._replace_disks_beside_lag, disk, ABSENCE_SECONDS + 3
            )
            faults[f"overlapping faults with {disk} disks"] = partial(self._overlap_faults, disk)
        return faults

    async def run(self, names):
        for name in names:
            await self._copy_disks()
            # The fault follows an acknowledgment or the first sight of a version at once.
            event = self._random.choice([self._recorder.acknowledged, self._recorder.published])
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(_wait_for_next(event), 3)
            start = time.time()
            await self.list_faults()[name]()
            healed = time.time()
            try:
                await asyncio.wait_for(self._wait_for_health(), RECOVERY_TIMEOUT_SECONDS)
            except TimeoutError:
                self._history.stalls.append(f"not healthy {RECOVERY_TIMEOUT_SECONDS} s after: {name}")
                return
            self._history.faults.append((name, start, healed, time.time()))
            print(f"  {name}: healthy {time.time() - healed:.1f} s after the fault ended", flush=True)

    async def _wait_for_health(self):
        await _wait_for_next(self._recorder.acknowledged)
        await self._cluster.wait_until_ready(2 * RECOVERY_TIMEOUT_SECONDS)
        command = (sys.executable, "-m", "splitrank", "store", "status", "--config")
        while self._minority_count and await _run_command(*command, self._cluster.nodes[0].config_path):
            await asyncio.sleep(1)
        await _wait_for_next(self._recorder.published)

    def _choose_nodes(self, count=None):
        return self._random.sample(
            self._cluster.nodes, count or self._random.randint(1, self._minority_count + 1)
        )

    async def _sleep_randomly(self):
        await asyncio.sleep(self._random.uniform(0.5, 4))

    async def _kill(self, nodes):
        await asyncio.gather(*(node.kill() for node in nodes))

    async def _start(self, nodes):
        for node in self._random.sample(nodes, len(nodes)):
            await node.start()

    async def _kill_nodes(self, count=None):
        await self._kill(nodes := self._choose_nodes(count))
        await self._sleep_randomly()
        await self._start(nodes)

    async def _pause_nodes(self):
        for node in (nodes := self._choose_nodes()):
            node.send_signal(signal.SIGSTOP)
        await asyncio.sleep(self._random.uniform(2, ABSENCE_SECONDS + 4))
        for node in nodes:
            node.send_signal(signal.SIGCONT)

    def _signal_role(self, node, role, signal_number):
        for process in node.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                if role == process.name() or role in process.cmdline():
                    process.send_signal(signal_number)

    async def _signal_processes(self, role, signal_number):
        nodes = self._choose_nodes()
        for _ in range(1 if role == "supervisor" else 2):
            for node in nodes:
                self._signal_role(node, role, signal_number)
            await self._sleep_randomly()
            for node in nodes:
                node.send_signal(signal.SIGCONT)
            await asyncio.sleep(0.5)
        if (role, signal_number) == ("supervisor", signal.SIGKILL):
            await self._kill(nodes)
            await self._start(nodes)

    async def _copy_disks(self):
        """Keep the first and the latest crash-consistent copy of each node's disk."""
        for node, copies in self._copies.items() if self._minority_count else ():
            if copies and self._random.random() < 0.7:
                continue
            path = self._directory / f"{node.config.name}-copy-{min(len(copies), 1)}"
            shutil.rmtree(path, ignore_errors=True)
            node.send_signal(signal.SIGSTOP)
            await _run_command("cp", "--archive", "--sparse=always", node.config.data_directory, path)
            node.send_signal(signal.SIGCONT)
            copies[1:] = [path]

    async def _damage_disks(self, nodes, disk):
        for node in nodes:
            shutil.rmtree(node.config.data_directory)
            if disk == "old":
                copy = self._random.choice(self._copies[node])
                await _run_command("cp", "--archive", "--sparse=always", copy, node.config.data_directory)

    async def _replace_disks(self, disk):
        await self._kill(nodes := self._choose_nodes(self._minority_count))
        await self._damage_disks(nodes, disk)
        await self._start(nodes)

    async def _replace_disks_beside_lag(self, disk, lag_seconds):
        """The case in which Raft alone loses data: the lagging and the damaged nodes form a majority."""
        nodes, count = self._choose_nodes(len(self._cluster.nodes)), self._minority_count
        lagging, damaged, intact = nodes[:count], nodes[count : 2 * count], nodes[2 * count :]
        await self._kill(lagging)
        await asyncio.sleep(lag_seconds)
        await _wait_for_next(self._recorder.acknowledged)
        await self._kill(damaged + intact)
        await self._damage_disks(damaged, disk)
        await self._start(lagging + damaged)
        await asyncio.sleep(7)
        await self._start(intact)

    async def _overlap_faults(self, disk):
        """Each node fails repeatedly and independently, so faults also hit elections and rebuilds."""
        damaged, end_time = self._choose_nodes(self._minority_count), time.time() + 30

        async def disturb_node(node):
            while time.time() < end_time:
                await asyncio.sleep(self._random.uniform(1, 3 * len(self._cluster.nodes)))
                draw, seconds = self._random.random(), self._random.choice([0, 1, 3, ABSENCE_SECONDS + 2])
                if draw < 0.3:
                    self._signal_role(node, "etcd", signal.SIGKILL)
                elif draw < 0.5:
                    node.send_signal(signal.SIGSTOP)
                    await asyncio.sleep(seconds)
                    node.send_signal(signal.SIGCONT)
                else:
                    await node.kill()
                    await self._damage_disks([node] if node in damaged else [], disk)
                    await asyncio.sleep(seconds)
                    await node.start()

        await asyncio.gather(*map(disturb_node, self._cluster.nodes))

    async def _restore_backup(self):
        path, backup_start = self._directory / "backup", time.time()
        async with open_operator(self._cluster.config) as operator:
            summary = await create_backup(operator, path, lambda *_: None)
        backup_end = time.time()
        await asyncio.sleep(4)
        async with self._operator_slots, self._operator_slots:
            await self._kill(self._cluster.nodes)
            self._history.restore = Restore(
                backup_start, backup_end, summary.version, time.time(), _VERSION_FLOOR + 1
            )
            await self._damage_disks(self._cluster.nodes, "empty")
            await self._start(self._cluster.nodes)
            async with open_operator(self._cluster.config) as operator:
                await restore_backup(operator, path, _VERSION_FLOOR, lambda *_: None)
        self._copies = {node: [] for node in self._cluster.nodes}

    async def _perform_action(self, operator):
        draw = self._recorder.random.random()
        if draw < 0.7:
            removed = [f"sku-{self._recorder.random.randrange(ITEM_COUNT // 2)}" for _ in range(3)]
            self._item_count += 1
            repriced = create_item(
                self._recorder.random.randrange(ITEM_COUNT // 2, ITEM_COUNT), int(draw * 100)
            )
            result = await operator.apply_catalog_changes([create_item(self._item_count), repriced], removed)
            self._history.removals += [(result.revision, item_id) for item_id in removed]
            return
        if draw < 0.8:
            manifest = await operator.publish()
        elif draw < 0.9:
            manifest = await operator.roll_back(
                await operator.get_latest_version() - self._recorder.random.randrange(30)
            )
        else:
            manifest = await operator.reencode_catalog()
        self._history.releases.append((manifest.model.version, str(manifest.kind)))

    async def run_operator(self, is_stopping):
        """An error leaves the action's effect unknown, so only confirmed actions are recorded."""
        while not is_stopping.is_set():
            await asyncio.sleep(self._recorder.random.uniform(0.5, 4))
            config = self._recorder.random.choice(self._cluster.nodes).config
            async with self._operator_slots:
                with contextlib.suppress(SplitRankError):
                    async with open_operator(config, timeout=1) as operator:
                        await self._perform_action(operator)
