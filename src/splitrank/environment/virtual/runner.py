"""The start and the end of a simulation."""

import asyncio
import gc
import logging
import sys
from collections.abc import AsyncGenerator, Coroutine
from typing import Any, TypeVar

from splitrank.environment.virtual.network import Network
from splitrank.environment.virtual.process import ProcessTable, VirtualProcess
from splitrank.environment.virtual.scheduler import Scheduler

ResultT = TypeVar("ResultT")

_MAIN_ADDRESS = "192.0.2.254"  # RFC 5737 reserves this network for documentation.


def get_current_process() -> VirtualProcess:
    process = asyncio.get_running_loop()
    assert isinstance(process, VirtualProcess), "the caller does not run in virtual time"
    return process


def _close_generator(generator: AsyncGenerator[Any, Any]) -> None:
    if loop := asyncio._get_running_loop():
        loop.create_task(generator.aclose())


def _unwind_tasks(table: ProcessTable) -> None:
    """Cancel every task, also of killed processes, so that their files are closed."""
    for process in table.processes:
        process.set_exception_handler(lambda *_: None)
        process.after_callback = None
        process.exit(0)
    for process in table.processes:
        process.exit(0)  # Unwinding an earlier process may have started this one.
        process.suspension_count = 1
        process.resume()
        while process.tasks:
            for task in list(process.tasks):
                task.cancel()
            process.scheduler.run_ready_callbacks()
        process.suspend()


class MainProcess(VirtualProcess):
    """The first process of a new simulation, as a loop for `asyncio.Runner`. Closing it ends the others."""

    def __init__(self, seed: int = 0) -> None:
        network = Network(Scheduler(seed))
        super().__init__(ProcessTable(network), network.get_host(_MAIN_ADDRESS), "main")
        gc.disable()  # Finalizers close sockets, so their time must not depend on earlier allocations.

    def run_until_complete(self, future: Any) -> Any:
        future = asyncio.ensure_future(future, loop=self)
        hooks = sys.get_asyncgen_hooks()
        sys.set_asyncgen_hooks(None, _close_generator)
        try:
            self.scheduler.run_until(future.done)
        finally:
            sys.set_asyncgen_hooks(*hooks)
        return future.result()

    def close(self) -> None:
        logging.disable()  # What killed processes would now log has never happened.
        _unwind_tasks(self.table)
        logging.disable(logging.NOTSET)
        # aiohttp caches its applications, each of which would otherwise keep the whole simulation in memory.
        while self.table.processes:
            self.table.processes.pop().children.clear()
        self.scheduler.timers.clear()
        gc.unfreeze()  # Each gateway worker has frozen the heap.
        gc.enable()


def run_in_virtual_time(main: Coroutine[Any, Any, ResultT], seed: int = 0) -> ResultT:
    with asyncio.Runner(loop_factory=lambda: MainProcess(seed)) as runner:
        return runner.run(main)
