"""Waiting for the nodes to load a feature space before a version in it is published.

A gateway that lacks the space keeps serving the previous version, so it would answer `retry_elsewhere` to
every device that has the new one from another gateway.
"""

import asyncio
import contextlib
import logging

from splitrank.admin.reports import read_reports
from splitrank.config.node import NodeConfig
from splitrank.membership.heartbeats import HEARTBEAT_INTERVAL_SECONDS, MembershipFollower
from splitrank.store.interface import CorruptRecordError, Store, StoreUnavailableError

# A node with a wrong clock proves to be alive only by its next heartbeat.
_MIN_POLL_COUNT = 3

logger = logging.getLogger(__name__)


async def wait_for_preloading(
    config: NodeConfig, store: Store, feature_space: bytes, timeout_seconds: float
) -> None:
    """Return once every ready node has loaded `feature_space`, or after `timeout_seconds` with a warning."""
    membership = MembershipFollower(config, store)
    pending_names: list[str] = []
    poll_count = 0
    try:
        async with asyncio.timeout(timeout_seconds):
            while True:
                with contextlib.suppress(StoreUnavailableError, CorruptRecordError):
                    await membership.poll_store()
                    poll_count += 1
                    pending_names = [
                        name
                        for name, report in (await read_reports(store)).items()
                        if report.loaded_feature_spaces is not None
                        and feature_space.hex() not in report.loaded_feature_spaces
                        and (membership.is_ready(name) or poll_count < _MIN_POLL_COUNT)
                    ]
                    if not pending_names:
                        return
                await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)
    except TimeoutError:
        logger.warning(
            "publishing feature space %s, although %s did not report loading it within %.0f s",
            feature_space.hex(),
            ", ".join(pending_names) or "the nodes",
            timeout_seconds,
        )
