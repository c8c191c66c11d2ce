"""The state of the shard logs, for the operator."""

import msgspec

from splitrank.aggregation.heads import read_heads
from splitrank.aggregation.version_records import read_latest_record
from splitrank.store.stores import Stores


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
