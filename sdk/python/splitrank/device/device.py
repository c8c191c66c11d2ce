"""The app's interface: a feed on the event path, and a protocol client behind it."""

import math
import secrets
import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from splitrank.device.behaviour import load_behaviour, save_behaviour
from splitrank.device.cache import Cache
from splitrank.device.client import LOGOUT_KEY, DownloadFile, ProtocolClient, validate_consent
from splitrank.device.clock import KNOWN_TIME_KEY, KnownTime
from splitrank.device.feed import Feed
from splitrank.device.given_items import GivenItem, normalize_item_id, parse_given_item, parse_given_items
from splitrank.device.images import IMAGE_ERASURE_KEY, IMAGE_SPENDING_KEY, ImagePlanner, ImageSpending
from splitrank.device.list_ranking import DEFAULT_ORDER_WEIGHT, MAX_ORDER_WEIGHT, rank_given_items
from splitrank.device.networks import is_written_by_release_0_4
from splitrank.device.observer import guard_observer
from splitrank.device.options import DEFAULT_OPTIONS, DeviceOptions
from splitrank.device.personal_slate import (
    PERSONAL_SLATE_KEY,
    PersonalItems,
    PersonalSlateRecord,
    PersonalSlateStatus,
    merge_personal_slate,
)
from splitrank.device.preview_downloader import PreviewDownloader
from splitrank.device.previews import PreviewCache
from splitrank.device.product_page import parse_related_items
from splitrank.device.records import RecordStore, read_record
from splitrank.device.storage import (
    BUDGET_KEY,
    ERASURE_KEYS,
    PENDING_LOGOUT_KEY,
    PENDING_WITHDRAWAL_KEY,
    MemoryStorage,
    Storage,
    StorageError,
)
from splitrank.device.surface_filter import ItemFilter
from splitrank.device.surfaces import Surface, select_complementary_tiles, select_similar_tiles
from splitrank.device.tiles import Tile
from splitrank.device.trainers import LearningState, SessionExamples
from splitrank.device.uploads import UPLOADS_KEY, UploadQueue
from splitrank.model.history import EventKind, join_events
from splitrank.model.training_log import TrainingLog
from splitrank.privacy.budget import PrivacyBudget
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import encode_frame
from splitrank.protocol.messages import GatewayAddress
from splitrank.protocol.token_format import get_device_id, parse_token

MAX_SYNC_WAIT_SECONDS = 1.0  # For a device that has stored items.
DEFAULT_TILE_COUNT = 10
MAX_RANKED_COUNT = 10_000
MAX_CART_LENGTH = 1000
_CURSOR_NONCE_BITS = 32

GivenItemT = TypeVar("GivenItemT", bound=GivenItem)


def call_now(function: Callable[[], None]) -> None:
    function()


class Device:
    """One app installation. Under a `BackgroundRunner`, every method but `wait_for_slate` returns at once.

    The app owns the consent setting and passes it at every start; without it, queued uploads are deleted.
    """

    def __init__(
        self,
        *,
        gateways: Sequence[GatewayAddress | str],
        token: str,
        storage: Storage,
        has_consent: bool = False,
        options: DeviceOptions = DEFAULT_OPTIONS,
    ) -> None:
        self._token = parse_token(token)
        self.observer = guard_observer(options.observer)
        self._random = options.secret_random_source
        self._pending_erasures: set[str] = set()  # Of ERASURE_KEYS: applied in memory, and not yet stored.
        self._dispatched_erasures: list[
            str
        ] = []  # Not yet applied, so an earlier one must keep their marker.
        interrupted_erasures: dict[str, bytes] = {}

        def create_feed(store: RecordStore, records: Mapping[str, bytes]) -> None:
            if not records:  # First, so that any other record without a budget indicates a restore.
                store.try_commit(BUDGET_KEY, encode_frame(PrivacyBudget()))
            interrupted_erasures.update({key: records[key] for key in ERASURE_KEYS if key in records})
            behaviour, self._learning = load_behaviour(
                store, records, get_device_id(self._token), self._random
            )
            queue = read_record(records, UPLOADS_KEY, UploadQueue)
            # Any session with consent sets the log's tag, so this condition does not depend on behaviour.
            had_consent = (
                behaviour.consented_counts is not None
                or self._learning.feature_space
                or (queue and queue.queued)
                or PERSONAL_SLATE_KEY in records
            )
            if had_consent and not has_consent:
                store.mark_erasure(PENDING_WITHDRAWAL_KEY)
                interrupted_erasures[PENDING_WITHDRAWAL_KEY] = b""
            self._personal_items = PersonalItems()
            if PERSONAL_SLATE_KEY in records:
                record = read_record(records, PERSONAL_SLATE_KEY, PersonalSlateRecord)
                # A logout under release 0.4.0 left the slate of 0.5.0 in place.
                is_outdated = is_written_by_release_0_4(records)
                if is_outdated or not (record and record.device_id == get_device_id(self._token)):
                    store.unsaved_markers[PERSONAL_SLATE_KEY] = b""
                    store.try_commit(PERSONAL_SLATE_KEY, None)
                elif not interrupted_erasures:
                    self._personal_items = PersonalItems(record.slate)
            spending = read_record(records, IMAGE_SPENDING_KEY, ImageSpending) or ImageSpending()
            self._saved_spending = spending
            previews = PreviewCache(
                getattr(storage, "previews", MemoryStorage()), options.image_policy.preview_bytes
            )
            self.images = ImagePlanner(options.image_policy, spending, options.clock, previews)
            self._is_image_erasure_saved = IMAGE_ERASURE_KEY in records
            # A start with the token of another shopper is also a logout.
            is_other_shopper = queue and queue.device_id not in (b"", get_device_id(self._token))
            logout_digest = records.get(LOGOUT_KEY, compute_digest(self._token))
            if is_other_shopper or logout_digest != compute_digest(self._token):
                self._mark_image_erasure(store)
            self.images.must_repeat_erasure = self._is_image_erasure_saved
            self._feed = Feed(behaviour, self.images, self.observer, options.clock)
            self._feed.stored_known_time = read_record(records, KNOWN_TIME_KEY, KnownTime)
            if behaviour.consented_counts is None or PENDING_WITHDRAWAL_KEY in interrupted_erasures:
                self._feed.change_consent(has_consent)

        self.client = ProtocolClient(
            gateways=gateways,
            token=token,
            storage=storage,
            has_consent=has_consent,
            options=options,
            on_load=create_feed,
        )
        self.dispatch: Callable[[Callable[[], None]], object] = call_now  # Runs work on the client's thread.
        self._has_consent = has_consent
        self._is_in_session = False
        self._has_slate = threading.Event()
        self._is_logged_out = self.client.logout_token_digest is not None
        self._install_lock = threading.RLock()
        self._installed_cache = Cache()  # Without the personal slate.
        self._cursor_nonce = secrets.randbits(_CURSOR_NONCE_BITS)  # No other `Device` has it.
        self._is_personal_slate_confirmed = False  # Since the start of the session.
        self._pending_shopper_change_count = 0  # Not yet applied by the client's thread.
        if (
            boot_time := self.client.boot_time
        ) and boot_time.price_time == self.client.cache.state.price_time:
            self._feed.stored_boot_time = boot_time
        self._install_cache(self.client.cache)
        self.client.is_erasure_pending = partial(bool, self._dispatched_erasures)
        self.client.on_install = self._handle_install
        self._downloader = PreviewDownloader(
            self.client, self.images, self.observer, self.save_image_spending
        )
        self.client.download_previews = self.download_previews
        if PENDING_LOGOUT_KEY in interrupted_erasures:
            self._log_out(interrupted_erasures[PENDING_LOGOUT_KEY] or compute_digest(self._token))
            self.client.set_token(token)  # Unless it is the one that was logged out, it ends the logout.
            self._is_logged_out = self.client.logout_token_digest is not None
        if PENDING_WITHDRAWAL_KEY in interrupted_erasures:
            self._start_erasure(PENDING_WITHDRAWAL_KEY, self.client.discard_uploads)()

    @property
    def model_version(self) -> int:
        """The active version; 0 before the first sync."""
        return self._feed.candidates.cache.model_version

    @property
    def experiment_arms(self) -> dict[str, str]:
        """This device's arm in each running experiment, as of the last sync."""
        return {each.experiment: each.arm for each in self._feed.candidates.cache.state.rules.arms}

    def start_session(self) -> None:
        """Call it when the feed becomes visible. The device syncs on a timer until `end_session`."""
        if not self._is_in_session:
            self._is_in_session, self._is_personal_slate_confirmed = True, False
            self._feed.start_session()
            self.dispatch(self.client.start_session)

    def end_session(self) -> None:
        """Call it when the feed is hidden. With consent, the device trains and queues one upload."""
        if self._is_in_session:
            self._is_in_session = False
            examples = self._feed.end_session()
            examples.events = [join_events(*examples.events)]  # The client's thread must not take that time.
            self.dispatch(lambda: self._finish_session(examples))
        self.dispatch(self._save_behaviour)
        self.dispatch(self._save_known_time)

    def wait_for_slate(self, timeout_seconds: float) -> bool:
        """Block until the device holds items, from storage or the network. Return False on timeout.

        With stored items, it still waits up to a second for a sync that is due, so that prices are current.
        """
        if not self._has_slate.is_set():
            return self._has_slate.wait(timeout_seconds)
        is_current = threading.Event()
        self.dispatch(lambda: self.client.call_after_sync(is_current.set))
        is_current.wait(min(timeout_seconds, MAX_SYNC_WAIT_SECONDS))
        return True

    def get_next_tiles(self, count: int) -> list[Tile]:
        """Return the best `count` tiles not yet returned in this session; fewer if no more are held.

        They reflect every event recorded so far, so ask only for the tiles that are about to appear.
        """
        if count < 0:
            raise ValueError(f"count must not be negative, got {count!r}")
        return self._feed.get_next_tiles(count)

    def open_surface(self, name: str, filter: Mapping[str, Any] | None = None) -> Surface:
        """Open a feed of the held items that `filter` accepts. It has its own shown items.

        `filter` may have `category`, `brand`, `min_price`, `max_price` and `attributes`.
        """
        if not (isinstance(name, str) and name):
            raise TypeError(f"name must be a non-empty string, got {name!r}")
        return Surface(self._feed, name, ItemFilter({} if filter is None else filter))

    def rank_items(
        self, items: Sequence[GivenItemT], *, order_weight: float = DEFAULT_ORDER_WEIGHT
    ) -> list[GivenItemT]:
        """Return the elements of `items` in the shopper's order, whether or not the device holds them.

        The score of the one at index i loses `order_weight` ln(1 + i). Pass 0 if their order means nothing.
        """
        if not (isinstance(order_weight, int | float) and 0 <= order_weight <= MAX_ORDER_WEIGHT):
            raise ValueError(
                f"order_weight must be a number from 0 to {MAX_ORDER_WEIGHT}, got {order_weight!r}"
            )
        indexes = rank_given_items(self._feed, parse_given_items(items, MAX_RANKED_COUNT), order_weight)
        return [items[index] for index in indexes]

    def get_similar_tiles(self, item_id: GivenItem, count: int = DEFAULT_TILE_COUNT) -> list[Tile]:
        """Return up to `count` alternatives to an item. It records no view, and changes no feed."""
        return select_similar_tiles(self._feed, parse_given_item(item_id), count)

    def get_complementary_tiles(
        self, item_ids: Sequence[GivenItem], count: int = DEFAULT_TILE_COUNT
    ) -> list[Tile]:
        """Return up to `count` items of other categories that go with these, such as those of a cart."""
        return select_complementary_tiles(self._feed, parse_given_items(item_ids, MAX_CART_LENGTH), count)

    def refresh_tile(self, tile: Tile) -> Tile | None:
        """Return `tile` with its current price and text, or None if it must no longer be shown."""
        return self._feed.refresh_tile(tile)

    def record_tap(self, tile: Tile) -> None:
        self._feed.record_event(tile, EventKind.TAP)

    def record_skip(self, tile: Tile) -> None:
        self._feed.record_event(tile, EventKind.SKIP)

    def record_dwell(self, tile: Tile, dwell_ms: float) -> None:
        """Record how long `tile` held the shopper's attention. A short dwell counts as a skip."""
        if not 0 <= dwell_ms < math.inf:
            raise ValueError(f"dwell_ms must be finite and not negative, got {dwell_ms!r}")
        self._feed.record_event(tile, EventKind.DWELL, dwell_ms)

    def record_view(self, item_id: str, *, category: str = "", brand: str = "", price: str = "") -> None:
        """Record a view outside the feed. The keywords describe the item, in case the device lacks it."""
        given = {"item_id": item_id, "category": category, "brand": brand, "price": price}
        self._feed.record_view(*parse_given_item(given)[:3])

    record_search_click = record_view  # The model gives it the weight of a view.

    def record_cart_addition(
        self, item_id: str, *, category: str = "", brand: str = "", price: str = ""
    ) -> None:
        """Like `record_view`. It also counts toward the cart rate of the item's latest tapped tile."""
        given = {"item_id": item_id, "category": category, "brand": brand, "price": price}
        self._feed.record_view(*parse_given_item(given)[:3], is_cart_addition=True)

    def set_related_items(self, items: Sequence[str | Mapping[str, Any]]) -> None:
        """Pass the related items that came with a product page. Up to four lead the next tiles.

        An identifier names an item of the library. An element from the admin API need not be in it.
        """
        self._feed.set_related_items(parse_related_items(items))

    def get_personal_slate_status(self) -> PersonalSlateStatus:
        """Read it after `start_session` and each install, and fetch a slate if it `needs_renewal`."""
        with self._install_lock:
            items, item_count = self._personal_items, len(self._feed.candidates.pool.personal_rows)
            if not self._has_consent or self._is_logged_out:
                return PersonalSlateStatus("", item_count, needs_renewal=False)
            cursor = f"{self._cursor_nonce}.{items.slate.cursor if items.slate else ''}"
            return PersonalSlateStatus(
                cursor, item_count, items.is_outdated or not self._is_personal_slate_confirmed
            )

    def set_personal_slate(self, slate: str) -> bool:
        """Pass the backend's text. Unless it was fetched with the current cursor, return False."""
        with self._install_lock:
            cursor = self.get_personal_slate_status().cursor
            if not (merged := merge_personal_slate(self._personal_items.slate, cursor, slate)):
                return False
            self._personal_items, self._is_personal_slate_confirmed = PersonalItems(merged), True
            self._install_cache(self._installed_cache)
            record = encode_frame(PersonalSlateRecord(get_device_id(self._token), merged))

            def save_record() -> None:
                if self._personal_items.slate is merged:  # Otherwise it was replaced or erased.
                    self.client.store.try_commit(PERSONAL_SLATE_KEY, record)

        self.dispatch(save_record)
        return True

    def record_order(self, item_id: str) -> None:
        """Leave the item out of the feed, until 16 other items have been ordered."""
        self._feed.exclude_item(normalize_item_id(item_id), is_order=True)

    def hide_item(self, item_id: str) -> None:
        """Leave the item out of the feed, until 256 other items have been hidden."""
        self._feed.exclude_item(normalize_item_id(item_id), is_order=False)

    def unhide_item(self, item_id: str) -> None:
        self._feed.unhide_item(normalize_item_id(item_id))

    async def download_previews(self, download_file: DownloadFile) -> None:
        """Without a runner, await it on the client's thread after each response."""
        await self._downloader.download_previews(download_file)

    def set_cached_images(self, byte_counts: Mapping[str, int]) -> None:
        """At each start, pass the size of every prefetched image that the app still has, by URL."""
        self.images.set_cached_images(byte_counts)

    def get_prefetch_urls(self, *, is_metered: bool = True) -> list[str]:
        """Return the next images to fetch, in order. Report each, and call again until the list is empty."""
        urls = self.images.list_urls(
            is_metered=is_metered, has_preview_downloader=self.client.supports_downloads
        )
        self.dispatch(self.save_image_spending)
        return urls

    def record_cached_image(self, url: str, byte_count: int) -> list[str]:
        """Return the URLs whose images the app must now delete."""
        return self.images.record_image(url, byte_count, is_cached=True)

    def record_failed_image(self, url: str, byte_count: int = 0) -> None:
        self.images.record_image(url, byte_count, is_cached=False)

    def record_anonymous_path_failure(self) -> None:
        """Ignore `has_anonymous_path` until the next sync, so that tiles use the pictures that are held."""
        self.images.record_anonymous_path_failure()

    def set_metered(self, is_metered: bool) -> None:
        """Call it at each start and change of the network. Until then, the network counts as metered."""
        if not isinstance(is_metered, bool):
            raise TypeError(f"is_metered must be True or False, got {is_metered!r}")
        self.client.packs.is_metered = is_metered

    def set_consent(self, has_consent: bool) -> None:
        """Withdrawal deletes queued uploads. Events from before a grant are never trained on."""
        validate_consent(has_consent)
        if has_consent != self._has_consent:
            self._has_consent = has_consent
            self._feed.change_consent(has_consent)
            change_client = partial(self.client.set_consent, has_consent)
            if has_consent:
                self.dispatch(change_client)
                self.dispatch(lambda: self._replace_learning(self._learning._replace(log=TrainingLog())))
            else:
                self.client.has_consent = False  # Stops sends even while the client's thread is busy.
                self.dispatch(self._start_erasure(PENDING_WITHDRAWAL_KEY, change_client))

    def set_token(self, token: str) -> None:
        """A token of another device identity also has the effect of `reset`, and deletes the receipts."""
        previous, self._token = self._token, parse_token(token)
        if get_device_id(previous) != get_device_id(self._token):
            self._log_out(compute_digest(previous))
        if self._is_logged_out and previous != self._token:
            self._is_logged_out = False
            self._change_shopper(lambda: self.client.set_token(token))
        else:
            self.dispatch(lambda: self.client.set_token(token))

    def reset(self) -> None:
        """Call it at logout, and then `set_token`. The library and the spent privacy budget stay.

        It erases the shopper's behaviour, queued uploads, and what the server chose for the shopper.
        """
        self._log_out(compute_digest(self._token))

    def allow_background_upload(self) -> None:
        """Call it whenever the app enters the background. It saves the history, and sends queued uploads."""
        self.dispatch(self._save_behaviour)
        self.dispatch(self._save_known_time)
        self.dispatch(self.client.allow_background_upload)

    def request_sync(self) -> None:
        """Sync once outside a session, for example from a periodic job. Never call it because of an event."""
        self.dispatch(self.client.request_sync)

    def notify_online(self) -> None:
        """Call it when the operating system reports that the network is back."""
        self.dispatch(self.client.notify_online)

    def _finish_session(self, examples: SessionExamples) -> None:
        """Without an upload, the session's events wait in the log for the next one."""
        if self.client.has_consent:
            if examples.feature_space == self._learning.feature_space:
                examples.log = self._learning.log
            self._learning = self._learning._replace(
                feature_space=examples.feature_space, log=examples.extend_log()
            )
        if self._pending_erasures:
            self._save_behaviour()
        self.client.uploader.has_unsaved_erasure = bool(self._pending_erasures)
        if self.client.can_train():
            is_trial = self.client.uploader.is_trial_due(self.client.cache, examples.tiles)
            log = self._learning.log.count_upload(is_trial=is_trial)
            # Stored before the upload, so that no crash leads to training on these events again.
            self._replace_learning(self._learning._replace(log=log))
        self.client.end_session(examples)

    def _replace_learning(self, learning: LearningState) -> None:
        self._learning = learning
        self._save_behaviour()

    def _log_out(self, token_digest: bytes) -> None:
        self._is_logged_out = True  # First, so that another thread gets no cursor for the previous shopper.
        log_out_client = partial(self.client.log_out, token_digest)
        erase_data = self._start_erasure(PENDING_LOGOUT_KEY, log_out_client, token_digest)
        self._feed.reset_behaviour()
        self._change_shopper(erase_data)

    def _start_erasure(
        self, key: str, change_client: Callable[[], None], marker_value: bytes = b""
    ) -> Callable[[], None]:
        """Store the marker from the app's thread, and return the work for the client's."""
        self._dispatched_erasures.append(key)
        self.client.store.mark_erasure(key, marker_value)
        with self._install_lock:
            self._cursor_nonce = secrets.randbits(_CURSOR_NONCE_BITS)
            if self._personal_items.slate:
                self._personal_items = PersonalItems()
                self._install_cache(self._installed_cache)
            self.images.erase_slate_images()
        return partial(self._erase_data, key, marker_value, change_client)

    def _erase_data(self, key: str, marker_value: bytes, change_client: Callable[[], None]) -> None:
        """The record `key` stays until every part of the erasure is stored, which makes it atomic."""
        store = self.client.store
        if self._dispatched_erasures.count(key) == 1:  # Otherwise the marker is that of a later erasure.
            store.mark_erasure(key, marker_value)  # An earlier one may have finished since the app's call.
        store.unsaved_markers[key] = marker_value
        self._mark_image_erasure(store)
        store.try_commit(key, marker_value)
        change_client()
        self._pending_erasures.add(key)
        self._dispatched_erasures.remove(key)
        self._replace_learning(LearningState())
        if self._pending_erasures:
            self.observer.on_erasure_failure()

    def _change_shopper(self, change_client: Callable[[], None]) -> None:
        """Remove the feed's personalization now, and from any install that precedes `change_client`."""

        def apply_change() -> None:
            self._mark_image_erasure(self.client.store)
            change_client()
            with self._install_lock:
                self._pending_shopper_change_count -= 1

        with self._install_lock:
            self._pending_shopper_change_count += 1
            self._installed_cache = self._installed_cache.remove_personalization()
            self._feed.remove_personalization()
            self.images.erase_slate_images()
        self.dispatch(apply_change)

    def _mark_image_erasure(self, store: RecordStore) -> None:
        store.unsaved_markers[IMAGE_ERASURE_KEY] = b""
        self._is_image_erasure_saved = True

    def _install_cache(self, cache: Cache) -> None:
        with self._install_lock:
            is_outdated = self._pending_shopper_change_count > 0
            self._installed_cache = cache.remove_personalization() if is_outdated else cache
            self._feed.install_cache(self._personal_items.add_rows(self._installed_cache))
        if cache.slate or cache.library.block_count:
            self._has_slate.set()

    def _handle_install(self, cache: Cache) -> None:
        self._install_cache(cache)
        self._save_behaviour()

    def _save_behaviour(self) -> None:
        device_id = self.client.uploader.queue.device_id
        is_replaced = save_behaviour(
            self.client.store,
            self._feed.behaviour,
            self._learning,
            device_id,
            self._random,
            must_replace=bool(self._pending_erasures),
        )
        if is_replaced and self._pending_erasures:
            with suppress(StorageError):  # The next call tries again.
                keys = {PERSONAL_SLATE_KEY, *self._pending_erasures} - {*self._dispatched_erasures}
                self.client.save_state(dict.fromkeys(keys))
                self._pending_erasures.clear()

    def _save_known_time(self) -> None:
        """Call it at times that do not depend on behaviour."""
        if (known_time := self._feed.get_known_time()).price_time:
            self.client.store.try_commit(KNOWN_TIME_KEY, encode_frame(known_time))

    def save_image_spending(self) -> None:
        spending = self.images.spending
        if spending != self._saved_spending:
            self._saved_spending = spending
            self.client.store.try_commit(IMAGE_SPENDING_KEY, encode_frame(spending))
        if self._is_image_erasure_saved and not self.images.is_erasure_pending:
            self._is_image_erasure_saved = not self.client.store.try_commit(IMAGE_ERASURE_KEY, None)
