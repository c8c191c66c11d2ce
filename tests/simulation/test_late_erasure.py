"""A restore on a node that was down during an erasure, which only another node's secrets list."""

import asyncio
import contextlib
import shutil

import pytest

from fixtures.cluster import create_items
from splitrank.access.revocations import compute_device_ids
from splitrank.admin import epochs
from splitrank.admin.operator import open_operator
from splitrank.runtime.secrets import SecretFiles
from splitrank.simulation.virtual.machines import VirtualFaults
from splitrank.store.interface import get_prefix_range
from tests.admin.test_lost_files import send_upload

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]


async def test_erasure_that_arrives_after_the_restore_is_repeated_once(tmp_path, monkeypatch):
    async def list_identified_numbers():
        entries = await operator.stores.control.get_range(*get_prefix_range("shards/"), 1000)
        content = b"".join(value for _, value in entries)
        return [number for number in (1, 2, 3) if min(compute_device_ids([f"device-{number}"])) in content]

    async def count_repetition(*arguments):
        await repeat_erasures(*arguments)
        repetitions.append(arguments)

    repeat_erasures, repetitions = epochs.repeat_erasures, []
    monkeypatch.setattr(epochs, "repeat_erasures", count_repetition)
    settings = {"gateway": {"worker_count": 1}}
    async with (
        VirtualFaults(tmp_path / "cluster", node_count=3, kinds=(), settings=settings) as faults,
        open_operator(faults.cluster.config) as operator,
    ):
        directories = [
            SecretFiles(node.config.secrets_directory).access_directory for node in faults.cluster.nodes
        ]
        await operator.import_catalog(create_items(20))
        for number in (1, 2, 3):
            await send_upload(operator, number, 1)
        restore_backup = await faults.procedures.back_up_store()
        await operator.erase_devices(["device-1"])
        shutil.copytree(directories[0], tmp_path / "outdated")
        await operator.erase_devices(["device-2"])
        shutil.copytree(directories[0], tmp_path / "current")
        async with contextlib.AsyncExitStack() as stack:
            for machine, directory in zip(faults.machines, directories, strict=True):
                await stack.enter_async_context(machine.keep_stopped())
                machine.erase_disk()
                shutil.rmtree(directory, ignore_errors=True)
                shutil.copytree(tmp_path / "outdated", directory)
        await faults.procedures.wait_for_store()
        await restore_backup()
        assert await list_identified_numbers() == [2, 3]
        repetitions.clear()

        async with faults.machines[2].keep_stopped():
            shutil.copytree(tmp_path / "current", directories[2], dirs_exist_ok=True)
        await asyncio.sleep(20)
        assert await list_identified_numbers() == [3]
        await operator.erase_devices(["device-3"])
        await asyncio.sleep(20)
        assert len(repetitions) == 1
