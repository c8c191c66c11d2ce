import asyncio

from fixtures.clocks import override_clock
from fixtures.waiting import wait_until
from splitrank.store import follower
from splitrank.store.follower import KeyFollower
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.sqlite import SqliteStore


class RecordingFollower(KeyFollower):
    def __init__(self, store):
        super().__init__(store, "key")
        self.values, self.is_failing, self.failure_count = [], False, 0

    async def _adopt_value(self, value):
        if self.is_failing:
            self.failure_count += 1
            raise StoreUnavailableError("injected")
        self.values.append(value)


async def test_confirmation_advances_only_while_the_current_value_is_adopted(tmp_path, monkeypatch):
    monkeypatch.setattr(follower, "CONFIRMATION_INTERVAL_SECONDS", 0.01)
    async with SqliteStore(tmp_path / "store") as store, asyncio.TaskGroup() as tasks:
        recorder = RecordingFollower(store)
        task = tasks.create_task(recorder.run())
        await wait_until(lambda: recorder.has_polled)
        first_time = recorder.confirmed_at
        await wait_until(lambda: recorder.confirmed_at > first_time)

        recorder.is_failing = True
        await store.commit(expected={}, puts={"key": b"1"})
        await wait_until(lambda: recorder.failure_count)
        failure_time, failure_count = recorder.confirmed_at, recorder.failure_count
        await wait_until(lambda: recorder.failure_count > failure_count)
        assert recorder.confirmed_at == failure_time

        recorder.is_failing = False
        await wait_until(lambda: recorder.confirmed_at > failure_time)
        assert recorder.values == [None, b"1"]
        task.cancel()


async def test_late_answer_is_no_recent_confirmation(tmp_path):
    now = 0.0

    class PausedStore(SqliteStore):
        async def wait_for_change(self, key, known_value, timeout):
            nonlocal now
            if now:
                await asyncio.Event().wait()
            now += 60
            return known_value

    async with PausedStore(tmp_path / "store") as store, asyncio.TaskGroup() as tasks:
        recorder = RecordingFollower(store)
        with override_clock(get_monotonic_time=lambda: now):
            task = tasks.create_task(recorder.run())
        await wait_until(lambda: now)
        task.cancel()
    assert recorder.confirmed_at == follower.CONFIRMATION_INTERVAL_SECONDS
