"""Applying the shop's campaigns. They only narrow the rows from which the feed selects a tile.

The comment on CampaignRule in splitrank.proto specifies the placement.
"""

from operator import itemgetter
from typing import NamedTuple

import numpy as np

from splitrank.device.behaviour import ImpressionCount
from splitrank.device.candidates import CandidateSet
from splitrank.model.arrays import IndexArray, MaskArray, has_true_element
from splitrank.protocol.rules import MAX_RULE_COUNT, CampaignRule, RuleAction

BOOST_CANDIDATE_COUNT = 192
_DAY_SECONDS = 86400
_BOOST, _BURY, _PIN = RuleAction.BOOST.value, RuleAction.BURY.value, RuleAction.PIN.value

Impressions = tuple[ImpressionCount, ...]


class Placement(NamedTuple):
    """The next `tile_count` tiles come from `is_available`, on behalf of `rule` if there is one."""

    is_available: MaskArray
    tile_count: int
    rule: CampaignRule | None = None
    rows: IndexArray | None = None  # Those of `is_available`, if they are too few to need retrieval.
    pin_positions: frozenset[int] = frozenset()  # Later ones. Empty for the placement of a pin.
    is_usual: MaskArray | None = None  # For a boost, the rows of a tile that precedes it.


def _count_impressions(impressions: Impressions, server_time: float) -> dict[int, int]:
    """Return today's number of tiles by `campaign_id`."""
    today = int(server_time // _DAY_SECONDS)
    return {campaign_id: tile_count for campaign_id, day, tile_count in impressions if day == today}


def _place_campaign(rule: CampaignRule, rows: IndexArray, row_count: int) -> Placement:
    is_candidate = np.zeros(row_count, np.bool_)
    is_candidate[rows] = True
    return Placement(is_candidate, 1, rule, rows)


class CampaignPlanner:
    def __init__(self) -> None:
        self._rules: tuple[tuple[CampaignRule, IndexArray], ...] = ()  # With their listed rows.
        self._last_positions: dict[int, int] = {}  # In this session, by `campaign_id`.

    def set_candidates(self, candidates: CandidateSet) -> None:
        self._rules = candidates.campaigns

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
        counts, is_allowed = _count_impressions(impressions, server_time), is_available.copy()
        end_position = position + default.tile_count  # Of the tiles that no campaign places.
        boosts, pin_positions = [], frozenset[int]()
        for rule, rows in self._rules:
            if not rule.is_running(server_time):
                continue
            if 0 < rule.daily_cap <= counts.get(rule.campaign_id, 0):
                continue
            if rule.action == _BOOST:
                due_position = self._last_positions.get(rule.campaign_id, 0) + rule.interval
                if due_position < end_position:
                    boosts.append((due_position, rule, rows))
            elif rule.action == _BURY:
                is_allowed[rows] = False
            elif rule.action == _PIN and (positions := [each for each in rule.positions if each >= position]):
                pinned_rows = rows[is_available.take(rows)][: len(positions)]
                if len(pinned_rows):
                    if position in positions:
                        return _place_campaign(rule, pinned_rows[:1], len(is_available))
                    is_allowed[pinned_rows] = False  # They wait for their positions.
                    end_position = min(end_position, *positions)
                    pin_positions = pin_positions.union(positions)
        is_preferred = (
            is_allowed if default.is_available is is_available else is_allowed & default.is_available
        )
        is_usual = next(filter(has_true_element, (is_preferred, is_allowed)), is_available)
        for due_position, rule, rows in sorted(boosts, key=itemgetter(0)):
            if due_position >= end_position:
                break
            for mask in (is_preferred, is_allowed):
                if len(boosted_rows := rows[mask.take(rows)]):
                    if due_position <= position:
                        boost = _place_campaign(rule, boosted_rows[:BOOST_CANDIDATE_COUNT], len(is_available))
                        return boost._replace(pin_positions=pin_positions, is_usual=is_usual)
                    end_position = due_position
                    break
        return Placement(is_usual, end_position - position, pin_positions=pin_positions)

    def has_placed(self, position: int) -> bool:
        """Return whether a campaign's latest tile has `position`."""
        return position in self._last_positions.values()

    def record_tile(
        self, rule: CampaignRule, position: int, impressions: Impressions, server_time: float
    ) -> Impressions:
        """Return `impressions` with one more for `rule`. Counts of withdrawn campaigns are evicted first."""
        self._last_positions[rule.campaign_id] = position
        count = _count_impressions(impressions, server_time).get(rule.campaign_id, 0) + 1
        others = [each for each in impressions if each.campaign_id != rule.campaign_id]
        if len(others) >= MAX_RULE_COUNT:
            current_ids = {each.campaign_id for each, _ in self._rules}
            others.sort(key=lambda each: each.campaign_id in current_ids)
        added = ImpressionCount(rule.campaign_id, int(server_time // _DAY_SECONDS), count)
        return (*others, added)[-MAX_RULE_COUNT:]
