"""The `schedules` section: sequences of calls to the request scheduler.

A step is `[time, call, *arguments]`, and is followed by polling until no attempt is due. Attempts are
numbered in the order of their first transmission. Every random draw returns the case's `fraction`.
Every gateway has a retry URL, except for each fourth. The device is installed at time 0.
"""

import math
from random import Random

from fixtures.scripted_gateway import VirtualClock
from splitrank.device.networks import NetworkHistory
from splitrank.device.scheduler import RequestType, Route, Scheduler
from splitrank.protocol.messages import RetryParameters

STEP_COUNT = 120


class ConstantRandom(Random):
    def random(self):
        return self.fraction


class ScheduleRun:
    def __init__(self, fraction, quiet_seconds):
        random = ConstantRandom()
        random.fraction = fraction
        self.clock = VirtualClock()
        self.scheduler = Scheduler(
            self.clock,
            random,
            NetworkHistory(self.clock),
            quiet_seconds,
            has_retry_url=lambda index: index % 4 != 3,
        )
        self.attempts = []
        self.inputs = {"has_ticket": True, "has_slate": True}

    def run_step(self, time, call, *arguments):
        """Return the transmissions, the state of each type of request, and the next due time."""
        self.clock.now, scheduler, transmissions = time, self.scheduler, []
        self._make_call(call, *arguments)
        while attempt := scheduler.poll(**self.inputs):
            self.attempts += [attempt] * (attempt not in self.attempts)
            description = attempt.request_type.name.lower(), attempt.route.value, attempt.kind.value
            destination = attempt.gateway_index, attempt.uses_retry_url, attempt.failover.value
            transmissions.append([self.attempts.index(attempt), *description, *destination])
        states, due_time = " ".join(map(scheduler.get_state, RequestType)), scheduler.get_due_time()
        return [transmissions, states, round(due_time, 5) if due_time < math.inf else None]

    def _make_call(self, *step):
        scheduler = self.scheduler
        match step:
            case ["poll", has_ticket, has_slate]:
                self.inputs = {"has_ticket": has_ticket, "has_slate": has_slate}
            case ["suspend", seconds]:  # Only the calendar advances.
                self.clock.unix_offset += seconds
            case ["request" | "cancel" | "set_paused" as call, type_name, *arguments]:
                getattr(scheduler, call)(RequestType[type_name.upper()], *arguments)
            case ["record_progress", number, must_retransmit, is_restart]:
                attempt = self.attempts[number]
                scheduler.record_progress(attempt, must_retransmit=must_retransmit, is_restart=is_restart)
            case ["record_sync_success", number, interval_seconds, initial_ms, max_ms, margin_ms]:
                scheduler.record_sync_success(
                    self.attempts[number],
                    arrival_time=self.clock.now,
                    interval_seconds=interval_seconds,
                    parameters=RetryParameters(
                        initial_backoff_ms=initial_ms, max_backoff_ms=max_ms, hedge_delay_ms=margin_ms
                    ),
                )
            case [call, int(number), *arguments]:
                getattr(scheduler, call)(self.attempts[number], *arguments)
            case [call, *arguments]:
                getattr(scheduler, call)(*arguments)


def draw_app_call(random):
    type_name = random.choice(["sync", "upload", "upload", "pack"])
    return random.choice(
        [
            *[["start_session"], ["request", type_name]] * 3,
            *[[call] for call in ("end_session", "shorten_backoff", "record_new_token", "expire_sync_timer")],
            ["cancel", type_name],
            ["set_paused", "upload", random.random() < 0.3],
            ["set_network", random.choice(["", "office"])],
            ["suspend", random.choice([30, 400, 200_000])],
        ]
    )


def draw_response_calls(random, number, attempt):
    success = ["record_success", number]
    if attempt.request_type is RequestType.SYNC:
        values = random.choice([(60, 0, 0, 0)] * 6 + [(0, 1, 1, 1), (10**6,) * 4])
        success = ["record_sync_success", number, *values]
    results = [
        *[[success]] * 8,
        *[[]] * 2,
        *[[["record_failure", number, seconds]] for seconds in (None, 0, 1, 20)],
        [["record_token_refusal", number, 0], ["record_new_token"]],
        [["require_https", number]],
    ]
    calls = random.choice(results)
    fraction = 1 if calls else random.random()
    is_restart = attempt.route is Route.DATAGRAM and fraction < 0.3
    return [["record_progress", number, fraction < 0.5, is_restart], *calls]


def create_schedule(seed, *, has_isolated_gateways=False):
    """Walk at random through a network that is healthy, blocks UDP, is silent or refuses connections."""
    random, steps = Random(seed), []
    case = {"fraction": round(random.uniform(0.01, 0.99), 3), "quiet_seconds": random.choice([0.25, 1])}
    run, condition = ScheduleRun(**case), "healthy"
    while len(steps) < STEP_COUNT:
        if len(steps) % 20 == 1:
            condition = random.choice(["healthy", "blocked", "blocked", "silent", "refusing"])
        due_time, time = run.scheduler.get_due_time(), run.clock.now + random.expovariate(20)
        answerable = [
            (number, attempt)
            for number, attempt in enumerate(run.attempts)
            if run.scheduler.is_open(attempt) and (condition, attempt.route) != ("blocked", Route.DATAGRAM)
        ]
        if due_time == math.inf or random.random() < 0.2:
            calls = [draw_app_call(random)]
        elif not answerable or condition == "silent" or due_time < time:
            time, calls = due_time, [["poll", random.random() < 0.9, random.random() < 0.9]]
        elif has_isolated_gateways and random.random() < 0.85:
            calls = [["record_isolation", random.choice(answerable)[0], seed % 6 + 1]]
        elif condition == "refusing":
            calls = [["record_failure", random.choice(answerable)[0], None]]
        else:
            calls = draw_response_calls(random, *random.choice(answerable))
        for call in calls:  # A step is never exactly at a due time, where rounding would decide the result.
            steps.append([round(time + 0.0013, 4), *call])
            run.run_step(*steps[-1])
    return case | {"steps": steps}


def create_retry_url_schedule(seed):
    """Verify the retry URL, and then walk through long outages, in which it is silent or rejects."""
    random, steps = Random(seed), []
    case = {"fraction": round(random.uniform(0.01, 0.99), 3), "quiet_seconds": 0.25}
    run, has_ticket = ScheduleRun(**case), seed % 2 == 0

    def add_step(*call, time=None):
        steps.append([round((time or run.clock.now) + 0.0013, 4), *call])
        run.run_step(*steps[-1])

    def answer_last_attempt():
        while not run.scheduler.is_open(attempt := run.attempts[-1]):
            add_step("poll", has_ticket, True, time=run.scheduler.get_due_time())
        add_step("record_progress", number := len(run.attempts) - 1, False, False)
        is_sync = attempt.request_type is RequestType.SYNC
        add_step(*(["record_sync_success", number, 60, 0, 0, 0] if is_sync else ["record_success", number]))

    add_step("suspend", random.choice([4000, 200_000]))
    add_step("request", "upload")
    while len(steps) < STEP_COUNT:
        answer_last_attempt()
        add_step("end_session")
        add_step("suspend", random.choice([100, 100_000, 100 if has_ticket else -1_000_000]))
        add_step(*random.choice([["start_session"], ["request", "upload"]]))
        add_step("start_session")
        for _ in range(random.choice([1, 3, 8, 12, 55])):
            if run.scheduler.is_open(run.attempts[-1]) and random.random() < 0.2:
                add_step("record_failure", len(run.attempts) - 1, None)
            else:
                add_step("poll", has_ticket, True, time=run.scheduler.get_due_time())
    return case | {"steps": steps}


def create_retry_budget_schedule(seed):
    """Walk through silence that is interrupted by each kind of evidence, and by sessions and uploads."""
    random, steps = Random(seed), []
    case = {"fraction": round(random.uniform(0.01, 0.99), 3), "quiet_seconds": 0.25}
    run, inputs = ScheduleRun(**case), (seed % 2 == 0, seed % 6 != 5)

    def add_step(*call, delay_seconds=0.0):
        steps.append([round(run.clock.now + delay_seconds + 0.0013, 4), *call])
        run.run_step(*steps[-1])

    add_step("poll", *inputs)
    add_step("suspend", 4000)
    add_step("request", "upload")
    add_step("record_success", 0)  # This verifies the retry URL.
    add_step("start_session")
    while len(steps) < STEP_COUNT:
        attempt, number = run.attempts[-1], len(run.attempts) - 1
        idle_seconds = run.scheduler.get_due_time() - run.clock.now
        event = random.choice(["silence"] * 12 + ["failure", "slow failure", "refusal", "success", "upload"])
        if event == "upload":
            add_step("end_session")
            add_step("request", "upload")
            add_step("start_session")
        elif event == "silence" or not run.scheduler.is_open(attempt) or idle_seconds < 0.01:
            add_step("poll", *inputs, delay_seconds=idle_seconds)
        elif event.endswith("failure"):
            is_slow = event == "slow failure" and idle_seconds > 1
            add_step("record_failure", number, None, delay_seconds=0.95 * is_slow)
        else:
            add_step("record_progress", number, False, False)
            if event == "refusal":
                add_step("record_failure", number, random.choice([0, 1, 1, 3]))
            elif attempt.request_type is RequestType.UPLOAD:
                add_step("record_success", number)
            else:
                add_step("record_sync_success", number, 60, 0, 0, 0)
                if random.random() < 0.7:
                    add_step("end_session")
                    add_step("suspend", random.choice([100, 50_000]))
                    add_step("start_session")
    return case | {"steps": steps}


def create_silent_schedule(seed):
    """Verify the retry URL and get one answer, and then stay in silence for two sessions."""
    case = {"fraction": (0.1, 0.9)[seed % 2], "quiet_seconds": 0.25}
    run, steps, has_ticket = ScheduleRun(**case), [], seed < 4

    def add_step(*call, time=None):
        steps.append([round((time or run.clock.now) + 0.0013, 4), *call])
        run.run_step(*steps[-1])

    add_step("poll", has_ticket, True)
    add_step("suspend", 4000)
    add_step("request", "upload")
    add_step("record_success" if seed % 4 < 2 else "record_failure", 0, *[None] * (seed % 4 >= 2))
    add_step("cancel", "upload")
    add_step("start_session")
    add_step("record_progress", number := len(run.attempts) - 1, False, False)
    add_step("record_sync_success", number, 60, 0, 0, 0)
    add_step("end_session")
    add_step("suspend", (44_000, 43_000)[seed % 2])
    for poll_count in (32, 14):
        add_step("start_session")
        if seed >= 8 and poll_count == 32:  # The first connection is shed.
            add_step("poll", has_ticket, True, time=run.scheduler.get_due_time())
            add_step("record_failure", len(run.attempts) - 1, None, time=run.clock.now + 0.95)
        for _ in range(poll_count):
            add_step("poll", has_ticket, True, time=run.scheduler.get_due_time())
        while run.scheduler.is_open(run.attempts[-1]):
            add_step("poll", has_ticket, True, time=run.scheduler.get_due_time())
        add_step("end_session")
    return case | {"steps": steps}


def evaluate_schedule(fraction, quiet_seconds, steps):
    run = ScheduleRun(fraction, quiet_seconds)
    return [run.run_step(*step) for step in steps]
