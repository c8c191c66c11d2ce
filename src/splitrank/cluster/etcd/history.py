"""Evidence that a running group continues a disk's history. No I/O.

A node with an old or empty disk, and files from before its cluster grew, can lead a group of its own. Neither
cluster identifiers nor log positions tell such a fork from the real group. So each member commits a key once
it votes together with another, and then saves a VoterMark with its log. A fork lacks that key.

No node gives up its disk for a group that lacks its key, and a minority that lacks an answering node's key
stops. A disk that records a smaller quorum than the group's is rebuilt. So is a disk from before a restore,
if a majority of the nodes has later marks. A disk that has voted in another etcd cluster is erased only once
the store has published a later epoch than that disk's, or if that disk never held a version or an upload.
"""

from collections.abc import Collection

import msgspec

from splitrank.cluster.etcd.raft_log import get_generation

_VOTER_PREFIX = "splitrank-internal/voter/"


class VoterMark(msgspec.Struct, frozen=True):
    name: str
    cluster_id: int
    member_id: int
    generation: int  # See `get_generation`.
    # Together, these tell a disk from before a restore from a later one.
    created_at: float = 0.0  # Unix time.
    epoch: int = 0  # The highest that the node has saved while this member ran.
    may_have_versions: bool = True  # False if the group was seen to have none, or a log group no upload.

    @property
    def key(self) -> bytes:
        return f"{_VOTER_PREFIX}{self.name}/{self.member_id:x}/{self.generation}".encode()


def continues_history(
    name: str, mark: VoterMark, cluster_id: int, term: int, keys: Collection[bytes]
) -> bool:
    """Return whether the group with `cluster_id`, `term` and `keys` supersedes the disk of node `name`."""
    if cluster_id != mark.cluster_id:  # After a restore, the node has voted in the group with another disk.
        return any(key.startswith(f"{_VOTER_PREFIX}{name}/".encode()) for key in keys)
    # A reseed either keeps every acknowledged write, or has the operator's consent.
    return mark.key in keys or get_generation(term) > mark.generation
