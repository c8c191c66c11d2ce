"""A commit in two steps, for a version. See journal/confirmed-exposure.md.

A recovery can keep an entry that a leader never committed, and that the lost disks had replaced. So the
writes are first stored under one key, which no reader follows. Once that is committed, every writer applies
exactly those writes before any other that could conflict. A surviving second step therefore has no rival.
"""

from collections.abc import Mapping, Sequence

import msgspec

from splitrank.environment import get_random
from splitrank.store.fencing import RESTORING_KEY, fence_store
from splitrank.store.interface import Store, get_prefix_range

_NONCE_KEY = "versions/prepared"  # Compared in place of the writes, which may take most of a commit's bytes.
_WRITES_KEY = f"{_NONCE_KEY}/writes"
_KEY_RANGE = get_prefix_range(_NONCE_KEY)


class _PreparedCommit(msgspec.Struct, frozen=True):
    expected: dict[str, bytes | None]
    puts: dict[str, bytes]
    deleted_ranges: list[tuple[str, str]]


async def _apply_commit(store: Store, nonce: bytes, commit: _PreparedCommit) -> bool:
    """Return whether this call applied it. Otherwise another call has, or it is discarded.

    Only a recovery, a restore or an earlier release changes a compared key between the two steps.
    """
    if await store.commit(
        expected={**commit.expected, _NONCE_KEY: nonce},
        puts=commit.puts,
        deleted_ranges=[*commit.deleted_ranges, _KEY_RANGE],
    ):
        return True
    await store.commit(expected={_NONCE_KEY: nonce}, puts={}, deleted_ranges=[_KEY_RANGE])
    return False


async def finish_prepared_commit(store: Store) -> None:
    """Apply or discard the prepared commit of any writer, if there is one."""
    if entries := dict(await store.get_range(*_KEY_RANGE, 2)):
        commit = msgspec.msgpack.decode(entries[_WRITES_KEY], type=_PreparedCommit)
        await _apply_commit(store, entries[_NONCE_KEY], commit)


async def commit_after_prepared(
    store: Store,
    *,
    expected: Mapping[str, bytes | None],
    puts: Mapping[str, bytes],
    deleted_ranges: Sequence[tuple[str, str]] = (),
) -> bool:
    """`Store.commit` for every writer of a key that `commit_in_two_steps` may compare."""
    while not await store.commit(
        expected={**expected, _NONCE_KEY: None}, puts=puts, deleted_ranges=deleted_ranges
    ):
        await finish_prepared_commit(store)
        if not await store.commit(expected=expected, puts={}):
            return False
    return True


async def commit_in_two_steps(
    store: Store,
    *,
    expected: Mapping[str, bytes | None],
    puts: Mapping[str, bytes],
    deleted_ranges: Sequence[tuple[str, str]],
    immutable_key: str,
) -> bool:
    """Like `Store.commit`. The value of `immutable_key` in `puts` shows whether another writer applied it."""
    commit = _PreparedCommit({**expected, RESTORING_KEY: None}, dict(puts), list(deleted_ranges))
    nonce = get_random().randbytes(16)
    prepared_puts = {_NONCE_KEY: nonce, _WRITES_KEY: msgspec.msgpack.encode(commit)}
    if not await commit_after_prepared(store, expected=commit.expected, puts=prepared_puts):
        await fence_store(store)  # Raises during a restore, which no repetition would pass.
        return False
    if await _apply_commit(store, nonce, commit):
        return True
    return await store.get_value(immutable_key) == puts[immutable_key]
