"""Device tokens, with the clock and the randomness of the current Environment."""

from typing import Any

from splitrank.environment import get_random, get_unix_time
from splitrank.protocol import tokens


def issue_token(token_keys: tokens.TokenKeys, device: str, **claims: Any) -> str:
    return tokens.issue_token(
        token_keys, device, get_unix_time=get_unix_time, draw_bytes=get_random().randbytes, **claims
    )
