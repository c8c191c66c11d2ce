import aiohttp
import pytest

from fixtures.admin import create_headers
from fixtures.cluster import run_cluster
from fixtures.node_commands import run_node_command

# The default quota shows the same from 2,000 requests on, which take too long.
SETTINGS = {"store": {"quota_bytes": 1 << 30}}
REQUEST_COUNT = 300


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the change log keeps only a fifth of its entries for each API scope",
)
async def test_change_log_names_the_authors_of_the_last_10000_changes(tmp_path):
    async with run_cluster(tmp_path, settings=SETTINGS) as (cluster, _):
        await cluster.wait_until_listening()
        headers = create_headers(cluster.secret_files.admin_credential.read_text().strip())
        async with aiohttp.ClientSession(
            cluster.config.admin_url, headers=headers, raise_for_status=True
        ) as session:
            (await session.post("/v1/rollback", json={"version": 1})).release()
            for _ in range(REQUEST_COUNT):
                (await session.patch("/v1/switches", json={"is_training_enabled": True})).release()

        entries = await run_node_command(cluster.nodes[0], "changes", "--limit", 10_000)

    assert [entry["actor"] for entry in entries if entry["action"] == "rollback"] == ["credential:admin"]
