"""Commits that fail once their store group has been erased or restored. See journal/fencing.md.

A restore brings earlier values back, and an erased group lacks every key, so a comparison of values can
succeed on state that the writer never read. Each group therefore has a random incarnation, which a restore
replaces. A writer reads it before anything else, and makes every commit conditional on it. A recovery that
may have lost writes is a restore of what the store still holds.
"""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence

from splitrank.environment import get_random
from splitrank.errors import SplitRankError
from splitrank.runtime.authorization import check_authorization
from splitrank.store.interface import MAX_COMMIT_OPERATIONS, Store, StoreUnavailableError, get_prefix_range
from splitrank.store.stores import Stores
from splitrank.store.views import StoreView

INCARNATION_BYTES = 16
FENCE_PREFIX = "fence/"
INCARNATION_KEY = f"{FENCE_PREFIX}incarnation"
RESTORING_KEY = f"{FENCE_PREFIX}restoring"  # In the control group, until a restore publishes its version.
_RECOVERY_REQUIRED = b"recovery"  # The value of RESTORING_KEY in any group that may have lost writes.
_RESUME_REQUIRED = b"resume"  # Replaces it if the group has lost writes only if a survivor's disk is old.
# In the control group, from the start of a recovery's incarnation. It is deleted with RESTORING_KEY's prefix.
RECOVERY_PLAN_KEY = f"{RESTORING_KEY}/plan"
_STAGED_PREFIX = f"{RESTORING_KEY}/staged/"
# In the control group, for each shard in a log group: the incarnations of both groups at its first append.
_LOG_INCARNATION_PREFIX = f"{FENCE_PREFIX}shards/"


class FencedError(SplitRankError):
    """A restore or the loss of the store has invalidated an operation."""


class FencedStore(StoreView):
    """A view of `store` whose commits raise FencedError once `incarnation` has ended."""

    def __init__(self, store: Store, incarnation: bytes) -> None:
        super().__init__(store)
        self.incarnation = incarnation

    async def check_incarnation(self) -> None:
        if await self._store.get_value(INCARNATION_KEY) != self.incarnation:
            raise FencedError(
                "the store was erased or restored while this operation ran; "
                "check `splitrank status` before you repeat it"
            )

    async def commit(
        self,
        *,
        expected: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        deleted_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        check_authorization()  # A revocation fences the commands of its credential.
        expected = {**expected, INCARNATION_KEY: self.incarnation}
        if await self._store.commit(expected=expected, puts=puts, deleted_ranges=deleted_ranges):
            return True
        await self.check_incarnation()
        return False


async def _read_fence(store: Store) -> tuple[FencedStore, bool]:
    """Return the current incarnation, which is created if absent, and whether a restore is unfinished."""
    while INCARNATION_KEY not in (entries := dict(await store.get_range(*get_prefix_range(FENCE_PREFIX), 2))):
        await store.commit(
            expected={INCARNATION_KEY: None},
            puts={INCARNATION_KEY: get_random().randbytes(INCARNATION_BYTES)},
        )
    return FencedStore(store, entries[INCARNATION_KEY]), RESTORING_KEY in entries


async def fence_store(store: Store, *, allows_restore: bool = False) -> FencedStore:
    """Call this before the first read of an operation."""
    fenced_store, is_restoring = await _read_fence(store)
    if is_restoring and not allows_restore:
        raise FencedError(
            "a recovery is unfinished; wait until `splitrank store status` succeeds"
            if await is_recovery_pending(Stores((store,)))
            else "a restore is unfinished; wait for it, or repeat `splitrank store restore`"
        )
    return fenced_store


async def register_log_incarnation(control: Store, log_store: FencedStore, shard: int) -> None:
    """Raise if the log group of `shard` was erased within this epoch, because it would reuse receipts."""
    key, control = f"{_LOG_INCARNATION_PREFIX}{shard}", await fence_store(control)
    await log_store.check_incarnation()  # So no restore has ended it before `control` was fenced.
    incarnations = control.incarnation + log_store.incarnation
    while not ((value := await control.get_value(key)) or b"").startswith(control.incarnation):
        await control.commit(expected={key: value}, puts={key: incarnations})
    if value != incarnations:
        raise FencedError(f"the log group of shard {shard} has lost its data; see `splitrank store status`")


async def has_lost_log_incarnation(stores: Stores, shard: int) -> bool:
    value = await stores.control.get_value(f"{_LOG_INCARNATION_PREFIX}{shard}")
    return (
        value is not None
        and len(stores.groups) > 1  # Otherwise a node with a wrong `log_group_count` wrote it.
        and await stores.get_shard_store(shard).get_value(INCARNATION_KEY) != value[INCARNATION_BYTES:]
        and await stores.control.get_value(INCARNATION_KEY) == value[:INCARNATION_BYTES]
    )


async def stage_write(control: Store, key: str, value: bytes) -> None:
    """Make the commit that publishes a restore's version write `value` to `key` as well."""
    await control.commit(expected={}, puts={_STAGED_PREFIX + key: value})


async def read_staged_writes(control: Store) -> dict[str, bytes]:
    entries = await control.get_range(*get_prefix_range(_STAGED_PREFIX), MAX_COMMIT_OPERATIONS)
    return {key.removeprefix(_STAGED_PREFIX): value for key, value in entries}


async def require_recovery(store: Store, *, is_resume: bool = False) -> None:
    """Fence the writers of one group, and admit no others until a new epoch starts."""
    while True:
        value = await store.get_value(RESTORING_KEY) if is_resume else None
        new_value = _RESUME_REQUIRED if is_resume and value != _RECOVERY_REQUIRED else _RECOVERY_REQUIRED
        puts = {INCARNATION_KEY: get_random().randbytes(INCARNATION_BYTES), RESTORING_KEY: new_value}
        if await store.commit(expected={RESTORING_KEY: value} if is_resume else {}, puts=puts):
            return


async def delete_record_for_recovery(store: Store, key: str, value: bytes) -> bool:
    """Like `require_recovery`, and delete `key` in the same commit. Do nothing unless it has `value`."""
    puts = {INCARNATION_KEY: get_random().randbytes(INCARNATION_BYTES), RESTORING_KEY: _RECOVERY_REQUIRED}
    return await store.commit(expected={key: value}, puts=puts, deleted_ranges=[(key, f"{key}\0")])


async def is_recovery_required(store: Store) -> bool:
    return await store.get_value(RESTORING_KEY) in (_RECOVERY_REQUIRED, _RESUME_REQUIRED)


async def has_accepted_loss(stores: Stores) -> bool:
    """Return whether a group awaits the epoch of a recovery that is not a resume."""
    return _RECOVERY_REQUIRED in [await store.get_value(RESTORING_KEY) for store in stores.groups]


async def is_recovery_pending(stores: Stores) -> bool:
    for store in stores.groups:
        if await is_recovery_required(store):
            return True
    return await stores.control.get_value(RECOVERY_PLAN_KEY) is not None  # Written before those are cleared.


async def fence_log_groups(stores: Stores) -> None:
    """Stop the available log groups if the control group may have lost the base versions of their uploads."""

    async def fence_group(store: Store) -> None:
        with contextlib.suppress(FencedError, StoreUnavailableError):
            fenced_store = await fence_store(store)
            if await is_recovery_required(stores.control):  # So `fenced_store` predates the new epoch.
                is_resume = not await has_accepted_loss(Stores((stores.control,)))
                await require_recovery(fenced_store, is_resume=is_resume)

    if stores.groups[1:] and await is_recovery_required(stores.control):
        await asyncio.gather(*map(fence_group, stores.groups[1:]))


async def start_incarnation(
    stores: Stores,
    expected: Mapping[str, bytes | None],
    recovery_plan: bytes | None = None,
    deleted_key: str = RECOVERY_PLAN_KEY,
) -> Stores | None:
    """Fence every other writer, earlier restores included, unless the control group differs from `expected`.

    No new operation starts until the caller deletes RESTORING_KEY.
    """
    incarnation = get_random().randbytes(INCARNATION_BYTES)
    puts = {INCARNATION_KEY: incarnation}
    control, _ = await _read_fence(stores.control)
    if not await control.commit(
        expected=expected,
        puts=puts | {RESTORING_KEY: b""} | ({RECOVERY_PLAN_KEY: recovery_plan} if recovery_plan else {}),
        deleted_ranges=[(deleted_key, f"{deleted_key}\0")],
    ):
        return None
    control = FencedStore(stores.control, incarnation)
    for store in stores.groups[1:]:
        while True:
            # A later restore takes the control group first, so a value read before this check is not its own.
            previous, _ = await _read_fence(store)
            await control.check_incarnation()
            if await store.commit(
                expected={INCARNATION_KEY: previous.incarnation},
                puts=puts,
                deleted_ranges=[get_prefix_range(RESTORING_KEY)],
            ):
                break
    return Stores(tuple(FencedStore(store, incarnation) for store in stores.groups))
