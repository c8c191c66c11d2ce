"""Which images to prefetch. No input of this module depends on behaviour, so no image request does."""

import threading
from collections.abc import Mapping
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.device.candidates import NO_CANDIDATES, CandidateSet
from splitrank.device.clock import Clock
from splitrank.device.options import ImagePolicy, validate_count
from splitrank.device.previews import PreviewCache, PreviewFile
from splitrank.device.storage import MemoryStorage
from splitrank.model.arrays import IndexArray, MaskArray, find_members
from splitrank.model.ranking import CACHED_IMAGE_BONUS, PREVIEW_BONUS
from splitrank.privacy.budget import DAY_SECONDS
from splitrank.protocol.framing import Message
from splitrank.protocol.previews import compute_image_key
from splitrank.protocol.rules import RuleAction

IMAGE_SPENDING_KEY = "images"
IMAGE_ERASURE_KEY = "image_erasure"  # An empty record, while `ImagePlanner.is_erasure_pending`.
FIRST_PREFETCH_COUNT = 4  # Until an image is reported, their sizes may be far above the reservation.
MAX_PREFETCH_COUNT = 300
SLATE_PREFETCH_COUNT = 16  # Slates change at every sync, so the rest of the budget goes to the library.
PERSONAL_PREFETCH_COUNT = 64
PREVIEW_BUDGET_SHARE = 7 / 8  # Of a day's bytes. A photo costs as much as 40 previews.
RETRY_INSTALL_COUNT = 10  # Until an image is listed again; 1 after its first failure.


class ImageSpending(Message, frozen=True):
    day: int = 0  # Since the Unix epoch.
    metered_bytes: int = 0
    unmetered_bytes: int = 0


class _Reservation(NamedTuple):
    is_metered: bool
    byte_count: int


class ImagePlanner:
    """Thread-safe. The app owns the image files, and reports which it has."""

    def __init__(
        self, policy: ImagePolicy, spending: ImageSpending, clock: Clock, previews: PreviewCache | None = None
    ) -> None:
        self._previews = previews or PreviewCache(MemoryStorage(), 0)
        self._are_previews_postponed = False  # Like `_has_anonymous_path`, until the next install.
        self._has_anonymous_path = policy.has_anonymous_path
        self.spending = spending
        self._policy = policy
        self._clock = clock
        self._lock = threading.Lock()
        self._candidates = NO_CANDIDATES
        self._sizes: dict[str, int] = {}  # Of the cached images, oldest first.
        self._cached_bytes = 0
        self._reservations: dict[str, _Reservation] = {}
        self._revoked_networks: dict[
            str, bool
        ] = {}  # `is_metered`, by URL of a reservation before an erasure.
        self._erased_urls: set[str] = set()  # The app has not yet been told to delete them.
        self.must_repeat_erasure = False  # At `set_cached_images`, because the app may not have completed it.
        self._retry_counters: dict[
            str, int
        ] = {}  # The slate counter from which a failed URL is listed again.
        self._failed_urls: set[str] = set()
        self._reserved_preview = _Reservation(True, 0)
        self._preview_mask: MaskArray | None = None
        self._retained_keys: NDArray[np.uint32] = np.zeros(0, np.uint32)
        self._mask: tuple[CandidateSet, MaskArray | None] = NO_CANDIDATES, None
        self._picture_mask: tuple[CandidateSet, MaskArray | None] = self._mask

    @property
    def preview_count(self) -> int:
        return len(self._previews.sorted_keys)

    @property
    def is_erasure_pending(self) -> bool:
        return self.must_repeat_erasure or bool(self._erased_urls)

    def get_image_bonus(self) -> float:
        return PREVIEW_BONUS if self.preview_count else CACHED_IMAGE_BONUS

    def can_show_image(self, url: str) -> bool:
        return bool(url) and (self._has_anonymous_path or url in self._sizes)

    def get_preview(self, url: str) -> str:
        return self._previews.get_preview(compute_image_key(url))

    def record_anonymous_path_failure(self) -> None:
        self._has_anonymous_path = False

    def reserve_preview_file(self, is_metered: bool) -> PreviewFile | None:
        """Return the next file to download, and spend its bytes. Only the network thread calls this."""
        with self._lock:
            if file := self._find_preview_file(is_metered):
                self._reserved_preview = _Reservation(is_metered, file.max_bytes)
                self._add_spending(*self._reserved_preview)
            return file

    def add_preview_file(self, file: PreviewFile, content: bytes) -> None:
        with self._lock:
            is_metered = self._reserved_preview.is_metered
            self._add_spending(is_metered, len(content) - file.max_bytes)
            self._reserved_preview = _Reservation(is_metered, 0)  # An invalid file is not refunded.
            self._previews.add_file(file, content)
            self._rebuild_masks()

    def postpone_previews(self) -> None:
        """A failed download costs a tenth of its reservation, so that an outage leaves most of the budget."""
        with self._lock:
            is_metered, byte_count = self._reserved_preview
            self._add_spending(is_metered, byte_count // 10 - byte_count)
            self._are_previews_postponed = True

    def get_image_mask(self, candidates: CandidateSet) -> MaskArray | None:
        """Return which rows of `candidates` have a picture, or None if that makes no difference."""
        masked_candidates, mask = self._picture_mask
        return mask if masked_candidates is candidates and not self._has_anonymous_path else None

    def set_candidates(self, candidates: CandidateSet) -> None:
        with self._lock:
            self._candidates, counter = candidates, candidates.cache.state.slate_counter
            self._are_previews_postponed, self._has_anonymous_path = False, self._policy.has_anonymous_path
            self._retry_counters = {url: each for url, each in self._retry_counters.items() if each > counter}
            self._rebuild_masks()

    def set_cached_images(self, sizes: Mapping[str, int]) -> None:
        for byte_count in sizes.values():
            validate_count("byte_count", byte_count)
        with self._lock:
            self._sizes, self._cached_bytes = dict(sizes), sum(sizes.values())
            self._erased_urls.clear()
            if self.must_repeat_erasure:
                self._remove_unranked_images()
                self.must_repeat_erasure = False
            self._rebuild_photo_mask()

    def erase_slate_images(self) -> None:
        """Call it after a slate was erased. No later list or tile follows from that slate."""
        with self._lock:
            for url, (is_metered, byte_count) in self._reservations.items():
                self._add_spending(is_metered, -byte_count)
                self._revoked_networks[url] = is_metered
            self._reservations.clear()
            self._retry_counters.clear()
            self._failed_urls.clear()
            self._remove_unranked_images()
            self.must_repeat_erasure = True
            self._rebuild_photo_mask()

    def list_urls(self, *, is_metered: bool, has_preview_downloader: bool = False) -> list[str]:
        with self._lock:
            free_bytes = self._get_free_bytes(is_metered)
            if is_metered and has_preview_downloader and self._find_preview_file(is_metered):
                free_bytes = 0  # Previews come first.
            reservation = _Reservation(is_metered, max(self._policy.max_image_bytes, self._get_mean_size()))
            urls = [url for url, each in self._reservations.items() if each.is_metered == is_metered]
            batch_size = (
                MAX_PREFETCH_COUNT if urls or self._sizes or self._failed_urls else FIRST_PREFETCH_COUNT
            )
            max_count = min(len(urls) + max(free_bytes, 0) // reservation.byte_count, batch_size)
            for row in self._find_missing_rows().tolist() if len(urls) < max_count else ():
                url = self._candidates.get_display(row).image
                if url not in urls and url not in self._retry_counters:
                    urls.append(url)
                    self._reservations[url] = reservation
                    self._revoked_networks.pop(url, None)
                    self._add_spending(*reservation)
                    if len(urls) == max_count:
                        break
            return urls

    def record_image(self, url: str, byte_count: int, *, is_cached: bool) -> list[str]:
        """Replace the reservation of `url` by `byte_count`, and return the URLs to evict."""
        validate_count("byte_count", byte_count)
        with self._lock:
            # An image that the app fetched for its own reasons, such as a tap, must not change the list.
            if (reservation := self._reservations.pop(url, None)) is None:
                if url in self._revoked_networks:
                    self._add_spending(self._revoked_networks.pop(url), byte_count)
                return [url] if is_cached and url not in self._sizes else []
            self._add_spending(reservation.is_metered, byte_count - reservation.byte_count)
            if not is_cached:
                self._postpone_url(url, RETRY_INSTALL_COUNT if url in self._failed_urls else 1)
                self._failed_urls.add(url)
                return []
            self._cached_bytes += byte_count - self._sizes.get(url, 0)
            self._sizes[url] = byte_count
            is_same_image, mask = (
                self._candidates.get_column("image_key") == compute_image_key(url),
                self._mask[1],
            )
            self._set_photo_mask(is_same_image if mask is None else is_same_image | mask)
            self._erased_urls.discard(url)
            # The app may already have downloaded one that is listed again.
            erased_urls = sorted(self._erased_urls - self._reservations.keys())
            self._erased_urls.difference_update(erased_urls)
            return erased_urls + (
                self._evict_images() if self._cached_bytes > self._policy.cache_bytes else []
            )

    def _get_free_bytes(self, is_metered: bool, budget_share: float = 1.0) -> int:
        if (day := int(self._clock.get_unix_time() // DAY_SECONDS)) != self.spending.day:
            self.spending = ImageSpending(day)
            self._reservations.clear()
            self._revoked_networks.clear()
        if is_metered:
            return int(self._policy.metered_daily_bytes * budget_share) - self.spending.metered_bytes
        return int(self._policy.unmetered_daily_bytes * budget_share) - self.spending.unmetered_bytes

    def _find_preview_file(self, is_metered: bool) -> PreviewFile | None:
        file = self._previews.get_next_file(self._candidates.cache.state.rules.preview_index_url)
        is_within_budget = file and file.max_bytes <= self._get_free_bytes(is_metered, PREVIEW_BUDGET_SHARE)
        return file if is_within_budget and not self._are_previews_postponed else None

    def _add_spending(self, is_metered: bool, byte_count: int) -> None:
        self.spending = ImageSpending(
            self.spending.day,
            self.spending.metered_bytes + (byte_count if is_metered else 0),
            self.spending.unmetered_bytes + (0 if is_metered else byte_count),
        )

    def _postpone_url(self, url: str, install_count: int = RETRY_INSTALL_COUNT) -> None:
        self._retry_counters[url] = self._candidates.cache.state.slate_counter + install_count

    def _get_mean_size(self) -> int:
        return max(self._cached_bytes // len(self._sizes), 1) if self._sizes else self._policy.max_image_bytes

    def _get_cached_keys(self) -> NDArray[np.uint32]:
        return np.fromiter(map(compute_image_key, self._sizes), np.uint32, len(self._sizes))

    def _rebuild_masks(self) -> None:
        image_keys, preview_keys = self._candidates.get_column("image_key"), self._previews.sorted_keys
        self._preview_mask = find_members(image_keys, preview_keys) if len(preview_keys) else None
        self._rebuild_photo_mask()

    def _rebuild_photo_mask(self) -> None:
        image_keys, cached_keys = self._candidates.get_column("image_key"), np.sort(self._get_cached_keys())
        self._set_photo_mask(find_members(image_keys, cached_keys) if len(cached_keys) else None)

    def _set_photo_mask(self, mask: MaskArray | None) -> None:
        """A photo beyond the library's leading slots came from a slate, which may be an earlier shopper's."""
        has_picture = self._preview_mask
        if mask is not None:
            is_preferred = mask.copy()
            is_preferred[len(self._sizes) : self._candidates.cache.library.slot_count] = False
            has_picture = is_preferred if has_picture is None else has_picture | is_preferred
        self._mask, self._picture_mask = (self._candidates, mask), (self._candidates, has_picture)

    def _remove_unranked_images(self) -> None:
        """Keep the images that a device without the earlier slates would have prefetched first."""
        kept_keys = self._candidates.get_column("image_key")[self._rank_image_rows()[: len(self._sizes)]]
        for url in compress(list(self._sizes), ~np.isin(self._get_cached_keys(), kept_keys)):
            self._cached_bytes -= self._sizes.pop(url)
            self._erased_urls.add(url)

    def _rank_image_rows(self) -> IndexArray:
        """Return one row for each image, in the order of prefetching."""
        pool, image_keys = self._candidates.pool, self._candidates.get_column("image_key")
        lists: list[NDArray[np.integer]] = [
            pool.slate_rows,
            *(rows for rule, rows in self._candidates.campaigns if rule.action != RuleAction.BURY),
        ]
        rows = np.concatenate(
            [
                *(each[:SLATE_PREFETCH_COUNT] for each in lists),
                pool.personal_rows[:PERSONAL_PREFETCH_COUNT],
                np.flatnonzero(pool.is_listed),
            ]
        )
        keys, first_indexes = np.unique(image_keys[rows], return_index=True)
        return np.asarray(rows[np.sort(first_indexes[keys != 0])])

    def _find_missing_rows(self) -> IndexArray:
        """Return the rows without a cached image, among as many of the best rows as the cache can hold."""
        rows, mask = (
            self._rank_image_rows()[: self._policy.cache_bytes // self._get_mean_size()],
            self._mask[1],
        )
        self._retained_keys = self._candidates.get_column("image_key")[rows]
        return np.asarray(rows if mask is None else rows[~mask[rows]])

    def _evict_images(self) -> list[str]:
        urls, is_retained = list(self._sizes), np.isin(self._get_cached_keys(), self._retained_keys)
        evicted = []
        for index in (*np.flatnonzero(~is_retained), *np.flatnonzero(is_retained)[::-1]):
            if self._cached_bytes <= self._policy.cache_bytes:
                break
            evicted.append(urls[index])
            self._cached_bytes -= self._sizes.pop(urls[index])
            self._postpone_url(urls[index])
        self._rebuild_photo_mask()
        return evicted
