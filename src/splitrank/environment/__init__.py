"""Everything nondeterministic that a process depends on: its clock, randomness, network and executor.

The network and the executor are those of the running event loop, so `asyncio.open_connection`,
`asyncio.start_server` and `asyncio.to_thread` reach them. The clock and the randomness come from the
`Environment` of the current context. A simulation gives each process its own loop and `Environment`.
"""

import asyncio
import base64
import contextlib
import fcntl
import math
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from random import Random, SystemRandom
from typing import IO, Any

from splitrank.environment.clock import SETTLING_POLL_SECONDS, TOLERANCE_SECONDS, Clock, ClockCorrection
from splitrank.environment.disk import Disk


def _lock_file(file: IO[Any]) -> None:
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@dataclass(frozen=True, slots=True, kw_only=True)
class Environment:
    clock: Clock = field(default_factory=Clock)
    correction: ClockCorrection = field(default_factory=ClockCorrection)
    random: Random = field(default_factory=SystemRandom)
    disk: Disk = field(default_factory=Disk)  # For the store's files.
    # Locks a file until it is closed or the process exits. Raises BlockingIOError if another holds the lock.
    lock_file: Callable[[IO[Any]], None] = _lock_file
    # A simulated etcd exchanges messages without HTTP/2, so a simulation supplies the channel to a URL.
    open_virtual_channel: Callable[[str], Any] | None = None

    @property
    def is_virtual(self) -> bool:
        """If True, the process needs none of the machine's ports or programs."""
        return self.open_virtual_channel is not None


_SYSTEM_ENVIRONMENT = Environment()
CURRENT_ENVIRONMENT = ContextVar("environment", default=_SYSTEM_ENVIRONMENT)
get_environment = CURRENT_ENVIRONMENT.get


def get_monotonic_time() -> float:
    return get_environment().clock.get_monotonic_time()


def get_unix_time() -> float:
    """Return the time of most store nodes, which is the machine's own while that agrees with it."""
    environment = get_environment()
    machine_time = environment.clock.get_unix_time()
    if (offset_seconds := environment.correction.offset_seconds) is None:
        return machine_time
    majority_time = environment.clock.get_monotonic_time() + offset_seconds
    return machine_time if abs(machine_time - majority_time) <= TOLERANCE_SECONDS else majority_time


def get_machine_time() -> float:
    """Return the uncorrected Unix time: for heartbeats, and for what the kernel or TLS dates or checks."""
    return get_environment().clock.get_unix_time()


async def wait_for_settled_time(timeout_seconds: float = math.inf) -> bool:
    """Return whether `get_unix_time` can be trusted. After a node's start, that needs the store."""
    correction, deadline = get_environment().correction, get_monotonic_time() + timeout_seconds
    while not correction.is_settled and get_monotonic_time() < deadline:
        await asyncio.sleep(SETTLING_POLL_SECONDS)
    return correction.is_settled


@contextlib.contextmanager
def correct_clock(offset_seconds: float | None, min_unix_time: float = 0.0) -> Iterator[None]:
    """Give the block, and the tasks that it creates, a fixed `ClockCorrection`."""
    correction = ClockCorrection(offset_seconds, min_unix_time=min_unix_time)
    token = CURRENT_ENVIRONMENT.set(replace(get_environment(), correction=correction))
    try:
        yield
    finally:
        CURRENT_ENVIRONMENT.reset(token)


def get_cpu_time() -> float:
    return get_environment().clock.get_cpu_time()


def get_random() -> Random:
    """Return the source of jitter, identifiers and keys. Outside a simulation it reads `os.urandom`."""
    return get_environment().random


def generate_secret() -> str:
    """Return 256 random bits as URL-safe text."""
    return base64.urlsafe_b64encode(get_random().randbytes(32)).rstrip(b"=").decode()
