# A device got a recalled item while all its gateway nodes were cut off from the store

- **Found by** a review of the fix that [took store nodes off the lists](bug-store-nodes-take-devices.md).
- **Symptom.** Two gateway nodes were cut off from the store, and an item was recalled. A device that reached every node tried both gateway nodes, and then got the item from the first.
- **Cause.** An isolated node answers a device that has [tried its whole list](failover-after-isolation.md), and the list named no store node.
- **Fix.** The refusal has `store_urls`: the store nodes from which this node has had no report for 2 s, in an order that depends on the device. The SDKs append them to their list until the next response.
  A failover now counts from the last gateway that was tried, because the longer list gives an open early retry's index another meaning.
- **Cost.** One optional field of a refusal, and no stored record. In an outage of the store beside gateway nodes, a failover also waits for each silent store node: 1.1 s over UDP, and 3 to 6 s over HTTPS, by calculation.
  In the partition itself, the store nodes get every device's sync, as if the gateway nodes were gone. If they drop it, the isolated node still answers.
- **Open.** Apps up to 0.5.0 ignore the field. They reach a store node only if the app names one.
- **Tests.** `test_device_finds_a_recall_while_every_gateway_node_is_cut_off_from_the_store` and the next test of `tests/membership/test_listing.py`, and `failover.test.ts`.

| Option that was not built | Why not |
|---|---|
| A store node as every list's last entry | Silence leads there too, in a surge and after a power loss |
| A last entry with a flag | Released apps would ignore the flag. Devices would store it, and a new installation has no list |
| Name every store node | While two of three are down, the third would get a sync of every device, and it cannot answer either |
