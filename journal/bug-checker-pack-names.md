# The simulator's checker reported P2 for a pack that was listed under a new name

**Found by** an independent model-run test of the clients: 146 violations in a run with re-encodings and rollbacks, and none without them.

**Cause.** A pack's name contains its checkpoint's revision, so the same bytes can be listed under two names. Both SDKs keep a download
by its digest. The checker compared paths, so it saw a skipped pack and a `downloaded_pack_count` without a download. No request depended on behaviour.

**Fix.** The requested path must still be listed, with its name. Its predecessors and the reported count are matched by digest.

**Test.** `test_downloaded_pack_is_identified_by_its_digest` in `tests/simulation/checker/test_compact_syncs.py`. A skipped pack, and a
pack with a new digest that was never downloaded, are still violations.
