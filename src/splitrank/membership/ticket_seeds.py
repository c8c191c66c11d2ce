"""The seeds of the keys that seal devices' tickets. Store nodes rotate them, and gateways read them."""

from collections.abc import Callable

from msgspec.structs import replace

from splitrank.environment import get_random, get_unix_time
from splitrank.protocol.framing import Message, decode_frame, encode_frame
from splitrank.store.interface import Store

TICKET_SEEDS_KEY = "tickets/seeds-1"  # It ends with the record's format. A backup must omit it.
ROTATION_SECONDS = 86400
KEPT_SEED_COUNT = 9
_PROPAGATION_SECONDS = 600


class TicketSeed(Message, frozen=True):
    seed_id: int  # 16 bits.
    creation_time: float
    secret: bytes


class TicketSeeds(Message, frozen=True):
    seeds: tuple[TicketSeed, ...]  # Oldest first.


def decode_seeds(value: bytes | None) -> tuple[TicketSeed, ...]:
    return decode_frame(value, TicketSeeds).seeds if value else ()


def select_active_seed(seeds: tuple[TicketSeed, ...], unix_time: float) -> TicketSeed:
    """Return the newest seed that every gateway has had time to read."""
    propagated = (seed for seed in reversed(seeds) if seed.creation_time + _PROPAGATION_SECONDS < unix_time)
    return next(propagated, seeds[0])


async def rotate_ticket_seeds(
    store: Store, get_majority_time: Callable[[], float | None] = get_unix_time
) -> None:
    """Add a seed if one is due. Each displaces only the oldest, so a wrong clock cannot end all tickets."""
    value = await store.get_value(TICKET_SEEDS_KEY)
    now = (majority_time := get_majority_time()) or get_unix_time()
    seeds = stored_seeds = decode_seeds(value)
    # A seed from the future would stop the rotation. Without a majority, two nodes would undo each other.
    if majority_time and seeds and seeds[-1].creation_time > now + _PROPAGATION_SECONDS:
        seeds = tuple(replace(each, creation_time=min(each.creation_time, now)) for each in seeds)
    if not seeds or now >= seeds[-1].creation_time + ROTATION_SECONDS:
        seed = TicketSeed((seeds[-1].seed_id + 1) % 2**16 if seeds else 0, now, get_random().randbytes(32))
        seeds = (*seeds, seed)[-KEPT_SEED_COUNT:]
    if seeds != stored_seeds:
        rotated = encode_frame(TicketSeeds(seeds))
        await store.commit(expected={TICKET_SEEDS_KEY: value}, puts={TICKET_SEEDS_KEY: rotated})
