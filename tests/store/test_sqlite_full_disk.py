import resource
import subprocess
import sys
from pathlib import Path

from splitrank.store.sqlite import SqliteStore

READ_VALUE = """
import asyncio, pathlib, sys
from splitrank.store.sqlite import SqliteStore
print(asyncio.run(SqliteStore(pathlib.Path(sys.argv[1])).get_value("key")))
"""


async def test_store_opens_for_reads_while_its_files_cannot_grow(tmp_path: Path) -> None:
    async with SqliteStore(path := tmp_path / "store") as store:
        await store.commit(expected={}, puts={"key": b"value", "filler": bytes(100_000)})
        limit = path.with_name("store-wal").stat().st_size
        result = subprocess.run(
            [sys.executable, "-c", READ_VALUE, path],
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit, limit)),
            capture_output=True,
            text=True,
        )
    assert result.stdout == "b'value'\n", result.stderr
