"""What the operators' commands have written, and the check of each later read against it."""

import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

from splitrank.environment.virtual.process import START_UNIX_TIME
from splitrank.environment.virtual.runner import get_current_process


def get_true_time() -> float:
    """Return the Unix time of the harness, also on a machine whose clock is wrong."""
    return START_UNIX_TIME + get_current_process().scheduler.now


@dataclass(eq=False)
class Write:
    """One that is never acknowledged may take effect at any time after its start, or never."""

    start_time: float
    acknowledgment_time: float = math.inf
    precedence_time: float = math.inf  # A write that starts after this time follows it.


class Ledger:
    """Each key is a register, whose initial value is None."""

    def __init__(self, may_be_lost: Callable[[str, float], bool]) -> None:
        """`may_be_lost` tells whether the operator has accepted the loss of a write, by its key and time."""
        self.may_be_lost = may_be_lost
        self.violations: list[str] = []
        self.check_counts: Counter[str] = Counter()
        self._writes: dict[str, dict[Write, object]] = defaultdict(
            lambda: {Write(-math.inf, -math.inf, -math.inf): None}
        )

    def expect(self, invariant: str, is_satisfied: object, description: str) -> None:
        self.check_counts[invariant] += 1
        if not is_satisfied:
            self.violations.append(
                f"{invariant}: at {get_true_time() - START_UNIX_TIME:.3f} s, {description}"
            )

    @contextlib.contextmanager
    def record_write(self, values: Mapping[str, object]) -> Iterator[Write]:
        """The write is acknowledged if the body does not raise."""
        write = Write(get_true_time())
        for key, value in values.items():
            self._writes[key][write] = value
        yield write
        write.acknowledgment_time = get_true_time()
        write.precedence_time = min(write.precedence_time, write.acknowledgment_time)

    def check_read(self, invariant: str, key: str, value: object, start_time: float) -> None:
        """The read must reflect every write that was acknowledged before `start_time`."""
        writes = self._writes[key]
        latest_start_time = max(
            write.start_time
            for write in writes
            if write.acknowledgment_time < start_time and not self.may_be_lost(key, write.acknowledgment_time)
        )
        expected = [each for write, each in writes.items() if write.precedence_time >= latest_start_time]
        self.expect(invariant, value in expected, f"{key} is {value!r}, expected one of {expected}")
