"""The messages that carry a device's experiment arms and campaigns. splitrank.proto documents each field."""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta

from splitrank.protocol.framing import Message, UInt32
from splitrank.protocol.versions import Model

MAX_RULE_COUNT = 32
MAX_RULE_ITEM_COUNT = 2048  # Of all the rules of a device together.
MAX_PROMOTED_ITEM_COUNT = 512
MAX_POSITION_COUNT = 64
RULES_DIGEST_SIZE = 8
COUNTER_RULES_DIGEST_SIZE = 7  # Of rules with `counters`, so that a device can tell if it has lost them.

RulesDigest = Annotated[bytes, Meta(max_length=RULES_DIGEST_SIZE)]
Position = Annotated[int, Meta(ge=1, le=10_000)]
Positions = Annotated[tuple[Position, ...], Meta(max_length=MAX_POSITION_COUNT)]
Label = Annotated[str, Meta(max_length=64)]
DailyCap = Annotated[int, Meta(ge=0, le=65535)]


class RuleAction(IntEnum):
    BOOST = 1
    BURY = 2
    PIN = 3


class CampaignRule(Message, frozen=True, kw_only=True):
    campaign_id: UInt32
    action: int  # A RuleAction. A client ignores a rule with any other value.
    item_numbers: bytes
    interval: UInt32 = 0
    positions: Annotated[tuple[UInt32, ...], Meta(max_length=MAX_POSITION_COUNT)] = ()
    label: str = ""
    daily_cap: UInt32 = 0
    start_time: UInt32 = 0
    end_time: UInt32 = 0

    def is_running(self, server_time: float) -> bool:
        return self.start_time <= server_time and (not self.end_time or server_time < self.end_time)


class ArmAssignment(Message, frozen=True):
    experiment: str
    arm: str


class CounterRules(Message, frozen=True, kw_only=True):
    fraction: float = 0.0
    surfaces: Annotated[tuple[str, ...], Meta(max_length=1024)] = ()
    arm_codes: bytes = b""


class FeedRules(Message, frozen=True, kw_only=True):
    digest: RulesDigest = b""
    revision: UInt32 = 0
    arms: Annotated[tuple[ArmAssignment, ...], Meta(max_length=1024)] = ()
    frozen_model: Model | None = None
    campaigns: Annotated[tuple[CampaignRule, ...], Meta(max_length=MAX_RULE_COUNT)] = ()
    promoted_item_count: Annotated[int, Meta(ge=0, le=MAX_PROMOTED_ITEM_COUNT)] = 0
    preview_index_url: str = ""
    counters: CounterRules | None = None

    @property
    def counter_fraction(self) -> float:
        return self.counters.fraction if self.counters else 0.0

    def __post_init__(self) -> None:
        sizes = [len(rule.item_numbers) for rule in self.campaigns]
        if sum(sizes) > 4 * MAX_RULE_ITEM_COUNT or any(size % 4 for size in sizes):
            raise ValueError(f"item_numbers must hold at most {MAX_RULE_ITEM_COUNT} whole u32 values in all")


NO_RULES = FeedRules()
