# TLS: what a connection costs

## Problem

The prototypes put a full handshake at 510 to 1,100 µs, about ten slates. At 47,000 devices a core, 780 syncs a
second with a handshake each would take most of the core. The expected remedy was session resumption, with
ticket keys shared between workers by creating one `SSLContext` before forking.

## Roofline

A TLS 1.3 server does two X25519 operations and one P-256 signature: an estimated 80 µs of arithmetic. The rest
of the 264 µs below is OpenSSL 3.0's bookkeeping. Its profile is flat, with `malloc`, `strcmp`, hash table walks
and locks at the top. Encrypting a 19 KB slate takes 15 µs.

## Options

Server CPU µs for one connection with one exchange, in memory, OpenSSL 3.0.19, on a shared host. Median (range)
of 5 alternating rounds of `python -m benchmarks.alternatives.tls_handshakes`:

| Variant | µs | Gain by itself |
|---|--:|---|
| TLS 1.3, P-384 (this system's default preference) | 3,063 (2,325-3,424) | |
| TLS 1.3, P-256 | 314 (306-439) | 9.8x |
| TLS 1.3, X25519, one ticket issued | 275 (269-420) | 11x |
| **TLS 1.3, X25519, no ticket** | **264 (243-365)** | 4% over one ticket |
| TLS 1.3, X25519, resumed | 260 (243-394) | none |
| TLS 1.2, X25519 | 270 (210-319) | none |
| TLS 1.2, resumed | 90 (74-110) | 2.9x |

**Wrong guess: resumption.** A resumed TLS 1.3 handshake repeats the key exchange. It skips only the signature,
and pays that back by decrypting one ticket and issuing the next. So there are no tickets, no shared keys and no
pre-fork context, and workers stay independent processes.

TLS 1.2 resumption is the one real gain, because it skips the key exchange. It would mean forcing phones down to
TLS 1.2, a second round trip on every full handshake, and traffic whose secrecy rests on a long-lived ticket key.
Rejected.

Other libraries, in throwaway scripts of the same shape, each next to the standard library in the same run:

| Library | µs | Standard library | Keep-alive exchange |
|---|--:|--:|---|
| pyOpenSSL on OpenSSL 4.1 | 505 | 335 | 29 µs against 15 |
| rtls 2026.10 (rustls, beta) | 277-423 | 316-450 | equal; 8 KiB a connection against 14 |

I expected the newer OpenSSL to win; it lost in this binding. rustls is at most a quarter faster, which does not
justify a beta library on the public port.

## Decision: keep the connection

A 250 s session has 4.7 syncs, so one kept connection saves 79% of the handshakes: more than any variant above
but TLS 1.2 resumption, at no cost in security. The price is a descriptor and 14 KiB for each device.

- All connections of a worker share one pair of memory buffers, which are empty between calls. A buffer pair for
  each connection would grow to the size of a slate and stay there.
- Near the descriptor limit, the obvious policy of evicting the least recently used connection has a hit rate of
  about zero, because devices return in a cycle. Established connections stay instead, and new ones get
  `Connection: close`.
- With 20,000 descriptors a process, 22,500 devices on one worker had a p99 of 100-600 ms at 40% CPU. The default
  is therefore three workers a core under such a limit.

## The same mistake, a second time

The mutual TLS between gateways and aggregators first kept the system's default group. It went unnoticed until an
overload test, where requests timed out, gateways reconnected, and P-384 handshakes took 39% of the aggregator's
profile. That context now pins X25519 too.

## 0.2.0: BoringSSL

Half of the reference fleet reconnects for every request, so keeping connections no longer hides the handshake. Android 7.0
also offers only P-256, and Python's `ssl` can allow one group or all of them, P-384 included.

Server CPU µs through each library's public API, with a 3 KB response. Median (range) of 5 alternating rounds of
`python -m benchmarks.alternatives.tls_handshakes` on a busy Zen 5 host; memory is from a separate script.

| Library, TLS 1.3 with X25519 | New connection | Kept exchange | KiB during, after the handshake |
|---|--:|--:|--:|
| OpenSSL 3.0 (`ssl`) | 250 (218-279) | 5.5 | 42, 14 |
| rustls (`rtls`) | 198 (194-447) | 8.0 | 31, 8 |
| **BoringSSL (`utls`)** | **188 (174-264)** | 6.3 | **7, 5** |

| BoringSSL option | New connection |
|---|--:|
| P-256; P-384 | 216; 1,041 |
| TLS 1.3 resumed | 186 |
| TLS 1.2; resumed | 192; 77 |

- The gain by itself is 1.33, and 1.6 for the server's first flight in a hot loop. A prototype had gained 1.85 through private
  calls, which are not acceptable on a public port. `utls` is a beta package around a mature library. Its use is confined to
  `gateway/tls.py`, through the interface of `ssl`.
- TLS 1.3 resumption again saves nothing. A TLS 1.2 client now gets a ticket under a key of its worker, since `utls` cannot turn that off.
- `utls` raises its "want read" error with a reference cycle, which kept closed sessions alive until the next collection. The
  collector was 4% of a worker's profile. Dropping the traceback breaks the cycle.
- **HTTP/2 was not built.** One exchange through the `h2` package took 181 µs on that host, as much as the handshake that it might save.
  Whether iOS keeps such a connection for longer could not be measured without a phone.
- The Python SDK now offers P-256 alone. With X25519 alone it could not have reached a TLS 1.2 balancer with an ECDSA certificate.
