"""Views of a history that several checks share."""

from bisect import bisect_left
from collections import defaultdict
from functools import cached_property
from itertools import accumulate

from benchmarks.independent_check import wire
from benchmarks.independent_check.library_checks import CatalogModel


class Evidence:
    def __init__(self, history):
        self.history = history
        self.syncs = [each for each in history.syncs if each.response]
        self.manifests = {  # As read after the last fault.
            each.response.model.version: each.response
            for each in history.manifest_reads
            if each.response and each.start >= history.drain_time
        }
        models = [each.response.model for each in (*self.syncs, *history.manifest_reads) if each.response]
        self.models = {each.version: each for each in models if each}  # Lost versions too.
        self.attempts = defaultdict(list)
        for exchange in history.uploads:
            self.attempts[exchange.request].append(exchange)
        self.receipts = {
            upload: receipts
            for upload, attempts in self.attempts.items()
            if (receipts := {each.response[1] for each in attempts if each.response})
        }
        self.outcomes_by_receipt = defaultdict(set)
        for sync in self.syncs:
            for receipt, (status, version) in zip(sync.request.receipts, sync.response.outcomes, strict=True):
                if status != wire.PENDING and not history.is_version_lost(version):
                    self.outcomes_by_receipt[sync.request.token, receipt].add((status, version))
        self.outcomes = {
            upload: set().union(*(self.outcomes_by_receipt[upload.token, receipt] for receipt in receipts))
            for upload, receipts in self.receipts.items()
        }

    @cached_property
    def catalog(self):
        return CatalogModel(self.history)

    @cached_property
    def _sightings(self):
        sightings = sorted(
            [(each.end, each.response.model_version) for each in self.syncs]
            + [
                (each.end, each.response.model.version)
                for each in self.history.manifest_reads
                if each.response
            ]
        )
        return [time for time, _ in sightings], [0, *accumulate((version for _, version in sightings), max)]

    def get_highest_version(self, time):
        """Return the highest version that any client had seen before `time`."""
        times, versions = self._sightings
        return versions[bisect_left(times, time)]
