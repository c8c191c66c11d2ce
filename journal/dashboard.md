# What the dashboard is drawn from

With two of three nodes killed, the page kept three green rows under an etcd error. With its own node suspended, it showed no
error at all. Both had one cause: the page was the last successful answer, and that answer needed a quorum.

Dimming the old figures under a banner was rejected without a trial, because the rows would still name the wrong nodes as ready.
Now the node answers `/v1/overview` within 5.5 s from two sources, the store and direct probes of silent gateways, and leaves
out what it could not observe. The page is a function of that answer and its age, so it has no code for any particular failure.

Seconds until the page is right, from `pytest -s tests/admin/test_dashboard.py` on a shared 32-core machine:

| Fault | Seconds |
|---|--:|
| Two of three nodes killed | 5.4 |
| The serving node suspended | 9.1 |
| The serving node cut off from the others, over TLS | 7.5 |
| The only gateway worker suspended | 4.4 |
| One of three workers suspended | 8.1 |

A readiness probe reaches one worker at random, so the last case needs another source: the time at which the slowest worker
last exported its metrics.

The quality figure counted only reports against the current reference, so it was empty exactly when the model had improved.
The trend pools reports across references. With a 99% interval, a lineage of equal versions read "improving" or "worse" at
6 of 50 consecutive versions in one seeded run, because successive pools overlap. The interval is therefore 99.9%.

Replacing the page's elements cleared the selection. Pausing refreshes during a selection would show old figures, so the page
patches elements in place.
