"""The `[gateway]` table."""

import math
from typing import Annotated

import msgspec

from splitrank.config.section import PositiveFloat, PositiveInt, Section

_CONNECTIONS_PER_CORE = 60_000
_MAX_WORKERS_PER_CORE = 3


class GatewayConfig(Section, frozen=True):
    worker_count: PositiveInt | None = None  # Default: see `get_worker_count`.
    # Added to the workers' nice value, so that saturated gateways do not starve etcd and the aggregator.
    # `cluster init` sets 10. It is 0 otherwise, because on a shared machine every other program would take
    # precedence too. See journal/scaling.md.
    niceness: Annotated[int, msgspec.Meta(ge=0, le=19)] = 0
    tls_enabled: bool = True  # Turn off only behind a TLS-terminating load balancer, or on loopback.
    # If set, responses list this URL instead of the live nodes.
    load_balancer_url: Annotated[str, msgspec.Meta(pattern=r"^(https?://[^/\s]+)?$")] = ""
    sync_interval_seconds: Annotated[float, msgspec.Meta(gt=0, le=86400)] = 60.0
    idle_timeout_seconds: PositiveFloat = 150.0  # Wall time. Above the sync interval, it saves handshakes.
    max_connections: PositiveInt = 100_000  # For each worker; also bounded by its open-file limit.
    device_request_limit: PositiveInt = 100  # For each device and worker, in 10 s of wall time.

    def get_worker_count(self, core_count: int, open_file_limit: int) -> int:
        """Default to one worker a core, or to several if one cannot hold a core's connections."""
        workers_per_core = 1
        if not self.load_balancer_url:
            workers_per_core = min(math.ceil(_CONNECTIONS_PER_CORE / open_file_limit), _MAX_WORKERS_PER_CORE)
        return self.worker_count or core_count * workers_per_core
