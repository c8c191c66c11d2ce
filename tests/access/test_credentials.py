import asyncio

import pytest

from fixtures.admin import fetch_status_code
from fixtures.aggregation import erase_stores
from fixtures.cluster import create_items, run_cluster
from fixtures.waiting import wait_until
from splitrank.access.credentials import Scope
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.runtime.secrets import SecretFiles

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
        records = operator.get_access_records(operator.stores)
        record = await records.read_record("credentials")
        await wait_until(lambda: records.load_copy("credentials") == record)

        await asyncio.gather(*(node.kill() for node in cluster.nodes))
        assert not any(kept.encode() in path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())
        await cluster.nodes[0].start()
        for path in ("/metrics", "/"):
            await wait_for_status_code(cluster.nodes[:1], path, kept, 200)
            assert [await fetch_status_code(cluster.nodes[0], path, each) for each in (revoked, admin)] == [
                401,
                401,
            ]


@pytest.mark.parametrize(
    ("has_copy", "expected_names"), [(True, ["admin", "new"]), (False, ["admin", "old"])]
)
async def test_restore_prefers_the_copy_of_the_node_to_the_backup(tmp_path, has_copy, expected_names):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items(20))
        await operator.create_credential("old", [Scope.CATALOG])
        await create_backup(operator, tmp_path / "backup", lambda *_: None)
        await operator.revoke_credential("old")
        await operator.create_credential("new", [Scope.CATALOG])
        await operator.get_access_records(operator.stores).reconcile_copies()
        copy_path = SecretFiles(operator.config.secrets_directory).access_directory / "credentials"
        if not has_copy:
            copy_path.write_bytes(b"corrupt")
        await erase_stores(operator.stores)
        await restore_backup(operator, tmp_path / "backup", 100, lambda *_: None)
        copy_path.unlink()
        assert [credential.name for credential in await operator.list_credentials()] == expected_names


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
