"""A pool of processes in which the death of any process, at any moment, fails its task.

The processes of `ProcessPoolExecutor` share one pipe for results. If one is killed within a message,
that executor waits for the rest forever. Here each has its own pipe, whose end the parent then sees.
"""

import multiprocessing
import os
import signal
import threading
import traceback
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.connection import Connection
from queue import SimpleQueue
from typing import Any, Literal, TypeVar

from splitrank.environment import correct_clock, get_environment
from splitrank.errors import SplitRankError

_Result = TypeVar("_Result")


class WorkerError(SplitRankError):
    """A worker process or its temporary file failed."""


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def _serve_tasks(
    tasks: Connection, results: Connection, initializer: Callable[..., None], arguments: tuple[Any, ...]
) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles Ctrl-C.
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    initializer(*arguments)
    while True:
        try:
            function, arguments, offset_seconds = tasks.recv()
        except EOFError:
            return
        try:
            with correct_clock(offset_seconds):
                results.send((function(*arguments), None))
        except Exception as error:
            error.add_note(traceback.format_exc())
            results.send((None, error))


class ProcessPool:
    def __init__(
        self,
        count: int,
        start_method: Literal["fork", "spawn"],
        initializer: Callable[..., None],
        *arguments: Any,
    ) -> None:
        context: Any = multiprocessing.get_context(start_method)
        self._clock_offset_seconds = get_environment().correction.offset_seconds
        self._processes = []
        self._idle_pipes: SimpleQueue[tuple[Connection, Connection]] = SimpleQueue()
        for _ in range(count):
            task_reader, task_writer = context.Pipe(duplex=False)
            result_reader, result_writer = context.Pipe(duplex=False)
            with task_reader, result_writer:
                process = context.Process(
                    target=_serve_tasks,
                    args=(task_reader, result_writer, initializer, arguments),
                    daemon=True,
                )
                process.start()
            self._processes.append(process)
            self._idle_pipes.put((task_writer, result_reader))
        self._threads = ThreadPoolExecutor(count)

    def _run_task(self, function: Callable[..., _Result], arguments: tuple[Any, ...]) -> _Result:
        tasks, results = self._idle_pipes.get()
        result: _Result
        try:
            tasks.send((function, arguments, self._clock_offset_seconds))
            result, task_error = results.recv()
        except (EOFError, OSError) as error:
            raise WorkerError("a worker process was killed, perhaps for lack of memory") from error
        finally:
            self._idle_pipes.put((tasks, results))
        if task_error:
            raise task_error
        return result

    def submit(self, function: Callable[..., _Result], *arguments: Any) -> Future[_Result]:
        return self._threads.submit(self._run_task, function, arguments)

    def close(self) -> None:
        """End the processes, and abandon their tasks."""
        for process in self._processes:
            process.kill()
        self._threads.shutdown(cancel_futures=True)
        for process in self._processes:
            process.join()
