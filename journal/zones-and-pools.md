# Zones and pools

**Problem.** The directory ranked all live nodes for each device. With a third of them in a lost zone, a third of that zone's devices sent their early retry to it too. Two silent
gateways cost a device without UDP two HTTPS timeouts, or 9 s. And any gateway moved a device to any other, on any continent: 6 of 16 devices left the one that their app named.

## Zones

| Option | Assessment |
|---|---|
| The list names each zone, and the SDK orders it | Released apps would gain nothing |
| **Each zone's best node precedes the second of any zone** | The first entry is the same as without zones, so no device moves when zones are named |

A device stays with the gateway that answered, and then retries at the list's first entry. If both are in one zone, that gateway swaps the first two entries. A new first entry moves
every released SDK. Omitting itself was tried first, and failed the test: a device stays with one of the app's own gateways although no list has it.

The scheduler needed one change. A device that has spent its early retry waited 3 s at a silent gateway over HTTPS, and 1 s with a datagram. Both now take about a second.

## Pools

A list has three nodes of the device's pool, and one of another. A phone in a tunnel reaches any entry when it returns, so that gateway must send it back.

| Where a device's pool is kept | Assessment |
|---|---|
| Nowhere: each gateway lists its own pool | One tunnel moves a device to another continent for good |
| In the SDK's storage | Two SDKs, a stored format, and nothing for released apps |
| **In the continuation, as a checksum of its name** | 5 bytes, and none without pools. Released apps return it unread |

While a pool has no live node, the gateway lists its own, but keeps the device's code, so the device returns. A worker knows only the pools that it has seen since its start, and those of the store nodes.
It adopts a device of any other. Weights are balanced within a pool.

**Limits.** A shopper who moves to another continent keeps the old pool. The other pool is chosen by hash, not by distance. Behind a load balancer, the list has only that address, so DNS selects the pool.
A device that reaches no node of its pool, although they are live, pays the failover at each session's start, or at each sync if the pool has one node.

## The loss of a zone

`python -m benchmarks.fleet local --nodes 5 --items 100000 --slowdown 1.01 zone-loss --devices 100000` paused the zone of the store's leader. In that one run, the longest sync took 1.1 s and the
longest upload 6.4 s, against targets of 2 and 12 s. The sync p99 was 74 to 79 ms. The retry port was on, the generator's lag was under 8 ms at p99, and no promise was broken.
The five nodes shared four cores with the generator, so they were far below their peak, and no delay separated the zones. The earlier code was not run in this scenario. Pools ran only in the directory's test and in the seeds.
