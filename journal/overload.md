# Overload: admission before TLS

## Problem

At three times capacity, goodput must stay at 90% of capacity. That bounds what a refusal may cost: two refusals
for each success must fit in a tenth of the core, so each gets 5% of the cost of a success.

| Where the refusal happens | Cost against a success | Goodput at 3x |
|---|---|--:|
| After the handshake | about 85% | none |
| On an established connection (read, decrypt, encrypt, write) | about 50% | none |
| Reset before TLS | about 5% | 90% |

These are estimates from the costs in [tls.md](tls.md) and [http-server.md](http-server.md). They gave two rules.
New connections are refused before TLS. Syncs on established connections are never refused for load: each
connection has at most one request, so the kernel's queue is bounded by the connection limit and drains in a few
seconds. Their answers only get cheaper.

## The signal

Event loop lag does not show how long a request waited in the kernel, and a CPU percentage says nothing when
workers share a core. `TCP_INFO` gives the age of the last received byte, also on a socket just accepted. It costs
a system call, so one read in 16 is sampled, and the same sample feeds the latency histogram. As in CoDel, the
level follows the minimum of a window, so one stall sheds nothing.

A trap: when a device closes an idle connection, the "age" is the time since its last sync, up to a minute. Only
reads that return bytes count as samples.

## Attempts at the accept queue

1. **First in, first out, resetting what waited 500 ms.** It passed its unit tests and collapsed on three
   2-core virtual machines: at 940 new sessions a second on each, goodput was a fifth of the offered rate at once
   and zero after 36 s. Every accepted connection had waited almost 500 ms, far past the device's 40 ms hedge, so
   each device opened up to three connections. Aggregator reconnections made it worse ([tls.md](tls.md)), and the
   generator was saturated too, so the collapse was not the server's alone.
2. **Newest first once the queue has stood for 250 ms**, with no handshake for a connection whose peer has already
   closed it. Together with X25519 between nodes and less hedging on retries, the same machines kept serving at
   saturation (167-190 slates a second for each client machine) and were normal 10 s after the ramp ended.
3. That version shed a closed loop of 32 clients, whose queue never empties although it is only milliseconds
   long. **Now a connection is reset only if it is late (24 ms) and a newer one replaces it.** A plain short
   timeout was rejected: with several workers on a core, scheduling alone exceeds it, and goodput would be zero.

4. On a quiet host, 3x capacity with 10% of devices retrying every 100 ms gave a goodput of only **42% and 47%** in
   two runs. The estimate above had missed that such devices accumulate: 6,000 to 15,000 resets a second, at about
   a tenth of a handshake each. **Shortening the kernel's queue during a flood** makes it drop SYNs instead, and the
   device's TCP then waits a second. By itself, in one run: goodput **73%**, first-slate p99 from 252 to 148 ms. On
   loopback the client's core pays for a dropped SYN, which flatters it slightly.

The targets of 90% and of recovery within 20 s are still missed. Goodput falls further once devices time out after
10 s, so handshakes for connections that are about to be abandoned are the next suspect. Recovery cannot take 20 s
under this workload, whose refused sessions never leave: they amount to more than 40 s of capacity.

First-slate priority had the opposite fault at first. Polling that port after every 16 reads gave it 64 handshakes
for each 16 syncs, and established devices waited seconds. It is now polled out of order once in 20 ms.

## Mistakes in the load generator

Three "collapses" were the generator's. Past 14,000 connections from one address to one port, the kernel's search
for a source port saturated the client; connections now spread over source addresses. A pooled connection that
never hedged turned a lost node into a 10 s p99. And on a busy host the generator's own lag triggers hedges. Every
result now reports that lag.
