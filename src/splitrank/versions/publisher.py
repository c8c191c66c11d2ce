"""The loop that publishes a version when one is due. Every node runs it."""

import asyncio
import contextlib
import logging

from splitrank.aggregation import metrics
from splitrank.aggregation.heads import count_pending_uploads, read_heads
from splitrank.config.aggregation import AggregationConfig
from splitrank.config.node import NodeConfig
from splitrank.errors import SplitRankError
from splitrank.model.shapes import DEFAULT_SHAPE
from splitrank.store.fencing import fence_store
from splitrank.store.leases import yield_to_holder
from splitrank.store.stores import Stores
from splitrank.versions.clock import ClockDriver
from splitrank.versions.folding import ValidatorLoader, fold_logs
from splitrank.versions.lineage import (
    Draft,
    commit_version,
    create_reshaped_manifest,
    has_aged_uploads,
    read_parent,
    require_manifest_readers,
)
from splitrank.versions.outages import record_outage
from splitrank.versions.precedence import RELEASE_LEASE_KEY
from splitrank.versions.validation_records import BackgroundValidatorLoader, load_validator

logger = logging.getLogger(__name__)

_TICKS_PER_INTERVAL = 10
_MIN_TICK_SECONDS = 0.05
_MAX_TICK_SECONDS = 2.0


def compute_required_count(settings: AggregationConfig, age_seconds: float) -> int | None:
    """Return the upload count at which a version of `age_seconds` is superseded; None if it is too new."""
    if age_seconds < settings.min_publish_interval_seconds:
        return None
    if age_seconds < settings.max_publish_interval_seconds:
        return settings.buffer_size
    # Floors and quotas advance only with a version, so an idle or full cluster publishes empty ones.
    return 1 if age_seconds < settings.staleness_limit_seconds else 0


async def publish_if_due(
    settings: AggregationConfig,
    stores: Stores,
    cluster_time: float,
    clock: ClockDriver | None = None,
    loader: ValidatorLoader = load_validator,
) -> bool:
    """Return False if a shard was unavailable."""
    parent = await read_parent(settings, stores.control)
    if parent.manifest.shape != DEFAULT_SHAPE:  # It has the shape of an earlier release.
        manifest = create_reshaped_manifest(settings, parent.manifest, DEFAULT_SHAPE)
        await commit_version(
            settings, stores.control, Draft(manifest, parent.record.upload_counts), parent.record
        )
        return True
    required_count = compute_required_count(settings, cluster_time - parent.record.cluster_time)
    if required_count is None:
        return True
    heads = await read_heads(stores, parent.record)
    pending_count = count_pending_uploads(heads, parent.record)
    if (
        not pending_count
        and cluster_time - parent.record.cluster_time >= settings.max_publish_interval_seconds
        and await has_aged_uploads(settings, stores.control, parent.record, cluster_time)
    ):
        required_count = 0
    if pending_count >= required_count:
        with metrics.FOLD_SECONDS.time():
            draft = await fold_logs(settings, stores, parent, heads, loader)
        if draft.manifest.tallies or not required_count:
            if clock:  # A publication discards the time since the last advance.
                await clock.advance_clock()
            await commit_version(settings, stores.control, draft, parent.record)
    return None not in heads


async def run_publisher(config: NodeConfig, stores: Stores) -> None:
    """Only the process that advanced the clock folds. That saves work; safety does not depend on it."""
    with contextlib.closing(BackgroundValidatorLoader()) as loader:
        await _publish_versions(config, stores, loader.load_validator)


async def _publish_versions(config: NodeConfig, stores: Stores, loader: ValidatorLoader) -> None:
    tick_seconds = config.aggregation.min_publish_interval_seconds / config.time_scale / _TICKS_PER_INTERVAL
    tick_seconds = min(max(tick_seconds, _MIN_TICK_SECONDS), _MAX_TICK_SECONDS)
    is_failing = False
    while True:
        try:
            fenced_stores = stores.replace_control(await fence_store(stores.control))
            await require_manifest_readers(stores.control)  # Leaves the clock to the outdated nodes.
            clock = ClockDriver(fenced_stores.control, config.time_scale)
            while True:
                await yield_to_holder(fenced_stores.control, RELEASE_LEASE_KEY)
                if (cluster_time := await clock.advance_clock()) is not None:
                    await record_outage(config, fenced_stores, clock.previous_time, cluster_time)
                    if not await publish_if_due(
                        config.aggregation, fenced_stores, cluster_time, clock, loader
                    ):
                        await asyncio.sleep(2 * tick_seconds)  # Another node may reach every shard.
                    await clock.observe_clock()
                    # A publication advances the clock by the duration of its fold.
                    await record_outage(config, fenced_stores, cluster_time, clock.latest_time)
                is_failing = False
                await asyncio.sleep(tick_seconds)
        except SplitRankError as error:
            if not is_failing:
                logger.warning("cannot publish: %s", error)
            is_failing = True
        await asyncio.sleep(tick_seconds)
