"""The heads of the shard logs, relative to the version that last folded them."""

import asyncio
import logging
from collections.abc import Sequence

from splitrank.aggregation.log import Head, ShardLog
from splitrank.aggregation.version_records import VersionError, VersionRecord
from splitrank.config.aggregation import AggregationConfig
from splitrank.errors import SplitRankError
from splitrank.store.stores import Stores

logger = logging.getLogger(__name__)


def check_shard_count(settings: AggregationConfig, record: VersionRecord) -> None:
    if len(record.log_ends) != settings.shard_count:
        raise VersionError(
            f"aggregation.shard_count is {settings.shard_count}, but this cluster was created with "
            f"{len(record.log_ends)}; set it back"
        )


def check_head(head: Head, record: VersionRecord, shard: int) -> None:
    """Raise unless `head`, which was read after `record`, continues the log that `record` folded."""
    if head.epoch != record.epoch or head.sequence < record.log_ends[shard]:
        raise SplitRankError(
            f"shard {shard} is at batch {head.sequence} of epoch {head.epoch}, but version {record.version} "
            f"folded batch {record.log_ends[shard]} of epoch {record.epoch}; finish the restore if one "
            "is in progress, and otherwise check the store groups in this node's configuration"
        )


async def read_heads(
    stores: Stores, parent: VersionRecord, timeout: float | None = None
) -> list[Head | None]:
    """Return each shard's head, or None for a shard that is unavailable."""

    async def read_head(shard: int) -> Head | None:
        try:
            async with asyncio.timeout(timeout):
                head = await ShardLog(stores, shard).read_head()
            check_head(head, parent, shard)
        except TimeoutError:
            return None
        except SplitRankError as error:
            logger.warning("shard %d is unavailable: %s", shard, error)
            return None
        return head

    return await asyncio.gather(*map(read_head, range(len(parent.log_ends))))


def count_pending_uploads(heads: Sequence[Head | None], parent: VersionRecord) -> int:
    return sum(
        head.upload_count - count for head, count in zip(heads, parent.upload_counts, strict=True) if head
    )
