"""Mutual TLS between nodes."""

import ssl

from splitrank.key_exchange import restrict_key_exchange
from splitrank.runtime.secrets import SecretFiles


def create_mutual_tls_context(secret_files: SecretFiles, *, is_server: bool) -> ssl.SSLContext:
    """Return a context that trusts only certificates of the cluster's own authority."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    restrict_key_exchange(context)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(secret_files.ca_certificate)
    context.load_cert_chain(secret_files.node_certificate, secret_files.node_key)
    return context
