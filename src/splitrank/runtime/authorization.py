"""The repeated check of an admin request's credential, for code that is about to commit on its behalf."""

import contextlib
from collections.abc import Awaitable, Callable, Iterator
from contextvars import ContextVar
from typing import NamedTuple

from splitrank.errors import SplitRankError


class RevokedCredentialError(SplitRankError):
    """The credential of the current request was revoked or suspended after the request began."""


class Authorization(NamedTuple):
    secret: str  # It identifies the credential, whose name can be used again after a revocation.
    is_valid: Callable[[], bool]
    refresh_credentials: Callable[[], Awaitable[object]]


current_authorization: ContextVar[Authorization | None] = ContextVar("current_authorization", default=None)


def check_authorization() -> None:
    """Raise RevokedCredentialError according to this process's memory. Commands have no credential."""
    if (authorization := current_authorization.get()) and not authorization.is_valid():
        raise RevokedCredentialError("the credential was revoked during this request")


@contextlib.contextmanager
def clear_authorization() -> Iterator[None]:
    """The block's commits are the node's own, so a revocation does not stop them."""
    token = current_authorization.set(None)
    try:
        yield
    finally:
        current_authorization.reset(token)
