"""The safety checks, and how often each was exercised and violated."""

from enum import StrEnum

import msgspec

MAX_EXAMPLE_COUNT = 5


class Check(StrEnum):
    """Each value is the check's title. docs/checker.md defines them."""

    U1 = "An acknowledged upload is durable"
    U2 = "An acknowledged upload has exactly one outcome"
    U3 = "Retries never count twice"
    U4 = "Distinct uploads are not treated as duplicates"
    U5 = "A counted upload is present in the weights"
    U6 = "The counting version is later than the upload"
    U7 = "A stale rejection is truthful"
    U8 = "A refusal is unambiguous and recoverable"
    V1 = "Versions increase on each device"
    V2 = "A version number identifies one content"
    V3 = "Published versions persist"
    V4 = "Rollback preserves the other promises"
    D1 = "Only compatible inputs are combined"
    D2 = "Without a compatible pair, tiles are in server order"
    D6 = "A device holds and shows what its responses give"
    P1 = "Requests follow the closed schema"
    P2 = "Sync requests depend only on earlier responses"
    P3 = "Every delta is clipped and noised on the device"
    P5 = "Consent and isolation hold"
    L3 = "One device cannot corrupt or dominate the model"
    S4 = "A successful sync carries a usable slate"
    S5 = "Prices and availability are those of the catalog at the device's revision"


class Findings(msgspec.Struct):
    """Keyed by the check's name."""

    checked_counts: dict[str, int] = {}
    violation_counts: dict[str, int] = {}
    examples: dict[str, list[str]] = {}

    def expect(self, check: Check, is_satisfied: object, template: str, *values: object) -> bool:
        """Count one qualifying record. `template` is formatted with `values` only for a violation."""
        self.add_checked(check)
        if not is_satisfied:
            self.add_violation(
                check, template % tuple(v.hex() if isinstance(v, bytes) else v for v in values)
            )
        return bool(is_satisfied)

    def add_checked(self, check: Check, count: int = 1) -> None:
        name = check._name_  # The `name` property takes five times as long.
        self.checked_counts[name] = self.checked_counts.get(name, 0) + count

    def add_violation(self, check: Check, description: str, count: int = 1) -> None:
        self.violation_counts[check.name] = self.violation_counts.get(check.name, 0) + count
        examples = self.examples.setdefault(check.name, [])
        if len(examples) < MAX_EXAMPLE_COUNT:
            examples.append(description)
