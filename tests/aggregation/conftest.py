import contextlib

import pytest

from tests.aggregation.harness import open_harness


@pytest.fixture
async def start_harness(tmp_path):
    """Return a function that opens a harness and starts its first aggregator."""
    async with contextlib.AsyncExitStack() as exit_stack:

        async def start(name="cluster", *, with_aggregator=True, **options):
            harness = await exit_stack.enter_async_context(open_harness(tmp_path / name, **options))
            if with_aggregator:
                harness.start_aggregator()
            return harness

        yield start
