# The load generator

## Problem

Generator lag spoiled most of the capacity figures of release 0.2.0. The Python generator managed about 800 handshakes a second on a core, the
full-size run needed 560 generator cores, and the slowest generator machines decided its p99 ([scale-run.md](scale-run.md)).

## Choice

One generator in Go, with the standard library only, replaced three in Python. It has a port of the request scheduler, held to the SDKs'
conformance vectors. Python still prepares the cluster and judges the run, so the checker is the one that `splitrank simulate` uses.

A returning device needs a full library, tickets and a list of gateways. The generator gets all three before the measured interval:

- The cursor is that of one real fill, with a revision from a day of 120 recorded changes. Such a device owes no details from its last session.
- Tickets are reused between devices. Those of the preparing machine name another address, which makes a session's address new.
- The lists are those that responses had during the warm-up. They are not updated later, so returning devices keep trying a lost gateway first.

Against 0.2.0, devices use the new scheduler over HTTPS, without that release's hedging and extra ports.

## What failed

All on 4-core AMD EPYC VMs whose network runs in user space; one run each.

| Attempt | Devices a machine | Lag p99 | Cause |
|---|--:|--:|---|
| One runtime timer for each device | 250,000 | 6,000 ms | Go scans its whole timer heap after a reset: 14% to 21% of the time at 145,000 devices. Lag causes retries, and each resets a timer |
| A timer wheel, and no check of the certificate chain | 145,000 | 5 ms | |
| The same during a refill, `GOGC=200` | 120,000 | 10, 190, 220 ms | A collection every 10 s, on the two slower machines |
| In-place decryption, `GOGC=1000`; `GOGC=300` | 90,000 | 5; 3.5 ms | The larger heap gained nothing. This run had few packs |

The prototype's 400,000 devices a core did not carry over. It did not hash packs or receive 4.6 datagrams a sync, and on these machines the tunnel adds
half of the generator's time. Plan on 25,000 devices for each VM core.
