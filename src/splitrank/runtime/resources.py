"""Operating system resources of this process."""

import functools
import math
import os
import resource
import sys

from splitrank.config.gateway import GatewayConfig
from splitrank.environment import get_environment
from splitrank.runtime.cgroups import read_cpu_quota

CORE_CAPACITY_VARIABLE = "SPLITRANK_CORE_CAPACITY"

_get_cpu_quota = functools.cache(read_cpu_quota)


def get_available_cores() -> list[int]:
    """Return the cores on which this process may run."""
    if get_environment().is_virtual:
        return [0]
    if sys.platform == "linux":
        return sorted(os.sched_getaffinity(0))
    return list(range(os.cpu_count() or 1))


def get_core_capacity() -> float:
    """Return the CPU seconds that this process may use in a second, within its container's quota."""
    if get_environment().is_virtual:
        return 1.0
    return float(os.environ.get(CORE_CAPACITY_VARIABLE) or min(len(get_available_cores()), _get_cpu_quota()))


def get_core_count() -> int:
    return math.ceil(get_core_capacity())


def raise_open_file_limit() -> int:
    """Raise the soft limit on file descriptors as far as allowed, and return it."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = 10240 if hard_limit == resource.RLIM_INFINITY else hard_limit  # macOS refuses infinity.
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    return limit


def get_worker_count(config: GatewayConfig) -> int:
    """Return the number of gateway workers on this machine."""
    return config.get_worker_count(get_core_count(), raise_open_file_limit())
