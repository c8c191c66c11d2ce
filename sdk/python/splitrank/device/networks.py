"""What a device remembers about its networks: the round trip, and whether they pass UDP and the retry URL."""

from collections.abc import Mapping
from enum import StrEnum
from typing import NamedTuple

from msgspec.structs import replace

from splitrank.device.clock import Clock
from splitrank.protocol.framing import Message, ProtocolError, decode_frame

NETWORKS_KEY = "networks"

_MAX_NETWORK_COUNT = 8
_DEFAULT_ROUND_TRIP_SECONDS = 0.25
_WORKING_SECONDS = 2 * 86400
_MIN_BLOCKED_SECONDS = 300
_MAX_BLOCKED_SECONDS = 86400
_FIRST_CHECK_DELAY_SECONDS = 3600  # An installation that is used only once costs no handshake.
_CHECK_INTERVAL_SECONDS = 86400


class UdpStatus(StrEnum):
    UNKNOWN = "unknown"
    WORKING = "working"
    BLOCKED = "blocked"


class _Observation(NamedTuple):
    network_name: str
    unix_time: float
    blocked_seconds: int  # 0 if a datagram was answered.


class NetworksRecord(Message, frozen=True):
    round_trip_seconds: float | None = None
    observations: tuple[_Observation, ...] = ()  # The latest of each network, oldest first.
    is_retry_url_verified: bool = False
    retry_check_unix_time: float | None = None  # Until then, an unverified retry URL is not checked.


class _Release4NetworksRecord(Message, frozen=True):
    round_trip_seconds: float | None
    observations: tuple[_Observation, ...]


def is_written_by_release_0_4(records: Mapping[str, bytes]) -> bool:
    """Return whether that release made the latest commit. Every commit of a client replaces this record."""
    try:
        decode_frame(records.get(NETWORKS_KEY, b""), _Release4NetworksRecord)
    except ProtocolError:
        return False
    return True


class NetworkHistory:
    __slots__ = ("_clock", "current_name", "record")

    def __init__(self, clock: Clock, record: NetworksRecord | None = None) -> None:
        self._clock = clock
        self.record = record or NetworksRecord()
        if self.record.retry_check_unix_time is None:
            self.postpone_retry_check(_FIRST_CHECK_DELAY_SECONDS)
        self.current_name = self.record.observations[-1].network_name if self.record.observations else ""

    def get_round_trip_seconds(self) -> float:
        seconds = self.record.round_trip_seconds
        return _DEFAULT_ROUND_TRIP_SECONDS if seconds is None else seconds

    def add_round_trip(self, seconds: float) -> None:
        if self.record.round_trip_seconds is not None:
            seconds = (self.record.round_trip_seconds + seconds) / 2
        self.record = replace(self.record, round_trip_seconds=float(seconds))

    def get_status(self) -> UdpStatus:
        if latest := self._find_observation():
            age_seconds = self._clock.get_unix_time() - latest.unix_time
            if abs(age_seconds) < (latest.blocked_seconds or _WORKING_SECONDS):
                return UdpStatus.BLOCKED if latest.blocked_seconds else UdpStatus.WORKING
        return UdpStatus.UNKNOWN

    def record_answer(self) -> None:
        self._add_observation(0)

    def record_blocking(self) -> None:
        """Packet loss can explain one successful probe, so the period starts short and then grows."""
        previous_seconds = latest.blocked_seconds if (latest := self._find_observation()) else 0
        self._add_observation(min(8 * previous_seconds or _MIN_BLOCKED_SECONDS, _MAX_BLOCKED_SECONDS))

    def clear_status(self) -> None:
        others = tuple(each for each in self.record.observations if each.network_name != self.current_name)
        self.record = replace(self.record, observations=others)

    def set_retry_url_verified(self, is_verified: bool) -> None:
        self.record = replace(self.record, is_retry_url_verified=is_verified)

    def is_retry_check_due(self, *, is_upload: bool) -> bool:
        """A sync checks the retry URL only if no upload has done so for a day."""
        seconds = self._clock.get_unix_time() - (self.record.retry_check_unix_time or 0)
        is_clock_set_back = seconds < -2 * _CHECK_INTERVAL_SECONDS
        is_due = is_clock_set_back or seconds >= (0 if is_upload else _CHECK_INTERVAL_SECONDS)
        return is_due and not self.record.is_retry_url_verified

    def postpone_retry_check(self, seconds: float = _CHECK_INTERVAL_SECONDS) -> None:
        self.record = replace(self.record, retry_check_unix_time=float(self._clock.get_unix_time() + seconds))

    def _find_observation(self) -> _Observation | None:
        return next((each for each in self.record.observations if each[0] == self.current_name), None)

    def _add_observation(self, blocked_seconds: int) -> None:
        self.clear_status()
        others = self.record.observations
        added = _Observation(self.current_name, float(self._clock.get_unix_time()), blocked_seconds)
        self.record = replace(self.record, observations=(*others, added)[-_MAX_NETWORK_COUNT:])
