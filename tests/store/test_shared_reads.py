"""A pushed read is as good as the subscriber's own, whatever delays or ends the stream."""

import asyncio
import itertools
from random import Random

import msgspec
import pytest

from fixtures.seeds import list_seeds
from splitrank.environment import get_monotonic_time
from splitrank.store.interface import RANGE_POLL_SECONDS, VALUE_POLL_SECONDS, CorruptRecordError, Store
from splitrank.store.shared_reads import (
    MAX_READ_AGE_SECONDS,
    FollowedStore,
    ReadFeed,
    SharedRead,
    complete_read,
)

pytestmark = pytest.mark.virtual_time


class CounterStore(Store):
    """Every key holds the number of writes. A read takes effect at a random time within its call."""

    get_usage_fraction = reclaim_space = commit = close = None

    def __init__(self, rng, max_delay_seconds=0.0):
        self.rng, self.max_delay_seconds = rng, max_delay_seconds
        self.write_times, self.read_count, self.corrupt_key = [], 0, ""

    def count_writes_before(self, time):
        return sum(write_time < time for write_time in self.write_times)

    async def get_value(self, key):
        self.read_count += 1
        await asyncio.sleep(self.rng.random() ** 4 * self.max_delay_seconds)
        value = b"%d" % len(self.write_times)
        await asyncio.sleep(self.rng.random() ** 4 * self.max_delay_seconds)
        if key == self.corrupt_key:
            raise CorruptRecordError(key)
        return value

    async def get_range(self, start_key, end_key, limit):
        return [(start_key, await self.get_value(start_key))]

    async def wait_for_change(self, key, known_value, timeout):
        deadline = get_monotonic_time() + timeout
        while (value := await self.get_value(key)) == known_value and get_monotonic_time() < deadline:
            await asyncio.sleep(0.1)
        return value


async def follow_store(tasks, store, draw_delay=lambda: 0):
    """Return a subscriber's store, and the task of its stream."""
    source, feed = ReadFeed(), ReadFeed()

    async def forward_reads():
        read = None
        async for message in source.generate_messages():
            await asyncio.sleep(draw_delay())
            feed.publish_read(read := complete_read(read, msgspec.msgpack.decode(message, type=SharedRead)))

    tasks += map(asyncio.create_task, (source.poll_store(store, ["a", "b"], ["nodes/"]), forward_reads()))
    await asyncio.sleep(2)
    return FollowedStore(store, feed)


@pytest.fixture
def tasks():
    return []


@pytest.mark.parametrize("seed", list_seeds(8))
async def test_every_result_has_the_writes_that_preceded_it(tasks, seed):
    rng = Random(seed)
    store = CounterStore(rng, rng.choice([0.01, 0.5]))
    followed_store = await follow_store(tasks, store, lambda: rng.random() ** 8 * rng.choice([0.3, 3]))

    async def write_values():
        while True:
            await asyncio.sleep(rng.expovariate(rng.choice([0.3, 10])))
            store.write_times.append(get_monotonic_time())

    async def wait_for_changes():
        value = None
        for _ in range(60):
            if rng.random() < 0.5:  # This result may be later than the stream's last read.
                value = await followed_store.get_value("a")
            await asyncio.sleep(rng.choice([0, 0, 0.2]))
            call_time, known_value = get_monotonic_time(), value
            value = await followed_store.wait_for_change("a", value, 5)
            assert int(value) >= store.count_writes_before(call_time)
            assert value != known_value or get_monotonic_time() >= call_time + 3

    async def poll_values():
        for _ in range(100):
            value, start_time = await followed_store.poll_value("b")
            assert int(value) >= store.count_writes_before(start_time)
            [(_, value)], start_time = await followed_store.poll_range("nodes/")
            assert int(value) >= store.count_writes_before(start_time)

    tasks.append(asyncio.create_task(write_values()))
    await asyncio.gather(wait_for_changes(), poll_values())


async def test_subscribers_add_no_read(tasks):
    followed_store = await follow_store(tasks, store := CounterStore(Random(0)))
    start_time, store.read_count = get_monotonic_time(), 0
    for _ in range(5):
        await asyncio.gather(
            *(followed_store.wait_for_change(key, b"0", 5) for key in "ab" * 10),
            followed_store.poll_value("a"),
            followed_store.poll_range("nodes/"),
        )
    expected_count = (get_monotonic_time() - start_time) * (2 / VALUE_POLL_SECONDS + 1 / RANGE_POLL_SECONDS)
    assert store.read_count == pytest.approx(expected_count, abs=3)


@pytest.mark.parametrize("fault", [None, "ended_stream", "corrupt_key"])
async def test_polls_keep_their_intervals(tasks, fault):
    followed_store = await follow_store(tasks, store := CounterStore(Random(0)))
    if fault == "ended_stream":
        tasks[-1].cancel()
    store.corrupt_key = "b" if fault == "corrupt_key" else ""

    async def measure_gaps(poll, key):
        times = [(await poll(key)).start_time for _ in range(10)]
        return [end - start for start, end in itertools.pairwise(times)]

    start_time = get_monotonic_time()
    await followed_store.poll_value("a")
    assert get_monotonic_time() - start_time < MAX_READ_AGE_SECONDS + 0.01
    value_gaps, range_gaps = await asyncio.gather(
        measure_gaps(followed_store.poll_value, "a"), measure_gaps(followed_store.poll_range, "nodes/")
    )
    assert value_gaps == pytest.approx([VALUE_POLL_SECONDS] * 9, abs=0.01)
    assert range_gaps == pytest.approx([RANGE_POLL_SECONDS] * 9, abs=0.01)
