"""Immutable files, which a store group lists and its nodes hold. See journal/store-at-scale.md.

Each node of a group is a holder. SQLite has one holder. An existing etcd has no files, and neither has a
cluster in which a node of an earlier release is registered.

- Writing: commit a pending record, send the file to every holder, and list it once a majority has
  synchronized it. A holder that starts or learns of other nodes rewrites each pending record, so that its
  writer asks again. A blob that no majority takes is written to etcd in chunks, and moved to a file later.
  Uploads that are not yet folded need a copy on every holder, so that any one survivor can count them.
- Reading: this node's copy first, and then the others', with hedging. Each 4 KiB has a checksum, and the name
  has the digest. A gateway node asks the store's proxy for chunks.
- Repair: a holder fetches what it lacks, rereads each copy from the device, and combines the valid pages of
  damaged copies. It rereads all of them at once when it starts, and on any evidence of damage.
- Completeness: a member counts as rebuilt, and a leaving node departs, only when the holders have verified
  every file.
- Deletion: within a minute of the record, once a commit and the holder's own member confirm its absence, and
  no backup runs. Files of another store stay until that store's member is erased.
"""
