"""The candidate pool: the most recent slates, kept in their wire form."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.framing import ProtocolError, split_frame
from splitrank.protocol.groups import DecodedGroups, decode_groups
from splitrank.protocol.messages import CatalogChanges, PriceChange, SyncResponse

MAX_SLATE_COUNT = 3
MAX_SLATE_GROUP_COUNT = 64
MAX_SLATE_ITEM_COUNT = 2048


@dataclass(frozen=True, slots=True, eq=False)
class Slate:
    """One sync response with groups, and the catalog changes to its items that arrived later."""

    sequence: int  # The device's slate counter after installing it.
    body: bytes
    item_numbers: NDArray[np.uint32]
    evicted_item_numbers: tuple[int, ...]
    price_changes: tuple[PriceChange, ...]


def decode_sync_response(body: bytes) -> tuple[SyncResponse, DecodedGroups]:
    """Verify every checksum of a sync response, and that its groups carry its feature space tag."""
    response, encoded_groups = split_frame(body, SyncResponse)
    if len(response.changes.evicted_item_numbers) % 4:
        raise ProtocolError("the length of evicted_item_numbers must be a multiple of 4")
    if len(response.group_scores) > MAX_SLATE_GROUP_COUNT:
        raise ProtocolError(
            f"a slate has at most {MAX_SLATE_GROUP_COUNT} groups, got {len(response.group_scores)}"
        )
    groups = decode_groups(response.feature_space, encoded_groups, len(response.group_scores))
    if len(groups.items) > MAX_SLATE_ITEM_COUNT:
        raise ProtocolError(f"a slate has at most {MAX_SLATE_ITEM_COUNT} items, got {len(groups.items)}")
    return response, groups


def create_slate(
    sequence: int,
    body: bytes,
    groups: DecodedGroups,
    evicted_item_numbers: tuple[int, ...] = (),
    price_changes: tuple[PriceChange, ...] = (),
) -> Slate:
    return Slate(sequence, body, groups.items["item_number"].copy(), evicted_item_numbers, price_changes)


def apply_catalog_changes(slates: Sequence[Slate], changes: CatalogChanges) -> tuple[Slate, ...]:
    """Return `slates` with the changes that concern their items, so that a slate's overlay stays bounded."""
    if changes.replace_pool:
        return ()
    if not changes.evicted_item_numbers and not changes.price_changes:
        return tuple(slates)
    evicted = set(np.frombuffer(changes.evicted_item_numbers, "<u4").tolist())
    prices = {change.item_number: change for change in changes.price_changes}
    changed_slates = []
    for slate in slates:
        item_numbers = slate.item_numbers.tolist()
        slate_prices = {change.item_number: change for change in slate.price_changes}
        slate_prices.update((number, prices[number]) for number in prices.keys() & item_numbers)
        slate_evicted = evicted.intersection(item_numbers).union(slate.evicted_item_numbers)
        changed_slates.append(
            replace(
                slate,
                evicted_item_numbers=tuple(sorted(slate_evicted)),
                price_changes=tuple(slate_prices.values()),
            )
        )
    return tuple(changed_slates)
