"""A moving sum of the item reports in the upload logs.

It is kept in memory only. A process that takes over starts from the latest version, and the offsets that its
predecessor stored stay in use until it has enough reports of its own.
"""

import asyncio
import logging

import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.log import MissingBatchError, ShardLog
from splitrank.aggregation.sums import group_uploads
from splitrank.aggregation.uploads import UploadTable
from splitrank.aggregation.version_records import RecordCache
from splitrank.model.shapes import has_item_reports
from splitrank.privacy.codebook import compute_codebook_scale
from splitrank.privacy.item_codes import ItemSketch
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.versions import Manifest
from splitrank.store.stores import Stores

logger = logging.getLogger(__name__)


class ItemReportReader:
    def __init__(self, stores: Stores, manifest: Manifest) -> None:
        self.epoch = manifest.epoch
        self.report_count = 0
        self._stores = stores
        self._records = RecordCache(stores.control)
        self._log_ends = list(manifest.log_ends)
        self._sketch = ItemSketch()
        self._sums = np.zeros(1, np.float32)
        self._variance = 0.0

    async def read_reports(self, manifest: Manifest) -> None:
        """Add the uploads that were folded since the last call, up to `manifest`."""
        for shard, through in enumerate(manifest.log_ends):
            log = ShardLog(self._stores, shard)
            try:
                async for segment in log.read_segments(self._log_ends[shard], through):
                    self._log_ends[shard] = segment.last_sequence
                    await self._add_uploads(segment.uploads)
            except MissingBatchError as error:
                logger.warning("skipping item reports: %s", error)
                self._log_ends[shard] = through

    async def _add_uploads(self, uploads: UploadTable) -> None:
        for (base_version, kind), group in group_uploads(uploads).items():
            base = await self._records.require_record(base_version)
            if kind == UploadKind.DELTA and has_item_reports(base.shape, base.privacy):
                self._sketch.add_uploads(group, base_version, compute_codebook_scale(base.privacy.epsilon))
                self.report_count += len(group)
        await asyncio.sleep(0)

    def compute_z_scores(self, decay: float) -> NDArray[np.float32]:
        """Return each key's sum in standard deviations of the noise. `decay` scales the earlier sums."""
        sketch, self._sketch = self._sketch, ItemSketch()
        sums = sketch.compute_sums()
        sums += decay * self._sums
        self._sums, self._variance = sums, decay**2 * self._variance + sketch.variance
        return sums / np.float32(self._variance**0.5 or 1)
