"""One simulated app installation: its traits, storage, connectivity and sessions."""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass, replace

from splitrank.device import DeviceOptions
from splitrank.device.cache import Cache
from splitrank.device.cache_records import load_cache, load_state_record
from splitrank.device.uploads import QueuedUpload
from splitrank.environment import get_unix_time
from splitrank.simulation.checker.records import LibraryCopy, Registration, StateChange, Transition
from splitrank.simulation.fleet.app import App, SimulatedStorage
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.network import AccessLink
from splitrank.simulation.fleet.plan import compute_sync_interval
from splitrank.simulation.fleet.scrolling import Scroller
from splitrank.simulation.fleet.snapshots import Snapshot, create_light_state
from splitrank.simulation.fleet.traits import draw_traits
from splitrank.simulation.sampling import create_random, draw_log_normal

_NEVER_SERVED_SECONDS = 2.0  # A shorter session that ends without its first slate gives no sample.
_BACKGROUND_RETRY_SECONDS = 60.0  # The operating system's interval between opportunities after a failure.
_RANDOM_OUTAGE = -1  # The cause of an offline interval that no timeline event made.


@dataclass(slots=True, eq=False)
class Session:
    end_timer: asyncio.Handle
    scroller: Scroller | None = None
    outage_timer: asyncio.Handle | None = None
    empty_cache_time: float | None = None  # The start time, until the first slate arrives.
    skipped_seconds: float = 0.0  # Advances the sync timer once, to its steady-state phase.


class Installation:
    """Devices with equal `trait_seed` have the same traits, orders and network, but their own preferences."""

    __slots__ = (
        "_context",
        "_held_until_version",
        "_idle_task",
        "_offline_causes",
        "_on_session_end",
        "app",
        "cache",
        "has_consent",
        "index",
        "is_deferring",
        "link",
        "needs_upload",
        "on_next_slate",
        "region",
        "session",
        "session_count",
        "storage",
        "token",
        "trait_seed",
        "traits",
        "will_be_restored",
    )

    def __init__(
        self,
        context: PartContext,
        index: int,
        on_session_end: Callable[["Installation"], None],
        *,
        trait_seed: int,
        pair_member: int | None = None,
    ) -> None:
        workload = context.workload
        self._context = context
        self._on_session_end = on_session_end
        self.index = index
        self.trait_seed = trait_seed
        self.link = link = AccessLink(context, index, create_random(workload.run.seed, "device", trait_seed))
        self.traits = traits = draw_traits(workload, link.rng, pair_member)
        self.has_consent = not traits.is_opted_out
        self.will_be_restored = traits.has_backup
        profile = context.preferences.create_profile(trait_seed, is_late_cohort=traits.is_late)
        self.token = context.issue_token(str(index), profile)
        self.storage = SimulatedStorage()
        self.region = profile.region
        self.cache: Cache | None = None  # As when the app last stopped; None before the first launch.
        self.is_deferring = False  # Its uploads wait for a planned background opportunity.
        self.needs_upload = False  # The queue was not empty when the app last stopped.
        self.app: App | None = None
        self.session: Session | None = None
        self.session_count = 0
        self.on_next_slate: Callable[[], None] | None = None
        self._held_until_version = 0
        self._idle_task: asyncio.Task[None] | None = None
        self._offline_causes: frozenset[int] = frozenset()
        is_defective = link.ignores_backoff or traits.is_inverted
        context.checker.record(
            Registration(
                index,
                self.has_consent,
                traits.is_late,
                is_defective,
                pair_member,
                traits.is_old_app,
                self.region,
            )
        )

    @property
    def has_queued_upload(self) -> bool:
        return self.needs_upload if self.app is None else bool(self.app.client.uploader.queue.queued)

    def _record(self, transition: Transition) -> None:
        self._context.checker.record(StateChange(self.index, get_unix_time(), transition))

    def _launch_app(self, *, is_full: bool, loads_storage: bool = False) -> App:
        self._stop_app()
        cache = None if loads_storage else self.cache
        if cache is not None and self.traits.is_old_app:
            cache = replace(cache, weights=None)
        self.app = app = App(
            self.link,
            self.traits,
            self.token,
            self.storage,
            cache,
            has_consent=self.has_consent,
            is_full=is_full,
        )
        app.on_slate, app.on_upload_queued = self._handle_slate, self._handle_upload_queued
        if self._held_until_version:
            app.client.set_uploads_paused(True)
        return app

    def _stop_app(self) -> None:
        if self._idle_task is not None:
            self._idle_task.cancel()
        app, self.app, self._idle_task = self.app, None, None
        if app is not None:
            self.needs_upload = bool(app.client.uploader.queue.queued)
            self.cache = app.client.cache
            app.close()
        self.storage.is_killed = False

    def _stop_app_when_idle(self, app: App) -> None:
        async def wait_and_stop() -> None:
            await app.runner.wait_until_idle()
            self._idle_task = None
            self._stop_app()
            if self.needs_upload and self.has_consent and not (self.is_deferring or self._held_until_version):
                delay_seconds = max(_BACKGROUND_RETRY_SECONDS / self._context.time_scale, 2.0)
                self._context.call_at(get_unix_time() + delay_seconds, self.send_queued_uploads)

        if self._idle_task is None:
            self._idle_task = self._context.start_task(wait_and_stop())

    def _draw_snapshot(self) -> Snapshot:
        context, link = self._context, self.link
        partial_snapshots = context.snapshots.list_partial_snapshots(self.region)
        fraction = context.workload.population.partial_library_fraction * bool(partial_snapshots)
        if link.draw_parameter("partial_library_fraction", fraction):
            return link.rng.choice(partial_snapshots)
        return context.snapshots.draw_full_snapshot(self.region, link.rng)

    def _provide_cache(self, *, is_full: bool) -> None:
        """Copy a snapshot to a device that is new to the run, or that needs the items behind its cursor."""
        context, storage = self._context, self.storage
        holds_items = is_full and (self.will_be_restored or storage.remaining_operation_count > 0)
        if not is_full or (holds_items and not storage.holds_items):
            self.discard_items()
        cache, storage.holds_items = self.cache, holds_items
        if cache is None:
            snapshot = self._draw_snapshot()
        elif is_full and cache.library.block_count < cache.state.block_count:
            snapshot = context.snapshots.find_snapshot(self.region, self.link.validation_time)
        else:
            return
        self.cache = snapshot.cache if is_full else snapshot.light_state[0]
        storage.replace_cache(snapshot.records if holds_items else snapshot.light_state[1])
        for record in context.snapshots.take_new_records():
            context.checker.record(record)
        context.checker.record(LibraryCopy(self.index, get_unix_time(), snapshot.snapshot_id))

    def discard_items(self) -> None:
        """Free the library of a stopped app, and keep its cursor."""
        if self.app is None and self.cache is not None and self.cache.library.block_count:
            self.cache, records = create_light_state(self.cache)
            self.storage.replace_cache(records)

    @property
    def is_filling_without_items(self) -> bool:
        """If True, a session as a full client would start from a snapshot, and skip the rest of the fill."""
        cache = self.cache if self.app is None else self.app.client.cache
        max_count = self._context.snapshots.max_block_count
        return cache is not None and cache.library.block_count < cache.state.block_count < min(
            cache.state.total_block_count, max_count
        )

    def start_session(self, end_time: float, *, is_full: bool, skipped_seconds: float | None = None) -> None:
        """`skipped_seconds` is given for a session that was in progress when the run began."""
        context, link, now = self._context, self.link, get_unix_time()
        workload = context.workload
        self._stop_app()
        self.session = session = Session(context.call_at(end_time, self.end_session))
        self.session_count += 1
        context.statistics.add_total("session_count")
        session.skipped_seconds = skipped_seconds or 0.0
        empty_cache_fraction = workload.population.empty_cache_fraction * (skipped_seconds is None)
        if link.draw_parameter("empty_cache_fraction", empty_cache_fraction):
            self.storage.replace_cache({})
            self.cache = Cache()
            self._record(Transition.STORAGE_REPLACED)
            session.empty_cache_time = now if link.is_online and context.is_measured(now) else None
        self.storage.remaining_operation_count = 0
        if link.rng.random() < workload.misbehaviour.app_kill_fraction:
            # A sync is three operations, the end of the session two, and an upload three.
            sync_count = 1 + int((end_time - now) / compute_sync_interval(workload))
            self.storage.remaining_operation_count = link.rng.randint(1, 3 * max(sync_count, 0) + 5)
            self.storage.on_kill = lambda: context.call_before_next_action(self._restart_app)
        self._provide_cache(is_full=is_full)
        self._record(Transition.SESSION_START)
        if _RANDOM_OUTAGE not in self._offline_causes:
            is_offline = link.rng.random() < workload.connectivity.offline_fraction
            if is_offline:
                self._start_outage()
            else:
                self._schedule_outage()
        app = self._launch_app(is_full=is_full)
        app.start_session()
        if is_full:
            session.scroller = Scroller(link, self.traits, self.session_count, app, now)

    def end_session(self, *, is_cut_short: bool = False) -> None:
        """A session that the drain cuts short does not train, or all devices would upload at once."""
        session, app, context = self.session, self.app, self._context
        if session is None or app is None:
            return
        self.session = None
        for timer in (session.end_timer, session.outage_timer):
            if timer is not None:
                timer.cancel()
        if session.scroller is not None:
            session.scroller.stop()
        if session.empty_cache_time and get_unix_time() - session.empty_cache_time > _NEVER_SERVED_SECONDS:
            context.statistics.add_sample("first_slate_seconds", math.inf)
        self._record(Transition.SESSION_END)
        if is_cut_short:
            self._stop_app()
        else:
            context.usage_counts["opt_out_fraction"] += self.traits.is_opted_out
            app.end_session()
            self._stop_app_when_idle(app)
        self._on_session_end(self)

    def queue_earlier_upload(self) -> None:
        """Train as at the end of a session that took place before the run."""
        self._provide_cache(is_full=False)
        app = self._launch_app(is_full=False)
        app.start_session()
        app.end_session()
        self._stop_app_when_idle(app)

    def send_queued_uploads(self) -> None:
        """A background opportunity."""
        self.is_deferring = False
        if self.app is None and not self.needs_upload:
            return
        app = self.app or self._launch_app(is_full=False)
        app.client.allow_background_upload()
        if self.session is None:
            self._stop_app_when_idle(app)

    def begin_drain(self) -> None:
        self.set_offline(_RANDOM_OUTAGE, False)
        self.end_session(is_cut_short=True)
        if self.app is not None:
            self.app.client.notify_online()  # A backoff could outlast the drain.
        self.send_queued_uploads()

    def shut_down(self) -> None:
        """Stop permanently: timers that are still pending then have no effect."""
        self.end_session(is_cut_short=True)
        self._stop_app()
        self.needs_upload = False

    def withdraw_consent(self) -> None:
        if self.has_consent:
            self.has_consent = False
            self._record(Transition.CONSENT_WITHDRAWN)
            if self.app is not None:
                (self.app.device or self.app.client).set_consent(False)

    def restore_backup(self, backup: dict[str, bytes]) -> None:
        self._stop_app()
        self.storage.records = backup
        self.cache = load_cache(backup, load_state_record(backup), DeviceOptions(keeps_items=False))
        self.storage.holds_items = self.needs_upload = True
        self._record(Transition.STORAGE_REPLACED)

    def _restart_app(self) -> None:
        if self.app is None or not self.storage.is_killed:
            return
        self._context.usage_counts["app_kill_fraction"] += 1
        is_full = self.app.device is not None
        self._stop_app()
        self._record(Transition.RESTART)
        app = self._launch_app(is_full=is_full, loads_storage=True)
        if self.session is None:
            self.send_queued_uploads()
            return
        app.start_session()
        if self.session.scroller is not None:
            self.session.scroller.attach_app(app)

    def _handle_slate(self, cache: Cache) -> None:
        session, context = self.session, self._context
        if session is None:
            return
        if session.empty_cache_time is not None:
            context.statistics.add_sample("first_slate_seconds", get_unix_time() - session.empty_cache_time)
            session.empty_cache_time = None
        if session.skipped_seconds:
            self.link.clock.skipped_seconds += session.skipped_seconds * context.time_scale
            self.link.eligible_time = get_unix_time()
            session.skipped_seconds = 0.0
        if session.scroller is not None:
            session.scroller.count_new_items(cache)
        if self.on_next_slate is not None:
            action, self.on_next_slate = self.on_next_slate, None
            action()

    def _handle_upload_queued(self, upload: QueuedUpload) -> None:
        if not self.traits.is_late or self.app is None or self._context.drain_started.is_set():
            return
        weights = self._context.workload.connectivity.late_version_lag_weights
        version = upload.base_version + 1 + self.link.rng.choices(range(len(weights)), weights)[0]
        if version <= max(self._held_until_version, self._context.latest_version):
            return
        self._held_until_version = version
        self._context.usage_counts["late_upload_fraction"] += 1
        self.app.client.set_uploads_paused(True)

        def release_uploads() -> None:
            if self._held_until_version == version:
                self._held_until_version = 0
                self.link.eligible_time = get_unix_time()
                if self.app is not None:
                    self.app.client.set_uploads_paused(False)
                self.send_queued_uploads()

        self._context.call_at_version(version, release_uploads)

    def set_offline(self, cause: int, is_offline: bool) -> None:
        """The device is online while it has no cause: _RANDOM_OUTAGE, or the index of a timeline event."""
        causes = self._offline_causes = (
            self._offline_causes | {cause} if is_offline else self._offline_causes - {cause}
        )
        if self.link.is_online == (not causes):
            return
        self.link.is_online = not causes
        self._record(Transition.OFFLINE if causes else Transition.ONLINE)
        if causes:
            if self.session is not None:
                self.session.empty_cache_time = None
            if self.app is not None:
                self.app.transport.disconnect()
        else:
            self.link.eligible_time = get_unix_time()
            if self.app is not None:
                self.app.client.notify_online()
            if self.session is None and not self.is_deferring:
                self.send_queued_uploads()

    def _end_outage(self) -> None:
        self.set_offline(_RANDOM_OUTAGE, False)
        self._schedule_outage()

    def _schedule_outage(self) -> None:
        """Draw the online interval whose mean makes the device offline for `offline_fraction` of the time."""
        context, connectivity = self._context, self._context.workload.connectivity
        if connectivity.offline_fraction and self.session is not None:
            offline_seconds = connectivity.offline_median_sim_s * math.exp(connectivity.offline_sigma**2 / 2)
            online_seconds = (
                offline_seconds * (1 / connectivity.offline_fraction - 1) * self.link.rng.expovariate(1)
            )
            self.session.outage_timer = context.call_at(
                get_unix_time() + online_seconds / context.time_scale, self._start_outage
            )

    def _start_outage(self) -> None:
        context, connectivity = self._context, self._context.workload.connectivity
        if not context.drain_started.is_set():
            context.usage_counts["offline_fraction"] += 1
            seconds = draw_log_normal(
                self.link.rng, connectivity.offline_median_sim_s, connectivity.offline_sigma
            )
            self.set_offline(_RANDOM_OUTAGE, True)
            context.call_at(get_unix_time() + seconds / context.time_scale, self._end_outage)
