"""Mutual TLS between nodes."""

import contextlib
import ssl
from typing import Any

from splitrank.runtime.files import get_file_stamp
from splitrank.runtime.key_exchange import restrict_key_exchange
from splitrank.runtime.secrets import SecretFiles


class _RenewingContext(ssl.SSLContext):
    """Presents a renewed certificate from the next connection on. Event loops call `wrap_bio` for each."""

    secret_files: SecretFiles
    _stamp: object = ()

    def load_certificate(self) -> None:
        if (stamp := get_file_stamp(self.secret_files.node_certificate)) != self._stamp:
            paths = self.secret_files.node_certificate, self.secret_files.node_key
            ssl.SSLContext(self.protocol).load_cert_chain(
                *paths
            )  # A failure would leave `self` without a key.
            self.load_cert_chain(*paths)
            self._stamp = stamp

    def wrap_bio(self, *arguments: Any, **keywords: Any) -> ssl.SSLObject:
        with contextlib.suppress(OSError):
            self.load_certificate()
        return super().wrap_bio(*arguments, **keywords)


def create_mutual_tls_context(secret_files: SecretFiles, *, is_server: bool) -> ssl.SSLContext:
    """Return a context that trusts only certificates of the cluster's own authority.

    A gateway node's client presents no certificate, and must send the node credential instead.
    """
    context_type = (
        _RenewingContext if is_server or not secret_files.node_credential.exists() else ssl.SSLContext
    )
    context = context_type(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    restrict_key_exchange(context)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(secret_files.ca_certificate)
    if isinstance(context, _RenewingContext):
        context.secret_files = secret_files
        context.load_certificate()
    return context
