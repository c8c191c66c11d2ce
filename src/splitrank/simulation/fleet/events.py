"""The timeline events that act on devices."""

import asyncio
import functools
import math

import numpy as np

from splitrank.environment import get_unix_time
from splitrank.runtime.events import wait_for_event
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.installation import Installation
from splitrank.simulation.fleet.population import Population
from splitrank.simulation.sampling import create_random, derive_uniform
from splitrank.simulation.workload import TimelineEvent

DEFAULT_UPLOAD_BURST_SECONDS = 10.0
_DEFAULT_FLAPPING_PERIOD_SECONDS = 5.0
_DEFAULT_SESSION_END_SECONDS = 1.0
_BATCH_SIZE = 100  # Devices changed between two iterations of the event loop.


def get_usage_key(event_index: int) -> str:
    """Return the key of `usage_counts` that counts the changes made by a device event."""
    return f"timeline[{event_index}]"


class DeviceEvent:
    def __init__(self, context: PartContext, population: Population, event_index: int) -> None:
        self._context = context
        self._population = population
        self._index = event_index
        self._event: TimelineEvent = context.workload.timeline[event_index]
        self._affected: list[Installation] = []
        self._is_disconnected = False

    async def run(self) -> None:
        """Apply the event now, and return when it ends."""
        context, population, event = self._context, self._population, self._event
        match event.kind:
            case "session_burst":
                self._count_effect(
                    event.get_factor() != 1 and event.duration_s != 0 and population.steady_rate > 0
                )
                population.add_rate_factor(event.get_factor())
                await self._sleep(event.duration_s)
                population.remove_rate_factor(event.get_factor())
            case "session_end":
                now, spread_seconds = get_unix_time(), event.duration_s or _DEFAULT_SESSION_END_SECONDS
                for installation in filter(self._is_selected, population.scrolling.values()):
                    offset = derive_uniform("session_end", installation.trait_seed) * spread_seconds
                    context.call_at(now + offset, self._end_session, installation)
            case "upload_burst":
                await self._release_uploads()
            case "demand_shift":
                shift = (self._choose_category(), event.get_fraction())
                self._count_effect(event.get_fraction() > 0 and context.usage_counts["full_client_count"] > 0)
                context.preferences.demand_shifts.append(shift)
                for installation in population.scrolling.values():
                    if installation.session and installation.session.scroller:
                        installation.session.scroller.shift_intent(*shift)
                if event.duration_s is not None:
                    await self._sleep(event.duration_s)
                    context.preferences.demand_shifts.remove(shift)
            case "preference_drift":
                self._count_effect(event.get_fraction() > 0)
                context.preferences.apply_drift(event.get_fraction())
            case "consent_withdrawal":
                population.session_hooks.append(self._withdraw_consent)
                for count, installation in enumerate(list(population.installations.values()), 1):
                    self._withdraw_consent(installation)
                    if count % _BATCH_SIZE == 0:
                        await asyncio.sleep(0)
            case _:
                await self._run_outage()

    def _count_effect(self, has_effect: bool) -> None:
        self._context.usage_counts[get_usage_key(self._index)] += has_effect

    def _end_session(self, installation: Installation) -> None:
        self._count_effect(installation.session is not None)
        installation.end_session()

    async def _sleep(self, seconds: float | None) -> None:
        """Sleep for `seconds`, but not into the drain."""
        await wait_for_event(self._context.drain_started, seconds)

    def _is_selected(self, installation: Installation) -> bool:
        if self._event.target == "late_cohort" and not installation.traits.is_late:
            return False
        uniform = derive_uniform(
            self._context.workload.run.seed, "event", self._index, installation.trait_seed
        )
        return self._event.target == "all" or uniform < self._event.get_fraction()

    def _choose_category(self) -> int:
        order = np.argsort(self._context.preferences.inventory.category_popularity)
        rng = create_random(self._context.workload.run.seed, "event", self._index)
        return int(order[{"hottest": -1, "coldest": 0}.get(self._event.target, rng.randrange(len(order)))])

    def _withdraw_consent(self, installation: Installation) -> None:
        if self._is_selected(installation):
            self._count_effect(installation.has_consent)
            installation.withdraw_consent()

    async def _release_uploads(self) -> None:
        context, population, event = self._context, self._population, self._event
        rate = population.steady_rate * event.get_factor()
        duration_seconds = DEFAULT_UPLOAD_BURST_SECONDS if event.duration_s is None else event.duration_s
        end_time = min(get_unix_time() + duration_seconds, context.settings.end_time)

        def release_upload(due_time: float) -> None:
            if context.drain_started.is_set():
                return  # A lagging burst would go on sending after the history has been closed.
            if population.deferred:
                deferred = population.deferred[next(reversed(population.deferred))]
                self._count_effect(deferred.has_queued_upload)
                population.release_deferred(deferred)
            elif installation := population.draw_idle_device(is_uniform=True):
                for hook in population.session_hooks:
                    hook(installation)
                installation.queue_earlier_upload()
                self._count_effect(installation.has_queued_upload)
                installation.send_queued_uploads()
            schedule_release(due_time)

        def schedule_release(previous_time: float) -> None:
            if rate and (due_time := previous_time + context.rng.expovariate(rate)) < end_time:
                context.call_at(due_time, release_upload, due_time)

        schedule_release(get_unix_time())
        await self._sleep(duration_seconds)

    def _join_outage(self, installation: Installation) -> None:
        if not self._is_selected(installation):
            return
        if self._event.trigger == "between_model_and_slate":
            installation.on_next_slate = functools.partial(self._disconnect, installation)
        else:
            self._disconnect(installation)

    def _disconnect(self, installation: Installation) -> None:
        self._affected.append(installation)
        self._apply_connectivity(installation)

    def _apply_connectivity(self, installation: Installation) -> None:
        self._count_effect(self._is_disconnected)
        installation.set_offline(self._index, self._is_disconnected)

    async def _switch_affected(self, *, is_disconnected: bool) -> None:
        self._is_disconnected = is_disconnected
        for count, installation in enumerate(self._affected, 1):
            self._apply_connectivity(installation)
            if count % _BATCH_SIZE == 0:
                await asyncio.sleep(0)

    async def _run_outage(self) -> None:
        context, population, event = self._context, self._population, self._event
        end_time = get_unix_time() + (math.inf if event.duration_s is None else event.duration_s)
        end_time = min(end_time, context.settings.end_time)
        period_seconds = (
            (event.period_s or _DEFAULT_FLAPPING_PERIOD_SECONDS) if event.kind == "flapping" else math.inf
        )
        population.session_hooks.append(self._join_outage)
        for installation in population.installations.values():
            if installation.app is not None or installation.needs_upload:
                self._join_outage(installation)
        switch_time = get_unix_time()
        while switch_time < end_time:
            await self._switch_affected(is_disconnected=not self._is_disconnected)
            switch_time += period_seconds
            await asyncio.sleep(min(switch_time, end_time) - get_unix_time())
        population.session_hooks.remove(self._join_outage)
        await self._switch_affected(is_disconnected=False)
