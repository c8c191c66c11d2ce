"""Faults on the harness's own nodes and commands.

As docs/operator/guarantees.md requires, only a minority of the disks is damaged between two healthy states.
"""

import asyncio
import contextlib
import json
import math
import shutil
import signal
import time
from collections import defaultdict
from functools import partial
from itertools import product

import psutil

from benchmarks.independent_check import files, partitions, wire
from benchmarks.independent_check.clients import create_first_request
from benchmarks.independent_check.disks import ImageCluster
from benchmarks.independent_check.history import Restore
from benchmarks.independent_check.operators import Command
from splitrank.admin.operator import open_operator
from splitrank.cluster.ports import reserve_port_block
from splitrank.errors import SplitRankError
from splitrank.store.interface import StoreUnavailableError

RECOVERY_TIMEOUT_SECONDS = 90
ABSENCE_SECONDS = 8


async def _run_command(*arguments):
    process = await asyncio.create_subprocess_exec(
        *arguments, stdout=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.DEVNULL
    )
    return await process.wait()


async def _replace_data(node, copy=None):
    directory = node.config.data_directory
    shutil.rmtree(directory, ignore_errors=directory.is_mount())  # A mount point stays, without entries.
    if copy:
        await _run_command("cp", "--archive", "--sparse=always", "--no-target-directory", copy, directory)


async def wait_for_next(event):
    event.clear()
    await event.wait()


async def wait_for_health(cluster, recorder):
    await wait_for_next(recorder.acknowledged)
    await cluster.wait_until_ready(2 * RECOVERY_TIMEOUT_SECONDS)
    while len(cluster.store_nodes) > 1 and not await Command(cluster.store_nodes[0], "store", "status").run():
        await asyncio.sleep(1)
    await wait_for_next(recorder.published)


class Nemesis:
    def __init__(self, cluster, recorder, operators, directory, random, seed, resumed_disks=None):
        self._cluster, self._recorder, self._directory = cluster, recorder, directory
        self._history, self._random = recorder.history, random
        self._operators = operators
        self._copies = defaultdict(list)
        self._reservations = []
        self._epoch_fault = [  # A history has at most one new epoch.
            {"recover from a lost majority": self._recover_store} if len(cluster.nodes) == 3 else {},
            {},
            {"restore a backup on new machines": partial(self._restore_backup, loses_access_records=True)},
        ][seed % 3] or {"restore a backup": self._restore_backup}
        if resumed_disks == "old":
            self._epoch_fault = {"resume from old disks": self._resume_from_old_disks}
        elif resumed_disks:  # They lose nothing, so a history may have several.
            self._epoch_fault = {
                "resume without a minority": self._resume_store,
                "resume without a minority, and kill the survivors": partial(self._resume_store, True),
            }

    @property
    def _minority_count(self):
        return (len(self._cluster.store_nodes) - 1) // 2

    def list_faults(self, has_new_epoch, has_partitions=False):
        faults = {
            "kill nodes": self._kill_nodes,
            "pause nodes": self._pause_nodes,
            "kill all nodes": partial(self._kill_nodes, len(self._cluster.store_nodes)),
            **(self._epoch_fault if has_new_epoch else {}),
            "suspend an import": partial(self._suspend_commands, "import"),
            "suspend a re-encoding": partial(self._suspend_commands, "reencode"),
            "suspend publications": partial(self._suspend_commands, "publish"),
        }
        roles = ["gateway", "follower", "aggregator", "control", "supervisor"]
        roles += ["etcd"] * bool(self._minority_count)
        for role in roles:
            faults[f"kill {role}"] = partial(self._signal_processes, role, signal.SIGKILL)
            faults[f"pause {role}"] = partial(self._signal_processes, role, signal.SIGSTOP)
        faults["hang processes until their supervisor kills them"] = partial(self._hang_processes, roles)
        for disk in ("empty", "old") if self._minority_count else ():
            faults[f"{disk} disk"] = partial(self._replace_disks, disk)
            faults[f"{disk} disk beside lagging nodes"] = partial(self._replace_disks_beside_lag, disk, 2)
            faults[f"{disk} disk beside absent nodes"] = partial(
                self._replace_disks_beside_lag, disk, ABSENCE_SECONDS + 3
            )
            faults[f"overlapping faults with {disk} disks"] = partial(self._overlap_faults, disk)
        for damage in ("lost", "corrupt", "old") if self._minority_count else ("lost", "corrupt"):
            faults[f"{damage} files and runs"] = partial(self._damage_files, damage)
        if self._minority_count and has_partitions:
            faults["cut off nodes"] = self._cut_off_nodes
            faults["cut single links"] = self._cut_links
            faults["cut off nodes with gateway nodes on both sides"] = self._cut_off_gateway_nodes
        if isinstance(self._cluster, ImageCluster):
            for name, count in ("some", None), ("all", len(self._cluster.store_nodes)):
                faults[f"{name} nodes lose power"] = partial(self._cut_power, count)
                faults[f"{name} disks are full"] = partial(self._fill_disks, count)
        if self._minority_count:
            faults["join and lose gateway nodes"] = self._change_gateway_nodes
            faults["change store nodes: replace one"] = self._replace_store_node
            faults["change store nodes: add and remove one"] = self._add_and_remove_store_node
            for neighbor in ("no", "a restarted", "a running"):
                faults[f"outage with old disks beside {neighbor} node"] = partial(
                    self._start_old_disks_in_outage, neighbor
                )
        if self._minority_count > 1:
            faults["old disks beside a silent node"] = self._replace_disk_beside_silence
        return faults

    async def run(self, faults):
        for name, run_fault in faults:
            self._recorder.fault_edge_count += 1
            await self._copy_disks()
            # The fault follows an acknowledgment or the first sight of a version at once.
            event = self._random.choice([self._recorder.acknowledged, self._recorder.published])
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(wait_for_next(event), 3)
            start, healed, earlier_restore = time.time(), None, self._history.restore
            try:
                await asyncio.wait_for(run_fault(), 3 * RECOVERY_TIMEOUT_SECONDS)
                healed = time.time()
                await asyncio.wait_for(
                    wait_for_health(self._cluster, self._recorder), RECOVERY_TIMEOUT_SECONDS
                )
            except TimeoutError:
                stage = "the recovery" if healed else "the fault's own steps"
                self._history.stalls.append(f"{name}: {stage} timed out")
                return
            except SplitRankError as error:
                self._history.stalls.append(f"{name}: {error}")
                return
            if self._history.restore != earlier_restore:
                self._copies.clear()  # A restore or recovery requires erasing the earlier disks.
            self._recorder.fault_edge_count += 1
            self._history.faults.append((name, start, healed, time.time()))
            print(f"  {name}: healthy {time.time() - healed:.1f} s after the fault ended", flush=True)

    def _choose_nodes(self, count=None):
        return self._random.sample(
            self._cluster.store_nodes, count or self._random.randint(1, self._minority_count + 1)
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
        processes = []
        for process in node.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                if role == process.name() or role in process.cmdline():
                    process.send_signal(signal_number)
                    processes.append(process)
        return processes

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

    async def _hang_processes(self, roles):
        """No process is resumed, so the cluster recovers only if each is replaced."""
        processes = [
            process
            for role in roles
            if role != "supervisor"
            for process in self._signal_role(*self._choose_nodes(1), role, signal.SIGSTOP)
        ]
        while any(process.is_running() for process in processes):
            await asyncio.sleep(0.5)

    async def _copy_disks(self):
        """Keep the first and the latest crash-consistent copy of each node's disk."""
        for node in self._cluster.store_nodes if self._minority_count else ():
            if (copies := self._copies[node]) and self._random.random() < 0.7:
                continue
            path = self._directory / f"{node.config.name}-copy-{min(len(copies), 1)}"
            await self._copy_disk(node, path)
            copies[1:] = [path]

    async def _copy_disk(self, node, path):
        shutil.rmtree(path, ignore_errors=True)
        node.send_signal(signal.SIGSTOP)
        await _run_command("cp", "--archive", "--sparse=always", node.config.data_directory, path)
        node.send_signal(signal.SIGCONT)

    async def _damage_disks(self, nodes, disk):
        for node in nodes:
            await _replace_data(node, self._random.choice(self._copies[node]) if disk == "old" else None)

    async def _replace_disks(self, disk):
        await self._kill(nodes := self._choose_nodes(self._minority_count))
        await self._damage_disks(nodes, disk)
        await self._start(nodes)

    async def _replace_disks_beside_lag(self, disk, lag_seconds):
        """The case in which Raft alone loses data: the lagging and the damaged nodes form a majority."""
        nodes, count = self._choose_nodes(len(self._cluster.store_nodes)), self._minority_count
        lagging, damaged, intact = nodes[:count], nodes[count : 2 * count], nodes[2 * count :]
        await self._kill(lagging)
        await asyncio.sleep(lag_seconds)
        await wait_for_next(self._recorder.acknowledged)
        await self._kill(damaged + intact)
        await self._damage_disks(damaged, disk)
        await self._start(lagging + damaged)
        await asyncio.sleep(7)
        await self._start(intact)

    async def _replace_disk_beside_silence(self):
        """Two old disks and two lagging nodes lack writes that only the silent fifth node holds."""
        silent, *others = self._choose_nodes(len(self._cluster.store_nodes))
        damaged, lagging = others[:2], others[2:]
        await self._kill(lagging)
        await asyncio.sleep(2)
        await wait_for_next(self._recorder.acknowledged)
        await self._kill([silent, *damaged])
        await self._damage_disks(damaged, "old")
        await self._start(others)
        await asyncio.sleep(3 * ABSENCE_SECONDS)
        await silent.start()

    async def _sync_at_node(self, node, name):
        request = create_first_request(wire.decode_token(self._recorder.issue_token(name)))
        url = node.config.get_gateway_address(node.config.address).url
        return (await self._recorder.send_sync(name, request, url))[0].response

    async def _wait_for_revision(self, node, revision):
        while (
            not (response := await self._sync_at_node(node, "observer"))
            or response.catalog_revision < revision
        ):
            await asyncio.sleep(0.2)

    async def _probe_restarted_node(self, node, min_revision, revoked_name):
        """Each device repeats its sync, as one that has found no other gateway does."""
        revisions = {f"{revoked_name}-at-{node.config.name}": min_revision, revoked_name: math.inf}
        self._history.min_revisions |= revisions
        while True:
            for name in revisions:
                await self._sync_at_node(node, name)
            await asyncio.sleep(0.2)

    async def _start_old_disks_in_outage(self, neighbor):
        """A store node and a gateway node start with disks from before a removal and a revocation."""
        [gateway] = await self._add_gateway_nodes(1)
        await self._cluster.wait_until_ready(2 * RECOVERY_TIMEOUT_SECONDS)
        old, intact, *others = self._choose_nodes(len(self._cluster.store_nodes))
        revoked_name = f"revoked-{len(self._history.faults)}"
        async with self._operators.slots, self._operators.slots:  # An import would remove the item earlier.
            await self._operators.change_extra_item(revoked_name, is_present=True)
            await asyncio.sleep(ABSENCE_SECONDS)  # Lets the nodes save their state.
            for node in (old, gateway):
                await self._copy_disk(node, path := self._directory / f"{node.config.name}-outage-copy")
                await _run_command(
                    "cp", "--archive", node.config.secrets_directory / "access", path / "access"
                )
            await self._operators.run_until_success("device", "revoke", revoked_name)
            min_revision = await self._operators.change_extra_item(revoked_name, is_present=False)
        await asyncio.sleep(self._random.choice([0, 0, ABSENCE_SECONDS]))
        if neighbor == "a running":  # The others may start from what it serves.
            await self._wait_for_revision(intact, min_revision)
        await self._kill([old, gateway, *others, *[intact] * (neighbor != "a running")])
        for node in (old, gateway):
            path = self._directory / f"{node.config.name}-outage-copy"
            shutil.rmtree(access := node.config.secrets_directory / "access", ignore_errors=True)
            with contextlib.suppress(FileNotFoundError):
                (path / "access").rename(access)
            await _replace_data(node, path)
        await self._start(restarted := [old, gateway, *[intact] * (neighbor == "a restarted")])
        probes = (self._probe_restarted_node(node, min_revision, revoked_name) for node in restarted)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*probes), 3 * ABSENCE_SECONDS)
        await self._start([*others, *[intact] * (neighbor == "no")])
        await wait_for_health(self._cluster, self._recorder)
        await self._cluster.remove_node(gateway)

    async def _overlap_faults(self, disk):
        """Each node fails repeatedly and independently, so faults also hit elections and rebuilds."""
        damaged, end_time = self._choose_nodes(self._minority_count), time.time() + 30

        async def disturb_node(node):
            while time.time() < end_time:
                await asyncio.sleep(self._random.uniform(1, 3 * len(self._cluster.store_nodes)))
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

        await asyncio.gather(*map(disturb_node, self._cluster.store_nodes))

    def _damage_directories(self, node, damage, pattern, *kinds):
        data_directory = node.config.data_directory
        if damage == "corrupt":
            files.corrupt_files(files.read_contents(files.list_paths(data_directory, *kinds)), self._random)
        else:
            copy = self._random.choice(self._copies[node]) if damage == "old" else None
            files.replace_directories(data_directory, pattern, copy)

    async def _damage_files(self, damage):
        """Damage a minority's files and every node's runs, first under the running processes.

        Then every process must load them. Each damaged copy must be repaired, or deleted with its file.
        """
        nodes, kinds = self._cluster.store_nodes, ("catalog file", "segment file")
        damaged = self._random.sample(nodes, self._minority_count)
        for restarts_nodes in (False, True):
            await self._kill(nodes if restarts_nodes else [])
            for node in nodes:
                self._damage_directories(node, damage, "index", "run")
            for node in damaged:
                self._damage_directories(node, damage, "store/*/files", *kinds)
            await self._start(nodes if restarts_nodes else [])
            await wait_for_next(self._recorder.acknowledged)
            await asyncio.sleep(4)
        intact = next(each for each in nodes if each not in damaged)
        directories = [node.config.data_directory for node in (intact, *damaged)]
        names = files.list_differing_names(directories, *kinds)
        async with open_operator(intact.config) as operator:
            # A killed writer leaves an unlisted file on some of the disks, which no holder repairs.
            while names := names & await files.read_listed_names(operator.stores):
                await asyncio.sleep(1)
                names &= files.list_differing_names(directories, *kinds)

    async def _drop_packets(self, node_pairs):
        partitions.drop_packets(node_pairs)
        try:
            await asyncio.sleep(self._random.uniform(3, ABSENCE_SECONDS + 6))
        finally:
            partitions.end_partition()

    async def _cut_off_nodes(self, gateway_nodes=()):
        """First a minority with the leader, and then any nodes. `gateway_nodes` are on their side."""
        leader = await self._find_leader()
        others = [each for each in self._cluster.store_nodes if each is not leader]
        for side in ([leader, *self._random.sample(others, self._minority_count - 1)], self._choose_nodes()):
            side += gateway_nodes
            pairs = list(product(side, [each for each in self._cluster.nodes if each not in side]))
            await self._drop_packets([*pairs, *(pair[::-1] for pair in pairs)])

    async def _cut_off_gateway_nodes(self):
        """With three of the four, the side of a minority of the voters can have most nodes."""
        nodes = await self._add_gateway_nodes(4)
        await self._cluster.wait_until_ready(2 * RECOVERY_TIMEOUT_SECONDS)
        await self._cut_off_nodes(nodes[:3])
        await wait_for_health(self._cluster, self._recorder)
        for node in nodes:
            await self._cluster.remove_node(node)

    async def _cut_power(self, count):
        nodes = self._choose_nodes(count)
        async with self._operators.slots, self._operators.slots:  # A command would outlive its machine.
            await wait_for_next(self._recorder.acknowledged)
            for node in nodes:
                node.cut_power()
            await asyncio.gather(*(node.restore_power() for node in nodes))
        await self._sleep_randomly()
        await self._start(nodes)

    async def _fill_disks(self, count):
        for node in (nodes := self._choose_nodes(count)):
            node.fill_disk()
        await asyncio.sleep(self._random.uniform(3, ABSENCE_SECONDS + 6))
        for node in nodes:
            node.free_disk()

    async def _cut_links(self):
        pairs = [pair for pair in product(self._cluster.nodes, repeat=2) if pair[0] is not pair[1]]
        for _ in range(2):
            await self._drop_packets(self._random.sample(pairs, len(pairs) // 3))

    async def _resume_store(self, kills_survivors=False):
        """Every node crashes under load, and a minority never returns. The survivors' disks are intact."""
        secret, lost_nodes = await self._create_credential(), self._choose_nodes(self._minority_count)
        await self._operators.run_until_success("credential", "revoke", "leaked")
        await wait_for_next(self._recorder.acknowledged)
        await self._kill(self._cluster.store_nodes)
        for node in lost_nodes:
            self._cluster.nodes.remove(node)
        await self._start(survivors := self._cluster.store_nodes)
        arguments = ("store", "resume", "--lost", *(node.config.name for node in lost_nodes))
        self._history.resume_count += 1
        resumption = asyncio.create_task(self._operators.run_until_success(*arguments))
        if kills_survivors:
            await asyncio.sleep(self._random.uniform(5, 15))
            await self._kill(survivors)
            await self._start(survivors)
        await resumption
        await wait_for_next(self._recorder.acknowledged)
        await self._probe_credentials(secret)
        await self._replace_lost_nodes(lost_nodes)

    async def _resume_from_old_disks(self):
        """One survivor is rolled back and the others lag, so uploads, versions and a revocation are lost."""
        secret, count = await self._create_credential(), self._minority_count
        old, *others = self._choose_nodes(len(self._cluster.store_nodes))
        lagging, lost_nodes, start = others[:count], others[count:], time.time()
        await self._kill(lagging)
        await self._copy_disk(old, path := self._directory / "survivor-copy")
        self._copies[old], end = [path], time.time()
        await wait_for_next(self._recorder.acknowledged)
        await wait_for_next(self._recorder.published)
        await Command(old, "credential", "revoke", "leaked").run()
        await self._kill([old, *lost_nodes])
        loss_time = time.time()
        for node in lost_nodes:
            self._cluster.nodes.remove(node)
        await self._damage_disks([old], "old")
        await self._start(self._cluster.store_nodes)
        names = [node.config.name for node in lost_nodes]
        await self._operators.run_until_success("store", "resume", "--lost", *names)
        await self._record_epoch(start, end, loss_time, is_resume=True)
        await self._probe_credentials(secret)
        await self._replace_lost_nodes(lost_nodes)

    async def _replace_lost_nodes(self, lost_nodes):
        for node in lost_nodes:
            arguments = self._prepare_addition("replace-node", node.config.name)
            await self._operators.run_until_success(*arguments)
            await self._start_added_node(arguments[-1])

    async def _record_epoch(self, start, end, loss_time, is_resume=False):
        while not ((latest := await self._recorder.read_manifest("latest")) and latest.epoch > 1):
            await asyncio.sleep(0.5)
        while not (first := await self._recorder.read_manifest(latest.epoch)):
            await asyncio.sleep(0.5)
        self._history.restore = Restore(start, end, first.parent_version, loss_time, latest.epoch, is_resume)

    async def _create_credential(self):
        output = await self._operators.run_until_success(
            "credential", "create", "leaked", "--scope", "metrics", "--json"
        )
        return json.loads(output)["secret"]

    async def _probe_revoked_credential(self, secret):
        for _ in range(20):
            await self._operators.record_forbidden_requests("leaked", secret)
            await asyncio.sleep(0.25)

    async def _probe_credentials(self, revoked_secret):
        """Suspension takes a moment to reach every node, but a revoked credential must never work."""
        await self._probe_revoked_credential(revoked_secret)
        secret = (self._cluster.config.secrets_directory / "admin-credential").read_text().strip()
        await self._operators.record_forbidden_requests("admin", secret)
        await self._operators.run_until_success("credential", "confirm", "admin")
        await self._probe_revoked_credential(revoked_secret)

    async def _find_leader(self):
        statuses = json.loads(await self._operators.run_until_success("store", "status", "--json"))
        names = {each["node_name"] for each in statuses if each["state"] == "leader"}
        return max(self._cluster.store_nodes, key=lambda node: node.config.name in names)

    async def _recover_store(self):
        """The only survivor lags, so acknowledged uploads, versions and a revocation are lost.

        It was the leader, so its log ends with writes that it never saw committed. A second `store recover`
        resumes in a later outage, where it must not act.
        """
        secret, recovery = await self._create_credential(), ("store", "recover", "--accept-data-loss")
        async with (
            self._operators.slots,
            self._operators.slots,
            self._operators.suspend_commands("rollback", self._random.choice(["import", "reencode"])),
            contextlib.AsyncExitStack() as stack,
        ):
            start = time.time()
            await asyncio.sleep(3)  # Lets the survivor receive every write from before `start`.
            survivor = await self._find_leader()
            for node in (lost_nodes := [each for each in self._cluster.store_nodes if each is not survivor]):
                node.send_signal(signal.SIGSTOP)
            await asyncio.sleep(1)
            await survivor.kill()
            end = time.time()
            for node in lost_nodes:
                node.send_signal(signal.SIGCONT)
            await wait_for_next(self._recorder.acknowledged)
            await wait_for_next(self._recorder.published)
            await Command(lost_nodes[0], "credential", "revoke", "leaked").run()
            await self._kill(lost_nodes)
            loss_time = time.time()
            for node in lost_nodes:
                self._cluster.nodes.remove(node)
            await survivor.start()
            late_command = Command(survivor, *recovery)
            await stack.enter_async_context(self._operators.suspend_command(late_command, 1))
            await self._operators.run_until_success(*recovery)
            await self._replace_lost_nodes(lost_nodes)
            await self._record_epoch(start, end, loss_time)
            await wait_for_health(self._cluster, self._recorder)
            await self._kill([survivor])
            await wait_for_next(self._recorder.published)
            await self._kill(
                new_nodes := [each for each in self._cluster.store_nodes if each is not survivor]
            )
            await survivor.start()
            late_command.may_resume.set()
            await asyncio.sleep(ABSENCE_SECONDS)
            await self._start(new_nodes)
        await self._probe_credentials(secret)

    async def _restore_backup(self, loses_access_records=False):
        secret = await self._create_credential()
        path, backup_start = self._directory / "backup", time.time()
        command = Command(*self._choose_nodes(1), *(arguments := ("store", "backup", path, "--json")))
        async with self._operators.suspend_command(command, 0.5):
            await self._sleep_randomly()
        output = command.result or await self._operators.run_until_success(*arguments)
        backup_end = time.time()
        await self._operators.run_until_success("credential", "revoke", "leaked")
        await asyncio.sleep(4)
        async with (
            self._operators.slots,
            self._operators.slots,
            self._operators.suspend_commands("rollback", self._random.choice(["import", "reencode"])),
        ):
            await self._kill(nodes := self._cluster.store_nodes)
            self._history.restore = Restore(
                backup_start, backup_end, json.loads(output)["version"], time.time(), int(time.time()) + 1
            )
            await self._damage_disks(nodes, "empty")
            for node in nodes if loses_access_records else ():
                shutil.rmtree(node.config.secrets_directory / "access")
            await self._start(nodes)
            async with open_operator(self._cluster.config):  # Waits for a leader.
                arguments = ("store", "restore", path)
            async with self._operators.suspend_command(Command(nodes[0], *arguments), 0.25):
                await Command(nodes[-1], *arguments).run()
                await asyncio.sleep(4)
        await self._probe_credentials(secret)

    async def _suspend_commands(self, name):
        """Two re-encodings drop the feature space that the commands read. A node then restarts."""
        async with self._operators.suspend_commands("rollback", name):
            for action in ("reencode", "reencode", "publish"):
                # A process, because in this event loop each store request would queue behind all clients.
                while (await self._operators.run_command(action)).exit_status:
                    await asyncio.sleep(1)  # A concurrent release may fail it.
        await self._kill_nodes(1)

    async def _change_gateway_nodes(self):
        """One is killed or drained, and the other stays through the later faults."""
        nodes = await self._add_gateway_nodes(2)
        await self._cluster.wait_until_ready()
        await self._sleep_randomly()
        if self._random.random() < 0.5:
            await nodes[0].kill()
        await self._cluster.remove_node(nodes[0])

    def _prepare_addition(self, *arguments):
        """Return the arguments of a command that adds a store node. The last is its output directory."""
        base_port, reservation = reserve_port_block()
        self._reservations.append(reservation)
        return (
            "store",
            *arguments,
            f"127.0.0.1:{base_port}",
            "--output",
            self._directory / f"added-{base_port}",
        )

    async def _start_added_node(self, output_directory):
        [path] = output_directory.glob("*/node.toml")
        self._cluster.nodes.insert(len(self._cluster.store_nodes), node := self._cluster.node_type(path))
        await self._start_new_node(node)

    async def _start_new_node(self, node):
        if any(each.command_prefix for each in self._cluster.nodes):
            partitions.assign_group_id(node)
        await node.start()

    async def _add_gateway_nodes(self, count):
        for node in (nodes := [await self._cluster.add_gateway_node() for _ in range(count)]):
            await self._start_new_node(node)
        return nodes

    async def _add_store_node(self, operator_node, *arguments):
        """The command is suspended and repeated, and every node is killed while the new one joins."""
        arguments = self._prepare_addition(*arguments)
        async with self._operators.suspend_command(Command(operator_node, *arguments), 0.03):
            while not await Command(operator_node, *arguments).run():
                await asyncio.sleep(1)
            await self._start_added_node(arguments[-1])
            await self._sleep_randomly()
            await self._kill(nodes := [each for each in self._cluster.store_nodes if each.is_running])
            await self._start(nodes)

    async def _remove_store_node(self, node):
        """The nodes have just restarted, so the store gets RECOVERY_TIMEOUT_SECONDS, as after any fault."""
        deadline = asyncio.get_running_loop().time() + RECOVERY_TIMEOUT_SECONDS
        try:
            await self._cluster.remove_node(node)
        except StoreUnavailableError:  # The command's own timeout is shorter.
            async with asyncio.timeout_at(deadline):
                await wait_for_next(self._recorder.acknowledged)
            await self._cluster.remove_node(node)

    async def _replace_store_node(self):
        replaced, other = self._choose_nodes(2)
        await self._add_store_node(other, "replace-node", replaced.config.name)
        await self._remove_store_node(replaced)

    async def _add_and_remove_store_node(self):
        """One of the remaining nodes returns with a disk from before both changes."""
        removed, other, damaged = self._choose_nodes(3)
        await self._add_store_node(other, "add-node")
        await wait_for_health(self._cluster, self._recorder)
        command = Command(other, "store", "remove-node", removed.config.name)
        async with self._operators.suspend_command(command, 2):
            await self._kill(nodes := self._cluster.store_nodes)
            await self._damage_disks([damaged], "old")
            await self._start(nodes)
            await self._remove_store_node(removed)
