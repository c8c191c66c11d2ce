"""Signatures with a node's key. A gateway node's certificate names it, but is not valid for a TLS client."""

import base64
import contextlib

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from splitrank.runtime.certificate_files import read_certificates
from splitrank.runtime.secrets import SecretFiles, read_secret

_MAX_NAME_LENGTH = 64  # Of a certificate's common name.
_ERRORS = (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion)


def sign_as_node(files: SecretFiles, message: bytes) -> str:
    """Return the node's certificate and signature. It is empty for a key that no node has generated."""
    key = serialization.load_pem_private_key(read_secret(files.node_key), password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        return ""
    certificate = read_certificates(files.node_certificate)[0].public_bytes(serialization.Encoding.DER)
    return b".".join(
        map(base64.b64encode, (certificate, key.sign(message, ec.ECDSA(hashes.SHA256()))))
    ).decode()


def is_signed_by_node(files: SecretFiles, node_name: str, message: bytes, signed: str) -> bool:
    """Return whether `signed` is from `sign_as_node` on `node_name`, by an authority that `files` trust."""
    for authority in read_certificates(files.ca_certificate):
        with contextlib.suppress(*_ERRORS):
            encoded, signature = map(base64.b64decode, signed.split("."))
            (certificate := x509.load_der_x509_certificate(encoded)).verify_directly_issued_by(authority)
            names = [each.value for each in certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)]
            key = certificate.public_key()
            if names == [node_name[:_MAX_NAME_LENGTH]] and isinstance(key, ec.EllipticCurvePublicKey):
                key.verify(signature, message, ec.ECDSA(hashes.SHA256()))
                return True
    return False
