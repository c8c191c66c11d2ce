"""The responses that await sending. They stay in a ring, from which missing parts are repeated."""

from typing import Annotated, TypeAlias

import numpy as np

from splitrank.compilation import kernel
from splitrank.compilation.memory import INT64, SPAN, UINT8, Fields, Record, define_record, view_array
from splitrank.compilation.sockets import ROUTE, decode_route
from splitrank.gateway.datagram.wire import MAX_RESPONSE_SIZE
from splitrank.gateway.jobs import MAX_JOB_COUNT
from splitrank.protocol.datagrams import MAX_DATAGRAM_BYTES

RING_BYTES = 16 << 20

# A transmission is consecutive datagrams, of which all but the last have MAX_DATAGRAM_BYTES.
OUTBOX = define_record(
    "transmission_count",
    "position",  # Of the next transmission. It counts all bytes, and exceeds the ring's length.
    ring=SPAN,
    routes=SPAN,  # By transmission, like the next two.
    offsets=(INT64, MAX_JOB_COUNT),
    sizes=(INT64, MAX_JOB_COUNT),
)
OutboxFields: TypeAlias = Annotated[Fields, OUTBOX]


@kernel
def start_transmission(outbox: OutboxFields) -> int:
    """Return an offset in the ring with room for any response."""
    room = outbox.ring.length - outbox.position % outbox.ring.length
    if room < MAX_RESPONSE_SIZE:
        outbox.position += room
    return int(outbox.position % outbox.ring.length)


@kernel
def finish_transmission(outbox: OutboxFields, route: Fields, size: int) -> None:
    """Nothing is sent before this call, so an exception leaks no plaintext."""
    index = outbox.transmission_count
    view_array(outbox.routes, ROUTE)[index] = route
    outbox.offsets[index], outbox.sizes[index] = outbox.position % outbox.ring.length, size
    outbox.position += size
    outbox.transmission_count += 1


@kernel
def is_position_kept(outbox: OutboxFields, position: int) -> bool:
    """Return whether the transmission at `position` is intact, and outlasts the one that is started."""
    return bool(outbox.position + MAX_RESPONSE_SIZE - position <= outbox.ring.length)


class Outbox:
    """Owns the `record` that the kernels take as `outbox`. A sender empties it."""

    def __init__(self) -> None:
        self._ring, self._routes = np.zeros(RING_BYTES, UINT8), np.zeros(MAX_JOB_COUNT, ROUTE)
        self.record = Record(OUTBOX, ring=self._ring, routes=self._routes)
        self._transmission_count = self.record.view_field("transmission_count")

    def take_transmissions(self) -> int:
        """Return their number. They are valid until the next one is written."""
        count, self._transmission_count[0] = self._transmission_count[0], 0
        return int(count)

    def take_datagrams(self) -> list[tuple[bytes, tuple[str, int]]]:
        """Return each with its address, for a network without Linux's sockets."""
        fields, datagrams = self.record.fields, []
        for index in range(self.take_transmissions()):
            address = decode_route(self._routes[index])
            content = self._ring[fields["offsets"][index] :][: fields["sizes"][index]].tobytes()
            starts = range(0, len(content), MAX_DATAGRAM_BYTES)
            datagrams += [(content[start : start + MAX_DATAGRAM_BYTES], address) for start in starts]
        return datagrams
