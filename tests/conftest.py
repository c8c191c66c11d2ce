import asyncio
import os

from hypothesis import HealthCheck, settings

from fixtures.seeds import get_seed_count

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

# Linux divides the CPU time among sessions first (autogroups), and each node of a test's cluster has its own.
# In one shared session, all xdist workers together would get only one node's share.
if "PYTEST_XDIST_WORKER" in os.environ and "CI" in os.environ and os.getsid(0) != os.getpid():
    os.setsid()

settings.register_profile(
    "seeded",
    max_examples=get_seed_count(100),
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=[HealthCheck.too_slow],
)
settings.load_profile("seeded")


def pytest_asyncio_loop_factories(config, item):
    from splitrank.environment.virtual.runner import MainProcess

    real, virtual = {"real": asyncio.new_event_loop}, {"virtual": MainProcess}
    marker = item.get_closest_marker("virtual_time")
    return real if marker is None else real | virtual if marker.kwargs.get("also_real") else virtual
