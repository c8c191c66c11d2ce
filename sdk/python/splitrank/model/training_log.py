"""The events that a device keeps for its next upload.

An event is an example for at most one delta, and for at most one comparison of a trial. A change of consent
or feature space, `reset()` and a restore from a backup empty the log.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.examples import Session
from splitrank.model.history import EventArray, History, join_events

MAX_LOG_LENGTH = 256
MAX_PENDING_COUNT = 192  # The rest of the log gives them a history.
_UPLOADED_AGE = 1
_COMPARED_AGE = 3


class TrainingLog(NamedTuple):
    """The latest events that were recorded with consent, oldest first, all from one feature space."""

    events: EventArray = join_events()
    ages: NDArray[np.uint8] = np.zeros(0, np.uint8)  # 0, _UPLOADED_AGE or _COMPARED_AGE.

    def add_events(self, events: EventArray) -> "TrainingLog":
        ages = np.concatenate([self.ages, np.zeros(len(events), np.uint8)])
        return TrainingLog(join_events(self.events, events)[-MAX_LOG_LENGTH:], ages[-MAX_LOG_LENGTH:])

    def count_upload(self, *, is_trial: bool = False) -> "TrainingLog":
        return TrainingLog(self.events, self.ages | np.uint8(_COMPARED_AGE if is_trial else _UPLOADED_AGE))

    def extend_session(self, session: Session, *, is_trial: bool = False) -> Session:
        """Prepend the events that no upload has used, or for a trial those that no trial has used."""
        is_unused = self.ages < (_COMPARED_AGE if is_trial else _UPLOADED_AGE)
        count = min(int(np.count_nonzero(is_unused)), MAX_PENDING_COUNT)
        if not count:
            return session
        return Session(
            history=History().add_events(self.events[:-count]),
            events=join_events(self.events[-count:], session.events),
            pool=session.pool,
        )
