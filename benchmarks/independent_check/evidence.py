"""Views of a history that several checks share."""

from bisect import bisect_left
from collections import defaultdict
from functools import cached_property
from itertools import accumulate, chain

from benchmarks.independent_check import wire
from benchmarks.independent_check.library_checks import CatalogModel


class Evidence:
    def __init__(self, history):
        self.history = history

    @cached_property
    def syncs(self):
        return [each for each in self.history.syncs if each.response]

    @cached_property
    def manifests(self):
        """By version, as read after the last fault."""
        return {
            each.response.model.version: each.response
            for each in self.history.manifest_reads
            if each.response and each.start >= self.history.drain_time
        }

    @cached_property
    def models(self):
        """By version, including lost ones."""
        responses = (each.response for each in (*self.syncs, *self.history.manifest_reads))
        return {each.model.version: each.model for each in responses if each and each.model}

    def _is_answer_lost(self, exchange):
        """After a resume from old disks, a retry is judged without the lost uploads and versions."""
        restore = self.history.restore
        if not (restore and restore.is_resume):
            return False
        if exchange.end <= restore.backup_start or restore.loss_time <= exchange.start:
            return False
        if not exchange.response:
            return exchange.code in ("stale", "expired", "conflict")
        outcomes = self._outcomes_by_receipt[exchange.request.token, exchange.response[1]]
        return {status for status, _ in outcomes} == {wire.LOST}

    @cached_property
    def attempts(self):
        attempts = defaultdict(list)
        for exchange in self.history.uploads:
            if self._is_answer_lost(exchange):
                exchange = exchange._replace(code="lost", response=None)
            attempts[exchange.request].append(exchange)
        return attempts

    @cached_property
    def receipts(self):
        return {
            upload: receipts
            for upload, attempts in self.attempts.items()
            if (receipts := {each.response[1] for each in attempts if each.response})
        }

    @cached_property
    def _outcomes_by_receipt(self):
        outcomes_by_receipt = defaultdict(set)
        reports = (
            (sync.client, sync.request.token, receipt, *outcome)
            for sync in self.syncs
            for receipt, outcome in zip(sync.request.receipts, sync.response.outcomes, strict=True)
        )
        for _, token, receipt, status, version in chain(reports, self.history.app_outcomes):
            if status != wire.PENDING and not self.history.is_version_lost(version):
                outcomes_by_receipt[token, receipt].add((status, version))
        return outcomes_by_receipt

    @cached_property
    def outcomes(self):
        return {
            upload: set().union(*(self._outcomes_by_receipt[upload.token, each] for each in receipts))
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

    def count_erasures(self, uploads):
        """Count the erasures of the device of `uploads` between them. Each removes its record of quotas."""
        attempts = [each for upload in uploads for each in self.attempts[upload]]
        start, end = min(each.start for each in attempts), max(each.end for each in attempts if each.response)
        return sum(
            start < time < end and attempts[0].client in clients
            for time, clients in self.history.reinstatements
        )

    def get_highest_version(self, time):
        """Return the highest version that any client had seen before `time`."""
        times, versions = self._sightings
        return versions[bisect_left(times, time)]
