"""Worker processes. Each holds one object, whose coroutine methods the parent calls over a pipe."""

import asyncio
import contextlib
import itertools
import logging
import os
import pickle
import socket
import struct
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

import uvloop

from splitrank.cluster.children import SINGLE_THREADED_NUMPY, get_pinning_prefix
from splitrank.environment import get_environment
from splitrank.errors import SplitRankError
from splitrank.runtime.resources import raise_open_file_limit

TargetT = TypeVar("TargetT")
ResultT = TypeVar("ResultT")
Parameters = ParamSpec("Parameters")

_LENGTH = struct.Struct("<Q")


class WorkerError(SplitRankError):
    """A worker process exited."""


@contextlib.asynccontextmanager
async def open_task_group() -> AsyncIterator[asyncio.TaskGroup]:
    """A task group that raises an operating error by itself, so that it is reported in one line."""
    try:
        async with asyncio.TaskGroup() as tasks:
            yield tasks
    except* SplitRankError as errors:
        error: BaseException = errors
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise error from None


def _write_message(writer: asyncio.StreamWriter, message: object) -> None:
    encoded = pickle.dumps(message)
    writer.write(_LENGTH.pack(len(encoded)) + encoded)


async def _read_message(reader: asyncio.StreamReader) -> Any:
    (length,) = _LENGTH.unpack(await reader.readexactly(_LENGTH.size))
    return pickle.loads(await reader.readexactly(length))


class Worker(Generic[TargetT]):
    """A context manager. The process exits when its parent does, and ignores the terminal's Ctrl-C."""

    def __init__(
        self,
        cores: Sequence[int],
        create_target: Callable[..., Awaitable[TargetT]],
        *arguments: object,
        command_prefix: Sequence[str] = (),
    ) -> None:
        self._command_prefix = (*command_prefix, *get_pinning_prefix(cores))
        self._creation = (create_target, arguments)
        self._calls: dict[int, asyncio.Future[Any]] = {}
        self._call_numbers = itertools.count()

    async def __aenter__(self) -> "Worker[TargetT]":
        parent_socket, child_socket = socket.socketpair()
        with child_socket:
            self.process = await asyncio.create_subprocess_exec(
                *self._command_prefix,
                *(sys.executable, "-P", "-m", __name__),
                stdin=child_socket.fileno(),
                env={**os.environ, **SINGLE_THREADED_NUMPY},
                start_new_session=True,
            )
        reader, self._writer = await asyncio.open_connection(sock=parent_socket)
        _write_message(self._writer, self._creation)
        self._reading = asyncio.create_task(self._read_results(reader))
        return self

    async def __aexit__(self, *_: object) -> None:
        self._reading.cancel()
        self._writer.close()
        if self.process.returncode is None:
            self.process.kill()
        await self.process.wait()

    async def call(
        self,
        method: Callable[Concatenate[TargetT, Parameters], Awaitable[ResultT]],
        /,
        *arguments: Parameters.args,
        **keywords: Parameters.kwargs,
    ) -> ResultT:
        """Return the result of `method` on the worker's object. Calls run concurrently."""
        number = next(self._call_numbers)
        result: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self._calls[number] = result
        try:
            if not self._reading.done():
                _write_message(self._writer, (number, method, arguments, keywords))
            await asyncio.wait((result, self._reading), return_when=asyncio.FIRST_COMPLETED)
        finally:
            del self._calls[number]
        if not result.done():
            raise WorkerError(f"a simulator process exited with status {await self.process.wait()}")
        return result.result()

    async def _read_results(self, reader: asyncio.StreamReader) -> None:
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                number, error_message, value = await _read_message(reader)
                if number in self._calls and error_message is None:
                    self._calls[number].set_result(value)
                elif number in self._calls:
                    self._calls[number].set_exception(SplitRankError(error_message))


class InProcessWorker(Worker[TargetT]):
    async def __aenter__(self) -> Worker[TargetT]:
        create_target, arguments = self._creation
        self._target = await create_target(*arguments)
        return self

    async def __aexit__(self, *_: object) -> None:
        """The target's tasks end with the simulation."""

    async def call(
        self,
        method: Callable[Concatenate[TargetT, Parameters], Awaitable[ResultT]],
        /,
        *arguments: Parameters.args,
        **keywords: Parameters.kwargs,
    ) -> ResultT:
        return await method(self._target, *arguments, **keywords)


def get_worker_type() -> type[Worker[Any]]:
    return InProcessWorker if get_environment().is_virtual else Worker


def _exit_on_defect(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """A run with a failed callback would measure less than its workload asks for."""
    loop.default_exception_handler(context)
    os._exit(1)


async def _serve_calls() -> None:
    asyncio.get_running_loop().set_exception_handler(_exit_on_defect)
    reader, writer = await asyncio.open_connection(sock=socket.socket(fileno=os.dup(sys.stdin.fileno())))

    async def answer_call(number: int, method: Any, arguments: Any, keywords: Any) -> None:
        try:
            _write_message(writer, (number, None, await method(await target, *arguments, **keywords)))
        except SplitRankError as error:
            _write_message(writer, (number, str(error), None))

    tasks = set()
    with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
        create_target, creation_arguments = await _read_message(reader)
        target = asyncio.create_task(create_target(*creation_arguments))
        while True:
            tasks.add(task := asyncio.create_task(answer_call(*await _read_message(reader))))
            task.add_done_callback(tasks.discard)
            del task  # An unretrieved exception is reported when its task is freed.
    os._exit(0)


if __name__ == "__main__":
    raise_open_file_limit()
    logging.disable(logging.WARNING)  # Devices log the faults that the workload injects.
    uvloop.run(_serve_calls())
