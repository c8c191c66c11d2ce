"""Makes a seed's few uploads fill files and runs, damages those runs, and repeats old uploads."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Iterator
from random import Random
from typing import NamedTuple, NoReturn

from splitrank.aggregation import filer, shard
from splitrank.aggregation.index import fingerprints, planning
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.transport import (
    CONNECTION_ERRORS,
    WARM_AGGREGATOR_COUNT,
    AggregatorConnector,
    AppendRequest,
    Channel,
    list_aggregators,
)
from splitrank.aggregation.uploads import ERASED_KIND, UploadTable, concatenate_tables
from splitrank.aggregation.verdicts import UploadStatus
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.simulation.scenarios.file_faults import damage_copy, override_attribute
from splitrank.simulation.scenarios.ledger import Ledger
from splitrank.store.fencing import FencedStore
from splitrank.store.stores import Stores

_ROUND_SECONDS = 1.0
_TIMEOUT_SECONDS = 2.0
_REPEATED_COUNT = 4

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def draw_index_limits(rng: Random) -> Iterator[None]:
    """Short fingerprints make every path of verification common."""
    values = [
        (shard, "_REWRITES_INTERVAL_SECONDS", rng.choice((0.5, 1.0, 5.0))),
        (filer, "_TAKEOVER_SECONDS", rng.choice((0.0, 3.0))),
        (filer, "_RETRY_SECONDS", 1.0),
        (filer, "_UNFOLDED_RETRY_SECONDS", 3.0),
        (planning, "_MIN_RUN_COUNT", rng.choice((1, 3, 12))),
        (fingerprints, "FINGERPRINT_MASK", rng.choice((0, 0x1002, 0xFFFFFF))),
    ]
    with contextlib.ExitStack() as stack:
        for owner, name, value in values:
            stack.enter_context(override_attribute(owner, name, value))
        yield


def draw_file_bytes(rng: Random) -> int:
    """An upload has 41 bytes."""
    return rng.choice((1, 1, 1, 100))


class _LoggedUpload(NamedTuple):
    sequence: int
    upload: UploadTable


class UploadRepeater:
    """Repeats uploads that it has read from the logs, also after their erasure. None may be appended."""

    def __init__(
        self, cluster: LocalCluster, stores: Stores, ledger: Ledger, rng: Random, counts: Counter[str]
    ) -> None:
        self._cluster, self._stores, self._ledger, self._rng, self._counts = (
            cluster,
            stores,
            ledger,
            rng,
            counts,
        )
        self._uploads: dict[tuple[int, bytes], list[_LoggedUpload]] = {}  # By shard and incarnation.

    async def _read_uploads(self, log: ShardLog) -> list[_LoggedUpload]:
        await log.renew_fence()
        assert isinstance(log.store, FencedStore)
        uploads, head = (
            self._uploads.setdefault((log.shard, log.store.incarnation), []),
            await log.read_head(),
        )
        after = max(head.deleted_sequence, uploads[-1].sequence if uploads else 0)
        segments = [segment async for segment in log.read_segments(after, head.sequence)]
        await log.check_fence()
        for segment in segments:
            for sequence in range(segment.first_sequence, segment.last_sequence + 1):
                batch = segment.slice_batches(sequence - 1, sequence).uploads
                uploads += (
                    _LoggedUpload(sequence, batch.slice_rows(index, index + 1))
                    for index, kind in enumerate(batch.rows["kind"])
                    if kind != ERASED_KIND
                )
        return uploads

    async def _repeat_uploads(self, shard: int, max_count: int) -> None:
        config, log = self._cluster.config, ShardLog(self._stores, shard)
        if not (uploads := await self._read_uploads(log)):
            return
        repeated = self._rng.sample(uploads, min(len(uploads), max_count))
        node = self._rng.choice(list_aggregators(config, shard)[:WARM_AGGREGATOR_COUNT])
        table = concatenate_tables([each.upload for each in repeated])
        channel = Channel(lambda: AggregatorConnector(config).open_streams(node))
        try:
            reply = await channel.exchange_messages(
                AppendRequest(shard, config.aggregation.shard_count, table)
            )
        finally:
            channel.close()
        await log.check_fence()
        for expected, verdict, sequence in zip(repeated, reply.verdicts, reply.sequences, strict=False):
            self._counts[f"repeated upload {UploadStatus(verdict).name.lower()}"] += 1
            self._ledger.expect(
                "a logged upload keeps its batch",
                (verdict, sequence) == (UploadStatus.DUPLICATE, expected.sequence)
                or verdict in (UploadStatus.UNREADABLE, UploadStatus.EXPIRED),
                f"{node.name} answers {verdict} and {sequence} for an upload of batch {expected.sequence}",
            )

    async def repeat_uploads(self, max_count: int) -> None:
        for shard_index in range(self._cluster.config.aggregation.shard_count):
            with contextlib.suppress(SplitRankError, *CONNECTION_ERRORS):
                async with asyncio.timeout(_TIMEOUT_SECONDS):
                    await self._repeat_uploads(shard_index, max_count)

    def damage_run(self) -> None:
        """Runs count toward no limit of bad disks."""
        paths = sorted(self._rng.choice(self._cluster.nodes).config.data_directory.glob("index/*/*"))
        if paths := [path for path in paths if path.stat().st_size]:
            logger.info(
                "%s of the run %s", damage_copy(self._rng, path := self._rng.choice(paths)), path.name
            )
            self._counts["fault damaged_run"] += 1

    async def run(self, *, repeats_uploads: bool) -> NoReturn:
        """An epoch that loses uploads without expiring them would count a repetition that no device sent."""
        damage_probability = self._rng.choice((0, 0.1, 0.5))
        while True:
            await asyncio.sleep(_ROUND_SECONDS)
            if self._rng.random() < damage_probability:
                self.damage_run()
            if repeats_uploads:
                await self.repeat_uploads(_REPEATED_COUNT)

    async def check_uploads(self) -> None:
        """Call this once the cluster has healed."""
        await self.repeat_uploads(1000)
        for shard_index in range(self._cluster.config.aggregation.shard_count):
            self._counts["segment files"] += len(
                await ShardLog(self._stores, shard_index).files.list_files(0)
            )
