from unittest.mock import AsyncMock, Mock

from fixtures.aggregation import open_harness
from splitrank.admin.reports import NodeReport
from splitrank.cluster import announcer
from splitrank.cluster.announcer import NodeAnnouncer
from splitrank.membership.probes import GatewayHealth, NodeState


async def test_gateway_that_sheds_its_probe_is_ready_while_it_answers_syncs(tmp_path, monkeypatch):
    answers = [GatewayHealth(NodeState.READY), None, None]
    monkeypatch.setattr(announcer, "probe_gateway", AsyncMock(side_effect=answers))
    async with open_harness(tmp_path) as harness:
        node = NodeAnnouncer(harness.config, harness.stores.control, Mock(list_stalled_roles=list))
        harness.exit_stack.push_async_callback(node.aclose)
        for sync_rate, is_ready in [(0.0, True), (5000.0, True), (0.0, False)]:
            node.record_report(NodeReport(sync_rates={"personalized": sync_rate}, utilization=1.0))
            await node.announce_node()
            await node.membership.poll_store()
            assert node.membership.is_ready(harness.config.name) == is_ready
