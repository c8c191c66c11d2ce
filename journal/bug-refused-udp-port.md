# A refused UDP port delayed the next sync

An independent model-run test saw devices take 20 to 110 s to sync again. On a network that had carried datagrams, a device treated
an ICMP error like silence, which may be overload, and waited 5 to 60 s plus its backoff before a probe over HTTPS.

Fix: In both SDKs, a socket error in a datagram's retry clears the network's UDP status, which allows the session's immediate probe.

Cost: One more connection attempt in a session when the gateways are down. After a failed probe, or where datagrams are silently
dropped, the wait remains, because it protects an overloaded gateway.

Tests: `test_refused_udp_port_is_probed_at_once_on_a_network_that_carried_datagrams`, and its counterpart in `datagrams.test.ts`.
