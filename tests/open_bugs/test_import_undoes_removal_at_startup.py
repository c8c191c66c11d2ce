"""An import takes its position when it registers, which is about a second after its process has started."""

import asyncio
import sys
from pathlib import Path

import pytest

from fixtures.running_shop import run_shop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="no protocol orders a process's start"),
]

CATALOG = "item_id,title,price\nhat,Hat,40\nsofa,Sofa,900\n"


async def test_removal_after_the_start_of_an_import_wins(tmp_path):
    (path := tmp_path / "export.csv").write_text(CATALOG)
    async with run_shop(tmp_path) as shop:
        await shop.import_file(CATALOG)
        process = await asyncio.create_subprocess_exec(
            *("sh", "-c", 'read -r _ && exec "$@"', "sh", Path(sys.executable).with_name("splitrank")),
            *("catalog", "import", path, "--config", shop.cluster.nodes[0].config_path),
            stdin=asyncio.subprocess.PIPE,
        )
        await shop.operator.apply_catalog_changes(removed_item_ids=["hat"])
        await process.communicate(b"\n")  # The shell stands for a slow start of Python.
        if process.returncode:
            raise RuntimeError(f"the import exited with status {process.returncode}")
        assert not await shop.operator.catalog.find_items(["hat"])
