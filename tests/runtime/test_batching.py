import asyncio
from random import Random

import pytest

from splitrank.runtime.batching import Batcher


@pytest.mark.parametrize("seed", range(50))
async def test_each_caller_gets_its_own_result_and_no_batch_outlives_the_callers(seed):
    rng, running_items, processed_items = Random(seed), set(), []

    async def pause_randomly():
        for _ in range(rng.randrange(30)):
            await asyncio.sleep(0)

    async def run_batch(key, items):
        assert len(items) <= 4 and all(each % 2 == key for each in items)
        running_items.add(items[0])
        try:
            await pause_randomly()
        finally:
            running_items.remove(items[0])
        processed_items.extend(items)
        return [ValueError(each) if each % 7 == 0 else -each for each in items]

    batcher, tasks = Batcher(run_batch, 4), []
    for item in range(30):
        tasks.append(asyncio.create_task(batcher.submit_item(item % 2, item)))
        if rng.random() < 0.5:
            await pause_randomly()
            rng.choice(tasks[-3:]).cancel()
    await asyncio.wait(tasks)
    for item, task in enumerate(tasks):
        if not task.cancelled():
            assert processed_items.count(item) == 1
            assert task.exception().args == (item,) if item % 7 == 0 else task.result() == -item
    assert not running_items and asyncio.all_tasks() == {asyncio.current_task()}


async def test_raised_error_ends_the_waiting_items_too():
    batches = []

    async def time_out(_, items):
        batches.append(items)
        raise TimeoutError

    batcher = Batcher(time_out, 2)
    errors = await asyncio.gather(
        *(batcher.submit_item("", item) for item in range(5)), return_exceptions=True
    )
    assert [type(each) for each in errors] == [TimeoutError] * 5
    assert batches == [[0, 1]]
