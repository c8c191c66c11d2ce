# A review of the datagram protocol

A language model that wrote none of the code made this review. It is no substitute for a cryptographer's. It covers
`docs/contributor/datagrams.md`, the gateway's `datagram/` package and the Python SDK at a584b43, and the TypeScript SDK's
tickets, exchange and transport.

## Sources

| Source | What was read |
|---|---|
| RFC 9000 | Section 8 |
| RFC 8085 | Sections 3.1 to 3.1.4, on congestion and timers |
| RFC 8915 | Only the abstract. In its place, "Avoiding DDoS amplification" and "Unlinkability" of an early draft, `draft-ietf-ntp-using-nts-for-ntp` |

## Findings

| # | Effect | Cause | Evidence | Result |
|--:|---|---|---|---|
| 1 | **A device never syncs** on a path that drops full-size datagrams | Any part, even the short last one, marked UDP as working and postponed the HTTPS probe | 5,377 datagrams and no HTTPS attempt in a virtual hour | Fixed: only a whole sync counts |
| 2 | **A CDN chooses the next sync's key.** On the path, it could then read the token and forge responses | The client took tickets from any HTTP response, including a pack's | Reproduced in Python | Fixed |
| 3 | Junk or duplicates extend an attempt without end | After one authentic part, every datagram counted as progress | Reproduced in Python | Fixed |
| 4 | An observer links a device's Wi-Fi and cellular addresses (RFC 9000, 8.1.3; the draft's "Unlinkability") | An unanswered ticket was sent again on the next network | Reproduced in Python | Fixed |
| 5 | Below about 100 kbit/s, a response is sent up to four times into a full link (RFC 8085, 3.1.1 and 3.1.4) | The first repair timer was half a round trip, and fired between parts | Reading | The timer is now a whole round trip |
| 6 | A validated address gets 111 times a request's bytes, outside the device's limits (RFC 9000, 8.1.4) | A repair needed no token or padding, and its mask could name no real part | Reading | Fixed: at most 30 times |
| 7 | Junk with the highest `kind` displaces real syncs, and the drops then make the gateway refuse probes | Priority is decided before authentication | Reproduced in Python | Fixed: only authentic requests end a round |
| 8 | A ticket can appear in two sessions | A kill in a request's first round, or a restored phone, keeps it | Reading | Stated in the threat model |

The hostile server of the [independent check](independent-check.md) repeats findings 1 to 3 against both SDKs.

## Remaining differences from the RFCs

- RFC 9000, 8.1.4 advises accepting a token once, and a retry's token only briefly. A ticket of either kind validates its address for a
  day, any number of times, because gateways share no state. Whoever once held an address can reflect traffic to it within a token's limits.
- RFC 8085, 3.1.1 advises an initial estimate of 1 s, and one estimate for each destination. A device has one for all gateways, which starts
  at 0.25 s. Its first retry may follow after 415 ms, at another gateway. Later rounds back off from 1 s.
- RFC 8085, 3.1.3 advises one datagram for each round trip on average. A response is a burst of up to ten, about once a minute, and only
  the client's backoff slows the gateway, as 3.1.4 allows.
- The draft of Network Time Security makes a response no larger than its request. This protocol uses QUIC's factor of three instead.

## Rules that hold

Each direction has its own key, and nonces are random. A part authenticates its request, response, index and count. The token in each
message is checked for expiry and revocation. A retry's ticket stays under its parent's key, so a revoked device cannot renew it. A repair goes only to
the address that got the response. A nonce is remembered only after authentication, and for twice the allowed error of `ticket_age`.

One key seals a day's tickets. At the target of 40 million daily users, that is about 2^30 random 96-bit nonces, for a chance of about
2^-37 that two collide.
