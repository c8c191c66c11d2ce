# One wrong clock still changed data and answers

- **Found by** an independent test of the core. In each case, most clocks of the running store nodes were right, as the guarantees assume.

| Wrong clock | Symptom | Cause, under `src/splitrank/` |
|---|---|---|
| One of three store nodes, 2 h ahead, just restarted | A change of `sale_price` deleted the sale's end for good | `cluster/control.py` starts the admin listener before `MajorityClock` has a sample, so `catalog/patches.py` takes the sale for ended |
| One of three store nodes, 31 days ahead | Uploads of erased devices were acknowledged | `aggregation/revoked_devices.py` uses the node's own clock |
| A gateway node, 2 h ahead, in an outage of the store | Devices showed a sale an hour early | `membership/clocks.py` discards its samples after 8 s, and with them the offset |
| A gateway node, 2 h ahead, beside one store node | The same, without an outage | There, the gateway node's own clock has a vote, and wins the tie |
| One of three store nodes, 2 days ahead | The metrics report lacked the counters that it folded | `cluster/control.py` runs the publisher on the node's own clock, and `versions/counters.py` files them under that day |
| One of three store nodes, 2 h behind or 2 days ahead | It accepted an expired token, or refused a valid one | `gateway/sync.py` judges tokens by the node's own clock |

- **Fix.** Every process runs on [the majority's time](majority-time.md), which also has the cost.
- **Shown by** `tests/membership/test_wrong_clocks.py`.
