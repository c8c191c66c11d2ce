"""A killed simulated app is restarted before the fleet uses it again, even if the generator lags."""

import asyncio

from splitrank.environment import get_unix_time
from splitrank.simulation.checker.records import StateChange, Transition
from splitrank.simulation.fleet.app import App, SimulatedStorage
from splitrank.simulation.fleet.scrolling import Scroller
from tests.simulation.test_effects import run_fleet

KILL_WORKLOAD = """
run = {duration_s = 30, drain_s = 10}
population = {scrolling_count = 6, full_client_count = 6}
behaviour.tiles_per_sim_s = 0.1
catalog.churn_fraction_per_sim_hour = 10
misbehaviour.app_kill_fraction = 1
"""


def test_overdue_viewport_runs_on_the_restarted_app(monkeypatch):
    """Virtual time has no lag, so each kill is preceded by a viewport in the loop's ready queue."""
    attach_app, count_operation, on_rank = Scroller.attach_app, SimulatedStorage.count_operation, App.on_rank
    scrollers, overdue_scrollers, killed_rank_devices = {}, [], []

    def register_scroller(scroller, app):
        scrollers[app._storage] = scroller
        attach_app(scroller, app)

    def show_viewport_now(scroller):
        if not scroller._timer.cancelled():
            overdue_scrollers.append(scroller)
            scroller._timer.cancel()
            scroller._show_viewport(get_unix_time())

    def queue_viewport_before_kill(storage):
        if storage.remaining_operation_count == 1 and (scroller := scrollers.get(storage)):
            run_action = scroller._context._run_action
            asyncio.get_running_loop().call_soon(run_action, get_unix_time(), show_viewport_now, (scroller,))
        count_operation(storage)

    def record_killed_rank(app, ranking):
        if app._storage.is_killed:
            killed_rank_devices.append(app._device)
        on_rank(app, ranking)

    monkeypatch.setattr(Scroller, "attach_app", register_scroller)
    monkeypatch.setattr(SimulatedStorage, "count_operation", queue_viewport_before_kill)
    monkeypatch.setattr(App, "on_rank", record_killed_rank)
    run = run_fleet(KILL_WORKLOAD)
    assert len(run.select(StateChange, transition=Transition.RESTART)) >= len(overdue_scrollers) >= 5
    assert run.report.checks["D6"].status == "passed"
    assert killed_rank_devices == []
