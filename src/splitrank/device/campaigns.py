"""Applying the shop's campaigns. They only narrow the rows from which the feed selects a tile.

The comment on CampaignRule in splitrank.proto specifies the placement.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.device.behaviour import ImpressionCount
from splitrank.device.candidates import CandidateSet
from splitrank.model.arrays import MaskArray
from splitrank.protocol.rules import MAX_RULE_COUNT, CampaignRule, RuleAction

BOOST_CANDIDATE_COUNT = 192
_DAY_SECONDS = 86400

Impressions = tuple[ImpressionCount, ...]


class Placement(NamedTuple):
    """The next `tile_count` tiles come from `is_available`, on behalf of `rule` if there is one."""

    is_available: MaskArray
    tile_count: int
    rule: CampaignRule | None = None


def _count_impressions(impressions: Impressions, rule: CampaignRule, server_time: float) -> int:
    key = rule.campaign_id, server_time // _DAY_SECONDS
    return next((each.tile_count for each in impressions if each[:2] == key), 0)


class CampaignPlanner:
    def __init__(self) -> None:
        self._rules: list[tuple[CampaignRule, NDArray[np.int32]]] = []  # With their listed rows.
        self._last_positions: dict[int, int] = {}  # In this session, by `campaign_id`.

    def set_candidates(self, candidates: CandidateSet) -> None:
        self._rules = candidates.list_campaigns()

    def start_session(self) -> None:
        self._last_positions = {}

    def plan_placement(
        self,
        default: Placement,
        is_available: MaskArray,
        position: int,
        impressions: Impressions,
        server_time: float,
    ) -> Placement:
        """Return the placement at `position`, from 1. `default` may leave out rows of `is_available`."""
        if not self._rules:
            return default
        active = [
            (rule, rows[is_available[rows]])
            for rule, rows in self._rules
            if rule.start_time <= server_time < (rule.end_time or np.inf)
            and not 0 < rule.daily_cap <= _count_impressions(impressions, rule, server_time)
        ]
        is_allowed = is_available.copy()
        due: list[tuple[int, int, CampaignRule, NDArray[np.int32]]] = []  # Position, then precedence.
        for rule, rows in active:
            if rule.action == RuleAction.BURY:
                is_allowed[rows] = False
            elif rule.action == RuleAction.PIN:
                positions = [each for each in rule.positions if each >= position]
                is_allowed[rows[: len(positions)]] = False  # They wait for their positions.
                if positions and len(rows):
                    due.append((min(positions), -1, rule, rows[:1]))
        is_preferred = is_allowed & default.is_available
        for rule, rows in active:
            if rule.action == RuleAction.BOOST and len(rows := rows[is_allowed[rows]]):
                rows = rows[is_preferred[rows]] if is_preferred[rows].any() else rows
                due_position = self._last_positions.get(rule.campaign_id, 0) + rule.interval
                due.append((max(due_position, position), due_position, rule, rows[:BOOST_CANDIDATE_COUNT]))
        tile_count = default.tile_count
        if due:
            due_position, _, rule, rows = min(due, key=lambda each: each[:2])
            if due_position == position:
                is_candidate = np.zeros_like(is_available)
                is_candidate[rows] = True
                return Placement(is_candidate, 1, rule)
            tile_count = min(tile_count, due_position - position)
        return Placement(
            next(mask for mask in (is_preferred, is_allowed, is_available) if mask.any()), tile_count
        )

    def record_tile(
        self, rule: CampaignRule, position: int, impressions: Impressions, server_time: float
    ) -> Impressions:
        """Return `impressions` with one more for `rule`. Counts of withdrawn campaigns are evicted first."""
        self._last_positions[rule.campaign_id] = position
        count = _count_impressions(impressions, rule, server_time) + 1
        current_ids = {each.campaign_id for each, _ in self._rules}
        others = [each for each in impressions if each.campaign_id != rule.campaign_id]
        others.sort(key=lambda each: each.campaign_id in current_ids)
        added = ImpressionCount(rule.campaign_id, int(server_time // _DAY_SECONDS), count)
        return (*others, added)[-MAX_RULE_COUNT:]
