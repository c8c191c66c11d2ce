"""Server CPU time of a TLS connection with one exchange, in memory, for each protocol option.

Usage: python -m benchmarks.alternatives.tls_handshakes. The results are in journal/tls.md.
"""

import contextlib
import ssl
import statistics
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from splitrank.cluster.certificates import generate_cluster_secrets, write_node_secrets
from splitrank.config.node import NodeAddress
from splitrank.gateway.tls import TlsTerminator
from splitrank.runtime.secrets import SecretFiles

_CONNECTION_COUNT = 400
_ROUND_COUNT = 5
_REQUEST, _RESPONSE = bytes(300), bytes(16_000)


class Variant(NamedTuple):
    version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_3
    group: str = "X25519"
    has_tickets: bool = False
    is_resumed: bool = False


VARIANTS = {
    "TLS 1.3, X25519, no ticket (shipped)": Variant(),
    "TLS 1.3, X25519, one ticket": Variant(has_tickets=True),
    "TLS 1.3, X25519, resumed": Variant(has_tickets=True, is_resumed=True),
    "TLS 1.3, P-256, no ticket": Variant(group="prime256v1"),
    "TLS 1.3, P-384, no ticket": Variant(group="secp384r1"),
    "TLS 1.2, X25519, no ticket": Variant(ssl.TLSVersion.TLSv1_2),
    "TLS 1.2, resumed (no key exchange)": Variant(ssl.TLSVersion.TLSv1_2, has_tickets=True, is_resumed=True),
}


def measure_variant(variant: Variant, secret_files: SecretFiles) -> float:
    """Return the server's microseconds for each connection."""
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(secret_files.gateway_certificate, secret_files.gateway_key)
    server_context.set_ecdh_curve(variant.group)
    server_context.num_tickets = int(variant.has_tickets)
    if not variant.has_tickets:
        server_context.options |= ssl.OP_NO_TICKET
    client_context = ssl.create_default_context(cafile=secret_files.ca_certificate)
    client_context.maximum_version = variant.version
    if variant.version is ssl.TLSVersion.TLSv1_3:  # In TLS 1.2 the list also restricts the certificate.
        client_context.set_ecdh_curve(variant.group)
    terminator, resumable_session, server_seconds = TlsTerminator(server_context), None, 0.0
    for _ in range(_CONNECTION_COUNT):
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = client_context.wrap_bio(incoming, outgoing, False, "localhost", resumable_session)
        session, request = None, b""
        while not request:
            with contextlib.suppress(ssl.SSLWantReadError):
                client.write(_REQUEST)
            started_at = time.thread_time()
            session = session or terminator.create_session()
            request, reply = terminator.decrypt(session, outgoing.read())
            if request:
                reply += terminator.encrypt(session, _RESPONSE)
                session = None
            server_seconds += time.thread_time() - started_at
            incoming.write(reply)
        assert client.read(len(_RESPONSE)) == _RESPONSE
        assert client.session_reused == (resumable_session is not None)
        resumable_session = client.session if variant.is_resumed else None
    return 1e6 * server_seconds / _CONNECTION_COUNT


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        write_node_secrets(generate_cluster_secrets(), NodeAddress(name="node"), Path(directory))
        rounds = [
            {
                name: measure_variant(variant, SecretFiles(Path(directory)))
                for name, variant in VARIANTS.items()
            }
            for _ in range(_ROUND_COUNT)
        ]
    print(f"{ssl.OPENSSL_VERSION}; server microseconds a connection, median (range) of {_ROUND_COUNT} rounds")
    for name in VARIANTS:
        values = [each[name] for each in rounds]
        print(f"{name:40} {statistics.median(values):6.0f} ({min(values):.0f}-{max(values):.0f})")


if __name__ == "__main__":
    main()
