"""Callbacks for apps and test harnesses. Nothing reported here is sent anywhere by the SDK."""

import logging
from collections.abc import Callable
from dataclasses import dataclass
from typing import cast

import numpy as np
from numpy.typing import NDArray

from splitrank.device.cache import Cache
from splitrank.device.uploads import QueuedUpload
from splitrank.model.arrays import MaskArray
from splitrank.model.history import History
from splitrank.model.ranking import DisplayState, RankedPool
from splitrank.model.retrieval import Pool
from splitrank.protocol.messages import Outcome
from splitrank.protocol.refusals import Refusal

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Ranking:
    """One selection of tiles, with references to its inputs."""

    cache: Cache
    history: History
    history_feature_space: bytes
    is_reranked: bool  # False for server order.
    pool: Pool
    is_available: MaskArray  # The rows of `pool` that could be selected.
    has_image: MaskArray | None
    display_state: DisplayState  # Before the selection.
    result: RankedPool

    @property
    def selected_rows(self) -> list[int]:
        return list(self.result.rows.take(self.result.selected_indexes).tolist())


class Observer:
    """`on_rank` runs on the app's thread, the other callbacks on the runner's. Exceptions are logged."""

    def on_install(self, cache: Cache) -> None:
        """`cache` became active, after a sync or at start-up."""

    def on_previews(self) -> None:
        """More previews have arrived, which `refresh_tile` adds to the tiles on screen."""

    def on_rank(self, ranking: Ranking) -> None:
        """`get_next_tiles` selected tiles."""

    def on_train(self, upload: QueuedUpload, cache: Cache, clipped_delta: NDArray[np.float64] | None) -> None:
        """`upload`, trained from the weights in `cache`, is durably queued. Other kinds have no delta."""

    def on_acknowledgment(self, upload_id: bytes) -> None:
        """The server saved the upload."""

    def on_upload_refusal(self, upload_id: bytes, refusal: Refusal) -> None:
        """The server permanently refused the upload, and the device deleted it."""

    def on_outcome(self, upload_id: bytes, outcome: Outcome) -> None:
        """An acknowledged upload reached its final outcome."""

    def on_token_refusal(self) -> None:
        """The token expired or its key was retired: fetch another and call `set_token`."""

    def on_erasure_failure(self) -> None:
        """A logout or a withdrawal of consent is in effect, but the storage still holds the erased data."""


class _GuardedObserver:
    __slots__ = ("_observer",)

    def __init__(self, observer: Observer) -> None:
        self._observer = observer

    def __getattr__(self, name: str) -> Callable[..., None]:
        def call_observer(*arguments: object) -> None:
            try:
                getattr(self._observer, name)(*arguments)
            except Exception:
                _logger.exception("ignoring an exception in Observer.%s", name)

        return call_observer


def guard_observer(observer: Observer) -> Observer:
    """Return a proxy of `observer` whose callbacks log their exceptions instead of raising them."""
    return cast(Observer, _GuardedObserver(observer))
