"""Whether a worker's catalog has every confirmed removal and recall. See journal/freshness-lease.md.

The catalog's head names its last `withdrawal_revision`. The lease lasts LEASE_SECONDS from the latest of:

- The start of the follower's read of a head whose `withdrawal_revision` the worker has loaded.
- The same by another node, which the worker asks with `GET /v2/nodes/head` once its own read is late.
- A time at which nothing was committed: of every majority of the control group's voters, one member had no
  withdrawal that the worker lacks, or gave its own node no answer. `witnesses.py` collects that evidence.

An outage does not count while the worker's follower process is paused, or while another node serves a
withdrawal that the worker lacks. If any member has such a withdrawal, the worker loads it from that member,
and until then no outage counts for REPLICA_EVIDENCE_SECONDS.

Without a lease, syncs wait for LOAD_TIMEOUT_SECONDS if the store is known to work, and otherwise for
READ_TIMEOUT_SECONDS. They do not wait if the worker cannot read the store and another node serves the
withdrawal. They are then refused with `retry_elsewhere`. If too few voters answer, a device that has then
tried every other gateway is answered from the last catalog, as `redirections.py` decides. `/readyz` still
passes, because the store nodes may be down, but its body tells a load balancer to prefer other nodes.

A read that ends such refusals renews the lease only once the version, the settings and the switches have been
read too, or after READ_TIMEOUT_SECONDS.
"""

import asyncio
import math
from collections.abc import Callable
from enum import Enum, auto

from splitrank.environment import get_monotonic_time
from splitrank.membership.head_reports import LEASE_SECONDS, LOAD_TIMEOUT_SECONDS
from splitrank.runtime.events import wait_for_event

READ_TIMEOUT_SECONDS = 2.0  # How long syncs wait for a renewal, unless the store is known to work.
MAX_MISSED_CHECK_COUNT = 10

_EVIDENCE_SECONDS = 3.0  # How long a commit or a read shows that the store works.
_HEARTBEAT_MARGIN_SECONDS = 1.0  # An outage may begin between a heartbeat and the worker's next read.
_FOLLOWER_SILENCE_SECONDS = 1.5
# A load balancer checks every second, and should drop the node before its syncs reach READ_TIMEOUT_SECONDS.
_ISOLATION_REPORT_SECONDS = LEASE_SECONDS + READ_TIMEOUT_SECONDS / 2
_MAX_STATE_AGE_SECONDS = 2.0  # Twice the interval at which the switches are read.
# Without a leader, no worker can load a withdrawal with a large blob. The feed then resumes after this time.
REPLICA_EVIDENCE_SECONDS = 10.0


class Freshness(Enum):
    CURRENT = auto()
    PENDING = auto()  # The lease has expired, and may be renewed shortly.
    BEHIND = auto()  # The store may have a withdrawal that this worker cannot load.
    ISOLATED = auto()  # Other nodes may be down, or may have a withdrawal. Only a device can find out.


class FreshnessMonitor:
    """A lease on answering syncs. The caller performs all I/O.

    Invariant: the catalog has each withdrawal that was committed before `_confirmed_time`. A read of the
    catalog's head advances that time, whichever node made it, once the worker has loaded the head's
    `withdrawal_revision`. So does an outage of the store, during which nothing is committed.
    """

    def __init__(
        self, get_heartbeat_time: Callable[[], float], get_follower_time: Callable[[], float]
    ) -> None:
        """The arguments return when this node last committed a heartbeat, and when its follower last ran."""
        self.revision = 0  # Of the catalog that the worker has loaded.
        self._get_heartbeat_time = get_heartbeat_time
        self._get_follower_time = get_follower_time
        self._confirmed_time = self._read_time = -math.inf
        self._pending_read_times: dict[int, float] = {}  # By `withdrawal_revision`, the latest of each.
        self._peer_read_time = self._superseded_time = -math.inf
        self._superseding_revision = 0  # The latest withdrawal that another node serves.
        self._replica_revision, self._replica_time = 0, -math.inf
        self._lapse_time: float | None = None  # When a sync first found the lease expired.
        self._state_time = math.inf  # See `record_state_read`.
        self._deferral_time: float | None = None  # The start of a read whose renewal awaits `_state_time`.
        # The follower's last progress before it was silent, and the time until which only that counts.
        self._follower_silence = -math.inf, -math.inf
        self._follower_reply_time = -math.inf
        self._renewal = asyncio.Event()
        self._checked_times = 0.0, -math.inf
        self._missed_heartbeat_count = self._missed_peer_read_count = 0

    @property
    def expiry_time(self) -> float:
        return self._confirmed_time + LEASE_SECONDS if self._deferral_time is None else -math.inf

    @property
    def read_time(self) -> float:
        """The start of the latest read of the head, by any node."""
        return self._read_time

    @property
    def missing_revision(self) -> int:
        """The latest withdrawal that a read has shown and the worker lacks, or 0."""
        revision = max([self._replica_revision, *self._pending_read_times])
        return revision if revision > self.revision else 0

    @property
    def observation_time(self) -> float:
        """The time up to which the store's state is known, although a withdrawal may still be loading."""
        return max(self._read_time, self._confirmed_time)

    def is_isolated(self) -> bool:
        """Return whether neither a read nor a vote has recently shown the store's state. It needs no sync."""
        return get_monotonic_time() > self.observation_time + _ISOLATION_REPORT_SECONDS

    def record_read(self, withdrawal_revision: int, start_time: float) -> None:
        """Record a linearizable read of the head that began at `start_time`."""
        if start_time > self._read_time:
            was_refusing = start_time > self.observation_time + LEASE_SECONDS + READ_TIMEOUT_SECONDS
            if was_refusing and start_time > self._state_time + _MAX_STATE_AGE_SECONDS:
                self._deferral_time = start_time
            self._read_time = start_time
            self._pending_read_times[withdrawal_revision] = start_time
            self.record_revision(self.revision)

    def record_peer_read(self, withdrawal_revision: int, start_time: float, *, is_loaded: bool) -> None:
        """With `is_loaded`, the other node serves `withdrawal_revision`."""
        self._peer_read_time = max(self._peer_read_time, start_time)
        if is_loaded and withdrawal_revision > self.revision:
            self._superseded_time = get_monotonic_time()
            self._superseding_revision = max(self._superseding_revision, withdrawal_revision)
        self.record_read(withdrawal_revision, start_time)

    def record_state_read(self, start_time: float) -> None:
        """Record the oldest read of the served version, settings and switches. Call it periodically."""
        self._state_time = start_time
        self._update_deferral()

    def record_replica_read(self, withdrawal_revision: int) -> None:
        """Record the head of one store member. It renews nothing, but can show that there is no outage."""
        if withdrawal_revision > max(self.revision, self._replica_revision):
            self._replica_revision, self._replica_time = withdrawal_revision, get_monotonic_time()

    def record_revision(self, revision: int) -> None:
        self.revision, reads = revision, self._pending_read_times
        self._confirm_time(max((time for key, time in reads.items() if key <= revision), default=-math.inf))
        self._pending_read_times = {key: time for key, time in reads.items() if time > self._confirmed_time}

    def record_outage(self, outage_time: float, *, has_witness: bool) -> None:
        """Record that nothing was committed until `outage_time`. `has_witness` is whether others show it.

        A store that is slow for every node must not stop the feed, although heartbeats still commit.
        """
        now = get_monotonic_time()
        is_behind = self._is_loading(now) if has_witness else self._is_store_working(now)
        if is_behind or self._is_superseded(now):
            return
        confirmed_time = self.limit_failure_time(outage_time)
        if confirmed_time > self._confirmed_time:
            self._confirm_time(confirmed_time)

    def limit_failure_time(self, failure_time: float) -> float:
        """Return the time up to which this node's failed reads are evidence about the store.

        They pass through the follower, so they also fail while it is paused or is still connecting.
        """
        now, follower_time = get_monotonic_time(), self._get_follower_time()
        start_time, end_time = self._follower_silence
        evidence_time = start_time if now < end_time else follower_time
        if now > follower_time + LEASE_SECONDS:
            self._follower_silence = evidence_time, now + READ_TIMEOUT_SECONDS
        return min(failure_time, max(evidence_time, self._follower_reply_time))

    def record_follower_reply(self, start_time: float) -> None:
        """Record that the follower answered a read of this node's store member that began at `start_time`."""
        self._follower_reply_time, self._follower_silence = start_time, (-math.inf, -math.inf)

    def assess_sync(self, arrival_time: float) -> Freshness:
        """A sync needs only the withdrawals that preceded it, so a stream of them cannot starve it."""
        self._update_deferral()
        if arrival_time < self.expiry_time:
            return Freshness.CURRENT
        now = get_monotonic_time()
        if self._lapse_time is None:
            self._lapse_time = now
        if now < self._get_deadline(arrival_time, now):
            return Freshness.PENDING
        if self._is_store_working(now) or now > self._get_follower_time() + _FOLLOWER_SILENCE_SECONDS:
            return Freshness.BEHIND
        return Freshness.ISOLATED

    async def wait_for_renewal(self, arrival_time: float) -> Freshness:
        """Return the first result of `assess_sync` other than PENDING."""
        while (freshness := self.assess_sync(arrival_time)) is Freshness.PENDING:
            now = get_monotonic_time()
            await wait_for_event(self._renewal, max(self._get_deadline(arrival_time, now) - now, 0.001))
        return freshness

    def detect_staleness(self, *, is_stalled: bool) -> bool:
        """Return whether the worker has long failed to follow a store that works. Call it every second.

        `is_stalled` is whether any of its followers is. This covers prices, versions and revocations too.
        """
        previous_times = self._checked_times
        self._checked_times = self._get_heartbeat_time(), self._peer_read_time
        if not is_stalled:
            self._missed_heartbeat_count = self._missed_peer_read_count = 0
            return False
        self._missed_heartbeat_count += self._checked_times[0] != previous_times[0]
        self._missed_peer_read_count += self._checked_times[1] != previous_times[1]
        # If the other nodes fail too, this one may be the last that devices can reach.
        has_working_peer = get_monotonic_time() < self._peer_read_time + _EVIDENCE_SECONDS
        missed_count = max(self._missed_heartbeat_count, self._missed_peer_read_count * has_working_peer)
        return missed_count >= MAX_MISSED_CHECK_COUNT

    def _update_deferral(self) -> None:
        if self._deferral_time is not None and (
            self._deferral_time <= self._state_time + _MAX_STATE_AGE_SECONDS
            or get_monotonic_time() > self._deferral_time + READ_TIMEOUT_SECONDS
        ):
            self._deferral_time = None
            self._confirm_time(self._confirmed_time)

    def _confirm_time(self, confirmed_time: float) -> None:
        if confirmed_time > self._confirmed_time:
            self._confirmed_time, self._lapse_time = confirmed_time, None
        self._renewal.set()
        self._renewal.clear()

    def _get_deadline(self, arrival_time: float, now: float) -> float:
        if self._is_superseded(now) and self._peer_read_time >= self._read_time:
            return -math.inf  # The worker has no read of its own, and another node can answer.
        timeout_seconds = LOAD_TIMEOUT_SECONDS if self._is_store_working(now) else READ_TIMEOUT_SECONDS
        return min(arrival_time, now if self._lapse_time is None else self._lapse_time) + timeout_seconds

    def _is_superseded(self, now: float) -> bool:
        return self._superseding_revision > self.revision and now < self._superseded_time + _EVIDENCE_SECONDS

    def _is_store_working(self, now: float) -> bool:
        """Return whether a recent read or commit has not advanced `_confirmed_time`."""
        min_time = max(self._read_time + _HEARTBEAT_MARGIN_SECONDS, now - _EVIDENCE_SECONDS)
        is_deferred = self._deferral_time is not None
        return is_deferred or self._is_loading(now) or self._get_heartbeat_time() > min_time

    def _is_loading(self, now: float) -> bool:
        if self._replica_revision > self.revision and now < self._replica_time + REPLICA_EVIDENCE_SECONDS:
            return True
        return bool(self._pending_read_times) and now < self._read_time + _EVIDENCE_SECONDS
