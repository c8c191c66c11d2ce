"""A simulated process: an event loop with its own `Environment`, sockets, executor, signals and children."""

import asyncio
import itertools
import signal
from collections.abc import Awaitable, Callable, Sequence
from contextvars import Context
from dataclasses import dataclass, field
from random import Random
from typing import IO, Any, Self

from splitrank.environment import CURRENT_ENVIRONMENT, Environment
from splitrank.environment.clock import Clock
from splitrank.environment.virtual.channel import VirtualChannel
from splitrank.environment.virtual.network import (
    Address,
    DatagramSocket,
    Host,
    Listener,
    Network,
    SocketOwner,
    StreamSocket,
)

START_UNIX_TIME = 1_800_000_000.0
_FIRST_PROCESS_ID = 1 << 23  # Above Linux's limit, so that it never names a real process.
_MAX_EXECUTOR_DELAY_SECONDS = 0.004
_EPHEMERAL_PORTS = range(32768, 61000)

Program = Callable[[], Awaitable[Any]]


@dataclass(eq=False)
class ProcessTable:
    network: Network
    # Starts the command that a process executes, given the parent, the arguments and Popen's options.
    start_command: Callable[["VirtualProcess", Sequence[str], dict[str, Any]], "VirtualProcess"] | None = None
    processes: list["VirtualProcess"] = field(default_factory=list)  # Also those that have exited.


class _OrderedTask(asyncio.Task[Any]):
    """asyncio iterates over sets of tasks, whose order would otherwise depend on memory addresses."""

    def __init__(self, coroutine: Any, number: int, **options: Any) -> None:
        self._number = number
        super().__init__(coroutine, **options)

    def __hash__(self) -> int:
        return self._number


class VirtualProcess(SocketOwner):
    """After its exit no callback runs, so a killed process executes no `finally` clause."""

    def __init__(self, table: ProcessTable, host: Host, name: str) -> None:
        super().__init__(table.network, host)
        self.table = table
        self.name = name
        self.process_id = _FIRST_PROCESS_ID + len(table.processes)
        self.exit_code: int | None = None
        self.tasks: dict[asyncio.Task[Any], None] = {}  # The unfinished ones.
        self._is_stopped = False
        self._exit_waiters: list[asyncio.Future[int]] = []
        self.children: list[VirtualProcess] = []
        self._signal_handlers: dict[int, tuple[Any, ...]] = {}
        self._locked_files: list[IO[Any]] = []
        self._socket_addresses: dict[object, Address] = {}
        self._ports = itertools.cycle(_EPHEMERAL_PORTS)
        clock = Clock(
            get_monotonic_time=self.time,
            get_unix_time=lambda: START_UNIX_TIME + self.scheduler.now + host.clock_skew_seconds,
            get_cpu_time=float,
            get_run_queue_time=float,
        )
        environment = Environment(
            clock=clock,
            random=Random(self.scheduler.random.getrandbits(64)),
            disk=host.disk,
            lock_file=self._lock_file,
            open_virtual_channel=VirtualChannel,
        )
        self.context = Context()
        self.context.run(CURRENT_ENVIRONMENT.set, environment)
        table.processes.append(self)

    def start_program(self, program: Program) -> Self:
        """The process exits when `program` returns or raises."""
        self.main_task = self.create_task(self._run_program(program), context=self.context.copy())
        return self

    async def _run_program(self, program: Program) -> Any:
        exit_code = 1
        try:
            result, exit_code = await program(), 0
            return result
        finally:
            self.exit(exit_code)

    def _lock_file(self, file: IO[Any]) -> None:
        Environment().lock_file(file)
        self._locked_files.append(file)

    def exit(self, exit_code: int) -> None:
        if self.exit_code is not None:
            return
        self.exit_code = exit_code
        self.suspend()
        for socket in list(self.sockets):
            socket.close()
            if isinstance(socket, StreamSocket) and not self.host.is_connected:
                socket.unsent.clear()  # The host has lost power, so its peers get no notice.
        for file in self._locked_files:
            file.close()
        for child in self.children:
            child.send_signal(signal.SIGHUP)
        for waiter in self._exit_waiters:
            if not waiter.done():
                waiter.set_result(exit_code)

    async def wait_for_exit(self) -> int:
        """Another process calls this."""
        if self.exit_code is not None:
            return self.exit_code
        self._exit_waiters.append(waiter := asyncio.get_running_loop().create_future())
        return int(await waiter)

    def send_signal(self, signal_number: int) -> None:
        if signal_number in (signal.SIGSTOP, signal.SIGCONT):
            if self._is_stopped != (signal_number == signal.SIGSTOP):
                self._is_stopped = not self._is_stopped
                self.suspend() if self._is_stopped else self.resume()
        elif handler := self._signal_handlers.get(signal_number):
            self.call_soon(*handler, context=self.context)
        else:
            self.exit(-signal_number)

    def suspend_later(self, callback_count: int, seconds: float) -> None:
        """Suspend the process for `seconds` at the await that it reaches after `callback_count` callbacks."""
        counts = itertools.count(1)

        def suspend_if_due() -> None:
            if next(counts) >= callback_count:
                self.after_callback = None
                self.suspend()
                self.network.kernel.call_later(seconds, self.resume)

        self.after_callback = suspend_if_due

    def add_signal_handler(self, signal_number: int, *handler: Any) -> None:  # type: ignore[override]
        self._signal_handlers[signal_number] = handler

    def create_task(self, coroutine: Any, **options: Any) -> asyncio.Task[Any]:  # type: ignore[override]
        if (
            context := options.get("context")
        ) is not None:  # It may be empty, or from outside the simulation.
            context.run(CURRENT_ENVIRONMENT.set, self.context[CURRENT_ENVIRONMENT])
        task = _OrderedTask(coroutine, next(self.scheduler.sequence), loop=self, **options)
        self.tasks[task] = None
        task.add_done_callback(self.tasks.pop)
        return task

    def run_in_executor(self, executor: Any, function: Any, *arguments: Any) -> asyncio.Future[Any]:  # type: ignore[override]
        """`function` runs atomically after a random delay, even if its caller was cancelled meanwhile."""

        def run_function() -> None:
            self.host.disk.take_delay()
            try:
                finish, value = future.set_result, function(*arguments)
            except Exception as error:
                finish, value = future.set_exception, error
            if delay_seconds := self.host.disk.take_delay():
                self.call_later(delay_seconds, lambda: future.done() or finish(value))
            elif not future.done():
                finish(value)

        future = self.create_future()
        # A private executor has one thread, so its calls stay in order.
        delay_fraction = self.scheduler.random.random() if executor is None else 0.1
        self.call_later(delay_fraction * _MAX_EXECUTOR_DELAY_SECONDS, run_function)
        return future

    def _resolve_address(self, host: str, port: int | str) -> Address:
        return self.host.address if host in ("127.0.0.1", "localhost") else host, port

    async def create_server(self, create_protocol: Any, host: Any, port: Any, **options: Any) -> Any:  # type: ignore[override]
        return Listener(self, port, create_protocol)

    async def create_unix_server(self, create_protocol: Any, path: Any, **options: Any) -> Any:  # type: ignore[override]
        open(path, "w").close()
        return Listener(self, str(path), create_protocol)

    async def sock_connect(self, sock: Any, address: Any) -> None:
        """aiohttp connects a real socket first. Only its address is used."""
        self._socket_addresses[sock] = address
        sock.close()

    async def create_connection(  # type: ignore[override]
        self, create_protocol: Any, host: str = "", port: int | str = 0, *, ssl: Any = None, **options: Any
    ) -> tuple[Any, Any]:
        address = self._resolve_address(*self._socket_addresses.pop(options.get("sock"), (host, port)))
        await self.network.complete_handshake(self.host, self.network.get_host(address[0]))
        if not (listeners := self.network.listeners.get(address)):
            raise ConnectionRefusedError(f"nothing listens on {address}")
        own_address = self.host.address, next(self._ports)
        socket = StreamSocket(self, {"sockname": own_address, "peername": address})
        # Nothing is encrypted or verified. A context with a node's files counts as having its certificate.
        certificate = getattr(ssl, "secret_files", None)
        self.network.random.choice(listeners).accept_connection(
            socket, {"peername": own_address, "peercert": certificate}
        )
        socket.start_protocol(create_protocol)
        return socket, socket.protocol

    async def create_unix_connection(self, create_protocol: Any, path: Any, **options: Any) -> Any:  # type: ignore[override]
        return await self.create_connection(create_protocol, "localhost", str(path))

    async def create_datagram_endpoint(  # type: ignore[override]
        self, create_protocol: Any, local_addr: Any = None, remote_addr: Any = None, **options: Any
    ) -> tuple[Any, Any]:
        sockets, address = self.network.datagram_sockets, self.host.address
        port = local_addr and local_addr[1]
        port = port or next(each for each in self._ports if not sockets.get((address, each)))
        socket = DatagramSocket(
            self, port, create_protocol(), remote_addr and self._resolve_address(*remote_addr)
        )
        return socket, socket.protocol

    async def subprocess_exec(self, create_protocol: Any, *arguments: Any, **options: Any) -> Any:  # type: ignore[override]
        assert self.table.start_command, "this simulation has no commands"
        child = self.table.start_command(self, list(map(str, arguments)), options)
        self.children.append(child)
        transport, protocol = _ChildTransport(child), create_protocol()
        protocol.connection_made(transport)
        protocol.stdout.feed_eof()
        return transport, protocol


class _ChildTransport(asyncio.SubprocessTransport):
    """It also stands for the child's pipes. Closing its standard input hangs it up."""

    def __init__(self, child: VirtualProcess) -> None:
        super().__init__()
        self._child = child
        self._wait = child.wait_for_exit  # The name that `asyncio.subprocess.Process` calls.

    def get_pid(self) -> int:
        return self._child.process_id

    def get_returncode(self) -> int | None:
        return self._child.exit_code

    def get_pipe_transport(self, fd: int) -> asyncio.BaseTransport:
        return self

    def send_signal(self, signal: int) -> None:
        self._child.send_signal(signal)

    def terminate(self) -> None:
        self.send_signal(signal.SIGTERM)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)

    def close(self) -> None:
        self.send_signal(signal.SIGHUP)

    def is_closing(self) -> bool:
        return self._child.exit_code is not None
