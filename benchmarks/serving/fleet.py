"""Runs a load plan in several processes."""

import asyncio
import dataclasses
import math
import multiprocessing
import os
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor

from benchmarks.serving.load import LoadPlan, run_load
from benchmarks.serving.results import LoadResult

_MAX_DEVICES_PER_PROCESS = 15_000  # Below an open-file limit of 20,000, with room for hedged connections.


async def run_fleet(plan: LoadPlan, cores: Sequence[int]) -> LoadResult:
    """Divide the devices and the surge of `plan` among processes on `cores`, and merge their results."""
    connection_count = 0 if plan.is_pooled else plan.device_count * (1 - plan.reconnect_fraction)
    connection_count += plan.surge_rate * (plan.surge_end - plan.surge_start)  # They may all be waiting.
    process_count = max(len(cores), math.ceil(connection_count / _MAX_DEVICES_PER_PROCESS))
    parts = [
        dataclasses.replace(
            plan,
            seed=plan.seed * 1000 + index,
            device_count=len(range(index, plan.device_count, process_count)),
            surge_rate=plan.surge_rate / process_count,
            upload_surge_rate=plan.upload_surge_rate / process_count,
        )
        for index in range(process_count)
    ]
    loop, merged = asyncio.get_running_loop(), LoadResult()
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(process_count, context, os.sched_setaffinity, (0, cores)) as executor:
        futures = [loop.run_in_executor(executor, run_load, part) for part in parts]
        for result in await asyncio.gather(*futures):
            merged.merge(result)
    return merged
