import pytest

from fixtures.cluster import create_items
from fixtures.http_client import HttpConnection
from fixtures.node_commands import offset_node_clock, run_node_command
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.privacy.counters import CounterSubject, TileOutcome, encode_counter
from splitrank.protocol.messages import UPLOADS_PATH, UploadKind, UploadRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message

CLOCK_OFFSET_SECONDS = 2 * 86400


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a publisher dates the counters' totals by its own clock"
)
async def test_report_has_the_counters_that_a_node_with_a_wrong_clock_folded(tmp_path):
    settings = {"aggregation": {"buffer_size": 1, "min_publish_interval_seconds": 1000}}
    cluster = LocalCluster.create(tmp_path, node_count=3, settings=settings)
    command_node, _, publishing_node = cluster.nodes
    offset_node_clock(publishing_node, CLOCK_OFFSET_SECONDS)
    # With equal intervals, any node may publish the version.
    config_text = publishing_node.config_path.read_text()
    publishing_node.config_path.write_text(config_text.replace("seconds = 1000", "seconds = 1"))
    async with cluster, open_operator(cluster.config) as operator:
        await operator.import_catalog(create_items())
        await cluster.wait_until_ready()
        await operator.feed.set_metrics(fraction=0.1)
        payload = encode_counter(TileOutcome.SHOWN, CounterSubject(False, 0, True, b""))
        token = parse_token(operator.issue_token("phone"))
        body = encode_message(UploadRequest(token, bytes(range(16)), 1, UploadKind.COUNTER, payload))

        async def is_acknowledged():
            connection = await HttpConnection.open(cluster.config.address.gateway_port)
            response = await connection.send_request(UPLOADS_PATH, body)
            connection.close()
            return response.status == 200

        async def is_counted():
            return await operator.get_latest_version() > 1

        await wait_until(is_acknowledged)
        await wait_until(is_counted)

        report = await run_node_command(command_node, "metrics", "report")

    assert report["counter_count"] == 1
