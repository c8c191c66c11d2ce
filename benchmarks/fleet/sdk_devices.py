"""Devices that run the whole Python SDK beside the generator, and count their tiles.

Like the generator, it reads its input from standard input, and prints a LoadResult after SIGINT. The devices
have no consent to upload, because the checker must see every upload.
"""

import asyncio
import contextlib
import random
import signal
import ssl
import sys
import time
from collections.abc import Sequence

import msgspec

from benchmarks.fleet.population import Population
from benchmarks.fleet.results import LoadResult
from benchmarks.fleet.shop import SHOPS, Region
from splitrank.device import Device, DeviceOptions
from splitrank.device.device import MAX_SYNC_WAIT_SECONDS
from splitrank.device.runner import ClientRunner
from splitrank.device.storage import MemoryStorage
from splitrank.device.tickets import TICKETS_KEY, HeldTicket, TicketsRecord
from splitrank.device.tiles import Tile
from splitrank.device.transport import Transport
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import encode_frame
from splitrank.protocol.tokens import TokenKeys, issue_token
from splitrank.simulation.fleet.scrolling import DEFAULT_SLATE_AGE_BOUND_SECONDS
from splitrank.simulation.shop.shoppers import VIEWPORT_TILE_COUNT
from splitrank.simulation.workload import BehaviourConfig

_BEHAVIOUR = BehaviourConfig()
_DWELL_PROBABILITY = 0.15
_RAMP_FRACTION = 0.8  # Of the warm-up, over which the first sessions start.


class SdkDeviceInput(msgspec.Struct, kw_only=True):
    """The last five fields are those of LoadPlan."""

    population: Population
    start_time: float
    sdk_device_count: int
    warmup_seconds: int
    udp_fraction: float
    mean_session_seconds: float
    new_installation_fraction: float


class SdkFleet:
    def __init__(self, plan: SdkDeviceInput) -> None:
        self.result = LoadResult()
        self._plan, self._population, self._shop = plan, plan.population, SHOPS[plan.population.shop_name]
        self._tls_context = ssl.create_default_context(cadata=plan.population.authority_certificate.decode())

    async def run_sessions(self) -> None:
        """Replace each session with that of another device as soon as it ends."""
        plan = self._plan
        delay_seconds = random.uniform(0, _RAMP_FRACTION * plan.warmup_seconds)
        await asyncio.sleep(plan.start_time + delay_seconds - time.time())
        while True:
            await self._run_session(time.time() + random.expovariate(1 / plan.mean_session_seconds))

    def _draw_device_name(self) -> str:
        """The tiles of an arm that turns re-ranking off are no evidence about fallbacks."""
        while True:
            name = random.randbytes(16).hex()
            if all(arm.is_reranking_enabled for arm in self._shop.find_arms(name).values()):
                return name

    def _create_device(self, name: str, region: Region) -> Device:
        population, records = self._population, {}
        if random.random() >= self._plan.new_installation_fraction:
            tickets = (HeldTicket(each, population.ticket_unix_time) for each in population.list_tickets())
            tickets_record = encode_frame(TicketsRecord(compute_digest(name.encode()), tuple(tickets)))
            records = population.device_records[region.name] | {TICKETS_KEY: tickets_record}
        token_keys = TokenKeys(population.token_key_id, {population.token_key_id: population.token_key})
        (segment,) = random.choices([*self._shop.segment_shares], self._shop.segment_shares.values())
        return Device(
            gateways=population.gateway_urls,
            token=issue_token(token_keys, name, region=region.name, segment=segment),
            storage=MemoryStorage(records),
            options=DeviceOptions(uses_datagrams=random.random() < self._plan.udp_fraction),
        )

    async def _run_session(self, end_time: float) -> None:
        (region,) = random.choices(self._shop.regions, [each.share for each in self._shop.regions])
        device = self._create_device(name := self._draw_device_name(), region)
        client, initial_count = device.client, device.client.cache.state.slate_counter
        expected_arms = {experiment: arm.name for experiment, arm in self._shop.find_arms(name).items()}
        runner = ClientRunner(client, Transport(self._tls_context), has_fixed_training_time=False)
        with contextlib.closing(runner):
            device.start_session()
            # This replaces `wait_for_slate`, which would block the event loop.
            client.call_after_sync((is_current := asyncio.Event()).set)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(MAX_SYNC_WAIT_SECONDS):  # `wait_for` can lose a cancellation.
                    await is_current.wait()
            shown_item_ids, due_time = set[str](), time.time()
            while due_time < end_time:
                tiles = device.get_next_tiles(VIEWPORT_TILE_COUNT)
                has_synced = client.cache.state.slate_counter > initial_count
                self._count_tiles(tiles, shown_item_ids, due_time, has_synced=has_synced)
                if any(tile.currency != region.currency for tile in tiles):
                    self.result.add_wrong_answer("a tile has the currency of another region")
                if has_synced and device.experiment_arms != expected_arms:
                    self.result.add_wrong_answer("an SDK device has other arms than its identity selects")
                due_time += VIEWPORT_TILE_COUNT / _BEHAVIOUR.tiles_per_sim_s
                await asyncio.sleep(due_time - time.time())
                _record_reactions(device, tiles)

    def _count_tiles(
        self, tiles: Sequence[Tile], shown_item_ids: set[str], due_time: float, *, has_synced: bool
    ) -> None:
        """A returning device's stored tiles are not fresh, however recently its storage was prepared."""
        second = int(due_time - self._plan.start_time)
        self.result.add_latency("sdk_device_lag", second, time.time() - due_time)
        self.result.add_count("demanded_tile", second, VIEWPORT_TILE_COUNT)
        for tile in tiles:
            is_fresh = has_synced and time.time() - tile.price_time <= DEFAULT_SLATE_AGE_BOUND_SECONDS
            is_repeated = tile.item_id in shown_item_ids
            shown_item_ids.add(tile.item_id)
            self.result.add_count("displayed_tile", second, 1)
            self.result.add_count("fallback_tile", second, not tile.is_reranked)
            self.result.add_count("valid_tile", second, is_fresh and tile.is_reranked and not is_repeated)


def _record_reactions(device: Device, tiles: Sequence[Tile]) -> None:
    for tile in tiles:
        if random.random() < _BEHAVIOUR.tap_probability:
            device.record_tap(tile)
        elif random.random() < _DWELL_PROBABILITY:
            device.record_dwell(tile, random.uniform(2000, 8000))
        else:
            device.record_skip(tile)


async def main() -> None:
    asyncio.get_running_loop().add_signal_handler(signal.SIGINT, (is_stopped := asyncio.Event()).set)
    plan = msgspec.json.decode(sys.stdin.buffer.read(), type=SdkDeviceInput)
    fleet = SdkFleet(plan)
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(fleet.run_sessions()) for _ in range(plan.sdk_device_count)]
        await is_stopped.wait()
        for task in tasks:
            task.cancel()
    sys.stdout.buffer.write(msgspec.json.encode(fleet.result))


if __name__ == "__main__":
    asyncio.run(main())
