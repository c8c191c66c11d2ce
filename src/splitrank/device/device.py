"""The app's interface: a feed on the event path, and a protocol client behind it."""

import logging
import math
import threading
from collections.abc import Callable, Mapping, Sequence

from splitrank.device.cache import Cache
from splitrank.device.client import DEFAULT_OPTIONS, DeviceOptions, ProtocolClient
from splitrank.device.feed import Feed, Tile
from splitrank.device.records import read_record
from splitrank.device.storage import Storage
from splitrank.model.history import EventKind, History, decode_history, encode_history
from splitrank.protocol.framing import Message, ProtocolError, encode_frame
from splitrank.protocol.messages import GatewayAddress
from splitrank.protocol.token_format import parse_token

_HISTORY_KEY = "history"

_logger = logging.getLogger(__name__)


class _HistoryRecord(Message, frozen=True):
    feature_space: bytes
    history: bytes


def _load_history(records: Mapping[str, bytes]) -> tuple[History, bytes]:
    if record := read_record(records, _HISTORY_KEY, _HistoryRecord):
        try:
            history = decode_history(record.history)
            if (history.interests["strength"] <= 1).all():  # A greater one would make scores infinite.
                return history, record.feature_space
        except ProtocolError as error:
            _logger.warning("ignoring the stored history: %s", error)
    return History(), b""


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
        records = storage.load()
        self.client = ProtocolClient(
            gateways=gateways,
            token=token,
            storage=storage,
            has_consent=has_consent,
            options=options,
            records=records,
        )
        self.dispatch: Callable[[Callable[[], None]], object] = call_now  # Runs work on the client's thread.
        self._has_consent = has_consent
        self._is_in_session = False
        self._has_slate = threading.Event()
        self._feed = Feed(*_load_history(records), options.observer)
        self._install_cache(self.client.cache)
        self.client.on_install = self._install_cache
        self.client.get_extra_records = self._encode_history

    @property
    def model_version(self) -> int:
        """The active version; 0 before the first sync."""
        return self._feed.pool.cache.model_version

    def start_session(self) -> None:
        """Call it when the feed becomes visible. The device syncs on a timer until `end_session`."""
        if not self._is_in_session:
            self._is_in_session = True
            self._feed.clear_displayed()
            self._feed.take_examples()
            self.dispatch(self.client.start_session)

    def end_session(self) -> None:
        """Call it when the feed is hidden. With consent, the device trains and queues one upload."""
        if self._is_in_session:
            self._is_in_session = False
            examples = self._feed.take_examples()
            self.dispatch(lambda: self.client.end_session(examples))

    def wait_for_slate(self, timeout_seconds: float) -> bool:
        """Block until the pool holds a slate, from storage or the network. Return False on timeout."""
        return self._has_slate.wait(timeout_seconds)

    def get_next_tiles(self, count: int) -> list[Tile]:
        """Return the best `count` tiles not yet returned in this session; fewer if the pool is exhausted.

        They reflect every event recorded so far, so ask only for the tiles that are about to appear.
        """
        if count < 0:
            raise ValueError(f"count must not be negative, got {count!r}")
        return self._feed.get_next_tiles(count)

    def record_tap(self, tile: Tile) -> None:
        self._feed.record_event(tile, EventKind.TAP)

    def record_skip(self, tile: Tile) -> None:
        self._feed.record_event(tile, EventKind.SKIP)

    def record_dwell(self, tile: Tile, dwell_ms: float) -> None:
        """Record how long `tile` held the shopper's attention. A short dwell counts as a skip."""
        if not 0 <= dwell_ms < math.inf:
            raise ValueError(f"dwell_ms must be finite and not negative, got {dwell_ms!r}")
        self._feed.record_event(tile, EventKind.DWELL, dwell_ms)

    def get_prefetch_urls(self) -> list[str]:
        """Return the pool's image URLs in server order. Fetching one on display reveals behaviour."""
        return list(dict.fromkeys(display.image for display in self._feed.pool.displays if display.image))

    def set_consent(self, has_consent: bool) -> None:
        """Withdrawal deletes queued uploads. Events from before a grant are never trained on."""
        if has_consent != self._has_consent:
            self._has_consent = has_consent
            self._feed.take_examples()
            if not has_consent:
                self.client.has_consent = False  # Stops sends even while the client's thread is busy.
            self.dispatch(lambda: self.client.set_consent(has_consent))

    def set_token(self, token: str) -> None:
        parse_token(token)  # Raises on the caller's thread.
        self.dispatch(lambda: self.client.set_token(token))

    def allow_background_upload(self) -> None:
        """Send queued uploads without a sync, for example whenever the app enters the background."""
        self.dispatch(self.client.allow_background_upload)

    def request_sync(self) -> None:
        """Sync once outside a session, for example from a periodic job. Never call it because of an event."""
        self.dispatch(self.client.request_sync)

    def notify_online(self) -> None:
        """Call it when the operating system reports that the network is back."""
        self.dispatch(self.client.notify_online)

    def _install_cache(self, cache: Cache) -> None:
        self._feed.install_cache(cache)
        if cache.slates:
            self._has_slate.set()

    def _encode_history(self) -> dict[str, bytes]:
        history, feature_space = self._feed.get_history()
        return {_HISTORY_KEY: encode_frame(_HistoryRecord(feature_space, encode_history(history)))}
