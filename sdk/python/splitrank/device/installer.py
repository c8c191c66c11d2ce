"""Keeping the stored cache within the app's limits and the free space of the disk."""

import logging
from collections.abc import Callable, Mapping

from splitrank.device.cache import Cache
from splitrank.device.cache_records import (
    PERSONALIZED_KEYS,
    encode_cache_changes,
    load_cache,
    load_state_record,
)
from splitrank.device.options import DeviceOptions
from splitrank.device.storage import Changes, StorageError
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT, MIN_BLOCK_COUNT
from splitrank.protocol.steps import Steps, run_steps

GROWTH_PAUSE_INSTALL_COUNT = 30  # After a failed commit.

_logger = logging.getLogger(__name__)


class Installer:
    __slots__ = (
        "_max_stored_block_count",
        "_options",
        "_remaining_pause_count",
        "_stored",
        "_stored_cache",
        "cache",
    )

    def __init__(self, records: Mapping[str, bytes], options: DeviceOptions) -> None:
        self._options = options
        self._stored = load_state_record(records)
        self._remaining_pause_count = 0
        self._max_stored_block_count = MAX_BLOCK_COUNT  # Lower while `cache` has blocks that did not fit.
        self.cache = options.initial_cache or load_cache(records, self._stored, options)
        is_stored = options.initial_cache is None or self._stored.state == self.cache.state
        self._stored_cache = self.cache if is_stored else Cache()

    def get_max_block_count(self) -> int:
        """Return the value for a sync request. It follows from the limits and from earlier installs."""
        count = self._stored.count_fitting_blocks(self._options.max_library_bytes)
        if self._remaining_pause_count:
            count = min(count, self.cache.state.block_count)
        count = min(count, self._options.max_library_item_count // BLOCK_SIZE, MAX_BLOCK_COUNT)
        return max(count, MIN_BLOCK_COUNT)

    def install_cache(self, cache: Cache, commit: Callable[[Changes], None]) -> Steps[None]:
        """Commit and activate `cache`, with fewer blocks if it does not fit: changes matter more than size.

        One failure may be transient, so blocks that are already held are given up only after a second.
        """
        cache = cache.limit_blocks(self._options.max_library_item_count // BLOCK_SIZE)
        held_count = min(max(self.cache.state.block_count, MIN_BLOCK_COUNT), cache.state.block_count)
        block_counts = {cache.state.block_count, held_count}
        if self._remaining_pause_count:
            block_counts |= {held_count * 7 // 8, held_count // 2, 0}
        for block_count in sorted(block_counts, reverse=True):
            try:
                yield from self._commit_cache(cache.limit_blocks(block_count), commit)
                break
            except StorageError as error:
                self._remaining_pause_count = GROWTH_PAUSE_INSTALL_COUNT + 1
                if block_count == min(block_counts):
                    raise
                _logger.warning("cannot store a library of %d blocks: %s", block_count, error)
        self._max_stored_block_count = MAX_BLOCK_COUNT
        if block_count < min(MIN_BLOCK_COUNT, cache.state.block_count):
            # Every response restores these blocks, so without a copy in memory each sync would download them.
            self.cache, self._max_stored_block_count = cache.limit_blocks(MIN_BLOCK_COUNT), block_count

    def activate_unsaved_cache(self, cache: Cache) -> None:
        """Show the removals and prices of `cache`. Its version must be stored before it ranks."""
        cache = cache.limit_blocks(max(self.cache.state.block_count, MIN_BLOCK_COUNT))
        self.cache = cache.keep_previous_model(self.cache, self._options.max_feature_schema)

    def save_cache(self, commit: Callable[[Changes], None]) -> None:
        if self.cache.model_version:
            run_steps(self._commit_cache(self.cache.limit_blocks(self._max_stored_block_count), commit))
        else:
            commit({})

    def remove_personalization(self, commit: Callable[[Changes], None]) -> None:
        """Take effect in memory first. If the commit fails, give up the stored items instead."""
        self.cache = self.cache.remove_personalization()
        try:
            self.save_cache(commit)
        except StorageError:
            commit(dict.fromkeys(PERSONALIZED_KEYS))

    def _commit_cache(self, cache: Cache, commit: Callable[[Changes], None]) -> Steps[None]:
        stored_cache = cache if self._options.stores_items else cache.remove_items()
        changes, stored = yield from encode_cache_changes(self._stored_cache, self._stored, stored_cache)
        fitting_count = max(stored.count_fitting_blocks(self._options.max_library_bytes), MIN_BLOCK_COUNT)
        if fitting_count < len(stored.blocks):
            cache = cache.limit_blocks(fitting_count)
            changes, stored = yield from encode_cache_changes(self._stored_cache, self._stored, cache)
        # The commit precedes activation: a version that has ranked once must survive a crash.
        commit(changes)
        self.cache = self._stored_cache = cache
        self._stored = stored
        self._remaining_pause_count = max(self._remaining_pause_count - 1, 0)
