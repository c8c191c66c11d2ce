"""The check of an admin request's credential against the store."""

from splitrank.runtime.authorization import check_authorization, current_authorization


async def confirm_authorization() -> None:
    """Like `check_authorization`, with every revocation that the store has committed."""
    if authorization := current_authorization.get():
        await authorization.refresh_credentials()
    check_authorization()
