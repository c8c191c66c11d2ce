# Python dropped the scope of a link-local address

**Found by** reading, in [a review](review-browser-and-addresses.md).

**Symptom.** A gateway's host name that resolves to a link-local IPv6 address, as with mDNS, would be unreachable at that address.

**Cause.** `getaddrinfo` returns the scope separately, and the SDK kept only the address.

**Fix.** It appends the scope, for TCP and UDP.

**Test.** `test_link_local_address_keeps_its_scope` checks the address that it connects to. No such link was tried.
