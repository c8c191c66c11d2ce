"""Digests of a store node's token keys, which it sends even to a gateway node that it refuses.

A store node that has restarted during an outage shares no key. Its summary still shows a missed rotation.
"""

import msgspec

from splitrank.protocol.tokens import TokenKeys
from splitrank.runtime.secrets import compute_token_key_digests, is_later_key_id

KEY_SUMMARY_HEADER = "SplitRank-Key-Summary"


class KeySummary(msgspec.Struct, frozen=True):
    active_key_id: int
    digests: dict[int, bytes]

    def supersedes_keys(self, token_keys: TokenKeys) -> bool:
        """Return whether a later key is active that `token_keys` lacks, or that has retired one of them."""
        digests = compute_token_key_digests(token_keys)
        lacks_active_key = self.digests.get(self.active_key_id) not in digests.values()
        return any(
            is_later_key_id(self.active_key_id, key_id)
            and (lacks_active_key or digest not in self.digests.values())
            for key_id, digest in digests.items()
        )


def encode_key_summary(token_keys: TokenKeys) -> str:
    summary = KeySummary(token_keys.active_key_id, compute_token_key_digests(token_keys))
    return msgspec.json.encode(summary).decode()
