"""What a worker tells other processes about the catalog's head, and the terms of its lease."""

import aiohttp
import msgspec

from splitrank.config.node import NodeAddress, NodeConfig

LEASE_SECONDS = 0.9  # A request that arrives this long after a withdrawal's commit has the withdrawal.
LOAD_TIMEOUT_SECONDS = 5.0  # How long requests wait for a renewal while the store works.
HEAD_REPORT_PATH = "/v2/nodes/head"
NO_READ_SECONDS = 1e9  # The age of a read that has not happened. JSON has no infinity.
_MAX_REPORT_BYTES = 8192


class HeadReport(msgspec.Struct, frozen=True, kw_only=True):
    # The worker's last read of the head. It is never another node's.
    withdrawal_revision: int
    age_seconds: float  # Since the read began.
    is_loaded: bool
    # Its node's last ReplicaRead, which it repeats while the first read is old.
    replica_revision: int = 0
    replica_age_seconds: float = 0.0
    member_names: tuple[str, ...] | None = None  # Release 0.5.0 omits this field and the later ones.
    voter_sets: tuple[tuple[str, ...], ...] = ()
    # For the node's lookups.
    outage_lease_seconds: float = 0.0  # The rest of the worker's lease, if no read has renewed it.
    served_revision: int = 0
    served_withdrawal_revision: int = 0


async def fetch_head_report(
    session: aiohttp.ClientSession, config: NodeConfig, node: NodeAddress, port: int
) -> HeadReport | None:
    """Return None without one. Release 0.4.0 sends none, and 0.5.0 none before its first read."""
    url = f"{config.gateway_scheme}://{node.host}:{port}{HEAD_REPORT_PATH}"
    try:
        async with session.get(url, allow_redirects=False) as response:
            content = await response.content.read(_MAX_REPORT_BYTES)
            return msgspec.json.decode(content, type=HeadReport) if response.ok else None
    except (aiohttp.ClientError, OSError, msgspec.DecodeError):
        return None
