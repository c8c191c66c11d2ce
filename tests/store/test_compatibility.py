"""No writer commits a format that a registered node of an earlier release cannot read."""

import msgspec
import pytest

from fixtures.admin import serve_api
from fixtures.catalog import create_item, create_items
from splitrank.admin.operator import open_operator
from splitrank.catalog.head import HEAD_KEY, encode_head, read_head
from splitrank.cluster.launcher import LocalCluster
from splitrank.membership.heartbeats import Heartbeat, get_heartbeat_key, send_heartbeat
from splitrank.store.compatibility import OWN_FORMAT, ClusterFormat, read_cluster_format
from splitrank.store.interface import StoreUnavailableError

REGIONS = ["DE", "FR", "IT", "ES", "NL", "BE", "AT", "PL", "SE"]


@pytest.fixture
async def operator(tmp_path):
    """A catalog of format 4, in a cluster whose node `outdated` runs release 0.2.0."""
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        store = operator.stores.control
        await operator.import_catalog(create_items(50))
        head = msgspec.structs.replace(await read_head(store), format_version=4)
        heartbeat = msgspec.msgpack.encode(Heartbeat(0.0, True, protocol_version=2))
        await store.commit(
            expected={}, puts={HEAD_KEY: encode_head(head), get_heartbeat_key("outdated"): heartbeat}
        )
        yield operator


async def read_formatted_records(store):
    values = [await store.get_value(key) for key in ("versions/latest", "access/revisions")]
    return (await read_head(store)).format_version, values


@pytest.mark.parametrize(
    "write_format",
    [
        lambda operator: operator.publish(),
        lambda operator: operator.set_recalls(["item-1"], is_recalled=True),
        lambda operator: operator.import_catalog([*create_items(40), create_item(40, skus=("A-1",))]),
        lambda operator: operator.revoke_devices(["stolen"]),
    ],
    ids=["publish", "recall", "import", "revoke"],
)
async def test_new_format_is_refused_until_every_node_is_upgraded(operator, write_format):
    store = operator.stores.control
    records = await read_formatted_records(store)
    with pytest.raises(StoreUnavailableError, match="earlier release on outdated"):
        await write_format(operator)
    assert await read_formatted_records(store) == records
    await send_heartbeat(store, "outdated", is_ready=True)
    await write_format(operator)
    assert await read_formatted_records(store) != records


async def test_backend_gets_a_retryable_status_only_for_a_new_field(operator):
    async with serve_api(operator) as client:
        for fields, expected_status in [({"skus": ["A-1"]}, 503), ({"price": "5.00"}, 200)]:
            change = {"upserts": [{"item_id": "item-1", **fields}]}
            assert (await client.post("/v1/catalog/changes", json=change)).status == expected_status
    assert (await read_head(operator.stores.control)).format_version == 4


async def test_regional_plans_are_retired_only_after_the_upgrade(operator, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.plans._MAX_PLAN_COUNT", len(REGIONS))
    async with serve_api(operator) as client:
        for offers in ({region: {"available": True} for region in REGIONS}, None):
            change = {"upserts": [{"item_id": "item-1", "available": False, "offers": offers}]}
            assert (await client.post("/v1/catalog/changes", json=change)).status == 200
            assert (await operator.catalog.plan_libraries()).format_version == 4
    await send_heartbeat(operator.stores.control, "outdated", is_ready=True)
    await operator.catalog.plan_libraries()
    head, view = await operator.catalog.load_view()
    assert (head.format_version, view.planned_regions) == (5, {""})


async def test_cluster_format_is_that_of_the_earliest_registered_release(operator):
    store = operator.stores.control
    await send_heartbeat(store, "current", is_ready=True)
    expected_formats = {
        2: ClusterFormat.EARLIER,
        3: ClusterFormat.RELEASE_0_3,
        5: ClusterFormat.RELEASE_0_4,
        99: OWN_FORMAT,
    }
    for version, expected in expected_formats.items():
        heartbeat = msgspec.msgpack.encode(Heartbeat(0.0, True, protocol_version=version))
        await store.commit(expected={}, puts={get_heartbeat_key("outdated"): heartbeat})
        assert await read_cluster_format(store) is expected
