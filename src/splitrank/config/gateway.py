"""The `[gateway]` table."""

import math
from typing import Annotated

import msgspec

from splitrank.config.section import PositiveFloat, PositiveInt, Section
from splitrank.protocol.framing import UInt32
from splitrank.protocol.messages import Port, RetryParameters

# Most devices hold no connection. Three workers a core need 30% more CPU time than one.
# See journal/scale-run.md.
_CONNECTIONS_PER_CORE = 16_000
_MAX_WORKERS_PER_CORE = 3
_BULK_NICENESS_OFFSET = 9
_DEVICE_IDLE_TIMEOUT_SECONDS = 150.0
_PROXY_IDLE_TIMEOUT_SECONDS = (
    4200.0  # Google's balancer idles for 600 s, Envoy for 3,600, AWS's for up to 4,000.
)


class GatewayConfig(Section, frozen=True):
    worker_count: PositiveInt | None = None  # Default: see `get_worker_count`.
    # Added to the workers' nice value, so that saturated gateways do not starve etcd and the aggregator.
    # `cluster init` sets 10. It is 0 otherwise, because on a shared machine every other program would take
    # precedence too. See journal/scaling.md.
    niceness: Annotated[int, msgspec.Meta(ge=0, le=19)] = 0
    tls_enabled: bool = True  # Turn off only behind a TLS-terminating load balancer, or on loopback.
    datagrams_enabled: bool = True  # Turn off if no UDP can reach the gateways.
    # If set, responses list this URL instead of the live nodes.
    load_balancer_url: Annotated[str, msgspec.Meta(pattern=r"^(https?://[^/\s]+)?$")] = ""
    # Set it if datagrams arrive with the devices' own source addresses, which saves devices a round trip.
    load_balancer_preserves_addresses: bool = False
    # Waiting devices retry HTTPS at a port that gets only spare time, so new syncs are normal seconds after a
    # surge instead of minutes. A device uses it only after it has reached it. See journal/surge-backlog.md.
    retry_port_enabled: bool = True
    # Behind a load balancer, the URL that leads to that port. It replaces `retry_port_enabled`.
    load_balancer_retry_url: Annotated[str, msgspec.Meta(pattern=r"^(https?://[^/\s]+)?$")] = ""
    # These two are ignored. A file of release 0.2.0 may have them.
    load_balancer_first_slate_port: Port = 0
    load_balancer_background_port: Port = 0
    sync_interval_seconds: Annotated[float, msgspec.Meta(gt=0, le=86400)] = 60.0
    idle_timeout_seconds: PositiveFloat | None = None  # Wall time. Default: see `get_idle_timeout_seconds`.
    max_connections: PositiveInt = 100_000  # For each worker; also bounded by its open-file limit.
    device_request_limit: PositiveInt = 100  # Requests from one device to one worker, in 10 s of wall time.
    device_byte_limit: PositiveInt = 8 << 20  # Sync bytes from one worker to one device, in about 10 minutes.
    download_bytes_per_second: PositiveFloat = 100e6  # For each worker, of files that need no token.
    # A CDN or caching proxy whose origin is the gateways. Devices download packs from it.
    pack_url: Annotated[str, msgspec.Meta(pattern=r"^(https?://[!-~]+)?$", max_length=200)] = ""
    # Blocks of vectors in each response after a change of the feature space; by default 6. With 0, which is
    # the default with `pack_url`, devices download a pack over TLS instead. That saves each 110 datagrams,
    # but takes a worker a quarter more CPU time meanwhile. Use it where each packet is expensive, as in a
    # tunnel in user space. See journal/connection-cpu.md.
    refill_block_count: Annotated[int, msgspec.Meta(ge=0, le=32)] | None = None
    # Sent to devices; see RetryParameters in splitrank.proto for the bounds. 0 selects the SDK's default.
    initial_backoff_ms: UInt32 = 0
    max_backoff_ms: UInt32 = 0
    hedge_delay_ms: UInt32 = 0
    hedge_budget_percent: UInt32 = 0

    def __post_init__(self) -> None:
        if self.load_balancer_retry_url and not self.load_balancer_url:
            raise ValueError(
                f"load_balancer_retry_url = {self.load_balancer_retry_url!r} needs load_balancer_url"
            )

    @property
    def has_retry_port(self) -> bool:
        return bool(self.load_balancer_retry_url) if self.load_balancer_url else self.retry_port_enabled

    @property
    def are_addresses_hidden(self) -> bool:
        return bool(self.load_balancer_url) and not self.load_balancer_preserves_addresses

    @property
    def bulk_niceness(self) -> int:
        """Of long computations. They get a seventh of a worker's CPU share, so neither starves the other."""
        return self.niceness and self.niceness + _BULK_NICENESS_OFFSET

    def get_retry_parameters(self) -> RetryParameters | None:
        values = {name: getattr(self, name) for name in RetryParameters.__struct_fields__}
        return RetryParameters(**values) if any(values.values()) else None

    def get_idle_timeout_seconds(self) -> float:
        """Outlast the sync interval, or a load balancer's own timeout: closing first would cause 502s."""
        is_behind_proxy = self.load_balancer_url or not self.tls_enabled
        default_seconds = _PROXY_IDLE_TIMEOUT_SECONDS if is_behind_proxy else _DEVICE_IDLE_TIMEOUT_SECONDS
        return self.idle_timeout_seconds or default_seconds

    def get_worker_count(self, core_count: int, open_file_limit: int) -> int:
        """Default to one worker a core, or to more if those cannot hold the node's connections."""
        needed_count = 0 if self.load_balancer_url else _CONNECTIONS_PER_CORE * core_count / open_file_limit
        return self.worker_count or min(
            max(math.ceil(needed_count), core_count), _MAX_WORKERS_PER_CORE * core_count
        )
