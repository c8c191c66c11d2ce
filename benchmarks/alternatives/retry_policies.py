"""The scheduler and alternatives in a model of a fleet. Run: python -m benchmarks.alternatives.retry_policies

It runs in virtual time. Each gateway is a token bucket that serves a kind of request only while it is fuller
than that kind's reserve. An HTTPS request costs five syncs, and a dropped one 2% of its cost.
"""

import heapq
import itertools
import math
from collections import Counter
from dataclasses import dataclass
from random import Random

import numpy as np

from fixtures.scripted_gateway import VirtualClock
from splitrank.device.networks import NetworkHistory
from splitrank.device.scheduler import Route, Scheduler

GATEWAY_COUNT = 8
CAPACITY = 400  # Syncs a second, of all gateways.
BUCKET_SIZE = 40
RESERVES = 32, 24, 8, 0, 0  # By RequestKind. A probe has that of an upload.
FAULT_TIME = 10


@dataclass(frozen=True)
class Scenario:
    load_factor: float = 0.7  # The steady load, in capacities.
    fault_seconds: float = 60
    round_trip_seconds: float = 0.008
    loss_fraction: float = 0  # Each way.
    dead_gateway_count: int = 0
    surge_factor: float = 0  # New sessions during the fault, in capacities.
    is_udp_blocked: bool = False


SCENARIOS = {
    "60 ms, 2% loss": Scenario(round_trip_seconds=0.06, loss_fraction=0.02),
    "one gateway lost": Scenario(dead_gateway_count=1),
    "half of them lost": Scenario(load_factor=0.4, dead_gateway_count=GATEWAY_COUNT // 2),
    "all down for 15 s": Scenario(fault_seconds=15, dead_gateway_count=GATEWAY_COUNT),
    "3x the load": Scenario(surge_factor=1.4),
    "3x the capacity": Scenario(surge_factor=2.3),
    "UDP blocked": Scenario(fault_seconds=120, is_udp_blocked=True),
}


class NoEarlyRetry(Scheduler):
    def poll(self, **inputs):
        self._may_retry_early = False
        return super().poll(**inputs)


class ImmediateFallback(Scheduler):
    def _draw_probe_time(self):
        return -math.inf


class UnmarkedRetries(Scheduler):
    def _get_kind(self, schedule, has_slate):
        return 2 + self._has_session_sync


class DoublingBackoff(Scheduler):
    def _draw_backoff_end(self, schedule, has_slate):
        return self._get_time_after(min(2**schedule.failure_count, 16) * self._random.uniform(0.5, 1))


class FleetModel:
    """Each arrival is one device's sync, which is retried until it is answered."""

    def __init__(self, scenario, scheduler_type=Scheduler, seed=0):
        self.scenario, self.scheduler_type, self.random = scenario, scheduler_type, Random(seed)
        self.clock, self.events, self.event_numbers = VirtualClock(), [], itertools.count()
        self.buckets = [(BUCKET_SIZE, 0.0)] * GATEWAY_COUNT
        self.fault_end_time = FAULT_TIME + scenario.fault_seconds
        self.counts = Counter()  # During the fault.
        self.syncs = []  # Due time, latency, and whether the device was already scrolling.

    @property
    def is_faulty(self):
        return FAULT_TIME <= self.clock.now < self.fault_end_time

    def call_at(self, time, *call):
        heapq.heappush(self.events, (time, next(self.event_numbers), call))

    def start_sync(self, is_scrolling):
        networks = NetworkHistory(self.clock)
        networks.add_round_trip(self.scenario.round_trip_seconds)
        if is_scrolling or self.random.random() > 1 / 3:  # The other sessions start on a new network.
            networks.record_answer()
        scheduler = self.scheduler_type(self.clock, self.random, networks)
        scheduler.start_session()
        scheduler._has_session_sync = is_scrolling
        self.syncs.append([self.clock.now, math.inf, is_scrolling])
        self.poll(scheduler, self.random.sample(range(GATEWAY_COUNT), 5), self.syncs[-1])

    def poll(self, scheduler, gateways, sync):
        while sync[1] == math.inf and (attempt := scheduler.poll(has_ticket=True, has_slate=True)):
            self.counts[attempt.route] += self.is_faulty
            gateway = gateways[attempt.gateway_index % len(gateways)]
            if self.is_lost(attempt, gateway):
                continue
            if self.is_served(attempt, gateway):
                seconds = self.scenario.round_trip_seconds * (1 if attempt.route is Route.DATAGRAM else 3)
                self.call_at(self.clock.now + seconds, self.receive_response, scheduler, attempt, sync)
            elif attempt.route is not Route.DATAGRAM:
                scheduler.record_failure(attempt)
        if sync[1] == math.inf:
            self.call_at(scheduler.get_due_time(), self.poll, scheduler, gateways, sync)

    def is_lost(self, attempt, gateway):
        scenario, is_datagram = self.scenario, attempt.route is Route.DATAGRAM
        is_unreachable = gateway < scenario.dead_gateway_count or (is_datagram and scenario.is_udp_blocked)
        return (self.is_faulty and is_unreachable) or self.random.random() > (1 - scenario.loss_fraction) ** 2

    def is_served(self, attempt, gateway):
        cost, reserve = (1, RESERVES[attempt.kind]) if attempt.route is Route.DATAGRAM else (5, RESERVES[0])
        level, update_time = self.buckets[gateway]
        level = min(level + (self.clock.now - update_time) * CAPACITY / GATEWAY_COUNT, BUCKET_SIZE)
        self.buckets[gateway] = level - cost * (1 if level > reserve else 0.02), self.clock.now
        return level > reserve

    def receive_response(self, scheduler, attempt, sync):
        if scheduler.is_open(attempt):
            scheduler.record_success(attempt)
            sync[1] = self.clock.now - sync[0]
            self.counts["served"] += self.is_faulty

    def measure(self):
        end_time = self.fault_end_time + 60
        for factor, time, last_time, scrolling_fraction in [
            (self.scenario.load_factor, 0, end_time - 5, 0.76),
            (self.scenario.surge_factor, FAULT_TIME, self.fault_end_time, 0),
        ]:
            while factor and (time := time + self.random.expovariate(factor * CAPACITY)) < last_time:
                self.call_at(time, self.start_sync, self.random.random() < scrolling_fraction)
        while self.events and self.events[0][0] < end_time:
            self.clock.now, _, (function, *arguments) = heapq.heappop(self.events)
            function(*arguments)
        due_times, latencies, is_scrolling = np.array(self.syncs).T
        is_affected = (due_times >= FAULT_TIME) & (due_times < self.fault_end_time)
        limit_seconds = 0.1 + 4 * self.scenario.round_trip_seconds * bool(self.scenario.loss_fraction)
        seconds = np.floor(due_times - self.fault_end_time)
        slow_seconds = [
            each for each in range(55) if (latencies[seconds == each] > limit_seconds).mean() > 0.01
        ]
        median, p99 = np.percentile(latencies[is_affected], [50, 99], method="higher")
        return {
            "median_ms": 1000 * median,
            "p99_ms": 1000 * p99,
            "scrolling_max_s": latencies[is_affected & (is_scrolling > 0)].max(),
            "goodput": self.counts["served"] / CAPACITY / self.scenario.fault_seconds,
            "datagrams_per_sync": self.counts[Route.DATAGRAM] / is_affected.sum(),
            "probes_per_sync": self.counts[Route.PROBE] / is_affected.sum(),
            "recovery_s": max(slow_seconds, default=-1) + 1,
        }


if __name__ == "__main__":
    for name, scenario in SCENARIOS.items():
        for policy in (Scheduler, NoEarlyRetry, ImmediateFallback, UnmarkedRetries, DoublingBackoff):
            figures = FleetModel(scenario, policy).measure()
            print(
                f"{name:<18} {policy.__name__:<18}",
                *(f"{key}={value:.2f}" for key, value in figures.items()),
                flush=True,
            )
