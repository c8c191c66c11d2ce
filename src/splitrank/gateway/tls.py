"""TLS termination in memory, with no per-connection buffers. Measurements are in journal/tls.md."""

import ssl

from splitrank.errors import SplitRankError
from splitrank.key_exchange import restrict_key_exchange
from splitrank.runtime.secrets import SecretFiles

_MAX_RECORD_BYTES = 1 << 14


def create_gateway_tls_context(secret_files: SecretFiles) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers("ECDHE+AESGCM:ECDHE+CHACHA20")
    restrict_key_exchange(context)
    # A resumed TLS 1.3 handshake repeats the key exchange, and costs as much as a full one without tickets.
    context.num_tickets = 0
    context.options |= ssl.OP_NO_TICKET | ssl.OP_NO_RENEGOTIATION
    try:
        context.load_cert_chain(secret_files.gateway_certificate, secret_files.gateway_key, password="")
    except OSError as error:
        raise SplitRankError(
            f"cannot load {secret_files.gateway_certificate} with {secret_files.gateway_key}: "
            f"{error.strerror}; they must be a PEM certificate chain and its unencrypted key"
        ) from error
    return context


class TlsTerminator:
    """Encrypts and decrypts for all connections of one thread through one pair of memory buffers.

    Invariant: both buffers are empty between calls, so no byte passes from one connection to another.
    OpenSSL keeps an incomplete record in the connection's own state.
    """

    def __init__(self, context: ssl.SSLContext) -> None:
        self.context = context  # May be replaced; existing sessions keep theirs.
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()

    def create_session(self) -> ssl.SSLObject:
        return self.context.wrap_bio(self._incoming, self._outgoing, server_side=True)

    def decrypt(self, session: ssl.SSLObject, received: bytes) -> tuple[bytes, bytes]:
        """Return the plaintext in `received`, and the handshake messages to send in reply.

        Raises OSError if the peer violated the protocol, or closed the session without sending plaintext.
        """
        incoming = self._incoming
        incoming.write(received)
        plaintext = b""
        try:
            while incoming.pending:
                record = session.read(_MAX_RECORD_BYTES)
                if not record:
                    if plaintext:
                        break
                    raise ConnectionAbortedError("the peer closed the TLS session")
                plaintext += record
        except ssl.SSLWantReadError:
            pass
        finally:
            incoming.read()
            reply = self._outgoing.read()
        return plaintext, reply

    def encrypt(self, session: ssl.SSLObject, plaintext: bytes) -> bytes:
        try:
            session.write(plaintext)
        finally:
            ciphertext = self._outgoing.read()
        return ciphertext
