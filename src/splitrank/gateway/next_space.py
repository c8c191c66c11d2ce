"""A worker's preparation for the release of a feature space that its catalog has loaded."""

from splitrank.candidates.index import CandidateIndex
from splitrank.candidates.space_warming import SpaceWarmer
from splitrank.gateway.sync import Release, SyncService
from splitrank.gateway.variants import VariantSelector


class NextSpace:
    def __init__(self, service: SyncService, release: Release, index: CandidateIndex) -> None:
        served, controls, _, switch_revision = release.variants.inputs
        self.variants = VariantSelector(
            served, controls, index.feature_space, switch_revision, release.variants
        )
        self._service, self._served_index, self._index = service, release.candidates, index
        index.copies_regions = True
        service.warmer = SpaceWarmer(service.pack_lister, index, release.model, self.variants)

    def is_between(self, served_index: CandidateIndex, index: CandidateIndex | None) -> bool:
        return served_index is self._served_index and index is self._index

    def end_warming(self, served_index: CandidateIndex) -> None:
        """Only one index keeps its regions, so that a rollback takes over current caches."""
        self._service.warmer, self._index.copies_regions = None, False
        (self._served_index if served_index is self._index else self._index).discard_regions()
