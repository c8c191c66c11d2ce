"""The kernel verifies tokens like the SDK's TokenVerifier."""

from collections import Counter
from random import Random

import pytest

from fixtures.kernels import verify_token
from fixtures.seeds import list_seeds
from splitrank.candidates.layout import Status
from splitrank.gateway.authentication import Authenticator
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.refusals import RefusalError
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import TokenKeys, TokenVerifier, issue_token


def draw_token(rng, keys, unix_time):
    code = rng.choice(({}, {"experiment_unit": f"unit-{rng.random()}"}, {"arm": f"test/{rng.randrange(99)}"}))
    token = issue_token(
        TokenKeys(rng.choice(list(keys)), keys),
        f"device-{rng.randrange(100)}",
        region=rng.choice(("", "DE", "ELEVENBYTES", "É")),
        recent_orders=[str(rng.random()) for _ in range(rng.randrange(10))],
        segment=rng.choice(("", f"segment-{rng.random()}")),
        lifetime_seconds=rng.choice((9, 10, 11, 1000, 1000)),
        get_unix_time=lambda: unix_time - 10,
        draw_bytes=rng.randbytes,
        **code,
    )
    content = bytearray(parse_token(token))
    if rng.random() < 0.2:
        content[rng.randrange(len(content))] ^= 1 << rng.randrange(8)
    if rng.random() < 0.05:
        content = (content + b"\0")[: rng.choice((0, 1, len(content) - 1, len(content) + 1))]
    return bytes(content)


@pytest.mark.parametrize("seed", list_seeds(4))
def test_kernel_agrees_with_the_verifier(seed):
    rng, statuses = Random(seed), Counter()
    keys, unix_time = (
        {key_id: rng.randbytes(32) for key_id in (0, 1, 128, 255)},
        (1_800_000_000, 2**32 - 2000)[seed % 2],
    )
    authenticator = Authenticator(TokenKeys(0, keys))
    for _ in range(4):
        accepted_keys = TokenKeys(0, dict(rng.sample(list(keys.items()), 3)))
        device_ids = [compute_digest(b"device-%d" % index) for index in range(100)]
        revoked_ids = set(rng.sample(device_ids, rng.choice((0, 1, 30))))
        halves = [half for each in device_ids for half in (each[:8] + bytes(8), bytes(8) + each[8:])]
        authenticator.set_token_keys(accepted_keys)
        authenticator.set_revoked_devices([*revoked_ids, *rng.sample(halves, rng.choice((0, 150)))])
        for _ in range(300):
            token, now = draw_token(rng, keys, unix_time), unix_time + rng.choice((0.0, 0.5))
            try:
                claims = TokenVerifier(accepted_keys).verify_token(token, now)
                expected = (
                    (Status.REVOKED, None) if claims.device_id in revoked_ids else (Status.ADMITTED, claims)
                )
            except RefusalError as error:
                expected = Status.EXPIRED_TOKEN if "expired" in str(error) else Status.INVALID_TOKEN, None
            assert verify_token(authenticator, token, now) == expected
            statuses[expected[0]] += 1
    assert min(statuses[each] for each in (Status.ADMITTED, Status.EXPIRED_TOKEN, Status.INVALID_TOKEN)) > 100


def test_invalid_key_changes_nothing():
    authenticator = Authenticator(keys := TokenKeys(1, {1: bytes(32)}))
    with pytest.raises(ValueError, match="got 31"):
        authenticator.set_token_keys(TokenKeys(2, {2: bytes(31)}))
    assert verify_token(authenticator, parse_token(issue_token(keys, "phone")), 0.0)[0] is Status.ADMITTED
