import pytest

from splitrank.cluster.key_rotation import activate_key, add_key, retire_keys
from splitrank.protocol.tokens import TokenKeys


@pytest.mark.parametrize("step_count", range(4))
def test_rotation_leaves_no_key_that_leaked_during_an_earlier_one(step_count):
    leaked_keys = TokenKeys(1, {1: bytes(32)})
    for step in (add_key, activate_key, retire_keys)[:step_count]:
        leaked_keys = step(leaked_keys)
    token_keys = retire_keys(activate_key(add_key(leaked_keys)))
    assert not set(token_keys.keys.values()) & set(leaked_keys.keys.values())
