"""The promises about datagrams, packs and credentials. Each check yields its violations."""

from benchmarks.independent_check import datagrams


def check_datagrams(evidence):
    """Responses keep the limits of size and amplification, and repeat no nonce or ticket."""
    hashes_by_nonce, tickets = {}, evidence.history.tickets
    for is_validated, sent_sizes, parts in evidence.history.datagram_exchanges:
        if not is_validated and (byte_count := sum(part[0] for part in parts)) > 3 * sum(sent_sizes):
            yield f"an unvalidated address sent {sum(sent_sizes)} bytes, and got {byte_count}"
        for size, count, nonce, datagram_hash in parts:
            if size > datagrams.MAX_DATAGRAM_BYTES or count > datagrams.MAX_PART_COUNT:
                yield f"a response has {count} parts, and one of {size} bytes"
            if hashes_by_nonce.setdefault(nonce, datagram_hash) != datagram_hash:
                yield f"two different datagrams have the nonce {nonce.hex()}"
    if len({ticket[: datagrams.SECRET_BYTES] for ticket in tickets}) < len(tickets):
        yield "two tickets have one secret"


def check_packs(evidence):
    """A pack has its listed size and digest, and a response stays within what the request allows."""
    for name, result in evidence.history.pack_downloads:
        if result == "corrupt":
            yield f"the pack {name} does not match its size and digest"
    for client, _, _, request, _, response in evidence.syncs:
        if (byte_count := sum(pack.size for pack in response.packs)) > request.max_pack_bytes:
            yield f"{client} allowed {request.max_pack_bytes} bytes of packs, and was told of {byte_count}"
        if response.applied_pack_count > request.downloaded_pack_count:
            yield f"{client} was told to apply a pack that it lacks"
        if not request.protocol_level:
            yield f"{client} got a response to a plain request"


def check_credentials(evidence):
    """A new epoch revives no revoked credential, and suspends all the others."""
    for name, status in evidence.history.forbidden_requests:
        if status == 200:
            yield f"the credential {name} was accepted in the new epoch"
