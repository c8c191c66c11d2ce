"""The datagram transport. docs/contributor/datagrams.md specifies it."""
