"""The tokens that the load generators send, and the checks on what they get back."""

from random import Random

import numpy as np

from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import split_frame
from splitrank.protocol.groups import decode_groups
from splitrank.protocol.messages import OutcomeStatus, SyncRequest, SyncResponse
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import TokenKeys, issue_token

MIN_SLATE_ITEM_COUNT = 300
_FIRST_ITEM_ID = 10_000_000  # Of the synthetic catalog.
_NO_ORDERS_FRACTION = 0.4


class WrongAnswerError(Exception):
    """A response that breaks a promise."""


def draw_token(token_keys: TokenKeys, rng: Random, item_count: int) -> bytes:
    """Return the token of a new device with 0 to 5 orders. Item frequency follows Zipf's law, exponent 1."""
    order_count = 0 if rng.random() < _NO_ORDERS_FRACTION else rng.randint(1, 5)
    orders = [str(_FIRST_ITEM_ID + int(item_count ** rng.random()) - 1) for _ in range(order_count)]
    return parse_token(issue_token(token_keys, rng.randbytes(16).hex(), recent_orders=orders))


def verify_sync_response(request: SyncRequest, body: bytes) -> SyncResponse:
    """Check the checksums, tags, version order, slate size and outcomes, and return the response."""
    response, trailer = split_frame(body, SyncResponse)
    model = response.model
    has_new_space = response.feature_space != request.feature_space
    if response.model_version < request.model_version or response.catalog_revision < request.catalog_revision:
        raise WrongAnswerError("the response is older than the device's state")
    if model is None:
        if has_new_space or response.model_version != request.model_version:
            raise WrongAnswerError("the response lacks the new model")
    elif (model.version, model.feature_space, model.weights_digest) != (
        response.model_version,
        response.feature_space,
        compute_digest(model.weights),
    ):
        raise WrongAnswerError("the model does not match the slate")
    if response.group_scores or response.changes.replace_pool or has_new_space:
        groups = decode_groups(response.feature_space, trailer, len(response.group_scores))
        item_numbers = np.sort(groups.items["item_number"])
        if 1 + np.count_nonzero(item_numbers[1:] != item_numbers[:-1]) < MIN_SLATE_ITEM_COUNT:
            raise WrongAnswerError(f"the slate has fewer than {MIN_SLATE_ITEM_COUNT} distinct items")
    if len(response.outcomes) != len(request.receipts) or any(
        outcome.status in (OutcomeStatus.LOST, OutcomeStatus.INVALID_RECEIPT) for outcome in response.outcomes
    ):
        raise WrongAnswerError("an acknowledged upload has no valid outcome")
    return response
