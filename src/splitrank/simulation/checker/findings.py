"""The safety checks, and how often each was exercised and violated.

Each simulator process recomputes 200 re-ranked orders, 50 server orders and 200 slates, and tests the noise
of 20,000 deltas. Other checks cover every record. An upload that stays unanswered may be counted once or not
at all, so its version's weights are not checked (`unverifiable_version_count`).
"""

from enum import StrEnum

import msgspec

MAX_EXAMPLE_COUNT = 5


class Check(StrEnum):
    """Each value is the check's title."""

    # Fails when a version lacks an acknowledged upload, or a gateway does not recognize a receipt.
    U1 = "An acknowledged upload is durable"
    # Fails when an acknowledged upload is in no version after the drain, or two answers about it differ.
    U2 = "An acknowledged upload has exactly one outcome"
    # Fails when a version tallies too many uploads, a retry gets another receipt, or a second payload is
    # saved.
    U3 = "Retries never count twice"
    # Fails when two uploads share an identifier or a receipt, or a `conflict` is unfounded.
    U4 = "Distinct uploads are not treated as duplicates"
    # Fails when a version's weights, optimizer state or comparison tally differ from the recomputed ones.
    U5 = "A counted upload is present in the weights"
    # Fails when the counting version preceded the upload, or the claimed base is not what was trained on.
    U6 = "The counting version is later than the upload"
    # Fails when an upload is called stale before the staleness rule applies.
    U7 = "A stale rejection is truthful"
    # Fails when a permanently refused upload was saved, or a restart loses a queued one.
    U8 = "A refusal is unambiguous and recoverable"
    # Fails when a device goes to a lower version without having its storage replaced.
    V1 = "Versions increase on each device"
    # Fails when a device holds other weights or another tag than the manifest, or the lineage forks.
    V2 = "A version number identifies one content"
    # Fails when a version that any client saw is not retrievable.
    V3 = "Published versions persist"
    # Fails when a rollback differs from its source, or keeps the defective version's deltas.
    V4 = "Rollback preserves the other promises"
    # Fails when a model meets vectors, history or examples of another tag, or an order does not follow from
    # its weights.
    D1 = "Only compatible inputs are combined"
    # Fails when tiles that were not re-ranked leave server order, or an old app re-ranks.
    D2 = "Without a compatible pair, tiles are in server order"
    # Fails when a device holds other items, or shows other tiles or prices, than its responses give.
    D6 = "A device holds and shows what its responses give"
    # Fails when a request has another path, header or byte than the canonical encoding of its message.
    P1 = "Requests follow the closed schema"
    # Fails when a sync field or a receipt follows from no earlier response.
    P2 = "Sync requests depend only on earlier responses"
    # Fails when a delta exceeds the clip norm, a retry changes it, or payloads contradict the declared noise.
    P3 = "Every delta is clipped and noised on the device"
    # Fails when a device trains or uploads without consent, or gets another's outcome.
    P5 = "Consent and isolation hold"
    # Fails when a weight is not finite, an invalid request is acknowledged, or a version counts over 4
    # uploads of one device.
    L3 = "One device cannot corrupt or dominate the model"
    # Fails when a successful sync is undecodable, or lacks a needed model or a slate.
    S4 = "A successful sync carries a usable slate"
    # Fails when a changed item's price or availability is not the catalog's at the device's revision.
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
