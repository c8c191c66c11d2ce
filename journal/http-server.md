# The HTTP server

## Problem

The prototypes favoured uvloop's transports with httptools. They had no limits or timeouts, and measured neither
the memory of an idle TLS connection nor refusal before the handshake, which decide a server that keeps 47,000
connections a core.

## Roofline

nginx sends the same 17.7 KB in 17 µs. A whole node takes 56 µs for a personalized slate. Its profile is 36% kernel,
nearly all in `send`, and 49% interpreter, where no line exceeds 4%.

## Options

The same request handling behind each server, on one core. CPU µs for each sync, median (range) of three
alternating rounds of `python -m benchmarks.alternatives.http_servers`. The host was badly oversubscribed, so
values are about twice those of an idle one, and overlapping ranges establish no order.

| Server | Plaintext | TLS, kept connection | TLS, new connection | KiB for an idle TLS connection |
|---|--:|--:|--:|--:|
| **Sockets driven directly (shipped)** | 107 (88-192) | 114 (97-156) | 932 (883-1,181) | 16 |
| uvloop transports and httptools | 73 (58-87) | 162 (112-176) | 1,238 (1,224-2,045) | 67 |
| uvicorn, raw ASGI | 137 (124-157) | 238 (205-279) | 1,832 (1,406-1,949) | 72 |
| granian, RSGI | 173 (151-177) | 173 (160-200) | 772 (693-856) | 26 |
| HAProxy in front of the shipped server | | 186 (183-258) | 1,230 (1,209-1,441) | 15 |
| nginx in front of the shipped server | | 171 (168-221) | 1,206 (1,135-1,443) | 15 |

- A session is one new connection and 3.7 kept syncs: 1,350 µs shipped, 1,410 with granian, and 1,840 or more with
  the others. granian is level on CPU, thanks to rustls, but gives no access to a connection before its handshake.
- A terminator on counted cores is a loss. It runs the same OpenSSL and adds a hop.
- **The shipped server lost in plaintext** to the bare httptools protocol, which has no timeouts, limits or sampling.
  The noise is too large to say by how much. It is the first place to look for a gain behind a load balancer.

## Details

- httptools still validates every request head, but its result is cached by the head's bytes, since devices send
  only a few distinct heads. An idle connection then needs no parser. The gain was not measured by itself.
- Counters are dictionary entries, exported once a second, so a request takes no lock and writes no metrics file.
