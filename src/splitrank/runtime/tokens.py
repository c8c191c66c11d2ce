"""Device tokens, with the clock and the randomness of the current Environment."""

from typing import Any

from splitrank.environment import get_environment, get_random, get_unix_time
from splitrank.protocol import tokens


def issue_token(token_keys: tokens.TokenKeys, device: str, **claims: Any) -> str:
    """A node that starts alone may have a clock that is behind, and must not issue an expired token."""
    unix_time = max(get_unix_time(), get_environment().correction.min_unix_time)
    return tokens.issue_token(
        token_keys, device, get_unix_time=lambda: unix_time, draw_bytes=get_random().randbytes, **claims
    )
