"""A shard's whole index: runs for its filed batches, and the tail for the later ones.

Invariant: the runs cover every retained batch through `covered_sequence`, and the tail every later batch that
was added, so a lookup finds each exactly once. It holds within one incarnation of the store, in which only an
erasure changes a batch. That keeps each row's number, so a run stays correct until it is rebuilt.
"""

import asyncio

from splitrank.aggregation.index.lookup import RunSet
from splitrank.aggregation.index.planning import FileGroup, group_by_ends, group_by_saved_runs, merge_groups
from splitrank.aggregation.index.runs import Run, RunDirectory, compute_run_name, count_rows
from splitrank.aggregation.index.tail import Matches, TailIndex
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.log_files import SegmentFile
from splitrank.aggregation.segments import MissingBatchError
from splitrank.aggregation.uploads import UploadTable
from splitrank.aggregation.verdicts import Policy
from splitrank.compilation.entry_points import load_kernels


class ShardIndex:
    def __init__(self, log: ShardLog, directory: RunDirectory) -> None:
        self.tail = TailIndex()
        self.covered_sequence = 0
        self._log = log
        self._directory = directory
        self._run_set = RunSet()
        self._files: dict[str, SegmentFile] = {}

    def __len__(self) -> int:
        return len(self.tail) + self._run_set.row_count

    @property
    def has_damaged_run(self) -> bool:
        return any(run.is_damaged for run in self._run_set.runs)

    async def find_matches(self, uploads: UploadTable, policy: Policy) -> Matches:
        tail_matches = self.tail.find_matches(uploads)
        return await self._run_set.add_matches(
            uploads, tail_matches, policy, self._log.files, self._files, self._directory.guard
        )

    async def _list_files(self, after: int, through: int) -> list[SegmentFile]:
        """Return consecutive files from batch `after + 1` on, which include all that the runs cover."""
        files = await self._log.files.list_files(after)
        files = [file for file in files if file.layout.last_sequence <= through]
        end = after
        for file in files:
            if file.layout.first_sequence > end + 1:
                break
            end = file.layout.last_sequence
        if end < max([self.covered_sequence, *(file.layout.last_sequence for file in files[-1:])]):
            raise MissingBatchError(f"batch {end + 1} of shard {self._log.shard} is no longer in the log")
        self._files = {file.entry.key: file for file in files}
        return files

    def _install_runs(self, runs: list[Run], through: int) -> None:
        """Replace the runs that end by batch `through`."""
        self._run_set = RunSet(runs + [run for run in self._run_set.runs if run.last_sequence > through])
        self.covered_sequence = max(self.covered_sequence, through)
        self.tail.drop_through(through)

    async def _obtain_run(self, group: FileGroup) -> Run:
        shard = self._log.shard
        run = await self._directory.load_run(shard, group.files) if group.is_saved else None
        return run or await self._directory.build_run(shard, group.files, self._log.files)

    async def _group_later_files(self, files: list[SegmentFile]) -> list[FileGroup]:
        """A run is not merged in the call that loads it, because the aggregator may wait for that call."""
        later_files = [file for file in files if file.layout.last_sequence > self.covered_sequence]
        return group_by_saved_runs(later_files, await self._directory.list_names(self._log.shard))

    async def _cover_groups(self, runs: list[Run], groups: list[FileGroup], after: int) -> None:
        """Make the index consist of `runs` and one run for each group. Each step leaves it valid."""
        if groups:
            await asyncio.to_thread(load_kernels)
        for group in groups:
            name = compute_run_name(group.files)
            run = next((run for run in self._run_set.runs if run.path.name == name), None)
            runs.append(run if run and not run.is_damaged else await self._obtain_run(group))
            if runs[-1] is not run:
                self._install_runs(runs, runs[-1].last_sequence)
        self._install_runs(runs, max(runs[-1].last_sequence, after) if runs else after)
        await self._directory.delete_runs(self._log.shard, runs)

    async def extend_runs(self, after: int, through: int) -> None:
        """Like `update_runs`, but keep the present runs, so that a long erasure cannot undo the progress."""
        files = await self._list_files(after, through)
        groups = merge_groups(await self._group_later_files(files), count_rows(files))
        await self._cover_groups(list(self._run_set.runs), groups, after)

    async def update_runs(self, after: int, through: int) -> None:
        """Cover the files with batches in (after, through]. At most one call may be in progress.

        `after` is the `deleted_sequence` of a head, and `through` at most its `sequence`.
        """
        files = await self._list_files(after, through)
        covered_files = [file for file in files if file.layout.last_sequence <= self.covered_sequence]
        groups = group_by_ends(covered_files, [run.last_sequence for run in self._run_set.runs])
        groups += await self._group_later_files(files)
        await self._cover_groups([], merge_groups(groups, count_rows(files)), after)
