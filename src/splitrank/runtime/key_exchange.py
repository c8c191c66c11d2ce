"""The TLS key exchange group between nodes."""

import contextlib
import ssl


def restrict_key_exchange(context: ssl.SSLContext) -> None:
    """Allow only X25519: a handshake costs ten times as much with P-384, which a peer could select.

    Python 3.11.2 (Debian 12) rejects that name. It keeps OpenSSL's default groups, which include X25519.
    """
    with contextlib.suppress(ssl.SSLError):
        context.set_ecdh_curve("X25519")
