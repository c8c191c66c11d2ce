import asyncio
import contextlib

import pytest

from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores
from splitrank.runtime.secrets import SecretFiles
from tests.simulation.test_resume import start_cluster


@pytest.mark.slow
@pytest.mark.virtual_time
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its files are those of a cluster that never grew"
)
async def test_first_node_acknowledges_no_write_on_an_image_from_before_the_growth(tmp_path):
    """journal/bug-minority-forms-a-group.md has the proof that no fix is possible."""
    async with (
        start_cluster(tmp_path, 1, backend="etcd") as (faults, _),
        contextlib.AsyncExitStack() as stops,
    ):
        first = faults.machines[0]
        async with first.roll_back_disk():
            for _ in range(2):
                await (await faults.procedures.add_store_machine(first, is_replacement=False)).start_if_due()
            await faults.procedures.wait_for_store()
            for machine in faults.machines[1:]:
                await stops.enter_async_context(machine.keep_stopped(is_silent=True))
            SecretFiles(first.node.config.secrets_directory).topology.unlink()
        await asyncio.sleep(15)
        is_acknowledged = False
        async with await open_stores(first.node.config) as stores:
            with contextlib.suppress(SplitRankError):
                is_acknowledged = await stores.control.commit(expected={}, puts={"key": b"value"})
    assert not is_acknowledged
