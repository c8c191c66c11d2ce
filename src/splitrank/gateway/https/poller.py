"""Readiness polling of device sockets, apart from the event loop's own."""

import contextlib
import select
import selectors
import sys

READABLE, WRITABLE = select.POLLIN, select.POLLOUT  # epoll uses the same values.
_SELECTOR_EVENTS = {READABLE: selectors.EVENT_READ, WRITABLE: selectors.EVENT_WRITE}


class SelectorPoller:
    """The part of `select.epoll` that the server uses, for systems that lack it."""

    def __init__(self) -> None:
        self._selector = selectors.DefaultSelector()
        self.fileno = self._selector.fileno
        self.unregister = self._selector.unregister
        self.close = self._selector.close

    def register(self, descriptor: int, events: int) -> None:
        with contextlib.suppress(KeyError):
            self.unregister(descriptor)  # The entry of a closed socket that had this descriptor.
        self._selector.register(descriptor, _SELECTOR_EVENTS[events])

    modify = register

    def poll(self, timeout: float, max_event_count: int) -> list[tuple[int, int]]:
        """Return every event: a selector would return the same first `max_event_count` each time."""
        return [(key.fd, events) for key, events in self._selector.select(timeout)]


if sys.platform == "linux":
    Poller = select.epoll
else:
    Poller = SelectorPoller
