"""The state of the shard logs and their aggregators, for the operator."""

import asyncio

import msgspec

from splitrank.aggregation.heads import read_heads
from splitrank.aggregation.transport import (
    CONNECTION_ERRORS,
    WARM_AGGREGATOR_COUNT,
    AggregatorConnector,
    AppendRequest,
    Channel,
    describe_failure,
    list_aggregators,
)
from splitrank.aggregation.uploads import UploadTable
from splitrank.aggregation.version_records import read_latest_record
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.errors import SplitRankError
from splitrank.store.stores import Stores

_PROBE_TIMEOUT_SECONDS = 3.0
_PROBE_RETRY_SECONDS = 0.2


class ShardStatus(msgspec.Struct, frozen=True, kw_only=True):
    shard: int
    is_available: bool
    upload_count: int  # Acknowledged since the cluster was created.
    pending_upload_count: int  # Acknowledged and not yet folded; 0 if the shard is unavailable.
    staleness_floor: int
    expiry_floor: int


async def get_shard_statuses(stores: Stores, timeout: float | None = None) -> list[ShardStatus]:
    """Return an empty list until the first version is published."""
    if (record := await read_latest_record(stores.control)) is None:
        return []
    heads = await read_heads(stores, record, timeout)
    return [
        ShardStatus(
            shard=shard,
            is_available=head is not None,
            upload_count=head.upload_count if head else folded_count,
            pending_upload_count=head.upload_count - folded_count if head else 0,
            staleness_floor=record.staleness_floor,
            expiry_floor=record.expiry_floor,
        )
        for shard, (head, folded_count) in enumerate(zip(heads, record.upload_counts, strict=True))
    ]


async def _probe_aggregator(connector: AggregatorConnector, node: NodeAddress, request: AppendRequest) -> str:
    """Return why the aggregator cannot append, or an empty string."""
    channel, cause = Channel(lambda: connector.open_streams(node)), ""
    try:
        async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
            while cause := str((await channel.exchange_messages(request)).error):
                await asyncio.sleep(_PROBE_RETRY_SECONDS)
    except CONNECTION_ERRORS as error:
        cause = cause or str(describe_failure(error).error)
    finally:
        channel.close()
    return cause and f"the aggregator of shard {request.shard} on {node.name} cannot append: {cause}"


async def check_aggregators(config: NodeConfig, stores: Stores) -> None:
    """Raise unless each shard's warm aggregators can append. Without a version, they have nothing to load."""
    if await read_latest_record(stores.control) is None:
        return
    connector, shard_count = AggregatorConnector(config), config.aggregation.shard_count
    probes = [
        _probe_aggregator(connector, node, AppendRequest(shard, shard_count, UploadTable(b"", [])))
        for shard in range(shard_count)
        for node in list_aggregators(config, shard)[:WARM_AGGREGATOR_COUNT]
    ]
    if causes := list(filter(None, await asyncio.gather(*probes))):
        raise SplitRankError(f"stop no node, because {causes[0]}")
