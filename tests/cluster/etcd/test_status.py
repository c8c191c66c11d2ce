"""A member counts as voting only while another node could really stop."""

import asyncio
import sys
from pathlib import Path

import pytest

from fixtures.etcd import EtcdCluster
from fixtures.waiting import wait_until
from splitrank.cluster.etcd.decision_table import GroupMember, MemberReport
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.etcd.status import check_group, fetch_member_statuses, is_node_voting
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.membership.placement import get_client_url
from splitrank.store.etcd_client import MemberConnection


def create_report(state: str, names: str) -> MemberReport:
    return MemberReport(state=state, members=tuple(GroupMember(name, ord(name), True) for name in names))


@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        ([("leader", "ABC"), ("follower", "ABC"), ("follower", "ABC")], [True, True, True]),
        ([("leader", "AB"), ("follower", "AB"), ("follower", "ABC")], [True, True, False]),
        ([("leader", "A"), ("leader", "ABC"), ("follower", "ABC")], [False, False, False]),
    ],
    ids=["healthy", "removed during a pause", "two groups"],
)
async def test_members_must_agree_with_one_leader(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, reports: list[tuple[str, str]], expected: list[bool]
) -> None:
    async def fetch_reports(*_: object, **__: object) -> dict[str, MemberReport]:
        return {name: create_report(*fields) for name, fields in zip("ABC", reports, strict=True)}

    monkeypatch.setattr(ReportClient, "fetch_reports", fetch_reports)
    statuses = await fetch_member_statuses(LocalCluster.create(tmp_path, node_count=3).config)
    assert [status.is_voting for status in statuses] == expected


@pytest.mark.slow
async def test_member_that_gives_its_status_but_applies_no_write_does_not_vote(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """This is how etcd behaves while its disk is stalled."""
    commit_probe = MemberConnection.commit_probe

    async def stall_probe(member: MemberConnection) -> None:
        await (asyncio.Future() if member.url == get_client_url(config.address, 0) else commit_probe(member))

    async def is_reported() -> bool:
        return not await is_node_voting(config)

    async with EtcdCluster(tmp_path) as cluster:
        config = cluster.configs[(await cluster.find_leader() + 1) % 3]
        with monkeypatch.context() as patch:
            patch.setattr(MemberConnection, "commit_probe", stall_probe)
            await wait_until(is_reported)
            with pytest.raises(SplitRankError, match="does not commit writes"):
                await check_group(config, 0)
        await wait_until(lambda: is_node_voting(config))
        await check_group(config, 0)


@pytest.mark.slow
async def test_status_command_fails_while_an_external_etcd_is_down(tmp_path: Path) -> None:
    async def run_status_command() -> int:
        arguments = ("-m", "splitrank", "store", "status", "--config", str(node.config_path))
        return await (await asyncio.create_subprocess_exec(sys.executable, *arguments)).wait()

    async with EtcdCluster(tmp_path / "external", node_count=1) as external:
        settings = {
            "external_endpoints": [get_client_url(external.configs[0].address, 0)],
            "external_tls_directory": str(external.configs[0].secrets_directory),
        }
        node = LocalCluster.create(tmp_path / "nodes", node_count=3, settings={"store": settings}).nodes[0]
        assert await run_status_command() == 0
        await external.kill(0)
        assert await run_status_command() == 1
