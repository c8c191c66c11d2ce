# An overloaded node reset its health checks

**Found by** the overload benchmarks, and reproduced by an independent model-run test of the gateway: 12 and 18 of 20 checks failed while
the node answered every sync over UDP. A balancer removed all nodes together.

**Cause.** A worker sheds new connections before TLS, where a check looks like a device.

**Fix.** The port after the gateway port is for checks. Each worker serves it with a second HTTP server, which has its own accept queue, poller and
connection table, and a round in each turn of the event loop. The node's own probe uses it too.

**Rejected.** On the devices' port nothing identifies a check: behind a proxy it even has their address, and a full accept queue drops it in the kernel.
The admin listener would take serving nodes out of the balancer whenever their control processes restart.

**Cost.** A balancer must check port 7401. A worker keeps 64 connections there, so few devices of 0.2.0 can hold one.

**Test.** `test_health_checks_succeed_while_connections_of_devices_are_reset` in `tests/cluster/test_readiness.py`. It fails on the devices' port.
The original case checks that port, so it no longer applies. Pointed at the port for checks, it passed 20 of 20.
