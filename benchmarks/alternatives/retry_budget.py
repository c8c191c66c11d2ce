"""Retry budgets in a model with a cost for each packet. Run: python -m benchmarks.alternatives.retry_budget

It runs the real scheduler in virtual time. Each of three zones has one gateway, whose CPU time is a token
bucket. Every packet takes `packet_cost` of a mean session's time, also if it is dropped. A kind of datagram
is served only while the bucket is fuller than its reserve. On the main port, the connections of scrolling
devices come first. A served connection costs four datagrams. Any other costs five packets, and is reset
after 1 s. While sessions start much faster than a gateway serves them, it defers its excess datagrams. That
takes one more packet each, from the time that received packets leave.
"""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any
from unittest.mock import patch

import numpy as np

from fixtures.scripted_gateway import VirtualClock
from splitrank.device.networks import NetworkHistory
from splitrank.device.scheduler import Attempt, Route, Scheduler
from splitrank.gateway.deferral import create_backlog_schedule, create_surge_schedule
from splitrank.protocol.datagrams import RequestKind
from splitrank.protocol.messages import RetryParameters

GATEWAY_COUNT = 3
BUCKET_SIZE = 70
DATAGRAM_RESERVES = 60, 50, 25, 0, 0  # By RequestKind.
CONNECTION_RESERVE, CONNECTION_COST, RESET_PACKET_COUNT = 25, 4, 5
RETRY_PORT_RESERVE = 55
DEFERRAL_COST = 0.02  # Besides its packet: 4.7 µs, where a sync took 226.
DETECTION_SECONDS = 0.75  # From a surge's start until a gateway defers.
CONNECTION_FRACTION = 0.1  # Of the sessions. Half of the scrolling ones keep their connection.
MEAN_SESSION_COST = 1 + CONNECTION_FRACTION * (CONNECTION_COST - 1)
OPENING_FRACTION = 0.21  # Of the normal syncs.
INTERVAL_SECONDS = 60
MEAN_ABSENCE_SECONDS = 4.8 * 3600
FAULT_TIME = 10
NORMAL_LATENCY_SECONDS = 0.5


@dataclass(frozen=True)
class Scenario:
    capacity: float = 100  # Sessions a second, of all gateways.
    load_factor: float = 0.4  # The steady load, in capacities.
    surge_factor: float = 0  # The whole load during the fault, in capacities.
    fault_seconds: float = 60
    recovery_seconds: float = 120  # The run continues for this long after the fault.
    packet_cost: float = 0.065
    loss_fraction: float = 0  # Of the requests. A response has several datagrams, and some arrive.
    silent_gateway_count: int = 0
    has_retry_port: bool = False
    new_network_fraction: float = 0  # Of the sessions. Their UDP status is unknown, so they probe at once.
    refusal_seconds: float = 0  # For this long, the other gateways ask for a retry in 1 s.
    stall_seconds: float = 0  # From 10 s into the fault, all gateways are silent for this long.
    has_deferrals: bool = True  # A gateway of 0.5.0 defers no first sync.


SCENARIOS = {
    "3x": Scenario(surge_factor=3, recovery_seconds=300),
    "3x, dearer packets": Scenario(surge_factor=3, packet_cost=0.14, recovery_seconds=300),
    "3x, retry port": Scenario(surge_factor=3, recovery_seconds=300, has_retry_port=True),
    "3x, new networks": Scenario(surge_factor=3, recovery_seconds=300, new_network_fraction=1 / 3),
    "3x, stall of 3 s": Scenario(surge_factor=3, recovery_seconds=300, stall_seconds=3),
    "3x, stall of 15 s": Scenario(surge_factor=3, recovery_seconds=300, stall_seconds=15),
    "3x, no deferrals": Scenario(surge_factor=3, recovery_seconds=300, has_deferrals=False),
    "10x": Scenario(surge_factor=10, recovery_seconds=200),
    "10x, retry port": Scenario(surge_factor=10, recovery_seconds=200, has_retry_port=True),
    "2% loss": Scenario(capacity=1500, loss_fraction=0.02),
    "19% loss": Scenario(capacity=1500, loss_fraction=0.19),  # As 10% in each direction.
    "two zones lost": Scenario(capacity=1500, load_factor=0.2, silent_gateway_count=2),
    "zone lost, 2% loss": Scenario(capacity=1500, silent_gateway_count=1, loss_fraction=0.02),
    "zone lost, refusals": Scenario(
        capacity=300, silent_gateway_count=1, refusal_seconds=5, fault_seconds=40
    ),
    "silence for 10 s": Scenario(silent_gateway_count=3, fault_seconds=10),
    "silence for 33 s": Scenario(
        silent_gateway_count=3, fault_seconds=33, load_factor=0.6, recovery_seconds=240
    ),
}


class NoBudget(Scheduler):
    def _is_budget_spent(self) -> bool:
        return False


@dataclass(eq=False)
class Device:
    scheduler: Scheduler
    first_gateway: int
    has_udp: bool
    has_connection: bool
    is_scrolling: bool
    due_time: float
    timer_time: float = math.inf
    sync: list[float] = field(default_factory=list)  # The unanswered row of `BudgetModel.syncs`.


class BudgetModel:
    """Scrolling devices sync throughout the run. Any other session waits for one sync, however long."""

    def __init__(
        self, scenario: Scenario, scheduler_type: type[Scheduler] = Scheduler, seed: int = 0
    ) -> None:
        self.scenario, self.scheduler_type, self.random = scenario, scheduler_type, Random(seed)
        self.history_random = Random(seed + 1)
        self.clock, self.event_numbers = VirtualClock(), itertools.count()
        self.events: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self.buckets = [(float(BUCKET_SIZE), 0.0)] * GATEWAY_COUNT
        self.surge_schedules = [create_surge_schedule() for _ in range(GATEWAY_COUNT)]
        self.backlog_schedules = [create_backlog_schedule() for _ in range(GATEWAY_COUNT)]
        for schedule in (*self.surge_schedules, *self.backlog_schedules):
            schedule.record_requests(1, GATEWAY_COUNT / scenario.capacity)
        self.fault_end_time = FAULT_TIME + scenario.fault_seconds
        self.fault_attempt_count = 0
        self.answer_counts: Counter[int] = Counter()  # By window of 10 s.
        self.syncs: list[list[float]] = []  # Due time, latency, and whether the device was scrolling.

    @property
    def is_faulty(self) -> bool:
        return FAULT_TIME <= self.clock.now < self.fault_end_time

    def call_at(self, time: float, function: Callable[..., None], *arguments: Any) -> None:
        heapq.heappush(self.events, (time, next(self.event_numbers), function, arguments))

    def start_session(self, is_scrolling: bool) -> None:
        networks = NetworkHistory(self.clock)
        networks.add_round_trip(0.06)
        if is_scrolling or self.history_random.random() >= self.scenario.new_network_fraction:
            absence_seconds = 0 if is_scrolling else self.history_random.expovariate(1 / MEAN_ABSENCE_SECONDS)
            self.clock.unix_offset -= absence_seconds
            networks.record_answer()
            self.clock.unix_offset += absence_seconds
        networks.set_retry_url_verified(has_retry_port := self.scenario.has_retry_port)
        scheduler = self.scheduler_type(
            self.clock, self.random, networks, has_retry_url=lambda _: has_retry_port
        )
        scheduler.start_session()
        scheduler._has_session_sync = is_scrolling
        has_udp = self.random.random() >= CONNECTION_FRACTION
        has_connection = is_scrolling and self.random.random() < 0.5
        first_gateway = self.random.randrange(GATEWAY_COUNT)
        self.poll(Device(scheduler, first_gateway, has_udp, has_connection, is_scrolling, self.clock.now))

    def poll(self, device: Device) -> None:
        while attempt := device.scheduler.poll(has_ticket=device.has_udp, has_slate=True):
            if not device.sync:
                device.sync = [self.clock.now, math.inf, device.is_scrolling]
                self.syncs.append(device.sync)
            self.fault_attempt_count += self.is_faulty
            self.send(device, attempt)
        if (due_time := device.scheduler.get_due_time()) != device.timer_time:
            device.timer_time = due_time
            self.call_at(due_time, self.poll, device)

    def send(self, device: Device, attempt: Attempt) -> None:
        scenario, now = self.scenario, self.clock.now
        gateway = (device.first_gateway + attempt.gateway_index) % GATEWAY_COUNT
        is_datagram = attempt.route is Route.DATAGRAM
        is_handshake = not is_datagram and not (attempt.route is Route.HTTPS and device.has_connection)
        is_stalled = 0 <= now - FAULT_TIME - 10 < scenario.stall_seconds
        if is_stalled or (self.is_faulty and gateway < scenario.silent_gateway_count):
            return
        if is_datagram and self.random.random() < scenario.loss_fraction:
            return
        packet_cost = scenario.packet_cost * MEAN_SESSION_COST
        level, update_time = self.buckets[gateway]
        level = min(
            level + (now - update_time) * scenario.capacity * MEAN_SESSION_COST / GATEWAY_COUNT, BUCKET_SIZE
        )
        arrival_time = now + 0.06 * (3 if is_handshake else 1)
        cost, reserve = (
            (CONNECTION_COST, 0 if device.is_scrolling else CONNECTION_RESERVE)
            if is_handshake
            else (1, DATAGRAM_RESERVES[attempt.kind])
        )
        if attempt.uses_retry_url:
            reserve = RETRY_PORT_RESERVE
        if self.is_faulty and now < FAULT_TIME + scenario.refusal_seconds:
            cost = 2 * packet_cost
            self.call_at(arrival_time, self.receive_failure, device, attempt, 1.0)
        elif level > reserve + cost:
            self.call_at(arrival_time, self.receive_slate, device, attempt, gateway)
        elif is_datagram and self.is_deferred(attempt.kind, level - packet_cost):
            cost = 2 * packet_cost + DEFERRAL_COST
            schedules = self.surge_schedules if self.is_faulty else self.backlog_schedules
            refusal = schedules[gateway].create_refusal(1, now)
            self.call_at(arrival_time, self.receive_failure, device, attempt, refusal.retry_after_ms / 1000)
        else:
            cost = packet_cost * (RESET_PACKET_COUNT if is_handshake else 1)
            if is_handshake and level > cost:
                self.call_at(now + 1.1, self.receive_failure, device, attempt, None)
        self.buckets[gateway] = max(level - cost, 0), now

    def is_deferred(self, kind: RequestKind, level: float) -> bool:
        """After a surge, deferrals get only the time that new syncs leave."""
        scenario = self.scenario
        if not (scenario.has_deferrals and scenario.surge_factor) or (
            self.clock.now < FAULT_TIME + DETECTION_SECONDS
        ):
            return False
        if self.is_faulty:
            return level > 0 and kind <= RequestKind.OPENING_SYNC
        return kind is RequestKind.DELAYED_SYNC and level > CONNECTION_RESERVE + 15

    def receive_failure(self, device: Device, attempt: Attempt, retry_after_seconds: float | None) -> None:
        if device.scheduler.is_open(attempt):
            if retry_after_seconds:
                device.scheduler.record_progress(attempt)
            device.scheduler.record_failure(attempt, retry_after_seconds)
            self.poll(device)

    def receive_slate(self, device: Device, attempt: Attempt, gateway: int) -> None:
        scheduler, now = device.scheduler, self.clock.now
        if scheduler.is_open(attempt):
            scheduler.record_progress(attempt)
            scheduler.record_sync_success(
                attempt, arrival_time=now, interval_seconds=INTERVAL_SECONDS, parameters=RetryParameters()
            )
            device.sync[1], device.sync, device.first_gateway = now - device.sync[0], [], gateway
            self.answer_counts[int(now // 10)] += 1
            if not device.is_scrolling:
                scheduler.end_session()
            self.poll(device)

    def measure(self) -> dict[str, float]:
        scenario = self.scenario
        end_time = self.fault_end_time + scenario.recovery_seconds
        normal_rate = scenario.load_factor * scenario.capacity
        for rate, time, last_time, is_scrolling in [
            (normal_rate * (1 - OPENING_FRACTION), 0.0, INTERVAL_SECONDS, True),
            (normal_rate * OPENING_FRACTION, 0.0, end_time, False),
            (scenario.surge_factor * scenario.capacity - normal_rate, FAULT_TIME, self.fault_end_time, False),
        ]:
            while rate > 0 and (time := time + self.random.expovariate(rate)) < last_time:
                self.call_at(time, self.start_session, is_scrolling)
        with patch("splitrank.gateway.deferral.get_random", lambda: self.random):
            while self.events[0][0] < end_time:
                self.clock.now, _, function, arguments = heapq.heappop(self.events)
                function(*arguments)
        return self.summarize(end_time, normal_rate)

    def summarize(self, end_time: float, normal_rate: float) -> dict[str, float]:
        due_times, latencies, is_scrolling = np.array(self.syncs).T
        is_affected = (due_times >= FAULT_TIME) & (due_times < self.fault_end_time)
        opening, scrolling = (latencies[is_affected & (is_scrolling == each)] for each in (0, 1))
        slow_times = [
            time
            for time in np.arange(self.fault_end_time, end_time - 10, 5)
            if (latencies[(due_times >= time) & (due_times < time + 5)] > NORMAL_LATENCY_SECONDS).mean()
            > 0.02
        ]
        fault_windows = range(FAULT_TIME // 10, int(self.fault_end_time // 10))
        late_windows = range(int(self.fault_end_time + 70) // 10, int(end_time // 10))
        late_counts = [self.answer_counts[each] for each in late_windows]
        return {
            "attempts_per_sync": self.fault_attempt_count / is_affected.sum(),
            "worst_goodput": min(self.answer_counts[each] for each in fault_windows)
            / 10
            / self.scenario.capacity,
            "recovery_s": max(slow_times) + 5 - self.fault_end_time if slow_times else 0,
            "scrolling_p99_s": np.percentile(scrolling, 99, method="higher"),
            "scrolling_max_s": scrolling.max(),
            "opening_p50_s": np.percentile(opening, 50, method="higher"),
            "opening_p99_s": np.percentile(opening, 99, method="higher"),
            "opening_max_s": opening.max(),
            "opening_slow_percent": 100 * (opening > 15).mean(),
            "rate_swing": (max(late_counts) - min(late_counts)) / 10 / normal_rate,
        }


if __name__ == "__main__":
    for name, scenario in SCENARIOS.items():
        for policy in (Scheduler, NoBudget):
            figures = BudgetModel(scenario, policy).measure()
            print(
                f"{name:<20} {policy.__name__:<10}", *(f"{key}={value:.2f}" for key, value in figures.items())
            )
