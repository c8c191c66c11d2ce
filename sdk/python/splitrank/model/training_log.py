"""The events that a device keeps for its next upload.

A change of consent or feature space, `reset()` and a restore from a backup empty the log.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.examples import Session
from splitrank.model.history import EventArray, History, join_events

MAX_LOG_LENGTH = 256
MAX_PENDING_COUNT = 192  # The rest of the log gives them a history.


class TrainingLog(NamedTuple):
    """The latest events that were recorded with consent, oldest first, all from one feature space."""

    events: EventArray = join_events()
    ages: NDArray[np.uint8] = np.zeros(
        0, np.uint8
    )  # 1 for an event that an upload has used, and otherwise 0.

    def add_events(self, events: EventArray) -> "TrainingLog":
        ages = np.concatenate([self.ages, np.zeros(len(events), np.uint8)])
        return TrainingLog(join_events(self.events, events)[-MAX_LOG_LENGTH:], ages[-MAX_LOG_LENGTH:])

    def count_upload(self) -> "TrainingLog":
        return TrainingLog(self.events, np.ones_like(self.ages))

    def extend_session(self, session: Session) -> Session:
        """Prepend the sessions that ended without an upload."""
        count = min(int(np.count_nonzero(self.ages == 0)), MAX_PENDING_COUNT)
        if not count:
            return session
        return Session(
            history=History().add_events(self.events[:-count]),
            events=join_events(self.events[-count:], session.events),
            pool=session.pool,
        )
