# How a device shows that it has tried every gateway

**Problem.** While most store nodes were down, [a sync took up to a minute](outage-evidence.md). Devices backed off between gateways, and a gateway estimated from that backoff when all had been tried.
A silent gateway also made the estimate too short. With the app's URL at an isolated node, 12 of 12 devices then showed a recalled item, although they could reach a current gateway.
So did an idle isolated gateway, whose first refusal takes 2 s. Without either delay, none did.

**Choice.** An isolated gateway's refusal has `is_isolated`. The device then tries its gateways without backoff, and says in each request whether it has tried them all.
For such a request, that replaces the estimate. Behind a load balancer, [a failover has more attempts](bug-balancer-delays-failover.md). Only responses and timeouts drive this, so no time depends on behaviour.

On one host, three store nodes were killed beside three gateway nodes, with devices of the Python SDK. One run each:

| Seconds until a sync is answered | Before | Now |
|---|--:|--:|
| The first in the outage | 9 to 59 | 2.1 to 5.5 |
| Later ones | 0 to 27 | 0.01 to 0.54 |
| A new installation with one URL | Gave up, before a shorter estimate | 2.2 |

The 2 s are an idle worker's wait for its lease, which begins with the first sync after the lapse. With the silent or the idle gateway, 0 of 12 devices showed the item.

| Rejected on paper | Reason |
|---|---|
| A new field in `SyncRequest` | Gateways of 0.5.0 refuse unknown fields, and accept any higher `protocol_level` |
| No backoff after every `retry_elsewhere` | Nodes that compile or catch up would get bursts that cannot succeed |
| Answer any request that claims a complete failover | Behind a load balancer, a few attempts can miss the current nodes |
| Start again after a refusal with `retry_after_ms` | A proxy's error page for a dead node would then stop the feed for the whole outage |

**Cost.** A sync can make 12 attempts beyond its list without backoff, and that load was not measured. A silent gateway still costs its timeout, up to 10 s over HTTPS.
The bundle grew by 173 bytes gzipped, and its limit from 88,300 to 88,500.
Apps up to 0.5.0 keep the wait and the estimate, as does a device that misses the refusal.

**Tests.** `tests/gateway/test_failover.py`, `failover.test.ts`, and twelve `schedules` vectors.
