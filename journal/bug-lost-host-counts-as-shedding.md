# Two powered-off gateways made a session wait for minutes

- **Found by** a review of the retry budget, with a working store and two of three gateway nodes without a link.
- **Symptom.** 5 of 72 Python and TypeScript devices had no sync in 25 s. If the nodes only dropped packets, all had one within 5.3 s.
- **Cause.** ARP gives up after 3 s, and the connection then fails with `EHOSTUNREACH`. A failure after 0.9 s counted as shedding, which starts a wait of 30 to 240 s.
- **Fix.** Both SDKs treat that error of a late attempt like a proxy's error page, which shows no overload. All 72 devices then synced within 3.5 s.
- **Open.** The TypeScript SDK needs the code in the error's text. A browser omits it, and the native hosts and names with several addresses were not tried. Time alone cannot tell it from a reset.
- **Shown by** `tests/device/test_unreachable_host.py`, `failover.test.ts` and `tests/open_bugs/test_lost_host_counts_as_overload.py`.
