"""A catalog file as the source of an import. Worker processes read a large table in parts."""

import copy
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, Generic, NamedTuple

from splitrank.catalog.differences import Differences
from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.import_sources import (
    ComparePart,
    ImportedItems,
    ImportSource,
    ItemList,
    Result,
    require_listed_item,
)
from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.files import CatalogFile, check_columns, read_catalog
from splitrank.catalog.readers.import_review import ImportReview, ImportSummary, join_import_summaries
from splitrank.catalog.readers.options import CatalogOptions
from splitrank.catalog.readers.pricing import PriceEvidence
from splitrank.catalog.readers.split_tables import PartReader, SplitTable, split_table
from splitrank.catalog.source import KeyRange, SourceEntry
from splitrank.runtime.workers import Workers

ReportWarning = Callable[[str], None]


@dataclass(frozen=True, slots=True, kw_only=True)
class ImportChecks:
    layout: FileLayout = field(default_factory=FileLayout)  # Of the previous import.
    allows_shrink: bool = False
    allows_similar_ids: bool = False


class FileImport(ImportSource):
    summary: ImportSummary  # Known after `check_comparison`.
    _checks: ImportChecks

    def _accept_summary(self, summary: ImportSummary) -> None:
        checks = self._checks
        summary.check_changes(
            checks.layout, allows_shrink=checks.allows_shrink, allows_similar_ids=checks.allows_similar_ids
        )
        self.summary, self.file_layout = summary, summary.file.create_layout(checks.layout)


def _list_items(catalog: CatalogFile) -> ImportedItems:
    return ImportedItems(catalog.items + catalog.unavailable_items, catalog.create_import_patch)


class WholeFileImport(ItemList, FileImport):
    def __init__(self, catalog: CatalogFile, checks: ImportChecks) -> None:
        def check_differences(stored: Mapping[str, SourceEntry], differences: Differences) -> None:
            review = ImportReview(catalog, allows_similar_ids=checks.allows_similar_ids)
            self._accept_summary(review.summarize_differences(stored, differences))

        super().__init__(*_list_items(catalog), check_differences)
        self._checks = checks


class _Job(NamedTuple):
    reader: PartReader
    evidence: PriceEvidence
    compare_part: ComparePart[Any]
    allows_similar_ids: bool


class _Outcome(NamedTuple, Generic[Result]):
    evidence: PriceEvidence  # By which the part was read.
    value: tuple[Result, ImportSummary] | CatalogError


def _compare_part(job: _Job, task: tuple[KeyRange, memoryview]) -> _Outcome[Any]:
    evidence = copy.deepcopy(job.evidence)
    try:
        catalog = job.reader.read_part(task[1], evidence)
    except CatalogError as error:  # The prices of other parts may resolve it.
        return _Outcome(evidence, CatalogError(str(error)))
    result, stored, differences = job.compare_part(task[0], _list_items(catalog))
    review = ImportReview(catalog, allows_similar_ids=job.allows_similar_ids)
    return _Outcome(evidence, (result, review.summarize_differences(stored, differences)))


class _SplitFileImport(FileImport):
    def __init__(
        self, table: SplitTable, workers: Workers, checks: ImportChecks, report_warning: ReportWarning
    ) -> None:
        self.workers, self.size_text = workers, f"{table.row_count} rows"
        self._table = table
        self._checks = checks
        self._report_warning = report_warning
        self._evidence = PriceEvidence()
        self._summaries: list[ImportSummary] = []

    def check_items(self) -> None:
        plan = self._table.reader.plan
        check_columns(plan.path, plan.options, plan.format, plan.columns, plan.list_ignored_columns())

    def compare_parts(self, compare_part: ComparePart[Result]) -> list[Result]:
        """A file's prices decide together, so a part is read again if other parts tell more about its own."""
        table, outcomes = self._table, dict[KeyRange, _Outcome[Result]]()
        key_ranges = table.list_key_ranges()
        while key_ranges:
            job = _Job(table.reader, self._evidence, compare_part, self._checks.allows_similar_ids)
            tasks = ((each, table.select_rows(each)) for each in key_ranges)
            outcomes.update(zip(key_ranges, self.workers.map_tasks(_compare_part, job, tasks), strict=True))
            for outcome in outcomes.values():
                self._evidence.add_evidence(outcome.evidence)
            key_ranges = [key for key, each in outcomes.items() if each.evidence.is_outdated(self._evidence)]
        results, self._summaries = [], []
        for _, value in outcomes.values():
            if isinstance(value, CatalogError):
                raise value
            results.append(value[0])
            self._summaries.append(value[1])
        return results

    def check_comparison(self) -> None:
        summary, self._summaries = join_import_summaries(self._summaries), []
        for warning in summary.file.list_warnings(is_partial=False):
            self._report_warning(warning)
        require_listed_item(summary.file.counts["all"] > 0)
        self._accept_summary(summary)

    def find_items(self, item_ids: Collection[str]) -> ImportedItems:
        return _list_items(self._table.read_products(item_ids, self._evidence))


def read_import(
    path: Path, options: CatalogOptions, checks: ImportChecks, workers: Workers, report_warning: ReportWarning
) -> FileImport:
    """An invalid row of a large table is found only by the import, which then changes nothing."""
    options = replace(options, previous_sparse_fields=checks.layout.sparse_fields)
    if table := split_table(path, options, workers):
        return _SplitFileImport(table, workers, checks, report_warning)
    catalog = read_catalog(path, options)
    for warning in catalog.list_warnings(is_partial=False):
        report_warning(warning)
    return WholeFileImport(catalog, checks)
