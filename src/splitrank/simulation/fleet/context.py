"""The state that the devices of one part share."""

import asyncio
import math
from collections import Counter, deque
from collections.abc import Callable, Coroutine
from random import Random
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitrank.device.tickets import HeldTicket
from splitrank.environment import get_unix_time
from splitrank.runtime.secrets import load_token_keys
from splitrank.runtime.tokens import issue_token
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.records import RunSettings
from splitrank.simulation.fleet.catalog_view import CatalogGroundTruth
from splitrank.simulation.fleet.plan import FleetPlan
from splitrank.simulation.fleet.snapshots import LibrarySnapshots
from splitrank.simulation.fleet.sockets import create_fleet_tls_context
from splitrank.simulation.fleet.statistics import FleetStatistics
from splitrank.simulation.sampling import create_random, draw_bernoulli
from splitrank.simulation.shop.shoppers import Profile, create_preferences

_RECENT_SAMPLE_COUNT = 32


class PartContext:
    """Times are Unix times of the harness. `checker` and `settings` exist once the run has a start time."""

    checker: PartChecker
    settings: RunSettings

    def __init__(self, plan: FleetPlan, part_index: int) -> None:
        self.plan = plan
        self.part_index = part_index
        self.workload = workload = plan.workload
        self.time_scale = workload.run.time_scale
        self.rng = create_random(workload.run.seed, "part", part_index)
        self.preferences = create_preferences(plan.create_inventory(), workload)
        self.preferences.calibration_session_count = plan.calibration_session_count
        _ = self.preferences.calibration  # Slow, so it is computed before the run.
        self.catalog = CatalogGroundTruth(self.preferences.inventory)
        self.tls_context = create_fleet_tls_context(plan.ca_certificate_path)
        self.statistics = FleetStatistics()
        self.usage_counts: Counter[str] = Counter()  # How often each parameter took effect.
        self.snapshots = LibrarySnapshots(plan)
        self.recent_deltas: deque[NDArray[np.float64]] = deque(maxlen=_RECENT_SAMPLE_COUNT)
        self.recent_tickets: tuple[HeldTicket, ...] = ()
        self.latest_version = 0
        self.drain_started = asyncio.Event()
        self.acknowledged = asyncio.Event()
        self.tasks: set[asyncio.Task[Any]] = set()
        self._version_waiters: list[tuple[float, Callable[[], None]]] = []
        self._priority_callbacks: deque[Callable[[], None]] = deque()
        self._token_keys = load_token_keys(plan.token_keys_path)
        self._loop = asyncio.get_running_loop()

    def is_measured(self, unix_time: float) -> bool:
        return self.settings.is_measured(unix_time)

    def draw_parameter(self, name: str, fraction: float, rng: Random) -> bool:
        """Return True with probability `fraction`, and count a use of `name`: the caller must apply it."""
        if is_selected := draw_bernoulli(rng, fraction):
            self.usage_counts[name] += 1
        return is_selected

    def issue_token(self, name: str, profile: Profile) -> str:
        orders = [self.preferences.inventory.get_item_id(index) for index in profile.order_indexes]
        return issue_token(self._token_keys, name, region=profile.region, recent_orders=orders)

    def call_at(self, unix_time: float, action: Callable[..., object], *arguments: object) -> asyncio.Handle:
        """Schedule a user's or network's action. How late it runs is the generator lag."""
        delay_seconds = min(max(unix_time - get_unix_time(), 0.0), 1e8)
        return self._loop.call_later(delay_seconds, self._run_action, unix_time, action, arguments)

    def call_before_next_action(self, callback: Callable[[], None]) -> None:
        """Like `call_soon`, but `callback` also precedes the `call_at` actions that are already due."""
        self._priority_callbacks.append(callback)
        self._loop.call_soon(self._run_priority_callbacks)

    def _run_priority_callbacks(self) -> None:
        while self._priority_callbacks:
            self._priority_callbacks.popleft()()

    def _run_action(
        self, unix_time: float, action: Callable[..., object], arguments: tuple[object, ...]
    ) -> None:
        self._run_priority_callbacks()
        if self.is_measured(unix_time):
            self.statistics.add_sample("generator_lag_seconds", get_unix_time() - unix_time)
        action(*arguments)

    def start_task(self, coroutine: Coroutine[Any, Any, object]) -> asyncio.Task[Any]:
        task = self._loop.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def call_at_version(self, version: int, action: Callable[[], None]) -> None:
        """Run `action` soon after a device of this part installs `version`, or in the drain."""
        self._version_waiters.append((version, action))
        if self.drain_started.is_set():
            self.release_version_waiters(math.inf)

    def observe_version(self, version: int) -> None:
        if version > self.latest_version:
            self.latest_version = version
            self.release_version_waiters(version)

    def release_version_waiters(self, version: float) -> None:
        interval_seconds = (self.workload.releases.interval_sim_s or math.inf) / self.time_scale
        spread_seconds = min(interval_seconds / 4, self.workload.run.drain_s / 4, 5.0)
        waiters, self._version_waiters = self._version_waiters, []
        for waiter in waiters:
            if waiter[0] <= version:
                self.call_at(get_unix_time() + self.rng.uniform(0, spread_seconds), waiter[1])
            else:
                self._version_waiters.append(waiter)
