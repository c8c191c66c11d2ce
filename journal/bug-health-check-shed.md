# An overloaded node reset its health checks

**Found by** the overload benchmarks, and reproduced by an independent model-run test of the gateway: 12 and 18 of 20 checks failed while
the node answered every sync over UDP. A balancer removed all nodes together.

**Cause.** A worker sheds new connections before TLS, where a check looks like a device. A check was lost in three places: the kernel dropped its SYN, the worker
reset it in its own queue, or its request waited behind thousands of established connections.

**The first fix was incomplete.** It gave checks the port after the gateway port, with a second HTTP server in each worker. Balancers that were set up for 0.3.0 still
checked the devices' port, and the original case still failed 18 checks in a row.

**Fix.**

1. A worker records the **signature** of each connection that sends a check: its source address with the cipher suites of its ClientHello, or with the start of a plaintext request.
   A balancer that preserves addresses differs from devices in the first, and a TCP proxy in the second. Workers share signatures through files, because one of many rarely gets a check.
2. While it knows a signature, a worker keeps the kernel's queue long, empties it, and peeks at each connection. Those that match get their own queue, and a busy round polls them itself.
3. Devices may share the signature: behind a proxy that encrypts again, and in the original case, whose clients have one address and one TLS context. Only a handshake tells those apart,
   and the worker has no time for it. So it passes the matching sockets that it would reset to a child process, with its own readiness. The child answers checks and refuses the rest.

| Rejected | Reason |
|---|---|
| No server name or no ALPN marks a check | Devices that reach a node by its address send no name, and some balancers send one |
| One process accepts for all workers | It would limit a large node's connection rate, also without an overload |
| The child gets every shed connection | A refusal after the handshake costs 85% of an answer, so on busy cores it would halve the goodput behind every kind of balancer |
| The admin listener | Serving nodes would leave the balancer whenever their control processes restart |
| Remove the second port | Devices of 0.2.0 may have stored it, and checks there cost no goodput |

**Regressions**, from an independent model-run review with HAProxy. At first, matching sockets always went to the child after 0.25 s, so a proxy that encrypts again had 1% to 3% of its syncs refused
below capacity. That limit now applies only for 30 s after a socket has waited the usual 1 s. And the dashboard's probe of another node left a signature, with its cost. That probe now marks itself.

**Cost.** These runs had `overload --devices 5100 --rate 440 --seconds 240`, with a capacity of 440 syncs a second. Each pair ran side by side on three cores of a busy machine. Tests shared
them in the first pair, whose generator lagged by 140 ms at p99, against 10 to 19 ms. The checks came from `curl`, with a timeout of 2 s. No acknowledged upload was lost.

| Checks on the devices' port | Goodput in the surge | Normal after | Failed checks |
|---|---|---|---|
| None | 103%, 101%, 96% | 81, 73, 79 s | |
| One a second | 86%, 87%, 79% | 79, 72, 77 s | 0 of about 800; the slowest took 1.1 s |

Five later runs without checks, on a machine with a load average of 160 to 330, never became normal, and had a goodput of 68% to 84%. Four missed the generator's own bound, and in the fifth the p99
was above 100 ms before the surge. So the code before and after the fix then ran side by side on an idle 32-core machine, three runs each, with a capacity of 623 syncs a second and a generator lag of 4 ms.
Before, service was normal after 88, 83 and 80 s, with a goodput of 86% to 87%. After, it took 80, 85 and 82 s, with 86% to 88%. No run lost anything acknowledged.

The loss of goodput lasts for an hour after any client's check on that port. The child competes with its worker for a core. It takes about 0.4 s to start, which the first check may wait.

**Limits.** A balancer is unknown until one check from its address has been answered. Checks still fail if accepting alone saturates a worker, or if handshakes with their signature saturate the child.
In a sustained overload, an independent model-run review saw 4 of 340 checks take 1.1 to 1.35 s, about every 30 s, and all succeed. The manual therefore asks for a timeout of 2 s on that port.

**Tests.** `tests/gateway/test_health_checks.py`, and the last two tests of `tests/cluster/test_readiness.py`. The original case passes 20 of 20 checks, also at 900 connections a second instead of 400.

**Later removed: signatures and the child process.** They were 260 lines that only kept checks on port 7400 alive in an overload, and they cost 14 to 17 points of goodput whenever a balancer used them.
Port 7401 does that at no cost, so the manual now requires it. Port 7400 still answers `/readyz`, like any request without a token. Port 7401 no longer serves devices, and port 7419 is closed:
only apps of 0.2.0 stored those ports.
