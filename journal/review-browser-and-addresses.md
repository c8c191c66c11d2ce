# Review of taps, the storefront, the dashboard and dead addresses

An independent review read b840ecc8, 4c56fabd and ee0dfbb0, and tested them in Chromium and with the Python SDK against real nodes.
It found [two regressions](bug-skips-lost-after-department-or-press.md), which are fixed.

## Existing tests

None that those three commits changed became weaker.

| Test | Change | Verdict |
|---|---|---|
| `visibility.test.ts` | Offset 0 also expects half a dwell on the second row, and offset 20 is new | As exact, for the documented new rule |
| `test_storefront.py`, "New device" | Consent is withdrawn at once, and both tabs reload with another identity | As strict, for the new behaviour |
| `test_dashboard.py`, `native/test_app.py`, `react_native/test_example.py`, `test_grpc_channel.py` | Moved helpers, one more source file, and new tests | Same assertions |

9a788244 raised the attempts of the new `tests/device/test_addresses.py` from 30 to 300, so it shows that the working address is reached, but not how soon.

Three other commits that rebuilt the bundle loosened its size limit from 84,500 to 88,500 bytes: 2f27cdc9, ec6c1d0e and a3376b42. Their other test changes are outside this review.

## Trials

Each ran once. The resolver of the client's process gave the host several addresses.

| Trial | Result |
|---|---|
| First slate, with a first address that refuses, drops packets, or accepts and hangs | 0.0, 4.7 and 4.6 s. With two dead addresses, 11.4 s |
| Six devices and three nodes with a dead first address. A recall, and then no fault, a paused node or a killed node | Every device dropped its recalled tile, within 1.0, 4.0 and 0.5 s |
| Repeated syncs for about 23 s, with a dead first address | One answered datagram, against 31 to 36 otherwise. A lost datagram makes the network count as blocking UDP, so the second address is probably tried only minutes later |
| "New device" offline, with a second tab in a department | Both tabs were erased and kept a feed. Online, both got a new identity, and `localStorage` held nothing else |

## Not tried

- The dashboard, the gRPC channel, Android, Swift and Node.js were only read. No uploads ran under faults.
- A press animation or a new row may end the rest before the click, which would credit the neighbours again. [Since fixed](bug-press-ends-rest.md).
- After a tap or long press, no rest starts until the feed scrolls. That stays: a tap may open a page over the feed, whose time would count for the covered tiles.
- `getaddrinfo` returns a link-local IPv6 address's scope separately, and `connection.py` keeps only the address. [Since fixed](bug-link-local-address.md).
