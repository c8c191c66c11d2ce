"""The Unix time of a node: its follower process finds the majority's, and every process adopts it.

The file outlives the follower, so a process that restarts during an outage has the same time as before.
A record on the disk outlives the node, and bounds the time from below until the clocks have been compared.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

import msgspec

from splitrank.cluster.children import get_metrics_directory
from splitrank.config.node import NodeConfig
from splitrank.environment import get_environment
from splitrank.environment.clock import SETTLING_POLL_SECONDS, ClockCorrection
from splitrank.errors import SplitRankError
from splitrank.membership.clocks import MajorityClock
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.membership.topology import get_topology
from splitrank.runtime.files import write_atomically
from splitrank.runtime.ticks import sleep_until_tick
from splitrank.store.records import decode_record, encode_record

_POLL_INTERVAL_SECONDS = 0.5
_LAST_TIME_NAME = "last-majority-time"
_LAST_TIME_INTERVAL_SECONDS = 600.0


def _get_path(config: NodeConfig) -> Path:
    return get_metrics_directory(config) / "clock"


def load_node_correction(config: NodeConfig) -> ClockCorrection:
    """Return an unsettled correction if this machine's node has not compared its clock since its start."""
    try:
        return msgspec.msgpack.decode(_get_path(config).read_bytes(), type=ClockCorrection)
    except (OSError, msgspec.DecodeError):
        return ClockCorrection(is_settled=[node.name for node in get_topology(config).nodes] == [config.name])


def load_initial_correction(config: NodeConfig) -> ClockCorrection:
    """Like `load_node_correction`, but with a `min_unix_time` while the majority's time is unknown."""
    correction = load_node_correction(config)
    if not correction.is_settled and correction.offset_seconds is None:
        with contextlib.suppress(OSError, SplitRankError):
            record = (config.data_directory / _LAST_TIME_NAME).read_bytes()
            correction.min_unix_time = float(decode_record(_LAST_TIME_NAME, record))
    return correction


async def save_majority_times(config: NodeConfig, clock: MajorityClock) -> NoReturn:
    while True:
        while (unix_time := clock.get_majority_time()) is None or not get_environment().correction.is_settled:
            await sleep_until_tick(_POLL_INTERVAL_SECONDS)
        record = encode_record(_LAST_TIME_NAME, repr(unix_time).encode())
        with contextlib.suppress(OSError):  # An earlier record is still a bound.
            await asyncio.to_thread(write_atomically, config.data_directory / _LAST_TIME_NAME, record)
        await asyncio.sleep(_LAST_TIME_INTERVAL_SECONDS)


def save_node_correction(config: NodeConfig, clock: MajorityClock) -> None:
    correction = ClockCorrection(clock.offset_seconds, clock.is_settled)
    if (clock.is_settled or clock.offset_seconds) and correction != load_node_correction(config):
        with contextlib.suppress(OSError):  # The directory is deleted or full, and the next call tries again.
            write_atomically(_get_path(config), msgspec.msgpack.encode(correction))


def adopt_node_correction(config: NodeConfig) -> None:
    if (loaded := load_node_correction(config)).is_settled or loaded.offset_seconds:
        get_environment().correction.assign(loaded)


async def publish_node_correction(config: NodeConfig, membership: MembershipFollower) -> NoReturn:
    """The caller runs `membership`."""
    clock, loaded = membership.clock, get_environment().correction
    clock.offset_seconds, clock.is_settled = loaded.offset_seconds, loaded.is_settled
    while True:
        save_node_correction(config, clock)
        await sleep_until_tick(_POLL_INTERVAL_SECONDS if clock.is_settled else SETTLING_POLL_SECONDS)


@contextlib.contextmanager
def follow_node_clock(config: NodeConfig) -> Iterator[None]:
    """Within the block, `get_unix_time` returns the node's time in every task and thread of this process."""
    correction = get_environment().correction
    correction.assign(load_initial_correction(config))

    async def follow_file() -> NoReturn:
        while True:
            await sleep_until_tick(_POLL_INTERVAL_SECONDS if correction.is_settled else SETTLING_POLL_SECONDS)
            adopt_node_correction(config)

    task = asyncio.create_task(follow_file())
    try:
        yield
    finally:
        task.cancel()
        correction.assign(ClockCorrection())
