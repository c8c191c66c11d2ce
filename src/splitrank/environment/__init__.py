"""Everything nondeterministic that a process depends on: its clock, randomness, network and executor.

The network and the executor are those of the running event loop, so `asyncio.open_connection`,
`asyncio.start_server` and `asyncio.to_thread` reach them. The clock and the randomness come from the
`Environment` of the current context. A simulation gives each process its own loop and `Environment`.
"""

import base64
from contextvars import ContextVar
from dataclasses import dataclass, field
from random import Random, SystemRandom

from splitrank.environment.clock import Clock


@dataclass(frozen=True, slots=True, kw_only=True)
class Environment:
    clock: Clock = field(default_factory=Clock)
    random: Random = field(default_factory=SystemRandom)


_SYSTEM_ENVIRONMENT = Environment()
CURRENT_ENVIRONMENT = ContextVar("environment", default=_SYSTEM_ENVIRONMENT)
get_environment = CURRENT_ENVIRONMENT.get


def get_monotonic_time() -> float:
    return get_environment().clock.get_monotonic_time()


def get_unix_time() -> float:
    return get_environment().clock.get_unix_time()


def get_cpu_time() -> float:
    return get_environment().clock.get_cpu_time()


def get_random() -> Random:
    """Return the source of jitter, identifiers and keys. Outside a simulation it reads `os.urandom`."""
    return get_environment().random


def generate_secret() -> str:
    """Return 256 random bits as URL-safe text."""
    return base64.urlsafe_b64encode(get_random().randbytes(32)).rstrip(b"=").decode()
