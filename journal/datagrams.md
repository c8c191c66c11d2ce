# A sync in one exchange of datagrams

## Problem

A session of the reference fleet made 3.5 TLS handshakes, and a gateway with no Python at all would have been at most twice as fast
([devices-per-core.md](devices-per-core.md)). Three ports, backlog toggling and source reputation existed only to refuse work before a
handshake. A throwaway prototype held 400,000 devices a core with datagrams, 170,000 with WebSockets and 78,000 with HTTPS. It lacked most
security rules, and did not protect scrolling devices in an overload.

All timings below are from a 32-core EPYC VM with a load average of 12 to 90, on loopback, with 100,000 items and the sync content of 0.2.0.
They compare designs, and are no capacity figures.

## Protocol choices

| Question | Chosen | Rejected |
|---|---|---|
| What a ticket proves | Nothing. The token stays in each message, so one handler checks expiry and revocation | Claims in the ticket save one decryption (1.2 µs), but need a second path of authentication |
| Address validation | The ticket names the address that it was sent to. A retry is an ordinary encrypted response with a new ticket | A separate cookie needs a third key and an unauthenticated message |
| Freshness | The ticket's age, as in TLS 1.3's early data | A timestamp fails on phones with a wrong clock |
| Ticket keys | A random seed each day in the store, mixed with a token key | A ratchet from a file's secret erases nothing, because the deployment directory keeps that secret |
| A proxy that hides addresses | Validate its source port too, at the price of a round trip for large responses | Validating only its address would let everyone reflect ten datagrams |

A repair must go only to the address of the original response. Otherwise an attacker could forge a request from a victim, and then fetch
the part with the victim's ticket from its own address.

Lost parts, simulated with independent losses, a round trip of 60 ms and a timeout of 130 ms. Each cell has the p99 in ms and the mean packets:

| Parts, loss | Repeat everything | One parity part | **Selective retransmission** |
|---|--:|--:|--:|
| 2, 2% | 190, 3.1 | 190, 4.0 | 190, 3.1 |
| 10, 2% | 320, 13.5 | 190, 12.3 | 225, 11.4 |
| 10, 10% | 1,620, 31.8 | 580, 17.3 | 405, 13.1 |

Parity is stateless and a little faster at low loss, but costs a third more packets for two parts.

## The three transports

Gateway CPU µs for one session, from a Python generator with 100,000 items, which [the Go generator](load-generator.md) has since replaced. Other programs shared the core, and runs in
which it shed requests are in parentheses.

| Transport and sessions a second | Runs |
|---|---|
| HTTPS of 0.2.0, 220 | 2,210, 2,903, 2,733 |
| HTTPS, 220 to 250 | 2,320, 2,534, 2,818 |
| WebSocket, 350 to 400, each right after the run above | 1,450, 2,086, 1,757 |
| Datagrams, 860 | 798, 815, 890, (773); 619 at 1,200 on a quieter host |
| 630 with datagrams and 70 with HTTPS | 977, (1,114), (1,171) |
| 630 with datagrams and 70 with a WebSocket | 973, 1,020, (1,045) |

The WebSocket gained 1.6, 1.2 and 1.6 over HTTPS, so it ships as the fallback for platforms that close idle connections. In the mixed fleet
its gain of 0% to 11% is within this host's noise. It uses the frame codec of the `websockets` package inside the existing HTTPS server.
A server on asyncio's transports was not tried: those lost in [http-server.md](http-server.md), and could not share the port.

**A misleading attempt:** with one generator core for each side, HTTPS cost only 1,440 to 2,220 µs. The generator lagged by up to 2 s, and its bursts gave the
server large batches.

## Roofline

| Resource | Floor for one sync | Reached |
|---|---|---|
| Packets | 2 | 2, up to a message of 1,081 bytes |
| Response bytes beside the message | 28 for a nonce and a tag | 119, of which the next ticket is 73 |
| CPU, from primitives in a hot loop | 9 µs of system calls, 11 of cryptography, 6 of decoding, and the answer itself | 70 to 110 µs in a saturated worker |

The profile is flat: the service takes 30%, opening a request 14%, sending 13%, encrypting 11% and receiving 3%. About 60% is the interpreter.

| Change | Gain by itself, three runs each | Kept |
|---|---|---|
| `recvmmsg` instead of `recvfrom` | 1.6 to 2.2 µs of 35 to 43, for the transport alone with one part | yes |
| `sendmmsg` instead of `sendto` | Within the noise | yes: it shares its code with `recvmmsg` |
| Segmentation offload | 6 to 11 µs of 54 to 87, with three parts | yes |
| Pooled random bytes, plain tuples, and no ancillary data in Python | 5 to 7 µs of 41 to 50 | yes |
| A round every 20 ms instead of 7 | 2% to 11% of the gateway, for a median latency of 21 ms instead of 8 to 12 | no |

## Overload

A request's kind is readable before decryption. A worker empties its socket into one queue for each kind, serves the highest first, and drops
what has waited 0.5 s. At three times the capacity, all of the scrolling devices' syncs were answered, with a p99 of 47 and 105 ms.

**Wrong guess: an unread datagram is free.** Retries can reach ten times the capacity. Reading them halved the goodput, and overflowed the socket's
buffer, where the kernel drops all kinds alike. Now a socket filter drops retries and uploads while over 256 retries wait. Three alternating
runs, with 4,000 refreshes, 2,000 new sessions and 110,000 retries a second, against a capacity of 9,700 to 14,200:

| | Answers a second | Refreshes answered | New sessions answered |
|---|---|---|---|
| Queues alone | 6,683, 6,376, 8,284 | 89% to 92% | 72% to 88% |
| **With the filter** | 10,596, 11,295, 12,691 | 99.8% to 100% | 99.8% to 100% |

On loopback the sender's core pays for the filter, which flatters it.

HTTPS keeps one admission queue, newest first when late. Its priorities by port, backlog toggling and source reputation are deleted, so a first slate
over HTTPS has no priority before its handshake, and a flood of handshakes from one address competes with the fallback's devices.
The two old ports remain as plain aliases: a 0.2.0 device that has lost its slate tries only the first-slate port that it stored.
