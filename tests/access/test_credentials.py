import asyncio

import pytest

from fixtures.admin import fetch_status_code
from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.access.credentials import Scope
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError

pytestmark = pytest.mark.slow


async def wait_for_status_code(nodes, path, secret, expected_code):
    async def has_expected_code():
        return {await fetch_status_code(node, path, secret) for node in nodes} == {expected_code}

    await wait_until(has_expected_code)


async def test_revocation_reaches_every_node_and_outlasts_a_restart_without_a_quorum(tmp_path):
    async with run_cluster(tmp_path, node_count=3) as (cluster, operator):
        kept, revoked = [(await operator.create_credential(name, [Scope.METRICS])).secret for name in "ab"]
        admin = cluster.secret_files.admin_credential.read_text()
        for secret in (admin, kept, revoked):
            await wait_for_status_code(cluster.nodes, "/metrics", secret, 200)
        for name, secret in (("b", revoked), ("admin", admin)):
            await operator.revoke_credential(name)
            await wait_for_status_code(cluster.nodes, "/metrics", secret, 401)

        await asyncio.gather(*(node.kill() for node in cluster.nodes))
        assert not any(kept.encode() in path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())
        await cluster.nodes[0].start()
        for path in ("/metrics", "/"):
            await wait_for_status_code(cluster.nodes[:1], path, kept, 200)
            assert [await fetch_status_code(cluster.nodes[0], path, each) for each in (revoked, admin)] == [
                401,
                401,
            ]


async def test_concurrent_creations_are_all_kept_up_to_the_limit(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.access.credentials.MAX_CREDENTIAL_COUNT", 4)
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await asyncio.gather(*(operator.create_credential(name, [Scope.TOKENS]) for name in "abc"))
        for name, scopes, cause in [
            ("a", Scope, "exists"),
            ("d", Scope, "at most 4"),
            ("", Scope, "name"),
            ("d", [], "scopes"),
        ]:
            with pytest.raises(SplitRankError, match=cause):
                await operator.create_credential(name, list(scopes))
        assert sorted(each.name for each in await operator.list_credentials()) == ["a", "admin", "b", "c"]
