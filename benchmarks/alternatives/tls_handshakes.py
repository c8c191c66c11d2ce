"""Server CPU time and memory of a TLS connection, without sockets, for each library and protocol option.

Usage: pip install rtls; python -m benchmarks.alternatives.tls_handshakes. The results are in journal/tls.md.
"""

import contextlib
import importlib
import ssl
import statistics
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from splitrank.cluster.certificates import generate_cluster_secrets, write_node_secrets
from splitrank.config.node import NodeAddress
from splitrank.runtime.secrets import SecretFiles

_CONNECTION_COUNT = 300
_ROUND_COUNT = 5
_REQUEST, _RESPONSE = bytes(300), bytes(3000)


class Variant(NamedTuple):
    library: str
    version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_3
    group: str = "X25519"
    is_resumed: bool = False


VARIANTS = {
    "BoringSSL, TLS 1.3, X25519 (shipped)": Variant("utls"),
    "BoringSSL, TLS 1.3, X25519, resumed": Variant("utls", is_resumed=True),
    "BoringSSL, TLS 1.3, P-256": Variant("utls", group="prime256v1"),
    "BoringSSL, TLS 1.3, P-384": Variant("utls", group="secp384r1"),
    "BoringSSL, TLS 1.2, X25519": Variant("utls", ssl.TLSVersion.TLSv1_2),
    "BoringSSL, TLS 1.2, resumed": Variant("utls", ssl.TLSVersion.TLSv1_2, is_resumed=True),
    "OpenSSL, TLS 1.3, X25519": Variant("ssl"),
    "OpenSSL, TLS 1.3, X25519, resumed": Variant("ssl", is_resumed=True),
    "OpenSSL, TLS 1.2, resumed": Variant("ssl", ssl.TLSVersion.TLSv1_2, is_resumed=True),
    "rustls, TLS 1.3, X25519": Variant("rtls"),
}


def measure_variant(variant: Variant, secret_files: SecretFiles) -> tuple[float, float]:
    """Return the server's microseconds for a connection with one exchange, and for a second exchange."""
    library = importlib.import_module(variant.library)
    server_context = library.SSLContext(library.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(str(secret_files.gateway_certificate), str(secret_files.gateway_key))
    server_context.set_ecdh_curve(variant.group)
    if variant.library != "rtls":
        server_context.num_tickets = int(variant.is_resumed)
    client_context = ssl.create_default_context(cafile=secret_files.ca_certificate)
    client_context.maximum_version = variant.version
    if variant.version is ssl.TLSVersion.TLSv1_3:  # In TLS 1.2 the list also restricts the certificate.
        client_context.set_ecdh_curve(variant.group)
    server_incoming, server_outgoing = library.MemoryBIO(), library.MemoryBIO()
    resumable_session, exchange_seconds = None, [0.0, 0.0]
    for _ in range(_CONNECTION_COUNT):
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = client_context.wrap_bio(incoming, outgoing, False, "localhost", resumable_session)
        session = None
        for exchange_index in range(2):
            request = b""
            while not request:
                with contextlib.suppress(ssl.SSLWantReadError):
                    client.write(_REQUEST)
                started_at = time.thread_time()
                session = session or server_context.wrap_bio(server_incoming, server_outgoing, True)
                server_incoming.write(outgoing.read())
                with contextlib.suppress(ssl.SSLWantReadError):
                    if not exchange_index:
                        session.do_handshake()
                    request = session.read(len(_REQUEST))
                    session.write(_RESPONSE)
                reply = server_outgoing.read()
                exchange_seconds[exchange_index] += time.thread_time() - started_at
                incoming.write(reply)
            assert client.read(len(_RESPONSE)) == _RESPONSE
        assert client.session_reused == (resumable_session is not None), variant
        resumable_session = client.session if variant.is_resumed else None
    return 1e6 * exchange_seconds[0] / _CONNECTION_COUNT, 1e6 * exchange_seconds[1] / _CONNECTION_COUNT


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        write_node_secrets(generate_cluster_secrets(), NodeAddress(name="node"), Path(directory))
        secret_files = SecretFiles(Path(directory))
        rounds = [
            {name: measure_variant(variant, secret_files) for name, variant in VARIANTS.items()}
            for _ in range(_ROUND_COUNT)
        ]
    print(f"{ssl.OPENSSL_VERSION}; microseconds for a new and a kept connection, median (range)")
    for name in VARIANTS:
        columns = zip(*(each[name] for each in rounds), strict=True)
        cells = [f"{statistics.median(each):7.1f} ({min(each):.1f}-{max(each):.1f})" for each in columns]
        print(f"{name:40}", *cells)


if __name__ == "__main__":
    main()
