"""Writers of files under dense random faults, in virtual time. Each planted defect must be found."""

import asyncio
import contextlib
import functools
import random
from collections import Counter

import pytest

from fixtures.seeds import list_seeds
from splitrank.environment.virtual.disk import VirtualDisk
from splitrank.environment.virtual.runner import run_in_virtual_time
from splitrank.errors import SplitRankError
from splitrank.files import client, format, keeper
from splitrank.files.client import FileStore
from splitrank.files.entries import get_entry_range
from splitrank.files.holders import FileUnavailableError
from splitrank.files.maintenance import FileHolder
from splitrank.files.scrubbing import CopyScrubber
from splitrank.membership.connections import open_stores
from splitrank.simulation.scenarios import file_invariants
from splitrank.simulation.scenarios.file_faults import FileFaults, override_attribute, shorten_scrub_cycle
from splitrank.simulation.scenarios.file_invariants import FileChecker
from splitrank.simulation.scenarios.ledger import Ledger, get_true_time
from splitrank.simulation.server_faults.injector import FaultNotExercisedError
from splitrank.simulation.virtual.machines import VirtualFaults, start_operator_process
from splitrank.simulation.workload import TimelineEvent
from splitrank.store.fencing import fence_store

pytestmark = pytest.mark.slow

DURATION_SECONDS = 30
KEYS = ("test/a", "test/b", "test/c")
FILE_SIZES = (1, 100, format.PAGE_BYTES, 3 * format.PAGE_BYTES + 1)
FAULTS = [
    *(("power_loss", target) for target in ("random", "all")),
    *((kind, "random") for kind in ("process_kill", "process_pause", "partition", "packet_loss")),
    *((kind, "random") for kind in ("empty_disk", "old_disk", "store_node_replacement")),
]


class FileCommands:
    """Each key is a register in the ledger, whose value is a file's content."""

    def __init__(self, checker, ledger, rng):
        self._checker, self._ledger, self._rng = checker, ledger, rng

    async def change_file(self, config):
        rng, key = self._rng, self._rng.choice(KEYS)
        async with await open_stores(config) as stores:
            files = FileStore(store := await fence_store(stores.control))
            if rng.random() < 0.2:
                with self._ledger.record_write({f"file {key}": None}):
                    await store.commit(
                        expected={}, puts={}, deleted_ranges=[get_entry_range(key, f"{key}\0")]
                    )
                await files.purge_files()
            elif await files.is_writable():
                content = rng.randbytes(rng.choice(FILE_SIZES))
                with self._ledger.record_write({f"file {key}": content}):
                    topology, replaced = await self._checker.read_topology(stores), await files.get_entry(key)
                    if (entry := await files.put_file(key, content, replaces=replaced)) is None:
                        raise SplitRankError(f"another command has changed the file {key}")
                await self._checker.check_entries(stores, topology, 0, [entry])

    async def check_files(self, stores):
        """Call this once the cluster has healed."""
        files = FileStore(stores.control)
        for key in KEYS:
            start_time, entry = get_true_time(), await files.get_entry(key)
            try:
                content = await files.read_file(entry) if entry else None
            except FileUnavailableError as error:
                self._ledger.expect("listed files stay readable", False, str(error))
            else:
                self._ledger.check_read("listed files stay readable", f"file {key}", content, start_time)


async def run_commands(faults, commands, rng):
    async def run_command(config):
        with contextlib.suppress(SplitRankError):
            await commands.change_file(config)

    processes, end_time = [], get_true_time() + DURATION_SECONDS
    while get_true_time() < end_time:
        await asyncio.sleep(rng.expovariate(2))
        if nodes := [node for node in faults.cluster.store_nodes if node.is_running]:
            node = rng.choice(nodes)
            processes.append(start_operator_process(node, functools.partial(run_command, node.config)))
    return processes


async def inject_machine_faults(faults, rng):
    selected_faults = rng.sample(FAULTS, 3)
    while True:
        await asyncio.sleep(rng.expovariate(1 / 4))
        kind, target = rng.choice(selected_faults)
        with contextlib.suppress(FaultNotExercisedError):
            await faults.inject(TimelineEvent(0, kind, target=target, duration_s=rng.choice((0.2, 1, 4))))


async def simulate_files(directory, seed):
    rng, ledger = random.Random(seed), Ledger(lambda *_: False)
    settings = {"gateway": {"worker_count": 1}}
    async with (
        VirtualFaults(directory, node_count=3, kinds=(), seed=seed, settings=settings) as faults,
        await open_stores(faults.cluster.config) as stores,
        asyncio.TaskGroup() as tasks,
    ):
        await faults.procedures.wait_for_store()
        checker = FileChecker(faults, stores, ledger)
        commands = FileCommands(checker, ledger, rng)
        file_faults = FileFaults(faults, stores, checker, rng, Counter())
        await checker.record_rebuilt_disks()
        watcher = tasks.create_task(checker.watch_files())
        injectors = [
            tasks.create_task(file_faults.inject_faults(2)),
            tasks.create_task(inject_machine_faults(faults, rng)),
        ]
        processes = await run_commands(faults, commands, rng)
        for injector in injectors:
            injector.cancel()
        if not ledger.violations:
            await faults.repair_all()
            for process in processes:
                await process.wait_for_exit()
                assert not process.main_task.done() or process.main_task.result() is None
            await faults.procedures.wait_for_store()
            await file_faults._damage_copies()  # No later write replaces these files.
            await checker.check_healed()
            if seed % 2:
                async with (await file_faults._damage_copies()).roll_back_disk():  # Its image has the damage.
                    pass
                await checker.check_healed()
            await commands.check_files(stores)
        watcher.cancel()
    return ledger


def run_seed(directory, seed):
    # No backup holds files here, so healing needs only the scrubber.
    with shorten_scrub_cycle(), override_attribute(file_invariants, "_HEALING_TIMEOUT_SECONDS", 30):
        return run_in_virtual_time(simulate_files(directory / str(seed), seed), seed)


@pytest.mark.parametrize("seed", list_seeds(3))
def test_files_survive_random_faults(tmp_path, seed):
    ledger = run_seed(tmp_path, seed)
    assert not ledger.violations
    assert ledger.check_counts["a majority has each listed file"]


async def do_nothing(*_):
    return True


def omit_content_sync(monkeypatch):
    monkeypatch.setattr(format.FileWriter, "sync_content", lambda _: None)


def omit_directory_sync(monkeypatch):
    sync_path = VirtualDisk.sync_path
    monkeypatch.setattr(
        VirtualDisk, "sync_path", lambda disk, path: path.name == "files" or sync_path(disk, path)
    )


def list_with_one_copy(monkeypatch):
    send_copies = client._send_copies
    monkeypatch.setattr(client, "_send_copies", lambda holders, _, *rest: send_copies(holders[:1], 1, *rest))


def delete_pending_files(monkeypatch):
    delete_garbage = keeper.CopyKeeper.delete_garbage
    monkeypatch.setattr(keeper.CopyKeeper, "_confirm_deletion", do_nothing)
    monkeypatch.setattr(
        keeper.CopyKeeper,
        "delete_garbage",
        lambda self, entries, file_list: delete_garbage(self, entries, file_list._replace(pending={})),
    )


def omit_scrubbing(monkeypatch):
    monkeypatch.setattr(FileHolder, "_scrub_copies", do_nothing)


def scrub_page_cache(monkeypatch):
    monkeypatch.setattr(
        VirtualDisk, "read_uncached", lambda _, path, start, length: path.read_bytes()[start:][:length]
    )


def trust_existing_copies(monkeypatch):
    monkeypatch.setattr(CopyScrubber, "run", do_nothing)
    monkeypatch.setattr(CopyScrubber, "select_unverified", lambda *_: set())


def omit_deletion(monkeypatch):
    monkeypatch.setattr(keeper.CopyKeeper, "delete_garbage", do_nothing)


@pytest.mark.parametrize(
    "plant_defect",
    [
        omit_content_sync,
        omit_directory_sync,
        list_with_one_copy,
        delete_pending_files,
        omit_scrubbing,
        scrub_page_cache,
        trust_existing_copies,
        omit_deletion,
    ],
)
def test_seeds_find_a_planted_defect(tmp_path, monkeypatch, plant_defect):
    plant_defect(monkeypatch)
    assert any(run_seed(tmp_path, seed).violations for seed in range(50))
