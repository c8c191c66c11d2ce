"""Reads certificates, also in processes that must not import the gateway's metrics and export their zeros."""

from pathlib import Path

from cryptography import x509

from splitrank.errors import SplitRankError
from splitrank.runtime.secrets import read_secret


def read_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(read_secret(path))
    except ValueError as error:
        raise SplitRankError(f"{path} is not a PEM certificate chain: {error}") from error
