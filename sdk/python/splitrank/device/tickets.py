"""The tickets that let a device send datagrams. See docs/contributor/datagrams.md."""

from collections.abc import Sequence
from typing import NamedTuple

from splitrank.device.clock import Clock
from splitrank.protocol.datagrams import MAX_TICKET_COUNT, Ticket
from splitrank.protocol.framing import Message

TICKETS_KEY = "tickets"
_LIFETIME_SECONDS = 7 * 86400


class HeldTicket(NamedTuple):
    ticket: Ticket
    unix_time: float  # Of its arrival.


class TicketsRecord(Message, frozen=True):
    device_id: bytes
    tickets: tuple[HeldTicket, ...] = ()


class TicketStore:
    """A ticket is exposed once it has been sent. Only unexposed ones are stored or outlive a session or a
    network, so that an observer cannot link two of those.
    """

    __slots__ = ("_clock", "_device_id", "_exposed", "_tickets")

    def __init__(self, clock: Clock, record: TicketsRecord | None = None) -> None:
        self._clock = clock
        self._device_id = record.device_id if record else b""
        self._tickets = list(record.tickets if record else ())  # Oldest first.
        self._exposed: list[HeldTicket] = []

    def get_record(self) -> TicketsRecord:
        return TicketsRecord(self._device_id, tuple(self._list_unexposed()))

    def set_device_id(self, device_id: bytes) -> None:
        if device_id != self._device_id:
            self._device_id, self._tickets = device_id, []

    def get_age_seconds(self, held: HeldTicket) -> float:
        return (self._clock.get_unix_time() - held.unix_time) / self._clock.time_scale

    def has_ticket(self) -> bool:
        """Delete the expired tickets, and return whether any is left."""
        self._tickets = [each for each in self._tickets if self.get_age_seconds(each) < _LIFETIME_SECONDS]
        return bool(self._tickets)

    def has_exposed(self) -> bool:
        return len(self._list_unexposed()) < len(self._tickets)

    def count_missing(self) -> int:
        return MAX_TICKET_COUNT - len(self._list_unexposed())

    def expose_ticket(self, *, is_newest: bool) -> HeldTicket:
        held = self._tickets[-1 if is_newest else 0]
        self._exposed = [each for each in self._tickets if each in self._exposed or each == held]
        return held

    def add_tickets(self, tickets: Sequence[Ticket], answered: HeldTicket | None = None) -> None:
        added = [HeldTicket(ticket, float(self._clock.get_unix_time())) for ticket in tickets]
        kept = [each for each in (self._list_unexposed() if added else self._tickets) if each != answered]
        self._tickets = (kept + added)[-MAX_TICKET_COUNT:]

    def delete_exposed(self) -> None:
        self._tickets = self._list_unexposed()

    def _list_unexposed(self) -> list[HeldTicket]:
        return [each for each in self._tickets if each not in self._exposed]
