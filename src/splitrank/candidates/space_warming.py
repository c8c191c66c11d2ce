"""Shadow traffic fills the caches of a feature space before its release. See journal/sync-tail.md."""

import logging
import math

from msgspec.structs import replace

from splitrank.candidates.assembler import SyncAssembler
from splitrank.candidates.assembly import SINGLE_SYNC, answer_single_sync
from splitrank.candidates.encoding_budget import EncodingPendingError
from splitrank.candidates.index import CandidateIndex
from splitrank.candidates.pack_listing import PackLister
from splitrank.candidates.region_variants import VariantSource
from splitrank.compilation.fragments import FragmentKey
from splitrank.compilation.memory import Fields, Record
from splitrank.environment import get_cpu_time, get_monotonic_time
from splitrank.protocol.versions import Model

_SLICE_SECONDS, _PAUSE_FACTOR = 0.002, 3  # Of CPU time; a pause is this many times as long as its slice.
_MAX_WARMING_SECONDS = 60.0  # After a rollback, no release follows.

logger = logging.getLogger(__name__)


class _SliceEndedError(Exception):
    pass


class SpaceWarmer(SyncAssembler):
    """Repeats answered syncs in the space of `index`, and discards the responses."""

    def __init__(
        self, lister: PackLister, index: CandidateIndex, served_model: Model, variants: VariantSource
    ) -> None:
        super().__init__(lister)
        # Without weights, the index takes no version for one that has those of the released model.
        model = replace(served_model, feature_space=index.feature_space, weights=b"")
        self._release = index, model, variants
        self._sync = Record(SINGLE_SYNC)
        self._start_cpu_time = self._next_time = 0.0
        self._end_time = get_monotonic_time() + _MAX_WARMING_SECONDS

    @property
    def is_due(self) -> bool:
        return self._next_time <= get_monotonic_time() < self._end_time

    def repeat_sync(self, served_work: Record, message: bytes, claims: Fields, max_bytes: int) -> None:
        """It builds fragments for one slice of time, keeps nothing of the device, and never raises."""
        self._start_cpu_time = get_cpu_time()
        try:
            self.start_batch(*self._release)
            for name in ("server_time", "unix_time", "is_personalized"):
                self.work.fields[name] = served_work.fields[name]
            self._sync.set_fields(max_bytes=max_bytes, message=message, claims=claims)
            self.run_kernel(answer_single_sync, self._sync)
        except (EncodingPendingError, _SliceEndedError):
            pass
        except Exception:
            logger.exception("cannot warm the caches of the next feature space")
            self._end_time = -math.inf
        self._sync.set_fields(message=b"")
        self._next_time = get_monotonic_time() + _PAUSE_FACTOR * (get_cpu_time() - self._start_cpu_time)

    def _add_fragment(self, key: FragmentKey) -> None:
        super()._add_fragment(key)
        if get_cpu_time() - self._start_cpu_time > _SLICE_SECONDS:
            raise _SliceEndedError
