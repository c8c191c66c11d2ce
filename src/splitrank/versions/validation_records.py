"""Validation sets in the store. Earlier ones are kept for audits."""

import asyncio
from functools import lru_cache

from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.environment import get_unix_time
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import Message
from splitrank.store.interface import MAX_COMMIT_BYTES, Store
from splitrank.store.prepared_commits import commit_after_prepared
from splitrank.store.quota import wait_for_space
from splitrank.versions.validation_set import RegionalValidationSet, ValidationSet, Validator

_HEAD_KEY = "validation/head"
_SET_PREFIX = "validation/sets/"
_PART_BYTES = MAX_COMMIT_BYTES // 2
_RETAINED_SET_COUNT = 8
_LOAD_TIMEOUT_SECONDS = 20.0


class ValidationHead(Message, frozen=True):
    number: int = 0
    set_name: str = ""  # Empty if the catalog has too few held-out sequences.
    feature_space: bytes = b""
    # An import at this catalog revision or a later one outdates the set. Release 0.3.0 stored the revision of
    # the set's own import, so its sets, which may be copies of an unfinished import, are replaced.
    held_out_revision: int = 0
    created_at: float = 0.0


async def read_head_and_condition(store: Store) -> tuple[ValidationHead, dict[str, bytes | None]]:
    """Return the head, and a commit condition that holds until it is replaced."""
    value = await store.get_value(_HEAD_KEY)
    return ValidationHead() if value is None else decode_versioned(value, ValidationHead), {_HEAD_KEY: value}


async def read_validation_head(store: Store) -> ValidationHead:
    return (await read_head_and_condition(store))[0]


async def save_validation_set(
    store: Store,
    validation_set: ValidationSet | None,
    feature_space: bytes,
    held_out_revision: int,
    replaced_number: int | None = None,
) -> None:
    """Make `validation_set` the one for later versions, unless one was saved after `replaced_number`."""
    head, condition = await read_head_and_condition(store)
    if replaced_number not in (None, head.number):
        return
    number, name = head.number + 1, ""
    if validation_set:
        encoded = encode_versioned(validation_set)
        name = f"{number:010}-{compute_digest(encoded).hex()}"
        await wait_for_space(store, len(encoded))
        for offset in range(0, len(encoded), _PART_BYTES):
            part = encoded[offset : offset + _PART_BYTES]
            await store.commit(expected={}, puts={f"{_SET_PREFIX}{name}/{offset}": part})
    head = ValidationHead(number, name, feature_space, held_out_revision, get_unix_time())
    await commit_after_prepared(
        store,
        expected=condition,
        puts={_HEAD_KEY: encode_versioned(head)},
        deleted_ranges=[(_SET_PREFIX, f"{_SET_PREFIX}{max(number + 1 - _RETAINED_SET_COUNT, 0):010}")],
    )


@lru_cache(1)
def _build_validator(encoded: bytes, set_name: str) -> Validator:
    return Validator(decode_versioned(encoded, RegionalValidationSet), set_name)


async def load_validator(store: Store, set_name: str) -> Validator | None:
    """Return None if the store no longer has the set."""
    buffer = bytearray()
    while part := await store.get_value(f"{_SET_PREFIX}{set_name}/{len(buffer)}"):
        buffer += part
    encoded = bytes(buffer)
    if not set_name.endswith(compute_digest(encoded).hex()):
        return None
    return await asyncio.to_thread(_build_validator, encoded, set_name)


class BackgroundValidatorLoader:
    """Lets folds continue while a new set's validator is built, which takes minutes on saturated cores."""

    def __init__(self) -> None:
        self._set_name = ""
        self._task: asyncio.Task[Validator | None] | None = None

    async def load_validator(self, store: Store, set_name: str) -> Validator | None:
        """Also return None if the load takes over 20 s. It continues, and a later call has its result."""
        if self._task is None or set_name != self._set_name:
            self.close()
            self._set_name, self._task = set_name, asyncio.create_task(load_validator(store, set_name))
            await asyncio.wait([self._task], timeout=_LOAD_TIMEOUT_SECONDS)
        if not self._task.done():
            return None
        task, self._task = self._task, None
        return task.result()

    def close(self) -> None:
        if self._task and not self._task.cancel():
            self._task.exception()  # Otherwise asyncio logs a failure as never retrieved.
