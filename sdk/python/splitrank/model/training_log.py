"""The events that a device keeps for its next uploads, and the item report that follows from them.

A change of consent or feature space, `reset()` and a restore from a backup empty the log.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.examples import Session
from splitrank.model.history import EventArray, History, join_events
from splitrank.protocol.items import compute_report_keys

MAX_LOG_LENGTH = 256
MAX_PENDING_COUNT = 192  # The rest of the log gives them a history.
MAX_AGE = 255
# A longer reuse would give stronger deltas, but let an operator average more uploads of one event.
MAX_REUSE_AGE = 4
_MAX_BASELINE = 0.5  # Views outside the feed all have the strength 1, and must count in favour.


class TrainingLog(NamedTuple):
    """The latest events that were recorded with consent, oldest first, all from one feature space."""

    events: EventArray = join_events()
    ages: NDArray[np.uint8] = np.zeros(0, np.uint8)  # The number of uploads since each event.

    def add_events(self, events: EventArray) -> "TrainingLog":
        ages = np.concatenate([self.ages, np.zeros(len(events), np.uint8)])
        return TrainingLog(join_events(self.events, events)[-MAX_LOG_LENGTH:], ages[-MAX_LOG_LENGTH:])

    def count_upload(self) -> "TrainingLog":
        start = np.count_nonzero(self.ages == MAX_AGE)
        return TrainingLog(self.events[start:], self.ages[start:] + np.uint8(1))

    def extend_session(self, session: Session) -> Session:
        """Prepend the sessions that ended without an upload, and fill a short result with earlier events.

        The deltas of a few tiles mostly cancel out, so colluding devices could outweigh them. See
        journal/colluding-devices.md.
        """
        pending_count = min(int(np.count_nonzero(self.ages == 0)), MAX_PENDING_COUNT)
        reusable_count = int(np.count_nonzero(self.ages <= MAX_REUSE_AGE))
        count = max(pending_count, min(reusable_count, MAX_PENDING_COUNT - len(session.events)))
        if not count:
            return session
        return Session(
            history=History().add_events(self.events[:-count]),
            events=join_events(self.events[-count:], session.events),
            pool=session.pool,
            reused_count=count - pending_count,
        )

    def create_item_report(self, max_norm: float) -> dict[int, float]:
        """Return, by report key, how much more interest the item drew than the average one.

        The limit falls with the age, so that averaging a device's uploads cannot reveal an event.
        """
        keys, strengths = compute_report_keys(self.events["item"]).tolist(), self.events["strength"].tolist()
        strongest: dict[int, tuple[float, int]] = {}
        for key, strength, age in zip(keys, strengths, self.ages.tolist(), strict=True):
            if strength >= strongest.get(key, (0.0,))[0]:
                strongest[key] = strength, age
        if not strongest:
            return {}
        values, ages = np.array(list(strongest.values())).T
        values -= min(values.mean(), _MAX_BASELINE)
        values *= max_norm / max(float(np.linalg.norm(values)), _MAX_BASELINE)
        limits = 2 / (2 + ages)
        return dict(zip(strongest, values.clip(-limits, limits).tolist(), strict=True))
