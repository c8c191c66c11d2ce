"""The devices of one part, and the open-loop arrival of their sessions."""

import asyncio
import itertools
import math
from collections import deque
from collections.abc import Callable

from splitrank.environment import get_unix_time
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.installation import Installation
from splitrank.simulation.fleet.plan import compute_arrival_rate, compute_sync_interval
from splitrank.simulation.sampling import draw_bernoulli, draw_log_normal, draw_zipf_index

_MAX_DRAW_COUNT = 50
_MAX_OVERDUE_ARRIVAL_COUNT = 8  # In one iteration of the loop, so that an overloaded part still does I/O.
_RESTORE_DELAY_SECONDS = 120.0
_PAIR_GAP_SECONDS = 10.0
_MAX_IDLE_LIBRARY_COUNT = 16  # Each takes a few megabytes.


class Population:
    """Device indexes: the registered devices, their restored copies, privacy pairs, then flooding devices.

    A part owns the registered devices whose index is congruent to its own. Each exists from its first draw.
    """

    def __init__(self, context: PartContext) -> None:
        self._context = context
        plan, config = context.plan, context.workload.population
        self.installations: dict[int, Installation] = {}
        self.scrolling: dict[int, Installation] = {}
        self.deferred: dict[int, Installation] = {}
        self.session_hooks: list[Callable[[Installation], None]] = []  # Called before a session starts.
        self.first_pair_index = 2 * config.registered_count
        self.first_flood_index = self.first_pair_index + 2 * config.privacy_pair_count
        self.steady_rate = compute_arrival_rate(context.workload) / plan.part_count
        self._registered_count = plan.get_share(config.registered_count, context.part_index)
        self._full_indexes: set[int] = set()
        self._idle_full_clients: deque[Installation] = deque()
        # Rounded up, because a part's light clients sample the deltas of its own full clients.
        self._full_limit: float = math.ceil(config.full_client_count / plan.part_count)
        if config.full_client_count >= config.scrolling_count:
            self._full_limit = math.inf
        self._rate_factors: list[float] = []
        self._arrival_timer: asyncio.Handle | None = None

    def start_sessions(self, start_time: float) -> None:
        """Connect the steady-state population over the plan's ramp. Sessions end and arrive from then on."""
        context, rng = self._context, self._context.rng
        workload, ramp_seconds = context.workload, context.plan.ramp_seconds
        interval_seconds = compute_sync_interval(workload)
        # Sessions in progress are biased toward long ones, and are at a uniform point of their duration.
        length_bias = math.exp(workload.behaviour.session_sigma**2)
        for _ in range(context.plan.get_share(workload.population.scrolling_count, context.part_index)):
            end_time = start_time + ramp_seconds + self._draw_duration() * length_bias * rng.random()
            phase = rng.random()
            skipped_seconds = max(interval_seconds - ramp_seconds, 0.0) * (1 - phase)
            context.call_at(
                start_time + phase * ramp_seconds, self._start_drawn_session, end_time, skipped_seconds
            )
        for pair_index in range(
            context.part_index, workload.population.privacy_pair_count, context.plan.part_count
        ):
            context.call_at(start_time + rng.random() * ramp_seconds, self._start_pair_session, pair_index)
        self._schedule_arrival(start_time + ramp_seconds)

    def add_rate_factor(self, factor: float) -> None:
        self._rate_factors.append(factor)
        self._schedule_arrival(get_unix_time())

    def remove_rate_factor(self, factor: float) -> None:
        self._rate_factors.remove(factor)
        self._schedule_arrival(get_unix_time())

    def draw_idle_device(self, *, is_uniform: bool = False) -> Installation | None:
        """Return None if nearly every registered device is in a session."""
        context = self._context
        skew = 0.0 if is_uniform else context.workload.population.activity_zipf_exponent
        for exponent in (skew, 0.0) if self._registered_count else ():
            for _ in range(_MAX_DRAW_COUNT):
                rank = draw_zipf_index(context.rng, self._registered_count, exponent)
                index = rank * context.plan.part_count + context.part_index
                if index not in self.scrolling:
                    return self._get_installation(index, index)
        context.statistics.add_total("dropped_session_count")
        return None

    def _get_installation(self, index: int, trait_seed: int, pair_member: int | None = None) -> Installation:
        if index not in self.installations:
            self.installations[index] = Installation(
                self._context, index, self._finish_session, trait_seed=trait_seed, pair_member=pair_member
            )
        return self.installations[index]

    def _draw_duration(self) -> float:
        context, behaviour = self._context, self._context.workload.behaviour
        seconds = draw_log_normal(context.rng, behaviour.session_median_sim_s, behaviour.session_sigma)
        return seconds / context.time_scale

    def _schedule_arrival(self, arrival_time: float) -> None:
        """Schedule the arrivals after `arrival_time` that are overdue, and one more, which continues.

        A timer fires no sooner than the loop's next iteration. With one arrival in each, the lag would grow
        without limit once an iteration took longer than the mean interval between arrivals.
        """
        context, rate = self._context, self.steady_rate * math.prod(self._rate_factors)
        if self._arrival_timer is not None:
            self._arrival_timer.cancel()
        for overdue_count in itertools.count() if rate else ():
            arrival_time += context.rng.expovariate(rate)
            if arrival_time >= context.settings.end_time:
                return
            if arrival_time >= get_unix_time() or overdue_count == _MAX_OVERDUE_ARRIVAL_COUNT:
                self._arrival_timer = context.call_at(arrival_time, self._handle_arrival, arrival_time)
                return
            context.call_at(arrival_time, self._start_arrived_session, arrival_time)

    def _handle_arrival(self, arrival_time: float) -> None:
        self._start_arrived_session(arrival_time)
        self._schedule_arrival(arrival_time)

    def _start_arrived_session(self, arrival_time: float) -> None:
        # A lagging part would otherwise end sessions at once. Each would then find a full client free, and
        # that cost would sustain the lag.
        duration = self._draw_duration()
        self._start_drawn_session(max(arrival_time + duration, get_unix_time() + duration / 2))

    def _start_drawn_session(self, end_time: float, skipped_seconds: float | None = None) -> None:
        if installation := self.draw_idle_device():
            self._start_session(installation, end_time, skipped_seconds)

    def _start_session(
        self, installation: Installation, end_time: float, skipped_seconds: float | None = None
    ) -> None:
        if self._context.drain_started.is_set() or installation.session is not None:
            return
        is_full = installation.traits.pair_member is not None
        if (
            not is_full
            and len(self._full_indexes) < self._full_limit
            and not (installation.traits.is_inverted or installation.is_filling_without_items)
        ):
            self._full_indexes.add(installation.index)
            is_full = True
        for hook in self.session_hooks:
            hook(installation)
        self.scrolling[installation.index] = installation
        self._context.statistics.add_total("full_session_count", is_full)
        installation.start_session(end_time, is_full=is_full, skipped_seconds=skipped_seconds)

    def _start_pair_session(self, pair_index: int) -> None:
        context, end_time = self._context, get_unix_time() + self._draw_duration()
        trait_seed, link_seed = self.first_pair_index + 2 * pair_index, context.rng.getrandbits(64)
        for member in context.rng.sample((2 * pair_index, 2 * pair_index + 1), 2):
            installation = self._get_installation(self.first_pair_index + member, trait_seed, member)
            # One extra hedge shifts a member's draws, after which the pair's networks would differ for good.
            installation.link.rng.seed(link_seed)
            self._start_session(installation, end_time)
        context.usage_counts["privacy_pair_count"] += 1
        next_time = end_time + max(_PAIR_GAP_SECONDS / context.time_scale, 1.0)
        if next_time < context.settings.end_time:
            context.call_at(next_time, self._start_pair_session, pair_index)

    def _finish_session(self, installation: Installation) -> None:
        context, link, now = self._context, installation.link, get_unix_time()
        del self.scrolling[installation.index]
        if installation.index in self._full_indexes:
            self._full_indexes.remove(installation.index)
            self._idle_full_clients.append(installation)
            if len(self._idle_full_clients) > _MAX_IDLE_LIBRARY_COUNT:
                self._idle_full_clients.popleft().discard_items()
        if context.drain_started.is_set():
            installation.send_queued_uploads()
            return
        if installation.will_be_restored:
            installation.will_be_restored = False
            delay_seconds = context.rng.uniform(0, _RESTORE_DELAY_SECONDS) / context.time_scale
            context.call_at(
                now + delay_seconds, self._restore_backup, installation, installation.storage.create_backup()
            )
        if draw_bernoulli(link.rng, context.workload.behaviour.deferred_upload_fraction):
            context.usage_counts["deferred_upload_fraction"] += installation.has_queued_upload
            installation.is_deferring = True
            self.deferred[installation.index] = installation
            context.call_at(
                now + link.rng.uniform(0, context.workload.run.duration_s),
                self.release_deferred,
                installation,
            )
        else:
            installation.send_queued_uploads()

    def release_deferred(self, installation: Installation) -> None:
        self.deferred.pop(installation.index, None)
        installation.send_queued_uploads()

    def _restore_backup(self, original: Installation, backup: dict[str, bytes]) -> None:
        """Restore onto the same phone, or onto a second one while the first stays in use."""
        context, restored = self._context, original
        if context.drain_started.is_set():
            return
        context.usage_counts["backup_restore_fraction"] += 1
        if original.session is not None or context.rng.random() < 0.5:
            index = context.workload.population.registered_count + original.index
            restored = self._get_installation(index, original.trait_seed)
            restored.token, restored.will_be_restored = original.token, False
        restored.restore_backup(backup)
        self._start_session(restored, get_unix_time() + self._draw_duration())
