# A node kept the time of each address's last sync until it stopped

- **Found by** a review of the speed changes, on a node with TLS.
- **Symptom.** The privacy page says that syncs are not stored. But two minutes after one sync, and 95 s after its priority had ended, the node's file `source-history` still had its time to a sixteenth of a second.
  The slot and the entry give at least 27 bits of the address's CRC, which leaves 32 IPv4 addresses.
- **Cause.** Only a collision replaced an entry. After 12 days, its time would also have looked recent again.
- **Fix.** Each second, a worker erases the expired entries in a 32nd of its share of the tables. The privacy page names what remains. A keyed hash would not help, because the workers would share the key in the same directory.
- **Cost.** A worker reads 96 KiB a second. A killed node leaves the file in shared memory until its next start or a reboot.
- **Tests.** `test_workers_together_erase_only_the_expired_entries` and `test_running_node_erases_expired_addresses`.
