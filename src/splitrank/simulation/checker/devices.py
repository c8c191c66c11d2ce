"""What the checker remembers about each device."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from splitrank.simulation.checker.records import Exchange, Registration


@dataclass(slots=True)
class RequestTimer:
    """Times a logical request across attempts, without the time that the access network cost it."""

    start_time: float
    excluded_seconds: float = 0.0
    network_fault_time: float | None = None  # Everything from here to the next attempt is excluded.
    has_server_failure: bool = False

    def add_attempt(self, exchange: Exchange) -> float | None:
        """Return the latency of the request, should `exchange` have completed it.

        The duration of an attempt with a network fault says nothing about the server. Such an attempt gives
        the time that earlier server failures cost, or None if there was none.
        """
        if self.network_fault_time is not None:
            self.excluded_seconds += max(exchange.intended_time - self.network_fault_time, 0.0)
        self.network_fault_time = exchange.intended_time if exchange.is_network_fault else None
        if exchange.is_network_fault:
            earlier_seconds = exchange.intended_time - self.start_time - self.excluded_seconds
            return earlier_seconds if self.has_server_failure else None
        self.excluded_seconds += exchange.network_seconds
        self.has_server_failure |= exchange.status != 200
        return exchange.end_time - self.start_time - self.excluded_seconds

    def exclude_from(self, time: float) -> None:
        if self.network_fault_time is None:
            self.network_fault_time = time


class Cursor(NamedTuple):
    """The fields of a sync request that follow from responses."""

    model_version: int
    feature_space: bytes
    slate_counter: int
    library_id: bytes
    catalog_revision: int
    block_count: int
    vector_block_count: int
    rules_digest: bytes
    rules_revision: int
    continuation: bytes
    # No request reveals these two, so they are None until the device's first recorded response.
    detail_lag: int | None = None
    pack_paths: tuple[str, ...] | None = None


class Delivery(NamedTuple):
    """A sync response that reached the device intact."""

    body: bytes
    result: tuple[int, int, int]  # The device's slate counter, version and revision after installing it.
    replaces_library: bool
    region: str
    clock_offset: float  # The server's Unix time minus the harness's.


@dataclass(slots=True, eq=False)
class DeviceState:
    registration: Registration
    withdrawal_time: float  # Infinite while the device has consent.
    version: int = 0  # The highest version installed in the current version sequence.
    paired_version: int = 0  # The version of the latest compatible pair.
    session_start_time: float | None = None
    offline_time: float | None = None
    past_offline_seconds: float = 0.0
    active_time: float | None = None  # Since when it has been continuously online and in a session.
    sync_timer: RequestTimer | None = None
    cursors: tuple[Cursor, ...] = ()  # Of the last request, then of its responses.
    capabilities: tuple[int, int] | None = None  # Of the last request.
    downloaded_digests: frozenset[str] = frozenset()  # Of the packs in `cursors`.
    deliveries: tuple[Delivery, ...] = ()  # The latest ones since the last install.
    region: str = ""
    replacement_time: float = -math.inf  # When the harness last replaced its cache.
    catalog_revision: int = 0
    scroll_seconds: float = 0.0  # In completed sessions.
    fill_start_seconds: float | None = None  # `scroll_seconds` at the start of an unfinished fill.
    token: bytes = b""
    queued_upload_ids: tuple[bytes, ...] = ()  # Trained, and not yet acknowledged, refused or discarded.

    @classmethod
    def register(cls, registration: Registration) -> "DeviceState":
        return cls(
            registration, math.inf if registration.has_consent else -math.inf, region=registration.region
        )

    def get_scroll_seconds(self, time: float) -> float:
        return self.scroll_seconds + (
            0.0 if self.session_start_time is None else time - self.session_start_time
        )

    def get_offline_seconds(self, time: float) -> float:
        """Return the total time offline up to `time`."""
        current_seconds = 0.0 if self.offline_time is None else max(time - self.offline_time, 0.0)
        return self.past_offline_seconds + current_seconds
