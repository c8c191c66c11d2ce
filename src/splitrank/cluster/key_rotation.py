"""Rotation of token keys in three steps, so that no gateway meets a token whose key it lacks."""

import fcntl
from collections.abc import Callable
from pathlib import Path

import msgspec

from splitrank.environment import get_random
from splitrank.errors import SplitRankError
from splitrank.protocol.tokens import TokenKeys
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import KEY_ID_COUNT, SecretFiles, load_token_keys


def _get_next_key_id(token_keys: TokenKeys) -> int:
    return (token_keys.active_key_id + 1) % KEY_ID_COUNT


def add_key(token_keys: TokenKeys) -> TokenKeys:
    """Add the next key without issuing under it. It replaces a key that was added but not activated.

    That key has no tokens, and may have leaked together with the active one.
    """
    if len(token_keys.keys) >= KEY_ID_COUNT - 1:
        raise SplitRankError(f"{len(token_keys.keys)} keys are in use; run `splitrank keys retire` first")
    keys = {**token_keys.keys, _get_next_key_id(token_keys): get_random().randbytes(32)}
    return TokenKeys(token_keys.active_key_id, keys)


def activate_key(token_keys: TokenKeys) -> TokenKeys:
    key_id = _get_next_key_id(token_keys)
    if key_id not in token_keys.keys:
        raise SplitRankError(
            f"there is no key after key {token_keys.active_key_id}; run `splitrank keys add`"
        )
    return TokenKeys(key_id, token_keys.keys)


def retire_keys(token_keys: TokenKeys) -> TokenKeys:
    """Drop the keys that precede the active one, which invalidates their tokens."""
    kept_ids = {token_keys.active_key_id, _get_next_key_id(token_keys)} & token_keys.keys.keys()
    return TokenKeys(token_keys.active_key_id, {key_id: token_keys.keys[key_id] for key_id in kept_ids})


def update_key_files(
    directory: Path, update: Callable[[TokenKeys], TokenKeys]
) -> tuple[TokenKeys, list[Path]]:
    """Apply `update` to the first node's keys in `directory`, and write the result for every node.

    The first node is written last, so an interrupted step can be repeated.
    """
    paths = [SecretFiles(path).token_keys for path in sorted(directory.glob("*/secrets"))]
    if not paths:
        raise SplitRankError(f"{directory} holds no cluster; pass the directory of `cluster init` or `up`")
    with (directory / "keys.lock").open("w") as lock_file:
        try:
            # Without the lock, a suspended step would later overwrite the keys of the steps that followed it.
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise SplitRankError(
                f"another `splitrank keys` command is running on {directory}; wait for it, or end it"
            ) from None
        token_keys = update(load_token_keys(paths[0]))
        for path in reversed(paths):
            write_atomically(path, msgspec.json.encode(token_keys))
    return token_keys, paths
