"""TLS termination by BoringSSL, with no per-connection buffers. Measurements are in journal/tls.md."""

import utls
from utls._utls import Connection, CoreError, MemoryBio

from splitrank.errors import SplitRankError
from splitrank.runtime.secrets import SecretFiles

_MIN_READ_BYTES = 1024

TlsSession = Connection


def create_gateway_tls_context(
    secret_files: SecretFiles, *, allows_resumption: bool = False
) -> utls.SSLContext:
    context = utls.SSLContext(utls.PROTOCOL_TLS_SERVER)
    context.set_ciphers("ECDHE+AESGCM:ECDHE+CHACHA20")
    # Android 7.0 offers only P-256. A client that could select P-384 would cost five times as much.
    context.set_ecdh_curve("X25519:P-256")
    context.set_alpn_protocols(["http/1.1"])
    # A resumed TLS 1.3 handshake skips only the signature, which with P-256 costs as much as a ticket.
    context.num_tickets = int(allows_resumption)
    try:
        context.load_cert_chain(secret_files.gateway_certificate, secret_files.gateway_key, password="")
    except (OSError, ValueError) as error:
        raise SplitRankError(
            f"cannot load {secret_files.gateway_certificate} with {secret_files.gateway_key}: "
            f"{error}; they must be a PEM certificate chain and its unencrypted key"
        ) from error
    return context


def _is_incomplete(error: CoreError) -> bool:
    return bool(error.args[0] == "WantRead")


class TlsTerminator:
    """Encrypts and decrypts for all connections of one thread through one pair of memory buffers.

    Invariant: both buffers are empty between calls, so no byte passes from one connection to another.
    BoringSSL keeps an incomplete record in the connection's own state.
    It calls the extension module of utls, without the wrappers that imitate `ssl`.
    """

    def __init__(self, context: utls.SSLContext) -> None:
        self.context = context  # May be replaced; existing sessions keep theirs.
        self._incoming, self._outgoing = MemoryBio(), MemoryBio()

    def create_session(self) -> TlsSession:
        return self.context._ctx.wrap_bio(self._incoming, self._outgoing)

    def continue_handshake(self, session: TlsSession, received: bytes) -> tuple[bytes, bytes | None, str]:
        """Return the reply, the bytes that follow the handshake (None until it is complete) and any error."""
        self._incoming.write(received)
        is_complete, error_message = False, ""
        try:
            session.do_handshake()
            is_complete = True
        except CoreError as error:
            error_message = "" if _is_incomplete(error) else repr(error)
        finally:
            remainder, reply = self._incoming.read(), self._outgoing.read()
        return reply, remainder if is_complete else None, error_message

    def decrypt(self, session: TlsSession, received: bytes) -> bytes:
        """Return the plaintext of the records that `received` completes.

        Raises OSError if the peer violated the protocol, or closed the session without sending plaintext.
        """
        incoming = self._incoming
        incoming.write(received)
        read_bytes = len(received) + _MIN_READ_BYTES
        plaintext, is_consumed = b"", False
        try:
            while not is_consumed:
                plaintext += (record := session.read(read_bytes))
                if not record:
                    raise CoreError("ZeroReturn")
                is_consumed = len(record) < read_bytes and not incoming.pending
        except CoreError as error:
            if not (_is_incomplete(error) or (plaintext and error.args[0] == "ZeroReturn")):
                raise ConnectionAbortedError(*error.args[:1]) from None
        finally:
            if not is_consumed or self._outgoing.pending:  # A read can only produce a fatal alert.
                incoming.read()
                self._outgoing.read()
        return plaintext

    def encrypt(self, session: TlsSession, plaintext: bytes, is_last: bool) -> bytes:
        try:
            while (written_count := session.write(plaintext)) < len(plaintext):
                plaintext = plaintext[written_count:]
            if is_last:
                session.shutdown()  # Appends close_notify, and would then wait for the peer's.
        except CoreError as error:
            if not _is_incomplete(error):
                raise ConnectionAbortedError(*error.args[:1]) from None
        finally:
            ciphertext = self._outgoing.read()
        return ciphertext
