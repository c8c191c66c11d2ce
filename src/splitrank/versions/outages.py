"""How much of a trial's round the cluster spent refusing uploads.

Attackers can vote at any time, but an honest device only after a session. So after a long outage,
they have more than their share of the votes. See journal/bug-outage-decides-trial.md.
"""

from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.aggregation.heads import read_heads
from splitrank.config.node import NodeConfig
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.protocol.framing import Message
from splitrank.store.interface import StoreReader
from splitrank.store.quota import UPLOAD_QUOTA_SHARE
from splitrank.store.stores import Stores
from splitrank.versions.lineage import Version, read_parent

_OUTAGE_KEY = "versions/outage"
_SAMPLES_PER_ROUND = 96
_MAX_FAILED_SAMPLE_COUNT = 8  # The gate tolerates missing a sixth of the votes: a twelfth of a day, at peak.


class Outage(Message, frozen=True):
    round_version: int
    failed_sample_count: int


async def _read_failed_sample_count(store: StoreReader, round_version: int) -> int:
    value = await store.get_value(_OUTAGE_KEY)
    outage = None if value is None else decode_versioned(value, Outage)
    return outage.failed_sample_count if outage and outage.round_version == round_version else 0


async def is_round_interrupted(store: StoreReader, round_version: int) -> bool:
    return await _read_failed_sample_count(store, round_version) > _MAX_FAILED_SAMPLE_COUNT


async def _is_refusing_uploads(config: NodeConfig, stores: Stores, parent: Version) -> bool:
    await (membership := MembershipFollower(config, stores.control)).poll_store()
    live_names = [node.name for node in membership.list_nodes() if membership.is_alive(node.name)]
    if not membership.controls.is_training_enabled:
        return True
    if live_names and not any(map(membership.is_ready, live_names)):
        return True
    heads = await read_heads(stores, parent.record)
    for shard, head in enumerate(heads):
        if head is None or await stores.get_shard_store(shard).get_usage_fraction() >= UPLOAD_QUOTA_SHARE:
            return True
    return False


async def record_outage(config: NodeConfig, stores: Stores, start_time: float, end_time: float) -> None:
    """Take the samples that are due between two cluster times. Only the clock's driver calls this."""
    interval = config.aggregation.comparison_round_seconds / _SAMPLES_PER_ROUND
    if not (sample_count := int(end_time // interval - start_time // interval)):
        return
    parent = await read_parent(config.aggregation, stores.control)
    if parent.manifest.model.candidate_weights and await _is_refusing_uploads(config, stores, parent):
        round_version = parent.manifest.training.validation.round_version
        sample_count += await _read_failed_sample_count(stores.control, round_version)
        outage = Outage(round_version, sample_count)
        await stores.control.commit(expected={}, puts={_OUTAGE_KEY: encode_versioned(outage)})
